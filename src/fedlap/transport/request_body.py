"""Streaming of a large request body to a blocking consumer."""

import asyncio
from collections.abc import Callable

from aiohttp import web

from fedlap.protocol.errors import InvalidInputError

READ_TIMEOUT_SECONDS = 60.0
"""A sender that delivers no byte for this long is disconnected."""


async def receive_body(
    request: web.Request, max_size_bytes: int, consume: Callable[[memoryview], None]
) -> None:
    """Pass the body to `consume` in order, in worker threads. Its exceptions propagate."""
    size_bytes = 0
    while True:
        async with asyncio.timeout(READ_TIMEOUT_SECONDS):
            data = await request.content.readany()
        if not data:
            return
        size_bytes += len(data)
        if size_bytes > max_size_bytes:
            raise InvalidInputError(f"the body exceeds the limit of {max_size_bytes} bytes")
        await asyncio.to_thread(consume, memoryview(data))
