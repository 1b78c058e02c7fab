"""Data that is mounted, moved or copied into place under a running replica is not that replica's."""

import asyncio
import contextlib
import errno
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError
from fedlap.replication.lineage import create_restored_lineage
from fedlap.replication.messages import Fork, Lineage, Record, Term
from fedlap.replication.service import LeadershipLostError, ReplicationService
from fedlap.replication.state_files import COMMITTED_FILE_NAME, RECORD_FILE_NAME, read_record, write_record
from fedlap.replication.storage import commit_file, damaged_blobs, garbage, own_directory, scrub
from fedlap.replication.storage.blob_graph import Links
from fedlap.replication.storage.disk import FileDisk
from fedlap.runtime.node import open_node
from fedlap.runtime.revocations.store import RevocationStore
from fedlap.runtime.server import serve_routes
from fedlap.security.machines import MachineList
from fedlap.storage import durable
from fedlap.storage.blobs import BlobStore, compute_file_digest
from tests.replication.test_service import end_grace, find_leader, run_services
from tests.support.cluster import provision_cluster, wait_until


@pytest.fixture(autouse=True)
def configure_environment(monkeypatch):
    for module in (garbage, scrub):
        monkeypatch.setattr(module, "INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(commit_file, "CHECK_INTERVAL_SECONDS", 0.02)


@contextlib.asynccontextmanager
async def start_services(directory, replica_count, name="coordinator"):
    async with contextlib.AsyncExitStack() as stack:
        services = []
        for index in range(replica_count):
            node = await stack.enter_async_context(
                open_node(get_node_directory(directory, f"{name}-{index + 1}"))
            )
            services.append(ReplicationService(node))
            await stack.enter_async_context(serve_routes(node, services[-1].routes, lambda: True))
        tasks = [asyncio.create_task(service.run()) for service in services]
        stack.push_async_callback(asyncio.gather, *tasks, return_exceptions=True)
        for task in tasks:
            stack.callback(task.cancel)
        yield services, tasks


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def move_content(source, destination):
    destination.mkdir(exist_ok=True)
    for path in sorted(source.iterdir()):
        path.rename(destination / path.name)


@pytest.mark.parametrize("move_data", [Path.rename, move_content])
@pytest.mark.parametrize("is_writing", [False, True])
@pytest.mark.parametrize("replica_count", [1, 3])
async def test_replicas_exit_and_leave_the_new_directories_unchanged(
    tmp_path, replica_count, is_writing, move_data
):
    async with run_services(tmp_path, replica_count) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"version")
        await leadership.write(b"real", [digest])
        await wait_until(lambda: all(service.get_payload() == b"real" for service in services))
    directories = [service.blobs.directory.parent for service in services]
    for service in services:
        os.utime(service.blobs.get_path(digest), (0, 0))
    expected_files = list(map(read_files, directories))
    for directory in directories:
        directory.rename(directory.with_name("real"))

    async with start_services(tmp_path, replica_count) as (services, tasks):
        _, leadership = await find_leader(services)
        await leadership.write(b"empty", [])
        await wait_until(lambda: all(service.get_payload() == b"empty" for service in services))
        for service in services:
            await service._replica.save_commit()
        async with contextlib.AsyncExitStack() as locks:
            # A write in progress would race with the moves of single files.
            for service in services if move_data is move_content else ():
                await locks.enter_async_context(service._replica._lock)
                await locks.enter_async_context(service._replica.commit_lock)
            for directory in directories:
                move_data(directory, directory.with_name("empty"))
                move_data(directory.with_name("real"), directory)
        if is_writing:
            with contextlib.suppress(LeadershipLostError):
                await leadership.write(b"later", [])
        await asyncio.wait(tasks, timeout=10.0)

        assert list(map(read_files, directories)) == expected_files
        for task in tasks:
            with pytest.raises(FedlapError, match="was replaced"):
                task.result()

    async with run_services(tmp_path, replica_count) as services:
        leader, _ = await find_leader(services)
        assert (leader.get_payload(), leader.blobs.read_blob(digest)) == (b"real", b"version")


@contextlib.asynccontextmanager
async def run_leader(directory, replica_count):
    """Yield a leader that has committed a record, its leadership, and its task, which may fail."""
    provision_cluster(directory, replica_count)
    async with start_services(directory, replica_count) as (services, tasks):
        leader, leadership = await find_leader(services)
        await leadership.write(b"own", [])
        yield leader, leadership, tasks[services.index(leader)]


