"""Decides which job a client serves. Nothing here does I/O or reads a clock.

Each job has a claim on one more client, whose rank falls as its cohort fills. An idle client is offered to
the eligible jobs in the order of their claims. A job that idle clients do not fill takes the clients on which
another job has a weaker claim. A job keeps its minimum only during a lease (lease.py).
journal/bugs/r6-G2-leases.md has the argument for bounded progress.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, Protocol

from msgspec.structs import replace

from fedlap.coordinator.lease import LOAD_TIMEOUT_FACTOR, JobActivity, Lease, is_loading
from fedlap.coordinator.scheduling.client_registry import InvitedClient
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

_MINIMUM, _RETRY, _RESERVED, _REPLACEMENT, _MARGIN, _COHORT, _SURPLUS, _BLOCKED = range(8)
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

    def set_standby_ids(self, client_ids: Set[str]) -> None:
        """Invite and keep those clients even if the cohort is full."""

    def announce_change(self) -> None:
        """Tell the aggregators of invitations that answer no check-in."""


@dataclass
class _Claimant:
    job_id: str
    job: RunningJob
    demand: JobDemand
    lease: Lease
    added_at: float
    window_start: float
    window_count: int = 0
    """`client_count` at `window_start`."""
    is_infeasible: bool = False
    """It could not reach min_count even with the clients that it may take."""
    spares: dict[str, tuple[float, CheckIn]] = field(default_factory=dict)
    """The idle clients that it could have had in its last window, oldest first."""
    silent_ids: set[str] = field(default_factory=set)
    """The invited clients that it cannot count on, although they are not absent."""
    slow_count: int = 0
    """The silent clients in a first load or evaluation, whose duration is unknown."""
    can_probe: bool = False
    """It may exceed its cohort by one client at a time, which shows whether the silent ones are hung."""
    failure_times: dict[str, float] = field(default_factory=dict)
    """By client that has not delivered since, when it became silent. The job takes those clients last."""
    unfinished_load_seconds: dict[str, float] = field(default_factory=dict)
    """By client in `failure_times` that has not ended its load, how long that load has run."""
    interrupted_load_ids: set[str] = field(default_factory=set)
    """Those that became absent while invited, or have loaded another model. Their loads may not be hung."""
    unloading_ids: set[str] = field(default_factory=set)
    """The clients that it took during another job's load. They send no check-in until that load ends."""
    pending_count: int = 0
    """Its present silent clients, the absent ones in `unloading_ids`, and `lease.transferred_ids`."""
    reserved_ids: set[str] = field(default_factory=set)
    """While it is blocked, its min_count longest-invited clients, if one may be in a slow load or step."""
    max_claim_class: int = _MINIMUM
    """The strongest class of its claims on further clients."""

    @property
    def client_count(self) -> int:
        return max(len(self.job.clients) - self.demand.absent_count - len(self.silent_ids), 0)

    @property
    def missing_count(self) -> int:
        """The clients that its minimum lacks even if all silent ones are only slow."""
        return self.demand.min_count - self.client_count - self.pending_count

    @property
    def is_stalled(self) -> bool:
        return self.lease.is_blocked or (self.is_infeasible and self.missing_count > 0)

    @property
    def is_healthy(self) -> bool:
        return not self.is_stalled and (
            self.demand.activity.latest_version > 0 or self.lease.is_in_first_load
        )

    @property
    def margin_count(self) -> int:
        return int(_MARGIN_SHARE * self.demand.cohort_size)

    @property
    def window_seconds(self) -> float:
        return max(_WINDOW_PERIODS * self.demand.period_seconds, _MIN_WINDOW_SECONDS)

    def compute_rank(self, count: int) -> _Rank:
        """Return the rank of the job's claim on the `count`-th client that it has."""
        demand, order = self.demand, (-self.demand.priority, self.demand.submitted_at)
        if self.is_stalled:
            return _BLOCKED, *order
        # Jobs reach their minimum one after another, because equal shares could leave all below it.
        if count <= demand.min_count + self.margin_count:
            return _MINIMUM if count <= demand.min_count else _MARGIN, *order
        may_be_slow = self.lease.is_in_first_load or self.slow_count > 0
        if self.lease.failure_count or (self.max_claim_class != _MINIMUM and not may_be_slow):
            return _BLOCKED, *order  # It gets only what one commit needs.
        share = count / demand.cohort_size
        return _COHORT if share <= 1 else _SURPLUS, share / demand.priority, demand.submitted_at

    def compute_claim(self, count: int) -> _Rank:
        """Return the rank of its claim on a further client, which would be the `count`-th."""
        rank = self.compute_rank(count)
        if self.max_claim_class != _MINIMUM and rank[0] > _MARGIN:
            return _BLOCKED, -self.demand.priority, self.demand.submitted_at
        if self.max_claim_class == _REPLACEMENT and self.slow_count:
            rank = self.compute_rank(count + self.slow_count)
            if self.can_probe and count <= 1 and rank[0] == _SURPLUS:
                rank = _COHORT, *rank[1:]
        return max(rank[0], self.max_claim_class), *rank[1:]

    def refresh_demand(self, transferred_clients: Sequence[InvitedClient], now: float) -> None:
        self.demand, min_time = self.job.get_demand(), now - self.window_seconds
        if next(iter(self.spares.values()), (math.inf,))[0] < min_time:
            self.spares = {key: spare for key, spare in self.spares.items() if spare[0] >= min_time}
        activity, lease, clients = self.demand.activity, self.lease, self.job.clients
        if activity.latest_version > lease.activity.latest_version:
            self._delete_outdated_failures(now)
        lease.record_activity(activity, [*clients.values(), *transferred_clients], now)
        lease.transferred_ids &= {
            client.client_id for client in transferred_clients if now <= client.present_until
        }
        previous_ids, self.silent_ids = self.silent_ids, lease.list_silent_ids(now)
        if new_ids := self.silent_ids - previous_ids:
            self.failure_times |= dict.fromkeys(new_ids, now)
            if self.client_count < self.demand.min_count:
                self.window_start, self.window_count = -math.inf, self.client_count
        for key in self.failure_times.keys() & clients.keys():
            self.interrupted_load_ids.discard(key)
            if not is_loading(clients[key]):
                self.unfinished_load_seconds.pop(key, None)
            elif now > clients[key].present_until and key in self.unfinished_load_seconds:
                self.interrupted_load_ids.add(key)
            elif key in self.silent_ids:
                self.unfinished_load_seconds[key] = now - clients[key].load_started_at
        # A suspended client may return only after an hour, so a minimum must not depend on it.
        suspended_ids = {item.client_id for item in activity.lagging_clients if now > item.present_until}
        self.pending_count = len(self.silent_ids - suspended_ids) + len(lease.transferred_ids)
        self.unloading_ids = {
            key for key in self.unloading_ids if key in clients and is_loading(clients[key])
        }
        self.pending_count += sum(now > clients[key].expected_until for key in self.unloading_ids)
        if self.client_count - len(suspended_ids - self.silent_ids) < self.demand.min_count:
            self.silent_ids |= suspended_ids
        self.slow_count = sum(
            lease.is_in_first_load or (lease.is_in_first_evaluation and not is_loading(clients[key]))
            for key in self.silent_ids & clients.keys()
        )
        self.reserved_ids, min_count = set(), self.demand.min_count
        if self.missing_count <= 0 and lease.is_blocked:
            oldest = heapq.nsmallest(min_count, self.list_present_clients(now), lambda item: item.invited_at)
            if lease.has_pending_work(oldest, now):
                self.reserved_ids = {client.client_id for client in oldest}
        elif self.missing_count <= 0:
            lease.start_term(now)

    def _delete_outdated_failures(self, now: float) -> None:
        """A load has not failed if it had no more time than the job's successful loads may take."""
        clients, durations = self.job.clients, self.unfinished_load_seconds
        if not self.failure_times:
            return
        min_time = now - _FAILURE_RETENTION_TIMEOUTS * self.demand.activity.timeout_seconds
        max_load_seconds = max((client.load_seconds or 0.0 for client in clients.values()), default=0.0)
        self.failure_times = {
            key: failed_at
            for key, failed_at in self.failure_times.items()
            if failed_at >= min_time
            and not (key in clients and clients[key].has_delivered)
            and (
                key in self.silent_ids
                or durations.get(key, math.inf) > LOAD_TIMEOUT_FACTOR * max_load_seconds
            )
        }
        self.unfinished_load_seconds = {key: durations[key] for key in durations.keys() & self.failure_times}
        self.interrupted_load_ids &= self.failure_times.keys()

    def list_slow_loading_ids(self) -> set[str]:
        """Return the silent clients whose loads may only be slow, although those of others have ended.

        A load counts as hung after a term, or once a client that was invited to replace one has loaded.
        """
        loading_ids = self.silent_ids & self.unfinished_load_seconds.keys()
        if not loading_ids or self.lease.failure_count or self.missing_count > 0:
            return set()
        times = (client.invited_at for client in self.job.clients.values() if not is_loading(client))
        first_failed_at = min(self.failure_times[key] for key in loading_ids)
        return loading_ids if all(invited_at < first_failed_at for invited_at in times) else set()

    def list_present_clients(self, now: float) -> list[InvitedClient]:
        return [item for item in self.job.clients.values() if now <= min(item.present_until, item.task_end)]

    def classify_client(self, client: InvitedClient) -> Literal["working", "loading", "silent", "reserved"]:
        if client.client_id in self.reserved_ids:
            return "reserved"
        if client.client_id in self.silent_ids:
            return "silent"
        is_loaded = client.report.pending_bytes is not None and client.client_id not in self.failure_times
        return "working" if is_loaded or client.has_delivered else "loading"

    def withdraw_client(self, client_id: str, now: float) -> None:
        """Give the client to a job with a stronger claim."""
        self.job.withdraw_client(client_id)
        self.pending_count -= client_id in self.silent_ids
        self.silent_ids.discard(client_id)
        if self.missing_count > 0:
            self.reserved_ids = set()
            self.lease.record_preemption(now)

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

    def record_spare_client(self, report: ClientReport, now: float) -> None:
        self.spares.pop(report.client_id, None)
        self.spares[report.client_id] = now, report.check_in
        if len(self.spares) > self.demand.cohort_size:
            del self.spares[next(iter(self.spares))]


