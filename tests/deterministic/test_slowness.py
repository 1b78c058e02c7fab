"""Slow disks and links cost time, and nothing else. Leaders hand over to the replica with better links."""

import asyncio

import pytest
from msgspec.structs import replace

from fedlap.coordinator.scheduling.estimator import FleetEstimator
from fedlap.key_holder.rounds import RoundCache
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.errors import UnavailableError
from fedlap.replication import lateness, quorum
from fedlap.replication.network import HttpNetwork
from fedlap.runtime.config import load_node_config, update_node_settings
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.hosts import Link

SHORT_ROUNDS = Settings(rounds=6, train_seconds=2.0)
MANY_ROUNDS = Settings(key_holder_count=3, rounds=40, train_seconds=2.0, aggregator_count=1)


def check_schedule(run_schedule, settings, seed=0):
    assert not run_simulation(run_schedule, seed, settings).checker.violations


def count_log_lines(cluster, text):
    return sum(text in line for line in cluster.log_lines)


async def wait_for_more_versions(cluster, version_count, timeout_seconds):
    await cluster.wait_for_version(cluster.checker.get_announced_version() + version_count, timeout_seconds)


@pytest.mark.parametrize(
    ("role", "fsync_seconds"), [("coordinator", 1.1), ("coordinator", 4.0), ("key-holder", 1.1)]
)
def test_equally_slow_disks_depose_no_leader(role, fsync_seconds):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        for host in cluster.list_hosts(role):
            host.fsync_seconds = fsync_seconds
        await wait_for_more_versions(cluster, 3, 150 * fsync_seconds)
        assert not count_log_lines(cluster, "resigned")

    check_schedule(run_schedule, MANY_ROUNDS)


@pytest.mark.parametrize("fsync_seconds", [2.5, 10.0])
def test_submission_outlasts_slow_disks_of_the_key_holders(fsync_seconds):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(2.0)
        for host in cluster.list_hosts("key-holder"):
            host.fsync_seconds = fsync_seconds
        await cluster.start_job()
        assert (await cluster.get_status()).latest_version == 0

    check_schedule(run_schedule, MANY_ROUNDS)


def test_submission_fails_if_the_disks_of_the_key_holders_hang():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(2.0)
        for host in cluster.list_hosts("key-holder"):
            host.is_fsync_hung = True
        with pytest.raises(UnavailableError, match="no key holder answered"):
            await asyncio.wait_for(cluster.start_job(), 180.0)

    check_schedule(run_schedule, MANY_ROUNDS)


def test_outage_during_the_first_commit_counts_once_in_the_plan(monkeypatch):
    estimates, record_history = [], FleetEstimator.record_history

    def record_estimate(estimator, summaries):
        record_history(estimator, summaries)
        estimates.append(estimator.commit_seconds)

    async def run_schedule(cluster):
        await cluster.start()
        _, resumed = await cluster.wait_for_step("seal.frozen", 1)
        await asyncio.sleep(20.0)
        resumed.set()
        await cluster.wait_for_version(3)
        assert all(item.commit_seconds > 10.0 for item in (await cluster.get_status()).history[:2])

    monkeypatch.setattr(FleetEstimator, "record_history", record_estimate)
    check_schedule(run_schedule, SHORT_ROUNDS)
    assert max(estimates) < 5.0


def test_hung_leader_resigns_in_favour_of_slow_followers():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        for host in cluster.list_hosts("coordinator"):
            host.fsync_seconds = 1.5
        await asyncio.sleep(10.0)
        leader = cluster.find_leader()
        async with faults.hang_fsync(cluster, leader):
            assert await cluster.wait_until(lambda: cluster.find_leader() not in (None, leader), 40.0)
            await wait_for_more_versions(cluster, 2, 120.0)

    check_schedule(run_schedule, SHORT_ROUNDS)


def test_job_continues_if_leading_is_what_slows_a_disk():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        while cluster.checker.get_announced_version() < 5 and not cluster.checker.violations:
            assert asyncio.get_running_loop().time() < 400.0
            for host in cluster.list_hosts("coordinator"):
                host.fsync_seconds = 2.5 if host is cluster.find_leader() else 0.0
            await asyncio.sleep(0.05)

    check_schedule(run_schedule, SHORT_ROUNDS)


