"""The statistics words of an update. See docs/formats.md and journal/paired-evaluation.md.

Under a guarantee a field is its first word, whose amplitude decides its share of the privacy budget.
Without noise it is a fixed-point number, in words small enough for any ring.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.evaluation import Evaluation, get_reported_evaluation
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import MaskingParameters
from fedlap.protocol.statistics import ClientStatistics, RoundStatistics, StatisticsFields

WORD_COUNTS = np.array(StatisticsFields(1, 1, 8, 1, 4, 4, 1, 4, 3, 3))
NOISY_AMPLITUDES = np.array(StatisticsFields(0, 2, 4, 4, 8, 0, 8, 2, 2, 2))
"""In eighths of max_level."""
COMPARISON_AMPLITUDES = StatisticsFields(evaluated_count=8, difference=8, squared_difference=6, step_share=6)
"""Those of an evaluation job. With _complement_fields, no update's norm exceeds a training update's."""
FIELD_COUNT, SET_WORD_COUNT = len(WORD_COUNTS), int(WORD_COUNTS.sum())
_FIRST_WORDS = np.cumsum(WORD_COUNTS) - WORD_COUNTS
# A client that has diverged sends no loss, so no update has that field beside all the others.
_MAX_NOISY_NORM = math.hypot(*StatisticsFields(*NOISY_AMPLITUDES)._replace(diverged_count=0))
_WORD_BASE = 16
_WORD_WEIGHTS = np.concatenate([_WORD_BASE ** np.arange(count) for count in WORD_COUNTS])
_EXACT_AMPLITUDES = 4 * _WORD_BASE ** (WORD_COUNTS - 1)
# Without noise, a narrower clip would too often make the differences of a small cohort equal.
_RECENT_CLIP = 0.5
_NOISY_RECENT_CLIP = 0.25
_RECENT_CLIP_MARGINS = 4
ROUNDING_ERRORS = StatisticsFields(*(0.5 / _EXACT_AMPLITUDES).tolist())
"""Without noise, the largest rounding error of one client's field."""


def get_train_loss_range(has_noise: bool) -> tuple[float, float]:
    return (0.0, 8.0) if has_noise else (-(2.0**14), 2.0**14)


def compute_difference_clip(job: JobDescriptor, evaluation: Evaluation) -> float:
    """The noise grows with the clip, so a recent change gets a narrower one than the whole gain needs."""
    if evaluation.kind == "recent":
        clip = _NOISY_RECENT_CLIP if job.guarantee else _RECENT_CLIP
        return max(clip, _RECENT_CLIP_MARGINS * math.log(job.spec.divergence_factor))
    return job.get_masking().gain_clip


