"""The blobs that submitters upload ahead of a submission, and their protection from garbage collection."""

import asyncio
import contextlib
import errno
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Iterator

from aiohttp import StreamReader

from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.state.local_blobs import STAGING_PIN_SECONDS, LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.operator_messages import BlobSegment, compute_staging_timeout
from fedlap.replication.blobs import COMMIT_PIN_SECONDS
from fedlap.storage.blobs import BlobWriter
from fedlap.storage.partial_blobs import PartialBlobs
from fedlap.transport.streams import copy_to_blob

_MAX_RENEWAL_SECONDS = 86_400.0


class BlobStaging:
    """A subject's blobs stay until STAGING_PIN_SECONDS after its latest upload, or until a refusal."""

    def __init__(self, blobs: LocalBlobs, space: DiskSpace, observe_blob: Callable[[str], None]) -> None:
        """`observe_blob` gets the digest of each blob whose upload is complete."""
        self._observe_blob = observe_blob
        self._blobs = blobs
        self._space = space
        self._staged_times: dict[tuple[str, str], float] = {}
        """By subject and digest, when a request last named the blob."""
        self._submitted_counts: Counter[str] = Counter()
        self._upload_sizes: dict[BlobWriter, int] = {}
        """By the writer of each upload in progress, the size in bytes of its whole blob."""
        self.partial_blobs = PartialBlobs(blobs.store)
        self._segment_lock = asyncio.Lock()

    @property
    def is_receiving(self) -> bool:
        return bool(self._upload_sizes)

    def pin_blobs(self, subject: str, digests: Collection[str], extra_seconds: float = 0.0) -> None:
        """Pin `digests`, and renew the pins of the subject's earlier blobs that no record references."""
        now = time.monotonic()
        self._staged_times = {
            (owner, digest): staged_time
            for (owner, digest), staged_time in self._staged_times.items()
            if now < staged_time + _MAX_RENEWAL_SECONDS and not self._blobs.is_live(digest)
        } | {(subject, digest): now for digest in digests}
        for owner, digest in self._staged_times:
            if owner == subject:
                self._blobs.pin_blob(digest, STAGING_PIN_SECONDS + extra_seconds)

    def release_blobs(self, subject: str, digests: Collection[str] | None = None) -> None:
        """Let `digests`, or all blobs of `subject`, expire like any blob without a reference."""
        released_digests = {
            digest
            for owner, digest in self._staged_times
            if owner == subject and (digests is None or digest in digests)
        }
        for digest in released_digests:
            del self._staged_times[subject, digest]
        needed_digests = {digest for _, digest in self._staged_times}.union(self._submitted_counts)
        for digest in released_digests - needed_digests:
            self._blobs.shorten_pin(digest, COMMIT_PIN_SECONDS)

    @contextlib.contextmanager
    def hold_blobs(self, subject: str, digests: Collection[str]) -> Iterator[None]:
        """Keep the blobs of a submission in progress, whichever other request is refused."""
        self.pin_blobs(subject, digests)
        self._submitted_counts += Counter(digests)
        try:
            yield
        finally:
            self._submitted_counts -= Counter(digests)

    async def stage_blob(
        self, subject: str, digest: str, size_bytes: int, content: StreamReader, state: ServiceState
    ) -> None:
        with self._release_blobs_if_full(subject), self._blobs.store.open_writer() as writer:
            async with self._reserve_space(writer, size_bytes, state):
                self.pin_blobs(subject, (), timeout_seconds := compute_staging_timeout(size_bytes))
                async with asyncio.timeout(timeout_seconds):
                    await copy_to_blob(content, writer)
                self.pin_blobs(subject, [digest])
                await asyncio.to_thread(writer.finish, digest)
        self._observe_blob(digest)

    async def stage_segment(
        self, subject: str, digest: str, segment: BlobSegment, data: bytes, state: ServiceState
    ) -> int:
        """Append `data` if it continues the earlier segments. Return how many bytes are staged."""
        async with self._segment_lock:
            if await asyncio.to_thread(self._blobs.store.has_blob, digest):
                self.pin_blobs(subject, [digest])
                return segment.size_bytes
            key = f"{subject} {digest} {segment.size_bytes}"
            with self._release_blobs_if_full(subject):
                async with (
                    self.partial_blobs.open_writer(key) as writer,
                    self._reserve_space(writer, segment.size_bytes, state),
                ):
                    self.pin_blobs(subject, [digest])
                    if segment.offset == writer.size_bytes:
                        await asyncio.to_thread(writer.write, data)
                    if writer.size_bytes == segment.size_bytes:
                        await asyncio.to_thread(writer.finish, digest)
                        self._observe_blob(digest)
                    return writer.size_bytes

    @contextlib.asynccontextmanager
    async def _reserve_space(
        self, writer: BlobWriter, size_bytes: int, state: ServiceState
    ) -> AsyncIterator[None]:
        self._upload_sizes[writer] = size_bytes
        try:
            missing_bytes = sum(size - item.size_bytes for item, size in self._upload_sizes.items())
            await self._space.require_local_space(state, missing_bytes)
            yield
        finally:
            del self._upload_sizes[writer]

    @contextlib.contextmanager
    def _release_blobs_if_full(self, subject: str) -> Iterator[None]:
        """Report a lack of space as ConflictError, which callers do not retry."""
        try:
            yield
        except ConflictError:
            self.release_blobs(subject)
            raise
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            self.release_blobs(subject)
            raise ConflictError(f"the model does not fit the leader's disk: {error.strerror}") from error
