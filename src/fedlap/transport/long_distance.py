"""TCP settings for a connection between two distant nodes. See journal/sites.md."""

import asyncio
import contextlib
import socket
import struct

_MIN_ROUND_TRIP_MICROSECONDS = 10_000
_TCP_INFO = struct.Struct("68xI")  # Up to tcpi_rtt.


def keep_congestion_window(transport: asyncio.BaseTransport | None) -> None:
    """Use BBR if the kernel permits it. Other algorithms repeat the slow start after every idle second."""
    if connection := transport and transport.get_extra_info("socket"):
        with contextlib.suppress(OSError):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            if _TCP_INFO.unpack_from(info)[0] >= _MIN_ROUND_TRIP_MICROSECONDS:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
