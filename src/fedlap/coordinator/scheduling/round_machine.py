"""One open round as a state machine: events in, actions out. Nothing here does I/O or reads a clock.

    phase       ends when                                                  next phase
    collecting  all have delivered, or the deadline and the grace pass     sealing
                the deadline passes below min_updates                      extended
    extended    min_updates arrive, from members or their replacements,    sealing
                and the grace passes
    sealing     the version commits                                        (the round is closed)
                the attempt fails before its sums are durable              collecting or extended
                the attempt fails afterwards                               sealed
    sealed      at once: the commit needs no client and no aggregator      sealing

journal/round-machine.md has the alternatives and the measurements.
"""

import itertools
import math
from collections.abc import Set
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

from fedlap.aggregation.sizing.upload_margin import LARGER_WIDTH_FACTOR
from fedlap.coordinator.scheduling.member_timeouts import MemberTimeouts
from fedlap.coordinator.scheduling.planner import UNMEASURED_SECONDS, PeriodPlan, compute_stall_timeout
from fedlap.coordinator.scheduling.resends import ResendWindow
from fedlap.protocol.job import MAX_SELECTION_FACTOR, JobDescriptor

# The grace, in periods, is this multiple of the share of clients_per_round that may still arrive.
_GRACE_FACTOR = 3.0
_MAX_GRACE_PERIODS = 0.3
# An upload that is sent again gets this multiple of the planned transfer time, within the round's allowance.
_SLOWEST_TRANSFER_FACTOR = 2.0
# Lost updates are awaited until this many periods after the deadline, or after an outage for one grace.
_MAX_RESEND_PERIODS = 2 / 3
# Some client of a large cohort is always late. Waiting for it would use up the slack of every round.
_COMPLETE_SHARE = 0.99
# A new training time revises a deadline only beyond this relative change, because that wakes every client.
_REVISION_TOLERANCE = 0.05
# A period of more than this multiple of the current estimate is revised in any phase.
_MAX_PERIOD_RATIO = 3.0
# A round with such a period is extended after lacking members for this many of the newest round's periods.
_ABANDONMENT_PERIODS = 10
# Later extensions grow with the wait. Otherwise a round would wait for ever for a client that none fits.
_CONSTANT_EXTENSIONS = 3
# The first failed seal is repeated at once. Each attempt may write its sums to every coordinator.
_FIRST_BACKOFF_SECONDS = 0.05

Action = Literal["wait", "announce", "refill", "seal"]
"""announce: the deadline has changed. refill: add ready clients, also for `list_replaceable_ids`."""


class Reason(NamedTuple):
    """What `job status` prints."""

    code: str
    message: str


@dataclass(frozen=True)
class CohortRecorded:
    client_ids: tuple[str, ...]


@dataclass(frozen=True)
class PlanChanged:
    plan: PeriodPlan
    previous_end: float


@dataclass(frozen=True)
class PreviousRoundClosed:
    pass


@dataclass(frozen=True)
class ProgressReported:
    delivered_ids: Set[str]
    """Clients whose complete update is on a live aggregator."""
    active_upload_count: int = 0
    selection_size: int = 0
    """Updates in the latest selection of any leader."""
    loss_count: int = 0
    """How often this leader has lost an aggregator that held uploads, complete or not."""
    has_unknown_losses: bool = False
    """An aggregator that may have held its updates under a former leader has never answered this one."""
    is_incremental: bool = False
    """`delivered_ids` has only the deliveries since the previous event."""


@dataclass(frozen=True)
class ClientsClassified:
    active_ids: Set[str]
    """The invited clients that are ready or catching up."""
    withdrawn_ids: Set[str] = frozenset()
    """The members that have said that they are unavailable."""
    stalled_ids: Set[str] = frozenset()
    """The invited clients that check in, but make no progress."""
    newest_period_seconds: float = math.inf
    """That of the newest open round."""


@dataclass(frozen=True)
class OutageReported:
    outage: Reason | None
    """Why the servers accept no update, which is not the clients' fault."""


