"""examples/javascript against the golden vectors and real servers."""

import asyncio
import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedlap.aggregation.masking.masked_format import MaskedHeader, get_sum_offset
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.codec.floats import convert_to_float32
from fedlap.codec.stripes import get_block_values
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.manifest import Manifest
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.security.certificates import create_certificate_authority, issue_certificate
from fedlap.simulation import history
from fedlap.simulation.audit.ledger import load_ledger
from fedlap.simulation.audit.privacy import compute_chi_squared
from fedlap.simulation.audit.sampling import UploadOrder
from fedlap.simulation.fleet.spec import Behaviour
from fedlap.simulation.history_files import History, HistoryWriter
from fedlap.storage.blobs import BlobStore
from fedlap.transport.config import EnrolmentFile, load_access_profile, write_access_profile, write_toml_file
from tests.coordinator.fleet import wait_for_status
from tests.javascript.openapi import Exchange, validate_request, validate_response
from tests.support.cluster import run_cluster
from tests.support.fleet import audit_run, open_model_store, run_fleet
from tests.support.trainer import create_tiny_model

pytestmark = pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")

TEST_DIRECTORY = Path(__file__).parent
MAIN_SCRIPT = TEST_DIRECTORY.parents[1] / "examples" / "javascript" / "main.mjs"


@contextlib.asynccontextmanager
async def start_script(script_path, cluster_directory, client_id, *arguments):
    profile_path = cluster_directory / f"{client_id}.toml"
    write_access_profile(profile_path, create_access_profile(cluster_directory, "device", client_id))
    process = await asyncio.create_subprocess_exec(
        "node", script_path, profile_path, *arguments, stdout=subprocess.PIPE
    )
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
            await process.communicate()


async def read_output_lines(process):
    output, _ = await asyncio.wait_for(process.communicate(), 200)
    assert process.returncode == 0
    return output.decode().splitlines()


def create_update_record(fields, job, payload_directory):
    """Complete the client's record from its payload, and write the sample that the audit reads."""
    payload = (path := payload_directory / fields["digest"]).read_bytes()
    header = MaskedHeader.parse(payload)
    order = UploadOrder(header.parameter_count, job.masking.max_stripes)
    delta = np.fromfile(path.with_suffix(".delta"), np.float32)
    delta[order.list_value_indices(order.error_chunks)].tofile(history.get_sample_path(path))
    mask_bytes = payload[get_sum_offset(0, header.ring_bits) :][:12]
    masking = history.UpdateMasking(
        header.time_share, 0.0, compute_chi_squared(payload), mask_bytes, header.norm_factor
    )
    return history.UpdateCreated(**fields | {"secret": bytes.fromhex(fields["secret"])}, masking=masking)


