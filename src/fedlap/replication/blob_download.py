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
PARALLEL_RANGE_COUNT = 12
"""From one peer. More overflow the link's queue, and BBR then keeps a low rate on some connections."""
_TIMEOUT = aiohttp.ClientTimeout(sock_connect=3.0, sock_read=5.0)


async def download_rest(
    http: HttpClient, url: str, writer: BlobWriter, size_bytes: int, slots: asyncio.Semaphore
) -> None:
    """Append the bytes that `writer` lacks. `size_bytes` is 0 unless a distant leader has announced it."""
    if size_bytes > RANGE_BYTES:
        with contextlib.suppress(UnavailableError, InvalidInputError):
            return await _copy_ranges(http, url, writer, size_bytes, slots)
    try:
        await http.complete_download(url, writer, _TIMEOUT)
    except (NotFoundError, IntegrityError, UnavailableError):
        raise
    except FedlapError as error:  # Another peer may accept this node's token.
        raise UnavailableError(str(error)) from error


async def _copy_ranges(
    http: HttpClient, url: str, writer: BlobWriter, size_bytes: int, slots: asyncio.Semaphore
) -> None:
    """Append the rest of the blob in order, from ranges that are downloaded in parallel."""

    async def download_range(start: int) -> bytes:
        stop = min(start + RANGE_BYTES, size_bytes)
        headers = {"Range": f"bytes={start}-{stop - 1}"}
        async with slots, http.request("GET", url, headers=headers, timeout=_TIMEOUT) as response:
            data = await read_limited(response.content, stop - start)
        if len(data) != stop - start:
            raise UnavailableError(f"GET {url} returned {len(data)} bytes for a range of {stop - start}")
        return data

    tasks: deque[asyncio.Task[bytes]] = deque()
    try:
        for start in range(writer.size_bytes, size_bytes, RANGE_BYTES):
            tasks.append(asyncio.create_task(download_range(start)))
            while len(tasks) >= (PARALLEL_RANGE_COUNT if start + RANGE_BYTES < size_bytes else 1):
                await asyncio.to_thread(writer.write, await tasks.popleft())
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
