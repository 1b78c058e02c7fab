"""A failed, late or abandoned call of a trainer never gives an update of other tensors than the base's."""

import asyncio
import errno
import itertools
import time

import msgspec
import numpy as np
import pytest

from fedlap.client.trainer import CallCancelledError
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.errors import IntegrityError
from tests.client.scheduled_client import LOCAL_STEPS, CancellableTrainer, MeasuredTrainer, load_client
from tests.client.test_public_times import TIMER_SECONDS, add_fault
from tests.client.virtual_threads import use_virtual_clock

HANG_SECONDS = 60.0


def add_single_fault(trainer, method_name, fault, call_index=0):
    """Like add_fault, for one call. Return a list that is not empty once the fault has fired."""
    method, call_indexes, fired = getattr(trainer, method_name), itertools.count(), []

    def call_method(*arguments):
        if next(call_indexes) == call_index:
            fired.append(fault)
            if not isinstance(fault, float):
                raise fault
            time.sleep(fault)
        return method(*arguments)

    setattr(trainer, method_name, call_method)
    return fired


def add_revision(client, value):
    bits = np.full(5000, value, np.uint16)
    return bits, client.store.add_blob([bits])


@pytest.mark.parametrize("method_name", ["evaluate_held_out", "start_round", "train_step", "finish_round"])
@use_virtual_clock
async def test_abandoned_thread_makes_no_further_call(tmp_path, method_name):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        add_single_fault(trainer, method_name, HANG_SECONDS)
        await client.train_round(reference_blocks={})
        await client.learner.load_model(client.job, client.block_digests)
        names = {"start_round", "train_step", "finish_round", "write_block"} - {method_name}
        calls = [add_single_fault(trainer, name, 0.0) for name in names]
        await asyncio.sleep(HANG_SECONDS)

    assert not any(calls)


@pytest.mark.parametrize(("privacy_epsilon", "is_delayed"), [("inf", True), (8.0, False)])
@use_virtual_clock
async def test_only_a_job_without_noise_loads_after_an_abandoned_call(tmp_path, privacy_epsilon, is_delayed):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        fired, start_time = add_single_fault(trainer, "train_step", HANG_SECONDS), time.monotonic()
        await client.train_round()
    async with load_client(tmp_path, trainer, privacy_epsilon=privacy_epsilon):
        assert fired and (time.monotonic() > start_time + HANG_SECONDS) == is_delayed


@pytest.mark.parametrize("is_same_learner", [True, False])
@use_virtual_clock
async def test_round_beside_an_abandoned_call_has_no_result(tmp_path, is_same_learner):
    trainer = MeasuredTrainer()

    def change_model_late():
        del trainer.train_step
        time.sleep(HANG_SECONDS)
        trainer.blocks[0][:] = 0

    async def train_until_call_returns(client):
        expected_bits = trainer.blocks[0].copy()
        assert (await client.train_round()).step_count == 0
        await asyncio.sleep(HANG_SECONDS)
        result = await client.train_round()
        assert (result.step_count, result.corrupt_blocks) == (LOCAL_STEPS, set())
        assert np.array_equal(trainer.blocks[0], expected_bits)

    async with load_client(tmp_path, trainer) as client:
        trainer.train_step = change_model_late
        await client.train_round()
        if is_same_learner:
            await client.learner.load_model(client.job, client.block_digests)
            await train_until_call_returns(client)
    if not is_same_learner:
        async with load_client(tmp_path, trainer) as client:
            await train_until_call_returns(client)


@pytest.mark.parametrize("error", [OSError(errno.ENOSPC, "full"), TimeoutError, BaseException])
@use_virtual_clock
async def test_failed_correction_is_repeated_before_the_next_round(tmp_path, error):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        bits, digest = add_revision(client, 1)
        fired = add_single_fault(trainer, "write_block", error)
        await client.learner.write_block(0, digest)

        assert (await client.train_round()).step_count == LOCAL_STEPS
        assert fired and np.array_equal(trainer.blocks[0], bits)


