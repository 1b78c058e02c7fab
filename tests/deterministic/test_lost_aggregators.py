"""An aggregator that the leader has lost neither keeps its updates nor can compute another."""

import asyncio
import dataclasses
import errno
import os

import aiohttp
import pytest
from msgspec.structs import replace

from fedlap.aggregator.exchange import ExchangeService
from fedlap.aggregator.state import AggregatorState
from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.coordinator.commit import sealer
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.log import LogLoader
from fedlap.protocol.node_messages import ExchangeRequest
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.transport.http_client import HttpClient
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.hosts import get_current_host

POLICY = PrivacyPolicy(min_sum_size=3, max_epsilon="inf", allow_plain_updates=True)
SETTINGS = Settings(rounds=1, client_count=3, clients_per_round=3, policy=POLICY, aggregator_count=2)


class ExposedUpdateError(Exception):
    """Unlike an AssertionError, no failure of a test's setup raises it."""


@pytest.fixture
def states(monkeypatch):
    """Return the open AggregatorState of each node id."""
    states, initialise, close = {}, AggregatorState.__init__, AggregatorState.close

    def record_state(state, node, *arguments):
        initialise(state, node, *arguments)
        states[node.config.node_id] = state

    def forget_state(state):
        close(state)
        assert not count_updates(state)

    monkeypatch.setattr(AggregatorState, "__init__", record_state)
    monkeypatch.setattr(AggregatorState, "close", forget_state)
    return states


def count_updates(state):
    return sum(len(item.uploads) for item in state.list_rounds())


async def hold_two_updates(cluster, states, is_ready=lambda: True):
    """Return the aggregator that has two of the three updates, once the leader knows that and `is_ready`."""
    await cluster.start()
    clients, aggregators = cluster.list_hosts("client"), cluster.list_hosts("aggregator")

    async def count_deliveries():
        return sum(item.delivered_count for item in (await cluster.get_status()).open_rounds)

    async with faults.cut(cluster, clients, aggregators[1:]):
        while not (await cluster.get_status()).open_rounds:
            await asyncio.sleep(0.01)
        async with faults.cut(cluster, clients[2:], aggregators[:1]):
            while await count_deliveries() < 2:
                await asyncio.sleep(0.05)
            async with asyncio.timeout(0.1):
                while not is_ready():
                    await asyncio.sleep(0.0001)
    assert count_updates(states[aggregators[0].name]) == 2
    return aggregators[0]


def test_aggregator_without_a_leader_deletes_its_updates(states):
    async def run_schedule(cluster):
        holder = await hold_two_updates(cluster, states)
        async with faults.isolate(cluster, holder):
            await asyncio.sleep(115)
            assert count_updates(states[holder.name]) == 0
            await cluster.finish_job()

    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations


@pytest.mark.parametrize(("fault", "max_seconds"), [("isolate", 150), ("incoming", 40), ("kill", 30)])
def test_no_version_is_sealed_while_a_lost_aggregator_holds_all_its_updates_but_one(
    states, monkeypatch, fault, max_seconds
):
    held_counts, assign_contributions = [], sealer.assign_contributions

    def record_counts(selection, replies):
        held_counts.append(count_updates(states["aggregator-1"]))
        return assign_contributions(selection, replies)

    async def run_schedule(cluster):
        holder = await hold_two_updates(cluster, states)
        others = [*cluster.list_hosts("coordinator"), *cluster.list_hosts("client")]
        injections = {"incoming": lambda cluster, host: faults.cut(cluster, others, [host])}
        async with (injections.get(fault) or getattr(faults, fault))(cluster, holder):
            await asyncio.wait_for(cluster.wait_for_version(1), max_seconds)

    monkeypatch.setattr(sealer, "assign_contributions", record_counts)
    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations
    assert held_counts == [0]


