"""Runs a blocking Trainer on a worker thread, behind the Learner interface."""

import asyncio
import gc
import logging
import math
import threading
import time
import timeit
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.scheme import UpdateMetadata
from fedlap.client.compute.blocks import TrainerBlocks
from fedlap.client.compute.measurement import (
    add_margin,
    measure_encoding_seconds,
    measure_seconds,
    measure_step_times,
)
from fedlap.client.compute.payload import MemoryPayload, encode_payload
from fedlap.client.compute.schedule import FixedSchedule, call_hiding_errors, sleep_until
from fedlap.client.interfaces import LossPair, RoundPlan
from fedlap.client.revision import Revision
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import StepTimes, Trainer
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.job import JobDescriptor

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


@dataclass(frozen=True)
class _TrainedRound:
    step_count: int
    weight: int
    train_loss: float | None
    is_finite: bool
    delta: NDArray[np.float32]
    plan: RoundPlan
    corrupt_blocks: Future[set[int]] | None = None
    held_out_losses: LossPair | None = None
    encoding_end_time: float = 0.0
    """find_corrupt_blocks, which follows the encoding, does not return before this monotonic time."""

    async def find_corrupt_blocks(self) -> Collection[int]:
        if self.encoding_end_time:
            await sleep_until(self.encoding_end_time)
        return await asyncio.wrap_future(self.corrupt_blocks) if self.corrupt_blocks else ()

    async def encode_update(self, metadata: UpdateMetadata) -> MemoryPayload:
        return await encode_payload(self.plan.scheme, metadata, self.delta)


def _create_empty_round(plan: RoundPlan) -> _TrainedRound:
    return _TrainedRound(0, 0, None, True, np.empty(0, np.float32), plan)


