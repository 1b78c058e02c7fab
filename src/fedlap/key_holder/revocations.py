"""The key holders' revocation list: a log in their record, and its owner."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator

from fedlap.protocol.accountability import Actor
from fedlap.protocol.log import Log, LogLoader, LogReference
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.leadership import Leadership
from fedlap.runtime.revocations.owner import RevocationOwner
from fedlap.runtime.revocations.receiver import RevocationReceiver


class Revocations:
    """Every replica follows the log, so that a takeover reads none of it."""

    def __init__(self, blobs: ReplicaBlobs) -> None:
        self._log: Log[str] = Log()
        self.subject_count = 0
        self._blobs = blobs
        self._loader = LogLoader(blobs.read_blob)
        self._lock = asyncio.Lock()
        """Loads take effect in the order of their calls."""

    async def load_log(self, reference: LogReference[str]) -> Log[str]:
        async with self._lock:
            if (log := await self._loader.load_log(reference, str)) != self._log:
                self._log, self.subject_count = log, await asyncio.to_thread(self._count_subjects, log)
            return log

    def iterate_subjects(self) -> Iterator[str]:
        """A thread may consume the result."""
        yield from (entry.removeprefix("subject:") for entry in self._log if entry.startswith("subject:"))

    async def write_log(self, log: Log[str], stored_reference: LogReference[str]) -> None:
        """Write the segments of `log` that `stored_reference` lacks."""
        stored_digests, segment = set(), await self._loader.load_segments(stored_reference.head, str)
        while segment is not None:
            stored_digests.add(segment.digest)
            segment = segment.previous
        for data in log.encode_new_segments(stored_digests.__contains__):
            await self._blobs.write_blob(data)

    def _count_subjects(self, log: Log[str]) -> int:
        start = log.count_shared_entries(self._log)
        added_count, removed_count = (
            sum(entry.startswith("subject:") for entry in item[start:]) for item in (log, self._log)
        )
        return self.subject_count + added_count - removed_count


class KeyHolderRevocations(RevocationOwner):
    def __init__(
        self,
        receiver: RevocationReceiver,
        log: Log[str],
        leadership: Leadership,
        record_log: Callable[[Log[str]], Awaitable[None]],
    ) -> None:
        super().__init__(receiver, log, leadership.confirm)
        self._record_log = record_log

    async def _commit_log(self, log: Log[str], actor: Actor | None) -> None:
        await self._record_log(log)
