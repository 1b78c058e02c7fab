"""A least-recently-used cache of files, each produced once however many requests wait for it."""

import asyncio
import collections
import contextlib
import errno
import itertools
import logging
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from fedlap.protocol.errors import UnavailableError
from fedlap.storage.blobs import BlobStore, verify_file

Producer = Callable[[], Awaitable[str]]
"""Writes a blob to the cache's store and returns its digest."""

_MIN_ENTRY_BYTES = 4096
# A file is hashed before its use, at intervals of a multiple of the time to hash as many as are cached.
_MIN_VERIFICATION_INTERVAL_SECONDS = 1.0
_MAX_VERIFICATION_INTERVAL_SECONDS = 60.0
_VERIFICATION_INTERVAL_FACTOR = 50
_MAX_RUNNING_VERIFICATIONS = 2
# A longer wait would look like a stall. The client detects wrong bytes too, and its retry gets the new file.
_VERIFICATION_WAIT_SECONDS = 0.25

logger = logging.getLogger(__name__)


class CacheEntry(NamedTuple):
    path: Path
    digest: str
    size_bytes: int


class FileCache:
    """Maps keys to blobs. Files in use are never evicted, so they can exceed `limit_bytes`."""

    def __init__(self, directory: Path) -> None:
        # Files of an earlier process are unverified.
        shutil.rmtree(directory, ignore_errors=True)
        self.store = BlobStore(directory, is_durable=False)
        self.limit_bytes = 0
        self.size_bytes = 0
        self.corrupt_count = 0
        self.write_failure: tuple[str, float] | None = None
        """The latest error and its time, unless a file has been written since."""
        self._entries: dict[str, CacheEntry] = {}
        """Least recently used first."""
        self._file_numbers = itertools.count()
        self._productions: dict[str, asyncio.Task[None]] = {}
        self._verifications: dict[str, asyncio.Task[None]] = {}
        self._verification_slots = asyncio.Semaphore(_MAX_RUNNING_VERIFICATIONS)
        self._verified_until: dict[str, float] = {}
        self._user_counts: collections.Counter[str] = collections.Counter()

    def set_limit(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._evict_entries(limit_bytes)

    def has_entry(self, key: str) -> bool:
        return key in self._entries

    async def has_intact_entry(self, key: str) -> bool:
        """Verify the file first, if that is due."""
        if key in self._entries and time.monotonic() >= self._verified_until[key]:
            if key not in self._verifications:
                self._verifications[key] = asyncio.create_task(self._verify_entry(key))
            await asyncio.wait([self._verifications[key]], timeout=_VERIFICATION_WAIT_SECONDS)
        return key in self._entries

    def use_entry(self, key: str) -> CacheEntry:
        entry = self._entries[key] = self._entries.pop(key)
        return entry

    @contextlib.contextmanager
    def retain_entry(self, key: str) -> Iterator[None]:
        """Keep the present or future file of `key` from being evicted."""
        self._user_counts[key] += 1
        try:
            yield
        finally:
            self._user_counts[key] -= 1
            if not self._user_counts[key]:
                del self._user_counts[key]

    @contextlib.asynccontextmanager
    async def open_entry(self, key: str, produce: Producer) -> AsyncIterator[CacheEntry]:
        """Yield the entry of `key`. A damaged file is produced again. That outlives its cancelled callers."""
        with self.retain_entry(key):
            while not await self.has_intact_entry(key):
                await asyncio.shield(self.start_production(key, produce))
            yield self.use_entry(key)

    def start_production(self, key: str, produce: Producer) -> "asyncio.Task[None]":
        if key not in self._productions:
            task = self._productions[key] = asyncio.create_task(self._produce_entry(key, produce))
            # Marks a failure as retrieved when no caller is left.
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return self._productions[key]

    def delete_entry(self, key: str) -> None:
        if entry := self._entries.pop(key, None):
            self.size_bytes -= entry.size_bytes
            del self._verified_until[key]
            asyncio.get_running_loop().run_in_executor(None, _delete_file, entry.path)

    def close(self) -> None:
        for task in (*self._productions.values(), *self._verifications.values()):
            task.cancel()

    async def _verify_entry(self, key: str) -> None:
        try:
            async with self._verification_slots:
                if (entry := self._entries.get(key)) is None:
                    return
                start_time = time.monotonic()
                is_intact = await asyncio.to_thread(verify_file, entry.path, entry.digest)
        except OSError as error:
            logger.warning("the cached file of %s cannot be verified: %s", key, error)
            return
        finally:
            del self._verifications[key]
        if self._entries.get(key) is not entry:
            return
        if is_intact:
            self._schedule_verification(key, time.monotonic() - start_time)
        else:
            logger.error("the cached file %s is missing or damaged, and is replaced", entry.path)
            self.corrupt_count += 1
            self.delete_entry(key)

    def _schedule_verification(self, key: str, duration_seconds: float) -> None:
        seconds = _VERIFICATION_INTERVAL_FACTOR * duration_seconds * len(self._entries)
        self._verified_until[key] = time.monotonic() + min(
            max(seconds, _MIN_VERIFICATION_INTERVAL_SECONDS), _MAX_VERIFICATION_INTERVAL_SECONDS
        )

    async def _produce_entry(self, key: str, produce: Producer) -> None:
        try:
            # A cleaner may have deleted the whole directory.
            await asyncio.to_thread(self.store.directory.mkdir, 0o700, exist_ok=True)
            entry = await asyncio.to_thread(self._rename_blob, key, await produce())
        except OSError as error:
            logger.warning("the download cache failed: %s", error)
            self.write_failure = str(error.strerror), time.monotonic()
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                self._evict_entries(0)
            raise UnavailableError(f"the download cache failed: {error.strerror}") from error
        finally:
            del self._productions[key]
        self._evict_entries(self.limit_bytes - entry.size_bytes)
        self._entries[key], self.write_failure = entry, None
        self._schedule_verification(key, 0.0)
        self.size_bytes += entry.size_bytes

    def _rename_blob(self, key: str, digest: str) -> CacheEntry:
        """Give the file a name that no other entry has, including one that is still being deleted."""
        path = self.store.get_path(digest).rename(self.store.directory / f"{key}.{next(self._file_numbers)}")
        return CacheEntry(path, digest, max(path.stat().st_size, _MIN_ENTRY_BYTES))

    def _evict_entries(self, limit_bytes: int) -> None:
        for key in [key for key in self._entries if key not in self._user_counts]:
            if self.size_bytes <= limit_bytes:
                return
            self.delete_entry(key)


def _delete_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
