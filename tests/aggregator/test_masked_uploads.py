"""The key holders' check of uploads on real aggregators."""

import asyncio

import numpy as np
import pytest

from fedlap.aggregation.masking.masked_format import PREFIX_SIZE_BYTES, compute_check_digest, get_sum_offset
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.proof.norm_proof import PROOF_SIZE_BYTES
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.codec.stripes import get_block_values
from fedlap.key_holder.envelopes import EnvelopeChecker
from fedlap.key_holder.workers.tasks import RoundTasks
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.key_holder_messages import MaskSumRequest, RoundReference
from fedlap.runtime.key_holders import KeyHolderClient
from tests.support.aggregators import (
    find_spool_file,
    list_spool_files,
    run_aggregators,
    start_stalled_upload,
)
from tests.support.cluster import wait_until
from tests.support.disk_faults import flip_bit

PARAMETER_COUNT = 600_001
DELTA = np.random.default_rng(1).normal(0, 1e-3, PARAMETER_COUNT).astype(np.float32)


@pytest.fixture
async def leader(tmp_path):
    async with run_aggregators(tmp_path, aggregator_count=2) as leader:
        await leader.start_job(PARAMETER_COUNT, clients_per_round=16, upload_bits="auto")
        leader.cohort_ids = [f"client-{index}" for index in range(16)]
        yield leader


async def list_offered_ids(leader):
    statuses = await asyncio.gather(*map(leader.get_status, leader.urls))
    return sorted(client_id for status in statuses for client_id in status.rounds[0].new_client_ids)


async def test_the_unmasked_sum_is_the_mean_of_the_selection_whichever_aggregator_adds_an_update(leader):
    payloads = {client_id: leader.encode_update(client_id, 1, DELTA) for client_id in leader.cohort_ids}
    await leader.send_upload("late", 1, late := leader.encode_update("late", 1, -DELTA), body=late[:-1])
    for index, (client_id, payload) in enumerate(payloads.items()):
        for aggregator_index in {index % 2, 1}:
            assert (await leader.send_upload(client_id, 1, payload, aggregator_index)).status == "received"

    async def are_all_offered():
        return len(await list_offered_ids(leader)) == 24

    await wait_until(are_all_offered)
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    sums, contributions = await leader.reduce_sums(seal), seal.contributions
    seal = await leader.freeze_round(1)
    seal.holders = {leader.urls[0]: [], leader.urls[1]: contributions}
    await leader.select_updates(seal)
    np.testing.assert_array_equal(await leader.reduce_sums(seal, 5120), sums)

    key_holders, reference = leader.node.key_holders, RoundReference(leader.chain.descriptor_digest, 1)
    check_digest = compute_check_digest(sums, leader.job.masking.ring_bits)
    await key_holders.request_release(reference, contributions, check_digest, 60)
    masks = np.frombuffer(
        await key_holders.fetch_mask_sum(MaskSumRequest(reference, 0, sums.size), 60), sums.dtype
    )
    mean = leader.scheme.unmask_round(1, contributions, sums, masks).mean
    assert np.std(mean - get_block_values(leader.job, 0).gather(DELTA)) < 5e-5


async def test_an_update_that_the_key_holders_refuse_is_named_and_never_offered(leader):
    honest = leader.encode_update("client-0", 1, DELTA)
    payload = leader.encode_update("client-1", 1, DELTA)
    false_proof = bytes(PROOF_SIZE_BYTES)
    replies = [
        await leader.send_upload("client-0", 1, honest),
        await leader.send_upload("client-1", 1, payload[:-PROOF_SIZE_BYTES] + false_proof),
        await leader.send_upload("client-1", 1, payload),
        await leader.send_upload("client-2", 1, leader.encode_update("client-2", 1, DELTA, credential="")),
    ]
    assert [reply.reason for reply in replies] == [None, "values", "repeated", "envelope"]
    assert await list_offered_ids(leader) == ["client-0"]


async def test_no_query_is_sent_about_other_bytes_than_the_client_s_or_a_malformed_proof(leader, monkeypatch):
    """The first two would differ from the query of an aggregator that gets the intact update."""
    queries, check_envelope = [], EnvelopeChecker.check_envelope
    monkeypatch.setattr(
        EnvelopeChecker,
        "check_envelope",
        lambda checker, query: queries.append(query) or check_envelope(checker, query),
    )
    payload = leader.encode_update("client-0", 1, DELTA)
    other_words = payload[:PREFIX_SIZE_BYTES] + bytes(8) + payload[PREFIX_SIZE_BYTES + 8 :]
    replies = [
        await leader.send_upload("client-0", 1, payload, body=payload[:-8] + bytes(8)),
        await leader.send_upload("client-1", 1, other_words),
        await leader.send_upload("client-2", 1, payload[:-8] + 8 * b"\xff"),
        await leader.send_upload("client-0", 1, payload),
    ]
    assert [reply.reason for reply in replies] == ["digest", "values", "format", None]
    await wait_until(lambda: queries)
    assert {query.update_digest for query in queries} == {hash_update(payload).digest}


async def test_a_refusal_that_follows_the_answer_is_given_to_the_next_query(leader, monkeypatch):
    is_released, check_updates = asyncio.Event(), KeyHolderClient.check_updates

    async def check_after_release(*arguments):
        await is_released.wait()
        return await check_updates(*arguments)

    async def has_empty_spool():
        return (await leader.get_status(leader.urls[0])).spool_bytes == 0

    monkeypatch.setattr("fedlap.aggregator.upload.service._VERDICT_WAIT_SECONDS", 0.1)
    monkeypatch.setattr(KeyHolderClient, "check_updates", check_after_release)
    payload = leader.encode_update("client-0", 1, DELTA, credential="")
    receipt = await leader.send_upload("client-0", 1, payload)
    is_released.set()
    await wait_until(has_empty_spool)
    replies = [await leader.send_upload("client-0", 1, payload, method="GET") for _ in range(2)]
    assert [(item.status, item.reason) for item in replies] == [("invalid", "envelope"), ("partial", None)]
    assert receipt.status == "received" and receipt.retry_after_seconds > 0


