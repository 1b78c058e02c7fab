"""One open round: its deadline, and the decision to seal it. Nothing here does I/O or reads a clock."""

import math
from dataclasses import dataclass, field
from typing import Literal

from fedlap.coordinator.scheduling.planner import PeriodPlan

# After the deadline, uploads in progress get this share of the period if the round is short of updates.
_GRACE_SHARE = 0.3
# Some client of a large cohort is always late. Waiting for it would use up the slack of every round.
_COMPLETE_SHARE = 0.99
# A new training time revises a deadline only beyond this relative change, because that wakes every client.
_REVISION_TOLERANCE = 0.05
# Later extensions double. Otherwise a round would wait for ever for a client that no extension fits.
_CONSTANT_EXTENSIONS = 3
_MAX_DOUBLINGS = 16


@dataclass
class OpenRound:
    number: int
    block: int
    opened_at: float
    """When the round's base version was announced, or the job resumed."""
    sealable_at: float
    """When the previous round committed, or this leader had collected the deliveries."""
    min_updates: int
    client_ids: tuple[str, ...] = ()
    plan: PeriodPlan | None = None
    deadline: float | None = None
    extension_count: int = 0
    delivered_ids: set[str] = field(default_factory=set)
    """Clients whose complete update is on a live aggregator."""
    last_delivery_at: float = 0.0
    last_loss_at: float = -math.inf
    """When delivered updates were last lost with their aggregator."""
    active_upload_count: int = 0

    @property
    def is_complete(self) -> bool:
        return len(self.delivered_ids) >= _COMPLETE_SHARE * len(self.client_ids)

    @property
    def transfer_seconds(self) -> float | None:
        """The time for its download and upload that a client has if it trains as long as the plan allows."""
        if self.plan is None or self.deadline is None:
            return None
        seconds = self.deadline - self.opened_at - self.plan.compute_seconds
        return round(min(max(seconds, 0.0), self.plan.period_seconds), 3)

    def get_end_time(self, now: float) -> float:
        """Return the time of the last delivery if the round is complete, else the deadline."""
        return min(now, self.deadline or now, self.last_delivery_at if self.is_complete else now)

    def is_plan_outdated(self, plan: PeriodPlan) -> bool:
        if self.plan is None or self.extension_count:
            return self.plan is None
        has_first_rates = plan.rates is not None and self.plan.rates is None
        return has_first_rates or abs(plan.train_seconds / self.plan.train_seconds - 1) > _REVISION_TOLERANCE

    def predict_end(self, plan: PeriodPlan, previous_end: float) -> float:
        """Keep the clients training without a pause, unless the base version was too late for that."""
        return max(previous_end + plan.period_seconds, self.opened_at + plan.window_seconds)

    def set_deadline(self, plan: PeriodPlan, previous_end: float, now: float) -> None:
        deadline = self.predict_end(plan, previous_end)
        if self.deadline is not None:
            # Clients that planned with the previous deadline need the time for their uploads.
            deadline = max(deadline, min(self.deadline, now + plan.transfer_seconds + plan.margin_seconds))
        self.plan, self.deadline = plan, deadline

    def extend_deadline(self, stall_timeout_seconds: float, now: float) -> None:
        """Allow first for sending updates again, then for training from the start, then for slow clients."""
        if self.plan is not None:
            seconds = stall_timeout_seconds + self.plan.transfer_seconds + self.plan.margin_seconds
            seconds += self.plan.train_seconds if self.extension_count else 0.0
            doubling_count = min(max(self.extension_count - _CONSTANT_EXTENSIONS, 0), _MAX_DOUBLINGS)
            self.deadline = now + seconds * 2**doubling_count
        self.extension_count += 1


@dataclass(frozen=True)
class RoundDecision:
    action: Literal["wait", "seal", "extend"]
    reason_code: str
    reason: str


def decide_round(open_round: OpenRound, clients_per_round: int, now: float) -> RoundDecision:
    """Decide what to do with the oldest open round, with the reason that `job status` prints."""
    delivered_count, min_updates = len(open_round.delivered_ids), open_round.min_updates
    deadline, assigned_count = open_round.deadline, len(open_round.client_ids)
    progress = f"round {open_round.number} has {delivered_count} of {assigned_count} updates"
    # Clients take a moment to learn that their updates are lost.
    is_loss_recent = open_round.plan and now < open_round.last_loss_at + open_round.plan.margin_seconds
    is_short = delivered_count < min(clients_per_round, assigned_count)
    is_upload_needed = is_short and (open_round.active_upload_count or is_loss_recent)
    is_due = deadline is not None and now >= deadline

    if open_round.is_complete and not is_upload_needed and delivered_count >= min_updates:
        return RoundDecision("seal", "all_delivered", progress)
    if now < open_round.sealable_at:
        return RoundDecision("wait", "taking_over", f"{progress}; a new leader is collecting its state")
    if delivered_count < min_updates and (open_round.extension_count or is_due):
        return RoundDecision(
            "extend" if is_due else "wait",
            "below_min_updates",
            f"{progress}, fewer than min_updates = {min_updates}; it stays open for more clients",
        )
    if deadline is None or open_round.plan is None:
        return RoundDecision("wait", "measuring", f"{progress}; its deadline follows from the first reports")
    if open_round.extension_count and not is_upload_needed:
        return RoundDecision("seal", "reached_min_updates", progress)
    if not is_due:
        return RoundDecision("wait", "training", f"{progress}; its deadline is in {deadline - now:.1f} s")
    grace_end = max(deadline, open_round.sealable_at) + _GRACE_SHARE * open_round.plan.period_seconds
    grace_end = max(grace_end, open_round.last_loss_at + open_round.plan.transfer_seconds)
    if is_upload_needed and now < grace_end:
        return RoundDecision(
            "wait", "uploading", f"{progress}; {open_round.active_upload_count} are arriving"
        )
    return RoundDecision("seal", "deadline", progress)
