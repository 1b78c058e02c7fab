"""Delays a replica's planned stop until the commits that are due have ended. See journal/planned-restart.md.

Only the coordinators' leader knows which are due, and key holders cannot call it. So it keeps one request
open at every other replica. The reply's body announces the stop, and closing the connection permits it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from aiohttp import web

from fedlap.protocol.errors import FedlapError
from fedlap.protocol.node_messages import STOP_HOLD_PATH
from fedlap.runtime.signals import ChangeSignal
from fedlap.transport.http_client import HttpClient

_RUNNING_BYTE, _STOPPING_BYTE = b"0", b"1"
# Below the read timeout of HttpClient, which detects a replica that has vanished.
_HEARTBEAT_SECONDS = 20.0
_RETRY_SECONDS = 1.0
# For a leader that has vanished. Its own limit is three failure timeouts, by default at most this.
_MAX_HOLD_SECONDS = 60.0

logger = logging.getLogger(__name__)


class StopHolds:
    """The replica's side."""

    def __init__(self) -> None:
        self.route = web.post(STOP_HOLD_PATH, self._serve_hold, roles=["coordinator"])
        self._latest_request: web.Request | None = None
        """A former leader that was cut off never closes its request."""
        self._is_stopping = self._is_closed = False
        self._changed = ChangeSignal()

    async def run(self) -> None:
        """End the open requests when cancelled, or the server's shutdown would wait for them."""
        try:
            await asyncio.Event().wait()
        finally:
            self._is_closed = True
            self._changed.notify()

    async def wait_for_release(self) -> None:
        self._is_stopping = True
        self._changed.notify()
        if not await self._changed.wait_until(lambda: self._latest_request is None, _MAX_HOLD_SECONDS):
            logger.warning("stopping although the leader has not permitted it in %g s", _MAX_HOLD_SECONDS)

    async def _serve_hold(self, request: web.Request) -> web.StreamResponse:
        self._latest_request, response = request, web.StreamResponse()
        try:
            await response.prepare(request)
            while not self._is_closed:
                is_announced = self._is_stopping
                await response.write(_STOPPING_BYTE if is_announced else _RUNNING_BYTE)
                if is_announced == self._is_stopping and not self._is_closed:
                    await self._changed.wait_for_change(_HEARTBEAT_SECONDS)
            return response
        finally:
            if self._latest_request is request:
                self._latest_request = None
                self._changed.notify()


async def hold_stops(http: HttpClient, url: str, wait_for_commits: Callable[[], Awaitable[None]]) -> None:
    """Until cancelled, delay each planned stop of the replica at `url` by one call of `wait_for_commits`."""
    while True:
        with contextlib.suppress(FedlapError):
            async with http.request("POST", url + STOP_HOLD_PATH) as response:
                async for chunk in response.content.iter_any():
                    if _STOPPING_BYTE in chunk:
                        await wait_for_commits()
                        break
        await asyncio.sleep(_RETRY_SECONDS)
