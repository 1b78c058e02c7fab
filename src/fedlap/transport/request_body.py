"""Streaming of a large request body to a blocking consumer."""

import asyncio
from collections.abc import Callable

from aiohttp import web

from fedlap.protocol.errors import InvalidInputError
from fedlap.transport.tls import transfers
from fedlap.transport.tls.connection import STALL_TIMEOUT_SECONDS, TlsConnection, get_connection

Consumer = Callable[[memoryview], None]

_FILLER = bytes(2**18)
_FILLERS_PER_CALLBACK = 32


async def receive_body(request: web.Request, max_size_bytes: int, consume: Consumer) -> None:
    """Pass the body to `consume` in order, in worker threads unless `max_size_bytes` is small.

    The view is valid during the call only. An exception of `consume` propagates, and the connection
    can still carry the reply.
    """
    size_bytes = request.content_length
    if size_bytes is None or size_bytes > max_size_bytes or request.content.is_eof():
        await _receive_from_parser(request, max_size_bytes, consume)
        return
    connection = get_connection(request)
    async with connection.acquire_socket():
        parsed = b"".join(iter(request.content.read_nowait, b""))
        unparsed_bytes = size_bytes - len(parsed)
        # aiohttp defers the end of a body whose last bytes filled its buffer until that buffer is read.
        if not unparsed_bytes:
            return await asyncio.to_thread(consume, memoryview(parsed))
        reception = transfers.Reception(connection, parsed, unparsed_bytes, max_size_bytes, consume)
        del parsed
        try:
            await reception.run()
        finally:
            await _advance_parser(request, connection, unparsed_bytes - reception.remaining_bytes)


async def _receive_from_parser(request: web.Request, max_size_bytes: int, consume: Consumer) -> None:
    size_bytes = 0
    while True:
        async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
            data = await request.content.readany()
        if not data:
            return
        size_bytes += len(data)
        if size_bytes > max_size_bytes:
            raise InvalidInputError(f"the body exceeds the limit of {max_size_bytes} bytes")
        await asyncio.to_thread(consume, memoryview(data))


async def _advance_parser(request: web.Request, connection: TlsConnection, size_bytes: int) -> None:
    """Give aiohttp as many zeros as bypassed it, so that the connection can carry another request."""
    for index, offset in enumerate(range(0, size_bytes, len(_FILLER)), start=1):
        if connection.is_closing():
            return
        request.protocol.data_received(_FILLER[: size_bytes - offset])
        request.content.read_nowait()
        if index % _FILLERS_PER_CALLBACK == 0:
            await asyncio.sleep(0)
