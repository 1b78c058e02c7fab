"""Per-round loss from the clients' reports, and the divergence check. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from statistics import fmean, median_low

from msgspec.structs import replace

from fedlap.aggregation.statistics import DIVERGED_LOSS
from fedlap.coordinator.scheduling.round_machine import RoundMachine
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.device_messages import LossReport
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import RoundSummary

# A report may arrive after its round's commit, so it is merged into the summary later.
REPORT_WINDOW_ROUNDS = 4
# A median needs the reports of this share of the counted clients.
_MIN_REPORT_SHARE = 0.1
_LEVEL_WINDOW_ROUNDS = 5
_COMPARED_ROUNDS = 100
_DIVERGENCE_ROUNDS = 3
# Near zero, a large ratio of two losses is noise.
_MIN_DIVERGENCE_NATS = 0.5
# Held-out loss is measured on the same examples every time, so this share of the margin suffices.
_HELD_OUT_MARGIN_SHARE = 0.5
# Under a guarantee the best level and the initial loss are partly noise.
_NOISE_MARGIN_ERRORS = 3


class LossReportStore:
    """Takes medians of enough reports, so that one client cannot distort the curve or pause the job."""

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._train_losses: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self._held_out_losses: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self._diverged_ids: defaultdict[int, set[str]] = defaultdict(set)

    def add_report(self, client_id: str, report: LossReport) -> None:
        """A client reports the training loss and the held-out loss of one round separately."""
        if report.train_loss is not None:
            self._train_losses[report.round][client_id] = report.train_loss
        if report.held_out_loss is not None:
            self._held_out_losses[report.round][client_id] = report.held_out_loss
        if report.is_diverged:
            self._diverged_ids[report.round].add(client_id)

    def discard_reports(self, latest_version: int) -> None:
        for reports in (self._train_losses, self._held_out_losses, self._diverged_ids):
            for number in [number for number in reports if number < latest_version - REPORT_WINDOW_ROUNDS]:
                del reports[number]

    def merge_into_summaries(
        self, summaries: Sequence[RoundSummary], released_losses: Mapping[int, float]
    ) -> tuple[RoundSummary, ...]:
        """Add the reported losses, and the held-out losses by version that came inside a masked sum."""
        return tuple(self._merge_into_summary(summary, released_losses) for summary in summaries)

    def find_diverged_round(self, open_rounds: Sequence[RoundMachine], resumed_version: int) -> str | None:
        """Return the reason to pause if most clients of an open round reported that it diverged."""
        for open_round in open_rounds:
            if open_round.number > resumed_version and (ids := self._diverged_ids.get(open_round.number)):
                count, cohort_size = len(ids.intersection(open_round.client_ids)), len(open_round.client_ids)
                # Exactly half suffices if the other half cannot reach min_updates, as in a cohort of two.
                if 2 * count > cohort_size or (2 * count == cohort_size and count < self._job.min_updates):
                    clients = f"{count} of {cohort_size} clients"
                    return f"{clients} reported a diverging loss in round {open_round.number}"
        return None

    def _merge_into_summary(
        self, summary: RoundSummary, released_losses: Mapping[int, float]
    ) -> RoundSummary:
        min_count = max(min(3, self._job.min_updates), _MIN_REPORT_SHARE * summary.counted_count)

        def get_median(losses: Mapping[str, float] | None, default: float | None) -> float | None:
            usable_losses = [loss for loss in (losses or {}).values() if abs(loss) < 1e30]
            return median_low(usable_losses) if len(usable_losses) >= min_count else default

        def get_held_out_loss(version: int, default: float | None) -> float | None:
            return get_median(self._held_out_losses.get(version), released_losses.get(version, default))

        initial_loss = get_held_out_loss(0, summary.initial_held_out_loss) if summary.round == 1 else None
        return replace(
            summary,
            train_loss=get_median(self._train_losses.get(summary.round), summary.train_loss),
            held_out_loss=get_held_out_loss(summary.round, summary.held_out_loss),
            initial_held_out_loss=initial_loss,
            diverged_count=max(len(self._diverged_ids.get(summary.round, ())), summary.diverged_count),
        )


def find_divergence(job: JobRecord) -> str | None:
    """Return the reason to pause if the latest losses are all far above their best or their initial level."""
    factor = job.spec.divergence_factor
    summaries = [item for item in job.history[-_COMPARED_ROUNDS:] if item.round > job.resumed_version]
    losses = [summary.train_loss for summary in summaries if summary.train_loss is not None]
    earlier, recent = losses[:-_DIVERGENCE_ROUNDS], losses[-_DIVERGENCE_ROUNDS:]
    levels = [fmean(earlier[max(end - _LEVEL_WINDOW_ROUNDS, 0) : end]) for end in range(1, len(earlier) + 1)]
    if job.loss_error and recent.count(DIVERGED_LOSS) == _DIVERGENCE_ROUNDS:
        return f"most clients reported a diverging loss for {_DIVERGENCE_ROUNDS} rounds"
    noise_margin = _NOISE_MARGIN_ERRORS * job.loss_error
    if levels and min(recent) - noise_margin > min(levels) + _compute_margin(min(levels), factor):
        return (
            f"the training loss rose from {min(levels):.3f} to {recent[-1]:.3f}, and stayed above "
            f"divergence_factor = {factor} times its best level for {_DIVERGENCE_ROUNDS} rounds"
        )
    losses = [summary.held_out_loss for summary in summaries if summary.held_out_loss is not None]
    if len(losses) < _DIVERGENCE_ROUNDS or (initial_loss := job.history[0].initial_held_out_loss) is None:
        return None
    # An operator who resumed the job has accepted the loss at that time.
    accepted = job.history[max(job.resumed_version - _LEVEL_WINDOW_ROUNDS - 2, 0) : job.resumed_version]
    level = max([initial_loss, *(summary.held_out_loss or 0.0 for summary in accepted)])
    margin = _HELD_OUT_MARGIN_SHARE * _compute_margin(level, factor) + noise_margin
    if min(losses[-_DIVERGENCE_ROUNDS:]) <= level + margin:
        return None
    return f"the held-out loss rose from {initial_loss:.3f} at version 0 to {losses[-1]:.3f}"


def _compute_margin(level: float, divergence_factor: float) -> float:
    return max((divergence_factor - 1) * level, _MIN_DIVERGENCE_NATS)
