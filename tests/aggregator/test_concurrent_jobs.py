"""One job's spool, seal, load or announcement does not affect another job at the same aggregator."""

import copy
import functools
import itertools
import re
from pathlib import Path

import numpy as np
import pytest

from fedlap.aggregator.upload.quota import divide_spool
from fedlap.protocol.announcements import AnnouncedRound, Announcement
from fedlap.protocol.device_messages import AggregatorAddress, RecordPosition
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.log import LogReference
from fedlap.protocol.node_messages import JobView
from tests.aggregator.test_check_ins import exchange_reports, send_check_in, start_poll
from tests.support.aggregators import compute_update_size, run_aggregators
from tests.support.cluster import create_http_client, wait_until

ALERTS_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"
SPOOL_LIMIT_BYTES = compute_update_size() * 25 // 6
"""Four updates."""


async def start_second_job(leader, should_await_load=True):
    """Return a leader that drives job-2, and shares the first one's view."""

    async def is_loaded():
        """Beside another job, an exchange waits only 0.2 s for the load."""
        return all(["job-2" in (await leader.get_status(url)).jobs for url in leader.urls])

    leader.concurrent_job_ids.update(("job-1", "job-2"))
    second = copy.copy(leader)
    await second.start_job(job_id="job-2")
    if should_await_load:
        await wait_until(is_loaded)
    return second


async def fill_quota(leader):
    payloads = []
    with pytest.raises(UnavailableError, match="no capacity"):
        for index in range(100):
            await leader.send_upload(f"client-{index}", 1, payload := leader.create_payload(1, index))
            payloads.append(payload)
    return payloads


async def test_interleaved_seals_of_one_round_number_sum_only_their_own_job(leader):
    leaders, seals = [leader, await start_second_job(leader)], []
    payloads = [item.create_payload(1, seed) for seed, item in enumerate(leaders)]
    for item, payload in zip(leaders, payloads, strict=True):
        await item.send_upload("client", 1, payload)
        seals.append(await item.freeze_round(1))
    for item, seal in zip(leaders, seals, strict=True):
        await item.select_updates(seal)
    for item, seal, payload in zip(leaders, seals, payloads, strict=True):
        np.testing.assert_array_equal(await item.reduce_sums(seal), item.compute_expected_sums([payload]))
        await item.commit_version(seal)


async def test_full_quota_leaves_the_other_job_its_own(tmp_path):
    async with run_aggregators(tmp_path, spool_limit_bytes=SPOOL_LIMIT_BYTES) as leader:
        await leader.start_job()
        second = await start_second_job(leader)
        assert [len(await fill_quota(item)) for item in (leader, second)] == [2, 2]


async def test_spool_alert_reads_a_series_that_rises_when_one_quota_sheds_uploads(tmp_path):
    async with run_aggregators(tmp_path, spool_limit_bytes=SPOOL_LIMIT_BYTES) as leader:
        await leader.start_job()
        await start_second_job(leader)
        await fill_quota(leader)
        async with (
            create_http_client(tmp_path, "viewer", "monitor") as http,
            http.request("GET", leader.urls[0] + "/metrics") as response,
        ):
            samples = dict(re.findall(r"^(fedlap_\S+) (\S+)$", await response.text(), re.MULTILINE))
    assert float(samples["fedlap_aggregator_spool_bytes"]) < 0.5 * SPOOL_LIMIT_BYTES
    rule = ALERTS_PATH.read_text().partition("FedlapSpoolNearlyFull")[2].partition("for:")[0]
    assert [float(samples[series]) for series in re.findall(r"rate\((\S+)\[\w+\]\)+ > 0\s", rule)] == [1]


async def test_small_job_claims_only_this_aggregators_part_of_its_uploads(tmp_path):
    async def is_quota_raised():
        jobs = (await leader.get_status(leader.urls[0])).jobs
        return jobs["job-2"].spool_limit_bytes > 2 * jobs["job-1"].spool_limit_bytes

    async with run_aggregators(tmp_path, spool_limit_bytes=2 * SPOOL_LIMIT_BYTES) as leader:
        await leader.start_job()
        leader.concurrent_job_ids.update(("job-1", "job-2"))
        await copy.copy(leader).start_job(job_id="job-2", clients_per_round=40)
        assert not await is_quota_raised()
        aggregators = tuple(AggregatorAddress(f"node-{index}", leader.urls[0], "1") for index in range(6))
        announcement = Announcement(
            position=RecordPosition(1, 1), number=next(leader.message_numbers), aggregators=aggregators
        )
        await leader.exchange_messages(leader.urls[0], announcement=announcement)
        await wait_until(is_quota_raised, 10)


async def test_no_job_gets_space_for_a_second_round_before_each_has_that_for_one(tmp_path):
    async with run_aggregators(tmp_path, spool_limit_bytes=3 * SPOOL_LIMIT_BYTES) as leader:
        await leader.start_job()
        leader.concurrent_job_ids.update(("job-1", "job-2"))
        await (second := copy.copy(leader)).start_job(job_id="job-2", clients_per_round=8)
        assert len(await fill_quota(second)) >= 8 and len(await fill_quota(leader)) >= 4


