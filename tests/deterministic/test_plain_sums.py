"""Plain rounds that need every update, while their clients reach different aggregators."""

import asyncio

import pytest

from fedlap.codec.update import compute_update_size
from fedlap.coordinator.commit import sealer
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.runtime.config import update_node_settings
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation


@pytest.fixture
def lacked_counts(monkeypatch):
    """Return a list that gets, for each selection and aggregator, the number of updates that it lacks."""
    counts, assign_contributions = [], sealer.assign_contributions

    def record_counts(selection, replies):
        counts.extend(len(set(selection) - set(reply.contributions)) for reply in replies.values())
        return assign_contributions(selection, replies)

    monkeypatch.setattr(sealer, "assign_contributions", record_counts)
    return counts


@pytest.mark.parametrize("aggregator_count", [2, 3])
@pytest.mark.parametrize("client_index", [0, 1])
def test_updates_are_gathered_at_the_only_aggregator_of_one_client(
    lacked_counts, aggregator_count, client_index
):
    async def run_schedule(cluster):
        await cluster.start()
        client, aggregators = cluster.list_hosts("client")[client_index], cluster.list_hosts("aggregator")
        for index, reachable in enumerate(aggregators):
            async with faults.cut(cluster, [client], [host for host in aggregators if host is not reachable]):
                await cluster.wait_for_version(3 * (index + 1))
        await cluster.finish_job()

    settings = Settings(rounds=9, client_count=2, clients_per_round=2, aggregator_count=aggregator_count)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
    assert lacked_counts and 1 not in lacked_counts


@pytest.mark.parametrize("client_index", [0, 1])
def test_update_of_a_client_that_has_left_still_counts(lacked_counts, client_index):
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
    assert lacked_counts and 1 not in lacked_counts


def test_updates_are_gathered_at_an_aggregator_whose_spool_holds_one(lacked_counts):
    async def run_schedule(cluster):
        await cluster.start_servers()
        aggregators = cluster.list_hosts("aggregator")
        for host in aggregators:
            async with faults.kill(cluster, host):
                directory = get_node_directory(cluster.directory, host.name)
                update_node_settings(directory, spool_limit_bytes=compute_update_size(8192, 8) * 3 // 2)
        await cluster.start_job()
        await cluster.start_clients()
        await cluster.finish_job()

    settings = Settings(rounds=3, client_count=2, clients_per_round=2, aggregator_count=2, upload_bits=8)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
    assert lacked_counts and 1 not in lacked_counts


def test_round_waits_and_says_why_while_its_clients_share_no_aggregator(lacked_counts):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        async with (
            faults.cut(cluster, clients[:1], aggregators[:1]),
            faults.cut(cluster, clients[1:], aggregators[1:]),
        ):
            async with asyncio.timeout(300):
                while "could compute the only update" not in (await cluster.get_status()).reason:
                    await asyncio.sleep(0.5)
            await asyncio.sleep(60)
        await cluster.finish_job()

    settings = Settings(rounds=5, client_count=2, clients_per_round=2, aggregator_count=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
    assert lacked_counts and 1 not in lacked_counts


@pytest.mark.parametrize("have_members_left", [False, True])
@pytest.mark.parametrize("added_index", [0, 1])
def test_round_whose_updates_cannot_be_gathered_admits_another_client(
    lacked_counts, have_members_left, added_index
):
    async def run_schedule(cluster):
        await cluster.start()
        clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        await cluster.kill_host(clients[2])
        cluster.cut_links(clients[:1], aggregators[:1])
        cluster.cut_links(clients[1:2], aggregators[1:])
        cluster.cut_links(clients[2:], [aggregators[added_index]])
        _, resumed = await cluster.wait_for_step("seal.frozen", 1)
        for client in clients[:2] if have_members_left else ():
            await cluster.kill_host(client)
        resumed.set()
        clients[2].start_process()
        await cluster.wait_for_version(1)

    settings = Settings(rounds=1, client_count=3, clients_per_round=2, aggregator_count=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
    assert lacked_counts and 1 not in lacked_counts


def test_updates_are_gathered_at_a_draining_aggregator_if_no_other_is_shared(lacked_counts):
    async def run_schedule(cluster):
        await cluster.start()
        clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        await cluster.run_as_operator(cluster.operator.drain_aggregator(aggregators[1].name))
        cluster.cut_links(clients[:1], aggregators[:1])
        await cluster.wait_for_version(3)

    settings = Settings(rounds=3, client_count=2, clients_per_round=2, aggregator_count=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
    assert lacked_counts and 1 not in lacked_counts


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
