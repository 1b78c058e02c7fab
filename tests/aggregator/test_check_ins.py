"""An aggregator answers check-ins from the announcement of a scripted leader."""

import asyncio
import collections
import itertools
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from fedlap.aggregator import state as aggregator_state
from fedlap.aggregator.check_in import invitations, service
from fedlap.aggregator.check_in.retry_schedule import RetrySchedule
from fedlap.aggregator.load import MAX_REQUESTS_PER_CLIENT
from fedlap.aggregator.server import run_aggregator
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol import seal_messages as seals
from fedlap.protocol.announcements import AnnouncedJob, AnnouncedRound, Announcement
from fedlap.protocol.device_messages import (
    BLOB_PATH,
    CHECK_IN_PATH,
    MAX_MANIFESTS_PER_REPLY,
    REVISION_PATH,
    CheckIn,
    CheckInReply,
    JobRefusal,
    RecordPosition,
)
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import FencedError, NotFoundError, UnavailableError
from fedlap.protocol.node_messages import ClusterView
from fedlap.protocol.seal_messages import FREEZE_PATH, UNFREEZE_PATH, SealLabel
from fedlap.transport import request_pacer
from tests.coordinator.fleet import run_tasks
from tests.support.aggregators import Seal, serve_leader
from tests.support.cluster import provision_cluster, wait_until


async def exchange_reports(leader, epoch=1, invited_ids=(), **announced):
    """Send an announcement if `announced` has any of its fields."""
    fields = {"job_id": "job-1", "state": "running", "rounds": (AnnouncedRound(1, ("member",), 60.0),)}
    job_id = (fields := fields | announced).pop("job_id")
    announcement = Announcement(
        position=RecordPosition(epoch, 1),
        number=next(leader.message_numbers),
        jobs={job_id: AnnouncedJob(**fields)},
        failure_timeout_seconds=fields.get("stall_timeout_seconds", 10.0),
    )
    reply = await leader.exchange_messages(
        leader.urls[0],
        epoch=epoch,
        announcement=announcement if announced else None,
        is_takeover=not announced,
        invited_ids={job_id: invited_ids},
    )
    return reply.check_ins


def list_reports(reply):
    return [*reply.first_contacts, *itertools.chain(*reply.job_reports.values())]


async def send_check_in(leader, client_id, **fields):
    check_in = CheckIn(**{"job_id": "job-1", "manifest_version": 0} | fields)
    return await leader.get_device(client_id).request_json(
        "POST", leader.urls[0] + CHECK_IN_PATH, check_in, CheckInReply, timeout_seconds=60
    )


async def wait_for_reports(leader):
    async def get_reports():
        return list_reports(await exchange_reports(leader))

    return await wait_until(get_reports)


async def start_poll(leader, client_id):
    reply = await send_check_in(leader, client_id)
    await exchange_reports(leader)
    poll = asyncio.create_task(send_check_in(leader, client_id, state_tag=reply.state_tag, wait_seconds=25))
    await wait_for_reports(leader)
    return poll


@pytest.mark.parametrize("is_invited", [True, False])
async def test_an_uninvited_client_gets_the_leaders_decision(leader, monkeypatch, is_invited):
    monkeypatch.setattr("fedlap.aggregator.check_in.service._DECISION_TIMEOUT_SECONDS", 60)
    await exchange_reports(leader, state="running")
    check_in = asyncio.create_task(send_check_in(leader, "new", job_id="earlier", contributed_rounds=9))
    (report,) = await wait_for_reports(leader)
    assert (report.client_id, report.is_invited, report.check_in) == (
        "new",
        False,
        CheckIn(other_job_rounds={"earlier": 9}),
    )
    await exchange_reports(leader, invited_ids=("new",) * is_invited)
    reply = await check_in
    assert (reply.is_invited, reply.job is not None, reply.assignments) == (is_invited, is_invited, ())


async def test_a_held_poll_survives_a_change_of_leader(leader):
    await exchange_reports(leader, unassigned_ids=("standby",))
    poll = await start_poll(leader, "standby")
    (report,) = list_reports(await exchange_reports(leader, epoch=2))
    assert (report.client_id, report.is_inherited, poll.done()) == ("standby", True, False)
    await exchange_reports(leader, epoch=2, invited_ids=("standby",), state="running")
    reply = await poll
    assert (reply.is_invited, reply.position.epoch) == (True, 2)
    with pytest.raises(FencedError):
        await exchange_reports(leader, epoch=1, state="idle")
    assert (await send_check_in(leader, "member")).position.epoch == 2


