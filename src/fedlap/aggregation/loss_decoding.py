"""The means of the losses in an unmasked sum, each with its error. statistics.py has the encoding."""

import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedlap.aggregation import statistics as encoding
from fedlap.aggregation.loss_histogram import MAX_OUTLIER_SHARE, Bins, select_bins, sum_highest_losses
from fedlap.aggregation.loss_recovery import recover_bins
from fedlap.aggregation.range_check import compute_max_statistics_norm
from fedlap.aggregation.statistics import BIN_COUNT, HADAMARD, PAIR_COUNT
from fedlap.codec.ring import centre_words
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.losses import LossDetail, MeasuredLoss
from fedlap.protocol.privacy import MaskingParameters

_TYPICAL_LOSS = 2.5
_MIN_REPORT_COUNT = 1.5
# Thresholds of significance, in standard deviations of the noise.
_COUNT_DEVIATIONS = 3.0
_DIVERGED_DEVIATIONS = 3.5
_INVALID_DEVIATIONS = 6.0
# The norm of 32 Gaussians exceeds this once in 1e9 rounds.
_MAX_RESIDUAL_DEVIATIONS = 10.3
# To allow for a forged weight above this share of the cohort would hide real rises.
_MAX_FORGED_SHARE = 0.2
# A range check with groups has 8 tight sums, so words of this multiple of its limit pass once in 10.
_GROUPED_WEIGHT_FACTOR = 1.55
# A margin of this share of the risen loss hides no rise that the default divergence_factor pauses for.
_MAX_SHIFT_SHARE = 0.2


