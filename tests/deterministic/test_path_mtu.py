"""Links that deliver heartbeats and other small messages, but drop every packet above the path MTU."""

import asyncio
import dataclasses
import itertools

import msgspec
import pytest

from fedlap.protocol.key_holder_messages import RELEASE_PATH
from fedlap.replication.path_mtu import PathMtuProbe
from fedlap.runtime import link_probe
from fedlap.runtime.key_holders import KeyHolderClient
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.hosts import Link

SETTINGS = Settings(key_holder_count=3, rounds=6, client_count=8, clients_per_round=8)


@pytest.fixture
def enlarge_releases(monkeypatch):
    """Give a release request the 6.6 kB of 600 updates, in a field that the key holders ignore."""

    async def post_message(client, path, message, *arguments, post=KeyHolderClient._post, **options):
        if path == RELEASE_PATH:
            message = msgspec.to_builtins(message) | {"padding": "0" * 6000}
        return await post(client, path, message, *arguments, **options)

    monkeypatch.setattr(KeyHolderClient, "_post", post_message)


def get_epoch(cluster, role):
    return max(cluster.replicas[host].get_status().promised_epoch for host in cluster.list_hosts(role))


async def list_problem_codes(cluster):
    return [problem.code for problem in (await cluster.diagnose()).problems]


@pytest.mark.parametrize("role", ["coordinator", "key-holder"])
def test_leader_whose_large_packets_reach_no_follower_resigns(role):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        leader = cluster.find_leader(role)
        async with faults.drop_large_packets(cluster, [leader], cluster.list_hosts(role)):
            await cluster.wait_for_version(4, 60)
            assert cluster.find_leader(role) is not leader
            assert "large packets" in cluster.replicas[leader].get_status().resignation.message
            await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


@pytest.mark.parametrize("role", ["coordinator", "key-holder"])
def test_leader_stays_if_all_links_between_replicas_drop_large_packets(role):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        hosts, epoch = cluster.list_hosts(role), get_epoch(cluster, role)
        async with faults.drop_large_packets(cluster, hosts, hosts):
            await asyncio.sleep(60)
            assert get_epoch(cluster, role) == epoch
        await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_aggregator_whose_large_packets_reach_no_key_holder_is_evicted():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        aggregator = cluster.list_hosts("aggregator")[0]
        async with faults.drop_large_packets(cluster, [aggregator], cluster.list_hosts("key-holder")):
            await cluster.wait_for_version(5, 60)
            assert "aggregator_evicted" in await list_problem_codes(cluster)
            await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_key_holder_leader_that_receives_no_large_packets_hands_over():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        senders = cluster.list_hosts("aggregator") + cluster.list_hosts("coordinator")
        async with faults.drop_large_packets(cluster, senders, [cluster.find_leader("key-holder")]):
            await cluster.wait_for_version(4, 60)
            assert "handover_requested" in await list_problem_codes(cluster)
            await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_no_node_is_replaced_if_all_links_to_key_holders_drop_large_packets():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        roles = "coordinator", "key-holder"
        epochs = [get_epoch(cluster, role) for role in roles]
        senders = cluster.list_hosts("aggregator") + cluster.list_hosts("coordinator")
        async with faults.drop_large_packets(cluster, senders, cluster.list_hosts("key-holder")):
            await asyncio.sleep(60)
            assert [get_epoch(cluster, role) for role in roles] == epochs
            assert "aggregator_evicted" not in await list_problem_codes(cluster)
        await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def limit_paths(cluster, host, other_hosts, bytes_per_second):
    outgoing, incoming = Link(), Link()
    for link in (outgoing, incoming):
        link.set_rate(bytes_per_second)
    for other in other_hosts:
        cluster.network.paths |= {(host, other): outgoing, (other, host): incoming}


def record_results(monkeypatch, owner, function_name):
    results, function = [], getattr(owner, function_name)

    async def call_and_record(*arguments):
        results.append(result := await function(*arguments))
        return result

    monkeypatch.setattr(owner, function_name, call_and_record)
    return results


@pytest.mark.parametrize("bytes_per_second", [2000, 8000])
def test_slow_links_between_replicas_pass_the_path_mtu_probe(monkeypatch, bytes_per_second):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        for host, other_host in itertools.combinations(cluster.list_hosts("coordinator"), 2):
            limit_paths(cluster, host, [other_host], bytes_per_second)
        await asyncio.sleep(40)

    results = record_results(monkeypatch, PathMtuProbe, "_drops_large_packets")
    assert not run_simulation(run_schedule, 0, Settings()).checker.violations
    assert set(results) == {False}


