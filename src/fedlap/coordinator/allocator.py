"""Decides which job a client serves. Nothing here does I/O or reads a clock.

Each job has a claim on one more client, whose rank falls as its cohort fills. An idle client is offered to
the eligible jobs in the order of their claims. A job that idle clients do not fill takes the clients on which
another job has a weaker claim. A job without progress has the weakest. See journal/concurrent-jobs.md.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from fedlap.coordinator.scheduling.client_registry import InvitedClient
from fedlap.coordinator.stall_detector import JobActivity, StallDetector
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.eligibility import Condition, is_eligible
from fedlap.protocol.job import FORMAT_VERSION

# A job is starved if it has closed less than _MIN_GROWTH_SHARE of its deficit in this many periods.
_WINDOW_PERIODS = 4
_MIN_WINDOW_SECONDS = 10.0
_MIN_GROWTH_SHARE = 0.25
# Of the cohort. It covers dropouts, and as a hysteresis keeps clients from moving back and forth.
_MARGIN_SHARE = 0.1
# A commit deletes the failures that are older than this many timeouts, because they may have been transient.
_FAILURE_RETENTION_TIMEOUTS = 128

_MINIMUM, _MARGIN, _COHORT, _SURPLUS, _BLOCKED = range(5)
_Rank = tuple[int, float, float]
"""One of those classes, and two tie-breakers. The lowest rank is the strongest claim."""


@dataclass(frozen=True, kw_only=True)
class JobDemand:
    submitted_at: float
    priority: float
    eligibility: Mapping[str, Condition]
    min_count: int
    """With fewer clients no round closes."""
    cohort_size: int
    period_seconds: float
    """0 until it is measured."""
    activity: JobActivity
    absent_count: int = 0
    format_version: int = FORMAT_VERSION

    def admits_client(self, check_in: CheckIn) -> bool:
        is_supported = self.format_version <= check_in.max_job_format
        return is_supported and is_eligible(self.eligibility, check_in.attributes)


class RunningJob(Protocol):
    @property
    def clients(self) -> Mapping[str, InvitedClient]:
        """The invited clients."""

    @property
    def member_ids(self) -> Set[str]:
        """The members of the open rounds, without the withdrawn ones. Some are no longer in `clients`."""

    def get_demand(self) -> JobDemand: ...

    def record_reports(self, reports: Sequence[ClientReport]) -> list[str]:
        """Return the clients that are invited and await that answer."""

    def withdraw_client(self, client_id: str) -> None:
        """End the client's invitation and its open rounds."""

    def announce_change(self) -> None:
        """Tell the aggregators of invitations that answer no check-in."""


