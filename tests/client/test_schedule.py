"""Under a guarantee, a trainer that measures its steps cannot change what the operator sees of its client."""

import asyncio
import threading
import time
from types import SimpleNamespace

import numpy as np
import pytest

from fedlap.client import events
from fedlap.client.compute import measurement
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.state.pacing import Pacer
from fedlap.client.trainer import StepTimes
from tests.client.job import TinyJob
from tests.support.clients import list_resyncs, run_devices
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer, UnmeasuredTrainer

ROUND_COUNT = 5


class MeasuredTrainer(TinyTrainer):
    def measure_steps(self):
        return SimpleNamespace(step_seconds=0.05, longest_step_seconds=0.1)


def create_blocked_trainer(method_name):
    """Return a trainer whose `method_name` does not return until the event is set."""
    trainer, release = MeasuredTrainer(), threading.Event()
    method = getattr(trainer, method_name)
    setattr(trainer, method_name, lambda *arguments: release.wait(300) and method(*arguments))
    return trainer, release


async def wait_for_uploads(job, device):
    """Every round needs the update of `device`. Return its metadata of each round."""
    await device.wait_for_event(events.JobCompleted, lambda event: event.job_id == job.job_id)
    for number in range(1, ROUND_COUNT + 1):
        assert device.client_id in await job.get_contributions(number)
    return [event.metadata for event in device.list_events(events.UpdateEncoded)]


