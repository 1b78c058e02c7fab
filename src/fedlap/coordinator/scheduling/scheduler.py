"""The leader's soft state of one running job. Nothing here does I/O or reads a clock.

The `plan_` methods change nothing: their result takes effect in `apply_record`, after its commit. Losing
this state in a failover costs time, never an update.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from fedlap.coordinator.scheduling.estimator import FleetEstimator
from fedlap.coordinator.scheduling.invitations import Invitations
from fedlap.coordinator.scheduling.planner import PeriodPlan, plan_round
from fedlap.coordinator.scheduling.rounds import OpenRound
from fedlap.coordinator.scheduling.selection import replace_members, select_cohort
from fedlap.coordinator.state.service_state import Cohort, JobRecord
from fedlap.protocol.job import JobDescriptor

_HISTORY_ROUNDS = 8
_REFRESHES_PER_ROUND = 8
# Bounds the leader's time in refreshes to about a tenth.
_REFRESH_SECONDS_PER_CLIENT = 5e-5
# Members are replaced once they could not reach min_updates for this many periods. It doubles each time.
_REPLACEMENT_ROUNDS = 10


class CohortChange(NamedTuple):
    cohorts: tuple[Cohort, ...] = ()
    released_ids: tuple[str, ...] = ()


class Scheduler:
    def __init__(self, descriptor: JobDescriptor, job: JobRecord, now: float) -> None:
        self.descriptor = descriptor
        self.estimator = FleetEstimator(descriptor, job.timing.block_seconds)
        self.invitations = Invitations(descriptor, job, now)
        self.open_rounds: list[OpenRound] = []
        self.plan: PeriodPlan | None = None
        """The plan of the newest open round that has one."""
        self._previous_end = -math.inf
        self._next_refresh_at = self._viable_at = self._next_addition_at = now
        self._replacement_count = 0
        if job.latest_version >= max(job.resumed_version, 1) and descriptor.spec.overlap:
            last = job.history[-1]
            self._previous_end = min(last.committed_unix_seconds - last.commit_seconds, now)
        self.apply_record(job, now)
        for open_round in self.open_rounds:
            open_round.sealable_at = now + self.invitations.stall_timeout_seconds / 4

    def record_deliveries(self, open_round: OpenRound, ids: set[str], active_count: int, now: float) -> None:
        for client_id in ids - open_round.delivered_ids:
            open_round.last_delivery_at = now
            if client := self.invitations.clients.get(client_id):
                client.record_delivery(open_round.number, now - open_round.opened_at)
        if not open_round.delivered_ids <= ids:
            open_round.last_loss_at = now
        open_round.delivered_ids, open_round.active_upload_count = ids, active_count

    def refresh_plans(self, now: float, *, is_forced: bool = False) -> bool:
        """Update the readiness and the deadlines, if that is due. Return whether a deadline changed."""
        if now < self._next_refresh_at and not is_forced:
            return False
        invitations, clients = self.invitations, self.invitations.clients.values()
        interval_seconds = self.plan.period_seconds / _REFRESHES_PER_ROUND if self.plan else 0.0
        self._next_refresh_at = now + max(interval_seconds, _REFRESH_SECONDS_PER_CLIENT * len(clients))
        self.estimator.fit_reports(clients, max(invitations.latest_version, 1))
        has_changed = self._update_deadlines(now)
        # A client that holds up one round makes no progress by delivering the next.
        delivered_ids: set[str] = set()
        for open_round in reversed(self.open_rounds):
            delivered_ids = delivered_ids.difference(open_round.client_ids) | open_round.delivered_ids
        invitations.refresh_readiness(self.estimator.patch_size_bytes, delivered_ids, now)
        for oldest in self.open_rounds[:1]:
            # The upload of a client that lost its network stays open, so none counts after the deadline.
            upload_count = 0 if oldest.extension_count else oldest.active_upload_count
            if len(self._list_viable_members(oldest)) + upload_count >= oldest.min_updates:
                self._viable_at = now
        return has_changed

    def plan_first_cohorts(self, now: float) -> CohortChange:
        """Return no cohort while more clients are likely to become ready."""
        job, readiness, cohort_size = (
            self.descriptor,
            self.invitations.readiness,
            self.invitations.cohort_size,
        )
        is_short = len(readiness.ready) < job.spec.clients_per_round
        # Every ready client reports within one interval. Spare clients are worth only a short wait.
        settle_seconds = self.invitations.report_interval_seconds * (1.0 if is_short else 0.3)
        is_loading = is_short and readiness.catching_up
        has_settled = now >= self.invitations.grown_at + settle_seconds and not is_loading
        if len(readiness.ready) < (job.min_updates if has_settled else cohort_size):
            return CohortChange()
        client_ids = tuple(client.client_id for client in readiness.ready[:cohort_size])
        numbers = range(1, min(job.open_round_count, job.spec.rounds) + 1)
        return CohortChange(tuple(Cohort(number, client_ids) for number in numbers))

    def plan_additions(self, now: float) -> CohortChange:
        """Return other cohorts for the open rounds if the oldest one's clients cannot reach min_updates."""
        invitations, shortage_seconds = self.invitations, now - self._viable_at
        if shortage_seconds < invitations.stall_timeout_seconds or now < self._next_addition_at:
            return CohortChange()
        timeout_seconds = _REPLACEMENT_ROUNDS * 2**self._replacement_count * invitations.round_seconds
        ready_ids, cohorts = [client.client_id for client in invitations.readiness.ready], []
        for item in self.open_rounds:
            kept_ids = self._list_viable_members(item) if shortage_seconds > timeout_seconds else None
            client_ids = replace_members(
                item.client_ids, kept_ids, ready_ids, self.descriptor.max_cohort_size
            )
            if client_ids != item.client_ids:
                cohorts.append(Cohort(item.number, client_ids))
        return CohortChange(tuple(cohorts))

    def plan_next_cohort(self, now: float) -> CohortChange:
        """Return the cohort of the round that the commit of the oldest open round opens, if there is one."""
        job, newest = self.descriptor, self.open_rounds[-1]
        if newest.number == job.spec.rounds:
            return CohortChange()
        readiness = self.invitations.classify_clients(self.estimator.patch_size_bytes, now)
        client_ids, released_ids = select_cohort(
            job, readiness, newest.client_ids, self.invitations.cohort_size
        )
        if newest.number + 1 == job.spec.rounds:
            released_ids |= {client.client_id for client in readiness.catching_up}.difference(client_ids)
        return CohortChange((Cohort(newest.number + 1, client_ids),), tuple(released_ids))

    def apply_record(
        self, job: JobRecord, now: float, released_ids: Sequence[str] = (), step_counts: Sequence[int] = ()
    ) -> None:
        """Follow the committed record. `step_counts` are those of the round that it closes, if any."""
        self.estimator.record_history(job.history[-_HISTORY_ROUNDS:])
        if self.open_rounds and self.open_rounds[0].number <= job.latest_version:
            self._close_round(self.open_rounds.pop(0), step_counts, now)
        if self.open_rounds and self.open_rounds[0].client_ids != job.cohorts[0].client_ids:
            self._record_additions(self.open_rounds[0], job.cohorts[0], now)
        new_cohorts = job.cohorts[len(self.open_rounds) :]
        self.open_rounds += [self._create_round(job, cohort.round, now) for cohort in new_cohorts]
        for open_round, cohort in zip(self.open_rounds, job.cohorts, strict=False):
            open_round.client_ids = cohort.client_ids
        self.invitations.apply_record(job, released_ids, bool(new_cohorts))
        self.refresh_plans(now, is_forced=True)

    def list_reasons(self) -> tuple[str, ...]:
        return (*self.plan.reasons, self.invitations.describe_readiness()) if self.plan else ()

    def _create_round(self, job: JobRecord, number: int, now: float) -> OpenRound:
        descriptor, opened_at = self.descriptor, now
        if (base_version := descriptor.get_base_version(number)) and number > job.resumed_version:
            # The minimum limits the effect of a former leader's clock.
            opened_at = min(job.history[base_version - 1].committed_unix_seconds, now)
        return OpenRound(number, descriptor.get_block(number), opened_at, now, descriptor.min_updates)

    def _close_round(self, closed: OpenRound, step_counts: Sequence[int], now: float) -> None:
        """Record when the round ended. An early end stops the deadlines from drifting ahead of the fleet."""
        # Clients plan to finish early by a share of their upload. Following that would cut their training.
        margin_seconds = closed.plan.margin_seconds + closed.plan.transfer_seconds / 2 if closed.plan else 0.0
        if self.descriptor.spec.overlap:
            self._previous_end = min(closed.get_end_time(now) + margin_seconds, closed.deadline or now)
        if closed.plan and step_counts:
            self.estimator.record_steps(closed.plan, step_counts)
        self._viable_at, self._replacement_count = now, 0
        if self.open_rounds:
            self.open_rounds[0].sealable_at = now

    def _record_additions(self, open_round: OpenRound, cohort: Cohort, now: float) -> None:
        self._replacement_count += not set(open_round.client_ids) <= set(cohort.client_ids)
        open_round.extension_count = max(open_round.extension_count, 1)
        open_round.extend_deadline(self.invitations.stall_timeout_seconds, now)
        self._next_addition_at = now + self.invitations.round_seconds

    def _update_deadlines(self, now: float) -> bool:
        has_changed, previous_end, invitations = False, self._previous_end, self.invitations
        for open_round in self.open_rounds:
            if fleet := self.estimator.estimate_fleet(invitations.clients.values(), open_round.block):
                plan = plan_round(self.descriptor, fleet)
                if has_changed or open_round.is_plan_outdated(plan):
                    open_round.set_deadline(plan, previous_end, now)
                    invitations.period_seconds, invitations.cohort_size = (
                        plan.period_seconds,
                        plan.cohort_size,
                    )
                    self.plan, has_changed = plan, True
            if open_round.plan is None or open_round.deadline is None:
                break
            previous_end = min(open_round.deadline, open_round.predict_end(open_round.plan, previous_end))
        return has_changed

    def _list_viable_members(self, open_round: OpenRound) -> set[str]:
        readiness = self.invitations.readiness
        active_ids = {client.client_id for client in (*readiness.ready, *readiness.catching_up)}
        return open_round.delivered_ids | active_ids.intersection(open_round.client_ids)
