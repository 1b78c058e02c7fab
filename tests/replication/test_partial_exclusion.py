"""One of five replicas is excluded, and every weaker rule loses a commit. On a virtual clock."""

import asyncio
import re
from collections import Counter

import pytest

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.messages import Accept
from tests.replication.simulation.environment import DiskImage
from tests.replication.simulation.mutations import PARTIAL_EXCLUSION_MUTATIONS, apply_mutation
from tests.replication.simulation.run import run_in_virtual_time, run_seed
from tests.replication.test_exclusion import (
    get_stage,
    lead_epoch,
    list_links,
    wait_for_commits,
    wait_for_stage,
    wait_until,
)
from tests.replication.test_simulation import finish_schedule, replace_disk, start_cluster


def list_cut_links(cluster, machines):
    others = [other for other in cluster.machines.values() if other not in machines]
    return {link for machine in machines for link in list_links(machine, others)}


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize(("restarted_count", "is_wiped"), [(2, False), (2, True), (3, False), (4, False)])
def test_members_restart_together_beside_one_dead_replica(restarted_count, is_wiped, is_silent):
    async def run_schedule():
        cluster, leader, (dead, *followers) = await start_cluster(5)
        dead.process.kill()
        cluster.blocked_links = list_cut_links(cluster, [dead]) if is_silent else set()
        await asyncio.sleep(40.0)
        for machine in (leader, *followers)[:restarted_count]:
            replace_disk(machine, DiskImage() if is_wiped else machine.image)
        assert await wait_for_commits(cluster, 20.0)
        dead.start_process()
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("is_complete", [False, True], ids=["before_its_exclusion", "after_it"])
def test_member_restarts_after_a_second_death(is_complete):
    async def run_schedule():
        cluster, leader, (first, second, *followers) = await start_cluster(5)
        first.process.kill()
        await wait_for_stage([leader, second, *followers], 2)
        second.process.kill()
        if is_complete:
            assert await wait_until(lambda: len(leader.image.record.exclusion.node_ids) == 2)
            await wait_for_stage([leader, *followers], 2)
        replace_disk(leader, DiskImage())
        assert await wait_for_commits(cluster, 20.0)
        first.start_process()
        assert await wait_until(lambda: first.participant.get_status().role == "follower")
        second.start_process()
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


def test_random_outages_of_one_or_two_violate_no_invariant():
    event_counts = Counter()
    for seed in range(1, 40, 2):
        cluster = run_seed(seed, has_partial_outages=True)
        assert not cluster.violations, f"seed {seed}"
        event_counts += cluster.event_counts
    assert event_counts["partial_exclusion"] > 10


async def wipe_beside_one_outdated_member():
    cluster, leader, (excluded, outdated, *followers) = await start_cluster(5)
    cluster.blocked_links = list_cut_links(cluster, [excluded])
    await wait_for_stage([leader, outdated, *followers], 2)
    cluster.blocked_links |= list_cut_links(cluster, [outdated])
    assert await wait_for_commits(cluster)
    cluster.blocked_links = list_cut_links(cluster, [outdated, *followers])
    for follower in followers:
        replace_disk(follower, DiskImage())
    await asyncio.sleep(1.0)
    cluster.check_disks()
    return await finish_schedule(cluster)


async def wipe_beside_a_member_that_missed_the_exclusion():
    """It campaigns with the excluded replica's promise, and with one that the wiped member forgets."""
    cluster, leader, (excluded, candidate, wiped, _) = await start_cluster(5)
    accepted_record, handle_request = candidate.image.record, candidate.participant.replica.handle_request

    async def drop_records(request):
        if isinstance(request, Accept):
            raise UnavailableError("the request is lost")
        return await handle_request(request)

    candidate.participant.replica.handle_request = drop_records
    cluster.blocked_links = list_cut_links(cluster, [excluded])
    await wait_until(lambda: get_stage(leader) == 2, 40.0)
    await asyncio.sleep(0.5)
    assert candidate.image.record.exclusion == accepted_record.exclusion
    cluster.blocked_links = list_cut_links(cluster, [excluded, candidate, wiped])
    cluster.blocked_links |= list_links(excluded, [wiped])
    candidate.start_checked_task(lead_epoch(candidate, leader.image.record.epoch))
    await wait_until(lambda: candidate.image.record.epoch > leader.image.record.epoch, 2.0)
    cluster.blocked_links = list_cut_links(cluster, [excluded, candidate])
    replace_disk(wiped, DiskImage())
    await asyncio.sleep(1.0)
    cluster.check_disks()
    del candidate.participant.replica.handle_request
    return await finish_schedule(cluster)


SCHEDULES_BY_MUTATION = {
    "one_of_four_members_suffices": wipe_beside_one_outdated_member,
    "majority_of_members_completes_a_stage": wipe_beside_a_member_that_missed_the_exclusion,
}


@pytest.mark.parametrize("name", PARTIAL_EXCLUSION_MUTATIONS)
def test_directed_schedule_passes_and_catches_its_mutation(name):
    assert not run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    with apply_mutation(PARTIAL_EXCLUSION_MUTATIONS[name]):
        violations = run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    assert re.search("a majority lacks the|lost or altered", str(violations))