class _Pool(NamedTuple):
    """The clients of one donor and state that a receiver can use."""

    donor: _Claimant
    state: str
    clients: list[InvitedClient]
    counts: Counter[str]
    """Of all the donor's clients, by state."""

    def compute_rank(self, *, has_hysteresis: bool) -> _Rank:
        """Only a working client replaces a working one. A loading one replaces no silent one."""
        donor, counts = self.donor, self.counts
        if self.state == "reserved":
            return _RESERVED, -donor.demand.priority, donor.demand.submitted_at
        count = counts["working"] + (self.state != "working") * counts[self.state]
        is_replacement = self.state == "loading" and counts.total() > donor.demand.min_count
        compute_rank = donor.compute_claim if is_replacement else donor.compute_rank
        return compute_rank(count - has_hysteresis * donor.margin_count)


class _Move(NamedTuple):
    donor: _Claimant
    client: InvitedClient


class ClientAllocator:
    """Every report reaches the running jobs through it, so no client is invited to two of them."""

    def __init__(self) -> None:
        self._claimants: dict[str, _Claimant] = {}

    def add_job(self, job_id: str, job: RunningJob, now: float) -> None:
        demand = job.get_demand()
        self._claimants[job_id] = _Claimant(job_id, job, demand, Lease(demand.activity, now), now, now)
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
            was_blocked = claimant.lease.is_blocked
            claimant.refresh_demand(self._list_foreign_clients(claimant, claimant.lease.transferred_ids), now)
            claimant.max_claim_class = self._choose_claim_class(claimant, now)
            claimant.can_probe = self._can_probe(claimant)
            if claimant.lease.is_blocked and not was_blocked:
                self._end_windows()
        self._set_standby_ids()
        for claimant in self._sort_claimants(self._claimants.values()):
            deficit_count = claimant.demand.cohort_size - claimant.client_count
            if deficit_count > 0 and now < claimant.window_start + claimant.window_seconds:
                continue
            claimant.is_infeasible = False
            growth_count = claimant.client_count - claimant.window_count
            is_starved = deficit_count > 0 and growth_count < _MIN_GROWTH_SHARE * (
                deficit_count + growth_count
            )
            if is_starved and not claimant.lease.is_blocked:
                self._take_clients(claimant, now)
            claimant.window_start, claimant.window_count = now, claimant.client_count
        for claimant in sorted(self._claimants.values(), key=lambda item: item.lease.retry_at):
            if self._is_retry_due(claimant, now):
                claimant.lease.unblock_job()

    def _list_foreign_clients(self, claimant: _Claimant, client_ids: Set[str]) -> list[InvitedClient]:
        """Return those of `client_ids` that jobs other than `claimant` have invited."""
        others = (item.job.clients for item in self._claimants.values() if item is not claimant)
        return [clients[key] for clients in others for key in sorted(client_ids & clients.keys())]

    def _choose_claim_class(self, claimant: _Claimant, now: float) -> int:
        """A trainer call that never returns disables its client for all jobs. So after a failure, a job takes
        from another's minimum only with evidence that its calls return."""
        lease = claimant.lease
        if lease.is_in_first_evaluation and claimant.slow_count and claimant.missing_count <= 0:
            return _REPLACEMENT
        failed_ids = {key for key, at in claimant.failure_times.items() if at > lease.finished_at}
        clients = self._list_foreign_clients(claimant, failed_ids)
        loaded_ids = {client.client_id for client in clients if client.report.pending_bytes is not None}
        claimant.interrupted_load_ids |= loaded_ids & claimant.unfinished_load_seconds.keys()
        failed_ids -= claimant.interrupted_load_ids
        if any(item.is_healthy for item in self._claimants.values() if item is not claimant):
            failed_ids |= claimant.list_slow_loading_ids()
        states = map(claimant.classify_client, claimant.list_present_clients(now) if failed_ids else ())
        if not failed_ids or Counter(states)["working"] >= claimant.demand.min_count:
            return _MINIMUM
        if claimant.missing_count <= 0:
            return _RETRY if lease.failure_count else _REPLACEMENT
        return _MINIMUM if loaded_ids else _RETRY

    def _can_probe(self, claimant: _Claimant) -> bool:
        """After a replacement's load, a job takes from other minima, unless the surplus covers its own."""
        others = (item for item in self._claimants.values() if item is not claimant)
        surplus_count = sum(max(item.client_count - item.demand.min_count, 0) for item in others)
        return surplus_count >= claimant.demand.min_count or not claimant.lease.is_in_first_load

    def _set_standby_ids(self) -> None:
        client_ids = {key for item in self._claimants.values() for key in item.lease.transferred_ids}
        for claimant in self._claimants.values():
            claimant.job.set_standby_ids(client_ids & claimant.job.clients.keys())

    def _end_windows(self) -> None:
        """Let each job take the clients of one that was just blocked, before a third one is retried."""
        for claimant in self._claimants.values():
            if claimant.client_count < claimant.demand.min_count:
                claimant.is_infeasible, claimant.window_start = False, -math.inf

    def _is_retry_due(self, claimant: _Claimant, now: float) -> bool:
        """The other jobs commit between two retries, however long their rounds are and many jobs retry."""
        blocked_at, retry_at = claimant.lease.blocked_at, claimant.lease.retry_at
        if blocked_at is None or claimant.demand.activity.has_outage:
            return False
        jobs = self._claimants.values()
        others = [item for item in jobs if not (item.lease.is_blocked or item.is_infeasible)]
        if now < retry_at:
            return claimant.lease.can_skip_backoff and not others
        return all(item.lease.committed_at > blocked_at for item in others if item.added_at < retry_at)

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
                claimant.spares.pop(client_id, None)
            elif (
                claimant.client_count >= claimant.demand.cohort_size
                and client_id not in claimant.failure_times
            ):
                claimant.record_spare_client(report, now)
        return chosen

    def _take_clients(self, receiver: _Claimant, now: float) -> None:
        lease, activity = receiver.lease, receiver.demand.activity
        clients = self._list_foreign_clients(receiver, lease.transferred_ids)
        loaded_ids = {client.client_id for client in clients if client.report.pending_bytes is not None}
        lease.transferred_ids -= loaded_ids
        receiver.pending_count -= len(loaded_ids)
        count = receiver.client_count
        if loaded_ids:  # They are replaced even if failed clients have refilled the minimum since.
            count = max(min(count, receiver.demand.min_count - len(loaded_ids)), 0)
        moves = [] if activity.has_outage else self._plan_moves(receiver, count, now)
        if len(moves) < receiver.missing_count:
            # An upload that saturates a link delays its client's check-ins, so that client looks absent.
            if not activity.is_uploading:
                receiver.is_infeasible = True
                lease.abort_term(now)
                if lease.is_blocked:
                    self._end_windows()
            return
        lease.start_term(now)
        for donor, client in moves:
            if receiver.offer_invited_client(client, now):
                donor.withdraw_client(client.client_id, now)
                lease.has_moved_clients = True
                if is_loading(client):
                    receiver.unloading_ids.add(client.client_id)
        failed_ids = (receiver.failure_times.keys() & receiver.job.clients.keys()) - receiver.silent_ids
        is_short = (
            receiver.client_count - len(failed_ids) < receiver.demand.min_count and not activity.has_outage
        )
        if is_short and receiver.max_claim_class != _REPLACEMENT:
            self._transfer_silent_clients(receiver, now)

    def _transfer_silent_clients(self, source: _Claimant, now: float) -> None:
        """Move them to jobs whose clients `source` can use. Each one that loads there is a surplus."""
        clients = [item for item in source.list_present_clients(now) if item.client_id in source.silent_ids]
        for target in (item for item in self._claimants.values() if clients and item is not source):
            working_count = sum(
                source.can_use(client.report) and target.classify_client(client) == "working"
                for client in target.list_present_clients(now)
            )
            candidates = [
                client
                for client in clients
                if client.client_id in source.silent_ids
                and client.client_id not in target.failure_times
                and target.can_use(client.report)
                and not target.demand.activity.may_be_loading(client, now)
            ][:working_count]
            target.job.set_standby_ids({client.client_id for client in candidates})
            for client in candidates:
                if target.offer_invited_client(client, now):
                    source.job.withdraw_client(client.client_id)
                    source.silent_ids.remove(client.client_id)
                    source.lease.transferred_ids.add(client.client_id)
                    source.failure_times[client.client_id], source.lease.has_moved_clients = now, True
        self._set_standby_ids()

    def _plan_moves(self, receiver: _Claimant, client_count: int, now: float) -> list[_Move]:
        """Take from the weakest claim first, and a job's members last, because they lose their round."""
        pools = list[_Pool]()
        failure_times, transferred_ids = receiver.failure_times, receiver.lease.transferred_ids
        # While its own loads or steps may only be slow, it discards no others and retries no failed client.
        is_waiting = receiver.missing_count <= 0 and receiver.lease.failure_count == 0
        for donor in (item for item in self._claimants.values() if item is not receiver):
            # An idle client that the receiver could use itself is no reason to take a working one.
            counts = Counter(working=sum(not receiver.can_use(item) for _, item in donor.spares.values()))
            candidates = defaultdict[str, list[InvitedClient]](list)
            for client in donor.list_present_clients(now):
                state = donor.classify_client(client)
                counts[state] += 1
                is_pending = state == "reserved" if donor.is_stalled else state != "working"
                is_excluded = (is_waiting and is_pending) or client.client_id in transferred_ids
                if receiver.can_use(client.report) and not is_excluded:
                    candidates[state].append(client)
            pools += (_Pool(donor, state, clients, counts) for state, clients in candidates.items())
        for pool in pools:
            pool.clients.sort(
                key=lambda item: (
                    -failure_times.get(item.client_id, -math.inf),
                    not item.was_assigned,
                    item.invited_at,
                )
            )
        moves = list[_Move]()
        for count in range(client_count + 1, receiver.demand.cohort_size + 1):
            claim, is_optional = receiver.compute_claim(count), count > receiver.demand.min_count
            options = []
            for index, pool in enumerate(pools):
                if pool.clients and claim < (rank := pool.compute_rank(has_hysteresis=is_optional)):
                    failed_at = failure_times.get(pool.clients[-1].client_id, -math.inf)
                    if failed_at == -math.inf or not (is_optional or is_waiting):
                        # A client that is not working may have to end a call first.
                        is_free = pool.state == "working" and rank[0] >= _MARGIN
                        options.append((-failed_at, is_free, rank, pool.state == "loading", index))
            if not options:
                break
            pool = pools[max(options)[-1]]
            pool.counts[pool.state] -= 1
            moves.append(_Move(pool.donor, pool.clients.pop()))
        return moves

    def _find_holder(self, client_id: str) -> _Claimant | None:
        return next((item for item in self._claimants.values() if item.has_client(client_id)), None)

    @staticmethod
    def _sort_claimants(claimants: Iterable[_Claimant]) -> list[_Claimant]:
        return sorted(
            claimants, key=lambda item: item.compute_claim(item.client_count + len(item.spares) + 1)
        )
