"""One HTTP request of a resumable upload, with progress taken from TCP acknowledgements.

Bytes that were written may sit in socket buffers for seconds, and a frozen aggregator holds its answer.
Neither the writes nor the answer therefore tell the link's rate, or whether the transfer has stalled.
"""

import asyncio
import contextlib
import socket
import struct
import sys
import time
from collections.abc import Mapping
from typing import Any

import aiohttp
from aiohttp.abc import AbstractStreamWriter

from fedlap.client.interfaces import PendingUpdate
from fedlap.client.state.links import LossSample
from fedlap.protocol.device_messages import (
    TICKET_HEADER,
    UPLOAD_LENGTH_HEADER,
    UPLOAD_OFFSET_HEADER,
    UPLOAD_PATH,
    UploadReply,
)
from fedlap.protocol.errors import UnavailableError
from fedlap.transport.http_client import HttpClient, read_reply

_CHUNK_BYTES = 128 * 1024
_MAX_REPLY_BYTES = 64 * 1024
_ANSWER_TIMEOUT_FACTOR = 3
"""A busy aggregator may still be reading an acknowledged body. Sending it again would add to the load."""
# tcpi_unacked, tcpi_total_retrans, tcpi_bytes_acked and tcpi_notsent_bytes of Linux's struct tcp_info.
_TCP_INFO = struct.Struct("=24xI72xI16xQ16xI")
# Some builds of Python lack socket.TCP_NOTSENT_LOWAT.
_LINUX_TCP_NOTSENT_LOWAT = 25
_NO_TIMEOUT = aiohttp.ClientTimeout()


class UploadRequest(aiohttp.Payload):
    """Sends the range (start, stop) of `update`. Without a range it only asks for the upload's status."""

    def __init__(self, update: PendingUpdate, byte_range: tuple[int, int] | None) -> None:
        super().__init__(None, content_type="application/octet-stream")
        self._update = update
        self._offset = byte_range[0] if byte_range else None
        self._length_bytes = byte_range[1] - byte_range[0] if byte_range else 0
        self._transport: asyncio.Transport | None = None
        self._written_bytes = 0
        self._initial_acknowledged_bytes: int | None = None
        self._local_error: Exception | None = None
        self._is_answered = False
        self.started_at = self.progressed_at = time.monotonic()
        self.delivered_bytes = 0
        self.loss_sample = LossSample()
        self.response_headers: Mapping[str, str] = {}

    @property
    def size(self) -> int:
        return self._length_bytes

    @property
    def consumed(self) -> bool:
        """True stops aiohttp from repeating the request at an outdated offset."""
        return True

    async def send_body(self, http: HttpClient, server_url: str) -> UploadReply:
        try:
            reply = await self._request_reply(http, server_url)
        except UnavailableError:
            if self._local_error is not None:
                raise self._local_error from None
            raise
        self._poll_socket()
        self._is_answered = True
        is_stored = reply.status in ("received", "partial") and not reply.retry_after_seconds
        if is_stored and self._written_bytes == self._length_bytes:
            self._record_progress(self._length_bytes, is_drained=True)
        return reply

    async def write(self, writer: AbstractStreamWriter) -> None:
        try:
            await self._write_body(writer)
        except (ConnectionError, TimeoutError):
            raise
        except Exception as error:
            # aiohttp would report it as a broken connection, which is retried for ever.
            self._local_error = error
            raise

    async def _write_body(self, writer: AbstractStreamWriter) -> None:
        assert isinstance(writer, aiohttp.http.StreamWriter) and self._offset is not None
        self._transport = writer.transport
        self.started_at = self.progressed_at = time.monotonic()
        if (connection := self._get_socket()) is not None:
            if sys.platform == "linux":
                # Bounds the kernel's queue, which would otherwise grow to megabytes on a slow link.
                connection.setsockopt(socket.IPPROTO_TCP, _LINUX_TCP_NOTSENT_LOWAT, 2 * _CHUNK_BYTES)
            # A close resets the connection, so that an abandoned upload stops using the link at once.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._poll_socket()
        while (remaining_bytes := self._length_bytes - self._written_bytes) > 0:
            offset = self._offset + self._written_bytes
            data = await self._update.payload.read(offset, min(_CHUNK_BYTES, remaining_bytes))
            if self._get_socket() is None:
                raise ConnectionResetError("the connection is closed")
            await writer.write(data)
            self._written_bytes += len(data)

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("an update is not text")

    async def _request_reply(self, http: HttpClient, server_url: str) -> UploadReply:
        payload = self._update.payload
        headers = {TICKET_HEADER: self._update.ticket}
        if self._offset is not None:
            headers |= {
                UPLOAD_LENGTH_HEADER: str(payload.size_bytes),
                UPLOAD_OFFSET_HEADER: str(self._offset),
            }
        method, body = ("GET", None) if self._offset is None else ("PUT", self)
        url = server_url + UPLOAD_PATH.format(digest=payload.digest)
        try:
            async with http.request(method, url, headers=headers, data=body, timeout=_NO_TIMEOUT) as response:
                self.response_headers = response.headers
                reply = await read_reply(response, UploadReply, _MAX_REPLY_BYTES)
        except BaseException:
            self._abort_connection()
            raise
        if self._written_bytes < self._length_bytes:
            self._abort_connection()
        return reply

    def is_stalled(self, timeout_seconds: float) -> bool:
        """Update delivered_bytes, and return whether it has not grown for too long."""
        if self._is_answered:
            return False
        self._poll_socket()
        factor = _ANSWER_TIMEOUT_FACTOR if 0 < self._length_bytes == self.delivered_bytes else 1
        return time.monotonic() - self.progressed_at >= factor * timeout_seconds

    def _poll_socket(self) -> None:
        connection = self._get_socket()
        if connection is None:
            return
        if sys.platform != "linux":
            self._record_progress(self._written_bytes, is_drained=False)
            return
        with contextlib.suppress(OSError, struct.error):
            information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            unacknowledged_segments, retransmission_count, acknowledged_bytes, unsent_bytes = (
                _TCP_INFO.unpack(information)
            )
            self.loss_sample = LossSample(acknowledged_bytes, retransmission_count)
            if self._initial_acknowledged_bytes is None:
                self._initial_acknowledged_bytes = acknowledged_bytes
            delivered_bytes = acknowledged_bytes - self._initial_acknowledged_bytes
            is_queue_empty = unacknowledged_segments == unsent_bytes == 0
            self._record_progress(delivered_bytes, is_queue_empty and delivered_bytes >= self._length_bytes)

    def _record_progress(self, delivered_bytes: int, is_drained: bool) -> None:
        # TCP also counts TLS framing, so the last byte counts only once the queue is empty.
        delivered_bytes = min(delivered_bytes, self._length_bytes - (not is_drained))
        if delivered_bytes > self.delivered_bytes:
            self.delivered_bytes, self.progressed_at = delivered_bytes, time.monotonic()

    def _get_socket(self) -> Any:
        if self._transport is None or self._transport.is_closing():
            return None
        return self._transport.get_extra_info("socket")

    def _abort_connection(self) -> None:
        if self._transport is not None:
            self._transport.abort()
