"""What the leader knows of the aggregators: which are live, and what they hold. No I/O."""

import asyncio
import dataclasses
import logging
import math
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.coordinator.aggregators.latency import ExchangeLatencies
from fedlap.coordinator.aggregators.load import AggregatorLoad, LoadSample
from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.coordinator.scheduling.planner import UNMEASURED_SECONDS
from fedlap.coordinator.scheduling.round_machine import ProgressReported, Reason
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.node_messages import AggregatorStatus, JobProgress, MergeRequest, RoundProgress
from fedlap.protocol.operator_messages import AggregatorHealth
from fedlap.runtime.config import PeerConfig
from fedlap.runtime.revocations.store import RevocationStore
from fedlap.runtime.signals import ChangeSignal

logger = logging.getLogger(__name__)


@dataclasses.dataclass
class LiveAggregator:
    address: AggregatorAddress
    status: AggregatorStatus
    answered_at: float
    silent_at: float
    """The end of its latest long pause between two answers."""
    initial_transferred_bytes: int = 0
    """`status.transferred_bytes` of its first answer."""
    arrivals: dict[tuple[str, int], list[str]] = dataclasses.field(default_factory=dict)
    """By job id and round, in the order of status.rounds."""
    check_delay_seconds: float = 0.0
    """The longest of any round in `status`."""
    merging_ids: set[str] = dataclasses.field(default_factory=set)
    """The clients of the MergeRequests that `status` does not yet reflect."""
    lost: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)

    @property
    def update_count(self) -> int:
        return sum(map(len, self.arrivals.values()))

    def list_held_job_ids(self) -> tuple[str, ...]:
        delivered_ids = {job_id for (job_id, _), client_ids in self.arrivals.items() if client_ids}
        return tuple(key for key, job in self.status.jobs.items() if job.spool_bytes or key in delivered_ids)

    def estimate_unix_seconds(self) -> float | None:
        return self.status.unix_seconds and self.status.unix_seconds + time.monotonic() - self.answered_at

    def has_answered_since(self, start_time: float, max_pause_seconds: float) -> bool:
        return self.silent_at < start_time and time.monotonic() < self.answered_at + max_pause_seconds


@dataclasses.dataclass(frozen=True)
class Eviction:
    incarnation: str
    """A restart ends the eviction."""
    reason: str


@dataclasses.dataclass(frozen=True, eq=False)
class Membership:
    """What follows from all aggregators' addresses and states. It is computed once per change of those."""

    live: Mapping[str, LiveAggregator]
    accepting: Mapping[str, LiveAggregator]
    """The live aggregators that are not draining."""
    leaving_ids: frozenset[str]
    draining_ids: frozenset[str]
    addresses: tuple[AggregatorAddress, ...]
    job_incarnations: Mapping[str, dict[str, str]]
    """By job and node id, those that differ from the aggregator's own."""


class IncompleteRound(NamedTuple):
    """A job's oldest round, while it lacks updates for min_updates."""

    job_id: str
    number: int
    is_overdue: bool = False
    """It has missed its deadline. Its clients may reach no spool that has free space."""


