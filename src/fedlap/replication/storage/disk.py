"""The Disk of a real replica: its data directory."""

import asyncio
import errno
import functools
import logging
import os
import shutil
import threading
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError, IntegrityError, NotFoundError
from fedlap.replication import state_files
from fedlap.replication.messages import EMPTY_RECORD, Record
from fedlap.replication.storage.blob_graph import Links
from fedlap.storage.blobs import BlobStore
from fedlap.storage.durable import create_directory_durably, sync_directory
from fedlap.storage.locks import LOCK_FILE_NAME

ResultT = TypeVar("ResultT")
_Arguments = TypeVarTuple("_Arguments")

_MAX_SEPARATE_LOOKUPS = 4096
_PROBE_FILE_NAME = "probe"
_MIN_FREE_BYTES = 64 * 2**10
_DIRECTORY_CHECK_INTERVAL_SECONDS = 0.5
_LOST_RECORD_FIXES = {
    "coordinator": "move its data directory away, and restore a backup",
    "key_holder": "never start a key holder from a copy of its data. Move its data directory away, start it "
    "empty, repeat its revocations, cancel the running job, and submit another --from it",
}

logger = logging.getLogger(__name__)


class _ReplacedDirectoryError(OSError):
    pass


class FileDisk:
    def __init__(
        self, data_directory: Path, blobs: BlobStore, *, has_peers: bool, role: str = "coordinator"
    ) -> None:
        self.corrupt_file_count = 0
        self.inherited_blobs: set[str] = set()
        """Blobs of an earlier process that this one has not hashed. It hashed the others while writing."""
        self._verification_lock = threading.Lock()
        self._directory = data_directory
        # The node's open lock file keeps both inodes from being reused.
        self._directory_status = data_directory.stat()
        self._lock_status = (data_directory / LOCK_FILE_NAME).stat()
        self._blobs = blobs
        self._has_peers = has_peers
        self._role = role
        # A commit must not queue behind block-sized work in the default executor.
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="replica-disk")

    def require_own_directory(self) -> None:
        """Raise OSError if a mount or a rename has put other data at the path. Call it before each change."""
        with suppress(FileNotFoundError):
            if (
                os.path.samestat(self._directory.stat(), self._directory_status)
                and not self._has_other_lock()
            ):
                return
        raise _ReplacedDirectoryError(errno.ESTALE, f"{self._directory} was replaced while the node ran")

    def _has_other_lock(self) -> bool:
        """The lock file moves with a directory's content. An emptied directory has none, and is repaired."""
        with suppress(FileNotFoundError):
            return not os.path.samestat((self._directory / LOCK_FILE_NAME).stat(), self._lock_status)
        return False

    async def watch_directory(self) -> None:
        """Raise ConflictError once the directory is replaced, since only a start compares lineages."""
        while True:
            await asyncio.sleep(_DIRECTORY_CHECK_INTERVAL_SECONDS)
            try:
                await asyncio.to_thread(self.require_own_directory)
            except _ReplacedDirectoryError as error:
                raise ConflictError(f"{error.strerror}, and is unchanged: start the node again") from None
            except OSError as error:
                logger.debug("examining the data directory failed and is retried: %s", error)

    async def read_state(self) -> tuple[int, Record]:
        # A process that died between a rename and the directory's fsync left a file that is not durable yet.
        for directory in (self._directory, self._blobs.directory):
            await self._run_blocking(functools.partial(sync_directory, directory))
        self.inherited_blobs = await self._run_blocking(self._blobs.list_digests)
        promised_epoch = await self._read_file(state_files.read_promise)
        record = await self._read_file(state_files.read_record)
        if record is None and not self._has_peers:
            raise IntegrityError(
                f"{self._directory / state_files.RECORD_FILE_NAME} is corrupt and this node has no peer to "
                f"recover from: {_LOST_RECORD_FIXES[self._role]}"
            )
        return promised_epoch or 0, record or EMPTY_RECORD

    async def read_committed_record(self) -> Record:
        read_file = functools.partial(state_files.read_record, file_name=state_files.COMMITTED_FILE_NAME)
        return await self._read_file(read_file) or EMPTY_RECORD

    async def write_promise(self, epoch: int) -> None:
        await self._run_blocking(self._guard_write(state_files.write_promise, epoch))

    async def write_record(self, record: Record) -> None:
        await self._run_blocking(self._guard_write(state_files.write_record, record))

    async def write_committed_record(self, record: Record) -> None:
        file_name = state_files.COMMITTED_FILE_NAME
        await asyncio.to_thread(self._guard_write(state_files.write_record, record, file_name))

    async def write_probe(self) -> None:
        def write_and_sync() -> None:
            self.require_own_directory()
            # In place, so that the probe needs no free space.
            descriptor = os.open(self._directory / _PROBE_FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, b"\n")
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
            # An idle replica writes no record that would reveal a full disk.
            if shutil.disk_usage(self._directory).free < _MIN_FREE_BYTES:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        await self._run_blocking(write_and_sync)

    async def repair_state(self, promised_epoch: int, record: Record) -> None:
        """Rewrite the files that no longer hold these values, and recreate a deleted directory of blobs."""
        await self._run_blocking(self._guard_write(lambda _: create_directory_durably(self._blobs.directory)))
        stored_epoch = await self._read_file(state_files.read_promise)
        if stored_epoch is None or max(stored_epoch, record.epoch) < promised_epoch:
            await self.write_promise(promised_epoch)
        if await self._read_file(state_files.read_record) != record:
            await self.write_record(record)

    async def find_missing_blobs(self, digests: Collection[str]) -> set[str]:
        def find_missing() -> set[str]:
            if len(digests) > _MAX_SEPARATE_LOOKUPS:
                missing_blobs = set(digests) - self._blobs.list_digests()
            else:
                missing_blobs = {digest for digest in digests if not self._blobs.has_blob(digest)}
            # A blob is visible between its rename and the directory's fsync, which a crash can separate.
            if any(digest in digests for digest in self._blobs.unsynced_digests.copy()):
                sync_directory(self._blobs.directory)
            return missing_blobs

        return await self._run_blocking(find_missing)

    async def read_links(self, digest: str) -> Links | None:
        def read_index() -> Links | None:
            with suppress(NotFoundError, IntegrityError):
                if not self._discard_if_corrupt(digest):
                    return decode_message(self._blobs.read_blob(digest), Links)
            return None

        return await self._run_blocking(read_index)

    async def measure_blobs(self, digests: Collection[str]) -> int:
        def sum_sizes() -> int:
            size_bytes = 0
            for digest in digests:
                with suppress(FileNotFoundError):
                    size_bytes += self._blobs.get_path(digest).stat().st_size
            return size_bytes

        return await self._run_blocking(sum_sizes)

    async def verify_inherited_blobs(self, digests: Collection[str]) -> None:
        def verify_blobs() -> None:
            for digest in digests:
                with self._verification_lock:
                    if digest in self.inherited_blobs:
                        self._discard_if_corrupt(digest)

        await asyncio.to_thread(verify_blobs)

    async def discard_if_corrupt(self, digest: str) -> bool:
        return await asyncio.to_thread(self._discard_if_corrupt, digest)

    def _discard_if_corrupt(self, digest: str) -> bool:
        if not self._blobs.has_blob(digest):
            return True
        if not (is_intact := self._blobs.verify_blob(digest)):
            self.report_corruption(f"blob {digest} is corrupt and is deleted")
            self._blobs.delete_blob(digest)
        self.inherited_blobs.discard(digest)
        return not is_intact

    def report_corruption(self, cause: object) -> None:
        logger.error("%s", cause)
        self.corrupt_file_count += 1

    def _guard_write(
        self, write: Callable[[Path, *_Arguments], None], *arguments: *_Arguments
    ) -> Callable[[], None]:
        def check_and_write() -> None:
            self.require_own_directory()
            write(self._directory, *arguments)

        return check_and_write

    async def _read_file(self, read: Callable[[Path], ResultT]) -> ResultT | None:
        """Return None if the file is corrupt."""
        try:
            return await self._run_blocking(lambda: read(self._directory))
        except IntegrityError as error:
            self.report_corruption(error)
            return None

    async def _run_blocking(self, operation: Callable[[], ResultT]) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
