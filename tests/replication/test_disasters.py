"""Absent volumes, lost records, restores and upgrades, under random clocks. No history overwrites another."""

import asyncio

import pytest
from msgspec.structs import replace

from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.operator_messages import Resignation
from fedlap.replication.messages import Accept, Lineage, Term
from fedlap.replication.replica import Replica
from tests.replication.simulation import disasters
from tests.replication.simulation.cluster import Conditions
from tests.replication.simulation.environment import DiskImage
from tests.replication.simulation.mutations import LINEAGE_MUTATIONS, apply_mutation
from tests.replication.simulation.run import run_in_virtual_time

SEEDS = range(12)
DISASTERS_BY_MUTATION = {
    "highest_position_decides": disasters.restore_another_clusters_backup_on_one_machine,
    "majority_overwrites_another_lineage": disasters.return_absent_volumes,
    "promise_counts_as_a_record": disasters.lose_records_of_a_majority,
    "minority_continues": disasters.restore_beside_newer_disks,
    "restore_contains_later_records": disasters.restore_without_terms_beside_newer_disks,
    "terms_are_ignored": disasters.return_current_volumes_after_a_start_on_snapshots,
    "salvaged_record_is_ignored": disasters.corrupt_the_only_latest_record,
    "lost_records_start_an_empty_cluster": disasters.corrupt_every_record,
}


@pytest.mark.parametrize("disaster", disasters.DISASTERS)
def test_disaster_keeps_the_data_and_its_remedy_works(disaster):
    for seed in SEEDS:
        assert not disasters.run_disaster(disaster, seed), f"seed {seed}"


def test_minority_reports_a_conflict_before_the_other_lineages_majority_has_recovered(monkeypatch):
    async def run_schedule():
        cluster, store_promise = disasters.DisasterCluster(0), Replica.store_promise
        cluster.conditions = Conditions()
        await cluster.require_progress()
        cluster.stop_machines()
        volumes, (majority, minority) = await cluster.start_empty(), cluster.split_machines()

        async def delay_promise(replica, epoch):
            if cluster.machines[replica.membership.own_id] in majority:
                await asyncio.sleep(2 * disasters.HALT_SECONDS)
            await store_promise(replica, epoch)

        monkeypatch.setattr(Replica, "store_promise", delay_promise)
        await cluster.restart_machines({machine: volumes[machine] for machine in majority})
        await cluster.require_conflict(minority)
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


def test_nonvoter_that_times_out_its_leader_is_no_voter_until_a_later_epoch():
    async def run_schedule():
        cluster = disasters.DisasterCluster(0)
        cluster.conditions = Conditions()
        await cluster.require_progress()
        follower = next(each for each in cluster.machines.values() if each not in cluster.list_leaders())
        replica = follower.participant.replica
        replica.nonvoter_epoch = epoch = replica.leader_epoch
        replica.clear_leader_epoch(epoch)
        assert not replica.is_voter
        replica.promised_epoch = epoch + 1
        assert replica.is_voter
        cluster.stop_machines()

    run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("name", LINEAGE_MUTATIONS)
def test_disaster_catches_mutation(name):
    with apply_mutation(LINEAGE_MUTATIONS[name]):
        for seed in range(100):
            violations = disasters.run_disaster(DISASTERS_BY_MUTATION[name], seed)
            if any(
                "lost the committed entries" in item or "another successor" in item for item in violations
            ):
                return
    pytest.fail(f"no seed caught {name}")


def test_last_commit_survives_a_return_beside_replicas_that_run_on_snapshots():
    async def run_schedule():
        cluster = disasters.DisasterCluster(0)
        await cluster.require_progress()
        await cluster.wait_for_commits(1)
        snapshots = {machine: machine.image.copy() for machine in cluster.machines.values()}
        (leader,), entry_count = cluster.list_leaders(), len(cluster.latest_history)
        while len(cluster.latest_history) == entry_count:
            await asyncio.sleep(0.001)
        entry, volume = cluster.latest_history[-1], leader.image.copy()
        await cluster.restart_machines(snapshots)
        await cluster.wait_for_commits()
        await cluster.restart_machines({leader: volume})
        await asyncio.sleep(disasters.HALT_SECONDS)
        cluster.stop_machines()
        return entry in disasters.list_entries(leader.image.record)

    assert run_in_virtual_time(run_schedule())


