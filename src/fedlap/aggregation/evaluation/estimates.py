"""Means and their errors from the summed statistics of one or more rounds.

A set that the key holders withheld has sums of 0, and is omitted. Of three sets, one forger moves the median
no further than to an honest set's.
"""

import math
from collections.abc import Sequence
from statistics import median, median_low
from typing import Literal

from fedlap.aggregation.evaluation.statistics import NOISY_AMPLITUDES, ROUNDING_ERRORS, get_train_loss_range
from fedlap.protocol.statistics import Estimate, Gain, RoundStatistics, StatisticsFields

ShareName = Literal["step_share", "token_share", "target_share"]

PAUSE_ERRORS = 4.5
"""The self-pause needs an excess of this many standard errors."""
# By their number, the standard deviation of the median of standard Gaussians.
_MEDIAN_DEVIATIONS = {1: 1.0, 2: 0.71, 3: 0.67}
# A mean needs a count of this many clients, and of this many standard errors.
MIN_CLIENT_COUNT = 2
MIN_COUNT_ERRORS = 3.0
# The noise would hide the clients' spread, so under a guarantee the self-pause assumes this one.
_ASSUMED_DEVIATION_NATS = 0.3
_MAX_ASSUMED_RELATIVE_DEVIATION = 0.6
# A few clients can agree by chance, so the self-pause adds this deviation to their sum of squares.
_PRIOR_DEVIATION_NATS = 0.125
# A mean that exceeds the self-pause's limit by this many standard errors is measured above it.
_POWER_ERRORS = 2.0
# The most by which the diverged share may differ from the sets' median, and so about one forger's effect.
_MAX_DIVERGED_SHIFT = 0.25
# Without noise, this diverged share of the released clients is a majority however many are withheld.
_MAX_REQUIRED_DIVERGED_SHARE = 0.9
_NORMAL_QUANTILE = 1.96
# Clients that a sample lacks may differ from its mean by this many standard deviations, or by the mean.
_UNSAMPLED_DEVIATIONS = 2.0


def compute_interval_factor(degrees_of_freedom: float) -> float:
    """Approximate the 97.5% quantile of Student's t distribution, to 2%."""
    inverse = 1 / degrees_of_freedom
    return _NORMAL_QUANTILE + 2.4 * inverse + 3 * inverse**2 + 5.35 * inverse**4


def compute_skewed_error(mean: float, variance: float, count: float) -> float:
    """Return half the width of Wilson's 95% interval for a rare kind of client that the sample may lack.

    Student's interval shrinks with such a sample's variance. If those clients are `distance` from `mean` and
    shift it by `error`, they add error * (distance - error) to the variance. This solves for that error.
    """
    distance = max(abs(mean), _UNSAMPLED_DEVIATIONS * math.sqrt(variance))
    weight = 1 + count / _NORMAL_QUANTILE**2
    return (distance + math.sqrt(distance**2 + 4 * weight * variance)) / (2 * weight)


def clamp_value(value: float, centre: float, radius: float) -> float:
    return min(max(value, centre - radius), centre + radius)


def compute_square_deviation(mean: float, mean_square: float, has_noise: bool) -> float:
    """Return the clients' mean of (difference - mean)^2, in units of the clip.

    Without noise, every square is taken to have been rounded down: small differences have squares of 0.
    """
    rounding_error = 0.0 if has_noise else ROUNDING_ERRORS.squared_difference
    return max(min(mean_square, 1) - mean**2, 0) + rounding_error


def _get_assumed_deviation(clip: float) -> float:
    return min(_ASSUMED_DEVIATION_NATS, _MAX_ASSUMED_RELATIVE_DEVIATION * clip)


def compute_unclipped_mean(clipped_mean: float, clip: float, deviation: float) -> float:
    """Return the largest mean of values with `deviation` that have `clipped_mean` (Scarf's bound)."""
    return clipped_mean + deviation**2 / (4 * (clip - clipped_mean)) if clipped_mean < clip else math.inf


