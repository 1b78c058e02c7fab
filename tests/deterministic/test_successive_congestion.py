"""A leader with a congested link hands over, however many leaders did so recently."""

import asyncio
import math

from fedlap.replication.lateness import LatenessWatch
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


async def test_only_a_leader_without_a_late_heartbeat_resets_the_timeouts():
    watch = LatenessWatch()
    for epoch in (1, 2):
        watch.record_leader(epoch)
        watch.record_late_heartbeat()
    watch.record_progress()
    assert watch.timeout_factor == 2
    watch.record_leader(3)
    watch.record_progress()
    assert watch.timeout_factor == 1
