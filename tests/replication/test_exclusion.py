"""Survivors restart beside dead replicas, and every weaker rule loses a commit. On a virtual clock."""

import asyncio
import re
from collections import Counter

import pytest

from fedlap.replication.messages import Query
from fedlap.replication.quorum import open_broadcaster
from tests.replication.simulation.cluster import Cluster, Conditions
from tests.replication.simulation.environment import DiskImage
from tests.replication.simulation.faults import DAMAGE_KINDS, FaultInjector
from tests.replication.simulation.mutations import EXCLUSION_MUTATIONS, apply_mutation
from tests.replication.simulation.run import run_in_virtual_time, run_seed, wait_for_healing
from tests.replication.test_simulation import finish_schedule, replace_disk, start_cluster


async def wait_until(condition, timeout_seconds=120.0, interval_seconds=0.001):
    """Return whether `condition` became true."""
    deadline = asyncio.get_running_loop().time() + timeout_seconds
    while not condition() and asyncio.get_running_loop().time() < deadline:
        await asyncio.sleep(interval_seconds)
    return condition()


def get_stage(machine):
    return machine.participant.replica.record.exclusion.stage


async def wait_for_stage(machines, stage):
    assert await wait_until(lambda: all(get_stage(machine) == stage for machine in machines))


async def wait_for_commits(cluster, timeout_seconds=60.0):
    end_count = cluster.event_counts["commit"] + 3
    return await wait_until(lambda: cluster.event_counts["commit"] >= end_count, timeout_seconds, 0.05)


def list_links(machine, others):
    return {link for other in others for link in [(machine, other), (other, machine)]}


def test_random_outages_violate_no_invariant():
    event_counts = Counter()
    for seed in range(30):
        cluster = run_seed(seed, has_outages=True)
        assert not cluster.violations, f"seed {seed}"
        event_counts += cluster.event_counts
    assert all(event_counts[f"exclusion_stage_{stage}"] > 30 for stage in range(3))


async def restart_survivors(seed):
    """Even seeds have three replicas and odd seeds have five."""
    cluster = Cluster(seed, 3 + 2 * (seed % 2))
    injector, random, machines = FaultInjector(cluster), cluster.random, list(cluster.machines.values())
    cluster.conditions = Conditions(*(random.choice([0.0, 0.01]) for _ in range(4)))
    assert await wait_for_healing(cluster)
    for machine in machines:
        machine.snapshots.append(machine.image.copy())
    dead_machines = random.sample(machines, cluster.tolerated_count)
    survivors = [machine for machine in machines if machine not in dead_machines]
    for machine in dead_machines:
        machine.process.kill()
        cluster.blocked_links |= list_links(machine, random.choice([[], machines]))
    await wait_for_stage(survivors, 2)
    for kind in random.sample(kinds := ["kill", "kill_all", *DAMAGE_KINDS], len(kinds)):
        targets = random.sample(survivors, random.randint(1, cluster.tolerated_count))
        for machine in survivors if kind == "kill_all" else targets:
            machine.snapshots.append(machine.image.copy())
            injector._restart_machine(machine, random.expovariate(0.5))
            if kind in DAMAGE_KINDS:
                injector._damage_disk(kind, machine)
        assert await wait_for_commits(cluster), kind
        assert await wait_until(lambda: not any(machine.is_damaged for machine in survivors), 60.0, 0.05)
        await asyncio.sleep(random.expovariate(3.0))
    cluster.blocked_links = set()
    for machine in dead_machines:
        replace_disk(machine, random.choice([machine.image, *machine.snapshots]))
    await wait_for_stage(machines, 0)
    assert await wait_for_healing(cluster)
    for machine in random.sample(survivors, cluster.tolerated_count):
        machine.process.kill()
    assert await wait_for_commits(cluster)
    cluster.check_histories()
    cluster.stop_machines()
    return cluster.violations


@pytest.mark.parametrize("seed", range(12))
def test_survivors_restart_on_any_disk_and_the_dead_replicas_return(seed):
    assert not run_in_virtual_time(restart_survivors(seed))


