"""Runs a blocking Trainer on a worker thread, behind the Learner interface."""

import asyncio
import gc
import itertools
import logging
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, Self, TypeVar

from fedlap.client.compute.blocks import UNREPAIRABLE_ERRORS, TrainerBlocks
from fedlap.client.compute.measurement import (
    FirstMeasurements,
    assume_step_times,
    measure_encoding_seconds,
    measure_seconds,
    measure_step_times,
)
from fedlap.client.compute.round_calls import run_round
from fedlap.client.compute.round_output import RoundOutput
from fedlap.client.compute.schedule import Schedule, has_schedule
from fedlap.client.compute.scheduled_calls import ScheduledCalls
from fedlap.client.compute.suspension_monitor import SuspensionMonitor
from fedlap.client.compute.trainer_handle import TrainerHandle
from fedlap.client.compute.worker_thread import WorkerThread
from fedlap.client.interfaces import PendingRound, RoundPlan
from fedlap.client.revision import Revision
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import Trainer
from fedlap.protocol.job import JobDescriptor

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_ABANDONED_CALL_POLL_SECONDS = 0.5


def _interrupt_trainer(trainer: TrainerHandle) -> None:
    """An error is only logged, because it may depend on the running call."""
    try:
        trainer.interrupt_call()
    except BaseException as error:
        logger.error("the trainer's interrupt_call raised %s", type(error).__name__, exc_info=error)


