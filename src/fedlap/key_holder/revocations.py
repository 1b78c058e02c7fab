"""The key holders' revocations: a log in the record, which every replica follows as a set."""

import asyncio
from collections.abc import Iterable, Iterator

from fedlap.protocol.log import Log, LogLoader, LogReference, LogSet
from fedlap.replication.blobs import ReplicaBlobs


class Revocations:
    def __init__(self, blobs: ReplicaBlobs) -> None:
        self.entries = LogSet()
        self._log: Log[str] = Log()
        self._blobs = blobs
        self._loader = LogLoader(blobs.read_blob)
        self._lock = asyncio.Lock()
        """Loads take effect in the order of their calls."""

    async def load_log(self, reference: LogReference[str]) -> None:
        async with self._lock:
            self._log = await self._loader.load_log(reference, str)
            self.entries.follow_log(self._log)

    def list_entries(self) -> tuple[str, ...]:
        return tuple(self._log)

    def iterate_subjects(self) -> Iterator[str]:
        """A thread may consume the result."""
        yield from (entry.removeprefix("subject:") for entry in self._log if entry.startswith("subject:"))

    def count_subjects(self) -> int:
        return sum(entry.startswith("subject:") for entry in self._log)

    async def write_entries(self, entries: Iterable[str], reference: LogReference[str]) -> LogReference[str]:
        """Append `entries` to the stored log `reference`. They take effect when the result is loaded."""
        log = (await self._loader.load_log(reference, str)).append(*entries)
        for segment in log.encode_new_segments(lambda digest: digest == reference.head):
            await self._blobs.write_blob(segment)
        return log.reference
