"""The commands state what a job will really do under the key holders' policy."""

import asyncio
import json

import numpy as np
import pytest
from safetensors.numpy import save_file
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.operations.operator_client import ADVISORY_TIMEOUT_SECONDS, OperatorClient
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.privacy import OPERATOR_KEYS_WARNING, PrivacyPolicy
from tests.support.cluster import run_cluster


@pytest.fixture
def job_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("FEDLAP_PROFILE", raising=False)
    (tmp_path / "model").mkdir()
    weights = {f"{index}.weight": np.full((16, 16), 0.02, np.float16) for index in range(2)}
    save_file(weights, tmp_path / "model" / "model.safetensors")
    (tmp_path / "job.toml").write_text('model = "model"\nrounds = 8\nclients_per_round = 4\n')
    return tmp_path / "job.toml"


def run_command(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


def test_validate_without_a_cluster_names_the_policy_that_it_assumes(job_path):
    output = run_command("job", "validate", job_path).output
    assert "Assumed" in output and "No noise" in output
    job_path.write_text(job_path.read_text().replace("= 4", "= 100"))
    output = run_command("job", "validate", job_path).output
    assert "epsilon at most 8" in output and "epsilon 8, delta" in output


def test_validate_states_its_prediction_in_json_too(job_path):
    job_path.write_text(job_path.read_text().replace("= 4", "= 2000"))
    document = json.loads(run_command("job", "validate", job_path, "--json").stdout)

    assert document["expected_gain_nats"] > 0 and document["spec"]["clients_per_round"] == 2000
    expected_text = f"expect about {document['expected_gain_share']:.0%} of the learning"
    assert expected_text in " ".join(run_command("job", "validate", job_path).stdout.split())


async def test_validate_submit_status_and_export_state_the_same_job(job_path, tmp_path):
    async def run_in_thread(*arguments):
        return await asyncio.to_thread(run_command, *arguments)

    policy = PrivacyPolicy(min_sum_size=2, min_noise=0.1, max_epsilon="inf")
    async with run_cluster(tmp_path / "cluster", policy=policy) as cluster:
        for index in (*range(10), 0):
            cluster.create_profile("device", f"client-{index}")
        preview = await run_in_thread("job", "validate", job_path)
        submission = await run_in_thread("job", "submit", job_path)
        job_id, statement = submission.stdout.strip(), submission.stderr.removeprefix("Privacy: ").strip()
        for part in ("epsilon 8,", "It trains", "server rate", "With 10 clients", OPERATOR_KEYS_WARNING):
            assert part in statement
        assert statement in preview.stdout and "the cluster's key holders" in preview.stdout
        assert statement in (await run_in_thread("job", "status", job_id)).stdout
        await run_in_thread("job", "export", job_id, "export")
        assert (
            json.loads((tmp_path / "export" / "fedlap_provenance.json").read_text())["privacy"] == statement
        )

        continued = await run_in_thread("job", "validate", job_path, "--from", f"{job_id}@0")
        assert "together with the jobs that it continues" in continued.stdout
        job_path.write_text(job_path.read_text() + "privacy_epsilon = inf\n")
        for command in ("validate", "submit"):
            with pytest.raises(InvalidInputError, match="weaker"):
                await run_in_thread("job", command, job_path)
    job_path.write_text(job_path.read_text().replace("privacy_epsilon = inf\n", ""))
    assert statement in (await run_in_thread("job", "validate", job_path)).stdout


async def test_validation_awaits_a_slow_cluster_and_names_what_it_cannot_check(
    job_path, tmp_path, monkeypatch
):
    get_policy = OperatorClient.get_policy

    async def delay_answer(*arguments):
        await asyncio.sleep(ADVISORY_TIMEOUT_SECONDS + 0.5)
        return await get_policy(*arguments)

    monkeypatch.setattr(OperatorClient, "get_policy", delay_answer)
    async with run_cluster(tmp_path / "cluster") as cluster:
        await cluster.operator.list_jobs()
        output = (await asyncio.to_thread(run_command, "job", "validate", job_path)).output
        assert "Read from the cluster's key holders" in output and "not checked" not in output
    assert "not checked" in (await asyncio.to_thread(run_command, "job", "validate", job_path)).output


async def test_validation_needs_key_holders(job_path, tmp_path):
    async with run_cluster(tmp_path / "cluster", key_holder_count=0) as cluster:
        await cluster.operator.list_jobs()
        with pytest.raises(InvalidInputError, match="needs key holders"):
            await asyncio.to_thread(run_command, "job", "validate", job_path)
