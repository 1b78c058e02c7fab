"""The sockets of one phone."""

import asyncio
import contextlib
import errno
import fcntl
import socket
import termios
from collections.abc import AsyncIterator
from typing import Any
from weakref import WeakSet

import aiohttp

from fedlap.simulation.fleet.spec import PhoneSpec
from fedlap.simulation.network.shaping import LinkPool
from fedlap.transport.http_client import HttpClient, create_client_context

_IP_BIND_ADDRESS_NO_PORT = 24
_TCP_REPAIR = 19
_DRAIN_POLL_SECONDS = 0.005


class PhoneSockets:
    def __init__(self) -> None:
        self._sockets: WeakSet[socket.socket] = WeakSet()

    def create_socket(self, address_info: aiohttp.AddrInfoType) -> socket.socket:
        connection = socket.socket(*address_info[:3])
        # Otherwise every bind searches the ports of all the worker's phones.
        connection.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
        self._sockets.add(connection)
        return connection

    async def wait_until_drained(self) -> None:
        """Return once the peers have acknowledged every byte that was written."""
        while True:
            await asyncio.sleep(_DRAIN_POLL_SECONDS)
            if not any(map(_has_unacknowledged_bytes, self._sockets)):
                return

    def silence_connections(self) -> None:
        """Make closing send no packet, as when a phone loses coverage. This needs CAP_NET_ADMIN."""
        for connection in self._sockets:
            with contextlib.suppress(OSError):
                connection.setsockopt(socket.IPPROTO_TCP, _TCP_REPAIR, 1)


class PhoneHttpClient(HttpClient):
    """Holds the phone's shaped link from its first request until its connections are closed."""

    def __init__(self, ca_certificate: str, phone: PhoneSpec, links: LinkPool | None) -> None:
        self.sockets, self._link, self._links = PhoneSockets(), phone.link, links
        super().__init__(
            create_client_context(ca_certificate),
            phone.token,
            local_address=phone.link.address if phone.link else None,
            socket_factory=self.sockets.create_socket,
            uses_proxy=False,
        )

    @contextlib.asynccontextmanager
    async def request(self, method: str, url: str, **options: Any) -> AsyncIterator[aiohttp.ClientResponse]:
        if self._links and self._link:
            await self._links.acquire_link(self._link)
        async with super().request(method, url, **options) as response:
            yield response

    async def close_connections(self) -> None:
        if self._links and self._link:
            self._links.release_link(self._link)
        await super().close_connections()


def report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A write to a silenced socket fails with EINVAL. After a cancelled TLS handshake nobody awaits that."""
    if getattr(context.get("exception"), "errno", None) != errno.EINVAL:
        loop.default_exception_handler(context)


def _has_unacknowledged_bytes(connection: socket.socket) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))
    return False
