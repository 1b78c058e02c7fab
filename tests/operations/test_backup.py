import asyncio
import errno
import functools
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.migration import create_record, read_state
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.operations.backups import backup
from fedlap.operations.backups.backup import restore_backup
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError, IntegrityError, NotFoundError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.log import BlobLog, Log
from fedlap.replication.messages import EMPTY_RECORD, Fork, Lineage
from fedlap.replication.state_files import COMMITTED_FILE_NAME, read_record, write_record
from fedlap.replication.storage.blob_graph import Links
from fedlap.storage.blobs import BlobStore
from tests.support.cluster import provision_cluster, run_cluster

LINEAGE = Lineage("first")
# No coordinator runs in most of these tests.
create_backup = functools.partial(backup.create_backup, is_offline=True)


@pytest.fixture
def nodes(tmp_path):
    provision_cluster(tmp_path, coordinator_count=3)
    return [get_node_directory(tmp_path, f"coordinator-{number}") for number in (1, 2, 3)]


def commit_job(node_directory, index, lineage=LINEAGE, has_expired_jobs=True):
    """Make a running job with two blobs the node's only content, and return the permanent blob's digest."""
    store = BlobStore(node_directory / "data" / "blobs")
    for old_digest in store.list_digests():
        store.delete_blob(old_digest)
    digest = store.write_blob(f"job {index}".encode())
    job = JobRecord(
        job_id=f"job-{index}",
        spec=JobSpec(rounds=2, clients_per_round=2),
        submitted_unix_seconds=0,
        descriptor_digest=digest,
        manifest_digests=BlobLog([digest]),
        permanent_blobs=BlobLog([digest]),
    )
    job = replace(job, phase="running", masters={0: store.write_blob(b"master")})
    state = ServiceState(jobs=(job,), revocations=Log(["subject:stolen"]))
    if has_expired_jobs:
        state = replace(state, ended_job_ids=Log([f"job-{number}" for number in range(1, index)]))
    record = replace(create_record((7, index), state, store, lambda digest: False), lineage=lineage)
    write_record(node_directory / "data", record)
    write_record(node_directory / "data", record, COMMITTED_FILE_NAME)
    return digest


def list_referenced_blobs(directory):
    """Return the blobs that the record protects from garbage collection. An ended job's are in an index."""
    record, store = read_record(directory), BlobStore(directory / "blobs")
    indexes = [decode_message(store.read_blob(digest), Links) for digest in record.indexes]
    digests = {digest for links in (record, *indexes) for digest in links.blobs}
    assert all(map(store.verify_blob, digests))
    return digests


def test_restore_keeps_revocations_and_the_position_of_the_backup(tmp_path, nodes):
    digest = commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    state = restore_backup(tmp_path / "backup", nodes[1])
    assert (state.revocations, state.jobs[0].phase) == (Log(["subject:stolen"]), "cancelled")
    record = read_record(nodes[1] / "data")
    assert record.position == (7, 1) and record.lineage.forks == (Fork(LINEAGE.id, (7, 1)),)
    assert list_referenced_blobs(nodes[1] / "data") == {digest}
    with pytest.raises(ConflictError, match="holds a record"):
        restore_backup(tmp_path / "backup", nodes[0])


def test_backup_follows_a_record_that_changes_and_deletes_expired_blobs(tmp_path, nodes, monkeypatch):
    commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    commit_job(nodes[0], 2)
    copy_blobs, digests = backup._copy_ended_state, []

    def expire_job_once(*arguments):
        if not digests:
            digests.append(commit_job(nodes[0], 3))
        return copy_blobs(*arguments)

    monkeypatch.setattr(backup, "_copy_ended_state", expire_job_once)
    assert create_backup(nodes[0], tmp_path / "backup").jobs[0].job_id == "job-3"
    indexes = read_record(tmp_path / "backup").indexes
    assert BlobStore(tmp_path / "backup" / "blobs").list_digests() == {*digests, *indexes}


