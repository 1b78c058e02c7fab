"""One loss over a job's rounds, and the tests of whether it has changed by more than its noise. No I/O."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.loss_histogram import compute_trimmed_mean
from fedlap.protocol.losses import RISE_ERRORS, LossDetail
from fedlap.protocol.operator_messages import RoundSummary

LATEST_COUNT = 3
"""A rise counts once this many values in a row show it."""
# Longer windows average more noise out.
_LEVEL_WINDOWS = (5, 20, 80)
_LATEST_WINDOWS = (LATEST_COUNT, 10, 30)
# The lowest of many means is too low, so a level includes this many of its standard errors.
_LEVEL_ERRORS = 3.0
# Unlike privacy noise, scatter is part of the true losses, so a rise needs fewer of its deviations.
SCATTER_WEIGHT = 0.75
_MEDIAN_ERROR_FACTOR = 1.25
_SCATTER_RADIUS = 40
_TAIL_DEVIATIONS = 2
_LONG_LAG, _MIN_LAG_MULTIPLE = 4, 8
# Among fewer values, differences above this share of the loss may be the divergence itself.
_MIN_SCATTER_COUNT = 10
_MAX_SCATTER_SHARE = 0.3
_MEDIAN_ABSOLUTE_NORMAL = 0.6745


def estimate_deviation(values: NDArray[np.float64], lag: int) -> float:
    """Medians of differences ignore a step. First ones ignore curvature better, and second ones a slope."""
    first = values[lag:] - values[:-lag]
    differences = (first / math.sqrt(2), (first[lag:] - first[:-lag]) / math.sqrt(6))
    median = min(np.quantile(np.abs(item), 0.5, method="lower") for item in differences)
    return float(median / _MEDIAN_ABSOLUTE_NORMAL)


class Level(NamedTuple):
    """The reference of a comparison."""

    loss: float
    error: float = 0.0
    """The standard error of `loss`."""
    scatter: float = 0.0
    """The standard deviation of single values around it, which changing cohorts and examples cause."""
    outlier_share: float = 0.0
    """The share of the highest losses that `loss` omits."""


class LossCurve(NamedTuple):
    """Parallel arrays, in the order of the versions that have a loss."""

    versions: NDArray[np.float64]
    losses: NDArray[np.float64]
    """Without outliers."""
    reference_losses: NDArray[np.float64]
    """What levels use: `losses`, or the capped_mean of a record that has one."""
    outlier_shares: NDArray[np.float64]
    errors: NDArray[np.float64]
    max_shifts: NDArray[np.float64]
    details: NDArray[np.object_]

    @property
    def size(self) -> int:
        return self.losses.size

    def describe_loss(self, name: str) -> str:
        """Tell the reader of a reason if its values are not the means that the job's status shows."""
        return (
            f"{name} without outliers" if any(item.inlier_mean is not None for item in self.details) else name
        )

    def select_values(self, selection: slice | NDArray[np.bool_]) -> "LossCurve":
        return LossCurve._make(array[selection] for array in self)

    def trim_losses(self, share: float) -> NDArray[np.float64]:
        """Return `losses` without at least the highest `share` of each round's clients.

        A loss that is compared with a lower one must omit as much, or an outlier that becomes an inlier
        would be a rise.
        """
        losses = self.losses.copy()
        for index in np.flatnonzero(self.outlier_shares < share):
            if self.details[index].bins:
                losses[index] = min(losses[index], compute_trimmed_mean(self.details[index], share))
        return losses

    def estimate_scatter(self, index: int) -> float:
        """Return the standard deviation of the values around `index`, without their slope or a step."""
        losses = self.losses[max(index - _SCATTER_RADIUS, 0) : index + _SCATTER_RADIUS]
        if losses.size < LATEST_COUNT:
            return 0.0
        scale = abs(float(np.median(losses)))
        # Successive rounds share clients, so with enough values a longer lag shows more of the scatter.
        lags = (1, _LONG_LAG) if losses.size >= _MIN_LAG_MULTIPLE * _LONG_LAG else (1,)
        if losses.min() > 0:
            # Losses are skewed upwards. This is the deviation of a Gaussian with the same upper tail.
            log_deviation = min(max(estimate_deviation(np.log(losses), lag) for lag in lags), 1.0)
            scatter = scale * math.expm1(_TAIL_DEVIATIONS * log_deviation) / _TAIL_DEVIATIONS
        else:
            scatter = max(estimate_deviation(losses, lag) for lag in lags)
        return scatter if losses.size >= _MIN_SCATTER_COUNT else min(scatter, _MAX_SCATTER_SHARE * scale)

    def get_level(self, index: int) -> Level:
        scatter = self.estimate_scatter(index)
        error = max(float(self.errors[index]), SCATTER_WEIGHT * scatter)
        return Level(float(self.reference_losses[index]), error, scatter, float(self.outlier_shares[index]))

    def compute_mean_level(self) -> Level:
        error = float(np.linalg.norm(self.errors)) / self.size
        return Level(float(self.reference_losses.mean()), error, 0.0, float(self.outlier_shares.mean()))

    def find_best_level(self) -> Level | None:
        """Return an upper confidence bound of the lowest mean before the latest values."""
        if (count := self.size - LATEST_COUNT) < 1:
            return None
        lengths = np.minimum(np.arange(1, count + 1), np.array(_LEVEL_WINDOWS)[:, None])

        def compute_means(values: NDArray[np.float64]) -> NDArray[np.float64]:
            totals = [np.convolve(values, np.ones(length))[:count] for length in _LEVEL_WINDOWS]
            return np.asarray(totals / lengths)

        means, variances = compute_means(self.reference_losses), compute_means(self.errors**2)
        scatter = self.estimate_scatter(int(means[0].argmin()))
        bounds = means + _LEVEL_ERRORS * np.sqrt(np.maximum(variances, scatter**2) / lengths)
        index = int(bounds.argmin())
        return Level(float(bounds.flat[index]), 0.0, scatter, compute_means(self.outlier_shares).flat[index])

    def find_rise(self, level: Level, min_share: float) -> float | None:
        """Return the latest level if it stays above `level` by `min_share` of it, and noise cannot be why."""
        threshold = level.loss + min_share * abs(level.loss)
        latest = self.select_values(slice(-max(_LATEST_WINDOWS), None))
        latest_losses = latest.trim_losses(level.outlier_share)
        errors = np.maximum(latest.errors, SCATTER_WEIGHT * level.scatter)
        if ((latest_losses + _LEVEL_ERRORS * errors)[-LATEST_COUNT:] <= threshold).any():
            return None
        for length in (length for length in _LATEST_WINDOWS if length <= self.size):
            losses = latest_losses[-length:]
            loss = float(np.quantile(losses, 0.5 if length > LATEST_COUNT else 0.0, method="lower"))
            error = _MEDIAN_ERROR_FACTOR * float(np.median(errors[-length:])) / math.sqrt(length)
            margin = max(RISE_ERRORS * math.hypot(error, level.error), np.median(self.max_shifts[-length:]))
            if loss > max(threshold, level.loss + margin):
                return float(np.median(losses))
        return None


