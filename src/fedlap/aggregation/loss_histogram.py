"""Estimates from the histogram of one loss. Bins are numbers of clients, by knot."""

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.statistics import EXACT_KNOTS, NOISY_KNOTS
from fedlap.protocol.losses import LossDetail

MAX_OUTLIER_SHARE = 0.1
# Thresholds of significance, in standard deviations of the noise.
_NEXT_BIN_DEVIATIONS = 3.0
_FAR_BIN_DEVIATIONS = 4.5
_PAIR_BIN_DEVIATIONS = 2.75
# A bin with this many times the weight of the one below it implies losses beyond its knot.
_MAX_BIN_RATIO = 3

Bins = NDArray[np.float64]


def select_bins(bins: Bins, deviation: float) -> Bins:
    """Return `bins` with zeros for those that hold only noise of the standard deviation `deviation`."""
    if not deviation:
        return bins
    is_read = bins > _FAR_BIN_DEVIATIONS * deviation
    # A loss between two knots is in both bins.
    is_pair = np.minimum(bins[2:-1], bins[3:]) > _PAIR_BIN_DEVIATIONS * deviation
    is_read[2:-1] |= is_pair
    is_read[3:] |= is_pair
    is_read[:2] = True
    min_weight = _NEXT_BIN_DEVIATIONS * deviation
    for index in range(2, bins.size):
        is_implied = bins[index - 1] > max(_MAX_BIN_RATIO * bins[index - 2], min_weight)
        is_read[index] |= is_read[index - 1] and (is_implied or bins[index] > min_weight)
    return np.where(is_read, bins, 0.0)


def sum_highest_losses(bins: Bins, knots: NDArray[np.float64], weight: float) -> float:
    """Return the sum of the losses in the highest `weight` of `bins`."""
    upper_weights = np.minimum(np.cumsum(np.maximum(bins[::-1], 0)), weight)
    return float(np.diff(upper_weights, prepend=0) @ knots[::-1])


def compute_trimmed_mean(detail: LossDetail, share: float) -> float:
    """Return the mean of `detail.bins` without the highest `share` of their weight."""
    knots = (NOISY_KNOTS if detail.bin_error else EXACT_KNOTS)[: len(detail.bins)]
    bins = select_bins(np.array(detail.bins[: knots.size], np.float64), detail.bin_error)
    count = float(bins.sum())
    return (float(bins @ knots) - sum_highest_losses(bins, knots, share * count)) / ((1 - share) * count)
