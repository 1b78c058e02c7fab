"""Which ended jobs a submission deletes, and how the operator learns of it."""

import asyncio
import contextlib
import os
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fedlap.cli.job import app
from fedlap.coordinator.api.retention import Retention
from fedlap.coordinator.server import run_coordinator
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.runtime.config import load_node_config, update_node_settings
from fedlap.storage.blobs import BlobStore
from fedlap.transport.config import write_access_profile
from tests.coordinator.fleet import run_clients, run_servers, run_tasks, wait_for_phase
from tests.support.trainer import TinyTrainer, create_tiny_model, submit_tiny_job

SPEC = JobSpec(rounds=1, clients_per_round=2, local_steps=2)


async def continue_job(operator, job_id, origin_id, version=0):
    return await operator.submit_job(JobSubmission(job_id, SPEC, origin=VersionReference(origin_id, version)))


async def list_job_ids(operator):
    return [job.job_id for job in (await operator.list_jobs()).jobs]


async def test_every_job_is_kept_by_default(tmp_path):
    job_ids = [f"job-{index}" for index in range(14)]
    async with run_servers(tmp_path) as operator:
        for job_id in job_ids:
            await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id)
            await operator.control_job(job_id, "cancel")
        assert await list_job_ids(operator) == job_ids


async def test_a_continuation_without_a_round_outlives_older_jobs(tmp_path):
    async with run_servers(tmp_path, retained_job_count=2) as operator:
        async with run_clients(tmp_path, [TinyTrainer(), TinyTrainer()]):
            for job_id in ("first", "second"):
                await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id)
                await wait_for_phase(operator, job_id, "finished")
        await continue_job(operator, "running", "second", 1)
        await wait_for_phase(operator, "running", "running")
        await continue_job(operator, "copy", "first", 1)
        await operator.control_job("copy", "cancel")
        await continue_job(operator, "new", "second", 1)
        assert await list_job_ids(operator) == ["second", "running", "copy", "new"]


async def test_an_expiry_is_printed_and_audited_and_its_submission_can_be_repeated(tmp_path):
    async with run_servers(tmp_path, retained_job_count=1) as operator:
        for job_id in ("first", "second"):
            await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id)
            await wait_for_phase(operator, job_id, "running")
            await operator.control_job(job_id, "cancel")
        statuses = [await continue_job(operator, "third", "second") for _ in range(2)]
        assert [status.expired_job_ids for status in statuses] == [("first",), ("first",)]
        await wait_for_phase(operator, "third", "running")
        await operator.control_job("third", "cancel")

        (job_path := tmp_path / "job.toml").write_text("rounds = 1\nclients_per_round = 2\n")
        write_access_profile(path := tmp_path / "a.toml", create_access_profile(tmp_path, "operator", "a"))
        arguments = ["submit", str(job_path), "--from", "third", "--profile", str(path)]
        assert "Deleted job second" in (await asyncio.to_thread(CliRunner().invoke, app, arguments)).stderr
        entries = [entry for entry in await operator.read_audit_log() if entry.action == "expire"]
        assert [(item.target, item.actor.subject) for item in entries] == [
            ("first", "operator"),
            ("second", "a"),
        ]


@pytest.mark.parametrize(("stored_count", "expected_count"), [(10, None), (3, 3)])
def test_the_default_that_earlier_releases_wrote_is_no_limit(tmp_path, stored_count, expected_count):
    source = Path(__file__).parents[1] / "security/format_1/nodes/coordinator-1/node.toml"
    path = Path(shutil.copy(source, tmp_path))
    path.write_text(
        path.read_text().replace("retained_job_count = 10", f"retained_job_count = {stored_count}")
    )
    assert load_node_config(tmp_path).retained_job_count == expected_count
    update_node_settings(tmp_path, thread_limit=1)
    assert load_node_config(tmp_path).retained_job_count == expected_count
    update_node_settings(tmp_path, retained_job_count=10)
    assert load_node_config(tmp_path).retained_job_count == 10


