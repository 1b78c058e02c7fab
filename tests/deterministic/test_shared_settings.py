"""A replica whose node directory is rolled back, or has missed a deployment, leads with former settings."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.api.retention import Retention
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.store import StateStore
from fedlap.key_holder.leader import KeyHolderLeader
from fedlap.operations.cluster.changes import distrust_issuer, trust_issuer
from fedlap.operations.cluster.provisioning import (
    get_node_directory,
    load_authority,
    load_topology,
    write_cluster,
)
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime.config import CREDENTIALS_FILE_NAME, update_node_settings
from fedlap.security.signing_keys import create_signing_key
from fedlap.security.tokens import TokenIssuer
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation

WEAK_POLICY = PrivacyPolicy(min_sum_size=2, max_epsilon="inf")
STRICT_POLICY = replace(WEAK_POLICY, min_sum_size=3)
JOB_IDS = ["first", "second", "third"]


def check_schedule(run_schedule, **fields):
    assert not run_simulation(run_schedule, 0, Settings(train_seconds=4.0, **fields)).checker.violations


async def deploy_settings(cluster, hosts, **changes):
    """Restart one host at a time. The documented procedure continues only without a problem."""
    for host in hosts:
        await cluster.kill_host(host)
        update_node_settings(get_node_directory(cluster.directory, host.name), **changes)
        host.start_process()
        await asyncio.sleep(15)
        assert {item.code for item in (await cluster.diagnose()).problems} <= {"job_paused"}


async def restart_together(cluster, role, leader_type, get_value, **changes):
    """Return `get_value` of the next leader, at the time when it starts to serve."""
    hosts, values, run = cluster.list_hosts(role), [], leader_type.run

    async def record_and_run(leader, *arguments):
        values.append(get_value(leader))
        await run(leader, *arguments)

    for host in hosts:
        await cluster.kill_host(host)
        update_node_settings(get_node_directory(cluster.directory, host.name), **changes)
    with mock.patch.object(leader_type, "run", record_and_run):
        for host in hosts:
            host.start_process()
        await asyncio.sleep(60)
    return values[0]


async def elect_leader(cluster, host):
    role = host.name.rpartition("-")[0]
    for _ in range(6):
        if (leader := cluster.find_leader(role)) is host:
            return
        await deploy_settings(cluster, [leader])
    raise AssertionError(f"{host} was not elected")


def list_leader_first(cluster, role):
    return sorted(cluster.list_hosts(role), key=lambda host: host is not cluster.find_leader(role))


async def get_policy(cluster):
    return (await cluster.run_as_operator(cluster.operator.get_policy())).policy


async def list_notices(cluster):
    return [(item.code, item.node_id) for item in (await cluster.diagnose()).notices]


async def submit_cancelled_jobs(cluster, job_ids):
    """Return the ids of the jobs that the cluster then has."""
    for job_id in job_ids:
        await cluster.start_job(job_id)
        await cluster.run_as_operator(cluster.operator.control_job(job_id, "cancel"))
    return [job.job_id for job in (await cluster.run_as_operator(cluster.operator.list_jobs())).jobs]


@pytest.mark.parametrize(("former", "current"), [(WEAK_POLICY, STRICT_POLICY), (STRICT_POLICY, WEAK_POLICY)])
@pytest.mark.parametrize("is_rolled_back", [True, False], ids=["rolled_back", "missed_deployment"])
def test_key_holder_with_a_former_policy_enforces_the_current_one(former, current, is_rolled_back):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        outdated, *others = hosts = cluster.list_hosts("key-holder")
        snapshot = cluster.take_snapshot(outdated)
        await deploy_settings(cluster, hosts if is_rolled_back else others, key_holder_policy=current)
        if is_rolled_back:
            await cluster.kill_host(outdated)
            cluster.replace_disk(outdated, snapshot)
            await deploy_settings(cluster, [outdated], key_holder_policy=former)
        else:
            await deploy_settings(cluster, [outdated])
        await elect_leader(cluster, outdated)
        assert await get_policy(cluster) == current
        assert await list_notices(cluster) == [("settings_differ", outdated.name)]
        # One former and one current node.toml remain, so only the record can decide.
        await cluster.kill_host(others[0])
        await asyncio.sleep(15)
        for host in (others[1], outdated):
            await cluster.kill_host(host)
            host.start_process()
            await asyncio.sleep(15)
            assert await get_policy(cluster) == current
        others[0].start_process()
        await asyncio.sleep(15)
        await deploy_settings(cluster, [outdated], key_holder_policy=current)
        assert not await list_notices(cluster)

    check_schedule(run_schedule, key_holder_count=3, policy=former)


@pytest.mark.parametrize("step", [1, -1], ids=["leader_first", "leader_last"])
def test_rolling_deployments_of_policies_pause_only_a_forbidden_job(step):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        for policy in (WEAK_POLICY, STRICT_POLICY, replace(STRICT_POLICY, min_sum_size=5)):
            assert (await cluster.get_status()).phase == "running"
            version = cluster.checker.get_announced_version(JOB_ID)
            hosts = list_leader_first(cluster, "key-holder")[::step]
            await deploy_settings(cluster, hosts, key_holder_policy=policy)
            assert await get_policy(cluster) == policy
            assert policy.min_sum_size == 5 or cluster.checker.get_announced_version(JOB_ID) > version + 3
        assert (await cluster.get_status()).phase == "paused"
        with pytest.raises(InvalidInputError, match="5"):
            await cluster.start_job("refused")

    check_schedule(
        run_schedule,
        key_holder_count=3,
        policy=STRICT_POLICY,
        rounds=200,
        aggregator_count=1,
        coordinator_count=1,
    )


@pytest.mark.parametrize(("coordinator_count", "current_count"), [(3, 100), (3, None), (5, 100)])
def test_coordinator_with_a_former_retained_job_count_deletes_no_job(coordinator_count, current_count):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        hosts = cluster.list_hosts("coordinator")
        outdated = hosts[: coordinator_count // 2]
        await deploy_settings(cluster, hosts, retained_job_count=current_count)
        await deploy_settings(cluster, outdated, retained_job_count=1)
        await elect_leader(cluster, outdated[0])
        assert await submit_cancelled_jobs(cluster, JOB_IDS) == JOB_IDS
        assert await list_notices(cluster) == [("settings_differ", host.name) for host in outdated]
        await deploy_settings(cluster, hosts[len(outdated) :], retained_job_count=1)
        assert await submit_cancelled_jobs(cluster, ["fourth"]) == ["third", "fourth"]
        assert not await list_notices(cluster)

    check_schedule(run_schedule, coordinator_count=coordinator_count)


def test_leader_that_misses_a_deployment_while_it_runs_deletes_no_job():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        await deploy_settings(cluster, cluster.list_hosts("coordinator"), retained_job_count=1)
        leader, *followers = list_leader_first(cluster, "coordinator")
        await deploy_settings(cluster, followers, retained_job_count=100)
        assert cluster.find_leader() is leader
        assert await submit_cancelled_jobs(cluster, JOB_IDS) == JOB_IDS

    check_schedule(run_schedule)


def test_leader_expires_jobs_on_a_full_disk_once_a_majority_has_its_retained_job_count():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await submit_cancelled_jobs(cluster, JOB_IDS)
        leader, follower, _ = cluster.list_hosts("coordinator")
        await deploy_settings(cluster, [leader], retained_job_count=1)
        with mock.patch.object(DiskSpace, "is_any_disk_full", return_value=True):
            await elect_leader(cluster, leader)
            assert await submit_cancelled_jobs(cluster, []) == JOB_IDS
            await deploy_settings(cluster, [follower], retained_job_count=1)
        assert cluster.find_leader() is leader
        assert await submit_cancelled_jobs(cluster, []) == ["third"]

    check_schedule(run_schedule)


def test_leader_whose_retained_job_count_loses_its_majority_deletes_no_job():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        await deploy_settings(cluster, cluster.list_hosts("coordinator"), retained_job_count=1)
        leader, deployed, stopped = list_leader_first(cluster, "coordinator")
        await deploy_settings(cluster, [deployed], retained_job_count=100)
        await cluster.kill_host(stopped)
        await asyncio.sleep(15)
        assert cluster.find_leader() is leader
        assert await submit_cancelled_jobs(cluster, JOB_IDS) == JOB_IDS
        stopped.start_process()

    check_schedule(run_schedule)


def test_a_write_that_waits_for_disk_space_does_not_block_the_expiry():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await submit_cancelled_jobs(cluster, JOB_IDS)
        leader, *followers = cluster.list_hosts("coordinator")
        await deploy_settings(cluster, [leader], retained_job_count=1)
        await elect_leader(cluster, leader)
        epoch, update_state = cluster.replicas[leader].get_status().promised_epoch, StateStore.update_state

        async def block_in_epoch(store, *arguments):
            if store._leadership.epoch == epoch:
                await asyncio.Event().wait()
            return await update_state(store, *arguments)

        with (
            mock.patch.object(DiskSpace, "is_any_disk_full", return_value=True),
            mock.patch.object(StateStore, "update_state", block_in_epoch),
        ):
            await deploy_settings(cluster, followers, retained_job_count=1)
            assert await submit_cancelled_jobs(cluster, []) == ["third"]

    check_schedule(run_schedule)


def test_a_slow_expiry_does_not_delete_a_job_that_a_submission_names():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await submit_cancelled_jobs(cluster, JOB_IDS)
        leader, follower, _ = cluster.list_hosts("coordinator")
        await deploy_settings(cluster, [leader], retained_job_count=1)
        await elect_leader(cluster, leader)
        epoch, update_state = cluster.replicas[leader].get_status().promised_epoch, StateStore.update_state

        async def update_slowly(store, *arguments):
            await asyncio.sleep(8.0)
            return await update_state(store, *arguments)

        with (
            mock.patch.object(DiskSpace, "is_any_disk_full", return_value=True),
            mock.patch.object(StateStore, "update_state", update_slowly),
            mock.patch.object(Retention, "list_named_ids", return_value={"first"}),
        ):
            await deploy_settings(cluster, [follower], retained_job_count=1)
            await asyncio.sleep(15)
        assert cluster.replicas[leader].get_status().promised_epoch == epoch
        assert await submit_cancelled_jobs(cluster, []) == ["first", "third"]

    check_schedule(run_schedule)


def test_distant_leader_expires_jobs_on_a_full_disk_before_it_serves():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await submit_cancelled_jobs(cluster, JOB_IDS)
        with mock.patch.object(DiskSpace, "is_any_disk_full", return_value=True):
            jobs = await restart_together(
                cluster, "coordinator", Leader, lambda leader: leader.store.state.jobs, retained_job_count=1
            )
        assert [job.job_id for job in jobs] == ["third"]

    check_schedule(run_schedule, site_round_trip_seconds=0.5)


def test_distant_key_holders_that_restart_together_never_serve_their_former_policy():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(30)  # The record gets WEAK_POLICY.
        policy = await restart_together(
            cluster,
            "key-holder",
            KeyHolderLeader,
            lambda leader: leader.store.policy,
            key_holder_policy=STRICT_POLICY,
        )
        assert policy == STRICT_POLICY

    # A simulated connection needs three round trips, and a real one four of up to 0.5 s.
    check_schedule(run_schedule, key_holder_count=3, policy=WEAK_POLICY, site_round_trip_seconds=0.7)


async def roll_back_distrust(cluster, node_id):
    """Return a viewer's token from a provider that only `node_id` still trusts."""
    await cluster.start_servers()
    await asyncio.sleep(10)
    key, key_path = create_signing_key(), cluster.directory / "provider.pem"
    key_path.write_text(key.public)
    trust_issuer(cluster.directory, "provider", key_path, allow_operators=True)
    credentials_path = get_node_directory(cluster.directory, node_id) / CREDENTIALS_FILE_NAME
    former_credentials = credentials_path.read_bytes()
    distrust_issuer(cluster.directory, "provider")
    credentials_path.write_bytes(former_credentials)
    await deploy_settings(cluster, [cluster.network.hosts[node_id]])
    return TokenIssuer(key.private).issue_token("viewer", "former")


def test_status_names_a_replica_that_trusts_a_former_provider():
    node_id = "coordinator-2"

    async def run_schedule(cluster):
        await roll_back_distrust(cluster, node_id)
        assert await list_notices(cluster) == [("settings_differ", node_id)]
        write_cluster(cluster.directory, load_topology(cluster.directory), load_authority(cluster.directory))
        await deploy_settings(cluster, [cluster.network.hosts[node_id]])
        assert not await list_notices(cluster)

    check_schedule(run_schedule)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each node trusts its own files' keys")
@pytest.mark.parametrize("node_id", ["coordinator-2", "aggregator-2"])
def test_rolled_back_node_refuses_the_token_of_a_former_provider(node_id):
    async def request_metrics(profile):
        async with (
            OperatorClient(profile) as viewer,
            viewer.http.request("GET", f"https://{node_id}:7400/metrics"),
        ):
            pass

    async def run_schedule(cluster):
        token = await roll_back_distrust(cluster, node_id)
        with pytest.raises(UnauthenticatedError):
            await cluster.run_as_operator(request_metrics(replace(cluster.operator_profile, token=token)))

    check_schedule(run_schedule)
