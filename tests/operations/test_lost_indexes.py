"""Backups, restores and leaders without an intact copy of an index blob."""

import asyncio
import functools
import shutil

import pytest
from msgspec.structs import replace

from fedlap.cli.display import format_status
from fedlap.coordinator.state.migration import create_record, read_state
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.operations.backups.backup import create_backup, format_jobs, restore_backup
from fedlap.operations.cluster.diagnosis import diagnose_cluster
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.accountability import Actor, AuditEntry
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.log import BlobLog, Log
from fedlap.protocol.manifest import Change, Manifest
from fedlap.replication.messages import Lineage, VerifyBlob
from fedlap.replication.quorum import try_request
from fedlap.replication.service import ReplicationService
from fedlap.replication.state_files import read_record, write_record
from fedlap.runtime.node import open_node
from fedlap.storage.blobs import BlobStore
from tests.coordinator.jobs import create_job, create_summary
from tests.operations.test_backup import list_referenced_blobs
from tests.support.cluster import provision_cluster, run_cluster, wait_until
from tests.support.disk_faults import flip_bit

ROUND_COUNT = 140
LOST_STATISTICS = "lacks the statistics of rounds 1 to 64"


def write_job(store, job_id, round_count, phase="finished"):
    descriptor, job = create_job(job_id, block_count=1, rounds=1000, overlap=False, phase=phase)
    parent, block = store.write_blob(encode_message(descriptor)), store.write_blob(b"block")
    assert not descriptor.layout.stored_assets
    blobs, manifests = [parent, block], []
    for version in range(round_count + 1):
        change = None
        if version:
            patch = store.write_blob(f"{job_id} patch {version}".encode())
            change = Change(block=0, patch=patch, patch_size_bytes=1, master=patch, contributors=patch)
            blobs += change.list_permanent_blobs()
        manifest = Manifest(job_id=job_id, version=version, parent=parent, blocks=(block,), change=change)
        manifests.append(parent := store.write_blob(encode_message(manifest)))
    return replace(
        job,
        descriptor_digest=blobs[0],
        source_versions=(),
        manifest_digests=BlobLog(manifests),
        permanent_blobs=BlobLog(blobs),
        history=Log(map(create_summary, range(1, round_count + 1))),
    )


def write_state(node, phase="finished"):
    """Return a state in which the job `old`, the audit log and the revocations have several segments."""
    store = BlobStore(node / "data" / "blobs", is_durable=False)
    jobs = write_job(store, "old", ROUND_COUNT, phase), write_job(store, "new", 2)
    state = ServiceState(
        jobs=jobs,
        ended_job_ids=Log(job.job_id for job in jobs if job.has_ended),
        audit_log=Log(AuditEntry(index, Actor("host", "user"), "revoke", "a", "") for index in range(140)),
        revocations=Log(f"subject:{index}" for index in range(140)),
    )
    record = create_record((1, 1), state, store, lambda digest: False)
    write_record(node / "data", replace(record, lineage=Lineage("first")))
    return state


def get_first_segment(log):
    segment = log.head
    while segment.previous:
        segment = segment.previous
    return segment.digest


def read_intact_state(directory):
    list_referenced_blobs(directory)
    return read_state(read_record(directory), BlobStore(directory / "blobs"))


@pytest.fixture
def node(tmp_path):
    provision_cluster(tmp_path, coordinator_count=1)
    return get_node_directory(tmp_path, "coordinator-1")


@pytest.mark.parametrize("log_name", ["manifest_digests", "permanent_blobs"])
def test_backup_rebuilds_a_log_of_digests_from_the_manifests(tmp_path, node, log_name):
    state = write_state(node)
    flip_bit(node / "data" / "blobs" / get_first_segment(getattr(state.jobs[0], log_name)), 0)
    create_backup(node, tmp_path / "backup")
    assert read_intact_state(tmp_path / "backup").jobs == state.jobs


@pytest.mark.parametrize("is_restore", [False, True])
def test_lost_statistics_are_named_and_every_version_is_copied(tmp_path, node, is_restore):
    state, source, target = write_state(node), node / "data", tmp_path / "backup"
    if is_restore:
        create_backup(node, target)
        shutil.rmtree(source)
        shutil.rmtree(target / ".spare")  # As in a backup of release 0.5.0.
        source, target = target, source
    (source / "blobs" / get_first_segment(state.jobs[0].history)).unlink()

    with pytest.raises(IntegrityError if is_restore else NotFoundError, match=f"old {LOST_STATISTICS}"):
        restore_backup(source, node) if is_restore else create_backup(node, target)

    old, new = read_intact_state(target).jobs
    assert (old.manifest_digests, new) == (state.jobs[0].manifest_digests, state.jobs[1])
    assert tuple(old.history) == state.jobs[0].history[64:]


def test_backup_uses_its_own_copy_of_a_lost_segment(tmp_path, node):
    state = write_state(node)
    create_backup(node, directory := tmp_path / "backup")
    for log in (state.jobs[0].history, state.revocations):
        flip_bit(node / "data" / "blobs" / get_first_segment(log), 0)
    assert create_backup(node, directory) == state == read_intact_state(directory)


