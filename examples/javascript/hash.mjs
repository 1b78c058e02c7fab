// The tree hash of an update (docs/formats.md, "Digest of an update").

import { blake3 } from "@noble/hashes/blake3.js";

export const PREFIX_BYTES = 856;
export const PROOF_BYTES = 6912;
const LEAF_BYTES = 2 ** 17;

const computeRoot = (leaves) => Buffer.from(blake3(Buffer.concat(leaves.map((leaf) => leaf.checksum)))).toString("hex");

/** Return the `digest` and the `commitment` of the Buffer `payload`. */
export function hashUpdate(payload) {
  const [leaves, wordsStop] = [[], payload.length - PROOF_BYTES];
  for (let start = 0, stop; start < payload.length; start = stop) {
    const boundaries = [PREFIX_BYTES, wordsStop, start - (start % LEAF_BYTES) + LEAF_BYTES, payload.length];
    stop = Math.min(...boundaries.filter((offset) => offset > start));
    leaves.push({ start, checksum: blake3(payload.subarray(start, stop)) });
  }
  const wordLeaves = leaves.filter(({ start }) => start >= PREFIX_BYTES && start < wordsStop);
  return { digest: computeRoot(leaves), commitment: computeRoot(wordLeaves) };
}
