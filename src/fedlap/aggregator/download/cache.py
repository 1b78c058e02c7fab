"""A least-recently-used cache of files, each produced once however many requests wait for it."""

import asyncio
import collections
import contextlib
import itertools
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

from fedlap.protocol.errors import UnavailableError
from fedlap.storage.blobs import BlobStore

Producer = Callable[[], Awaitable[str]]
"""Writes a blob to the cache's store and returns its digest."""

_MIN_ENTRY_BYTES = 4096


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
        self.initial_free_bytes = shutil.disk_usage(directory).free
        self.size_bytes = 0
        self._entries: dict[str, CacheEntry] = {}
        """Least recently used first."""
        self._file_numbers = itertools.count()
        self._productions: dict[str, asyncio.Task[None]] = {}
        self._user_counts: collections.Counter[str] = collections.Counter()

    def set_limit(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._evict_entries(limit_bytes)

    def has_entry(self, key: str) -> bool:
        return key in self._entries

    def is_producing(self, key: str) -> bool:
        return key in self._productions

    @contextlib.asynccontextmanager
    async def open_entry(self, key: str, produce: Producer) -> AsyncIterator[CacheEntry]:
        """Yield the entry of `key`. A production outlives its cancelled callers."""
        self._user_counts[key] += 1
        try:
            while key not in self._entries:
                await asyncio.shield(self.start_production(key, produce))
            entry = self._entries[key] = self._entries.pop(key)
            yield entry
        finally:
            self._user_counts[key] -= 1
            if not self._user_counts[key]:
                del self._user_counts[key]

    def start_production(self, key: str, produce: Producer) -> "asyncio.Task[None]":
        if key not in self._productions:
            task = self._productions[key] = asyncio.create_task(self._produce_entry(key, produce))
            # Marks a failure as retrieved when no caller is left.
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return self._productions[key]

    def delete_entry(self, key: str) -> None:
        if entry := self._entries.pop(key, None):
            self.size_bytes -= entry.size_bytes
            asyncio.get_running_loop().run_in_executor(None, lambda: entry.path.unlink(missing_ok=True))

    def close(self) -> None:
        for task in self._productions.values():
            task.cancel()

    async def _produce_entry(self, key: str, produce: Producer) -> None:
        try:
            entry = await asyncio.to_thread(self._rename_blob, key, await produce())
        except OSError as error:
            raise UnavailableError(f"the download cache failed: {error.strerror}") from error
        finally:
            del self._productions[key]
        self._evict_entries(self.limit_bytes - entry.size_bytes)
        self._entries[key] = entry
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