async def test_a_restart_applies_the_limit_on_a_full_disk(tmp_path, monkeypatch):
    directory = get_node_directory(tmp_path, "coordinator-1")
    async with run_servers(tmp_path) as operator:
        for job_id in ("first", "second", "third"):
            await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id)
            await wait_for_phase(operator, job_id, "running")
            await operator.control_job(job_id, "cancel")
    usage, expected_ids = shutil.disk_usage(tmp_path), ["first", "second", "third"]
    for free_bytes, job_count in ((0, 3), (2**30, 1), (0, 1)):
        update_node_settings(directory, retained_job_count=job_count)
        monkeypatch.setattr(shutil, "disk_usage", lambda path, size=free_bytes: usage._replace(free=size))
        is_applied = (free_bytes, job_count) == (0, 1)
        profile = create_access_profile(tmp_path, "operator", "operator")
        async with run_tasks([run_coordinator(directory)]), OperatorClient(profile, 120) as operator:
            assert await list_job_ids(operator) == (expected_ids[2:] if is_applied else expected_ids)
            assert ((await operator.read_audit_log())[-1].action == "expire") == is_applied
        assert not (is_applied and (directory / "data/reserve").exists())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the free bytes count")
async def test_a_disk_without_inodes_counts_as_full(tmp_path, monkeypatch):
    directory = get_node_directory(tmp_path, "coordinator-1")
    async with run_servers(tmp_path) as operator:
        for job_id in ("first", "second"):
            await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id)
            await operator.control_job(job_id, "cancel")
    update_node_settings(directory, retained_job_count=1)
    status = os.statvfs_result((4096, 4096, *[2**20] * 3, 1000, 1, 1, 0, 255))
    monkeypatch.setattr(os, "statvfs", lambda path: status)
    profile = create_access_profile(tmp_path, "operator", "operator")
    async with run_tasks([run_coordinator(directory)]), OperatorClient(profile, 120) as operator:
        assert len(await list_job_ids(operator)) == 1


def limit_disk(monkeypatch, directory, free_bytes):
    """Give the coordinator a disk with `free_bytes`, whose use follows its blobs."""
    blob_directory = get_node_directory(directory, "coordinator-1") / "data/blobs"

    def measure_blobs():
        size_bytes = 0
        for path in blob_directory.iterdir():
            with contextlib.suppress(FileNotFoundError):
                size_bytes += path.stat().st_size
        return size_bytes

    usage, total_bytes = shutil.disk_usage(directory), measure_blobs() + free_bytes
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=total_bytes - measure_blobs()))


@pytest.mark.parametrize("free_bytes", [2**19, 6 * 2**20], ids=["at_the_upload", "at_the_submission"])
async def test_a_model_that_needs_the_space_of_surplus_jobs_deletes_them_first(
    tmp_path, monkeypatch, free_bytes
):
    store = BlobStore(tmp_path / "model")
    async with run_servers(tmp_path, retained_job_count=1) as operator:
        for job_id, parameter_count in (("first", 2**22), ("second", 2**10)):
            await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id, parameter_count=parameter_count)
            await operator.control_job(job_id, "cancel")
        limit_disk(monkeypatch, tmp_path, free_bytes)
        too_large = JobSubmission("large", SPEC, create_tiny_model(store, parameter_count=2**23))
        with pytest.raises(ConflictError, match="does not fit"):
            await operator.submit_job(too_large, store.get_path)
        submission = JobSubmission("third", SPEC, create_tiny_model(store, parameter_count=2**18))
        await operator.check_submission(submission)
        assert await list_job_ids(operator) == ["first", "second"]

        assert (await operator.submit_job(submission, store.get_path)).expired_job_ids == ("first",)
        assert await list_job_ids(operator) == ["second", "third"]


def test_a_refusal_names_the_jobs_that_were_deleted_for_the_submission():
    retention = Retention(1, unreported_ids={"alice": ("first",)})
    with pytest.raises(ConflictError, match="Deleted first"), retention.report_deletions("alice"):
        raise ConflictError("full")
    assert not retention.unreported_ids
