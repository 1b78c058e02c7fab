"""An HTTPS server with timeouts and message limits."""

import asyncio
import contextlib
import functools
import gzip
import logging
import re
from collections.abc import AsyncIterator, Iterable

from aiohttp import web
from aiohttp.http import HttpProcessingError
from OpenSSL import SSL
from prometheus_client import CollectorRegistry, Gauge

from fedlap.protocol.encoding import MessageT, decode_message, encode_message
from fedlap.protocol.errors import (
    InvalidInputError,
    UnavailableError,
)
from fedlap.security.tokens import Identity
from fedlap.transport.access import CONFIRMATION_KEY, IDENTITY_KEY, PACER_KEY
from fedlap.transport.header_limit import HeaderLimitingHandler
from fedlap.transport.middleware import create_middleware
from fedlap.transport.request_pacer import RequestPacer
from fedlap.transport.streams import read_limited
from fedlap.transport.tls.listener import SocketFilter, listen_tls

IDLE_TIMEOUT_SECONDS = 620.0
"""A connection without a complete request header for this long is closed.

A load balancer must close first, or it answers 502. Google Cloud's keeps idle connections for 600 s.
"""
MESSAGE_TIMEOUT_SECONDS = 20.0
DEFAULT_MESSAGE_SIZE_BYTES = 2**20

# After an early reply, the rest of the body is discarded for this long so that no reset overtakes the reply.
_LINGER_SECONDS = 2.0
_SHUTDOWN_TIMEOUT_SECONDS = 0.1
_MIN_COMPRESSED_BYTES = 1024


@contextlib.asynccontextmanager
async def serve_https(
    routes: Iterable[web.RouteDef],
    address: tuple[str, int],
    context: SSL.Context,
    thread_count: int,
    metrics: CollectorRegistry,
    divert_socket: SocketFilter | None = None,
) -> AsyncIterator[None]:
    application = web.Application(middlewares=[create_middleware(metrics)])
    application[PACER_KEY] = RequestPacer()
    application.add_routes(routes)
    runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS)
    await runner.setup()
    server = runner.server
    assert server is not None
    protocol_factory = functools.partial(
        HeaderLimitingHandler,
        server,
        loop=asyncio.get_running_loop(),
        access_log=None,  # type: ignore[arg-type]
        auto_decompress=False,
        keepalive_timeout=IDLE_TIMEOUT_SECONDS,
        lingering_time=_LINGER_SECONDS,
    )
    connections = Gauge("fedlap_http_connections", "Open TLS connections.", registry=metrics)
    connections.set_function(lambda: len(server.connections))
    logging.getLogger("aiohttp.server").addFilter(_is_server_failure)
    try:
        async with listen_tls(protocol_factory, *address, context, thread_count, divert_socket):
            yield
    finally:
        await runner.cleanup()


def get_identity(request: web.Request) -> Identity:
    return request[IDENTITY_KEY]


async def read_message(
    request: web.Request, message_type: type[MessageT], max_size_bytes: int = DEFAULT_MESSAGE_SIZE_BYTES
) -> MessageT:
    return decode_message(await read_body(request, max_size_bytes), message_type)


def parse_index(name: str, text: str) -> int:
    if not re.fullmatch("[0-9]{1,15}", text):
        raise InvalidInputError(f"{name} must be a non-negative integer, not {text[:20]!r}")
    return int(text)


async def read_body(request: web.Request, max_size_bytes: int) -> bytes:
    """Return the body, which must arrive within MESSAGE_TIMEOUT_SECONDS and `max_size_bytes`."""
    if (request.content_length or 0) > max_size_bytes:
        raise InvalidInputError(f"Content-Length exceeds the limit of {max_size_bytes} bytes")
    # A body that arrived with its header needs no timer.
    timeout_seconds = None if request.content.is_eof() else MESSAGE_TIMEOUT_SECONDS
    try:
        async with asyncio.timeout(timeout_seconds):
            body = await read_limited(request.content, max_size_bytes)
    except TimeoutError:
        raise UnavailableError(f"the body did not arrive within {timeout_seconds} s") from None
    # The node's lease may have ended meanwhile.
    if timeout_seconds is not None and CONFIRMATION_KEY in request:
        await request[CONFIRMATION_KEY]()
    return body


def create_response(message: object = None) -> web.Response:
    if message is None:
        return web.Response()
    return web.Response(body=encode_message(message), content_type="application/json")


def create_compressed_response(request: web.Request, message: object) -> web.Response:
    """Its length depends on the content, so `message` must hold no secret that recurs beside chosen text."""
    body, headers = encode_message(message), {}
    if len(body) >= _MIN_COMPRESSED_BYTES and "gzip" in request.headers.get("Accept-Encoding", ""):
        body, headers = gzip.compress(body, compresslevel=1, mtime=0), {"Content-Encoding": "gzip"}
    return web.Response(body=body, content_type="application/json", headers=headers)


def _is_server_failure(record: logging.LogRecord) -> bool:
    """Drop aiohttp's traceback for a malformed request: it quotes the request, which may hold a token."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))
