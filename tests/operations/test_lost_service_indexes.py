"""What a backup keeps without the index of the ended jobs, or without a segment of the revocations."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.encoding import decode_other_jobs_digest
from fedlap.coordinator.state.migration import create_record
from fedlap.operations.backups.backup import create_backup, format_jobs
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.accountability import Actor, AuditEntry
from fedlap.protocol.errors import IntegrityError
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
    commit_ended_job(node, state)
    corrupt_ended_jobs_index(node)
    with pytest.raises(IntegrityError, match=r"a new backup would lack new\. To keep them, restore"):
        create_backup(node, directory)


@pytest.mark.xfail(strict=True, reason="a backup cannot combine its ended jobs with a damaged source's jobs")
def test_backup_keeps_its_ended_jobs_and_adds_versions_after_the_loss_of_a_later_index(tmp_path, node):
    state = write_state(node, phase="running")
    create_backup(node, directory := tmp_path / "backup")
    job = write_job(BlobStore(node / "data" / "blobs"), "old", ROUND_COUNT + 1, "running")
    commit_ended_job(node, state.replace_job(job))
    corrupt_ended_jobs_index(node)
    with contextlib.suppress(IntegrityError):
        create_backup(node, directory)
    assert format_jobs(read_intact_state(directory)) == f"old@{ROUND_COUNT + 1}\nnew@2"


def test_audit_entry_names_no_other_targets_after_the_loss_of_a_revocation_segment(tmp_path, node):
    entry = AuditEntry(0, Actor("host", "user"), "revoke", "101 entries", "", revocation_range=(0, 101))
    commit_state(node, state := replace(write_state(node), audit_log=Log([entry])))
    flip_bit(node / "data" / "blobs" / get_first_segment(state.revocations), 0)
    with pytest.raises(IntegrityError):
        create_backup(node, tmp_path / "backup")
    saved = read_intact_state(tmp_path / "backup")
    (saved_entry,) = create_page(saved.audit_log, saved.revocations, 0).entries
    assert saved_entry.target == entry.target and set(saved_entry.targets) <= set(state.revocations[:101])
