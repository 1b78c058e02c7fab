"""A check-in worker: it terminates TLS, verifies the token, and has the aggregator answer one request."""

import asyncio
import functools
import gzip
import http
import itertools
import os
import re
import signal
import socket
import sys
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from fedlap.aggregator.offload.channel import (
    MAX_DESCRIPTORS_PER_MESSAGE,
    Channel,
    WorkerReply,
    WorkerRequest,
    WorkerSettings,
)
from fedlap.protocol.device_messages import CHECK_IN_PATH, IDLE_CHECK_IN_ALPN, MAX_CHECK_IN_SIZE_BYTES
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ErrorReply, InvalidInputError, UnauthenticatedError
from fedlap.security.tokens import Identity, RejectedTokenError, TokenVerifier
from fedlap.transport.access import verify_bearer_token
from fedlap.transport.header_limit import MAX_HEADER_SIZE_BYTES
from fedlap.transport.server import MESSAGE_TIMEOUT_SECONDS
from fedlap.transport.tls.listener import TlsListener
from fedlap.transport.tls.session import create_server_context

_MIN_COMPRESSED_BYTES = 2**13
_REQUEST_LINE_PATTERN = re.compile(rf"POST {CHECK_IN_PATH} HTTP/1\.[01]\r\n")
_HEADER_PATTERN = re.compile(r"\r\n(authorization|content-length|accept-encoding):([^\r]*)", re.IGNORECASE)
_LENGTH_PATTERN = re.compile(r"[0-9]{1,9}")
_INVALID_REQUEST_BODY = encode_message(
    ErrorReply(
        InvalidInputError.code,
        f"a connection that offers ALPN {IDLE_CHECK_IN_ALPN} takes one POST {CHECK_IN_PATH}, "
        f"with a Content-Length of at most {MAX_CHECK_IN_SIZE_BYTES} bytes",
    )
)


class _Worker:
    def __init__(self, settings: WorkerSettings) -> None:
        self.channel = Channel(list[WorkerReply], self._handle_reply)
        self.verifier = TokenVerifier(settings.token_keys)
        self.connections: dict[int, _Connection] = {}
        self.numbers = itertools.count()

    def _handle_reply(self, reply: WorkerReply) -> None:
        if connection := self.connections.get(reply.number):
            connection.send_reply(reply.status, reply.headers, reply.body)


class _Connection(asyncio.Protocol):
    def __init__(self, worker: _Worker) -> None:
        self._worker, self._number = worker, next(worker.numbers)
        self._data = b""
        self._accepts_gzip = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(MESSAGE_TIMEOUT_SECONDS, self._transport.abort)
        self._worker.connections[self._number] = self

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()
        del self._worker.connections[self._number]

    def data_received(self, data: bytes) -> None:
        self._data += data
        header, separator, body = self._data.partition(b"\r\n\r\n")
        if len(header) > MAX_HEADER_SIZE_BYTES:
            self._transport.abort()
        elif separator:
            self._handle_request(header.decode("latin-1"), body)

    def send_reply(self, status: int, headers: dict[str, str], body: bytes) -> None:
        headers |= {"Content-Type": "application/json", "Connection": "close"}
        if self._accepts_gzip and len(body) >= _MIN_COMPRESSED_BYTES:
            body, headers["Content-Encoding"] = gzip.compress(body, 6), "gzip"
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        status_line = f"HTTP/1.1 {status} {http.HTTPStatus(status).phrase}"
        self._transport.write(f"{status_line}\r\n{lines}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        self._transport.close()

    def _handle_request(self, header: str, body: bytes) -> None:
        headers = {name.lower(): value.strip() for name, value in _HEADER_PATTERN.findall(header)}
        length = _LENGTH_PATTERN.fullmatch(headers.get("content-length", ""))
        if not _REQUEST_LINE_PATTERN.match(header) or not length or int(length[0]) > MAX_CHECK_IN_SIZE_BYTES:
            self.send_reply(InvalidInputError.http_status, {}, _INVALID_REQUEST_BODY)
        elif len(body) >= (size_bytes := int(length[0])):
            self._transport.pause_reading()
            self._accepts_gzip = "gzip" in headers.get("accept-encoding", "")
            identity: Identity | str
            is_expired = False
            try:
                identity = verify_bearer_token(headers.get("authorization", ""), self._worker.verifier)
            except RejectedTokenError as error:  # A worker has no revocations.
                identity, is_expired = error.identity, True
            except UnauthenticatedError as error:
                identity = str(error)
            self._worker.channel.send_message(
                WorkerRequest(self._number, identity, body[:size_bytes], is_expired)
            )


async def _serve_connections(settings: WorkerSettings) -> None:
    """Return when the aggregator has exited."""

    def receive_sockets() -> None:
        message, descriptors, _, _ = socket.recv_fds(source, 1, MAX_DESCRIPTORS_PER_MESSAGE)
        if not message:
            worker.channel.closed.set()
        for descriptor in descriptors:
            listener.adopt_socket(socket.socket(fileno=descriptor))

    loop, worker = asyncio.get_running_loop(), _Worker(settings)
    context = create_server_context(Path(settings.certificate_path), Path(settings.key_path))
    listener = TlsListener(functools.partial(_Connection, worker), context, thread_count=0)
    loop.add_reader(source := socket.socket(fileno=settings.socket_descriptor), receive_sockets)
    await loop.create_unix_connection(
        lambda: worker.channel, sock=socket.socket(fileno=settings.channel_descriptor)
    )
    await worker.channel.closed.wait()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(10)  # Uploads and the requests of invited clients get the processor first.
    uvloop.run(_serve_connections(msgspec.json.decode(sys.argv[1], type=WorkerSettings)))