@pytest.mark.parametrize(("state", "is_finished"), [("ended", True), ("idle", None)])
async def test_a_cancelled_job_is_announced_as_finished_and_a_paused_one_is_not(leader, state, is_finished):
    leader.ended_job_ids = ("job-1",) * (state == "ended")
    await leader.push_view()
    await exchange_reports(leader, state=state)
    reply = await send_check_in(leader, "member", is_invited=True, manifest_version=-1)
    assert (reply.is_invited, reply.job and reply.job.is_finished) == (False, is_finished)
    assert reply.job is None or len(reply.job.manifests) == 1


async def test_an_aggregator_without_a_leader_sends_its_clients_elsewhere(leader, monkeypatch):
    monkeypatch.setattr("fedlap.aggregator.check_in.service._MIN_LEADER_TIMEOUT_SECONDS", 0.0)
    await exchange_reports(leader, stall_timeout_seconds=0.0)
    with pytest.raises(UnavailableError, match="no contact with a leader"):
        await send_check_in(leader, "member")
    assert not (await send_check_in(leader, "stranger")).has_leader


async def test_a_seal_message_of_another_lineage_does_not_fence_the_leader(leader):
    label = SealLabel("job-1", 1, leader.epoch + 100, 1, lineage_id="former")
    for path in (FREEZE_PATH, UNFREEZE_PATH):
        with pytest.raises(FencedError, match="lineage former"):
            await leader.post_message(leader.urls[0], path, label)
    assert (await leader.freeze_round(1)).label.epoch == leader.epoch


async def test_no_version_is_announced_before_the_aggregator_can_serve_it(leader):
    await exchange_reports(leader, latest_version=0)
    assert (await exchange_reports(leader, latest_version=1)).unadopted_job_ids == {"job-1"}
    assert (await send_check_in(leader, "member")).job.latest_version == 0


async def test_a_delayed_request_changes_nothing(leader):
    await exchange_reports(leader, state="running")
    with pytest.raises(FencedError):
        await leader.exchange_messages(leader.urls[0], number=1, view=ClusterView(1))
    assert (await leader.get_status(leader.urls[0])).rounds


async def test_a_refusal_of_an_earlier_job_does_not_exclude_a_client(leader):
    await exchange_reports(leader, state="running")
    refusal = JobRefusal("load_error", "no")
    replies = [
        await send_check_in(leader, "member", job_id=job_id, is_available=False, refusal=refusal)
        for job_id in ("earlier", "job-1")
    ]
    assert [reply.is_invited for reply in replies] == [True, False]


async def test_an_uninvited_client_without_examples_is_reported_to_the_leader(leader):
    await exchange_reports(leader, state="running")
    await send_check_in(leader, "other", is_available=False, has_examples=False)
    reports = list_reports(await exchange_reports(leader))
    assert [(report.client_id, report.check_in.has_examples) for report in reports] == [("other", False)]


def test_a_fleet_that_arrives_at_once_returns_at_the_set_rate():
    schedule = RetrySchedule()
    returns = collections.Counter(int(schedule.assign_retry_seconds(100.0, 0.0)) for _ in range(20_000))
    assert max(returns.values()) <= 200


def test_clients_that_never_return_do_not_delay_the_remaining_one():
    schedule = RetrySchedule()
    for index in range(200_000):
        schedule.assign_retry_seconds(100.0, index / 2000)
    assert schedule.assign_retry_seconds(100.0, 110.0) < 2


@pytest.mark.parametrize("is_available", [False, True])
async def test_one_clients_early_check_ins_do_not_delay_other_uninvited_clients(
    leader, monkeypatch, is_available
):
    monkeypatch.setattr(service, "_DECISION_TIMEOUT_SECONDS", 0.0)
    await exchange_reports(leader, latest_version=0)
    await leader.exchange_messages(leader.urls[0], check_in_demand={"job-1": 1.0})
    for _ in range(50):
        await send_check_in(leader, "early", is_available=is_available)
    assert (await send_check_in(leader, "other")).retry_after_seconds < 3


async def test_one_clients_check_ins_take_one_entry_of_the_candidates(leader, monkeypatch):
    monkeypatch.setattr(invitations, "_MAX_CANDIDATE_COUNT", 3)
    await exchange_reports(leader, latest_version=0, state="idle")
    for client_id in (*["early"] * 3, "other"):
        await send_check_in(leader, client_id)
    assert {report.client_id for report in await wait_for_reports(leader)} == {"early", "other"}


