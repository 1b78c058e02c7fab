"""Data that release 0.2.0 wrote opens whole. write_release_0_2_0.py made the archive."""

import shutil

import pytest

from fedlap.client import events
from fedlap.operations import export_job, open_operator_client, restore_backup, verify_export
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.transport.config import load_access_profile
from tests.support.clients import Device, run_devices
from tests.upgrade.archives import check_jobs, extract_archive, run_command, run_nodes

PHASES = {"finished": "finished", "running": "cancelled", "queued": "cancelled"}


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_2_0.tar.xz", tmp_path, monkeypatch)


def test_export_verifies(root):
    export = verify_export(root / "export")
    assert export.version == 18 and "did not record whether the operator held" in export.privacy


async def test_masked_jobs_end_and_continue_with_unchanged_directories_and_profiles(root):
    paths = [root / f"phone-{index}.toml" for index in range(2)]
    devices = [Device(load_access_profile(path), path.with_suffix("")) for path in paths]
    settings = {"rounds": 3, "clients_per_round": 2, "local_steps": 3}
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, PHASES)
        status = await operator.get_job("running")
        assert "--from" in status.reason and "epsilon" not in status.privacy
        origin = VersionReference("running", status.latest_version)
        with pytest.raises(InvalidInputError, match="--max-epsilon"):
            await operator.submit_job(
                JobSubmission("weak", JobSpec(privacy_epsilon="inf", **settings), origin=origin)
            )
        await operator.submit_job(JobSubmission("next", JobSpec(**settings), origin=origin))
        async with run_devices(*devices):
            for device in devices:
                await device.wait_for_event(events.JobCompleted, lambda event: event.job_id == "next")
        await export_job(operator, "next", root / "next", include_history=True)
        export = verify_export(root / "next")
        assert (
            export.version == 3
            and "No formal guarantee" in export.privacy
            and "operator holds" in export.privacy
        )
        async with open_operator_client(root / "cluster" / "key-holders" / "operator.toml") as key_holders:
            await key_holders.send_enrolled_count(10)
        assert (await operator.get_policy()).enrolled_count == 9  # Less the revoked client.


async def test_backup_restores_and_the_key_holders_can_allow_jobs_without_noise(root):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    run_command(
        "key-holder", "set-policy", "--max-epsilon", "inf", "--directory", root / "cluster" / "key-holders"
    )
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, PHASES)
        assert "epsilon" not in (await operator.get_job("running")).privacy
        submission = JobSubmission(
            "next", JobSpec(rounds=3, clients_per_round=2), origin=VersionReference("finished", 18)
        )
        assert "No noise" in (await operator.submit_job(submission)).privacy
