"""A delay of the timers or a slowdown changes no charge or schedule, because a trainer can cause both."""

import asyncio
import time

import pytest

from fedlap.client.trainer import StepTimes
from tests.client.scheduled_client import MeasuredTrainer, ResizingTrainer, load_client
from tests.client.test_public_times import TIMER_SECONDS
from tests.client.virtual_threads import use_virtual_clock


@pytest.mark.parametrize("suspension_seconds", [7.2, 30.0])
@use_virtual_clock
async def test_processor_time_changes_no_charge_of_a_suspended_client(
    tmp_path, monkeypatch, suspension_seconds
):
    loop, traces = asyncio.get_running_loop(), []
    for cpu_share in (0.0, 1.0):
        async with load_client(tmp_path / str(cpu_share), ResizingTrainer(), local_steps=20) as client:
            monkeypatch.setattr(time, "process_time", lambda share=cpu_share: share * time.monotonic())
            loop.call_later(0.49, loop.advance_clock, suspension_seconds)
            rounds = [await client.train_round(), await client.train_round(stop_seconds=2.4)]
            traces.append([value for item in rounds for value in item.observation])

    assert traces[1] == pytest.approx(traces[0], abs=TIMER_SECONDS)


@pytest.mark.parametrize(("step_seconds", "probe_seconds"), [(2.0, 0.0), (100.0, 0.0), (0.5, 100.0)])
@use_virtual_clock
async def test_probe_beside_an_overdue_call_changes_no_charge(tmp_path, step_seconds, probe_seconds):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5)) as client:

        def run_overdue_step():
            trainer.times, trainer.probe_seconds = StepTimes(step_seconds, step_seconds), probe_seconds
            time.sleep(1000.0)

        trainer.train_step = run_overdue_step
        rounds = [await client.train_round() for _ in range(3)]

    assert [item.step_count for item in rounds] == [0, 0, 0]  # A skipped round has None.


@pytest.mark.parametrize("start_seconds", [0.1, 0.47], ids=["trainer_wakes_first", "clock_wakes_first"])
@use_virtual_clock
async def test_suspension_is_not_taken_for_a_long_step(tmp_path, start_seconds):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5), local_steps=20) as client:
        trainer.step_seconds, loop = 0.45, asyncio.get_running_loop()
        loop.call_later(start_seconds, loop.advance_clock, 7.2)
        first_round, second_round = await client.train_rounds(2)

    assert first_round.step_count >= 6  # The suspension leaves 2.8 s of the round's 10 s.
    assert second_round.step_count == 20


@use_virtual_clock
async def test_load_of_an_overdue_call_changes_no_later_round(tmp_path):
    traces = []
    for has_overdue_call in (False, True):
        async with load_client(
            tmp_path / str(has_overdue_call), trainer := MeasuredTrainer(0.5, 0.5)
        ) as client:

            def run_busy_step(trainer=trainer):
                trainer.times = StepTimes(1.0, 1.0)  # The call takes half of the only core.
                time.sleep(1000.0)

            if has_overdue_call:
                trainer.train_step = run_busy_step
            traces.append([value for item in await client.train_rounds(6) for value in item.observation])

    assert traces[1] == pytest.approx(traces[0], abs=TIMER_SECONDS)
