"""A leader that has been replaced without knowing it: its answers, a backup of its disk, and restores."""

import asyncio

import pytest

from fedlap.operations.backups import backup, backup_source
from fedlap.protocol import operator_messages as api
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.job import JobSpec
from tests.deterministic import faults
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation

SETTINGS = Settings(rounds=3)


@pytest.fixture(autouse=True)
def skip_blocking_calls(monkeypatch):
    monkeypatch.setattr(backup_source, "fetch_replica_states", lambda config: {})


def get_node_directory(cluster, host):
    return cluster.get_data_directory(host).parent


def create_backup(cluster, host, name="backup"):
    return backup.create_backup(get_node_directory(cluster, host), cluster.directory / name, is_offline=True)


async def restore_backup(cluster, empty_hosts):
    """Stop all coordinators, restore on the first of `empty_hosts`, and start them all."""
    for host in cluster.list_hosts("coordinator"):
        await cluster.kill_host(host)
    for host in empty_hosts:
        cluster.replace_disk(host)
    backup.restore_backup(cluster.directory / "backup", get_node_directory(cluster, empty_hosts[0]))
    for host in cluster.list_hosts("coordinator"):
        host.start_process()


def get_job(cluster):
    return cluster.run_as_operator(cluster.operator.get_job(JOB_ID))


async def ask_deposed_leader(cluster):
    """Return the outcomes of calls that the deposed leader could answer from its old state."""

    def call_leader(method, path, message=None):
        url = f"https://{leader.name}:7400{path}"
        return cluster.run_as_operator(
            cluster.operator.http.request_json(method, url, message, timeout_seconds=9)
        )

    await cluster.start()
    await cluster.wait_for_version(1)
    await cluster.run_as_operator(cluster.operator.control_job(JOB_ID, "pause"))
    leader = cluster.find_leader()
    async with faults.isolate(cluster, leader):
        async with faults.pause(cluster, leader):
            await cluster.run_as_operator(cluster.operator.control_job(JOB_ID, "resume"))
            await cluster.wait_for_version(2)
        min_version, spec = cluster.checker.get_announced_version(), JobSpec(rounds=1, clients_per_round=2)
        return min_version, await asyncio.gather(
            call_leader("POST", api.JOB_ACTION_PATH.format(job_id=JOB_ID, action="pause") + "?command_id=1"),
            call_leader("GET", api.JOB_PATH.format(job_id=JOB_ID)),
            call_leader("GET", api.JOB_PATH.format(job_id="unknown")),
            call_leader("GET", api.JOBS_PATH),
            call_leader(
                "POST", api.DRAIN_PATH + "?command_id=2", api.DrainRequest("aggregator-1", is_draining=False)
            ),
            call_leader(
                "POST", api.JOBS_PATH, api.JobSubmission("next", spec, origin=api.VersionReference(JOB_ID, 2))
            ),
            return_exceptions=True,
        )


def test_deposed_leader_acknowledges_no_command_and_answers_no_read():
    async def run_schedule(cluster):
        _, outcomes = await ask_deposed_leader(cluster)
        assert [type(outcome) for outcome in outcomes] == [UnavailableError] * len(outcomes)

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_backup_of_a_deposed_leader_lacks_the_version_that_no_majority_accepted():
    async def run_schedule(cluster):
        await cluster.start()
        leader, resumed = await cluster.wait_for_step("commit.blobs_written", SETTINGS.rounds)
        async with faults.isolate(cluster, leader):
            resumed.set()
            await cluster.wait_for_step("commit.locally_durable")
            await cluster.finish_job()
            assert create_backup(cluster, leader).get_job(JOB_ID).latest_version == SETTINGS.rounds - 1
        await restore_backup(cluster, cluster.list_hosts("coordinator"))
        status = await get_job(cluster)
        assert (status.phase, status.latest_version) == ("cancelled", SETTINGS.rounds - 1)
        cluster.checker.check_status(status, 0)

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


async def back_up_a_follower(cluster, version):
    await cluster.wait_for_version(version)
    await asyncio.sleep(0.5)
    follower = next(
        host for host in cluster.list_hosts("coordinator")[:2] if host is not cluster.find_leader()
    )
    assert create_backup(cluster, follower).get_job(JOB_ID).latest_version == version


def test_restore_outranks_an_older_surviving_disk_and_clients_follow_the_restored_cluster():
    async def run_schedule(cluster):
        await cluster.start()
        *lost_hosts, survivor = cluster.list_hosts("coordinator")
        await cluster.wait_for_version(1)
        await cluster.kill_host(survivor)
        await back_up_a_follower(cluster, 2)
        await cluster.wait_for_version(3)
        await restore_backup(cluster, lost_hosts)
        status = await get_job(cluster)
        assert (status.phase, status.latest_version) == ("cancelled", 2)
        await cluster.start_job("next")
        assert await cluster.wait_until(lambda: cluster.checker.get_announced_version("next") >= 1, 90.0)

    assert not run_simulation(run_schedule, 0, Settings(rounds=6)).checker.violations


def test_newer_surviving_disk_halts_a_restore_until_its_data_is_in_the_backup():
    async def run_schedule(cluster):
        await cluster.start()
        *lost_hosts, survivor = cluster.list_hosts("coordinator")
        await back_up_a_follower(cluster, 1)
        await cluster.wait_for_version(2)
        await asyncio.sleep(0.5)
        await restore_backup(cluster, lost_hosts)
        await asyncio.sleep(10.0)
        report = await cluster.diagnose()
        assert report.leader_id is None
        assert ("restore_conflict", survivor.name) in [(item.code, item.node_id) for item in report.problems]
        create_backup(cluster, survivor)
        await restore_backup(cluster, cluster.list_hosts("coordinator"))
        status = await get_job(cluster)
        assert (status.phase, status.latest_version) == ("cancelled", 2)

    assert not run_simulation(run_schedule, 0, Settings(rounds=6)).checker.violations


def test_old_disk_beside_two_empty_ones_does_not_continue_its_job():
    async def run_schedule(cluster):
        await cluster.start()
        *lost_hosts, survivor = cluster.list_hosts("coordinator")
        await cluster.wait_for_version(1)
        await cluster.kill_host(survivor)
        await cluster.wait_for_version(2)
        for host in lost_hosts:
            await cluster.kill_host(host)
            cluster.replace_disk(host)
        for host in (*lost_hosts, survivor):
            host.start_process()
        await asyncio.sleep(10.0)
        report = await cluster.diagnose()
        assert report.leader_id is None
        assert ("restore_conflict", survivor.name) in [(item.code, item.node_id) for item in report.problems]

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_mistaken_restore_on_one_coordinator_changes_nothing():
    async def run_schedule(cluster):
        await cluster.start()
        await back_up_a_follower(cluster, 1)
        await restore_backup(cluster, cluster.list_hosts("coordinator")[:1])
        await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations
