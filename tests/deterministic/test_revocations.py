"""Revocations whose aggregators are silent, or start after a restored leader."""

import asyncio

import pytest

from fedlap.operations.cluster.provisioning import create_access_profile, load_authority
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import FedlapError, UnauthenticatedError
from fedlap.protocol.operator_messages import NODE_STATUS_PATH
from tests.deterministic import faults
from tests.deterministic.cluster import run_simulation
from tests.deterministic.test_deposed_leader import (
    create_backup,
    restore_backup,
    skip_blocking_calls,  # noqa: F401
)


async def request_status(cluster, host, subject, path=NODE_STATUS_PATH):
    """Return the HTTP status of a viewer's request to `host`."""
    async with OperatorClient(create_access_profile(cluster.directory, "viewer", subject)) as viewer:
        try:
            await viewer.http.request_json("GET", f"https://{host.name}:7400{path}", timeout_seconds=30)
        except FedlapError as error:
            return error.http_status
        return 200


async def is_admitted(cluster, subject):
    async with OperatorClient(create_access_profile(cluster.directory, "operator", subject), 60) as operator:
        try:
            await operator.list_jobs()
        except UnauthenticatedError:
            return False
        return True


@pytest.mark.parametrize("delay_seconds", [7, 30])
def test_restored_leader_admits_no_revoked_token_before_the_aggregators_start(delay_seconds):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job()
        await asyncio.sleep(5)
        create_backup(cluster, cluster.find_leader())
        await cluster.run_as_operator(cluster.operator.add_revocation("subject:former"))
        await asyncio.sleep(1)
        for host in cluster.list_hosts("aggregator"):
            await cluster.kill_host(host)
        await restore_backup(cluster, cluster.list_hosts("coordinator"))
        admission = cluster.run_as_operator(is_admitted(cluster, "former"))
        await asyncio.sleep(delay_seconds)
        for host in cluster.list_hosts("aggregator"):
            host.start_process()
        assert not await admission

    assert not run_simulation(run_schedule).checker.violations


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_restored_cluster_awaits_the_only_aggregator_with_a_revocation_through_a_failover(is_disk_lost):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        outdated, current, retired = cluster.list_hosts("aggregator")
        await cluster.run_as_operator(cluster.operator.drain_aggregator(retired.name))
        create_backup(cluster, cluster.find_leader())
        for host in (outdated, retired):
            await cluster.kill_host(host)
        await cluster.run_as_operator(cluster.operator.add_revocation("subject:former"))
        await cluster.kill_host(current)
        await restore_backup(cluster, cluster.list_hosts("coordinator"))
        outdated.start_process()
        await asyncio.sleep(30)
        async with faults.kill(cluster, cluster.find_leader()):
            await asyncio.sleep(30)
        await asyncio.sleep(30)
        for host in cluster.list_hosts("coordinator"):
            assert await cluster.run_as_operator(request_status(cluster, host, "former")) == 503
        (problem,) = (await cluster.diagnose()).problems
        assert problem.code == "restore_waiting" and problem.message.endswith(f"from {current.name}.")
        if is_disk_lost:
            cluster.replace_disk(current)
        current.start_process()
        assert await cluster.run_as_operator(is_admitted(cluster, "operator"))
        assert await cluster.run_as_operator(is_admitted(cluster, "former")) == is_disk_lost

    assert not run_simulation(run_schedule).checker.violations


def test_coordinator_that_the_leader_cannot_reach_refuses_the_request_after_a_revocation():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        leader = cluster.find_leader()
        follower = next(host for host in cluster.list_hosts("coordinator") if host is not leader)
        assert await cluster.run_as_operator(request_status(cluster, follower, "former")) == 200
        async with faults.cut(cluster, [leader], [follower]):
            await cluster.run_as_operator(cluster.operator.add_revocation("subject:former"))
            assert await cluster.run_as_operator(request_status(cluster, follower, "former")) == 503
        await asyncio.sleep(15)
        assert await cluster.run_as_operator(request_status(cluster, follower, "former")) == 401

    assert not run_simulation(run_schedule).checker.violations


def test_revocation_of_the_caller_s_subject_outlasts_the_lease_of_a_silent_aggregator():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        aggregator = cluster.list_hosts("aggregator")[0]
        async with faults.isolate(cluster, aggregator):
            assert (
                await cluster.run_as_operator(request_status(cluster, aggregator, "operator", "/metrics"))
                == 200
            )
            await cluster.run_as_operator(cluster.operator.add_revocation("subject:operator"))
            assert (
                await cluster.run_as_operator(request_status(cluster, aggregator, "operator", "/metrics"))
                == 503
            )
        assert not await cluster.run_as_operator(is_admitted(cluster, "operator"))

    assert not run_simulation(run_schedule).checker.violations


def test_revocation_of_the_caller_s_subject_is_reported_as_unconfirmed_after_a_failover():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        await cluster.kill_host(cluster.list_hosts("aggregator")[0])

        async def revoke_own_subject():
            with pytest.raises(UnauthenticatedError, match="subject:operator is not confirmed"):
                await cluster.operator.add_revocation("subject:operator")

        revocation = cluster.run_as_operator(revoke_own_subject())
        await asyncio.sleep(3)
        assert not revocation.done()
        async with faults.kill(cluster, cluster.find_leader()):
            await revocation

    assert not run_simulation(run_schedule).checker.violations


def test_status_of_a_revoked_coordinator_that_restarts_names_the_revocation():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        host = next(host for host in cluster.list_hosts("coordinator") if host is not cluster.find_leader())
        token_id = load_authority(cluster.directory).get_token_id(host.name)
        await cluster.run_as_operator(cluster.operator.add_revocation(f"token:{token_id}"))
        await cluster.kill_host(host)
        host.start_process()
        await asyncio.sleep(20)
        (problem,) = (await cluster.diagnose()).problems
        assert problem.node_id == host.name and "token is revoked" in problem.fix

    assert not run_simulation(run_schedule).checker.violations


@pytest.mark.parametrize("delay_seconds", [5.5, 30])
def test_revocation_that_waits_moves_on_from_a_leader_that_falls_silent(delay_seconds):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        await cluster.kill_host(cluster.list_hosts("aggregator")[0])
        # A new leader awaits the longest lease that its predecessor may have granted.
        async with faults.kill(cluster, cluster.find_leader()):
            assert await cluster.wait_until(cluster.find_leader, 20)

        async def revoke_subject():
            profile = create_access_profile(cluster.directory, "operator", "operator")
            async with asyncio.timeout(150), OperatorClient(profile) as operator:
                await operator.add_revocation("subject:former")

        revocation = cluster.run_as_operator(revoke_subject())
        await asyncio.sleep(delay_seconds)
        assert not revocation.done()
        async with faults.pause(cluster, cluster.find_leader()):
            await revocation

    assert not run_simulation(run_schedule).checker.violations
