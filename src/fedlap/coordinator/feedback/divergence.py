"""Decides from a job's history whether it has diverged. No I/O. See journal/divergence.md."""

import math
from collections.abc import Sequence
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from fedlap.coordinator.feedback.cohort_changes import (
    find_last_absence,
    find_reporter_change,
    list_change_rounds,
)
from fedlap.coordinator.feedback.loss_curve import (
    LATEST_COUNT,
    LossCurve,
    create_held_out_curve,
    create_train_curve,
    list_held_out_losses,
)
from fedlap.coordinator.feedback.losses import REPORT_WINDOW_ROUNDS, count_reports
from fedlap.coordinator.feedback.pooled_losses import find_pooled_rise, has_pooled_diverged_majority
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.losses import HIGH_LOSS
from fedlap.protocol.operator_messages import RoundSummary

# A client measures its held-out loss on the same examples every time, so this share of the margin suffices.
HELD_OUT_MARGIN_SHARE = 0.5
# The log losses of two cohorts of n clients may differ by this over sqrt(n - 1). For a large n that is three
# standard deviations if one client's is 0.3. The best and the worst of many small cohorts differ by more.
_COHORT_LOG_DIFFERENCE = 1.3
# After this many changes, cohorts differ by at most this multiple of the largest step so far.
_MIN_CHANGE_COUNT, _MAX_STEP_MULTIPLE = 5, 4
_POOLED_COUNT = 10
_MIN_HIGH_ROUNDS, _HIGH_WINDOW_ROUNDS = 7, 10
# Release 0.3.0 recorded this training loss for a round in which all clients diverged.
_FORMER_DIVERGED_LOSS = 1000.0


def find_divergence(job: JobRecord, *, allows_cohort_difference: bool = True) -> str | None:
    """Return the reason to pause. An operator who resumed it after a divergence has accepted those losses."""
    history = list(job.history)
    accepted_version = job.get_accepted_version()
    summaries = history[accepted_version:]
    # The latest cohort's own losses need no margin for the difference between cohorts.
    change_version = max((item.round for item in history if item.is_cohort_changing), default=0)
    margin = job.spec.divergence_factor - 1
    reporter_version = find_reporter_change(history)
    held_out_version = max(change_version, reporter_version or 0)
    train_share = cohort_share = 0.0
    if allows_cohort_difference:
        train_share = _estimate_cohort_share(summaries)
        cohort_share = _estimate_cohort_share(history)
        if reporter_version is not None:
            cohort_share = compute_max_cohort_share(_estimate_reporter_count(history))
    is_held_out_widened = cohort_share > HELD_OUT_MARGIN_SHARE * margin
    return (
        _find_diverged_majority(summaries, has_noise=job.loss_error > 0)
        or _find_train_rise(job, summaries, train_share)
        or (_find_train_rise(job, history[change_version:], 0.0) if train_share > margin else None)
        or _find_diverged_held_out(history, accepted_version)
        or _find_held_out_rise(job, history, accepted_version, cohort_share)
        or (_find_latest_cohort_rise(job, history, held_out_version) if is_held_out_widened else None)
        or (_find_recurring_reporters_rise(job, history) if is_held_out_widened else None)
        or (_find_pooled_divergence(job, history, cohort_share) if job.loss_error else None)
    )


def _estimate_cohort_share(summaries: Sequence[RoundSummary]) -> float:
    """Return the share by which a change of clients can raise the loss within `summaries`."""
    if not any(item.is_cohort_changing for item in summaries):
        return 0.0
    return compute_max_cohort_share(fmean(item.counted_count for item in summaries))


def _estimate_reporter_count(history: Sequence[RoundSummary]) -> float:
    """Return the mean number of clients in a held-out loss, at most the cohort's. One must be known."""
    counts = (count_reports(detail) for _, loss, detail in list_held_out_losses(history) if loss is not None)
    return min(fmean(filter(None, counts)), fmean(item.counted_count for item in history))


def compute_max_cohort_share(cohort_size: float) -> float:
    """Return the share by which the losses of two sets of `cohort_size` clients may differ."""
    return math.expm1(_COHORT_LOG_DIFFERENCE / math.sqrt(max(cohort_size - 1, 1)))


def _limit_cohort_share(share: float, curve: LossCurve, summaries: Sequence[RoundSummary]) -> float:
    """Return `share`, or less if the cohorts before the latest values of `curve` had similar losses."""
    losses, versions = curve.losses[:-LATEST_COUNT], curve.versions[:-LATEST_COUNT]
    cohort_indices = np.searchsorted(list_change_rounds(summaries), versions)
    if np.count_nonzero(np.diff(cohort_indices)) < _MIN_CHANGE_COUNT or losses.min() <= 0:
        return share
    max_step = np.abs(np.diff(np.log(losses))).max()
    return math.expm1(min(math.log1p(share), _MAX_STEP_MULTIPLE * max_step))


def _find_diverged_majority(summaries: Sequence[RoundSummary], has_noise: bool) -> str | None:
    if not has_noise:
        for item in summaries[-REPORT_WINDOW_ROUNDS - 1 :]:
            if 2 * item.diverged_count > item.present_count:
                clients = f"{item.diverged_count} of {item.present_count} clients"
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


