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
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.replication import state_files
from fedlap.replication.messages import EMPTY_RECORD, Record
from fedlap.replication.storage.blob_graph import Links
from fedlap.replication.storage.damaged_blobs import ReplicaBlobStore
from fedlap.replication.storage.own_directory import OwnDirectory
from fedlap.storage.durable import create_directory_durably, sync_directory

ResultT = TypeVar("ResultT")
_Arguments = TypeVarTuple("_Arguments")

_MAX_SEPARATE_LOOKUPS = 4096
_PROBE_FILE_NAME = "probe"
_MIN_FREE_BYTES = 64 * 2**10
_LOST_RECORD_FIXES = {
    "coordinator": "move its data directory away, and restore a backup",
    "key_holder": "never start a key holder from a copy of its data. Move its data directory away, start it "
    "empty, repeat its revocations, cancel the running job, and submit another --from it",
}

logger = logging.getLogger(__name__)


class FileDisk:
    def __init__(
        self, data_directory: Path, blobs: ReplicaBlobStore, *, has_peers: bool, role: str = "coordinator"
    ) -> None:
        self._corrupt_state_count = 0
        self.own_directory = OwnDirectory(data_directory)
        self.inherited_blobs: set[str] = set()
        """Blobs of an earlier process that this one has not hashed. It hashed the others while writing."""
        self._failed_reads: list[Callable[[Path], object]] = []
        """For each state file that was corrupt or unreadable when the state was loaded, its read function."""
        self._verification_lock = threading.Lock()
        self._directory = data_directory
        self._blobs = blobs
        self._has_peers = has_peers
        self._role = role
        self._has_unreadable_record = False
        # A commit must not queue behind block-sized work in the default executor.
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="replica-disk")

    @property
    def corrupt_file_count(self) -> int:
        return self._corrupt_state_count + self._blobs.damaged_count

    async def read_state(self) -> tuple[int, Record]:
        # A process that died between a rename and the directory's fsync left a file that is not durable yet.
        for directory in (self._directory, self._blobs.directory):
            await self._run_blocking(functools.partial(sync_directory, directory))
        self.inherited_blobs = await self._run_blocking(self._blobs.list_digests)
        self._failed_reads, self._has_unreadable_record = [], False
        if (promised_epoch := await self._read_file(state_files.read_promise)) is None:
            self._failed_reads.append(state_files.read_promise)
        record = await self._load_record(state_files.RECORD_FILE_NAME)
        if record is None and not self._has_peers:
            raise IntegrityError(
                f"{self._directory / state_files.RECORD_FILE_NAME} is corrupt and this node has no peer to "
                f"recover from: {_LOST_RECORD_FIXES[self._role]}"
            )
        return promised_epoch or 0, record or EMPTY_RECORD

    async def read_committed_record(self) -> Record:
        return await self._load_record(state_files.COMMITTED_FILE_NAME) or EMPTY_RECORD

    def has_damaged_state(self) -> bool:
        return bool(self._failed_reads)

    def has_unreadable_record(self) -> bool:
        return self._has_unreadable_record

    async def is_damaged_state_readable(self) -> bool:
        for read in self._failed_reads:
            with suppress(IntegrityError, OSError):
                await self._run_blocking(functools.partial(read, self._directory))
                return True
        return False

    async def write_promise(self, epoch: int) -> None:
        write_file = functools.partial(state_files.write_promise, creates_parents=False)
        await self._run_blocking(self._guard_write(write_file, epoch))

    async def write_record(self, record: Record) -> None:
        await self._run_blocking(
            lambda: self.own_directory.write_record(record, state_files.RECORD_FILE_NAME)
        )

    async def write_committed_record(self, record: Record) -> None:
        await asyncio.to_thread(self.own_directory.write_record, record, state_files.COMMITTED_FILE_NAME)

    async def write_probe(self) -> int:
        def write_and_sync() -> int:
            self.own_directory.require_ownership()
            # In place, so that the probe needs no free space.
            descriptor = os.open(self._directory / _PROBE_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, b"\n")
                os.fsync(descriptor)
                # If even new data is unreadable, no copy from a peer repairs a blob.
                os.pread(descriptor, 1, 0)
            finally:
                os.close(descriptor)
            # An idle replica writes no record that would reveal a full disk.
            free_bytes, status = shutil.disk_usage(self._directory).free, os.statvfs(self._directory)
            if free_bytes < _MIN_FREE_BYTES or (status.f_files and not status.f_favail):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return free_bytes

        return await self._run_blocking(write_and_sync)

    async def list_blobs(self) -> set[str]:
        return await asyncio.to_thread(self._blobs.list_digests)

    async def repair_state(self, promised_epoch: int, record: Record) -> None:
        """Rewrite the files that no longer hold these values, and recreate a deleted directory of blobs."""
        await self._run_blocking(
            self._guard_write(
                lambda _: create_directory_durably(self._blobs.directory, creates_parents=False)
            )
        )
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
        if self._blobs.is_damaged(digest):
            return True
        is_intact = self._blobs.verify_blob(digest)
        self.inherited_blobs.discard(digest)
        return not is_intact

    def report_corruption(self, cause: object) -> None:
        logger.error("%s", cause)
        self._corrupt_state_count += 1

    def _guard_write(
        self, write: Callable[[Path, *_Arguments], None], *arguments: *_Arguments
    ) -> Callable[[], None]:
        def check_and_write() -> None:
            self.own_directory.require_ownership()
            write(self._directory, *arguments)

        return check_and_write

    async def _load_record(self, file_name: str) -> Record | None:
        try:
            return await self._run_blocking(lambda: self.own_directory.load_record(file_name))
        except IntegrityError as error:
            self.report_corruption(error)
            self._failed_reads.append(functools.partial(state_files.read_record, file_name=file_name))
            self._has_unreadable_record |= isinstance(error.__cause__, OSError)
            return None

    async def _read_file(self, read: Callable[[Path], ResultT]) -> ResultT | None:
        """Return None if the file is corrupt."""
        try:
            return await self._run_blocking(lambda: read(self._directory))
        except IntegrityError as error:
            self.report_corruption(error)
            return None

    async def _run_blocking(self, operation: Callable[[], ResultT]) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