def saturate_links(hosts, bytes_per_second):
    for host in hosts:
        for link in (host.uplink, host.downlink):
            link.set_rate(bytes_per_second)


@pytest.mark.parametrize("bytes_per_second", [14_000, 8000])
def test_job_continues_if_leading_is_what_saturates_a_link(bytes_per_second):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        saturate_links(cluster.list_hosts("coordinator"), bytes_per_second)
        await wait_for_more_versions(cluster, 2, 900.0)

    check_schedule(run_schedule, Settings(rounds=40, train_seconds=2.0))


def test_commit_ends_although_a_short_request_needs_more_than_its_base_timeout(monkeypatch):
    send_request = HttpNetwork.send_request

    async def send_slow_request(network, peer_id, request):
        await asyncio.sleep(quorum.REQUEST_TIMEOUT_SECONDS + 1.0)
        return await send_request(network, peer_id, request)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        for host in cluster.list_hosts("coordinator"):
            cluster.replicas[host]._participant.replica.lateness.timeout_factor = 8
        monkeypatch.setattr(HttpNetwork, "send_request", send_slow_request)
        await wait_for_more_versions(cluster, 2, 120.0)

    check_schedule(run_schedule, SHORT_ROUNDS)


@pytest.mark.timeout(900)
def test_leader_and_aggregators_stay_once_congested_links_have_replaced_a_few_leaders():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        saturate_links(cluster.list_hosts("coordinator"), 8000)
        await wait_for_more_versions(cluster, 1, 900.0)
        cluster.log_lines.clear()
        await asyncio.sleep(2 * lateness.MEMORY_SECONDS)
        assert not count_log_lines(cluster, "leading epoch") and not count_log_lines(cluster, "is lost")
        assert count_log_lines(cluster, "committed version") >= 2

    check_schedule(run_schedule, Settings(key_holder_count=3, rounds=40, train_seconds=2.0))


def test_leader_resigns_if_its_link_turns_slow_during_a_commit():
    async def run_schedule(cluster):
        await cluster.start()
        leader, resumed = await cluster.wait_for_step("commit.locally_durable", 2)
        async with faults.slow_link(cluster, leader):
            resumed.set()
            assert await cluster.wait_until(lambda: cluster.find_leader() not in (None, leader), 30.0)
            await cluster.wait_for_version(3, 60.0)

    check_schedule(run_schedule, Settings(rounds=5, parameter_count=2**18))


def test_followers_that_time_out_alternately_replace_the_leader():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(2.0)
        leader = cluster.find_leader()
        for follower in (host for host in cluster.list_hosts("coordinator") if host is not leader):
            assert cluster.find_leader() is leader
            async with faults.cut(cluster, [leader], [follower]):
                await asyncio.sleep(2.0)
            await asyncio.sleep(1.0)
        assert cluster.find_leader() not in (None, leader)

    check_schedule(run_schedule, SHORT_ROUNDS)


def limit_rate(cluster, sender_role, receiver_role, bytes_per_second):
    for sender in cluster.list_hosts(sender_role):
        for receiver in cluster.list_hosts(receiver_role):
            cluster.network.paths[sender, receiver] = link = Link()
            link.set_rate(bytes_per_second)


@pytest.mark.parametrize("aggregator_count", [1, 2])
def test_seal_that_needs_many_stall_timeouts_ends(aggregator_count):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        limit_rate(cluster, "aggregator", "coordinator", 5000)
        await wait_for_more_versions(cluster, 3, 400.0)

    settings = Settings(
        key_holder_count=3,
        rounds=9,
        train_seconds=2.0,
        aggregator_count=aggregator_count,
        parameter_count=2**16,
    )
    check_schedule(run_schedule, settings)


def test_sum_of_masks_that_needs_many_stall_timeouts_arrives():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        limit_rate(cluster, "key-holder", "coordinator", 5000)
        await wait_for_more_versions(cluster, 2, 400.0)

    check_schedule(run_schedule, Settings(key_holder_count=3, train_seconds=2.0, parameter_count=2**16))


