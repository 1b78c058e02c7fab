"""Reads and writes of blobs on a node's own replica."""

import asyncio
import contextlib
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable
from typing import BinaryIO

from fedlap.protocol.errors import IntegrityError, NotFoundError, RepairPendingError, UnavailableError
from fedlap.replication.service import ReplicationService
from fedlap.storage.blobs import BlobWriter

# Protects a blob from garbage collection between its write and the record that names it.
COMMIT_PIN_SECONDS = 120.0
# Half of the time for which a download waits for its first byte.
_DOWNLOAD_WAIT_SECONDS = 30.0


class ReplicaBlobs:
    def __init__(self, replication: ReplicationService) -> None:
        self._replication = replication
        self.store = replication.blobs
        self._verifications: dict[str, asyncio.Task[None]] = {}

    async def read_blob(self, digest: str) -> bytes:
        """Return verified bytes. A damaged or missing local copy is first replaced from a peer."""
        async with self._report_disk_errors("read from"):
            try:
                return await asyncio.to_thread(self.store.read_blob, digest)
            except (IntegrityError, NotFoundError, OSError):
                await self._replication.repair_blob(digest)
            try:
                return await asyncio.to_thread(self.store.read_blob, digest)
            except IntegrityError as error:
                if isinstance(error.__cause__, OSError):  # The disk cannot return a copy that it just stored.
                    raise error.__cause__ from None
                raise

    def open_blob(self, digest: str) -> BinaryIO:
        """This call blocks. The caller verifies what it reads."""
        return self.store.get_path(digest).open("rb", buffering=0)

    async def ensure_blob(self, digest: str) -> None:
        """Replace a damaged or missing local copy from a peer, in constant memory."""
        async with self._report_disk_errors("read from"):
            if not await asyncio.to_thread(self.store.verify_blob, digest):
                await self._replication.repair_blob(digest)

    async def prepare_download(self, digest: str) -> None:
        """Like `ensure_blob` for a blob that the record names, but end before the reader gives up.

        Raise RepairPendingError if the repair continues. The reader verifies a copy that is still hashed.
        """
        if digest not in self._verifications and self._replication.is_blob_live(digest):
            task = self._verifications[digest] = asyncio.create_task(self.ensure_blob(digest))
            task.add_done_callback(lambda _: self._verifications.pop(digest).cancelled() or task.exception())
        if verification := self._verifications.get(digest):
            await asyncio.wait([verification], timeout=_DOWNLOAD_WAIT_SECONDS)
            if verification.done():
                verification.result()
            elif not self.store.has_blob(digest):
                raise RepairPendingError(f"the leader is repairing its copy of blob {digest} from a peer")

    async def write_blob(self, data: bytes | memoryview, pin_seconds: float = COMMIT_PIN_SECONDS) -> str:
        return self.pin_blob(await self._run_write(lambda: self.store.write_blob(data)), pin_seconds)

    async def write_chunks(self, chunks: Iterable[bytes], pin_seconds: float) -> str:
        """A thread consumes `chunks`."""
        return self.pin_blob(await self._run_write(lambda: self.store.write_chunks(chunks)), pin_seconds)

    async def write_stream(self, chunks: AsyncIterable[memoryview]) -> str:
        """Hash and write each of `chunks` as it arrives. An OSError of theirs counts as the disk's."""
        async with self._report_disk_errors("write to"):
            with self.store.open_writer() as writer:
                async for chunk in chunks:
                    await asyncio.to_thread(writer.write, chunk)
                return await self.finish_blob(writer)

    async def finish_blob(self, writer: BlobWriter) -> str:
        return self.pin_blob(await self._run_write(writer.finish), COMMIT_PIN_SECONDS)

    def pin_blob(self, digest: str, pin_seconds: float) -> str:
        self._replication.pin_blob(digest, pin_seconds)
        return digest

    async def _run_write(self, write: Callable[[], str]) -> str:
        async with self._report_disk_errors("write to"):
            return await asyncio.to_thread(write)

    @contextlib.asynccontextmanager
    async def _report_disk_errors(self, access: str) -> AsyncIterator[None]:
        """A leader that cannot use its blobs can commit nothing, so it leaves the retry to a successor."""
        try:
            yield
        except OSError as error:
            await self._replication.report_disk_failure(error)
            raise UnavailableError(f"the leader cannot {access} its disk: {error}") from error
