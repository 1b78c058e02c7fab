"""The atexit handler that stops a client's event loop."""

import asyncio
import os
from unittest.mock import Mock

from fedlap.client import runner
from tests.client.virtual_threads import use_virtual_clock


@use_virtual_clock
async def test_exit_handler_does_not_wake_the_event_loop_in_a_forked_child(monkeypatch):
    """A wakeup writes to a file descriptor, which the child may have closed or reused."""
    monkeypatch.setattr(runner, "atexit", atexit := Mock())
    task = asyncio.create_task(runner._wait_for_interpreter_exit(exit_event := asyncio.Event()))
    await asyncio.sleep(0)
    (exit_handler,) = atexit.register.call_args.args

    with monkeypatch.context() as patch:
        patch.setattr(os, "getpid", Mock(return_value=os.getpid() + 1))
        patch.setattr(asyncio.get_running_loop(), "call_soon_threadsafe", call_soon_threadsafe := Mock())
        exit_handler()
    call_soon_threadsafe.assert_not_called()

    exit_handler()
    await asyncio.wait_for(task, 1.0)
    assert exit_event.is_set()
