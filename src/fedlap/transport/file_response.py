"""Responses that stream an immutable file over TLS."""

import os
from collections.abc import Mapping
from pathlib import Path

from aiohttp import ETag, web

from fedlap.protocol.errors import NotFoundError
from fedlap.transport.tls.connection import get_connection
from fedlap.transport.tls.session import RECORD_SIZE_BYTES
from fedlap.transport.tls.transfers import FileTransmission, read_file_range


async def send_file(
    request: web.Request, path: Path, etag: str, headers: Mapping[str, str] | None = None
) -> web.StreamResponse:
    """Answer GET or HEAD with `path`, honouring the conditions on `etag`, and Range in a GET.

    `etag` must identify the content. aiohttp's FileResponse derives its validator from the modification
    time, which differs between nodes, and has no write timeout.
    """
    try:
        file = path.open("rb", buffering=0)
    except FileNotFoundError:
        raise NotFoundError(f"blob {etag} does not exist") from None
    with file:
        size_bytes = os.fstat(file.fileno()).st_size
        headers = {
            "Content-Type": "application/octet-stream",
            "ETag": f'"{etag}"',
            "Accept-Ranges": "bytes",
            # Without "public", a shared cache stores no reply to a request with Authorization.
            "Cache-Control": "max-age=31536000, immutable",
            **(headers or {}),
        }
        if request.if_match and not any(
            _matches_etag(tag, etag) and not tag.is_weak for tag in request.if_match
        ):
            return web.Response(status=412)
        if any(_matches_etag(tag, etag) for tag in request.if_none_match or ()):
            return web.Response(status=304, headers=headers)
        start, stop, status = 0, size_bytes, 200
        if request.method == "GET" and (byte_range := _get_range(request, etag)) is not None:
            start, stop, _ = byte_range.indices(size_bytes)
            if start >= stop:
                return web.Response(status=416, headers={"Content-Range": f"bytes */{size_bytes}"})
            status, headers["Content-Range"] = 206, f"bytes {start}-{stop - 1}/{size_bytes}"
        if request.method == "GET" and size_bytes <= RECORD_SIZE_BYTES:
            # One write with the headers costs less than setting up a transfer.
            return web.Response(status=status, headers=headers, body=_read_body(file.fileno(), start, stop))
        response = web.StreamResponse(status=status, headers=headers)
        response.content_length = stop - start
        await response.prepare(request)
        if request.method != "HEAD":
            await _send_range(request, file.fileno(), start, stop)
        return response


def _read_body(descriptor: int, start: int, stop: int) -> bytes:
    """Report a read error as a transfer does: as the cause of a ConnectionResetError, which is temporary."""
    try:
        body = bytes(read_file_range(descriptor, memoryview(bytearray(stop - start)), start))
    except OSError as error:
        raise ConnectionResetError(str(error)) from error
    FileTransmission.total_sent_bytes += len(body)
    return body


def _matches_etag(tag: ETag, etag: str) -> bool:
    return tag.value in ("*", etag)


def _get_range(request: web.Request, etag: str) -> "slice[int, int, int] | None":
    """Return the single range of bytes that applies. RFC 9110 lets a server ignore any other Range."""
    if "Range" not in request.headers or request.headers.get("If-Range") not in (None, f'"{etag}"'):
        return None
    try:
        byte_range = request.http_range
    except ValueError:
        return None
    # aiohttp reads a suffix of length 0 as the whole file.
    is_empty_suffix = byte_range.start == 0 and request.headers["Range"].startswith("bytes=-")
    return slice(0, 0, 1) if is_empty_suffix else byte_range


async def _send_range(request: web.Request, descriptor: int, start: int, stop: int) -> None:
    connection = get_connection(request)
    async with connection.acquire_socket():
        await FileTransmission(connection, descriptor, start, stop).run()
