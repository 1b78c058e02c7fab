"""Rounds that need every update, while their clients reach different aggregators."""

import pytest

from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.runtime.config import update_node_settings
from tests.deterministic import faults
from tests.deterministic.cluster import SPOOL_LIMIT_BYTES, Settings, run_simulation


@pytest.mark.parametrize("aggregator_count", [2, 3])
@pytest.mark.parametrize("client_index", [0, 1])
def test_job_finishes_while_one_client_reaches_only_one_aggregator(aggregator_count, client_index):
    async def run_schedule(cluster):
        await cluster.start()
        client, aggregators = cluster.list_hosts("client")[client_index], cluster.list_hosts("aggregator")
        for index, reachable in enumerate(aggregators):
            async with faults.cut(cluster, [client], [host for host in aggregators if host is not reachable]):
                await cluster.wait_for_version(3 * (index + 1))
        await cluster.finish_job()

    settings = Settings(rounds=9, client_count=2, clients_per_round=2, aggregator_count=aggregator_count)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


@pytest.mark.parametrize("client_index", [0, 1])
def test_update_of_a_client_that_has_left_still_counts(client_index):
    async def run_schedule(cluster):
        await cluster.start()
        clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        async with (
            faults.cut(cluster, clients[:1], aggregators[:1]),
            faults.cut(cluster, clients[1:], aggregators[1:]),
        ):
            _, resumed = await cluster.wait_for_step("seal.frozen", 1)
            await cluster.kill_host(clients[client_index])
        resumed.set()
        await cluster.wait_for_version(1)

    settings = Settings(rounds=1, client_count=2, clients_per_round=2, aggregator_count=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


def test_job_finishes_on_spools_that_hold_one_update():
    async def run_schedule(cluster):
        await cluster.start_servers()
        aggregators = cluster.list_hosts("aggregator")
        for host in aggregators:
            async with faults.kill(cluster, host):
                directory = get_node_directory(cluster.directory, host.name)
                update_node_settings(directory, spool_limit_bytes=SPOOL_LIMIT_BYTES)
        await cluster.start_job()
        await cluster.start_clients()
        await cluster.finish_job()

    settings = Settings(rounds=3, client_count=2, clients_per_round=2, aggregator_count=2, upload_bits=8)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


def test_job_finishes_while_its_clients_share_no_aggregator():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        async with (
            faults.cut(cluster, clients[:1], aggregators[:1]),
            faults.cut(cluster, clients[1:], aggregators[1:]),
        ):
            await cluster.finish_job()

    settings = Settings(rounds=5, client_count=2, clients_per_round=2, aggregator_count=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


def test_client_that_reaches_only_a_draining_aggregator_takes_part():
    async def run_schedule(cluster):
        await cluster.start()
        clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        await cluster.run_as_operator(cluster.operator.drain_aggregator(aggregators[1].name))
        cluster.cut_links(clients[:1], aggregators[:1])
        await cluster.wait_for_version(3)

    settings = Settings(rounds=3, client_count=2, clients_per_round=2, aggregator_count=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


def test_client_that_reaches_only_a_draining_aggregator_joins_round_1():
    async def run_schedule(cluster):
        await cluster.start()
        clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        for aggregator in aggregators[::2]:
            await cluster.run_as_operator(cluster.operator.drain_aggregator(aggregator.name))
        cluster.cut_links(clients[1:], aggregators[1:])
        await cluster.wait_for_version(1)

    settings = Settings(rounds=1, client_count=2, clients_per_round=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
