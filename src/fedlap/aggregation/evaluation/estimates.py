"""Means and their errors from the summed statistics of one or more rounds.

Each result is the median over the evaluation sets, which one forger moves no further than to an honest set's.
"""

import math
from collections.abc import Sequence
from statistics import median, median_low
from typing import Literal

from fedlap.aggregation.evaluation.statistics import NOISY_AMPLITUDES, get_train_loss_range
from fedlap.protocol.statistics import Estimate, Gain, RoundStatistics, StatisticsFields

ShareName = Literal["step_share", "token_share", "target_share"]

# The standard deviation of the median of three standard Gaussians.
_MEDIAN_OF_THREE_DEVIATION = 0.67
# A mean needs a count of this many clients, and of this many standard errors.
MIN_CLIENT_COUNT = 2
_MIN_COUNT_ERRORS = 3.0
# The noise would hide the clients' spread, so under a guarantee their differences are taken to have this one.
_ASSUMED_DEVIATION_NATS = 0.3
_MAX_ASSUMED_RELATIVE_DEVIATION = 0.6
# As a share of the clip. The words of the squared differences resolve no smaller spread.
_MIN_RELATIVE_DEVIATION = 2**-7
# A few clients can agree by chance, so a test adds one deviation of this size to their sum of squares.
_PRIOR_DEVIATION_NATS = 0.125


def compute_interval_factor(degrees_of_freedom: float) -> float:
    """Approximate the 97.5% quantile of Student's t distribution, to 2%."""
    return 1.96 + 2.4 / degrees_of_freedom + 3 / degrees_of_freedom**2 + 5.35 / degrees_of_freedom**4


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
        self._median_factor = _MEDIAN_OF_THREE_DEVIATION if len(self._sets) > 1 else 1.0

    def estimate_train_loss(self) -> Estimate | None:
        return self._estimate_mean("train_loss", "train_count", *get_train_loss_range(self._has_noise))

    def estimate_share(self, name: ShareName) -> Estimate | None:
        """Return the mean over the updates. Noise can take it outside the range from 0 to 1."""
        return self._estimate_mean(name, "client_count", 0, 1)

    def estimate_diverged_share(self) -> Estimate | None:
        """Its error is that of one set, because a forger can make the highest honest set the median."""
        mean = self._estimate_mean("diverged_count", "client_count", -1, 1)
        return mean and Estimate(mean.value, mean.error / self._median_factor)

    def estimate_gain(self) -> Gain | None:
        first, last = self.rounds[0].evaluation, self.rounds[-1].evaluation
        mean = self._estimate_mean("difference", "evaluated_count", -1, 1)
        if first is None or last is None or mean is None:
            return None
        sets = self._list_counted_sets("evaluated_count")
        client_count = median(count for _, count in sets) / len(self.rounds)
        variance = median(self._estimate_variance(sums, _MIN_RELATIVE_DEVIATION) for sums, _ in sets)
        error = math.hypot(mean.error, self._median_factor * math.sqrt(variance / client_count))
        factor = compute_interval_factor(math.inf if self._has_noise else max(client_count - 1, 1))
        return Gain(
            version=last.candidate_version,
            first_version=first.candidate_version,
            reference_version=last.reference_version,
            value=0.0 - self._clip * min(max(mean.value, -1), 1),
            error=self._clip * factor * error,
            clip=self._clip,
        )

    def compute_rise_score(self, margin_nats: float) -> float:
        """Return the number of standard errors by which the mean difference exceeds `margin_nats`.

        It compares sums, because a noisy count would make a ratio unreliable.
        """

        def compute_score(sums: StatisticsFields) -> float:
            count = min(max(sums.evaluated_count, 0), sums.client_count)
            if not self._has_noise and count < MIN_CLIENT_COUNT * len(self.rounds):
                return -math.inf
            return (sums.difference - count * margin_nats / self._clip) / self._compute_sum_error(sums, count)

        return median_low(map(compute_score, self._sets))

    def estimate_rise_error(self) -> float:
        """Return the standard error of compute_rise_score in nats. It is infinite without a known count."""
        sets = self._list_counted_sets("evaluated_count")
        return self._clip * median([self._compute_sum_error(*item) / item[1] for item in sets] or [math.inf])

    def _compute_sum_error(self, sums: StatisticsFields, count: float) -> float:
        """Successive rounds have mostly the same clients and chats, so only the noise averages out."""
        variance = self._estimate_variance(sums, _PRIOR_DEVIATION_NATS / self._clip)
        return math.sqrt(self._noise.difference**2 + len(self.rounds) * count * variance)

    def _estimate_variance(self, sums: StatisticsFields, prior_deviation: float) -> float:
        """Return that of one client's difference, in units of the clip."""
        if self._has_noise:
            return min(_ASSUMED_DEVIATION_NATS / self._clip, _MAX_ASSUMED_RELATIVE_DEVIATION) ** 2
        square_sum = max(sums.squared_difference - sums.difference**2 / sums.evaluated_count, 0)
        degrees_of_freedom = max(sums.evaluated_count / len(self.rounds) - 1, 1)
        return (square_sum / len(self.rounds) + prior_deviation**2) / degrees_of_freedom

    def _list_counted_sets(self, count_name: str) -> list[tuple[StatisticsFields, float]]:
        """Return the sets that have a mean, each with its divisor. With noise they share the median count."""
        counts: list[float] = [getattr(sums, count_name) for sums in self._sets]
        if self._has_noise:
            counts = [min(median(counts), self._sets[0].client_count)] * len(counts)
        min_count = max(
            _MIN_COUNT_ERRORS * self._median_factor * getattr(self._noise, count_name), MIN_CLIENT_COUNT
        )
        return [(sums, count) for sums, count in zip(self._sets, counts, strict=True) if count >= min_count]

    def _estimate_mean(self, name: str, count_name: str, low: float, high: float) -> Estimate | None:
        """The error is that of the privacy noise. `low` and `high` are the values of a field's -1 and 1."""
        if not (sets := self._list_counted_sets(count_name)):
            return None
        mean = median(getattr(sums, name) / count for sums, count in sets)
        noise = math.hypot(getattr(self._noise, name), min(abs(mean), 1) * getattr(self._noise, count_name))
        radius = (high - low) / 2
        return Estimate(low + radius * (mean + 1), radius * self._median_factor * noise / sets[0][1])
