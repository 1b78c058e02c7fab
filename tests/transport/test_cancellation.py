"""A request's timeout never replaces the cancellation of its task."""

import asyncio

import pytest
from aiohttp import web

from fedlap.protocol.errors import UnavailableError
from fedlap.transport.access import PUBLIC

TIMEOUT_SECONDS = 20.0


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_cancellation_that_coincides_with_the_timeout_ends_the_task(servers, monkeypatch, is_cancelled):
    async def hold_request(request):
        has_arrived.set()
        await asyncio.Event().wait()

    has_arrived, loop = asyncio.Event(), asyncio.get_running_loop()
    node = await servers.start_node([web.get("/node/hold", hold_request, roles=PUBLIC)])
    url, get_time = node.config.url + "/node/hold", loop.time
    task = asyncio.create_task(node.http.request_json("GET", url, timeout_seconds=TIMEOUT_SECONDS))
    await has_arrived.wait()
    if is_cancelled:
        loop.call_later(TIMEOUT_SECONDS, task.cancel)

    # After a pause of the process, both timers are due in one iteration of the event loop.
    monkeypatch.setattr(loop, "time", lambda: get_time() + TIMEOUT_SECONDS + 1)

    with pytest.raises(asyncio.CancelledError if is_cancelled else UnavailableError):
        await task
