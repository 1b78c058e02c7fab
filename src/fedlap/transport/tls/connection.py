"""An asyncio transport over a non-blocking socket and its TLS session."""

import asyncio
import collections
import contextlib
import select
import socket
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any, Protocol

from aiohttp import web
from OpenSSL import SSL

from fedlap.transport.tls.session import RECORD_SIZE_BYTES, TlsSession
from fedlap.transport.tls.workers import Step, TransferWorkers

STALL_TIMEOUT_SECONDS = 60.0
"""A peer that moves no byte for this long is disconnected."""
HANDSHAKE_TIMEOUT_SECONDS = 20.0
MAX_EXEMPT_CONNECTIONS_PER_SUBJECT = 20
"""A client needs eight for each direction, and one for check-ins."""

_CLOSE_TIMEOUT_SECONDS = 30.0
_READ_RECORDS_PER_CALLBACK = 4
_WRITE_RECORDS_PER_CALLBACK = 32
_MIN_MEAN_RECORD_BYTES = 32
_MAX_RECORD_CREDIT = 4096
_FAILURE_EVENTS = select.EPOLLERR | select.EPOLLHUP


class ConnectionOwner(Protocol):
    context: SSL.Context
    record_buffer: memoryview
    epoll: select.epoll
    handshake_epoll: select.epoll
    connections: dict[int, "TlsConnection"]
    evictable_connections: collections.OrderedDict[int, "TlsConnection"]
    exempt_counts: collections.Counter[str]
    receivers: TransferWorkers
    senders: TransferWorkers
    inline_receivers: TransferWorkers
    inline_senders: TransferWorkers
    create_protocol: Callable[[], asyncio.Protocol]


@contextlib.contextmanager
def cork_socket(connection_socket: socket.socket) -> Iterator[None]:
    """Merge the records that are written in the context into full-size TCP segments."""
    connection_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    try:
        yield
    finally:
        connection_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


