"""One epoch of one leader: promises, takeover, commits and heartbeats."""

import asyncio
import heapq
import logging
import math
import secrets
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Mapping
from contextlib import asynccontextmanager

from msgspec.structs import replace

from fedlap.failpoints import reach_step
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.operator_messages import Resignation
from fedlap.replication.environment import MIN_DISTANT_SECONDS, PeerStoppedError
from fedlap.replication.exclusion import can_store_record, plan_next_stage
from fedlap.replication.followers import FollowerWatch
from fedlap.replication.lineage import append_term
from fedlap.replication.messages import (
    Accept,
    Exclusion,
    Heartbeat,
    Prefetch,
    Prepare,
    Record,
    ReplicaState,
    Request,
    Term,
)
from fedlap.replication.path_mtu import PathMtuProbe
from fedlap.replication.presence import HEARTBEAT_SECONDS, MAX_REPLY_HEARTBEATS, PeerPresence
from fedlap.replication.quorum import (
    REQUEST_TIMEOUT_SECONDS,
    Broadcaster,
    DeferralRule,
    Replies,
    open_broadcaster,
)
from fedlap.replication.replica import Replica
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_all, run_until_first_exit

MIN_DISK_STALL_SECONDS = 2.0
"""A leader resigns if its disk stalls for this long, and for DISK_STALL_TIMEOUTS of its `timeout_seconds`."""
DISK_STALL_TIMEOUTS = 4
MIN_DISK_STALL_RATIO = 4
"""The stall must be this multiple of the followers' latency. A probe takes one fsync, and a record two."""
MAX_EXTENDED_TIMEOUT_SECONDS = 64.0
MAX_UNREACHABLE_HEARTBEATS = 5
"""Intervals for which too few followers may be able to download from the leader."""
MAX_FAILED_PROBE_HEARTBEATS = 10
"""Intervals for which only the leader's disk may refuse writes. An idle leader writes nothing but probes."""
MAX_SKEWED_HEARTBEATS = 15
"""Intervals for which the leader's clock may be far from a majority's. All clocks may be stepping."""
MAX_CATCH_UP_HEARTBEATS = 10
"""Intervals for which a takeover may download blobs while a working peer has a later record."""
_PATH_PROBE_PAUSE_RATIO = 8
"""The pause after a path MTU probe, in multiples of its duration. It bounds the load on a slow link."""
_STOP_NOTICE_SECONDS = 2.0
_MAX_ANNOUNCED_BLOBS = 256

MIN_STAGGERED_BYTES = 32 * 2**20
"""Followers share the leader's link, so new blobs of this size go first to only as many as a commit needs."""
STAGGERED_BYTES_PER_SECOND = 80e6
"""The other followers start when a transfer at this rate would have ended, or after MAX_STAGGER_SECONDS."""
MAX_STAGGER_SECONDS = 8.0
_MAX_STAGGERED_SILENT_HEARTBEATS = 5

_SPACE_MARGIN_BYTES = 64 * 2**20
_SPACE_MARGIN_RATIO = 8
"""`free_bytes` is a few writes old, and `added_bytes` omits the blobs below index blobs, such as a patch."""

logger = logging.getLogger(__name__)


class LeadershipLostError(UnavailableError):
    """The epoch has ended. A write that raised this may still be committed by the next leader."""


def _find_highest_record(replica: Replica, replies: Replies) -> tuple[Record, str]:
    """Return the record with the highest position among `replica` and `replies`, and who holds it."""
    records = [(replica.record, replica.membership.own_id)]
    records += [(reply.record, peer_id) for peer_id, reply in replies.items()]
    return max(records, key=lambda entry: entry[0].position)


