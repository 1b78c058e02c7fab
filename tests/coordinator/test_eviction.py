"""Which aggregator is evicted for a failed link, and how a dead one is reported."""

import itertools
import random

import pytest

from fedlap.coordinator.links.verdict import (
    LEADER_ID,
    Probe,
    choose_evictions,
    count_optional_evictions,
    find_loaded_ids,
    is_aggregator_lost,
)
from fedlap.operations.cluster.diagnosis import diagnose_cluster
from fedlap.operations.cluster.drain import drain_aggregator
from fedlap.protocol.job import JobSpec
from fedlap.protocol.probe_messages import LinkResult
from tests.support.clients import Device
from tests.support.cluster import run_cluster, wait_until
from tests.support.trainer import submit_tiny_job

UPDATE_COUNTS = {"a": 5, "b": 3, "c": 4}


@pytest.mark.parametrize(
    ("failed_links", "expected_ids"),
    [
        (["ab", "ba"], {"b"}),
        (["ab"], {"a"}),
        (["ab", "cb"], {"b"}),
        (["ab", "ac", "ba", "ca"], {"a"}),
        (["ab", "ba", (LEADER_ID, "a")], {"a"}),
        ([("c", "key-holder-1")], {"c"}),
    ],
)
def test_the_aggregator_at_the_failed_links_is_evicted(failed_links, expected_ids):
    assert (
        choose_evictions({tuple(link): "error" for link in failed_links}, UPDATE_COUNTS).keys()
        == expected_ids
    )


def test_evictions_remove_every_failed_link_but_leave_one_aggregator_that_takes_uploads():
    generator = random.Random(1)
    for _ in range(500):
        links = {link: "" for link in itertools.permutations("abcde", 2) if generator.random() < 0.3}
        draining_ids = set(generator.sample("abcde", generator.randrange(2)))
        counts = {node_id: generator.randrange(3) for node_id in "abcde"}
        remaining_ids = counts.keys() - choose_evictions(links, counts, draining_ids).keys()
        assert remaining_ids - draining_ids
        assert not any(set(link) <= remaining_ids for link in links)


def test_a_draining_aggregator_is_evicted_if_the_other_end_of_its_link_is_the_last_one():
    assert choose_evictions({("b", "a"): "error"}, {"a": 5, "b": 3}, {"a"}).keys() == {"a"}


FAILED, SLOW, FAST = LinkResult(1.0, "timeout"), LinkResult(0.9), LinkResult(0.1)


@pytest.mark.parametrize(("other_result", "is_faulty"), [(FAILED, False), (SLOW, False), (FAST, True)])
def test_a_failed_link_counts_only_beside_a_healthy_one(other_result, is_faulty):
    assert bool(Probe({("a", "b"): FAILED, ("b", "a"): other_result}, 1.0).find_faulty_links()) == is_faulty
    results = {("a", "k"): FAILED, ("b", "k"): other_result, (LEADER_ID, "k"): FAST}
    assert bool(Probe(results, 1.0).find_faulty_links("k")) == is_faulty


@pytest.mark.parametrize(
    ("from_a", "from_b", "expected"), [(FAST, FAST, "follower"), (SLOW, FAST, None), (FAST, FAILED, None)]
)
def test_a_leader_hands_over_only_to_a_replica_with_better_links(from_a, from_b, expected):
    results = {("a", "k"): FAILED, ("b", "k"): FAST, ("a", "follower"): from_a, ("b", "follower"): from_b}
    assert Probe(results, 1.0).find_better_replica("k") == expected


@pytest.mark.parametrize(
    ("megabytes", "expected_ids"),
    [((4000, 3000, 1500), set()), ((4000, 3000, 200), {"c"}), ((2, 2, 2), {"b", "c"})],
    ids=["all_loaded", "one_slow_link", "no_client_traffic"],
)
def test_an_aggregator_that_moves_client_traffic_at_full_rate_is_not_evicted(megabytes, expected_ids):
    loaded_ids = find_loaded_ids(
        {node_id: size * 10**6 for node_id, size in zip("abc", megabytes, strict=True)}
    )
    results = {("b", "a"): FAILED, (LEADER_ID, "c"): FAILED, (LEADER_ID, "a"): FAST}
    failed_links = Probe(results, 1.0, loaded_ids).find_faulty_links()
    assert choose_evictions(failed_links, UPDATE_COUNTS).keys() == expected_ids


def test_evictions_that_no_seal_needs_leave_five_sixths_of_the_aggregators():
    assert [count_optional_evictions(12 - count, count) for count in range(4)] == [2, 1, 0, 0]
    assert count_optional_evictions(2, 0) == 1


def test_an_aggregator_that_is_slow_like_all_others_is_not_lost():
    assert not is_aggregator_lost(1, is_timeout=False, has_other_answered=True)
    assert is_aggregator_lost(2, is_timeout=False, has_other_answered=False)
    assert is_aggregator_lost(2, is_timeout=True, has_other_answered=True)
    assert not is_aggregator_lost(3, is_timeout=True, has_other_answered=False)


async def test_a_later_leader_reports_a_dead_aggregator_until_it_is_drained_while_the_job_is_paused(tmp_path):
    async def list_health():
        return diagnose_cluster(await cluster.operator.get_node_statuses()).aggregators

    async def find_holder_ids():
        return [health.node_id for health in await list_health() if health.held_update_count]

    async with run_cluster(tmp_path, 1, 2) as cluster:
        spec = JobSpec(rounds=5, clients_per_round=2, local_steps=4)
        await submit_tiny_job(cluster.operator, tmp_path / "model", spec)
        devices = [Device(cluster.create_profile("device", name), tmp_path / name) for name in "ab"]
        devices[1].should_hold = lambda update: True
        for device in devices:
            device.start_client()
        (holder_id,) = await wait_until(find_holder_ids)
        await cluster.operator.control_job("tiny", "pause")
        reports = []
        await drain_aggregator(cluster.operator, holder_id, reports.append)
        assert reports[-1].startswith(f"{holder_id} holds") and "job tiny is paused" in reports[-1]
        await cluster.operator.drain_aggregator(holder_id, is_draining=False)
        for device in devices:
            await device.stop_client()

        cluster.kill_node(holder_id)
        cluster.kill_node("coordinator-1")
        cluster.start_node("coordinator-1")
        await cluster.operator.list_jobs()
        assert not next(health for health in await list_health() if health.node_id == holder_id).is_live
        await cluster.operator.drain_aggregator(holder_id)
        assert holder_id not in [health.node_id for health in await list_health()]