async def restart_all_members(seed, replica_count, dead_count, kind):
    """Damage as many members' disks as are tolerated while all are down, and again during their recovery."""
    cluster = Cluster(seed, replica_count)
    injector, random, machines = FaultInjector(cluster), cluster.random, list(cluster.machines.values())
    assert await wait_for_healing(cluster)
    for machine in machines:
        machine.snapshots.append(machine.image.copy())
    random.shuffle(machines)
    dead_machines, members = machines[:dead_count], machines[dead_count:]
    for machine in dead_machines:
        machine.process.kill()
    await wait_for_stage(members, 2)
    assert await wait_for_commits(cluster)
    for machine in members:
        machine.process.kill()
    for machine in members[: cluster.tolerated_count]:
        injector._damage_disk(kind, machine)
    for machine in members:
        machine.start_process()
    await asyncio.sleep(random.expovariate(20.0))
    replace_disk(members[-1], members[-1].image)
    assert await wait_for_commits(cluster)
    cluster.check_disks()
    for machine in dead_machines:
        machine.start_process()
    return await finish_schedule(cluster)


@pytest.mark.parametrize("kind", ["wipe_disk", "restore_old_disk", "corrupt_record"])
@pytest.mark.parametrize(("replica_count", "dead_count"), [(3, 1), (5, 1), (5, 2)])
@pytest.mark.xfail(strict=True, reason="every member's own disk needs the final stage")
def test_all_members_restart_together_with_damaged_disks(replica_count, dead_count, kind):
    for seed in range(2):
        assert not run_in_virtual_time(restart_all_members(seed, replica_count, dead_count, kind))


def test_no_member_recovers_from_one_disk_if_more_records_are_lost_than_tolerated():
    async def run_schedule():
        cluster, holder, (dead, *wiped_machines) = await start_cluster(5)
        dead.process.kill()
        await wait_for_stage([holder, *wiped_machines], 2)
        replace_disk(holder, holder.image)
        for machine in wiped_machines:
            replace_disk(machine, DiskImage())
        await asyncio.sleep(10.0)
        is_recovered = any(machine.participant.replica.is_recovered for machine in (holder, *wiped_machines))
        cluster.stop_machines()
        return is_recovered

    assert not run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("leader_fate", ["dies", "stops", "stays"])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_survivor_that_is_stopped_just_after_a_death_recovers(replica_count, leader_fate, is_silent):
    async def run_schedule():
        cluster, leader, machines = await start_cluster(replica_count)
        machines.insert({"dies": 0, "stays": -1, "stops": replica_count}[leader_fate], leader)
        for machine in machines[: cluster.tolerated_count]:
            machine.process.kill()
            cluster.blocked_links |= list_links(machine, machines if is_silent else [])
        machines[-1].main_task.cancel()
        assert await wait_until(machines[-1].main_task.done, 5.0)
        replace_disk(machines[-1], machines[-1].image)
        assert await wait_for_commits(cluster, 10.0)
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


def test_survivor_that_is_stopped_after_a_silent_death_with_a_long_leader_timeout_recovers():
    async def run_schedule(delay_seconds):
        cluster, leader, machines = await start_cluster(3)
        leader.participant._leadership.timeout_seconds = 5.0
        await asyncio.sleep(2.0 + delay_seconds)
        leader.process.kill()
        cluster.blocked_links |= list_links(leader, machines)
        await asyncio.sleep(0.5)
        machines[-1].main_task.cancel()
        assert await wait_until(machines[-1].main_task.done, 10.0)
        replace_disk(machines[-1], machines[-1].image)
        has_committed = await wait_for_commits(cluster, 30.0)
        cluster.stop_machines()
        return has_committed and not cluster.violations

    # The delays cover every phase of the followers' link probes.
    assert [index for index in range(10) if not run_in_virtual_time(run_schedule(index / 10))] == []


@pytest.mark.parametrize("stopped_count", [1, 3])
def test_stop_in_a_healthy_group_is_immediate_and_excludes_no_replica(stopped_count):
    async def run_schedule():
        cluster, leader, followers = await start_cluster(3)
        tasks = [machine.main_task for machine in (leader, *followers)[:stopped_count]]
        for task in tasks:
            task.cancel()
        assert await wait_until(lambda: all(task.done() for task in tasks), 0.1)
        cluster.stop_machines()
        return cluster.event_counts["exclusion_stage_1"]

    assert run_in_virtual_time(run_schedule()) == 0


