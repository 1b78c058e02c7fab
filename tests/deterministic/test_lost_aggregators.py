"""An aggregator that the leader has lost does not keep its updates."""

import asyncio
import dataclasses

import pytest

from fedlap.aggregator.state import AggregatorState
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.log import LogLoader
from fedlap.protocol.privacy import PrivacyPolicy
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.hosts import get_current_host

POLICY = PrivacyPolicy(min_sum_size=3, max_epsilon="inf")
SETTINGS = Settings(rounds=1, client_count=3, clients_per_round=3, policy=POLICY, aggregator_count=2)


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


async def hold_two_updates(cluster, states):
    """Return the aggregator that has two of the three updates, once the leader knows that."""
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


@pytest.mark.parametrize(("fault", "max_seconds"), [("isolate", 40), ("incoming", 40), ("kill", 30)])
def test_version_is_sealed_although_a_lost_aggregator_holds_all_its_updates_but_one(
    states, fault, max_seconds
):
    async def run_schedule(cluster):
        holder = await hold_two_updates(cluster, states)
        others = [*cluster.list_hosts("coordinator"), *cluster.list_hosts("client")]
        injections = {"incoming": lambda cluster, host: faults.cut(cluster, others, [host])}
        async with (injections.get(fault) or getattr(faults, fault))(cluster, holder):
            await asyncio.wait_for(cluster.wait_for_version(1), max_seconds)

    assert not run_simulation(run_schedule, settings=SETTINGS).checker.violations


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
