"""Responses that stream an immutable file over TLS."""

import asyncio
import os
from pathlib import Path
from typing import BinaryIO

from aiohttp import web

from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError

WRITE_TIMEOUT_SECONDS = 60.0
"""A reader that accepts no chunk for this long is disconnected."""

_CHUNK_SIZE_BYTES = 256 * 2**10
_WRITE_BUFFER_BYTES = 16 * 2**10


async def send_file(request: web.Request, path: Path, etag: str) -> web.StreamResponse:
    """Answer GET or HEAD with `path`, honouring Range and If-Range. `etag` must identify its content.

    aiohttp's FileResponse derives its validator from the modification time, which differs between
    nodes, and has no write timeout.
    """
    try:
        file = path.open("rb", buffering=0)
    except FileNotFoundError:
        raise NotFoundError(f"blob {etag} does not exist") from None
    with file:
        size_bytes = os.fstat(file.fileno()).st_size
        response = web.StreamResponse(
            headers={
                "Content-Type": "application/octet-stream",
                "ETag": f'"{etag}"',
                "Accept-Ranges": "bytes",
                # Without "public", a shared cache stores no reply to a request with Authorization.
                "Cache-Control": "max-age=31536000, immutable",
            }
        )
        start, stop = 0, size_bytes
        if "Range" in request.headers and request.headers.get("If-Range") in (None, f'"{etag}"'):
            try:
                start, stop, _ = request.http_range.indices(size_bytes)
            except ValueError:
                raise InvalidInputError("the Range header must name one range of bytes") from None
            if start >= stop:
                return web.Response(status=416, headers={"Content-Range": f"bytes */{size_bytes}"})
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size_bytes}"
        response.content_length = stop - start
        await response.prepare(request)
        if request.method != "HEAD":
            await _send_range(request, response, file, start, stop)
        return response


async def _send_range(
    request: web.Request, response: web.StreamResponse, file: BinaryIO, offset: int, stop: int
) -> None:
    transport = request.transport
    if transport is None:
        raise ConnectionResetError("the connection closed before the body was sent")
    transport.set_write_buffer_limits(high=_WRITE_BUFFER_BYTES)
    while offset < stop:
        chunk = await _read_chunk(file, offset, min(_CHUNK_SIZE_BYTES, stop - offset))
        if not chunk:
            raise IntegrityError(f"the file ends at offset {offset}, before {stop}")
        offset += len(chunk)
        async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
            await response.write(chunk)
        # A fast reader never blocks the write, and would otherwise hold the event loop for the whole file.
        await asyncio.sleep(0)


async def _read_chunk(file: BinaryIO, offset: int, size_bytes: int) -> bytes | memoryview:
    """Read from the page cache on the event loop, and from the disk in a worker thread."""
    buffer = bytearray(size_bytes)
    try:
        return memoryview(buffer)[: os.preadv(file.fileno(), [buffer], offset, os.RWF_NOWAIT)]
    except OSError:
        return await asyncio.to_thread(os.pread, file.fileno(), size_bytes, offset)
