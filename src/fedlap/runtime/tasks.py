"""Structured concurrency for loops that end together.

asyncio.TaskGroup is avoided: before Python 3.13 it raises a child's error instead of a simultaneous
cancellation, and a caller that handles the error then runs for ever.
"""

import asyncio
from collections.abc import Callable, Collection, Coroutine
from typing import Any, TypeVar

from fedlap.runtime.signals import ChangeSignal

ResultT = TypeVar("ResultT")


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the result, or raise the error, of the first coroutine to end. The others are cancelled.

    All of them have ended on return, also when the caller is cancelled.
    """
    return (await _run_tasks(coroutines, asyncio.FIRST_COMPLETED))[0].result()


async def run_all(*coroutines: Coroutine[Any, Any, Any]) -> list[Any]:
    """Return the results in order, like asyncio.gather, but cancel the others when one raises."""
    tasks = await _run_tasks(coroutines, asyncio.FIRST_EXCEPTION) if coroutines else []
    return [task.result() for task in tasks]


async def _run_tasks(
    coroutines: tuple[Coroutine[Any, Any, ResultT], ...], return_when: str
) -> list[asyncio.Task[ResultT]]:
    """Return, in order, the tasks that had ended when the others were cancelled."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished_tasks, _ = await asyncio.wait(tasks, return_when=return_when)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return [task for task in tasks if task in finished_tasks]


async def run_task_per_key(
    list_keys: Callable[[], Collection[str]],
    run_task: Callable[[str], Coroutine[Any, Any, None]],
    changed: ChangeSignal,
) -> None:
    """Keep one task per key, at each change. Raise the first error of any. All have ended on return."""
    tasks: dict[str, asyncio.Task[None]] = {}
    try:
        while True:
            keys = list_keys()
            for key, task in list(tasks.items()):
                if task.done() and not tasks.pop(key).cancelled():
                    task.result()
                elif key not in keys and not task.cancelling():
                    task.cancel()
            for key in keys:
                if key not in tasks:
                    tasks[key] = asyncio.create_task(run_task(key))
                    tasks[key].add_done_callback(lambda _: changed.notify())
            await changed.wait_for_change()
    finally:
        for task in tasks.values():
            task.cancel()
        await asyncio.gather(*tasks.values(), return_exceptions=True)


async def run_with_stop_hook(
    coroutine: Coroutine[Any, Any, ResultT], prepare_stop: Callable[[], Coroutine[Any, Any, Any]]
) -> ResultT:
    """Return the result of `coroutine`. A cancellation reaches it only after `prepare_stop` has ended."""
    task = asyncio.create_task(coroutine)
    try:
        return await asyncio.shield(task)
    finally:
        tasks = [task] if task.done() else [task, asyncio.create_task(prepare_stop())]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for unfinished_task in tasks:
                unfinished_task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
