"""A thread for a trainer's calls. With ThreadPoolExecutor a hung call blocks the interpreter's exit."""

import atexit
import ctypes
import math
import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")

_EXIT_TIMEOUT_SECONDS = 30.0
_POLL_SECONDS = 0.01

_running_threads: set["WorkerThread"] = set()
_exit_event = threading.Event()


@atexit.register
def _end_abandoned_calls() -> None:
    """Raise SystemExit in each call that still runs, and wait until its native function has returned.

    During its finalisation the interpreter ends a daemon thread that returns from native code with
    pthread_exit, which aborts the process if the stack has C++ frames, as in PyTorch.
    """
    deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
    _exit_event.set()
    threads = _running_threads.copy()
    for thread in threads:
        thread.raise_exit()
    for thread in threads:
        thread.stop_thread(deadline - time.monotonic())


def raise_if_exiting() -> None:
    """Repeat the exit handler's SystemExit, which a ctypes callback or a __del__ method discards."""
    if _exit_event.is_set():
        raise SystemExit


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
        self._is_blocked = False

    def submit(self, function: Callable[..., ResultT], /, *arguments: Any) -> Future[ResultT]:
        future: Future[ResultT] = Future()
        self._calls.put(partial(_run_call, future, partial(function, *arguments)))
        if self._thread.ident is None:
            self._thread.start()
        return future

    def raise_exit(self) -> None:
        thread_id = ctypes.c_ulong(self._thread.ident or 0)
        ctypes.pythonapi.PyThreadState_SetAsyncExc(thread_id, ctypes.py_object(SystemExit))

    def stop_thread(self, timeout_seconds: float | None = 0.0) -> bool:
        """End the thread after the submitted calls. Return whether they have ended within the timeout."""
        self._calls.put(None)
        deadline = time.monotonic() + (math.inf if timeout_seconds is None else timeout_seconds)
        while (is_busy := self._thread.is_alive() and not self._is_blocked) and time.monotonic() < deadline:
            self._thread.join(_POLL_SECONDS)
        return not is_busy

    def _run_calls(self) -> None:
        try:
            _running_threads.add(self)
            while (call := self._calls.get()) is not None and not _exit_event.is_set():
                call()
                del call  # It references the result, which can be as large as a block.
        finally:
            _running_threads.discard(self)
            if _exit_event.is_set():
                # A thread's end runs native destructors after join has returned. PyTorch's take the
                # interpreter lock, and so would abort the process too.
                self._is_blocked = True
                threading.Event().wait()


def submit_to_new_thread(name: str, function: Callable[[], ResultT]) -> Future[ResultT]:
    future = (thread := WorkerThread(name)).submit(function)
    thread.stop_thread()
    return future