def test_backup_without_its_record_keeps_its_blobs(tmp_path, nodes, caplog):
    commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    record_path = (tmp_path / "backup" / "record.json").rename(tmp_path / "record.json")
    (tmp_path / "backup" / ".spare").rename(tmp_path / "spare")

    for index in (2, 3):
        commit_job(nodes[0], index, Lineage("other"))
        create_backup(nodes[0], tmp_path / "backup")

    assert "never referenced" in caplog.text
    record_path.rename(tmp_path / "backup" / "record.json")
    assert restore_backup(tmp_path / "backup", nodes[1]).jobs[0].job_id == "job-1"


def test_backup_with_only_its_spare_record_is_not_replaced_by_another_history(tmp_path, nodes):
    digest = commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    (tmp_path / "backup" / "record.json").unlink()

    for index in (2, 3):
        commit_job(nodes[0], index, Lineage("other"))
        with pytest.raises(ConflictError, match="left unchanged"):
            create_backup(nodes[0], tmp_path / "backup")

    assert restore_backup(tmp_path / "backup", nodes[1]).jobs[0].descriptor_digest == digest


@pytest.mark.parametrize("is_record_written", [False, True])
def test_update_deletes_the_blobs_that_an_interrupted_one_left(
    tmp_path, nodes, monkeypatch, is_record_written
):
    def interrupt_write(*arguments):
        if is_record_written:
            write_record(*arguments)
        raise KeyboardInterrupt

    commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    commit_job(nodes[0], 2)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(backup.state_files, "write_record", interrupt_write)
        create_backup(nodes[0], tmp_path / "backup")

    digest = commit_job(nodes[0], 3)
    create_backup(nodes[0], tmp_path / "backup")
    indexes = read_record(tmp_path / "backup").indexes
    assert BlobStore(tmp_path / "backup" / "blobs").list_digests() == {digest, *indexes}


def test_empty_old_or_corrupt_source_never_replaces_a_backup(tmp_path, nodes):
    digest = commit_job(nodes[0], 2)
    create_backup(nodes[0], tmp_path / "backup")
    with pytest.raises(NotFoundError, match="no service state"):
        create_backup(nodes[1], tmp_path / "backup")
    commit_job(nodes[1], 1)
    with pytest.raises(ConflictError, match="later record"):
        create_backup(nodes[1], tmp_path / "backup")
    (nodes[2] / "data" / "blobs" / commit_job(nodes[2], 3)).write_bytes(b"corrupt")
    with pytest.raises(IntegrityError, match="is corrupt"):
        create_backup(nodes[2], tmp_path / "backup")
    with pytest.raises(ConflictError, match="neither empty nor a backup"):
        create_backup(nodes[0], tmp_path)
    assert list_referenced_blobs(tmp_path / "backup") == {digest}


def test_corrupt_backup_restores_no_record(tmp_path, nodes):
    commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    for path in (tmp_path / "backup").rglob(read_record(tmp_path / "backup").indexes[0]):
        path.write_bytes(b"corrupt")
    with pytest.raises(IntegrityError):
        restore_backup(tmp_path / "backup", nodes[1])
    assert read_record(nodes[1] / "data") == EMPTY_RECORD


@pytest.mark.parametrize("fork_index", [None, 1])
def test_history_that_lacks_the_backup_never_replaces_it(tmp_path, nodes, fork_index):
    """The source has started empty, or from an older backup."""
    digest = commit_job(nodes[0], 2)
    create_backup(nodes[0], tmp_path / "backup")
    forks = () if fork_index is None else (Fork(LINEAGE.id, (7, fork_index)),)
    commit_job(nodes[1], 9, Lineage("second", forks=forks))
    with pytest.raises(ConflictError, match="left unchanged"):
        create_backup(nodes[1], tmp_path / "backup")
    assert restore_backup(tmp_path / "backup", nodes[2]).jobs[0].descriptor_digest == digest


