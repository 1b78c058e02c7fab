"""A synthetic phone's disk: which shared blobs it holds, its job record and its pending updates."""

import dataclasses
import functools
import random
from collections import deque
from collections.abc import Collection, Sequence, Set

from fedlap.client.interfaces import ClientRecord, Download, DownloadSink, PendingUpdate, StoredJob
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.manifest import Manifest, ManifestChain
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.simulation.fleet.shared_blobs import SharedBlobs

_ROLLBACK_INSTALL_COUNT = 4


@dataclasses.dataclass(frozen=True)
class _Install:
    job: StoredJob
    manifest_count: int
    """Length of the chain when it was saved. The client keeps appending to the same object."""
    digests: tuple[str, ...]


class _SharingChain(ManifestChain):
    """Verifies each manifest itself, and then keeps the copy that all phones of the process share."""

    def append_manifest(self, manifest_bytes: bytes) -> Manifest:
        super().append_manifest(manifest_bytes)
        entry = (self.digests[-1], self.manifests[-1])
        self.digests[-1], self.manifests[-1] = _manifests.setdefault(entry[0], entry)
        if change := entry[1].change:
            _stripe_counts[entry[1].blocks[change.block]] = self.descriptor.stripe_count
        return self.manifests[-1]


_manifests: dict[str, tuple[str, Manifest]] = {}
_stripe_counts: dict[str, int] = {}
"""By the digest of a revision: the job's stripes, which determine the audit's samples."""
_create_empty_chain = functools.cache(_SharingChain)


class MemoryStore:
    """A ModelStore that outlives the clients which use it."""

    def __init__(self, blobs: SharedBlobs, idle_state: bytes | None = None) -> None:
        self.blobs = blobs
        self.corrupt_digests: set[str] = set()
        self._digests = set(blobs.initial_digests)
        self._installs: deque[_Install] = deque(maxlen=_ROLLBACK_INSTALL_COUNT)
        self._updates: dict[tuple[str, int], PendingUpdate] = {}
        self._inactive_jobs: dict[str, StoredJob] = {}
        self._sink: _MemorySink | None = None
        self._record = decode_message(idle_state, ClientRecord) if idle_state else ClientRecord()

    def export_idle_state(self) -> bytes | None:
        is_changed = self._installs or self._sink or self._digests != self.blobs.initial_digests
        return None if is_changed else encode_message(self._record)

    async def load_job(self) -> StoredJob | None:
        if not self._installs:
            return None
        install = self._installs[-1]
        return dataclasses.replace(install.job, chain=install.job.chain.copy_prefix(install.manifest_count))

    async def load_inactive_job(self, descriptor_digest: str) -> StoredJob | None:
        return self._inactive_jobs.get(descriptor_digest) if descriptor_digest in self._digests else None

    async def save_job(self, job: StoredJob) -> None:
        digest = self._installs[-1].job.chain.descriptor_digest if self._installs else ""
        if digest != job.chain.descriptor_digest and (last_job := await self.load_job()):
            self._inactive_jobs[digest] = last_job
        self._inactive_jobs.pop(job.chain.descriptor_digest, None)
        self._installs.append(_Install(job, len(job.chain.manifests), tuple(self._digests)))

    async def load_record(self) -> ClientRecord:
        return self._record

    async def save_record(self, record: ClientRecord) -> None:
        self._record = record

    async def create_chain(self, descriptor_digest: str) -> ManifestChain:
        chain = _create_empty_chain(self.blobs.map_blob(descriptor_digest).tobytes())
        return chain.copy_prefix(0)

    def get_blob_digests(self) -> Set[str]:
        return self._digests

    async def verify_blob(self, digest: str) -> bool:
        return self.is_intact(digest)

    def is_intact(self, digest: str) -> bool:
        return digest in self._digests and digest not in self.corrupt_digests

    async def delete_blobs(self, digests: Collection[str]) -> None:
        self.corrupt_digests.difference_update(digests)
        self._digests.difference_update(digests)

    async def open_download(self, download: Download) -> DownloadSink:
        if self._sink is None or self._sink.download != download:
            self._sink = _MemorySink(self, download)
        return self._sink

    def get_unfinished_download(self) -> Download | None:
        return self._sink.download if self._sink and self._sink.size_bytes else None

    def complete_download(self, download: Download) -> None:
        self._digests.add(download.digest)
        self.corrupt_digests.discard(download.digest)
        self._sink = None

    async def save_update(self, update: PendingUpdate) -> PendingUpdate:
        self._updates[update.job_id, update.round] = update
        return update

    async def load_updates(self) -> Sequence[PendingUpdate]:
        return list(self._updates.values())

    async def delete_update(self, update: PendingUpdate) -> None:
        self._updates.pop((update.job_id, update.round), None)

    def corrupt_blobs(self, generator: random.Random) -> None:
        """Corrupt half of the blobs, and at least one block of the installed version."""
        digests = sorted(self._digests)
        self.corrupt_digests.update(generator.sample(digests, (len(digests) + 1) // 2))
        if self._installs and (job := self._installs[-1].job).installed_version >= 0:
            blocks = job.chain.manifests[job.installed_version].blocks
            if self.corrupt_digests.isdisjoint(blocks):
                self.corrupt_digests.add(generator.choice(blocks))

    def restore_old_state(self) -> None:
        """Return to the oldest install that is still known, or to version 0."""
        while len(self._installs) > 1:
            self._installs.pop()
        self._reset_contents(self._installs[0].digests if self._installs else self.blobs.initial_digests)

    def erase_state(self) -> None:
        self._installs.clear()
        self._reset_contents(())

    def _reset_contents(self, digests: Collection[str]) -> None:
        self._digests, self.corrupt_digests, self._updates, self._sink = set(digests), set(), {}, None
        self._record, self._inactive_jobs = ClientRecord(), {}


class _MemorySink:
    def __init__(self, store: MemoryStore, download: Download) -> None:
        self.download = download
        self.size_bytes = 0
        self._store = store
        self._body = store.blobs.open_body(download)

    async def write(self, data: bytes) -> None:
        if not self._body.merge_bytes(self.size_bytes, data):
            await self.discard()
            raise IntegrityError(f"{self.download.path} differs from the bytes that other phones received")
        self.size_bytes += len(data)

    async def finish(self) -> None:
        source = self.download.source_digest
        try:
            if self.size_bytes != len(self._body.data):
                raise IntegrityError(f"{self.download.path} ends after {self.size_bytes} bytes")
            if source is not None and not self._store.is_intact(source):
                raise IntegrityError(f"revision {source}, the source of the patch, is missing or corrupt")
            await self._store.blobs.verify_body(
                self.download, self._body, _stripe_counts.get(self.download.digest, STRIPE_COUNT)
            )
        except IntegrityError:
            await self.discard()
            raise
        self._store.complete_download(self.download)

    async def discard(self) -> None:
        self._store.blobs.discard_body(self.download)
        self.size_bytes, self._body = 0, self._store.blobs.open_body(self.download)
