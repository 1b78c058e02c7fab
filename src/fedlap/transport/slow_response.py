"""An empty response whose delay may exceed the caller's read timeout."""

import asyncio
from collections.abc import Coroutine
from typing import Any

from aiohttp import web

from fedlap.transport.server import create_response

_BYTE_INTERVAL_SECONDS = 4.0
_STATUS_LINE_PREFIX = b"HTTP/1.1 "
_RESPONSE = _STATUS_LINE_PREFIX + b"200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


async def respond_after(request: web.Request, operation: Coroutine[Any, Any, object]) -> web.Response:
    """Answer 200 once `operation` ends. Meanwhile, for 36 s, send one byte of "HTTP/1.1 " every 4 s.

    No interim response suits every client: Node's fetch fails on 100, and Python's http.client takes any
    other status as final. If `operation` fails after the first byte, the connection closes without a status.
    """
    transport, sent_count = request.transport, 0
    if transport is None:
        await operation
        return create_response()

    async def send_prefix() -> None:
        nonlocal sent_count
        for byte in _STATUS_LINE_PREFIX:
            await asyncio.sleep(_BYTE_INTERVAL_SECONDS)
            if transport.is_closing():
                return
            transport.write(bytes([byte]))
            sent_count += 1

    sender = asyncio.create_task(send_prefix())
    try:
        await operation
        if sent_count and not transport.is_closing():
            transport.write(_RESPONSE[sent_count:])
    finally:
        sender.cancel()
        if sent_count:  # aiohttp then sends no response of its own.
            transport.close()
    return create_response()
