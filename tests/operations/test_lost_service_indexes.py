"""What a backup keeps without the index of the ended jobs, or without a segment of the revocations."""

import shutil

import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.encoding import decode_other_jobs_digest
from fedlap.coordinator.state.migration import create_record
from fedlap.operations.backups.backup import DamagedBackupError, create_backup, format_jobs, restore_backup
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.accountability import Actor, AuditEntry
from fedlap.protocol.errors import ConflictError, IntegrityError
from fedlap.protocol.log import Log
from fedlap.replication.messages import Lineage
from fedlap.replication.state_files import read_record, write_record
from fedlap.runtime.audit_log import create_page
from fedlap.storage.blobs import BlobStore
from tests.operations.test_lost_indexes import (
    ROUND_COUNT,
    get_first_segment,
    read_intact_state,
    write_job,
    write_state,
)
from tests.support.cluster import provision_cluster
from tests.support.disk_faults import flip_bit


@pytest.fixture
def node(tmp_path):
    provision_cluster(tmp_path, coordinator_count=1)
    return get_node_directory(tmp_path, "coordinator-1")


def commit_state(node, state):
    store, index = BlobStore(node / "data" / "blobs"), read_record(node / "data").index + 1
    record = create_record((1, index), state, store, lambda digest: False)
    write_record(node / "data", replace(record, lineage=Lineage("first")))


def corrupt_ended_jobs_index(node):
    digest = decode_other_jobs_digest(read_record(node / "data").payload)
    flip_bit(node / "data" / "blobs" / digest, 0)
    return digest


def commit_ended_job(node, state):
    job = write_job(BlobStore(node / "data" / "blobs"), "later", 1)
    commit_state(node, replace(state, jobs=(*state.jobs, job), ended_job_ids=Log(["new", "later"])))


def test_backup_during_a_job_has_the_current_index_of_the_ended_jobs(tmp_path, node):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    digest = corrupt_ended_jobs_index(node)

    assert format_jobs(create_backup(node, directory)) == f"old@{ROUND_COUNT}\nnew@2"
    shutil.copy(directory / "blobs" / digest, node / "data" / "blobs")
    assert read_intact_state(node / "data") == state

    commit_ended_job(node, state)
    create_backup(node, directory)
    assert not (directory / "blobs" / digest).exists()


def test_refused_backup_names_the_saved_jobs_that_a_new_backup_would_lack(tmp_path, node):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    commit_ended_job(node, replace(state, revocations=(revocations := Log(map(str, range(140))))))
    corrupt_ended_jobs_index(node)
    flip_bit(node / "data" / "blobs" / get_first_segment(revocations), 0)
    with pytest.raises(IntegrityError, match=r"a new backup would lack new\. To keep them, restore"):
        create_backup(node, directory)


def write_later_versions(node, state):
    """Add a version to the running job `old`, end the job `later`, and corrupt the new index."""
    job = write_job(BlobStore(node / "data" / "blobs"), "old", ROUND_COUNT + 1, "running")
    commit_ended_job(node, state.replace_job(job))
    return corrupt_ended_jobs_index(node)


def test_backup_keeps_its_ended_jobs_and_adds_versions_after_the_loss_of_a_later_index(tmp_path, node):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    write_later_versions(node, state)
    for _ in range(2):
        with pytest.raises(IntegrityError, match=r"later is left out\. The rest is saved"):
            create_backup(node, directory)
        assert format_jobs(read_intact_state(directory)) == f"old@{ROUND_COUNT + 1}\nnew@2"

    shutil.rmtree(node / "data")
    with pytest.raises(DamagedBackupError, match="later is left out"):
        restore_backup(directory, node)
    restored = read_intact_state(node / "data")
    assert restored.get_job("new") == state.get_job("new")
    assert restored.get_job("old").latest_version == ROUND_COUNT + 1
    assert sorted(restored.ended_job_ids) == ["later", "new", "old"]
    assert restored.earlier_history == "restored"


def test_repeated_backup_names_the_ended_job_that_the_first_backup_left_out(tmp_path, node):
    write_state(node, phase="running")
    corrupt_ended_jobs_index(node)
    with pytest.raises(IntegrityError, match="the ended and queued jobs are left out"):
        create_backup(node, directory := tmp_path / "backup")
    for _ in range(2):
        with pytest.raises(IntegrityError, match="new is left out"):
            create_backup(node, directory)

    shutil.rmtree(node / "data")
    with pytest.raises(DamagedBackupError, match="new is left out"):
        restore_backup(directory, node)


