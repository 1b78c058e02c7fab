"""ReplicationService in one process, on a real disk and real sockets."""

import asyncio
import contextlib
import errno
import json
import os
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedlap import failpoints
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import IntegrityError, NotFoundError, UnavailableError
from fedlap.replication import state_files
from fedlap.replication.messages import Record
from fedlap.replication.network import HttpNetwork
from fedlap.replication.service import LeadershipLostError, ReplicationService
from fedlap.replication.storage import garbage, scrub
from fedlap.replication.storage.blob_graph import Links
from fedlap.replication.storage.damaged_blobs import ReplicaBlobStore
from fedlap.replication.storage.disk import FileDisk
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from fedlap.storage import durable
from tests.support.cluster import provision_cluster, wait_until


@pytest.fixture(autouse=True)
def configure_environment(monkeypatch):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(scrub, "INTERVAL_SECONDS", 0.02)
    yield
    failpoints.install_handler(None)


@contextlib.asynccontextmanager
async def run_services(directory, replica_count):
    if not (directory / "nodes").exists():
        provision_cluster(directory, replica_count)
    async with contextlib.AsyncExitStack() as stack:
        services = []
        for index in range(replica_count):
            node_directory = get_node_directory(directory, f"coordinator-{index + 1}")
            node = await stack.enter_async_context(open_node(node_directory))
            services.append(ReplicationService(node))
            await stack.enter_async_context(serve_routes(node, services[-1].routes, lambda: True))
        tasks = [asyncio.create_task(service.run()) for service in services]
        try:
            yield services
        finally:
            for task in tasks:
                task.cancel()
            for result in await asyncio.gather(*tasks, return_exceptions=True):
                assert isinstance(result, asyncio.CancelledError), result


async def find_leader(services):
    """Wait until all voters name one leader. Before that, a delayed candidate can still depose it."""

    def get_accepted_leader():
        statuses = {service: service.get_status() for service in services}
        leader_ids = {statuses[service].leader_id for service in services if service._replica.is_recovered}
        leaders = (service for service, status in statuses.items() if leader_ids == {status.node_id})
        return next(leaders, None)

    leader = await wait_until(get_accepted_leader)
    return leader, await leader.acquire_leadership()


def end_grace(service, digest):
    service.blobs.write_times[digest] = time.monotonic() - 2 * garbage.GRACE_SECONDS


def read_stored_record(service):
    return state_files.read_record(service.blobs.directory.parent)


@pytest.mark.parametrize("replica_count", [1, 3, 5])
async def test_commit_is_local_first_then_on_a_majority_and_survives_a_restart(tmp_path, replica_count):
    holder_counts = {}
    async with run_services(tmp_path, replica_count) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(os.urandom(3_000_000))

        async def count_holders(step, round_number):
            assert read_stored_record(leader).payload == b"state"
            holder_counts[step] = sum(
                digest in read_stored_record(service).blobs and service.blobs.verify_blob(digest)
                for service in services
            )

        failpoints.install_handler(count_holders)
        assert leadership.payload is None
        await leadership.write(b"state", [digest])

    assert holder_counts["commit.locally_durable"] == 1
    assert holder_counts["commit.majority_durable"] > replica_count / 2
    async with run_services(tmp_path, replica_count) as services:
        leader, next_leadership = await find_leader(services)
        assert (next_leadership.payload, leader.blobs.verify_blob(digest)) == (b"state", True)
        assert next_leadership.epoch > leadership.epoch


@pytest.mark.parametrize("step", ["commit.locally_durable", "commit.majority_durable"])
async def test_interrupted_commit_ends_the_epoch_and_is_atomic(tmp_path, step):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(b"old", [])
        digest = leader.blobs.write_blob(b"blob")

        async def cancel_write(reached_step, round_number):
            if reached_step == step:
                raise asyncio.CancelledError

        failpoints.install_handler(cancel_write)
        with pytest.raises(asyncio.CancelledError):
            await leadership.write(b"new", [digest])
        await leadership.wait_until_lost()
        with pytest.raises(LeadershipLostError):
            await leadership.write(b"late", [])

        leader, leadership = await find_leader(services)
        assert leadership.payload in ([b"new"] if step == "commit.majority_durable" else [b"old", b"new"])
        assert leadership.payload == b"old" or leader.blobs.verify_blob(digest)


async def test_write_with_an_absent_blob_commits_nothing(tmp_path):
    async with run_services(tmp_path, 1) as services:
        _, leadership = await find_leader(services)
        with pytest.raises(LeadershipLostError, match="cannot obtain blob"):
            await leadership.write(b"state", ["0" * 64])
        assert (await find_leader(services))[1].payload is None


