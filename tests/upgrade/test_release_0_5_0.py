"""Data that release 0.5.0 wrote opens whole. write_release_0_5_0.py made the archive.

Job "running" has noise, and its clients stopped within a round. "queued" continues the plain job "paused".
"""

import shutil

import pytest

from fedlap.operations import create_backup, restore_backup, verify_export
from tests.upgrade.archives import check_jobs, continue_job, extract_archive, run_nodes

PHASES = {"finished": "finished"} | dict.fromkeys(("paused", "running", "queued"), "cancelled")


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_5_0.tar.xz", tmp_path, monkeypatch)


def test_exports_verify_with_their_statements(root):
    authorities = (root / "cluster" / "authorities.pem").read_text()
    assert verify_export(root / "export", authorities).version == 4
    assert "epsilon 8" in verify_export(root / "private-export", authorities).privacy


async def test_unended_jobs_are_cancelled_and_continue_and_the_backup_is_updated(root):
    async with run_nodes(root, is_upgraded_first=False) as operator:
        await check_jobs(root, operator, PHASES)
        export = await continue_job(root, operator, "running", privacy_epsilon=8, fleet_size=2)
        assert export.version == 3 and "epsilon 8" in export.privacy
        state = create_backup(root / "cluster" / "nodes" / "coordinator-3", root / "backup")
        assert state.get_job("next").latest_version == 3


async def test_backup_restores(root):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, PHASES)
