"""Runs a step of a transfer whenever its socket is ready: in threads, or on the event loop."""

import asyncio
import contextlib
import dataclasses
import functools
import os
import select
import threading
import time
from collections.abc import Callable
from typing import ClassVar

from fedlap.transport.tls.loop_share import LoopShare

Step = Callable[[memoryview], bool]
"""Moves the bytes that are ready, using the thread's buffer. Returns True when the transfer is complete."""

BUFFER_SIZE_BYTES = 2**20
_STEPS_PER_BATCH = 16
_INLINE_TIME_FACTOR = 0.1
_BACKLOG_STEP_COUNT = 8


@dataclasses.dataclass(frozen=True)
class _RegisteredStep:
    step: Step
    result: asyncio.Future[BaseException | None]


class TransferWorkers:
    """Memory is one buffer per thread. The kernel's socket buffers hold everything per connection.

    Concurrent threads pass the interpreter lock at every system call, so all but the first run only
    while it has a backlog. With a `thread_count` of 0, the event loop runs the steps.
    """

    busy_seconds: ClassVar[dict[int, float]] = {select.EPOLLIN: 0.0, select.EPOLLOUT: 0.0}
    """The mean wall time that a thread of this process has spent in steps, by direction."""

    def __init__(self, thread_count: int, event_mask: int) -> None:
        self._loop = asyncio.get_running_loop()
        # One-shot events give each socket to one thread at a time.
        self._event_mask = event_mask | select.EPOLLONESHOT
        self._transfers: dict[int, _RegisteredStep] = {}
        self._epoll = select.epoll()
        self._stop_descriptor = os.eventfd(0)
        self._epoll.register(self._stop_descriptor, select.EPOLLIN)
        self._direction = event_mask
        self._backlog = threading.Condition()
        self._is_closed = False
        targets = [self._run_first_thread, *[self._run_spare_thread] * thread_count][:thread_count]
        self._threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in self._threads:
            thread.start()
        if not self._threads:
            buffer = memoryview(bytearray(BUFFER_SIZE_BYTES))
            run_batch = functools.partial(self._run_ready_steps, buffer)
            self._loop.add_reader(self._epoll.fileno(), LoopShare(_INLINE_TIME_FACTOR).run_batches, run_batch)

    @property
    def transfer_count(self) -> int:
        return len(self._transfers)

    def start_transfer(
        self, descriptor: int, step: Step, is_ready: bool
    ) -> asyncio.Future[BaseException | None]:
        """Return a future of the exception that ended `step`, if any. `descriptor` stays open until then.

        With `is_ready`, the first step runs without waiting for input.
        """
        transfer = self._transfers[descriptor] = _RegisteredStep(step, self._loop.create_future())
        self._epoll.register(descriptor, self._event_mask | is_ready * select.EPOLLOUT)
        return transfer.result

    def close(self) -> None:
        """Stop the threads. Every transfer must have ended."""
        self._loop.remove_reader(self._epoll.fileno())
        with self._backlog:
            self._is_closed = True
            self._backlog.notify_all()
        os.eventfd_write(self._stop_descriptor, 1)
        for thread in self._threads:
            thread.join()
        os.close(self._stop_descriptor)
        self._epoll.close()

    def _run_first_thread(self) -> None:
        buffer = memoryview(bytearray(BUFFER_SIZE_BYTES))
        while not self._is_closed:
            events = self._epoll.poll(maxevents=_BACKLOG_STEP_COUNT)
            if len(events) == _BACKLOG_STEP_COUNT:
                with self._backlog:
                    self._backlog.notify_all()
            self._run_timed_steps(events, buffer)

    def _run_spare_thread(self) -> None:
        buffer = memoryview(bytearray(BUFFER_SIZE_BYTES))
        while not self._is_closed:
            if events := self._epoll.poll(0, 1):
                self._run_timed_steps(events, buffer)
                continue
            with self._backlog:
                if not self._is_closed:
                    self._backlog.wait()

    def _run_timed_steps(self, events: list[tuple[int, int]], buffer: memoryview) -> None:
        started_at = time.monotonic()
        for descriptor, _ in events:
            if descriptor != self._stop_descriptor:
                self._run_step(descriptor, buffer)
        mean_seconds = (time.monotonic() - started_at) / len(self._threads)
        self.busy_seconds[self._direction] += mean_seconds

    def _run_ready_steps(self, buffer: memoryview) -> bool:
        for descriptor, _ in (events := self._epoll.poll(0, _STEPS_PER_BATCH)):
            self._run_step(descriptor, buffer)
        return len(events) == _STEPS_PER_BATCH

    def _run_step(self, descriptor: int, buffer: memoryview) -> None:
        failure = None
        try:
            if not self._transfers[descriptor].step(buffer):
                self._epoll.modify(descriptor, self._event_mask)
                return
        except Exception as error:
            failure = error
        self._epoll.unregister(descriptor)
        result = self._transfers.pop(descriptor).result
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(result.set_result, failure)
