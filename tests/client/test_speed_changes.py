"""A fixed schedule follows the device's speed, at times that do not depend on the data."""

import asyncio
import contextlib
import itertools
import threading
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedlap.aggregation import create_scheme
from fedlap.aggregation.planning import add_masking
from fedlap.aggregation.scheme import UpdateMetadata, UpdateTerms
from fedlap.client import events
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.interfaces import RoundPlan
from fedlap.client.state import operations as ops
from fedlap.client.state.pacing import Pacer, StepProgress
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import StepTimes
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.privacy import PrivacyPolicy
from tests.client.machine import Driver
from tests.client.test_privacy import ENROLMENT, RESULT, create_private_chain
from tests.client.virtual_threads import use_virtual_clock
from tests.support.masking import MaskedJob
from tests.support.trainer import TinyTrainer, create_tiny_model

LOCAL_STEPS = 4


class VariableTrainer(TinyTrainer):
    """Real steps take `step_seconds`, which stands for the data. The device's speed is `measured_seconds`."""

    measured_seconds = 0.05

    def measure_steps(self):
        return StepTimes(self.measured_seconds, self.measured_seconds)

    def set_cancel_event(self, event):
        self.cancel_event = event


@contextlib.asynccontextmanager
async def load_learner(directory, trainer):
    """Yield the learner, and a function that trains a round and returns its result and scheduled times."""
    with DiskStore(directory) as store, TrainerLearner(trainer, store) as learner:
        model = create_tiny_model(store.blobs, 2, 5000)
        spec = JobSpec(rounds=4, clients_per_round=2, local_steps=LOCAL_STEPS, fleet_size=10)
        job = create_descriptor("job", replace(spec, privacy_epsilon=8.0), model.layout)
        job = add_masking(job, PrivacyPolicy(min_sum_size=2), MaskedJob().masking.envelope_key)
        await learner.load_model(job, model.block_digests)
        metadata = UpdateMetadata(terms=UpdateTerms(round=1, base_digest=""), width=4, step_count=0, weight=0)

        async def train_round():
            end_times = []

            def should_continue(step_count, end_time=None, min_step_count=1):
                end_times[step_count:] = [end_time or time.monotonic()]
                return step_count < LOCAL_STEPS

            plan = RoundPlan(1, 1, 0, "", 0, should_continue, create_scheme(job, "0" * 64), metadata)
            return await learner.train_round(plan), end_times

        yield learner, train_round


@pytest.mark.parametrize("real_step_seconds", [0.0, 1.9])
@use_virtual_clock
async def test_round_that_a_slowdown_empties_is_skipped_at_a_time_that_hides_the_running_step(
    tmp_path, real_step_seconds
):
    trainer = VariableTrainer()
    async with load_learner(tmp_path, trainer) as (_, train_round):
        await train_round()
        trainer.measured_seconds, trainer.step_seconds = 2.0, real_step_seconds
        start_time = time.monotonic()
        _, end_times = await train_round()
        assert len(end_times) == 1 and time.monotonic() - start_time >= 1.5 * trainer.measured_seconds
        result, end_times = await train_round()

    assert result.step_count > 0 and end_times[-1] - end_times[0] > LOCAL_STEPS * trainer.measured_seconds


@pytest.mark.parametrize(("speed_factor", "is_followed"), [(0.1, True), (0.8, False), (1.7, False)])
@use_virtual_clock
async def test_only_a_large_change_of_speed_changes_the_schedule(tmp_path, speed_factor, is_followed):
    trainer = VariableTrainer()
    trainer.measured_seconds = 0.5
    async with load_learner(tmp_path, trainer) as (_, train_round):
        trainer.measured_seconds *= speed_factor
        first_times, second_times = [(await train_round())[1] for _ in range(2)]

    ratio = (second_times[-1] - second_times[0]) / (first_times[-1] - first_times[0])
    assert ratio < 0.6 if is_followed else ratio == pytest.approx(1)


class LongStepTrainer(TinyTrainer):
    """Its longest step dominates a round, as under a short deadline. It lacks set_cancel_event."""

    longest_seconds, probe_seconds = 1.0, 0.0

    def measure_steps(self):
        time.sleep(self.probe_seconds)
        return StepTimes(0.01, self.longest_seconds)


class CancellableLongStepTrainer(LongStepTrainer):
    def set_cancel_event(self, event):
        self.cancel_event = event


@pytest.mark.parametrize("trainer_type", [LongStepTrainer, CancellableLongStepTrainer])
@use_virtual_clock
async def test_schedule_follows_a_small_slowdown_after_which_no_step_fits(tmp_path, trainer_type):
    async with load_learner(tmp_path, trainer := trainer_type()) as (_, train_round):
        trainer.longest_seconds = 1.9
        end_times = [(await train_round())[1] for _ in range(3)][-1]

    assert end_times[-1] - end_times[0] > 1.5 * trainer.longest_seconds


@pytest.mark.parametrize(
    "trainer_type",
    [
        CancellableLongStepTrainer,
        pytest.param(
            LongStepTrainer,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="its calls may never end"),
        ),
    ],
)
@use_virtual_clock
async def test_first_short_round_after_a_slowdown_is_skipped(tmp_path, trainer_type):
    async with load_learner(tmp_path, trainer := trainer_type()) as (learner, train_round):
        learner._schedule.write_seconds = 0.5  # The probe's timeout then exceeds the round by about 0.9 s.
        trainer.longest_seconds = 3.0
        _, end_times = await train_round()

    assert len(end_times) == 1