@pytest.mark.parametrize("bytes_per_second", [1000, 3000])
def test_slow_link_of_an_aggregator_is_not_reported_as_dropping_large_packets(monkeypatch, bytes_per_second):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        results.clear()
        aggregator = cluster.list_hosts("aggregator")[0]
        limit_paths(cluster, aggregator, cluster.list_hosts("key-holder"), bytes_per_second)
        await asyncio.sleep(30)

    results = record_results(monkeypatch, link_probe, "_measure_link")
    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations
    assert results
    assert not [item for item in results if "path MTU" in (item.error or "")]


@pytest.mark.parametrize("round_trip_seconds", [0.0, 0.3])
def test_leader_whose_large_packets_reach_no_aggregator_is_replaced(round_trip_seconds):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        async with faults.drop_large_packets(
            cluster, [cluster.find_leader()], cluster.list_hosts("aggregator")
        ):
            await cluster.wait_for_version(4, 60)
        await cluster.finish_job()

    settings = dataclasses.replace(SETTINGS, site_round_trip_seconds=round_trip_seconds)
    assert not run_simulation(run_schedule, 0, settings).checker.violations


def test_leader_stays_if_no_coordinator_s_large_packets_reach_an_aggregator():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        epoch, senders = get_epoch(cluster, "coordinator"), cluster.list_hosts("coordinator")
        async with faults.drop_large_packets(cluster, senders, cluster.list_hosts("aggregator")):
            await asyncio.sleep(60)
            assert get_epoch(cluster, "coordinator") == epoch
        await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


@pytest.mark.parametrize("round_trip_seconds", [0.0, 0.15])
@pytest.mark.usefixtures("enlarge_releases")
def test_key_holder_leader_that_receives_no_jumbo_frames_hands_over(round_trip_seconds):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        senders = cluster.list_hosts("aggregator") + cluster.list_hosts("coordinator")
        async with faults.drop_large_packets(cluster, senders, [cluster.find_leader("key-holder")], 4000):
            await cluster.wait_for_version(4, 60)
        await cluster.finish_job()

    settings = dataclasses.replace(
        SETTINGS, client_count=24, clients_per_round=24, site_round_trip_seconds=round_trip_seconds
    )
    assert not run_simulation(run_schedule, 0, settings).checker.violations


@pytest.mark.usefixtures("enlarge_releases")
def test_leader_stays_if_no_coordinator_s_jumbo_frames_reach_a_key_holder():
    """With this round trip, only the leader's timeout suffices for a verdict, and a follower's does not."""

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        epoch, senders = get_epoch(cluster, "coordinator"), cluster.list_hosts("coordinator")
        holders = cluster.list_hosts("key-holder")
        cluster.network.get_round_trip_seconds = lambda *hosts: (
            0.01 * (any(host in senders for host in hosts) and any(host in holders for host in hosts))
        )
        async with faults.drop_large_packets(cluster, senders, holders, 4000):
            await asyncio.sleep(60)
            assert get_epoch(cluster, "coordinator") == epoch
        await cluster.finish_job()

    settings = dataclasses.replace(SETTINGS, client_count=24, clients_per_round=24)
    assert not run_simulation(run_schedule, 0, settings).checker.violations


def test_unreachable_key_holder_leader_hands_over_beside_a_path_mtu_that_no_round_exceeds():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        senders, holders = cluster.list_hosts("coordinator"), cluster.list_hosts("key-holder")
        async with (
            faults.drop_large_packets(cluster, senders, holders, 8500),
            faults.cut(cluster, senders, [cluster.find_leader("key-holder")]),
        ):
            await cluster.wait_for_version(4, 60)
        await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


@pytest.mark.parametrize("role", ["coordinator", "aggregator"])
def test_a_path_mtu_that_no_round_exceeds_disqualifies_no_successor(role):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        senders, holders = cluster.list_hosts(role), cluster.list_hosts("key-holder")
        cut_ends = (senders, [cluster.find_leader("key-holder")])
        if role == "coordinator":
            cut_ends = ([cluster.find_leader()], holders)
        async with faults.drop_large_packets(cluster, senders, holders, 8500), faults.cut(cluster, *cut_ends):
            await cluster.wait_for_version(4, 60)
        await cluster.finish_job()

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few small replies fit the stall timeout")
def test_distant_key_holder_leader_that_receives_no_large_packets_hands_over():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        get_site, leader = cluster.network.get_site, cluster.find_leader("key-holder")
        senders = cluster.list_hosts("coordinator")
        await cluster.kill_host(
            next(host for host in senders if get_site(host.name) == get_site(leader.name))
        )
        await cluster.wait_for_version(2)
        async with faults.drop_large_packets(cluster, senders, [leader]):
            await cluster.wait_for_version(4, 60)

    settings = dataclasses.replace(SETTINGS, site_round_trip_seconds=0.15)
    assert not run_simulation(run_schedule, 0, settings).checker.violations
