"""A replica that stores blobs more slowly than the leader commits them. On a virtual clock."""

import asyncio
import errno
import os
from unittest import mock

import pytest

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.storage.blob_leases import LEASE_SECONDS, MIN_FREE_BYTES
from tests.replication.simulation.environment import DiskImage, list_live_blobs
from tests.replication.simulation.mutations import LEASE_MUTATIONS, apply_mutation
from tests.replication.simulation.run import run_in_virtual_time
from tests.replication.test_exclusion import list_links, wait_for_commits, wait_for_stage, wait_until
from tests.replication.test_simulation import finish_schedule, replace_disk, start_cluster

DOWNLOAD_SECONDS = 10.0
"""Longer than the peers keep a blob that their record has released, unless it is leased."""
COLLECTION_SECONDS = 10.0
"""Enough for a probe of the disk and two garbage collections."""


async def start_slow_recovery(download_seconds=DOWNLOAD_SECONDS, is_excluded=False, has_secret_blobs=False):
    """Return the cluster, the slow replica, the leader and the other follower, after one failed pass.

    That pass downloads a blob in DOWNLOAD_SECONDS, and fails because the peers delete its blobs meanwhile.
    """
    cluster, leader, (slow, follower) = await start_cluster(3)
    await asyncio.sleep(5.0)
    for machine in (leader, follower):
        machine.track_released_blobs()
        machine.participant.replica._has_secret_blobs = has_secret_blobs
    if is_excluded:
        slow.process.kill()
        await wait_for_stage([leader, follower], 2)
    replace_disk(slow, DiskImage())
    replica = slow.participant.replica
    download_blob, store_record, errors = replica.network.download_blob, replica.store_record, []

    async def download_slowly(peer_id, digest):
        await asyncio.sleep(download_seconds if errors else DOWNLOAD_SECONDS)
        await download_blob(peer_id, digest)

    async def record_errors(record, *arguments, **options):
        try:
            await store_record(record, *arguments, **options)
        except UnavailableError as error:
            errors.append((record, str(error)))
            raise

    replica.network.download_blob, replica.store_record = download_slowly, record_errors
    assert await wait_until(lambda: errors and replica.recovery_record != errors[0][0], 300.0, 0.01)
    assert "cannot obtain blob" in errors[0][1]
    return cluster, slow, leader, follower


def list_released_blobs(machine, digests):
    """Return those of `digests` that are on the disk although its record does not reference them."""
    return set(digests).intersection(machine.image.blobs) - set(list_live_blobs(machine.image.record.links))


@pytest.mark.parametrize("has_commits", [False, True])
def test_slow_replica_recovers(has_commits, monkeypatch):
    """The limit of 300 s includes every failed pass."""

    async def run_schedule():
        cluster, leader, (slow, follower) = await start_cluster(3)
        await asyncio.sleep(5.0)
        for machine in (leader, follower):
            machine.track_released_blobs()
        replace_disk(slow, DiskImage())
        replica = slow.participant.replica
        download_blob = replica.network.download_blob

        async def download_slowly(peer_id, digest):
            await asyncio.sleep(DOWNLOAD_SECONDS)
            await download_blob(peer_id, digest)

        replica.network.download_blob = download_slowly
        await asyncio.sleep(DOWNLOAD_SECONDS / 2)
        if not has_commits:
            monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)
        is_recovered = await wait_until(lambda: replica.is_recovered, 300.0, 0.1)
        cluster.stop_machines()
        return is_recovered, slow.image.has_intact_blobs(), cluster.violations

    assert run_in_virtual_time(run_schedule()) == (True, True, [])


