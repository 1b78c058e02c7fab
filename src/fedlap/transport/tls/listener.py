"""Accepts TLS connections and dispatches their events."""

import asyncio
import contextlib
import functools
import logging
import resource
import select
import socket
from collections import Counter, OrderedDict, deque
from collections.abc import AsyncIterator, Callable
from typing import Any

from OpenSSL import SSL

from fedlap.transport.tls.connection import STALL_TIMEOUT_SECONDS, TlsConnection
from fedlap.transport.tls.loop_share import LoopShare
from fedlap.transport.tls.session import RECORD_SIZE_BYTES
from fedlap.transport.tls.workers import TransferWorkers

_LISTEN_BACKLOG = 65_535  # The kernel caps it at net.core.somaxconn.
_EVENTS_PER_BATCH = 64
# Handshakes queue separately, so that a burst of them does not delay established connections.
_HANDSHAKES_PER_BATCH = 8
_ACCEPTS_PER_BATCH = 128
_STARTS_PER_BATCH = 16
# While handshakes queue up, new connections wait without TLS state, where a timeout wastes no work.
_SATURATED_STARTS_PER_BATCH = 2
# For LoopShare. An event costs several times its own time in the handler that it starts.
_EVENT_TIME_FACTOR = 0.1
_HANDSHAKE_TIME_FACTOR = 0.25
# The newest sockets go first, so one that has waited for a second is unlikely to be served.
_STALE_WAIT_SECONDS = 1.0
_MAX_WAIT_SECONDS = 10.0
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
        self._waiting: deque[tuple[socket.socket, Any, float]] = deque()
        """Sockets whose handshake has not started, with the peer's address and the time, oldest first."""
        self._handshake_callback: asyncio.Handle | None = None
        self._loop = asyncio.get_running_loop()
        self._handshake_share = LoopShare(_HANDSHAKE_TIME_FACTOR)
        run_batch = functools.partial(self._dispatch_events, self.epoll, _EVENTS_PER_BATCH)
        self._loop.add_reader(self.epoll.fileno(), LoopShare(_EVENT_TIME_FACTOR).run_batches, run_batch)
        self._loop.add_reader(self.handshake_epoll.fileno(), self._schedule_handshakes)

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
        if self._handshake_callback is not None:
            self._handshake_callback.cancel()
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

    def _dispatch_events(self, epoll: select.epoll, max_event_count: int) -> bool:
        """Return whether more may be ready."""
        for descriptor, events in (ready := epoll.poll(0, max_event_count)):
            self.connections[descriptor].handle_events(events)
        return len(ready) == max_event_count

    def _pause_accepting(self, listening_socket: socket.socket, reason: str) -> None:
        logger.warning("accept failed", extra={"error": reason})
        self._loop.remove_reader(listening_socket.fileno())
        self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting, listening_socket)

    def _resume_accepting(self, listening_socket: socket.socket) -> None:
        if listening_socket in self._sockets:
            run_batch = functools.partial(self._accept_connections, listening_socket)
            self._loop.add_reader(
                listening_socket.fileno(), LoopShare(_EVENT_TIME_FACTOR).run_batches, run_batch
            )

    def _accept_connections(self, listening_socket: socket.socket) -> bool:
        """Return whether more may be ready."""
        for _ in range(_ACCEPTS_PER_BATCH):
            if not self._free_connection_slot():
                self._pause_accepting(listening_socket, "the connection limit is reached")
                return False
            try:
                plain_socket, peer_address = listening_socket.accept()
            except (BlockingIOError, ConnectionError):
                return False
            except OSError as error:
                self._pause_accepting(listening_socket, str(error))
                return False
            if self._divert_socket is None or not self._divert_socket(plain_socket):
                self._queue_socket(plain_socket, peer_address)
        return True

    def _free_connection_slot(self) -> bool:
        if len(self.connections) + len(self._waiting) >= self._max_connection_count:
            if self.evictable_connections and not self._is_oldest_abandoned(_STALE_WAIT_SECONDS):
                next(iter(self.evictable_connections.values())).abort()
            elif self._waiting:
                self._waiting.popleft()[0].close()
            else:
                return False
        return True

    def _is_oldest_abandoned(self, max_wait_seconds: float) -> bool:
        """Return whether a socket is waiting, and its peer has closed it or it exceeds `max_wait_seconds`."""
        if not self._waiting:
            return False
        plain_socket, _, queued_at = self._waiting[0]
        return self._loop.time() - queued_at >= max_wait_seconds or _has_peer_closed(plain_socket)

    def _queue_socket(self, plain_socket: socket.socket, peer_address: Any) -> None:
        self._waiting.append((plain_socket, peer_address, self._loop.time()))
        self._schedule_handshakes()

    def _schedule_handshakes(self) -> None:
        self._handshake_callback = self._handshake_callback or self._loop.call_soon(self._run_handshakes)

    def _run_handshakes(self) -> None:
        self._handshake_callback = None
        try:
            self._handshake_share.run_batches(self._run_handshake_batch)
        finally:
            if self._waiting or self.handshake_epoll.poll(0, 1):
                self._schedule_handshakes()

    def _run_handshake_batch(self) -> bool:
        """Start the newest connections first, and none whose peer has given up. Return whether more wait.

        In order of arrival, an overload would make every handshake outlast its peer's timeout.
        """
        is_saturated = self._dispatch_events(self.handshake_epoll, _HANDSHAKES_PER_BATCH)
        while self._is_oldest_abandoned(_MAX_WAIT_SECONDS):
            self._waiting.popleft()[0].close()
        start_count = min(
            _SATURATED_STARTS_PER_BATCH if is_saturated else _STARTS_PER_BATCH, len(self._waiting)
        )
        for _ in range(start_count):
            plain_socket, peer_address, _ = self._waiting.pop()
            if _has_peer_closed(plain_socket):
                plain_socket.close()
            else:
                plain_socket.setblocking(False)
                TlsConnection(plain_socket, peer_address, self)
        return is_saturated or start_count > 0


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
