"""The table of invited clients, its timeouts, and the decision on each uninvited one. No I/O."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence, Set
from statistics import median

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregation.fleet.hash_sample import ClientCounter
from fedlap.coordinator.allocation.job_share import HeldClient
from fedlap.coordinator.allocation.rules import ClientStatus
from fedlap.coordinator.scheduling.budget_supply import BudgetSupply
from fedlap.coordinator.scheduling.client_registry import ClientReadiness, InvitedClient, get_task_end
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


class Invitations:
    def __init__(self, job: JobDescriptor, record: JobRecord, now: float, fleet: FleetSample) -> None:
        self._job = job
        self._fleet = fleet
        self._revocation_change_count = 0
        self._member_ids: set[str] = set()
        self._oldest_member_ids: set[str] = set()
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
        self.clients: dict[str, InvitedClient] = {}
        self.withdrawn_ids: set[str] = set()
        self.surplus_ids: set[str] = set()
        """Members that were released for another job. Only a lack of min_updates invites them again."""
        self.leaving: dict[str, InvitedClient] = {}
        """Members that were released while they were ready. They stay for their open round."""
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
        self._readiness = ClientReadiness()
        self._has_removed_clients = False
        self.latest_version = 0
        self._grown_at = now
        """When more clients were ready than ever before."""
        self._short_at = now
        """When fewer than min_updates were last ready."""

    @property
    def readiness(self) -> ClientReadiness:
        """That of the last refresh, without the clients whose invitations have ended since."""
        if self._has_removed_clients:
            self._readiness.retain_clients(self.clients)
            self._has_removed_clients = False
        return self._readiness

    @property
    def round_seconds(self) -> float:
        return self.period_seconds or UNMEASURED_SECONDS

    @property
    def stall_timeout_seconds(self) -> float:
        return compute_stall_timeout(self.period_seconds) if self.period_seconds else UNMEASURED_SECONDS

    @property
    def present_count(self) -> int:
        return len(self.clients) - len(self.readiness.absent)

    @property
    def stalled_count(self) -> int:
        return len(self.readiness.stalled)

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
        reports = (client.report for client in self.clients.values())
        paying_reports = (item for item in reports if self._can_pay(item) and not item.is_credential_refused)
        return bool(self._exhausted.values) and len(list(paying_reports)) < self._job.min_updates

    def has_client(self, client_id: str) -> bool:
        return client_id in self.clients

    def list_held_clients(self) -> list[HeldClient]:
        """Return the present clients: the members before the others, and then by their contributions."""
        readiness, first_round = self.readiness, self.latest_version + 1
        rounds = range(first_round, min(first_round + self._job.open_round_count, self._job.spec.rounds) + 1)

        def classify_ready_client(client: InvitedClient) -> ClientStatus:
            is_proven = client.has_delivered and client.capacity > 0
            is_proven = is_proven and can_afford(self._job, client.report, rounds)
            return ClientStatus.PROVEN if is_proven else ClientStatus.READY

        entries = [
            *((client, classify_ready_client(client)) for client in readiness.ready),
            *((client, ClientStatus.LOADING) for client in readiness.catching_up),
            *((client, ClientStatus.STALLED) for client in readiness.stalled),
        ]
        entries.sort(
            key=lambda item: (item[0].client_id not in self._member_ids, item[0].report.contributed_rounds)
        )
        return [HeldClient(client.client_id, client.report, status) for client, status in entries]

    def find_load_progress_time(self, invited_before: float) -> float:
        """Return when a first load last began, advanced or ended, among the clients invited before then."""
        clients = (client for client in self.clients.values() if client.invited_at < invited_before)
        return max((max(item.invited_at, item.load_progress_at) for item in clients), default=-math.inf)

    def list_refused_ids(self) -> set[str]:
        """Return the invited clients whose credential the key holders refuse."""
        return {key for key, client in self.clients.items() if client.report.is_credential_refused}

    def list_unassigned_ids(self) -> tuple[str, ...]:
        return tuple(self.clients.keys() - self._member_ids)

    def describe_readiness(self) -> str:
        readiness = self.readiness
        parts = [
            f"{format_count(len(readiness.ready), 'invited client is', 'invited clients are')} ready, "
            f"{format_count(len(readiness.catching_up), 'is', 'are')} loading the "
            f"model, {format_count(len(readiness.stalled), 'makes', 'make')} no progress "
            f"and {format_count(len(readiness.absent), 'is', 'are')} absent"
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
        if self._member_ids or len(self.readiness.ready) < self._job.min_updates:
            return None
        loading_ids = {client.client_id for client in self.readiness.catching_up}
        return self.supply.describe_shortage(sum(map(self.supply.is_unmeasured, loading_ids)))

    def record_reports(
        self, reports: Sequence[ClientReport], now: float, *, is_replacement: bool = False
    ) -> list[str]:
        """Return the invited clients among those whose aggregator did not know of an invitation.

        A replacement is invited without a vacancy, because another job needs one of the invited clients.
        """
        timeout_seconds = self.report_interval_seconds + self.stall_timeout_seconds / 2
        invited_ids = []
        for report in reports:
            client_id, check_in = report.client_id, report.check_in
            # A report can be older than the revocation of its token.
            if self._fleet.is_revoked(client_id, report.token_id):
                continue
            client = self.clients.get(client_id)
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
                    client is not None
                    and not client.has_delivered
                    and now < client.task_end - timeout_seconds
                ):
                    # Otherwise one client could spend the whole catch-up budget by withdrawing and returning.
                    self._excluded_until[client_id] = self.latest_version + _EXCLUSION_ROUNDS
                    if client_id not in self._reinstated_until:
                        self._interrupted_ids.add(client_id)
                self.withdraw_client(client_id)
                continue
            self.withdrawn_ids.discard(client_id)
            if client is None and (
                report.is_inherited or self._try_invite_client(report, now, is_replacement)
            ):
                client = self.clients[client_id] = InvitedClient(client_id, check_in, now, now, now, now)
                client.was_assigned = client_id in self._member_ids
                client.failure_count = self._count_failures(report)
                self._invitation_counts[client_id] += 1
                self._supply_counts[client.failure_count] += 1
                self._capacities[client.failure_count] += 1
            if leaving := self.leaving.get(client_id):
                leaving.present_until = now - report.age_seconds + timeout_seconds
            if client is not None:
                client.token_id = report.token_id
                client.restart_download(check_in, self._max_growth_bytes)
                client.record_report(check_in, now - report.age_seconds, timeout_seconds)
            if (report.is_inherited or not report.is_invited) and (client or client_id in self._member_ids):
                invited_ids.append(client_id)
        return invited_ids

    def withdraw_client(self, client_id: str) -> None:
        """End the invitation without a failure. The client will not deliver its open rounds."""
        self._remove_client(client_id)
        self.leaving.pop(client_id, None)
        self.withdrawn_ids |= {client_id} & self._member_ids

    def apply_revocations(self) -> bool:
        """Treat the revoked clients as withdrawn. Return whether the fleet's revocations have changed."""
        fleet = self._fleet
        if self._revocation_change_count == fleet.revocation_change_count:
            return False
        self._revocation_change_count = fleet.revocation_change_count
        for client_id in {*self.clients, *self._member_ids, *self._exhausted.values}:
            client = self.clients.get(client_id)
            _, *client_keys = list_token_keys(client_id, client.token_id if client else "")
            if any(key in fleet.revocations for key in client_keys):
                self.withdraw_client(client_id)
                self._exhausted.values.pop(client_id, None)
            # A member whose token is revoked stays invited, since it may be about to get another.
            elif (
                client and client_id not in self._member_ids and fleet.is_revoked(client_id, client.token_id)
            ):
                self._remove_client(client_id)
        return True

    def classify_clients(self, patch_size_bytes: float, now: float) -> ClientReadiness:
        readiness = ClientReadiness()
        stalled_before = now - max(_PROGRESS_ROUNDS * (self.period_seconds or 0.0), self._load_seconds)
        for client in self.clients.values():
            is_ready = client.is_ready(self.latest_version, patch_size_bytes, now)
            is_stalled = client.progress_at + client.suspension_seconds < stalled_before
            if now > client.expected_until:
                readiness.absent.append(client)
            elif is_stalled and (client.was_assigned or not is_ready):
                readiness.stalled.append(client)
            else:
                (readiness.ready if is_ready else readiness.catching_up).append(client)
        return readiness

    def refresh_readiness(
        self, patch_size_bytes: float, delivered_ids: Set[str], stalled_ids: Sequence[str], now: float
    ) -> None:
        """`stalled_ids` hold up a round, whatever progress they report."""
        for client_id in delivered_ids & self.clients.keys():
            self.clients[client_id].progress_at = now
        for client_id in self.clients.keys() & stalled_ids:
            self.clients[client_id].progress_at = -math.inf
        for client in list(self.clients.values()):
            if now > min(client.task_end, client.expected_until + _ABSENCE_ROUNDS * self.round_seconds):
                self.withdraw_client(client.client_id)
            elif self.min_task_end is None and client.task_end < math.inf:
                # Round 1 takes the longest of several tasks, because nobody knows how long it will be.
                client.capacity = 1 / _MAX_INVITATION_FACTOR
        self._readiness = readiness = self.classify_clients(patch_size_bytes, now)
        for client in readiness.ready:
            if client.client_id not in self._member_ids:
                client.progress_at = client.idle_at = now
        for client in readiness.stalled:
            if client.load_seconds is None and not client.was_assigned:
                self._fleet.record_load_failure(client.client_id, client.token_id, self._job.job_id, now)
            # Only the oldest round is extended, so a client outside it gets another attempt, after others.
            is_former_member = client.was_assigned and client.client_id not in self._oldest_member_ids
            is_short = len(readiness.ready) < self._job.min_updates
            if is_short and is_former_member and client.is_ready(self.latest_version, patch_size_bytes, now):
                client.progress_at, client.failure_count = now, client.failure_count + 1
        self.supply.read_sample()
        is_blocked = self.describe_budget_shortage() is not None
        self._sample_count = self.cohort_size - len(readiness.catching_up) if is_blocked else 0
        # Overloaded servers make clients look absent, and replacing them without limit would add to the load.
        unreplaced_count = max(len(readiness.absent) - count_required_clients(self.cohort_size), 0)
        loading = readiness.catching_up
        if stalled_ids or len(readiness.ready) < self._job.min_updates:
            loading = self._exclude_overdue_clients(loading, now)
        # A client that has paid only for a later round stays invited, and must keep no other out.
        paying = [client for client in readiness.ready if self._can_pay(client.report)]
        self._paying_count = len(paying)
        self._supply_counts = Counter(client.failure_count for client in (*paying, *loading))
        self._supply_counts[0] += unreplaced_count
        self._capacities = defaultdict(float, {0: unreplaced_count})
        for client in (*paying, *loading):
            self._capacities[client.failure_count] += client.capacity
        missing_count = count_required_clients(self.cohort_size) - sum(self._capacities.values())
        self._missing_count = max(self._missing_count, missing_count if self._member_ids else 0.0)
        if len(readiness.ready) > self._peak_ready_count:
            self._peak_ready_count, self._grown_at = len(readiness.ready), now
        if len(readiness.ready) < self._job.min_updates:
            self._short_at = now

    def choose_first_cohort(self, now: float) -> tuple[str, ...]:
        """Return no client while more are likely to become ready, or the budgets cannot finish the job."""
        if self.describe_budget_shortage():
            return ()
        ready = self.readiness.ready
        is_short = len(ready) < self._job.spec.clients_per_round
        # Every ready client reports within one interval. Spare clients are worth only a short wait.
        settled_at = self._grown_at + self.report_interval_seconds * (1.0 if is_short else 0.3)
        if is_short and self.readiness.catching_up:
            # Those that still load get as long again as the ready ones took, whatever they report.
            load_seconds = median([client.load_seconds or 0.0 for client in ready] or [0.0])
            settled_at = max(settled_at, self._short_at + max(load_seconds, self._load_seconds))
        is_complete = sum(client.capacity for client in ready) >= self.cohort_size
        if len(ready) < self._job.min_updates or not (is_complete or now >= settled_at):
            return ()
        ready = sorted(ready, key=lambda client: -client.task_end)
        return tuple(client.client_id for client in ready[: self.cohort_size])

    def apply_record(
        self, job: JobRecord, released_ids: Sequence[str], has_new_round: bool, delivered_ids: Set[str]
    ) -> None:
        """Release `released_ids`, and if others suffice the stalled clients outside `delivered_ids`."""
        self.latest_version = version = job.latest_version
        self._member_ids = {client_id for cohort in job.cohorts for client_id in cohort.client_ids}
        self._oldest_member_ids = {client_id for cohort in job.cohorts[:1] for client_id in cohort.client_ids}
        self.withdrawn_ids &= self._member_ids
        self.surplus_ids &= self._member_ids
        self.supply.record_cohorts(job.cohorts)
        for client_id in self._member_ids & self.clients.keys():
            self.clients[client_id].was_assigned = True
        if has_new_round:
            self._exhausted = ClientCounter()
            self._invitation_counts.clear()
            self._missing_count /= 2
            self._deferred_count, self._spare_count = min(self._spare_count, self.cohort_size // 5), 0
            members = [self.clients[key] for key in job.cohorts[-1].client_ids if key in self.clients]
            # A client that is invited now would be ready too late for the last cohort.
            self.budget.add_round(members if job.cohorts[-1].round < job.spec.rounds else (), version)
        self._excluded_until = {key: end for key, end in self._excluded_until.items() if end > version}
        self._reinstated_until = {key: end for key, end in self._reinstated_until.items() if end > version}
        self._interrupted_ids &= self._excluded_until.keys() | self.clients.keys()
        stalled_ids = {client.client_id for client in self.readiness.stalled} - delivered_ids
        if len(self.readiness.ready) >= self.cohort_size:
            released_ids = (*released_ids, *stalled_ids)
        self._excluded_until |= dict.fromkeys(
            stalled_ids.intersection(released_ids), version + _EXCLUSION_ROUNDS
        )
        ready = {client.client_id: client for client in self.readiness.ready}
        self.leaving |= {key: ready[key] for key in ready.keys() & released_ids}
        self.leaving = {key: client for key, client in self.leaving.items() if key in self._member_ids}
        for client_id in released_ids:
            self._remove_client(client_id)

    def limit_cohort_size(self, cohort_size: int, is_budget_limited: bool) -> None:
        self.cohort_size, self.is_budget_limited = cohort_size, is_budget_limited
        member_ids = self._member_ids & self.clients.keys() if is_budget_limited else ()
        counts = (self.supply.get_affordable_count(key, self.clients[key].report) for key in member_ids)
        self._replaceable_counts = sorted(counts, reverse=True)
        if is_budget_limited:
            self._reinstate_interrupted_clients()

    def _remove_client(self, client_id: str) -> None:
        self._has_removed_clients |= self.clients.pop(client_id, None) is not None

    def _reinstate_interrupted_clients(self) -> None:
        """Reset their failures, once per _EXCLUSION_ROUNDS: the last rounds need their budgets."""
        for client_id in self._interrupted_ids:
            self._excluded_until.pop(client_id, None)
            if client := self.clients.get(client_id):
                client.failure_count = 0
        self._reinstated_until |= dict.fromkeys(
            self._interrupted_ids, self.latest_version + _EXCLUSION_ROUNDS
        )
        self._interrupted_ids.clear()

    def _exclude_overdue_clients(self, loading: list[InvitedClient], now: float) -> list[InvitedClient]:
        """Clients that load for ever must not keep out others, whatever they report.

        Only a few are excluded per load time, because all may be slow, and more would share their bandwidth.
        """
        load_seconds = self._load_seconds * (1 if self.readiness.ready else _UNPROVEN_LOAD_FACTOR)
        ages = [age for client in loading if (age := now - client.invited_at) > load_seconds]
        excluded_count = math.ceil(math.sqrt(self.cohort_size) / 2 * median(ages or [0.0]) / load_seconds)
        return sorted(loading, key=lambda client: client.invited_at)[min(excluded_count, len(ages)) :]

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
        counts = self._replaceable_counts
        lead_rounds = compute_budget_lead(self._job, self.latest_version + self._job.open_round_count + 1)
        affordable_count = self.supply.get_affordable_count(report.client_id, report.check_in)
        if counts and affordable_count >= counts[-1] + lead_rounds:
            counts.pop()
            return True
        is_invited = self.budget.try_spend(report.check_in, self.latest_version, is_early)
        self._spare_count += not (is_invited or is_early)
        return is_invited
