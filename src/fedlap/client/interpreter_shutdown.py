"""Keeps executors usable for a client that outlives the main thread.

When the main thread ends, Python shuts down every ThreadPoolExecutor before it joins the non-daemon threads.
See journal/bugs/r6-new-client-dies-with-main-thread.md.
"""

import concurrent.futures.thread  # noqa: F401  Hooks run in reverse order, so its hook must be the earlier one.
import contextlib
import os
import threading
from collections.abc import AsyncIterator


@contextlib.asynccontextmanager
async def delay_interpreter_shutdown() -> AsyncIterator[None]:
    """On a non-daemon thread other than the main thread, delay that shutdown until the context exits."""
    thread, process_id, exit_event = threading.current_thread(), os.getpid(), threading.Event()

    def wait_for_exit() -> None:
        if os.getpid() == process_id:  # A forked child inherits the hook, but not the client.
            exit_event.wait()

    if not thread.daemon and thread is not threading.main_thread():
        try:
            threading._register_atexit(wait_for_exit)  # type: ignore[attr-defined]
        except RuntimeError as error:
            raise RuntimeError(
                "the client cannot start after the main thread has ended, because Python has shut down its "
                "executors; call join() on the client's thread in the main thread"
            ) from error
    try:
        yield
    finally:
        exit_event.set()
