"""A masked job continues while coordinators and key holders restart beside a dead one."""

import asyncio
import contextlib

import pytest

from fedlap.operations.cluster.diagnosis import format_report
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.observers import start_observers

ROLES = ("coordinator", "key-holder")


def is_exclusion_complete(cluster, hosts):
    statuses = [cluster.replicas[host].get_status() for host in hosts if host in cluster.replicas]
    return sum(item.is_exclusion_complete and item.role != "recovering" for item in statuses) == len(hosts)


async def restart_survivors(cluster):
    """Each survivor fails in one way per round, and the dead replicas then return on old or empty disks."""
    await cluster.start()
    start_observers(cluster)
    await cluster.wait_for_version(1)
    groups = [cluster.random.sample(cluster.list_hosts(role), 3) for role in ROLES]
    for host in (host for group in groups for host in group):
        cluster.snapshots[host] = [cluster.take_snapshot(host)]

    async def inject_fault(fault, hosts, survivors):
        async with contextlib.AsyncExitStack() as stack:
            for host in hosts:
                await stack.enter_async_context(fault(cluster, host))
            await asyncio.sleep(1.0)
        assert await cluster.wait_until(lambda: is_exclusion_complete(cluster, survivors), 5.0)
        cluster.checker.damaged_hosts.difference_update(hosts)

    for dead, *survivors in groups:
        await cluster.kill_host(dead)
        await inject_fault(faults.stop, survivors[:1], survivors)
    report = await cluster.diagnose()
    assert report.excluded_ids == tuple(group[0].name for group in groups) and not report.unsafe_restart_ids
    for fault, host_count in [
        (faults.kill, 1),
        (faults.old_disk, 1),
        (faults.empty_disk, 1),
        (faults.kill, 2),
    ]:
        _, resumed = await cluster.wait_for_step(cluster.random.choice(faults.STEPS + faults.MASKED_STEPS))
        asyncio.get_running_loop().call_later(0.1, resumed.set)
        await asyncio.gather(
            *(
                inject_fault(fault, cluster.random.sample(survivors, host_count), survivors)
                for _, *survivors in groups
            )
        )
    for dead, *_ in groups:
        cluster.replace_disk(dead, cluster.random.choice([None, *cluster.snapshots[dead]]))
        dead.start_process()
    await cluster.finish_job()
    assert await cluster.wait_until(lambda: not cluster.checker.list_incomplete_replicas(), 30.0)
    await asyncio.sleep(3.0)
    assert not (await cluster.diagnose()).excluded_ids


@pytest.mark.parametrize("seed", range(2))
def test_job_finishes_although_the_survivors_of_both_roles_restart(seed):
    assert not run_simulation(
        restart_survivors, seed, Settings(key_holder_count=3, rounds=7)
    ).checker.violations


def test_status_shows_when_a_restart_is_safe_and_the_remedy_if_a_member_dies():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(5.0)
        assert "Restart: safe" in format_report(await cluster.diagnose())
        leader = cluster.find_leader()
        member, excluded = (host for host in cluster.list_hosts("coordinator") if host is not leader)
        async with faults.cut(cluster, [excluded], cluster.list_hosts(""), is_mutual=True):
            report = await cluster.diagnose()
            assert set(report.unsafe_restart_ids) == {leader.name, member.name} and not report.excluded_ids
            assert "Restart: not safe" in format_report(report) and "Stop no other" in format_report(report)
            assert await cluster.wait_until(lambda: is_exclusion_complete(cluster, [leader, member]), 35.0)
            text = format_report(await cluster.diagnose())
            assert "Restart: safe" in text and "  excluded; " in text and "can restart one at a time" in text
            await cluster.kill_host(leader)
        await asyncio.sleep(10.0)
        problems = {problem.code: problem for problem in (await cluster.diagnose()).problems}
        expected_fix = f"Start {leader.name}. Replace one only if its machine or disk is lost."
        assert problems["no_majority"].fix == expected_fix
        assert problems["replica_excluded"].node_id == excluded.name
        cluster.replace_disk(leader)
        leader.start_process()
        await asyncio.sleep(10.0)
        assert not (await cluster.diagnose()).problems

    assert not run_simulation(run_schedule).checker.violations