@pytest.mark.parametrize("lineage", [Lineage(), LINEAGE], ids=["earlier_release", "rolled_back"])
def test_later_record_that_never_had_the_saved_job_does_not_replace_the_backup(tmp_path, nodes, lineage):
    commit_job(nodes[0], 1, lineage)
    create_backup(nodes[0], tmp_path / "backup")
    commit_job(nodes[1], 2, lineage, has_expired_jobs=False)
    with pytest.raises(ConflictError, match="left unchanged"):
        create_backup(nodes[1], tmp_path / "backup")


def test_read_error_does_not_let_another_history_replace_the_backup(tmp_path, nodes, monkeypatch):
    def read_bytes(path):
        if path.parent.name == "blobs" and path.is_relative_to(tmp_path / "backup"):
            raise OSError(errno.EIO, "Input/output error")
        return original_read_bytes(path)

    original_read_bytes = Path.read_bytes
    commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    commit_job(nodes[1], 2, has_expired_jobs=False)
    with monkeypatch.context() as patch, pytest.raises(IntegrityError, match="left unchanged"):
        patch.setattr(Path, "read_bytes", read_bytes)
        create_backup(nodes[1], tmp_path / "backup")
    assert restore_backup(tmp_path / "backup", nodes[2]).jobs[0].job_id == "job-1"


def test_read_error_of_a_backup_names_the_file(tmp_path, nodes, monkeypatch):
    def read_chunks(path):
        yield b""
        raise OSError(errno.EIO, "Input/output error")

    commit_job(nodes[0], 1)
    monkeypatch.setattr("fedlap.operations.backups.backup.read_file_chunks", read_chunks)
    with pytest.raises(IntegrityError, match=f"{nodes[0]}/data/blobs/.* unreadable"):
        create_backup(nodes[0], tmp_path / "backup")


def test_update_repairs_a_corrupt_backup(tmp_path, nodes):
    commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    for path in (tmp_path / "backup" / "blobs").iterdir():
        path.write_bytes(b"corrupt")
    create_backup(nodes[0], tmp_path / "backup")
    assert restore_backup(tmp_path / "backup", nodes[1]).jobs[0].job_id == "job-1"


@pytest.mark.parametrize(("verifies_all", "corrupt_counts"), [(False, [2, 1, 0]), (True, [0])])
def test_updates_verify_a_bounded_part_of_the_saved_blobs_in_rotation(
    tmp_path, nodes, monkeypatch, verifies_all, corrupt_counts
):
    commit_job(nodes[0], 1)
    record, store = read_record(nodes[0] / "data"), BlobStore(nodes[0] / "data" / "blobs")
    state = read_state(record, store)
    digests = state.jobs[0].permanent_blobs.append(*map(store.write_blob, (b"a", b"b")))
    state = state.replace_job(replace(state.jobs[0], permanent_blobs=digests))
    record = replace(create_record((7, 2), state, store, lambda digest: False), lineage=LINEAGE)
    write_record(nodes[0] / "data", record)
    write_record(nodes[0] / "data", record, COMMITTED_FILE_NAME)
    create_backup(nodes[0], tmp_path / "backup")
    saved, counts = BlobStore(tmp_path / "backup" / "blobs"), set()
    for digest in digests:
        saved.get_path(digest).write_bytes(b"corrupt")
    monkeypatch.setattr(backup, "_SCRUB_SECONDS", 0.0)
    for _ in saved.list_digests():
        create_backup(nodes[0], tmp_path / "backup", verifies_all=verifies_all)
        counts.add(sum(not saved.verify_blob(digest) for digest in digests))
    assert counts - {3} == set(corrupt_counts)


def test_overlapping_backups_run_one_after_the_other(tmp_path, nodes, monkeypatch):
    commit_job(nodes[0], 1)
    copy_blobs, later_backups = backup._copy_ended_state, []

    def start_later_backup(*arguments):
        result = copy_blobs(*arguments)
        if not later_backups:
            commit_job(nodes[1], 2)
            later_backups.append(None)
            later_backups[0] = executor.submit(create_backup, nodes[1], tmp_path / "backup")
            wait(later_backups, timeout=1.0)
        return result

    monkeypatch.setattr(backup, "_copy_ended_state", start_later_backup)
    with ThreadPoolExecutor(1) as executor:
        create_backup(nodes[0], tmp_path / "backup")
        later_backups[0].result()
    assert restore_backup(tmp_path / "backup", nodes[2]).jobs[0].job_id == "job-2"


