"""The self-pause and a job's gain, from the paired evaluations in its history. No I/O.

See journal/paired-evaluation.md.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from fedlap.aggregation.evaluation.comparison import estimate_comparison
from fedlap.aggregation.evaluation.estimates import PAUSE_ERRORS, PooledStatistics, ShareName
from fedlap.coordinator.feedback.pause_threshold import describe_pause_threshold
from fedlap.coordinator.feedback.windows import (
    MAX_POOLED_ROUNDS,
    find_latest_gain,
    iterate_windows,
    list_statistics,
    list_window_sizes,
    select_kind,
)
from fedlap.protocol.evaluation import compute_evaluation_interval, may_hold_earlier_differences
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import LossDetail, RoundSummary
from fedlap.protocol.statistics import UNVERIFIED_WORK, Estimate, JobQuality, RoundStatistics

# A noisy share with a larger standard error says too little to be shown.
_MAX_SHARE_ERROR = 0.1
# The warning about updates without work pools the latest rounds until the share has this standard error.
_TARGET_WORK_ERROR = 0.01
_WORK_ERRORS = 3.0
_MAX_WARNED_WORK_SHARE = 0.5


def estimate_work_share(rounds: Sequence[RoundStatistics], name: ShareName) -> Estimate | None:
    """Return the real part of the work that `rounds` scheduled, unless the noise hides it."""
    share = PooledStatistics(rounds).estimate_share(name) if rounds else None
    if share is None or share.error > _MAX_SHARE_ERROR:
        return None
    return Estimate(min(max(share.value, 0), 1), share.error)


def add_statistics(
    job: JobDescriptor, summary: RoundSummary, statistics: RoundStatistics, history: Sequence[RoundSummary]
) -> RoundSummary:
    """Return `summary`, which follows `history`, with `statistics` and the figures that they give."""
    pool, evaluation = PooledStatistics([statistics]), statistics.evaluation
    loss, diverged = pool.estimate_train_loss(), pool.estimate_diverged_share()
    step_share = estimate_work_share([statistics], "step_share")
    diverged_share = (
        min(diverged.value, 1) if diverged and diverged.value > PAUSE_ERRORS * diverged.error else 0
    )
    gain, scheduled_steps = None, summary.counted_count * job.spec.local_steps
    if evaluation and not may_hold_earlier_differences(job, evaluation):
        reports = list_statistics(history[evaluation.round - 1 :])
        gain = PooledStatistics([*reports, statistics]).estimate_gain()
    return replace(
        summary,
        statistics=statistics,
        train_loss=loss.value if loss else None,
        train_detail=LossDetail(error=loss.error if loss else 0.0, has_diverged=diverged_share >= 0.5),
        diverged_count=round(diverged_share * summary.counted_count),
        gain=gain,
        counted_steps=round(step_share.value * scheduled_steps) if step_share else None,
    )


def assess_comparison(job: JobDescriptor, statistics: RoundStatistics, update_count: int) -> JobQuality:
    if result := estimate_comparison(job, statistics, update_count):
        return JobQuality(comparison=result)
    remedy = "clients_per_round or privacy_epsilon" if job.guarantee else "clients_per_round"
    cause = " to stand out from the noise" if job.guarantee else ""
    return JobQuality(
        limitation=f"no result: too few of {update_count:,} clients have a held-out loss{cause}; "
        f"raise {remedy}"
    )


def assess_quality(
    job: JobDescriptor, history: Sequence[RoundSummary], accepted_version: int = 0
) -> JobQuality:
    """An operator who resumed the job after a divergence has accepted the losses of `accepted_version`."""
    rounds, margin = list_statistics(history), math.log(job.spec.divergence_factor)
    checked = [
        item for item in rounds if item.evaluation and item.evaluation.reference_version >= accepted_version
    ]
    windows = [
        window for kind in ("total", "recent") for window in iterate_windows(select_kind(checked, kind))
    ]
    limitation = f"no two versions{' since the resumption' if accepted_version else ''} have been compared"
    if windows:
        limitation = describe_pause_threshold(job, history, accepted_version)
    # In a later "recent" evaluation, a client may have replaced version 0 with another reference.
    first = [item for item in rounds if item.evaluation and item.evaluation.candidate_version == 1]
    warnings = _describe_missing_work(rounds), _describe_diverged_clients(job, history)
    if warnings[0] is None and _is_work_hidden(rounds):
        limitation += f"; {UNVERIFIED_WORK}"
    return JobQuality(
        gain=find_latest_gain(select_kind(rounds, "total") or first),
        divergence=_find_diverged_majority(history[max(accepted_version, len(history) - MAX_POOLED_ROUNDS) :])
        or _find_rise(windows, margin),
        limitation=limitation,
        warning="; ".join(filter(None, warnings)) or None,
    )


def _find_rise(windows: Sequence[PooledStatistics], margin: float) -> str | None:
    for window in windows:
        if window.compute_rise_score(margin) > PAUSE_ERRORS:
            evaluation, gain = window.rounds[-1].evaluation, window.estimate_gain()
            assert evaluation is not None
            rise = max(-gain.value - gain.error, margin) if gain else margin
            return (
                f"the held-out loss rose by at least {rise:.2g} nats from version "
                f"{evaluation.reference_version} to version {evaluation.candidate_version}"
            )
    return None


def _find_diverged_majority(history: Sequence[RoundSummary]) -> str | None:
    rounds, update_counts = list_statistics(history), [item.counted_count for item in history]
    for size in list_window_sizes(len(rounds)):
        if PooledStatistics(rounds[-size:]).has_diverged_majority(sum(update_counts[-size:])):
            period = f"{size} rounds" if size > 1 else "round"
            return f"at least half of the clients of the last {period} reported a loss that is not finite"
    return None


def _describe_diverged_clients(job: JobDescriptor, history: Sequence[RoundSummary]) -> str | None:
    """A held-out loss that is not finite may be reported only once per evaluation interval."""
    for summary in reversed(history[-compute_evaluation_interval(job) :]):
        if summary.diverged_count:
            statistics = summary.statistics
            is_estimate = statistics is not None and (
                statistics.noise_deviation > 0
                or sum(sums.client_count for sums in statistics.set_sums) != summary.counted_count
                or sum(sums.diverged_count for sums in statistics.set_sums) != summary.diverged_count
            )
            return (
                f"{'about ' if is_estimate else ''}{summary.diverged_count:,} of {summary.counted_count:,} "
                f"clients of round {summary.round} reported a loss that is not finite"
            )
    return None


def _describe_missing_work(rounds: Sequence[RoundStatistics]) -> str | None:
    """It reads only the released sums, so it costs no privacy budget."""
    share = None
    for size in list_window_sizes(len(rounds)):
        pool = PooledStatistics(rounds[-size:])
        share = pool.estimate_share("step_share")
        if share is None or share.error <= _TARGET_WORK_ERROR:
            break
    if share is None or not _is_near_zero(share, _MAX_WARNED_WORK_SHARE):
        return None
    # A client with few chats has a small share of real steps, but has a training loss.
    if (training_share := pool.estimate_training_share()) and not _is_near_zero(training_share, 1):
        return None
    bound = "none of the recent steps ran on real examples"
    if share.error:
        max_share = max(share.value, 0) + _WORK_ERRORS * share.error
        bound = f"real examples filled at most {max_share:.0%} of the recent token budget"
    return f"the updates hold no measurable work: {bound}"


def _is_work_hidden(rounds: Sequence[RoundStatistics]) -> bool:
    """Return whether the pooled rounds are within _WORK_ERRORS standard errors of holding no work at all."""
    if not rounds:
        return False
    pool = PooledStatistics(rounds[-MAX_POOLED_ROUNDS:])
    shares = [item for item in (pool.estimate_share("step_share"), pool.estimate_training_share()) if item]
    return bool(shares) and all(item.error and item.value <= _WORK_ERRORS * item.error for item in shares)


def _is_near_zero(share: Estimate, max_share: float) -> bool:
    """Return whether `share` is within _WORK_ERRORS standard errors of 0, and as many below `max_share`."""
    radius = _WORK_ERRORS * share.error
    return share.value <= radius and max(share.value, 0) + radius <= max_share
