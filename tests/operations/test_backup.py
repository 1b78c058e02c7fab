import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.migration import create_record
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.operations import backup
from fedlap.operations.backup import create_backup, restore_backup
from fedlap.operations.provisioning import get_node_directory
from fedlap.protocol.errors import ConflictError, IntegrityError, NotFoundError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.log import BlobLog, Log
from fedlap.replication.messages import EMPTY_RECORD, Fork, Lineage
from fedlap.replication.state_files import COMMITTED_FILE_NAME, read_record, write_record
from fedlap.storage.blobs import BlobStore
from tests.support.cluster import provision_cluster

LINEAGE = Lineage("first")


@pytest.fixture
def nodes(tmp_path):
    provision_cluster(tmp_path, coordinator_count=3)
    return [get_node_directory(tmp_path, f"coordinator-{number}") for number in (1, 2, 3)]


def commit_job(node_directory, index, lineage=LINEAGE):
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
    state = ServiceState(jobs=(job,), current_job_id=job.job_id, revocations=Log(["subject:stolen"]))
    record = replace(create_record((7, index), state, store, lambda digest: False), lineage=lineage)
    write_record(node_directory / "data", record)
    write_record(node_directory / "data", record, COMMITTED_FILE_NAME)
    return digest


def test_restore_keeps_revocations_and_the_position_of_the_backup(tmp_path, nodes):
    digest = commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    state = restore_backup(tmp_path / "backup", nodes[1])
    assert (state.revocations, state.jobs[0].phase) == (Log(["subject:stolen"]), "cancelled")
    record = read_record(nodes[1] / "data")
    assert record.position == (7, 1) and record.lineage.forks == (Fork(LINEAGE.id, (7, 1)),)
    assert record.blobs == (digest,) and BlobStore(nodes[1] / "data" / "blobs").verify_blob(digest)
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
    assert read_record(tmp_path / "backup").blobs == (digest,)


def test_corrupt_backup_restores_no_record(tmp_path, nodes):
    digest = commit_job(nodes[0], 1)
    create_backup(nodes[0], tmp_path / "backup")
    (tmp_path / "backup" / "blobs" / digest).write_bytes(b"corrupt")
    with pytest.raises(IntegrityError):
        restore_backup(tmp_path / "backup", nodes[1])
    assert read_record(nodes[1] / "data") == EMPTY_RECORD