def test_backup_and_restore_leave_the_partial_files_of_their_source(tmp_path, nodes):
    """A writer locks its file only after it has created it."""
    commit_job(nodes[0], 1)
    paths = [directory / "blobs" / ".partial-1" for directory in (nodes[0] / "data", tmp_path / "backup")]
    paths[0].touch()
    create_backup(nodes[0], tmp_path / "backup")
    paths[1].touch()
    restore_backup(tmp_path / "backup", nodes[1])
    assert all(path.exists() for path in paths)


def test_backup_fills_an_empty_mount_point(tmp_path, nodes):
    commit_job(nodes[0], 1)
    (tmp_path / "backup" / "lost+found").mkdir(parents=True)
    assert create_backup(nodes[0], tmp_path / "backup").jobs[0].job_id == "job-1"


def test_backup_names_a_lost_blob_although_the_record_keeps_changing(tmp_path, nodes, monkeypatch):
    directory, digest = nodes[0] / "data", commit_job(nodes[0], 1)
    (directory / "blobs" / digest).unlink()
    copy_blobs = backup._copy_ended_state

    def commit_meanwhile(record, *arguments):
        assert record.index < 10, "the backup repeats without end"
        for name in ("record.json", COMMITTED_FILE_NAME):
            write_record(directory, replace(record, index=record.index + 1), name)
        return copy_blobs(record, *arguments)

    monkeypatch.setattr(backup, "_copy_ended_state", commit_meanwhile)
    with pytest.raises(NotFoundError, match=digest):
        create_backup(nodes[0], tmp_path / "backup")


@pytest.mark.parametrize("content", [None, b"corrupt"])
@pytest.mark.parametrize("name", ["record.json", COMMITTED_FILE_NAME])
def test_survivor_is_saved_with_either_of_its_record_files(tmp_path, nodes, name, content):
    commit_job(nodes[1], 1)
    path = nodes[1] / "data" / name
    path.unlink() if content is None else path.write_bytes(content)
    assert create_backup(nodes[1], tmp_path / "backup").jobs[0].job_id == "job-1"


def test_former_leader_saves_its_unconfirmed_record_only_on_request(tmp_path, nodes, caplog):
    """coordinator-2 owns epoch 7."""
    directory = nodes[1] / "data"
    commit_job(nodes[1], 1)
    store, record = BlobStore(directory / "blobs"), read_record(directory)
    state = replace(read_state(record, store), revocations=Log(["subject:other"]))
    write_record(directory, replace(create_record((7, 2), state, store, store.has_blob), lineage=LINEAGE))
    assert list(create_backup(nodes[1], tmp_path / "backup").revocations) == ["subject:stolen"]
    assert "--include-unconfirmed" in caplog.text
    state = create_backup(nodes[1], tmp_path / "backup", includes_unconfirmed=True)
    assert list(state.revocations) == ["subject:other"]


async def test_backup_of_a_coordinator_that_is_behind_fails(tmp_path):
    async with run_cluster(tmp_path / "cluster", 3, 1) as cluster:
        await cluster.operator.add_revocation("subject:first")
        leader_id = await cluster.find_leader_id()
        node_id = "coordinator-2" if leader_id == "coordinator-1" else "coordinator-1"
        arguments = cluster.get_node_directory(node_id), tmp_path / "backup"
        assert list((await asyncio.to_thread(backup.create_backup, *arguments)).revocations) == [
            "subject:first"
        ]
        cluster.kill_node(node_id)
        await cluster.operator.add_revocation("subject:second")
        with pytest.raises(ConflictError, match=f"outdated: {node_id} lacks"):
            await asyncio.to_thread(backup.create_backup, *arguments)
