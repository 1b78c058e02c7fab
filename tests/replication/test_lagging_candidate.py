"""A replica that is still downloading does not keep current ones from leading. On a virtual clock."""

import asyncio

import pytest

from tests.replication.simulation.run import run_in_virtual_time
from tests.replication.test_exclusion import wait_for_commits, wait_until
from tests.replication.test_simulation import finish_schedule, replace_disk, start_cluster


def stall_downloads(machine):
    """Return the event that resumes them."""
    network, is_link_free = machine.participant.replica.network, asyncio.Event()
    download_blob = network.download_blob

    async def download_slowly(peer_id, digest):
        await is_link_free.wait()
        await download_blob(peer_id, digest)

    network.download_blob = download_slowly
    return is_link_free


def set_campaign_delay(machine, delay_seconds):
    """Like the real delay, it does not apply to a named successor."""

    async def wait_for_turn():
        if machine.participant.replica.successor_id != machine.membership.own_id:
            await asyncio.sleep(delay_seconds)

    machine.participant._wait_for_turn = wait_for_turn


@pytest.mark.parametrize("delay_seconds", [0.2, 3.0], ids=["loses_election", "wins_election"])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_current_majority_commits_beside_a_lagging_candidate(replica_count, delay_seconds):
    async def run_schedule():
        cluster, leader, (lagging, *others) = await start_cluster(replica_count)
        is_link_free = stall_downloads(lagging)
        assert await wait_for_commits(cluster)
        set_campaign_delay(lagging, 0.0)
        epoch_count = lagging.participant.epoch_count
        replace_disk(leader, leader.image)
        for machine in (leader, *others):
            set_campaign_delay(machine, delay_seconds)
        assert await wait_for_commits(cluster, 15.0)
        assert (lagging.participant.epoch_count > epoch_count) == (delay_seconds > 1.0)
        is_link_free.set()
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


def test_lagging_candidate_leads_if_no_current_replica_campaigns():
    async def run_schedule():
        cluster, leader, (lagging, current) = await start_cluster(3)
        is_link_free = stall_downloads(lagging)
        assert await wait_for_commits(cluster)
        leader.process.kill()
        current.participant._wait_for_turn = asyncio.Event().wait
        await asyncio.sleep(20.0)
        is_link_free.set()
        assert await wait_until(lambda: cluster.list_leaders() == [lagging], 10.0)
        leader.start_process()
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())
