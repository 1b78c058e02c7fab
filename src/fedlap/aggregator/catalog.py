"""A job's announced history, indexed by the digests that devices may download."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from fedlap.model.history import DeltaChain, find_delta_chain, get_snapshot_source
from fedlap.protocol.log import Log
from fedlap.protocol.manifest import ManifestChain

# Each concurrent request of a node that has just started costs the leader a TLS handshake.
_MANIFEST_BATCH_SIZE = 4


class Revision(NamedTuple):
    block: int
    version: int
    """The version that produced the revision."""
    digest: str


class JobCatalog:
    def __init__(self, descriptor_bytes: bytes) -> None:
        self.chain = ManifestChain(descriptor_bytes)
        self.job = self.chain.descriptor
        self.blob_sizes = {self.chain.descriptor_digest: len(descriptor_bytes)} | {
            asset.digest: asset.size_bytes for asset in self.job.layout.stored_assets
        }
        """Size of every blob that a device may download. Masters and contributor lists are absent."""
        self.patch_versions: dict[str, int] = {}
        self.revisions: dict[str, Revision] = {}
        for block, digest in enumerate(self.job.comparison.baseline_blocks if self.job.comparison else ()):
            self.revisions[digest] = Revision(block, 0, digest)
        self.is_complete = False
        """The job has ended, and the chain holds its last version."""
        self.is_restored = False
        """As in JobView."""

    async def load_manifests(self, digests: Log[str], read_blob: Callable[[str], Awaitable[bytes]]) -> None:
        """Append those of the job's manifests `digests` that the chain lacks."""
        missing_digests = digests[len(self.chain.digests) :]
        for start in range(0, len(missing_digests), _MANIFEST_BATCH_SIZE):
            batch = missing_digests[start : start + _MANIFEST_BATCH_SIZE]
            for manifest_bytes in await asyncio.gather(*map(read_blob, batch)):
                self.append_manifest(manifest_bytes)

    def append_manifest(self, manifest_bytes: bytes) -> None:
        manifest = self.chain.append_manifest(manifest_bytes)
        if manifest.change is None:
            for digest, layout in zip(manifest.blocks, self.job.layout.blocks, strict=True):
                self.blob_sizes[digest] = layout.size_bytes
        else:
            self.blob_sizes[manifest.change.patch] = manifest.change.patch_size_bytes
            self.patch_versions[manifest.change.patch] = manifest.version
        for block, digest in enumerate(manifest.blocks):
            if digest not in self.revisions:
                self.revisions[digest] = Revision(block, manifest.version, digest)

    def find_delta_chain(self, revision: Revision) -> DeltaChain:
        """Version 0 and an evaluation's baseline are stored whole."""
        if revision.version == 0:
            return DeltaChain(revision.digest, ())
        return find_delta_chain(self.chain, revision.block, revision.version)

    def find_stored_patch(self, source: Revision | None, target: Revision) -> str | None:
        """Return the digest of the patch or snapshot from `source` to `target`, if one is stored."""
        change = self.chain.manifests[target.version].change
        # A snapshot has this job's encoding, but a revision's full patch is equal in all jobs.
        if change is None or source is None:
            return None
        if source.digest == self.chain.manifests[target.version - 1].blocks[target.block]:
            return change.patch
        return change.snapshot if source.digest == get_snapshot_source(self.chain, target.block) else None

    def has_outcome(self, round_number: int) -> bool:
        return (self.is_complete and not self.is_restored) or round_number <= self.chain.latest_version

    def is_stale(self, round_number: int) -> bool:
        return self.chain.latest_version - self.job.get_base_version(round_number) > 1
