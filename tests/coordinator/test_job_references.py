"""The jobs and versions that a submission names: their resolution, and their protection from expiry."""

import asyncio
import shutil

import pytest

from fedlap.coordinator.api.submission import Submission
from fedlap.operations import evaluate_on_clients
from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.job_control.jobs import submit_job_file
from fedlap.protocol.errors import ConflictError, UnavailableError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.runtime.config import update_node_settings
from tests.coordinator.fleet import run_servers, wait_for_phase, wait_for_status
from tests.coordinator.test_evaluation_jobs import run_command, run_fleet
from tests.coordinator.test_retention import SPEC, continue_job, list_job_ids
from tests.support.trainer import submit_tiny_job
from tests.upgrade.archives import extract_archive, run_nodes


def write_job_file(directory, round_count=1):
    (path := directory / "job.toml").write_text(f"rounds = {round_count}\nclients_per_round = 2\n")
    return path


async def add_cancelled_jobs(operator, directory, *job_ids):
    for job_id in job_ids:
        await submit_tiny_job(operator, directory / "model", SPEC, job_id)
        await operator.control_job(job_id, "cancel")


async def test_an_evaluation_by_groups_keeps_its_baseline_and_all_results(tmp_path):
    async with run_fleet(tmp_path, ["de", "de", "en", "en"], retained_job_count=1) as operator:
        await continue_job(operator, "second", "first", 3)
        await wait_for_phase(operator, "second", "finished")
        arguments = "eval", "--federated", "first", "second", "--by", "locale"
        result = await run_command(tmp_path, *arguments)
        assert result.exit_code == 0 and result.stdout.count("held-out loss changes") == 2
        evaluation_ids = (await list_job_ids(operator))[2:]
        assert len(evaluation_ids) == 2 and all(job_id in result.stderr for job_id in evaluation_ids)

        await add_cancelled_jobs(operator, tmp_path, "other")
        assert await list_job_ids(operator) == ["second", *evaluation_ids, "other"]
        arguments = "eval", "--federated", "second@0", "second"
        assert "Deleted" not in (await run_command(tmp_path, *arguments)).stderr
        output = (await run_command(tmp_path, *arguments)).stderr
        assert all(f"Deleted job {job_id}" in output for job_id in evaluation_ids)
        assert (await list_job_ids(operator))[:2] == ["second", "other"]


async def test_an_origin_stays_until_its_continuation_has_ended(tmp_path, monkeypatch):
    has_started, may_continue, store_model = asyncio.Event(), asyncio.Event(), Submission._store_model

    async def delay_first_call(self, job):
        monkeypatch.setattr(Submission, "_store_model", store_model)
        has_started.set()
        await may_continue.wait()
        await store_model(self, job)

    async with run_servers(tmp_path, retained_job_count=1) as operator:
        await add_cancelled_jobs(operator, tmp_path, "origin", "second")
        monkeypatch.setattr(Submission, "_store_model", delay_first_call)
        submission = asyncio.create_task(continue_job(operator, "next", "origin"))
        await has_started.wait()
        await add_cancelled_jobs(operator, tmp_path, "third")
        may_continue.set()
        await submission
        await add_cancelled_jobs(operator, tmp_path, "fourth")
        assert await list_job_ids(operator) == ["origin", "third", "next", "fourth"]
        await operator.control_job("next", "cancel")
        await add_cancelled_jobs(operator, tmp_path, "fifth")
        assert await list_job_ids(operator) == ["next", "fifth"]


@pytest.mark.parametrize("is_restored", [False, True])
async def test_jobs_that_an_upgrade_or_a_restore_cancelled_stay_until_released(
    tmp_path, monkeypatch, is_restored
):
    root = extract_archive("release_0_4_0.tar.xz", tmp_path, monkeypatch)
    directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in directories:
        if is_restored:
            shutil.rmtree(directory / "data")
        update_node_settings(directory, retained_job_count=1)
    if is_restored:
        restore_backup(root / "backup", directories[0])
    interrupted_ids = {"running", "queued", "queued-masked"}
    async with run_nodes(root) as operator:
        await add_cancelled_jobs(operator, tmp_path, "first")
        remaining_ids = set(await list_job_ids(operator))
        assert remaining_ids >= interrupted_ids and len(remaining_ids - interrupted_ids) == 2
        await operator.control_job("queued", "cancel")
        await continue_job(operator, "next", "running")
        await operator.control_job("next", "cancel")
        await add_cancelled_jobs(operator, tmp_path, "second")
        assert await list_job_ids(operator) == ["queued-masked", "next", "second"]