async def test_the_refusal_of_an_earlier_payload_is_not_the_answer_to_another(leader, monkeypatch):
    waiting_uploads, wait_for_verdicts, check_updates = (
        [],
        OpenRound.wait_for_verdicts,
        KeyHolderClient.check_updates,
    )

    def record_wait(open_round, uploads, timeout_seconds):
        waiting_uploads.extend(uploads)
        return wait_for_verdicts(open_round, uploads, timeout_seconds)

    async def check_once_both_wait(*arguments):
        await wait_until(lambda: len(waiting_uploads) >= 2)
        return await check_updates(*arguments)

    monkeypatch.setattr(OpenRound, "wait_for_verdicts", record_wait)
    monkeypatch.setattr(KeyHolderClient, "check_updates", check_once_both_wait)
    refused = leader.encode_update("client-0", 1, DELTA, credential="")
    valid = leader.encode_update("client-0", 1, DELTA)
    first_request = asyncio.create_task(leader.send_upload("client-0", 1, refused))
    await wait_until(lambda: waiting_uploads)
    assert (await leader.send_upload("client-0", 1, valid)).status == "partial"
    assert (await first_request).reason == "envelope"
    assert (await leader.send_upload("client-0", 1, valid)).status == "received"


async def test_an_update_waits_on_its_aggregator_while_the_key_holders_are_unreachable(leader, monkeypatch):
    async def refuse_request(*_):
        raise UnavailableError("connection refused")

    first, second = (leader.encode_update("client-0", 1, DELTA) for _ in range(2))
    with monkeypatch.context() as patch:
        patch.setattr("fedlap.aggregator.upload.service._VERDICT_WAIT_SECONDS", 0.1)
        patch.setattr(KeyHolderClient, "check_updates", refuse_request)
        assert (await leader.send_upload("client-0", 1, first)).status == "received"
        assert "earlier update" in (await leader.send_upload("client-0", 1, second)).message
        progress = (await leader.get_status(leader.urls[0])).rounds[0]
        assert (progress.new_client_ids, progress.active_upload_count) == ((), 1)
        assert progress.check_delay_seconds > 0
    assert await wait_until(lambda: list_offered_ids(leader)) == ["client-0"]


async def test_the_key_holders_get_a_hint_while_the_body_is_arriving(leader, monkeypatch):
    hints, open_envelopes = [], RoundTasks.open_envelopes
    monkeypatch.setattr(
        RoundTasks, "open_envelopes", lambda tasks, batch: hints.extend(batch) or open_envelopes(tasks, batch)
    )
    payload = leader.encode_update("client-0", 1, DELTA)
    request, resume = await start_stalled_upload(leader, "client-0", 1, payload, len(payload) - 100)
    assert [hint.prefix for hint in await wait_until(lambda: hints)] == [payload[:PREFIX_SIZE_BYTES]]
    resume.set()
    await request
    assert await wait_until(lambda: list_offered_ids(leader)) == ["client-0"]


async def test_no_spool_file_outlives_its_round(leader, tmp_path):
    await leader.send_upload("client-0", 1, leader.encode_update("client-0", 1, DELTA))
    assert len(list_spool_files(tmp_path)) == 1
    await leader.commit_version(await leader.freeze_round(1))
    await wait_until(lambda: not list_spool_files(tmp_path))


async def test_an_update_on_two_aggregators_shows_the_key_holders_one_query(leader, monkeypatch):
    """The wire seeds cancel in two queries with different points."""
    queries, check_envelope = [], EnvelopeChecker.check_envelope
    monkeypatch.setattr(
        EnvelopeChecker,
        "check_envelope",
        lambda checker, query: queries.append(query) or check_envelope(checker, query),
    )
    for client_id in ("client-0", "client-1"):
        payload = leader.encode_update(client_id, 1, DELTA)
        for aggregator_index in range(2):
            await leader.send_upload(client_id, 1, payload, aggregator_index)

    async def are_all_offered():
        return len(await list_offered_ids(leader)) == 4

    await wait_until(are_all_offered)
    assert len(set(queries)) == len({query.seed for query in queries}) == 2


@pytest.mark.parametrize("offset", [6, get_sum_offset(10, 16), 100_001])
async def test_a_damaged_update_is_dropped_and_accepted_again(leader, offset):
    payloads = [leader.encode_update(f"client-{index}", 1, DELTA) for index in range(2)]

    async def seal_both_updates():
        for index, payload in enumerate(payloads):
            assert (await leader.send_upload(f"client-{index}", 1, payload)).status == "received"

        async def are_all_offered():
            return len(await list_offered_ids(leader)) == 2

        await wait_until(are_all_offered)
        await leader.select_updates(seal := await leader.freeze_round(1))
        return seal

    seal = await seal_both_updates()
    flip_bit(find_spool_file(leader.directory, payloads[0]), offset)
    if offset >= get_sum_offset(0, 16):  # The header is read from memory, so its damage has no effect.
        with pytest.raises(UnavailableError, match="damaged"):
            await leader.reduce_sums(seal)
        assert await list_offered_ids(leader) == ["client-1"]
        with pytest.raises(UnavailableError, match="disk damaged the upload"):
            await leader.send_upload("client-0", 1, payloads[0])
        seal = await seal_both_updates()
    np.testing.assert_array_equal(await leader.reduce_sums(seal), leader.compute_expected_sums(payloads))
