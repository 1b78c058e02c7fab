"""Backups without peers, on a full disk and with damaged files."""

import asyncio
import errno
import shutil

import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.migration import create_record, read_state
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import ConflictError, IntegrityError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.log import BlobLog, Log
from fedlap.protocol.manifest import Change, Manifest
from fedlap.replication.lineage import contains_record
from fedlap.replication.messages import Lineage
from fedlap.replication.state_files import COMMITTED_FILE_NAME, RECORD_FILE_NAME, read_record, write_record
from fedlap.storage.blobs import BlobStore, BlobWriter
from tests.operations.test_backup import list_referenced_blobs
from tests.support.cluster import provision_cluster, run_cluster
from tests.support.disk_faults import flip_bit

CAPACITY_BYTES = 1_000_000


@pytest.fixture
def node(tmp_path):
    provision_cluster(tmp_path, coordinator_count=1)
    return get_node_directory(tmp_path, "coordinator-1")


def write_job(node, job_id, patch_bytes=10):
    """Return a finished job of two rounds. Its blobs' contents are their descriptions."""
    store = BlobStore(node / "data" / "blobs")
    blobs, manifests = [store.write_blob(f"{job_id} descriptor".encode())], []
    for version in range(3):
        change = None
        if version:
            patch = store.write_blob(f"{job_id} patch {version}".encode().ljust(patch_bytes))
            contributors = store.write_blob(f"{job_id} contributors {version}".encode())
            change = Change(block=0, patch=patch, patch_size_bytes=1, master=patch, contributors=contributors)
            blobs += change.list_permanent_blobs()
        manifest = Manifest(job_id=job_id, version=version, parent=blobs[0], blocks=(), change=change)
        manifests.append(store.write_blob(encode_message(manifest)))
    return JobRecord(
        job_id=job_id,
        spec=JobSpec(rounds=2, clients_per_round=2),
        submitted_unix_seconds=0,
        descriptor_digest=blobs[0],
        manifest_digests=BlobLog(manifests),
        permanent_blobs=BlobLog(blobs),
        phase="finished",
    )


def commit_jobs(node, *jobs):
    store, previous = BlobStore(node / "data" / "blobs"), read_record(node / "data")
    job_ids = dict.fromkeys([*read_state(previous, store).ended_job_ids, *(job.job_id for job in jobs)])
    state = ServiceState(jobs=jobs, ended_job_ids=Log(job_ids))
    record = create_record((1, previous.index + 1), state, store, lambda digest: False)
    for name in (RECORD_FILE_NAME, COMMITTED_FILE_NAME):
        write_record(node / "data", replace(record, lineage=Lineage("first")), name)


def list_versions(directory):
    """Also assert that every blob which the record references is intact."""
    list_referenced_blobs(directory)
    state = read_state(read_record(directory), BlobStore(directory / "blobs"))
    return {job.job_id: job.latest_version for job in state.jobs}


@pytest.fixture
def small_disk(tmp_path, monkeypatch):
    """A backup directory that holds CAPACITY_BYTES."""
    directory, write, usage = tmp_path / "backup", BlobWriter.write, shutil.disk_usage(tmp_path)

    def get_free_bytes():
        return CAPACITY_BYTES - sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())

    def write_or_fail(writer, data):
        if writer._path.is_relative_to(directory) and len(data) > get_free_bytes():
            raise OSError(errno.ENOSPC, "No space left on device")
        write(writer, data)

    monkeypatch.setattr(BlobWriter, "write", write_or_fail)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=get_free_bytes()))
    return directory


@pytest.mark.parametrize(("coordinator_count", "running_count"), [(3, 1), (5, 2)])
async def test_backup_fails_unless_a_majority_confirms_it(tmp_path, coordinator_count, running_count):
    async with run_cluster(tmp_path / "cluster", coordinator_count, 1) as cluster:
        await cluster.operator.add_revocation("subject:first")
        arguments = cluster.get_node_directory("coordinator-1"), tmp_path / "backup"
        await asyncio.to_thread(create_backup, *arguments)
        for number in range(running_count + 1, coordinator_count + 1):
            cluster.kill_node(f"coordinator-{number}")

        with pytest.raises(ConflictError, match=r"may lack later versions.*--offline"):
            await asyncio.to_thread(create_backup, *arguments)

        state = await asyncio.to_thread(create_backup, *arguments, is_offline=True)
        assert list(state.revocations) == ["subject:first"]


