"""The real protocol on a virtual clock, network and disk: random schedules, directed ones and mutations."""

import asyncio
import contextvars
from collections import Counter
from unittest import mock

import pytest

from fedlap.replication.messages import Accept, Prepare
from tests.replication.simulation.cluster import Cluster
from tests.replication.simulation.environment import DiskImage
from tests.replication.simulation.faults import FAULT_KINDS
from tests.replication.simulation.mutations import MUTATIONS, apply_mutation
from tests.replication.simulation.run import run_in_virtual_time, run_seed, wait_for_healing


def test_random_faults_violate_no_invariant():
    event_counts = Counter()
    for seed in range(40):
        cluster = run_seed(seed)
        assert not cluster.violations, f"seed {seed}"
        event_counts += cluster.event_counts
    for event in (
        *FAULT_KINDS,
        "lost_message",
        "duplicated_message",
        "two_leaders",
        "commit",
        "confirmed_read",
    ):
        assert event_counts[event] > 0, event


def test_one_seed_gives_one_execution():
    first, second = run_seed(7), run_seed(7)
    assert (first.histories, first.event_counts) == (second.histories, second.event_counts)
    assert first.random.getstate() == second.random.getstate()


async def start_cluster(replica_count):
    """Return a cluster between two commits, its leader and its followers."""
    cluster = Cluster(0, replica_count)
    assert await wait_for_healing(cluster)
    (leader,) = cluster.list_leaders()
    while any(each.image.record.position != cluster.committed_position for each in cluster.machines.values()):
        await asyncio.sleep(0.001)
    return cluster, leader, [machine for machine in cluster.machines.values() if machine is not leader]


async def wait_for_acknowledgement(cluster, follower):
    """Return once `follower` has sent its reply to an Accept of a record that it does not hold yet."""
    position, is_acknowledged = follower.image.record.position, asyncio.Event()

    def observe_reply(machine, request):
        if machine is follower and isinstance(request, Accept) and request.record.position > position:
            asyncio.get_running_loop().call_soon(is_acknowledged.set, context=contextvars.Context())

    cluster.observe_reply = observe_reply
    await is_acknowledged.wait()


def replace_disk(machine, image):
    machine.process.kill()
    machine.image, machine.is_damaged = image, True
    machine.start_process()


async def finish_schedule(cluster):
    await asyncio.sleep(2.0)
    cluster.blocked_links, cluster.link_delays_seconds = set(), {}
    if not await wait_for_healing(cluster):
        cluster.violations.append("no progress")
    cluster.check_histories()
    cluster.stop_machines()
    return cluster.violations


async def wipe_follower_before_the_leader_has_written(delay_seconds=0.1):
    """Within `delay_seconds` after its first acknowledgement, the follower also saves the commit."""
    cluster, leader, (fast, slow) = await start_cluster(3)
    cluster.blocked_links = {(leader, slow)}
    leader.record_write_delay_seconds = 0.5
    await wait_for_acknowledgement(cluster, fast)
    await asyncio.sleep(delay_seconds)
    replace_disk(fast, DiskImage())
    cluster.blocked_links = set()
    return await finish_schedule(cluster)


async def wipe_one_of_five_before_the_second_acknowledgement(is_staggered=False):
    cluster, leader, (fast, slow, *others) = await start_cluster(5)
    cluster.blocked_links = {(leader, other) for other in others}
    if not is_staggered:
        # A staggered commit could defer the Accept of `fast` until `slow` has written.
        leader.participant.replica.measure_added_blobs = mock.AsyncMock(return_value=0)
    slow.record_write_delay_seconds = 0.5
    position = leader.image.record.position
    while fast.image.record.position == position:
        await wait_for_acknowledgement(cluster, fast)
    await asyncio.sleep(0.02)
    cluster.blocked_links.add((leader, fast))
    replace_disk(fast, DiskImage())
    return await finish_schedule(cluster)


async def corrupt_the_only_copy_of_an_uncommitted_blob():
    cluster, leader, followers = await start_cluster(3)
    cluster.blocked_links = {(leader, follower) for follower in followers}
    record = leader.image.record
    while leader.image.record is record:
        await asyncio.sleep(0.001)
    image = leader.image.copy()
    (new_blob,) = set(image.record.blobs).difference(record.blobs)
    image.blobs[new_blob] = False
    replace_disk(leader, image)
    for follower in followers:
        follower.process.kill()
        follower.start_process()
    return await finish_schedule(cluster)


async def lose_every_copy_of_an_old_blob():
    """The first entry's blob stays live. The leader is ahead of its slow followers during every commit."""
    cluster, leader, followers = await start_cluster(3)
    digest, commit_count = leader.image.record.payload.decode().split()[0], cluster.event_counts["commit"]
    for machine in (leader, *followers):
        machine.is_damaged = True
        del machine.image.blobs[digest]
    for follower in followers:
        follower.record_write_delay_seconds = 0.5
    await asyncio.sleep(30.0)
    cluster.check_histories()
    is_serving = cluster.list_leaders() == [leader] and cluster.event_counts["commit"] > commit_count + 20
    cluster.stop_machines()
    return cluster.violations if is_serving else ["the service halted"]


async def leave_a_corrupt_blob_that_no_record_references():
    cluster, _, (follower, _) = await start_cluster(3)
    replace_disk(follower, DiskImage(blobs=dict.fromkeys(follower.image.blobs, False)))
    while not follower.participant.replica.is_recovered:
        await asyncio.sleep(0.001)
    if not follower.image.has_intact_blobs():
        cluster.violations.append("recovered with a corrupt blob")
    return await finish_schedule(cluster)


