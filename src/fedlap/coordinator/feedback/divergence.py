"""Decides from a job's history whether it has diverged. No I/O. See journal/divergence.md."""

from collections.abc import Sequence

from fedlap.coordinator.feedback.loss_curve import (
    LATEST_COUNT,
    create_held_out_curve,
    create_train_curve,
    list_held_out_losses,
)
from fedlap.coordinator.feedback.losses import REPORT_WINDOW_ROUNDS
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.operator_messages import RoundSummary

# Held-out loss is measured on the same examples every time, so this share of the margin suffices.
_HELD_OUT_MARGIN_SHARE = 0.5
# Release 0.3.0 recorded this training loss for a round in which all clients diverged.
_FORMER_DIVERGED_LOSS = 1000.0


def find_divergence(job: JobRecord) -> str | None:
    """Return the reason to pause. An operator who resumed it after a divergence has accepted those losses."""
    history = list(job.history)
    summaries = history[job.get_accepted_version() :]
    return (
        _find_diverged_majority(summaries, has_noise=job.loss_error > 0)
        or _find_train_rise(job, summaries)
        or _find_diverged_held_out(history, job.get_accepted_version())
        or _find_held_out_rise(job, history)
    )


def _find_diverged_majority(summaries: Sequence[RoundSummary], has_noise: bool) -> str | None:
    if not has_noise:
        for item in summaries[-REPORT_WINDOW_ROUNDS - 1 :]:
            if 2 * item.diverged_count > item.assigned_count:
                clients = f"{item.diverged_count} of {item.assigned_count} clients"
                return f"{clients} reported a diverging loss in round {item.round}"
        return None
    latest = summaries[-LATEST_COUNT:]
    diverged_count = sum(
        item.counted_count if item.train_loss == _FORMER_DIVERGED_LOSS else item.diverged_count
        for item in latest
    )
    if len(latest) == LATEST_COUNT and 2 * diverged_count > sum(item.counted_count for item in latest):
        return f"most clients reported a diverging loss in the last {LATEST_COUNT} rounds"
    return None


def _find_train_rise(job: JobRecord, summaries: Sequence[RoundSummary]) -> str | None:
    curve, factor = create_train_curve(summaries, job.loss_error), job.spec.divergence_factor
    if (level := curve.find_best_level()) is None or (loss := curve.find_rise(level, factor - 1)) is None:
        return None
    return (
        f"the training loss rose from {level.loss:.3f} to {loss:.3f}, and stayed above "
        f"divergence_factor = {factor} times its best level for {LATEST_COUNT} rounds"
    )


def _find_diverged_held_out(history: Sequence[RoundSummary], accepted_version: int) -> str | None:
    """A held-out loss that is not finite counts only if version 0's was: an example may be the cause."""
    verdicts = [
        (version, detail.has_diverged)
        for version, loss, detail in list_held_out_losses(history)
        if loss is not None or detail.has_diverged
    ]
    latest = [is_diverged for version, is_diverged in verdicts if version > accepted_version][-LATEST_COUNT:]
    if latest.count(True) < LATEST_COUNT or verdicts[0] == (0, True):
        return None
    return f"most clients' held-out loss was not finite in the last {LATEST_COUNT} measurements"


def _find_held_out_rise(job: JobRecord, history: Sequence[RoundSummary]) -> str | None:
    curve = create_held_out_curve(history, job.loss_error)
    # Noise can hide version 0's loss. The first one that is known then stands for it.
    start = max(int((curve.versions <= job.get_accepted_version()).sum()), 1)
    if curve.size - start < LATEST_COUNT:
        return None
    level = max(map(curve.get_level, {0, *range(max(start - LATEST_COUNT, 0), start)}))
    share = _HELD_OUT_MARGIN_SHARE * (job.spec.divergence_factor - 1)
    if curve.select_values(slice(start, None)).find_rise(level, share) is None:
        return None
    first = f"{curve.losses[0]:.3f} at version {curve.versions[0]:.0f}"
    return f"the held-out loss rose from {first} to {curve.losses[-1]:.3f}"
