"""Measures a node's own load. Every role serves the same counters, and the leader reads them."""

import asyncio
import contextlib
import time
from collections.abc import Iterator

from aiohttp import web

from fedlap.protocol.timeline import LOAD_PATH, LoadCounters
from fedlap.transport.server import create_response

_TIMER_SECONDS = 0.1


@contextlib.contextmanager
def open_load_route() -> Iterator[web.RouteDef]:
    """Measure the running event loop, by the lateness of a periodic timer, until the context ends."""
    loop, started_unix_seconds, delay_integral = asyncio.get_running_loop(), time.time(), 0.0
    timer: asyncio.TimerHandle

    def record_delay(due_time: float) -> None:
        nonlocal timer, delay_integral
        delay_seconds = max(loop.time() - due_time, 0.0)
        # Work that arrived while the timer was late waited half as long, on average.
        delay_integral += delay_seconds * (_TIMER_SECONDS + delay_seconds / 2)
        timer = loop.call_later(_TIMER_SECONDS, record_delay, loop.time() + _TIMER_SECONDS)

    async def get_counters(request: web.Request) -> web.Response:
        counters = LoadCounters(started_unix_seconds, loop.time(), time.thread_time(), delay_integral)
        return create_response(counters)

    timer = loop.call_later(0, record_delay, loop.time())
    try:
        yield web.get(LOAD_PATH, get_counters, is_deferrable=False)
    finally:
        timer.cancel()