@pytest.mark.parametrize("is_writing", [False, True])
@pytest.mark.parametrize("history", ["other_lineage", "later", "other_branch"])
@pytest.mark.parametrize(
    ("replica_count", "name"), [(1, RECORD_FILE_NAME), (3, RECORD_FILE_NAME), (3, COMMITTED_FILE_NAME)]
)
async def test_record_that_is_copied_into_a_running_replica_is_not_overwritten(
    tmp_path, replica_count, name, history, is_writing
):
    async with run_leader(tmp_path, replica_count) as (leader, leadership, task):
        directory, replica = leader.blobs.directory.parent, leader._replica
        changes = {
            "other_lineage": {"lineage": Lineage("former"), "epoch": 1, "index": 1, "terms": ()},
            "later": {"index": replica.record.index + 100},
            "other_branch": {"terms": (Term(replica.record.index, "other", True),)},
        }
        copied_record = replace(replica.record, payload=b"copied", **changes[history])
        async with replica._lock, replica.commit_lock:
            write_record(directory, copied_record, name)

        if is_writing:
            with contextlib.suppress(LeadershipLostError):
                await leadership.write(b"later", [])
        await wait_until(lambda: task.done() or read_record(directory, name) != copied_record)

        assert read_record(directory, name) == copied_record
        with pytest.raises(FedlapError, match=f"{name} was replaced"):
            task.result()


async def test_record_that_is_copied_during_a_write_is_not_overwritten(tmp_path, monkeypatch):
    write_record(tmp_path, copied_record := Record(1, 1, (), b"copied", lineage=Lineage("former")))
    async with run_leader(tmp_path / "cluster", 1) as (leader, leadership, _):
        directory, fsync = leader.blobs.directory.parent, os.fsync

        def copy_and_sync(descriptor):
            if (directory / f".{RECORD_FILE_NAME}.tmp").exists():
                shutil.copy(tmp_path / RECORD_FILE_NAME, directory)
            fsync(descriptor)

        monkeypatch.setattr(os, "fsync", copy_and_sync)
        with contextlib.suppress(LeadershipLostError):
            await leadership.write(b"later", [])
    assert read_record(directory) == copied_record


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_earlier_record_of_the_own_history_is_repaired(tmp_path, replica_count):
    async with run_leader(tmp_path, replica_count) as (leader, leadership, task):
        directory, earlier_record = leader.blobs.directory.parent, leader._replica.record
        await leadership.write(b"later", [])
        async with leader._replica._lock:
            write_record(directory, earlier_record)

        await wait_until(lambda: read_record(directory).payload == b"later")
        assert not task.done()


@pytest.mark.parametrize(
    ("source", "is_overwritten"),
    [("earlier", True), ("backup", True), ("restored", True), ("later", False), ("other_branch", False)],
)
async def test_record_from_before_a_restore_is_overwritten_only_if_the_backup_includes_it(
    tmp_path, source, is_overwritten
):
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        directory, earlier_record = leader.blobs.directory.parent, leader._replica.record
        await leadership.write(b"backup", [])
        backup = leader._replica.record
    copied_records = {
        "earlier": earlier_record,
        "backup": backup,
        "restored": replace(backup, lineage=create_restored_lineage(backup)),
        "later": replace(backup, index=backup.index + 1),
        "other_branch": replace(backup, terms=(Term(backup.index, "other", True),)),
    }
    write_record(directory, copied_records["restored"])

    async with start_services(tmp_path, 1) as ((service,), (task,)):
        await (await find_leader([service]))[1].write(b"after the restore", [])
        async with service._replica._lock:
            write_record(directory, copied_records[source])
        await wait_until(lambda: task.done() or read_record(directory) != copied_records[source])

        expected_record = service._replica.record if is_overwritten else copied_records[source]
        assert (read_record(directory), task.done()) == (expected_record, not is_overwritten)


