"""Evaluation jobs and eligibility from the command line, with the shipped servers and clients."""

import asyncio
import contextlib
import json
import types

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client.runner import serve_client
from fedlap.codec.floats import convert_to_float32
from fedlap.operations import evaluate_on_clients
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.operations.job_control import evaluations
from fedlap.operations.job_control.jobs import submit_job_file, validate_evaluation
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_servers, run_tasks, wait_for_phase, wait_for_status
from tests.support.cluster import wait_until
from tests.support.trainer import WEIGHT_RMS, TinyTrainer, submit_tiny_job

SPEC = JobSpec(rounds=3, clients_per_round=2, local_steps=4, upload_bits=8, learning_rate=0.001)


@contextlib.asynccontextmanager
async def run_fleet(directory, locales, spec=SPEC, create_trainer=TinyTrainer, **options):
    """Yield an operator once the job "first" has version 3."""
    async with run_servers(directory, **options) as operator:
        clients = (
            serve_client(
                create_access_profile(directory, "device", f"client-{index}"),
                directory / f"client-{index}",
                create_trainer(),
                attributes={"locale": locale},
            )
            for index, locale in enumerate(locales)
        )

        async def have_all_checked_in():
            return (await operator.count_eligible_clients({})).checked_in_count == len(locales)

        async with run_tasks(clients):
            await wait_until(have_all_checked_in)
            await submit_tiny_job(operator, directory / "model", spec, "first")
            await wait_for_status(operator, "first", lambda status: status.latest_version >= 3)
            yield operator


def run_command(directory, *arguments):
    arguments = [*map(str, arguments), "--profile", str(directory / "operator.toml")]
    return asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)


async def compute_loss(operator, directory, reference):
    """Return TinyTrainer's held-out loss of a version whose blocks an evaluation has stored."""
    store, (job_id, version) = BlobStore(directory / "downloads"), reference.split("@")

    async def read_blob(digest):
        await operator.download_blob(digest, store)
        return store.read_blob(digest)

    manifest = json.loads(await read_blob((await operator.get_job(job_id)).manifest_digests[int(version)]))
    bits = np.frombuffer(b"".join([await read_blob(digest) for digest in manifest["blocks"]]), np.uint16)
    return np.mean(np.square(convert_to_float32(bits, "bfloat16") / WEIGHT_RMS))


async def test_versions_of_two_jobs_are_compared_by_locale_and_a_rise_sets_the_exit_status(tmp_path):
    async with run_fleet(tmp_path, ["de", "de", "en", "en", "fr"]) as operator:
        await operator.submit_job(
            JobSubmission("second", replace(SPEC, upload_bits=4), origin=VersionReference("first", 3))
        )
        await wait_for_phase(operator, "second", "finished")
        options = "eval", "--federated", "--fail-if-worse"
        result = await run_command(tmp_path, *options, "first@1", "second", "--by", "locale", "--json")
        groups = {item["value"]: item for item in json.loads(result.stdout)}
        baseline, candidate = [
            await compute_loss(operator, tmp_path, name) for name in ("first@1", "second@3")
        ]
        assert result.exit_code == 0 and candidate < baseline - 0.01
        for locale in ("de", "en"):
            assert groups[locale]["result"]["difference"] == pytest.approx(candidate - baseline, abs=1e-3)
            assert (groups[locale]["result"]["improved_share"], groups[locale]["result"]["client_count"]) == (
                1,
                2,
            )
        assert groups["fr"]["job_id"] is None and "below the minimum sum size" in groups["fr"]["reason"]

        result = await run_command(tmp_path, *options, "second", "first@0")
        assert result.exit_code == 1 and "from second@3 to first@0 (95% interval): worse" in result.stdout
        assert "clipped at" in result.stdout and "one forger" in result.stdout
        with pytest.raises(InvalidInputError, match="is an evaluation"):
            await run_command(tmp_path, "job", "export", groups["de"]["job_id"], tmp_path / "export")


async def test_an_evaluation_with_noise_runs_beside_its_unfinished_candidate(tmp_path):
    (path := tmp_path / "job.toml").write_text(
        'kind = "evaluation"\nbaseline = "first@1"\ncandidate = "first@3"\nclients_per_round = 2\n'
        'privacy_epsilon = 0.5\neligibility = { locale = ["de"] }'
    )
    spec = replace(SPEC, rounds=10_000, upload_bits=16, eligibility={"locale": "en"})
    async with run_fleet(tmp_path, ["de", "de", "en", "en"], spec) as operator:
        output = (await run_command(tmp_path, "job", "validate", path)).stdout
        assert "Eligible clients: 2 of 4" in output and "epsilon 0.5" in output
        job_id = (await run_command(tmp_path, "job", "submit", path)).stdout.strip()
        status = await wait_for_phase(operator, job_id, "finished")
        assert status.reason.startswith("no result: too few of 2 clients")

        await submit_tiny_job(operator, tmp_path / "model", SPEC, "other", block_count=2)
        with pytest.raises(InvalidInputError, match="differ in their architecture"):
            await evaluate_on_clients(operator, "other@0", "first")
        path.write_text(path.read_text().replace("locale", "lcoale"))
        for command in ("validate", "submit"):
            with pytest.raises(InvalidInputError, match="reports the attribute lcoale"):
                await run_command(tmp_path, "job", command, path)


