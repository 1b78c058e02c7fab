"""One attempt at a resumable download, over one or several connections."""

import asyncio
import time
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from http import HTTPStatus

import aiohttp

from fedlap.client.download.read_batcher import ReadBatcher
from fedlap.client.events import DownloadEnded, Observer
from fedlap.client.interfaces import DownloadSink
from fedlap.client.parts import transfer_parts
from fedlap.client.state.links import ConnectionTuner, RateMonitor
from fedlap.client.state.operations import DownloadProgress, FetchBlob, TransferMeasured
from fedlap.protocol.cdn import format_cdn_path
from fedlap.protocol.errors import IntegrityError, UnauthenticatedError, UnavailableError
from fedlap.transport.http_client import HttpClient

_FIRST_PART_BYTES = 32 * 1024
"""The first part of a split download waits for the server to build the body, and reveals its size."""


class DownloadAttempt:
    def __init__(self, fetch: FetchBlob, http: HttpClient, sink: DownloadSink) -> None:
        self._fetch = fetch
        self._http = http
        self._sink = sink
        self._size_bytes = 0
        self._received_bytes = 0
        self._finishing_bytes = 0
        """The body's size while the sink verifies it."""
        self._chunks: dict[int, bytes] = {}
        """Received data by offset, until the sink has all bytes before it."""
        self._write_lock = asyncio.Lock()
        # The clock runs from the first response headers to the last byte: it excludes a hold and a stall.
        self._started_at = self._received_at = 0.0

    def get_progress(self) -> DownloadProgress:
        size_bytes = self._finishing_bytes or self._sink.size_bytes
        return DownloadProgress(self._fetch.download, size_bytes, self._size_bytes)

    async def run(
        self,
        tuner: ConnectionTuner,
        min_connection_count: int,
        report_event: Observer,
        report_rate: Callable[[TransferMeasured], None],
    ) -> None:
        """Add the verified blob to the store. After an error or a cancellation, the next attempt resumes."""
        fetch, sink, started_at, is_complete = self._fetch, self._sink, time.monotonic(), False
        self._tuner = tuner
        tuner.start_transfer(fetch.timeout_seconds)
        is_split = min_connection_count > 1 or tuner.should_split(fetch.expected_bytes - sink.size_bytes)
        try:
            await self._receive_first_part(sink.size_bytes + _FIRST_PART_BYTES if is_split else None)
            if sink.size_bytes < self._size_bytes:
                ranges = [(sink.size_bytes, self._size_bytes)]
                await transfer_parts(ranges, self._receive_part, tuner, min_connection_count)
            elif not is_split:
                tuner.record_part(self._received_bytes, self._received_at - self._started_at, 1)
            self._finishing_bytes = sink.size_bytes
            await sink.finish()
            is_complete = True
        except UnauthenticatedError as error:
            if fetch.cdn_query is None:
                raise
            raise UnavailableError(f"{fetch.url}, which gets no token, requires one: {error}") from None
        finally:
            self._finishing_bytes = 0
            size_bytes, duration_seconds = self._received_bytes, time.monotonic() - started_at
            body_seconds = self._received_at - self._started_at
            report_rate(TransferMeasured(False, size_bytes, body_seconds, is_from_cache=fetch.is_from_cache))
            report_event(DownloadEnded(fetch.download, fetch.url, size_bytes, duration_seconds, is_complete))

    async def _receive_first_part(self, stop: int | None) -> None:
        sink = self._sink

        async def restart_unless_resumed(response: aiohttp.ClientResponse) -> None:
            restart_statuses = (HTTPStatus.OK, HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
            if sink.size_bytes and response.status in restart_statuses:
                await sink.discard()

        # The range starts at the last byte held, so it is satisfiable even if the sink has the whole body.
        start = max(sink.size_bytes - 1, 0)
        async with self._request_range(start, stop, raise_for_status=restart_unless_resumed) as response:
            self._started_at = self._received_at = now = time.monotonic()
            self._monitor = RateMonitor(self._fetch.usual_rate, self._fetch.timeout_seconds / 2, now)
            total = response.headers.get("Content-Range", "").rpartition("/")[2]
            self._size_bytes = int(total) if total.isdecimal() else response.content_length or 0
            await response.content.read(min(sink.size_bytes, 1))
            await self._copy_body(response, sink.size_bytes)

    async def _receive_part(self, start: int, stop: int) -> bool:
        async with self._request_range(start, stop) as response:
            if response.headers.get("Content-Range") != f"bytes {start}-{stop - 1}/{self._size_bytes}":
                raise UnavailableError(f"{self._fetch.url} did not answer with the range from {start}")
            await self._copy_body(response, start)
        return True

    def _request_range(
        self, start: int, stop: int | None, **options: object
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        fetch = self._fetch
        headers = {"Range": f"bytes={start}-{stop - 1 if stop else ''}"} if start or stop else {}
        timeout = aiohttp.ClientTimeout(connect=fetch.timeout_seconds, sock_read=fetch.timeout_seconds)
        url = fetch.url + fetch.download.path
        if fetch.cdn_query is not None:
            url = f"{fetch.url}{format_cdn_path(fetch.download.path)}?{fetch.cdn_query}"
            options |= self._http.create_anonymous_options()
        return self._http.request("GET", url, headers=headers, timeout=timeout, **options)

    async def _copy_body(self, response: aiohttp.ClientResponse, offset: int) -> None:
        download, sink = self._fetch.download, self._sink
        # A cache repeats the grant that the aggregator once gave to it.
        self._tuner.apply_grant({} if self._fetch.is_from_cache else response.headers)
        batcher, started_at = ReadBatcher(response, self._fetch.timeout_seconds), time.monotonic()
        try:
            while data := await response.content.readany():
                self._received_at = now = time.monotonic()
                batcher.update_low_water_mark(now - started_at)
                self._chunks[offset] = data
                offset += len(data)
                self._received_bytes += len(data)
                async with self._write_lock:
                    if offset > download.max_size_bytes:
                        await sink.discard()
                        raise IntegrityError(f"{download.path} exceeds {download.max_size_bytes} bytes")
                    while chunk := self._chunks.pop(sink.size_bytes, None):
                        await sink.write(chunk)
                if self._monitor.is_too_slow(self._received_bytes, self._size_bytes - offset, 0, now):
                    raise UnavailableError(f"{self._fetch.url} sends far below the usual rate")
        finally:
            batcher.close()
