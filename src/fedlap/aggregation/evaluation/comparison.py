"""The result of an evaluation job, from its one sum. No I/O. See journal/evaluation-jobs.md."""

import math
from statistics import median

from fedlap.aggregation.evaluation.estimates import (
    MIN_CLIENT_COUNT,
    MIN_COUNT_ERRORS,
    clamp_value,
    compute_interval_factor,
    compute_skewed_error,
    compute_square_deviation,
)
from fedlap.aggregation.evaluation.statistics import COMPARISON_AMPLITUDES
from fedlap.aggregation.proof.limits import compute_max_statistics_norm
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import MAX_EVALUATION_SET_COUNT, MaskingParameters
from fedlap.protocol.statistics import ComparisonResult, RoundStatistics, StatisticsFields

# A forger makes the higher honest set the median, which is rarely two limits off, and adds one limit.
_MAX_SHIFT_LIMITS = 3
# A few clients can all agree by chance, so the share's variance counts two more of each sign (Agresti-Coull).
_PRIOR_SIGN_COUNT = 4


def estimate_comparison(
    job: JobDescriptor, statistics: RoundStatistics, update_count: int
) -> ComparisonResult | None:
    """Return None if too few clients have a held-out loss, or the noise hides how many."""
    assert job.comparison is not None
    clip, has_noise = statistics.difference_clip, statistics.noise_deviation > 0
    # A set that the key holders withheld has a count of 0.
    sets = [sums for sums in statistics.set_sums if has_noise or sums.evaluated_count >= 1]
    set_noise = StatisticsFields(
        *(item and statistics.noise_deviation / item for item in COMPARISON_AMPLITUDES)
    )
    noise = StatisticsFields(*(item * math.sqrt(len(sets)) for item in set_noise))
    if has_noise:  # Each client rounds these two fields at random, with a deviation of up to half a level.
        rounding = 0.5 * math.sqrt(update_count) / (job.get_masking().max_level // 8)
        noise = noise._replace(
            difference=math.hypot(noise.difference, rounding / COMPARISON_AMPLITUDES.difference),
            squared_difference=math.hypot(
                noise.squared_difference, rounding / COMPARISON_AMPLITUDES.squared_difference
            ),
        )
    counts = [max(sums.evaluated_count, -MIN_COUNT_ERRORS * set_noise.evaluated_count) for sums in sets]
    count = min(sum(counts), update_count)
    if count < max(MIN_COUNT_ERRORS * noise.evaluated_count, MIN_CLIENT_COUNT):
        return None
    factor = compute_interval_factor(math.inf if has_noise else count - 1)

    def compute_limit(name: str) -> float:
        """Return the largest standard deviation of one set's mean of the field `name`."""
        set_count = max(min(median(counts), update_count / len(sets)), 1)
        return math.hypot(getattr(set_noise, name), math.sqrt(set_count)) / set_count

    def compute_mean(name: str) -> float:
        """The mean stays within one set's deviation of the median, which one forger cannot move far."""
        values: list[float] = [getattr(sums, name) for sums in sets]
        mean = sum(values) / count
        if len(sets) == MAX_EVALUATION_SET_COUNT:
            centre = median(value / max(size, 1) for value, size in zip(values, counts, strict=True))
            mean = clamp_value(mean, centre, compute_limit(name))
        return clamp_value(mean, 0, 1)

    def compute_error(mean: float, square_deviation: float, deviation: float) -> float:
        noise_variance = (deviation**2 + (mean * noise.evaluated_count) ** 2) / count**2
        return factor * math.sqrt(square_deviation / (count - 1) + noise_variance)

    mean, sign = compute_mean("difference"), compute_mean("step_share")
    mean_square = compute_mean("squared_difference") + noise.squared_difference / count
    square_deviation = compute_square_deviation(mean, mean_square, has_noise)
    error = max(
        compute_error(mean, square_deviation, noise.difference),
        compute_skewed_error(mean, square_deviation, count),
    )
    sign_error = compute_error(sign, 1 - (sign * count / (count + _PRIOR_SIGN_COUNT)) ** 2, noise.step_share)
    if len(sets) == MAX_EVALUATION_SET_COUNT:
        shift = _MAX_SHIFT_LIMITS * compute_limit("difference")
    else:
        shift = min(_compute_forger_weight(job.get_masking(), mean) / count, 1 + abs(mean))
    return ComparisonResult(
        baseline=job.comparison.baseline,
        candidate=job.comparison.candidate,
        difference=clip * mean,
        error=clip * error,
        improved_share=(1 + sign) / 2,
        improved_error=sign_error / 2,
        client_count=round(count),
        clip=clip,
        max_forger_shift=clip * shift,
    )


def _compute_forger_weight(masking: MaskingParameters, mean: float) -> float:
    """Return the clients at the clip that the largest words which pass the norm proof are worth."""
    norm = compute_max_statistics_norm(masking)
    if masking.guarantee is None:
        return norm * math.hypot(1 / 4, mean / 4)  # The highest word of either field is 4 at its limit.
    amplitudes, unit = COMPARISON_AMPLITUDES, masking.max_level // 8
    return norm / unit * math.hypot(1 / amplitudes.difference, mean / amplitudes.evaluated_count)