def test_a_new_leader_seals_no_version_while_a_lost_aggregator_holds_all_its_updates_but_one(
    states, monkeypatch
):
    held_counts, assign_contributions = [], sealer.assign_contributions
    services, initialise = {}, ExchangeService.__init__

    def record_counts(selection, replies):
        held_counts.append(count_updates(states["aggregator-1"]))
        return assign_contributions(selection, replies)

    def record_service(service, state, *arguments):
        initialise(service, state, *arguments)
        services[state] = service

    def has_stored_holding():
        """The leader needs one exchange to pass the holding to the other aggregator."""
        return any(len(item.client_ids) == 2 for item in services[states["aggregator-2"]]._held_updates)

    async def run_schedule(cluster):
        monkeypatch.setattr(ExchangeService, "__init__", record_service)
        holder = await hold_two_updates(cluster, states, has_stored_holding)
        async with faults.isolate(cluster, holder):
            for host in cluster.list_hosts("coordinator"):
                async with faults.kill(cluster, host):
                    pass
            await cluster.wait_for_version(1)

    monkeypatch.setattr(sealer, "assign_contributions", record_counts)
    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations
    assert held_counts == [0]


@pytest.mark.xfail(strict=True, raises=ExposedUpdateError, reason="only the killed leader had the report")
def test_a_new_leader_seals_no_version_if_its_predecessor_died_while_passing_on_a_holding(
    states, monkeypatch
):
    held_counts, assign_contributions = [], sealer.assign_contributions
    request_json, withheld_urls = HttpClient.request_json, []

    def record_counts(selection, replies):
        held_counts.append(count_updates(states["aggregator-1"]))
        return assign_contributions(selection, replies)

    async def withhold_holdings(client, method, url, message=None, *arguments, **options):
        if isinstance(message, ExchangeRequest) and message.held_updates:
            withheld_urls.append(url)
            await asyncio.Event().wait()
        return await request_json(client, method, url, message, *arguments, **options)

    async def run_schedule(cluster):
        with monkeypatch.context() as patch:
            patch.setattr(HttpClient, "request_json", withhold_holdings)
            holder = await hold_two_updates(cluster, states, lambda: withheld_urls)
        async with faults.isolate(cluster, holder):
            for host in cluster.list_hosts("coordinator"):
                async with faults.kill(cluster, host):
                    pass
            await cluster.wait_for_version(1)

    monkeypatch.setattr(sealer, "assign_contributions", record_counts)
    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations
    if held_counts != [0]:
        raise ExposedUpdateError(f"held_counts is {held_counts}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no client says where else it sent its update")
def test_no_version_is_sealed_while_an_aggregator_holds_unreported_updates_of_all_members_but_one(
    states, monkeypatch
):
    held_counts, assign_contributions = [], sealer.assign_contributions

    def record_counts(selection, replies):
        held_counts.append(count_updates(states["aggregator-1"]))
        return assign_contributions(selection, replies)

    async def run_schedule(cluster):
        await cluster.start()
        clients, (holder, other) = cluster.list_hosts("client"), cluster.list_hosts("aggregator")
        while not list(states[holder.name].list_rounds()):
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.3)
        async with faults.cut(cluster, [*clients[2:], *cluster.list_hosts("coordinator")], [holder]):
            async with faults.cut(cluster, clients, [other]):
                await cluster.wait_until(lambda: count_updates(states[holder.name]) == 2, 60)
            async with faults.isolate(cluster, holder):
                await cluster.wait_for_version(1)

    monkeypatch.setattr(sealer, "assign_contributions", record_counts)
    run_simulation(run_schedule, settings=SETTINGS)
    assert held_counts == [0]


@pytest.fixture
def held_counts(states, monkeypatch):
    """Return the number of updates that aggregator-1 held at each selection."""
    held_counts, assign_contributions = [], sealer.assign_contributions

    def record_counts(selection, replies):
        held_counts.append(count_updates(states["aggregator-1"]))
        return assign_contributions(selection, replies)

    monkeypatch.setattr(sealer, "assign_contributions", record_counts)
    return held_counts