class TlsConnection(asyncio.Transport):
    """Unlike asyncio's TLS transport, it keeps no read buffer and can pass its socket to a thread.

    Writing is paused whenever the kernel has not accepted all written bytes.
    """

    def __init__(self, plain_socket: socket.socket, peer_address: Any, owner: ConnectionOwner) -> None:
        super().__init__(
            {
                "socket": plain_socket,
                "peername": peer_address,
                "sockname": plain_socket.getsockname(),
                "sslcontext": owner.context,
            }
        )
        self.socket = plain_socket
        self.session = TlsSession(owner.context, plain_socket)
        self.owner = owner
        self.closed = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._descriptor = plain_socket.fileno()
        self._protocol: asyncio.Protocol | None = None
        self._unsent: collections.deque[memoryview] = collections.deque()
        self._flushed: asyncio.Future[None] | None = None
        self._transfer: asyncio.Future[BaseException | None] | None = None
        self._epoll = owner.handshake_epoll
        self._event_mask: int | None = None
        self._is_reading_paused = False
        self._is_acquired = False
        self._is_closing = False
        self._is_aborted = False
        self._subject: str | None = None
        self._timer = self._loop.call_later(HANDSHAKE_TIMEOUT_SECONDS, self.abort)
        self._record_credit = float(_MAX_RECORD_CREDIT)
        owner.connections[self._descriptor] = owner.evictable_connections[self._descriptor] = self
        self._set_event_mask(select.EPOLLIN | select.EPOLLRDHUP)

    def handle_events(self, events: int) -> None:
        if self._event_mask is None:
            return
        try:
            if self._protocol is None:
                # Under overload, clients time out in the backlog. Their handshakes would prolong it.
                if events & select.EPOLLRDHUP:
                    self.abort()
                else:
                    self._continue_handshake()
                return
            if events & select.EPOLLOUT and self._unsent:
                self._continue_writing()
            if events & select.EPOLLIN and self.is_reading():
                self._read_records(self._protocol)
            elif events & _FAILURE_EVENTS:
                self.abort()
        except OSError:
            self.abort()
        except Exception:
            self.abort()
            raise

    def mark_authenticated(self, subject: str | None) -> None:
        """Exempt the connection from eviction, unless `subject` has its share. A node passes None."""
        owner = self.owner
        if self._descriptor not in owner.evictable_connections or self._is_aborted:
            return
        if subject is not None:
            if owner.exempt_counts[subject] >= MAX_EXEMPT_CONNECTIONS_PER_SUBJECT:
                return
            owner.exempt_counts[subject] += 1
        self._subject = subject
        del owner.evictable_connections[self._descriptor]

    def count_records(self, record_count: int, size_bytes: int) -> None:
        """Raise ConnectionError if the peer keeps sending tiny records, each of which costs a call."""
        credit = self._record_credit + size_bytes / _MIN_MEAN_RECORD_BYTES - record_count
        self._record_credit = min(credit, _MAX_RECORD_CREDIT)
        if credit < 0:
            raise ConnectionAbortedError(f"the mean TLS record is below {_MIN_MEAN_RECORD_BYTES} bytes")

    def is_closing(self) -> bool:
        return self._is_closing

    def is_reading(self) -> bool:
        return not (self._is_reading_paused or self._is_acquired or self._is_closing)

    def pause_reading(self) -> None:
        self._is_reading_paused = True
        self._update_event_mask()

    def resume_reading(self) -> None:
        if self._is_reading_paused:
            self._is_reading_paused = False
            self._update_event_mask()

    def get_write_buffer_size(self) -> int:
        return sum(map(len, self._unsent))

    def write(self, data: "bytes | bytearray | memoryview[Any]") -> None:
        if self._is_closing or not data:
            return
        assert self._protocol is not None and not self._is_acquired
        self._unsent.append(memoryview(data).cast("B"))
        if self._flushed is not None:
            return
        try:
            self._write_records()
        except OSError:
            self.abort()
        if self._unsent:
            self._flushed = self._loop.create_future()
            self._update_event_mask()
            self._protocol.pause_writing()

    def close(self) -> None:
        if self._is_closing:
            return
        self._is_closing = True
        if self._unsent:
            self._timer = self._loop.call_later(_CLOSE_TIMEOUT_SECONDS, self.abort)
            self._update_event_mask()
        else:
            self._send_close_notify()

    def abort(self) -> None:
        if self._is_aborted:
            return
        self._is_aborted = self._is_closing = True
        self.owner.evictable_connections.pop(self._descriptor, None)
        if self._subject is not None:
            self.owner.exempt_counts[self._subject] -= 1
            if not self.owner.exempt_counts[self._subject]:
                del self.owner.exempt_counts[self._subject]
        self._timer.cancel()
        self._unsent.clear()
        self._set_event_mask(None)
        if self._transfer is None:
            self._loop.call_soon(self._release_socket)
            return
        # This ends the transfer at its next step.
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self._transfer.add_done_callback(lambda _: self._release_socket())

    @contextlib.asynccontextmanager
    async def acquire_socket(self) -> AsyncIterator[None]:
        """Stop reading at once, wait for pending writes, and keep the event loop off the socket."""
        self._is_acquired = True
        try:
            self._update_event_mask()
            if self._flushed is not None:
                async with asyncio.timeout(_CLOSE_TIMEOUT_SECONDS):
                    await asyncio.shield(self._flushed)
            yield
        finally:
            self._is_acquired = False
            if self._transfer is not None and not self._transfer.done():
                self.abort()
            elif not self._is_aborted:
                self._transfer = None
                self._update_event_mask()

    def start_transfer(
        self, workers: TransferWorkers, step: Step, is_ready: bool
    ) -> asyncio.Future[BaseException | None]:
        """Run `step` in `workers`, within `acquire_socket`. Leaving it early aborts the connection."""
        if self._is_closing:
            raise ConnectionResetError("the connection is closed")
        self._transfer = workers.start_transfer(self._descriptor, step, is_ready)
        return self._transfer

    def _continue_handshake(self) -> None:
        try:
            self.session.continue_handshake()
        except BlockingIOError:
            self._set_event_mask(select.EPOLLOUT if self.session.is_write_blocked() else select.EPOLLIN)
            return
        self._timer.cancel()
        self._set_event_mask(None)
        self._epoll = self.owner.epoll
        self._protocol = self.owner.create_protocol()
        self._update_event_mask()
        self._protocol.connection_made(self)

    def _read_records(self, protocol: asyncio.Protocol) -> None:
        records = []
        with contextlib.suppress(BlockingIOError):
            for _ in range(_READ_RECORDS_PER_CALLBACK):
                records.append(self.session.read_record(self.owner.record_buffer))
                # A short record usually ends a message, and the socket is polled again anyway.
                if len(records[-1]) < RECORD_SIZE_BYTES:
                    break
        if data := b"".join(records):
            self.count_records(len(records), len(data))
            protocol.data_received(data)
        if records and not records[-1]:
            self.close()

    def _write_records(self) -> None:
        is_bulk = len(self._unsent[0]) > RECORD_SIZE_BYTES
        with cork_socket(self.socket) if is_bulk else contextlib.nullcontext():
            for _ in range(_WRITE_RECORDS_PER_CALLBACK):
                try:
                    sent_bytes = self.session.write_record(self._unsent[0])
                except BlockingIOError:
                    return
                if remainder := self._unsent.popleft()[sent_bytes:]:
                    self._unsent.appendleft(remainder)
                if not self._unsent:
                    return

    def _continue_writing(self) -> None:
        self._write_records()
        if self._unsent:
            return
        assert self._flushed is not None and self._protocol is not None
        self._flushed.set_result(None)
        self._flushed = None
        self._update_event_mask()
        self._protocol.resume_writing()
        if self._is_closing:
            self._send_close_notify()

    def _send_close_notify(self) -> None:
        if self._transfer is None and not self._is_aborted:
            self.session.send_close_notify()
        self.abort()

    def _update_event_mask(self) -> None:
        if self._is_aborted or (self._is_acquired and not self._unsent):
            self._set_event_mask(None)
            return
        is_reading = self.is_reading()
        self._set_event_mask((select.EPOLLIN if is_reading else 0) | (select.EPOLLOUT if self._unsent else 0))
        if is_reading and self.session.has_decrypted_bytes():
            # A transfer ended within a record. epoll does not see the rest, which is already decrypted.
            self._loop.call_soon(self.handle_events, select.EPOLLIN)

    def _set_event_mask(self, event_mask: int | None) -> None:
        if event_mask == self._event_mask:
            return
        if event_mask is None:
            self._epoll.unregister(self._descriptor)
        elif self._event_mask is None:
            self._epoll.register(self._descriptor, event_mask)
        else:
            self._epoll.modify(self._descriptor, event_mask)
        self._event_mask = event_mask

    def _release_socket(self) -> None:
        del self.owner.connections[self._descriptor]
        self.session.close()
        self.socket.close()
        self.closed.set()
        if self._flushed is not None:
            self._flushed.set_result(None)
            self._flushed = None
        protocol, self._protocol = self._protocol, None
        if protocol is not None:
            protocol.connection_lost(None)


def get_connection(request: web.Request) -> TlsConnection:
    if not isinstance(request.transport, TlsConnection):
        raise ConnectionResetError("the connection is closed")
    return request.transport