class PooledStatistics:
    """The sums of consecutive rounds of one job. For a gain or a rise, they report one kind of evaluation."""

    def __init__(self, rounds: Sequence[RoundStatistics]) -> None:
        self.rounds = rounds
        self._clip = rounds[-1].difference_clip
        self._has_noise = rounds[-1].noise_deviation > 0
        self._sets = [
            StatisticsFields(*map(sum, zip(*rows, strict=True)))
            for rows in zip(*(item.set_sums for item in rounds), strict=True)
        ]
        deviation = rounds[-1].noise_deviation * math.sqrt(len(rounds))
        self._noise = StatisticsFields(*(item and deviation / item for item in NOISY_AMPLITUDES.tolist()))

    def estimate_train_loss(self) -> Estimate | None:
        return self._estimate_mean("train_loss", "train_count", *get_train_loss_range(self._has_noise))

    def estimate_share(self, name: ShareName) -> Estimate | None:
        """Return the mean over the updates. Noise can take it outside the range from 0 to 1."""
        return self._estimate_mean(name, "client_count", 0, 1)

    def estimate_training_share(self) -> Estimate | None:
        """Return the share of the updates that have a finite training loss."""
        return self._estimate_mean("train_count", "client_count", -1, 1)

    def estimate_diverged_share(self) -> Estimate | None:
        """Return the share of all released clients, clamped to the range around the median that chance gives.

        Its error is one set's noise, because a forger can make the highest honest set the median.
        """
        if not (sets := self._list_counted_sets("client_count")):
            return None
        share = sum(sums.diverged_count for sums, _ in sets) / sum(count for _, count in sets)
        set_size = median_low(count for _, count in sets)
        error = self._noise.diverged_count / set_size
        radius = min(math.sqrt(len(self.rounds) / set_size), _MAX_DIVERGED_SHIFT)
        centre = median_low(sums.diverged_count / count for sums, count in sets)
        return Estimate(clamp_value(share, centre, max(radius - 2 * error, 0)), error)

    def has_diverged_majority(self, update_count: int) -> bool:
        """`update_count` is that of all rounds. The released clients are a sample of it."""
        if (share := self.estimate_diverged_share()) is None:
            return False
        count = sum(count for _, count in self._list_counted_sets("client_count"))
        withheld_share = 0 if self._has_noise else max(1 - count / max(update_count, 1), 0)
        sampling_error = 0.5 * math.sqrt(withheld_share * len(self.rounds) / count)
        # At this share, the released clients that diverged are half of update_count.
        certain_share = 0.5 * update_count / count if withheld_share else 0.5
        required_share = min(0.5 + PAUSE_ERRORS * sampling_error, certain_share, _MAX_REQUIRED_DIVERGED_SHARE)
        return share.value >= required_share + PAUSE_ERRORS * share.error

    def estimate_gain(self) -> Gain | None:
        """A noisy job sends no squares, so its interval allows for the largest variance within the clip."""
        first, last = self.rounds[0].evaluation, self.rounds[-1].evaluation
        mean = self._estimate_mean("difference", "evaluated_count", -1, 1)
        if first is None or last is None or mean is None:
            return None
        sets = self._list_counted_sets("evaluated_count")
        client_count = median_low(count for _, count in sets) / len(self.rounds)
        effective_count = client_count / _MEDIAN_DEVIATIONS[len(sets)] ** 2
        if self._has_noise:
            variance = 1 - clamp_value(max(abs(mean.value) - mean.error, 0), 0, 1) ** 2
            error = sample_error = _NORMAL_QUANTILE * math.hypot(
                mean.error, math.sqrt(variance / effective_count)
            )
        else:
            variance = median(self._estimate_variance(sums, 0) for sums, _ in sets)
            factor = compute_interval_factor(max(client_count - 1, 1))
            sample_error = factor * math.sqrt(variance / effective_count)
            skewed_error = compute_skewed_error(clamp_value(mean.value, 0, 1), variance, effective_count)
            error = max(sample_error, skewed_error)
        return Gain(
            version=last.candidate_version,
            first_version=first.candidate_version,
            reference_version=last.reference_version,
            value=0.0 - self._clip * clamp_value(mean.value, 0, 1),
            error=self._clip * error,
            clip=self._clip,
            skew_allowance=self._clip * (error - sample_error),
        )

    def compute_rise_score(self, margin_nats: float) -> float:
        """Return the number of standard errors by which the mean difference exceeds `margin_nats`.

        It compares sums, because a noisy count would make a ratio unreliable. Successive rounds have mostly
        the same clients and chats, so only the noise averages out.
        """
        scores = []
        for sums in self._sets:
            count = min(max(sums.evaluated_count, 0), sums.client_count)
            if self._has_noise:
                variance = (_get_assumed_deviation(self._clip) / self._clip) ** 2
            elif count >= MIN_CLIENT_COUNT * len(self.rounds):
                variance = self._estimate_variance(sums, _PRIOR_DEVIATION_NATS / self._clip)
            else:
                continue
            error = math.sqrt(self._noise.difference**2 + len(self.rounds) * count * variance)
            scores.append((sums.difference - count * margin_nats / self._clip) / error)
        return median_low(scores or [-math.inf])

    def count_evaluators(self) -> Estimate | None:
        """Return the clients with a difference in one round, in the set that decides compute_rise_score."""
        if not (sets := self._list_counted_sets("evaluated_count")):
            return None
        error = _MEDIAN_DEVIATIONS[len(sets)] * self._noise.evaluated_count
        return Estimate(median_low(count for _, count in sets) / len(self.rounds), error / len(self.rounds))

    def estimate_deviation(self) -> float:
        """Return an upper estimate of the standard deviation of one client's difference, in nats."""
        if self._has_noise:
            return _ASSUMED_DEVIATION_NATS
        deviations = [
            math.sqrt(self._estimate_variance(sums, 0))
            * compute_interval_factor(max(count / len(self.rounds) - 1, 1))
            for sums, count in self._list_counted_sets("evaluated_count")
        ]
        return self._clip * median(deviations or [0.0]) / _NORMAL_QUANTILE

    def compute_detectable_difference(
        self,
        margin_nats: float,
        clip: float,
        report_count: int,
        deviation: float,
        reporting_share: float,
        affected_share: float = 1.0,
    ) -> float:
        """Return the mean difference at which compute_rise_score exceeds PAUSE_ERRORS, or infinity.

        That is for `report_count` later rounds with `clip`, `reporting_share` of these rounds' clients, and a
        standard deviation of `deviation` nats. Only `affected_share` of the clients measure the difference.
        """
        if (evaluators := self.count_evaluators()) is None:
            return math.inf
        count = reporting_share * (evaluators.value - evaluators.error)
        if self._has_noise:
            noise = clip * self._noise.difference / math.sqrt(len(self.rounds) * report_count) / count
            error = math.hypot(noise, _get_assumed_deviation(clip) / math.sqrt(count))
            score_error = error
        elif round(count) < MIN_CLIENT_COUNT:
            return math.inf
        else:
            error = min(deviation, clip) / math.sqrt(count)
            score_error = math.hypot(error, _PRIOR_DEVIATION_NATS / math.sqrt(count * max(count - 1, 1)))
        clipped_mean = margin_nats + PAUSE_ERRORS * score_error + _POWER_ERRORS * error
        return compute_unclipped_mean(clipped_mean / affected_share, clip, deviation)

    def _estimate_variance(self, sums: StatisticsFields, prior_deviation: float) -> float:
        """Return that of one client's difference without noise, in units of the clip."""
        count = sums.evaluated_count
        square_deviation = compute_square_deviation(
            sums.difference / count, sums.squared_difference / count, has_noise=False
        )
        client_count = count / len(self.rounds)
        # The prior and the allowance for rounding both cover a spread that the squares do not show.
        excess = max(prior_deviation**2 - client_count * ROUNDING_ERRORS.squared_difference, 0)
        return (client_count * square_deviation + excess) / max(client_count - 1, 1)

    def _list_counted_sets(self, count_name: str) -> list[tuple[StatisticsFields, float]]:
        """Return the sets that have a mean, each with its divisor. With noise they share the median count."""
        counts: list[float] = [getattr(sums, count_name) for sums in self._sets]
        if self._has_noise:
            counts = [min(median(counts), self._sets[0].client_count)] * len(counts)
        min_count = max(
            MIN_COUNT_ERRORS * _MEDIAN_DEVIATIONS[len(counts)] * getattr(self._noise, count_name),
            MIN_CLIENT_COUNT,
        )
        return [(sums, count) for sums, count in zip(self._sets, counts, strict=True) if count >= min_count]

    def _estimate_mean(self, name: str, count_name: str, low: float, high: float) -> Estimate | None:
        """The error is that of the privacy noise. `low` and `high` are the values of a field's -1 and 1."""
        if not (sets := self._list_counted_sets(count_name)):
            return None
        mean = median(getattr(sums, name) / count for sums, count in sets)
        noise = math.hypot(getattr(self._noise, name), min(abs(mean), 1) * getattr(self._noise, count_name))
        radius = (high - low) / 2
        return Estimate(
            low + radius * (mean + 1), radius * _MEDIAN_DEVIATIONS[len(sets)] * noise / sets[0][1]
        )