async def test_garbage_collection_spares_referenced_pinned_and_new_blobs(tmp_path):
    async with run_services(tmp_path, 1) as services:
        leader, leadership = await find_leader(services)
        live, released, pinned, new, orphaned = (
            leader.blobs.write_blob(bytes([index])) for index in range(5)
        )
        leader.pin_blob(released, 3600.0)
        await leadership.write(b"first", [live, released])
        leader.pin_blob(pinned, 3600.0)
        for digest in (live, pinned, orphaned):
            end_grace(leader, digest)

        await leadership.write(b"second", [live])

        await wait_until(lambda: not leader.blobs.list_digests() & {released, orphaned})
        assert leader.blobs.list_digests() == {live, pinned, new}


@pytest.mark.parametrize("step_seconds", [-3600.0, 3600.0])
async def test_clock_step_neither_delays_nor_advances_a_deletion(tmp_path, monkeypatch, step_seconds):
    async with run_services(tmp_path, 1) as services:
        leader, leadership = await find_leader(services)
        released, new = (leader.blobs.write_blob(data) for data in (b"mask seeds", b"new"))
        await leadership.write(b"first", [released])
        clock = SimpleNamespace(time=lambda: time.time() + step_seconds, monotonic=time.monotonic)
        monkeypatch.setattr(garbage, "time", clock)

        await leadership.write(b"second", [])

        await wait_until(lambda: not leader.blobs.has_blob(released))
        await leader._garbage.collect_garbage()
        assert leader.blobs.list_digests() == {new}


async def test_orphan_from_before_a_restart_and_a_backward_clock_step_is_deleted(tmp_path, monkeypatch):
    async with run_services(tmp_path, 1) as services:
        path = services[0].blobs.get_path(services[0].blobs.write_blob(b"mask seeds"))
    monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.5)
    clock = SimpleNamespace(time=lambda: time.time() - 3600, monotonic=time.monotonic)
    monkeypatch.setattr(garbage, "time", clock)
    async with run_services(tmp_path, 1):
        await wait_until(lambda: not path.exists())


async def test_prefetched_blobs_reach_a_majority_and_outlast_the_grace_period(tmp_path):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"staged")

        await leadership.prefetch_blobs([digest])

        holder, *_ = (
            service for service in services if service is not leader and service.blobs.has_blob(digest)
        )
        end_grace(holder, digest)
        orphaned = holder.blobs.write_blob(b"orphaned")
        end_grace(holder, orphaned)
        await wait_until(lambda: not holder.blobs.has_blob(orphaned))
        assert holder.blobs.has_blob(digest)


async def test_prefetched_blobs_that_no_record_references_are_deleted(tmp_path, monkeypatch):
    monkeypatch.setattr("fedlap.replication.replica.PREFETCH_RETENTION_SECONDS", 0.1, raising=False)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"refused")
        await leadership.prefetch_blobs([digest])
        holder = next(item for item in services if item is not leader and item.blobs.has_blob(digest))
        end_grace(holder, digest)
        await wait_until(lambda: not holder.blobs.has_blob(digest))


async def test_running_replicas_repair_damaged_files(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "REVERIFY_SECONDS", 0.1)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        corrupt, deleted = leader.blobs.write_blob(b"one"), leader.blobs.write_blob(b"two")
        await leadership.write(b"state", [corrupt, deleted])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
        record_path = leader.blobs.directory.parent / "record.json"

        leader.blobs.get_path(corrupt).write_bytes(b"eno")
        leader.blobs.delete_blob(deleted)
        record_path.write_bytes(b"{")

        await wait_until(lambda: leader.blobs.verify_blob(corrupt) and leader.blobs.verify_blob(deleted))
        await wait_until(lambda: record_path.read_bytes() != b"{")
        assert read_stored_record(leader).payload == b"state"


async def test_running_replica_refills_its_emptied_data_directory(tmp_path):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"blob")
        await leadership.write(b"state", [digest])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
        follower = next(service for service in services if service is not leader)

        follower.blobs.directory.rename(tmp_path / "removed")
        follower.blobs.directory.with_name("record.json").unlink()

        await wait_until(lambda: follower.blobs.verify_blob(digest), 20.0)


@pytest.mark.parametrize("content", [None, b"{"])
async def test_idle_replica_repairs_its_committed_record(tmp_path, content):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(b"state", [])
        directory, name = leader.blobs.directory.parent, state_files.COMMITTED_FILE_NAME
        await wait_until(lambda: state_files.read_record(directory, name).payload == b"state")
        path = directory / name
        intact_content = path.read_bytes()

        path.unlink() if content is None else path.write_bytes(content)

        await wait_until(lambda: path.exists() and path.read_bytes() == intact_content)


