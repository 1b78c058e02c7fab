"""Replicas whose disks cannot hold their old and their new blobs together. On a virtual clock."""

import asyncio
import errno
import os
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.messages import Accept, Lineage
from tests.replication.simulation.cluster import LOG_LENGTH
from tests.replication.simulation.environment import DiskImage, list_live_blobs
from tests.replication.simulation.mutations import DELETION_MUTATIONS, apply_mutation
from tests.replication.simulation.run import run_in_virtual_time
from tests.replication.test_exclusion import list_links, wait_for_commits, wait_for_stage, wait_until
from tests.replication.test_simulation import finish_schedule, replace_disk, start_cluster


def fill_disk(machine):
    machine.max_blob_count = len(machine.image.blobs)


async def wait_for_expiry(cluster, machine):
    """Wait until the latest commit shares only the first entry's blob with the record of `machine`."""
    old_blobs = set(list_live_blobs(machine.image.record.links))
    assert await wait_until(
        lambda: any(
            len(old_blobs.intersection(each.participant.replica.live_blobs)) == 1
            for each in cluster.list_leaders()
        )
    )


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_replica_that_missed_an_expiry_catches_up_on_a_full_disk(replica_count, is_restarted):
    async def run_schedule():
        cluster, _, (full, *_) = await start_cluster(replica_count)
        assert await wait_until(lambda: len(list_live_blobs(full.image.record.links)) > 12)
        cluster.blocked_links = list_links(full, cluster.machines.values())
        await asyncio.sleep(5.0)
        fill_disk(full)
        await wait_for_expiry(cluster, full)
        if is_restarted:
            replace_disk(full, full.image)
        position, cluster.blocked_links = cluster.committed_position, set()
        assert await wait_until(lambda: full.image.record.position >= position, 60.0)
        full.max_blob_count = None
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("replica_count", [3, 5])
def test_followers_restart_after_their_disks_have_halted_the_commits(replica_count):
    async def run_schedule():
        cluster, leader, followers = await start_cluster(replica_count)
        for follower in followers:
            follower.max_blob_count, follower.is_collecting_garbage = len(follower.image.blobs) + 8, False
        await asyncio.sleep(30.0)
        assert not await wait_for_commits(cluster, 10.0)
        followers.sort(key=lambda follower: follower.image.record.position)
        for follower in followers[-2:]:
            replace_disk(follower, follower.image)
            assert await wait_until(lambda machine=follower: machine.participant.replica.is_recovered, 10.0)
        assert leader.image.record.position == followers[-1].image.record.position
        for follower in followers:
            follower.max_blob_count, follower.is_collecting_garbage = None, True
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


async def fill_the_followers_during_a_write():
    """The leader's record is not committed, and would release one of their blobs."""
    cluster, leader, followers = await start_cluster(3)
    await wait_until(lambda: len(leader.image.record.payload.split()) == LOG_LENGTH + 1, 60.0, 0.0002)
    for follower in followers:
        follower.is_disk_full = True
    await asyncio.sleep(10.0)
    for follower in followers:
        follower.is_disk_full = False
    return await finish_schedule(cluster)


async def fill_a_disk_beside_an_outdated_peer():
    cluster, leader, (outdated, full) = await start_cluster(3)
    await wait_until(lambda: outdated.participant.replica.committed_record is outdated.image.record)
    cluster.blocked_links = list_links(outdated, [leader, full])
    assert await wait_for_commits(cluster)
    cluster.blocked_links = list_links(leader, [outdated, full])
    await asyncio.sleep(0.5)
    full.is_disk_full = True
    await asyncio.sleep(20.0)
    full.is_disk_full = False
    return await finish_schedule(cluster)


async def fill_a_disk_of_another_lineage():
    """Its recovery is suspended, as if it had not heard from a quorum yet."""
    cluster, _, (full, _) = await start_cluster(3)
    image = full.image.copy()
    image.record = image.committed_record = replace(image.record, lineage=Lineage("other"))
    replace_disk(full, image)
    full.participant._recover_and_campaign = asyncio.Event().wait
    full.participant.replica.write_error, full.has_refused_write = os.strerror(errno.ENOSPC), True
    await asyncio.sleep(20.0)
    cluster.stop_machines()
    return cluster.violations


async def lose_the_record_of_a_full_disk_beside_an_outdated_peer():
    cluster, leader, (outdated, full) = await start_cluster(3)
    await wait_until(lambda: outdated.participant.replica.committed_record is outdated.image.record)
    cluster.blocked_links = list_links(outdated, [leader, full])
    assert await wait_for_commits(cluster)
    cluster.blocked_links = list_links(leader, [outdated])
    replace_disk(full, DiskImage(blobs=dict(full.image.blobs)))
    full.is_disk_full = True
    assert await wait_until(lambda: full.participant.replica.write_error, interval_seconds=0.0002)
    cluster.blocked_links = list_links(leader, [outdated, full])
    await asyncio.sleep(20.0)
    full.is_disk_full = False
    return await finish_schedule(cluster)


async def fill_a_disk_without_a_record_before_its_recovery():
    """Its blobs may be the last copies of another lineage. Its recovery has not heard from a quorum."""
    cluster, _, (full, _) = await start_cluster(3)
    replace_disk(full, DiskImage(blobs={"other": True}))
    full.participant._recover_and_campaign = asyncio.Event().wait
    full.participant.replica.write_error, full.has_refused_write = os.strerror(errno.ENOSPC), True
    await asyncio.sleep(20.0)
    cluster.stop_machines()
    if "other" not in full.image.blobs:
        cluster.violations.append("a blob was deleted although no recovery had chosen a lineage")
    return cluster.violations


