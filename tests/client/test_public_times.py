"""No behaviour of a trainer changes a time, a pace or a step count that the operator sees."""

import asyncio
import contextlib
import threading
import time

import numpy as np
import pytest

from fedlap.client.trainer import CallCancelledError, StepTimes
from fedlap.protocol.errors import IntegrityError
from tests.client.scheduled_client import (
    LOCAL_STEPS,
    CancellableTrainer,
    MeasuredTrainer,
    ResizingTrainer,
    load_client,
)
from tests.client.virtual_threads import use_virtual_clock
from tests.support.trainer import UnmeasuredTrainer

TRAINER_TYPES = [UnmeasuredTrainer, MeasuredTrainer, CancellableTrainer, ResizingTrainer]
TIMER_SECONDS = 0.01


def add_fault(trainer, method_name, fault):
    """`fault` is a delay in seconds, an exception's type, or a return value."""
    method = getattr(trainer, method_name)

    def call_method(*arguments):
        if isinstance(fault, type):
            raise fault
        if not isinstance(fault, float):
            return fault
        time.sleep(fault)
        return method(*arguments)

    setattr(trainer, method_name, call_method)


def add_corrupt_blob(store):
    """Return the digest of a blob that has a block's size, so that only its checksum is wrong."""
    digest = store.add_blob([bytes(10_000)])
    store.blobs.get_path(digest).write_bytes(b"\x01" * 10_000)
    return digest


@pytest.mark.parametrize("trainer_type", TRAINER_TYPES)
@pytest.mark.parametrize("method_name", ["evaluate_held_out", "start_round", "train_step", "finish_round"])
@pytest.mark.parametrize(
    ("speed_factor", "stop_seconds"), [(1, np.inf), (4, np.inf), (30, np.inf), (0.1, 0.5), (4, 0.5)]
)
@use_virtual_clock
async def test_operator_sees_the_same_whatever_the_trainer_does(
    tmp_path, trainer_type, method_name, speed_factor, stop_seconds
):
    traces = []
    for index, fault in enumerate([0.0, 0.4, 2.9, 1000.0, None, OSError, SystemExit]):
        async with load_client(tmp_path / str(index), trainer := trainer_type()) as client:
            add_fault(trainer, method_name, fault)
            start_time, options = time.monotonic(), {"stop_seconds": stop_seconds, "reference_blocks": {}}
            rounds = await client.train_rounds(2, **options)
            trainer.times = StepTimes(0.5 * speed_factor, 0.5 * speed_factor)
            rounds += await client.train_rounds(5, **options)
            await client.learner.load_model(client.job, client.block_digests)
            traces.append([*np.ravel([item.observation for item in rounds]), time.monotonic() - start_time])

        assert traces[-1] == pytest.approx(traces[0], abs=TIMER_SECONDS), fault


@pytest.mark.parametrize(("step_seconds", "step_count"), [(0.0, LOCAL_STEPS), (1.0, 3), (5.0, 1)])
@use_virtual_clock
async def test_trainer_without_measure_steps_trains_what_fits(tmp_path, step_seconds, step_count):
    async with load_client(tmp_path, UnmeasuredTrainer(100, step_seconds)) as client:
        assert (await client.train_round()).step_count == step_count


@use_virtual_clock
async def test_trainer_that_is_too_slow_for_the_assumed_times_is_told_the_remedies(tmp_path, caplog):
    async with load_client(tmp_path / "default", UnmeasuredTrainer(100, 20.0)) as client:
        assert (await client.train_round()).step_count == 0
    assert "measure_steps, or set the job's round_seconds" in caplog.text
    async with load_client(tmp_path / "long", UnmeasuredTrainer(100, 20.0), round_seconds=120) as client:
        assert (await client.train_round()).step_count == LOCAL_STEPS


@use_virtual_clock
async def test_check_that_hangs_neither_delays_the_upload_nor_lets_an_unchecked_update_pass(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(), overlap=False) as client:
        first_round, read_block = await client.train_round(), trainer.read_block
        add_fault(trainer, "read_block", 1000.0)
        second_round, trainer.read_block = await client.train_round(), read_block

    assert second_round.observation == pytest.approx(first_round.observation, abs=TIMER_SECONDS)
    assert second_round.step_count == 0


