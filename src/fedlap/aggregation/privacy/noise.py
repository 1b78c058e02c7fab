"""Gaussian noise that is correlated over a block's passes, so that later noise cancels earlier noise.

The key holders add C^-1 z for independent draws z. The strategy C is lower triangular and non-negative, and
its columns i and j have the inner product correlation ** |i - j|. Its inverse has two diagonals, so a pass
needs only its own draws and those of the previous pass. See journal/correlated-noise.md.
"""

import math
from collections.abc import Mapping

import numpy as np

from fedlap.aggregation.evaluation.statistics import compute_statistics_deviation
from fedlap.aggregation.masking.keystream import derive_seed, generate_normals
from fedlap.aggregation.masking.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.codec.kernels import Integers
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import STRIPE_COUNT, MaskingParameters

MAX_NOISE_DEVIATIONS = 7
"""The ring has room for this much noise. One value in 4e11 has more."""
_CHUNK_SIZE = 2**15


def compute_max_norm(masking: MaskingParameters, parameter_count: int, stripe_count: int) -> float:
    """Return the limit on the L2 norm of the levels of an update's values."""
    value_count = get_trained_values(parameter_count, STRIPE_COUNT).count_values(stripe_count)
    return masking.clip_level * math.sqrt(value_count)


def compute_draw_deviation(masking: MaskingParameters, parameter_count: int) -> float:
    """Return the standard deviation of the independent draws for a block's values, in levels."""
    if masking.guarantee is None:
        return 0.0
    max_norm = compute_max_norm(masking, parameter_count, masking.max_stripes)
    return masking.noise_multiplier * max_norm / math.sqrt(1 - masking.guarantee.statistics_share)


def compute_max_deviation(masking: MaskingParameters, parameter_count: int) -> float:
    """Return the largest standard deviation of the noise on any sum of any pass, in levels."""
    square = masking.guarantee.noise_correlation**2 if masking.guarantee else 0.0
    deviation = compute_draw_deviation(masking, parameter_count) * math.sqrt((1 + square) / (1 - square))
    return max(deviation, compute_statistics_deviation(masking))


def list_version_variances(correlation: float, pass_count: int) -> list[float]:
    """Return the variance of a block's total noise after each pass, in units of one draw's."""
    remainder = (1 - correlation) / (1 + correlation)
    earlier = [index * remainder + 1 / (1 - correlation**2) for index in range(pass_count - 1)]
    return [*earlier, (pass_count - 1) * remainder + 1]


def list_draw_weights(job: JobDescriptor, round_number: int) -> dict[int, float]:
    """Return the row of C^-1 for `round_number`: the weight of each round's draws."""
    correlation = job.guarantee.noise_correlation if job.guarantee else 0.0
    block_count, weight = len(job.layout.blocks), 1 / math.sqrt(1 - correlation**2)
    weights = {round_number: weight if round_number + block_count <= job.spec.rounds else 1.0}
    if round_number > block_count and correlation:
        weights[round_number - block_count] = -correlation * weight
    return weights


def list_draw_rounds(job: JobDescriptor, round_number: int) -> list[int]:
    """Return the rounds whose draws enter the noise of the values or the statistics of `round_number`."""
    return sorted({round_number, *list_draw_weights(job, round_number)}) if job.guarantee else []


def generate_noise(
    job: JobDescriptor, secret: bytes | Mapping[int, bytes], round_number: int, start: int, stop: int
) -> Integers:
    """Return the noise of a round's sums [start, stop), both even.

    `secret` serves this job alone. It is one for all rounds, or one for each of list_draw_rounds.
    Adding it to integer sums equals rounding the output of the Gaussian mechanism.
    """
    masking, noise = job.get_masking(), np.zeros(stop - start, np.int64)

    def derive_draw_seed(number: int) -> bytes:
        return derive_seed(secret if isinstance(secret, bytes) else secret[number], b"noise %d" % number)

    def fill_range(first: int, last: int, deviation: float, weights: dict[int, float]) -> None:
        terms = [(derive_draw_seed(number), deviation * weight) for number, weight in weights.items()]
        for offset in range(max(first, start), min(last, stop), _CHUNK_SIZE):
            count = min(last - offset, stop - offset, _CHUNK_SIZE)
            total = sum(factor * generate_normals(seed, offset, count) for seed, factor in terms)
            noise[offset - start :][:count] = np.rint(total)

    if job.guarantee is not None:
        deviation = compute_draw_deviation(masking, job.count_parameters(round_number))
        fill_range(FIRST_VALUE_SUM, stop, deviation, list_draw_weights(job, round_number))
        # No later loss builds on these. Independent noise costs a client at most what correlated noise does.
        deviation = compute_statistics_deviation(masking)
        fill_range(FIRST_STATISTICS_SUM, FIRST_VALUE_SUM, deviation, {round_number: 1.0})
    return noise