@pytest.mark.parametrize(("manifest_version", "is_delayed"), [(-1, True), (MAX_MANIFESTS_PER_REPLY, False)])
async def test_long_replies_count_against_a_clients_request_rate(
    leader, monkeypatch, manifest_version, is_delayed
):
    for number in range(1, MAX_MANIFESTS_PER_REPLY + 1):
        seal = Seal(seals.SealLabel("job-1", number, leader.epoch, number), {})
        await leader.commit_version(seal, leader.urls[:1])
    rounds = (AnnouncedRound(MAX_MANIFESTS_PER_REPLY + 1, ("member",), 60.0),)
    await exchange_reports(leader, latest_version=MAX_MANIFESTS_PER_REPLY, rounds=rounds)
    now, sleep = time.monotonic(), mock.AsyncMock()
    monkeypatch.setattr(request_pacer, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(request_pacer, "asyncio", SimpleNamespace(sleep=sleep))
    for _ in range(request_pacer.MAX_REQUESTS_PER_SECOND // 2):
        await send_check_in(leader, "member", manifest_version=manifest_version)
    assert sleep.called == is_delayed


async def test_one_client_cannot_hold_many_check_ins(leader):
    await exchange_reports(leader, latest_version=0)
    state_tag = (await send_check_in(leader, "member")).state_tag
    polls = [
        asyncio.create_task(send_check_in(leader, "member", state_tag=state_tag, wait_seconds=25))
        for _ in range(MAX_REQUESTS_PER_CLIENT + 1)
    ]
    (refused,), held = await asyncio.wait(polls, return_when=asyncio.FIRST_COMPLETED)
    assert "open requests" in str(refused.exception())
    await exchange_reports(leader, latest_version=0)
    assert all(reply.is_invited for reply in await asyncio.gather(*held))


async def test_invited_client_gets_the_final_version_after_the_next_job_has_started(leader, monkeypatch):
    await leader.send_upload("member", 1, leader.create_payload(1, 0))
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    await leader.commit_version(seal)
    chain, leader.ended_job_ids = leader.chain, ("job-1",)
    await leader.push_view()
    await leader.start_job(job_id="job-2")
    await exchange_reports(leader, job_id="job-2")
    reply, manifest = await send_check_in(leader, "member", is_invited=True), chain.manifests[1]
    assert (reply.is_invited, reply.job.job_id, reply.job.is_finished) == (False, "job-1", True)
    assert reply.job.manifests == (chain.get_manifest_bytes(1).decode(),)
    for fields in ({}, {"is_invited": True, "manifest_version": 2}):
        assert (await send_check_in(leader, "member", **fields)).job.job_id == "job-2"

    async def download_file(path):
        async with leader.get_device("member").request("GET", leader.urls[0] + path) as response:
            return compute_digest(await response.read())

    digest = manifest.blocks[manifest.change.block]
    assert await download_file(REVISION_PATH.format(digest=digest, source="raw")) == digest
    assert await download_file(BLOB_PATH.format(digest=manifest.change.patch)) == manifest.change.patch
    del leader.job_views["job-1"]
    await leader.push_view()
    monkeypatch.setattr("fedlap.aggregator.download.service.VIEW_WAIT_SECONDS", 0.01)
    assert (await send_check_in(leader, "member", is_invited=True)).job.job_id == "job-2"
    with pytest.raises(NotFoundError):
        await download_file(BLOB_PATH.format(digest=manifest.change.patch))


async def test_invited_client_learns_of_the_end_from_an_aggregator_that_restarted_between_jobs(tmp_path):
    provision_cluster(tmp_path)
    directory = get_node_directory(tmp_path, "aggregator-1")
    async with serve_leader(tmp_path) as leader:
        for job_id in ("job-1", "job-2"):
            leader.addresses.clear()
            async with run_tasks([run_aggregator(directory)]):
                await wait_until(lambda: leader.addresses)
                await leader.start_job(job_id=job_id)
                await exchange_reports(leader, job_id=job_id)
                reply = await send_check_in(leader, "member", is_invited=job_id == "job-2")
                leader.ended_job_ids = (job_id,)
                await leader.push_view()
    assert (reply.job.job_id, reply.job.is_finished) == ("job-1", True)


async def test_ended_job_is_announced_until_it_expires_or_the_install_times_out(leader, monkeypatch):
    async def get_announced_job_id():
        await leader.get_status(leader.urls[0])
        return (await send_check_in(leader, "member", is_invited=True)).job.job_id

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, time=time.time)
    monkeypatch.setattr(aggregator_state, "time", clock)
    monkeypatch.setattr(service, "time", clock)
    leader.ended_job_ids, leader.retained_job_ids = ("job-1", "later"), {"job-1"}
    await leader.push_view()
    await leader.start_job(job_id="job-2")
    await exchange_reports(leader, job_id="job-2")
    job_ids = []
    for clock.now in (*range(0, 4800, 800), 86_400):
        job_ids.append(await get_announced_job_id())
    assert job_ids == ["job-1"] * 5 + ["job-2", "job-1"]

    leader.retained_job_ids.clear()
    for _ in range(50):
        clock.now += 61
        if await get_announced_job_id() == "job-2":
            return
        await asyncio.sleep(0.05)
    raise AssertionError("the aggregator still announces the expired job-1")


async def test_downloads_of_an_ended_job_stop_after_its_expiry(leader, monkeypatch):
    url = leader.urls[0] + BLOB_PATH.format(digest=leader.chain.descriptor_digest)

    async def is_download_refused():
        try:
            async with leader.get_device("member").request("GET", url) as response:
                await response.read()
        except NotFoundError:
            return True
        return False

    monkeypatch.setattr("fedlap.aggregator.download.service.VIEW_WAIT_SECONDS", 0.01)
    leader.ended_job_ids, leader.retained_job_ids = ("job-1", "later"), {"job-1"}
    await leader.push_view()
    await leader.start_job(job_id="job-2")
    await exchange_reports(leader, job_id="job-2")
    assert (await send_check_in(leader, "member", is_invited=True)).job.job_id == "job-1"
    assert not await is_download_refused()
    leader.retained_job_ids.clear()
    monkeypatch.setattr(aggregator_state, "_LOOKUP_INTERVAL_SECONDS", 0)
    assert await wait_until(is_download_refused)


async def test_previous_job_is_neither_served_nor_announced_after_its_expiry(leader, monkeypatch):
    monkeypatch.setattr("fedlap.aggregator.download.service.VIEW_WAIT_SECONDS", 0.01)
    path, leader.ended_job_ids = BLOB_PATH.format(digest=leader.chain.descriptor_digest), ("job-1",)
    await leader.push_view()
    await leader.start_job(job_id="job-2")
    await exchange_reports(leader, job_id="job-2")
    assert await leader.download_path(path)
    del leader.job_views["job-1"]
    await leader.push_view()
    with pytest.raises(NotFoundError):
        await leader.download_path(path)
    assert (await send_check_in(leader, "member", is_invited=True)).job.job_id == "job-2"


async def test_clients_that_name_many_ended_jobs_fill_a_bounded_cache(leader, monkeypatch):
    monkeypatch.setattr(aggregator_state, "MAX_LOOKED_UP_JOB_COUNT", 2)
    monkeypatch.setattr("fedlap.aggregator.download.service.VIEW_WAIT_SECONDS", 0.01)
    paths = {}
    for index in range(2, 6):
        paths[leader.job.job_id] = BLOB_PATH.format(digest=leader.chain.descriptor_digest)
        leader.ended_job_ids, leader.retained_job_ids = tuple(paths), set(paths)
        await leader.push_view()
        await leader.start_job(job_id=f"job-{index}")
    await exchange_reports(leader, job_id="job-5")
    for job_id in ("job-1", "job-2", "job-1", "job-3"):
        assert (await send_check_in(leader, "member", job_id=job_id, is_invited=True)).job.job_id == job_id
    assert await leader.download_path(paths["job-1"]) and await leader.download_path(paths["job-3"])
    with pytest.raises(NotFoundError):
        await leader.download_path(paths["job-2"])


async def test_member_that_returns_with_excluded_attributes_is_not_invited(leader):
    await leader.start_job(job_id="job-2", eligibility={"locale": "de-DE"})
    await exchange_reports(leader, job_id="job-2")
    for locale in ("fr-FR", "de-DE"):
        reply = await send_check_in(leader, "member", job_id="job-2", attributes={"locale": locale})
        (report,) = await wait_for_reports(leader)
        assert (reply.is_invited, bool(reply.assignments)) == (locale == "de-DE",) * 2
        assert report.check_in.attributes == {"locale": locale}