@pytest.mark.parametrize("name", ["record.json", "promise.json"])
async def test_unreadable_state_file_is_replaced_like_a_corrupt_one(tmp_path, monkeypatch, name):
    async with run_services(tmp_path, 3) as services:
        await (await find_leader(services))[1].write(b"state", [])
        path = (await find_leader(services))[0].blobs.directory.parent / name
    read_bytes = Path.read_bytes
    with path.open() as damaged_file:

        def fail_read(read_path):
            if read_path == path and os.path.samestat(path.stat(), os.fstat(damaged_file.fileno())):
                raise OSError(errno.EIO, "Input/output error")
            return read_bytes(read_path)

        monkeypatch.setattr(Path, "read_bytes", fail_read)
        async with run_services(tmp_path, 3) as services:
            await wait_until(lambda: not os.path.samestat(path.stat(), os.fstat(damaged_file.fileno())))
            await wait_until(lambda: all(service.get_payload() == b"state" for service in services))


async def test_blob_of_an_earlier_process_is_scrubbed_although_the_clock_is_behind_it(tmp_path):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"blob")
        await leadership.write(b"state", [digest])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
    path = leader.blobs.get_path(digest)
    path.write_bytes(b"bolb")
    os.utime(path, (time.time() + 3600,) * 2)

    async with run_services(tmp_path, 3):
        await wait_until(lambda: leader.blobs.verify_blob(digest))


async def test_repair_blob_skips_a_corrupt_peer_and_reports_a_lost_blob(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "INTERVAL_SECONDS", 3600.0)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"blob")
        await leadership.write(b"state", [digest])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))

        for service in services[:2]:
            service.blobs.get_path(digest).write_bytes(b"corrupt")
        await services[0].repair_blob(digest)
        assert services[0].blobs.verify_blob(digest)
        await wait_until(lambda: services[1].blobs.verify_blob(digest))
        # A download that has published its file can still be running, and a repair would join it.
        replicas = [service._replica for service in services]
        await wait_until(
            lambda: not any(each.missing_blobs or each.fetcher.is_downloading for each in replicas)
        )

        for service in services:
            service.blobs.delete_blob(digest)
        with pytest.raises(NotFoundError):
            await leader.repair_blob(digest)
        await leadership.write(b"next", [digest])
        assert leader.get_status().missing_blob_count == 1


@pytest.mark.parametrize(
    ("node_id", "fix"), [("coordinator-1", "restore a backup"), ("key-holder-1", "start it empty")]
)
async def test_single_replica_refuses_to_start_from_a_corrupt_record(tmp_path, node_id, fix):
    provision_cluster(tmp_path, 1)
    async with open_node(get_node_directory(tmp_path, node_id)) as node:
        (node.config.data_directory / "record.json").write_bytes(b"corrupt")
        with pytest.raises(IntegrityError, match=fix):
            await ReplicationService(node).run()


async def test_record_of_a_killed_process_is_made_durable_before_it_is_acknowledged(tmp_path, monkeypatch):
    record, blobs = Record(1, 2, (), b"state"), ReplicaBlobStore(tmp_path / "blobs")
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    with monkeypatch.context() as patch:
        patch.setattr(durable, "sync_directory", lambda path: None)
        state_files.write_record(tmp_path, record)
    assert tmp_path.stat().st_ino not in synced_inodes

    (tmp_path / "lock").touch()
    assert await FileDisk(tmp_path, blobs, has_peers=True).read_state() == (0, record)

    assert tmp_path.stat().st_ino in synced_inodes


@pytest.mark.parametrize(
    "change",
    [{"index": 3}, {"payload": "AAAA"}, {"blobs": []}, {"format_version": 2}, {"lineage": {"id": "other"}}],
)
def test_record_file_with_a_changed_field_is_refused(tmp_path, change):
    record = Record(1, 2, ("0" * 64,), b"state")
    state_files.write_record(tmp_path, record)
    assert state_files.read_record(tmp_path) == record
    path = tmp_path / "record.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | change))

    with pytest.raises(IntegrityError):
        state_files.read_record(tmp_path)


