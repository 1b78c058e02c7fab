"""The reason code and reason of a finished job, which say what the self-pause could not check. No I/O."""

import weakref

import numpy as np

from fedlap.aggregation.statistics import EVALUATION_INTERVAL_STEPS
from fedlap.coordinator.feedback.divergence import HELD_OUT_MARGIN_SHARE, find_divergence
from fedlap.coordinator.feedback.loss_curve import (
    LATEST_COUNT,
    LossCurve,
    create_held_out_curve,
    create_train_curve,
)
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.losses import RISE_ERRORS

_verdicts: dict[int, tuple[str, str]] = {}
"""By the id of a history. Every list of jobs asks for all of them, on the leader's loop."""


def describe_finished_job(job: JobRecord) -> tuple[str, str]:
    if (key := id(job.history)) not in _verdicts:
        _verdicts[key] = _judge_finished_job(job)
        weakref.finalize(job.history, _verdicts.pop, key)
    return _verdicts[key]


def _judge_finished_job(job: JobRecord) -> tuple[str, str]:
    reason = f"all {job.spec.rounds} rounds are committed"
    if divergence := find_divergence(job):
        return "finished_diverged", f"{reason}, but {divergence}"
    if limitation := _describe_limitation(job):
        return "finished", f"{reason}, but {limitation}; compare its versions with fedlap eval"
    return "finished", reason


def _describe_limitation(job: JobRecord) -> str | None:
    """Return why the job may have diverged although find_divergence has no reason."""
    history, margin = list(job.history), job.spec.divergence_factor - 1
    if len(history) <= LATEST_COUNT:
        return None
    if reason := find_divergence(job, allows_cohort_difference=False):
        return f"{reason}, which a change of clients may explain"
    train_curve = create_train_curve(history, job.loss_error)
    if job.loss_error and 2 * train_curve.size < len(history):
        return "the privacy noise hides its losses, so it is not checked for divergence"
    held_out_curve = create_held_out_curve(history, job.loss_error)
    hidden_rises = [
        f"{rise:.2g} in the {name} loss"
        for name, curve, share in (
            ("training", train_curve, margin),
            ("held-out", held_out_curve, HELD_OUT_MARGIN_SHARE * margin),
        )
        if job.loss_error and (rise := _estimate_hidden_rise(curve, share))
    ]
    if hidden_rises:
        return f"with privacy noise the self-pause can miss a rise of {' and of '.join(hidden_rises)}"
    if all(item.train_loss is None for item in history[-LATEST_COUNT:]):
        return f"the last {LATEST_COUNT} have no training loss, so they are not checked for divergence"
    max_gap = LATEST_COUNT * max(EVALUATION_INTERVAL_STEPS / job.spec.local_steps, 1)
    if held_out_curve.size and len(history) - (version := held_out_curve.versions[-1]) > max_gap:
        return f"no version after {version:.0f} has a held-out loss"
    return None


def _estimate_hidden_rise(curve: LossCurve, share: float) -> float | None:
    """Return the rise that a job's first or last values cannot show, if it exceeds `share` of the loss."""
    if not curve.size:
        return None
    rise = float(np.median(np.maximum(RISE_ERRORS * curve.errors, curve.max_shifts)))
    return rise if rise > share * np.median(curve.losses) else None
