"""A coordinator's blobs on its own replica, and what it keeps decoded from them."""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import Awaitable, Callable, Iterable

from fedlap.coordinator.state.encoding import StateCodec
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.encoding import compute_digest, decode_message
from fedlap.protocol.errors import FedlapError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.log import BlobLog
from fedlap.protocol.manifest import ManifestChain
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.service import ReplicationService

STAGING_PIN_SECONDS = 3600.0
_MANIFEST_BATCH_SIZE = 64
_RETRY_SECONDS = 1.0
_REWRITE_PAUSE_RATIO = 50
"""An index blob that was never decoded stays lost, so an attempt's pause is this multiple of its duration."""

logger = logging.getLogger(__name__)


@dataclasses.dataclass
class _FollowedChain:
    chain: ManifestChain | None = None
    digests: BlobLog = dataclasses.field(default_factory=BlobLog)
    """`chain` is a prefix of these."""
    lock: asyncio.Lock = dataclasses.field(default_factory=asyncio.Lock)


class LocalBlobs(ReplicaBlobs):
    def __init__(self, replication: ReplicationService) -> None:
        super().__init__(replication)
        self.codec = StateCodec(self.read_blob)
        self._chains: dict[str, _FollowedChain] = {}
        self._working_blobs: tuple[bytes | None, set[str]] = None, set()
        """A payload, and the working blobs of its jobs."""

    async def follow_records(
        self, observe_state: Callable[[ServiceState], Awaitable[None]] | None = None
    ) -> None:
        """Decode every record of the replica, so that a takeover reads no history."""
        while True:
            payload = self._replication.get_payload()
            try:
                state = await self.codec.decode_state(payload)
                if observe_state is not None:
                    await observe_state(state)
            except (FedlapError, OSError) as error:
                logger.warning("decoding the record failed and is retried: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                jobs = {job.job_id: job for job in state.list_announced_jobs()}
                self._chains = {job_id: item for job_id, item in self._chains.items() if job_id in jobs}
                for job in reversed(jobs.values()):
                    # The leader reads the chain again, and reports the error as that of the job.
                    with contextlib.suppress(Exception):
                        await self._update_chain(job)
                await self._replication.wait_for_other_payload(payload)

    async def rewrite_lost_indexes(self) -> None:
        """Encode the index blobs again that the disk lacks, while this process still has their content."""
        loop = asyncio.get_running_loop()
        while True:
            start_time = loop.time()
            if self._replication.get_status().has_missing_index:
                try:
                    await asyncio.to_thread(self._write_missing_indexes)
                except OSError as error:
                    logger.warning("rewriting lost index blobs failed and is retried: %s", error)
            await asyncio.sleep(_RETRY_SECONDS + _REWRITE_PAUSE_RATIO * (loop.time() - start_time))

    def _write_missing_indexes(self) -> None:
        for data in self.codec.encode_decoded_indexes():
            if self.is_live(digest := compute_digest(data)) and not self.store.has_blob(digest):
                self.store.write_blob(data)
                logger.warning("index blob %s had no intact copy, and is rewritten from memory", digest)

    def is_live(self, digest: str) -> bool:
        return self._replication.is_blob_live(digest)

    async def is_published(self, digest: str) -> bool:
        """Return whether an aggregator may read `digest`: any blob of the record except a working blob."""
        payload, is_live = self._replication.get_payload(), self.is_live(digest)
        if self._working_blobs[0] is not payload:
            jobs = (await self.codec.decode_state(payload)).jobs
            self._working_blobs = payload, {item for job in jobs for item in job.list_working_blobs()}
        return is_live and digest not in self._working_blobs[1]

    def shorten_pin(self, digest: str, seconds: float) -> None:
        self._replication.shorten_pin(digest, seconds)

    async def load_descriptor(self, job: JobRecord) -> JobDescriptor:
        return decode_message(await self.read_blob(job.descriptor_digest), JobDescriptor)

    async def load_descriptors(self, jobs: Iterable[JobRecord]) -> list[tuple[JobRecord, JobDescriptor]]:
        """Omit a job whose descriptor is invalid or lost: it cannot run, and must not block the others."""
        entries = []
        for job in jobs:
            with contextlib.suppress(InvalidInputError, NotFoundError):
                entries.append((job, await self.load_descriptor(job)))
        return entries

    async def load_chain(self, job: JobRecord) -> ManifestChain:
        chain = ManifestChain(await self.read_blob(job.descriptor_digest))
        await self._extend_chain(chain, job)
        return chain

    async def load_followed_chain(self, job: JobRecord) -> ManifestChain:
        """Like `load_chain`, but read only the manifests that `follow_records` has not read."""
        chain = await self._update_chain(job)
        return chain.copy_prefix(len(job.manifest_digests))

    async def _update_chain(self, job: JobRecord) -> ManifestChain:
        followed = self._chains.setdefault(job.job_id, _FollowedChain())
        async with followed.lock:
            chain, shared_count = followed.chain, job.manifest_digests.count_shared_entries(followed.digests)
            if chain is None or shared_count == 0:
                chain = ManifestChain(await self.read_blob(job.descriptor_digest))
            elif shared_count < len(chain.digests):
                # The previous record was not committed, and another version has replaced its last one.
                chain = chain.copy_prefix(shared_count)
            followed.chain, followed.digests = chain, job.manifest_digests
            await self._extend_chain(chain, job)
            return chain

    async def _extend_chain(self, chain: ManifestChain, job: JobRecord) -> None:
        digests = job.manifest_digests[len(chain.digests) :]
        for start in range(0, len(digests), _MANIFEST_BATCH_SIZE):
            batch = digests[start : start + _MANIFEST_BATCH_SIZE]
            for manifest_bytes in await asyncio.gather(*map(self.read_blob, batch)):
                chain.append_manifest(manifest_bytes)
