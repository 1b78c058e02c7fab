"""The life cycle of one coordinator in the protocol: recover, follow, campaign and lead."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.operator_messages import ReplicaStatus, Resignation
from fedlap.replication.environment import MIN_DISTANT_SECONDS
from fedlap.replication.exclusion import FINAL_STAGE
from fedlap.replication.leadership import Leadership
from fedlap.replication.messages import Accept, Query, ReplicaState, Resign
from fedlap.replication.quorum import Broadcaster, Replies, open_broadcaster, try_request
from fedlap.replication.recovery import UNUSED_PROMISE, backfill_blobs, copy_readmission, recover_replica
from fedlap.replication.replica import Replica
from fedlap.replication.superseded_blobs import release_superseded_blobs
from fedlap.runtime.tasks import run_all, run_until_first_exit

TICK_SECONDS = 0.1
PROBE_TICK_COUNT = 4
"""Ticks without a heartbeat until a follower checks whether the leader's process is gone."""
LEADER_TIMEOUT_TICK_COUNT = 12
"""Ticks, not seconds, so that a stall of the follower's own process does not count against the leader."""
SHORT_TIMEOUT_SECONDS = 0.3
CAMPAIGN_DELAY_SECONDS = 1.0
"""How long a former leader leaves the election to the others, since its disk may be the cause."""
RESIGNATION_MEMORY_SECONDS = 300.0
"""For this long after resigning with a cause, a node reports it and campaigns only after that delay."""
DISK_PROBE_SECONDS = 0.5
MAX_DISK_PROBE_SECONDS = 5.0
PROBE_PAUSE_RATIO = 4
"""A commit waits for a probe, so the pause after a slow one is this multiple of it, within those limits."""
LINK_PROBE_SECONDS = 1.0
"""The interval of a follower's requests to the leader, and their least timeout."""
_MAX_SITE_ROUND_TRIP_SECONDS = 0.5
_SPARE_CONNECTION_COUNT = 3
_MAX_REPORTED_BLOBS = 3

logger = logging.getLogger(__name__)