@pytest.mark.parametrize("replica_count", [3, 5])
def test_exclusion_completes_under_continuous_commits_beside_a_lagging_follower(monkeypatch, replica_count):
    async def run_schedule():
        cluster, leader, (dead, lagging, *followers) = await start_cluster(replica_count)
        monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 0.001)  # No pause between appends.
        lagging.record_write_delay_seconds = 0.3
        await asyncio.sleep(3.0)
        assert lagging.image.record.position < cluster.committed_position
        dead.process.kill()
        members = [leader, lagging, *followers]
        assert await wait_until(lambda: all(get_stage(machine) == 2 for machine in members), 5.0)
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


def test_earlier_failed_download_does_not_prevent_an_exclusion_in_an_idle_cluster(monkeypatch):
    async def run_schedule():
        cluster, leader, (dead, member) = await start_cluster(3)
        monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)  # No further append.
        await asyncio.sleep(5.0)
        member.participant.replica.fetcher.failed_peer_ids.add(leader.membership.own_id)
        dead.process.kill()
        assert await wait_until(lambda: get_stage(leader) == get_stage(member) == 2, 3.0)
        assert (await member.participant.replica.handle_request(Query())).cannot_download
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


async def exclude_follower():
    """Return a cluster of three, its leader, the other member, and the follower that is cut off."""
    cluster, leader, (member, excluded) = await start_cluster(3)
    cluster.blocked_links = list_links(excluded, [leader, member])
    await wait_for_stage([leader, member], 2)
    return cluster, leader, member, excluded


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("is_excluded", [False, True], ids=["simultaneous_crash", "return_as_a_member_dies"])
def test_remaining_halts_end_when_the_dead_replica_is_started_or_replaced(is_excluded, is_replaced):
    async def run_schedule():
        if is_excluded:
            cluster, dead, _, _ = await exclude_follower()
            cluster.blocked_links = set()
        else:
            cluster, dead, (survivor, _) = await start_cluster(3)
            survivor.process.kill()
            survivor.start_process()
        dead.process.kill()
        assert not await wait_for_commits(cluster, 40.0)
        replace_disk(dead, DiskImage() if is_replaced else dead.image)
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


def test_replica_that_reports_itself_as_a_follower_again_can_replace_the_leader():
    async def run_schedule():
        cluster, leader, member, excluded = await exclude_follower()
        replace_disk(excluded, excluded.image)
        cluster.blocked_links = set()
        await wait_until(lambda: leader.image.record.exclusion.stage == 0, interval_seconds=0.0002)
        cluster.blocked_links = list_links(leader, [member])
        assert excluded.participant.get_status().role == "recovering"
        await wait_until(lambda: excluded.participant.get_status().role == "follower")
        leader.process.kill()
        assert get_stage(member) == 1 and await wait_for_commits(cluster)
        cluster.stop_machines()
        return cluster.violations

    assert not run_in_virtual_time(run_schedule())


def test_replica_whose_exclusion_was_never_committed_follows_the_excluded_replica():
    async def run_schedule():
        cluster, leader, (member, excluded) = await start_cluster(3)
        cluster.blocked_links = list_links(excluded, [leader, member])
        assert await wait_until(lambda: leader.image.record.exclusion.stage, interval_seconds=0.0004)
        cluster.blocked_links = list_links(leader, [member, excluded])
        member.participant._wait_for_turn = lambda: asyncio.sleep(60.0)
        assert await wait_for_commits(cluster) and excluded in cluster.list_leaders()
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


def test_member_drops_its_uncommitted_record_whose_only_blob_is_corrupt():
    async def run_schedule():
        cluster, leader, _, _ = await exclude_follower()
        record = leader.image.record
        await wait_until(lambda: leader.image.record is not record, interval_seconds=0.0002)
        image = leader.image.copy()
        (new_blob,) = set(image.record.blobs).difference(record.blobs)
        image.blobs[new_blob] = False
        replace_disk(leader, image)
        assert await wait_for_commits(cluster)
        return await finish_schedule(cluster)

    assert not run_in_virtual_time(run_schedule())


