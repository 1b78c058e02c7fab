"""The pace and the choice of rounds under a fixed schedule, on a virtual clock."""

import asyncio
import contextlib
import math
import time

import pytest

from fedlap.aggregation import create_scheme
from fedlap.client.executor import Executor
from fedlap.client.state import operations as ops
from fedlap.client.state.pacing import Pacer
from fedlap.protocol.device_messages import Assignment
from tests.client.machine import Driver
from tests.client.test_privacy import ENROLMENT, create_private_chain
from tests.client.test_speed_changes import (
    LOCAL_STEPS,
    CancellableLongStepTrainer,
    LongStepTrainer,
    VariableTrainer,
    load_learner,
)
from tests.client.virtual_threads import use_virtual_clock


class PacedClient:
    def __init__(self, learner):
        self.learner, self._scheme = learner, create_scheme(learner._job, "0" * 64)
        self.pacer = Pacer(learner._job, self._scheme)
        self._executor = Executor(None, None, learner, None, lambda event: None, lambda event: None)

    async def train_round(self, deadline_seconds=math.inf, **fields):
        """Return the number of real steps, or None if the round was skipped or closed at its deadline."""
        executor, assignment = self._executor, Assignment(1, 1, 0, "", "")
        executor.training_stop_time = deadline = time.monotonic() + deadline_seconds
        operation = ops.TrainRound(assignment, 0, LOCAL_STEPS, self._scheme, None, **fields)
        self.pacer.record_round_start(time.monotonic())
        task = asyncio.create_task(executor.execute(operation))
        await asyncio.wait([task], timeout=min(deadline_seconds, 1000))
        executor.training_stop_time = -math.inf
        result, progress = await task
        self.pacer.record_round_end(1, progress, time.monotonic())
        return None if progress.is_skipped or time.monotonic() > deadline else result.step_count


@contextlib.asynccontextmanager
async def load_client(directory, trainer):
    async with load_learner(directory, trainer) as (learner, _):
        yield PacedClient(learner)


@use_virtual_clock
async def test_pace_is_the_scheduled_time_of_the_corrections_the_probe_and_the_steps(tmp_path):
    async with load_client(tmp_path, VariableTrainer()) as client:
        client.learner._schedule.write_seconds, start_time = 0.25, time.monotonic()
        await client.train_round(correction_count=2)

        assert client.pacer.pace.train_seconds == pytest.approx(time.monotonic() - start_time + 0.5)


def test_round_counts_the_corrections_that_delay_it():
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None, 2: None})
    driver.train_round()
    assert driver.get_running(ops.TrainRound).correction_count == 0
    driver.announce(1, {2: None, 3: None})
    driver.train_round()

    assert driver.get_running(ops.TrainRound).correction_count == 1


@use_virtual_clock
async def test_round_whose_deadline_leaves_no_time_for_the_probe_is_not_started(tmp_path):
    trainer = VariableTrainer()
    trainer.measured_seconds = 2.0
    async with load_client(tmp_path, trainer) as client:
        await client.train_round()
        for deadline_seconds, is_in_time in ((6.0, False), (8.0, True)):
            assert client.pacer.can_fit_step(0, deadline_seconds) == is_in_time
            assert bool(await client.train_round(deadline_seconds)) == is_in_time


@use_virtual_clock
async def test_probe_that_outlasts_the_deadline_alternates_with_delivered_rounds(tmp_path):
    trainer, round_numbers = LongStepTrainer(), []
    trainer.longest_seconds, trainer.probe_seconds = 0.4, 2.0
    trainer.set_round_number = round_numbers.append
    async with load_client(tmp_path, trainer) as client:
        await client.train_round()
        step_counts = [await client.train_round(1.5) for _ in range(6)]

        assert step_counts == [LOCAL_STEPS, None] * 3 and client.pacer.can_fit_step(0, 1.5)
        assert len(round_numbers) == 4


@use_virtual_clock
async def test_slowdown_is_followed_although_no_deadline_leaves_time_for_the_probe(tmp_path):
    trainer = LongStepTrainer()
    trainer.longest_seconds, trainer.probe_seconds = 0.4, 2.0
    async with load_client(tmp_path, trainer) as client:
        trainer.longest_seconds = 4.0
        for _ in range(8):
            await client.train_round(1.5)

        assert not client.pacer.can_fit_step(0, 1.5)


@pytest.mark.parametrize("trainer_type", [LongStepTrainer, CancellableLongStepTrainer])
@use_virtual_clock
async def test_second_attempt_after_a_slowdown_has_ended_is_delivered(tmp_path, trainer_type):
    trainer = trainer_type()
    trainer.longest_seconds = 3.0
    async with load_client(tmp_path, trainer) as client:
        trainer.longest_seconds = 0.3
        assert await client.train_round(1.0) is None
        await asyncio.sleep(6.0 if trainer_type is LongStepTrainer else 4.0)

        assert await client.train_round(1.0) == LOCAL_STEPS


@use_virtual_clock
async def test_pacer_follows_a_speed_up_at_the_end_of_its_round(tmp_path):
    trainer = CancellableLongStepTrainer()
    trainer.longest_seconds = 3.0
    async with load_client(tmp_path, trainer) as client:
        trainer.longest_seconds = 0.3
        await client.train_round()

        assert client.pacer.can_fit_step(0, 1.0)


@pytest.mark.parametrize("slow_round_count", range(1, 8))
@use_virtual_clock
async def test_time_of_a_speed_up_does_not_depend_on_the_running_step(tmp_path, slow_round_count):
    traces = []
    for step_seconds in (0.0, 2.9):
        trainer, trace = CancellableLongStepTrainer(), []
        trainer.longest_seconds, trainer.step_seconds = 3.0, step_seconds
        async with load_client(tmp_path / str(step_seconds), trainer) as client:
            for _ in range(slow_round_count):
                await client.train_round(0.5)
            trainer.longest_seconds, trainer.step_seconds, start_time = 0.3, 0.0, time.monotonic()
            for _ in range(12):
                await client.train_round(0.5)
                trace.append(time.monotonic() - start_time)
            assert client.learner._schedule.steps.longest_step_seconds == 0.3
        traces.append(trace)

    assert traces[0] == pytest.approx(traces[1])
