"""Responses that stream an immutable file over TLS."""

import os
from pathlib import Path

from aiohttp import web

from fedlap.protocol.errors import InvalidInputError, NotFoundError
from fedlap.transport.request_body import get_connection
from fedlap.transport.tls.transfers import FileTransmission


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
            await _send_range(request, file.fileno(), start, stop)
        return response


async def _send_range(request: web.Request, descriptor: int, start: int, stop: int) -> None:
    connection = get_connection(request)
    async with connection.acquire_socket():
        await FileTransmission(connection, descriptor, start, stop).run()
