"""One replica's promise and record, and its answers to requests."""

import asyncio
import logging
import math
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import contextmanager

from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.probe_messages import PADDING
from fedlap.replication.environment import Disk, Membership, Network
from fedlap.replication.lateness import LatenessWatch
from fedlap.replication.lineage import Conflict, branches_at_restart, infer_commit, lacks_commit
from fedlap.replication.messages import (
    EMPTY_RECORD,
    Accept,
    Heartbeat,
    Prefetch,
    Prepare,
    Query,
    Record,
    ReplicaState,
    Request,
    Resign,
    VerifyBlob,
)
from fedlap.replication.quorum import try_request
from fedlap.replication.storage.blob_graph import BlobGraph, GraphChange, Links
from fedlap.replication.storage.blob_leases import BlobLeases
from fedlap.replication.storage.fetcher import BlobFetcher
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_all

PREFETCH_RETENTION_SECONDS = 120.0
_PREFETCH_ERROR_SECONDS = 5.0
"""Much longer than the interval at which a leader repeats a Prefetch that it still needs."""
_PREFETCH_DOWNLOAD_COUNT = 2
"""One uses the link during the other's fsync and first round trip. The other slots are for commits."""
_RECENT_STALL_COUNT = 8
_ADMISSION_TIMEOUT_SECONDS = 5.0
"""Longer than the timeout of a heartbeat to the previous process, plus a new connection to a near peer."""

logger = logging.getLogger(__name__)