async def delay_the_records_of_a_follower():
    cluster, _, (slow, _) = await start_cluster(3)
    handle_request = slow.participant.replica.handle_request

    async def drop_records(request):
        if isinstance(request, Accept):
            raise UnavailableError("the request is lost")
        return await handle_request(request)

    slow.participant.replica.handle_request = drop_records
    await asyncio.sleep(20.0)
    del slow.participant.replica.handle_request
    return await finish_schedule(cluster)


async def deliver_a_late_accept_after_the_deletion():
    """The record of that Accept references a deleted blob, which no peer has any more."""
    cluster, leader, (full, _) = await start_cluster(3)
    full.is_disk_full, record = True, full.image.record
    await wait_until(lambda: leader.image.record.index > record.index)
    late_record, blobs = leader.image.record, dict(leader.image.blobs)
    assert await wait_until(lambda: full.image.superseded_blobs.intersection(late_record.blobs))
    cluster.blocked_links = list_links(full, cluster.machines.values())
    await asyncio.sleep(10.0)
    full.is_disk_full = False
    full.image.blobs |= dict.fromkeys(blobs.keys() - full.image.superseded_blobs, True)
    with suppress(UnavailableError):
        await full.participant.replica.handle_request(Accept(late_record))
    return await finish_schedule(cluster)


SCHEDULES_BY_MUTATION = {
    "uncommitted_record_supersedes": fill_the_followers_during_a_write,
    "earlier_record_supersedes": fill_a_disk_beside_an_outdated_peer,
    "other_lineage_supersedes": fill_a_disk_of_another_lineage,
    "outdated_record_supersedes_an_empty_one": lose_the_record_of_a_full_disk_beside_an_outdated_peer,
    "any_lineage_supersedes_an_empty_record": fill_a_disk_without_a_record_before_its_recovery,
    "disk_with_space_deletes": delay_the_records_of_a_follower,
    "superseded_blob_counts_as_stored": deliver_a_late_accept_after_the_deletion,
}


@pytest.mark.parametrize("name", DELETION_MUTATIONS)
def test_directed_schedule_passes_and_catches_its_mutation(name):
    assert not run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    with apply_mutation(DELETION_MUTATIONS[name]):
        violations = run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    texts = ["no commit has released", "no recovery had chosen", "without its blobs"]
    texts += ["refused no write"] * (name == "disk_with_space_deletes")
    assert any(text in item for item in violations for text in texts)


@pytest.mark.xfail(strict=True, reason="recovery copies the highest record, although it is not committed")
def test_follower_restarts_beside_an_uncommitted_record_that_does_not_fit():
    async def run_schedule():
        cluster, leader, followers = await start_cluster(3)
        record = leader.image.record
        await wait_until(lambda: leader.image.record is not record, interval_seconds=0.0002)
        for follower in followers:
            fill_disk(follower)
        await asyncio.sleep(1.0)
        replace_disk(followers[0], followers[0].image)
        is_recovered = await wait_until(lambda: followers[0].participant.replica.is_recovered, 20.0, 0.1)
        cluster.stop_machines()
        return is_recovered

    assert run_in_virtual_time(run_schedule())


def test_abandoned_prefetch_on_a_full_disk_does_not_block_a_readmission(monkeypatch):
    async def run_schedule():
        cluster, leader, (full, absent) = await start_cluster(3)
        monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)  # No further append.
        await asyncio.sleep(5.0)
        absent.process.kill()
        await wait_for_stage([leader, full], 2)
        await asyncio.sleep(5.0)
        leadership = await leader.participant.acquire_leadership()
        leader.image.blobs["model"] = True
        fill_disk(full)
        prefetch = leader.start_checked_task(leadership.prefetch_blobs(["model"]))
        assert await wait_until(lambda: full.participant.get_status().disk_error, 5.0)
        assert not await wait_until(lambda: not full.participant.get_status().disk_error, 30.0, 0.01)
        prefetch.cancel()
        await asyncio.sleep(1.0)
        full.max_blob_count = None
        absent.start_process()
        is_readmitted = await wait_until(lambda: absent.participant.replica.is_voter, 30.0, 0.1)
        cluster.stop_machines()
        return is_readmitted, full.participant.get_status().disk_error, cluster.violations

    assert run_in_virtual_time(run_schedule()) == (True, None, [])


def test_empty_replica_that_filled_its_disk_recovers_after_an_expiry(monkeypatch):
    async def run_schedule():
        cluster, leader, (empty, _) = await start_cluster(3)
        assert await wait_until(lambda: len(list_live_blobs(leader.image.record.links)) > 12)
        # The state after an interrupted recovery: downloaded blobs, and no record.
        image = DiskImage(blobs=dict.fromkeys(list_live_blobs(leader.image.record.links), True))
        empty.process.kill()
        await wait_for_expiry(cluster, empty)
        monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)  # No further append.
        await asyncio.sleep(5.0)
        replace_disk(empty, image)
        fill_disk(empty)
        assert len(set(list_live_blobs(leader.image.record.links))) <= empty.max_blob_count
        is_recovered = await wait_until(lambda: empty.participant.replica.is_recovered, 60.0, 0.1)
        cluster.stop_machines()
        return is_recovered, empty.image.has_intact_blobs(), cluster.violations

    assert run_in_virtual_time(run_schedule()) == (True, True, [])
