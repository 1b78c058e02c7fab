import asyncio
import contextlib
import dataclasses
import errno
import os
from unittest import mock

import numpy as np
import pytest

from fedlap import failpoints
from fedlap.aggregation.masking import masked_encoder
from fedlap.aggregation.masking.masked_format import FULL_TIME_SHARE, MaskedHeader
from fedlap.aggregation.masking.metadata import UpdateTerms
from fedlap.aggregator.load import MAX_REQUESTS_PER_CLIENT
from fedlap.aggregator.upload.accumulator import Segment
from fedlap.protocol.device_messages import TICKET_HEADER, UPLOAD_LENGTH_HEADER
from fedlap.protocol.errors import ForbiddenError, InvalidInputError, UnavailableError
from fedlap.transport.tls import transfers
from tests.support.aggregators import (
    PARAMETER_COUNT,
    compute_update_size,
    list_spool_files,
    run_aggregators,
    start_stalled_upload,
)
from tests.support.cluster import create_http_client, wait_until
from tests.support.forgery import encode_unchecked_words


@pytest.fixture(autouse=True)
def shorten_check_interval(monkeypatch):
    monkeypatch.setattr(transfers, "_CHECK_INTERVAL_SECONDS", 0.02)


async def assert_round_counts(leader, payloads):
    _, sums = await leader.seal_round(1)
    np.testing.assert_array_equal(sums, leader.compute_expected_sums(payloads))


async def wait_for_spool_size(leader, size_bytes):
    async def has_size():
        return (await leader.get_status(leader.urls[0])).spool_bytes == size_bytes

    await wait_until(has_size)


