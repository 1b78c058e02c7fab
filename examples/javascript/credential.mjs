// Remembers a credential that the key holders refused after its expiry, because each round with it costs budget.

import { computeDigest } from "./chain.mjs";
import { readRecord, writeRecord } from "./record.mjs";

function hasExpired(credential) {
  try {
    return JSON.parse(Buffer.from(credential.split(".")[1], "base64url")).exp <= Date.now() / 1000;
  } catch {
    return false;
  }
}

export class CredentialStatus {
  #path;
  #refusedDigest;

  constructor(path) {
    this.#path = path;
    try {
      this.#refusedDigest = readRecord(path).refused_digest;
    } catch {
      // The next refusal replaces a damaged file.
    }
  }

  /** The local clock and that of the key holders must agree, because either may be wrong. */
  isUnusable(credential) {
    return hasExpired(credential) && computeDigest(credential) === this.#refusedDigest;
  }

  recordRefusal(credential) {
    if (!hasExpired(credential) || this.isUnusable(credential)) return;
    const digest = computeDigest(credential);
    writeRecord(this.#path, { refused_digest: digest });
    this.#refusedDigest = digest;
  }
}
