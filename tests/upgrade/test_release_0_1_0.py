"""Data that release 0.1.0 wrote opens whole. write_release_0_1_0.py made the archive."""

import shutil

import pytest

from fedlap.client import events
from fedlap.model.provenance import verify_export
from fedlap.operations.backup import create_backup, restore_backup
from fedlap.transport.config import load_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import reserve_port
from tests.upgrade.archives import check_jobs, extract_archive, run_command, run_nodes


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_1_0.tar.xz", tmp_path, monkeypatch)


def test_export_verifies(root):
    assert verify_export(root / "export").version == 3


async def test_running_job_finishes_after_the_upgrade_steps_and_clients_keep_their_blocks(root):
    profile_paths = [root / f"phone-{index}.toml" for index in range(2)]
    address = f"127.0.0.1:{reserve_port()}"
    run_command(
        "cluster",
        "add-key-holders",
        "--allow-plain-updates",
        "--key-holders",
        address,
        "--cluster",
        root / "cluster",
    )
    run_command("key-holder", "enrol", *profile_paths, "--directory", root / "cluster" / "key-holders")
    devices = [Device(load_access_profile(path), path.with_suffix("")) for path in profile_paths]
    async with run_nodes(root) as operator, run_devices(*devices):
        for device in devices:
            await device.wait_for_event(events.JobCompleted)
            assert device.list_events(events.JobOpened)[0].installed_version >= 3
            assert {event.download.kind for event in device.list_events(events.DownloadEnded)} <= {
                "patch",
                "jump",
            }
        await check_jobs(root, operator, {"finished": "finished", "running": "finished"})
        create_backup(root / "cluster" / "nodes" / "coordinator-1", root / "backup")


async def test_backup_restores_into_unchanged_node_directories(root):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, {"finished": "finished", "running": "cancelled"})