async def test_sum_is_exact_for_mixed_widths_over_several_segments(leader):
    await leader.start_job(600_001, "job-2", upload_bits=16)
    delta, widths = np.full(600_001, 1e-4, np.float32), leader.scheme.widths
    payloads = [
        leader.encode_update(f"client-{index}", 1, delta, width=widths[index % len(widths)])
        for index in range(37)
    ]
    await asyncio.gather(
        *(
            leader.send_upload(f"client-{index}", 1, payload, index % 5 // 4)
            for index, payload in enumerate(payloads)
        )
    )
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    for range_size in (2**20, 100_002):
        np.testing.assert_array_equal(
            await leader.reduce_sums(seal, range_size), leader.compute_expected_sums(payloads)
        )


async def test_folded_prefixes_of_unfinished_and_invalid_uploads_leave_the_sum(leader, monkeypatch):
    folded_ids, set_uploads = set(), Segment.set_uploads

    def record_fold(segment, uploads):
        set_uploads(segment, uploads)
        folded_ids.update(upload.client_id for upload in uploads)

    monkeypatch.setattr(Segment, "set_uploads", record_fold)
    await leader.start_job(600_001, "job-2", upload_bits=16)
    payloads = [leader.create_payload(1, seed) for seed in range(40)]
    for index, payload in reversed(list(enumerate(payloads))):
        await leader.send_upload(f"client-{index}", 1, payload, body=payload[:-100])
    await wait_until(lambda: {f"client-{index}" for index in range(35, 40)} <= folded_ids)
    for index, payload in enumerate(payloads[:35]):
        await leader.send_upload(f"client-{index}", 1, payload, offset=len(payload) - 100)
    reply = await leader.send_upload(
        "client-35", 1, payloads[35], offset=len(payloads[35]) - 100, body=bytes(100)
    )
    assert (reply.status, reply.reason) == ("invalid", "digest")
    await assert_round_counts(leader, payloads[:35])


@pytest.mark.parametrize("resume_offset", [0, 5000, 20_000])
async def test_resumed_upload_takes_over_from_a_dead_connection(leader, resume_offset):
    payload = leader.create_payload(1, 0)
    request, _ = await start_stalled_upload(leader, "client", 1, payload, 20_000)
    assert (await leader.send_upload("client", 1, payload, offset=resume_offset)).status == "received"
    with pytest.raises(UnavailableError):
        await request
    await assert_round_counts(leader, [payload])


async def test_failure_case_03_retry_after_a_lost_acknowledgement_sends_no_payload(leader):
    payload = leader.create_payload(1, 0)
    validated = asyncio.Event()

    async def hold_reply(step, round_number):
        if (step, round_number) == ("upload.validated", 1):
            validated.set()
            await asyncio.Event().wait()

    failpoints.install_handler(hold_reply)
    try:
        request = asyncio.create_task(leader.send_upload("client", 1, payload))
        await validated.wait()
        request.cancel()
    finally:
        failpoints.install_handler(None)
    assert (await leader.send_upload("client", 1, payload, method="GET")).status == "received"
    await assert_round_counts(leader, [payload])
    assert (await leader.send_upload("client", 1, payload, method="GET")).status == "counted"


async def test_second_payload_never_replaces_a_complete_one(leader):
    first, second = leader.create_payload(1, 0), leader.create_payload(1, 1)
    await leader.send_upload("client", 1, first)
    assert "earlier update" in (await leader.send_upload("client", 1, second)).message
    await assert_round_counts(leader, [first])


def forge_update(leader, seed, levels):
    """Return an update with a correct commitment, whose unmasked values are 0 and end with `levels`."""
    with mock.patch.object(masked_encoder, "seal_envelope", wraps=masked_encoder.seal_envelope) as spy:
        header = MaskedHeader.parse(leader.create_payload(1, seed))
    words = np.zeros(header.sum_count, np.int64)
    words[-len(levels) :] = levels
    content, digest = spy.call_args.args[0], leader.chain.descriptor_digest
    return encode_unchecked_words(leader.job.masking, digest, header, content, words)


async def test_failure_case_14_huge_update_leaves_the_sum_unchanged(leader):
    valid, payload = forge_update(leader, 0, [1]), leader.create_payload(1, 1)
    assert (await leader.send_upload("valid", 1, valid)).status == "received"
    masking, value_count = leader.job.masking, MaskedHeader.parse(valid).value_word_count
    huge_payloads = [
        payload[:2000] + np.random.default_rng(1).bytes(20_000) + payload[22_000:],
        forge_update(leader, 2, [2 ** (masking.ring_bits - 1)] * 4096),
        forge_update(leader, 3, [-masking.max_level] * value_count),
    ]
    for index, huge in enumerate(huge_payloads):
        reply = await leader.send_upload(f"client-{index}", 1, huge)
        assert (reply.status, reply.reason) == ("invalid", "values")
    assert (await leader.get_status(leader.urls[0])).rounds[0].refusal_counts == {"values": 3}
    await assert_round_counts(leader, [valid])


def replace_header(payload, **fields):
    header = dataclasses.replace(MaskedHeader.parse(payload), **fields).encode()
    return header + payload[len(header) :]


async def test_failure_case_15_weight_outside_the_cap_is_refused(leader):
    """Every update has weight 1. The header's other factors must be within their limits."""
    for index, fields in enumerate(
        [{"time_share": 0}, {"time_share": FULL_TIME_SHARE + 1}, {"norm_factor": 2**17}]
    ):
        reply = await leader.send_upload(
            f"client-{index}", 1, replace_header(leader.create_payload(1, 0), **fields)
        )
        assert (reply.status, reply.reason) == ("invalid", "weight")
    assert (await leader.freeze_round(1)).contributions == []


@pytest.mark.parametrize("round_number", [1, 2])
async def test_update_with_round_0_in_its_header_is_invalid(leader, round_number):
    payload = replace_header(leader.create_payload(round_number, 0), round=0)
    reply = await leader.send_upload("client", round_number, payload)
    assert (reply.status, reply.reason) == ("invalid", "base")


async def test_wrong_base_size_digest_and_format_are_named(leader):
    payload, delta = leader.create_payload(1, 0), np.zeros(PARAMETER_COUNT, np.float32)
    replies = [
        await leader.send_upload(
            "a", 1, leader.encode_update("a", 1, delta, terms=UpdateTerms(round=1, base_digest="0" * 64))
        ),
        await leader.send_upload("b", 1, payload[:-1]),
        await leader.send_upload("c", 1, payload, headers={UPLOAD_LENGTH_HEADER: str(2**60)}),
        await leader.send_upload("d", 1, payload, body=payload + b"x"),
        await leader.send_upload("e", 1, payload, digest="0" * 64),
        await leader.send_upload("f", 1, bytes(len(payload))),
    ]
    assert [reply.reason for reply in replies] == ["base", "size", "size", "size", "digest", "format"]
    await wait_for_spool_size(leader, 0)
    assert (await leader.send_upload("e", 1, payload)).status == "received"


async def send_ticket_during_exchanges(leader, payload, text):
    upload = asyncio.create_task(leader.send_upload("client", 1, payload, headers={TICKET_HEADER: text}))
    while not upload.done():
        await leader.exchange_messages(leader.urls[0])
        await asyncio.wait([upload], timeout=0.02)
    return await upload


async def test_an_aggregator_whose_cohort_may_be_outdated_does_not_forbid_an_upload(leader, monkeypatch):
    monkeypatch.setattr("fedlap.aggregator.check_in.service.VIEW_WAIT_SECONDS", 0.2)
    payload, ticket = leader.create_payload(1, 0), leader.create_ticket(1)
    await leader.assign_clients(["other"], leader.urls[0])
    with pytest.raises(UnavailableError, match="cannot confirm the cohort"):
        await leader.send_upload("client", 1, payload, headers={TICKET_HEADER: ticket}, is_confirmed=False)
    # A new leader's exchanges have no announcement at first.
    leader.epoch += 1
    with pytest.raises(UnavailableError, match="cannot confirm the cohort"):
        await send_ticket_during_exchanges(leader, payload, ticket)
    await leader.push_view()
    assert (await leader.send_upload("client", 1, payload)).status == "received"


async def test_forged_borrowed_and_missing_tickets_are_refused(leader):
    payload, ticket = leader.create_payload(1, 0), leader.create_ticket(1)
    await leader.assign_clients(["other"], leader.urls[0])
    for text in (ticket, ticket + "x", ""):
        with pytest.raises(ForbiddenError):
            await send_ticket_during_exchanges(leader, payload, text)
    assert (await leader.get_status(leader.urls[0])).spool_bytes == 0


async def test_ticket_of_another_member_of_the_cohort_is_refused(leader):
    await leader.assign_clients(["client", "other"], leader.urls[0])
    payload, headers = leader.create_payload(1, 0), {TICKET_HEADER: leader.create_ticket(1)}
    assert (await leader.send_upload("client", 1, payload, headers=headers)).status == "received"
    for method in ("GET", "PUT"):
        with pytest.raises(ForbiddenError, match="another client"):
            await leader.send_upload("other", 1, payload, method=method, headers=headers)
    assert [item.client_id for item in (await leader.freeze_round(1)).contributions] == ["client"]


@pytest.mark.parametrize("prefix", ["3", "4/client"])
async def test_ticket_of_an_earlier_format_is_refused(leader, prefix):
    await leader.assign_clients(["client"], leader.urls[0])
    headers = {TICKET_HEADER: f"{prefix}/{leader.job.job_id}/1"}
    with pytest.raises(ForbiddenError, match="not issued by this service"):
        await leader.send_upload("client", 1, leader.create_payload(1, 0), headers=headers)


async def test_update_of_round_1_is_invalid_in_round_2_with_the_same_base(leader):
    payload = leader.create_payload(1, 0)
    assert leader.get_base_digest(1) == leader.get_base_digest(2)
    assert (await leader.send_upload("client", 1, payload)).status == "received"
    reply = await leader.send_upload("client", 2, payload)
    assert (reply.status, reply.reason) == ("invalid", "base")


@pytest.mark.parametrize("offset", ["-1", "x", "9" * 30])
async def test_malformed_offset_is_refused(leader, offset):
    with pytest.raises(InvalidInputError):
        await leader.send_upload("client", 1, leader.create_payload(1, 0), headers={"Upload-Offset": offset})


async def test_endless_body_is_refused(leader):
    payload = leader.create_payload(1, 0)

    async def generate_body():
        yield payload[:1000]
        while True:
            yield bytes(2**16)
            await asyncio.sleep(0.001)

    with pytest.raises(InvalidInputError, match="exceeds the limit"):
        await leader.send_upload("client", 1, payload, body=generate_body())
    assert (await leader.freeze_round(1)).contributions == []


async def test_stalled_body_is_disconnected_and_can_be_resumed(leader, monkeypatch):
    payload = leader.create_payload(1, 0)
    request, _ = await start_stalled_upload(leader, "client", 1, payload, 20_000)
    monkeypatch.setattr(transfers, "STALL_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(UnavailableError):
        await request
    monkeypatch.setattr(transfers, "STALL_TIMEOUT_SECONDS", 60)
    assert (await leader.get_status(leader.urls[0])).rounds[0].active_upload_count == 0
    assert (await leader.send_upload("client", 1, payload, offset=20_000)).status == "received"


async def test_full_spool_sheds_load_and_reclaims_an_interrupted_upload(tmp_path):
    async with run_aggregators(tmp_path, spool_limit_bytes=compute_update_size() * 9 // 4) as leader:
        await leader.start_job()
        payloads = [leader.create_payload(1, seed) for seed in range(3)]
        await leader.send_upload("complete", 1, payloads[0])
        await leader.send_upload("interrupted", 1, payloads[1], body=payloads[1][:100])
        with pytest.raises(UnavailableError, match="no capacity") as error:
            await leader.send_upload("third", 1, payloads[2])
        assert error.value.retry_after_seconds > 0
        await wait_for_spool_size(leader, len(payloads[0]))
        assert (await leader.send_upload("third", 1, payloads[2])).status == "received"
        await assert_round_counts(leader, [payloads[0], payloads[2]])


async def test_full_disk_sheds_load(leader, monkeypatch):
    def fail_allocation(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    payload = leader.create_payload(1, 0)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="No space"):
        patch.setattr(os, "posix_fallocate", fail_allocation)
        await leader.send_upload("client", 1, payload)
    assert (await leader.send_upload("client", 1, payload)).status == "received"


async def test_status_is_answered_at_the_descriptor_limit(leader, monkeypatch):
    def fail_to_open(*_):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr("psutil.cpu_percent", fail_to_open)
    assert [progress.round for progress in (await leader.get_status(leader.urls[0])).rounds] == [1, 2]


async def test_one_client_cannot_fill_the_spool(leader):
    payload = leader.create_payload(1, 0)
    for index in range(30):
        request = leader.send_upload("client", 1, payload, body=payload[:-1], digest=f"{index:064x}")
        await asyncio.gather(request, return_exceptions=True)
        assert (await leader.get_status(leader.urls[0])).spool_bytes <= 3 * len(payload)


async def test_one_client_cannot_hold_many_requests(leader):
    payload = leader.create_payload(1, 0)
    await leader.send_upload("client", 1, payload)
    await leader.freeze_round(1)
    requests = [
        asyncio.create_task(leader.send_upload("client", 1, payload, method="GET"))
        for _ in range(MAX_REQUESTS_PER_CLIENT + 1)
    ]
    (refused,), held = await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
    assert "open requests" in str(refused.exception())
    await leader.seal_round(1)
    assert {reply.status for reply in await asyncio.gather(*held)} == {"counted"}


async def test_no_update_outlives_its_round(leader, tmp_path):
    payloads = [leader.create_payload(1, seed) for seed in range(3)]
    await leader.send_upload("complete", 1, payloads[0])
    await leader.send_upload("interrupted", 1, payloads[1], 1, body=payloads[1][:30_000])
    request, resume = await start_stalled_upload(leader, "stalled", 1, payloads[2], 30_000)
    assert len(list_spool_files(tmp_path)) == 3
    await leader.seal_round(1)
    await wait_until(lambda: not list_spool_files(tmp_path))
    resume.set()
    assert (await request).status == "round_closed"
    assert not list_spool_files(tmp_path)
    for path in filter(os.path.isfile, tmp_path.rglob("*")):
        assert all(payload[5000:5100] not in path.read_bytes() for payload in payloads)


async def test_metrics_count_replies(leader, tmp_path):
    await leader.send_upload("client", 1, leader.create_payload(1, 0))
    async with (
        create_http_client(tmp_path, "operator", "operator") as http,
        http.request("GET", leader.urls[0] + "/metrics") as response,
    ):
        text = await response.text()
    assert 'fedlap_aggregator_upload_replies_total{status="received"} 1.0' in text
    assert "fedlap_aggregator_updates 1.0" in text
    assert f'fedlap_aggregator_latest_version{{job_id="{leader.job.job_id}"}} 0.0' in text


@pytest.mark.parametrize(
    "target",
    ["upload.rounds.plan_fold", "session.check_continuously", "upload.accumulator.Segment._update_sums"],
)
async def test_unexpected_error_in_a_rounds_task_ends_the_aggregator(tmp_path, monkeypatch, target):
    mock_type = mock.AsyncMock if "check" in target else mock.Mock
    monkeypatch.setattr(f"fedlap.aggregator.{target}", mock_type(side_effect=ZeroDivisionError))
    with pytest.raises(ZeroDivisionError):
        async with run_aggregators(tmp_path) as leader:
            (task,) = (task for task in asyncio.all_tasks() if task.get_coro().__name__ == "run_aggregator")
            with contextlib.suppress(UnavailableError):
                await leader.start_job()
                for index in range(4):
                    await leader.send_upload(f"client-{index}", 1, leader.create_payload(1, index))
            await asyncio.wait([task], timeout=10)
