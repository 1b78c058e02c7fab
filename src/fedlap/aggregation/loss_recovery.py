"""The histogram of the other clients' losses, from statistics sums to which one client added forged words.

Words and bins are in clients. See journal/bugs/new-forged-losses-in-large-cohorts.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.statistics import BIN_COUNT, HADAMARD, PAIR_COUNT

_ITERATION_COUNT = 100
# In multiples of `deviation`. Words that are 1.4 times the range check's limit pass it once in 100.
_OUTLIER_DEVIATIONS = 3.0
_MAX_RMS_DEVIATIONS = 1.4
_MAX_OUTLIER_SHARE = 0.25


def recover_bins(
    words: NDArray[np.float64], deviation: float, max_totals: NDArray[np.float64]
) -> NDArray[np.float64] | None:
    """Return the valid bins that fit `words`, one row per loss, or None if one client cannot be the cause.

    Each row of `words` is a copy of the bins' Hadamard transform. `deviation` is the RMS error that noise and
    the range check permit. A few words can have any value, because they can cancel in the range check.
    """
    bins = np.zeros(PAIR_COUNT)

    def apply_residuals(residuals: NDArray[np.float64]) -> NDArray[np.float64]:
        return _project_bins(bins + HADAMARD @ residuals.mean(axis=0) / PAIR_COUNT, max_totals)

    # Projected gradient descent on the Huber loss, and then on the squared loss without the outliers.
    for limit in np.geomspace(max_totals.max(), deviation, _ITERATION_COUNT):
        bins = apply_residuals((words - HADAMARD @ bins).clip(-limit, limit))
    is_inlier = np.abs(words - HADAMARD @ bins) <= _OUTLIER_DEVIATIONS * deviation
    if is_inlier.mean() < 1 - _MAX_OUTLIER_SHARE:
        return None
    for _ in range(_ITERATION_COUNT):
        bins = apply_residuals((words - HADAMARD @ bins) * is_inlier)
    mean_square = np.square(words - HADAMARD @ bins)[is_inlier].mean()
    return bins.reshape(-1, BIN_COUNT) if mean_square <= (_MAX_RMS_DEVIATIONS * deviation) ** 2 else None


def _project_bins(bins: NDArray[np.float64], max_totals: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the nearest bins that are not negative, and whose sum for each loss is within `max_totals`."""
    rows = bins.reshape(-1, BIN_COUNT)
    excesses = np.sort(rows)[:, ::-1].cumsum(axis=1) - max_totals[:, None]
    offsets = (excesses / np.arange(1, BIN_COUNT + 1)).max(axis=1, keepdims=True, initial=0)
    return np.asarray(np.maximum(rows - offsets, 0).reshape(-1))
