"""The Disk of a real replica: its data directory."""

import asyncio
import errno
import functools
import logging
import os
import threading
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.replication import state_files
from fedlap.replication.messages import EMPTY_RECORD, Record
from fedlap.replication.storage.blob_graph import Links
from fedlap.storage.blobs import BlobStore
from fedlap.storage.durable import sync_directory

ResultT = TypeVar("ResultT")

_MAX_SEPARATE_LOOKUPS = 4096
_PROBE_FILE_NAME = "probe"

logger = logging.getLogger(__name__)


class FileDisk:
    def __init__(self, data_directory: Path, blobs: BlobStore, *, has_peers: bool) -> None:
        self.corrupt_file_count = 0
        self.start_time_ns = time.time_ns()
        """This process hashed every newer blob while writing it."""
        self._verified_blobs: set[str] = set()
        self._verification_lock = threading.Lock()
        self._directory = data_directory
        self._blobs = blobs
        self._has_peers = has_peers
        # A commit must not queue behind block-sized work in the default executor.
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="replica-disk")

    async def read_state(self) -> tuple[int, Record]:
        # A process that died between a rename and the directory's fsync left a file that is not durable yet.
        for directory in (self._directory, self._blobs.directory):
            await self._run_blocking(functools.partial(sync_directory, directory))
        promised_epoch = await self._read_file(state_files.read_promise)
        record = await self._read_file(state_files.read_record)
        if record is None and not self._has_peers:
            raise IntegrityError(
                f"{self._directory / state_files.RECORD_FILE_NAME} is corrupt and this coordinator has no "
                "peer to recover from: restore a backup"
            )
        return promised_epoch or 0, record or EMPTY_RECORD

    async def write_promise(self, epoch: int) -> None:
        await self._run_blocking(lambda: state_files.write_promise(self._directory, epoch))

    async def write_record(self, record: Record) -> None:
        await self._run_blocking(lambda: state_files.write_record(self._directory, record))

    async def write_probe(self) -> None:
        def write_and_sync() -> None:
            # In place, so that the probe needs no free space.
            descriptor = os.open(self._directory / _PROBE_FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, b"\n")
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

        await self._run_blocking(write_and_sync)

    async def write_committed_record(self, record: Record) -> None:
        # Not in the executor of the commits, which it would delay.
        await asyncio.to_thread(
            state_files.write_record, self._directory, record, state_files.COMMITTED_FILE_NAME
        )

    async def repair_state(self, promised_epoch: int, record: Record) -> None:
        """Rewrite the files that no longer hold these values."""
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
                with self._verification_lock, suppress(FileNotFoundError):
                    is_inherited = self._blobs.get_path(digest).stat().st_ctime_ns < self.start_time_ns
                    if is_inherited and digest not in self._verified_blobs:
                        self._discard_if_corrupt(digest)
                        self._verified_blobs.add(digest)

        await asyncio.to_thread(verify_blobs)

    async def discard_if_corrupt(self, digest: str) -> bool:
        return await asyncio.to_thread(self._discard_if_corrupt, digest)

    def _discard_if_corrupt(self, digest: str) -> bool:
        if not self._blobs.has_blob(digest):
            return True
        try:
            if self._blobs.verify_blob(digest):
                return False
        except OSError as error:
            if error.errno != errno.EIO:
                raise
        logger.error("blob %s is corrupt and is deleted", digest)
        self.corrupt_file_count += 1
        self._blobs.delete_blob(digest)
        return True

    async def _read_file(self, read: Callable[[Path], ResultT]) -> ResultT | None:
        """Return None if the file is corrupt."""
        try:
            return await self._run_blocking(lambda: read(self._directory))
        except IntegrityError as error:
            logger.error("%s", error)
            self.corrupt_file_count += 1
            return None

    async def _run_blocking(self, operation: Callable[[], ResultT]) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