def test_record_without_a_lineage_id_is_not_overwritten_after_an_upgrade(tmp_path):
    """The record of any cluster of 0.3.0 has the same empty id."""
    (tmp_path / "lock").touch()
    directory = own_directory.OwnDirectory(tmp_path)
    write_record(tmp_path, copied_record := Record(1, 2, (), b"copied"))
    own_record = Record(2, 9, (), b"own", lineage=Lineage("own", "upgrade", (Fork("", (1, 5)),)))

    with pytest.raises(OSError, match="was replaced"):
        directory.write_record(own_record, RECORD_FILE_NAME)
    assert read_record(tmp_path) == copied_record


@pytest.mark.parametrize("operation", ["repair", "promise", "record", "revocations"])
async def test_write_does_not_recreate_a_moved_directory(tmp_path, monkeypatch, operation):
    """The second `mv` of a swap would move the other data directory into the recreated one."""
    (directory := tmp_path / "data").mkdir()
    (directory / "lock").touch()
    disk = FileDisk(directory, damaged_blobs.ReplicaBlobStore(directory / "blobs"), has_peers=False)
    store = RevocationStore(directory / "revocations", None, MachineList())
    record = Record(1, 1, (), b"state")
    operations = {
        "repair": lambda: disk.repair_state(1, record),
        "promise": lambda: disk.write_promise(1),
        "record": lambda: disk.write_record(record),
        "revocations": lambda: asyncio.to_thread(store._write_files, []),
    }
    # The move follows a successful check of the ownership.
    monkeypatch.setattr(disk.own_directory, "require_ownership", Mock())
    directory.rename(tmp_path / "former")

    with pytest.raises(FileNotFoundError):
        await operations[operation]()
    assert not directory.exists()


async def test_record_of_a_write_that_failed_after_its_rename_is_overwritten(tmp_path, monkeypatch):
    async with run_leader(tmp_path, 1) as (leader, leadership, task):
        with monkeypatch.context() as patch:
            patch.setattr(durable, "sync_directory", Mock(side_effect=OSError(errno.EIO, "I/O error")))
            with pytest.raises(LeadershipLostError):
                await leadership.write(b"failed", [])

        await (await find_leader([leader]))[1].write(b"later", [])
        assert not task.done()


async def test_blob_that_is_copied_into_a_running_replica_is_not_collected(tmp_path):
    async with run_leader(tmp_path, 1) as (leader, _, _):
        copied_digest = BlobStore(leader.blobs.directory).write_blob(b"copied")
        os.utime(leader.blobs.get_path(copied_digest), (0, 0))
        end_grace(leader, leader.blobs.write_blob(b"orphaned"))

        for _ in range(2):
            await leader._garbage.collect_garbage()

        assert leader.blobs.list_digests() == {copied_digest}


async def test_blob_that_a_copy_is_overwriting_is_not_deleted_as_corrupt(tmp_path, monkeypatch):
    async with run_services(tmp_path, 1) as (service,):
        path = service.blobs.get_path(digest := service.blobs.write_blob(b"version"))
        with path.open("wb", buffering=0) as file:

            def hash_and_append(path):
                file_digest = compute_file_digest(path)
                file.write(b"version"[file.tell() :][:3])
                return file_digest

            monkeypatch.setattr(damaged_blobs, "compute_file_digest", hash_and_append)
            await service._replica.verify_blob(digest)
        assert service.blobs.has_blob(digest) and path.read_bytes() == b"version"


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2])
async def test_copy_is_complete_although_the_replica_restarts_after_each_file(
    tmp_path, monkeypatch, copy_file, is_reversed
):
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        digests = [leader.blobs.write_blob(bytes([index])) for index in range(3)]
        await leadership.write(b"real", [], [leader.blobs.write_blob(encode_message(Links((), digests)))])
    directory = leader.blobs.directory.parent
    source_directory = directory.rename(directory.with_name("real"))
    monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)

    for path in sorted(read_files(source_directory), reverse=is_reversed):
        target_path = directory / path.relative_to(source_directory)
        async with start_services(tmp_path, 1) as ((service,), _):
            await find_leader([service])
            await service._garbage.collect_garbage()
            target_path.parent.mkdir(exist_ok=True)
            async with service._replica._lock:
                copy_file(path, target_path)

    async with run_services(tmp_path, 1) as (service,):
        await find_leader([service])
        assert service.get_payload() == b"real" and all(map(service.blobs.verify_blob, digests))
        assert not service.get_status().missing_blob_count


