"""The logs of revocations and of audit entries in the key holders' record, and the list's owner."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterator
from typing import TypeVar

from fedlap.protocol.accountability import Actor, AuditEntry
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.log import Log, LogLoader, LogReference
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.leadership import Leadership
from fedlap.runtime.revocations.owner import RevocationOwner
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.generations import DEVICE_PREFIX, parse_client_hash

# A coordinator copies the list every 2 s, and callers wait 10 s for a reply.
_COPY_TIMEOUT_SECONDS = 5.0

EntryT = TypeVar("EntryT")


class Revocations:
    """Every replica follows the logs, so that a takeover reads none of them."""

    def __init__(self, blobs: ReplicaBlobs) -> None:
        self._log: Log[str] = Log()
        self._audit_log: Log[AuditEntry] = Log()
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

    async def load_audit_log(self, reference: LogReference[AuditEntry]) -> Log[AuditEntry]:
        self._audit_log = log = await self._loader.load_log(reference, AuditEntry)  # It retains the segments.
        return log

    def iterate_client_hashes(self) -> Iterator[int]:
        """Yield the hash_client_id of each revoked client. A thread may consume the result."""
        yield from (parse_client_hash(x) for x in self._log if x.startswith(("subject:", DEVICE_PREFIX)))

    async def write_log(
        self, log: Log[EntryT], stored_reference: LogReference[EntryT], entry_type: type[EntryT]
    ) -> None:
        """Write the segments of `log` that `stored_reference` lacks."""
        stored_digests, segment = set(), await self._loader.load_segments(stored_reference.head, entry_type)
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
        record_log: Callable[[Log[str], Actor | None], Awaitable[None]],
        wait_for_changes: Callable[[], Awaitable[None]],
    ) -> None:
        super().__init__(receiver, log, leadership.confirm)
        self._record_log, self._wait_for_changes = record_log, wait_for_changes
        self._copied_version = 0
        self._copied = ChangeSignal()

    def record_copy(self, chunk_ids: Collection[str]) -> None:
        """A coordinator has saved `chunk_ids`."""
        if {chunk.chunk_id for chunk in self._chunks}.issubset(chunk_ids):
            self._copied_version = self._version
            self._copied.notify()

    async def _wait_for_second_copy(self) -> None:
        version = self._version
        if len(self._replica_urls) == 1 and not await self._copied.wait_until(
            lambda: self._copied_version >= version, _COPY_TIMEOUT_SECONDS
        ):
            raise UnavailableError(
                "the revocation is in force, but only on this key holder's disk, because no coordinator has "
                "copied it. Repeat it once one runs, or with the key holders' directory"
            )

    async def _append_entries(self, entries: Collection[str], actor: Actor | None) -> None:
        await super()._append_entries(entries, actor)
        await self._wait_for_changes()  # One that began before the publication may be a revoked caller's.

    async def _commit_log(self, log: Log[str], actor: Actor | None) -> None:
        await self._record_log(log, actor)
