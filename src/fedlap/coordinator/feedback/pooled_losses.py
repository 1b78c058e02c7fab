"""Tests on the sums of many rounds' noisy histograms, for changes that no single round shows. No I/O.

A round's mean is a ratio of noisy numbers, and is missing if its count is not significant. The bins are
unbiased, so their noise averages out. See journal/bugs/D3-self-pause-misses.md.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from fedlap.aggregation.loss_histogram import MAX_OUTLIER_SHARE
from fedlap.aggregation.statistics import NOISY_KNOTS
from fedlap.coordinator.feedback.loss_curve import LATEST_COUNT, SCATTER_WEIGHT, estimate_deviation
from fedlap.protocol.losses import LossDetail
from fedlap.protocol.operator_messages import RoundSummary

_WINDOW_LENGTHS = np.array([1, 2, 3, 4, 6, 8, 11, 16, 23, 32, 45, 64, 90, 128, 181, 256])
# Thresholds of significance, in standard errors.
_RISE_ERRORS = 2.7
_BIN_ERRORS = 4.0
# Every round tests each window again, so noise alone must exceed this in few jobs of thousands of rounds.
_DIVERGED_ERRORS = 5.5
_COUNT_ERRORS = 3.0
_SPIKE_ERRORS = 3.0
_CONTRADICTION_ERRORS = 2.5

_Floats = NDArray[np.float64]


class PooledRise(NamedTuple):
    first_loss: float
    first_count: int
    latest_loss: float
    latest_count: int
    cap: float
    """Both means count a higher loss as this."""


class _Windows(NamedTuple):
    """One row per window of rounds."""

    bins: _Floats
    """The mean histogram, weighted by the inverse variance of each round."""
    errors: _Floats
    """The standard error of each of its bins."""

    @classmethod
    def create(cls, details: Sequence[LossDetail]) -> Self:
        """Return one window per round, up to the longest of _WINDOW_LENGTHS."""
        details = details[: _WINDOW_LENGTHS[-1]]
        return cls(np.array([item.bins for item in details]), np.array([item.bin_error for item in details]))

    def pool_prefixes(self) -> "_Windows":
        lengths = _WINDOW_LENGTHS[self.errors.size >= _WINDOW_LENGTHS]
        weights = self.errors**-2
        totals = weights.cumsum()[lengths - 1]
        bins = (self.bins * weights[:, None]).cumsum(axis=0)[lengths - 1]
        return _Windows(bins / totals[:, None], totals**-0.5)

    def compute_scores(self, weights: _Floats) -> _Floats:
        """Return each window's sum of bins under each row of `weights`, in standard errors."""
        return np.asarray(self.bins @ weights.T / np.outer(self.errors, np.linalg.norm(weights, axis=1)))

    def clear_spikes(self, knots: _Floats) -> "_Windows":
        """Empty the rounds that exceed their neighbours for fewer than LATEST_COUNT rounds in a row."""
        mean = self.bins.sum(axis=0) @ knots / max(self.bins.sum(), 1)
        scores, radius = self.compute_scores((knots - mean)[None])[:, 0], LATEST_COUNT - 1
        medians = np.sort(sliding_window_view(scores, 2 * radius + 1))[:, radius]
        is_spike = scores > np.pad(medians, radius, "edge") + _SPIKE_ERRORS
        return self._replace(bins=self.bins * ~is_spike[:, None])


def _list_noisy_details(details: Sequence[LossDetail]) -> list[LossDetail]:
    """A cohort that outweighs one client's forged words needs no pooling, which would amplify them."""
    noisy_details = [item for item in details if item.bin_error]
    return [] if any(item.max_shift for item in noisy_details[-LATEST_COUNT:]) else noisy_details


def has_pooled_diverged_majority(summaries: Sequence[RoundSummary]) -> bool:
    """Return whether over half of a round's training losses have significantly often not been finite."""
    if len(details := _list_noisy_details([item.train_detail for item in summaries])) < LATEST_COUNT:
        return False
    rounds = _Windows.create(details[::-1])
    update_counts = np.array([item.counted_count for item in summaries[::-1] if item.train_detail.bin_error])
    excess_counts = rounds.bins[:, -1:] - update_counts[: rounds.errors.size, None] / 2
    bins, errors = rounds._replace(bins=excess_counts).pool_prefixes()
    scores = bins[:, 0] / errors
    is_contradicted = np.minimum.accumulate(scores) < -_CONTRADICTION_ERRORS
    is_significant = rounds.pool_prefixes().bins[:, -1] > _DIVERGED_ERRORS * errors
    return bool(((scores > _BIN_ERRORS) & is_significant & ~is_contradicted)[LATEST_COUNT - 1 :].any())