class _LossDecoder:
    """Reads the loss with `index` from a sum of `loss_count` losses."""

    def __init__(
        self, masking: MaskingParameters, loss_count: int, index: int, is_strict: bool = False
    ) -> None:
        self._index = index
        self._is_strict = is_strict
        self._loss_count = loss_count
        self._ring_bits = masking.ring_bits
        self._has_noise = masking.guarantee is not None
        self.knots = encoding.get_knots(masking)
        self._amplitudes = np.array(encoding.compute_amplitudes(masking, loss_count))
        self._amplitude = int(self._amplitudes[index])
        # Of the words that add one client to one bin.
        client_norm = self._amplitude * math.sqrt(2 * PAIR_COUNT if self._has_noise else PAIR_COUNT)
        self.bin_deviation = encoding.compute_statistics_deviation(masking) / client_norm
        self._word_deviation = encoding.compute_statistics_deviation(masking) / self._amplitude
        self._forged_weight = compute_max_statistics_norm(masking) / client_norm
        self._max_forged_weight = self._forged_weight * (_GROUPED_WEIGHT_FACTOR if masking.guarantee else 1)

    def decode_levels(self, levels: NDArray[np.int64], update_count: int) -> MeasuredLoss:
        levels, index = self._remove_half_rings(levels, update_count), self._index
        if (bins := self._read_bins(levels, update_count)) is not None:
            return self._decode_loss(bins[index], levels[1::2].reshape(2, BIN_COUNT)[index], update_count)
        bins = self._recover_bins(levels, update_count)
        if bins is not None and self._tolerates_forgery(bins[index].sum()):
            return self._decode_loss(bins[index], None, update_count)
        return MeasuredLoss()

    def _remove_half_rings(self, levels: NDArray[np.int64], update_count: int) -> NDArray[np.int64]:
        """Any number of words of half the ring can cancel in a range check that a commitment fixes."""
        max_noise = _INVALID_DEVIATIONS * self._word_deviation * self._amplitude
        max_word = self._amplitudes[: self._loss_count].sum() * update_count + max_noise
        if not self._has_noise or max_word >= 2 ** (self._ring_bits - 2):
            return levels
        return centre_words(levels.astype(np.uint32), self._ring_bits - 1).astype(np.int64)

    def _tolerates_forgery(self, count: float) -> bool:
        """Return whether a loss of `count` clients is read from words that are known to be forged."""
        return not self._is_strict and self._forged_weight <= _MAX_FORGED_SHARE * count

    def _recover_bins(self, levels: NDArray[np.int64], update_count: int) -> Bins | None:
        if not self._tolerates_forgery(update_count):
            return None
        words = np.array([levels[::2], -levels[1::2]] if self._has_noise else [levels[::2]])
        deviation = math.hypot(self._word_deviation, self._max_forged_weight)
        max_totals = update_count * (np.arange(2) < self._loss_count) * self._amplitudes / self._amplitude
        return recover_bins(words / self._amplitude, deviation, max_totals)

    def _read_bins(self, levels: NDArray[np.int64], update_count: int) -> Bins | None:
        """Return one row of bins per loss, or None if no `update_count` valid updates have this sum."""
        even, odd = (HADAMARD @ words / PAIR_COUNT for words in (levels[::2], levels[1::2]))
        deviation = self.bin_deviation * self._amplitude
        tolerance = _INVALID_DEVIATIONS * deviation
        bins = ((even - odd) / 2 if self._has_noise else even).reshape(2, BIN_COUNT)
        if self._has_noise:
            is_valid = np.linalg.norm(even + odd) / 2 <= _MAX_RESIDUAL_DEVIATIONS * deviation
        else:
            is_valid = not (bins % 1).any() and not (bins.sum(axis=1) % self._amplitude).any()
        max_totals = update_count * self._amplitudes + tolerance * math.sqrt(BIN_COUNT)
        if is_valid and bins.min() >= -tolerance and (bins.sum(axis=1) <= max_totals).all():
            return np.asarray(bins / self._amplitude)
        return None

    def _decode_loss(
        self, all_bins: Bins, digits: NDArray[np.int64] | None, update_count: int
    ) -> MeasuredLoss:
        # A cohort that is smaller than the noise's deviation almost never causes a significant bin.
        is_detectable = update_count > self.bin_deviation
        is_significant = is_detectable and all_bins[-1] > _DIVERGED_DEVIATIONS * self.bin_deviation
        diverged_count = min(round(all_bins[-1]), update_count) if is_significant else 0
        bins = select_bins(all_bins[:-1], self.bin_deviation)
        count, count_deviation = float(bins.sum()), self.bin_deviation * math.sqrt(np.count_nonzero(bins))
        has_diverged = diverged_count > max(count, _MIN_REPORT_COUNT, MAX_OUTLIER_SHARE * update_count)
        is_high = self._has_noise and self._is_majority_high(all_bins, update_count)
        detail = LossDetail(diverged_count=diverged_count, has_diverged=has_diverged, is_high=is_high)
        if self._has_noise:
            detail = replace(
                detail, bins=tuple(all_bins.round(1).tolist()), bin_error=round(self.bin_deviation, 3)
            )
        if count < max(_MIN_REPORT_COUNT, _COUNT_DEVIATIONS * count_deviation):
            return MeasuredLoss(None, detail)

        max_weight = _MAX_FORGED_SHARE * count
        forged_weight = min(self._max_forged_weight, max_weight) if self._forged_weight <= max_weight else 0.0
        # One of two clients is half of the cohort, and no outlier.
        max_outlier_weight = max(MAX_OUTLIER_SHARE * count, float(count > 2.5))
        if forged_weight:
            # Forged words move weight out of two bins at the least norm, or add it to the count.
            movable_weight = math.sqrt(2) * forged_weight + max(count - update_count, 0)
            max_outlier_weight = max(max_outlier_weight, min(movable_weight, count / 2))
        max_knot = self._find_max_inlier_knot(bins, max_outlier_weight)
        inliers = np.where(self.knots <= max_knot, bins, 0.0)
        mean, inlier_mean = self._compute_mean(bins), self._compute_mean(inliers)
        max_shift = sum_highest_losses(inliers, self.knots, forged_weight) / float(inliers.sum())
        # Forged weight in the first two bins cannot cause such a rise in a cohort with a forged_weight.
        if self._max_forged_weight > max_weight and not inliers[2:].any():
            max_shift = min(max_shift, _MAX_SHIFT_SHARE * abs(inlier_mean))
        error = self.bin_deviation * float(np.linalg.norm(self.knots[bins != 0] - mean)) / count
        exact_mean = None if self._has_noise else self._read_exact_mean(digits, bins)
        if not self._has_noise:
            if exact_mean is not None:
                mean = exact_mean
            elif self._tolerates_forgery(count):
                mean, error = inlier_mean, max_shift
            else:
                return MeasuredLoss(None, detail)
            detail = replace(detail, bins=tuple(np.trim_zeros(bins, "b").round(4).tolist()))
        is_typical = np.array_equal(inliers, bins) and self._is_near_mean(mean, bins)
        if exact_mean is not None and not self._is_near_mean(mean, bins) and bins[0] > inliers.sum() / 2:
            # The first bin holds negative losses as 0. A minority of them are outliers, and stay at 0.
            inlier_mean += (mean - self._compute_mean(bins)) * count / float(inliers.sum())
        detail = replace(
            detail,
            error=error,
            inlier_mean=None if is_typical else inlier_mean,
            outlier_share=float((bins - inliers).sum()) / count,
            max_shift=max_shift,
        )
        return MeasuredLoss(mean, detail)

    def _read_exact_mean(self, digits: NDArray[np.int64] | None, bins: Bins) -> float | None:
        """Return None if `digits` are forged or absent. The first bin also holds the negative losses."""
        if digits is None:
            return None
        mean = encoding.sum_digits(digits) / float(bins.sum())
        is_valid = self._is_near_mean(mean, bins) or (mean < self._compute_mean(bins) and bins[0])
        return mean if is_valid else None

    def _is_majority_high(self, bins: Bins, update_count: int) -> bool:
        min_weight = max(update_count / 2, self.bin_deviation * math.sqrt(bins[2:].size))
        return bool(bins[:2].sum() < update_count / 2 and bins[2:].sum() > min_weight)

    def _compute_mean(self, bins: Bins) -> float:
        return float(bins @ self.knots / bins.sum())

    def _is_near_mean(self, mean: float, bins: Bins) -> bool:
        """Return whether `mean` is within the rounding error of the mean of `bins`."""
        steps = np.diff(self.knots, append=2 * self.knots[-1]) / self._amplitude
        return bool(abs(mean - self._compute_mean(bins)) <= np.abs(bins) @ steps / bins.sum())

    def _find_max_inlier_knot(self, bins: Bins, max_weight: float) -> float:
        """Outliers are the highest bins up to `max_weight`, except the lowest: it holds parts of inliers."""
        upper_weights = np.cumsum(bins[::-1])[::-1]
        last_index = np.flatnonzero(upper_weights > max_weight + 1e-9)[-1] + 1
        return float(self.knots[min(last_index, bins.size - 1)])


def estimate_loss_error(job: JobDescriptor) -> float:
    """Return the standard deviation that the noise gives a full cohort's training loss near 2.5."""
    if job.masking is None or job.guarantee is None:
        return 0.0
    decoder = _LossDecoder(job.masking, encoding.count_losses(job, 2), 0)
    return decoder.bin_deviation * math.hypot(*decoder.knots[:2] - _TYPICAL_LOSS) / job.spec.clients_per_round


def decode_losses(
    masking: MaskingParameters,
    levels: NDArray[np.int64],
    update_count: int,
    loss_count: int,
    is_strict: bool = False,
) -> list[MeasuredLoss]:
    """Return the training and the held-out loss from the sum of `update_count` results of encode_losses.

    A sum that valid updates cannot produce has losses only if the cohort outweighs one client's forged words,
    and never if `is_strict`, which is for a job that may get the words of release 0.3.0.
    """
    return [
        _LossDecoder(masking, loss_count, index, is_strict).decode_levels(levels, update_count)
        if index < loss_count
        else MeasuredLoss()
        for index in range(2)
    ]
