"""A thread for a trainer's calls. With ThreadPoolExecutor a hung call blocks the interpreter's exit."""

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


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
