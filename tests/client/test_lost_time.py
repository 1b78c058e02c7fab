"""A client pays for a round only in proportion to the time that a suspension or a slowdown has left it."""

import asyncio
import math
import time
from types import SimpleNamespace

import pytest

from fedlap.client import events
from fedlap.client.trainer import StepTimes
from tests.client.machine import Driver
from tests.client.scheduled_client import MeasuredTrainer, ResizingTrainer, load_client
from tests.client.test_privacy import ENROLMENT, compute_cost, create_private_chain
from tests.client.test_public_times import add_fault
from tests.client.virtual_threads import use_virtual_clock


@pytest.mark.parametrize(("fault", "cpu_share"), [(0.0, 0.0), (0.45, 0.1), (100.0, 0.0), (MemoryError, 0.0)])
@use_virtual_clock
async def test_cost_share_follows_the_suspension_and_not_the_trainer(tmp_path, monkeypatch, fault, cpu_share):
    async with load_client(tmp_path, trainer := ResizingTrainer(), local_steps=20) as client:
        add_fault(trainer, "train_step", fault)
        monkeypatch.setattr(time, "process_time", lambda: cpu_share * time.monotonic())
        loop = asyncio.get_running_loop()
        loop.call_later(0.5 - 0.01, loop.advance_clock, 7.2)
        rounds = [await client.train_round(stop_seconds=seconds) for seconds in (math.inf, 2.4, 2.4)]

    # The second round is short because of the first one's suspension. The third is that of a slow device.
    assert [item.cost_share for item in rounds] == [0.3, 0.2, 1.0]


@use_virtual_clock
async def test_cost_share_follows_a_measured_slowdown(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5), local_steps=20) as client:
        trainer.times = StepTimes(2.0, 2.0)
        rounds = [await client.train_round() for _ in range(2)]

    assert [item.cost_share for item in rounds] == [0.25, 1.0]


def test_cost_share_lowers_the_norm_and_the_charge():
    updates = []
    for cost_share in (1.0, 0.25):
        driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
        driver.announce(0, {1: None})
        driver.train_round(cost_share=cost_share)
        (event,) = driver.list_actions(events.UpdateEncoded)
        updates.append(SimpleNamespace(norm=event.metadata.norm_factor, cost=driver.record.ledger.spent_cost))
        assert updates[-1].cost == pytest.approx(compute_cost(driver))

    assert updates[1].norm == pytest.approx(updates[0].norm / 2, abs=1)
    assert updates[1].cost < updates[0].cost / 2


@pytest.mark.parametrize("start_seconds", [0.1, 0.47], ids=["trainer_wakes_first", "clock_wakes_first"])
@use_virtual_clock
async def test_suspension_is_not_taken_for_a_long_step(tmp_path, start_seconds):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5), local_steps=20) as client:
        trainer.step_seconds, loop = 0.45, asyncio.get_running_loop()
        loop.call_later(start_seconds, loop.advance_clock, 7.2)
        first_round, second_round = await client.train_rounds(2)

    assert first_round.step_count >= 20 * first_round.cost_share > 1
    assert second_round.step_count == 20
