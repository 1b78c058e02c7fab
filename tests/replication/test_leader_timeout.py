"""The leader chooses how long its followers wait for it."""

import asyncio

import pytest

from fedlap.replication.network import HttpNetwork
from fedlap.replication.participant import LEADER_TIMEOUT_TICK_COUNT, TICK_SECONDS
from fedlap.replication.replica import Replica
from tests.replication.test_service import configure_environment, find_leader, run_services  # noqa: F401
from tests.support.cluster import wait_until


@pytest.mark.parametrize(("timeout_seconds", "is_leader_forgotten"), [(0.0, True), (60.0, False)])
async def test_followers_outwait_a_stall_within_the_leaders_timeout(
    tmp_path, monkeypatch, timeout_seconds, is_leader_forgotten
):
    forgotten_epochs = []
    send_request, clear_leader_epoch = HttpNetwork.send_request, Replica.clear_leader_epoch
    resumed = asyncio.Event()

    async def send_after_stall(network, peer_id, request):
        await resumed.wait()
        return await send_request(network, peer_id, request)

    def record_forgotten_leader(replica, epoch):
        forgotten_epochs.append(epoch)
        clear_leader_epoch(replica, epoch)

    resumed.set()
    monkeypatch.setattr(HttpNetwork, "send_request", send_after_stall)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        leadership.timeout_seconds = timeout_seconds
        followers = [service._replica for service in services if service is not leader]
        await wait_until(lambda: all(item.leader_timeout_seconds == timeout_seconds for item in followers))

        monkeypatch.setattr(Replica, "clear_leader_epoch", record_forgotten_leader)
        resumed.clear()
        # Counted in ticks, as the followers do, so that a slow machine changes nothing.
        for _ in range(2 * LEADER_TIMEOUT_TICK_COUNT):
            await asyncio.sleep(TICK_SECONDS)
        resumed.set()
        assert bool(forgotten_epochs) == is_leader_forgotten
