"""A schedule follows the device's speed, except in a private job, whose chats can imitate a change."""

import asyncio
import itertools
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.client import events
from fedlap.client.compute.suspension_monitor import _MIN_PAUSE_NANOSECONDS
from fedlap.client.interfaces import ClientRecord, JobCharges, PendingRound, PrivacyLedger
from fedlap.client.state import operations as ops
from fedlap.client.state.pacing import RoundTimes, StepProgress
from fedlap.client.trainer import StepTimes
from fedlap.protocol.errors import IntegrityError
from tests.client.machine import Driver
from tests.client.scheduled_client import (
    LOCAL_STEPS,
    CancellableTrainer,
    MeasuredTrainer,
    ResizingTrainer,
    load_client,
)
from tests.client.test_privacy import ENROLMENT, RESULT, create_private_chain
from tests.client.virtual_threads import use_virtual_clock
from tests.support.trainer import UnmeasuredTrainer

PAYS_IN_FULL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a trainer's load can imitate a slowdown"
)

KEEPS_FIRST_PACE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a later measurement would show the load of the chats"
)
UNDETECTED_SUSPENSION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a trainer's load can imitate a suspension below 1.25 s"
)
NOISELESS_SETTINGS = {"round_seconds": 1, "privacy_epsilon": "inf"}


@PAYS_IN_FULL
@pytest.mark.parametrize("trainer_type", [MeasuredTrainer, CancellableTrainer])
@pytest.mark.parametrize("real_step_seconds", [0.0, 1.9])
@use_virtual_clock
async def test_round_that_a_slowdown_empties_is_skipped(tmp_path, trainer_type, real_step_seconds):
    async with load_client(tmp_path, trainer := trainer_type(0.05, 0.05)) as client:
        await client.train_round()
        trainer.times, trainer.step_seconds = StepTimes(2.0, 2.0), real_step_seconds
        rounds = await client.train_rounds(4)

    assert [item.step_count and True for item in rounds] == [None, None, True, True]
    assert rounds[-1].seconds == pytest.approx(LOCAL_STEPS * 2.0, abs=0.01)


@pytest.mark.parametrize(
    ("speed_factor", "is_followed"), [(0.1, True), (0.8, False), (1.4, False), (1.7, True)]
)
@use_virtual_clock
async def test_only_a_large_change_of_speed_changes_the_schedule(tmp_path, speed_factor, is_followed):
    """The longest step exceeds round_seconds, and so decides the length of a round."""
    async with load_client(tmp_path, trainer := MeasuredTrainer(50.0, 50.0), **NOISELESS_SETTINGS) as client:
        trainer.times = StepTimes(50 * speed_factor, 50 * speed_factor)
        first, second = [await client.train_round() for _ in range(2)]

    assert second.seconds / first.seconds == pytest.approx(speed_factor if is_followed else 1, abs=0.01)


@pytest.mark.parametrize("speed_factor", [0.1, 1.7, 30])
@use_virtual_clock
async def test_private_schedule_ignores_a_measurement_that_the_trainer_still_makes(tmp_path, speed_factor):
    trainer, measured_times = MeasuredTrainer(0.5, 0.5), []
    trainer.measure_steps = lambda: measured_times.append(trainer.times) or trainer.times
    async with load_client(tmp_path, trainer) as client:
        trainer.times = StepTimes(0.5 * speed_factor, 0.5 * speed_factor)
        rounds = await client.train_rounds(4)

    assert [item.seconds for item in rounds] == pytest.approx(4 * [LOCAL_STEPS * 0.5], abs=0.01)
    assert measured_times[-1] == trainer.times


@use_virtual_clock
async def test_schedule_follows_a_slowdown_of_only_the_longest_step(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.01, 1.0), **NOISELESS_SETTINGS) as client:
        trainer.times = StepTimes(0.01, 1.9)

        assert (await client.train_rounds(4))[-1].seconds > 1.5 * 1.9