class Participant:
    def __init__(self, replica: Replica, observe_commit: Callable[[float], None]) -> None:
        self.replica = replica
        self.epoch_count = 0
        self._membership = replica.membership
        self._observe_commit = observe_commit
        self._leadership: Leadership | None = None
        self._broadcaster: Broadcaster | None = None
        self._resignation: tuple[Resignation, float] | None = None
        self._resignation_counts: Counter[str] = Counter()

    async def run(self) -> None:
        await self.replica.load_state()
        probes = [self._watch_disk()]
        if self._membership.peer_ids:
            probes += [self._watch_link(), copy_readmission(self.replica)]
        probes.append(release_superseded_blobs(self.replica))
        probes += map(self._keep_connections, self._membership.peer_ids)
        try:
            await run_until_first_exit(self._watch_leader(), self._recover_and_campaign(), *probes)
        finally:
            self.replica.fetcher.cancel_downloads()

    async def acquire_leadership(self) -> Leadership:
        while self._leadership is None or not self._leadership.is_active:
            await self.replica.changes.wait_for_change()
        return self._leadership

    async def report_disk_failure(self, error: OSError) -> None:
        if self._leadership is not None:
            await self._leadership.report_disk_failure(error)

    async def resign(self, cause: Resignation, successor_id: str | None = None) -> None:
        if self._leadership is not None:
            await self._leadership.resign(cause, successor_id)

    def get_leader_id(self) -> str | None:
        if self._leadership is not None and self._leadership.is_active:
            return self._membership.own_id
        return self._get_remote_leader_id()

    def get_status(self) -> ReplicaStatus:
        replica, leader_id = self.replica, self.get_leader_id()
        is_leader = leader_id == self._membership.own_id
        leadership = self._leadership if is_leader else None
        exclusion = replica.record.exclusion
        pending_blobs = () if replica.is_recovered else replica.fetcher.pending_blobs
        holder_ids = replica.fetcher.possible_holder_ids
        lost_blobs = sorted(replica.missing_blobs & replica.lost_blobs.union(holder_ids))[
            :_MAX_REPORTED_BLOBS
        ]
        return ReplicaStatus(
            node_id=self._membership.own_id,
            role="leader" if is_leader else "follower" if replica.is_voter else "recovering",
            promised_epoch=replica.promised_epoch,
            record_epoch=replica.record.epoch,
            record_index=replica.record.index,
            missing_blob_count=len(replica.missing_blobs.union(pending_blobs)),
            lost_blobs=tuple(lost_blobs),
            possible_holder_ids=tuple(
                sorted({key for item in lost_blobs for key in holder_ids.get(item, ())})
            ),
            has_missing_index=bool(replica.live_blobs.unread_indexes)
            or any(map(replica.live_blobs.has_links, replica.missing_blobs)),
            leader_id=leader_id,
            awaited_peer_ids=self._list_awaited_peers(),
            silent_peer_ids=leadership.list_unresponsive_peers() if leadership else (),
            disk_stall_seconds=round(replica.disk_stall_seconds, 1),
            resignation=self._get_recent_resignation(),
            restore_conflict_ids=replica.conflict.holder_ids if replica.conflict else (),
            conflict_reason=replica.conflict.reason if replica.conflict else None,
            committed_position=replica.known_commit.position,
            lineage_id=replica.record.lineage.id,
            disk_error=replica.write_error or replica.probe_error,
            peer_lag_seconds=leadership.followers.measure_lags() if leadership else {},
            unix_seconds=time.time(),
            excluded_ids=exclusion.node_ids,
            is_exclusion_complete=exclusion.stage == FINAL_STAGE,
        )

    def _get_recent_resignation(self) -> Resignation | None:
        if self._resignation is None:
            return None
        resignation, end_time = self._resignation
        age_seconds = asyncio.get_running_loop().time() - end_time
        return (
            replace(resignation, age_seconds=age_seconds)
            if age_seconds < RESIGNATION_MEMORY_SECONDS
            else None
        )

    async def _watch_disk(self) -> None:
        """Measure in ticks how long a probe waits, so that a pause of the process does not count."""

        async def count_ticks() -> None:
            while True:
                await asyncio.sleep(TICK_SECONDS)
                self.replica.disk_stall_seconds += TICK_SECONDS

        loop, probe_seconds = asyncio.get_running_loop(), 0.0
        while True:
            pause_seconds = min(PROBE_PAUSE_RATIO * probe_seconds, MAX_DISK_PROBE_SECONDS)
            await asyncio.sleep(max(DISK_PROBE_SECONDS, pause_seconds))
            start_time = loop.time()
            await run_until_first_exit(self.replica.probe_disk(), count_ticks())
            self.replica.disk_stall_seconds, probe_seconds = 0.0, loop.time() - start_time

    async def _watch_link(self) -> None:
        """Heartbeats use the leader's connections. A commit also needs those that a follower opens."""
        replica = self.replica
        while True:
            is_healthy = replica.unreachable_epoch is None and not replica.has_failed_link_probe
            await asyncio.sleep(LINK_PROBE_SECONDS if is_healthy else TICK_SECONDS)
            epoch, leader_id = replica.leader_epoch, self._get_remote_leader_id()
            # A new connection takes four round trips.
            round_trip_seconds = max(
                map(replica.network.get_round_trip_seconds, self._membership.peer_ids), default=0.0
            )
            if replica.has_failed_link_probe:  # Only a reply would show that the round trip has risen.
                round_trip_seconds = max(round_trip_seconds, _MAX_SITE_ROUND_TRIP_SECONDS)
            connection_seconds = 5 * min(round_trip_seconds, LINK_PROBE_SECONDS)
            timeout_seconds = max(LINK_PROBE_SECONDS, replica.leader_timeout_seconds, connection_seconds)
            timeout_seconds *= replica.lateness.timeout_factor
            has_failed = leader_id is not None and not await self._probe_link(leader_id, timeout_seconds)
            replica.unreachable_epoch = epoch if has_failed else None
            if leader_id is not None and epoch == replica.leader_epoch:
                replica.has_failed_link_probe = has_failed

    async def _probe_link(self, leader_id: str, timeout_seconds: float) -> ReplicaState | None:
        """A failed probe delays an exclusion, so the next one must not wait for a leader that is dead."""
        replica, epoch = self.replica, self.replica.leader_epoch

        async def wait_for_other_epoch() -> None:
            await replica.changes.wait_until(lambda: replica.leader_epoch != epoch)

        request = try_request(replica.network, leader_id, Query(), timeout_seconds)
        if replica.has_failed_link_probe:
            return await run_until_first_exit(request, wait_for_other_epoch())
        return await request

    async def _keep_connections(self, peer_id: str) -> None:
        """A new connection takes three round trips, and an election uses several at once."""
        network, start_id = self.replica.network, None
        while True:
            await asyncio.sleep(LINK_PROBE_SECONDS)
            is_near = 0 < network.get_round_trip_seconds(peer_id) < MIN_DISTANT_SECONDS
            if is_near or self.get_leader_id() in (peer_id, self._membership.own_id):
                continue
            # The pool uses its connections in turn, so one request per interval keeps all of them open.
            if (reply := await try_request(network, peer_id, Query())) and reply.start_id != start_id:
                await run_all(
                    *(try_request(network, peer_id, Query()) for _ in range(_SPARE_CONNECTION_COUNT))
                )
            start_id = reply.start_id if reply else None

    def _get_short_timeout(self, peer_id: str) -> float:
        """Allow for a request on a new connection."""
        return SHORT_TIMEOUT_SECONDS + min(
            4 * self.replica.network.get_round_trip_seconds(peer_id), LINK_PROBE_SECONDS
        )

    def _list_awaited_peers(self) -> tuple[str, ...]:
        poll = None if self._broadcaster is None else self._broadcaster.poll
        if poll is None or not poll.is_open:
            return ()
        return tuple(
            peer_id
            for peer_id in self._membership.peer_ids
            if peer_id not in poll.replies
            or (self.replica.is_recovered and not poll.replies[peer_id].is_recovered)
        )

    def _get_remote_leader_id(self) -> str | None:
        epoch = self.replica.leader_epoch
        leader_id = None if epoch is None else self._membership.get_epoch_owner(epoch)
        return None if leader_id == self._membership.own_id else leader_id

    async def _recover_and_campaign(self) -> None:
        while True:
            async with open_broadcaster(self.replica.network, self._membership.peer_ids) as broadcaster:
                self._broadcaster = broadcaster
                await recover_replica(self.replica, broadcaster)
            await run_until_first_exit(backfill_blobs(self.replica), self._repeat_campaigns())

    async def _watch_leader(self) -> None:
        """Forget a leader that is silent, whose port refuses connections, or whose process restarted."""
        silent_count, late_epoch, lateness = 0, None, self.replica.lateness
        while True:
            heartbeat_count, epoch = self.replica.heartbeat_count, self.replica.leader_epoch
            leader_id = self._get_remote_leader_id()
            await asyncio.sleep(TICK_SECONDS)
            silent_count += 1
            timeout_tick_count = max(
                LEADER_TIMEOUT_TICK_COUNT, self.replica.leader_timeout_seconds / TICK_SECONDS
            )
            if heartbeat_count != self.replica.heartbeat_count:
                if late_epoch is not None and late_epoch == self.replica.leader_epoch:
                    lateness.record_late_heartbeat()
                if self.replica.has_leader_progress:
                    lateness.record_progress()
                late_epoch = None
            elif epoch is not None and silent_count >= timeout_tick_count:
                late_epoch = epoch
            if epoch is None or leader_id is None or heartbeat_count != self.replica.heartbeat_count:
                silent_count = 0
            elif silent_count >= lateness.timeout_factor * timeout_tick_count:
                lateness.record_timeout()
                self._mark_leader_failed(
                    leader_id, epoch, f"no heartbeat for {silent_count * TICK_SECONDS:.1f} s"
                )
            elif silent_count == PROBE_TICK_COUNT and (reason := await self._probe_leader(leader_id, epoch)):
                self._mark_leader_failed(leader_id, epoch, reason)

    def _mark_leader_failed(self, leader_id: str, epoch: int, reason: str) -> None:
        logger.info("%s, the leader of epoch %d, does not answer: %s", leader_id, epoch, reason)
        self.replica.clear_leader_epoch(epoch)

    async def _probe_leader(self, leader_id: str, epoch: int) -> str | None:
        """Return the evidence that the leader has stopped, or None if it leads or is only slow."""
        try:
            async with asyncio.timeout(SHORT_TIMEOUT_SECONDS):
                reply = await self.replica.network.send_request(leader_id, Query())
        except TimeoutError:
            return None
        except UnavailableError as error:
            return f"the probe failed: {error}"
        return None if reply.leader_epoch == epoch else f"its leader_epoch is {reply.leader_epoch}"

    async def _repeat_campaigns(self) -> None:
        while self.replica.is_recovered:
            await self.replica.changes.wait_until(lambda: self.replica.leader_epoch is None)
            if self._should_defer_campaign():
                await asyncio.sleep(CAMPAIGN_DELAY_SECONDS)
            while self.replica.disk_stall_seconds > DISK_PROBE_SECONDS:
                await asyncio.sleep(TICK_SECONDS)
            async with open_broadcaster(
                self.replica.network, self._membership.peer_ids, self.replica.lateness
            ) as broadcaster:
                self._broadcaster = broadcaster
                has_led = await self._run_campaign(broadcaster)
            await asyncio.sleep(
                CAMPAIGN_DELAY_SECONDS if has_led and self._membership.peer_ids else TICK_SECONDS
            )

    def _should_defer_campaign(self) -> bool:
        if self.replica.successor_id is not None:
            return self.replica.successor_id != self._membership.own_id
        return bool(self._membership.peer_ids) and self._get_recent_resignation() is not None

    async def _run_campaign(self, broadcaster: Broadcaster) -> bool:
        """Start an epoch if a majority has no leader. Return whether one started."""

        lineage, majority_count = self.replica.record.lineage, self._membership.majority_count
        own_id = self._membership.own_id

        def list_voters(replies: Replies) -> list[ReplicaState]:
            return [
                reply
                for reply in replies.values()
                if reply.lineage_id == lineage.id and (reply.leader_epoch is None or reply.suspects_leader)
            ]

        def is_lineage_abandoned(replies: Replies) -> bool:
            """A recovering peer that holds another lineage cannot join a minority either."""
            foreign_count = sum(
                reply.lineage_id != lineage.id
                for reply in replies.values()
                if reply.is_recovered or reply.lineage_id
            )
            return len(self._membership.node_ids) - foreign_count < majority_count

        def has_majority(replies: Replies) -> bool:
            voter_ids = {own_id} | {
                reply.node_id
                for reply in list_voters(replies)
                if reply.is_recovered and own_id not in reply.exclusion.node_ids
            }
            voter_ids.difference_update(self.replica.record.exclusion.node_ids)
            return own_id in voter_ids and len(voter_ids) >= majority_count

        def list_outdated_ids(replies: Replies) -> list[str]:
            """Return the voters that the record of this replica's readmission has not reached."""
            record = self.replica.record
            return [
                reply.node_id
                for reply in list_voters(replies)
                if reply.position < record.position
                and reply.promised_epoch <= record.epoch
                and reply.is_recovered
                and own_id in set(reply.exclusion.node_ids).difference(record.exclusion.node_ids)
            ]

        def is_decided(replies: Replies) -> bool:
            return (
                self.replica.leader_epoch is not None
                or has_majority(replies)
                or is_lineage_abandoned(replies)
                or bool(list_outdated_ids(replies))
            )

        # This pre-vote changes no state, so a node that was cut off cannot depose a working leader.
        replies = await broadcaster.collect_replies(Query(), is_decided, needs_confirmation=False)
        if is_lineage_abandoned(replies):
            await self.replica.restart_recovery(f"too few replicas are left in lineage {lineage.id}")
            return False
        if not has_majority(replies):
            # This has the effect of a delayed Accept from the leader that wrote the record.
            for peer_id in list_outdated_ids(replies):
                await try_request(self.replica.network, peer_id, Accept(self.replica.record))
            return False
        promises = (reply.promised_epoch for reply in list_voters(replies))
        epoch = self._membership.choose_epoch(max(UNUSED_PROMISE, self.replica.promised_epoch, *promises))
        is_behind = any(reply.position > self.replica.record.position for reply in list_voters(replies))
        if is_behind and self.replica.fetcher.is_downloading:
            # Its takeover would wait for the download, and that of a current replica would not.
            await asyncio.sleep(CAMPAIGN_DELAY_SECONDS)
        if self.replica.leader_epoch is None:
            await self._wait_for_turn()
        if self.replica.leader_epoch is not None:
            return False
        await self._lead_epoch(broadcaster, epoch)
        return True

    async def _wait_for_turn(self) -> None:
        """Candidates that start together waste an epoch, so they start in the order of the membership."""
        if self.replica.successor_id != self._membership.own_id:
            await asyncio.sleep(self._membership.own_index * TICK_SECONDS)

    async def _lead_epoch(self, broadcaster: Broadcaster, epoch: int) -> None:
        self.epoch_count += 1
        self._leadership = Leadership(self.replica, broadcaster, epoch, self._observe_commit)
        if self._get_recent_resignation() is None:
            self._resignation_counts.clear()
        self._leadership.resignation_counts = self._resignation_counts
        try:
            await self._leadership.run()
        finally:
            if self._leadership.resignation is not None:
                self._resignation = self._leadership.resignation, asyncio.get_running_loop().time()
                self._resignation_counts[self._leadership.resignation.code] += 1
            self.replica.clear_leader_epoch(epoch)
            request = Resign(epoch, self._leadership.successor_id)
            await asyncio.gather(
                *(
                    try_request(self.replica.network, peer_id, request, self._get_short_timeout(peer_id))
                    for peer_id in self._membership.peer_ids
                )
            )
