"""Gets the key holders' verdicts on a round's complete uploads. An upload waits until it has one."""

import asyncio
import itertools
import logging
import time

from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.aggregator.upload.spool import SpooledUpload
from fedlap.protocol.errors import FedlapError, InvalidInputError, NotFoundError, OverloadedError
from fedlap.protocol.key_holder_messages import CheckReply, CheckRequest
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.retry import Backoff
from fedlap.runtime.tasks import run_all

_MIN_TIMEOUT_SECONDS = 1.0
# The key holders open a dozen aggregators' full requests in this time.
_TIMEOUT_SECONDS_PER_QUERY = 0.03
_ENVELOPES_PER_REQUEST = 128
# Larger batches cost the key holders less per hint. An upload without a hint still gets its verdict.
_HINT_INTERVAL_SECONDS = 1.0
_HINT_RETRY_SECONDS = 0.25
# A distant verdict takes two round trips and more, for which the next batch must not wait.
_MAX_REQUESTS_IN_FLIGHT = 4
_BATCH_SECONDS = 0.05
"""The least time between two requests in flight, unless the second one is full."""

logger = logging.getLogger(__name__)


async def check_continuously(open_round: OpenRound, key_holders: KeyHolderClient) -> None:
    checks = _RoundChecks(open_round, key_holders)
    await run_all(*(checks.send_queries() for _ in range(_MAX_REQUESTS_IN_FLIGHT)), checks.send_hints())


class _RoundChecks:
    """After a failure or an incomplete reply only one request is in flight. Each complete reply adds one."""

    def __init__(self, open_round: OpenRound, key_holders: KeyHolderClient) -> None:
        self._round = open_round
        self._key_holders = key_holders
        self._sent_times: dict[SpooledUpload, float] = {}
        """The uploads of the requests in flight."""
        self._request_count = 0
        self._max_request_count = _MAX_REQUESTS_IN_FLIGHT
        self._backoff = Backoff()
        self._retry_time = 0.0
        self._hinted: set[SpooledUpload] = set()
        self._term_id = ""

    async def send_queries(self) -> None:
        """Keep one request in flight, with the oldest uploads that no other has."""
        while True:
            await self._round.changed.wait_until(
                lambda: self._request_count < self._max_request_count and self._list_unsent_uploads(1)
            )
            uploads, send_time = self._list_unsent_uploads(_ENVELOPES_PER_REQUEST), self._retry_time
            if self._sent_times and len(uploads) < _ENVELOPES_PER_REQUEST:
                send_time = max(send_time, max(self._sent_times.values()) + _BATCH_SECONDS)
            if (now := time.monotonic()) < send_time:
                await asyncio.sleep(send_time - now)
                continue
            self._request_count += 1
            self._sent_times.update(dict.fromkeys(uploads, now))
            is_complete = await self._request_verdicts(uploads)
            self._max_request_count = (
                min(self._max_request_count + 1, _MAX_REQUESTS_IN_FLIGHT) if is_complete else 1
            )
            self._request_count -= 1
            for upload in uploads:
                del self._sent_times[upload]
            self._round.changed.notify()

    async def send_hints(self) -> None:
        """Paced uploads all end at the deadline. Hints let the key holders do their work before it."""
        backoff = Backoff(_HINT_RETRY_SECONDS)
        while True:
            await self._round.changed.wait_until(lambda: self._round.transfers)
            hints = {
                upload: upload.hint
                for client_id in self._round.transfers
                if (upload := self._round.uploads.get(client_id)) is not None and upload not in self._hinted
                if upload.hint and upload.contribution is None
            }
            if batch := dict(itertools.islice(hints.items(), _ENVELOPES_PER_REQUEST)):
                try:
                    request = CheckRequest(self._round.reference, (), tuple(batch.values()))
                    await self._send_request(request, _MIN_TIMEOUT_SECONDS)
                except FedlapError as error:
                    await backoff.sleep(_get_retry_seconds(error))
                    continue
                backoff.reset()
                self._hinted.update(batch)
            if len(batch) == len(hints):
                await asyncio.sleep(_HINT_INTERVAL_SECONDS)

    def _list_unsent_uploads(self, max_count: int) -> list[SpooledUpload]:
        unsent = (upload for upload in self._round.unchecked if upload not in self._sent_times)
        return list(itertools.islice(unsent, max_count))

    async def _request_verdicts(self, uploads: list[SpooledUpload]) -> bool:
        """Return whether all `uploads` got one."""
        queries = tuple(upload.query for upload in uploads if upload.query)
        timeout_seconds = _MIN_TIMEOUT_SECONDS + _TIMEOUT_SECONDS_PER_QUERY * (len(queries) - 1)
        try:
            request = CheckRequest(self._round.reference, queries, max_wait_seconds=timeout_seconds)
            reply = await self._send_request(request, timeout_seconds)
        except FedlapError as error:
            logger.warning("the updates of round %d got no verdict: %s", self._round.number, error)
            is_refusal = isinstance(error, InvalidInputError | NotFoundError)
            self._round.is_job_refused = is_refusal and self._key_holders.is_configured
            self._retry_time = time.monotonic() + self._backoff.compute_delay(_get_retry_seconds(error))
            return False
        self._round.is_job_refused = False
        self._backoff.reset()
        results = zip(uploads, reply.results, strict=True)
        self._round.record_verdicts((upload, result) for upload, result in results if result is not None)
        return None not in reply.results

    async def _send_request(self, request: CheckRequest, timeout_seconds: float) -> CheckReply:
        reply = await self._key_holders.check_updates(request, timeout_seconds)
        if reply.term_id != self._term_id:
            self._term_id, self._hinted = reply.term_id, set()
        return reply


def _get_retry_seconds(error: FedlapError) -> float | None:
    return error.retry_after_seconds if isinstance(error, OverloadedError) else None
