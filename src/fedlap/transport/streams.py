"""Reading of HTTP bodies in bounded memory, for servers and clients."""

import asyncio

import aiohttp

from fedlap.protocol.errors import InvalidInputError
from fedlap.storage.blobs import BlobWriter

# Large enough to amortise the switch to a worker thread.
_WRITE_BATCH_BYTES = 2**20


async def read_limited(stream: aiohttp.StreamReader, max_size_bytes: int) -> bytes:
    """Return the rest of `stream`. Raise InvalidInputError as soon as it exceeds `max_size_bytes`."""
    chunks = []
    size_bytes = 0
    while chunk := await stream.readany():
        size_bytes += len(chunk)
        if size_bytes > max_size_bytes:
            raise InvalidInputError(f"the body exceeds the limit of {max_size_bytes} bytes")
        chunks.append(chunk)
    return b"".join(chunks)


async def copy_to_blob(stream: aiohttp.StreamReader, writer: BlobWriter) -> None:
    """Append the rest of `stream` to `writer`. Hashing and disk writes run in a worker thread."""
    batch = bytearray()
    try:
        while chunk := await stream.readany():
            batch += chunk
            if len(batch) >= _WRITE_BATCH_BYTES:
                full_batch, batch = batch, bytearray()
                await asyncio.to_thread(writer.write, full_batch)
    except (aiohttp.ClientError, ConnectionError):
        # The next attempt resumes after these bytes. A slow link may never fill a batch between two stalls.
        await asyncio.to_thread(writer.write, batch)
        raise
    if batch:
        await asyncio.to_thread(writer.write, batch)
