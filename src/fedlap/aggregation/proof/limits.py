"""The limits that the norm proof enforces. They are integers, because every party must get the same.

An update within max_norm and max_level exceeds the limit of its sketch with a probability below 2**-50.
journal/norm-proof.md derives the constants.
"""

import math
from typing import NamedTuple

from fedlap.aggregation.proof.sketch import REPETITION_COUNT
from fedlap.codec.sketch_kernel import BUCKET_COUNT, ROW_WORD_COUNT
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.privacy import FULL_NORM_FACTOR, STRIPE_COUNT, MaskingParameters

CLIP_LEVEL_STEPS = 256
"""The limits use clip_level rounded down to a multiple of 1 / CLIP_LEVEL_STEPS."""
MAX_CLIP_LEVEL = 2**10
"""Up to here the limits fit 64 bits, levels are exact in float32, and a chunk's squares fit int64."""
MAX_CIRCUIT_BITS = 24
"""With wider sums, the sum of their squares could wrap in the field. Their low bits are dropped."""
# The largest sum of squares of one client's statistics words: in (max_level // 8)**2, and without noise.
_NOISY_STATISTICS_LIMIT = 112
_EXACT_STATISTICS_LIMIT = 1440
# Dropping low bits changes each sum by less than 1: the norm of 33,272 by 183, and that of 30 by 6.
_SKETCH_ROUNDING_MARGIN = 184
_STATISTICS_ROUNDING_MARGIN = 7
# The circuit is exact for sums below a quarter of the ring, which is then 11 standard deviations.
_MIN_HALF_RING_DEVIATIONS = 22


class NormLimits(NamedTuple):
    ring_bits: int
    max_norm: int
    """Of the levels of the values, which an honest client keeps."""
    bucket_deviation: int
    """A bound on the L2 norm of the levels that join one bucket."""
    sketch_square: int
    statistics_square: int
    """The limits on the sum of the squares of the sketch, and of the statistics words."""

    @property
    def dropped_bits(self) -> int:
        return max(self.ring_bits - MAX_CIRCUIT_BITS, 0)

    @property
    def circuit_limits(self) -> tuple[int, int]:
        """sketch_square and statistics_square, for sums without their dropped_bits."""
        if not self.dropped_bits:
            return self.sketch_square, self.statistics_square
        return (
            ((math.isqrt(self.sketch_square) >> self.dropped_bits) + _SKETCH_ROUNDING_MARGIN) ** 2,
            ((math.isqrt(self.statistics_square) >> self.dropped_bits) + _STATISTICS_ROUNDING_MARGIN) ** 2,
        )

    def compute_searched_norm(self, cancelled_count: int = 0) -> float:
        """Return the L2 norm of values that pass if they cancel in `cancelled_count` of the repetitions.

        Two equal values cancel in one repetition of 8,318, so a client can search for such a prefix.
        """
        return math.sqrt(
            (self.circuit_limits[0] << 2 * self.dropped_bits) / (REPETITION_COUNT - cancelled_count)
        )


def compute_norm_limits(
    masking: MaskingParameters, parameter_count: int, stripe_count: int, norm_factor: int = FULL_NORM_FACTOR
) -> NormLimits:
    """Return the limits of an update with `stripe_count` stripes of a block of `parameter_count` values."""
    trained, max_level = get_trained_values(parameter_count, STRIPE_COUNT), masking.max_level
    clip_steps = math.floor(CLIP_LEVEL_STEPS * masking.clip_level)
    norm = clip_steps * norm_factor * math.isqrt(trained.count_values(stripe_count) << 16) >> 32
    row_count = -(-trained.count_words(stripe_count) // ROW_WORD_COUNT)
    # The first term is Bernstein's bound over the rows' shifts. The others always hold.
    deviation = min(
        norm // math.isqrt(BUCKET_COUNT) + 1 + 6 * max_level, math.isqrt(max_level**2 * row_count) + 1, norm
    )
    # The first term is the bound of Hsu, Kakade and Zhang (2012) over the signs.
    mean_square = REPETITION_COUNT * norm**2
    sketch_square = min(mean_square + 34 * norm * deviation + 72 * deviation**2, row_count * mean_square)
    statistics_square = (
        _NOISY_STATISTICS_LIMIT * (max_level // 8) ** 2 if masking.guarantee else _EXACT_STATISTICS_LIMIT
    )
    return NormLimits(masking.ring_bits, norm, deviation, sketch_square, statistics_square)


def compute_max_statistics_norm(masking: MaskingParameters) -> float:
    """Return the largest L2 norm of statistics words that have a proof. No search raises it."""
    limits = compute_norm_limits(masking, parameter_count=1, stripe_count=1)
    # A client can choose the dropped bits.
    margin = _STATISTICS_ROUNDING_MARGIN if limits.dropped_bits else 0
    return (math.sqrt(limits.circuit_limits[1]) + margin) * (1 << limits.dropped_bits)


def find_limit_violation(masking: MaskingParameters, parameter_count: int) -> str | None:
    """Return why the proof does not suit the updates of blocks of up to `parameter_count` values.

    In a smaller ring, an honest client's verdict could depend on its values, and a sum of half the ring pass.
    """
    if masking.clip_level > MAX_CLIP_LEVEL:
        return f"the job's clip_level {masking.clip_level:g} exceeds {MAX_CLIP_LEVEL}"
    limits = compute_norm_limits(masking, parameter_count, masking.max_stripes)
    largest_sum = max(
        math.isqrt(limits.sketch_square),
        _MIN_HALF_RING_DEVIATIONS * limits.bucket_deviation,
        2 * masking.max_level,
    )
    if largest_sum >= 2 ** (masking.ring_bits - 1):
        return (
            f"the job's norm proof needs sums of {largest_sum}, which is too large for "
            f"ring_bits = {masking.ring_bits}"
        )
    return None
