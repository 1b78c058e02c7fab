"""Replicas catch up without a lost content blob, but not without a lost index blob. On a virtual clock."""

import asyncio

import pytest

from fedlap.coordinator.problems.restarts import list_unsafe_restart_ids
from fedlap.protocol.operator_messages import ReplicaReport
from tests.replication.simulation.environment import DiskImage, list_live_blobs
from tests.replication.simulation.mutations import LOST_BLOB_MUTATIONS, apply_mutation
from tests.replication.simulation.run import run_in_virtual_time
from tests.replication.test_exclusion import list_links, wait_for_commits, wait_for_stage, wait_until
from tests.replication.test_simulation import finish_schedule, replace_disk, start_cluster


def delete_every_copy(cluster, digest):
    for machine in cluster.machines.values():
        machine.is_damaged = True
        machine.image.blobs.pop(digest, None)


def list_unsafe_ids(cluster, stopped_machine=None):
    statuses = {
        node_id: None if machine is stopped_machine else machine.participant.get_status()
        for node_id, machine in cluster.machines.items()
    }
    return list_unsafe_restart_ids(
        [ReplicaReport(node_id=key, url="", replica=item, error=None) for key, item in statuses.items()]
    )


@pytest.mark.parametrize("replica_count", [3, 5])
def test_empty_replica_waits_for_a_lost_index_and_no_restart_is_safe(monkeypatch, replica_count):
    async def run_schedule():
        cluster, leader, (empty, *_) = await start_cluster(replica_count)
        assert await wait_for_commits(cluster)
        monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)  # No further append.
        await asyncio.sleep(5.0)
        delete_every_copy(cluster, digest := leader.image.record.indexes[0])
        replace_disk(empty, DiskImage())
        await leader.participant.replica.verify_blob(digest)
        has_joined_early = await wait_until(lambda: empty.participant.replica.is_recovered, 60.0, 0.1)
        unsafe_count = len(list_unsafe_ids(cluster))
        leader.image.blobs[digest] = True
        is_safe = await wait_until(
            lambda: empty.participant.replica.is_voter and not list_unsafe_ids(cluster), 60.0, 0.1
        )
        cluster.stop_machines()
        return has_joined_early, unsafe_count, is_safe, empty.image.list_missing_blobs(), cluster.violations

    assert run_in_virtual_time(run_schedule()) == (False, replica_count - 1, True, set(), [])


@pytest.mark.parametrize("replica_count", [3, 5])
def test_empty_replica_joins_and_fetches_the_lost_blob_once_it_is_restored(replica_count):
    async def run_schedule():
        cluster, leader, (empty, *_) = await start_cluster(replica_count)
        delete_every_copy(cluster, digest := leader.image.record.payload.decode().split()[0])
        replace_disk(empty, DiskImage())
        assert await wait_until(lambda: empty.participant.replica.is_voter, 60.0, 0.1)
        assert await wait_for_commits(cluster)
        assert empty.image.list_missing_blobs() == {digest}
        assert empty.participant.get_status().missing_blob_count == 1
        assert await wait_until(lambda: empty.participant.get_status().lost_blobs == (digest,), 5.0)
        assert not list_unsafe_ids(cluster)
        leader.image.blobs[digest] = True
        assert await wait_until(lambda: empty.participant.get_status().lost_blobs == (), 10.0)
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("is_index", [False, True])
def test_follower_catches_up_without_a_new_lost_blob_unless_it_is_an_index(monkeypatch, is_index):
    async def run_schedule():
        cluster, leader, (outdated, _) = await start_cluster(3)
        cluster.blocked_links = list_links(outdated, cluster.machines.values())
        assert await wait_for_commits(cluster)
        monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)  # No further append.
        await asyncio.sleep(5.0)
        record = leader.image.record
        digest = record.indexes[0] if is_index else record.payload.decode().split()[-1]
        assert digest not in list_live_blobs(outdated.image.record.links)
        delete_every_copy(cluster, digest)
        cluster.blocked_links = set()
        has_caught_up = await wait_until(lambda: outdated.image.record.position >= record.position, 60.0, 0.1)
        is_missing = digest in outdated.participant.replica.missing_blobs
        leader.image.blobs[digest] = True
        assert await wait_until(
            lambda: (
                outdated.image.record.position >= record.position
                and outdated.image.has_intact_blobs()
                and outdated.participant.replica.is_voter
            ),
            60.0,
            0.1,
        )
        cluster.stop_machines()
        return has_caught_up, is_missing, cluster.violations

    assert run_in_virtual_time(run_schedule()) == (not is_index, not is_index, [])


