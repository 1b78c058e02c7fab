"""Bulk transfers directly on a connection's socket. Large ones run in worker threads."""

import asyncio
import contextlib
import fcntl
import os
import socket
import sys
import termios
from collections.abc import Callable
from typing import ClassVar

from fedlap.codec.kernels import view_bytes
from fedlap.codec.stream_calls import repeat_stream_call
from fedlap.protocol.errors import IntegrityError
from fedlap.transport.tls.connection import STALL_TIMEOUT_SECONDS, TlsConnection, cork_socket
from fedlap.transport.tls.session import READ_FUNCTION_ADDRESS, RECORD_SIZE_BYTES, WRITE_FUNCTION_ADDRESS
from fedlap.transport.tls.socket_memory import compute_buffer_share, has_tcp_memory
from fedlap.transport.tls.workers import BUFFER_SIZE_BYTES, TransferWorkers

MAX_INLINE_BYTES = 2**20
"""The event loop moves a payload of up to this size: threads would spend more on the interpreter lock.

The whole payload's size decides, so that the ranges of a large one do not all land on the event loop.
"""

_CHECK_INTERVAL_SECONDS = 2.0
_BUFFERS_PER_STEP = 4
_MAX_RECORDS_PER_BUFFER = 128
# Below the size of a buffer, so that a step needs no second one for a few more bytes.
_MAX_LOW_WATER_BYTES = 7 * BUFFER_SIZE_BYTES // 8
_FIRST_MARK_BYTES = RECORD_SIZE_BYTES + 512
_TAIL_BYTES = 2**17
_FILE_READ_BYTES = 2**18
_SO_BUF_LOCK = 72


class _Transfer:
    def __init__(self, connection: TlsConnection, size_bytes: int, payload_size_bytes: int) -> None:
        self.remaining_bytes = size_bytes
        self._is_inline = payload_size_bytes <= MAX_INLINE_BYTES
        self._connection = connection
        self._socket = connection.socket

    async def _run_in_workers(self, workers: TransferWorkers, is_ready: bool = False) -> None:
        result = self._connection.start_transfer(workers, self._run_step, is_ready)
        stalled_seconds, position = 0.0, (self.remaining_bytes, 0)
        while not (await asyncio.wait([result], timeout=_CHECK_INTERVAL_SECONDS))[0]:
            previous, position = position, (self.remaining_bytes, self._count_unacknowledged_bytes())
            stalled_seconds = stalled_seconds + _CHECK_INTERVAL_SECONDS if position == previous else 0
            if stalled_seconds >= STALL_TIMEOUT_SECONDS:
                raise TimeoutError(f"no byte was transferred for {stalled_seconds} s")
            if stalled_seconds and not self._connection.is_closing():
                self._handle_stall()
        if (error := result.result()) is not None:
            if isinstance(error, OSError):
                self._connection.abort()
                raise ConnectionResetError(str(error)) from error
            raise error

    def _move_records(
        self, function_address: int, buffer: memoryview, min_size_bytes: int
    ) -> tuple[int, int, OSError | None]:
        """Return the bytes and the records that were moved, and the error that preceded `min_size_bytes`."""
        session = self._connection.session
        size_bytes, record_count, result = repeat_stream_call(
            function_address, session.address, view_bytes(buffer), min_size_bytes, _MAX_RECORDS_PER_BUFFER
        ).tolist()
        self.remaining_bytes -= size_bytes
        return size_bytes, record_count, None if result > 0 else session.create_error(result)

    def _run_step(self, buffer: memoryview) -> bool:
        raise NotImplementedError

    def _count_unacknowledged_bytes(self) -> int:
        return 0

    def _handle_stall(self) -> None:
        pass


