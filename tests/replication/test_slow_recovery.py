"""A replica that stores blobs more slowly than the leader commits them. On a virtual clock."""

import asyncio

import pytest

from tests.replication.simulation.environment import DiskImage
from tests.replication.simulation.run import run_in_virtual_time
from tests.replication.test_exclusion import wait_until
from tests.replication.test_simulation import replace_disk, start_cluster

DOWNLOAD_SECONDS = 10.0
"""Longer than the peers keep a blob that their record has released."""


@pytest.mark.parametrize(
    "has_commits",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, reason="peers delete the blobs that recovery copies")
        ),
    ],
)
def test_slow_replica_recovers(has_commits, monkeypatch):
    async def run_schedule():
        cluster, _, (slow, *_) = await start_cluster(3)
        await asyncio.sleep(5.0)
        replace_disk(slow, DiskImage())
        replica = slow.participant.replica
        download_blob = replica.network.download_blob

        async def download_slowly(peer_id, digest):
            await asyncio.sleep(DOWNLOAD_SECONDS)
            await download_blob(peer_id, digest)

        replica.network.download_blob = download_slowly
        await asyncio.sleep(DOWNLOAD_SECONDS / 2)
        if not has_commits:
            monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)
        is_recovered = await wait_until(lambda: replica.is_recovered, 300.0, 0.1)
        cluster.stop_machines()
        return is_recovered, cluster.violations

    assert run_in_virtual_time(run_schedule()) == (True, [])