async def delete_the_only_copy_of_an_uncommitted_blob():
    cluster, leader, _ = await start_cluster(3)
    record = leader.image.record
    await wait_until(lambda: leader.image.record is not record, interval_seconds=0.0002)
    leader.is_damaged = True
    del leader.image.blobs[leader.image.record.payload.decode().split()[-1]]
    return await finish_schedule(cluster)


@pytest.mark.parametrize("name", LOST_BLOB_MUTATIONS)
def test_no_replica_stores_an_uncommitted_record_without_its_lost_blob(name):
    assert not run_in_virtual_time(delete_the_only_copy_of_an_uncommitted_blob())
    with apply_mutation(LOST_BLOB_MUTATIONS[name]):
        violations = run_in_virtual_time(delete_the_only_copy_of_an_uncommitted_blob())
    assert "a replica stored a record without its blobs" in violations


def test_status_names_a_blob_that_only_an_unreachable_replica_may_have():
    async def run_schedule():
        cluster, leader, (absent, _) = await start_cluster(3)
        cluster.blocked_links = list_links(absent, cluster.machines.values())
        delete_every_copy(cluster, digest := leader.image.record.payload.decode().split()[0])
        await leader.participant.replica.verify_blob(digest)
        is_named = await wait_until(lambda: digest in leader.participant.get_status().lost_blobs, 60.0, 0.1)
        status = leader.participant.get_status()
        assert (is_named, status.missing_blob_count) == (True, 1)
        assert status.possible_holder_ids == (absent.membership.own_id,)

        absent.image.blobs[digest], cluster.blocked_links = True, set()
        assert await wait_until(lambda: digest in leader.image.blobs, 60.0, 0.1)
        assert await wait_until(lambda: not leader.participant.get_status().lost_blobs, 1.0, 0.1)
        cluster.stop_machines()

    run_in_virtual_time(run_schedule())


def test_no_restart_is_safe_while_only_an_excluded_replica_may_have_a_blob():
    async def run_schedule():
        cluster, leader, (absent, follower) = await start_cluster(3)
        absent.process.kill()
        await wait_for_stage([leader, follower], 2)
        assert await wait_until(lambda: not list_unsafe_ids(cluster, absent), 60.0, 0.1)
        delete_every_copy(cluster, digest := leader.image.record.payload.decode().split()[0])
        assert await wait_until(lambda: leader.participant.get_status().possible_holder_ids, 60.0, 0.1)
        assert set(list_unsafe_ids(cluster, absent)) == {leader.membership.own_id, follower.membership.own_id}
        follower.image.blobs[digest] = True
        assert await wait_until(lambda: not list_unsafe_ids(cluster, absent), 60.0, 0.1)
        cluster.stop_machines()

    run_in_virtual_time(run_schedule())


def test_status_of_an_isolated_replica_names_no_lost_blob():
    async def run_schedule():
        cluster, _, (isolated, _) = await start_cluster(3)
        cluster.blocked_links = list_links(isolated, cluster.machines.values())
        isolated.is_damaged = True
        del isolated.image.blobs[digest := isolated.image.record.payload.decode().split()[0]]
        await isolated.participant.replica.verify_blob(digest)
        is_named = await wait_until(lambda: isolated.participant.get_status().lost_blobs, 60.0, 0.1)
        cluster.stop_machines()
        return isolated.participant.get_status().missing_blob_count, bool(is_named)

    assert run_in_virtual_time(run_schedule()) == (1, False)