@pytest.mark.parametrize(
    "error_name",
    [
        "EHOSTUNREACH",
        "ENETUNREACH",
        "ECONNRESET",
        pytest.param(
            "ECONNREFUSED",
            marks=pytest.mark.xfail(
                strict=True, raises=ExposedUpdateError, reason="a rejecting firewall looks like a closed port"
            ),
        ),
    ],
)
def test_no_version_is_sealed_while_connections_to_a_running_holder_fail(
    held_counts, states, monkeypatch, error_name
):
    async def run_schedule(cluster):
        holder, connect = await hold_two_updates(cluster, states), cluster.network.connect

        async def reject_connection(protocol, host_name, port):
            if host_name != holder.name:
                return await connect(protocol, host_name, port)
            await asyncio.sleep(0.001)
            raise aiohttp.ClientOSError(number := getattr(errno, error_name), os.strerror(number))

        monkeypatch.setattr(cluster.network, "connect", reject_connection)
        async with faults.cut_outgoing(cluster, holder), faults.reset_connections(cluster, holder):
            await cluster.wait_for_version(1, 150)

    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations
    if held_counts != [0]:
        raise ExposedUpdateError(f"held_counts is {held_counts}")


def test_no_version_is_sealed_while_the_leader_has_only_a_registration_of_the_holders_previous_incarnation(
    held_counts, states, monkeypatch
):
    register_aggregator = AggregatorRegistry.register_aggregator

    def register_previous_incarnation(registry, registration):
        address = replace(registration.address, incarnation="0" * 16)
        register_aggregator(registry, replace(registration, address=address))

    async def run_schedule(cluster):
        async with faults.isolate(cluster, await hold_two_updates(cluster, states)):
            await cluster.wait_for_version(1, 150)

    monkeypatch.setattr(AggregatorRegistry, "register_aggregator", register_previous_incarnation)
    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations
    assert held_counts == [0]


def test_no_version_is_sealed_while_a_holder_gets_requests_whose_replies_are_lost(
    held_counts, states, monkeypatch
):
    request_json, lost_replies = HttpClient.request_json, []

    async def lose_reply(client, method, url, message=None, *arguments, **options):
        reply = await request_json(client, method, url, message, *arguments, **options)
        if isinstance(message, ExchangeRequest) and "aggregator-1" in url:
            lost_replies.append(reply)
            await asyncio.sleep(options["timeout_seconds"])
            raise UnavailableError(f"the reply of {url} is lost") from TimeoutError()
        return reply

    async def run_schedule(cluster):
        holder = await hold_two_updates(cluster, states)
        monkeypatch.setattr(HttpClient, "request_json", lose_reply)
        async with faults.cut_outgoing(cluster, holder), faults.cut_from_clients(cluster, holder):
            await cluster.wait_for_version(1, 150)

    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations
    assert lost_replies
    assert held_counts == [0]


@pytest.mark.parametrize("is_hung", [False, True], ids=["fails", "hangs"])
@pytest.mark.parametrize("log_name", ["ended_job_ids", "manifest_digests"])
def test_aggregator_deletes_the_updates_of_a_closed_round_although_it_cannot_load_the_view(
    states, monkeypatch, log_name, is_hung
):
    load_log, apply_view = LogLoader.load_log, AggregatorState.apply_view
    unreadable_logs, failed_logs = [], []

    async def record_logs(state, view):
        if (job := view.jobs.get("job")) and job.open_rounds and 1 not in job.open_rounds:
            unreadable_logs.append(
                view.ended_job_ids if log_name == "ended_job_ids" else job.manifest_digests
            )
        await apply_view(state, view)

    async def fail_load(loader, reference, *arguments):
        if get_current_host().name == "aggregator-1" and reference in unreadable_logs:
            failed_logs.append(reference)
            await asyncio.sleep(1000 * is_hung)
            raise UnavailableError(f"no coordinator serves a segment of {log_name}")
        return await load_log(loader, reference, *arguments)

    async def run_schedule(cluster):
        await cluster.start()
        async with faults.cut(cluster, cluster.list_hosts("client"), cluster.list_hosts("aggregator")[1:]):
            assert await cluster.wait_until(lambda: count_updates(states["aggregator-1"]), 60)
            open_round = states["aggregator-1"].get_round("job", 1)
            assert open_round.uploads
            assert await cluster.wait_until(lambda: failed_logs, 60)
            assert not open_round.uploads

    monkeypatch.setattr(AggregatorState, "apply_view", record_logs)
    monkeypatch.setattr(LogLoader, "load_log", fail_load)
    settings = dataclasses.replace(SETTINGS, rounds=4)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