@use_virtual_clock
async def test_crash_that_leaves_the_block_modified_causes_no_resync(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        expected_bits = trainer.blocks[1].copy()
        trainer.train_step = lambda: trainer.blocks[1].fill(0) or 1 / 0
        await client.train_round(block=1)

    assert np.array_equal(trainer.blocks[1], expected_bits)


@use_virtual_clock
async def test_model_is_unloaded_within_the_scheduled_time(tmp_path):
    trainer, is_unloaded = MeasuredTrainer(), threading.Event()
    trainer.unload_model = lambda: time.sleep(0.5) or is_unloaded.set()
    async with load_client(tmp_path, trainer) as client:
        await client.learner.unload_model()

        assert is_unloaded.is_set()


@use_virtual_clock
async def test_late_evaluation_of_a_reference_that_the_store_has_deleted_causes_no_resync(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        digest = client.store.add_blob([bytes(10_000)])
        add_fault(trainer, "evaluate_held_out", 20.0)
        await client.train_round(reference_blocks={0: digest})
        await client.store.delete_blobs([digest])
        await asyncio.sleep(60)

        assert (await client.train_round()).step_count == LOCAL_STEPS


@use_virtual_clock
async def test_failed_round_on_a_provisional_block_causes_no_resync(tmp_path):
    """A job of one block trains every round on the provisional block of the round before."""
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        await client.train_round(block=1)
        add_fault(trainer, "evaluate_held_out", CallCancelledError)
        await client.train_round(block=1, reference_blocks={})

        assert (await client.train_round(block=1)).corrupt_blocks == set()


@use_virtual_clock
async def test_correction_is_not_overwritten_by_a_round_that_starts_in_its_grace(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        expected_bits, digest = trainer.blocks[1].copy(), client.block_digests[1]
        round_seconds = (await client.train_round(block=0)).seconds
        client.learner._trainer_thread.submit(time.sleep, round_seconds + 0.2)
        await client.learner.write_block(1, digest)
        collection = await client._run_steps(block=1)
        await client.learner.write_block(1, digest)
        await collection

    assert np.array_equal(trainer.blocks[1], expected_bits)


@pytest.mark.parametrize("fault", [0.0, None, CallCancelledError])
@use_virtual_clock
async def test_invalid_reference_causes_a_resync_with_or_without_a_held_out_loss(tmp_path, fault):
    """The operator's tokenizer decides which chats encode."""
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        add_fault(trainer, "evaluate_held_out", fault)

        with pytest.raises(IntegrityError):
            await client.train_round(reference_blocks={0: add_corrupt_blob(client.store)})


@pytest.mark.parametrize("size_bytes", [9_998, 10_002])
@pytest.mark.parametrize("is_reference", [False, True])
@use_virtual_clock
async def test_blob_of_another_size_causes_a_resync_although_the_trainer_hangs(
    tmp_path, is_reference, size_bytes
):
    async with load_client(tmp_path, trainer := MeasuredTrainer()) as client:
        add_fault(trainer, "train_step", 1000.0)
        await client.train_round()
        digest = client.store.add_blob([bytes(size_bytes)])

        with pytest.raises(IntegrityError):
            if is_reference:
                await client.train_round(reference_blocks={0: digest})
            else:
                await client.learner.write_block(0, digest)


@contextlib.asynccontextmanager
async def load_client_with_invalid_revision(directory, trainer):
    """Yield a client whose writes end before their scheduled time, and a blob whose bytes have changed."""
    add_fault(trainer, "write_block", 0.1)
    async with load_client(directory, trainer) as client:
        del trainer.write_block
        yield client, add_corrupt_blob(client.store)


@pytest.mark.parametrize("overrun_seconds", [-0.5, 0.3])
@use_virtual_clock
async def test_next_round_reports_a_failed_write_whenever_the_last_step_ends(tmp_path, overrun_seconds):
    async with load_client_with_invalid_revision(tmp_path, trainer := MeasuredTrainer()) as (client, digest):
        add_fault(trainer, "finish_round", (await client.train_round()).seconds + overrun_seconds)
        first_round = await client._run_steps()
        await client.learner.write_block(0, digest)
        results = await asyncio.gather(first_round, await client._run_steps(), return_exceptions=True)

    assert [isinstance(result, IntegrityError) for result in results] == [False, True]


@use_virtual_clock
async def test_write_reports_its_own_failure_if_every_round_is_collected(tmp_path):
    async with load_client_with_invalid_revision(tmp_path, MeasuredTrainer()) as (client, digest):
        await client.train_round()

        with pytest.raises(IntegrityError):
            await client.learner.write_block(0, digest)
