"""Writes release_0_4_0.tar.xz. Run it with the interpreter, and in a checkout, of commit 41b05ef:

PYTHONPATH=src:. .venv/bin/python write_release_0_4_0.py OUTPUT.tar.xz
"""

import asyncio
import datetime
import json
import os
import re
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.operations import key_holder_access
from fedlap.operations.backup import create_backup
from fedlap.operations.jobs import export_job
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.security import certificates, tokens
from fedlap.transport.config import write_access_profile
from tests.support.clients import Device, run_devices
from tests.support.cluster import reserve_base_port, reserve_port, run_cluster, wait_until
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


async def run_command(command):
    result = await asyncio.to_thread(CliRunner().invoke, app, command, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


async def replace_node(cluster, command_group, node_id):
    """Follow the printed steps. The old machine's directory stays in replaced/."""
    cluster.kill_node(node_id)
    shutil.copytree(cluster.get_node_directory(node_id), f"replaced/{node_id}")
    shutil.rmtree(cluster.get_node_directory(node_id) / "data")
    steps = await run_command(f"{command_group} replace {node_id}")
    cluster.start_node(node_id)
    await cluster.wait_until_ready()
    for command in re.findall(r"`fedlap (\S+ revoke \S+)`", steps):
        print(await run_command(command))


async def run_jobs(cluster, devices, model_directory):
    operator = cluster.operator

    async def wait_for_version(job_id, version):
        async def has_version():
            return (await operator.get_job(job_id)).latest_version >= version

        await wait_until(has_version)

    async def submit_model(job_id, **settings):
        await submit_tiny_job(operator, model_directory, JobSpec(**settings), job_id, 2, 2048)

    async def continue_job(job_id, origin_id, **settings):
        origin = VersionReference(origin_id, (await operator.get_job(origin_id)).latest_version)
        await operator.submit_job(JobSubmission(job_id, JobSpec(**settings), origin=origin))

    async with run_devices(*devices):
        await submit_model("finished", rounds=18, **SETTINGS)
        await wait_for_version("finished", 18)
        await continue_job("plain", "finished", rounds=3, secure_aggregation=False, **SETTINGS)
        await submit_model("noisy", rounds=4, **NOISY_SETTINGS)
        await wait_for_version("noisy", 4)
        await replace_node(cluster, "cluster", "coordinator-2")
        await replace_node(cluster, "cluster", "aggregator-1")
        await replace_node(cluster, "key-holder", "key-holder-2")
        await submit_model("cancelled", rounds=24, **NOISY_SETTINGS)
        await wait_for_version("cancelled", 3)
        await operator.control_job("cancelled", "cancel")
        await continue_job("running", "cancelled", rounds=16, **NOISY_SETTINGS)
        await continue_job("queued", "plain", rounds=3, secure_aggregation=False, **SETTINGS)
        await continue_job("queued-masked", "finished", rounds=3, **SETTINGS)
        await wait_for_version("running", 2)
        for node_id in ("coordinator-3", "key-holder-3"):  # Their disks stay behind.
            cluster.kill_node(node_id)
        await wait_for_version("running", 5)
        await asyncio.sleep(0.15)


async def write_data(root, model_directory):
    async with run_cluster(root / "cluster", 3, 1, key_holder_count=3) as cluster:
        operator, devices = cluster.operator, []
        for name in ("phone-0", "phone-1", "revoked"):
            write_access_profile(root / f"{name}.toml", profile := cluster.create_profile("device", name))
            devices.append(Device(profile, root / name))
            devices[-1].trainer.step_seconds = 0.1
        await run_command("token revoke subject:revoked")
        await run_command("key-holder revoke subject:revoked")
        await run_jobs(cluster, devices[:2], model_directory)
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


async def write_separate_parties():
    """A cluster with a grant of another party's key holder. Their nodes have never run."""
    await run_command(f"key-holder init 127.0.0.1:{reserve_port()} --directory separate/key-holders")
    await run_command("key-holder grant separate/grant.toml --directory separate/key-holders")
    await run_command(
        f"cluster init --coordinators 1 --aggregators 1 --key-holders 0 --base-port {reserve_base_port()} "
        "--cluster separate/cluster"
    )
    await run_command("cluster add-key-holders --grant separate/grant.toml --cluster separate/cluster")


if __name__ == "__main__":
    os.environ["PATH"] = ""  # etcd's directories are large, and every start discards them.
    output_path = Path(sys.argv[1]).absolute()
    extend_lifetimes()
    with tempfile.TemporaryDirectory() as root, tempfile.TemporaryDirectory() as model_directory:
        os.chdir(root)
        asyncio.run(write_separate_parties())
        asyncio.run(write_data(Path(root), Path(model_directory)))
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(root, ".")
