"""Data that release 0.5.0 wrote opens whole, and its jobs go on. write_release_0_5_0.py made the archive.

Job "running" has noise, and its clients stopped within a round. "queued" continues the plain job "paused".
"""

import shutil

import pytest

from fedlap.operations import create_backup, export_job, restore_backup, verify_export
from fedlap.transport.config import load_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import wait_until
from tests.upgrade.archives import check_jobs, extract_archive, run_nodes

UNENDED_IDS = ("paused", "running", "queued")


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_5_0.tar.xz", tmp_path, monkeypatch)


def test_exports_verify_with_their_statements(root):
    authorities = (root / "cluster" / "authorities.pem").read_text()
    assert verify_export(root / "export", authorities).version == 4
    assert "epsilon 8" in verify_export(root / "private-export", authorities).privacy


async def test_unended_jobs_finish_with_the_stored_clients_and_the_backup_is_updated(root):
    async def have_finished():
        return {job.phase for job in (await operator.list_jobs()).jobs} == {"finished"}

    async def has_left_queue():
        return (await operator.get_job("queued")).phase != "queued"

    paths = [root / f"phone-{index}.toml" for index in range(2)]
    async with run_nodes(root, is_upgraded_first=False) as operator:
        await check_jobs(root, operator, {"finished": "finished"} | {key: key for key in UNENDED_IDS})
        await operator.control_job("paused", "resume")
        async with run_devices(*(Device(load_access_profile(path), path.with_suffix("")) for path in paths)):
            await wait_until(has_left_queue, 240)
            status = await operator.get_job("queued")
            assert (status.phase, status.reason_code) == ("paused", "unconfirmed_origin")
            assert status.latest_version == 0 and "from paused@1" in status.reason
            await operator.control_job("queued", "resume")
            await wait_until(have_finished, 240)
        await export_job(operator, "running", root / "last", include_history=True)
        export = verify_export(root / "last")
        assert export.version == 10 and "epsilon 8" in export.privacy
        state = create_backup(root / "cluster" / "nodes" / "coordinator-3", root / "backup")
        assert state.get_job("running").latest_version == 10


async def test_backup_restores(root):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, {"finished": "finished"} | dict.fromkeys(UNENDED_IDS, "cancelled"))
