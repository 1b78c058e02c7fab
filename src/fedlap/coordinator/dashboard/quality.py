"""The answer to "Is it getting better?", from the same curves and tests as the self-pause. No I/O."""

import itertools
import math
from statistics import fmean
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedlap.coordinator.feedback.divergence import compute_max_cohort_share
from fedlap.coordinator.feedback.loss_curve import (
    LATEST_COUNT,
    LossCurve,
    create_held_out_curve,
    create_train_curve,
)
from fedlap.coordinator.feedback.losses import count_reports
from fedlap.protocol.losses import RISE_ERRORS
from fedlap.protocol.operator_messages import JobStatus

UNKNOWN_HEADLINE = "Not known yet"
DIVERGENCE_CODES = ("diverged", "finished_diverged", "cancelled_diverged")
_MAX_LATEST_COUNT = 20
_TREND_ERRORS = 3.0
_SPIKE_DEVIATIONS = 5.0
_MIN_RISE_SHARE = 0.1
# Other clients have other losses, and successive rounds share too many clients to show by how much.
# A cohort of n may differ from another by this share over sqrt(n), up to the maximum.
_COHORT_SHARE = 0.5
_MAX_COHORT_SHARE = 0.15
# A rise that takes back less than this share of the fall leaves the improvement.
_MINOR_RISE_SHARE = 0.1
# The means of constant losses differ by their rounding errors.
_ROUNDING_SHARE = 1e-9


class Verdict(NamedTuple):
    headline: str
    detail: str
    level: Literal["good", "neutral", "warning"] = "neutral"


def describe_loss_noise(job: JobStatus) -> str:
    if not job.loss_error:
        return ""
    return (
        f"A typical loss has privacy noise with a standard deviation of about {job.loss_error:.2f}. "
        f"The self-pause can miss a rise of {RISE_ERRORS:g} times that. "
        "fedlap eval measures a version exactly."
    )


def assess_quality(job: JobStatus) -> Verdict:
    """A warning about either loss decides, then held-out loss, unless it is too sparse to show a trend."""
    held_out_curve = create_held_out_curve(job.history, job.loss_error)
    train_curve, cohort_share = create_train_curve(job.history, job.loss_error), _estimate_cohort_share(job)
    held_out = _assess_held_out_curve(held_out_curve, cohort_share)
    train = _assess_curve("Training", train_curve, cohort_share)
    warning = next((verdict for verdict in (held_out, train) if verdict.level == "warning"), None)
    if job.reason_code in DIVERGENCE_CODES:
        detail = warning.detail if warning else "The service found that the loss diverged."
        return Verdict("No, diverged", detail, "warning")
    if warning:
        return warning
    if job.accepted_version and job.latest_version < job.accepted_version + LATEST_COUNT:
        return Verdict("Not clear", "The job was resumed after its loss diverged.", "warning")
    for summary in job.history[-LATEST_COUNT:]:
        if 2 * summary.diverged_count > summary.present_count or summary.held_out_detail.has_diverged:
            return Verdict("Not clear", f"Most losses of round {summary.round} were not finite.", "warning")
    if job.history and not train_curve.size and not held_out_curve.size:
        cause = "The privacy noise hides any loss." if job.loss_error else "No loss was reported."
        return Verdict(UNKNOWN_HEADLINE, f"{cause} Compare versions with fedlap eval.")
    is_decisive = held_out.headline.startswith("Yes") or held_out_curve.size >= _MAX_LATEST_COUNT
    return held_out if is_decisive else train


def _estimate_cohort_share(job: JobStatus) -> float:
    if not any(summary.is_cohort_changing for summary in job.history):
        return 0.0
    cohort_size = fmean(summary.counted_count for summary in job.history)
    return min(_COHORT_SHARE / math.sqrt(cohort_size), _MAX_COHORT_SHARE)


def _assess_held_out_curve(curve: LossCurve, cohort_share: float) -> Verdict:
    """A verdict must also hold without the steps at which other clients began to report the loss."""
    verdict, offsets = _assess_curve("Held-out", curve, cohort_share), _sum_reporter_steps(curve)
    if not offsets.any():
        return verdict
    adjusted_curve = curve._replace(
        losses=curve.losses - offsets,
        reference_losses=curve.reference_losses - offsets,
        outlier_shares=np.zeros(curve.size),  # Trimming would read the histograms, which have no offset.
    )
    adjusted = _assess_curve("Held-out", adjusted_curve, cohort_share)
    has_warning = verdict.level == "warning" or adjusted.headline == "No, worse"
    is_doubtful_gain = verdict.headline.startswith("Yes") and not adjusted.headline.startswith("Yes")
    if verdict.level == adjusted.level == "warning" or not (has_warning or is_doubtful_gain):
        return verdict
    detail = (
        f"Held-out loss went from {curve.losses[0]:.3f} to {curve.losses[-1]:.3f}, but the clients that "
        "report it have changed. Compare versions with fedlap eval."
    )
    return Verdict("Not clear", detail, "warning" if has_warning else "neutral")


