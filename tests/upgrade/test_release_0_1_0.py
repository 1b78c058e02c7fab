"""Data that release 0.1.0 wrote opens whole. write_release_0_1_0.py made the archive."""

import shutil

import pytest

from fedlap.client import events
from fedlap.model.provenance import verify_export
from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.transport.config import load_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import reserve_port
from tests.upgrade.archives import check_jobs, extract_archive, run_command, run_nodes


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_1_0.tar.xz", tmp_path, monkeypatch)


def test_export_verifies(root):
    assert verify_export(root / "export").version == 3


async def test_running_job_is_continued_after_the_upgrade_steps_and_clients_keep_their_blocks(root):
    profile_paths = [root / f"phone-{index}.toml" for index in range(2)]
    address = f"127.0.0.1:{reserve_port()}"
    run_command(
        "cluster",
        "add-key-holders",
        "--key-holders",
        address,
        "--cluster",
        root / "cluster",
    )
    run_command("key-holder", "enrol", *profile_paths, "--directory", root / "cluster" / "key-holders")
    devices = [Device(load_access_profile(path), path.with_suffix("")) for path in profile_paths]
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, {"finished": "finished", "running": "cancelled"})
        status = await operator.get_job("running")
        assert "--from running" in status.reason
        spec = JobSpec(rounds=3, clients_per_round=2, local_steps=3)
        origin = VersionReference("running", status.latest_version)
        await operator.submit_job(JobSubmission("next", spec, origin=origin))
        stored_digests = [{file.name for file in path.with_suffix("").rglob("*")} for path in profile_paths]
        async with run_devices(*devices):
            for device, digests in zip(devices, stored_digests, strict=True):
                await device.wait_for_event(events.JobCompleted, lambda event: event.job_id == "next")
                assert device.list_events(events.JobOpened)[0].installed_version >= 3
                downloads = [event.download for event in device.list_events(events.DownloadEnded)]
                assert not digests.intersection(download.digest for download in downloads)
        create_backup(root / "cluster" / "nodes" / "coordinator-1", root / "backup")


async def test_backup_restores_into_unchanged_node_directories(root):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, {"finished": "finished", "running": "cancelled"})
