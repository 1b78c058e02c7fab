"""Writes release_5ec8c67f.tar.xz. Run it with the interpreter, and in a checkout, of commit 5ec8c67f:

PYTHONPATH=$PWD/src:$PWD .venv/bin/python write_release_5ec8c67f.py OUTPUT.tar.xz
"""

import asyncio
import json
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client import DiskStore
from fedlap.operations import create_backup, export_job
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.transport.config import write_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import run_cluster, wait_until
from tests.support.trainer import submit_tiny_job
from tests.upgrade.write_release_0_5_0 import NOISY_SETTINGS, SETTINGS, extend_lifetimes

PLAIN_SETTINGS = SETTINGS | {"secure_aggregation": False}
# A job has format 6 if it trains more than 21,845 values of a block.
PARAMETER_COUNT = 36_000


async def run_jobs(operator, devices, model_directory):
    async def wait_for_status(job_id, is_expected):
        async def has_status():
            return is_expected(await operator.get_job(job_id))

        await wait_until(has_status, 300)

    async def continue_job(job_id, origin_id, version, **settings):
        origin = VersionReference(origin_id, version)
        await operator.submit_job(JobSubmission(job_id, JobSpec(**settings), origin=origin))

    # Round 4 then stays open with one update, whose cost the key holders have recorded.
    devices[1].should_hold = lambda update: update.job_id == "running" and update.round >= 4
    async with run_devices(*devices):
        spec = JobSpec(rounds=4, **PLAIN_SETTINGS)
        await submit_tiny_job(operator, model_directory, spec, "finished", 2, 2048)
        await wait_for_status("finished", lambda status: status.phase == "finished")
        await continue_job("paused", "finished", 4, rounds=20, **PLAIN_SETTINGS)
        await wait_for_status("paused", lambda status: status.latest_version >= 2)
        await operator.control_job("paused", "pause")
        spec = JobSpec(rounds=10, upload_bits=16, **NOISY_SETTINGS)
        await submit_tiny_job(operator, model_directory, spec, "running", 2, PARAMETER_COUNT)
        await wait_for_status(
            "running", lambda status: status.latest_version == 3 and status.open_rounds[0].delivered_count
        )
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
    (root / "statements.json").write_text(json.dumps({item.job_id: item.privacy for item in statuses}))
    with DiskStore(root / "phone-0") as store:
        (root / "ledger.json").write_bytes(msgspec.json.encode((await store.load_record()).ledger))
    shutil.rmtree(root / "cluster" / "logs")


if __name__ == "__main__":
    output_path = Path(sys.argv[1]).absolute()
    extend_lifetimes()
    with tempfile.TemporaryDirectory() as root, tempfile.TemporaryDirectory() as model_directory:
        os.chdir(root)
        asyncio.run(write_data(Path(root), Path(model_directory)))
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(root, ".")