@pytest.mark.parametrize("trainer_type", [MeasuredTrainer, CancellableTrainer])
@use_virtual_clock
async def test_long_measurement_costs_no_step_and_a_twentieth_of_the_time(tmp_path, trainer_type):
    async with load_client(tmp_path, trainer := trainer_type(0.25, 0.25, probe_seconds=1.5)) as client:
        trainer.step_seconds = 0.25
        rounds = await client.train_rounds(100)

    assert {item.step_count for item in rounds} == {LOCAL_STEPS}
    assert 101 < sum(item.seconds for item in rounds) < 105


@pytest.mark.parametrize("paused_call_index", range(5))
@use_virtual_clock
async def test_suspension_during_one_measurement_lengthens_no_round(tmp_path, paused_call_index):
    trainer, call_indexes = MeasuredTrainer(), itertools.count()

    def measure_steps():
        index = next(call_indexes)
        time.sleep(pause_seconds := 30.0 if index == paused_call_index else 0.0)
        return StepTimes(0.5, 0.5 + pause_seconds * bool(index))

    trainer.measure_steps = measure_steps
    async with load_client(tmp_path, trainer) as client:
        assert max(item.seconds for item in await client.train_rounds(30)) < 2.01


@use_virtual_clock
async def test_suspension_during_the_timed_garbage_collection_lengthens_no_unload(tmp_path):
    async def measure_unload(name, pause_seconds):
        pauses = iter([pause_seconds])
        with mock.patch("gc.collect", lambda: time.sleep(next(pauses, 0.0))):
            async with load_client(tmp_path / name, MeasuredTrainer()) as client:
                start_time = time.monotonic()
                await client.learner.unload_model()
                return time.monotonic() - start_time

    assert await measure_unload("suspended", 30.0) == pytest.approx(await measure_unload("running", 0.0))


@use_virtual_clock
async def test_slowdown_is_followed_although_no_deadline_leaves_time_for_the_probe(tmp_path):
    async with load_client(
        tmp_path, trainer := MeasuredTrainer(0.01, 0.4, probe_seconds=2.0), **NOISELESS_SETTINGS
    ) as client:
        assert all(item.step_count for item in await client.train_rounds(100, stop_seconds=1.5))
        trainer.times = StepTimes(0.01, 4.0)
        await client.train_rounds(100, stop_seconds=1.5)

        assert not client.pacer.can_fit_step(0, 5.0)


@pytest.mark.parametrize("settings", [NOISELESS_SETTINGS, pytest.param({}, marks=KEEPS_FIRST_PACE)], ids=str)
@pytest.mark.parametrize("trainer_type", [MeasuredTrainer, CancellableTrainer])
@use_virtual_clock
async def test_second_attempt_after_a_slowdown_has_ended_is_in_time(tmp_path, trainer_type, settings):
    async with load_client(tmp_path, trainer := trainer_type(0.01, 3.0), **settings) as client:
        trainer.times = StepTimes(0.01, 0.3)
        first, second = [await client.train_round(stop_seconds=1.0) for _ in range(2)]

        assert first.seconds > 1.0 > second.seconds and second.step_count == LOCAL_STEPS
        assert client.pacer.can_fit_step(0, 1.1)


def start_collection(driver):
    driver.end(ops.TrainRound, (PendingRound(1, None), StepProgress()))


def test_skipped_round_is_not_charged_and_is_trained_again():
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    ledger = driver.record.ledger
    for _ in range(4):
        start_collection(driver)
        driver.end(ops.CollectRound, None)

    assert driver.record.ledger == ledger and not driver.list_actions(events.UpdateEncoded)
    assert driver.train_round() == 1


def skip_round_of_one_second_steps():
    """Return a driver whose round 1 is skipped, with time left for 3 of its 20 steps."""
    driver = Driver(create_private_chain(local_steps=20), enrolment=ENROLMENT).start()
    driver.announce(0, {1: 5.0})
    times = RoundTimes(0.0, 0.0, 1.0, 0.0, 0.0, min_step_count=1, step_count=20, max_step_count=20)
    driver.end(ops.TrainRound, (PendingRound(1, None), StepProgress(20, times=times)))
    driver.end(ops.CollectRound, None)
    return driver