def _create_curve(points: Sequence[tuple[int, float | None, LossDetail]], default_error: float) -> LossCurve:
    points = [point for point in points if point[1] is not None]
    rows = [
        (
            version,
            inlier_mean := loss if detail.inlier_mean is None else detail.inlier_mean,
            inlier_mean if detail.capped_mean is None else detail.capped_mean,
            detail.outlier_share,
            detail.error or default_error,
            detail.max_shift,
        )
        for version, loss, detail in points
    ]
    columns = np.array(rows, np.float64).reshape(-1, len(LossCurve._fields) - 1).T
    return LossCurve._make((*columns, np.fromiter((point[2] for point in points), object, len(points))))


def list_held_out_losses(history: Sequence[RoundSummary]) -> list[tuple[int, float | None, LossDetail]]:
    """Return (version, loss, detail) for every version."""
    initial = [(0, item.initial_held_out_loss, item.initial_held_out_detail) for item in history[:1]]
    return initial + [(item.round, item.held_out_loss, item.held_out_detail) for item in history]


def create_train_curve(history: Sequence[RoundSummary], loss_error: float) -> LossCurve:
    """`loss_error` is the error of the losses that release 0.3.0 recorded."""
    return _create_curve([(item.round, item.train_loss, item.train_detail) for item in history], loss_error)


def create_held_out_curve(history: Sequence[RoundSummary], loss_error: float) -> LossCurve:
    return _create_curve(list_held_out_losses(history), loss_error)
