"""Simulated hosts: a link, a disk that can hang, and processes whose worker threads run on the event loop."""

import asyncio
import concurrent.futures
import math
from collections import defaultdict, deque

from tests.replication.simulation.virtual_loop import Process, current_process

POLL_SECONDS = 0.1


def get_current_process():
    return current_process.get()


def get_current_host():
    return get_current_process().host


class Link:
    def __init__(self):
        self.bytes_per_second = math.inf
        self._idle_time = 0.0

    def set_rate(self, bytes_per_second):
        """The bytes that are already queued do not delay those at the new rate."""
        self.bytes_per_second, self._idle_time = bytes_per_second, 0.0

    def reserve(self, size_bytes):
        """Return the seconds until `size_bytes` have passed, behind the bytes that are already queued."""
        now = asyncio.get_running_loop().time()
        self._idle_time = max(self._idle_time, now) + size_bytes / self.bytes_per_second
        return self._idle_time - now


class Host:
    def __init__(self, name, run_program, generator, report_error):
        self.name = name
        self.uplink, self.downlink = Link(), Link()
        self.is_fsync_hung = self.is_disk_full = False
        self.fsync_count = 0
        self.fsync_seconds = 0.0
        self.process = None
        self.generator = generator
        self._run_program = run_program
        self._report_error = report_error

    def __repr__(self):
        return self.name

    @property
    def is_running(self):
        return self.process is not None and self.process.is_alive

    def start_process(self):
        def check_exit(task):
            if process.is_alive and not task.cancelled() and task.exception() is not None:
                self._report_error(f"{self.name} exited", task.exception())

        self.process = process = HostProcess(self)
        process.main_task = process.start_task(self._run_program())
        process.main_task.add_done_callback(check_exit)

    async def kill_process(self):
        """Return once the process has released its file locks."""
        process = self.process
        for connection in list(process.connections):
            connection.abort()
        process.kill()
        while not process.main_task.done():
            await asyncio.wait([process.main_task], timeout=POLL_SECONDS)
            process.kill()


class HostProcess(Process):
    def __init__(self, host):
        super().__init__(asyncio.get_running_loop())
        self.host = host
        self.connections = {}
        self.main_task = None
        self._serial_queues = defaultdict(deque)

    def submit_work(self, executor, function):
        """Replace a worker thread: run `function` after a random delay, and report its end after another."""
        queue = self._serial_queues[executor] if getattr(executor, "_max_workers", 1) == 1 else deque()
        queue.append(work := _Work(function, self, queue))
        if len(queue) == 1:
            work.schedule()
        return work


class _Work(concurrent.futures.Future):
    def __init__(self, function, process, queue):
        super().__init__()
        self._function = function
        self._process = process
        self._queue = queue
        self._has_run = self._has_synced = False
        self._sync_seconds = 0.0
        self._outcome = None

    def result(self, timeout=None):
        """A caller that would block on another thread runs its work instead."""
        if not self.done():
            self._run_function()
            self._publish_outcome()
        return super().result(0)

    def exception(self, timeout=None):
        if not self.done():
            self._run_function()
            self._publish_outcome()
        return super().exception(0)

    def schedule(self):
        self._process.call_later(self._process.host.generator.uniform(1e-5, 1e-3), self._start)

    def _start(self):
        if not self._process.is_alive:
            self.cancel()
        self._run_function()
        max_seconds = 5e-3 if self._has_synced else 1e-3
        seconds = self._sync_seconds + self._process.host.generator.uniform(1e-5, max_seconds)
        self._process.call_later(seconds, self._finish)

    def _run_function(self):
        if self._has_run:
            return
        self._has_run = True
        if self.set_running_or_notify_cancel():
            fsync_count = self._process.host.fsync_count
            try:
                self._outcome = self.set_result, self._function()
            except Exception as error:
                self._outcome = self.set_exception, error
            self._has_synced = self._process.host.fsync_count > fsync_count
            self._sync_seconds = (
                self._process.host.fsync_count - fsync_count
            ) * self._process.host.fsync_seconds

    def _finish(self):
        if self._has_synced and self._process.host.is_fsync_hung and self._process.is_alive:
            self._process.call_later(POLL_SECONDS, self._finish)
            return
        self._publish_outcome()
        self._queue.popleft()
        if self._queue:
            self._queue[0].schedule()

    def _publish_outcome(self):
        if self._outcome is not None and not self.done():
            publish, value = self._outcome
            publish(value)
