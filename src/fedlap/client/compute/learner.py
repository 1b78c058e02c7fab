"""Runs a blocking Trainer on a worker thread, behind the Learner interface."""

import asyncio
import gc
import logging
import math
import threading
import time
import timeit
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, Self, TypeVar

import numpy as np

from fedlap.client.compute.blocks import TrainerBlocks
from fedlap.client.compute.measurement import (
    assume_step_times,
    measure_encoding_seconds,
    measure_seconds,
    measure_step_times,
)
from fedlap.client.compute.round_output import RoundOutput
from fedlap.client.compute.schedule import Schedule
from fedlap.client.compute.scheduled_calls import ScheduledCalls
from fedlap.client.interfaces import PendingRound, RoundPlan, WorkShares
from fedlap.client.revision import Revision
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import CallCancelledError, RoundResult, Trainer
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.work import TARGET_SHARE, count_round_tokens

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


class TrainerLearner:
    """Implements Learner. Leaving the context waits for the trainer's running call.

    Under a guarantee or round_seconds, its methods return at the times of a Schedule.
    """

    def __init__(self, trainer: Trainer, store: DiskStore) -> None:
        self._trainer, self._store = trainer, store
        self._create_threads()
        self._job: JobDescriptor
        self._schedule: ScheduledCalls | None = None
        self._example_count, self._garbage_collection_seconds = 0, 0.0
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
        if job.guarantee is not None or job.spec.round_seconds is not None:
            self._schedule = await self._call_trainer(self._measure_schedule, block_digests)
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
        if block in self._queued_blocks:  # A round between the two writes would follow both.
            self._schedule.cancel_queued_rounds()
        self._queued_blocks[block] = revision
        await self._schedule.write_block(partial(self._write_queued_block, block))
        return digest

    async def train_round(self, plan: RoundPlan) -> RoundOutput | PendingRound:
        references = {  # Opened now, for the reason in write_block.
            block: await asyncio.to_thread(self._blocks.open_revision, block, digest)
            for block, digest in (plan.reference_blocks or {}).items()
        }
        if self._schedule is not None:
            return await self._schedule.train_round(partial(self._train_scheduled_round, references), plan)
        interruption = threading.Event()
        try:
            return await self._call_trainer(self._train_round, references, plan, interruption)
        finally:
            interruption.set()

    async def _end_schedule(self) -> None:
        """Unload in a fixed time, so that the next request does not show what the trainer was doing."""
        if self._schedule is not None:
            self._queued_blocks.clear()
            self._interrupt_trainer()
            if not await self._schedule.unload_model(
                self._blocks.unload_model, self._garbage_collection_seconds
            ):
                logger.error("a call of the trainer does not return, so the next job uses other threads")
                self._trainer_thread.shutdown(wait=False, cancel_futures=True)
                self._check_thread.shutdown(wait=False, cancel_futures=True)
                self._create_threads()
            self._schedule = None

    def _create_threads(self) -> None:
        self._blocks = TrainerBlocks(self._trainer, self._store)
        self._trainer_thread = ThreadPoolExecutor(1, "fedlap-trainer")
        self._check_thread = ThreadPoolExecutor(1, "fedlap-check")

    def _interrupt_trainer(self) -> None:
        if hasattr(self._trainer, "interrupt_call"):
            self._trainer.interrupt_call()

    def _measure_schedule(self, block_digests: Sequence[str]) -> ScheduledCalls:
        blocks = self._job.layout.blocks
        block = max(range(len(blocks)), key=lambda index: blocks[index].parameter_count)
        revision = self._blocks.open_revision(block, block_digests[block])
        steps, probe_seconds = assume_step_times(self._job), 0.0
        if measure_steps := getattr(self._trainer, "measure_steps", None):
            measure_steps = partial(measure_step_times, measure_steps, len(blocks))
            steps, probe_seconds = measure_steps(), measure_seconds(measure_steps)
        else:
            logger.warning(
                "the trainer has no measure_steps, so a step is assumed to take %.2g s", steps.step_seconds
            )
        is_private = self._job.guarantee is not None
        schedule = Schedule(
            self._job.spec,
            steps,
            write_seconds=measure_seconds(partial(self._write_verified_block, block, revision)),
            check_seconds=measure_seconds(lambda: self._blocks.start_check().check_all_blocks()),
            encoding_seconds=measure_encoding_seconds(self._job),
            is_extensible=is_private and hasattr(self._trainer, "set_step_timeout"),
        )
        self._garbage_collection_seconds = timeit.timeit(gc.collect, timer=time.monotonic, number=1)
        return ScheduledCalls(
            self._trainer, self._trainer_thread, schedule, measure_steps, probe_seconds, is_private=is_private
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

    def _train_scheduled_round(
        self, references: Mapping[int, Revision], plan: RoundPlan, interruption: threading.Event
    ) -> RoundOutput:
        blocks = self._blocks
        try:
            result = self._train_round(references, plan, interruption)
        except BaseException:
            if self._blocks is blocks:  # Otherwise a resync would show the failure of an in-place trainer.
                blocks.reset_block(plan.block)
            raise
        if result.step_count == 0:
            self._count_examples()
        return result

    def _count_examples(self) -> int | None:
        if not hasattr(self._trainer, "count_examples"):
            return None
        self._example_count = int(self._trainer.count_examples())
        return self._example_count

    async def _call_trainer(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.wrap_future(self._trainer_thread.submit(function, *arguments))

    def _train_round(
        self, references: Mapping[int, Revision], plan: RoundPlan, interruption: threading.Event
    ) -> RoundOutput:
        (blocks := self._blocks).prepare_training(plan.block)
        if hasattr(self._trainer, "set_round_number"):
            self._trainer.set_round_number(plan.round)
        losses = None if plan.reference_blocks is None else blocks.evaluate_pair(references)
        if self._job.comparison:
            corrupt_blocks = self._check_thread.submit(blocks.start_check().check_all_blocks)
            return RoundOutput(plan, held_out_losses=losses, corrupt_blocks=corrupt_blocks)
        self._trainer.start_round(plan.block, plan.seed)
        step_count = 0
        while not interruption.is_set() and plan.should_continue(step_count) and self._trainer.train_step():
            step_count += 1
        if self._blocks is not blocks:  # This thread has hung, and another one has the trainer now.
            raise CallCancelledError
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
        return RoundOutput(
            plan,
            step_count=step_count,
            weight=max(min(int(result.example_count), self._job.max_update_weight), 0),
            work=self._compute_work_shares(result, step_count),
            train_loss=train_loss,
            held_out_losses=losses,
            is_finite=is_finite,
            delta=delta,
            corrupt_blocks=self._check_thread.submit(check.check_all_blocks),
        )

    def _compute_work_shares(self, result: RoundResult, step_count: int) -> WorkShares:
        """Under a guarantee a step is a number of tokens, however many calls train them."""
        round_tokens, step_share = count_round_tokens(self._job.spec), step_count / self._job.spec.local_steps
        token_share = step_share if result.token_count is None else int(result.token_count) / round_tokens
        target_share = token_share
        if result.target_count is not None:
            target_share = int(result.target_count) / (TARGET_SHARE * round_tokens)
        return WorkShares(token_share if self._job.guarantee else step_share, token_share, target_share)
