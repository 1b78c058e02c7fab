"""A recovery whose source stops answering. On a virtual clock."""

import asyncio

import pytest

from tests.replication.simulation.environment import DiskImage
from tests.replication.simulation.run import run_in_virtual_time
from tests.replication.test_exclusion import list_links, wait_until
from tests.replication.test_simulation import replace_disk, start_cluster

BLOBS = [f"block-{index}" for index in range(600)]


async def start_recovery(monkeypatch):
    """Return the cluster, a machine that has copied some of BLOBS to an empty disk, and its source."""
    cluster, leader, (empty, *_) = await start_cluster(5)
    monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)  # No further append.
    await asyncio.sleep(5.0)
    leader.image.blobs |= dict.fromkeys(BLOBS, True)
    leadership = await leader.participant.acquire_leadership()
    await leader.start_checked_task(leadership.write(leadership.payload, BLOBS))
    await asyncio.sleep(20.0)
    replace_disk(empty, DiskImage())
    network, source_ids = empty.participant.replica.network, []
    download_blob = network.download_blob

    async def record_source(peer_id, digest):
        source_ids.append(peer_id)
        await download_blob(peer_id, digest)

    network.download_blob = record_source
    assert await wait_until(lambda: len(empty.image.blobs) >= 50)
    return cluster, empty, cluster.machines[source_ids[0]]


def test_recovery_continues_from_other_peers_without_a_timeout_per_blob(monkeypatch):
    async def run_schedule():
        cluster, empty, source = await start_recovery(monkeypatch)
        cluster.blocked_links = list_links(source, [empty])
        is_recovered = await wait_until(lambda: empty.participant.replica.is_recovered, 30.0, 0.1)
        cluster.stop_machines()
        return is_recovered, cluster.violations

    assert run_in_virtual_time(run_schedule()) == (True, [])


def test_status_counts_the_blobs_that_a_recovery_lacks(monkeypatch):
    async def run_schedule():
        cluster, empty, _ = await start_recovery(monkeypatch)
        for stored_count in (100, 400):
            assert await wait_until(lambda count=stored_count: len(empty.image.blobs) >= count)
            missing_count = empty.participant.get_status().missing_blob_count
            assert missing_count == pytest.approx(len(BLOBS) - stored_count, abs=6)
        assert await wait_until(lambda: empty.participant.replica.is_recovered)
        assert empty.participant.get_status().missing_blob_count == 0
        cluster.stop_machines()

    run_in_virtual_time(run_schedule())
