"""A leader with a congested link hands over, however many leaders did so recently."""

import asyncio
import contextlib
import math

import pytest

from tests.deterministic import faults
from tests.deterministic.cluster import Settings
from tests.deterministic.test_slowness import check_schedule, saturate_links


def test_each_of_six_successively_congested_leaders_is_replaced_within_a_minute():
    async def congest_leader(cluster, attempt):
        leader, expected_version = cluster.find_leader(), cluster.checker.get_announced_version() + 2
        saturate_links([leader], 8000)
        has_progress = await cluster.wait_until(
            lambda: cluster.checker.get_announced_version() >= expected_version, 60.0
        )
        assert has_progress, f"congestion {attempt}: version {expected_version} was not committed within 60 s"
        saturate_links([leader], math.inf)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        for attempt in range(1, 7):
            await congest_leader(cluster, attempt)
            await asyncio.sleep(4.0)

    check_schedule(run_schedule, Settings(rounds=60, train_seconds=2.0))


@pytest.mark.parametrize(("late_count", "expected_factor"), [(1, 1), (2, 2)])
def test_a_version_resets_all_timeouts_only_if_a_majority_was_on_time(late_count, expected_factor):
    async def run_schedule(cluster):
        await cluster.start()
        leader = cluster.find_leader()
        followers = [host for host in cluster.list_hosts("coordinator") if host is not leader]
        watches = [cluster.replicas[host]._replica.lateness for host in (leader, *followers)]
        async with contextlib.AsyncExitStack() as stack:
            for host in followers[:late_count]:
                await stack.enter_async_context(faults.pause(cluster, host))
            await asyncio.sleep(1.5)
        assert cluster.checker.get_announced_version() == 0
        for watch in watches:
            watch.record_late_heartbeat()
            watch.timeout_factor = 2
        await cluster.wait_for_version(2)
        assert cluster.find_leader() is leader
        assert [watch.timeout_factor for watch in watches] == [expected_factor] * 3

    check_schedule(run_schedule, Settings(rounds=4, train_seconds=4.0))
