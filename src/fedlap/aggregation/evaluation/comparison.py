"""The result of an evaluation job, from its one sum. No I/O. See journal/evaluation-jobs.md."""

import math
from statistics import median

from fedlap.aggregation.evaluation.estimates import MIN_CLIENT_COUNT, compute_interval_factor
from fedlap.aggregation.evaluation.statistics import COMPARISON_AMPLITUDES
from fedlap.aggregation.masking.masked_format import BLINDING_WORD_COUNT
from fedlap.aggregation.masking.range_check import compute_max_sum_rms
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import MaskingParameters
from fedlap.protocol.statistics import ComparisonResult, RoundStatistics, StatisticsFields

# A ratio needs a count of this many standard errors.
_MIN_COUNT_ERRORS = 3.0
# A forger makes the higher honest set the median, which is rarely two limits off, and adds one limit.
_MAX_SHIFT_LIMITS = 3
# A few clients can all agree by chance, so the share's variance counts two more of each sign (Agresti-Coull).
_PRIOR_SIGN_COUNT = 4


def estimate_comparison(
    job: JobDescriptor, statistics: RoundStatistics, update_count: int
) -> ComparisonResult | None:
    """Return None if too few clients have a held-out loss, or the noise hides how many."""
    assert job.comparison is not None
    sets, clip, has_noise = statistics.set_sums, statistics.difference_clip, statistics.noise_deviation > 0
    set_noise = StatisticsFields(
        *(item and statistics.noise_deviation / item for item in COMPARISON_AMPLITUDES)
    )
    noise = StatisticsFields(*(item * math.sqrt(len(sets)) for item in set_noise))

    def compute_limit(deviation: float) -> float:
        """Return the largest standard deviation of one set's sum, whose noise has `deviation`."""
        return math.hypot(deviation, math.sqrt(update_count / len(sets)))

    def add_sets(sums: tuple[float, ...], deviation: float) -> float:
        """The mean stays within one set's deviation of the median, which one forger cannot move far."""
        limit = compute_limit(deviation)
        return len(sets) * min(max(sum(sums) / len(sets), median(sums) - limit), median(sums) + limit)

    total = StatisticsFields(*map(add_sets, zip(*sets, strict=True), set_noise))
    count = min(total.evaluated_count, update_count)
    if count < max(_MIN_COUNT_ERRORS * noise.evaluated_count, MIN_CLIENT_COUNT):
        return None
    factor = compute_interval_factor(math.inf if has_noise else count - 1)

    def estimate_mean(
        value_sum: float, square_sum: float, deviation: float, prior_count: int = 0
    ) -> tuple[float, float]:
        mean = _clamp_to_unit(value_sum / count)
        centre = mean * count / (count + prior_count)
        variance = max(min(square_sum / count, 1) - centre**2, 0) / (count - 1)
        noise_variance = (deviation**2 + (mean * noise.evaluated_count) ** 2) / count**2
        return mean, factor * math.sqrt(variance + noise_variance)

    mean, error = estimate_mean(
        total.difference, total.squared_difference + noise.squared_difference, noise.difference
    )
    sign, sign_error = estimate_mean(total.step_share, count, noise.step_share, _PRIOR_SIGN_COUNT)
    if len(sets) == 1:
        shift = min(_compute_forger_weight(job.get_masking(), mean) / count, 1 + abs(mean))
    else:
        shift = _MAX_SHIFT_LIMITS * compute_limit(set_noise.difference) * len(sets) / count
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


def _clamp_to_unit(value: float) -> float:
    return min(max(value, -1.0), 1.0)


def _compute_forger_weight(masking: MaskingParameters, mean: float) -> float:
    """Return the clients at the clip that the largest words which pass the range check are worth."""
    norm = math.sqrt(BLINDING_WORD_COUNT) * compute_max_sum_rms(masking)
    if masking.guarantee is None:
        return norm * math.hypot(1 / 4, mean / 4)  # The highest word of either field is 4 at its limit.
    amplitudes, unit = COMPARISON_AMPLITUDES, masking.max_level // 8
    return norm / unit * math.hypot(1 / amplitudes.difference, mean / amplitudes.evaluated_count)