@use_virtual_clock
async def test_trainer_whose_runtime_has_crashed_is_loaded_again(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        first_round = await client.train_round()
        trainer.finish_round = lambda: delattr(trainer, "finish_round") or trainer.blocks.clear() or 1 / 0
        rounds = [await client.train_round() for _ in range(2)]

    assert [item.step_count for item in rounds] == [0, LOCAL_STEPS]
    assert all(
        item.observation == pytest.approx(first_round.observation, abs=TIMER_SECONDS) for item in rounds
    )


@use_virtual_clock
async def test_correction_does_not_overtake_a_queued_round(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        digests, start_values = [add_revision(client, value)[1] for value in (1, 2, 3)], []
        start_round = trainer.start_round
        trainer.start_round = lambda *items: start_values.append(trainer.blocks[0][0]) or start_round(*items)
        client.learner._trainer_thread.submit(time.sleep, 0.5)
        add_single_fault(trainer, "write_block", 1.7)
        for digest in digests[:2]:
            await client.learner.write_block(0, digest)
        collection = await client._run_steps()
        await client.learner.write_block(0, digests[2])
        await collection

    assert start_values == [2]


@use_virtual_clock
async def test_changed_base_does_not_enter_the_provisional_block(tmp_path):
    async with load_client(tmp_path, MeasuredTrainer(), upload_bits=2) as client:
        trained = get_block_values(client.job, 1)
        index = np.setdiff1d(np.arange(5000), trained.list_indices(0, 5000))[0]
        np.memmap(client.store.blobs.get_path(client.block_digests[1]), np.uint16, "r+")[index] ^= 1

        with pytest.raises(IntegrityError, match="block 1 differs"):
            await client.train_round(block=1)


@pytest.mark.parametrize("error", [MemoryError, BaseException])
@use_virtual_clock
async def test_failed_check_gives_zeros_at_the_usual_time(tmp_path, error):
    async with load_client(tmp_path, trainer := MeasuredTrainer(), overlap=False) as client:
        first_round = await client.train_round()
        fired = add_single_fault(trainer, "read_block", error)
        second_round, third_round = await client.train_round(), await client.train_round()

    assert fired and (second_round.step_count, third_round.step_count) == (0, LOCAL_STEPS)
    assert second_round.observation == pytest.approx(first_round.observation, abs=TIMER_SECONDS)


@pytest.mark.parametrize("fault", [HANG_SECONDS, OSError])
@use_virtual_clock
async def test_interrupt_call_does_not_change_the_time_of_an_unload(tmp_path, fault):
    durations = []
    for index, item in enumerate([0.0, fault]):
        async with load_client(tmp_path / str(index), trainer := MeasuredTrainer()) as client:
            trainer.interrupt_call, start_time = lambda: None, time.monotonic()
            add_fault(trainer, "interrupt_call", item)
            await client.learner.unload_model()
            durations.append(time.monotonic() - start_time)
            del trainer.interrupt_call

    assert durations[1] == pytest.approx(durations[0], abs=TIMER_SECONDS)


@pytest.mark.parametrize("is_abandoned", [False, True])
@use_virtual_clock
async def test_no_call_after_a_round_sees_its_cancel_event(tmp_path, is_abandoned):
    class StrictTrainer(CancellableTrainer):
        cancel_event = None

        def load_model(self, *arguments):
            if self.cancel_event and self.cancel_event.is_set():
                raise CallCancelledError
            return super().load_model(*arguments)

    async with load_client(tmp_path, trainer := StrictTrainer()) as client:
        add_single_fault(trainer, "train_step", HANG_SECONDS * is_abandoned)
        await client.train_round()
        assert trainer.cancel_event.is_set() == is_abandoned
        await client.learner.load_model(
            msgspec.structs.replace(client.job, masking=None), client.block_digests
        )

        assert not trainer.cancel_event.is_set()


@pytest.mark.parametrize("is_base", [True, False])
@use_virtual_clock
async def test_round_has_a_result_only_on_the_digests_of_its_plan(tmp_path, is_base):
    async with load_client(tmp_path, MeasuredTrainer()) as client:
        digests = client.block_digests if is_base else (add_revision(client, 1)[1], client.block_digests[1])

        assert (await client.train_round(block_digests=digests)).step_count == LOCAL_STEPS * is_base


@use_virtual_clock
async def test_repeated_unload_makes_no_call_outside_the_schedule(tmp_path):
    """The client opens a job twice if it has to download the descriptor."""
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        calls = []
        trainer.unload_model = lambda: calls.append("unload_model")
        for _ in range(2):
            await client.learner.unload_model()

    assert calls == ["unload_model"]
