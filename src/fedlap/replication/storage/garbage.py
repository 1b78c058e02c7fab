"""Deletion of blobs that no record references."""

import asyncio
import logging
import math
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from fedlap.replication.replica import Replica
from fedlap.replication.storage.blob_graph import GraphChange
from fedlap.replication.storage.disk import FileDisk
from fedlap.storage.blobs import CORRUPTION_ERRNOS, BlobStore

INTERVAL_SECONDS = 2.0
GRACE_SECONDS = 120.0
"""How long a new blob may wait for the record that references it."""
SCAN_BATCH_SIZE = 1000
"""Blobs examined per interval in search of those that no record references. A listing lasts a whole pass."""

logger = logging.getLogger(__name__)


@contextmanager
def _skip_damaged_file() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in CORRUPTION_ERRNOS:
            raise
        logger.warning("garbage collection skips a damaged file: %s", error)


class GarbageCollector:
    def __init__(self, replica: Replica, disk: FileDisk, blobs: BlobStore) -> None:
        self.deleted_count = 0
        self._replica = replica
        self._disk = disk
        self._blobs = blobs
        self._pin_expiry_times: dict[str, float] = {}
        self._released_times: dict[str, float] = {}
        """Monotonic time at which a record stopped referencing a blob. Such a blob needs no grace."""
        self._unscanned_blobs: list[str] = []
        self._copied_sizes: dict[str, int | None] = {}
        """By digest, the last seen size of each unreferenced blob that another process has added."""
        self._copy_time = -math.inf
        """Monotonic time at which such a blob was last seen to appear or grow."""
        replica.change_observers.append(self._observe_change)

    def pin_blob(self, digest: str, seconds: float) -> None:
        expiry_time = time.monotonic() + seconds
        self._pin_expiry_times[digest] = max(expiry_time, self._pin_expiry_times.get(digest, 0.0))

    def shorten_pin(self, digest: str, seconds: float) -> None:
        if digest in self._pin_expiry_times:
            self._pin_expiry_times[digest] = min(time.monotonic() + seconds, self._pin_expiry_times[digest])

    async def run(self) -> None:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            try:
                await self.collect_garbage()
            except OSError as error:
                logger.warning("garbage collection failed: %s", error)

    async def collect_garbage(self) -> None:
        now = time.monotonic()
        self._pin_expiry_times = {
            digest: expiry_time for digest, expiry_time in self._pin_expiry_times.items() if expiry_time > now
        }
        candidates = [
            digest
            for digest in {*await asyncio.to_thread(self._continue_scan), *self._released_times}
            if digest not in self._replica.live_blobs and digest not in self._pin_expiry_times
        ]
        expired_blobs = await asyncio.to_thread(self._select_expired_blobs, candidates)
        # The record of a copy in progress may reference a blob that the own history has released.
        is_copy_active = bool(self._copied_sizes) and time.monotonic() < self._copy_time + GRACE_SECONDS
        for digest in candidates:
            if digest not in expired_blobs:
                self._released_times.pop(digest, None)
            elif not (is_copy_active and digest in self._released_times):
                with _skip_damaged_file():
                    await self._delete_blob(digest)

    def _select_expired_blobs(self, digests: list[str]) -> set[str]:
        expired_blobs = set()
        for digest in digests:
            with _skip_damaged_file():
                if self._is_expired(digest):
                    expired_blobs.add(digest)
        return expired_blobs

    def _continue_scan(self) -> list[str]:
        if not self._unscanned_blobs:
            self._unscanned_blobs = list(self._blobs.list_digests())
            copied_blobs = {
                digest
                for digest in self._unscanned_blobs
                if digest not in self._blobs.write_times and digest not in self._disk.own_blobs
            }
            if copied_blobs - self._copied_sizes.keys():
                self._copy_time = time.monotonic()
            self._copied_sizes = {digest: self._copied_sizes.get(digest) for digest in copied_blobs}
        return [self._unscanned_blobs.pop() for _ in range(min(len(self._unscanned_blobs), SCAN_BATCH_SIZE))]

    def _observe_change(self, change: GraphChange) -> None:
        self._released_times.update(dict.fromkeys(change.released, time.monotonic()))
        self._disk.own_blobs.update(change.added)
        for digest in change.added:
            self._pin_expiry_times.pop(digest, None)
            self._released_times.pop(digest, None)
            self._blobs.write_times.pop(digest, None)

    def _is_expired(self, digest: str) -> bool:
        with suppress(FileNotFoundError):
            status = self._blobs.get_path(digest).stat()
            released_time = self._released_times.get(digest, -math.inf)
            if (write_time := self._blobs.write_times.get(digest)) is not None:
                return write_time < max(time.monotonic() - GRACE_SECONDS, released_time)
            if digest not in self._disk.own_blobs:
                # Another process has copied it here, and its record may follow.
                if self._copied_sizes.get(digest) != status.st_size:
                    self._copied_sizes[digest], self._copy_time = status.st_size, time.monotonic()
                return False
            # A blob from before the start may be part of a copy that continues. That preserves st_mtime.
            age_seconds = abs(time.time() - max(status.st_mtime, status.st_ctime))
            return released_time > -math.inf or (age_seconds > GRACE_SECONDS and not self._copied_sizes)
        return False

    async def _delete_blob(self, digest: str) -> None:
        def delete_if_expired() -> None:
            if digest not in self._pin_expiry_times and self._is_expired(digest):
                self._disk.own_directory.require_ownership()
                self._blobs.delete_blob(digest)
                self._released_times.pop(digest, None)
                self._disk.own_blobs.discard(digest)
                self.deleted_count += 1

        async def delete_if_unreferenced() -> None:
            if not self._replica.is_blob_needed(digest):
                await asyncio.to_thread(delete_if_expired)

        await self._replica.run_exclusively(delete_if_unreferenced)
