"""A thread for a trainer's calls. With ThreadPoolExecutor a hung call blocks the interpreter's exit."""

import atexit
import ctypes
import queue
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")

_EXIT_TIMEOUT_SECONDS = 30.0

_stopped_threads: weakref.WeakSet[threading.Thread] = weakref.WeakSet()


@atexit.register
def _end_abandoned_calls() -> None:
    """Raise SystemExit in each call that still runs, and wait until its native function has returned.

    During its finalisation the interpreter ends a daemon thread that returns from native code with
    pthread_exit, which aborts the process if the stack has C++ frames, as in PyTorch.
    """
    deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
    threads = [thread for thread in _stopped_threads if thread.is_alive()]
    for thread in threads:
        ctypes.pythonapi.PyThreadState_SetAsyncExc(
            ctypes.c_ulong(thread.ident or 0), ctypes.py_object(SystemExit)
        )
    for thread in threads:
        thread.join(deadline - time.monotonic())


def _run_call(future: Future[ResultT], function: Callable[[], ResultT]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)


class WorkerThread:
    """Runs calls in order on one daemon thread, which starts with the first call."""

    def __init__(self, name: str) -> None:
        self._calls: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run_calls, name=name, daemon=True)

    def submit(self, function: Callable[..., ResultT], /, *arguments: Any) -> Future[ResultT]:
        future: Future[ResultT] = Future()
        self._calls.put(partial(_run_call, future, partial(function, *arguments)))
        if self._thread.ident is None:
            self._thread.start()
        return future

    def stop_thread(self, timeout_seconds: float | None = 0.0) -> bool:
        """End the thread after the submitted calls. Return whether it has ended within `timeout_seconds`."""
        self._calls.put(None)
        _stopped_threads.add(self._thread)
        if self._thread.ident is not None:
            self._thread.join(timeout_seconds)
        return not self._thread.is_alive()

    def _run_calls(self) -> None:
        while (call := self._calls.get()) is not None:
            call()
            del call  # It references the result, which can be as large as a block.


def submit_to_new_thread(name: str, function: Callable[[], ResultT]) -> Future[ResultT]:
    future = (thread := WorkerThread(name)).submit(function)
    thread.stop_thread()
    return future