class TrainerLearner:
    """Implements Learner. Leaving the context calls close_threads.

    Under a guarantee or round_seconds, its methods return at the times of a Schedule. A call on the trainer's
    thread can then outlive its job, so it reaches the trainer only through the TrainerBlocks of that job.
    """

    def __init__(self, trainer: Trainer, store: DiskStore) -> None:
        self._trainer, self._store = trainer, store
        self._blocks = TrainerBlocks(trainer, store)
        self._create_threads()
        self._job: JobDescriptor
        self._schedule: ScheduledCalls | None = None
        self._first_measurements = FirstMeasurements()
        self._suspensions = SuspensionMonitor()
        """It runs only while a job with a schedule is loaded."""
        self._has_ended_schedule = False
        """Since the last load."""
        self._example_count, self._garbage_collection_seconds = 0, 0.0
        self._write_numbers = itertools.count()
        self._last_write_numbers: dict[int, int] = {}
        """By block."""
        self._queued_revisions: dict[int, Revision] = {}
        """By the number of a scheduled write that has not started, and is the last one of its block."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close_threads()

    def close_threads(self) -> None:
        """Wait for the trainer's running call, under a schedule at most for the time of an unload.

        It may be called repeatedly.
        """
        self._suspensions.stop_thread(should_join=True)
        if (trainer := self._blocks.trainer).is_closed:
            return
        deadline = None
        if self._schedule is not None:
            deadline = self._schedule.compute_unload_end_time(self._garbage_collection_seconds)
        interrupt_thread = WorkerThread("fedlap-interrupt")
        if hasattr(trainer, "interrupt_call"):
            interrupt_thread.submit(_interrupt_trainer, trainer)
        for thread in (interrupt_thread, self._trainer_thread, self._check_thread):
            if not thread.stop_thread(None if deadline is None else deadline - time.monotonic()):
                logger.error("a call of the trainer does not return, so the client stops without it")
        trainer.close_handle()

    async def load_model(self, job: JobDescriptor, block_digests: Sequence[str]) -> int:
        await self._end_schedule()
        # Beside an abandoned call no round has a result, so the leader must not count on this client.
        # A private job has to hide the wait, because a chat may be its cause.
        while job.guarantee is None and self._blocks.trainer.has_abandoned_call:
            await asyncio.sleep(_ABANDONED_CALL_POLL_SECONDS)
        self._job, self._has_ended_schedule = job, False
        if has_schedule(job):
            self._suspensions = SuspensionMonitor()
            self._suspensions.start_thread()
        self._example_count = await self._call_trainer(self._blocks.load_model, job, block_digests)
        if has_schedule(job):
            self._schedule = await self._call_trainer(self._measure_schedule, block_digests)
        return self._example_count

    async def count_examples(self) -> int | None:
        if self._schedule is not None and self._example_count:
            return self._example_count  # The thread may be busy. It updates the count after an empty round.
        trainer = self._blocks.trainer
        if not hasattr(trainer, "count_examples"):
            return None
        if self._schedule is None or self._job.guarantee is None:
            await self._call_trainer(self._count_examples, trainer)
        else:
            await self._schedule.refresh_count(partial(self._count_examples, trainer))
        return self._example_count

    async def unload_model(self) -> None:
        # Only a schedule hides the time and the errors of a call that follows a private round.
        if self._schedule is not None:
            await self._end_schedule()
        elif not (self._has_ended_schedule or self._blocks.trainer.has_abandoned_call):
            await self._call_trainer(self._blocks.unload_model)

    async def write_block(self, block: int, digest: str) -> str:
        # The revision outlives the blob, which the store may delete before the thread is free.
        revision = await asyncio.to_thread(self._blocks.open_revision, block, digest)
        if self._schedule is None:
            await self._call_trainer(self._blocks.write_revision, block, revision)
            return digest
        if (previous_number := self._last_write_numbers.get(block, -1)) in self._queued_revisions:
            self._schedule.cancel_queued_rounds()  # A round between the two writes would lack its base.
            self._queued_revisions.pop(previous_number, None)
        number = self._last_write_numbers[block] = next(self._write_numbers)
        self._queued_revisions[number] = revision
        await self._schedule.write_block(partial(self._write_queued_block, self._blocks, block, number))
        return digest

    async def train_round(self, plan: RoundPlan) -> RoundOutput | PendingRound:
        references = {  # Opened now, for the reason in write_block.
            block: await asyncio.to_thread(self._blocks.open_revision, block, digest)
            for block, digest in (plan.reference_blocks or {}).items()
        }
        arguments = (self._blocks, self._check_thread, references)
        if self._schedule is not None:
            return await self._schedule.train_round(partial(self._train_scheduled_round, *arguments), plan)
        cancel_event = threading.Event()
        try:
            return await self._call_trainer(run_round, *arguments, plan, cancel_event)
        except asyncio.CancelledError:
            cancel_event.set()
            raise

    async def _end_schedule(self) -> None:
        """Unload in a fixed time, so that the next request does not show what the trainer was doing."""
        self._suspensions.stop_thread(should_join=False)
        if self._schedule is None:
            return
        self._queued_revisions.clear()
        trainer = self._blocks.trainer
        interrupt = partial(_interrupt_trainer, trainer) if hasattr(trainer, "interrupt_call") else None
        is_unloaded = await self._schedule.unload_model(
            interrupt, self._blocks.unload_model, self._garbage_collection_seconds
        )
        trainer.close_handle()
        self._blocks = TrainerBlocks(self._trainer, self._store)
        self._schedule, self._has_ended_schedule = None, True
        if not is_unloaded:
            logger.error("a call of the trainer does not return, and no round has a result until it does")
            self._trainer_thread.stop_thread()
            self._check_thread.stop_thread()
            self._create_threads()

    def _create_threads(self) -> None:
        self._trainer_thread = WorkerThread("fedlap-trainer")
        self._check_thread = WorkerThread("fedlap-check")

    def _measure_schedule(self, block_digests: Sequence[str]) -> ScheduledCalls:
        blocks, trainer = self._job.layout.blocks, self._blocks.trainer
        block = max(range(len(blocks)), key=lambda index: blocks[index].parameter_count)
        revision = self._blocks.open_revision(block, block_digests[block])
        steps, probe_seconds = assume_step_times(self._job), 0.0
        if measure_steps := getattr(trainer, "measure_steps", None):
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
            write_seconds=measure_seconds(partial(self._blocks.write_revision, block, revision)),
            check_seconds=measure_seconds(self._check_blocks),
            encoding_seconds=measure_encoding_seconds(self._job),
            is_extensible=is_private and hasattr(trainer, "set_step_timeout"),
        )
        self._garbage_collection_seconds = measure_seconds(gc.collect)
        if is_private:
            schedule, probe_seconds, self._garbage_collection_seconds = self._first_measurements.select_times(
                self._job, schedule, probe_seconds, self._garbage_collection_seconds
            )
        return ScheduledCalls(
            *(trainer, self._trainer_thread, schedule, measure_steps, probe_seconds, self._suspensions),
            is_private=is_private,
        )

    def _check_blocks(self) -> None:
        with self._blocks.ignore_errors_while_shared():
            self._blocks.start_check().check_all_blocks()

    def _write_queued_block(self, blocks: TrainerBlocks, block: int, number: int) -> None:
        if (revision := self._queued_revisions.pop(number, None)) is None:
            return
        try:
            blocks.write_revision(block, revision)
        except UNREPAIRABLE_ERRORS:
            raise
        except BaseException as error:  # It may be the effect of an earlier step, and so of a chat.
            logger.error("the write of block %d raised %s", block, type(error).__name__, exc_info=error)
            blocks.record_failed_call()
            blocks.repair_tensors()

    def _train_scheduled_round(
        self,
        blocks: TrainerBlocks,
        check_thread: WorkerThread,
        references: Mapping[int, Revision],
        plan: RoundPlan,
        cancel_event: threading.Event,
    ) -> RoundOutput:
        output = run_round(blocks, check_thread, references, plan, cancel_event)
        if (output.step_count == 0 or self._example_count == 0) and not blocks.is_shared:
            self._count_examples(blocks.trainer)
        return output

    def _count_examples(self, trainer: TrainerHandle) -> None:
        if hasattr(trainer, "count_examples"):
            self._example_count = int(trainer.count_examples())

    async def _call_trainer(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.wrap_future(self._trainer_thread.submit(function, *arguments))
