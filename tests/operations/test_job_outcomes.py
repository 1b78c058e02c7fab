"""A script neither ships an unfinished model unawares, nor submits one job twice."""

import asyncio
import json
import re
import shutil
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedlap import operations
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.errors import ConflictError, IntegrityError, InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.layout import FROZEN_FILE_NAME, Asset
from fedlap.protocol.operator_messages import ImportedModel, JobStatus, JobSubmission, VersionReference
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.revocations.test_list import SERVERS, run_nodes
from tests.support.checkpoints import create_checkpoint
from tests.support.cluster import provision_cluster, wait_until
from tests.support.trainer import TinyTrainer, create_tiny_model, submit_tiny_job

PAGE = (Path(__file__).parents[2] / "docs" / "operations-api.md").read_text()
SPEC = JobSpec(rounds=2, clients_per_round=2)


class CheckpointTrainer(TinyTrainer):
    def load_model(self, job, asset_directory, read_block):
        self._job = job
        self.blocks = [read_block(block).copy() for block in range(len(job.layout.blocks))]
        return self.example_count


async def run_example(directory):
    program = re.search(r"```python\n(.*?)```", PAGE, re.DOTALL)[1]
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", program, cwd=directory, stderr=asyncio.subprocess.PIPE
    )
    _, error_output = await process.communicate()
    return process.returncode, error_output.decode()


async def test_the_documented_example_fails_at_a_pause_and_its_repetition_finishes_the_same_job(tmp_path):
    create_checkpoint(tmp_path / "model")
    (tmp_path / "job.toml").write_text(
        'model = "model"\nrounds = 3\nclients_per_round = 2\nprivacy_epsilon = 8\nfleet_size = 2\n'
    )
    async with run_servers(tmp_path / "cluster") as operator:

        async def list_jobs():
            assert not example.done(), example.result()
            return (await operator.list_jobs()).jobs

        example = asyncio.create_task(run_example(tmp_path))
        (job,) = await wait_until(list_jobs)
        await wait_for_phase(operator, job.job_id, "running")
        await operator.control_job(job.job_id, "pause")
        exit_status, error_output = await example
        assert exit_status == 1 and "it is paused at version 0 of 3" in error_output
        assert not (tmp_path / "tuned").exists()

        await operator.control_job(job.job_id, "resume")
        async with run_clients(tmp_path / "cluster", [CheckpointTrainer(), CheckpointTrainer()]):
            assert await run_example(tmp_path) == (0, "")
        assert len((await operator.list_jobs()).jobs) == 1
    export = operations.verify_export(tmp_path / "tuned")
    assert (export.job_id, export.version, export.is_finished) == (job.job_id, 3, True)


async def test_wait_for_job_raises_at_its_timeout_and_at_a_cancellation(tmp_path):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        await wait_for_phase(operator, "job", "running")
        with pytest.raises(operations.JobNotFinishedError, match="it is running"):
            await operations.wait_for_job(operator, "job", timeout_seconds=0.1)
        await operator.control_job("job", "cancel")
        with pytest.raises(operations.JobNotFinishedError) as caught:
            await operations.wait_for_job(operator, "job")
        assert caught.value.status.phase == "cancelled"


async def test_an_unfinished_export_says_so_and_cannot_be_relabelled(tmp_path, caplog, run_command):
    directory, expected_text = tmp_path / "export", "unfinished: it has 0 of its job's 2 rounds"
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        assert not (await operations.export_job(operator, "job", directory)).is_finished
    assert expected_text in caplog.text and expected_text in run_command("verify", directory).output
    provenance = json.loads((path := directory / "fedlap_provenance.json").read_text())
    assert provenance["is_finished"] is False
    path.write_text(json.dumps(provenance | {"is_finished": True}))
    with pytest.raises(IntegrityError, match="is_finished"):
        operations.verify_export(directory)


