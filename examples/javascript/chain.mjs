// A job's verified manifests (docs/formats.md, "Manifest").

import { createHash } from "node:crypto";

export const computeDigest = (bytes) => createHash("sha256").update(bytes).digest("hex");

export class ManifestChain {
  /** The parsed manifests by version, each with its `digest`. */
  manifests = [];

  constructor(descriptorBytes) {
    this.descriptorDigest = computeDigest(descriptorBytes);
    this.descriptor = JSON.parse(descriptorBytes);
  }

  get latestVersion() {
    return this.manifests.length - 1;
  }

  appendManifest(text) {
    const manifest = { ...JSON.parse(text), digest: computeDigest(text) };
    const { job_id: jobId, layout, schedule } = this.descriptor;
    const version = this.manifests.length;
    const previous = this.manifests.at(-1);
    const changedBlock = schedule[version - 1];
    const checks = {
      format_version: (manifest.format_version ?? 1) === 1,
      job_id: manifest.job_id === jobId,
      version: manifest.version === version && version <= schedule.length,
      parent: manifest.parent === (previous?.digest ?? this.descriptorDigest),
      change: manifest.change?.block === changedBlock,
      blocks:
        manifest.blocks.length === layout.blocks.length &&
        (previous?.blocks ?? []).every(
          (digest, block) => block === changedBlock || digest === manifest.blocks[block],
        ),
    };
    const invalidField = Object.keys(checks).find((field) => !checks[field]);
    if (invalidField) throw new Error(`the manifest of version ${version} has an invalid ${invalidField}`);
    this.manifests.push(manifest);
    return manifest;
  }

  requireDigest(version, digest) {
    if (this.manifests[version].digest !== digest) throw new Error(`version ${version} is not ${digest}`);
  }
}
