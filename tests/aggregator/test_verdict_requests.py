"""An aggregator's requests while the key holders are overloaded or absent: few, small, and without a loss."""

import asyncio
import contextlib
import itertools
import time
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fedlap.key_holder.envelopes import EnvelopeChecker
from fedlap.key_holder.workers.pool import WorkerPool
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import OverloadedError, UnavailableError
from fedlap.runtime import key_holders
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.transport.config import load_access_profile
from tests.support.aggregators import run_aggregators, start_stalled_upload
from tests.support.cluster import provision_cluster, wait_until

PARAMETER_COUNT = 600_001
DELTA = np.random.default_rng(1).normal(0, 1e-3, PARAMETER_COUNT).astype(np.float32)


@pytest.fixture
async def leader(tmp_path):
    async with run_aggregators(tmp_path, aggregator_count=1) as leader:
        await leader.start_job(PARAMETER_COUNT, clients_per_round=8)
        leader.cohort_ids = [f"client-{index}" for index in range(8)]
        yield leader


async def send_uploads(leader):
    payloads = {client_id: leader.encode_update(client_id, 1, DELTA) for client_id in leader.cohort_ids}
    await asyncio.gather(*(leader.send_upload(key, 1, payload) for key, payload in payloads.items()))


async def wait_for_all_verdicts(leader):
    async def has_all():
        return sorted((await leader.get_status(leader.urls[0])).rounds[0].new_client_ids) == leader.cohort_ids

    await wait_until(has_all)


async def test_a_full_queue_gets_one_request_per_retry_after_and_loses_no_update(leader, monkeypatch):
    check_updates, refusals = KeyHolderClient.check_updates, []

    async def record_refusal(client, request, timeout_seconds):
        start_time = time.monotonic()
        try:
            return await check_updates(client, request, timeout_seconds)
        except OverloadedError as error:
            if len(request.queries) == len(leader.cohort_ids):
                refusals.append((start_time, error.retry_after_seconds))
            raise

    monkeypatch.setattr(KeyHolderClient, "check_updates", record_refusal)
    with monkeypatch.context() as patch:
        patch.setattr(WorkerPool, "estimate_wait_seconds", lambda pool, lane: 5.0)
        uploads = asyncio.create_task(send_uploads(leader))
        await wait_until(lambda: len(refusals) >= 2)
    await uploads
    await wait_for_all_verdicts(leader)
    for (first_time, retry_after_seconds), (second_time, _) in itertools.pairwise(refusals):
        assert second_time - first_time >= retry_after_seconds == 2.5


async def test_queries_that_a_reply_leaves_out_are_sent_again(leader, monkeypatch):
    can_check, omitted = EnvelopeChecker.can_check, set()

    def omit_once(checker, query):
        is_repeated = query.update_digest in omitted
        omitted.add(query.update_digest)
        return is_repeated and can_check(checker, query)

    monkeypatch.setattr(EnvelopeChecker, "can_check", omit_once)
    await send_uploads(leader)
    await wait_for_all_verdicts(leader)


async def test_hints_are_sent_again_after_a_failure_and_to_a_new_leader(leader, monkeypatch):
    prefixes, term_id = [], "first"

    async def check_updates(client, request, timeout_seconds):
        prefixes.extend(hint.prefix for hint in request.hints)
        if len(prefixes) == 1:
            raise OverloadedError("the queue is full", 0.1)
        return api.CheckReply((api.CheckResult("accepted"),) * len(request.queries), term_id)

    monkeypatch.setattr(KeyHolderClient, "check_updates", check_updates)
    payload = leader.encode_update("client-0", 1, DELTA)
    request, resume = await start_stalled_upload(leader, "client-0", 1, payload, len(payload) - 100)
    await wait_until(lambda: len(prefixes) == 2)
    term_id = "second"
    await leader.send_upload("client-1", 1, leader.encode_update("client-1", 1, DELTA))
    await wait_until(lambda: prefixes.count(prefixes[0]) == 3)
    resume.set()
    await request


async def test_a_large_request_is_not_repeated_until_a_key_holder_answers(tmp_path, monkeypatch):
    @contextlib.asynccontextmanager
    async def send_request(http, method, url, data, **options):
        query_counts.append(len(decode_message(data, api.CheckRequest).queries))
        if len(query_counts) <= 4:
            raise UnavailableError("no leader")
        yield Mock(read=AsyncMock(return_value=encode_message(api.CheckReply(()))))

    provision_cluster(tmp_path)
    query_counts, query = [], api.NormQuery("0" * 64, bytes(856), bytes(16), bytes(3176), "0" * 64)
    monkeypatch.setattr(key_holders.HttpClient, "request", send_request)
    client = KeyHolderClient(load_access_profile(tmp_path / "operator.toml"))
    await client.check_updates(api.CheckRequest(api.RoundReference("0" * 64, 1), (query,) * 128), 60.0)
    assert query_counts == [128, 0, 0, 0, 0, 128]
