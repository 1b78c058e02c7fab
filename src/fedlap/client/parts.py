"""Moves the byte ranges of one body in parts, over as many connections as the link needs."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any

from fedlap.client.state.links import PART_BYTES, ConnectionTuner

_MIN_PART_BYTES = PART_BYTES // 4
_MAX_WINDOW_BYTES = 32 * PART_BYTES
"""Limit on how far a part starts past the oldest running one. The receiver buffers what lies between."""


async def transfer_parts(
    ranges: Iterable[tuple[int, int]],
    transfer_part: Callable[[int, int], Coroutine[Any, Any, bool]],
    tuner: ConnectionTuner,
    min_connection_count: int = 1,
) -> None:
    """Call transfer_part(start, stop) in ascending order, until one returns False or raises."""
    queue = sorted(ranges, reverse=True)
    running: dict[asyncio.Task[bool], tuple[int, int, float]] = {}
    # The number of running parts, and the time since which it has been the same.
    concurrency, steady_since = 0, 0.0
    try:
        while queue or running:
            now = time.monotonic()
            while queue:
                (start, stop), remaining_bytes = queue[-1], sum(stop - start for start, stop in queue)
                limit = min(max(tuner.connection_count, min_connection_count), tuner.granted_count)
                is_split = limit > 1 or tuner.should_split(remaining_bytes)
                oldest_start = min((part[0] for part in running.values()), default=start)
                if len(running) >= limit or start - oldest_start > _MAX_WINDOW_BYTES:
                    break
                # Smaller parts at the end keep all connections busy.
                part_bytes = min(max(remaining_bytes // limit, _MIN_PART_BYTES), tuner.part_bytes)
                part_stop = min(start + part_bytes, stop) if is_split else stop
                queue[-1:] = [(part_stop, stop)] if part_stop < stop else []
                running[asyncio.create_task(transfer_part(start, part_stop))] = (start, part_stop, now)
            if len(running) != concurrency:
                concurrency, steady_since = len(running), now
            finished_tasks, _ = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            for task in finished_tasks:
                if not task.result():
                    return
                start, stop, started_at = running.pop(task)
                if started_at >= steady_since:
                    tuner.record_part(stop - start, time.monotonic() - started_at, concurrency)
    finally:
        for task in running:
            task.cancel()
        await asyncio.gather(*running, return_exceptions=True)