async def test_blobs_of_a_copy_survive_a_restart_before_their_record_arrives(tmp_path, monkeypatch):
    def copy_blob(content):
        store = BlobStore(service.blobs.directory)
        os.utime(store.get_path(digest := store.write_blob(content)), (0, 0))
        return digest

    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    async with run_services(tmp_path, 1) as (service,):
        copied_digests = {copy_blob(b"before the restart")}
    async with run_services(tmp_path, 1) as (service,):
        await find_leader([service])
        await service._garbage.collect_garbage()
        assert service.blobs.list_digests() == copied_digests

        copied_digests.add(copy_blob(b"after the restart"))
        await service._garbage.collect_garbage()
        monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
        await service._garbage.collect_garbage()
        assert service.blobs.list_digests() == copied_digests


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_blob_survives_a_copy_that_pauses_while_it_overwrites_the_file(tmp_path, is_restarted):
    async with contextlib.AsyncExitStack() as stack:
        service, leadership = await find_leader(await stack.enter_async_context(run_services(tmp_path, 1)))
        await leadership.write(b"state", [digest := service.blobs.write_blob(b"version")])
        with service.blobs.get_path(digest).open("wb", buffering=0) as file:
            file.write(b"ver")
            await service._replica.verify_blob(digest)
            assert not service.blobs.has_blob(digest)
            if is_restarted:
                await stack.aclose()
                (service,) = await stack.enter_async_context(run_services(tmp_path, 1))
                await find_leader([service])
            file.write(b"sion")

        await wait_until(lambda: not service.get_status().missing_blob_count)
        assert service.blobs.read_blob(digest) == b"version"


@pytest.mark.parametrize(("replica_count", "is_released"), [(1, True), (3, False)])
async def test_corrupt_file_is_deleted_once_its_blob_is_released_or_repaired(
    tmp_path, replica_count, is_released
):
    async with run_services(tmp_path, replica_count) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(b"state", [digest := leader.blobs.write_blob(b"mask seeds")])
        status = (path := leader.blobs.get_path(digest)).stat()
        path.write_bytes(b"mask seedz")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        await leader._replica.verify_blob(digest)
        if is_released:
            await leadership.write(b"later", [])

        await wait_until(lambda: os.listdir(leader.blobs.directory) == ([] if is_released else [digest]))
        await wait_until(lambda: is_released or leader.blobs.verify_blob(digest))


@pytest.mark.parametrize(
    ("node_id", "is_copied_before_start"),
    [("key-holder-1", False), ("key-holder-1", True), ("coordinator-1", True)],
)
async def test_copied_blob_delays_no_deletion_of_an_own_blob(
    tmp_path, monkeypatch, node_id, is_copied_before_start
):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    provision_cluster(tmp_path, 1)
    async with start_services(tmp_path, 1, node_id.removesuffix("-1")) as (services, _):
        leader, leadership = await find_leader(services)
        leader.blobs.write_blob(b"orphaned before the restart")
        await leadership.write(b"state", [leader.blobs.write_blob(b"released before the restart")])
        await leadership.write(b"later", [leader.blobs.write_blob(b"released after the restart")])
    if is_copied_before_start:
        copied_digest = BlobStore(leader.blobs.directory).write_blob(b"copied")
    async with start_services(tmp_path, 1, node_id.removesuffix("-1")) as ((service,), _):
        if not is_copied_before_start:
            copied_digest = BlobStore(service.blobs.directory).write_blob(b"copied")
        await (await find_leader([service]))[1].write(b"last", [])
        monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
        await service._garbage.collect_garbage()
        assert service.blobs.list_digests() == {copied_digest}
        assert os.listdir(service.blobs.directory.with_name(".owned")) == []


async def test_replica_owns_the_blobs_of_a_completed_copy(tmp_path):
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        await leadership.write(b"state", [leader.blobs.write_blob(b"mask seeds")])
    directory = leader.blobs.directory.parent
    shutil.copytree(directory.rename(directory.with_name("former")), directory)

    async with run_services(tmp_path, 1) as (service,):
        await (await find_leader([service]))[1].write(b"later", [])
        await wait_until(lambda: not (service.blobs.list_digests() or os.listdir(directory / ".owned")))