async def damage_beside(cluster, outdated, damaged, holder, image=None):
    """`damaged` and `holder` commit if they can. Then `damaged` loses that, and reaches only `outdated`."""
    cluster.blocked_links = list_links(outdated, [damaged, holder])
    await wait_for_commits(cluster, 15.0)
    cluster.blocked_links = list_links(holder, [outdated, damaged])
    replace_disk(damaged, image or DiskImage())
    outdated.process.resume()
    await asyncio.sleep(1.0)
    cluster.check_disks()
    return await finish_schedule(cluster)


async def wipe_beside_an_outdated_follower():
    cluster, leader, followers = await start_cluster(3)
    return await damage_beside(cluster, *followers, leader)


async def wipe_beside_a_deposed_leader():
    cluster, leader, followers = await start_cluster(3)
    leader.process.is_paused = True
    return await damage_beside(cluster, leader, *followers)


async def cut_off_the_leader_after_it_has_stored_an_exclusion():
    cluster, leader, (member, excluded) = await start_cluster(3)
    cluster.blocked_links = list_links(excluded, [leader, member])
    assert await wait_until(lambda: leader.image.record.exclusion.stage, interval_seconds=0.0004)
    return await damage_beside(cluster, leader, member, excluded)


async def cut_off_the_leader_and_let_the_excluded_replica_campaign():
    """Its pre-vote may have succeeded before the exclusion."""
    cluster, leader, member, excluded = await exclude_follower()
    cluster.blocked_links = list_links(leader, [member, excluded])
    excluded.start_checked_task(lead_epoch(excluded, leader.image.record.epoch))
    return await damage_beside(cluster, leader, member, excluded)


async def lead_epoch(machine, highest_epoch):
    async with open_broadcaster(machine.participant.replica.network, machine.membership.peer_ids) as sender:
        await machine.participant._lead_epoch(sender, machine.membership.choose_epoch(highest_epoch))


async def cut_off_a_member_as_the_excluded_replica_returns():
    cluster, leader, member, excluded = await exclude_follower()
    cluster.blocked_links = set()
    assert await wait_until(lambda: leader.image.record.exclusion.stage < 2, interval_seconds=0.0002)
    return await damage_beside(cluster, member, leader, excluded)


async def restore_a_disk_from_the_exclusion(is_peer_restored=False):
    cluster, leader, member, excluded = await exclude_follower()
    image = leader.image.copy()
    cluster.blocked_links = set()
    await wait_for_stage(cluster.machines.values(), 0)
    if not is_peer_restored:
        return await damage_beside(cluster, member, leader, excluded, image)
    cluster.blocked_links = list_links(member, [leader, excluded])
    assert await wait_for_commits(cluster)
    cluster.blocked_links = list_links(excluded, [leader, member])
    replace_disk(leader, image)
    member.process.kill()
    member.start_process()
    await asyncio.sleep(1.0)
    if member.participant.replica.is_recovered:
        cluster.violations.append("a replica recovered without the latest commit")
    return await finish_schedule(cluster)


SCHEDULES_BY_MUTATION = {
    "any_recovered_peer_suffices": wipe_beside_an_outdated_follower,
    "any_leader_suffices": wipe_beside_a_deposed_leader,
    "first_stage_suffices": cut_off_the_leader_after_it_has_stored_an_exclusion,
    "exclusion_in_one_step": cut_off_the_leader_after_it_has_stored_an_exclusion,
    "members_answer_the_excluded": cut_off_the_leader_and_let_the_excluded_replica_campaign,
    "readmission_in_one_step": cut_off_a_member_as_the_excluded_replica_returns,
    "leader_counts_the_excluded": cut_off_a_member_as_the_excluded_replica_returns,
    "own_stage_suffices": restore_a_disk_from_the_exclusion,
    "recovering_member_suffices": lambda: restore_a_disk_from_the_exclusion(is_peer_restored=True),
}


@pytest.mark.parametrize("name", EXCLUSION_MUTATIONS)
def test_directed_schedule_passes_and_catches_its_mutation(name):
    assert not run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    with apply_mutation(EXCLUSION_MUTATIONS[name]):
        violations = run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    assert re.search("lacks the committed record|lost or altered|without the latest commit", str(violations))