@pytest.mark.parametrize("is_first_job_retained", [True, False])
def test_backup_succeeds_again_once_the_jobs_fit_its_disk(node, small_disk, is_first_job_retained):
    commit_jobs(node, first := write_job(node, "first", 100_000))
    create_backup(node, small_disk)
    commit_jobs(node, first, write_job(node, "large", 700_000))
    with pytest.raises(OSError, match="No space"):
        create_backup(node, small_disk)
    assert list_versions(small_disk) == {"first": 2}

    jobs = [first, write_job(node, "next", 300_000)] if is_first_job_retained else []
    commit_jobs(node, *(jobs := jobs or [write_job(node, "next", 450_000)]))
    create_backup(node, small_disk)

    assert list_versions(small_disk) == {job.job_id: 2 for job in jobs}


def test_backup_keeps_an_expired_job_if_its_space_would_not_suffice(node, small_disk):
    commit_jobs(node, write_job(node, "first", 100_000))
    create_backup(node, small_disk)
    commit_jobs(node, write_job(node, "large", 700_000))
    with pytest.raises(OSError, match="No space"):
        create_backup(node, small_disk)
    assert list_versions(small_disk) == {"first": 2}
    commit_jobs(node, write_job(node, "next", 300_000))
    create_backup(node, small_disk)
    assert list_versions(small_disk) == {"next": 2}


@pytest.mark.parametrize(
    ("content", "message", "versions"),
    [
        ("old contributors 1", "old lacks the contributor list of version 1", {"old": 2}),
        ("old patch 2", "old lacks a patch of version 2", {"old": 2}),
        ("old descriptor", "old is left out", {}),
        (None, "old ends at version 1", {"old": 1}),
    ],
)
@pytest.mark.parametrize("is_restore", [True, False])
def test_damaged_blob_is_named_and_everything_else_is_copied(
    tmp_path, node, is_restore, content, message, versions
):
    commit_jobs(node, old := write_job(node, "old"), write_job(node, "new"))
    digest = compute_digest(content.encode()) if content else old.manifest_digests[2]
    source, target = node / "data", tmp_path / "backup"
    if is_restore:
        create_backup(node, target)
        shutil.rmtree(source)
        source, target = target, source
    flip_bit(source / "blobs" / digest, 0)

    with pytest.raises(IntegrityError, match=f"{digest} is corrupt.*{message}"):
        restore_backup(source, node) if is_restore else create_backup(node, target)

    assert list_versions(target) == versions | {"new": 2}


@pytest.mark.parametrize("file_name", ["record", "index"])
def test_restore_survives_a_flipped_bit_in_the_state_itself(tmp_path, node, file_name):
    commit_jobs(node, write_job(node, "first"))
    create_backup(node, directory := tmp_path / "backup")
    shutil.rmtree(node / "data")
    paths = {"record": RECORD_FILE_NAME, "index": f"blobs/{read_record(directory).indexes[0]}"}
    flip_bit(directory / paths[file_name], 30)

    restore_backup(directory, node)

    assert list_versions(node / "data") == {"first": 2}


@pytest.mark.parametrize("content", [b"old descriptor", b"old patch 2"])
@pytest.mark.parametrize("is_backup_partial", [False, True])
def test_partial_restore_replaces_neither_an_intact_backup_nor_an_intact_replica(
    tmp_path, node, content, is_backup_partial
):
    commit_jobs(node, write_job(node, "old"), write_job(node, "new"))
    create_backup(node, intact := tmp_path / "intact")
    intact_record, damaged = read_record(node / "data"), tmp_path / "damaged"
    if is_backup_partial:
        flip_bit(node / "data" / "blobs" / compute_digest(content), 0)
        with pytest.raises(IntegrityError):
            create_backup(node, damaged)
    else:
        flip_bit(shutil.copytree(intact, damaged) / "blobs" / compute_digest(content), 0)
    shutil.rmtree(node / "data")

    with pytest.raises(IntegrityError, match=r"old (is left out|lacks a patch)"):
        restore_backup(damaged, node)

    assert not contains_record(read_record(node / "data"), intact_record)
    with pytest.raises(ConflictError, match="left unchanged"):
        create_backup(node, intact)
    assert list_versions(intact) == {"old": 2, "new": 2}
    create_backup(node, tmp_path / "next")
    shutil.rmtree(node / "data")
    assert restore_backup(tmp_path / "next", node).get_job("new").latest_version == 2


def test_spare_record_replaces_a_missing_one(tmp_path, node):
    commit_jobs(node, write_job(node, "first"))
    create_backup(node, directory := tmp_path / "backup")
    shutil.rmtree(node / "data")
    (directory / RECORD_FILE_NAME).unlink()
    assert restore_backup(directory, node).get_job("first").latest_version == 2
