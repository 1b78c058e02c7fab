"""A service at three sites. Each host's number decides its site."""

import asyncio
import contextlib
import dataclasses
import itertools
from collections import Counter

import pytest

from fedlap.aggregator.seal.tree import choose_children
from fedlap.client.state.servers import ServerDirectory
from fedlap.coordinator.links.verdict import LEADER_ID, divide_remote_sample
from fedlap.coordinator.scheduling.planner import compute_stall_timeout
from fedlap.protocol.seal_messages import PARTIAL_SUM_PATH, REDUCE_PATH
from fedlap.replication.leadership import Leadership
from fedlap.transport.http_client import HttpClient
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.hosts import get_current_host

SETTINGS = Settings(
    key_holder_count=3,
    rounds=6,
    train_seconds=16.0,
    client_count=12,
    clients_per_round=12,
    aggregator_count=6,
    site_round_trip_seconds=0.15,
)


@pytest.fixture
def requests(monkeypatch):
    """The client host, server host name and path of every successful request."""
    entries, send_request = [], HttpClient.request

    @contextlib.asynccontextmanager
    async def record_request(http, method, url, **options):
        async with send_request(http, method, url, **options) as response:
            entries.append((get_current_host().name, response.url.host, response.url.path))
            yield response

    monkeypatch.setattr(HttpClient, "request", record_request)
    return entries


def list_periods(status):
    return [
        b.committed_unix_seconds - a.committed_unix_seconds for a, b in itertools.pairwise(status.history)
    ]


def test_clients_stay_at_their_site_and_each_sum_and_patch_crosses_once(requests):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        await asyncio.sleep(2)
        requests.clear()
        await cluster.wait_for_version(4)
        await asyncio.sleep(2)
        get_site = cluster.network.get_site
        remote = [(source, path) for source, target, path in requests if get_site(source) != get_site(target)]
        assert not [entry for entry in remote if entry[0].startswith("client")]
        counts = Counter(path for _, path in remote)
        assert (counts[PARTIAL_SUM_PATH], counts[REDUCE_PATH]) == (2 * 2, 0)
        assert sum(path == PARTIAL_SUM_PATH for *_, path in requests) >= 2 * 4
        patch_paths = {f"/node{path}" for *_, path in requests if path.startswith("/v1/blobs/")}
        patch_requests = {(x, path) for x, _, path in requests if x.startswith("agg") and path in patch_paths}
        assert len(patch_requests) >= 2 * 6 and patch_requests.isdisjoint(remote)

    assert run_simulation(run_schedule, settings=SETTINGS).checker.violations == []


def test_distance_alone_evicts_no_aggregator_and_ends_no_term():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        cluster.log_lines.clear()
        await cluster.finish_job()
        words = ("evicted", "is lost", "leading epoch", "seal attempt")
        assert [line for line in cluster.log_lines if any(word in line for word in words)] == []

    changes = {"train_seconds": 3.0, "parameter_count": 100_000, "site_round_trip_seconds": 0.3}
    settings = dataclasses.replace(SETTINGS, **changes)
    assert run_simulation(run_schedule, settings=settings).checker.violations == []


def test_a_cut_inside_a_remote_site_evicts_one_of_its_ends():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        get_site, aggregators = cluster.network.get_site, cluster.list_hosts("aggregator")
        index = int(get_site(aggregators[0].name) == get_site(cluster.find_leader().name))
        first, second = aggregators[index::3]
        cluster.partition_hosts([first], [second])
        await cluster.finish_job()
        evicted_ids = {
            item.node_id for item in (await cluster.diagnose()).aggregators if item.eviction_reason
        }
        assert evicted_ids in ({first.name}, {second.name})

    assert run_simulation(run_schedule, settings=SETTINGS).checker.violations == []


def list_remote_hosts(cluster, host):
    get_site = cluster.network.get_site
    return [
        other for other in cluster.list_hosts("") if get_site(other.name) not in ("", get_site(host.name))
    ]


def cut_from_other_sites(cluster, host):
    return faults.cut(cluster, [host], list_remote_hosts(cluster, host), is_mutual=True)


def slow_to_other_sites(cluster, host):
    return faults.slow_paths(cluster, host, list_remote_hosts(cluster, host))


@pytest.mark.parametrize(
    ("fault", "coordinator_count"),
    [
        *((faults.kill, 3), (cut_from_other_sites, 3), (faults.pause, 5), (faults.hang_fsync, 5)),
        (slow_to_other_sites, 3),
    ],
)
def test_the_loss_of_the_leader_s_site_costs_less_than_a_round(fault, coordinator_count):
    async def run_schedule(cluster):
        await cluster.start()
        leader, resumed = await cluster.wait_for_step("seal.frozen", 3)
        async with contextlib.AsyncExitStack() as stack:
            for host in cluster.list_hosts(("coordinator", "aggregator", "key-holder")):
                if cluster.network.get_site(host.name) == cluster.network.get_site(leader.name):
                    await stack.enter_async_context(fault(cluster, host))
            resumed.set()
            await cluster.wait_for_version(5)
        await cluster.finish_job()
        status = await cluster.get_status()
        assert max(list_periods(status)) < 2 * SETTINGS.train_seconds
        assert status.history[4].counted_count == SETTINGS.clients_per_round

    settings = dataclasses.replace(SETTINGS, coordinator_count=coordinator_count)
    assert run_simulation(run_schedule, settings=settings).checker.violations == []