async def wipe_a_promise_before_the_candidate_has_written(has_two_candidates=False):
    cluster, leader, followers = await start_cluster(3)
    cluster.blocked_links = {link for other in followers for link in [(leader, other), (other, leader)]}
    if not has_two_candidates:
        # With two candidates, the first promise may be for the epoch that loses.
        followers[1].participant._wait_for_turn = lambda: asyncio.sleep(60.0)
    promised = asyncio.get_running_loop().create_future()

    def observe_reply(machine, request):
        if isinstance(request, Prepare) and not promised.done():
            promised.set_result(machine)

    cluster.observe_reply = observe_reply
    for follower in followers:
        follower.record_write_delay_seconds = 0.5
    follower = await promised
    cluster.blocked_links -= {(leader, follower), (follower, leader)}
    replace_disk(follower, DiskImage())
    follower.record_write_delay_seconds = 0.0
    return await finish_schedule(cluster)


async def damage_both_followers_of_a_commit(is_wiped=False):
    cluster, leader, (first, second, *others) = await start_cluster(5)
    cluster.blocked_links = {(leader, other) for other in others}
    while cluster.committed_position <= max(other.image.record.position for other in others):
        await asyncio.sleep(0.001)
    cluster.blocked_links |= {(leader, first), (leader, second)}
    for follower in (first, second):
        replace_disk(follower, DiskImage() if is_wiped else others[0].image.copy())
    await asyncio.sleep(0.5)
    cluster.check_disks()
    return await finish_schedule(cluster)


async def wipe_the_leader_before_its_accept_arrives():
    """The record then reaches only one disk, so it is not committed."""
    cluster, leader, (follower, other) = await start_cluster(3)
    network, held_requests = leader.participant.replica.network, asyncio.Queue()
    send_request = network.send_request

    async def hold_accept(peer_id, request):
        if isinstance(request, Accept) and len(request.commit_tokens) == 2:
            held_requests.put_nowait(request)
            await asyncio.Event().wait()
        return await send_request(peer_id, request)

    network.send_request, network.get_round_trip_seconds = hold_accept, lambda peer_id: 0.15
    request = await held_requests.get()
    follower.image.blobs |= leader.image.blobs
    follower.participant._wait_for_turn = other.participant._wait_for_turn = lambda: asyncio.sleep(60.0)
    replace_disk(leader, DiskImage())
    while not leader.participant.replica.is_recovered:
        await asyncio.sleep(0.001)
    cluster.blocked_links = {
        link for each in (leader, other) for link in [(follower, each), (each, follower)]
    }
    await follower.start_checked_task(follower.participant.replica.handle_request(request))
    assert follower.image.record == request.record
    return await finish_schedule(cluster)


async def elect_an_outdated_follower():
    cluster, leader, (outdated, current) = await start_cluster(3)
    cluster.blocked_links = {(leader, outdated)}
    while cluster.committed_position <= outdated.image.record.position:
        await asyncio.sleep(0.001)
    leader.process.kill()
    current.participant._wait_for_turn = lambda: asyncio.sleep(60.0)
    # Its saved commit would be a second defence.
    with mock.patch("fedlap.replication.replica.lacks_commit", return_value=False):
        await asyncio.sleep(3.0)
    leader.start_process()
    return await finish_schedule(cluster)


SCHEDULES_BY_MUTATION = {
    "takeover_ignores_peers": elect_an_outdated_follower,
    "recovery_keeps_the_token": wipe_the_leader_before_its_accept_arrives,
    "recovery_of_five_keeps_the_token": wipe_one_of_five_before_the_second_acknowledgement,
    "recovery_counts_recovering_peers": damage_both_followers_of_a_commit,
    "recovery_skips_promise": wipe_a_promise_before_the_candidate_has_written,
    "trusts_inherited_blobs": leave_a_corrupt_blob_that_no_record_references,
    "no_locally_first": wipe_follower_before_the_leader_has_written,
    "no_commit_confirmation": wipe_one_of_five_before_the_second_acknowledgement,
    "no_discard_of_lost_record": corrupt_the_only_copy_of_an_uncommitted_blob,
    "any_lost_blob_discards_a_record": lose_every_copy_of_an_old_blob,
}


def test_commit_survives_the_wipe_of_a_follower_between_its_two_acknowledgements():
    assert not run_in_virtual_time(wipe_follower_before_the_leader_has_written(0.0))


def test_staggered_commit_survives_the_wipe_of_one_of_five():
    assert not run_in_virtual_time(wipe_one_of_five_before_the_second_acknowledgement(is_staggered=True))


def test_election_with_two_candidates_survives_the_wipe_of_a_promise():
    assert not run_in_virtual_time(wipe_a_promise_before_the_candidate_has_written(has_two_candidates=True))


def test_commit_survives_the_wipe_of_both_followers_that_stored_it():
    assert not run_in_virtual_time(damage_both_followers_of_a_commit(is_wiped=True))


@pytest.mark.parametrize("name", SCHEDULES_BY_MUTATION)
def test_directed_schedule_passes_and_catches_its_mutation(name):
    assert not run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    with apply_mutation(MUTATIONS[name]):
        assert run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())


@pytest.mark.parametrize("name", [name for name in MUTATIONS if name not in SCHEDULES_BY_MUTATION])
def test_random_faults_catch_mutation(name):
    for seed in range(1500):
        # A replica may notice the mutation and halt. That does not count: an invariant must break.
        if (violations := run_seed(seed, name).violations) and not violations[0].startswith("no progress"):
            assert not violations[0].startswith("unexpected exception")
            return
    pytest.fail(f"no seed caught {name}")
