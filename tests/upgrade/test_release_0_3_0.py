"""Data that release 0.3.0 wrote opens whole. write_release_0_3_0.py made the archive.

A private job is running in it, and coordinator-3 and key-holder-3 are several versions behind.
"""

import shutil

import pytest

from fedlap.client import events
from fedlap.operations import create_backup, export_job, restore_backup, verify_export
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.replication.state_files import read_record
from fedlap.transport.config import load_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import run_cluster
from tests.upgrade.archives import check_jobs, extract_archive, run_nodes


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_3_0.tar.xz", tmp_path, monkeypatch)


async def finish_job(root, job_id):
    """Train with the archive's client directories and profiles."""
    paths = [root / f"phone-{index}.toml" for index in range(2)]
    devices = [Device(load_access_profile(path), path.with_suffix("")) for path in paths]
    async with run_devices(*devices):
        for device in devices:
            await device.wait_for_event(events.JobCompleted, lambda event: event.job_id == job_id)


def test_exports_verify_with_their_statements(root):
    assert verify_export(root / "export").version == 18
    assert "epsilon 8" in verify_export(root / "private-export").privacy


@pytest.mark.parametrize("is_disk_lost", [False, True])
async def test_unended_jobs_are_cancelled_and_continue_and_the_backup_is_updated(root, is_disk_lost):
    groups = [
        sorted((root / "cluster").glob(f"**/nodes/{role}-*/data")) for role in ("coordinator", "key-holder")
    ]
    for first, second, third in groups:
        assert read_record(third).position < read_record(first).position
        if is_disk_lost:
            shutil.rmtree(second)
    async with run_nodes(root) as operator:
        await check_jobs(
            root, operator, {"finished": "finished", "running": "cancelled", "queued": "cancelled"}
        )
        for job_id in ("running", "queued"):
            status = await operator.get_job(job_id)
            assert f"--from {job_id}" in status.reason
            spec, next_id = JobSpec(rounds=3, clients_per_round=2, local_steps=3), f"after-{job_id}"
            origin = VersionReference(job_id, status.latest_version)
            await operator.submit_job(JobSubmission(next_id, spec, origin=origin))
            await finish_job(root, next_id)
            await export_job(operator, next_id, root / next_id, include_history=True)
            assert verify_export(root / next_id).version == 3
        create_backup(root / "cluster" / "nodes" / "coordinator-3", root / "backup")
    for directories in groups:
        (lineage_id,) = {read_record(directory).lineage.id for directory in directories}
        assert lineage_id


async def test_backup_is_not_replaced_by_that_of_a_new_cluster(root):
    record = read_record(root / "backup")
    async with run_cluster(root / "new", 1, 1) as cluster:
        await cluster.operator.add_revocation("subject:phone")
        with pytest.raises(ConflictError, match="left unchanged"):
            create_backup(cluster.get_node_directory("coordinator-1"), root / "backup")
    assert read_record(root / "backup") == record


@pytest.mark.parametrize("lost_count", [2, 3])
async def test_backup_restores_and_its_jobs_continue(root, lost_count):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories[:lost_count]:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    async with run_nodes(root) as operator:
        await check_jobs(
            root, operator, {"finished": "finished", "running": "cancelled", "queued": "cancelled"}
        )
        spec = JobSpec(rounds=3, clients_per_round=2, local_steps=3)
        await operator.submit_job(JobSubmission("next", spec, origin=VersionReference("running", 5)))
        await finish_job(root, "next")
