"""The upload of a model's blobs: in one request, or after an interruption in resumable segments."""

import io
from pathlib import Path

import aiohttp

from fedlap.protocol import operator_messages as api
from fedlap.transport.http_client import HttpClient, read_reply

_CONNECTION_COUNT = 4
"""Linux lets one connection have at most 4 MiB in flight, which is 35 MB/s at 120 ms."""
_FIRST_SEGMENT_SIZE_BYTES = 64 * 2**10
_MAX_REPLY_SIZE_BYTES = 1024


def _create_timeout(size_bytes: int) -> aiohttp.ClientTimeout:
    return aiohttp.ClientTimeout(total=api.compute_staging_timeout(size_bytes))


class BlobUploader:
    def __init__(self, http: HttpClient) -> None:
        self._http = http
        self._offsets: dict[str, int] = {}
        """By the URL of each upload that has begun and not ended, the bytes that the leader has confirmed."""

    @property
    def connection_count(self) -> int:
        """For concurrent uploads. After an interruption it is 1, because the link may be slow."""
        return 1 if self._offsets else _CONNECTION_COUNT

    def count_staged_bytes(self) -> int:
        return sum(self._offsets.values())

    async def upload_blob(self, url: str, path: Path) -> None:
        """A call after an UnavailableError resumes."""
        size_bytes, segment_size_bytes = path.stat().st_size, _FIRST_SEGMENT_SIZE_BYTES
        with path.open("rb") as file:
            if url not in self._offsets or size_bytes <= segment_size_bytes:
                self._offsets[url] = 0
                async with self._http.request("PUT", url, data=file, timeout=_create_timeout(size_bytes)):
                    pass
            else:
                while (offset := self._offsets.get(url, 0)) < size_bytes:
                    file.seek(offset)
                    data = file.read(segment_size_bytes)
                    self._offsets[url] = await self._upload_segment(url, data, offset, size_bytes)
                    segment_size_bytes = min(2 * segment_size_bytes, api.MAX_SEGMENT_SIZE_BYTES)
        self._offsets.pop(url, None)

    async def _upload_segment(self, url: str, data: bytes, offset: int, size_bytes: int) -> int:
        segment_url = f"{url}/segments?offset={offset}&size_bytes={size_bytes}"
        async with self._http.request(
            "PUT", segment_url, data=io.BytesIO(data), timeout=_create_timeout(len(data))
        ) as reply:
            return (await read_reply(reply, api.StagedSize, _MAX_REPLY_SIZE_BYTES)).size_bytes