@dataclass(frozen=True)
class SealFailed:
    message: str
    has_durable_sums: bool = False
    uncounted_ids: Set[str] = frozenset()
    """Clients whose delivered update no selection can hold."""


Event = (
    CohortRecorded
    | PlanChanged
    | PreviousRoundClosed
    | ProgressReported
    | ClientsClassified
    | OutageReported
    | SealFailed
)


class RoundMachine:
    """Only `handle_event`, `record_progress` and `decide_action` change it."""

    def __init__(
        self, job: JobDescriptor, number: int, opened_at: float, period_seconds: float, *, is_sealed: bool
    ) -> None:
        """`opened_at`: the base version's announcement, or the resumption. `period_seconds` is a guess."""
        self.number, self.block, self.opened_at = number, job.get_block(number), opened_at
        self.phase: Literal["collecting", "extended", "sealing", "sealed"] = (
            "sealed" if is_sealed else "collecting"
        )
        self.client_ids: tuple[str, ...] = ()
        self._member_indexes: dict[str, int] = {}
        self._delivered_ids: set[str] = set()
        self._missing_ids: set[str] = set()
        """The members that have not delivered."""
        self.plan: PeriodPlan | None = None
        self.deadline: float | None = None
        self.progress = ProgressReported(self._delivered_ids)
        """Its `delivered_ids` are all of the round's, and change with it."""
        self.attempt_times = (math.inf, math.inf)
        """When the uploads ended, and when the first seal attempt after that started."""
        self._job, self._period_seconds = job, period_seconds
        self._reason = Reason("starting", "the leader is collecting the aggregators' state")
        self._outage: Reason | None = None
        self._failure: SealFailed | None = None
        self._retry_at, self._retry_seconds = -math.inf, 0.0
        self._clients = ClientsClassified(frozenset())
        self._uncounted_ids: Set[str] = frozenset()
        self._timeouts = MemberTimeouts()
        self._resends = ResendWindow()
        self._extended_at: float | None = None
        """The first extension, or the end of a later outage."""
        self._oldest_since = self._viable_at = self._next_refill_at = opened_at
        self._last_delivery_at = self._min_reached_at = opened_at
        self._last_loss_at = -math.inf
        self._short_since = math.inf
        """Since this time, fewer than min_updates members have been present or have delivered."""
        self._early_extension: tuple[float, tuple[str, ...]] = (-math.inf, ())
        """The deadline and the members of the round when it was taken for abandoned."""

    @property
    def reason(self) -> Reason:
        return self._outage or self._reason

    @property
    def member_ids(self) -> Set[str]:
        return self._member_indexes.keys()

    @property
    def transfer_seconds(self) -> float | None:
        """The time for its download and upload that a client has if it trains as long as the plan allows."""
        if self.plan is None or self.deadline is None:
            return None
        seconds = self.deadline - self.opened_at - self.plan.compute_seconds
        return round(min(max(seconds, 0.0), self.plan.period_seconds), 3)

    def get_end_time(self, now: float) -> float:
        """Return the time of the last delivery if the round is complete, else the deadline."""
        return min(now, self.deadline or now, self._last_delivery_at if self._is_complete() else now)

    def get_assignment_time(self, client_id: str) -> float:
        return self._timeouts.get_join_time(client_id, self.opened_at)

    def is_plan_outdated(self, plan: PeriodPlan) -> bool:
        if self.plan is None or self.plan.period_seconds > _MAX_PERIOD_RATIO * plan.period_seconds:
            return True
        if self._extended_at is not None:
            return False
        has_first_rates = plan.rates is not None and self.plan.rates is None
        return has_first_rates or abs(plan.train_seconds / self.plan.train_seconds - 1) > _REVISION_TOLERANCE

    def is_deadline_outdated(self, plan: PeriodPlan, previous_end: float, now: float) -> bool:
        """Return whether the deadline follows from a previous round that has ended much sooner."""
        if self.deadline is None or self._extended_at is not None:
            return False
        end_time = max(plan.predict_end(previous_end, self.opened_at), now + plan.transfer_seconds)
        return self.deadline > end_time + _MAX_PERIOD_RATIO * plan.period_seconds

    def list_replaceable_ids(self, now: float) -> list[str]:
        """Return the members that have had their time and hold up the round, the inactive ones first."""
        if self._count_updates() >= self._job.min_updates:
            return []
        delivered_ids, clients = self.progress.delivered_ids, self._clients
        absence_period_seconds = self._period_seconds
        if self._is_period_inflated and self.phase == "extended":
            absence_period_seconds = clients.newest_period_seconds

        def is_replaceable(client_id: str) -> bool:
            if client_id in delivered_ids:
                return client_id in self._uncounted_ids
            if client_id in self._clients.withdrawn_ids and (self.phase == "extended" or self.plan is None):
                return True
            is_absent = client_id not in clients.active_ids and client_id not in clients.stalled_ids
            seconds = absence_period_seconds if is_absent else self._period_seconds
            return now > self._timeouts.get_expiry_time(client_id, self._oldest_since, seconds)

        # No member's timeout ends before this time, so a healthy round needs no look at each.
        first_expiry_time = self._timeouts.get_first_expiry_time(self._oldest_since, absence_period_seconds)
        missing_ids = (
            self._missing_ids if now > first_expiry_time else self._missing_ids & clients.withdrawn_ids
        )
        return sorted(
            filter(is_replaceable, missing_ids | (self._uncounted_ids & self.member_ids)),
            key=lambda key: (key in clients.active_ids, self._member_indexes[key]),
        )

    def count_missing_members(self, now: float) -> int:
        """Return how many further members it needs for min_updates, with a margin for their dropouts."""
        required_count = math.ceil(MAX_SELECTION_FACTOR * self._job.min_updates)
        return required_count - self._count_viable_members(now)

    def handle_event(self, event: Event, now: float) -> None:
        match event:
            case CohortRecorded(client_ids) if client_ids != self.client_ids:
                if self.client_ids:
                    self._timeouts.record_change(
                        self.client_ids, client_ids, self._oldest_since, self._period_seconds, now
                    )
                if self.client_ids and (self.phase == "extended" or self.plan is None):
                    self._next_refill_at = now + self._period_seconds
                    self._extend_deadline(now, needs_training=True)
                self.client_ids, self._member_indexes = client_ids, dict(zip(client_ids, itertools.count()))
                self._missing_ids = set(client_ids) - self._delivered_ids
            case PlanChanged(plan, previous_end):
                deadline = plan.predict_end(previous_end, self.opened_at)
                if self.deadline is not None:
                    # Clients that planned with the previous deadline need the time for their uploads.
                    upload_end = now + plan.transfer_seconds + plan.margin_seconds
                    if self._extended_at is not None:
                        upload_end = now + self._compute_extension_seconds(plan)
                    deadline = max(deadline, min(self.deadline, upload_end))
                self.plan, self.deadline, self._period_seconds = plan, deadline, plan.period_seconds
                self._next_refill_at = min(self._next_refill_at, now + plan.period_seconds)
            case PreviousRoundClosed():
                self._oldest_since = self._viable_at = now
                self._resends.record_previous_end(now)
            case ProgressReported():
                self.record_progress(event, now)
            case ClientsClassified():
                self._clients = event
                if self._has_min_present(self.client_ids):
                    self._short_since = math.inf
                else:
                    self._short_since = min(self._short_since, now)
            case OutageReported(outage):
                self._outage = outage
            case SealFailed():
                self._failure, self._uncounted_ids = event, event.uncounted_ids
                self._retry_at = now + min(
                    self._retry_seconds, compute_stall_timeout(self._period_seconds) / 4
                )
                self._retry_seconds = min(
                    2 * self._retry_seconds or _FIRST_BACKOFF_SECONDS, self._period_seconds
                )
                open_phase: Literal["collecting", "extended"] = (
                    "collecting" if self._extended_at is None else "extended"
                )
                self.phase = "sealed" if event.has_durable_sums else open_phase

    def record_progress(self, event: ProgressReported, now: float) -> tuple[Set[str], Set[str]]:
        """Handle `event`, and return the deliveries that are new, and those that are lost."""
        new_ids = event.delivered_ids - self._delivered_ids
        lost_ids = set() if event.is_incremental else self._delivered_ids - event.delivered_ids
        self._resends.record_losses(lost_ids, event.loss_count, now)
        if event.has_unknown_losses and not self.progress.has_unknown_losses:
            self._resends.start_time = now
        if new_ids:
            self._last_delivery_at = now
        if lost_ids:
            # An update that shared its credential with a lost one can now be counted.
            self._last_loss_at, self._uncounted_ids = now, frozenset()
        if self._count_updates() < self._job.min_updates:
            self._min_reached_at = now
        self._delivered_ids |= new_ids
        self._delivered_ids -= lost_ids
        self._missing_ids.difference_update(new_ids)
        self._missing_ids |= lost_ids & self.member_ids
        self.progress = replace(event, delivered_ids=self._delivered_ids, is_incremental=False)
        return new_ids, lost_ids

    def decide_action(self, now: float) -> Action:
        """Make the transition that is due. Only the oldest open round is decided."""
        if self.phase == "sealing" or now < self._retry_at:
            return "wait"
        if self.phase == "sealed":
            return self._start_seal(now)
        first_deadline, member_ids = self._early_extension
        if now < first_deadline and self._has_min_present(member_ids):
            # The period may be that of a larger block, so the returned members keep their time.
            self.phase, self._extended_at, self._early_extension = "collecting", None, (-math.inf, ())
            has_replacements = self.client_ids != member_ids
            self.deadline = max(self.deadline or now, first_deadline) if has_replacements else first_deadline
            return "announce"
        update_count = self._count_updates()
        if update_count < self._job.min_updates:
            return self._decide_shortage(now)
        expected_count = self._count_expected_updates(now)
        if (self._is_complete() and not expected_count) or 0 < self.progress.selection_size <= update_count:
            return self._start_seal(now)
        if self._awaits_only_absent_members(now):
            return self._start_seal(now)
        if self.plan is None or self.deadline is None:
            # Too few clients report their pace. Those that remain get as long again as min_updates took.
            seconds = max(self._min_reached_at - self._oldest_since, self._period_seconds)
            is_awaited = (
                now < self._min_reached_at + seconds and not self._missing_ids <= self._clients.withdrawn_ids
            )
            return self._wait_for_deadline(now) if is_awaited else self._start_seal(now)
        is_shortened = False
        if self.phase == "extended":
            # A long extension was for a client that the round needed. It needs none now.
            latest_deadline = self._min_reached_at + self._compute_extension_seconds(self.plan)
            is_shortened, self.deadline = self.deadline > latest_deadline, min(self.deadline, latest_deadline)
        due_at = self.deadline
        # An extension for slow links lets their uploads finish. After a loss, _awaits_resends decides.
        if self.phase == "extended" and (not expected_count or self._last_loss_at > -math.inf):
            due_at = min(self._min_reached_at, due_at)
        if now < due_at:
            action = self._wait_for_deadline(now)
            return "announce" if is_shortened else action
        if now < self._compute_grace_end(self.plan, due_at, expected_count):
            return self._wait("uploading", f"{expected_count} more that it needs may still arrive")
        if self._awaits_resends(self.plan, due_at, now):
            return self._wait("uploading", "clients are sending the uploads of a lost aggregator again")
        return self._start_seal(now)

    def _decide_shortage(self, now: float) -> Action:
        min_updates = self._job.min_updates
        if self._outage is not None:
            self._oldest_since = self._viable_at = now
            self._extended_at = None if self._extended_at is None else now
        is_abandoned = self._is_abandoned(now)
        is_due = is_abandoned or (self.deadline is not None and now >= self.deadline)
        if self.progress.has_unknown_losses and self.phase == "collecting":
            # A distant aggregator answers a new leader later than the others, and may hold enough updates.
            is_due &= now >= self._oldest_since + compute_stall_timeout(self._period_seconds) / 2
        if self.phase == "extended" or is_due:
            self._wait("below_min_updates", f"it needs min_updates = {min_updates}, and admits other clients")
        else:
            self._wait_for_deadline(now)
        if is_abandoned:
            self._early_extension = (self.deadline or now, self.client_ids)
        if is_due:
            self._extend_deadline(now, needs_training=is_abandoned or self._extended_at is not None)
            return "announce"
        if self.phase == "collecting" and self.deadline is not None:
            self._viable_at = now
        if now < self._next_refill_at or self._outage is not None:
            return "wait"
        stall_timeout_seconds = compute_stall_timeout(self._period_seconds)
        self._next_refill_at = now + stall_timeout_seconds / 4
        is_viable = self._count_viable_members(now) >= self._job.min_updates
        if is_viable and self._count_extensions(now) < _CONSTANT_EXTENSIONS:
            self._viable_at = now
        return "refill" if now >= self._viable_at + stall_timeout_seconds else "wait"

    def _extend_deadline(self, now: float, *, needs_training: bool) -> None:
        """Allow first for sending updates again, then for training from the start, then for slow clients."""
        if (plan := self.plan) is not None:
            seconds = self._compute_extension_seconds(plan) - (0.0 if needs_training else plan.train_seconds)
            self.deadline = now + seconds * max(self._count_extensions(now) - _CONSTANT_EXTENSIONS + 1, 1)
            self.phase, self._extended_at = (
                "extended",
                now if self._extended_at is None else self._extended_at,
            )
            self.attempt_times = (math.inf, math.inf)

    @staticmethod
    def _compute_extension_seconds(plan: PeriodPlan) -> float:
        seconds = compute_stall_timeout(plan.period_seconds) + plan.transfer_seconds + plan.margin_seconds
        return seconds + plan.train_seconds

    def _count_extensions(self, now: float) -> float:
        """Return the time since `_extended_at`, in constant extensions."""
        if self.plan is None or self._extended_at is None:
            return 0.0
        return (now - self._extended_at) / self._compute_extension_seconds(self.plan)

    def _compute_grace_end(self, plan: PeriodPlan, due_at: float, expected_count: int) -> float:
        """Wait in proportion to the work that waiting can gain. Lost updates get time to be sent again."""
        start_time, period_seconds = max(due_at, self._oldest_since), plan.period_seconds
        loss_time = min(self._last_loss_at, start_time + period_seconds)
        start_time = max(start_time, loss_time)
        expected_share = expected_count / self._job.spec.clients_per_round
        limits = (start_time + _MAX_GRACE_PERIODS * period_seconds, loss_time + plan.transfer_seconds)
        return min(
            start_time + _GRACE_FACTOR * expected_share * period_seconds, max(*limits, self.deadline or 0.0)
        )

    def _awaits_resends(self, plan: PeriodPlan, due_at: float, now: float) -> bool:
        """Return whether present members are sending lost uploads again, and most can finish in time."""
        progress, start_time = self.progress, self._resends.start_time
        if start_time == -math.inf:
            return False
        missing_ids = self._missing_ids.copy()
        if not progress.has_unknown_losses:  # The check-ins of those clients are lost too.
            missing_ids &= self._clients.active_ids
        # Nobody knows whose uploads were incomplete, and some members are missing in every round.
        is_short = self._count_updates() < plan.count_usual_updates(len(self.client_ids))
        if not (is_short and (progress.active_upload_count or progress.has_unknown_losses)):
            missing_ids &= self._resends.lost_ids
        seconds = compute_stall_timeout(plan.period_seconds)
        if progress.active_upload_count:
            slowest_seconds = _SLOWEST_TRANSFER_FACTOR * plan.transfer_seconds
            seconds = max(seconds, min(self.transfer_seconds or 0.0, slowest_seconds))
        latest_time = max(
            due_at + _MAX_RESEND_PERIODS * plan.period_seconds,
            self._oldest_since + _MAX_GRACE_PERIODS * plan.period_seconds,
        )
        median_seconds = plan.transfer_seconds / LARGER_WIDTH_FACTOR if plan.rates else 0.0
        end_time = min(start_time + plan.margin_seconds + seconds, latest_time)
        return bool(missing_ids) and start_time + median_seconds < latest_time and now < end_time

    @property
    def _is_period_inflated(self) -> bool:
        """If a pause has entered this round's paces, its members may never report another one for it."""
        return self._period_seconds > _MAX_PERIOD_RATIO * self._clients.newest_period_seconds

    def _has_min_present(self, member_ids: tuple[str, ...]) -> bool:
        absent_ids = (
            self._missing_ids if member_ids is self.client_ids else set(member_ids) - self._delivered_ids
        )
        absent_count = len(absent_ids - self._clients.active_ids - self._clients.stalled_ids)
        return len(member_ids) - absent_count >= self._job.min_updates

    def _is_abandoned(self, now: float) -> bool:
        """Return whether too few members have long been present, before a deadline that may be inflated."""
        if self.phase != "collecting" or self.deadline is None or not self._is_period_inflated:
            return False
        return now > max(self._short_since, self._oldest_since) + self._abandonment_seconds

    def _awaits_only_absent_members(self, now: float) -> bool:
        """Return whether a round with min_updates has long waited for a deadline that may be inflated."""
        if not self._is_period_inflated or now <= self._last_delivery_at + self._abandonment_seconds:
            return False
        return all(map(self._missing_ids.isdisjoint, (self._clients.active_ids, self._clients.stalled_ids)))

    @property
    def _abandonment_seconds(self) -> float:
        return max(_ABANDONMENT_PERIODS * self._clients.newest_period_seconds, UNMEASURED_SECONDS)

    def _count_viable_members(self, now: float) -> int:
        """Uploads in progress do not count, because that of a client which lost its network stays open."""
        viable_ids = self._delivered_ids | (self._missing_ids & self._clients.active_ids)
        return len(viable_ids - self._uncounted_ids - set(self.list_replaceable_ids(now)))

    def _count_updates(self) -> int:
        return len(self.progress.delivered_ids) - len(self._uncounted_ids & self.progress.delivered_ids)

    def _count_expected_updates(self, now: float) -> int:
        """Return how many of the updates that are missing from clients_per_round may still arrive."""
        missing_count = min(self._job.spec.clients_per_round, len(self.client_ids)) - self._count_updates()
        # A client whose check-in the lost aggregator holds learns of the loss only after a timeout.
        is_loss_recent = self.plan is not None and now < (
            self._last_loss_at + self.plan.margin_seconds + compute_stall_timeout(self.plan.period_seconds)
        )
        return max(
            missing_count if is_loss_recent else min(missing_count, self.progress.active_upload_count), 0
        )

    def _is_complete(self) -> bool:
        return len(self.progress.delivered_ids) >= _COMPLETE_SHARE * len(self.client_ids)

    def _start_seal(self, now: float) -> Action:
        self.phase = "sealing"
        if self.attempt_times[1] > now:
            self.attempt_times = (self.get_end_time(now), now)
        self._reason = self._describe_seal()
        return "seal"

    def _describe_seal(self) -> Reason:
        if self._failure is None:
            return Reason("sealing", f"round {self.number} is being sealed and committed")
        return Reason("seal_failed", f"the seal of round {self.number} is repeated: {self._failure.message}")

    def _wait_for_deadline(self, now: float) -> Action:
        if self.deadline is None:
            return self._wait("measuring", "its deadline follows from the first reports")
        return self._wait("training", f"its deadline is in {self.deadline - now:.1f} s")

    def _wait(self, code: str, detail: str) -> Action:
        progress = f"round {self.number} has {self._count_updates()} of {len(self.client_ids)} updates"
        self._reason = Reason(code, f"{progress}; {detail}")
        return "wait"
