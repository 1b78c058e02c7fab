"""The leader's soft state of one running job. Nothing here does I/O or reads a clock.

A CohortChange takes effect in `apply_record`, after its commit. Losing this state in a failover costs time,
never an update.
"""

import itertools
import math
from collections.abc import Callable, Sequence, Set
from dataclasses import replace
from typing import Literal, NamedTuple

import numpy as np

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.coordinator.allocation.job_share import JobDemand
from fedlap.coordinator.scheduling import round_machine as events
from fedlap.coordinator.scheduling.budget_reserve import BudgetReserve
from fedlap.coordinator.scheduling.client_table import ClientState, Floats, Rows, create_id_set
from fedlap.coordinator.scheduling.estimator import FleetEstimator
from fedlap.coordinator.scheduling.forecast import MIN_FIT, USEFUL_FIT, Forecast, RoundSpan
from fedlap.coordinator.scheduling.invitations import Invitations
from fedlap.coordinator.scheduling.planner import PeriodPlan, compute_min_cohort_size, plan_round
from fedlap.coordinator.scheduling.round_machine import Reason, RoundMachine
from fedlap.coordinator.scheduling.selection import replace_members, select_cohort
from fedlap.coordinator.scheduling.step_budget import choose_step_budget
from fedlap.coordinator.state.service_state import Cohort, JobRecord
from fedlap.protocol.job import JobDescriptor

BUDGET_REMEDY = (
    "budgets never refill, so start clients that have not trained yet, export the latest version, which "
    "keeps the stated epsilon, or continue the job with a higher privacy_epsilon and the real fleet_size "
    "(docs/runbook.md#clients-have-spent-their-budgets)"
)
_HISTORY_ROUNDS = 8
_REFRESHES_PER_ROUND = 8
# Only a refresh corrects an overestimated period.
_MAX_REFRESH_SECONDS = 5.0
# The margin of a closed round delays the next deadline by at most this many of the next round's periods.
_MAX_MARGIN_PERIODS = 2
# Bounds the leader's time in refreshes to about a tenth.
_REFRESH_SECONDS_PER_CLIENT = 1e-5
# A replacement is invited this multiple of the median catch-up before its round opens.
_CATCH_UP_FACTOR = 1.5
# An open round admits at least this share of a cohort at once, because each change wakes every client.
_MIN_ADMISSION_SHARE = 0.03
# A round waits this many periods for clients with budget to spare. Then it spends that of the last rounds.
_MAX_RESERVE_WAIT_PERIODS = 12


class CohortChange(NamedTuple):
    cohorts: tuple[Cohort, ...] = ()
    released_ids: tuple[str, ...] = ()


