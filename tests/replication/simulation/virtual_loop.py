"""An event loop with a virtual clock, whose tasks belong to processes that can be paused and killed."""

import asyncio
import contextvars
import heapq
import itertools

current_process = contextvars.ContextVar("current_process", default=None)


class Process:
    def __init__(self, loop):
        self.is_alive = True
        self.is_paused = False
        self.deferred_handles = []
        self.tasks = {}
        self._loop = loop
        self._context = contextvars.Context()
        self._context.run(current_process.set, self)

    def start_task(self, coroutine):
        return self._context.copy().run(self._loop.create_task, coroutine)

    def call_later(self, seconds, callback, *arguments):
        if seconds == 0:
            return self._loop.call_soon(callback, *arguments, context=self._context.copy())
        return self._loop.call_later(seconds, callback, *arguments, context=self._context.copy())

    def resume(self):
        self.is_paused = False
        self._loop.schedule_handles(self.deferred_handles)
        self.deferred_handles = []

    def kill(self):
        """Clean-up code still runs, but the simulated disk and network refuse a dead process."""
        self.is_alive = False
        self.resume()
        for task in list(self.tasks):
            task.cancel()


class _NumberedTask(asyncio.Task):
    """Sets of tasks, such as a TaskGroup's, would otherwise be ordered by memory address."""

    def __init__(self, coroutine, number, **options):
        self._number = number
        super().__init__(coroutine, **options)

    def __hash__(self):
        return self._number


class VirtualLoop(asyncio.BaseEventLoop):
    """Runs one callback at a time, and advances the clock only when none is ready."""

    def __init__(self):
        super().__init__()
        self._time = 0.0
        self._task_numbers = itertools.count()

    def time(self):
        return self._time

    def advance_clock(self, seconds):
        """No callback runs meanwhile, as in a suspended process."""
        self._time += seconds

    def create_task(self, coroutine, **options):
        task = _NumberedTask(coroutine, next(self._task_numbers), loop=self, **options)
        if (process := current_process.get()) is not None:
            process.tasks[task] = None
            task.add_done_callback(process.tasks.pop)
        return task

    def schedule_handles(self, handles):
        self._ready.extend(handles)

    def _write_to_self(self):
        """No other thread exists, so none has to wake the loop."""

    def _run_once(self):
        handle = self._ready.popleft() if self._ready else self._pop_timer()
        if handle.cancelled():
            return
        process = handle._context.get(current_process)
        if process is not None and process.is_paused:
            process.deferred_handles.append(handle)
        else:
            handle._run()

    def _pop_timer(self):
        timer = heapq.heappop(self._scheduled)
        timer._scheduled = False
        if not timer.cancelled():
            self._time = max(self._time, timer.when())
        return timer