class Leadership:
    def __init__(
        self, replica: Replica, broadcaster: Broadcaster, epoch: int, observe_commit: Callable[[float], None]
    ) -> None:
        self.epoch = epoch
        self.lineage = replace(replica.record.lineage, is_provisional=False)
        """`epoch` is unique only within it."""
        self.payload: bytes | None = None
        """The latest committed state."""
        self.is_active = False
        """The takeover is committed and the epoch has not ended."""
        self.timeout_seconds = 0.0
        """Silence that followers should tolerate. A needless failover repeats a seal, which can be long."""
        self.resignation_counts: Mapping[str, int] = {}
        """This node's recent resignations, by code."""
        self.resignation: Resignation | None = None
        self.successor_id: str | None = None
        self.followers = FollowerWatch()
        self.replicating_since: float | None = None
        """The loop's time since which the current write has waited for the followers."""
        self._replica = replica
        self._broadcaster = broadcaster
        self._prefetch_broadcasters: set[Broadcaster] = set()
        self._observe_commit = observe_commit
        self._required_peer_count = replica.membership.majority_count - 1
        self._presence = PeerPresence(replica)
        self._record = replica.record
        """The latest one that this leader has stored. Its exclusion decides whose replies count."""
        self._stage_index = 0
        """The index of this leader's first record with that exclusion."""
        self._planned_exclusion = Exclusion()
        """The latest that this leader has chosen. It precedes `_record.exclusion` by one local write."""
        self._heartbeat_replies: Replies = {}
        self._committed_index = 0
        self._has_progress = False
        self.terms: tuple[Term, ...] = ()
        self._confirmation_count = 0
        self._confirmed_counts = dict.fromkeys(replica.membership.peer_ids, 0)
        """Per peer, `_confirmation_count` when the latest heartbeat that it answered was sent."""
        self._changes = ChangeSignal()
        self._preferred_ids: list[str] = []
        """The followers that completed the latest majority first."""
        self._loss_reason: str | None = None
        self._lost = asyncio.Event()
        self._write_lock = asyncio.Lock()

    async def write(self, payload: bytes, blobs: Collection[str], indexes: Collection[str] = ()) -> None:
        """Commit `payload`. `blobs`, and `indexes` with all that they reference, are durable locally.

        A write that fails or is cancelled has an unknown outcome, so it ends the epoch.
        """
        async with self._write_lock:
            self._check_not_lost()
            start_time = asyncio.get_running_loop().time()
            index = self._replica.record.index + 1
            record = Record(
                self.epoch,
                index,
                tuple(sorted(set(blobs))),
                payload,
                tuple(sorted(set(indexes))),
                self.lineage,
                self.terms,
                self._record.exclusion,
            )
            async with self._end_epoch_on_failure(record):
                added_bytes = await self._replica.measure_added_blobs(record)
                await self._prefetch_if_space_is_low(record, added_bytes)
                await self._store_locally(record, self._replica.membership.own_id)
                await reach_step("commit.locally_durable")
                self.replicating_since = asyncio.get_running_loop().time()
                await self._store_on_majority(record, self._create_deferral_rule(added_bytes))
                self.replicating_since = None
                await reach_step("commit.majority_durable")
            self._observe_commit(asyncio.get_running_loop().time() - start_time)

    async def _prefetch_if_space_is_low(self, record: Record, added_bytes: int) -> None:
        """Every recovery and takeover must copy the highest record, so a majority must have space for it."""
        absent_ids = {*self.list_unresponsive_peers(), *record.exclusion.node_ids}
        free_sizes = [
            math.inf if reply.free_bytes is None else reply.free_bytes
            for peer_id, reply in self._heartbeat_replies.items()
            if peer_id not in absent_ids
        ]
        free_bytes = min(heapq.nlargest(self._required_peer_count, free_sizes), default=math.inf)
        is_low = free_bytes < _SPACE_MARGIN_BYTES + _SPACE_MARGIN_RATIO * added_bytes
        if is_low and (digests := await self._replica.announce_added_blobs(record)):
            self.replicating_since = asyncio.get_running_loop().time()
            await self.prefetch_blobs(sorted(digests))

    async def confirm(self) -> None:
        """Return once a majority has shown that no later epoch had committed anything before this call.

        State that is read afterwards is current. Raise LeadershipLostError otherwise. It costs one round
        trip, which concurrent calls share, and no write.
        """
        self._confirmation_count = count = self._confirmation_count + 1
        self._changes.notify()
        await self._changes.wait_until(
            lambda: (
                self._lost.is_set()
                or sum(each >= count for each in self._confirmed_counts.values()) >= self._required_peer_count
            )
        )
        self._observe_promise(self._replica.promised_epoch)
        self._check_not_lost()

    async def prefetch_blobs(self, blobs: Collection[str]) -> None:
        """Copy local `blobs` to a majority while other writes proceed, so that their own write is short."""

        def is_sufficient(replies: Replies) -> bool:
            self._check_not_lost()
            return len(replies.keys() - self._record.exclusion.node_ids) >= self._required_peer_count

        async with open_broadcaster(self._replica.network, self._replica.membership.peer_ids) as broadcaster:
            request = Prefetch(self.epoch, tuple(blobs))
            self._prefetch_broadcasters.add(broadcaster)
            try:
                replies = await broadcaster.collect_replies(request, is_sufficient, needs_confirmation=False)
            finally:
                self._prefetch_broadcasters.remove(broadcaster)
        self._preferred_ids = [
            peer_id for peer_id in replies if peer_id not in self._record.exclusion.node_ids
        ]

    async def wait_until_lost(self) -> None:
        await self._lost.wait()

    async def resign(self, cause: Resignation | None = None, successor_id: str | None = None) -> None:
        """End the epoch. With a `cause`, this node reports it and lets the others campaign first.

        `successor_id` campaigns before all others.
        """
        if not self._lost.is_set():
            self.resignation, self.successor_id = cause, successor_id
        self._end_epoch("resigned" if cause is None else f"resigned because {cause.message}")

    def record_progress(self) -> None:
        """Call this after the commit of a version, which is a leader's heaviest traffic."""
        if len(self._presence.punctual_ids) >= self._required_peer_count:
            self._has_progress = True
            self._replica.lateness.record_progress()

    def extend_timeout(self, code: str, timeout_seconds: float) -> float:
        """Double `timeout_seconds` for each recent resignation with `code`.

        A leader's own work may be what slows its disk or link. Every successor would then resign too.
        """
        factor: int = 2 ** self.resignation_counts.get(code, 0)
        return timeout_seconds * max(min(factor, MAX_EXTENDED_TIMEOUT_SECONDS / timeout_seconds), 1)

    def extend_link_timeout(
        self, code: str, timeout_seconds: float, congested_seconds: float = MAX_EXTENDED_TIMEOUT_SECONDS
    ) -> float:
        """Like `extend_timeout`, but at least `congested_seconds` if a new leader is congested too."""
        min_seconds = congested_seconds if self._replica.lateness.is_congested() else 0.0
        return max(self.extend_timeout(code, timeout_seconds), min(min_seconds, MAX_EXTENDED_TIMEOUT_SECONDS))

    async def report_disk_failure(self, error: OSError) -> None:
        await self.resign(Resignation("disk_failed", f"its disk failed: {error}"))

    async def run(self) -> None:
        """Take over, and send heartbeats until the epoch ends."""
        try:
            await run_until_first_exit(
                self._take_over(),
                self._watch_majority(),
                self._watch_progress(),
                self._watch_path_mtu(),
                self.wait_until_lost(),
                *(self._send_heartbeats(peer_id) for peer_id in self._presence.silent_counts),
            )
        except (UnavailableError, OSError) as error:
            self._end_epoch(f"the takeover failed: {error}")
        finally:
            self._end_epoch("the replica stopped")

    def list_unresponsive_peers(self) -> tuple[str, ...]:
        return self._presence.list_unresponsive_peers()

    async def _take_over(self) -> None:
        request = Prepare(self.epoch, self.lineage.id)
        await self._replica.handle_request(request)
        self._record = self._replica.record
        promises = await self._collect_majority(request, lambda reply: True)
        highest, holder_id = _find_highest_record(self._replica, promises)
        index = highest.index + 1
        voters: list[Replica | ReplicaState] = [self._replica, *promises.values()]
        follows_restart = bool(promises) and not all(voter.has_followed_leader for voter in voters)
        self.terms = append_term(highest.terms, Term(index, secrets.token_hex(4), follows_restart))
        record = replace(highest, epoch=self.epoch, index=index, lineage=self.lineage, terms=self.terms)
        await self._store_locally(record, holder_id)
        await self._store_on_majority(record)
        logger.info("leading epoch %d from record %s", self.epoch, highest.position)
        self.is_active = True
        self._replica.changes.notify()
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            await self._update_exclusion()

    async def _update_exclusion(self) -> None:
        async with self._write_lock:
            while (exclusion := self._plan_exclusion()) != self._record.exclusion:
                self._check_not_lost()
                self._planned_exclusion = exclusion
                record = replace(self._record, index=self._record.index + 1, exclusion=exclusion)
                node_ids = ", ".join(exclusion.node_ids or self._record.exclusion.node_ids)
                async with self._end_epoch_on_failure(record):
                    await self._store_locally(record, self._replica.membership.own_id)
                    await self._store_on_majority(record)
                logger.info("the exclusion of %s is at stage %d", node_ids, exclusion.stage)

    def _plan_exclusion(self) -> Exclusion:
        is_urgent = asyncio.get_running_loop().time() < self._replica.stop_notice_time + _STOP_NOTICE_SECONDS
        membership = self._replica.membership
        states = {key: self._presence.classify_peer(key, is_urgent=is_urgent) for key in membership.peer_ids}
        working_ids = [
            peer_id
            for peer_id, reply in self._heartbeat_replies.items()
            if states[peer_id] == "present" and not reply.has_disk_error
        ]
        absent_ids = [peer_id for peer_id, state in states.items() if state == "absent"]
        current_ids = [
            peer_id
            for peer_id, reply in self._heartbeat_replies.items()
            if (self.epoch, self._stage_index) <= reply.position <= self._record.position
        ]
        lags = self.followers.measure_lags()
        storing_ids = [
            peer_id
            for peer_id, reply in self._heartbeat_replies.items()
            if can_store_record(
                is_connected=not reply.has_failed_link_probe,
                has_disk_error=reply.has_disk_error,
                disk_stall_seconds=reply.disk_stall_seconds,
                lag_seconds=lags.get(peer_id, 0.0),
                has_record_of_epoch=reply.position[0] == self.epoch,
            )
        ]
        return plan_next_stage(
            membership, self._record.exclusion, working_ids, absent_ids, current_ids, storing_ids
        )

    @asynccontextmanager
    async def _end_epoch_on_failure(self, record: Record) -> AsyncIterator[None]:
        try:
            yield
        except BaseException as error:
            if isinstance(error, OSError):
                await self.report_disk_failure(error)
            self._end_epoch(f"the write of record {record.position} failed: {error!r}")
            if isinstance(error, UnavailableError | OSError):
                self._check_not_lost()
            raise

    async def _store_locally(self, record: Record, source_id: str) -> None:
        """This precedes every Accept, so that a follower which loses its disk finds the record here."""
        await run_until_first_exit(self._replica.store_record(record, source_id), self.wait_until_lost())
        if self._replica.record is not record:
            self._end_epoch(f"the local replica promised epoch {self._replica.promised_epoch}")
        self._check_not_lost()
        if (record.epoch, record.exclusion) != (self._record.epoch, self._record.exclusion):
            self._stage_index = record.index
        self._record = record

    def _create_deferral_rule(self, added_bytes: int) -> DeferralRule | None:
        """Defer the followers beyond a majority, unless a preferred one is silent or slow."""
        if added_bytes < MIN_STAGGERED_BYTES:
            return None
        preferred_ids = self._preferred_ids[: self._required_peer_count]
        loop = asyncio.get_running_loop()
        end_time = loop.time() + min(added_bytes / STAGGERED_BYTES_PER_SECOND, MAX_STAGGER_SECONDS)

        def is_deferred(peer_id: str) -> bool:
            silent_count = max((self._presence.silent_counts[each] for each in preferred_ids), default=0)
            return (
                peer_id not in preferred_ids
                and loop.time() < end_time
                and silent_count <= _MAX_STAGGERED_SILENT_HEARTBEATS
            )

        return is_deferred

    async def _store_on_majority(self, record: Record, is_deferred: DeferralRule | None = None) -> None:
        def is_applied(reply: ReplicaState) -> bool:
            return reply.position == record.position

        replies = await self._collect_majority(self._create_accept(record), is_applied, is_deferred)
        self._preferred_ids = [peer_id for peer_id, reply in replies.items() if is_applied(reply)]
        self._committed_index = record.index
        # Nothing is announced before a majority of the disks would refuse a history that lacks it.
        saves: list[Coroutine[None, None, object]] = [self._replica.confirm_commit(record)]
        if sum(replies[key].is_commit_saved for key in self._preferred_ids) < self._required_peer_count:
            saves.append(self._collect_majority(Accept(record, is_committed=True), is_applied))
        await run_until_first_exit(run_all(*saves), self.wait_until_lost())
        self._check_not_lost()
        self.payload = record.payload

    def _create_accept(self, record: Record) -> Accept:
        """One follower of three completes the majority, unless this leader has since lost its disk."""
        tokens = tuple(
            reply.recovery_token
            for peer_id, reply in self._heartbeat_replies.items()
            if self._required_peer_count == 1
            and peer_id not in record.exclusion.node_ids
            and self._replica.network.get_round_trip_seconds(peer_id) >= MIN_DISTANT_SECONDS
        )
        added_blobs = tuple(sorted(self._replica.added_blobs)[:_MAX_ANNOUNCED_BLOBS])
        return Accept(record, commit_tokens=tokens, added_blobs=added_blobs)

    async def _collect_majority(
        self,
        request: Request,
        is_applied: Callable[[ReplicaState], bool],
        is_deferred: DeferralRule | None = None,
    ) -> Replies:
        def select_members(replies: Replies) -> Replies:
            """A replica refuses requests of another lineage, but may change its own while it answers."""
            return {
                peer_id: reply
                for peer_id, reply in replies.items()
                if reply.lineage_id == self.lineage.id and peer_id not in self._record.exclusion.node_ids
            }

        def is_sufficient(all_replies: Replies) -> bool:
            replies = select_members(all_replies)
            for reply in replies.values():
                self._observe_promise(reply.promised_epoch)
            self._check_not_lost()
            applied_count = sum(
                reply.is_recovered and reply.promised_epoch == self.epoch and is_applied(reply)
                for reply in replies.values()
            )
            return applied_count >= self._required_peer_count

        # The local replica is alive throughout, so a single acknowledgement is simultaneous with it.
        is_known_commit = isinstance(request, Accept) and request.is_committed
        needs_confirmation = self._required_peer_count > 1 and not is_known_commit
        replies = await self._broadcaster.collect_replies(
            request,
            is_sufficient,
            needs_confirmation=needs_confirmation,
            is_deferred=is_deferred,
            known_tokens=[reply.recovery_token for reply in self._heartbeat_replies.values()],
        )
        return select_members(replies)

    async def _send_heartbeats(self, peer_id: str) -> None:
        def is_confirmation_requested() -> bool:
            return self._confirmation_count > sent_count

        while True:
            sent_count, silent_count = self._confirmation_count, self._presence.silent_counts[peer_id]
            excluded_ids = self._record.exclusion.node_ids + self._planned_exclusion.node_ids
            heartbeat = Heartbeat(
                self.epoch,
                self.lineage.id,
                self.timeout_seconds,
                self._committed_index,
                self._has_progress,
                self._presence.get_absence_counts(),
                tuple(sorted(self._presence.stopped_ids.union(excluded_ids))),
            )
            if (reply := await self._send_heartbeat(peer_id, heartbeat)) is not None:
                if self._presence.silent_counts[peer_id] - silent_count > MAX_REPLY_HEARTBEATS:
                    self._replica.lateness.record_late_heartbeat()
                self._presence.record_reply(peer_id)
                self._heartbeat_replies[peer_id] = reply
                self.followers.record_reply(peer_id, reply, (self.epoch, heartbeat.committed_index))
                self._observe_promise(reply.promised_epoch)
                self._confirmed_counts[peer_id] = sent_count
                self._changes.notify()
            await self._changes.wait_until(is_confirmation_requested, HEARTBEAT_SECONDS)

    async def _send_heartbeat(self, peer_id: str, heartbeat: Heartbeat) -> ReplicaState | None:
        """Return the reply if the peer has recovered."""
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS * self._replica.lateness.timeout_factor):
                reply = await self._replica.network.send_request(peer_id, heartbeat)
        except PeerStoppedError:
            reply = None
        except (UnavailableError, TimeoutError):
            return None
        if reply is None or not reply.is_recovered:
            self._presence.stopped_ids.add(peer_id)
            return None
        return reply

    async def _watch_progress(self) -> None:
        """Resign if this node cannot commit although the followers could form a majority without it."""
        unreachable_count = skewed_count = failed_count = catch_up_count = 0
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            stall_limit_seconds = max(MIN_DISK_STALL_SECONDS, DISK_STALL_TIMEOUTS * self.timeout_seconds)
            stall_seconds = self._replica.disk_stall_seconds
            is_stalled = stall_seconds > self.extend_timeout("disk_stalled", stall_limit_seconds)
            if is_stalled and self._have_followers_faster_disks(stall_seconds):
                await self.resign(
                    Resignation("disk_stalled", f"a write to its disk hung for {stall_seconds:.1f} s")
                )
            working_replies = {
                peer_id: reply
                for peer_id, reply in self._heartbeat_replies.items()
                if peer_id not in self.list_unresponsive_peers()
                and reply.disk_stall_seconds < stall_limit_seconds / 2
            }
            intact_count = sum(not reply.has_disk_error for reply in working_replies.values())
            error = self._replica.probe_error if intact_count > self._required_peer_count else None
            failed_count = failed_count + 1 if error else 0
            if failed_count > MAX_FAILED_PROBE_HEARTBEATS:
                await self.resign(Resignation("disk_failed", f"its disk failed: {error}"))
            successor_id = self._find_current_peer(working_replies)
            catch_up_count = catch_up_count + 1 if successor_id else 0
            if catch_up_count > MAX_CATCH_UP_HEARTBEATS:
                logger.info("%s has the record that this takeover still downloads", successor_id)
                await self.resign(successor_id=successor_id)
            if len(working_replies) <= self._required_peer_count:
                continue
            is_unreachable = (
                sum(not reply.cannot_download for reply in working_replies.values())
                < self._required_peer_count
            )
            is_skewed = self.followers.is_clock_outvoted(working_replies, self._required_peer_count + 1)
            skewed_count = skewed_count + 1 if is_skewed else 0
            unreachable_count = unreachable_count + 1 if is_unreachable else 0
            max_seconds = self.extend_link_timeout(
                "unreachable_from_followers", MAX_UNREACHABLE_HEARTBEATS * HEARTBEAT_SECONDS
            )
            if unreachable_count > round(max_seconds / HEARTBEAT_SECONDS):
                await self.resign(
                    Resignation("unreachable_from_followers", "the followers could not download from it")
                )
            elif skewed_count > MAX_SKEWED_HEARTBEATS:
                await self.resign(Resignation("clock_skewed", "its clock was far from those of a majority"))

    async def _watch_path_mtu(self) -> None:
        """Resign if a request awaits a majority because only small packets reach the followers."""
        loop = asyncio.get_running_loop()
        probe = PathMtuProbe(self._replica.network, self._presence, self._required_peer_count)
        while True:
            polls = [item.poll for item in (self._broadcaster, *self._prefetch_broadcasters) if item.poll]
            await asyncio.sleep(REQUEST_TIMEOUT_SECONDS / 2)
            if not any(poll.is_open for poll in polls):
                continue
            start_time = loop.time()
            absent_ids = {*self.list_unresponsive_peers(), *self._record.exclusion.node_ids}
            successor_id = await probe.find_successor(sorted(self._heartbeat_replies.keys() - absent_ids))
            if successor_id is not None and any(poll.is_open for poll in polls):
                message = f"its links to the followers dropped large packets, unlike those of {successor_id}"
                await self.resign(Resignation("unreachable_from_followers", message), successor_id)
            pause_seconds = _PATH_PROBE_PAUSE_RATIO * (loop.time() - start_time)
            await asyncio.sleep(min(pause_seconds, MAX_EXTENDED_TIMEOUT_SECONDS))

    def _find_current_peer(self, replies: Replies) -> str | None:
        """Return a peer that could take over without the downloads for which this takeover waits."""
        if self.is_active or not self._replica.fetcher.is_downloading:
            return None
        positions = {
            peer_id: reply.position
            for peer_id, reply in replies.items()
            if reply.position > self._replica.record.position
            and not reply.has_disk_error
            and peer_id not in {*reply.exclusion.node_ids, *self._presence.stopped_ids}
        }
        return max(positions, key=positions.__getitem__, default=None)

    def _have_followers_faster_disks(self, stall_seconds: float) -> bool:
        faster_count = sum(
            MIN_DISK_STALL_RATIO * max(reply.disk_stall_seconds, reply.disk_latency_seconds) < stall_seconds
            for peer_id, reply in self._heartbeat_replies.items()
            if peer_id not in self.list_unresponsive_peers()
        )
        return faster_count > self._required_peer_count

    async def _watch_majority(self) -> None:
        def count_voters() -> int:
            return len(
                self._presence.silent_counts.keys()
                - self.list_unresponsive_peers()
                - {*self._record.exclusion.node_ids}
            )

        while count_voters() >= self._required_peer_count:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            self._observe_promise(self._replica.promised_epoch)
            self._presence.record_interval()
        self._end_epoch(f"no majority: {', '.join(self.list_unresponsive_peers())} did not answer")

    def _observe_promise(self, promised_epoch: int) -> None:
        if promised_epoch > self.epoch:
            self._end_epoch(f"a replica promised epoch {promised_epoch}")

    def _end_epoch(self, reason: str) -> None:
        if self._loss_reason is None:
            logger.info("epoch %d ended: %s", self.epoch, reason)
            self._loss_reason = reason
            self.is_active = False
            self._lost.set()
            self._changes.notify()

    def _check_not_lost(self) -> None:
        if self._loss_reason is not None:
            raise LeadershipLostError(f"epoch {self.epoch} ended: {self._loss_reason}")
