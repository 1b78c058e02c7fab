"""The losses that travel inside a masked sum. See journal/private-losses.md.

A loss is a point on a half circle, and a missing one is its centre. The direction of the points' sum is
then a robust mean, its length tells whether enough clients had a loss, and no loss exceeds the norm.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import MaskingParameters

DIVERGED_LOSS = 1000.0
"""Stands for any mean that cannot be told from infinity."""
_CENTRAL_LOSS = 2.5
_LOSS_COUNT = 2
# Each coordinate is spread over this many words, which gives a narrow ring enough precision.
_COPY_COUNT = (FIRST_VALUE_SUM - FIRST_STATISTICS_SUM) // (2 * _LOSS_COUNT)
_MIN_REPORT_COUNT = 1.5
_NOISE_DEVIATIONS = 4


def _get_radius(masking: MaskingParameters) -> float:
    """Rounding leaves each pair of words within max_level of the centre."""
    return max(masking.max_level - 1.5, 0.0) * _COPY_COUNT


def compute_statistics_deviation(masking: MaskingParameters) -> float:
    """Return the standard deviation of the noise on each statistics sum, in levels."""
    if masking.guarantee is None:
        return 0.0
    max_norm = masking.max_level * math.sqrt(_LOSS_COUNT * _COPY_COUNT)
    return masking.noise_multiplier * max_norm / math.sqrt(masking.guarantee.statistics_share)


def estimate_loss_error(job: JobDescriptor, loss: float = _CENTRAL_LOSS) -> float:
    """Return the standard deviation that the noise gives a full cohort's mean loss near `loss`."""
    if job.masking is None or job.guarantee is None:
        return 0.0
    deviation = compute_statistics_deviation(job.masking) * math.sqrt(_COPY_COUNT)
    angle_error = deviation / (job.spec.clients_per_round * _get_radius(job.masking))
    return angle_error * (_CENTRAL_LOSS + loss**2 / _CENTRAL_LOSS) / 2


def encode_losses(masking: MaskingParameters, losses: Sequence[float | None]) -> NDArray[np.int64]:
    """Return the levels of the training loss and the held-out loss."""
    totals = np.zeros((_LOSS_COUNT, 2, 1), np.int64)
    for total, loss in zip(totals, losses, strict=True):
        if loss is not None:
            angle = 2 * math.atan(max(loss / _CENTRAL_LOSS, -0.5)) if math.isfinite(loss) else math.pi
            total[:, 0] = np.rint(_get_radius(masking) * np.array([math.cos(angle), math.sin(angle)]))
    return ((totals + np.arange(_COPY_COUNT)) // _COPY_COUNT).reshape(-1)


def decode_losses(
    masking: MaskingParameters, levels: NDArray[np.int64], update_count: int
) -> list[float | None]:
    """Return the means of encode_losses' arguments from the sum of `update_count` results."""
    deviation = compute_statistics_deviation(masking)
    copies = levels.reshape(_LOSS_COUNT, 2, _COPY_COUNT)
    # An honest client's copies differ by 1 at most. A few others can pass the range check.
    medians, spread = np.median(copies, axis=2, keepdims=True), update_count + _NOISE_DEVIATIONS * deviation
    noise_length = deviation * math.sqrt(_COPY_COUNT)
    min_length = max(_MIN_REPORT_COUNT * _get_radius(masking), _NOISE_DEVIATIONS * noise_length)
    losses: list[float | None] = []
    for x, y in copies.clip(medians - spread, medians + spread).sum(axis=2):
        if y <= noise_length and -x > min_length:
            losses.append(DIVERGED_LOSS)
        elif math.hypot(x, y) > min_length:
            losses.append(min(_CENTRAL_LOSS * math.tan(math.atan2(y, x) / 2), DIVERGED_LOSS))
        else:
            losses.append(None)
    return losses
