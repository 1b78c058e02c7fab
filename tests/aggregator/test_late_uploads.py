"""An upload of round 1 that lands around the seals of rounds 1 and 2 counts at most once, in round 1."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.coordinator.aggregators.pool import LiveAggregator
from fedlap.coordinator.commit.attempt import SealAttempt
from fedlap.coordinator.commit.selection import select_contributions
from fedlap.protocol import seal_messages as messages
from fedlap.protocol.errors import FencedError, ForbiddenError, UnavailableError
from fedlap.protocol.log import LogReference
from fedlap.protocol.node_messages import ClusterView
from fedlap.runtime.retry import AdaptiveTimeout
from tests.support.aggregators import start_stalled_upload
from tests.support.cluster import wait_until

# Round 1 has base 0, so its ticket becomes stale when version 2 is announced.
EXPECTED_STATUS_BY_MOMENT = {
    "before seal 1": "received",
    "frozen 1": "round_closed",
    "selected 1": "round_closed",
    "reduced 1": "round_closed",
    "before seal 2": "round_closed",
    "frozen 2": "round_closed",
    "selected 2": "round_closed",
    "reduced 2": "round_closed",
    "after seal 2": "stale",
}


def get_digest(payload):
    return hash_update(payload).digest


async def wait_for_update(leader, aggregator_index, client_id):
    async def is_held():
        return client_id in (await leader.get_status(leader.urls[aggregator_index])).rounds[0].new_client_ids

    await wait_until(is_held)


@pytest.mark.parametrize("has_leader_change", [False, True])
@pytest.mark.parametrize("kind", ["first delivery", "retry at same aggregator", "retry at other aggregator"])
async def test_failure_case_10_late_upload_counts_at_most_once(leader, kind, has_leader_change):
    """One client per moment sends its round 1 update at that moment."""
    is_retry = kind != "first delivery"
    aggregator_index = int(kind == "retry at other aggregator")
    payloads = {
        moment: leader.create_payload(1, seed) for seed, moment in enumerate(EXPECTED_STATUS_BY_MOMENT)
    }
    client_ids = {moment: moment.replace(" ", "-") for moment in payloads}
    punctual = {
        number: [leader.create_payload(number, 100 * number + index) for index in (0, 1)] for number in (1, 2)
    }
    for number, round_payloads in punctual.items():
        for index, payload in enumerate(round_payloads):
            await leader.send_upload(f"punctual-{index}", number, payload, index)
    if is_retry:
        for moment, payload in payloads.items():
            assert (await leader.send_upload(client_ids[moment], 1, payload)).status == "received"
    requests = {}

    async def send_late_upload(moment):
        request = asyncio.create_task(
            leader.send_upload(client_ids[moment], 1, payloads[moment], aggregator_index)
        )
        requests[moment] = request
        if moment in ("frozen 1", "selected 1", "reduced 1"):
            await wait_for_update(leader, aggregator_index, client_ids[moment])
            assert not request.done()
        else:
            await request

    sums = {}
    for number in (1, 2):
        await send_late_upload(f"before seal {number}")
        if has_leader_change:
            abandoned_seal = await leader.freeze_round(number)
            await leader.select_updates(abandoned_seal)
            leader.epoch += 1
            await leader.push_view()
        seal = await leader.freeze_round(number)
        await send_late_upload(f"frozen {number}")
        await leader.select_updates(seal)
        await send_late_upload(f"selected {number}")
        if has_leader_change:
            with pytest.raises(FencedError):
                await leader.reduce_sums(abandoned_seal)
        sums[number] = await leader.reduce_sums(seal)
        await send_late_upload(f"reduced {number}")
        await leader.commit_version(seal)
    await send_late_upload("after seal 2")

    counted = list(payloads.values()) if is_retry else [payloads["before seal 1"]]
    np.testing.assert_array_equal(sums[1], leader.compute_expected_sums(punctual[1] + counted))
    np.testing.assert_array_equal(sums[2], leader.compute_expected_sums(punctual[2]))
    expected_statuses = dict(EXPECTED_STATUS_BY_MOMENT)
    if is_retry:
        expected_statuses = dict.fromkeys(payloads, "counted") | {"before seal 1": "received"}
    assert {moment: (await request).status for moment, request in requests.items()} == expected_statuses


@pytest.mark.parametrize("ending", ["unfreeze", "higher epoch"])
async def test_held_upload_counts_when_the_seal_is_abandoned(leader, ending):
    payloads = [leader.create_payload(1, seed) for seed in (0, 1)]
    await leader.send_upload("punctual", 1, payloads[0])
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    await leader.reduce_sums(seal)
    request = asyncio.create_task(leader.send_upload("late", 1, payloads[1]))
    await wait_for_update(leader, 0, "late")
    if ending == "unfreeze":
        await leader.post_message(leader.urls[0], messages.UNFREEZE_PATH, seal.label)
    else:
        leader.epoch += 1
        await leader.push_view()
        await leader.assign_clients([], leader.urls[0])
    assert (await request).status == "received"
    _, sums = await leader.seal_round(1)
    np.testing.assert_array_equal(sums, leader.compute_expected_sums(payloads))


async def test_staleness_is_judged_when_the_request_arrives(leader):
    await leader.send_upload("punctual", 1, leader.create_payload(1, 0))
    await leader.send_upload("punctual", 2, leader.create_payload(2, 0))
    payload = leader.create_payload(2, 1)
    request, resume = await start_stalled_upload(leader, "slow", 2, payload, 1000)
    await leader.seal_round(1)
    await leader.seal_round(2)
    resume.set()
    assert (await request).status == "round_closed"
    assert (await leader.send_upload("slow", 2, payload)).status == "stale"


async def test_another_payload_of_a_counted_client_is_not_reported_as_counted(leader):
    await leader.send_upload("client", 1, leader.create_payload(1, 0))
    await leader.seal_round(1)
    assert (await leader.send_upload("client", 1, leader.create_payload(1, 1))).status == "round_closed"


async def test_ticket_ahead_of_the_view_is_retried(leader, monkeypatch):
    monkeypatch.setattr("fedlap.aggregator.check_in.service.VIEW_WAIT_SECONDS", 0.01)
    await leader.send_upload("client", 1, leader.create_payload(1, 0))
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    await leader.commit_version(seal, leader.urls[:1])
    payload = leader.create_payload(3, 0)
    with pytest.raises(UnavailableError, match="not open here yet"):
        await leader.send_upload("client", 3, payload, 1)
    await leader.push_view()
    assert (await leader.send_upload("client", 3, payload, 1)).status == "received"


async def test_upload_of_the_previous_job_is_not_added_to_the_next(leader):
    payload, ticket = leader.create_payload(1, 0), leader.create_ticket(1)
    await leader.send_upload("client", 1, payload)
    leader.ended_job_ids = ("job-1",)
    await leader.push_view()
    await leader.start_job(job_id="job-2")
    reply = await leader.send_upload("client", 1, payload, headers={"Fedlap-Ticket": ticket})
    assert reply.status == "round_closed"
    assert (await leader.freeze_round(1)).contributions == []


async def test_upload_of_a_cancelled_job_gets_a_final_answer(leader):
    leader.ended_job_ids = ("job-1",)
    await leader.push_view()
    assert (await leader.send_upload("client", 1, leader.create_payload(1, 0))).status == "round_closed"


@pytest.mark.parametrize("is_expired", [False, True])
async def test_aggregator_that_missed_the_end_of_a_job_never_denies_a_counted_update(leader, is_expired):
    payload, headers = leader.create_payload(1, 0), {"Fedlap-Ticket": leader.create_ticket(1)}
    await leader.send_upload("client", 1, payload)
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    await leader.commit_version(seal, leader.urls[:1])
    leader.ended_job_ids = ("job-1",)
    if is_expired:
        del leader.job_views["job-1"]  # The aggregator then cannot load the job's end.
    await leader.start_job(job_id="job-2")
    for index in (0, 1):
        request = leader.send_upload("client", 1, payload, index, headers=headers)
        if is_expired:
            with pytest.raises(ForbiddenError, match="job-1 has ended"):
                await request
        else:
            assert (await request).status == "counted"


@pytest.mark.parametrize("first_index", [0, 1])
async def test_second_update_at_another_aggregator_never_replaces_the_first(leader, first_index):
    first, second = sorted((leader.create_payload(1, seed) for seed in (0, 1)), key=get_digest)
    for aggregator_index in (0, 1):
        await leader.send_upload("other", 1, leader.create_payload(1, 2), aggregator_index)
    await leader.send_upload("client", 1, first, first_index)
    await asyncio.sleep(1.0)  # The time of a round, which exceeds the difference between two replies' delays.
    await leader.send_upload("client", 1, second, 1 - first_index)
    await leader.send_upload("third", 1, leader.create_payload(1, 3), first_index)
    label = messages.SealLabel("job-1", 1, leader.epoch, next(leader.message_numbers))
    aggregators = {
        node_id: LiveAggregator(address, await leader.get_status(address.url), 0.0, 0.0)
        for node_id, address in leader.addresses.items()
    }
    attempt = SealAttempt(leader.node.http, aggregators, label, 60, 60, AdaptiveTimeout(), lambda: None, "")

    replies = await attempt.freeze_round()

    selected, *_ = select_contributions(leader.job, replies.values())
    assert selected.digest == get_digest(first)


async def test_round_after_a_restored_jobs_last_version_gets_no_final_answer(leader):
    payload, headers = leader.create_payload(1, 0), {"Fedlap-Ticket": leader.create_ticket(1)}
    job = replace(leader.job_views["job-1"], open_rounds=(), is_restored=True)
    view = ClusterView(leader.epoch, {"job-1": job}, LogReference(tail=("job-1",)))
    await leader.exchange_messages(leader.urls[0], view=view)
    with pytest.raises(ForbiddenError, match="job-1 has ended"):
        await leader.send_upload("client", 1, payload, headers=headers)