async def test_an_evaluation_reads_the_candidates_periods_unless_it_names_others(tmp_path):
    selected_periods = []

    class PeriodTrainer(TinyTrainer):
        select_periods = selected_periods.append

    policy = PrivacyPolicy(min_sum_size=2, budget_period="month")
    spec = replace(SPEC, periods=("2025-02",), privacy_epsilon=4.0, upload_bits=16)
    async with run_fleet(tmp_path, ["de", "de"], spec, PeriodTrainer, policy=policy) as operator:
        for options, expected in (
            ((), spec.periods),
            (("--period", "2025-03", "--period", "undated"), ("2025-03", "undated")),
        ):
            selected_periods.clear()
            result = await run_command(
                tmp_path, "eval", "--federated", "first@0", "first", "--json", *options
            )
            status = await operator.get_job(json.loads(result.stdout)[0]["job_id"])
            assert (status.phase, status.spec.periods) == ("finished", expected)
            assert set(selected_periods) == {expected}


async def test_an_evaluation_has_the_candidates_max_length_unless_it_sets_another(tmp_path):
    async with run_fleet(tmp_path, ["de", "de"], replace(SPEC, max_length=32)) as operator:
        for options, expected in (((), 32), (("--max-length", 64), 64)):
            result = await run_command(
                tmp_path, "eval", "--federated", "first@0", "first", "--json", *options
            )
            status = await operator.get_job(json.loads(result.stdout)[0]["job_id"])
            assert (status.phase, status.spec.max_length) == ("finished", expected)


async def test_an_evaluation_s_job_file_has_the_candidates_settings_unless_it_sets_others(tmp_path):
    class PeriodTrainer(TinyTrainer):
        def select_periods(self, periods):
            pass

    policy, path = PrivacyPolicy(min_sum_size=2, budget_period="month"), tmp_path / "evaluation.toml"
    spec = replace(SPEC, periods=("2025-02",), privacy_epsilon=4.0, upload_bits=16, max_length=32)
    header = 'kind = "evaluation"\nbaseline = "first@0"\ncandidate = "first@3"\nclients_per_round = 2\n'
    async with run_fleet(tmp_path, ["de", "de"], spec, PeriodTrainer, policy=policy) as operator:
        for line, expected in (
            ('periods = ["2025-03"]', (("2025-03",), 32)),
            ("max_length = 64", (("2025-02",), 64)),
        ):
            path.write_text(header + line)
            for job in (await validate_evaluation(operator, path), await submit_job_file(operator, path)):
                assert (job.spec.periods, job.spec.max_length) == expected
            await wait_for_phase(operator, job.job_id, "finished")
        assert (await run_command(tmp_path, "job", "validate", path)).exit_code == 0


async def test_a_group_without_enough_clients_is_cancelled_after_the_timeout(tmp_path, monkeypatch):
    async def get_job(client, job_id, get_job=OperatorClient.get_job, **options):
        """The timeout passes once one group has its result."""
        status = await get_job(client, job_id, **options)
        if status.spec.kind == "evaluation" and status.phase == "finished":
            clock.monotonic = lambda: 601.0
        return status

    clock = types.SimpleNamespace(monotonic=lambda: 0.0)
    async with run_fleet(tmp_path, ["de", "de"]) as operator:
        absent_clients = (
            serve_client(
                create_access_profile(tmp_path, "device", name),
                tmp_path / name,
                TinyTrainer(),
                attributes={"locale": "en"},
            )
            for name in ("absent-0", "absent-1")
        )

        async def have_all_checked_in():
            return (await operator.count_eligible_clients({})).checked_in_count == 4

        async with run_tasks(absent_clients):
            await wait_until(have_all_checked_in)
        monkeypatch.setattr(OperatorClient, "get_job", get_job)
        monkeypatch.setattr(evaluations, "time", clock)
        options = "--federated", "--by", "locale", "--fail-if-worse", "--json", "--timeout-seconds", 600
        result = await run_command(tmp_path, "eval", "first@0", "first", *options)
        assert result.exit_code == 1
        groups = {item["value"]: item for item in json.loads(result.stdout)}
        assert groups["de"]["result"]["client_count"] == 2 and groups["en"]["result"] is None
        assert groups["en"]["reason"].startswith("no result within 600 s: ")
        assert (await operator.get_job(groups["en"]["job_id"])).phase == "cancelled"
