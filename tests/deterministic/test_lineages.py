"""The whole service after absent volumes, lost records and restores. Aggregators and clients keep running."""

import asyncio
import time
from unittest import mock

import pytest

from fedlap.replication import state_files
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation
from tests.deterministic.mutations import LINEAGE_MUTATIONS
from tests.deterministic.test_deposed_leader import (
    back_up_a_follower,
    create_backup,
    get_job,
    restore_backup,
    skip_blocking_calls,  # noqa: F401
)
from tests.replication.simulation.mutations import apply_mutation

SETTINGS = Settings(rounds=6)


async def list_conflict_ids(cluster):
    await asyncio.sleep(10.0)
    return [item.node_id for item in (await cluster.diagnose()).problems if item.code == "restore_conflict"]


async def detach_volumes(cluster, role):
    """Stop the hosts of `role`, and return their volumes."""
    hosts = cluster.list_hosts(role)
    for host in hosts:
        await cluster.kill_host(host)
    return {host: cluster.take_snapshot(host) for host in hosts}


async def restart_hosts(cluster, volumes):
    """A volume of None is an empty one."""
    for host, volume in volumes.items():
        if host.is_running:
            await cluster.kill_host(host)
        cluster.replace_disk(host, volume)
    for host in volumes:
        host.start_process()


async def return_absent_volumes(cluster, role="coordinator"):
    await cluster.start()
    await cluster.wait_for_version(2)
    volumes = await detach_volumes(cluster, role)
    await restart_hosts(cluster, dict.fromkeys(volumes))
    await asyncio.sleep(20.0)
    first, *others = volumes
    await restart_hosts(cluster, {first: volumes[first]})
    assert await list_conflict_ids(cluster) == [first.name]
    for host in others:
        await restart_hosts(cluster, {host: volumes[host]})
        await asyncio.sleep(10.0)
    assert await list_conflict_ids(cluster) == []
    if (await get_job(cluster)).phase == "paused":
        await cluster.run_as_operator(cluster.operator.control_job(JOB_ID, "resume"))
    await cluster.finish_job()


@pytest.mark.parametrize("role", ["coordinator", "key-holder"])
def test_job_finishes_after_a_start_without_the_volumes_and_their_rolling_return(role):
    settings = Settings(rounds=6, key_holder_count=3)
    cluster = run_simulation(lambda cluster: return_absent_volumes(cluster, role), 0, settings)
    assert not cluster.checker.violations


async def undo_a_restore(cluster):
    await cluster.start()
    await back_up_a_follower(cluster, 1)
    await cluster.wait_for_version(2)
    volumes = await detach_volumes(cluster, "coordinator")
    await restart_hosts(cluster, dict.fromkeys(volumes))
    await restore_backup(cluster, list(volumes))
    assert (await get_job(cluster)).phase == "cancelled"
    for _ in range(4):  # The restored lineage gets the higher epoch.
        assert await cluster.wait_until(cluster.find_leader, 10.0)
        await (await cluster.replicas[cluster.find_leader()].acquire_leadership()).resign()
    await asyncio.sleep(60.0)
    await restart_hosts(cluster, volumes)
    await cluster.finish_job()


def test_job_finishes_after_a_mistaken_restore_is_undone():
    assert not run_simulation(undo_a_restore, 0, SETTINGS).checker.violations


@pytest.mark.parametrize("name", LINEAGE_MUTATIONS)
def test_undone_restore_catches_mutation(name):
    with apply_mutation(LINEAGE_MUTATIONS[name]):
        violations = run_simulation(undo_a_restore, 0, SETTINGS).checker.violations
    assert "was not announced" in str(violations[0])


