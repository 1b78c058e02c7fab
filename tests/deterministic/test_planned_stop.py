"""The planned stop of a server, as after SIGTERM."""

import asyncio
import collections
import dataclasses

import pytest

from fedlap.aggregator import server
from fedlap.client import events
from fedlap.coordinator.server import Coordinator
from fedlap.key_holder.server import KeyHolder
from tests.deterministic import faults
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation
from tests.deterministic.hosts import get_current_host
from tests.deterministic.test_sites import SETTINGS as SITE_SETTINGS


@pytest.fixture
def stop_requests(monkeypatch):
    """By host, the event that SIGTERM sets."""
    requests, follow_lineage = {}, server._follow_lineage

    async def record_event(directory, stop_requested):
        requests[get_current_host()] = stop_requested
        await follow_lineage(directory, stop_requested)

    def record_replica_event(replica, stop_requested):
        requests[get_current_host()] = stop_requested
        return stop_methods[type(replica)](replica, stop_requested)

    monkeypatch.setattr(server, "_follow_lineage", record_event)
    stop_methods = {replica_type: replica_type.wait_for_stop for replica_type in (Coordinator, KeyHolder)}
    for replica_type in stop_methods:
        monkeypatch.setattr(replica_type, "wait_for_stop", record_replica_event)
    return requests


async def start_and_wait_for_update(cluster):
    """Return the first client whose update of round 3 is received, and its aggregator."""
    await cluster.start_servers()
    await cluster.start_job()
    receipts, observe_event = collections.defaultdict(list), cluster.checker.observe_client_event

    def record_receipt(client_id, event):
        observe_event(client_id, event)
        if isinstance(event, events.UploadEnded) and event.reply and event.reply.status == "received":
            receipts[event.update.round].append((client_id, event.aggregator_id))

    cluster.checker.observe_client_event = record_receipt
    await cluster.start_clients()
    cluster.client_programs["client-0"].step_seconds *= 0.7
    assert await cluster.wait_until(lambda: receipts[3], 120)
    return [cluster.network.hosts[name] for name in receipts[3][0]]


async def stop_server(host, stop_requests):
    """Return the seconds until it exits."""
    start_time = asyncio.get_running_loop().time()
    stop_requests[host].set()
    await host.process.main_task
    return asyncio.get_running_loop().time() - start_time


@pytest.mark.parametrize("aggregator_count", [1, 2])
def test_update_of_a_client_that_has_left_counts(stop_requests, aggregator_count):
    async def run_schedule(cluster):
        client, aggregator = await start_and_wait_for_update(cluster)
        await cluster.kill_host(client)
        assert await stop_server(aggregator, stop_requests) < 2.5 * settings.train_seconds
        async with faults.kill(cluster, aggregator):
            pass
        await cluster.finish_job()
        assert client.name in [
            item["client_id"] for item in cluster.checker.get_contributors(3)["contributions"]
        ]

    settings = Settings(key_holder_count=3, rounds=6, client_count=4, aggregator_count=aggregator_count)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


@pytest.mark.parametrize(("cause", "max_seconds"), [("pause", 1), ("coordinator", 3), ("client", 60)])
def test_stop_does_not_wait_for_a_commit_that_cannot_happen(stop_requests, cause, max_seconds):
    async def run_schedule(cluster):
        _, aggregator = await start_and_wait_for_update(cluster)
        for host in cluster.list_hosts(cause):
            await cluster.kill_host(host)
        if cause == "pause":
            await cluster.run_as_operator(cluster.operator.control_job(JOB_ID, "pause"))
        assert await stop_server(aggregator, stop_requests) < max_seconds

    cluster = run_simulation(run_schedule, settings=Settings(client_count=4, aggregator_count=1))
    assert not cluster.checker.violations
    assert any("stopping without a commit" in line for line in cluster.log_lines)


@pytest.mark.parametrize("can_commit", [True, False])
def test_leader_finishes_a_due_commit_before_it_stops(stop_requests, can_commit):
    async def run_schedule(cluster):
        await cluster.start()
        leader, resumed = await cluster.wait_for_step("seal.frozen", 3)
        for host in () if can_commit else cluster.list_hosts("key-holder"):
            await cluster.kill_host(host)
        resumed.set()
        assert await stop_server(leader, stop_requests) < 15
        assert any("committed version 3" in line for line in cluster.log_lines) == can_commit

    assert not run_simulation(run_schedule, settings=Settings(key_holder_count=3)).checker.violations


@pytest.mark.parametrize("leads", [False, True], ids=["follower", "leader"])
@pytest.mark.parametrize("role", ["coordinator", "key-holder"])
def test_clients_get_a_due_version_before_a_replica_halts_its_group(stop_requests, role, leads):
    """The former leader's site is cut off, so its requests stay open and each group has two replicas."""

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        get_site, hosts = cluster.network.get_site, cluster.list_hosts("")
        lost_site = get_site(cluster.find_leader().name)
        lost_hosts = [x for x in hosts if get_site(x.name) == lost_site and not x.name.startswith("client")]
        cluster.partition_hosts(lost_hosts, [host for host in hosts if host not in lost_hosts])
        _, resumed = await cluster.wait_for_step("seal.started", 3)
        replicas = [host for host in cluster.list_hosts(role) if host not in lost_hosts]
        (host,) = (host for host in replicas if (host is cluster.find_leader(role)) == leads)
        asyncio.get_running_loop().call_later(2.5, resumed.set)
        assert await stop_server(host, stop_requests) < 8
        await cluster.wait_for_version(3, timeout_seconds=1.0)

    settings = dataclasses.replace(SITE_SETTINGS, client_count=6, clients_per_round=6, train_seconds=12.0)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


@pytest.mark.parametrize("is_leader_running", [True, False])
def test_key_holder_stops_at_once_if_no_commit_is_due(stop_requests, is_leader_running):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        for host in () if is_leader_running else cluster.list_hosts("coordinator"):
            await cluster.kill_host(host)
        assert await stop_server(cluster.list_hosts("key-holder")[0], stop_requests) < 1

    assert not run_simulation(run_schedule, settings=Settings(key_holder_count=3)).checker.violations
