"""The answer to "Is it getting better?", from the same evaluations as the self-pause. No I/O."""

import math
from typing import Literal, NamedTuple

from fedlap.protocol.operator_messages import JobStatus
from fedlap.protocol.statistics import Gain

UNKNOWN_HEADLINE = "Not known yet"
DIVERGENCE_CODES = ("diverged", "finished_diverged", "cancelled_diverged")
# The best of many gains exceeds the latest by more than any one does.
_BEST_GAIN_ERROR_FACTOR = 1.5
# Fewer clients or reports widen an interval by more than this.
_WIDER_ERROR_FACTOR = 1.5


class Verdict(NamedTuple):
    headline: str
    detail: str
    level: Literal["good", "neutral", "warning"] = "neutral"


def _join_clauses(*clauses: str) -> str:
    return " ".join(f"{clause[0].upper()}{clause[1:]}." for clause in clauses)


def _find_larger_gain(job: JobStatus, latest: Gain) -> Gain | None:
    gains = [
        gain
        for summary in job.history
        if (gain := summary.gain)
        and not gain.reference_version
        and gain.version < latest.first_version
        and gain.value - latest.value
        > _BEST_GAIN_ERROR_FACTOR * math.hypot(gain.sample_error, latest.sample_error)
    ]
    return max(gains, key=lambda gain: gain.value - gain.sample_error, default=None)


def _find_narrower_gain(job: JobStatus, latest: Gain) -> Gain | None:
    """Return the latest clear gain, if `latest` is inconclusive only because of its wider interval."""
    for summary in reversed(job.history):
        gain, evaluation = summary.gain, summary.statistics and summary.statistics.evaluation
        if (
            gain
            and evaluation
            and evaluation.kind == "total"
            and _WIDER_ERROR_FACTOR * gain.error < latest.error
        ):
            is_consistent = abs(gain.value - latest.value) <= latest.error
            return gain if is_consistent and abs(gain.value) > gain.error else None
    return None


def describe_quality(job: JobStatus) -> Verdict:
    verdict = _judge_job(job)
    return verdict._replace(level="warning") if job.quality.warning else verdict


def _judge_job(job: JobStatus) -> Verdict:
    gain, clauses = job.quality.gain, job.quality.list_clauses()
    if job.quality.divergence or job.reason_code in DIVERGENCE_CODES:
        divergence = job.quality.divergence or "the loss diverged"
        return Verdict("No, diverged", _join_clauses(divergence, *clauses), "warning")
    if result := job.quality.comparison:
        return _judge_gain(-result.difference, result.error, clauses)
    if gain is None:
        return Verdict(UNKNOWN_HEADLINE, _join_clauses(*clauses, "compare versions with fedlap eval"))
    if gain.value >= -gain.error and (best := _find_larger_gain(job, gain)):
        headline = "Yes, but past its best" if gain.value > gain.error else "Not clear"
        return Verdict(headline, _join_clauses(*clauses, best.format_clause()), "warning")
    if abs(gain.value) <= gain.error and (earlier := _find_narrower_gain(job, gain)):
        return _judge_gain(earlier.value, earlier.error, [earlier.format_clause(), *clauses])
    return _judge_gain(gain.value, gain.error, clauses)


def _judge_gain(gain_nats: float, error_nats: float, clauses: list[str]) -> Verdict:
    if gain_nats < -error_nats:
        return Verdict("No, worse", _join_clauses(*clauses), "warning")
    if gain_nats > error_nats:
        return Verdict("Yes", _join_clauses(*clauses), "good")
    return Verdict("No clear change", _join_clauses(*clauses))