def find_pooled_rise(
    details: Sequence[LossDetail], update_count: float, min_share: float
) -> PooledRise | None:
    """Return a significant rise by `min_share` from the mean of the first `details` to that of the latest."""
    if len(details := _list_noisy_details(details)) < 2 * LATEST_COUNT:
        return None
    first_rounds, latest_rounds = _Windows.create(details), _Windows.create(details[::-1])
    bins, errors = latest_rounds.pool_prefixes()
    is_read = (bins[:, :-1] - _BIN_ERRORS * errors[:, None] > MAX_OUTLIER_SHARE * update_count).any(axis=0)
    indices = np.union1d([0, 1], np.flatnonzero(is_read))
    first_rounds, latest_rounds = (
        item._replace(bins=item.bins[:, indices]) for item in (first_rounds, latest_rounds)
    )
    # The noise on a high bin grows with its knot, so the lowest cap that shows the rise has the least.
    for cap in NOISY_KNOTS[1 : indices[-1] + 1]:
        knots = np.minimum(NOISY_KNOTS[indices], cap)
        if rise := _find_capped_rise(first_rounds, latest_rounds, knots, len(details), min_share):
            return rise
    return None


def _find_capped_rise(
    first_rounds: _Windows, latest_rounds: _Windows, knots: _Floats, round_count: int, min_share: float
) -> PooledRise | None:
    first, latest = first_rounds.pool_prefixes(), latest_rounds.clear_spikes(knots).pool_prefixes()
    lengths = _WINDOW_LENGTHS[: first.errors.size]
    first_counts, latest_counts = counts = np.array([item.bins.sum(axis=1) for item in (first, latest)])
    has_counts = counts > _COUNT_ERRORS * np.sqrt(knots.size) * np.array([first.errors, latest.errors])
    first_losses, latest_losses = np.array([first.bins, latest.bins]) @ knots / np.maximum(counts, 1)
    thresholds = (1 + min_share) * np.maximum(first_losses, 0)

    # Matrices are indexed by [latest window, first window]. Fieller's test compares their two ratios.
    precisions = np.array([first_counts / first.errors, latest_counts / latest.errors]) ** 2
    common_losses = np.add.outer(precisions[1] * latest_losses, precisions[0] * first_losses) / np.maximum(
        np.add.outer(precisions[1], precisions[0]), 1
    )
    deviations = np.linalg.norm(knots - common_losses[..., None], axis=-1)
    relative_errors = np.sqrt(np.add.outer(*(1 / np.maximum(precisions[::-1], 1))))
    errors = deviations * relative_errors
    scores = np.subtract.outer(latest_losses, first_losses) / errors
    # A job has more windows of a shorter length, so noise reaches higher scores in them.
    noise_scores = np.sqrt(2 + 2 * np.log(round_count / lengths))[:, None]
    min_scores = noise_scores + _RISE_ERRORS
    is_rise = (
        (scores > min_scores)
        & (np.subtract.outer(latest_losses, thresholds) > noise_scores * errors)
        & np.outer(has_counts[1] & (lengths >= LATEST_COUNT), has_counts[0])
        & (np.add.outer(lengths, lengths) <= round_count)
    )
    if not is_rise.any():
        return None
    is_rise &= scores > min_scores * _estimate_scatter_factor(first_rounds, knots - first_losses[-1])

    # A window stands for its outermost rounds only if none of its shorter windows contradicts it.
    is_low = latest.compute_scores(knots - thresholds[:, None]) < -_CONTRADICTION_ERRORS
    is_high = first.compute_scores(knots - latest_losses[:, None] / (1 + min_share)) > _CONTRADICTION_ERRORS
    is_rise &= ~np.logical_or.accumulate(is_low) & ~np.logical_or.accumulate(is_high).T
    last_scores = latest_rounds.compute_scores(knots - thresholds[:, None])[:LATEST_COUNT]
    if not (is_rise := is_rise & (last_scores > -_CONTRADICTION_ERRORS).all(axis=0)).any():
        return None
    row, column = np.unravel_index((scores * is_rise).argmax(), scores.shape)
    return PooledRise(first_losses[column], lengths[column], latest_losses[row], lengths[row], knots[-1])


def _estimate_scatter_factor(rounds: _Windows, weights: _Floats) -> float:
    """Return the factor by which the scatter of the true losses between `rounds` exceeds their noise."""
    return max(SCATTER_WEIGHT * estimate_deviation(rounds.compute_scores(weights[None])[:, 0], 1), 1.0)