async def test_new_job_takes_its_quota_from_a_full_spool_and_keeps_its_incarnation(tmp_path):
    async def send_upload():
        try:
            return await second.send_upload("client", 1, second.create_payload(1, 0))
        except UnavailableError:
            return None

    async with run_aggregators(tmp_path, spool_limit_bytes=SPOOL_LIMIT_BYTES) as leader:
        await leader.start_job()
        payloads = await fill_quota(leader)
        assert len(payloads) == 4
        second = await start_second_job(leader)
        reply, status = await wait_until(send_upload, 10), await leader.get_status(leader.urls[0])
        assert reply.incarnation == status.incarnation != status.get_incarnation("job-1")
        _, sums = await leader.seal_round(1)
        np.testing.assert_array_equal(sums, leader.compute_expected_sums(payloads[:2]))


async def test_unreadable_job_fails_no_exchange(leader):
    leader.concurrent_job_ids.add("unreadable")
    leader.job_views["unreadable"] = JobView("unreadable", "0" * 64, LogReference(), (1,))
    await leader.push_view()
    assert (await exchange_reports(leader, job_id="unreadable")).unadopted_job_ids == {"unreadable"}
    await leader.send_upload("client", 1, payload := leader.create_payload(1, 0))
    np.testing.assert_array_equal((await leader.seal_round(1))[1], leader.compute_expected_sums([payload]))


async def test_poll_is_woken_only_by_its_own_job_and_follows_a_move(leader):
    await start_second_job(leader)
    await exchange_reports(leader, job_id="job-1")
    poll = await start_poll(leader, "member")
    await exchange_reports(leader, job_id="job-2", rounds=(AnnouncedRound(1, ("other",)),))
    assert (await send_check_in(leader, "other")).job.job_id == "job-2" and not poll.done()
    await exchange_reports(leader, job_id="job-2", rounds=(), unassigned_ids=("member",))
    await exchange_reports(leader, uninvited_ids=("member",))
    reply = await poll
    assert (reply.job.job_id, reply.open_job_ids, len(reply.job.manifests)) == ("job-2", ("job-1",), 1)


@pytest.mark.parametrize(
    ("limit_bytes", "expected_bytes"), [(24, [8, 8, 8]), (110, [10, 50, 50]), (2220, [20, 200, 2000])]
)
def test_large_job_gets_only_the_spool_that_smaller_ones_do_not_need(limit_bytes, expected_bytes):
    shares = divide_spool(limit_bytes, {"large": 1000, "small": 10, "medium": 100})
    assert [shares[key] for key in ("small", "medium", "large")] == expected_bytes


@pytest.mark.parametrize("is_paused", [True, False])
async def test_job_that_is_paused_or_gets_no_uploads_leaves_its_quota_to_others(
    tmp_path, monkeypatch, is_paused
):
    async def has_whole_spool():
        jobs = (await leader.get_status(leader.urls[0])).jobs
        return jobs["job-1"].spool_limit_bytes == SPOOL_LIMIT_BYTES

    async with run_aggregators(tmp_path, spool_limit_bytes=SPOOL_LIMIT_BYTES) as leader:
        await leader.start_job()
        await start_second_job(leader)
        await leader.assign_clients(["client-0"], leader.urls[0])
        if not is_paused:
            monkeypatch.setattr("fedlap.aggregator.upload.quota.IDLE_SECONDS", 0.0)
            await exchange_reports(leader, rounds=(AnnouncedRound(1, ("client-0",), 600.0),))
        await exchange_reports(leader, job_id="job-2", state="idle" if is_paused else "running", rounds=())
        await wait_until(has_whole_spool, 10)


async def test_jobs_take_turns_on_a_spool_for_one_update(tmp_path):
    async def send_upload(item):
        try:
            return await item.send_upload("client", 1, item.create_payload(1, 0))
        except UnavailableError:
            return None

    async with run_aggregators(tmp_path, spool_limit_bytes=SPOOL_LIMIT_BYTES * 9 // 20) as leader:
        await leader.start_job()
        for item in (leader, await start_second_job(leader)):
            await wait_until(functools.partial(send_upload, item), 10)
            await item.seal_round(1)


async def test_job_whose_deadline_is_extended_for_ever_loses_its_turn(tmp_path, monkeypatch):
    async def send_upload():
        await exchange_reports(leader, rounds=(AnnouncedRound(1, ("client",), next(deadlines)),))
        try:
            return await second.send_upload("client", 1, second.create_payload(1, 0))
        except UnavailableError:
            return None

    deadlines = itertools.chain([0.1], itertools.repeat(600.0))
    monkeypatch.setattr("fedlap.aggregator.upload.quota.IDLE_SECONDS", 3.0)
    async with run_aggregators(tmp_path, spool_limit_bytes=SPOOL_LIMIT_BYTES * 9 // 20) as leader:
        await leader.start_job()
        await exchange_reports(leader, rounds=(AnnouncedRound(1, ("client",), next(deadlines)),))
        await leader.send_upload(
            "client", 1, leader.create_payload(1, 0), headers={"Fedlap-Ticket": leader.create_ticket(1)}
        )
        second = await start_second_job(leader)
        await wait_until(send_upload, 30)
