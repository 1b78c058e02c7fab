"""The length, the pace and the use of scheduled rounds, on a virtual clock."""

import asyncio
import time

import pytest

from tests.client.scheduled_client import MeasuredTrainer, ResizingTrainer, load_client
from tests.client.virtual_threads import use_virtual_clock
from tests.support.trainer import UnmeasuredTrainer


@pytest.mark.parametrize(("block", "seconds"), [(0, 20.0), (1, 10.0)])
@pytest.mark.parametrize("step_count", [10, 20])
@use_virtual_clock
async def test_round_lasts_its_budget_on_its_block_and_trains_all_of_it(tmp_path, block, seconds, step_count):
    async with load_client(
        tmp_path, trainer := MeasuredTrainer(1.0, 3.0, (1.0, 0.5)), local_steps=20
    ) as client:
        trainer.step_seconds = seconds / 20
        rounds = await client.train_rounds(5, block=block, step_count=step_count)

    assert [item.seconds for item in rounds] == pytest.approx([seconds * step_count / 20] * 5, abs=0.01)
    assert {item.step_count for item in rounds} == {step_count}
    assert client.pacer.pace.train_seconds == pytest.approx(seconds)


@pytest.mark.parametrize("step_seconds", [0.3, 1.4, 8.0])
@use_virtual_clock
async def test_trainer_that_sizes_its_steps_is_never_idle_and_never_late(tmp_path, step_seconds):
    async with load_client(tmp_path, trainer := ResizingTrainer(1.0, 2.0), local_steps=20) as client:
        trainer.step_seconds = step_seconds
        rounds = await client.train_rounds(10)

    assert all(item.step_count for item in rounds)
    assert trainer.busy_seconds > sum(item.seconds for item in rounds) - 0.1 > 199


@pytest.mark.parametrize(
    ("trainer_type", "stop_seconds", "seconds"),
    [
        (ResizingTrainer, 23, 22),
        (ResizingTrainer, 99, 25),
        (MeasuredTrainer, 99, 20),
        (MeasuredTrainer, 13, 12),
    ],
)
@use_virtual_clock
async def test_deadline_shortens_a_round_or_extends_it_by_a_quarter(
    tmp_path, trainer_type, stop_seconds, seconds
):
    async with load_client(tmp_path, trainer := trainer_type(1.0, 2.0), local_steps=20) as client:
        trainer.step_seconds = 1.001
        result = await client.train_round(stop_seconds=stop_seconds)

    assert (result.seconds, result.step_count) == (pytest.approx(seconds, abs=0.01), seconds)
    assert client.pacer.pace.train_seconds == 20


@pytest.mark.parametrize("epsilon", ["inf", None])
@pytest.mark.parametrize(("step_seconds", "step_count"), [(0.1, 20), (12.0, 15)])
@pytest.mark.parametrize("is_measured", [False, True])
@use_virtual_clock
async def test_round_seconds_holds_on_every_device(tmp_path, epsilon, step_seconds, step_count, is_measured):
    trainer = MeasuredTrainer(step_seconds, step_seconds) if is_measured else UnmeasuredTrainer()
    settings = {"local_steps": 20, "round_seconds": 180, "privacy_epsilon": epsilon}
    async with load_client(tmp_path, trainer, **settings) as client:
        trainer.step_seconds = step_seconds
        rounds = await client.train_rounds(3)

    assert [item.seconds for item in rounds] == pytest.approx([180] * 3, abs=0.01)
    assert {item.step_count for item in rounds} <= {step_count, step_count - (not is_measured)}
    assert client.pacer.pace.train_seconds == pytest.approx(180)


@use_virtual_clock
async def test_error_of_a_trainer_is_raised_under_round_seconds_without_a_guarantee(tmp_path):
    async with load_client(
        tmp_path, trainer := MeasuredTrainer(), round_seconds=9, privacy_epsilon="inf"
    ) as client:
        trainer.train_step = lambda: 1 / 0
        with pytest.raises(ZeroDivisionError):
            await client.train_round()


@use_virtual_clock
async def test_round_of_one_step_has_time_for_an_evaluation(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(1.0, 1.0), local_steps=1) as client:
        trainer.step_seconds, trainer.evaluate_held_out = 1.0, lambda: time.sleep(1.0) or 3.0
        result = await client.train_round(reference_blocks={0: client.block_digests[0]})

    assert (result.step_count, result.losses) == (1, (3.0, 3.0))
    assert client.pacer.pace.train_seconds == pytest.approx(result.seconds, abs=0.01)


@use_virtual_clock
async def test_round_whose_deadline_leaves_no_time_for_the_longest_step_is_not_started(tmp_path):
    async with load_client(tmp_path, MeasuredTrainer(2.0, 2.0)) as client:
        upload_seconds = (await client.train_round(stop_seconds=0.0)).observation[1]

    assert [client.pacer.can_fit_step(0, upload_seconds + extra) for extra in (-0.1, 0.3)] == [False, True]


@pytest.mark.parametrize("start_seconds", [0.7, 2.2])
@use_virtual_clock
async def test_suspension_costs_neither_the_update_nor_enters_the_pace(tmp_path, monkeypatch, start_seconds):
    async with load_client(tmp_path, trainer := ResizingTrainer(0.5, 1.0)) as client:
        loop, trainer.step_seconds = asyncio.get_running_loop(), 0.8
        loop.call_later(start_seconds, monkeypatch.setattr, time, "monotonic", lambda: loop.time() + 30)
        result = await client.train_round()
        monkeypatch.undo()

    assert result.step_count > 0 and client.pacer.pace.train_seconds == 2.0


@use_virtual_clock
async def test_trainer_receives_the_number_of_the_round(tmp_path):
    trainer, round_numbers = MeasuredTrainer(), []
    trainer.set_round_number = round_numbers.append
    async with load_client(tmp_path, trainer) as client:
        await client.train_round()

    assert round_numbers == [2]
