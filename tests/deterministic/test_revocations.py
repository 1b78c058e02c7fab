"""Revocations whose aggregators are silent, or start after a restored leader."""

import asyncio

import pytest

from fedlap.coordinator.aggregators.leases import compute_lease_seconds
from fedlap.coordinator.scheduling.planner import compute_stall_timeout
from fedlap.operations.operator_client import OperatorClient
from fedlap.operations.provisioning import create_access_profile
from fedlap.protocol.errors import UnauthenticatedError
from tests.deterministic import faults
from tests.deterministic.cluster import run_simulation
from tests.deterministic.test_deposed_leader import (
    create_backup,
    restore_backup,
    skip_blocking_calls,  # noqa: F401
)

OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leader waits for only 10 s")


async def is_admitted(cluster, subject):
    async with OperatorClient(create_access_profile(cluster.directory, "operator", subject), 60) as operator:
        try:
            await operator.list_jobs()
        except UnauthenticatedError:
            return False
        return True


@pytest.mark.parametrize("delay_seconds", [7, pytest.param(30, marks=OPEN_BUG)])
def test_restored_leader_admits_no_revoked_token_before_the_aggregators_start(delay_seconds, monkeypatch):
    # The virtual date lies outside the validity of the signing certificate.
    for module in ("aggregator.revocations", "coordinator.aggregators.leases"):
        monkeypatch.setattr(f"fedlap.{module}.is_signed_by_cluster", lambda *arguments: True)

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


def test_revocation_of_the_caller_s_subject_outlasts_the_lease_of_a_silent_aggregator():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        get_time = asyncio.get_running_loop().time
        async with faults.pause(cluster, cluster.list_hosts("aggregator")[0]):
            start_time = get_time()
            await cluster.run_as_operator(cluster.operator.add_revocation("subject:operator"))
            assert get_time() - start_time >= compute_lease_seconds(compute_stall_timeout(float("inf")))
        assert not await cluster.run_as_operator(is_admitted(cluster, "operator"))

    assert not run_simulation(run_schedule).checker.violations
