"""Blobs whose transfer spans several attempts, so that a slow or flapping link still completes it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from fedlap.protocol.errors import UnavailableError
from fedlap.storage.blobs import BlobStore, BlobWriter

RETENTION_SECONDS = 300.0
"""After the latest attempt that added a byte."""


class PartialBlobs:
    def __init__(self, store: BlobStore) -> None:
        self.store = store
        self._idle_writers: dict[str, tuple[BlobWriter, asyncio.TimerHandle]] = {}

    @contextlib.asynccontextmanager
    async def open_writer(self, key: str) -> AsyncIterator[BlobWriter]:
        """Continue the writer of `key`. It is kept unless it is finished, or the error is permanent."""
        loop = asyncio.get_running_loop()
        if key in self._idle_writers:
            writer, timer = self._idle_writers.pop(key)
            timer.cancel()
            expiry_time = timer.when()
        else:
            writer, expiry_time = await asyncio.to_thread(self.store.open_writer), loop.time()
        start_offset, is_resumable = writer.size_bytes, False
        try:
            yield writer
            is_resumable = not writer.is_finished
        except UnavailableError:
            is_resumable = True
            raise
        finally:
            other = self._idle_writers.get(key)
            if is_resumable and writer.size_bytes > (other[0].size_bytes if other else 0):
                if writer.size_bytes > start_offset:
                    expiry_time = loop.time() + RETENTION_SECONDS
                self.discard_writer(key)
                self._idle_writers[key] = writer, loop.call_at(expiry_time, self.discard_writer, key)
            else:
                writer.close()

    def close(self) -> None:
        for key in list(self._idle_writers):
            self.discard_writer(key)

    def discard_writer(self, key: str) -> None:
        if key in self._idle_writers:
            writer, timer = self._idle_writers.pop(key)
            timer.cancel()
            writer.close()
