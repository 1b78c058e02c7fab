"""The rise of the loss that the self-pause detects, from the evaluations that remain. No I/O.

The rise is the same for every client, begins with the next version and lasts. An evaluation sees it only as
far as it exceeds the gain since that evaluation's reference. The gain of the versions after the last measured
one is unknown, so the rise is stated above the loss of a measured version.
"""

import math
from collections.abc import Sequence

from fedlap.aggregation.evaluation.estimates import PooledStatistics, compute_unclipped_mean
from fedlap.aggregation.evaluation.statistics import compute_difference_clip
from fedlap.aggregation.sizing.tenure import NEW_CLIENT_CATCH_UP_RATIO, compute_tenure
from fedlap.coordinator.feedback.windows import (
    MAX_POOLED_ROUNDS,
    find_latest_gain,
    list_statistics,
    list_window_sizes,
    select_kind,
)
from fedlap.protocol.evaluation import (
    FINAL_REPORT_COUNT,
    compute_evaluation_interval,
    find_latest_evaluation,
    may_hold_earlier_differences,
)
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.statistics import Gain, RoundStatistics

# Noisy rounds are pooled until their count of clients has this relative standard error.
_TARGET_COUNT_ERROR = 0.05
# The clients' spread is the largest of this many evaluations.
_SPREAD_EVALUATION_COUNT = 4
# With random dropouts, a round has fewer updates than each of this many earlier ones in at most 3% of cases.
_DROPOUT_ROUND_COUNT = 32


def describe_pause_threshold(
    job: JobDescriptor, history: Sequence[RoundSummary], accepted_version: int
) -> str:
    rounds = [item for item in list_statistics(history) if item.evaluation]
    pool = _pool_latest_rounds(rounds)
    threshold, version = _compute_threshold(job, history, rounds, pool, accepted_version)
    if math.isfinite(threshold):
        unit = 10 ** (math.floor(math.log10(threshold)) - 1)
        rise = math.ceil(threshold / unit) * unit
        return f"the self-pause needs a rise of about {rise:.2g} nats above version {version}"
    result = "so the self-pause cannot detect a rise"
    if not (job.guarantee or pool.count_evaluators()):
        return f"too few clients report a held-out loss, {result}"
    cause = "the privacy noise" if job.guarantee else "their spread and the gain so far"
    return f"too few held-out losses remain to outweigh {cause}, {result} reliably"


def _pool_latest_rounds(rounds: Sequence[RoundStatistics]) -> PooledStatistics:
    for size in list_window_sizes(len(rounds)):
        pool = PooledStatistics(rounds[-size:])
        count = pool.count_evaluators()
        if not rounds[-1].noise_deviation or (count and count.error <= _TARGET_COUNT_ERROR * count.value):
            break
    return pool


def _compute_threshold(
    job: JobDescriptor,
    history: Sequence[RoundSummary],
    rounds: Sequence[RoundStatistics],
    pool: PooledStatistics,
    accepted_version: int,
) -> tuple[float, int]:
    """Return the rise in nats, and the version whose loss it is added to.

    Once the last evaluation's candidate is committed, the rise is one that began with that version.
    """
    last = find_latest_evaluation(job, job.spec.rounds)
    assert last is not None
    margin, interval = math.log(job.spec.divergence_factor), compute_evaluation_interval(job)
    remaining_count = max(last.candidate_version - len(history) - 1, 0)
    deviation = max(
        PooledStatistics([item]).estimate_deviation() for item in rounds[-_SPREAD_EVALUATION_COUNT:]
    )
    rounds = [
        item for item in rounds if item.evaluation and not may_hold_earlier_differences(job, item.evaluation)
    ]
    total_gain, recent_gain = (find_latest_gain(select_kind(rounds, kind)) for kind in ("total", "recent"))

    def compute_gain_bound(gain: Gain | None) -> float:
        if gain is None:
            return 0.0
        return compute_unclipped_mean(max(gain.value + gain.sample_error / 2, 0), gain.clip, deviation)

    thresholds, reporting_share = [(math.inf, 0)], _estimate_reporting_share(job, history)
    if not accepted_version:
        evaluation_count = min(remaining_count, MAX_POOLED_ROUNDS) // (2 * interval) + 1
        window_size = 2 ** (evaluation_count.bit_length() - 1)
        report_count = (window_size - 1) * interval + min(interval, FINAL_REPORT_COUNT)
        difference = pool.compute_detectable_difference(
            margin, compute_difference_clip(job, last), report_count, deviation, reporting_share
        )
        gain_nats = max(compute_gain_bound(total_gain), recent_gain.value if recent_gain else 0.0)
        thresholds.append((difference + gain_nats, total_gain.first_version if total_gain else 0))
    if remaining_count >= interval:
        # Only the next "recent" evaluation is certain to span the rise, and only for clients that had joined.
        clip = compute_difference_clip(job, last._replace(kind="recent"))
        retained_share = _estimate_retained_share(job, history, 2 * interval)
        if retained_share:
            difference = pool.compute_detectable_difference(
                margin, clip, interval, deviation, reporting_share, retained_share
            )
            version = recent_gain.first_version if recent_gain else 0
            thresholds.append((difference + compute_gain_bound(recent_gain), version))
    return min(thresholds)


def _estimate_reporting_share(job: JobDescriptor, history: Sequence[RoundSummary]) -> float:
    """Return a low estimate of a later evaluation's update count, as a share of the latest one's.

    Without a guarantee only one round reports an evaluation, and it can be as small as any recent round.
    """
    if job.guarantee:
        return 1.0
    latest = next(item for item in reversed(history) if item.statistics and item.statistics.evaluation)
    min_update_count = min(item.counted_count for item in history[-_DROPOUT_ROUND_COUNT:])
    return min(min_update_count / latest.counted_count, 1)


def _estimate_retained_share(job: JobDescriptor, history: Sequence[RoundSummary], round_count: int) -> float:
    """Return a low estimate of the share of a cohort that has been in it for `round_count` rounds."""
    has_spare_clients = job.guarantee is not None and job.guarantee.fleet_size > job.max_cohort_size
    if not (has_spare_clients or any(item.prefetching_count for item in history[-round_count:])):
        return 1.0
    return max(1 - round_count / 2 / compute_tenure(job, len(history), NEW_CLIENT_CATCH_UP_RATIO), 0) ** 2