@dataclass
class _Claimant:
    job_id: str
    job: RunningJob
    demand: JobDemand
    detector: StallDetector
    added_at: float
    window_start: float
    window_count: int = 0
    """`client_count` at `window_start`."""
    is_infeasible: bool = False
    """It could not reach min_count even with the clients that it may take."""
    spare_times: dict[str, float] = field(default_factory=dict)
    """The idle clients that it could have had in its last window, oldest first."""
    silent_ids: set[str] = field(default_factory=set)
    """The invited clients that it cannot count on, although they are not absent."""
    failure_times: dict[str, float] = field(default_factory=dict)
    """By client that has not delivered since, when it was last silent. The job takes those clients last."""

    @property
    def client_count(self) -> int:
        return max(len(self.job.clients) - self.demand.absent_count - len(self.silent_ids), 0)

    @property
    def is_blocked(self) -> bool:
        return self.detector.blocked_at is not None

    @property
    def supply_count(self) -> int:
        return self.client_count + len(self.spare_times)

    @property
    def margin_count(self) -> int:
        return int(_MARGIN_SHARE * self.demand.cohort_size)

    @property
    def window_seconds(self) -> float:
        return max(_WINDOW_PERIODS * self.demand.period_seconds, _MIN_WINDOW_SECONDS)

    def compute_rank(self, count: int) -> _Rank:
        """Return the rank of the job's claim on its `count`-th client."""
        demand = self.demand
        # A retry gets only what one commit needs.
        is_unneeded = self.detector.failure_count > 0 and count > demand.min_count + self.margin_count
        if self.is_blocked or is_unneeded or (self.is_infeasible and self.client_count < demand.min_count):
            return _BLOCKED, -demand.priority, demand.submitted_at
        # Jobs reach their minimum one after another, because equal shares could leave all below it.
        if count <= demand.min_count + self.margin_count:
            return _MINIMUM if count <= demand.min_count else _MARGIN, -demand.priority, demand.submitted_at
        share = count / demand.cohort_size
        return _COHORT if share <= 1 else _SURPLUS, share / demand.priority, demand.submitted_at

    def refresh_demand(self, now: float) -> None:
        self.demand, min_time = self.job.get_demand(), now - self.window_seconds
        if next(iter(self.spare_times.values()), math.inf) < min_time:
            self.spare_times = {key: at for key, at in self.spare_times.items() if at >= min_time}
        activity = self.demand.activity
        if activity.latest_version > self.detector.activity.latest_version:
            self._prune_failures(now)
        self.detector.record_activity(activity, self.job.clients.values(), now)
        previous_ids, self.silent_ids = self.silent_ids, self.detector.list_silent_ids(now)
        if self.silent_ids - previous_ids and self.client_count < self.demand.min_count:
            # Replace them or block the job now: in another job they would look like replacements.
            self.window_start, self.window_count = -math.inf, self.client_count
        self.failure_times |= dict.fromkeys(self.silent_ids, now)
        # A suspended client may return only after an hour, so a minimum must not depend on it.
        suspended_ids = {item.client_id for item in activity.lagging_clients if now > item.present_until}
        if self.client_count - len(suspended_ids - self.silent_ids) < self.demand.min_count:
            self.silent_ids |= suspended_ids
        if self.client_count >= self.demand.min_count:
            self.detector.start_attempt(now)

    def _prune_failures(self, now: float) -> None:
        min_time = now - _FAILURE_RETENTION_TIMEOUTS * self.demand.activity.timeout_seconds
        clients = self.job.clients
        self.failure_times = {
            key: failed_at
            for key, failed_at in self.failure_times.items()
            if failed_at >= min_time and not (key in clients and clients[key].has_delivered)
        }

    def count_retained_failures(self, receiver: "_Claimant") -> int:
        """Count the reinvited failed clients that `receiver` cannot take. They replace no working client."""
        return sum(
            not (client.has_delivered or receiver.can_use(client.report))
            for key in self.failure_times.keys() - self.silent_ids
            if (client := self.job.clients.get(key))
        )

    def list_present_clients(self, now: float) -> list[InvitedClient]:
        return [item for item in self.job.clients.values() if now <= min(item.present_until, item.task_end)]

    def has_only_failing_clients(self, now: float) -> bool:
        """Return whether it has min_count present clients, and each of them lags or has never delivered."""
        clients = self.list_present_clients(now)
        lagging_ids = {item.client_id for item in self.demand.activity.lagging_clients}
        is_working = any(item.has_delivered and item.client_id not in lagging_ids for item in clients)
        return len(clients) >= self.demand.min_count and not is_working

    def list_reserved_ids(self, now: float) -> set[str]:
        """Return the min_count longest-invited clients, while one of them may be in a slow load or step."""
        min_count = self.demand.min_count
        clients = heapq.nsmallest(min_count, self.list_present_clients(now), key=lambda item: item.invited_at)
        is_reserved = len(clients) == min_count and self.detector.has_pending_work(clients, now)
        return {client.client_id for client in clients} if is_reserved else set()

    def withdraw_client(self, client_id: str, now: float) -> None:
        """Give the client to another job."""
        self.job.withdraw_client(client_id)
        self.detector.record_lost_client(now)
        if client_id in self.silent_ids:
            self.silent_ids.remove(client_id)
        elif self.client_count < self.demand.min_count:
            self.detector.stop_attempt()  # A stronger claim has preempted it.

    def has_client(self, client_id: str) -> bool:
        return client_id in self.job.clients or client_id in self.job.member_ids

    def can_use(self, check_in: CheckIn) -> bool:
        return self.job_id not in check_in.declined_job_ids and self.demand.admits_client(check_in)

    def offer_client(self, report: ClientReport) -> bool:
        if report.check_in.job_id != self.job_id:
            report = replace(report, check_in=report.check_in.for_other_job(self.job_id))
        return bool(self.job.record_reports([report]))

    def offer_invited_client(self, client: InvitedClient, now: float) -> bool:
        """Offer a client of another job, with its latest report."""
        age_seconds = now - client.reported_at
        report = ClientReport(client.client_id, client.report, False, age_seconds, token_id=client.token_id)
        if is_invited := self.offer_client(report):
            self.job.announce_change()
        return is_invited

    def record_spare_client(self, client_id: str, now: float) -> None:
        self.spare_times.pop(client_id, None)
        self.spare_times[client_id] = now
        if len(self.spare_times) > self.demand.cohort_size:
            del self.spare_times[next(iter(self.spare_times))]


