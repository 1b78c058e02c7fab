"""Accepts TLS connections and dispatches their events."""

import asyncio
import contextlib
import logging
import resource
import select
import socket
from collections import Counter, OrderedDict, deque
from collections.abc import AsyncIterator, Callable
from typing import Any

from OpenSSL import SSL

from fedlap.transport.tls.connection import STALL_TIMEOUT_SECONDS, TlsConnection
from fedlap.transport.tls.session import RECORD_SIZE_BYTES
from fedlap.transport.tls.workers import TransferWorkers

_LISTEN_BACKLOG = 65_535  # The kernel caps it at net.core.somaxconn.
_EVENTS_PER_CALLBACK = 64
# Handshakes queue separately, so that a burst of them does not delay established connections.
_HANDSHAKES_PER_CALLBACK = 8
_ACCEPTS_PER_CALLBACK = 128
_STARTS_PER_CALLBACK = 16
# While handshakes queue up, new connections wait without TLS state, where a timeout wastes no work.
_SATURATED_STARTS_PER_CALLBACK = 2
_ACCEPT_RETRY_SECONDS = 0.5
# This many saturate a link of 25 Gbit/s, and more would only contend for the interpreter lock.
_MAX_WORKER_COUNT = 4

SocketFilter = Callable[[socket.socket], bool]
"""Gets each accepted socket, usually once its first bytes have arrived. Returns True if it takes it over."""

logger = logging.getLogger(__name__)


