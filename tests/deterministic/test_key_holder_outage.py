"""An outage of the key holders is not blamed on the coordinators' leader."""

import asyncio
import contextlib

import pytest

from fedlap.coordinator.links.prober import Prober
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation


@pytest.mark.parametrize("killed_count", [2, 3])
def test_leader_stays_when_key_holders_return_between_its_probe_and_a_followers(monkeypatch, killed_count):
    find_better_follower, followers = Prober.find_better_follower, []

    async def run_schedule(cluster):
        async def probe_after_return(prober, *arguments):
            has_returned.set()
            await asyncio.sleep(0.05)
            followers.append(follower := await find_better_follower(prober, *arguments))
            return follower

        await cluster.start()
        await cluster.wait_for_version(2)
        leader, has_returned, hosts = cluster.find_leader(), asyncio.Event(), cluster.list_hosts("key-holder")
        hosts.sort(key=lambda host: host is not cluster.find_leader("key-holder"))
        monkeypatch.setattr(Prober, "find_better_follower", probe_after_return)
        # The cuts delay the election that follows the return.
        async with faults.cut(cluster, hosts[:1], hosts[1:]), faults.cut(cluster, hosts[1:2], hosts[2:]):
            async with contextlib.AsyncExitStack() as outage:
                for host in hosts[:killed_count]:
                    await outage.enter_async_context(faults.kill(cluster, host))
                await has_returned.wait()
            await asyncio.sleep(2.0)
        await cluster.finish_job()
        assert cluster.find_leader() is leader
        assert not any("resigned because" in line for line in cluster.log_lines)

    assert not run_simulation(run_schedule, 0, Settings(rounds=5, key_holder_count=3)).checker.violations
    assert any(followers)