@pytest.mark.parametrize("seed", [2, 4])
def test_a_new_leader_probes_slow_aggregators_while_it_awaits_their_first_answers(seed):
    async def run_schedule(cluster):
        def get_first_log_time(text):
            return min(float(line.split()[0]) for line in cluster.log_lines if text in line)

        await cluster.start()
        leader, resumed = await cluster.wait_for_step("seal.frozen", 3)
        cluster.log_lines.clear()
        async with contextlib.AsyncExitStack() as stack:
            for host in cluster.list_hosts(("coordinator", "aggregator", "key-holder")):
                if cluster.network.get_site(host.name) == cluster.network.get_site(leader.name):
                    await stack.enter_async_context(slow_to_other_sites(cluster, host))
            resumed.set()
            await cluster.wait_for_version(3)
        eviction_seconds = get_first_log_time("is evicted") - get_first_log_time(" answers")
        assert eviction_seconds < 1.5 * compute_stall_timeout(SETTINGS.train_seconds)
        status = await cluster.get_status()
        assert max(list_periods(status)) < 2 * SETTINGS.train_seconds
        assert status.history[2].counted_count == SETTINGS.clients_per_round

    assert run_simulation(run_schedule, seed, SETTINGS).checker.violations == []


@pytest.mark.parametrize("fault", [faults.kill, cut_from_other_sites])
def test_a_new_leader_awaits_the_updates_that_were_lost_with_the_former_one_s_site(fault):
    async def run_schedule(cluster):
        await cluster.start()
        leader, resumed = await cluster.wait_for_step("seal.started", 3)
        async with contextlib.AsyncExitStack() as stack:
            for host in cluster.list_hosts(("coordinator", "aggregator", "key-holder")):
                if cluster.network.get_site(host.name) == cluster.network.get_site(leader.name):
                    await stack.enter_async_context(fault(cluster, host))
            resumed.set()
            await cluster.wait_for_version(3)
        assert len(cluster.checker.get_contributors(3)["contributions"]) == SETTINGS.client_count

    assert run_simulation(run_schedule, settings=SETTINGS).checker.violations == []


@pytest.mark.parametrize("fault", [faults.kill, cut_from_other_sites])
def test_clients_return_to_their_site_after_its_loss(requests, fault):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        get_site = cluster.network.get_site
        async with contextlib.AsyncExitStack() as stack:
            for host in cluster.list_hosts(("coordinator", "aggregator", "key-holder")):
                if get_site(host.name) == "a":
                    await stack.enter_async_context(fault(cluster, host))
            await cluster.wait_for_version(2)
        await cluster.wait_for_version(4)
        requests.clear()
        await cluster.wait_for_version(5)
        uploads = [(x, y) for x, y, path in requests if x.startswith("client") and "/uploads/" in path]
        assert len(uploads) >= SETTINGS.client_count
        assert [(x, y) for x, y in uploads if get_site(x) != get_site(y)] == []

    assert run_simulation(run_schedule, settings=SETTINGS).checker.violations == []


def test_the_clients_of_a_lost_aggregator_spread_over_all_sites(monkeypatch):
    """Otherwise the other aggregator of its site gets a third of all clients."""
    replies, apply_reply = [], ServerDirectory.apply_reply

    def record_reply(servers, reply):
        replies.append(reply)
        apply_reply(servers, reply)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        await cluster.kill_host(cluster.network.hosts["aggregator-1"])
        await asyncio.sleep(5)

    monkeypatch.setattr(ServerDirectory, "apply_reply", record_reply)
    assert run_simulation(run_schedule, settings=SETTINGS).checker.violations == []
    reply, counts = replies[-1], Counter()
    for index in range(3000):
        servers = ServerDirectory(f"client-{index}")
        servers.apply_reply(reply)
        servers.record_nearest_site("abc"[index % 3])
        counts[servers.choose_aggregator(0.0).node_id] += 1
    assert list(counts.values()) == pytest.approx([600] * 5, rel=0.1)


def test_every_holder_is_added_exactly_once_and_unlabelled_ones_directly():
    sites = {"a1": "a", "a2": "a", "b1": "b", "b2": "b", "b3": "b", "x": "", "y": ""}
    assert choose_children("a1", sites, 4) == {"a2": (), "b2": ("b1", "b3"), "x": (), "y": ()}


@pytest.mark.parametrize("node_count", [1, 10])
def test_a_probe_sends_one_sample_between_two_sites(node_count):
    sites = {LEADER_ID: "a"} | {f"{site}{index}": site for site in "ab" for index in range(node_count)}
    samples = [divide_remote_sample(sites, node_id, 2200) for node_id, site in sites.items() if site == "a"]
    assert sum(sum(sizes.values()) for sizes in samples) == 2200


def test_leaders_of_the_farthest_permitted_sites_never_resign(monkeypatch):
    async def record_resignation(leadership, cause, *arguments):
        causes.append(cause.code)
        await resign(leadership, cause, *arguments)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)

    causes, resign = [], Leadership.resign
    monkeypatch.setattr(Leadership, "resign", record_resignation)
    settings = dataclasses.replace(SETTINGS, aggregator_count=3, site_round_trip_seconds=0.5)
    assert run_simulation(run_schedule, settings=settings).checker.violations == []
    assert causes == []
