"""The timeouts of a job's invited clients, and the decision on each uninvited one. No I/O."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Sequence, Set
from statistics import median

import numpy as np

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregation.fleet.hash_sample import ClientCounter
from fedlap.coordinator.allocation.job_share import HeldClient
from fedlap.coordinator.allocation.rules import ClientStatus
from fedlap.coordinator.scheduling.budget_supply import BudgetSupply
from fedlap.coordinator.scheduling.client_table import (
    ClientState,
    ClientTable,
    Flags,
    Integers,
    Rows,
    create_id_set,
    get_task_end,
)
from fedlap.coordinator.scheduling.planner import (
    UNMEASURED_SECONDS,
    compute_first_cohort_size,
    compute_stall_timeout,
)
from fedlap.coordinator.scheduling.selection import (
    CatchUpBudget,
    can_afford,
    compute_budget_lead,
    count_required_clients,
)
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import MAX_WAIT_SECONDS, CheckIn
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.wording import format_count
from fedlap.security.generations import list_token_keys

# Clients report this often, as a share of the period. The second report after a commit is then recent
# enough to reveal most dropouts before the next cohort is selected.
_REPORT_INTERVAL_SHARE = 0.4
_MIN_REPORT_INTERVAL_SECONDS = 0.4
_MAX_REPORTS_PER_SECOND = 1000
# Uninvited clients of each class that check in per round, as a share of the cohort. Rotation needs 1/7.
_IDLE_CHECK_IN_SHARE = 0.25
# Some arrive too late in their task or in the round.
_CHECK_INS_PER_MISSING_CLIENT = 2.0
# Invitations prefer the clients that check in during this many periods before they would be too late.
_INVITATION_PERIODS = 0.15
# The most invited clients per required one, however short their tasks are.
_MAX_INVITATION_FACTOR = 3
# Clients that cannot load the model check in too, which raises that rate by up to 1 / this.
_MIN_ABLE_SHARE = 0.125
# The progress timeout is this many periods, and at least the time to load the model at the rate below.
_PROGRESS_ROUNDS = 3
_LOAD_BYTES_PER_SECOND = 20e6
_MIN_PROGRESS_TIMEOUT_SECONDS = 5.0
# While no client is ready, every link may be slow, and a load is overdue only after this multiple.
_UNPROVEN_LOAD_FACTOR = 4
# An absent client keeps its invitation for this many periods.
_ABSENCE_ROUNDS = 8
# A client that was released without progress is invited in the next rounds only if others are lacking.
_EXCLUSION_ROUNDS = 50
# Without a commit, the table drops its former clients once it has this many rows per invited or planned one.
_MAX_ROW_FACTOR = 16
# A check takes a few microseconds, and all jobs make theirs in the same iteration of the event loop.
_REVOCATION_CHECKS_PER_CALL = 256
_HELD_STATUSES = {
    ClientState.READY: ClientStatus.READY,
    ClientState.CATCHING_UP: ClientStatus.LOADING,
    ClientState.STALLED: ClientStatus.STALLED,
}


class Invitations:
    def __init__(self, job: JobDescriptor, record: JobRecord, now: float, fleet: FleetSample) -> None:
        self._job = job
        self._fleet = fleet
        self._revocation_change_count = 0
        self._unchecked_ids: dict[str, None] = {}
        """The clients that apply_revocations has yet to check."""
        self._member_ids: Set[str] = set()
        self._exhausted = ClientCounter()
        """Clients that have reported too little privacy budget for the oldest open round."""
        self._excluded_until: dict[str, int] = {}
        self._interrupted_ids: set[str] = set()
        """Clients that have withdrawn before a delivery, and are not in _reinstated_until."""
        self._reinstated_until: dict[str, int] = {}
        self._invitation_counts: Counter[str] = Counter()
        """Since the latest version."""
        self._supply_counts: Counter[int] = Counter()
        """The clients that are expected to serve, by failure_count."""
        self._capacities: defaultdict[int, float] = defaultdict(float)
        """The sum of their capacities, by failure_count."""
        self._paying_count = 0
        """The ready clients that can afford the oldest open round."""
        self._peak_ready_count = 0
        model_size_bytes = sum(block.size_bytes for block in job.layout.blocks)
        self._load_seconds = _MIN_PROGRESS_TIMEOUT_SECONDS + model_size_bytes / _LOAD_BYTES_PER_SECOND
        self._max_growth_bytes = 2 * max(block.size_bytes for block in job.layout.blocks)
        """New versions add no more to a report's missing bytes. A larger rise is a discarded file."""
        block_seconds = record.timing.block_seconds
        self.period_seconds = median(block_seconds.values()) if block_seconds else None
        """Changes only with a deadline, because clients learn the timeouts from an announcement."""
        sizes = [len(cohort.client_ids) for cohort in record.cohorts] or [compute_first_cohort_size(job)]
        self.cohort_size = max(*sizes, job.spec.clients_per_round)
        self.clients = ClientTable(has_budgets=job.guarantee is not None)
        self.refresh_count = 0
        self.withdrawn_ids: set[str] = set()
        self.surplus_ids: set[str] = set()
        """Members that were released for another job. Only a lack of min_updates invites them again."""
        self.min_task_end: float | None = None
        """An earlier end leaves a new client no useful round. None until the period is known."""
        self.invite_before = -math.inf
        """A client that is invited later is not ready for the same cohort as one that is invited now."""
        self._spare_count = 0
        """The clients that checked in just before `invite_before` in this round, and were not needed."""
        self._deferred_count = 0
        """So many replacements can wait for such clients, to judge by the previous round."""
        self._missing_count = 0.0
        """The largest lack of capacity since the latest version, or half of the previous one."""
        self.budget = CatchUpBudget(job)
        self.supply = BudgetSupply(job, fleet)
        self._sample_count = 0
        """Further invitations that only measure the supply."""
        self.is_budget_limited = False
        """The budgets cannot pay for the planned cohort, so clients with more budget replace members."""
        self._replaceable_counts: list[int] = []
        """Then the members' affordable rounds, descending. Each invitation removes the last one."""
        self.latest_version = 0
        self._grown_at = now
        """When more clients were ready than ever before."""
        self._short_at = now
        """When fewer than min_updates were last ready."""

    @property
    def ready_count(self) -> int:
        """Like the other counts: at the last refresh, without the invitations that have ended since."""
        return self.clients.count_clients(ClientState.READY)

    @property
    def catching_up_count(self) -> int:
        return self.clients.count_clients(ClientState.CATCHING_UP)

    @property
    def stalled_count(self) -> int:
        return self.clients.count_clients(ClientState.STALLED)

    @property
    def absent_count(self) -> int:
        return self.clients.count_clients(ClientState.ABSENT)

    @property
    def present_count(self) -> int:
        return len(self.clients) - self.absent_count

    @property
    def has_vacancies(self) -> bool:
        return sum(self._capacities.values()) < self.cohort_size or self._sample_count > 0

    @property
    def round_seconds(self) -> float:
        return self.period_seconds or UNMEASURED_SECONDS

    @property
    def stall_timeout_seconds(self) -> float:
        return compute_stall_timeout(self.period_seconds) if self.period_seconds else UNMEASURED_SECONDS

    @property
    def report_interval_seconds(self) -> float:
        seconds = max(_REPORT_INTERVAL_SHARE * self.round_seconds, self.cohort_size / _MAX_REPORTS_PER_SECOND)
        return min(max(seconds, _MIN_REPORT_INTERVAL_SECONDS), MAX_WAIT_SECONDS)

    @property
    def idle_check_ins_per_second(self) -> float | None:
        count = _IDLE_CHECK_IN_SHARE * self.cohort_size + _CHECK_INS_PER_MISSING_CLIENT * self._missing_count
        count /= max(self.supply.able_share, _MIN_ABLE_SHARE)
        return self.period_seconds and count / self.period_seconds

    @property
    def lacks_privacy_budget(self) -> bool:
        """Whether some clients cannot pay for the oldest open round, and too few of the invited ones can."""
        if not self._exhausted.values:
            return False
        rows = self.clients.list_rows()
        is_paying = self._can_pay_rows(rows) & ~self.clients.is_credential_refused[rows]
        return int(np.count_nonzero(is_paying)) < self._job.min_updates

    def has_client(self, client_id: str) -> bool:
        return client_id in self.clients

    def select_invited_ids(self, client_ids: Set[str]) -> list[str]:
        return self.clients.list_ids(self.clients.find_rows(client_ids)) if self.clients else []

    def list_held_clients(self) -> list[HeldClient]:
        """Return the present clients: the members before the others, and then by their contributions."""
        clients, first_round = self.clients, self.latest_version + 1
        rounds = range(first_round, min(first_round + self._job.open_round_count, self._job.spec.rounds) + 1)
        rows = clients.list_rows(*_HELD_STATUSES)
        rows = rows[
            np.lexsort(
                (clients.state[rows], clients.contributed_rounds[rows], clients.member_bits[rows] == 0)
            )
        ]
        is_proven = (clients.state[rows] == ClientState.READY) & clients.has_delivered[rows]
        is_proven &= (clients.capacity[rows] > 0) & clients.can_afford(rows, rounds)
        statuses = np.array([_HELD_STATUSES.get(state) for state in ClientState], object)[clients.state[rows]]
        statuses[is_proven] = ClientStatus.PROVEN
        return list(map(HeldClient, clients.client_id[rows], clients.report[rows], statuses))

    def find_load_progress_time(self, invited_before: float) -> float:
        """Return when a first load last began, advanced or ended, among the clients invited before then."""
        clients, rows = self.clients, self.clients.list_rows()
        times = np.maximum(clients.invited_at[rows], clients.load_progress_at[rows])
        return float(times.max(where=clients.invited_at[rows] < invited_before, initial=-math.inf))

    def list_unassigned_ids(self) -> Set[str]:
        rows = self.clients.list_rows()
        return create_id_set(self.clients.list_ids(rows[self.clients.member_bits[rows] == 0]))

    def describe_readiness(self) -> str:
        parts = [
            f"{format_count(self.ready_count, 'invited client is', 'invited clients are')} ready, "
            f"{format_count(self.catching_up_count, 'is', 'are')} loading the "
            f"model, {format_count(self.stalled_count, 'makes', 'make')} no progress "
            f"and {format_count(self.absent_count, 'is', 'are')} absent"
        ]
        if exhausted_count := self._exhausted.estimate_count():
            clients = format_count(exhausted_count, "client has", "clients have")
            parts.append(f"{clients} too little privacy budget left")
        refused_clients = self._fleet.get_failed_clients(self._job.job_id, "credential_refused")
        if refused_count := refused_clients.estimate_count():
            parts.append(f"the key holders refuse the credentials of {format_count(refused_count, 'client')}")
        if self.budget.saturation:
            parts.append("busy aggregators limit the catch-up traffic")
        return "; ".join(parts)

    def describe_budget_shortage(self) -> str | None:
        """Return why round 1 does not open although min_updates clients are ready."""
        if self._member_ids or self._job.spec.fleet_size or self.ready_count < self._job.min_updates:
            return None
        loading_ids = self.clients.list_ids(self.clients.list_rows(ClientState.CATCHING_UP))
        return self.supply.describe_shortage(sum(map(self.supply.is_unmeasured, loading_ids)))

    def record_reports(
        self, reports: Sequence[ClientReport], now: float, *, is_replacement: bool = False
    ) -> list[str]:
        """Return the invited clients among those whose aggregator did not know of an invitation.

        A replacement is invited without a vacancy, because another job needs one of the invited clients.
        """
        timeout_seconds = self.report_interval_seconds + self.stall_timeout_seconds / 2
        clients, invited_ids = self.clients, []
        for report in reports:
            client_id, check_in = report.client_id, report.check_in
            # A report can be older than the revocation of its token.
            if self._fleet.is_revoked(client_id, report.token_id):
                continue
            row = clients.get_row(client_id)
            self._fleet.record_report(
                report,
                self._job.job_id,
                self.latest_version,
                now,
                self._job.guarantee,
                self._job.spec.periods,
            )
            self._exhausted.record_client(client_id, not self._can_pay(check_in))
            if not check_in.is_available or check_in.task_end_seconds == 0:
                if (
                    row is not None
                    and not clients.has_delivered[row]
                    and now < clients.task_end[row] - timeout_seconds
                ):
                    # Otherwise one client could spend the whole catch-up budget by withdrawing and returning.
                    self._excluded_until[client_id] = self.latest_version + _EXCLUSION_ROUNDS
                    if client_id not in self._reinstated_until:
                        self._interrupted_ids.add(client_id)
                self.withdraw_client(client_id)
                continue
            self.withdrawn_ids.discard(client_id)
            if row is None and (report.is_inherited or self._try_invite_client(report, now, is_replacement)):
                row, failure_count = (
                    clients.add_client(client_id, check_in, now),
                    self._count_failures(report),
                )
                clients.failure_count[row] = failure_count
                self._invitation_counts[client_id] += 1
                self._supply_counts[failure_count] += 1
                self._capacities[failure_count] += 1
            reported_at = now - report.age_seconds
            if row is not None:
                clients.token_id[row] = report.token_id
                clients.record_report(row, check_in, reported_at, timeout_seconds, self._max_growth_bytes)
            elif (former_row := clients.find_row(client_id)) is not None:
                clients.present_until[former_row] = reported_at + timeout_seconds
            if (report.is_inherited or not report.is_invited) and (
                row is not None or client_id in self._member_ids
            ):
                invited_ids.append(client_id)
        return invited_ids

    def is_full(self, check_in: CheckIn, now: float) -> bool:
        """Return True only if record_reports would turn down this uninvited client and count it nowhere.

        Every job is offered every idle client, so this is the cheap answer for most of a round.
        """
        return (
            now < self.invite_before - _INVITATION_PERIODS * self.round_seconds
            and self._capacities[0] + self._deferred_count >= count_required_clients(self.cohort_size) - 0.5
            and self._supply_counts[0] >= self.cohort_size
            and self._paying_count >= self._job.min_updates
            and not (self._sample_count > 0 or self._replaceable_counts)
            and self.budget.find_cost(check_in, self.latest_version, is_early=True) is None
        )

    def withdraw_client(self, client_id: str) -> None:
        """End the invitation without a failure. The client will not deliver its open rounds."""
        self.clients.remove_client(client_id)
        if (row := self.clients.find_row(client_id)) is not None:
            self.clients.is_leaving[row] = False
        if client_id in self._member_ids:
            self.withdrawn_ids.add(client_id)

    def apply_revocations(self) -> bool:
        """Treat the revoked clients as withdrawn. A large job needs several calls for all its clients.

        Return True if this call has checked the last of them against changed revocations.
        """
        fleet, unchecked_ids = self._fleet, self._unchecked_ids
        if self._revocation_change_count != fleet.revocation_change_count:
            self._revocation_change_count = fleet.revocation_change_count
            # Those that are still due keep their turn, however often the revocations change.
            unchecked_ids.update(
                dict.fromkeys(itertools.chain(self.clients, self._member_ids, self._exhausted.values))
            )
        elif not unchecked_ids:
            return False
        for client_id in list(itertools.islice(unchecked_ids, _REVOCATION_CHECKS_PER_CALL)):
            del unchecked_ids[client_id]
            row = self.clients.get_row(client_id)
            token_id = "" if row is None else self.clients.token_id[row]
            _, *client_keys = list_token_keys(client_id, token_id)
            if any(key in fleet.revocations for key in client_keys):
                self.withdraw_client(client_id)
                self._exhausted.values.pop(client_id, None)
            # A member whose token is revoked stays invited, since it may be about to get another.
            elif (
                row is not None
                and client_id not in self._member_ids
                and fleet.is_revoked(client_id, token_id)
            ):
                self.clients.remove_client(client_id)
        return not unchecked_ids

    def classify_clients(self, patch_size_bytes: float, now: float) -> Integers:
        """Return the present ClientState of each of `clients.list_rows()`."""
        clients, rows = self.clients, self.clients.list_rows()
        stalled_before = now - max(_PROGRESS_ROUNDS * (self.period_seconds or 0.0), self._load_seconds)
        is_ready = clients.is_ready(rows, self.latest_version, patch_size_bytes, now)
        is_stalled = clients.progress_at[rows] + clients.suspension_seconds[rows] < stalled_before
        states = np.where(is_ready, ClientState.READY, ClientState.CATCHING_UP)
        states[is_stalled & (clients.was_assigned[rows] | ~is_ready)] = ClientState.STALLED
        states[now > clients.get_expected_times(rows)] = ClientState.ABSENT
        return states

    def refresh_readiness(self, patch_size_bytes: float, stalled_ids: Sequence[str], now: float) -> None:
        """`stalled_ids` hold up a round, whatever progress they report."""
        clients, self.refresh_count = self.clients, self.refresh_count + 1
        if clients.row_count > _MAX_ROW_FACTOR * max(len(clients), self.cohort_size):
            clients.discard_former_rows()
        clients.progress_at[clients.find_rows(stalled_ids)] = -math.inf
        rows = clients.list_rows()
        absence_ends = clients.get_expected_times(rows) + _ABSENCE_ROUNDS * self.round_seconds
        for client_id in clients.list_ids(rows[now > np.minimum(clients.task_end[rows], absence_ends)]):
            self.withdraw_client(client_id)
        if self.min_task_end is None:
            # Round 1 takes the longest of several tasks, because nobody knows how long it will be.
            clients.capacity[clients.task_end < math.inf] = 1 / _MAX_INVITATION_FACTOR
        clients.set_states(self.classify_clients(patch_size_bytes, now))
        ready_rows = clients.list_rows(ClientState.READY)
        rows = ready_rows[clients.member_bits[ready_rows] == 0]
        clients.progress_at[rows] = clients.idle_at[rows] = now
        if self.stalled_count:
            self._record_stalls(patch_size_bytes, now)
        self.supply.refresh_estimates(now)
        is_blocked = self.describe_budget_shortage() is not None
        self._sample_count = self.cohort_size - self.catching_up_count if is_blocked else 0
        # Overloaded servers make clients look absent, and replacing them without limit would add to the load.
        unreplaced_count = max(self.absent_count - count_required_clients(self.cohort_size), 0)
        loading_rows = clients.list_rows(ClientState.CATCHING_UP)
        if stalled_ids or self.ready_count < self._job.min_updates:
            loading_rows = self._exclude_overdue_clients(loading_rows, now)
        # A client that has paid only for a later round stays invited, and must keep no other out.
        paying_rows = ready_rows[self._can_pay_rows(ready_rows)]
        self._paying_count, rows = len(paying_rows), np.append(paying_rows, loading_rows)
        self._supply_counts = Counter(dict(enumerate(np.bincount(clients.failure_count[rows]).tolist())))
        capacities = np.bincount(clients.failure_count[rows], clients.capacity[rows])
        self._capacities = defaultdict(float, enumerate(capacities.tolist()))
        self._supply_counts[0] += unreplaced_count
        self._capacities[0] += unreplaced_count
        missing_count = count_required_clients(self.cohort_size) - sum(self._capacities.values())
        self._missing_count = max(self._missing_count, missing_count if self._member_ids else 0.0)
        if self.ready_count > self._peak_ready_count:
            self._peak_ready_count, self._grown_at = self.ready_count, now
        if self.ready_count < self._job.min_updates:
            self._short_at = now

    def choose_first_cohort(self, now: float) -> tuple[str, ...]:
        """Return no client while more are likely to become ready, or the budgets cannot finish the job."""
        if self.describe_budget_shortage():
            return ()
        clients, is_short = self.clients, self.ready_count < self._job.spec.clients_per_round
        if self.ready_count < self._job.min_updates:
            return ()
        # Every ready client reports within one interval. Spare clients are worth only a short wait.
        settled_at = self._grown_at + self.report_interval_seconds * (1.0 if is_short else 0.3)
        if is_short and self.catching_up_count:
            # Those that still load get as long again as the ready ones took, whatever they report.
            load_seconds = max(clients.compute_median_load_seconds(), self._load_seconds)
            settled_at = max(settled_at, self._short_at + load_seconds)
        rows = clients.list_rows(ClientState.READY)
        if clients.capacity[rows].sum() < self.cohort_size and now < settled_at:
            return ()
        rows = rows[np.argsort(-clients.task_end[rows], kind="stable")]
        return tuple(clients.list_ids(rows[: self.cohort_size]))

    def apply_record(self, job: JobRecord, released_ids: Sequence[str], has_new_round: bool) -> None:
        """Release `released_ids`, and if others suffice the stalled clients that have delivered no round."""
        clients, version = self.clients, job.latest_version
        self.latest_version = version
        clients.record_cohorts({cohort.round: cohort.client_ids for cohort in job.cohorts})
        self._member_ids = create_id_set(itertools.chain(*clients.member_ids.values()))
        self.withdrawn_ids &= self._member_ids
        self.surplus_ids &= self._member_ids
        self.supply.record_cohorts(clients.member_ids)
        if has_new_round:
            self._exhausted = ClientCounter()
            self._invitation_counts.clear()
            self._missing_count /= 2
            self._deferred_count, self._spare_count = min(self._spare_count, self.cohort_size // 5), 0
            # A client that is invited now would be ready too late for the last cohort.
            rows, number = clients.list_rows(), job.cohorts[-1].round
            rows = rows[clients.is_member(rows, number) & (number < job.spec.rounds)]
            self.budget.add_round(clients.contributed_rounds[rows], version)
        self._excluded_until = {key: end for key, end in self._excluded_until.items() if end > version}
        self._reinstated_until = {key: end for key, end in self._reinstated_until.items() if end > version}
        self._interrupted_ids = {
            key for key in self._interrupted_ids if key in self._excluded_until or key in clients
        }
        rows = clients.list_rows(ClientState.STALLED)
        stalled_ids = clients.list_ids(rows[clients.delivered_bits[rows] == 0])
        if self.ready_count >= self.cohort_size:
            released_ids = (*released_ids, *stalled_ids)
        self._excluded_until |= dict.fromkeys(
            set(stalled_ids).intersection(released_ids), version + _EXCLUSION_ROUNDS
        )
        rows = clients.find_rows(released_ids)
        clients.is_leaving[rows[clients.state[rows] == ClientState.READY]] = True
        clients.is_leaving &= clients.member_bits != 0
        for client_id in released_ids:
            clients.remove_client(client_id)

    def limit_cohort_size(self, cohort_size: int, is_budget_limited: bool) -> None:
        self.cohort_size, self.is_budget_limited, self._replaceable_counts = (
            cohort_size,
            is_budget_limited,
            [],
        )
        if is_budget_limited:
            clients, rows = self.clients, self.clients.list_rows()
            counts = self.supply.list_affordable_counts(clients, rows[clients.member_bits[rows] != 0])
            self._replaceable_counts = np.sort(counts)[::-1].tolist()
            self._reinstate_interrupted_clients()

    def _record_stalls(self, patch_size_bytes: float, now: float) -> None:
        clients, rows = self.clients, self.clients.list_rows(ClientState.STALLED)
        for row in rows[np.isnan(clients.load_seconds[rows]) & ~clients.was_assigned[rows]]:
            self._fleet.record_load_failure(
                clients.client_id[row], clients.token_id[row], self._job.job_id, now
            )
        if self.ready_count < self._job.min_updates:
            # Only the oldest round is extended, so a client outside it gets another attempt, after others.
            rows = rows[clients.was_assigned[rows] & ~clients.is_member(rows, self.latest_version + 1)]
            rows = rows[clients.is_ready(rows, self.latest_version, patch_size_bytes, now)]
            clients.progress_at[rows] = now
            clients.failure_count[rows] += 1

    def _reinstate_interrupted_clients(self) -> None:
        """Reset their failures, once per _EXCLUSION_ROUNDS: the last rounds need their budgets."""
        for client_id in self._interrupted_ids:
            self._excluded_until.pop(client_id, None)
            if client_id in self.clients:
                self.clients.failure_count[self.clients[client_id]] = 0
        self._reinstated_until |= dict.fromkeys(
            self._interrupted_ids, self.latest_version + _EXCLUSION_ROUNDS
        )
        self._interrupted_ids.clear()

    def _exclude_overdue_clients(self, rows: Rows, now: float) -> Rows:
        """Clients that load for ever must not keep out others, whatever they report.

        Only a few are excluded per load time, because all may be slow, and more would share their bandwidth.
        """
        load_seconds = self._load_seconds * (1 if self.ready_count else _UNPROVEN_LOAD_FACTOR)
        # Rows are in the order of the invitations.
        ages = now - self.clients.invited_at[rows]
        if not (ages := ages[ages > load_seconds]).size:
            return rows
        excluded_count = math.ceil(math.sqrt(self.cohort_size) / 2 * np.median(ages) / load_seconds)
        return rows[min(excluded_count, len(ages)) :]

    def _can_pay_rows(self, rows: Rows) -> Flags:
        return self.clients.can_afford(rows, [min(self.latest_version + 1, self._job.spec.rounds)])

    def _can_pay(self, check_in: CheckIn) -> bool:
        """Return whether the client can afford the oldest open round."""
        return can_afford(self._job, check_in, [min(self.latest_version + 1, self._job.spec.rounds)])

    def _count_failures(self, report: ClientReport) -> int:
        """Of an uninvited client: its invitations since the latest version, or an exclusion or a refusal."""
        has_failed = report.client_id in self._excluded_until or report.check_in.is_credential_refused
        return max(self._invitation_counts[report.client_id], has_failed)

    def _try_invite_client(self, report: ClientReport, now: float, is_replacement: bool) -> bool:
        # A round that lacks clients takes even one whose budget ends with it.
        is_short = self._paying_count < self._job.min_updates
        round_count = 1 if is_short else self._job.open_round_count + 1
        last_round = min(self.latest_version + round_count, self._job.spec.rounds)
        if not can_afford(self._job, report.check_in, range(self.latest_version + 1, last_round + 1)):
            return False
        if report.client_id in self.surplus_ids and report.is_invited and not is_short:
            return False
        if is_replacement:
            return report.client_id not in self._excluded_until
        # Clients that have failed more often keep no other out, however quickly they ask again.
        failure_count = self._count_failures(report)
        required_count = count_required_clients(self.cohort_size)
        client_count, capacity = (
            sum(count for key, count in counts.items() if key <= failure_count)
            for counts in (self._supply_counts, self._capacities)
        )
        if get_task_end(report.check_in, now - report.age_seconds) < (self.min_task_end or now):
            return client_count < self.cohort_size
        is_early = now < self.invite_before - _INVITATION_PERIODS * self.round_seconds
        if is_early and not (is_short or report.is_invited):
            capacity += self._deferred_count
        if capacity < required_count - 0.5 and client_count < _MAX_INVITATION_FACTOR * required_count:
            return True
        if report.is_invited or report.client_id in self._excluded_until:
            return False
        # The clients that were invited first may have less budget than the others.
        if self._sample_count > 0 and self.supply.is_unmeasured(report.client_id):
            self._sample_count -= 1
            return True
        if counts := self._replaceable_counts:
            lead_rounds = compute_budget_lead(self._job, self.latest_version + self._job.open_round_count + 1)
            if (
                self.supply.get_affordable_count(report.client_id, report.check_in)
                >= counts[-1] + lead_rounds
            ):
                counts.pop()
                return True
        is_invited = self.budget.try_spend(report.check_in, self.latest_version, is_early)
        self._spare_count += not (is_invited or is_early)
        return is_invited
