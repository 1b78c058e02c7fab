"""Has the key holders check a round's complete masked uploads, in batches."""

import asyncio
import contextlib
import itertools
import logging
import math
import time

from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.aggregator.upload.spool import SpooledUpload
from fedlap.protocol.errors import FedlapError, InvalidInputError, NotFoundError
from fedlap.protocol.key_holder_messages import CheckRequest
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.retry import Backoff
from fedlap.runtime.tasks import run_all

_TIMEOUT_SECONDS = 1.0
_HINT_INTERVAL_SECONDS = 0.25
# The key holders answer one such request of each of a dozen aggregators within the timeout.
_ENVELOPES_PER_REQUEST = 128
# A distant verdict takes two round trips and more, for which the next batch must not wait.
_MAX_REQUESTS_IN_FLIGHT = 4
_BATCH_SECONDS = 0.05
"""The least time between two requests in flight, unless the second one is full."""

logger = logging.getLogger(__name__)


async def check_continuously(open_round: OpenRound, key_holders: KeyHolderClient) -> None:
    sent_times: dict[SpooledUpload, float] = {}
    senders = (_send_queries(open_round, key_holders, sent_times) for _ in range(_MAX_REQUESTS_IN_FLIGHT))
    await run_all(*senders, _send_hints(open_round, key_holders))


async def _send_queries(
    open_round: OpenRound, key_holders: KeyHolderClient, sent_times: dict[SpooledUpload, float]
) -> None:
    """Keep one request in flight. `sent_times` has the uploads in the requests of all senders."""
    backoff = Backoff()
    while True:
        await open_round.changed.wait_until(lambda: open_round.unchecked.keys() - sent_times.keys())
        unsent = (upload for upload in open_round.unchecked if upload not in sent_times)
        uploads, now = list(itertools.islice(unsent, _ENVELOPES_PER_REQUEST)), time.monotonic()
        wait_seconds = max(sent_times.values(), default=-math.inf) + _BATCH_SECONDS - now
        if wait_seconds > 0 and len(uploads) < _ENVELOPES_PER_REQUEST:
            await asyncio.sleep(wait_seconds)
            continue
        sent_times.update(dict.fromkeys(uploads, now))
        queries = tuple(upload.sampler.create_query(upload.digest) for upload in uploads if upload.sampler)
        try:
            reply = await key_holders.check_updates(
                CheckRequest(open_round.reference, queries), _TIMEOUT_SECONDS
            )
        except FedlapError as error:
            logger.warning("the range check of round %d failed: %s", open_round.number, error)
            is_refusal = isinstance(error, InvalidInputError | NotFoundError)
            open_round.is_job_refused = is_refusal and key_holders.is_configured
            await backoff.sleep()
        else:
            open_round.is_job_refused = False
            backoff.reset()
            open_round.record_verdicts(zip(uploads, reply.results, strict=True))
        for upload in uploads:
            del sent_times[upload]


async def _send_hints(open_round: OpenRound, key_holders: KeyHolderClient) -> None:
    """Paced uploads all end at the deadline. Hints let the key holders do their work before it."""
    hinted: set[SpooledUpload] = set()
    while open_round.job.masking is not None:
        await open_round.changed.wait_until(lambda: open_round.transfers)
        hints = {
            upload: upload.sampler.hint
            for client_id in open_round.transfers
            if (upload := open_round.uploads.get(client_id)) is not None and upload not in hinted
            if upload.sampler and upload.sampler.hint and upload.contribution is None
        }
        batch = dict(itertools.islice(hints.items(), _ENVELOPES_PER_REQUEST))
        hinted.update(batch)
        if batch:
            # A lost hint costs only time.
            with contextlib.suppress(FedlapError):
                request = CheckRequest(open_round.reference, (), tuple(batch.values()))
                await key_holders.check_updates(request, _TIMEOUT_SECONDS)
        if len(batch) == len(hints):
            await asyncio.sleep(_HINT_INTERVAL_SECONDS)