class AggregatorPool:
    def __init__(self, registry: AggregatorRegistry, store: StateStore, revocations: RevocationStore) -> None:
        self.registry = registry
        self._store = store
        self.connected: dict[str, LiveAggregator] = {}
        """The aggregators that answer, evicted or not."""
        self.evictions: dict[str, Eviction] = {}
        self.other_history_ids: set[str] = set()
        """The aggregators that refuse this leader for a later one, although a majority confirms it."""
        self._fleet_sample, self._revocations = FleetSample(), revocations
        self._loss_count = 0
        self._job_loss_counts: Counter[str] = Counter()
        self._loss_times = dict.fromkeys(store.state.aggregator_urls, time.monotonic())
        """Since when each known aggregator has not been connected to this leader."""
        self._unheard_ids = set(store.state.aggregator_urls).difference(store.state.draining_node_ids)
        """What they held of the rounds that were open at the takeover is unknown."""
        self._inherited_rounds = {
            job.job_id: job.latest_version + len(job.cohorts) for job in store.state.jobs
        }
        self.latencies = ExchangeLatencies()
        self.answered_at = time.monotonic()
        """When any aggregator last answered."""
        self.timeout_seconds = UNMEASURED_SECONDS
        """The cluster's failure timeout."""
        self.timed_job_ids: set[str] = set()
        """The jobs whose periods have set it."""
        self._membership: Membership | None = None
        self._membership_sources: object = None
        self._new_arrivals: dict[tuple[str, int], list[str]] = {}
        """By job id and round, the arrivals since the last pop_progress. A loss removes the list."""
        self.changed = ChangeSignal()
        """Notified when the aggregators must be told of a change."""

    def get_fleet_sample(self) -> FleetSample:
        """Return it without the clients that are revoked by now."""
        self._fleet_sample.apply_revocations(self._revocations, self._revocations.version)
        return self._fleet_sample

    @property
    def membership(self) -> Membership:
        state = self._store.state
        sources = state.aggregator_urls, state.draining_node_ids, self.registry.change_count
        if self._membership is None or sources != self._membership_sources:
            self._membership = self._create_membership()
        self._membership_sources = sources
        return self._membership

    @property
    def live(self) -> Mapping[str, LiveAggregator]:
        """The aggregators that clients are told of, and whose updates count."""
        return self.membership.live

    @property
    def request_timeout_seconds(self) -> float:
        """The stall timeout, or more while the exchanges show that the leader's link is congested."""
        return max(self.timeout_seconds, self.latencies.compute_min_timeout())

    @property
    def draining_ids(self) -> frozenset[str]:
        """The aggregators to which clients send new uploads last."""
        return self.membership.draining_ids

    @property
    def draining_or_full_ids(self) -> frozenset[str]:
        """The aggregators that cannot replace an evicted one. A full spool counts only if no merge helps."""
        return self.draining_ids | {
            node_id
            for node_id, item in self.connected.items()
            if any(job.storage_problem and not job.can_merge_updates for job in item.status.jobs.values())
        }

    @property
    def awaits_first_answers(self) -> bool:
        """Whether a running aggregator is still due to tell this new leader which updates it holds."""
        start_time = time.monotonic() - self.timeout_seconds
        return any(
            self._loss_times[key] > start_time and self.registry.may_be_running(key)
            for key in self._unheard_ids
        )

    def list_unheard_addresses(self, max_age_seconds: float) -> list[AggregatorAddress]:
        """Return the aggregators that never answered this leader, but registered within `max_age_seconds`."""
        addresses = (self.registry.get_address(key, max_age_seconds) for key in sorted(self._unheard_ids))
        return list(filter(None, addresses))

    def _create_membership(self) -> Membership:
        connected, drained_ids = self.connected.items(), self._store.state.draining_node_ids
        live = {node_id: item for node_id, item in connected if node_id not in self.evictions}
        leaving_ids = frozenset(key for key, item in connected if item.status.is_stopping).union(drained_ids)
        draining_ids = leaving_ids.union(key for key, item in connected if item.status.is_disk_hung)
        accepting = {node_id: item for node_id, item in live.items() if node_id not in draining_ids}
        shares, job_incarnations = self._compute_site_shares(accepting), dict[str, dict[str, str]]()
        for node_id, item in live.items():
            for job_id, incarnation in _get_job_incarnations(item.status).items():
                job_incarnations.setdefault(job_id, {})[node_id] = incarnation
        addresses = tuple(
            replace(
                item.address, is_draining=key in draining_ids, site_share=shares.get(item.address.site, 1.0)
            )
            for key, item in sorted(live.items())
        )
        return Membership(live, accepting, leaving_ids, draining_ids, addresses, job_incarnations)

    def _compute_site_shares(self, accepting: Mapping[str, LiveAggregator]) -> dict[str, float]:
        """Return, by site, the share of its aggregators that take uploads. Drained ones do not count."""
        state = self._store.state
        known_ids = state.aggregator_urls.keys() - state.draining_node_ids
        addresses = (self.registry.get_address(node_id, math.inf) for node_id in known_ids)
        known_counts = Counter(item.site for item in addresses if item and item.site)
        counts = Counter(item.address.site for item in accepting.values())
        return {site: min(counts[site] / count, 1.0) for site, count in known_counts.items()}

    def list_health(
        self, configured_peers: Iterable[PeerConfig] | None = None
    ) -> tuple[AggregatorHealth, ...]:
        """List `configured_peers` and every aggregator that has ever answered a leader.

        One that is drained and has stopped is omitted.
        """
        urls = {
            **{peer.node_id: peer.url for peer in configured_peers or ()},
            **self._store.state.aggregator_urls,
            **{address.node_id: address.url for address in self.registry.list_addresses()},
        }
        return tuple(
            self._get_health(node_id, url)
            for node_id, url in sorted(urls.items())
            if node_id not in self.membership.leaving_ids or self.registry.get_address(node_id)
        )

    def list_unchecked_ids(self) -> list[str]:
        """Return the live aggregators whose uploads await the key holders for over a stall timeout."""
        return [key for key, item in self.live.items() if item.check_delay_seconds > self.timeout_seconds]

    def list_spool_limits(self, job_id: str) -> list[int]:
        """Return the job's spool quotas at the aggregators that take uploads, or else at all that answer."""
        statuses = (item.status for item in (self.membership.accepting or self.connected).values())
        no_rounds = JobProgress(())
        return [
            item.jobs.get(job_id, no_rounds).spool_limit_bytes or item.spool_limit_bytes for item in statuses
        ]

    def find_storage_outage(self, incomplete: IncompleteRound) -> Reason | None:
        """Return why no aggregator can store the updates that the round lacks, if that is so."""
        problems = self._list_storage_problems(incomplete)
        if not problems or any(job.can_merge_updates for job in problems.values()):
            return None
        causes = "; ".join(f"{node_id}: {job.storage_problem}" for node_id, job in sorted(problems.items()))
        return Reason(
            "aggregators_full",
            f"no aggregator can store another update ({causes}); "
            "free disk space, raise spool_limit_bytes or add an aggregator",
        )

    def assign_merges(self, node_id: str, rounds: Iterable[IncompleteRound]) -> dict[str, MergeRequest]:
        """Return how `node_id` frees its full spool."""
        if node_id not in self.live or self.live[node_id].status.storage_problem is None:
            return {}
        # An aggregator that was just dropped may return with merged updates.
        if any(time.monotonic() < item + self.timeout_seconds for item in self._loss_times.values()):
            return {}
        return {
            item.job_id: self._assign_merge(node_id, item.job_id, item.number)
            for item in rounds
            if node_id
            in (
                self._select_problems(self.live, item)
                if item.is_overdue
                else self._list_storage_problems(item)
            )
        }

    def _assign_merge(self, node_id: str, job_id: str, number: int) -> MergeRequest:
        """Of an update at two aggregators, a merged copy stays, else the first."""
        foreign_ids: set[str] = set()
        for key, item, entry in self._list_rounds(job_id):
            if entry.round == number and key != node_id:
                preferred_ids = item.arrivals[job_id, number] if key < node_id else ()
                foreign_ids.update(entry.merged_ids, item.merging_ids, preferred_ids)
        held_ids = frozenset(self.connected[node_id].arrivals[job_id, number])
        self.connected[node_id].merging_ids |= held_ids - foreign_ids
        return MergeRequest(number, held_ids - foreign_ids, held_ids & foreign_ids)

    def pop_progress(self, job_id: str, round_number: int, *, is_first: bool) -> ProgressReported:
        """Return only the deliveries since the previous call, unless this is the first or some were lost."""
        key = job_id, round_number
        entries = [
            (item, entry) for _, item, entry in self._list_rounds(job_id) if entry.round == round_number
        ]
        new_ids, self._new_arrivals[key] = None if is_first else self._new_arrivals.get(key), []
        return ProgressReported(
            set().union(*(item.arrivals[key] for item, _ in entries)) if new_ids is None else set(new_ids),
            sum(entry.active_upload_count for _, entry in entries),
            max((entry.selection_size for _, entry in entries), default=0),
            self._loss_count + self._job_loss_counts[job_id],
            bool(self._unheard_ids) and round_number <= self._inherited_rounds.get(job_id, 0),
            is_incremental=new_ids is not None,
        )

    def sample_load(self, job_id: str, load: AggregatorLoad, now: float) -> None:
        load.retain_aggregators(self.live.keys())
        for node_id, item, entry in self._list_rounds(job_id):
            sample = LoadSample(
                len(item.arrivals[job_id, entry.round]), entry.active_upload_count, item.status.busy_share
            )
            load.record_sample(entry.round, node_id, sample, now)

    def count_refusals(self, job_id: str, round_number: int) -> dict[str, int]:
        entries = (entry for _, _, entry in self._list_rounds(job_id) if entry.round == round_number)
        return dict(sum((Counter(entry.refusal_counts) for entry in entries), Counter[str]()))

    def get_cursors(self, node_id: str) -> dict[str, dict[int, int]]:
        item, cursors = self.connected.get(node_id), dict[str, dict[int, int]]()
        for (job_id, number), client_ids in item.arrivals.items() if item else ():
            cursors.setdefault(job_id, {})[number] = len(client_ids)
        return cursors

    def record_status(self, address: AggregatorAddress, status: AggregatorStatus) -> None:
        """`status` answers a request with `get_cursors`, and is of the connected incarnation, if any."""
        node_id, self.answered_at = address.node_id, time.monotonic()
        if (item := self.connected.get(node_id)) is None:
            logger.info("aggregator %s answers", node_id)
            self._loss_times.pop(node_id, None)
            self._unheard_ids.discard(node_id)
            address = replace(address, incarnation=status.incarnation)
            item = self.connected[node_id] = LiveAggregator(
                address, status, self.answered_at, self.answered_at, status.transferred_bytes
            )
            self._membership = None
            if node_id in self.evictions and self.evictions[node_id].incarnation != status.incarnation:
                self.readmit_aggregator(node_id)
        if _get_membership_fields(status) != _get_membership_fields(item.status):
            self._membership = None
        self._record_arrivals(item, status, is_live=node_id not in self.evictions)
        if self.answered_at > item.answered_at + self.timeout_seconds / 2:
            item.silent_at = self.answered_at
        item.status, item.merging_ids, item.answered_at = status, set(), self.answered_at

    def drop_aggregator(self, node_id: str, reason: object) -> None:
        """Disregard an aggregator and its updates until it answers again."""
        if aggregator := self.connected.pop(node_id, None):
            logger.warning("aggregator %s is lost: %s", node_id, reason)
            self._loss_times[node_id] = time.monotonic()
            self._loss_count += aggregator.status.spool_bytes > 0
            aggregator.lost.set()
            self._record_change()

    def evict_aggregator(self, address: AggregatorAddress, reason: str) -> None:
        """Disregard an aggregator although it answers. Its clients send their updates to the others."""
        logger.warning("aggregator %s is evicted: %s", address.node_id, reason)
        aggregator = self.connected.get(address.node_id)
        if aggregator is None or aggregator.address.incarnation == address.incarnation:
            self.evictions[address.node_id] = Eviction(address.incarnation, reason)
            if aggregator is not None:
                self._loss_count += aggregator.status.spool_bytes > 0
                aggregator.lost.set()
                self.connected[address.node_id] = dataclasses.replace(aggregator, lost=asyncio.Event())
            self._record_change()

    def readmit_aggregator(self, node_id: str) -> None:
        if self.evictions.pop(node_id, None):
            logger.info("aggregator %s is readmitted", node_id)
            self._record_change()

    def _record_arrivals(self, item: LiveAggregator, status: AggregatorStatus, *, is_live: bool) -> None:
        previous, item.arrivals, item.check_delay_seconds = item.arrivals, {}, 0.0
        for job_id, job in status.jobs.items():
            # The request's cursors counted dropped updates, so the next request asks for all arrivals.
            if has_loss := status.get_incarnation(job_id) != item.status.get_incarnation(job_id):
                self._job_loss_counts[job_id] += 1
                self._discard_new_arrivals(job_id)
            for entry in job.rounds:
                key = job_id, entry.round
                client_ids = item.arrivals[key] = previous.pop(key, [])
                if has_loss:
                    client_ids.clear()
                elif entry.new_client_ids:
                    client_ids += entry.new_client_ids
                    if is_live and key in self._new_arrivals:
                        self._new_arrivals[key] += entry.new_client_ids
                if entry.check_delay_seconds > item.check_delay_seconds:
                    item.check_delay_seconds = entry.check_delay_seconds
        for key in previous:
            self._new_arrivals.pop(key, None)

    def _discard_new_arrivals(self, job_id: str) -> None:
        for key in [key for key in self._new_arrivals if key[0] == job_id]:
            del self._new_arrivals[key]

    def _record_change(self) -> None:
        self._membership = None
        self._new_arrivals.clear()
        self.changed.notify()

    def _list_storage_problems(self, incomplete: IncompleteRound) -> dict[str, JobProgress]:
        """Return the problem of each aggregator, or nothing if one of them can still store an update."""
        accepting = self.membership.accepting
        problems = self._select_problems(accepting, incomplete)
        return problems if len(problems) == len(accepting) else {}

    def _select_problems(
        self, aggregators: Mapping[str, LiveAggregator], incomplete: IncompleteRound
    ) -> dict[str, JobProgress]:
        """Return the progress of those `aggregators` that can store no update of the round."""
        return {
            node_id: job
            for node_id, item in aggregators.items()
            for job_id, job in item.status.jobs.items()
            if job.storage_problem and (job_id, job.rounds[0].round) == incomplete[:2]
        }

    def _list_rounds(self, job_id: str) -> Iterator[tuple[str, LiveAggregator, RoundProgress]]:
        for node_id, item in self.live.items():
            for entry in item.status.jobs[job_id].rounds if job_id in item.status.jobs else ():
                yield node_id, item, entry

    def _get_health(self, node_id: str, url: str) -> AggregatorHealth:
        aggregator, eviction = self.connected.get(node_id), self.evictions.get(node_id)
        return AggregatorHealth(
            node_id=node_id,
            url=url,
            site=address.site if (address := self.registry.get_address(node_id, math.inf)) else "",
            is_live=aggregator is not None and eviction is None,
            is_draining=node_id in self.membership.leaving_ids,
            held_update_count=aggregator.update_count if aggregator else 0,
            spool_bytes=aggregator.status.spool_bytes if aggregator else 0,
            held_job_ids=aggregator.list_held_job_ids() if aggregator else (),
            eviction_reason=eviction.reason if eviction else None,
            is_check_overdue=node_id in self.live
            and self.live[node_id].check_delay_seconds > self.timeout_seconds,
            storage_problem=aggregator.status.storage_problem if aggregator else None,
            disk_problem=aggregator.status.disk_problem if aggregator else None,
            coordinator_problem=aggregator.status.coordinator_problem if aggregator else None,
            has_other_history=node_id in self.other_history_ids,
            grant_refusal=aggregator.status.grant_refusal if aggregator else None,
            key_holder_problem=aggregator.status.key_holder_problem if aggregator else None,
            unix_seconds=aggregator.estimate_unix_seconds() if aggregator else None,
        )


def _get_job_incarnations(status: AggregatorStatus) -> dict[str, str]:
    return {job_id: job.incarnation for job_id, job in status.jobs.items() if job.incarnation}


def _get_membership_fields(status: AggregatorStatus) -> object:
    return status.is_stopping, status.is_disk_hung, _get_job_incarnations(status)