@pytest.mark.parametrize(
    ("log_name", "message"), [("audit_log", "the audit log"), ("revocations", "the list of revocations")]
)
def test_lost_segment_of_a_service_log_costs_no_job(tmp_path, node, log_name, message):
    state = write_state(node)
    flip_bit(node / "data" / "blobs" / get_first_segment(getattr(state, log_name)), 0)
    with pytest.raises(IntegrityError, match=f"{message} lacks all but its last 76 entries"):
        create_backup(node, tmp_path / "backup")
    saved = read_intact_state(tmp_path / "backup")
    assert saved.jobs == state.jobs and saved.earlier_history == "restored"
    assert tuple(getattr(saved, log_name)) == getattr(state, log_name)[64:]


def test_lost_segment_of_a_service_log_leaves_a_backup_with_earlier_segments_unchanged(tmp_path, node):
    state = write_state(node)
    create_backup(node, directory := tmp_path / "backup")
    later = replace(state, revocations=state.revocations.append(*map("subject:x{}".format, range(70))))
    record = create_record((1, 2), later, BlobStore(node / "data" / "blobs"), lambda digest: False)
    write_record(node / "data", replace(record, lineage=Lineage("first")))
    flip_bit(node / "data" / "blobs" / later.revocations.head.digest, 0)
    with pytest.raises(IntegrityError, match="left unchanged"):
        create_backup(node, directory)
    assert read_intact_state(directory) == state


def test_lost_segment_of_a_history_leaves_a_backup_with_earlier_statistics_unchanged(tmp_path, node):
    state, store = write_state(node), BlobStore(node / "data" / "blobs")
    create_backup(node, directory := tmp_path / "backup")
    job = write_job(store, "old", ROUND_COUNT + 64)
    record = create_record((1, 2), state.replace_job(job), store, lambda digest: False)
    write_record(node / "data", replace(record, lineage=Lineage("first")))
    flip_bit(store.get_path(job.history.head.digest), 0)
    with pytest.raises(IntegrityError, match="left unchanged"):
        create_backup(node, directory)
    assert read_intact_state(directory) == state


def test_backup_keeps_its_unreadable_copy_of_a_patch_that_the_source_has_lost(tmp_path, node):
    state = write_state(node)
    create_backup(node, directory := tmp_path / "backup")
    (node / "data" / "blobs" / (digest := state.jobs[1].permanent_blobs[-1])).unlink()
    (path := directory / "blobs" / digest).rename(tmp_path / digest)
    path.symlink_to(path)  # Each read fails with ELOOP.
    with pytest.raises((IntegrityError, NotFoundError), match="left unchanged"):
        create_backup(node, directory, verifies_all=True)
    (tmp_path / digest).replace(path)
    assert read_intact_state(directory) == state


def test_lost_index_of_the_ended_jobs_does_not_cost_a_running_job(tmp_path, node):
    write_state(node, phase="running")
    blobs = node / "data" / "blobs"
    (path,) = (path for path in blobs.iterdir() if b'"phase":"finished"' in path.read_bytes())
    flip_bit(path, 0)
    with pytest.raises(IntegrityError, match="the ended and queued jobs are left out"):
        create_backup(node, tmp_path / "backup")
    assert format_jobs(read_intact_state(tmp_path / "backup")) == f"old@{ROUND_COUNT}"


async def stop_and_write_state(cluster, phase):
    await asyncio.to_thread(cluster.stop_nodes, ["coordinator-1"])
    shutil.rmtree((node := cluster.get_node_directory("coordinator-1")) / "data")
    return node, await asyncio.to_thread(write_state, node, phase)


async def wait_for_lost_blob(cluster, digest):
    async def is_blob_named():
        problems = diagnose_cluster(await cluster.operator.get_node_statuses()).problems
        return any(problem.code == "blob_lost" and digest in problem.message for problem in problems)

    await wait_until(is_blob_named, 60.0)


@pytest.mark.parametrize("log_name", ["history", "permanent_blobs", "audit_log", "revocations"])
async def test_leader_keeps_its_state_until_a_lost_segment_is_copied_back(tmp_path, log_name):
    async with run_cluster(tmp_path / "cluster", aggregator_count=0) as cluster:
        node, state = await stop_and_write_state(cluster, "paused")
        cluster.start_node("coordinator-1")  # It saves the revocation list, without which it gives no status.
        await cluster.operator.get_job("old")
        await asyncio.to_thread(cluster.stop_nodes, ["coordinator-1"])
        job, blobs, payload = state.jobs[0], node / "data" / "blobs", read_record(node / "data").payload
        segment = get_first_segment(getattr(job if hasattr(job, log_name) else state, log_name))
        digests = segment, job.permanent_blobs[5]
        for digest in digests:
            (blobs / digest).rename(tmp_path / digest)
        cluster.start_node("coordinator-1")

        await wait_for_lost_blob(cluster, segment)
        assert read_record(node / "data").payload == payload
        for digest in digests:
            shutil.copy(tmp_path / digest, blobs)

        status = await cluster.operator.get_job("old")
        assert (status.phase, status.losses) == ("paused", ())
        saved = (await asyncio.to_thread(create_backup, node, tmp_path / "backup")).jobs[0]
        assert (saved.permanent_blobs, saved.history) == (job.permanent_blobs, job.history)


