"""Replicas whose disks cannot hold their old and their new blobs together. On a virtual clock."""

import asyncio

import pytest

from tests.replication.simulation.environment import list_live_blobs
from tests.replication.simulation.run import run_in_virtual_time
from tests.replication.test_exclusion import list_links, wait_for_commits, wait_until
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


@pytest.mark.xfail(strict=True, reason="a replica downloads before it deletes")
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


@pytest.mark.xfail(strict=True, reason="the leader stores a record that no majority has space for")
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