@pytest.mark.parametrize("is_index", [False, True])
async def test_lost_blob_and_an_unreachable_peer_do_not_stop_the_commits(tmp_path, monkeypatch, is_index):
    download_blob = HttpNetwork.download_blob
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(encode_message(Links((), ())))
        links = {"blobs": [], "indexes": [digest]} if is_index else {"blobs": [digest]}
        await leadership.write(b"state", **links)
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
        follower_id = next(item for item in services if item is not leader).get_status().node_id

        async def download_or_fail(network, peer_id, digest):
            if peer_id == follower_id:
                raise UnavailableError(f"{peer_id} is unreachable")
            await download_blob(network, peer_id, digest)

        monkeypatch.setattr(HttpNetwork, "download_blob", download_or_fail)
        for service in services:
            service.blobs.delete_blob(digest)
        await wait_until(lambda: all(service.get_status().missing_blob_count for service in services))

        await leadership.write(b"next", **links)

        assert leader.get_payload() == b"next"


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.ESTALE])
async def test_blob_that_cannot_be_opened_does_not_stop_the_repair_of_others(
    tmp_path, monkeypatch, error_number
):
    def open_file(path, *arguments, **options):
        if path.parent == blobs.directory and path.exists() and path.stat().st_mode & 0o777 == 0o400:
            raise OSError(error_number, os.strerror(error_number))
        return open_path(path, *arguments, **options)

    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        blobs, open_path = leader.blobs, Path.open
        corrupt_digest, unreadable_digest = map(blobs.write_blob, (b"older", b"newer"))
        await leadership.write(b"state", [corrupt_digest, unreadable_digest])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
    blobs.get_path(corrupt_digest).write_bytes(b"other")
    os.utime(blobs.get_path(corrupt_digest), (0, 0))
    blobs.get_path(unreadable_digest).chmod(0o400)
    monkeypatch.setattr(Path, "open", open_file)
    monkeypatch.setattr(scrub, "INTERVAL_SECONDS", 3600.0)

    async with run_services(tmp_path, 3) as services:
        await find_leader(services)
        (service,) = (item for item in services if item.blobs.directory == blobs.directory)
        await wait_until(lambda: service._replica.is_recovered)
        await service._scrubber.scrub_files()
        await wait_until(lambda: not service.get_status().missing_blob_count)
        assert blobs.verify_blob(corrupt_digest)
        assert error_number != errno.EACCES or blobs.verify_blob(unreadable_digest)


async def test_first_scrub_hashes_only_the_blobs_that_changed_since_their_write(tmp_path, monkeypatch):
    async def record_and_verify_blob(digest):
        hashed_digests.append(digest)
        await verify_blob(digest)

    monkeypatch.setattr(scrub, "INTERVAL_SECONDS", 3600.0)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        corrupt_digest, intact_digest = map(leader.blobs.write_blob, (b"first", b"second"))
        await leadership.write(b"state", [corrupt_digest, intact_digest])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
        leader.blobs.get_path(corrupt_digest).write_bytes(b"corrupt")
        hashed_digests, verify_blob = [], leader._replica.verify_blob
        monkeypatch.setattr(leader._replica, "verify_blob", record_and_verify_blob)

        await leader._scrubber.scrub_files()
        assert hashed_digests == [corrupt_digest]
        await wait_until(lambda: leader.blobs.verify_blob(corrupt_digest))


async def test_follower_with_a_full_disk_deletes_expired_blobs_before_it_downloads(tmp_path, monkeypatch):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        full = next(service for service in services if service is not leader)
        kept, expired, new = (leader.blobs.write_blob(bytes([index])) for index in range(3))
        await leadership.write(b"first", [kept, expired])
        await wait_until(lambda: full.get_payload() == b"first")
        foreign_path = full.blobs.get_path(compute_digest(b"foreign"))
        foreign_path.write_bytes(b"foreign")
        for service in services:
            service.pin_blob(new, 3600.0)
        # The foreign file suspends deletions for this long, like a copy into the directory.
        monkeypatch.setattr(garbage, "GRACE_SECONDS", 3.0)
        download_blob = full._network.download_blob

        async def download_if_space_is_free(peer_id, digest):
            if full.blobs.has_blob(expired):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            await download_blob(peer_id, digest)

        monkeypatch.setattr(full._network, "download_blob", download_if_space_is_free)
        await leadership.write(b"second", [kept, new])

        await wait_until(lambda: full.get_payload() == b"second")
        assert full.blobs.list_digests() == {kept, new, foreign_path.name}
        assert not full.get_status().missing_blob_count


async def test_disk_probe_fails_without_a_free_inode(tmp_path, monkeypatch):
    def set_inode_counts(total_count, free_count):
        status = os.statvfs_result((4096, 4096, *[2**20] * 3, total_count, free_count, free_count, 0, 255))
        monkeypatch.setattr(os, "statvfs", lambda path: status)

    (tmp_path / "lock").touch()
    disk = FileDisk(tmp_path, ReplicaBlobStore(tmp_path / "blobs"), has_peers=True)
    await disk.read_state()
    for counts in ((1000, 1), (0, 0)):  # A file system without a limit reports 0 of 0.
        set_inode_counts(*counts)
        assert await disk.write_probe() == 2**32
    set_inode_counts(1000, 0)
    with pytest.raises(OSError, match="No space left"):
        await disk.write_probe()
