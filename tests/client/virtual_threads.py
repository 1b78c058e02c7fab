"""Runs a test on a virtual clock, which also drives the work of every executor and WorkerThread."""

import asyncio
import contextlib
import functools
import threading
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from unittest import mock

from fedlap.client.compute import suspension_monitor
from fedlap.client.compute.worker_thread import WorkerThread
from tests.replication.simulation.virtual_loop import VirtualLoop


class VirtualWorker:
    """Runs calls in order, each on a real thread. The loop blocks until that thread sleeps or returns."""

    def __init__(self):
        self._lock = asyncio.Lock()

    async def run_call(self, future, function):
        async with self._lock:
            if not future.set_running_or_notify_cancel():
                return
            thread = CallThread(future, function)
            thread.start()
            while (seconds := thread.run_until_sleep()) is not None:
                await asyncio.sleep(seconds)


class CallThread(threading.Thread):
    def __init__(self, future, function):
        super().__init__(daemon=True)
        self._future, self._function, self._sleep_seconds = future, function, None
        self._resumption, self._suspension = threading.Semaphore(0), threading.Semaphore(0)

    def run(self):
        self._resumption.acquire()
        try:
            self._future.set_result(self._function())
        except BaseException as error:
            self._future.set_exception(error)
        self._sleep_seconds = None
        self._suspension.release()

    def run_until_sleep(self):
        """Return the duration of the call's next time.sleep, or None once the call has returned."""
        self._resumption.release()
        self._suspension.acquire()
        return self._sleep_seconds

    def suspend_call(self, seconds):
        self._sleep_seconds = seconds
        self._suspension.release()
        self._resumption.acquire()


def use_virtual_clock(test):
    """Decorate an async test. Computation takes no virtual time, so its calls must use time.sleep."""

    @functools.wraps(test)
    def run_test(**fixtures):
        loop, workers, tasks, real_sleep = VirtualLoop(), defaultdict(VirtualWorker), [], time.sleep

        def submit_call(executor, function, /, *arguments):
            future, function = Future(), functools.partial(function, *arguments)
            tasks.append(loop.create_task(workers[executor].run_call(future, function)))
            return future

        def suspend_thread(seconds):
            getattr(threading.current_thread(), "suspend_call", real_sleep)(seconds)

        async def run_all_calls():
            try:
                await test(**fixtures)
            finally:
                for task in tasks:
                    await task

        with (
            contextlib.closing(loop),
            mock.patch.object(ThreadPoolExecutor, "submit", submit_call),
            mock.patch.object(WorkerThread, "submit", submit_call),
            mock.patch("gc.collect"),  # Each load times it, which takes no virtual time.
            # The heartbeat reads the real clock, whose pauses must not count as virtual suspensions.
            mock.patch.object(suspension_monitor, "_MIN_PAUSE_NANOSECONDS", 2**62),
            mock.patch.multiple(time, monotonic=loop.time, sleep=suspend_thread),
        ):
            loop.run_until_complete(run_all_calls())

    return run_test