async def start_on_snapshots(cluster, commit_count=1):
    """Stop `commit_count` announcements after the snapshots. Return the history and the detached disks."""
    snapshots = None
    await cluster.require_progress()
    for _ in range(commit_count + 1):
        history = cluster.latest_history
        while len(cluster.latest_history) == len(history):
            await asyncio.sleep(0.0001)
        snapshots = snapshots or {machine: machine.image.copy() for machine in cluster.machines.values()}
    cluster.stop_machines()
    history, volumes = cluster.latest_history, {machine: machine.image for machine in snapshots}
    cluster.allow_branch(max((image.record for image in snapshots.values()), key=lambda each: each.position))
    await cluster.restart_machines(snapshots)
    await cluster.require_progress()
    return history, volumes


async def change_leaders(cluster, election_count):
    end_count = cluster.event_counts["commit"] + election_count
    while cluster.event_counts["commit"] < end_count:
        await cluster.wait_for_commits(1)
        for leader in cluster.list_leaders():
            await leader.participant.resign(Resignation("handover_requested", "a test asked for it"))


@pytest.mark.parametrize("election_count", [0, 40])
@pytest.mark.parametrize("seed", range(6))
def test_majority_keeps_the_last_commit_if_the_current_disks_return_one_at_a_time(seed, election_count):
    async def run_schedule():
        cluster = disasters.DisasterCluster(seed)
        history, volumes = await start_on_snapshots(cluster)
        await change_leaders(cluster, election_count)
        for machine, volume in volumes.items():
            await cluster.restart_machines({machine: volume})
            await asyncio.sleep(disasters.HALT_SECONDS)
        holders = [each for each in volumes.values() if history[-1] in disasters.list_entries(each.record)]
        assert len(holders) > cluster.tolerated_count
        await cluster.restore_cluster(holders[0])
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("seed", range(2))
def test_restored_backup_of_the_snapshots_history_does_not_overwrite_a_current_disk(seed):
    async def run_schedule():
        cluster = disasters.DisasterCluster(seed)
        _, volumes = await start_on_snapshots(cluster, 4)
        await change_leaders(cluster, 3)
        machine = max(volumes, key=lambda each: volumes[each].committed_record.position)
        await cluster.restore_cluster(cluster.create_backup(machine))
        await cluster.restart_machines({machine: volumes[machine]})
        await cluster.require_conflict([machine])
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("seed", range(2))
def test_follower_that_missed_many_elections_catches_up_and_records_stay_small(seed):
    async def run_schedule():
        cluster = disasters.DisasterCluster(seed)
        await cluster.require_progress()
        await change_leaders(cluster, 3)
        machine = cluster.machines["coordinator-1"]
        machine.process.kill()
        await change_leaders(cluster, 40)
        machine.start_process()
        await cluster.require_progress()
        cluster.stop_machines()
        assert len(machine.image.record.terms) < 20
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


def test_record_of_another_history_at_the_same_position_is_not_acknowledged():
    async def run_schedule():
        cluster = disasters.DisasterCluster(0)
        await cluster.require_progress()
        replica = cluster.machines["coordinator-1"].participant.replica
        other_record = replace(replica.record, payload=b"other", terms=(Term(1, "other"),))
        with pytest.raises(UnavailableError, match="another record"):
            await replica.handle_request(Accept(other_record))
        cluster.stop_machines()

    run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("seed", range(0, 8, 2))
def test_upgrade_beside_an_empty_replica_survives_restarts_between_its_first_writes(seed, monkeypatch):
    async def run_schedule():
        cluster, store_record = disasters.DisasterCluster(seed), Replica.store_record
        await cluster.require_progress()
        cluster.stop_machines()
        history, (slow, other, empty) = cluster.latest_history, cluster.machines.values()
        lineage_ids, writes_resumed = {}, asyncio.Event()

        async def delay_write(replica, record, *arguments, **options):
            lineage_ids[replica.membership.own_id] = record.lineage.id
            await writes_resumed.wait()
            await store_record(replica, record, *arguments, **options)

        monkeypatch.setattr(Replica, "store_record", delay_write)
        for machine in (slow, other):
            machine.image.record = replace(machine.image.record, lineage=Lineage())
        await cluster.restart_machines({slow: slow.image, other: other.image, empty: DiskImage()})
        await asyncio.sleep(5)
        await cluster.restart_machines({other: other.image, empty: empty.image})
        await asyncio.sleep(5)
        empty.process.kill()
        writes_resumed.set()
        await asyncio.sleep(5)
        assert len(set(lineage_ids.values())) == 2
        empty.start_process()
        await cluster.require_progress(history)
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())