def test_skipped_round_is_repeated_only_with_time_for_half_of_its_steps():
    driver = skip_round_of_one_second_steps()
    assert not driver.list_running(ops.TrainRound)

    driver.announce(0, {1: 15.0})

    assert driver.list_running(ops.TrainRound)


def test_skipped_round_that_only_gets_short_extensions_is_still_repeated():
    driver = skip_round_of_one_second_steps()
    for _ in range(3):
        driver.now += 6.0
        driver.announce(0, {1: 5.0})

    assert driver.list_running(ops.TrainRound)


@pytest.mark.parametrize("is_refused_meanwhile", [False, True])
def test_round_that_awaits_its_collection_counts_against_the_budget(is_refused_meanwhile):
    driver = Driver(chain := create_private_chain(), enrolment=ENROLMENT)
    cost = compute_max_cost(8.0) - (1.1 + is_refused_meanwhile) * chain.descriptor.guarantee.budget_per_round
    driver.record = ClientRecord(
        ledger=PrivacyLedger(cost, {chain.descriptor_digest: JobCharges("job", cost)})
    )
    driver.start().announce(0, {1: None, 2: None})
    start_collection(driver)
    assert bool(driver.list_running(ops.TrainRound)) == is_refused_meanwhile
    driver.end(ops.CollectRound, SimpleNamespace(**RESULT))
    if is_refused_meanwhile:
        driver.machine.job.privacy.record_budget_refusal(1)
        driver.train_round()

    assert [event.update.round for event in driver.list_actions(events.UpdateEncoded)] == [1]


def test_corruption_that_a_collection_reports_discards_the_running_round_too():
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None, 2: None})
    start_collection(driver)
    driver.end(ops.CollectRound, error=IntegrityError("a tensor has changed"))

    assert driver.train_round() == 2 and not driver.list_actions(events.UpdateEncoded)
    assert len(driver.list_started(ops.LoadModel)) == 2 and driver.train_round() == 1


def suspend_process(client, seconds):
    """The heartbeat runs in real time, so its record of a virtual suspension is written here."""
    monitor = client.learner._suspensions
    if monitor._thread.is_alive() and 1e9 * seconds > _MIN_PAUSE_NANOSECONDS:
        monitor._pauses[-1] = 1e9 * time.monotonic(), 1e9 * (time.monotonic() + seconds)
    asyncio.get_running_loop().advance_clock(seconds)


@use_virtual_clock
async def test_round_that_a_suspension_covers_is_skipped_or_completed(tmp_path):
    async with load_client(tmp_path, trainer := ResizingTrainer()) as client:
        trainer.step_seconds = 0.5
        loop = asyncio.get_running_loop()
        loop.call_later(0.01, suspend_process, client, 30.0)

        assert (await client.train_round()).step_count in (None, LOCAL_STEPS)


@pytest.mark.parametrize("step_seconds", [0.0, 0.5, 1000.0])
@pytest.mark.parametrize(
    ("start_seconds", "duration_seconds", "is_skipped"),
    [(0.1, 4.5, False), (0.1, 5.5, True), (4.5, 30.0, True), (5.5, 30.0, False)],
)
@use_virtual_clock
async def test_round_is_skipped_if_over_half_of_it_is_suspended_whatever_the_trainer_does(
    tmp_path, start_seconds, duration_seconds, is_skipped, step_seconds
):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5), local_steps=20) as client:
        trainer.step_seconds = step_seconds
        asyncio.get_running_loop().call_later(start_seconds, suspend_process, client, duration_seconds)
        rounds = [await client.train_round() for _ in range(2)]

    assert [item.step_count is None for item in rounds] == [is_skipped, False]