async def test_a_backup_marks_the_jobs_that_it_cancels(tmp_path):
    async with run_servers(tmp_path) as operator:
        await add_cancelled_jobs(operator, tmp_path, "cancelled")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "running")
        directory = get_node_directory(tmp_path, "coordinator-1")
        state = await asyncio.to_thread(create_backup, directory, tmp_path / "backup")
    assert [job.is_interrupted for job in state.jobs] == [False, True]


async def test_an_origin_without_a_version_is_its_last_version(tmp_path):
    path, spec = write_job_file(tmp_path), JobSpec(rounds=10_000, clients_per_round=2, local_steps=2)
    async with run_fleet(tmp_path, ["de", "de"], spec) as operator:
        for command in ("submit", "validate"):
            with pytest.raises(ConflictError, match=r"is running.*`fedlap job cancel first`.*first@\d"):
                await run_command(tmp_path, "job", command, path, "--from", "first")
        origin = f"first@{(await operator.control_job('first', 'cancel')).latest_version}"
        assert origin in (await run_command(tmp_path, "job", "validate", path, "--from", "first")).stdout
        result = await run_command(tmp_path, "job", "submit", path, "--from", "first")
        assert origin in result.stderr
        assert origin in (await run_command(tmp_path, "job", "status", result.stdout.strip())).stdout


async def test_a_reference_without_a_version_repeats_only_a_submission_of_the_last_version(tmp_path):
    path, spec = write_job_file(tmp_path), JobSpec(rounds=10_000, clients_per_round=2, local_steps=2)
    async with run_fleet(tmp_path, ["de", "de"], spec) as operator:
        await wait_for_status(operator, "first", lambda status: status.latest_version > 0)
        await submit_job_file(operator, path, "first@0", idempotency_key="key")
        for action in ("pause", "cancel"):
            await operator.control_job("first", action)
            with pytest.raises(ConflictError, match="belongs to job"):
                await submit_job_file(operator, path, "first", idempotency_key="key")


async def test_a_repetition_returns_its_job_after_the_origin_has_expired(tmp_path):
    path = write_job_file(tmp_path)
    async with run_servers(tmp_path, retained_job_count=1) as operator:
        await add_cancelled_jobs(operator, tmp_path, "origin")
        job_id = (await submit_job_file(operator, path, "origin", idempotency_key="key")).job_id
        await operator.control_job(job_id, "cancel")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "other")
        assert await list_job_ids(operator) == [job_id, "other"]
        for origin in ("origin", "origin@0"):
            assert (await submit_job_file(operator, path, origin, idempotency_key="key")).job_id == job_id
        for origin, after_job_id in (("origin@1", None), ("other", None), ("origin", "other")):
            with pytest.raises(ConflictError, match="belongs to job"):
                await submit_job_file(
                    operator, path, origin, idempotency_key="key", after_job_id=after_job_id
                )


@pytest.mark.parametrize("has_leader", [False, True])
async def test_an_interrupted_evaluation_cancels_or_names_its_jobs(tmp_path, monkeypatch, caplog, has_leader):
    """The interruption arrives while the second group's submission is in flight."""
    async with run_fleet(tmp_path, ["de", "de", "en", "en"]) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "blocker")
        await operator.control_job("blocker", "pause")
        submit_job, job_ids, requests = operator.submit_job, [], []

        async def submit_queued_job(message):
            job_ids.append(message.job_id)
            request = submit_job(JobSubmission(message.job_id, message.spec, after_job_id="blocker"))
            requests.append(asyncio.create_task(request))
            if len(job_ids) == 2:
                evaluation.cancel()
            return await asyncio.shield(requests[-1])

        async def refuse_command(job_id, action):
            raise UnavailableError("no leader answers")

        monkeypatch.setattr(operator, "submit_job", submit_queued_job)
        if not has_leader:
            monkeypatch.setattr(operator, "control_job", refuse_command)
        evaluation = asyncio.create_task(evaluate_on_clients(operator, "first@0", "first", "locale"))
        with pytest.raises(asyncio.CancelledError):
            await evaluation
        await asyncio.gather(*requests)
        for job_id in job_ids:
            assert (await operator.get_job(job_id)).phase == ("cancelled" if has_leader else "queued")
            assert (f"fedlap job cancel {job_id}" in caplog.text) != has_leader
