"""One attempt to send the missing ranges of an update to one aggregator."""

import asyncio
import time
from collections.abc import Callable

from fedlap.client.events import Observer, UploadEnded, UploadStarted
from fedlap.client.parts import transfer_parts
from fedlap.client.state.links import ConnectionTuner, RateMonitor
from fedlap.client.state.operations import SendUpdate, TransferMeasured
from fedlap.client.upload.request import UploadRequest
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.errors import BodyTooLargeError, UnavailableError
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.transport.http_client import HttpClient

_MIN_POLL_SECONDS = 0.05
_POLL_FRACTION = 0.1
"""Poll interval / elapsed time: the relative error of a rate whose answer was held."""


class UploadAttempt:
    def __init__(self, send: SendUpdate, http: HttpClient, tuner: ConnectionTuner) -> None:
        self._send = send
        self._http = http
        self._tuner = tuner
        self._requests: list[UploadRequest] = []
        self._first_parallel_index: int | None = None
        self._reply: UploadReply | None = None
        self._queued_seconds = send.queued_seconds

    async def run(
        self, report_event: Observer, report_rate: Callable[[TransferMeasured], None]
    ) -> UploadReply:
        """Return the last answer. Raise UnavailableError if the aggregator stalls or is too slow."""
        update, ranges, node_id = self._send.update, self._send.ranges, self._send.aggregator.node_id
        report_event(UploadStarted(update, node_id, ranges[0][0] if ranges else None))
        if ranges:
            self._tuner.start_transfer(self._send.timeout_seconds)
        reply = None
        try:
            await run_until_first_exit(self._send_ranges(), self._watch_progress(report_rate))
            reply = self._reply
            assert reply is not None
            return reply
        finally:
            report_rate(self._measure_rate())
            report_event(UploadEnded(update, node_id, self._count_delivered_bytes(), reply))

    async def _send_ranges(self) -> None:
        ranges = self._send.ranges
        if self._send.needs_admission or not ranges:
            await self._send_request(None)
            if not (ranges and self._should_continue()):
                return
            self._queued_seconds += time.monotonic() - self._requests.pop().started_at
        await transfer_parts(ranges, self._send_part, self._tuner)

    def _should_continue(self) -> bool:
        assert self._reply is not None
        return self._reply.status == "partial" and not self._reply.retry_after_seconds

    def _measure_rate(self) -> TransferMeasured:
        """Leave out the parts before a successful probe: the next upload starts with all connections."""
        requests = self._requests[self._first_parallel_index if self._tuner.proven_count > 1 else None :]
        size_bytes = sum(item.delivered_bytes for item in requests)
        seconds = max(item.progressed_at for item in requests) - requests[0].started_at if size_bytes else 0.0
        payload_bytes = self._send.update.payload.size_bytes
        seconds += self._queued_seconds * size_bytes / payload_bytes
        return TransferMeasured(True, size_bytes, seconds, size_bytes == payload_bytes)

    def _count_delivered_bytes(self) -> int:
        return sum(request.delivered_bytes for request in self._requests)

    async def _send_part(self, start: int, stop: int) -> bool:
        if self._first_parallel_index is None and self._tuner.connection_count > 1:
            self._first_parallel_index = len(self._requests)
        while True:
            body_stop = min(stop, start + self._tuner.max_body_bytes)
            try:
                await self._send_request((start, body_stop))
            except BodyTooLargeError:
                if not self._tuner.lower_body_limit(body_stop - start):
                    raise
                continue
            if body_stop == stop or not self._should_continue():
                return self._should_continue()
            start = body_stop

    async def _send_request(self, byte_range: tuple[int, int] | None) -> None:
        self._requests.append(request := UploadRequest(self._send.update, byte_range))
        try:
            reply = await request.send_body(self._http, self._send.aggregator.url)
        except BodyTooLargeError:
            self._requests.remove(request)  # It has neither delivered bytes nor stalled.
            raise
        self._tuner.apply_grant(request.response_headers)
        self._tuner.record_loss(request.loss_sample)
        if self._reply is None or self._reply.status == "partial":
            self._reply = reply

    async def _watch_progress(self, report_rate: Callable[[TransferMeasured], None]) -> None:
        send, started_at = self._send, time.monotonic()
        monitor = RateMonitor(send.usual_rate, send.timeout_seconds / 2, started_at)
        missing_bytes = sum(stop - start for start, stop in send.ranges)
        while True:
            poll_seconds = max(_POLL_FRACTION * (time.monotonic() - started_at), _MIN_POLL_SECONDS)
            await asyncio.sleep(min(poll_seconds, send.timeout_seconds / 4))
            if any(request.is_stalled(send.timeout_seconds) for request in self._requests):
                raise UnavailableError(f"the upload made no progress for {send.timeout_seconds:.1f} s")
            if not (delivered_bytes := self._count_delivered_bytes()):
                # The wait for admission says nothing about the aggregator's rate.
                monitor = RateMonitor(send.usual_rate, send.timeout_seconds / 2, time.monotonic())
            if send.usual_rate is None:
                report_rate(self._measure_rate()._replace(is_running=True))
            remaining_bytes = missing_bytes - delivered_bytes
            lost_bytes = send.update.payload.size_bytes - remaining_bytes
            if monitor.is_too_slow(delivered_bytes, remaining_bytes, lost_bytes, time.monotonic()):
                raise UnavailableError(f"{send.aggregator.node_id} receives far below the usual rate")
