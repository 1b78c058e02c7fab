"""Starts and supervises the workers of one term, and feeds them from one queue."""

import contextlib
import logging
import math
from collections.abc import Callable, Coroutine, Set
from typing import Any

from fedlap.cgroups import read_memory_limit
from fedlap.key_holder.workers.queue import Lane, TaskQueue
from fedlap.key_holder.workers.transports import Worker, start_process, start_thread
from fedlap.protocol.key_holder_messages import RoundReference
from fedlap.runtime.retry import Backoff
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_all, run_task_per_key, run_until_first_exit

# Longer batches would delay a more urgent task, and shorter ones would cost the event loop more.
_BATCH_COST = 0.03
# A worker has its next batch while the event loop reads its reply.
_BATCHES_PER_WORKER = 2
# A process takes about this long to start, so it must save as much in every round.
_ROUND_COST_PER_PROCESS = 1.0
# The event loop records no more verdicts than this many deliver.
_MAX_PROCESS_COUNT = 16
_PROCESS_SIZE_BYTES = 160 * 2**20
_PROCESSES_MEMORY_SHARE = 1 / 3
_MAX_RESTART_DELAY_SECONDS = 10.0

logger = logging.getLogger(__name__)

RunBatch = Callable[[Worker, Lane, list[Any], float], Coroutine[Any, Any, None]]


class WorkerPool:
    """One thread serves small jobs, and large ones while no process is ready."""

    def __init__(self, cpu_count: int, run_batch: RunBatch, handle_loss: Callable[[], None]) -> None:
        """`handle_loss` follows the failure of a worker. It must queue that worker's tasks again."""
        self.queue = TaskQueue()
        self.changed = ChangeSignal()
        """Notify it after adding tasks. It is notified after every batch."""
        self.memory_limit_bytes = read_memory_limit()
        self.process_count = 0
        """The target. `processes` has those that are ready."""
        self.processes: list[Worker] = []
        self.process_cpu_seconds = 0.0
        self._threads: list[Worker] = []
        affordable_count = int(_PROCESSES_MEMORY_SHARE * self.memory_limit_bytes / _PROCESS_SIZE_BYTES)
        self._max_process_count = min(cpu_count, affordable_count, _MAX_PROCESS_COUNT)
        self._run_batch = run_batch
        self._handle_loss = handle_loss
        self._resized = ChangeSignal()
        self._timeout_factor = 1.0

    @property
    def active_workers(self) -> list[Worker]:
        """Those that get new tasks."""
        return self.processes or self._threads

    @property
    def backlog_seconds(self) -> float:
        pending_cost = sum(worker.pending_cost for worker in (*self._threads, *self.processes))
        return (self.queue.total_cost + pending_cost) / max(self.process_count, 1)

    def estimate_wait_seconds(self, lane: Lane) -> float:
        return self.queue.compute_cost_ahead(lane) / max(self.process_count, 1)

    def resize_for_cost(self, round_cost: float) -> None:
        """`round_cost` is that of one round of every job. Processes stay until it is 0."""
        count = min(math.ceil(round_cost / _ROUND_COST_PER_PROCESS), self._max_process_count)
        # One process is no faster than the thread.
        self.process_count = max(count if count > 1 else 0, self.process_count) if round_cost else 0
        self._resized.notify()

    def retain_rounds(self, references: Set[RoundReference]) -> None:
        for worker in (*self._threads, *self.processes):
            worker.retain_rounds(references)

    async def run(self) -> None:
        def start_next_process() -> contextlib.AbstractAsyncContextManager[Worker]:
            return start_process(self._record_cpu_seconds, self._timeout_factor)

        await run_all(
            self._supervise_worker(start_thread, self._threads),
            run_task_per_key(
                lambda: list(map(str, range(self.process_count))),
                lambda _: self._supervise_worker(start_next_process, self.processes),
                self._resized,
            ),
        )

    def _record_cpu_seconds(self, seconds: float) -> None:
        self.process_cpu_seconds += seconds

    async def _supervise_worker(
        self,
        start_worker: Callable[[], contextlib.AbstractAsyncContextManager[Worker]],
        workers: list[Worker],
    ) -> None:
        backoff = Backoff(max_seconds=_MAX_RESTART_DELAY_SECONDS)
        while True:
            try:
                async with start_worker() as worker:
                    await self._run_worker(worker, workers)
            except TimeoutError:
                logger.error("a worker did not answer in time, and is replaced")
                self._timeout_factor *= 2  # The machine may be that slow.
            except (EOFError, OSError) as error:
                logger.error("a worker has exited or cannot start, and is replaced: %r", error)
            except Exception:
                logger.exception("a worker has failed, and is replaced")
            await backoff.sleep()

    async def _run_worker(self, worker: Worker, workers: list[Worker]) -> None:
        workers.append(worker)
        self.changed.notify()
        try:
            feeders = (self._feed_worker(worker) for _ in range(_BATCHES_PER_WORKER))
            await run_until_first_exit(worker.run(), *feeders)
        finally:
            workers.remove(worker)
            worker.fail_calls()
            self._handle_loss()
            self.changed.notify()

    async def _feed_worker(self, worker: Worker) -> None:
        while True:
            await self.changed.wait_until(lambda: self.queue and worker in self.active_workers)
            await self._run_batch(worker, *self.queue.take_tasks(_BATCH_COST))
            self.changed.notify()