async def test_one_key_creates_one_job(tmp_path):
    blobs = BlobStore(tmp_path / "model", is_durable=False)
    model = create_tiny_model(blobs)
    async with run_servers(tmp_path / "cluster") as operator:

        def submit_job(job_id, key="January", spec=SPEC, model=model):
            return operator.submit_job(JobSubmission(job_id, spec, model, None, key), blobs.get_path)

        statuses = await asyncio.gather(*(submit_job(f"job-{index}") for index in range(3)))
        (job_id,) = {status.job_id for status in statuses}
        await operator.control_job(job_id, "cancel")
        moved_model = replace(model, layout=replace(model.layout, source="moved"))
        assert (await submit_job("later", model=moved_model)).phase == "cancelled"
        with pytest.raises(ConflictError, match=f"'January' belongs to job {job_id}"):
            await submit_job("longer", spec=replace(SPEC, rounds=3))
        for key in ("", "a" * 256):
            with pytest.raises(InvalidInputError, match="idempotency_key"):
                await submit_job("invalid", key)
        assert len((await operator.list_jobs()).jobs) == 1
        assert (await submit_job("next", "February")).job_id != job_id


async def test_a_repetition_after_an_upgrade_may_have_other_derived_assets_but_no_other_weights(
    tmp_path, monkeypatch
):
    blobs = BlobStore(tmp_path / "model", is_durable=False)
    model = create_tiny_model(blobs)

    async with run_servers(tmp_path / "cluster") as operator:

        def submit_job(tokenizer=b"first", frozen_tensors=b"first", block_digests=model.block_digests):
            files = {"tokenizer.json": tokenizer, FROZEN_FILE_NAME: frozen_tensors}
            assets = tuple(Asset(name, blobs.write_blob(data), len(data)) for name, data in files.items())
            imported_model = ImportedModel(replace(model.layout, assets=assets), block_digests)
            return operator.submit_job(
                JobSubmission("job", SPEC, imported_model, None, "key"), blobs.get_path
            )

        job_id = (await submit_job()).job_id
        with pytest.raises(ConflictError):
            await submit_job(tokenizer=b"edited")
        monkeypatch.setattr("importlib.metadata.version", lambda name: "99.0.0")
        assert (await submit_job(tokenizer=b"rewritten")).job_id == job_id
        for change in ({"frozen_tensors": b"other"}, {"block_digests": model.block_digests[::-1]}):
            with pytest.raises(ConflictError):
                await submit_job(**change)


async def test_the_repetition_of_a_job_that_a_restore_dropped_has_its_account_and_a_new_id(tmp_path):
    blobs = BlobStore(tmp_path / "model", is_durable=False)
    spec = replace(SPEC, privacy_epsilon=8.0, fleet_size=2)
    submission = JobSubmission("ignored", spec, create_tiny_model(blobs), None, "January")
    provision_cluster(directory := tmp_path / "cluster")
    coordinator = get_node_directory(directory, "coordinator-1")

    async def submit_job(backup_name):
        """Back up, submit, and return the job's id and account."""
        async with (
            run_nodes(directory, *SERVERS),
            operations.open_operator_client(directory / "operator.toml") as operator,
        ):
            await operator.list_jobs()
            await asyncio.to_thread(operations.create_backup, coordinator, tmp_path / backup_name)
            status = await operator.submit_job(submission, blobs.get_path)
            await operator.download_blob(status.descriptor_digest, blobs)
        descriptor = json.loads(blobs.read_blob(status.descriptor_digest))
        return status.job_id, descriptor["masking"]["guarantee"]["account"]

    def restore_coordinator(backup_name):
        shutil.rmtree(coordinator / "data")
        operations.restore_backup(tmp_path / backup_name, coordinator)

    dropped_id, dropped_account = await submit_job("without_job")
    assert await submit_job("with_job") == (dropped_id, dropped_account)
    restore_coordinator("without_job")
    job_id, account = await submit_job("unused-1")
    assert job_id != dropped_id and account == dropped_account
    restore_coordinator("with_job")
    assert await submit_job("unused-2") == (dropped_id, dropped_account)


async def test_an_http_submission_needs_a_key_or_a_job_id(tmp_path):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        (url,) = await operator.get_node_statuses()

        def post_body(**fields):
            body = {"spec": SPEC, "origin": VersionReference("job", 0), **fields}
            return operator.http.request_json(
                "POST", f"{url}/operator/v1/jobs", body, JobStatus, timeout_seconds=60
            )

        assert len({(await post_body(idempotency_key="key")).job_id for _ in range(2)}) == 1
        with pytest.raises(InvalidInputError, match="job_id or an idempotency_key"):
            await post_body()
