"""Cancelling a node's task does not stop its threads, as the end of its process would."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

# A finished call reaches its task, which may submit another, within this many iterations of the event loop.
_WAKE_UP_ITERATIONS = 10


@contextlib.asynccontextmanager
async def join_thread_calls():
    """On exit, wait until no call that was submitted inside the context still runs."""
    futures, submit = [], ThreadPoolExecutor.submit

    def record_call(executor, *arguments, **options):
        futures.append(future := submit(executor, *arguments, **options))
        return future

    with mock.patch.object(ThreadPoolExecutor, "submit", record_call):
        yield
        while futures:
            while not futures[-1].done():
                await asyncio.sleep(0.001)
            futures[:] = [future for future in futures if not future.done()]
            for _ in range(_WAKE_UP_ITERATIONS):
                await asyncio.sleep(0)
