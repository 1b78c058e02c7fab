"""The Box-Muller transform in float64. See journal/commit-pipeline.md.

Its series use only basic arithmetic, so the loop vectorises and every processor computes the same bits.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.kernels import compile_inline, compile_kernel

WORDS_PER_PAIR = 3
# Coefficients of the powers of a square, the highest first. Each series omits less than 2**-53 of its sum.
_ATANH_SERIES = tuple(1 / (2 * power + 1) for power in range(10, -1, -1))
_SINE_SERIES = tuple((-1) ** power / math.factorial(2 * power + 1) for power in range(8, -1, -1))
_COSINE_SERIES = tuple((-1) ** power / math.factorial(2 * power) for power in range(8, -1, -1))
_ROOT_HALF_BITS = int(np.float64(math.sqrt(0.5)).view(np.int64))
_LOG_TWO = math.log(2)


@compile_inline
def _evaluate_series(coefficients: tuple[float, ...], square: Any) -> Any:
    total = 0.0
    for index in range(len(coefficients)):
        total = total * square + coefficients[index]
    return total


@compile_inline
def _compute_logarithm(value: Any) -> Any:
    bits = np.float64(value).view(np.int64)
    exponent = (bits - _ROOT_HALF_BITS) >> 52
    fraction = np.int64(bits - (exponent << 52)).view(np.float64)  # From sqrt(1 / 2) to sqrt(2).
    ratio = (fraction - 1) / (fraction + 1)
    return exponent * _LOG_TWO + 2 * ratio * _evaluate_series(_ATANH_SERIES, ratio * ratio)


@compile_kernel
def transform_to_normals(words: NDArray[np.uint64], normals: NDArray[np.float64]) -> None:
    """Fill `normals` in pairs, each from two `words` for the radius and one for the angle."""
    for pair in range(normals.size // 2):
        first = np.uint64(WORDS_PER_PAIR * pair)
        high, low, turn = words[first], words[first + np.uint64(1)], np.int64(words[first + np.uint64(2)])
        radius = math.sqrt(-2 * _compute_logarithm((high + (low + 0.5) * 2.0**-64) * 2.0**-64))
        # The angle is the nearest of four quarter turns, plus at most an eighth of a turn.
        remainder = (turn << 2) >> 2
        quarter_count = (turn >> 62) + ((turn >> 61) & 1)
        angle = remainder * (2 * math.pi * 2.0**-64)
        sine = angle * _evaluate_series(_SINE_SERIES, angle * angle)
        cosine = _evaluate_series(_COSINE_SERIES, angle * angle)
        radius = -radius if quarter_count & 2 else radius
        normals[np.uint64(2 * pair)] = radius * (-sine if quarter_count & 1 else cosine)
        normals[np.uint64(2 * pair + 1)] = radius * (cosine if quarter_count & 1 else sine)
