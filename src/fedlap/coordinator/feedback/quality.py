"""The self-pause and a job's gain, from the paired evaluations in its history. No I/O.

See journal/paired-evaluation.md.
"""

import math
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from fedlap.aggregation.evaluation.comparison import estimate_comparison
from fedlap.aggregation.evaluation.estimates import MIN_CLIENT_COUNT, PooledStatistics, ShareName
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import LossDetail, RoundSummary
from fedlap.protocol.statistics import Estimate, Gain, JobQuality, RoundStatistics

PAUSE_ERRORS = 4.5
"""The self-pause needs an excess of this many standard errors."""
MAX_POOLED_ROUNDS = 512
# A noisy share with a larger standard error says too little to be shown.
_MAX_SHARE_ERROR = 0.1


def list_statistics(history: Sequence[RoundSummary]) -> list[RoundStatistics]:
    return [summary.statistics for summary in history[-MAX_POOLED_ROUNDS:] if summary.statistics]


def estimate_work_share(rounds: Sequence[RoundStatistics], name: ShareName) -> Estimate | None:
    """Return the real part of the work that `rounds` scheduled, unless the noise hides it."""
    share = PooledStatistics(rounds).estimate_share(name) if rounds else None
    if share is None or share.error > _MAX_SHARE_ERROR:
        return None
    return Estimate(min(max(share.value, 0), 1), share.error)


def add_statistics(
    summary: RoundSummary, statistics: RoundStatistics, history: Sequence[RoundSummary], local_steps: int
) -> RoundSummary:
    """Return `summary`, which follows `history`, with `statistics` and the figures that they give."""
    pool, evaluation = PooledStatistics([statistics]), statistics.evaluation
    loss, diverged = pool.estimate_train_loss(), pool.estimate_diverged_share()
    step_share = estimate_work_share([statistics], "step_share")
    diverged_share = (
        min(diverged.value, 1) if diverged and diverged.value > PAUSE_ERRORS * diverged.error else 0
    )
    reports = list_statistics(history[evaluation.round - 1 :]) if evaluation else []
    return replace(
        summary,
        statistics=statistics,
        train_loss=loss.value if loss else None,
        train_detail=LossDetail(error=loss.error if loss else 0.0, has_diverged=diverged_share >= 0.5),
        diverged_count=round(diverged_share * summary.counted_count),
        gain=PooledStatistics([*reports, statistics]).estimate_gain(),
        counted_steps=round(step_share.value * summary.counted_count * local_steps) if step_share else None,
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
    total, recent = (
        [item for item in rounds if item.evaluation and item.evaluation.kind == kind]
        for kind in ("total", "recent")
    )
    checked_series = [
        [item for item in series if item.evaluation and item.evaluation.reference_version >= accepted_version]
        for series in (total, recent)
    ]
    windows = [window for series in checked_series for window in _iterate_windows(series)]
    first = [item for item in recent if item.evaluation and not item.evaluation.reference_version]
    limitation = _describe_limitation(windows, margin)
    if not windows:
        limitation = (
            f"no two versions{' since the resumption' if accepted_version else ''} have been compared"
        )
    return JobQuality(
        gain=_find_latest_gain(total or first),
        divergence=_find_diverged_majority(rounds[max(accepted_version - len(history) + len(rounds), 0) :])
        or _find_rise(windows, margin),
        limitation=limitation,
    )


def _iterate_windows(rounds: Sequence[RoundStatistics]) -> Iterator[PooledStatistics]:
    """Pool the reports of the latest 1, 2, 4, ... evaluations: a small rise takes longer to show."""
    starts = [i for i, item in enumerate(rounds) if i == 0 or item.evaluation != rounds[i - 1].evaluation]
    for count in _list_window_sizes(len(starts)):
        yield PooledStatistics(rounds[starts[-count] :])


def _list_window_sizes(max_size: int) -> list[int]:
    return [min(2**power, max_size) for power in range((2 * max_size - 1).bit_length())] if max_size else []


def _has_evaluators(statistics: RoundStatistics) -> bool:
    return any(sums.evaluated_count >= MIN_CLIENT_COUNT for sums in statistics.set_sums)


def _find_latest_gain(rounds: Sequence[RoundStatistics]) -> Gain | None:
    rounds = [item for item in rounds if item.noise_deviation or _has_evaluators(item)]
    return next(filter(None, (window.estimate_gain() for window in _iterate_windows(rounds))), None)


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


def _find_diverged_majority(rounds: Sequence[RoundStatistics]) -> str | None:
    for size in _list_window_sizes(len(rounds)):
        share = PooledStatistics(rounds[-size:]).estimate_diverged_share()
        if share and share.value >= 0.5 + PAUSE_ERRORS * share.error:
            period = f"{size} rounds" if size > 1 else "round"
            return f"at least half of the clients of the last {period} reported a loss that is not finite"
    return None


def _describe_limitation(windows: Sequence[PooledStatistics], margin: float) -> str | None:
    cause, result = "too few clients report a held-out loss", "so the self-pause cannot detect a rise"
    if not any(window.rounds[-1].noise_deviation for window in windows):
        return None if any(_has_evaluators(window.rounds[-1]) for window in windows) else f"{cause}, {result}"
    rises = [
        rise
        for window in windows
        if (rise := margin + PAUSE_ERRORS * window.estimate_rise_error()) < window.rounds[-1].difference_clip
    ]
    if not rises:
        return f"{cause} to outweigh the privacy noise, {result}"
    return f"the self-pause needs a rise of about {min(rises):.2g} nats"
