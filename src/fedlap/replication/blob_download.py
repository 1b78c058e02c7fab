"""The download of one blob from one peer, on a distant, slow or flapping link."""

import asyncio
import contextlib
from collections import deque

import aiohttp

from fedlap.protocol.errors import (
    FedlapError,
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from fedlap.storage.blobs import BlobWriter
from fedlap.transport.http_client import HttpClient
from fedlap.transport.streams import read_limited

RANGE_BYTES = 2 * 2**20
"""Linux lets one connection have at most 4 MiB in flight, which is 28 MB/s at 150 ms."""
_PARALLEL_RANGE_COUNT = 12
_CONNECT_TIMEOUT_SECONDS = 3.0
_STALL_TIMEOUT_SECONDS = 5.0
_MAX_TIMEOUT_FACTOR = 8


async def download_rest(http: HttpClient, url: str, writer: BlobWriter, size_bytes: int) -> None:
    """Append the bytes that `writer` lacks. `size_bytes` is 0 unless a distant leader has announced it."""
    if size_bytes > RANGE_BYTES:
        with contextlib.suppress(UnavailableError, InvalidInputError):
            return await _copy_ranges(http, url, writer, size_bytes)
    await _copy_blob(http, url, writer)


async def _copy_ranges(http: HttpClient, url: str, writer: BlobWriter, size_bytes: int) -> None:
    """Append the rest of the blob in order, from ranges that are downloaded in parallel."""

    async def download_range(start: int) -> bytes:
        stop = min(start + RANGE_BYTES, size_bytes)
        timeout = aiohttp.ClientTimeout(
            sock_connect=_CONNECT_TIMEOUT_SECONDS, sock_read=_STALL_TIMEOUT_SECONDS
        )
        headers = {"Range": f"bytes={start}-{stop - 1}"}
        async with http.request("GET", url, headers=headers, timeout=timeout) as response:
            data = await read_limited(response.content, stop - start)
        if len(data) != stop - start:
            raise UnavailableError(f"GET {url} returned {len(data)} bytes for a range of {stop - start}")
        return data

    tasks: deque[asyncio.Task[bytes]] = deque()
    try:
        for start in range(writer.size_bytes, size_bytes, RANGE_BYTES):
            tasks.append(asyncio.create_task(download_range(start)))
            while len(tasks) >= (_PARALLEL_RANGE_COUNT if start + RANGE_BYTES < size_bytes else 1):
                await asyncio.to_thread(writer.write, await tasks.popleft())
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def _copy_blob(http: HttpClient, url: str, writer: BlobWriter) -> None:
    """Resume after every stall or reset, until an attempt makes no progress.

    A stall doubles the timeouts, because a congested link needs longer for one TLS record.
    """
    factor = 1
    while True:
        start_offset = writer.size_bytes
        timeout = aiohttp.ClientTimeout(
            sock_connect=factor * _CONNECT_TIMEOUT_SECONDS, sock_read=factor * _STALL_TIMEOUT_SECONDS
        )
        try:
            return await http.append_download(url, writer, timeout=timeout)
        except (NotFoundError, IntegrityError):
            raise
        except FedlapError as error:
            if writer.size_bytes == start_offset:
                raise UnavailableError(str(error)) from error
            if isinstance(error.__cause__, TimeoutError):
                factor = min(2 * factor, _MAX_TIMEOUT_FACTOR)
