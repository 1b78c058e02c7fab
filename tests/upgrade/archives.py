"""The data of a release, from its archive, and the checks that hold for every release."""

import contextlib
import json
import re
import tarfile
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client import events
from fedlap.model.tensor_file import list_tensors, read_stored_origin, serialise_tensors
from fedlap.operations import verify_export
from fedlap.operations.job_control.jobs import export_job
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.device_messages import CHECK_IN_PATH, CheckIn
from fedlap.protocol.errors import UnauthenticatedError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.transport.config import load_access_profile
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.clients import Device, run_devices
from tests.support.cluster import LocalCluster, reserve_port


def extract_archive(name, tmp_path, monkeypatch):
    """Return `tmp_path` with the archive's content, and its ports replaced by free ones."""
    monkeypatch.setenv("PATH", "")
    with tarfile.open(Path(__file__).with_name(name)) as archive:
        # Debian 12 has Python 3.11.2, whose extractall has no `filter` parameter.
        archive.extraction_filter = lambda member, _: member
        archive.extractall(tmp_path)
    old_ports = re.findall(
        r"port = (\d+)", "".join(path.read_text() for path in tmp_path.rglob("cluster.toml"))
    )
    ports = {port: str(reserve_port()) for port in old_ports}
    for path in tmp_path.rglob("*.toml"):
        path.write_text(
            re.sub(r"(?<=port = |\.0\.0\.1:)\d+", lambda match: ports[match[0]], path.read_text())
        )
    return tmp_path


@contextlib.asynccontextmanager
async def run_nodes(root, is_upgraded_first=True):
    """Yield an operator with the profile that is in the cluster directory."""
    if is_upgraded_first:
        run_command("upgrade", root / "cluster")
    cluster = LocalCluster(root / "cluster")
    try:
        for node_directory in (root / "cluster").glob("**/nodes/*"):
            cluster.start_node(node_directory.name)
        await cluster.wait_until_ready()
        async with OperatorClient(load_access_profile(root / "cluster" / "operator.toml"), 120) as operator:
            yield operator
    finally:
        for node_id in list(cluster.processes):
            cluster.kill_node(node_id)


def run_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output


async def continue_job(root, operator, origin_id, **settings):
    """Train job "next" with the archive's client directories and profiles, and return its verified export."""
    origin = VersionReference(origin_id, (await operator.get_job(origin_id)).latest_version)
    spec = JobSpec(rounds=3, clients_per_round=2, local_steps=3, **settings)
    await operator.submit_job(JobSubmission("next", spec, origin=origin))
    paths = [root / f"phone-{index}.toml" for index in range(2)]
    devices = [Device(load_access_profile(path), path.with_suffix("")) for path in paths]
    async with run_devices(*devices):
        for device in devices:
            await device.wait_for_event(events.JobCompleted, lambda event: event.job_id == "next")
    await export_job(operator, "next", root / "next", include_history=True)
    return verify_export(root / "next")


async def check_jobs(root, operator, phases, has_stored_origin=False):
    """Every version is there and exports, and the revocation holds."""
    for job_id, digests in json.loads((root / "manifest_digests.json").read_text()).items():
        status = await operator.get_job(job_id)
        assert (status.phase, list(status.manifest_digests[: len(digests)])) == (phases[job_id], digests)
        assert [summary.round for summary in status.history] == list(range(1, status.latest_version + 1))
        await export_job(operator, job_id, root / job_id, lambda *_: None, include_history=True)
        assert verify_export(root / job_id).version == status.latest_version
    # Until 0.5.0, the metadata of an export's weights did not name their origin.
    tensors = list_tensors(path := root / "finished" / "model.safetensors")
    origin = f"finished@{(await operator.get_job('finished')).latest_version}"
    assert read_stored_origin(path) == origin
    assert b"".join(serialise_tensors(tensors, origin)) == path.read_bytes()
    stored_origin = origin if has_stored_origin else None
    assert (
        b"".join(serialise_tensors(tensors, stored_origin))
        == (root / "export" / "model.safetensors").read_bytes()
    )
    profile = load_access_profile(root / "revoked.toml")
    async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
        for url in profile.coordinator_urls:
            with pytest.raises(UnauthenticatedError, match="revoked"):
                await http.request_json("POST", url + CHECK_IN_PATH, CheckIn(), timeout_seconds=60)
