"""The measurement of steps on random tokens."""

from types import SimpleNamespace

import pytest

from fedlap.client.trainer import StepTimes
from fedlap.protocol.job import JobSpec
from fedlap.training import step_meter

EXPECTED_TIMES = StepTimes(1.0, 2.0, (1.0, 0.75, 0.5))


def create_meter(
    monkeypatch, step_factors=(), restart_seconds=0.0, packed_tokens=128, fixed_tokens=0, **settings
):
    """128 tokens take 1 s on the first block and 0.5 s on the last, times two slowdown factors."""
    device, factors = SimpleNamespace(slowdown_factor=1, token_counts=[]), iter(step_factors)

    def time_step(block, token_count):
        device.token_counts.append(token_count)
        return (
            device.slowdown_factor * next(factors, 1) * (1 - block / 4) * (fixed_tokens + token_count) / 128
        )

    monkeypatch.setattr(step_meter, "_time_benchmark", lambda: device.slowdown_factor / 64)
    monkeypatch.setattr(step_meter, "_MEAN_STEP_FACTOR", 1.0)
    spec = JobSpec(rounds=1, clients_per_round=2, **settings)
    job = SimpleNamespace(spec=spec, layout=SimpleNamespace(blocks=range(3)))
    return step_meter.StepMeter(job, time_step, restart_seconds, packed_tokens), device


@pytest.mark.parametrize("max_length", [64, 256, 1024])
def test_each_block_has_its_own_time_whatever_max_length(monkeypatch, max_length):
    assert create_meter(monkeypatch, max_length=max_length)[0].measure_steps() == EXPECTED_TIMES


@pytest.mark.parametrize("paused_run_index", range(6))
def test_suspension_during_one_run_changes_nothing(monkeypatch, paused_run_index):
    assert (
        create_meter(monkeypatch, [1] * paused_run_index + [100], packed_tokens=384)[0].measure_steps()
        == EXPECTED_TIMES
    )


@pytest.mark.parametrize(("packed_tokens", "seconds"), [(128, 1.25), (512, 1.0625)])
def test_packed_steps_share_the_fixed_cost_of_a_pass(monkeypatch, packed_tokens, seconds):
    meter, _ = create_meter(monkeypatch, packed_tokens=packed_tokens, fixed_tokens=32)

    assert meter.measure_steps().step_seconds == pytest.approx(seconds)


def test_busy_period_during_the_first_measurement_is_corrected(monkeypatch):
    meter, device = create_meter(monkeypatch)
    device.slowdown_factor = 4
    assert meter.measure_steps().step_seconds == 4
    device.slowdown_factor = 1

    assert [meter.measure_steps() for _ in range(3)][-1] == EXPECTED_TIMES


def test_later_measurement_runs_no_step_and_ignores_an_outlier(monkeypatch):
    (meter, device), durations = create_meter(monkeypatch), []
    meter.measure_steps()
    device.token_counts.clear()
    for factor in (100, 1, 1, 1, 1, 3, 3, 3):
        device.slowdown_factor = factor
        durations.append(meter.measure_steps().step_seconds)

    assert (durations, device.token_counts) == ([1] * 7 + [3], [])


@pytest.mark.parametrize(("local_steps", "seconds"), [(8, 3.0), (100, 2.0)])
def test_shortest_round_has_time_for_a_restart_of_the_tokenizer_process(monkeypatch, local_steps, seconds):
    meter, _ = create_meter(monkeypatch, restart_seconds=3.0, local_steps=local_steps)

    assert meter.measure_steps().longest_step_seconds == seconds