class TrainerLearner:
    """Implements Learner. Leaving the context waits for the trainer's running call.

    Under a guarantee, a trainer that has `measure_steps` runs behind a FixedSchedule.
    """

    def __init__(self, trainer: Trainer, store: DiskStore) -> None:
        self._trainer = trainer
        self._blocks = TrainerBlocks(trainer, store)
        self._trainer_thread = ThreadPoolExecutor(1, "fedlap-trainer")
        self._check_thread = ThreadPoolExecutor(1, "fedlap-check")
        self._job: JobDescriptor
        self._schedule: FixedSchedule | None = None
        self._example_count = 0
        self._queued_blocks: dict[int, Revision] = {}
        """The latest revision of each block whose scheduled write has not started."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close_threads()

    def close_threads(self) -> None:
        """Block until the trainer's running call has ended. It may be called repeatedly."""
        self._interrupt_trainer()
        self._trainer_thread.shutdown()
        self._check_thread.shutdown()

    async def load_model(self, job: JobDescriptor, block_digests: Sequence[str]) -> int:
        await self._end_schedule()
        self._job = job
        self._example_count = await self._call_trainer(self._blocks.load_model, job, block_digests)
        if job.guarantee is not None and (measure_steps := getattr(self._trainer, "measure_steps", None)):
            measure_steps = partial(measure_step_times, measure_steps)
            self._schedule = await self._call_trainer(self._measure_schedule, measure_steps, block_digests)
        elif job.guarantee is not None:
            logger.warning("the trainer has no measure_steps, so the operator sees how long its calls take")
        return self._example_count

    async def count_examples(self) -> int | None:
        if self._schedule is not None and self._example_count:
            return self._example_count  # The thread may be busy. It updates the count after an empty round.
        return await self._call_trainer(self._count_examples)

    async def unload_model(self) -> None:
        if self._schedule is None:
            await self._call_trainer(self._blocks.unload_model)
        await self._end_schedule()

    async def write_block(self, block: int, digest: str) -> str:
        # The revision outlives the blob, which the store may delete before the thread is free.
        revision = await asyncio.to_thread(self._blocks.open_revision, block, digest)
        if self._schedule is None:
            return await self._call_trainer(self._blocks.write_revision, block, revision)
        self._queued_blocks[block] = revision
        await self._schedule.write_block(partial(self._write_queued_block, block))
        return digest

    async def train_round(self, plan: RoundPlan) -> _TrainedRound:
        if (schedule := self._schedule) is not None:
            result = await schedule.train_round(self._train_scheduled_round, plan) or _create_empty_round(
                plan
            )
            return replace(result, encoding_end_time=time.monotonic() + add_margin(schedule.encoding_seconds))
        interruption = threading.Event()
        train = self._train_round if self._job.guarantee is None else self._train_round_hiding_errors
        try:
            return await self._call_trainer(train, plan, interruption)
        finally:
            interruption.set()

    async def evaluate_held_out(self, committed_blocks: Mapping[int, str]) -> float | None:
        evaluate = self._blocks.evaluate_version
        if self._job.guarantee is None:
            return await self._call_trainer(evaluate)
        if self._schedule is None:
            return await self._call_trainer(call_hiding_errors, evaluate)
        return await self._schedule.evaluate_model(evaluate)

    async def _end_schedule(self) -> None:
        """Unload in a fixed time, so that the next request does not show what the trainer was doing."""
        if self._schedule is not None:
            self._queued_blocks.clear()
            self._interrupt_trainer()
            await self._schedule.unload_model(self._blocks.unload_model)
            self._schedule = None

    def _interrupt_trainer(self) -> None:
        if hasattr(self._trainer, "interrupt_call"):
            self._trainer.interrupt_call()

    def _measure_schedule(
        self, measure_steps: Callable[[], StepTimes], block_digests: Sequence[str]
    ) -> FixedSchedule:
        blocks = self._job.layout.blocks
        block = max(range(len(blocks)), key=lambda index: blocks[index].parameter_count)
        revision = self._blocks.open_revision(block, block_digests[block])
        write_seconds = measure_seconds(partial(self._write_verified_block, block, revision))
        encoding_seconds = measure_encoding_seconds(self._job) + measure_seconds(
            lambda: self._blocks.start_check().check_all_blocks()
        )
        steps = measure_steps()
        set_cancel_event = getattr(self._trainer, "set_cancel_event", None)
        # Only with set_cancel_event is a round that the probe fills skipped without a charge.
        probe_seconds = 0.0 if set_cancel_event else measure_seconds(measure_steps)
        return FixedSchedule(
            thread=self._trainer_thread,
            local_steps=self._job.spec.local_steps,
            measure_steps=measure_steps,
            set_cancel_event=set_cancel_event,
            steps=steps,
            probe_seconds=max(probe_seconds, steps.step_seconds),
            write_seconds=write_seconds,
            encoding_seconds=encoding_seconds,
            collection_seconds=timeit.timeit(gc.collect, number=1),
        )

    def _write_queued_block(self, block: int) -> None:
        if (revision := self._queued_blocks.pop(block, None)) is not None:
            self._write_verified_block(block, revision)

    def _write_verified_block(self, block: int, revision: Revision) -> None:
        """Raise only IntegrityError or OSError. The schedule would hide others, and leave the old block."""
        try:
            checksum = self._blocks.write_revision(block, revision)
        except (IntegrityError, OSError):
            raise
        except Exception as error:
            raise IntegrityError(
                f"the trainer's write of block {block} raised {type(error).__name__}"
            ) from error
        if checksum != revision.digest:
            raise IntegrityError(
                f"the trainer's block {block} has checksum {checksum}, not {revision.digest}"
            )

    def _train_scheduled_round(self, plan: RoundPlan) -> _TrainedRound:
        result = self._train_round(plan, threading.Event())  # The schedule interrupts through `plan`.
        if result.step_count == 0:
            self._count_examples()
        return result

    def _train_round_hiding_errors(self, plan: RoundPlan, interruption: threading.Event) -> _TrainedRound:
        plan.should_continue(0)  # The executor then pads a round whose start_round fails.
        result = call_hiding_errors(partial(self._train_round, plan, interruption))
        return result or _create_empty_round(plan)

    def _count_examples(self) -> int | None:
        if not hasattr(self._trainer, "count_examples"):
            return None
        self._example_count = int(self._trainer.count_examples())
        return self._example_count

    async def _call_trainer(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.wrap_future(self._trainer_thread.submit(function, *arguments))

    def _train_round(self, plan: RoundPlan, interruption: threading.Event) -> _TrainedRound:
        self._blocks.prepare_training(plan.block)
        if hasattr(self._trainer, "set_round_number"):
            self._trainer.set_round_number(plan.round)
        losses = None if plan.reference_blocks is None else self._blocks.evaluate_pair(plan.reference_blocks)
        self._trainer.start_round(plan.block, plan.seed)
        step_count = 0
        while not interruption.is_set() and plan.should_continue(step_count) and self._trainer.train_step():
            step_count += 1
        result = self._trainer.finish_round()
        delta = np.ascontiguousarray(result.delta, np.float32).reshape(-1)
        trained = get_block_values(self._job, plan.block)
        expected_size = trained.count if result.is_trained_only else trained.parameter_count
        if delta.size != expected_size:
            raise InvalidInputError(f"finish_round returned {delta.size} values, expected {expected_size}")
        # The trainer may reuse its array in the next round, while this round's update is still encoded.
        delta = delta.copy() if result.is_trained_only or trained.is_whole_block else trained.gather(delta)
        train_loss = None if result.train_loss is None else float(result.train_loss)
        # The minimum and the maximum propagate NaN, and need no temporary array.
        is_finite = all(map(math.isfinite, (train_loss or 0.0, delta.min(initial=0), delta.max(initial=0))))

        check = self._blocks.start_check()
        if self._job.spec.overlap and is_finite and step_count > 0:
            self._blocks.write_provisional_block(plan.block, delta)
        weight = max(min(int(result.example_count), self._job.max_update_weight), 0)
        corrupt_blocks = self._check_thread.submit(check.check_all_blocks)
        return _TrainedRound(step_count, weight, train_loss, is_finite, delta, plan, corrupt_blocks, losses)