def compute_statistics_deviation(masking: MaskingParameters) -> float:
    """Return the standard deviation of the noise on each statistics sum, in levels."""
    if masking.guarantee is None:
        return 0.0
    max_norm = _MAX_NOISY_NORM * (masking.max_level // 8)
    return masking.noise_multiplier * max_norm / math.sqrt(masking.guarantee.statistics_share)


def _get_amplitudes(job: JobDescriptor) -> NDArray[np.int64]:
    if job.guarantee is None:
        return np.asarray(_EXACT_AMPLITUDES)
    amplitudes = np.array(COMPARISON_AMPLITUDES) if job.comparison else NOISY_AMPLITUDES
    return np.asarray(amplitudes * (job.get_masking().max_level // 8))


def _normalise(value: float, low: float, high: float) -> float:
    """Map [low, high] to [-1, 1]. Any other value, also NaN, becomes an end of that range."""
    return min(1.0, max(-1.0, (2 * value - low - high) / (high - low)))


def _create_comparison_fields(job: JobDescriptor, difference: float | None) -> StatisticsFields:
    """A loss that is not finite counts as the largest rise."""
    if difference is None:
        return StatisticsFields(client_count=1)
    value = _normalise(difference / job.get_masking().gain_clip, -1, 1) if math.isfinite(difference) else 1.0
    return StatisticsFields(
        client_count=1,
        evaluated_count=1,
        difference=value,
        squared_difference=value**2,
        step_share=1 if value < 0 else -1,
    )


def _create_fields(job: JobDescriptor, round_number: int, statistics: ClientStatistics) -> StatisticsFields:
    if job.comparison:
        return _create_comparison_fields(job, statistics.loss_difference)
    fields = StatisticsFields(
        client_count=1,
        step_share=_normalise(statistics.step_share, 0, 1),
        token_share=_normalise(statistics.token_share, 0, 1),
        target_share=_normalise(statistics.target_share, 0, 1),
    )
    loss, difference = statistics.train_loss, statistics.loss_difference
    if not (math.isfinite(loss or 0) and math.isfinite(difference or 0)):
        return fields._replace(diverged_count=1)
    if loss is not None:
        loss = _normalise(loss, *get_train_loss_range(job.guarantee is not None))
        fields = fields._replace(train_count=1, train_loss=loss)
    if difference is not None and (evaluation := get_reported_evaluation(job, round_number)):
        difference = _normalise(difference / compute_difference_clip(job, evaluation), -1, 1)
        fields = fields._replace(evaluated_count=1, difference=difference, squared_difference=difference**2)
    return fields


def _complement_fields(job: JobDescriptor, fields: StatisticsFields) -> StatisticsFields:
    """A noisy evaluation sends 1 - x for two fields, which is 0 where the difference is at its limit.

    They then add nothing to the largest norm. The function is its own inverse, also for sums.
    """
    if not (job.comparison and job.guarantee):
        return fields
    return fields._replace(
        evaluated_count=fields.client_count - fields.evaluated_count,
        squared_difference=fields.client_count - fields.squared_difference,
    )


def encode_statistics(
    job: JobDescriptor,
    round_number: int,
    statistics: ClientStatistics,
    uniforms: Sequence[float] = (0.5,) * FIELD_COUNT,
) -> NDArray[np.int64]:
    """Return the words of the client's own set. Under a guarantee, `uniforms` in [0, 1) round the fields."""
    fields = _complement_fields(job, _create_fields(job, round_number, statistics))
    scaled = np.array(fields) * _get_amplitudes(job)
    if job.guarantee:
        words = np.zeros(SET_WORD_COUNT, np.int64)
        words[_FIRST_WORDS] = np.floor(scaled + uniforms)
        return words
    # The offset moves every word from the range 0..15 to -8..7.
    offsets = _WORD_BASE // 2 * np.add.reduceat(_WORD_WEIGHTS, _FIRST_WORDS)
    levels = np.floor(scaled + 0.5).astype(np.int64) + offsets
    return np.asarray(levels.repeat(WORD_COUNTS) // _WORD_WEIGHTS % _WORD_BASE - _WORD_BASE // 2)


def decode_fields(job: JobDescriptor, words: NDArray[np.int64]) -> StatisticsFields:
    """`words` are those of one set, from one update or summed."""
    levels = words[_FIRST_WORDS] if job.guarantee else np.add.reduceat(words * _WORD_WEIGHTS, _FIRST_WORDS)
    amplitudes = _get_amplitudes(job)
    return StatisticsFields(*np.where(amplitudes > 0, levels / np.maximum(amplitudes, 1), 0).tolist())


def decode_statistics(
    job: JobDescriptor, round_number: int, word_sums: NDArray[np.int64], update_count: int
) -> RoundStatistics:
    """`word_sums` has the sums of each set's words, one set after the other."""
    masking, evaluation = job.get_masking(), get_reported_evaluation(job, round_number)
    set_count, noise_deviation = masking.evaluation_set_count, 0.0
    set_sums = [decode_fields(job, words) for words in word_sums.reshape(-1, SET_WORD_COUNT)[:set_count]]
    if masking.guarantee:
        set_sums = [sums._replace(client_count=update_count / set_count) for sums in set_sums]
        set_sums = [_complement_fields(job, sums) for sums in set_sums]
        set_sums = [StatisticsFields(*(round(item, 2) for item in sums)) for sums in set_sums]
        noise_deviation = compute_statistics_deviation(masking) / max(masking.max_level // 8, 1)
    return RoundStatistics(
        set_sums=tuple(set_sums),
        noise_deviation=noise_deviation,
        evaluation=evaluation,
        difference_clip=compute_difference_clip(job, evaluation) if evaluation else 0.0,
    )