async def test_released_blob_is_kept_although_its_copy_has_added_no_blob_yet(tmp_path, monkeypatch):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        await leadership.write(b"state", [leader.blobs.write_blob(b"shared")])
        shared_digest = BlobStore(leader.blobs.directory).write_blob(b"shared")
        await leadership.write(b"later", [])
        await leader._garbage.collect_garbage()
        assert leader.blobs.has_blob(shared_digest)


async def test_released_blob_is_kept_although_a_running_copy_has_skipped_it(tmp_path, monkeypatch):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        await leadership.write(b"state", [shared_digest := leader.blobs.write_blob(b"shared")])
        BlobStore(leader.blobs.directory).write_blob(b"copied")
        await leadership.write(b"later", [])
        await leader._garbage.collect_garbage()
        assert leader.blobs.has_blob(shared_digest)


@pytest.mark.parametrize("trigger", ["own_record_releases_blob", "grace_ends_after_restart"])
async def test_copied_blob_is_kept_until_the_record_of_its_copy_arrives(tmp_path, monkeypatch, trigger):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    async with contextlib.AsyncExitStack() as stack:
        service, leadership = await find_leader(await stack.enter_async_context(run_services(tmp_path, 1)))
        await leadership.write(b"state", [service.blobs.write_blob(b"shared")])
        copied_digests = set(map(BlobStore(service.blobs.directory).write_blob, (b"shared", b"copied")))
        if trigger == "own_record_releases_blob":
            await leadership.write(b"later", [])
        else:
            await stack.aclose()
            service, _ = await find_leader(await stack.enter_async_context(run_services(tmp_path, 1)))
            monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
        await service._garbage.collect_garbage()
        assert service.blobs.list_digests() == copied_digests


async def test_released_blob_is_kept_although_a_paused_copy_has_skipped_it(tmp_path, monkeypatch):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        await leadership.write(b"state", [shared_digest := leader.blobs.write_blob(b"shared")])
        BlobStore(leader.blobs.directory).write_blob(b"copied")
        await leadership.write(b"later", [])
        await leader._garbage.collect_garbage()
        monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
        await leader._garbage.collect_garbage()
        assert leader.blobs.has_blob(shared_digest)


@pytest.mark.parametrize("remedy", ["delete_copied_file", "restart"])
async def test_abandoned_copy_retains_only_the_blobs_that_it_may_have_skipped(tmp_path, monkeypatch, remedy):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
    async with contextlib.AsyncExitStack() as stack:
        service, leadership = await find_leader(await stack.enter_async_context(run_services(tmp_path, 1)))
        await leadership.write(b"state", [earlier_digest := service.blobs.write_blob(b"before the copy")])
        copied_digest = BlobStore(service.blobs.directory).write_blob(b"copied")
        for blobs in ([], [b"after the copy"], []):
            await leadership.write(b"later", list(map(service.blobs.write_blob, blobs)))
            await service._garbage.collect_garbage()
        assert service.blobs.list_digests() == {earlier_digest, copied_digest}

        if remedy == "restart":
            await stack.aclose()
            service, _ = await find_leader(await stack.enter_async_context(run_services(tmp_path, 1)))
        else:
            service.blobs.get_path(copied_digest).unlink()
        await service._garbage.collect_garbage()
        assert service.blobs.list_digests() - {copied_digest} == set()


async def test_manual_repair_of_a_blob_delays_no_later_deletion(tmp_path, monkeypatch):
    """The runbook copies a missing blob into a running replica."""
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        digests = [leader.blobs.write_blob(content) for content in (b"repaired", b"first", b"second")]
        await leadership.write(b"state", digests)
        os.utime(leader.blobs.get_path(digests[0]), (0, 0))
        for index in range(len(digests)):
            await leadership.write(b"later", digests[index + 1 :])
            await leader._garbage.collect_garbage()
        assert leader.blobs.list_digests() == {digests[0]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a skip changes nothing in the directory")
async def test_released_blob_is_kept_although_a_copy_has_only_skipped_files(tmp_path, monkeypatch):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 3600.0)
    async with run_leader(tmp_path, 1) as (leader, leadership, _):
        await leadership.write(b"state", [shared_digest := leader.blobs.write_blob(b"shared")])
        leader.blobs.get_path(shared_digest).stat()  # All that a copy does with a file that it skips.
        await leadership.write(b"later", [])
        await leader._garbage.collect_garbage()
        assert leader.blobs.has_blob(shared_digest)
