"""Data that release 0.4.0 wrote opens whole. write_release_0_4_0.py made the archive.

Job "running" has noise and continues "cancelled". coordinator-3 and key-holder-3 are several versions behind.
replaced/ has the directories of three revoked machines, and separate/ a cluster with another party's grant.
"""

import shutil

import pytest

from fedlap.operations import create_backup, restore_backup, verify_export
from fedlap.operations.custody.key_holder_merge import merge_history
from fedlap.operations.job_control.jobs import validate_continuation
from fedlap.operations.operator_client import open_operator_client
from fedlap.replication.state_files import read_record
from tests.upgrade.archives import check_jobs, continue_job, extract_archive, run_nodes

ENDED_PHASES = {"finished": "finished", "plain": "finished", "noisy": "finished", "cancelled": "cancelled"}
CANCELLED_PHASES = dict.fromkeys(("running", "queued", "queued-masked"), "cancelled")


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_4_0.tar.xz", tmp_path, monkeypatch)


def test_exports_verify_with_their_statements(root):
    authorities = (root / "cluster" / "authorities.pem").read_text()
    assert verify_export(root / "export", authorities).version == 18
    statement = verify_export(root / "private-export", authorities).privacy
    assert "is not known to cover" in statement and "epsilon" not in statement


@pytest.mark.parametrize("is_disk_lost", [False, True])
async def test_noisy_job_continues_within_its_budget_and_the_backup_is_updated(root, is_disk_lost):
    for role in ("coordinator", "key-holder"):
        first, second, third = sorted((root / "cluster").glob(f"**/nodes/{role}-*/data"))
        assert read_record(third).position < read_record(first).position
        if is_disk_lost:
            shutil.rmtree(second)
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, ENDED_PHASES | CANCELLED_PHASES)
        export = await continue_job(root, operator, "running", privacy_epsilon=8, fleet_size=2)
        assert export.version == 3 and "epsilon 8" in export.privacy
        create_backup(root / "cluster" / "nodes" / "coordinator-3", root / "backup")


async def test_backup_restores_and_a_plain_job_continues(root):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, ENDED_PHASES | CANCELLED_PHASES)
        assert (await continue_job(root, operator, "plain")).version == 3


@pytest.mark.parametrize("data", ["lost", "rolled_back"])
async def test_continuation_states_an_epsilon_only_once_the_key_holders_have_every_round(root, data):
    directories = sorted((root / "cluster").glob("**/nodes/key-holder-*/data"))
    shutil.copytree(directories[0], root / "latest")
    for directory in directories[:2]:
        shutil.rmtree(directory)
        shutil.copytree(directories[2], directory)
    for directory in directories if data == "lost" else ():
        shutil.rmtree(directory)
    (path := root / "job.toml").write_text("rounds = 3\nclients_per_round = 2\nprivacy_epsilon = 16\n")
    async with run_nodes(root) as operator:
        assert not (await validate_continuation(operator, path, "running")).guarantee.covers_origin
        guarantee = (await validate_continuation(operator, path, "cancelled")).guarantee
        assert guarantee.covers_origin == (data == "rolled_back")
        async with open_operator_client(root / "cluster" / "key-holders" / "operator.toml") as key_holders:
            await merge_history(key_holders, root / "latest")
        assert (await validate_continuation(operator, path, "running")).guarantee.covers_origin
