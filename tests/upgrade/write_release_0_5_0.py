"""Writes release_0_5_0.tar.xz. Run it with the interpreter, and in a checkout, of commit 52950b07:

PYTHONPATH=src:. .venv/bin/python write_release_0_5_0.py OUTPUT.tar.xz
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

from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.operations import create_backup, export_job
from fedlap.operations.custody import key_holder_access
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.security import certificates, tokens
from fedlap.transport.config import write_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import run_cluster, wait_until
from tests.support.trainer import submit_tiny_job

CENTURY = datetime.timedelta(days=36_500)
SETTINGS = {"clients_per_round": 2, "local_steps": 3}
NOISY_SETTINGS = SETTINGS | {"privacy_epsilon": 8, "fleet_size": 2}


def extend_lifetimes():
    """Make every credential valid from 20 years ago, for a century."""
    certificates.AUTHORITY_LIFETIME = certificates.NODE_LIFETIME = key_holder_access.NODE_LIFETIME = CENTURY
    certificates._CLOCK_SKEW = CENTURY / 5
    issue_token = tokens.TokenIssuer.issue_token
    tokens.TokenIssuer.issue_token = lambda issuer, role, subject, _=0, *rest, **options: issue_token(
        issuer, role, subject, CENTURY.total_seconds(), *rest, **options
    )


async def run_jobs(operator, devices, model_directory):
    async def wait_for_version(job_id, version):
        async def has_version():
            return (await operator.get_job(job_id)).latest_version >= version

        await wait_until(has_version, 300)

    async def continue_job(job_id, origin_id, version, **settings):
        origin = VersionReference(origin_id, version)
        await operator.submit_job(JobSubmission(job_id, JobSpec(**settings), origin=origin))

    async with run_devices(*devices):
        await submit_tiny_job(operator, model_directory, JobSpec(rounds=4, **SETTINGS), "finished", 2, 2048)
        await wait_for_version("finished", 4)
        await continue_job("paused", "finished", 4, rounds=8, secure_aggregation=False, **SETTINGS)
        await wait_for_version("paused", 2)
        await operator.control_job("paused", "pause")
        spec = JobSpec(rounds=10, **NOISY_SETTINGS)
        await submit_tiny_job(operator, model_directory, spec, "running", 2, 2048)
        await wait_for_version("running", 3)
        await continue_job("queued", "paused", 1, rounds=2, **SETTINGS)


async def write_data(root, model_directory):
    async with run_cluster(root / "cluster", 3, 1, key_holder_count=3) as cluster:
        operator, devices = cluster.operator, []
        for name in ("phone-0", "phone-1", "revoked"):
            write_access_profile(root / f"{name}.toml", profile := cluster.create_profile("device", name))
            devices.append(Device(profile, root / name))
            devices[-1].trainer.step_seconds = 0.1
        for command in ("token revoke subject:revoked", "key-holder revoke subject:revoked"):
            assert (await asyncio.to_thread(CliRunner().invoke, app, command)).exit_code == 0
        await run_jobs(operator, devices[:2], model_directory)
        await asyncio.sleep(1.0)
        statuses = [await operator.get_job(job.job_id) for job in (await operator.list_jobs()).jobs]
        print(*((job.job_id, job.phase, job.latest_version, job.privacy) for job in statuses), sep="\n")
        await export_job(operator, "finished", root / "export", include_history=True)
        await export_job(operator, "running", root / "private-export")
        create_backup(cluster.get_node_directory("coordinator-1"), root / "backup")
    (root / "manifest_digests.json").write_text(
        json.dumps({item.job_id: item.manifest_digests for item in statuses})
    )
    shutil.rmtree(root / "cluster" / "logs")


if __name__ == "__main__":
    output_path = Path(sys.argv[1]).absolute()
    extend_lifetimes()
    with tempfile.TemporaryDirectory() as root, tempfile.TemporaryDirectory() as model_directory:
        os.chdir(root)
        asyncio.run(write_data(Path(root), Path(model_directory)))
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(root, ".")