def test_golden_vectors():
    result = subprocess.run(["node", TEST_DIRECTORY / "vectors.test.mjs"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize(
    "settings",
    [{}, {"privacy_epsilon": 8.0, "fleet_size": 3}, {"upload_bits": 16, "download": "raw", "overlap": False}],
    ids=["defaults", "private", "no compression or overlap"],
)
async def test_client_is_counted_beside_python_clients_and_passes_the_audit(tmp_path, settings):
    model = create_tiny_model(open_model_store(tmp_path), parameter_count=70_001)
    spec = JobSpec(rounds=6, clients_per_round=3, min_updates=3, local_steps=4, **settings)
    payload_directory = history.get_payload_directory(tmp_path / "history")
    payload_directory.mkdir(parents=True)
    script_path = TEST_DIRECTORY / "recorded_client.mjs"
    # With one Python phone too few, no round commits without the JavaScript client.
    async with (
        run_fleet(tmp_path, model, spec, Behaviour(train_seconds=0.1), spare_phone_count=-1) as run,
        start_script(script_path, tmp_path / "cluster", "javascript", payload_directory) as process,
    ):
        lines = await read_output_lines(process)

    exchanges, job = [], load_ledger(History(tmp_path / "history")).job
    with HistoryWriter(tmp_path / "history", "javascript") as writer:
        for fields in map(json.loads, lines):
            type_name = fields.pop("type")
            if type_name == "Exchange":
                exchanges.append(msgspec.convert(fields, Exchange))
            elif type_name == "UpdateCreated":
                writer.write_record(create_update_record(fields, job, payload_directory))
            else:
                writer.write_record(getattr(history, type_name)(**fields))
    installs = {(item.client_id, item.version) for item in run.list_records(history.VersionInstalled)}
    assert ("javascript", spec.rounds) in installs
    contributor_ids = [
        {item.client_id for item in contributors.contributions}
        for _, contributors in load_ledger(run.history).list_rounds()
    ]
    assert contributor_ids == [{"javascript", "phone-0", "phone-1"}] * spec.rounds
    assert audit_run(tmp_path) == []

    for exchange in exchanges:
        validate_request(exchange)
    outcomes = {(validate_response(exchange), exchange.status) for exchange in exchanges}
    assert outcomes >= {("checkIn", 200), ("downloadBlob", 200), ("downloadRevision", 206)}
    assert outcomes >= {("sendUpdate", 200), ("getUpdateStatus", 200)}


async def test_masked_updates_are_accepted_and_move_the_model_by_their_mean(tmp_path):
    blobs = open_model_store(tmp_path)
    model = create_tiny_model(blobs)
    spec = JobSpec(
        rounds=1, clients_per_round=2, local_steps=2, learning_rate=1e-3, revision_precision="full"
    )
    async with (
        run_cluster(tmp_path / "cluster", 1, 1) as cluster,
        start_script(MAIN_SCRIPT, cluster.directory, "first") as first,
        start_script(MAIN_SCRIPT, cluster.directory, "second") as second,
    ):
        await cluster.operator.submit_job(JobSubmission("example", spec, model), blobs.get_path)
        await asyncio.gather(read_output_lines(first), read_output_lines(second))
        status = await cluster.operator.get_job("example")
        stored = BlobStore(cluster.get_node_directory("coordinator-1") / "data" / "blobs")
    job = decode_message(stored.read_blob(status.descriptor_digest), JobDescriptor)
    expected_decay = min(2e-3, job.masking.clip_level * job.masking.scale)
    change = decode_message(stored.read_blob(status.manifest_digests[1]), Manifest).change
    whole_block = convert_to_float32(
        np.frombuffer(blobs.read_blob(model.block_digests[change.block]), "u2"), "bfloat16"
    )
    new = np.frombuffer(stored.read_blob(change.master), np.float32)
    old = get_block_values(job, change.block).gather(whole_block)
    decay = (np.abs(old) - np.abs(new))[np.abs(old) > 5e-3] / job.server_learning_rate
    assert decay.mean() == pytest.approx(expected_decay, rel=0.05) and decay.std() < expected_decay / 4
    assert status.history[0].train_loss == pytest.approx(np.linalg.norm(whole_block), rel=0.15)


async def test_enrolled_clients_finish_a_private_job_and_keep_their_ledgers(tmp_path):
    blobs = open_model_store(tmp_path)
    spec = JobSpec(rounds=5, clients_per_round=2, local_steps=2, privacy_epsilon=8.0, fleet_size=2)
    async with run_cluster(tmp_path / "cluster", 1, 1) as cluster:
        profile = create_access_profile(cluster.directory, "device", "first")
        enrolment = msgspec.structs.replace(profile.privacy, max_epsilon=None)
        write_toml_file(tmp_path / "enrolment.toml", EnrolmentFile(enrolment))
        options = ("--enrolment", tmp_path / "enrolment.toml", "--ledger", tmp_path / "ledger.json")
        async with (
            start_script(MAIN_SCRIPT, cluster.directory, "first", *options) as first,
            start_script(MAIN_SCRIPT, cluster.directory, "second") as second,
        ):
            submission = JobSubmission("example", spec, create_tiny_model(blobs))
            await cluster.operator.submit_job(submission, blobs.get_path)
            outputs = await asyncio.gather(read_output_lines(first), read_output_lines(second))
        assert all("finished at version 5" in lines[-1] for lines in outputs)
        for path in (tmp_path / "ledger.json", cluster.directory / "second.toml.ledger.json"):
            (charges,) = json.loads(path.read_text())["jobs"].values()
            assert list(map(int, charges["round_costs"])) == [1, 2, 3, 4, 5]
            assert charges["cost"] == pytest.approx(compute_max_cost(8.0), rel=1e-4)

        async with start_script(MAIN_SCRIPT, cluster.directory, "first", *options) as first:
            spec = msgspec.structs.replace(spec, privacy_epsilon="inf")
            await cluster.operator.submit_job(JobSubmission("weaker", spec, submission.model), blobs.get_path)
            status = await wait_for_status(cluster.operator, "weaker", lambda status: status.client_refusals)
            assert "at most 8" in str(status.client_refusals) and await first.wait() == 1


async def test_jobs_of_two_clusters_with_equal_ids_have_separate_budgets(tmp_path):
    blobs = open_model_store(tmp_path)
    spec = JobSpec(rounds=2, clients_per_round=2, local_steps=2, privacy_epsilon=8.0, fleet_size=2)
    submission, exit_statuses = JobSubmission("example", spec, create_tiny_model(blobs)), []
    for directory in (tmp_path / "first-cluster", tmp_path / "second-cluster"):
        async with (
            run_cluster(directory, 1, 1) as cluster,
            start_script(MAIN_SCRIPT, directory, "first", "--ledger", tmp_path / "first.json") as first,
            start_script(MAIN_SCRIPT, directory, "second", "--ledger", tmp_path / "second.json") as second,
        ):
            await cluster.operator.submit_job(submission, blobs.get_path)
            await asyncio.wait_for(asyncio.gather(first.communicate(), second.communicate()), 200)
            exit_statuses.append((first.returncode, second.returncode))
    assert exit_statuses == [(0, 0), (0, 0)]


def test_faults_of_servers_proxies_and_files(tmp_path):
    authority = create_certificate_authority()
    node = issue_certificate(authority, "node", ["127.0.0.1"])
    files = {
        "ca.pem": authority.public,
        "certificate.pem": node.public,
        "key.pem": node.private,
    }
    for name, content in files.items():
        (tmp_path / name).write_text(content)
    command = ["node", TEST_DIRECTORY / "faults.test.mjs"]
    result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert result.returncode == 0, result.stdout


def test_resyncs_policy_changes_and_moves_between_jobs(tmp_path):
    command = ["node", TEST_DIRECTORY / "jobs.test.mjs"]
    result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path, timeout=600)
    assert result.returncode == 0, result.stdout


async def test_running_client_follows_a_stricter_policy(tmp_path):
    blobs = open_model_store(tmp_path)
    submission = JobSubmission(
        "example", JobSpec(rounds=10_000, clients_per_round=2), create_tiny_model(blobs)
    )
    async with (
        run_cluster(tmp_path / "cluster", 1, 1) as cluster,
        start_script(MAIN_SCRIPT, cluster.directory, "first") as first,
        start_script(MAIN_SCRIPT, cluster.directory, "second"),
    ):
        await cluster.operator.submit_job(submission, blobs.get_path)
        await wait_for_status(cluster.operator, "example", lambda status: status.latest_version >= 2)
        profile = load_access_profile(path := cluster.directory / "first.toml")
        privacy = msgspec.structs.replace(profile.privacy, max_epsilon=None)
        write_access_profile(path, msgspec.structs.replace(profile, privacy=privacy))

        await asyncio.wait_for(first.communicate(), 60)
        status = await wait_for_status(cluster.operator, "example", lambda status: status.client_refusals)
    assert first.returncode == 1 and "at most 8" in str(status.client_refusals)


async def test_command_finishes_a_job_after_losing_the_leader_and_an_aggregator(tmp_path):
    blobs = open_model_store(tmp_path)
    spec = JobSpec(rounds=60, clients_per_round=2, min_updates=2, local_steps=4)
    submission = JobSubmission("example", spec, create_tiny_model(blobs))
    async with (
        run_cluster(tmp_path / "cluster", 3, 2) as cluster,
        start_script(MAIN_SCRIPT, cluster.directory, "first") as first,
        start_script(MAIN_SCRIPT, cluster.directory, "second") as second,
    ):
        leader_id = await cluster.find_leader_id()
        await cluster.operator.submit_job(submission, blobs.get_path)
        await wait_for_status(cluster.operator, "example", lambda status: status.latest_version >= 2)
        cluster.kill_node(leader_id)
        cluster.kill_node("aggregator-1")
        outputs = await asyncio.gather(read_output_lines(first), read_output_lines(second))
        status = await cluster.operator.get_job("example")

    expected_line = f"job example finished at version {spec.rounds}, manifest {status.manifest_digests[-1]}"
    assert [lines[-1] for lines in outputs] == [expected_line] * 2