def test_intact_source_completes_a_backup_that_has_kept_its_ended_jobs(tmp_path, node):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    digest = write_later_versions(node, state)
    with pytest.raises(IntegrityError):
        create_backup(node, directory)

    flip_bit(node / "data" / "blobs" / digest, 0)
    assert format_jobs(saved := create_backup(node, directory)) == f"old@{ROUND_COUNT + 1}\nnew@2\nlater@1"
    assert (saved.backup_losses, saved.earlier_history) == ((), state.earlier_history)


def test_backup_names_the_lost_versions_of_a_saved_job_that_has_since_ended(tmp_path, node):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    commit_state(
        node, state.replace_job(write_job(BlobStore(node / "data" / "blobs"), "old", ROUND_COUNT + 1))
    )
    corrupt_ended_jobs_index(node)
    with pytest.raises(IntegrityError, match=f"old ends at version {ROUND_COUNT}"):
        create_backup(node, directory)
    saved = read_intact_state(directory)
    assert format_jobs(saved) == f"old@{ROUND_COUNT} (ends at version {ROUND_COUNT})\nnew@2"
    assert [item.latest_version for item in saved.ended_job_evidence] == [ROUND_COUNT + 1]


def test_backup_keeps_a_saved_job_that_is_still_queued(tmp_path, node):
    state = write_state(node, phase="running")
    job = replace(
        write_job(BlobStore(node / "data" / "blobs"), "next", 0, "queued"), started_unix_seconds=None
    )
    commit_state(node, state := replace(state, jobs=(*state.jobs, job)))
    create_backup(node, directory := tmp_path / "backup")
    write_later_versions(node, state)
    with pytest.raises(IntegrityError, match="The rest is saved"):
        create_backup(node, directory)
    saved = read_intact_state(directory)
    assert format_jobs(saved) == f"old@{ROUND_COUNT + 1}\nnew@2\nnext@0"
    assert sorted(saved.ended_job_ids) == ["later", "new", "next", "old"]


@pytest.mark.parametrize("cause", ["fewer versions", "unknown job"])
def test_rolled_back_source_without_its_index_leaves_the_backup_unchanged(tmp_path, node, cause):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    record, store = read_record(directory), BlobStore(node / "data" / "blobs")
    job = write_job(store, "old", ROUND_COUNT - (cause == "fewer versions"), "running")
    ended_ids = ["new", "other"] if cause == "fewer versions" else ["other"]
    commit_state(node, replace(state, jobs=(job, write_job(store, "other", 1)), ended_job_ids=Log(ended_ids)))
    corrupt_ended_jobs_index(node)
    with pytest.raises(ConflictError, match="holds a history"):
        create_backup(node, directory)
    assert read_record(directory) == record


def test_backup_with_a_damaged_saved_job_is_unchanged_if_the_source_cannot_repair_it(tmp_path, node):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    record = read_record(directory)
    write_later_versions(node, state)
    for parent_directory in (directory, node / "data"):
        flip_bit(parent_directory / "blobs" / state.get_job("new").manifest_digests[-1], 0)
    with pytest.raises(IntegrityError, match="is left unchanged"):
        create_backup(node, directory, verifies_all=True)
    assert read_record(directory) == record


def test_audit_entry_names_no_other_targets_after_the_loss_of_a_revocation_segment(tmp_path, node):
    entry = AuditEntry(0, Actor("host", "user"), "revoke", "101 entries", "", revocation_range=(0, 101))
    commit_state(node, state := replace(write_state(node), audit_log=Log([entry])))
    flip_bit(node / "data" / "blobs" / get_first_segment(state.revocations), 0)
    with pytest.raises(IntegrityError):
        create_backup(node, tmp_path / "backup")
    saved = read_intact_state(tmp_path / "backup")
    (saved_entry,) = create_page(saved.audit_log, saved.revocations, 0).entries
    assert saved_entry.target == entry.target and set(saved_entry.targets) <= set(state.revocations[:101])