def _sum_reporter_steps(curve: LossCurve) -> NDArray[np.float64]:
    """Return for each value the sum of the steps up to it that a lasting change of its clients explains."""
    reporters = [(count_reports(item), item.reporter_digest) for item in curve.details]
    offsets, start, previous_end = np.zeros(curve.size), 0, 0
    offsets_by_digest: dict[str, float] = {}
    for (count, digest), group in itertools.groupby(reporters):
        end = start + len(list(group))
        if count and (start == 0 or end - start >= LATEST_COUNT):
            index = previous_end - 1
            # The step follows the previous clients' last value. It includes any trend during the gap.
            index = max(item for item in range(index, start) if reporters[item] == reporters[index])
            if previous_end and reporters[index] != (count, digest):
                loss = curve.losses[index]
                max_step = abs(loss) * compute_max_cohort_share(min(count, reporters[index][0]))
                steps = np.clip(curve.losses[index + 1 : start + 1] - loss, -max_step, max_step)
                offsets[index + 1 : start] += steps[:-1]
                offsets[start:] += steps[-1]
            if digest:  # Clients that return need no estimate, which would also remove some of the trend.
                offsets[start:] = offsets_by_digest.setdefault(digest, offsets[start])
            previous_end = end
        start = end
    return offsets


def _assess_curve(name: str, curve: LossCurve, cohort_share: float) -> Verdict:
    if curve.size < 2 * LATEST_COUNT or (best := curve.find_best_level()) is None:
        return Verdict(UNKNOWN_HEADLINE, f"A trend needs the loss of {2 * LATEST_COUNT} rounds.")
    # The baseline does not grow with the job, because it would absorb the early rounds' improvement.
    first = curve.select_values(slice(LATEST_COUNT))
    latest = curve.select_values(slice(-min(curve.size // 2, _MAX_LATEST_COUNT), None))
    first_loss, latest_loss, last_loss = first.losses.mean(), latest.losses.mean(), curve.losses[-1]
    # The best and the worst of many cohorts differ by more than any two.
    min_rise_share = max(_MIN_RISE_SHARE, 1.5 * cohort_share)
    risen_loss = curve.find_rise(best, min_rise_share)
    spike_margin = _SPIKE_DEVIATIONS * max(best.scatter, curve.errors[-1])
    trimmed_last_loss = latest.trim_losses(best.outlier_share)[-1]
    has_spike = trimmed_last_loss - best.loss > max(spike_margin, min_rise_share * abs(best.loss))
    if risen_loss is not None or has_spike:
        high_loss, start_loss = last_loss if risen_loss is None else risen_loss, curve.losses[0]
        detail = f"{name} loss went from {start_loss:.3f} to its best level, {best.loss:.3f}, "
        detail += f"and then rose to {high_loss:.3f}."
        if max(high_loss, last_loss) - best.loss < _MINOR_RISE_SHARE * (first_loss - best.loss):
            fall = f" That is a fall of {1 - high_loss / start_loss:.0%}." if start_loss > 0 else ""
            return Verdict("Yes, but past its best", detail + fall)
        return Verdict("Not clear" if risen_loss is None else "No, worse", detail, "warning")

    detail = (
        f"{name} loss {first_loss:.3f} → {latest_loss:.3f}, "
        f"as means of its first {first.size} and latest {latest.size} values."
    )
    # Successive differences measure the noise without the trend.
    scatter = math.sqrt(np.mean(np.diff(curve.losses) ** 2) / 2)
    variances = (np.mean(np.maximum(part.errors, scatter) ** 2) / part.size for part in (first, latest))
    min_share = max(cohort_share, _ROUNDING_SHARE)
    min_change = max(_TREND_ERRORS * math.sqrt(sum(variances)), min_share * abs(first_loss))
    if first.trim_losses(latest.outlier_shares.mean()).mean() - latest_loss > min_change:
        return Verdict("Yes", detail, "good")
    if latest.trim_losses(first.outlier_shares.mean()).mean() - first_loss > min_change:
        return Verdict("No, worse", detail, "warning")
    return Verdict("No clear change", detail)
