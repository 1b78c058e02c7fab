"""A leader hands over to its fastest follower, and waits longer after each recent handover."""

import asyncio

import pytest

from tests.deterministic import faults
from tests.deterministic.cluster import Settings
from tests.deterministic.hosts import Link
from tests.deterministic.test_slowness import MANY_ROUNDS, check_schedule, count_log_lines


class LeaderOnlyLink(Link):
    """Its rate applies only while `replica` leads."""

    def __init__(self, replica):
        super().__init__()
        self._replica = replica

    def reserve(self, size_bytes):
        return super().reserve(size_bytes) if self._replica.get_status().role == "leader" else 0.0


def add_paths(cluster, sender, receivers, link, bytes_per_second):
    link.set_rate(bytes_per_second)
    cluster.network.paths |= {(sender, receiver): link for receiver in receivers}


@pytest.mark.parametrize("slow_index", [0, 1])
def test_leader_hands_over_to_the_follower_with_the_fastest_links(slow_index):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        leader, aggregators = cluster.find_leader(), cluster.list_hosts("aggregator")
        followers = [host for host in cluster.list_hosts("coordinator") if host is not leader]
        add_paths(cluster, followers.pop(slow_index), aggregators, Link(), 10_000)
        async with faults.cut(cluster, [leader], aggregators, is_mutual=True):
            assert await cluster.wait_until(lambda: cluster.find_leader() not in (None, leader), 30.0)
            assert [cluster.find_leader()] == followers

    check_schedule(run_schedule, Settings(rounds=40, train_seconds=2.0, aggregator_count=1))


def test_handovers_back_off_if_leading_slows_the_links_to_a_majority_of_key_holders():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        *majority, minority = sorted(
            cluster.list_hosts("key-holder"), key=lambda host: host is not cluster.find_leader("key-holder")
        )
        cluster.partition_hosts([minority], majority)
        for host in cluster.list_hosts("coordinator"):
            add_paths(cluster, host, majority, LeaderOnlyLink(cluster.replicas[host]), 2000)
        await asyncio.sleep(120.0)
        assert 0 < count_log_lines(cluster, "no majority of the key holders") < 25

    check_schedule(run_schedule, MANY_ROUNDS)


def test_new_leader_awaits_a_busy_aggregator_although_resends_would_not_fit():
    async def run_schedule(cluster):
        await cluster.start()
        for client in cluster.list_hosts("client"):
            client.uplink.set_rate(settings.parameter_count / 4)
        await cluster.wait_for_step("seal.started", 3)
        coordinators, aggregator = cluster.list_hosts("coordinator"), cluster.list_hosts("aggregator")[0]
        for host in coordinators:
            await cluster.kill_host(host)
        await asyncio.sleep(settings.train_seconds)
        for host in coordinators:
            host.start_process()
        add_paths(cluster, aggregator, coordinators, Link(), 4000)
        await cluster.wait_for_version(3)
        assert len(cluster.checker.get_contributors(3)["contributions"]) == settings.client_count

    settings = Settings(key_holder_count=3, client_count=12, clients_per_round=12, train_seconds=12.0)
    check_schedule(run_schedule, settings)