def test_only_aggregator_stays_although_an_exchange_needs_several_timeouts():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        limit_rate(cluster, "coordinator", "aggregator", 1000)
        await wait_for_more_versions(cluster, 3, 600.0)

    check_schedule(run_schedule, Settings(train_seconds=2.0, aggregator_count=1))


def test_status_of_a_long_job_arrives_over_a_slow_link():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.finish_job()
        limit_rate(cluster, "coordinator", "operator", 200)
        start_time = asyncio.get_running_loop().time()
        assert len((await cluster.get_status()).history) == 20
        assert asyncio.get_running_loop().time() > start_time + 10.0

    check_schedule(run_schedule, Settings(rounds=20, train_seconds=1.0, aggregator_count=1))


@pytest.mark.parametrize("follower_index", [0, 1])
def test_key_holder_hands_over_although_one_follower_cannot_reach_it(follower_index):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        leader = cluster.find_leader("key-holder")
        follower = [host for host in cluster.list_hosts("key-holder") if host is not leader][follower_index]
        async with faults.cut(
            cluster, [leader], [follower, *cluster.list_hosts("coordinator")], is_mutual=True
        ):
            await wait_for_more_versions(cluster, 4, 40.0)

    check_schedule(run_schedule, MANY_ROUNDS)


def test_only_reachable_key_holder_takes_over_although_it_has_resigned_recently():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        coordinators, key_holders = cluster.list_hosts("coordinator"), cluster.list_hosts("key-holder")
        for unreachable in (key_holders[:2], key_holders[2:], key_holders[:2]):
            async with faults.cut(cluster, coordinators, unreachable, is_mutual=True):
                await wait_for_more_versions(cluster, 4, 40.0)
            assert cluster.find_leader("key-holder") not in unreachable

    check_schedule(run_schedule, MANY_ROUNDS)


@pytest.mark.parametrize("aggregator_count", [1, 3])
def test_aggregators_follow_a_leader_whose_address_their_settings_lack(aggregator_count):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        leader = cluster.find_leader()
        for host in cluster.list_hosts("aggregator")[:aggregator_count]:
            directory = get_node_directory(cluster.directory, host.name)
            peers = load_node_config(directory).coordinators
            peers = tuple(replace(peer, port=1) for peer in peers)
            async with faults.kill(cluster, host):
                update_node_settings(directory, coordinators=peers)
        await wait_for_more_versions(cluster, 6, 60.0)
        assert cluster.find_leader() is leader
        assert not (await cluster.diagnose()).problems

    check_schedule(run_schedule, Settings(rounds=40, train_seconds=2.0))


def test_key_holder_that_unmasks_slowly_gives_up_its_role(monkeypatch):
    read_sums, caches, results = RoundCache.read_sums, [], []

    async def read_sums_slowly(cache, *arguments):
        caches.append(cache)
        if cache is caches[0]:  # Only the first leader is short of processor time.
            await asyncio.sleep(3.0)
        return await read_sums(cache, *arguments)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        leader = cluster.find_leader("key-holder")
        monkeypatch.setattr(RoundCache, "read_sums", read_sums_slowly)
        await wait_for_more_versions(cluster, 20, 300.0)
        results.append(cluster.find_leader("key-holder") not in (None, leader))

    run_simulation(run_schedule, 0, MANY_ROUNDS)
    assert len(caches) >= 20
    assert results == [True]


def test_equally_slow_key_holders_hand_over_once_each_and_appear_in_the_status(monkeypatch):
    read_sums, caches, results = RoundCache.read_sums, set(), []

    async def read_sums_slowly(cache, *arguments):
        caches.add(cache)
        await asyncio.sleep(1.0)
        return await read_sums(cache, *arguments)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        monkeypatch.setattr(RoundCache, "read_sums", read_sums_slowly)
        await wait_for_more_versions(cluster, 25, 300.0)
        results.extend((await cluster.diagnose()).problems)

    run_simulation(run_schedule, 0, MANY_ROUNDS)
    assert 2 <= len(caches) <= 4
    assert {problem.code for problem in results} == {"processor_starved"}
    assert sum("slows the rounds" in problem.message for problem in results) == 1
