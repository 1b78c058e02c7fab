"""The encoding of the losses inside a masked sum. See docs/formats.md and journal/private-losses.md.

A loss is split between the two knots around it, so the sum is a histogram with the losses' count and mean.
Each bin is a row of a Hadamard matrix, which spreads the permitted norm over the even words. The odd words
repeat them negated, or without noise hold the losses' digits. loss_decoding.py reads the sum.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.losses import HIGH_LOSS
from fedlap.protocol.privacy import MaskingParameters

PAIR_COUNT = (FIRST_VALUE_SUM - FIRST_STATISTICS_SUM) // 2
BIN_COUNT = PAIR_COUNT // 2
"""Per loss: one bin for each knot, and a last one for a loss that is not finite."""
HADAMARD = np.array([[(-1) ** (i & j).bit_count() for j in range(PAIR_COUNT)] for i in range(PAIR_COUNT)])
_DIGIT_BASE = 16
_DIGIT_UNIT = 2.0**-24
_MAX_EXACT_LOSS = 2.0**20
EXACT_KNOTS = np.array([0, *(2.0**power for power in (-4, -2, 0, 1, 2, 3, 4, 6, 8, 10, 12, 14, 17, 20))])
# Every bin that is read adds its noise, so the first two span a language model's losses.
NOISY_KNOTS = np.array([0, *(HIGH_LOSS * 2.0**power for power in range(BIN_COUNT - 2))])
EVALUATION_INTERVAL_STEPS = 100


def compute_evaluation_interval(spec: JobSpec) -> int:
    """Return the number of rounds from one evaluation round to the next."""
    return math.ceil(EVALUATION_INTERVAL_STEPS / spec.local_steps)


def is_evaluation_round(job: JobDescriptor, round_number: int) -> bool:
    """Return whether the whole cohort measures the held-out loss of the round's base version."""
    return (round_number - 1) % compute_evaluation_interval(job.spec) == 0


def is_evaluation_version(spec: JobSpec, version: int) -> bool:
    """Return whether it is an evaluation round's base. Clients measure other versions only in idle time."""
    return version == 0 or (version + spec.overlap) % compute_evaluation_interval(spec) == 0


def count_losses(job: JobDescriptor, round_number: int) -> int:
    """A round's updates hold the training loss, and in an evaluation round also the held-out loss."""
    return 1 + is_evaluation_round(job, round_number)


def get_knots(masking: MaskingParameters) -> NDArray[np.float64]:
    return NOISY_KNOTS if masking.guarantee else EXACT_KNOTS


def compute_amplitudes(masking: MaskingParameters, loss_count: int) -> tuple[int, int]:
    """Return the sum of each loss's bins. They keep each word within max_level, and the norm in its limit."""
    if masking.guarantee is None:
        return (masking.max_level // loss_count,) * 2
    if loss_count == 1:
        return (math.floor(masking.max_level / math.sqrt(2)),) * 2
    share = masking.guarantee.held_out_share or 0.5
    train, held_out = (math.floor(masking.max_level * math.sqrt(item / 2)) for item in (1 - share, share))
    return train, held_out


def compute_statistics_deviation(masking: MaskingParameters) -> float:
    """Return the standard deviation of the noise on each statistics sum, in levels."""
    if masking.guarantee is None:
        return 0.0
    max_norm = masking.max_level * math.sqrt(PAIR_COUNT)
    return masking.noise_multiplier * max_norm / math.sqrt(masking.guarantee.statistics_share)


def dither_losses(
    masking: MaskingParameters, losses: Sequence[float | None], uniforms: Sequence[float]
) -> list[float | None]:
    """Under a guarantee, round each loss without bias to one that the bins hold. `uniforms` are in [0, 1)."""
    if masking.guarantee is None:
        return list(losses)
    knots, dithered_losses = get_knots(masking), list(losses)
    for index, (loss, uniform) in enumerate(zip(losses, uniforms, strict=True)):
        if loss is not None and math.isfinite(loss):
            positions = np.arange(knots.size) * compute_amplitudes(masking, len(losses))[index]
            position = math.floor(np.interp(loss, knots, positions) + uniform)
            dithered_losses[index] = float(np.interp(position, positions, knots))
    return dithered_losses


def encode_losses(masking: MaskingParameters, losses: Sequence[float | None]) -> NDArray[np.int64]:
    """Return the statistics words of a round's count_losses `losses`. None is a loss that is not measured."""
    knots, amplitudes = get_knots(masking), compute_amplitudes(masking, len(losses))
    bins, digits = np.zeros((2, 2, BIN_COUNT), np.int64)
    for index, (loss, amplitude) in enumerate(zip(losses, amplitudes, strict=False)):
        if loss is None:
            continue
        if not math.isfinite(loss):
            bins[index, -1] = amplitude
            continue
        position = math.floor(np.interp(loss, knots, np.arange(knots.size) * amplitude) + 0.5)
        bins[index, :-1] = np.maximum(amplitude - abs(position - np.arange(knots.size) * amplitude), 0)
        digits[index] = _split_digits(min(max(loss, -_MAX_EXACT_LOSS), _MAX_EXACT_LOSS))
    words = HADAMARD @ bins.reshape(-1)
    return np.stack((words, -words if masking.guarantee else digits.reshape(-1)), axis=1).reshape(-1)


def _split_digits(loss: float) -> list[int]:
    """The digits are from -8 to 7, least significant first. The planner's max_level is at least 8."""
    remainder, digits = math.floor(loss / _DIGIT_UNIT + 0.5), []
    for _ in range(BIN_COUNT):
        remainder, digit = divmod(remainder + _DIGIT_BASE // 2, _DIGIT_BASE)
        digits.append(digit - _DIGIT_BASE // 2)
    return digits


def sum_digits(digit_sums: NDArray[np.int64]) -> float:
    """Return the sum of the losses whose digits add up to `digit_sums`."""
    return _DIGIT_UNIT * float(sum(int(item) * _DIGIT_BASE**index for index, item in enumerate(digit_sums)))