def _find_train_rise(job: JobRecord, summaries: Sequence[RoundSummary], min_share: float) -> str | None:
    curve, factor = create_train_curve(summaries, job.loss_error), job.spec.divergence_factor
    if (level := curve.find_best_level()) is None:
        return None
    name, min_share = curve.describe_loss("training loss"), _limit_cohort_share(min_share, curve, summaries)
    if (loss := curve.find_rise(level, max(factor - 1, min_share))) is None:
        high_count = sum(item.train_detail.is_high for item in summaries[-_HIGH_WINDOW_ROUNDS:])
        if high_count < _MIN_HIGH_ROUNDS or factor * level.loss > HIGH_LOSS:
            return None
        return f"the {name} rose from {level.loss:.3f} to above {HIGH_LOSS:g} for most clients"
    return (
        f"the {name} rose from {level.loss:.3f} to {loss:.3f}, and stayed above "
        f"divergence_factor = {factor} times its best level for {LATEST_COUNT} rounds"
    )


def _find_latest_cohort_rise(
    job: JobRecord, history: Sequence[RoundSummary], change_version: int
) -> str | None:
    """The reference includes the first held-out loss that the latest cohort measured."""
    versions = (item.round for item in history[change_version:] if item.held_out_loss is not None)
    if (first_version := next(versions, None)) is None:
        return None
    return _find_held_out_rise(job, history, max(first_version, job.get_accepted_version()), 0.0)


def _find_recurring_reporters_rise(job: JobRecord, history: Sequence[RoundSummary]) -> str | None:
    """A rise needs no margin for other clients if the same clients reported a loss before and after it.

    None of them may have been absent in between: a client that loses its history may return with another
    held-out example.
    """
    accepted_version = job.get_accepted_version()
    if (reason := _find_held_out_rise(job, history, accepted_version, 0.0)) is None:
        return None
    digests = {
        version: detail.reporter_digest
        for version, loss, detail in list_held_out_losses(history)[accepted_version:]
        if loss is not None
    }
    for digest in set(list(digests.values())[-LATEST_COUNT:]) - {""}:
        absence_version = find_last_absence(job.spec, history, digest)
        versions = {number for number, item in digests.items() if item == digest and number > absence_version}
        selected_history = [
            item if item.round in versions else replace(item, held_out_loss=None) for item in history
        ]
        if versions and _find_held_out_rise(job, selected_history, min(versions), 0.0):
            return reason
    return None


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


def _find_held_out_rise(
    job: JobRecord, history: Sequence[RoundSummary], reference_version: int, min_share: float
) -> str | None:
    """The loss must exceed version 0's, and the last ones up to `reference_version`."""
    curve = create_held_out_curve(history, job.loss_error)
    # Noise can hide version 0's loss. The first one that is known then stands for it.
    start = max(int((curve.versions <= reference_version).sum()), 1)
    if curve.size - start < LATEST_COUNT:
        return None
    level = max(map(curve.get_level, {0, *range(max(start - LATEST_COUNT, 0), start)}))
    share, end = HELD_OUT_MARGIN_SHARE * (job.spec.divergence_factor - 1), curve.size
    # Reports for several versions can arrive together. The rise itself must not count as a cohort's step.
    min_end = max(curve.size - REPORT_WINDOW_ROUNDS, start + LATEST_COUNT)
    while end > min_end and curve.losses[end - LATEST_COUNT - 1] > (1 + share) * level.loss:
        end -= 1
    share = max(share, _limit_cohort_share(min_share, curve.select_values(slice(end)), history))
    levels, name = {start: level}, curve.describe_loss("held-out loss")
    if start == 1 and curve.errors[0] > share * level.loss / 4 and curve.size > _POOLED_COUNT:
        # Version 0's loss is too noisy to show this margin, so the first ones together also stand for it.
        levels[_POOLED_COUNT] = curve.select_values(slice(_POOLED_COUNT)).compute_mean_level()
    for index, reference in levels.items():
        if (loss := curve.select_values(slice(index, None)).find_rise(reference, share)) is not None:
            if index != start:
                return f"the {name} rose from {reference.loss:.3f} in its first values to {loss:.3f}"
            first = f"{curve.losses[0]:.3f} at version {curve.versions[0]:.0f}"
            return f"the {name} rose from {first} to {curve.losses[-1]:.3f}"
    return None


def _find_pooled_divergence(
    job: JobRecord, history: Sequence[RoundSummary], cohort_share: float
) -> str | None:
    """The first values together stand for the best level, and for the held-out loss of version 0."""
    accepted_version, margin = job.get_accepted_version(), job.spec.divergence_factor - 1
    if not (summaries := history[accepted_version:]):
        return None
    update_count = fmean(item.counted_count for item in summaries)
    train_details = [item.train_detail for item in summaries]
    if has_pooled_diverged_majority(summaries):
        return "most clients reported a diverging loss in the latest rounds"
    held_out_details = [item[2] for item in list_held_out_losses(history)[accepted_version:]]
    for name, details, share in (
        ("training", train_details, margin),
        ("held-out", held_out_details, HELD_OUT_MARGIN_SHARE * margin),
    ):
        if rise := find_pooled_rise(details, update_count, max(share, cohort_share)):
            return (
                f"the {name} loss, capped at {rise.cap:g}, rose from {rise.first_loss:.3f} in its first "
                f"{rise.first_count} measurements to {rise.latest_loss:.3f} in its last {rise.latest_count}"
            )
    return None
