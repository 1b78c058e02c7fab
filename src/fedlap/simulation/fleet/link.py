"""The sockets of one phone."""

import asyncio
import contextlib
import fcntl
import socket
import termios
from weakref import WeakSet

import aiohttp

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


def _has_unacknowledged_bytes(connection: socket.socket) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))
    return False