@pytest.mark.parametrize(("phase", "expected_phase"), [("finished", "finished"), ("paused", "cancelled")])
async def test_new_backup_restores_a_job_without_a_segment_of_each_log(tmp_path, phase, expected_phase):
    async with run_cluster(tmp_path / "cluster") as cluster:
        node, state = await stop_and_write_state(cluster, phase)
        job = state.jobs[0]
        for log in (job.history, job.manifest_digests, job.permanent_blobs):
            flip_bit(node / "data" / "blobs" / get_first_segment(log), 0)
        cluster.start_node("coordinator-1")
        await wait_for_lost_blob(cluster, get_first_segment(job.history))

        with pytest.raises(IntegrityError, match=LOST_STATISTICS):
            await asyncio.to_thread(create_backup, node, tmp_path / "new")
        await asyncio.to_thread(cluster.stop_nodes, ["coordinator-1"])
        shutil.rmtree(node / "data")
        with pytest.raises(IntegrityError, match=LOST_STATISTICS):
            await asyncio.to_thread(restore_backup, tmp_path / "new", node)
        cluster.start_node("coordinator-1")

        status = await cluster.operator.get_job("old")
        assert (status.phase, status.manifest_digests) == (expected_phase, tuple(job.manifest_digests))
        assert f"Damaged: {LOST_STATISTICS}" in format_status(status)
        saved = await asyncio.to_thread(create_backup, node, tmp_path / "backup")
        assert saved.jobs[0].permanent_blobs == job.permanent_blobs
        assert format_jobs(saved) == f"old@{ROUND_COUNT} ({LOST_STATISTICS})\nnew@2"


async def test_running_coordinator_rewrites_lost_segments_from_memory(tmp_path):
    async with run_cluster(tmp_path / "cluster", aggregator_count=0) as cluster:
        node, state = await stop_and_write_state(cluster, "finished")
        cluster.start_node("coordinator-1")
        await cluster.operator.get_job("old")
        store = BlobStore(node / "data" / "blobs", is_read_only=True)
        digests = [get_first_segment(log) for log in (state.jobs[0].history, state.audit_log)]
        flip_bit(store.get_path(digests[0]), 0)
        store.get_path(digests[1]).unlink()
        await wait_until(lambda: all(map(store.verify_blob, digests)), 60.0)


async def request_verification(stopped_node, peer_ids, digest):
    """Send the request of a replica that has downloaded a corrupt copy of `digest` from each peer."""
    async with open_node(stopped_node) as context:
        network = ReplicationService(context)._network
        for peer_id in peer_ids:
            await wait_until(functools.partial(try_request, network, peer_id, VerifyBlob(digest)), 60.0)


@pytest.mark.parametrize("is_corrupt", [False, True])
async def test_lost_segment_is_rewritten_while_a_coordinator_is_down(tmp_path, is_corrupt):
    async with run_cluster(tmp_path / "cluster", coordinator_count=3, aggregator_count=0) as cluster:
        node_ids = [f"coordinator-{number}" for number in (1, 2, 3)]
        await asyncio.to_thread(cluster.stop_nodes, node_ids)
        nodes = [cluster.get_node_directory(node_id) for node_id in node_ids]
        for node_id, node in zip(node_ids, nodes, strict=True):
            shutil.rmtree(node / "data")
            state = await asyncio.to_thread(write_state, node)
            cluster.start_node(node_id)
        await cluster.operator.get_job("old")
        await asyncio.to_thread(cluster.stop_nodes, node_ids[2:])
        await cluster.operator.get_job("old")
        stores = [BlobStore(node / "data" / "blobs", is_read_only=True) for node in nodes[:2]]
        digest = get_first_segment(state.jobs[0].history)
        for store in stores:
            flip_bit(store.get_path(digest), 0) if is_corrupt else store.get_path(digest).unlink()
        if is_corrupt:  # The scrubber's pace depends on the CPU load.
            await request_verification(nodes[2], node_ids[:2], digest)
        await wait_until(lambda: all(store.verify_blob(digest) for store in stores), 60.0)


def test_later_backups_mark_a_job_that_a_partial_restore_left_incomplete(tmp_path, node):
    state = write_state(node)
    create_backup(node, directory := tmp_path / "backup")
    shutil.rmtree(node / "data")
    flip_bit(directory / "blobs" / state.jobs[1].permanent_blobs[-1], 0)
    with pytest.raises(IntegrityError):
        restore_backup(directory, node)
    lines = format_jobs(create_backup(node, tmp_path / "next")).splitlines()
    assert lines == [f"old@{ROUND_COUNT}", "new@2 (lacks the contributor list of version 2)"]
