"""Writes release_0_3_0.tar.xz. Run it with the interpreter, and in a checkout, of commit 4d3e2e4:

PYTHONPATH=src:. .venv/bin/python write_release_0_3_0.py OUTPUT.tar.xz
"""

import asyncio
import datetime
import json
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from fedlap.operations import key_holder_access
from fedlap.operations.backup import create_backup
from fedlap.operations.jobs import export_job
from fedlap.operations.operator_client import open_operator_client
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.security import certificates, tokens
from fedlap.transport.config import write_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import run_cluster, wait_until
from tests.support.trainer import submit_tiny_job

CENTURY = datetime.timedelta(days=36_500)


def extend_lifetimes():
    """Make every credential valid from 20 years ago, for a century."""
    certificates.AUTHORITY_LIFETIME = certificates.NODE_LIFETIME = key_holder_access.NODE_LIFETIME = CENTURY
    certificates._CLOCK_SKEW = CENTURY / 5
    issue_token = tokens.TokenIssuer.issue_token
    tokens.TokenIssuer.issue_token = lambda issuer, role, subject, _=0, *rest, **options: issue_token(
        issuer, role, subject, CENTURY.total_seconds(), *rest, **options
    )


async def write_data(root, model_directory):
    async with run_cluster(root / "cluster", 3, 1, key_holder_count=3) as cluster:
        operator, devices = cluster.operator, []
        for name in ("phone-0", "phone-1", "revoked"):
            write_access_profile(root / f"{name}.toml", profile := cluster.create_profile("device", name))
            devices.append(Device(profile, root / name))
            devices[-1].trainer.step_seconds = 0.1
        async with open_operator_client(root / "cluster" / "key-holders" / "operator.toml") as key_holders:
            for client in (operator, key_holders):
                await client.add_revocation("subject:revoked")

        async def wait_for_version(job_id, version):
            async def has_version():
                return (await operator.get_job(job_id)).latest_version >= version

            await wait_until(has_version)

        settings = {"clients_per_round": 2, "local_steps": 3}
        async with run_devices(*devices[:2]):
            await submit_tiny_job(
                operator, model_directory, JobSpec(rounds=18, **settings), "finished", 2, 2048
            )
            await wait_for_version("finished", 18)
            await export_job(operator, "finished", root / "export", include_history=True)
            origin = VersionReference("finished", 18)
            running = JobSpec(rounds=12, privacy_epsilon=8, fleet_size=2, **settings)
            await submit_tiny_job(operator, model_directory, running, "running", 2, 2048)
            queued = JobSpec(rounds=3, secure_aggregation=False, **settings)
            await operator.submit_job(JobSubmission("queued", queued, origin=origin))
            await wait_for_version("running", 2)
            for node_id in ("coordinator-3", "key-holder-3"):  # Their disks stay behind.
                cluster.kill_node(node_id)
            await wait_for_version("running", 5)
            await asyncio.sleep(0.15)
        await asyncio.sleep(1.0)
        statuses = [await operator.get_job(job_id) for job_id in ("finished", "running", "queued")]
        assert [status.phase for status in statuses] == ["finished", "running", "queued"]
        await export_job(operator, "running", root / "private-export")
        create_backup(cluster.get_node_directory("coordinator-1"), root / "backup")
    (root / "manifest_digests.json").write_text(
        json.dumps({item.job_id: item.manifest_digests for item in statuses})
    )
    shutil.rmtree(root / "cluster" / "logs")


if __name__ == "__main__":
    os.environ["PATH"] = ""  # etcd's directories are large, and every start discards them.
    extend_lifetimes()
    with tempfile.TemporaryDirectory() as root, tempfile.TemporaryDirectory() as model_directory:
        asyncio.run(write_data(Path(root), Path(model_directory)))
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(root, ".")