class _Move(NamedTuple):
    donor: _Claimant
    client: InvitedClient


class ClientAllocator:
    """Every report reaches the running jobs through it, so no client is invited to two of them."""

    def __init__(self) -> None:
        self._claimants: dict[str, _Claimant] = {}

    def add_job(self, job_id: str, job: RunningJob, now: float) -> None:
        demand = job.get_demand()
        self._claimants[job_id] = _Claimant(
            job_id, job, demand, StallDetector(demand.activity, now), now, now
        )
        self.withdraw_shared_members(job_id, job.member_ids)

    def withdraw_shared_members(self, job_id: str, member_ids: Set[str]) -> None:
        """Members may have joined other jobs during a pause, or while their cohort was being recorded."""
        others = [item for item in self._claimants.values() if item.job_id != job_id]
        for client_id in sorted(key for key in member_ids if any(item.has_client(key) for item in others)):
            self._claimants[job_id].job.withdraw_client(client_id)

    def remove_job(self, job_id: str) -> None:
        self._claimants.pop(job_id, None)

    def find_job_id(self, client_id: str) -> str | None:
        """Return the job that the client serves."""
        return holder.job_id if (holder := self._find_holder(client_id)) else None

    def count_competing_clients(self, job_id: str) -> dict[str, int]:
        """Return by other job how many of its clients are eligible for `job_id`."""
        claimant = self._claimants.get(job_id)
        counts = {
            other.job_id: sum(claimant.can_use(client.report) for client in other.job.clients.values())
            for other in self._claimants.values()
            if claimant is not None and other is not claimant
        }
        return {key: count for key, count in counts.items() if count}

    def route_reports(
        self,
        job_reports: Mapping[str, Sequence[ClientReport]],
        first_contacts: Iterable[ClientReport],
        now: float,
    ) -> dict[str, tuple[str, ...]]:
        """Return by job the clients that are invited and await that answer."""
        invited_ids, idle_reports = defaultdict[str, list[str]](list), list[ClientReport]()
        for job_id, reports in job_reports.items():
            idle_reports += (report for report in reports if not report.is_invited)
            if claimant := self._claimants.get(job_id):
                invited_reports = (report for report in reports if report.is_invited)
                invited_ids[job_id] += self._record_invited_reports(claimant, invited_reports)
        for report in (*idle_reports, *first_contacts):
            if claimant := self._allocate_client(report, now):
                invited_ids[claimant.job_id].append(report.client_id)
        return {job_id: tuple(client_ids) for job_id, client_ids in invited_ids.items() if client_ids}

    def rebalance_clients(self, now: float) -> None:
        """Read the demands, and move clients to the starved jobs."""
        for claimant in self._claimants.values():
            was_blocked = claimant.is_blocked
            claimant.refresh_demand(now)
            if claimant.is_blocked and not was_blocked:
                self._end_windows()
        for claimant in self._sort_claimants(self._claimants.values()):
            deficit_count = claimant.demand.cohort_size - claimant.client_count
            if deficit_count > 0 and now < claimant.window_start + claimant.window_seconds:
                continue
            claimant.is_infeasible = False
            growth_count = claimant.client_count - claimant.window_count
            is_starved = deficit_count > 0 and growth_count < _MIN_GROWTH_SHARE * (
                deficit_count + growth_count
            )
            if is_starved and not (claimant.is_blocked or claimant.demand.activity.has_outage):
                self._take_clients(claimant, now)
            claimant.window_start, claimant.window_count = now, claimant.client_count
        for claimant in sorted(self._claimants.values(), key=lambda item: item.detector.retry_at):
            if self._is_retry_due(claimant, now):
                claimant.detector.unblock_job()

    def _end_windows(self) -> None:
        """Let each job take the clients of one that was just blocked, before a third one is retried."""
        for claimant in self._claimants.values():
            if claimant.client_count < claimant.demand.min_count:
                claimant.is_infeasible, claimant.window_start = False, -math.inf

    def _is_retry_due(self, claimant: _Claimant, now: float) -> bool:
        """The other jobs commit between two retries, however long their rounds are and many jobs retry."""
        blocked_at, retry_at = claimant.detector.blocked_at, claimant.detector.retry_at
        if blocked_at is None or claimant.demand.activity.has_outage:
            return False
        others = [item for item in self._claimants.values() if not (item.is_blocked or item.is_infeasible)]
        if now < retry_at:
            return claimant.detector.can_skip_backoff and not others
        return all(item.detector.committed_at > blocked_at for item in others if item.added_at < retry_at)

    def _record_invited_reports(self, claimant: _Claimant, reports: Iterable[ClientReport]) -> list[str]:
        accepted = []
        for report in reports:
            client_id = report.client_id
            if client_id not in claimant.job.clients:
                holder = self._find_holder(client_id) or claimant
                if holder is not claimant:
                    # A new leader has only the cohorts, which can both name a client that has moved.
                    if not report.is_inherited or client_id in holder.job.clients:
                        continue
                    holder.job.withdraw_client(client_id)
            if claimant.demand.admits_client(report.check_in):
                accepted.append(report)
            else:
                claimant.job.withdraw_client(client_id)
        return claimant.job.record_reports(accepted)

    def _allocate_client(self, report: ClientReport, now: float) -> _Claimant | None:
        client_id, check_in = report.client_id, report.check_in
        holder, described = self._find_holder(client_id), self._claimants.get(check_in.job_id or "")
        claimants = self._sort_claimants(item for item in self._claimants.values() if item.can_use(check_in))
        if described is not None and not check_in.is_available:
            described.offer_client(report)  # The job counts its refusals.
            claimants = [item for item in claimants if item is not described]
        claimants.sort(key=lambda item: (item is not holder, client_id in item.failure_times))
        chosen = next((item for item in claimants if item.offer_client(report)), None)
        if chosen is not None and holder is not None and chosen is not holder:
            holder.job.withdraw_client(client_id)
        for claimant in claimants:
            if chosen is not None:
                claimant.spare_times.pop(client_id, None)
            elif (
                claimant.client_count >= claimant.demand.cohort_size
                and client_id not in claimant.failure_times
            ):
                claimant.record_spare_client(client_id, now)
        return chosen

    def _take_clients(self, receiver: _Claimant, now: float) -> None:
        detector, min_count = receiver.detector, receiver.demand.min_count
        moves = self._plan_moves(receiver, now)
        if receiver.client_count + len(moves) < min_count:
            if receiver.demand.activity.is_uploading:
                return  # An upload that saturates a link delays its client's check-ins, so it looks absent.
            receiver.is_infeasible = True
            # It would otherwise take the same clients again, as soon as another job has made them work.
            has_failed = detector.has_taken_clients or len(receiver.list_present_clients(now)) >= min_count
            if detector.is_attempting and has_failed:
                detector.block_job(now)
                self._end_windows()
            detector.stop_attempt()
            return
        detector.start_attempt(now)
        for donor, client in moves:
            if receiver.offer_invited_client(client, now):
                donor.withdraw_client(client.client_id, now)
                detector.has_taken_clients = True

    def _plan_moves(self, receiver: _Claimant, now: float) -> list[_Move]:
        """Take from the weakest claim first, and a job's members last, because they lose their round."""
        donors = {job_id: item for job_id, item in self._claimants.items() if item is not receiver}
        candidates: dict[str, list[InvitedClient]] = {}
        silent_moves, failed_moves = list[_Move](), list[_Move]()
        # Two jobs with slow loads would otherwise discard each other's.
        is_starting = receiver.detector.failure_count == 0 and bool(receiver.list_reserved_ids(now))
        for job_id, donor in donors.items():
            candidates[job_id], reserved_ids = [], donor.list_reserved_ids(now)
            is_stalled = donor.is_blocked or donor.is_infeasible
            for client in (item for item in donor.list_present_clients(now) if receiver.can_use(item.report)):
                is_reserved = client.client_id in reserved_ids
                is_silent = client.client_id in donor.silent_ids or (is_reserved and is_stalled)
                if is_starting and is_reserved and (is_silent or client.pace is None):
                    continue
                if client.client_id in receiver.failure_times and (is_silent or donor.is_blocked):
                    failed_moves.append(_Move(donor, client))
                elif is_silent:
                    silent_moves.append(_Move(donor, client))
                else:
                    candidates[job_id].append(client)
            candidates[job_id].sort(
                key=lambda item: (
                    item.client_id not in receiver.failure_times,
                    not item.was_assigned,
                    item.reported_at,
                )
            )
        # A silent client, or a stalled job's reserved one, may only be slow, so it moves only for a minimum.
        missing_count = max(receiver.demand.min_count - receiver.client_count, 0)
        moves = silent_moves[:missing_count]
        counts = {
            job_id: donor.supply_count - donor.count_retained_failures(receiver)
            for job_id, donor in donors.items()
        }
        # The receiver itself may make clients silent, so only a higher priority replaces them from a minimum.
        is_replacing = receiver.has_only_failing_clients(now)
        protected_ids = {
            job_id
            for job_id, donor in donors.items()
            if is_replacing and donor.demand.priority >= receiver.demand.priority
        }
        for count in range(receiver.client_count + len(moves) + 1, receiver.demand.cohort_size + 1):
            has_hysteresis = count > receiver.demand.min_count
            ranks = [
                (donor.compute_rank(counts[job_id] - has_hysteresis * donor.margin_count), job_id)
                for job_id, donor in donors.items()
                if candidates[job_id]
                and not (job_id in protected_ids and donor.compute_rank(counts[job_id])[0] == _MINIMUM)
            ]
            if not ranks or max(ranks)[0] <= receiver.compute_rank(count):
                break
            _, job_id = max(ranks)
            counts[job_id] -= 1
            moves.append(_Move(donors[job_id], candidates[job_id].pop()))
        return moves + failed_moves[: max(missing_count - len(moves), 0)]

    def _find_holder(self, client_id: str) -> _Claimant | None:
        return next((item for item in self._claimants.values() if item.has_client(client_id)), None)

    @staticmethod
    def _sort_claimants(claimants: Iterable[_Claimant]) -> list[_Claimant]:
        return sorted(claimants, key=lambda item: item.compute_rank(item.supply_count + 1))
