"""A cluster of one coordinator and one key holder."""

import asyncio

import pytest

from tests.deterministic.cluster import Settings, run_simulation


def test_a_single_coordinator_renews_its_own_lease():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.finish_job()
        assert (await cluster.get_status()).latest_version == 3

    settings = Settings(coordinator_count=1, rounds=3)
    assert run_simulation(run_schedule, settings=settings).checker.violations == []


@pytest.mark.parametrize("node_id", ["coordinator-1", "key-holder-1"])
def test_status_names_the_hung_disk_of_a_single_replica(node_id):
    async def run_schedule(cluster):
        async def list_stalled_ids():
            return [
                item.node_id for item in (await cluster.diagnose()).problems if item.code == "disk_stalled"
            ]

        await cluster.start()
        await cluster.wait_for_version(1)
        cluster.network.hosts[node_id].is_fsync_hung = True
        await asyncio.sleep(20)
        assert await list_stalled_ids() == [node_id]
        cluster.network.hosts[node_id].is_fsync_hung = False
        await asyncio.sleep(5)
        await cluster.finish_job()
        assert await list_stalled_ids() == []

    settings = Settings(coordinator_count=1, rounds=3)
    assert run_simulation(run_schedule, settings=settings).checker.violations == []
