// The blocks that the client holds, in memory, and their downloads (docs/protocol.md, "Downloads").

import { computeDigest } from "./chain.mjs";
import { applyPatch, computeMaxPatchSize, PatchError } from "./patch.mjs";

export class Model {
  /** The highest version whose blocks were all verified. */
  version = -1;
  #revisions = new Map();
  /** In the running loadVersion: the bytes of complete downloads, and those of the running one. */
  #completedBytes = 0;
  #partialBytes = 0;
  #chain;
  #downloadFile;
  #events;

  /** `downloadFile(path, maxBytes, decodeBody, reportProgress)` is like that of Transport. */
  constructor(chain, downloadFile, events) {
    [this.#chain, this.#downloadFile, this.#events] = [chain, downloadFile, events];
  }

  /** Estimate the bytes to download for the latest version. Null until a version is complete. */
  computePendingBytes() {
    if (this.version < 0) return null;
    const manifests = this.#chain.manifests.slice(this.version + 1);
    return this.#computeRemainder(manifests.map(({ change }) => change.patch_size_bytes));
  }

  /** An upper bound of the same until a version is complete, and null afterwards. */
  computeLoadingBytes() {
    if (this.version >= 0) return null;
    const { blocks } = this.#chain.descriptor.layout;
    return this.#computeRemainder(blocks.map((block) => computeMaxPatchSize(block.parameter_count)));
  }

  #computeRemainder(sizes) {
    const totalBytes = sizes.reduce((sum, sizeBytes) => sum + sizeBytes, 0);
    return totalBytes && Math.max(totalBytes - this.#completedBytes - this.#partialBytes, 1);
  }

  /** Return the bytes of every block of `version`. Each call verifies every checksum. */
  async loadVersion(version) {
    const blocks = [];
    for (const [block, digest] of this.#chain.manifests[version].blocks.entries()) {
      const revision = this.#revisions.get(digest);
      if (!revision || computeDigest(revision) !== digest) {
        this.#revisions.set(digest, await this.#downloadRevision(version, block));
        [this.#completedBytes, this.#partialBytes] = [this.#completedBytes + this.#partialBytes, 0];
      }
      blocks.push(this.#revisions.get(digest));
    }
    this.#completedBytes = 0;
    if (version > this.version) {
      this.version = version;
      // A later assignment's base may be the version before this one.
      const retained = new Set(
        this.#chain.manifests.slice(Math.max(version - 1, 0)).flatMap((item) => item.blocks),
      );
      for (const digest of this.#revisions.keys()) if (!retained.has(digest)) this.#revisions.delete(digest);
      this.#events.emit("installed", { version, blocks });
    }
    return blocks;
  }

  /** Drop every revision of `block`, so that the next loadVersion downloads it in full. */
  discardBlock(block) {
    for (const manifest of this.#chain.manifests) this.#revisions.delete(manifest.blocks[block]);
  }

  /** Free the memory of a job that has ended. `version` stays, because a restore's undoing can reopen the job. */
  discardRevisions() {
    this.#revisions.clear();
  }

  async #downloadRevision(version, block) {
    const { layout } = this.#chain.descriptor;
    const parameterCount = layout.blocks[block].parameter_count;
    const digest = this.#chain.manifests[version].blocks[block];
    const { path, source, isRaw } = this.#chooseDownload(version, block, digest);
    const decodeBody = (body) => {
      try {
        const revision = isRaw ? body : applyPatch(body, source, parameterCount, layout.dtype);
        if (computeDigest(revision) === digest) {
          this.#events.emit("downloaded", { path, block, sizeBytes: body.length, isFull: !source });
          return revision;
        }
      } catch (error) {
        if (!(error instanceof PatchError)) throw error;
      }
      // If no server has a patch that applies, the next download is a full one.
      this.discardBlock(block);
      return null;
    };
    const reportProgress = (sizeBytes) => (this.#partialBytes = sizeBytes);
    return this.#downloadFile(path, computeMaxPatchSize(parameterCount), decodeBody, reportProgress);
  }

  #chooseDownload(version, block, digest) {
    const prefix = `/v1/revisions/${digest}`;
    if (this.#chain.descriptor.spec.download === "raw") return { path: `${prefix}/raw`, isRaw: true };
    const manifests = this.#chain.manifests.slice(0, version + 1);
    const isSource = ({ blocks }) => blocks[block] !== digest && this.#revisions.has(blocks[block]);
    const sourceManifest = manifests.findLast(isSource);
    if (!sourceManifest) return { path: `${prefix}/full`, source: null };
    const sourceDigest = sourceManifest.blocks[block];
    const next = manifests[sourceManifest.version + 1];
    const path =
      next.blocks[block] === digest ? `/v1/blobs/${next.change.patch}` : `${prefix}/${sourceDigest}`;
    return { path, source: this.#revisions.get(sourceDigest) };
  }
}
