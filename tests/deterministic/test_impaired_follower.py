"""One follower answers heartbeats but cannot store a record, and another replica restarts."""

import asyncio
import contextlib
from unittest import mock

import pytest

from fedlap.protocol.errors import UnavailableError
from fedlap.replication import exclusion
from tests.deterministic import faults
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation
from tests.replication.simulation.mutations import Mutation, apply_mutation

PERIOD_SECONDS = 15.0


def cut_outgoing_to_peers(cluster, host):
    return faults.cut(cluster, [host], cluster.list_hosts("coordinator"))


@contextlib.asynccontextmanager
async def fail_downloads(cluster, host):
    """Short requests still succeed, so only the lag of `host` shows the fault."""
    network = cluster.replicas[host]._network
    with mock.patch.object(network, "download_blob", side_effect=UnavailableError("the download stalled")):
        yield


async def start_job(cluster, role):
    """Return the leader of `role` and its followers, between two commits."""
    await cluster.start()
    await wait_for_versions(cluster, 2)
    leader = cluster.find_leader(role)
    return leader, [host for host in cluster.list_hosts(role) if host is not leader]


async def wait_for_versions(cluster, version_count):
    version = cluster.checker.get_announced_version(JOB_ID) + version_count
    await cluster.wait_for_version(version, (version_count + 3) * PERIOD_SECONDS)
    await asyncio.sleep(1.0)


def run_restart(
    fault, missed_version_count, restart=faults.stop, role="coordinator", is_leader_restarted=False
):
    """Return the violations of a restart of a healthy replica, which lasts for more than one round."""

    async def run_schedule(cluster):
        leader, (impaired, healthy) = await start_job(cluster, role)
        async with fault(cluster, impaired):
            await wait_for_versions(cluster, missed_version_count)
            await asyncio.sleep(3.0)
            async with restart(cluster, leader if is_leader_restarted else healthy):
                await asyncio.sleep(1.5 * PERIOD_SECONDS)
            await wait_for_versions(cluster, 2)

    settings = Settings(
        key_holder_count=3 if role == "key-holder" else 1, rounds=100, train_seconds=PERIOD_SECONDS
    )
    return run_simulation(run_schedule, 0, settings).checker.violations


@pytest.mark.parametrize(
    ("fault", "missed_version_count", "restart", "role"),
    [
        (faults.hang_fsync, 2, faults.stop, "coordinator"),
        (faults.hang_fsync, 0, faults.kill, "coordinator"),
        (faults.hang_fsync, 2, faults.stop, "key-holder"),
        (cut_outgoing_to_peers, 0, faults.stop, "coordinator"),
        (fail_downloads, 2, faults.kill, "coordinator"),
    ],
)
def test_commits_resume_after_the_healthy_follower_restarts(fault, missed_version_count, restart, role):
    assert not run_restart(fault, missed_version_count, restart, role)


@pytest.mark.parametrize("restart", [faults.stop, faults.kill])
def test_commits_resume_after_the_leader_restarts_beside_a_follower_that_cannot_connect(restart):
    assert not run_restart(cut_outgoing_to_peers, 0, restart, is_leader_restarted=True)


def test_an_election_does_not_hide_a_lagging_follower():
    async def run_schedule(cluster):
        leader, (impaired, healthy) = await start_job(cluster, "coordinator")
        async with fail_downloads(cluster, impaired):
            await wait_for_versions(cluster, 2)
            async with faults.stop(cluster, leader):
                pass
            await asyncio.sleep(5.0)
            assert set((await cluster.diagnose()).unsafe_restart_ids) == {leader.name, healthy.name}
            async with faults.stop(cluster, healthy if cluster.find_leader() is leader else leader):
                await asyncio.sleep(3.0)
            await wait_for_versions(cluster, 2)

    settings = Settings(rounds=100, train_seconds=PERIOD_SECONDS)
    assert not run_simulation(run_schedule, 0, settings).checker.violations


def test_a_dead_replica_is_excluded_beside_a_follower_whose_round_trip_has_risen():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10.0)
        leader = cluster.find_leader()
        distant, dead = (host for host in cluster.list_hosts("coordinator") if host is not leader)
        cluster.network.get_round_trip_seconds = lambda *hosts: 0.4 * (distant in hosts)
        async with faults.cut(cluster, [distant], [leader, dead]):
            await asyncio.sleep(5.0)  # The timeouts close the follower's connections.
        await asyncio.sleep(10.0)
        async with faults.kill(cluster, dead):
            await asyncio.sleep(20.0)
            assert cluster.replicas[distant].get_status().is_exclusion_complete

    assert not run_simulation(run_schedule, 0, Settings()).checker.violations


@pytest.mark.parametrize(
    ("condition", "fault", "missed_version_count"),
    [
        ("disk_stall_seconds <= MAX_STALL_SECONDS", faults.hang_fsync, 0),
        ("is_connected\n", cut_outgoing_to_peers, 0),
        ("lag_seconds <= MAX_LAG_SECONDS", fail_downloads, 2),
    ],
)
def test_commits_halt_without_each_condition(condition, fault, missed_version_count):
    with apply_mutation(Mutation(exclusion, "can_store_record", condition, "True\n")):
        violations = run_restart(fault, missed_version_count, faults.kill)
    assert [kind for kind, _ in violations] == ["progress"]


@pytest.mark.parametrize(
    "fault", [faults.hang_fsync, faults.fail_fsync, fail_downloads, faults.cut_incoming_from_peers]
)
def test_status_shows_that_only_the_impaired_follower_can_restart_safely(fault):
    async def run_schedule(cluster):
        leader, (impaired, healthy) = await start_job(cluster, "coordinator")
        async with fault(cluster, impaired):
            await asyncio.sleep(PERIOD_SECONDS + 12.0)
            report = await cluster.diagnose()
            assert set(report.unsafe_restart_ids) == {leader.name, healthy.name} and not report.excluded_ids
            assert impaired.name in {problem.node_id for problem in report.problems}
        await wait_for_versions(cluster, 2)
        assert not (await cluster.diagnose()).unsafe_restart_ids

    settings = Settings(rounds=100, train_seconds=PERIOD_SECONDS)
    assert not run_simulation(run_schedule, 0, settings).checker.violations