@use_virtual_clock
async def test_round_that_a_long_probe_fills_is_skipped_and_repeated_without_a_probe(tmp_path):
    async with load_learner(tmp_path, trainer := CancellableLongStepTrainer()) as (_, train_round):
        trainer.probe_seconds = 2.0
        _, end_times = await train_round()
        result, _ = await train_round()

    assert len(end_times) == 1 and result.step_count > 0


@use_virtual_clock
async def test_round_reserves_the_time_of_a_measurement_that_is_always_long(tmp_path):
    trainer = LongStepTrainer()
    trainer.longest_seconds, trainer.probe_seconds = 0.5, 1.5
    async with load_learner(tmp_path, trainer) as (_, train_round):
        assert all([(await train_round())[0].step_count for _ in range(2)])


@pytest.mark.parametrize("trainer_type", [LongStepTrainer, CancellableLongStepTrainer])
@pytest.mark.parametrize("paused_call_index", range(3))
@use_virtual_clock
async def test_pause_during_one_measurement_does_not_lengthen_the_slot_of_the_probe(
    tmp_path, trainer_type, paused_call_index
):
    trainer, pause_seconds, call_indices = trainer_type(), 1.0, itertools.count()

    def measure_steps():
        time.sleep(pause_seconds if next(call_indices) == paused_call_index else 0.0)
        return StepTimes(0.01, 1.0)

    trainer.measure_steps = measure_steps
    async with load_learner(tmp_path, trainer) as (learner, _):
        assert learner._schedule.probe_seconds < pause_seconds


@use_virtual_clock
async def test_trainer_with_set_cancel_event_reserves_one_typical_step_for_a_long_probe(tmp_path):
    trainer = CancellableLongStepTrainer()
    trainer.probe_seconds = 0.3
    async with load_learner(tmp_path, trainer) as (learner, _):
        assert learner._schedule.probe_seconds == learner._schedule.steps.step_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no probe runs behind a call that hangs")
@use_virtual_clock
async def test_change_of_speed_does_not_show_that_a_trainer_without_set_cancel_event_hangs(tmp_path):
    durations = []
    for is_hanging in (False, True):
        trainer = LongStepTrainer()
        trainer.longest_seconds = 0.2
        if is_hanging:
            trainer.train_step = lambda: time.sleep(60)
        async with load_learner(tmp_path / str(is_hanging), trainer) as (_, train_round):
            await train_round()
            trainer.longest_seconds = 0.8
            end_times = [(await train_round())[1] for _ in range(4)][-1]
            durations.append(end_times[-1] - end_times[0])

    assert durations[0] == pytest.approx(durations[1], abs=0.1)


def test_delay_of_a_correction_is_not_in_the_pace():
    job, paces = MaskedJob().descriptor, []
    for start_time in (1.0, 1.01):
        pacer = Pacer(job, create_scheme(job, "0" * 64))
        pacer.record_round_start(0.0)
        pacer.record_round_end(1, StepProgress(1, start_time, 1.0, start_time + 1, is_scheduled=True), 3.0)
        paces.append(pacer.finished_pace.train_seconds)

    assert paces[0] == pytest.approx(paces[1])


@use_virtual_clock
async def test_model_is_unloaded_within_the_scheduled_time(tmp_path, monkeypatch):
    trainer, is_unloaded = VariableTrainer(), threading.Event()
    trainer.unload_model = is_unloaded.set
    async with load_learner(tmp_path, trainer) as (learner, _):
        sleep, observations = asyncio.sleep, []

        async def record_sleep(seconds):
            await sleep(seconds)
            observations.append(is_unloaded.is_set())

        monkeypatch.setattr(asyncio, "sleep", record_sleep)
        await learner.unload_model()

    assert observations == [True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing else tells how long a step takes")
@use_virtual_clock
async def test_duration_of_a_round_without_measure_steps_does_not_depend_on_the_data(tmp_path):
    durations = []
    for step_seconds in (0.0, 1.0):
        async with load_learner(tmp_path / str(step_seconds), TinyTrainer(100, step_seconds)) as (_, train):
            _, end_times = await train()
            durations.append(end_times[-1] - end_times[0])

    assert durations[0] == pytest.approx(durations[1], abs=0.1)


@pytest.mark.parametrize("should_continue", [False, True])
def test_round_without_a_scheduled_step_is_not_charged_and_is_trained_again(should_continue):
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    ledger, result = driver.record.ledger, SimpleNamespace(**RESULT | {"step_count": 0, "weight": 0})
    for _ in range(4):
        driver.end(ops.TrainRound, (result, StepProgress(should_continue=should_continue, is_scheduled=True)))

    assert driver.record.ledger == ledger and not driver.list_actions(events.UpdateEncoded)
    assert driver.train_round() == 1


@use_virtual_clock
async def test_trainer_receives_the_number_of_the_round(tmp_path):
    trainer, round_numbers = TinyTrainer(), []
    trainer.set_round_number = round_numbers.append
    async with load_learner(tmp_path, trainer) as (_, train_round):
        await train_round()

    assert round_numbers == [1]