@pytest.mark.parametrize("damage", ["unfinished_replacement", "corrupt_record"])
def test_disk_with_a_promise_and_no_record_counts_as_lost(damage):
    async def run_schedule(cluster):
        await cluster.start()
        wiped, damaged, outdated = cluster.list_hosts("coordinator")
        await cluster.wait_for_version(1)
        await asyncio.sleep(0.5)
        await cluster.kill_host(outdated)
        await cluster.wait_for_version(2)
        await asyncio.sleep(0.5)
        for host in (wiped, damaged):
            await cluster.kill_host(host)
        cluster.replace_disk(wiped)
        directory = cluster.get_data_directory(damaged)
        if damage == "corrupt_record":
            (directory / state_files.RECORD_FILE_NAME).write_text("{")
        else:
            epoch = state_files.read_record(directory).epoch
            cluster.replace_disk(damaged)
            state_files.write_promise(directory, epoch)
        for host in (wiped, damaged, outdated):
            host.start_process()
        survivor, version = (damaged, 2) if damage == "corrupt_record" else (outdated, 1)
        assert await list_conflict_ids(cluster) == [survivor.name]
        create_backup(cluster, survivor)
        await restore_backup(cluster, cluster.list_hosts("coordinator"))
        status = await get_job(cluster)
        assert (status.phase, status.latest_version) == ("cancelled", version)

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_job_pauses_while_most_key_holders_have_lost_their_records():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        volumes = await detach_volumes(cluster, "key-holder")
        wiped, corrupt, intact = volumes
        cluster.replace_disk(wiped)
        for name in (state_files.RECORD_FILE_NAME, state_files.COMMITTED_FILE_NAME):
            (cluster.get_data_directory(corrupt) / name).write_text("{")
        for host in volumes:
            host.start_process()
        assert await list_conflict_ids(cluster) == [intact.name]
        assert (await get_job(cluster)).reason_code == "key_lost"
        await restart_hosts(cluster, {corrupt: volumes[corrupt]})
        assert await list_conflict_ids(cluster) == []
        await cluster.run_as_operator(cluster.operator.control_job(JOB_ID, "resume"))
        await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, Settings(rounds=4, key_holder_count=3)).checker.violations


def test_restore_with_a_slow_clock_does_not_let_a_newer_disk_continue_its_job():
    async def run_schedule(cluster):
        await cluster.start()
        *lost_hosts, survivor = cluster.list_hosts("coordinator")
        await back_up_a_follower(cluster, 1)
        await cluster.kill_host(leader := cluster.find_leader())
        leader.start_process()
        await cluster.wait_for_version(2)
        with mock.patch("fedlap.replication.participant.time", mock.Mock(time=lambda: time.time() - 3600)):
            await restore_backup(cluster, lost_hosts)
            assert await list_conflict_ids(cluster) == [survivor.name]
            create_backup(cluster, survivor)
            await restore_backup(cluster, cluster.list_hosts("coordinator"))
            await cluster.start_job("next")
            assert await cluster.wait_until(lambda: cluster.checker.get_announced_version("next") >= 1, 90.0)

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_backup_of_any_survivor_holds_the_version_that_was_just_announced():
    async def run_schedule(cluster):
        await cluster.start()
        while cluster.checker.get_announced_version() < 2:
            await asyncio.sleep(0.001)
        hosts = cluster.list_hosts("coordinator")
        await asyncio.gather(*map(cluster.kill_host, hosts))
        positions = {
            host: state_files.read_record(cluster.get_data_directory(host)).position for host in hosts
        }
        for host in (host for host in hosts if positions[host] == max(positions.values())):
            assert create_backup(cluster, host, host.name).get_job(JOB_ID).latest_version == 2

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_status_names_the_remedy_after_all_current_disks_return_at_once():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        old_volumes = await detach_volumes(cluster, "coordinator")
        await restart_hosts(cluster, old_volumes)
        await cluster.wait_for_version(2)
        current_volumes = await detach_volumes(cluster, "coordinator")
        for volumes in (old_volumes, {}, {}):
            await restart_hosts(cluster, volumes or await detach_volumes(cluster, "coordinator"))
            await asyncio.sleep(2.0)
        await restart_hosts(cluster, current_volumes)
        await asyncio.sleep(10.0)

        (problem,) = (await cluster.diagnose()).problems
        assert problem.code == "history_conflict"
        assert f"back up {cluster.find_leader().name}" in problem.fix
        assert "another history" in (await get_job(cluster)).reason
        leader = cluster.find_leader()
        await detach_volumes(cluster, "coordinator")
        create_backup(cluster, leader)
        await restore_backup(cluster, cluster.list_hosts("coordinator"))
        assert (await get_job(cluster)).latest_version == 2
        await cluster.start_job("next")
        assert await cluster.wait_until(lambda: cluster.checker.get_announced_version("next") >= 1, 90.0)
        assert not (await cluster.diagnose()).problems

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations
