"""The repeated measurement of steps."""

import pytest

from fedlap.client.trainer import StepTimes
from fedlap.training.step_meter import StepMeter


def create_meter(slowdown_factors):
    """Each run takes the next of `slowdown_factors`, or 1, times one second per 128 tokens."""
    factors, token_counts = iter(slowdown_factors), []

    def time_round(token_count):
        token_counts.append(token_count)
        return (next(factors, 1) * token_count / 128,) * 2

    return StepMeter(time_round, 512), token_counts


@pytest.mark.parametrize("slowdown_factors", [[5] * 4, [1, 1, 5, 5], [5, 5]])
def test_busy_period_during_the_first_measurement_is_corrected(slowdown_factors):
    meter, _ = create_meter(slowdown_factors)

    assert [meter.measure_steps() for _ in range(9)][-1] == StepTimes(1, 4)


def test_later_measurement_runs_one_typical_step_and_repeats_only_an_outlier():
    meter, token_counts = create_meter([1] * 5 + [100, 1, 3, 3])

    assert [meter.measure_steps() for _ in range(4)] == [StepTimes(1, 4)] * 3 + [StepTimes(3, 12)]
    assert token_counts[4:] == [128] * 5