class Replica:
    """`promised_epoch` and `record` change only after the disk holds the new value."""

    def __init__(
        self, membership: Membership, disk: Disk, network: Network, *, has_secret_blobs: bool = False
    ) -> None:
        """With `has_secret_blobs`, no peer's lease postpones a deletion."""
        self.membership = membership
        self.network = network
        self.fetcher = BlobFetcher(membership, disk, network)
        self.changes = ChangeSignal()
        self.is_recovered = False
        self.promised_epoch = 0
        self.record = EMPTY_RECORD
        self.committed_record = EMPTY_RECORD
        """The latest record that this process has stored and knows to be committed."""
        self.saved_commit = EMPTY_RECORD
        """The latest `committed_record` that is durable as such."""
        self.commit_lock = asyncio.Lock()
        self.has_followed_leader = False
        self.has_damaged_state = False
        """`record` is empty, but a state file is corrupt or unreadable, so the disk may hold data."""
        self._inherited_commit = EMPTY_RECORD
        self.disk_stall_seconds = 0.0
        """For this long a probe has waited, and no exclusive disk operation has ended."""
        self._recent_stalls: deque[float] = deque([0.0], _RECENT_STALL_COUNT)
        """For each of the latest probes, the highest `disk_stall_seconds`."""
        self.write_error: str | None = None
        """Of a promise, a record or a prefetch, until a later record is stored or the error expires."""
        self._write_error_expiry_time = math.inf
        """The loop's time from which a successful probe clears `write_error`. Finite only for a prefetch."""
        self.probe_error: str | None = None
        self.free_bytes: int | None = None
        self.conflict: Conflict | None = None
        """Why recovery is halted."""
        self.recovery_record = EMPTY_RECORD
        """The record that recovery has chosen and is copying."""
        self.start_id = secrets.token_hex(8)
        self.live_blobs = BlobGraph()
        self.missing_blobs: set[str] = set()
        """Live blobs that are absent from the disk."""
        self.lost_blobs: set[str] = set()
        """Those that every peer reported absent in the latest complete backfill."""
        self.superseded_blobs: set[str] = set()
        """A committed record after `record` does not reference these, so a full disk deletes them."""
        self.leases = BlobLeases()
        self._has_secret_blobs = has_secret_blobs
        self.change_observers: list[Callable[[GraphChange], None]] = [self.leases.observe_change]
        self.catch_up_epoch: int | None = None
        """While this replica copies a leased record of this epoch, it refuses the epoch's Accepts."""
        self.leader_epoch: int | None = None
        self.successor_id: str | None = None
        """The replica that the latest leader named when it resigned."""
        self.unreachable_epoch: int | None = None
        """The epoch whose leader did not answer this replica's latest request."""
        self.has_failed_link_probe = False
        """The latest request to a leader failed. A new leader may exclude a peer before the next one ends."""
        self.stop_notice_time = -math.inf
        """The loop's time at which a replica last said that it is about to stop."""
        self.absence_report: tuple[dict[str, int], float] = {}, 0.0
        """A leader's latest `absence_counts` and their time, so that a failover postpones no exclusion."""
        self.nonvoter_epoch: int | None = None
        """The epoch whose latest heartbeat had this replica in `nonvoter_ids`."""
        self._admission_deadline: float | None = None
        """The loop's time until which `is_voter` is false, while no heartbeat has confirmed the recovery."""
        self.heartbeat_count = 0
        self.leader_timeout_seconds = 0.0
        self.has_leader_progress = False
        self.lateness = LatenessWatch()
        self.added_blobs: set[str] = set()
        """Those that the latest record adds, from before it is stored."""
        self._record_query_count = 0
        self._incoming_links: dict[str, Links] = {}
        """Index blobs that are not in `live_blobs` yet. A retry of a long catch-up resumes from them."""
        self._prefetched_blobs: dict[str, float] = {}
        """By digest, the time until which the blob awaits its record. A leader repeats its request."""
        self._disk = disk
        self._incarnation: str | None = None
        self._lock = asyncio.Lock()

    @property
    def is_loaded(self) -> bool:
        return self._incarnation is not None

    @property
    def is_voter(self) -> bool:
        """Once this is true, another replica may stop. A leader that is silent here may still exclude it."""
        deadline = self._admission_deadline
        if deadline is not None and asyncio.get_running_loop().time() < deadline:
            return False
        if self.leader_epoch is None:
            is_admitted = self.nonvoter_epoch is None or self.promised_epoch > self.nonvoter_epoch
        else:
            is_admitted = self.leader_epoch != self.nonvoter_epoch
        is_excluded = self.membership.own_id in self.record.exclusion.node_ids
        return self.is_recovered and is_admitted and not is_excluded

    @property
    def known_commit(self) -> Record:
        """The latest record that this process or an earlier one on this disk knew to be committed."""
        return self._inherited_commit if self.committed_record is EMPTY_RECORD else self.committed_record

    @property
    def protected_commit(self) -> Record:
        """The position that every later record must include, also if committed.json is lost."""
        return infer_commit(self.record) if self.known_commit == EMPTY_RECORD else self.known_commit

    @property
    def salvaged_record(self) -> Record:
        """While `record` is lost, what the disk is known to have held. It keeps older data from winning."""
        return self.known_commit if self.record == EMPTY_RECORD else EMPTY_RECORD

    @property
    def _recovery_token(self) -> str:
        return f"{self._incarnation}.{self._record_query_count}"

    def may_hold_other_history(self, record: Record) -> bool:
        """Return whether a file that failed to load may hold a commit that `record` lacks."""
        if self.known_commit != EMPTY_RECORD:
            return False
        if self.has_damaged_state:
            return self._disk.has_unreadable_record()
        return self._disk.has_damaged_state() and branches_at_restart(record, self.record)

    async def load_state(self) -> None:
        promised_epoch, self.record = await self._disk.read_state()
        self.promised_epoch = max(self.promised_epoch, promised_epoch, self.record.epoch)
        self._inherited_commit = await self._disk.read_committed_record()
        self.has_damaged_state = self.record == EMPTY_RECORD and self._disk.has_damaged_state()
        await self.recheck_blobs(())
        self._incarnation = secrets.token_hex(8)

    def finish_recovery(self) -> None:
        """The replica votes at once, but the leader may be excluding it for its absence."""
        self.is_recovered = True
        self._admission_deadline = asyncio.get_running_loop().time() + _ADMISSION_TIMEOUT_SECONDS

    async def reload_damaged_state(self) -> None:
        """A read error can be transient. Call this only while recovery is halted."""
        is_incomplete = self.has_damaged_state or self.known_commit == EMPTY_RECORD
        if is_incomplete and await self._disk.is_damaged_state_readable():
            logger.warning("a state file is readable again, so the state is reloaded")
            await self.load_state()

    async def handle_request(self, request: Request) -> ReplicaState:
        """Raise UnavailableError if the request cannot take effect now; the sender retries."""
        if self._incarnation is None or (
            isinstance(request, Prepare | Accept | Prefetch) and not self.is_recovered
        ):
            raise UnavailableError(f"{self.membership.own_id} is recovering")
        includes_record, queried_blobs = False, tuple[str, ...]()
        padding, reachable_ids = "", tuple[str, ...]()
        try:
            match request:
                case Query():
                    padding, reachable_ids = request.padding, await self._probe_peers(request.probed_ids)
                    includes_record, queried_blobs = request.includes_record, request.blobs
                    self._record_query_count += includes_record
                    self._update_leases(request)
                    if request.is_stopping:
                        self.stop_notice_time = asyncio.get_running_loop().time()
                case Prepare(epoch, lineage_id):
                    self._require_lineage(lineage_id)
                    self._require_member(epoch)
                    includes_record = True
                    self._observe_leader(epoch)
                    await self.store_promise(epoch)
                    self._require_member(epoch)
                    if self.membership.get_epoch_owner(epoch) == self.membership.own_id:
                        self._admission_deadline = None  # A leader receives no heartbeat.
                case Accept(record, is_committed):
                    if record.epoch == self.catch_up_epoch:
                        raise UnavailableError(f"{self.membership.own_id} is copying an earlier record")
                    await self.accept_record(record)
                    is_stored = self.record.position == record.position
                    if is_committed or (is_stored and self._recovery_token in request.commit_tokens):
                        await self.confirm_commit(record)
                case Prefetch(epoch, blobs):
                    # The leader can abandon a Prefetch, and an idle cluster stores no later record.
                    with self._note_write_error(_PREFETCH_ERROR_SECONDS):
                        await self._prefetch_blobs(blobs, self.membership.get_epoch_owner(epoch))
                case Heartbeat(epoch, lineage_id, timeout_seconds, committed_index, has_progress):
                    # A recovering replica still learns which node leads, and refers callers to it.
                    if self.is_recovered:
                        self._require_lineage(lineage_id)
                        if committed_index > 0 and epoch > self.record.epoch and self._is_excluded(epoch):
                            await self.restart_recovery("a majority has committed without this exclusion")
                        self._require_member(epoch)
                        self.has_followed_leader |= committed_index > 0 and epoch >= self.promised_epoch
                    self.observe_commit(lineage_id, (epoch, committed_index))
                    self._observe_leader(epoch)
                    self.leader_timeout_seconds = timeout_seconds
                    self.absence_report = request.absence_counts, asyncio.get_running_loop().time()
                    self.nonvoter_epoch = epoch if self.membership.own_id in request.nonvoter_ids else None
                    # A lagging replica may still be storing a record that excludes it.
                    is_lagging = committed_index > 0 and self.record.position < (epoch, committed_index)
                    if epoch == self.leader_epoch and self.nonvoter_epoch is None and not is_lagging:
                        self._admission_deadline = None
                    self.has_leader_progress = has_progress and epoch == self.leader_epoch
                case Resign(epoch, successor_id):
                    if epoch == self.leader_epoch:
                        self.successor_id = successor_id
                    self.clear_leader_epoch(epoch)
                case VerifyBlob(digest):
                    await asyncio.shield(self.verify_blob(digest))
        except OSError as error:
            raise UnavailableError(f"{self.membership.own_id} cannot write to its disk: {error}") from error
        lineage_id, committed = self.record.lineage.id, self.committed_record
        unreferenced_blobs = tuple(digest for digest in queried_blobs if digest not in self.live_blobs)
        return ReplicaState(
            node_id=self.membership.own_id,
            incarnation=self._incarnation,
            start_id=self.start_id,
            is_recovered=self.is_recovered,
            lineage_id=lineage_id,
            promised_epoch=self.promised_epoch,
            position=self.record.position,
            leader_epoch=self.leader_epoch,
            record=self.record if includes_record else EMPTY_RECORD,
            disk_stall_seconds=self.disk_stall_seconds,
            cannot_download=self._is_leader_unreachable(),
            committed_position=(committed if committed.lineage.id == lineage_id else EMPTY_RECORD).position,
            salvaged_record=self.salvaged_record if includes_record else EMPTY_RECORD,
            has_unreferenced_blob=bool(unreferenced_blobs),
            unreferenced_blobs=() if self.live_blobs.unread_indexes else unreferenced_blobs,
            free_bytes=self.free_bytes,
            unix_seconds=int(time.time()),
            disk_latency_seconds=max(self._recent_stalls),
            has_followed_leader=self.has_followed_leader,
            has_disk_error=bool(self.probe_error or self.write_error),
            suspects_leader=self.lateness.is_leader_suspected(),
            has_damaged_state=self.has_damaged_state,
            exclusion=self.record.exclusion,
            recovery_token=self._recovery_token,
            is_commit_saved=self.saved_commit is self.record,
            padding=padding,
            reachable_ids=reachable_ids,
            has_failed_link_probe=self.has_failed_link_probe,
        )

    async def _probe_peers(self, peer_ids: Collection[str]) -> tuple[str, ...]:
        """Return the recovered ones of `peer_ids` that answer a padded Query."""
        known_ids = [peer_id for peer_id in self.membership.peer_ids if peer_id in peer_ids]
        replies = await run_all(
            *(try_request(self.network, key, Query(padding=PADDING)) for key in known_ids)
        )
        return tuple(reply.node_id for reply in replies if reply and reply.is_recovered)

    async def accept_record(self, record: Record) -> None:
        self._require_lineage(record.lineage.id)
        self._require_member(record.epoch)
        self._require_same_term(record)
        if record.epoch >= self.promised_epoch:
            await self.store_record(record, self.membership.get_epoch_owner(record.epoch))

    def _update_leases(self, query: Query) -> None:
        now = asyncio.get_running_loop().time()
        if query.starts_lease and not self._has_secret_blobs:
            self.leases.start_lease(self.record.position, now, self.free_bytes)
        if query.leased_position is not None:
            self.leases.renew_lease(query.leased_position, now)

    def _is_excluded(self, epoch: int) -> bool:
        return self.membership.get_epoch_owner(epoch) in self.record.exclusion.node_ids

    def _require_member(self, epoch: int) -> None:
        if self._is_excluded(epoch):
            raise UnavailableError(f"{self.membership.own_id} has excluded the owner of epoch {epoch}")

    def _require_lineage(self, lineage_id: str) -> None:
        if lineage_id != (own_id := self.record.lineage.id):
            raise UnavailableError(f"{self.membership.own_id} is in lineage {own_id}, not in {lineage_id}")

    def _require_same_term(self, record: Record) -> None:
        """Replicas on old snapshots use positions again, and the reply would acknowledge `record`."""
        if record.position == self.record.position and record.terms != self.record.terms:
            raise UnavailableError(f"{self.membership.own_id} holds another record at {record.position}")

    def _is_leader_unreachable(self) -> bool:
        return self.leader_epoch is not None and (
            self.leader_epoch == self.unreachable_epoch
            or self.membership.get_epoch_owner(self.leader_epoch) in self.fetcher.failed_peer_ids
        )

    def observe_commit(self, lineage_id: str, position: tuple[int, int]) -> None:
        """Note that the record at `position` is committed, and so is every earlier one of its epoch."""
        is_committed = self.record.epoch == position[0] and self.record.position <= position
        if is_committed and lineage_id == self.record.lineage.id and self.committed_record is not self.record:
            self.committed_record = self.record
            self.changes.notify()

    async def confirm_commit(self, record: Record) -> None:
        """Note durably that `record` is committed. Otherwise it resembles an uncommitted write."""
        self.has_followed_leader = True
        self.observe_commit(record.lineage.id, record.position)
        await self.save_commit()

    async def save_commit(self) -> None:
        """It overlaps with other disk operations. A single replica's durable record is committed anyway."""

        async def write_commit() -> None:
            async with self.commit_lock:
                if (record := self.committed_record) is not self.saved_commit:
                    if self.membership.peer_ids:
                        await self._disk.write_committed_record(record)
                    self.saved_commit, self.write_error = record, None

        # A cancelled caller must not release the lock while a thread still writes.
        with self._note_write_error():
            await asyncio.shield(write_commit())

    async def probe_disk(self) -> None:
        """Wait until all earlier disk operations, and one more write, have ended."""

        async def write_probe() -> None:
            self.free_bytes = await self._disk.write_probe()

        self._recent_stalls.append(0.0)
        try:
            await self.run_exclusively(write_probe)
        except OSError as error:
            self.probe_error, self.free_bytes = error.strerror or str(error), 0
        else:
            self.probe_error = None
            is_expired = asyncio.get_running_loop().time() >= self._write_error_expiry_time
            if is_expired and not self.fetcher.is_downloading:
                self.write_error = None
        self.leases.expire_leases(asyncio.get_running_loop().time(), self.free_bytes)

    @contextmanager
    def _note_write_error(self, duration_seconds: float = math.inf) -> Iterator[None]:
        """A finite `duration_seconds` never shortens the duration of a current `write_error`."""
        try:
            yield
        except OSError as error:
            expiry_time = asyncio.get_running_loop().time() + duration_seconds
            if self.write_error is None or expiry_time > self._write_error_expiry_time:
                self._write_error_expiry_time = expiry_time
            self.write_error = error.strerror or str(error)
            self.leases.end_leases()  # Their blobs may take the space of this write.
            raise

    def _observe_leader(self, epoch: int) -> None:
        if epoch >= max(self.promised_epoch, self.leader_epoch or 0):
            if epoch != self.leader_epoch:
                self.fetcher.failed_peer_ids.clear()
                self.has_leader_progress = False
            self.leader_epoch, self.successor_id = epoch, None
            self.heartbeat_count += 1
            self.lateness.record_leader(epoch)

    def clear_leader_epoch(self, epoch: int) -> None:
        if self.leader_epoch == epoch:
            self.leader_epoch = None
            self.changes.notify()

    async def run_exclusively(self, operation: Callable[[], Awaitable[None]]) -> None:
        """Run a disk `operation` to its end even if the caller is cancelled, and no other meanwhile."""

        async def run_locked() -> None:
            async with self._lock:
                try:
                    await operation()
                finally:
                    self._recent_stalls[-1] = max(self._recent_stalls[-1], self.disk_stall_seconds)
                    self.disk_stall_seconds = 0.0

        await asyncio.shield(run_locked())

    async def store_promise(self, epoch: int) -> None:
        async def write_promise() -> None:
            if epoch > self.promised_epoch:
                await self._disk.write_promise(epoch)
                self.promised_epoch = epoch

        with self._note_write_error():
            await self.run_exclusively(write_promise)

    async def store_record(self, record: Record, source_id: str, *, is_recovery: bool = False) -> None:
        """Make `record` durable after its blobs, unless it is superseded or fenced by then.

        Recovery is not fenced: it copies a record that is older than the promise which it copied. Only
        recovery changes the lineage.
        """
        with self._note_write_error():
            await self._store_record(record, source_id, is_recovery)
        if is_recovery or self.record is record:
            self.write_error = None

    async def _store_record(self, record: Record, source_id: str, is_recovery: bool) -> None:
        def is_newer() -> bool:
            if record.lineage.id != self.record.lineage.id:
                return is_recovery
            return record.position > self.record.position

        if not is_newer():
            return
        if lacks_commit(record, self.protected_commit) or self.may_hold_other_history(record):
            await self.restart_recovery(f"record {record.position} lacks a commit of this replica")
            raise UnavailableError(f"{self.membership.own_id} holds another history")
        incarnation = self._incarnation
        # The backfill fetches the blobs that this disk has lost, which can need an unreachable peer.
        # Recovery leaves it only those that a majority lacks too.
        deferred_blobs = self.missing_blobs & (
            self.fetcher.denied_blobs if is_recovery else self.missing_blobs
        )
        # On a full disk the plan can fail, and an earlier record's blobs must not keep their space.
        self.added_blobs = self.added_blobs - self.superseded_blobs
        change = await self._plan_change(record, source_id, deferred_blobs)
        self.added_blobs = change.added
        if change.added:
            await self._disk.verify_inherited_blobs(change.added)
        needed_blobs = await self._find_missing_blobs(change) - deferred_blobs
        lost_blobs = deferred_blobs | await self.fetcher.fetch_blobs(needed_blobs, source_id)
        # A blob that was committed once and is now lost on every replica must not halt this one.
        # An unread index is required, because its children cannot be listed and would not be copied.
        committed_blobs = (lost_blobs & change.added) - change.unread_indexes
        if committed_blobs and not await self._are_committed_elsewhere(committed_blobs, record.lineage.id):
            committed_blobs = set()

        async def write_record() -> None:
            if not is_newer() or incarnation != self._incarnation:
                return
            if not is_recovery and record.epoch < self.promised_epoch:
                return
            if not is_recovery:
                self._require_member(record.epoch)
            change = await self._plan_change(record)
            missing_blobs = await self._find_missing_blobs(change)
            if absent_blobs := missing_blobs - (lost_blobs - change.added) - committed_blobs:
                raise UnavailableError(f"{self.membership.own_id} cannot obtain blob {min(absent_blobs)}")
            await self._disk.write_record(record)
            # A leader starts a write only after its previous one is committed.
            self.observe_commit(record.lineage.id, (record.epoch, record.index - 1))
            self.record = record
            self.has_damaged_state = False
            self.superseded_blobs = set()
            self.promised_epoch = max(self.promised_epoch, record.epoch)
            self._apply_change(change, missing_blobs)

        await self.run_exclusively(write_record)

    async def _are_committed_elsewhere(self, digests: Collection[str], lineage_id: str) -> bool:
        """Return whether a peer's record is committed and references all `digests`.

        A majority has then stored them before, so no commit depends on a copy on this replica.
        """
        query = Query(blobs=tuple(sorted(digests)))
        replies = await asyncio.gather(
            *(try_request(self.network, peer_id, query) for peer_id in self.membership.peer_ids)
        )
        return any(
            reply.lineage_id == lineage_id
            and reply.committed_position == reply.position
            and not reply.has_unreferenced_blob
            for reply in filter(None, replies)
        )

    async def measure_added_blobs(self, record: Record) -> int:
        """Return the size in bytes of the local blobs that `record` adds to the current record."""
        added_blobs = [digest for digest in record.blobs if digest not in self.live_blobs]
        return await self._disk.measure_blobs(added_blobs) if added_blobs else 0

    async def announce_added_blobs(self, record: Record) -> set[str]:
        """Set and return `added_blobs` ahead of `store_record`, so that they are not deleted meanwhile."""
        self.added_blobs = (await self._plan_change(record)).added
        return self.added_blobs

    async def _plan_change(
        self, record: Record, source_id: str | None = None, deferred_blobs: Collection[str] = ()
    ) -> GraphChange:
        """Read the index blobs that `record` adds. With a `source_id`, absent ones are downloaded first."""
        read_links = dict(self._incoming_links)
        change = self.live_blobs.plan_change(record.links, read_links)
        pending_indexes, visited_indexes = sorted(change.unread_indexes), set(change.unread_indexes)
        while pending_indexes:
            digest = pending_indexes.pop()
            links = await self._disk.read_links(digest)
            if links is None and source_id is not None and digest not in deferred_blobs:
                await self.fetcher.fetch_blobs([digest], source_id)
                links = await self._disk.read_links(digest)
            if links is not None:
                read_links[digest] = self._incoming_links[digest] = links
                for child in links.indexes:
                    if child not in visited_indexes and not self.live_blobs.has_links(child):
                        visited_indexes.add(child)
                        pending_indexes.append(child)
        if visited_indexes:
            change = self.live_blobs.plan_change(record.links, read_links)
        if record is not self.record:
            # They may be deleted, so a record that keeps them must obtain them like new ones.
            change.added |= {
                item for item in self.superseded_blobs if item in self.live_blobs
            } - change.released
        return change

    async def _find_missing_blobs(self, change: GraphChange) -> set[str]:
        """Check the disk only for blobs that `change` adds, or that were missing and stay live."""
        unchecked = change.added | (self.missing_blobs - change.released)
        absent_blobs = await self._disk.find_missing_blobs(unchecked) if unchecked else set()
        return absent_blobs | change.unread_indexes

    def _apply_change(self, change: GraphChange, missing_blobs: set[str]) -> None:
        self.live_blobs.apply_change(change)
        self.missing_blobs = missing_blobs - self.superseded_blobs
        self._incoming_links = {}
        if self._prefetched_blobs:
            self._keep_prefetched_blobs(())
        for observe_change in self.change_observers:
            observe_change(change)
        self.changes.notify()

    async def _prefetch_blobs(self, digests: tuple[str, ...], source_id: str) -> None:
        self._keep_prefetched_blobs(digests)
        # In the request's order, so that a longer request joins the downloads of its predecessor.
        queue = filter((await self._disk.find_missing_blobs(digests)).__contains__, digests)

        async def fetch_queued_blobs() -> None:
            for digest in queue:
                await self.fetcher.fetch_blobs([digest], source_id)
                self._keep_prefetched_blobs(digests)

        await run_all(*(fetch_queued_blobs() for _ in range(_PREFETCH_DOWNLOAD_COUNT)))

    def _keep_prefetched_blobs(self, digests: Collection[str]) -> None:
        now = asyncio.get_running_loop().time()
        end_times = self._prefetched_blobs | dict.fromkeys(digests, now + PREFETCH_RETENTION_SECONDS)
        self._prefetched_blobs = {
            digest: end_time
            for digest, end_time in end_times.items()
            if end_time > now and digest not in self.live_blobs
        }

    def is_blob_needed(self, digest: str) -> bool:
        """Until recovery ends, the local record says nothing about which blobs are live."""
        # A backup decodes `committed_record`, which may be one behind `record` for long.
        if digest in self.added_blobs or digest in self.committed_record.indexes:
            return True
        if digest in self.superseded_blobs:
            return False
        if self._prefetched_blobs.get(digest, 0.0) > asyncio.get_running_loop().time():
            return True
        if self.leases.is_leased(digest):
            return True
        is_graph_known = self.is_recovered and not self.live_blobs.unread_indexes
        return not is_graph_known or digest in self.live_blobs or digest in self._incoming_links

    async def list_deletable_blobs(self) -> list[str]:
        """Return the stored blobs that may become superseded. Index blobs stay, for the next start."""
        digests = await self._disk.list_blobs() - self.superseded_blobs
        return sorted(digest for digest in digests if not self.live_blobs.has_links(digest))

    def add_superseded_blobs(self, digests: Collection[str]) -> None:
        self.superseded_blobs = self.superseded_blobs.union(digests)
        self.missing_blobs = self.missing_blobs - self.superseded_blobs

    async def verify_blob(self, digest: str) -> None:
        """Hash the local copy of `digest`, and queue it for backfill if it is corrupt or absent."""
        if await self._disk.discard_if_corrupt(digest):
            await self.recheck_blobs([digest])

    async def recheck_blobs(self, digests: Collection[str]) -> None:
        """Update `missing_blobs` from the disk for `digests`, and follow the index blobs that arrived."""

        async def update_missing_blobs() -> None:
            self.missing_blobs.update(digest for digest in digests if digest in self.live_blobs)
            change = await self._plan_change(self.record)
            self._apply_change(change, await self._find_missing_blobs(change))

        await self.run_exclusively(update_missing_blobs)

    async def discard_record(self, record: Record, reason: str) -> None:
        """If `record` is still current, continue as a new incarnation whose record file was lost."""

        async def reset_state() -> None:
            if self.record is record:
                logger.warning("discarding record %s: %s", record.position, reason)
                self.is_recovered = False
                self.record = EMPTY_RECORD
                self.live_blobs = BlobGraph()
                self.missing_blobs = set()
                self._incarnation = secrets.token_hex(8)

        await self.run_exclusively(reset_state)

    async def restart_recovery(self, reason: str) -> None:
        """Continue as a new incarnation with the same disk."""

        async def reset_state() -> None:
            logger.warning("recovering again: %s", reason)
            self.is_recovered = False
            self._incarnation = secrets.token_hex(8)

        await self.run_exclusively(reset_state)