@pytest.mark.parametrize("has_commits", [False, True])
def test_slow_replica_recovers_after_a_failed_pass(has_commits, monkeypatch):
    async def run_schedule():
        cluster, slow, _, _ = await start_slow_recovery()
        await asyncio.sleep(DOWNLOAD_SECONDS / 2)
        if not has_commits:
            monkeypatch.setattr(cluster.random, "expovariate", lambda rate: 3600.0)
        is_recovered = await wait_until(lambda: slow.participant.replica.is_recovered, 300.0, 0.1)
        cluster.stop_machines()
        return is_recovered, slow.image.has_intact_blobs(), cluster.violations

    assert run_in_virtual_time(run_schedule()) == (True, True, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a key holder grants no lease on mask seeds")
def test_slow_key_holder_recovers():
    async def run_schedule():
        cluster, slow, _, _ = await start_slow_recovery(has_secret_blobs=True)
        is_recovered = await wait_until(lambda: slow.participant.replica.is_recovered, 100.0, 0.1)
        cluster.stop_machines()
        return is_recovered

    assert run_in_virtual_time(run_schedule())


@pytest.mark.parametrize("is_excluded", [False, True])
@pytest.mark.parametrize("failed_role", ["leader", "follower"])
def test_cluster_tolerates_another_failure_once_the_slow_replica_follows(failed_role, is_excluded):
    async def run_schedule():
        cluster, slow, leader, follower = await start_slow_recovery(is_excluded=is_excluded)
        assert await wait_until(lambda: slow.participant.get_status().role == "follower", 300.0, 0.1)
        assert await wait_for_commits(cluster)
        await wait_for_stage([leader, follower], 0)
        (leader if failed_role == "leader" else follower).process.kill()
        has_commits = await wait_for_commits(cluster, 300.0)
        cluster.check_histories()
        cluster.stop_machines()
        return has_commits, cluster.violations

    assert run_in_virtual_time(run_schedule()) == (True, [])


async def lose_the_leases_during_a_recovery():
    """The peers delete the record's blobs while they cannot be reached."""
    cluster, slow, leader, follower = await start_slow_recovery(4 * LEASE_SECONDS)
    replica = slow.participant.replica
    record = replica.recovery_record
    cluster.blocked_links = list_links(slow, [leader, follower])
    await asyncio.sleep(2 * LEASE_SECONDS)
    cluster.blocked_links = set()
    assert await wait_until(lambda: replica.is_recovered or replica.recovery_record != record, 600.0, 0.1)
    if replica.is_recovered and not slow.image.has_intact_blobs():
        cluster.violations.append("recovered without the blobs of its record")
    cluster.stop_machines()
    return cluster.violations


async def promise_a_later_epoch_during_the_copy_of_a_readmission():
    cluster, slow, _, _ = await start_slow_recovery(is_excluded=True)
    replica = slow.participant.replica
    assert await wait_until(lambda: replica.catch_up_epoch is not None, 300.0, 0.1)
    epoch, record = replica.catch_up_epoch, replica.record
    # The leader does not learn of the promise, and keeps its lease.
    replica.handle_request = lambda request: asyncio.Event().wait()
    await slow.start_checked_task(replica.store_promise(epoch + 1))
    assert await wait_until(lambda: replica.catch_up_epoch is None, 300.0, 0.1)
    if replica.record is not record:
        cluster.violations.append(f"a record of epoch {epoch} was stored after a later promise")
    cluster.stop_machines()
    return cluster.violations


async def stop_a_replica_that_holds_a_lease():
    cluster, slow, leader, follower = await start_slow_recovery(3600.0)
    digests = list_live_blobs(slow.participant.replica.recovery_record.links)
    await asyncio.sleep(3 * LEASE_SECONDS)
    assert any(list_released_blobs(machine, digests) for machine in (leader, follower))
    slow.process.kill()
    await asyncio.sleep(LEASE_SECONDS + COLLECTION_SECONDS)
    if any(list_released_blobs(machine, digests) for machine in (leader, follower)):
        cluster.violations.append("a blob outlasted its lease")
    slow.start_process()
    return await finish_schedule(cluster)


async def commit_many_records_during_a_lease():
    cluster, _, leader, follower = await start_slow_recovery(3600.0)
    await asyncio.sleep(2 * LEASE_SECONDS)
    digests = set(list_live_blobs(leader.image.record.links))
    await asyncio.sleep(COLLECTION_SECONDS)
    digests -= set(list_live_blobs(leader.image.record.links))
    assert digests
    await asyncio.sleep(COLLECTION_SECONDS)
    if any(list_released_blobs(machine, digests) for machine in (leader, follower)):
        cluster.violations.append("a lease keeps a blob of a later record")
    cluster.stop_machines()
    return cluster.violations


async def fill_the_disks_during_a_lease():
    cluster, slow, leader, follower = await start_slow_recovery(3600.0)
    digests = list_live_blobs(slow.participant.replica.recovery_record.links)
    await asyncio.sleep(LEASE_SECONDS)
    assert any(list_released_blobs(machine, digests) for machine in (leader, follower))
    for machine in (leader, follower):
        machine.participant.replica._disk.write_probe = mock.AsyncMock(return_value=MIN_FREE_BYTES - 1)
    await asyncio.sleep(COLLECTION_SECONDS)
    if any(list_released_blobs(machine, digests) for machine in (leader, follower)):
        cluster.violations.append("a lease keeps a blob on a nearly full disk")
    cluster.stop_machines()
    return cluster.violations


async def fail_a_download_during_a_lease():
    """The probe reports more than MIN_FREE_BYTES, as for a commit that is larger than the free space."""
    cluster, slow, leader, follower = await start_slow_recovery(3600.0)
    digests = list_live_blobs(slow.participant.replica.recovery_record.links)
    await asyncio.sleep(2 * LEASE_SECONDS)
    machine = next(item for item in (follower, leader) if list_released_blobs(item, digests))
    disk = machine.participant.replica._disk
    disk.write_probe, write_blob = mock.AsyncMock(return_value=2 * MIN_FREE_BYTES), disk.write_blob

    async def write_if_space_is_free(digest):
        if list_released_blobs(machine, digests):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        await write_blob(digest)

    disk.write_blob = write_if_space_is_free
    await asyncio.sleep(COLLECTION_SECONDS)
    if not await wait_for_commits(cluster, 60.0):
        cluster.violations.append("a lease keeps the space that a commit needs")
    cluster.stop_machines()
    return cluster.violations


async def recover_from_peers_with_secret_blobs():
    cluster, slow, leader, follower = await start_slow_recovery(3600.0, has_secret_blobs=True)
    digests = list_live_blobs(slow.participant.replica.recovery_record.links)
    await asyncio.sleep(2 * COLLECTION_SECONDS)
    if any(list_released_blobs(machine, digests) for machine in (leader, follower)):
        cluster.violations.append("a lease keeps a secret blob")
    cluster.stop_machines()
    return cluster.violations


SCHEDULES_BY_MUTATION = {
    "slow_recovery_skips_deleted_blobs": lose_the_leases_during_a_recovery,
    "readmission_ignores_promises": promise_a_later_epoch_during_the_copy_of_a_readmission,
    "lease_never_expires": stop_a_replica_that_holds_a_lease,
    "lease_keeps_later_blobs": commit_many_records_during_a_lease,
    "lease_ignores_free_space": fill_the_disks_during_a_lease,
    "lease_ignores_write_errors": fail_a_download_during_a_lease,
    "lease_keeps_secret_blobs": recover_from_peers_with_secret_blobs,
}


@pytest.mark.parametrize("name", LEASE_MUTATIONS)
def test_directed_schedule_passes_and_catches_its_mutation(name):
    assert not run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    with apply_mutation(LEASE_MUTATIONS[name]):
        violations = run_in_virtual_time(SCHEDULES_BY_MUTATION[name]())
    assert violations and not violations[0].startswith("unexpected exception")