@pytest.mark.parametrize(
    ("settings", "suspension_seconds"),
    [
        pytest.param({}, 1.3, id="private"),
        pytest.param({"round_seconds": 2, "privacy_epsilon": "inf"}, 1.3, id="noiseless"),
        pytest.param({}, 0.9, id="short", marks=UNDETECTED_SUSPENSION),
    ],
)
@pytest.mark.parametrize("start_seconds", [1.65, 2.01], ids=["in_last_step", "in_grace"])
@use_virtual_clock
async def test_step_that_resumes_near_the_collection_time_is_collected(
    tmp_path, start_seconds, settings, suspension_seconds
):
    observations = []
    for step_seconds, has_result in ((0.53, True), (1000.0, False)):
        trainer = ResizingTrainer()
        async with load_client(tmp_path / str(has_result), trainer, **settings) as client:

            def run_step(step_seconds=step_seconds, train_step=trainer.train_step):
                for _ in range(10):  # Unlike one sleep, these make no progress during the suspension.
                    time.sleep(step_seconds / 10)
                return train_step()

            trainer.step_seconds, trainer.train_step = 1e-6, run_step
            asyncio.get_running_loop().call_later(start_seconds, suspend_process, client, suspension_seconds)
            result = await client.train_round()
        assert result.step_count == (LOCAL_STEPS if has_result else 0)
        observations.append(result.observation)

    assert observations[1] == pytest.approx(observations[0], abs=0.01)


@pytest.mark.parametrize(("start_seconds", "cpu_share"), [(1.6, 0.0), (0.01, 1.0)], ids=["late", "busy"])
@use_virtual_clock
async def test_late_suspension_or_busy_process_skips_no_round(
    tmp_path, monkeypatch, start_seconds, cpu_share
):
    async with load_client(tmp_path, MeasuredTrainer(0.5, 0.5)) as client:
        monkeypatch.setattr(time, "process_time", lambda: cpu_share * time.monotonic())
        loop = asyncio.get_running_loop()
        loop.call_later(start_seconds, loop.advance_clock, 30.0)

        assert (await client.train_round()).step_count == LOCAL_STEPS


@PAYS_IN_FULL
@use_virtual_clock
async def test_slowdown_whose_measurement_outlasts_a_round_sends_no_zeros(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.05, 0.05)) as client:
        await client.train_round()
        trainer.times, trainer.step_seconds, trainer.probe_seconds = StepTimes(2.0, 2.0), 2.0, 2.0

        assert 0 not in [item.step_count for item in await client.train_rounds(4)]


@KEEPS_FIRST_PACE
@pytest.mark.parametrize("trainer_type", [MeasuredTrainer, CancellableTrainer])
@use_virtual_clock
async def test_private_schedule_follows_a_slowdown_after_two_rounds(tmp_path, trainer_type):
    async with load_client(tmp_path, trainer := trainer_type(0.05, 0.05)) as client:
        await client.train_round()
        trainer.times, trainer.step_seconds = StepTimes(2.0, 2.0), 1.9
        rounds = await client.train_rounds(4)

    assert all(item.step_count for item in rounds[2:])
    assert rounds[-1].seconds == pytest.approx(LOCAL_STEPS * 2.0, abs=0.01)


@pytest.mark.parametrize("cause", ["suspension", "slowdown", "long_probe"])
@use_virtual_clock
async def test_job_without_noise_skips_a_round_without_time_for_a_step(tmp_path, cause):
    loop, trainer = asyncio.get_running_loop(), MeasuredTrainer()
    async with load_client(tmp_path, trainer, round_seconds=2, privacy_epsilon="inf") as client:
        assert (await client.train_round()).step_count == LOCAL_STEPS
        if cause == "suspension":
            loop.call_later(0.01, loop.advance_clock, 30.0)
        elif cause == "slowdown":
            trainer.times = StepTimes(20.0, 20.0)
        else:
            trainer.probe_seconds = 20.0

        assert (await client.train_round()).step_count is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="timing a real step would show its data")
@use_virtual_clock
async def test_slow_trainer_without_measure_steps_sends_no_zeros(tmp_path):
    async with load_client(tmp_path, trainer := UnmeasuredTrainer()) as client:
        trainer.step_seconds = 20.0

        assert 0 not in [item.step_count for item in await client.train_rounds(4)]


@KEEPS_FIRST_PACE
@use_virtual_clock
async def test_slow_first_measurement_does_not_lengthen_the_whole_job(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(1.45 * 0.5, 1.45 * 0.5)) as client:
        trainer.times = StepTimes(0.5, 0.5)
        rounds = await client.train_rounds(30)

    assert rounds[-1].seconds == pytest.approx(LOCAL_STEPS * 0.5, rel=0.1)