class Reception(_Transfer):
    """Passes `first_bytes` and then `size_bytes` from the socket to `consume`, whose exceptions propagate.

    SO_RCVLOWAT makes a slow link cost as few wake-ups per byte as a fast one.
    """

    def __init__(
        self,
        connection: TlsConnection,
        first_bytes: bytes,
        size_bytes: int,
        payload_size_bytes: int,
        consume: Callable[[memoryview], None],
    ) -> None:
        super().__init__(connection, size_bytes, payload_size_bytes)
        self._first_bytes = first_bytes
        self._consume = consume
        self._is_small_range = size_bytes <= _MAX_LOW_WATER_BYTES and not self._is_inline

    async def run(self) -> None:
        try:
            # The first record is not held back, because its consumer may start work that takes long.
            self._set_low_water_mark(min(max(self.remaining_bytes - RECORD_SIZE_BYTES, 1), _FIRST_MARK_BYTES))
            owner = self._connection.owner
            workers = owner.inline_receivers if self._is_inline else owner.receivers
            await self._run_in_workers(workers, is_ready=bool(self._first_bytes))
        finally:
            if not self._connection.is_closing():
                self._set_low_water_mark(1)

    def _run_step(self, buffer: memoryview) -> bool:
        if first_bytes := self._first_bytes:
            self._first_bytes = b""
            self._consume(memoryview(first_bytes))
        for _ in range(_BUFFERS_PER_STEP):
            if not self._read_buffer(buffer[: self.remaining_bytes]) or not self.remaining_bytes:
                self._update_low_water_mark()
                return not self.remaining_bytes
        # The socket may hold more, and the next step then follows without waiting for further bytes.
        self._set_low_water_mark(1)
        return False

    def _read_buffer(self, buffer: memoryview) -> bool:
        """Consume up to one buffer of whole records. Return whether more may be ready."""
        # A record that is read in part would stay in OpenSSL, where epoll does not see it.
        min_size_bytes = len(buffer) - (0 if len(buffer) == self.remaining_bytes else RECORD_SIZE_BYTES - 1)
        size_bytes, record_count, error = self._move_records(READ_FUNCTION_ADDRESS, buffer, min_size_bytes)
        # Bytes that preceded a failure are kept, so that the sender can resume after them.
        if size_bytes:
            self._consume(buffer[:size_bytes])
        if isinstance(error, ConnectionError):
            raise error
        self._connection.count_records(record_count, size_bytes)
        return error is None

    def _update_low_water_mark(self) -> None:
        if self.remaining_bytes > _TAIL_BYTES and not self._is_small_range:
            share_bytes = compute_buffer_share(self._connection.owner.receivers.transfer_count)
            # Halving leaves little work for the moment when all uploads of a round end.
            self._set_low_water_mark(min(self.remaining_bytes // 2, _MAX_LOW_WATER_BYTES, share_bytes))
        else:
            # OpenSSL may already hold most of one record.
            self._set_low_water_mark(max(self.remaining_bytes - RECORD_SIZE_BYTES, 1))

    def _handle_stall(self) -> None:
        """Collect what a very slow or dead link left below the mark."""
        self._set_low_water_mark(1)

    def _set_low_water_mark(self, size_bytes: int) -> None:
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size_bytes)


class FileTransmission(_Transfer):
    """Sends bytes [start, stop) of the file `descriptor`."""

    total_sent_bytes: ClassVar[int] = 0
    """Of all files that this process has sent."""

    def __init__(self, connection: TlsConnection, descriptor: int, start: int, stop: int) -> None:
        super().__init__(connection, stop - start, os.fstat(descriptor).st_size)
        self._descriptor = descriptor
        self._stop = stop
        self._is_buffer_limited = False

    async def run(self) -> None:
        self._enlarge_send_buffer(min(self.remaining_bytes, BUFFER_SIZE_BYTES))
        owner = self._connection.owner
        try:
            await self._run_in_workers(owner.inline_senders if self._is_inline else owner.senders)
        finally:
            if self._is_buffer_limited:
                with contextlib.suppress(OSError):
                    self._socket.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, 0)

    def _count_unacknowledged_bytes(self) -> int:
        """The socket is writable only after a third of its buffer has drained, which can take minutes."""
        if self._connection.is_closing():
            return 0
        return int.from_bytes(fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4)), sys.byteorder)

    def _limit_send_buffer(self) -> None:
        """The kernel's own tuning gives each of thousands of downloads megabytes."""
        share_bytes = compute_buffer_share(self._connection.owner.senders.transfer_count)
        if share_bytes < BUFFER_SIZE_BYTES or self._is_buffer_limited:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, share_bytes)
            self._is_buffer_limited = True

    def _enlarge_send_buffer(self, size_bytes: int) -> None:
        """Let the kernel take `size_bytes` in one step, where a slow link would need a dozen."""
        # Linux before 5.14 cannot resume its own tuning of the size, which larger bodies need.
        with contextlib.suppress(OSError):
            if self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) < size_bytes and has_tcp_memory():
                lock_flags = self._socket.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK)
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size_bytes)
                self._socket.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, lock_flags)

    def _run_step(self, buffer: memoryview) -> bool:
        self._limit_send_buffer()
        error = None
        with cork_socket(self._socket):
            for _ in range(_BUFFERS_PER_STEP):
                if error or not self.remaining_bytes:
                    break
                # After a blocked write, this reads the same bytes again, as OpenSSL requires.
                data = self._read_file(buffer[: min(self.remaining_bytes, _FILE_READ_BYTES)])
                sent_bytes, _, error = self._move_records(WRITE_FUNCTION_ADDRESS, data, len(data))
                FileTransmission.total_sent_bytes += sent_bytes
        if isinstance(error, ConnectionError):
            raise error
        return not self.remaining_bytes

    def _read_file(self, buffer: memoryview) -> memoryview:
        return read_file_range(self._descriptor, buffer, self._stop - self.remaining_bytes)


def read_file_range(descriptor: int, buffer: memoryview, offset: int) -> memoryview:
    if os.preadv(descriptor, [buffer], offset) < len(buffer):
        raise IntegrityError(f"the file ends before offset {offset + len(buffer)}")
    return buffer
