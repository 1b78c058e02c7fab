"""TCP relay between a fleet host's private router and servers on other hosts.

The phones' shaped links end here, so the network between hosts carries large segments from the host's own
address. TLS stays end to end. The buffers are small, so that a phone's transfer keeps the timing of its link.
Several relay processes can share the same addresses.

Usage: python -m fedlap.simulation.network.relay HOST_NAMESPACE_PATH ADDRESS:PORT...
"""

import asyncio
import contextlib
import ctypes
import os
import socket
import struct
import sys

import uvloop

from fedlap.runtime.node import raise_open_file_limit

_BUFFER_BYTES = 64 * 2**10
# Each direction waits after a read that emptied its socket, so that one system call moves many packets.
_MIN_BATCH_SECONDS = 0.02
_BATCH_SHARE = 0.02
"""The wait, as a share of the transfer's duration so far: the most by which it prolongs the transfer."""
# A shorter read or a longer gap begins another transfer.
_MIN_SEGMENT_BYTES, _MAX_PACKET_GAP_SECONDS = 1024, 0.1
_CLONE_NEWNET = 0x40000000


def _create_socket() -> socket.socket:
    result = socket.socket()
    result.setblocking(False)
    result.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # The kernel doubles these values.
    result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * _BUFFER_BYTES)
    result.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
    return result


async def _copy_stream(source: socket.socket, destination: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    start_time, size_bytes = loop.time(), 0
    while True:
        try:
            data = source.recv(_BUFFER_BYTES)
        except BlockingIOError:
            idle_time = loop.time()
            data = await loop.sock_recv(source, _BUFFER_BYTES)
            if len(data) < _MIN_SEGMENT_BYTES or loop.time() - idle_time > _MAX_PACKET_GAP_SECONDS:
                start_time, size_bytes = loop.time(), 0
        if not data:
            break
        await loop.sock_sendall(destination, data)
        size_bytes += len(data)
        # The bytes that arrive during the wait must fit the buffer.
        seconds = (loop.time() - start_time) * min(_BATCH_SHARE, _BUFFER_BYTES / size_bytes)
        await asyncio.sleep(max(seconds, _MIN_BATCH_SECONDS) if len(data) < _BUFFER_BYTES else 0)
    destination.shutdown(socket.SHUT_WR)


async def _relay_connection(phone: socket.socket) -> None:
    with phone, _create_socket() as server:
        try:
            await asyncio.get_running_loop().sock_connect(server, phone.getsockname())
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(_copy_stream(phone, server))
                tasks.create_task(_copy_stream(server, phone))
        except* OSError:
            for connection in (phone, server):
                # A zero linger time passes the failure on as a reset.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


async def _accept_connections(listener: socket.socket, tasks: asyncio.TaskGroup) -> None:
    while True:
        with contextlib.suppress(ConnectionError):
            phone, _ = await asyncio.get_running_loop().sock_accept(listener)
            tasks.create_task(_relay_connection(phone))


async def _run_relay(listeners: list[socket.socket]) -> None:
    asyncio.get_running_loop().add_reader(sys.stdin, os._exit, 0)
    async with asyncio.TaskGroup() as tasks:
        for listener in listeners:
            tasks.create_task(_accept_connections(listener, tasks))


def main() -> None:
    """Listen on the servers' addresses in this namespace, and connect to them from the host's."""
    namespace_path, *endpoints = sys.argv[1:]
    raise_open_file_limit()
    listeners = []
    for endpoint in endpoints:
        address, _, port = endpoint.rpartition(":")
        listeners.append(_create_socket())
        listeners[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        listeners[-1].bind((address, int(port)))
        listeners[-1].listen(socket.SOMAXCONN)
    with open(namespace_path) as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), _CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"cannot enter the network namespace {namespace_path}")
    uvloop.run(_run_relay(listeners))


if __name__ == "__main__":
    main()