class Scheduler:
    def __init__(
        self, descriptor: JobDescriptor, job: JobRecord, now: float, fleet: FleetSample | None = None
    ) -> None:
        self.descriptor = descriptor
        self.invitations = Invitations(descriptor, job, now, fleet or FleetSample())
        self._clients = self.invitations.clients
        self.estimator = FleetEstimator(descriptor, job.timing.block_seconds, self._clients)
        self.open_rounds: list[RoundMachine] = []
        self.plan: PeriodPlan | None = None
        """The plan of the newest open round that has one."""
        self._next_plan: PeriodPlan | None = None
        """That of the round which the next commit opens."""
        self.step_budgets: dict[int, int] = {}
        """By open round."""
        self._step_budget = (
            job.history[-1].step_budget if job.history else None
        ) or descriptor.spec.local_steps
        """That of the newest round."""
        self._min_budget_share = 0.0
        self._cohort_limit = descriptor.max_cohort_size
        """Lower if the privacy budgets would otherwise end before the job."""
        self.outage: Reason | None = None
        self._interrupted_at = now if job.history else -math.inf
        """The end of the latest failover, pause or outage."""
        self._previous_end = -math.inf
        self._started_at = self._next_refresh_at = self._next_admission_at = now
        self._lacks_members = False
        """Fewer than min_updates members of the oldest open round have delivered or can deliver."""
        if job.latest_version >= max(job.resumed_version, 1) and descriptor.spec.overlap:
            last = job.history[-1]
            self._previous_end = min(last.committed_unix_seconds - last.commit_seconds, now)
        self.apply_record(job, now)

    @property
    def reason(self) -> Reason:
        invitations = self.invitations
        if self.open_rounds:
            code, message = self.open_rounds[0].reason
            # A round whose members have left or cannot pay gets no report of a pace, and so no deadline.
            is_blocked = code == "measuring" and (self._lacks_members or invitations.lacks_privacy_budget)
            if code == "training" and self._is_fleet_scarce():
                return Reason(
                    "small_cohort",
                    f"{message}; too few clients are available for clients_per_round = "
                    f"{self.descriptor.spec.clients_per_round}, so the job continues with smaller cohorts, "
                    f"and waits only below min_updates = {self.descriptor.min_updates}",
                )
            if code != "below_min_updates" and not is_blocked:
                return Reason(code, message)
            code, message = "below_min_updates", f"{message}; {invitations.describe_readiness()}"
        elif self.outage:
            return self.outage
        else:
            code = "waiting_for_clients"
            message = (
                f"{invitations.describe_readiness()}; round 1 expects {invitations.cohort_size} "
                f"and needs min_updates = {self.descriptor.min_updates}"
            )
            if shortage := invitations.describe_budget_shortage():
                message += f"; {shortage}"
        return Reason(code, f"{message}; {BUDGET_REMEDY}" if invitations.lacks_privacy_budget else message)

    def get_demand(self) -> JobDemand:
        invitations = self.invitations
        return JobDemand(
            latest_version=invitations.latest_version,
            cohort_size=invitations.cohort_size,
            present_count=invitations.present_count,
            stalled_count=invitations.stalled_count,
            period_seconds=invitations.period_seconds or 0.0,
            has_outage=self.outage is not None,
        )

    def decide_action(self, now: float) -> Literal["wait", "announce", "seal"] | CohortChange:
        """A seal ends with `apply_record`, or with a SealFailed event for the oldest open round."""
        if not self.open_rounds:
            change = self._plan_first_cohorts(now)
        elif (action := self.open_rounds[0].decide_action(now)) == "refill":
            change = self._plan_refill(now)
        elif action == "wait":
            change = self._plan_admission(now)
        else:
            return action
        return change if change.cohorts else "wait"

    def record_progress(
        self, open_round: RoundMachine, progress: events.ProgressReported, now: float
    ) -> Rows:
        """Return the rows of the invited clients that have newly delivered."""
        clients, (new_ids, lost_ids) = self._clients, open_round.record_progress(progress, now)
        if not (new_ids or lost_ids):
            return np.arange(0)
        delivered_ids = open_round.progress.delivered_ids
        rows = clients.record_deliveries(open_round.number, delivered_ids, new_ids, lost_ids)
        # The last deliveries close the round before refresh_plans can see them.
        if open_round is self.open_rounds[0]:
            clients.progress_at[rows], clients.failure_count[rows] = now, 0
        # The fastest delivery is the pace of a client that reports none.
        for row in (row for row in rows.tolist() if clients.report[row].pace is None):
            assigned_at = open_round.get_assignment_time(clients.client_id[row])
            # Otherwise the elapsed time spans an interruption of the job, or the client's absence.
            absent_until = clients.invited_at[row] - self.invitations.stall_timeout_seconds
            if assigned_at > max(self._interrupted_at, absent_until):
                clients.pace_round[row], clients.delay_seconds[row] = open_round.number, 0.0
                clients.pace_seconds[row] = max(min(now - assigned_at, clients.pace_seconds[row]), 1e-3)
        return rows

    def record_outage(self, outage: Reason | None, now: float) -> None:
        self.outage = outage
        if outage is not None:
            self._interrupted_at = now
        for open_round in self.open_rounds:
            open_round.handle_event(events.OutageReported(outage), now)

    def refresh_plans(self, now: float, *, is_forced: bool = False) -> bool:
        """Update the readiness and the deadlines, if that is due. Return whether a deadline changed."""
        if now < self._next_refresh_at and not is_forced:
            return False
        invitations = self.invitations
        interval_seconds = self.plan.period_seconds / _REFRESHES_PER_ROUND if self.plan else 0.0
        self._next_refresh_at = now + max(
            min(interval_seconds, _MAX_REFRESH_SECONDS),
            _REFRESH_SECONDS_PER_CLIENT * len(invitations.clients),
        )
        has_changed = self._update_deadlines(now)
        self._update_capacities(now)
        clients, rows = self._clients, self._clients.list_rows()
        # A client that holds up one round makes no progress by delivering the next.
        has_delivered = np.zeros(len(rows), bool)
        for item in reversed(self.open_rounds):
            has_delivered &= ~clients.is_member(rows, item.number)
            has_delivered |= clients.is_delivered(rows, item.number)
        clients.progress_at[rows[has_delivered]] = now
        stalled_ids = self.open_rounds[0].list_replaceable_ids(now) if self.open_rounds else []
        invitations.refresh_readiness(self.estimator.patch_size_bytes, stalled_ids, now)
        active_rows = np.append(
            clients.list_rows(ClientState.READY, ClientState.CATCHING_UP),
            np.flatnonzero(
                clients.is_leaving & (clients.state == ClientState.FORMER) & (now <= clients.present_until)
            ),
        )
        stalled_rows = clients.list_rows(ClientState.STALLED)
        classified = events.ClientsClassified(
            create_id_set(clients.list_ids(active_rows)),
            set(invitations.withdrawn_ids),
            set(clients.list_ids(stalled_rows)),
            invitations.round_seconds,
        )
        for open_round in self.open_rounds:
            open_round.handle_event(classified, now)
        # A new scheduler has no reports at first.
        if self.open_rounds and now > self._started_at + invitations.stall_timeout_seconds:
            oldest, rows = self.open_rounds[0], np.append(active_rows, stalled_rows)
            can_deliver = clients.is_member(rows, oldest.number) & ~clients.is_credential_refused[rows]
            pending_count = np.count_nonzero(can_deliver & ~clients.is_delivered(rows, oldest.number))
            member_count = len(oldest.progress.delivered_ids) + int(pending_count)
            self._lacks_members = member_count < self.descriptor.min_updates
        return has_changed

    def plan_next_cohort(self, now: float, choose_surplus: Callable[[], Set[str]] = set) -> CohortChange:
        """Return the cohort of the round that the commit of the oldest open round opens, if there is one.

        `choose_surplus` returns the clients that other jobs should get.
        """
        job, newest = self.descriptor, self.open_rounds[-1]
        if newest.number == job.spec.rounds:
            return CohortChange()
        # A new scheduler had no budget reports when it last computed the limit.
        self._update_cohort_limit()
        invitations, clients, rows = self.invitations, self._clients, self._clients.list_rows()
        states = invitations.classify_clients(self.estimator.patch_size_bytes, now)
        ready_rows = rows[states == ClientState.READY]
        ready_ids = clients.list_ids(ready_rows)
        fits = self._compute_fits(ready_rows, self._predict_next_span(now), self.open_rounds)
        previous_ids = _exclude_ids(newest.client_ids, invitations.withdrawn_ids)
        candidate_ids = [*ready_ids, *_exclude_ids(previous_ids, set(ready_ids))]
        allowed_ids = self._create_reserve(newest.number + 1).filter_ids(candidate_ids)
        barred_ids = (
            set(candidate_ids).difference(allowed_ids) if len(allowed_ids) < len(candidate_ids) else set()
        )
        is_allowed = ~np.isin(ready_rows, clients.find_rows(barred_ids))
        if surplus_ids := set(choose_surplus()):
            # The allocator knows neither the budget reserve nor the clients' fit for this round.
            is_useful = (fits >= MIN_FIT) & clients.can_afford(ready_rows, (newest.number, newest.number + 1))
            useful_ids = clients.list_ids(ready_rows[is_allowed & is_useful])
            spare_count = max(len(useful_ids) - job.min_updates, 0)
            surplus_ids -= set(sorted(surplus_ids.intersection(useful_ids))[spare_count:])
            invitations.surplus_ids |= surplus_ids
            is_allowed &= ~np.isin(ready_rows, clients.find_rows(surplus_ids))
        client_ids, released_ids = select_cohort(
            job,
            clients,
            ready_rows[is_allowed],
            fits[is_allowed],
            newest.number + 1,
            _exclude_ids(previous_ids, barred_ids | surplus_ids),
            invitations.cohort_size,
            invitations.supply if invitations.is_budget_limited else None,
        )
        released_ids.update(clients.list_ids(ready_rows[~is_allowed]), surplus_ids)
        client_ids = client_ids or newest.client_ids
        if newest.number + 1 == job.spec.rounds:
            loading_ids = clients.list_ids(rows[states == ClientState.CATCHING_UP])
            released_ids |= set(loading_ids).difference(client_ids)
        return CohortChange((Cohort(newest.number + 1, client_ids),), tuple(released_ids))

    def apply_record(
        self, job: JobRecord, now: float, released_ids: Sequence[str] = (), step_counts: Sequence[int] = ()
    ) -> None:
        """Follow the committed record. `step_counts` are those of the round that it closes, if any."""
        self.estimator.record_history(job.history[-_HISTORY_ROUNDS:])
        if self.open_rounds and self.open_rounds[0].number <= job.latest_version:
            forecast = self._create_forecast(self._clients.list_rows(), self.open_rounds[:1])
            self._clients.idle_at[forecast.rows] = np.minimum(forecast.idle_times, now)
            self._clients.discard_former_rows()
            self._close_round(self.open_rounds.pop(0), step_counts, now)
        new_cohorts = job.cohorts[len(self.open_rounds) :]
        self.open_rounds += [self._create_round(job, cohort.round, now) for cohort in new_cohorts]
        for open_round, cohort in zip(self.open_rounds, job.cohorts, strict=False):
            open_round.handle_event(events.CohortRecorded(cohort.client_ids), now)
        self.invitations.apply_record(job, released_ids, bool(new_cohorts))
        if new_cohorts and job.latest_version:
            self._update_cohort_limit()
        self.refresh_plans(now, is_forced=True)

    def list_reasons(self) -> tuple[str, ...]:
        if self.plan is None:
            return ()
        reasons = (*self.plan.reasons, self.invitations.describe_readiness())
        if self.invitations.is_budget_limited:
            cohort_size = self.invitations.cohort_size
            reasons += (f"the privacy budgets of the clients limit the cohort to {cohort_size}",)
        return reasons

    def _is_fleet_scarce(self) -> bool:
        client_count = max(len(self.open_rounds[0].client_ids), self.invitations.ready_count)
        return client_count < min(self.descriptor.spec.clients_per_round, self._cohort_limit)

    def _update_cohort_limit(self) -> None:
        job, invitations = self.descriptor, self.invitations
        limit = invitations.supply.compute_cohort_limit()
        # Scarce budgets pay for spare members only once dropouts have been measured.
        delivery_share = self.estimator.delivery_share if invitations.latest_version else 1.0
        min_size = compute_min_cohort_size(job, delivery_share)
        self._cohort_limit = max(int(min(limit, job.max_cohort_size)), min_size)
        if self.plan is not None:
            # A cohort that is already at min_size must rotate by budget too.
            planned_size = self.plan.cohort_size
            surplus_count = (
                self._create_reserve(self.open_rounds[-1].number + 1).surplus_count
                if self.open_rounds
                else math.inf
            )
            invitations.limit_cohort_size(
                min(planned_size, self._cohort_limit), min(limit, surplus_count) < planned_size
            )

    def _create_reserve(self, last_round: int) -> BudgetReserve:
        """Return what the rounds after `last_round` need."""
        round_count, invitations = self.descriptor.spec.rounds - last_round, self.invitations
        supply, clients = invitations.supply, self._clients

        def get_affordable_count(client_id: str) -> int:
            if client_id in clients:
                return supply.get_affordable_count(client_id, clients.report[clients[client_id]])
            return supply.get_sampled_count(client_id)

        return BudgetReserve(supply.count_surplus_updates(round_count), round_count, get_affordable_count)

    def _plan_first_cohorts(self, now: float) -> CohortChange:
        job = self.descriptor
        if client_ids := self.invitations.choose_first_cohort(now):
            self._update_cohort_limit()
            client_ids = client_ids[: self._cohort_limit]
        # Clients with a task end are admitted to round 2 once the period is known.
        rows = self._clients.find_rows(client_ids)
        second_ids = tuple(self._clients.list_ids(rows[self._clients.task_end[rows] == math.inf]))
        second_ids = second_ids or client_ids[:1]
        cohorts = (Cohort(1, client_ids), Cohort(2, second_ids)) if client_ids else ()
        return CohortChange(cohorts[: min(job.open_round_count, job.spec.rounds)])

    def _plan_admission(self, now: float) -> CohortChange:
        """Fill the newest cohort with clients that have become ready, and have time for it."""
        newest, cohort_size = self.open_rounds[-1], min(self.invitations.cohort_size, self._cohort_limit)
        if (
            len(newest.client_ids) >= (1 - _MIN_ADMISSION_SHARE) * cohort_size
            or now < self._next_admission_at
            or not newest.plan
        ):
            return CohortChange()
        self._next_admission_at = now + newest.plan.period_seconds / _REFRESHES_PER_ROUND
        ready_ids = self._list_candidate_ids(newest, _get_span(newest), self.open_rounds[:-1], USEFUL_FIT)
        ready_ids = self._create_reserve(newest.number).filter_ids(_exclude_ids(ready_ids, newest.member_ids))
        client_ids = replace_members(newest.client_ids, (), ready_ids, cohort_size)
        is_useful = len(client_ids) - len(newest.client_ids) >= _MIN_ADMISSION_SHARE * cohort_size
        return CohortChange((Cohort(newest.number, client_ids),) * is_useful)

    def _create_forecast(self, rows: Rows, rounds: Sequence[RoundMachine]) -> Forecast:
        """Return the forecast of the clients in `rows` after `rounds`."""
        times = self.estimator.estimate_clients(rows, self.open_rounds[-1].block)
        forecast = Forecast(self._clients, rows, times)
        for item in rounds:
            if span := _get_span(item):
                forecast.add_round(span, self._clients.is_member(rows, item.number))
        return forecast

    def _compute_fits(
        self, rows: Rows, span: RoundSpan | None, earlier_rounds: Sequence[RoundMachine]
    ) -> Floats:
        return self._create_forecast(rows, earlier_rounds).compute_fits(span) if span else np.ones(len(rows))

    def _predict_next_span(self, opened_at: float) -> RoundSpan | None:
        if (plan := self._next_plan) is None:
            return None
        return RoundSpan(opened_at, plan.predict_end(self.open_rounds[-1].deadline or 0.0, opened_at), plan)

    def _update_capacities(self, now: float) -> None:
        """Judge the clients by the first round for which a replacement could still catch up."""
        if not self.open_rounds or self._next_plan is None:
            return
        invitations, oldest = self.invitations, self.open_rounds[0]
        period_seconds, delay_seconds, opened_at = self._next_plan.period_seconds, 0.0, now
        if oldest.phase != "extended":
            opened_at = max((oldest.deadline or now) + self.estimator.commit_seconds, now)
            load_seconds = self._clients.compute_median_load_seconds()
            ready_at = now + _CATCH_UP_FACTOR * load_seconds + self._next_plan.margin_seconds
            delay_seconds = max(math.ceil((ready_at - opened_at) / period_seconds), 0) * period_seconds
            invitations.invite_before = now + opened_at + delay_seconds - ready_at
        if span := self._predict_next_span(opened_at):
            forecast = self._create_forecast(self._clients.list_rows(), self.open_rounds)
            self._clients.capacity[forecast.rows] = forecast.compute_capacities(span, delay_seconds)
            self._clients.step_share[forecast.rows] = forecast.compute_step_shares(span)
            invitations.min_task_end = span.min_task_end + delay_seconds

    def _plan_refill(self, now: float) -> CohortChange:
        """Give the oldest open round other clients, and the next one too, which has lost the same ones."""
        oldest = self.open_rounds[0]
        required_size = len(oldest.client_ids) + oldest.count_missing_members(now)
        # More members would spend the privacy budgets of the later rounds.
        max_size = min(max(self._cohort_limit, required_size), self.descriptor.max_cohort_size)
        span = RoundSpan(now, now + oldest.plan.window_seconds, oldest.plan) if oldest.plan else None
        ready_ids = self._list_candidate_ids(oldest, span, (), min_fit=0.0)
        # Only replacements give a round more than max_size clients in total, so it gets as few as it needs.
        replaceable_ids = oldest.list_replaceable_ids(now)[: max(required_size - max_size, 0)]
        cohorts, replaced_ids = [], set[str]()
        reserve = self._create_reserve(self.open_rounds[-1].number)
        if now > oldest.opened_at + _MAX_RESERVE_WAIT_PERIODS * self.invitations.round_seconds:
            reserve.surplus_count = math.inf
        for item in self.open_rounds:
            removable_ids = [
                client_id
                for client_id in replaceable_ids
                if item is self.open_rounds[0] or client_id not in item.progress.delivered_ids
            ]
            allowed_ids = reserve.filter_ids(_exclude_ids(ready_ids, item.member_ids))
            client_ids = replace_members(item.client_ids, removable_ids, allowed_ids, max_size)
            reserve.record_assignments(_exclude_ids(client_ids, item.member_ids))
            if client_ids != item.client_ids:
                cohorts.append(Cohort(item.number, client_ids))
                replaced_ids.update(set(item.client_ids).difference(client_ids))
        return CohortChange(tuple(cohorts), tuple(replaced_ids))

    def _list_candidate_ids(
        self,
        item: RoundMachine,
        span: RoundSpan | None,
        earlier_rounds: Sequence[RoundMachine],
        min_fit: float,
    ) -> list[str]:
        """Return the ready clients that have the time and the budget for the round `item`, best first."""
        clients, rows = self._clients, self._clients.list_rows(ClientState.READY)
        fits = self._compute_fits(rows, span, earlier_rounds)
        order = np.lexsort((-clients.task_end[rows], -fits, clients.failure_count[rows]))
        is_candidate = (fits >= min_fit) & clients.can_afford(rows, [item.number])
        return clients.list_ids(rows[order[is_candidate[order]]])

    def _create_round(self, job: JobRecord, number: int, now: float) -> RoundMachine:
        opened_at = now
        base_version = self.descriptor.get_base_version(number)
        if base_version and number > job.resumed_version and now == self._started_at:
            # A former leader announced the base. The minimum limits the effect of its clock.
            opened_at = min(job.history[base_version - 1].committed_unix_seconds, now)
        self._step_budget = self.step_budgets[number] = choose_step_budget(
            self.descriptor, job.history, self._step_budget, self._min_budget_share
        )
        is_sealed = job.sealed_round is not None and number == job.latest_version + 1
        machine = RoundMachine(
            self.descriptor, number, opened_at, self.invitations.round_seconds, is_sealed=is_sealed
        )
        # A later round gets the event again, when it becomes the oldest.
        machine.handle_event(events.PreviousRoundClosed(), now)
        return machine

    def _close_round(self, closed: RoundMachine, step_counts: Sequence[int], now: float) -> None:
        """Record when the round ended. An early end stops the deadlines from drifting ahead of the fleet."""
        # Clients plan to finish early by a share of their upload. Following that would cut their training.
        margin_seconds = closed.plan.margin_seconds + closed.plan.transfer_seconds / 2 if closed.plan else 0.0
        if self.descriptor.spec.overlap:
            self._previous_end = min(closed.get_end_time(now) + margin_seconds, closed.deadline or now)
        step_budget = self.step_budgets.pop(closed.number)
        if closed.plan and step_counts:
            self.estimator.record_steps(closed.plan, step_counts, step_budget)
        for oldest in self.open_rounds[:1]:
            oldest.handle_event(events.PreviousRoundClosed(), now)

    def _update_deadlines(self, now: float) -> bool:
        has_changed, previous_end, invitations = False, self._previous_end, self.invitations
        if self.open_rounds:
            round_numbers = range(max(invitations.latest_version, 1), self.open_rounds[-1].number + 1)
            self.estimator.fit_reports(round_numbers, now)
        for open_round in self.open_rounds:
            share = self.step_budgets[open_round.number] / self.descriptor.spec.local_steps
            if plan := self._plan_round(open_round.number, share):
                hidden_seconds = plan.transfer_seconds + self.estimator.commit_seconds + plan.margin_seconds
                self._min_budget_share = share * hidden_seconds / plan.train_seconds
                if open_round is self.open_rounds[0]:
                    previous_end = min(previous_end, now + _MAX_MARGIN_PERIODS * plan.period_seconds)
                is_late = open_round.is_deadline_outdated(plan, previous_end, now)
                if has_changed or is_late or open_round.is_plan_outdated(plan):
                    open_round.handle_event(events.PlanChanged(plan, previous_end), now)
                    invitations.period_seconds = plan.period_seconds
                    invitations.cohort_size = min(plan.cohort_size, self._cohort_limit)
                    self.plan, has_changed = plan, True
            if open_round.plan is None or open_round.deadline is None:
                break
            predicted_end = open_round.plan.predict_end(previous_end, open_round.opened_at)
            previous_end = min(open_round.deadline, predicted_end)
        if self.open_rounds and self.open_rounds[-1].plan:
            number = min(self.open_rounds[-1].number + 1, self.descriptor.spec.rounds)
            self._next_plan = self._plan_round(number, share) or self._next_plan
        return has_changed

    def _plan_round(self, number: int, budget_share: float) -> PeriodPlan | None:
        job, invitations = self.descriptor, self.invitations
        rows, block = self._clients.list_rows(), job.get_block(number)
        # Slow clients skip rounds, so they are more common among the invited clients than in a cohort.
        member_rows = rows[self._clients.is_member(rows, self.open_rounds[-1].number)]
        fleet = self.estimator.estimate_fleet(member_rows, block, budget_share)
        fleet = fleet or self.estimator.estimate_fleet(rows, block, budget_share)
        has_standby_clients = invitations.ready_count > invitations.cohort_size
        return plan_round(job, replace(fleet, has_standby_clients=has_standby_clients)) if fleet else None


def _get_span(item: RoundMachine) -> RoundSpan | None:
    return RoundSpan(item.opened_at, item.deadline, item.plan) if item.plan and item.deadline else None


def _exclude_ids(client_ids: Sequence[str], excluded_ids: Set[str]) -> list[str]:
    return list(itertools.filterfalse(excluded_ids.__contains__, client_ids))