@pytest.mark.parametrize("method_name", ["evaluate_held_out", "start_round", "train_step", "finish_round"])
async def test_client_sends_zeros_in_every_round_while_its_trainer_is_blocked(job: TinyJob, method_name):
    await job.submit_job(rounds=ROUND_COUNT, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer, release = create_blocked_trainer(method_name)
    async with run_devices(device, peer):
        try:
            # Round 3 evaluates first. A client that has skipped round 2 trains it afterwards.
            first_round = 3 if method_name == "evaluate_held_out" else 1
            uploads = await wait_for_uploads(job, device)
            first_index = [item.terms.round for item in uploads].index(first_round)
            assert {item.weight for item in uploads[first_index:]} == {0}
        finally:
            release.set()
        # The store has deleted the blobs of earlier versions, and the late corrections still end at the last.
        final_blocks = (await job.get_manifests())[-1].blocks
        await wait_until(lambda: device.get_trainer_checksums() == final_blocks)
    assert list_resyncs(device.events) == []
    # A round without a result is followed by the same corrections as any other.
    assert any(None in start.block_checksums for start in device.list_events(events.TrainingStarted))


async def test_client_trains_again_once_its_trainer_returns(job: TinyJob):
    await job.submit_job(rounds=30, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer, release = create_blocked_trainer("train_step")
    async with run_devices(device, peer):
        try:
            await device.wait_for_event(events.UpdateEncoded, lambda event: event.update.round == 4)
        finally:
            release.set()
        await device.wait_for_event(events.UpdateEncoded, lambda event: event.metadata.weight > 0)
    assert list_resyncs(device.events) == []


@pytest.mark.parametrize("error_type", [MemoryError, RecursionError, BaseException])
async def test_error_of_a_step_is_an_update_of_zeros(job: TinyJob, error_type):
    class FailingTrainer(MeasuredTrainer):
        def train_step(self):
            raise error_type

    await job.submit_job(rounds=ROUND_COUNT, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer = FailingTrainer()
    async with run_devices(device, peer):
        assert {item.weight for item in await wait_for_uploads(job, device)} == {0}


async def test_error_of_a_step_does_not_end_a_client_whose_trainer_lacks_measure_steps(
    job: TinyJob, monkeypatch
):
    class FailingTrainer(UnmeasuredTrainer):
        def train_step(self):
            raise RecursionError

    monkeypatch.setattr(measurement, "_MIN_DEFAULT_STEP_TIMES", StepTimes(0.05, 0.1))
    await job.submit_job(rounds=ROUND_COUNT, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer, weights = FailingTrainer(), None
    try:
        async with run_devices(device, peer):
            weights = {item.weight for item in await wait_for_uploads(job, device)}
    except* RecursionError:
        pass
    assert weights == {0}


async def test_fast_steps_do_not_end_a_round_early(job: TinyJob):
    await job.submit_job(rounds=1, local_steps=20, privacy_epsilon=8.0)
    (device, peer), times = job.create_devices(), {}
    device.trainer, peer.trainer = MeasuredTrainer(), MeasuredTrainer()
    device.on_event = lambda event: times.setdefault(type(event), time.monotonic())
    async with run_devices(device, peer):
        update = await device.wait_for_event(events.UpdateEncoded)
    duration_seconds = times[events.UpdateEncoded] - times[events.TrainingStarted]
    assert duration_seconds >= update.metadata.allowed_step_count * 0.05


class ThrottledTrainer(TinyTrainer):
    """Steps take 0.1 s until the first measurement, and `throttled_step_seconds` after it."""

    def __init__(self, throttled_step_seconds):
        super().__init__(step_seconds=0.1)
        self._throttled_step_seconds = throttled_step_seconds

    def measure_steps(self):
        seconds, self.step_seconds = self.step_seconds, self._throttled_step_seconds
        return SimpleNamespace(step_seconds=seconds, longest_step_seconds=seconds)


@pytest.mark.parametrize("step_seconds", [1.5, 5.0])
async def test_device_whose_step_has_become_longer_than_a_round_trains_again(job: TinyJob, step_seconds):
    await job.submit_job(rounds=ROUND_COUNT, local_steps=2, privacy_epsilon="inf", round_seconds=1)
    device, peer = job.create_devices()
    device.trainer = ThrottledTrainer(step_seconds)
    async with run_devices(device, peer):
        # With steps of 5 s the job's schedule takes about 100 s, too close to the timeout of one wait.
        await device.wait_for_event(events.UpdateEncoded, lambda event: event.update.round >= 3)
        weights = [item.weight for item in await wait_for_uploads(job, device)]
    assert any(weights)


async def test_measurement_may_return_numpy_numbers(job: TinyJob):
    class NumpyTrainer(TinyTrainer):
        def measure_steps(self):
            return SimpleNamespace(step_seconds=np.float64(0.05), longest_step_seconds=np.float32(0.1))

    await job.submit_job(rounds=ROUND_COUNT, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer = NumpyTrainer()
    async with run_devices(device, peer):
        await wait_for_uploads(job, device)


async def test_delay_of_the_event_loop_at_the_end_of_a_round_is_not_in_the_pace(job: TinyJob, monkeypatch):
    train_round, record_round_end, paces = TrainerLearner.train_round, Pacer.record_round_end, []

    async def train_delayed_round(self, plan):
        result = await train_round(self, plan)
        await asyncio.sleep(0.1)
        return result

    def record_paces(self, *arguments):
        scheduled_pace = self.pace
        record_round_end(self, *arguments)
        paces.append((scheduled_pace, self.finished_pace))

    monkeypatch.setattr(TrainerLearner, "train_round", train_delayed_round)
    monkeypatch.setattr(Pacer, "record_round_end", record_paces)
    await job.submit_job(rounds=1, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer, peer.trainer = MeasuredTrainer(), MeasuredTrainer()
    async with run_devices(device, peer):
        await device.wait_for_event(events.UpdateEncoded)
    scheduled_pace, finished_pace = paces[0]
    assert finished_pace == scheduled_pace


async def test_corrupt_block_is_still_detected(job: TinyJob):
    class CorruptingTrainer(MeasuredTrainer):
        has_corrupted = False

        def start_round(self, block, seed):
            if not self.has_corrupted:
                self.has_corrupted = True
                self.blocks[block - 1][0] ^= 1
            super().start_round(block, seed)

    await job.submit_job(rounds=ROUND_COUNT, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer = CorruptingTrainer()
    async with run_devices(device, peer):
        assert (await wait_until(lambda: list_resyncs(device.events)))[0].reason == "checksum"
        await wait_for_uploads(job, device)


async def test_failed_correction_is_repeated_without_a_resync(job: TinyJob):
    class FailingTrainer(MeasuredTrainer):
        should_fail = False

        def write_block(self, block, bits):
            # A correction's bits map the stored revision, unlike those of a provisional block.
            if self.should_fail and isinstance(bits.base, np.memmap):
                self.should_fail = False
                raise MemoryError
            super().write_block(block, bits)

    await job.submit_job(rounds=ROUND_COUNT, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer = FailingTrainer()
    async with run_devices(device, peer):
        await device.wait_for_event(events.UpdateEncoded)
        device.trainer.should_fail = True
        await job.verify_completion(device)
    assert not device.trainer.should_fail
    assert list_resyncs(device.events) == []