class TlsListener:
    """Polls all connections through epoll descriptors that the event loop watches."""

    def __init__(
        self,
        create_protocol: Callable[[], asyncio.Protocol],
        context: SSL.Context,
        thread_count: int,
        divert_socket: SocketFilter | None = None,
    ) -> None:
        self.create_protocol = create_protocol
        self.connections: dict[int, TlsConnection] = {}
        self.evictable_connections: OrderedDict[int, TlsConnection] = OrderedDict()
        """Those without a valid token yet, and those beyond their subject's share, oldest first."""
        self.exempt_counts: Counter[str] = Counter()
        self.epoll = select.epoll()
        self.handshake_epoll = select.epoll()
        # Separate threads, so that a slow disk under uploads does not stall downloads.
        self.receivers = TransferWorkers(min(thread_count, _MAX_WORKER_COUNT), select.EPOLLIN)
        self.senders = TransferWorkers(min(thread_count, _MAX_WORKER_COUNT), select.EPOLLOUT)
        self.inline_receivers = TransferWorkers(0, select.EPOLLIN)
        self.inline_senders = TransferWorkers(0, select.EPOLLOUT)
        self.context = context
        self.record_buffer = memoryview(bytearray(RECORD_SIZE_BYTES))
        """For the reads on the event loop."""
        self._divert_socket = divert_socket
        self._max_connection_count = _get_max_connection_count()
        self._sockets: list[socket.socket] = []
        self._waiting: deque[tuple[socket.socket, Any]] = deque()
        """Accepted sockets whose handshake has not started, with their peers' addresses, oldest first."""
        self._handshake_starter: asyncio.Handle | None = None
        self._loop = asyncio.get_running_loop()
        for epoll, limit in (
            (self.epoll, _EVENTS_PER_CALLBACK),
            (self.handshake_epoll, _HANDSHAKES_PER_CALLBACK),
        ):
            self._loop.add_reader(epoll.fileno(), self._dispatch_events, epoll, limit)

    async def bind_addresses(self, host: str, port: int) -> None:
        """Listen on every address of `host`. "::" stands for all IPv6 and IPv4 addresses."""
        if host == "::" and not socket.has_dualstack_ipv6():
            host = "0.0.0.0"
        infos = await self._loop.getaddrinfo(
            host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
        )
        for family, address in {(info[0], info[4]) for info in infos}:
            listening_socket = socket.create_server(
                address, family=family, backlog=_LISTEN_BACKLOG, dualstack_ipv6=host == "::"
            )
            self._sockets.append(listening_socket)
            listening_socket.setblocking(False)
            listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # Accepted sockets inherit it. It drops a peer that leaves a reply unread or unacknowledged.
            stall_milliseconds = int(1000 * STALL_TIMEOUT_SECONDS)
            listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, stall_milliseconds)
            if self._divert_socket is not None:
                listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
            self._resume_accepting(listening_socket)

    def adopt_socket(self, plain_socket: socket.socket) -> None:
        """Serve a connection that another process has accepted."""
        if self._free_connection_slot():
            self._queue_socket(plain_socket, None)
        else:
            plain_socket.close()

    async def aclose(self) -> None:
        while self._sockets:
            self._loop.remove_reader(self._sockets[-1].fileno())
            self._sockets.pop().close()
        if self._handshake_starter is not None:
            self._handshake_starter.cancel()
        while self._waiting:
            self._waiting.pop()[0].close()
        connections = list(self.connections.values())
        for connection in connections:
            connection.abort()
        for connection in connections:
            await connection.closed.wait()
        for epoll in (self.epoll, self.handshake_epoll):
            self._loop.remove_reader(epoll.fileno())
            epoll.close()
        for workers in (self.receivers, self.senders, self.inline_receivers, self.inline_senders):
            workers.close()

    def _dispatch_events(self, epoll: select.epoll, max_event_count: int) -> None:
        for descriptor, events in epoll.poll(0, max_event_count):
            self.connections[descriptor].handle_events(events)

    def _pause_accepting(self, listening_socket: socket.socket, reason: str) -> None:
        logger.warning("accept failed", extra={"error": reason})
        self._loop.remove_reader(listening_socket.fileno())
        self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting, listening_socket)

    def _resume_accepting(self, listening_socket: socket.socket) -> None:
        if listening_socket in self._sockets:
            self._loop.add_reader(listening_socket.fileno(), self._accept_connections, listening_socket)

    def _accept_connections(self, listening_socket: socket.socket) -> None:
        for _ in range(_ACCEPTS_PER_CALLBACK):
            if not self._free_connection_slot():
                return self._pause_accepting(listening_socket, "the connection limit is reached")
            try:
                plain_socket, peer_address = listening_socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                return self._pause_accepting(listening_socket, str(error))
            if self._divert_socket is None or not self._divert_socket(plain_socket):
                self._queue_socket(plain_socket, peer_address)

    def _free_connection_slot(self) -> bool:
        if len(self.connections) + len(self._waiting) >= self._max_connection_count:
            if self.evictable_connections:
                next(iter(self.evictable_connections.values())).abort()
            elif self._waiting:
                self._waiting.popleft()[0].close()
            else:
                return False
        return True

    def _queue_socket(self, plain_socket: socket.socket, peer_address: Any) -> None:
        self._waiting.append((plain_socket, peer_address))
        self._handshake_starter = self._handshake_starter or self._loop.call_soon(self._start_handshakes)

    def _start_handshakes(self) -> None:
        """Serve the newest connections first, and none whose peer has given up.

        In order of arrival, an overload would make every handshake outlast its peer's timeout.
        """
        is_saturated = len(self.handshake_epoll.poll(0, _HANDSHAKES_PER_CALLBACK)) == _HANDSHAKES_PER_CALLBACK
        while self._waiting and _has_peer_closed(self._waiting[0][0]):
            self._waiting.popleft()[0].close()
        for _ in range(
            min(_SATURATED_STARTS_PER_CALLBACK if is_saturated else _STARTS_PER_CALLBACK, len(self._waiting))
        ):
            plain_socket, peer_address = self._waiting.pop()
            if _has_peer_closed(plain_socket):
                plain_socket.close()
            else:
                plain_socket.setblocking(False)
                TlsConnection(plain_socket, peer_address, self)
        self._handshake_starter = self._loop.call_soon(self._start_handshakes) if self._waiting else None


def _has_peer_closed(plain_socket: socket.socket) -> bool:
    poller = select.poll()
    poller.register(plain_socket, select.POLLRDHUP)
    return bool(poller.poll(0))


def _get_max_connection_count() -> int:
    """Leave a quarter of the descriptors for files and for connections to other nodes."""
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return soft_limit * 3 // 4


@contextlib.asynccontextmanager
async def listen_tls(
    create_protocol: Callable[[], asyncio.Protocol],
    host: str,
    port: int,
    context: SSL.Context,
    thread_count: int,
    divert_socket: SocketFilter | None = None,
) -> AsyncIterator[None]:
    async with contextlib.aclosing(
        TlsListener(create_protocol, context, thread_count, divert_socket)
    ) as listener:
        await listener.bind_addresses(host, port)
        yield
