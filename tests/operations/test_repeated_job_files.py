"""The rules for new jobs do not apply to an unchanged repetition with its idempotency key."""

import pytest

from fedlap.operations.job_control import jobs
from fedlap.operations.job_control.jobs import submit_job_file
from fedlap.protocol import job as job_module
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_servers
from tests.support.checkpoints import create_checkpoint
from tests.support.trainer import submit_tiny_job

SETTINGS = "clients_per_round = 2\nprivacy_epsilon = 1\nfleet_size = 2\n"
EVALUATION = SETTINGS + 'kind = "evaluation"\nbaseline = "first@0"\ncandidate = "first@0"\n'
SPEC = JobSpec(rounds=2, clients_per_round=2, max_length=32)


async def test_repetition_may_have_a_setting_that_a_new_job_may_not(tmp_path, monkeypatch):
    create_checkpoint(tmp_path / "model")
    (path := tmp_path / "job.toml").write_text(SETTINGS + 'model = "model"\nrounds = 2\ngain_clip = 0.05')
    async with run_servers(tmp_path / "cluster") as operator:
        with monkeypatch.context() as patch:
            patch.setattr(job_module, "compute_min_gain_clip", lambda spec: 0.0)
            first = await submit_job_file(operator, path, idempotency_key="key")

        assert (await submit_job_file(operator, path, idempotency_key="key")).job_id == first.job_id
        for key in ("other", None):
            with pytest.raises(InvalidInputError, match="raise gain_clip"):
                await submit_job_file(operator, path, idempotency_key=key)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="the import precedes the search for the key")
async def test_repetition_may_have_a_model_that_a_new_job_may_not(tmp_path, monkeypatch):
    def refuse_model(assets, tensors):
        raise InvalidInputError("this release refuses the model")

    create_checkpoint(tmp_path / "model")
    (path := tmp_path / "job.toml").write_text(SETTINGS + 'model = "model"\nrounds = 2')
    async with run_servers(tmp_path / "cluster") as operator:
        with monkeypatch.context() as patch:
            patch.setattr("importlib.metadata.version", lambda name: "")  # 0.5.0 recorded no release.
            first = await submit_job_file(operator, path, idempotency_key="key")

        repetition = await submit_job_file(operator, path, inspect_model=refuse_model, idempotency_key="key")
        assert repetition.job_id == first.job_id


async def test_repetition_of_an_evaluation_may_inherit_other_values(tmp_path, monkeypatch):
    (path := tmp_path / "job.toml").write_text(EVALUATION)
    async with run_servers(tmp_path / "cluster") as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        with monkeypatch.context() as patch:
            patch.setattr(jobs, "select_inherited_keys", lambda *arguments: {})
            first = await submit_job_file(operator, path, idempotency_key="key")

        assert (await submit_job_file(operator, path, idempotency_key="key")).job_id == first.job_id
        path.write_text(EVALUATION + "max_length = 32")
        with pytest.raises(ConflictError, match="other settings"):
            await submit_job_file(operator, path, idempotency_key="key")


async def test_repetition_of_an_evaluation_needs_no_candidate(tmp_path, monkeypatch):
    async def get_expired_job(job_id):
        raise NotFoundError(f"no job has the id {job_id!r}")

    (path := tmp_path / "job.toml").write_text(EVALUATION)
    async with run_servers(tmp_path / "cluster") as operator:
        with pytest.raises(NotFoundError, match="first"):
            await submit_job_file(operator, path, idempotency_key="key")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        first = await submit_job_file(operator, path, idempotency_key="key")
        monkeypatch.setattr(operator, "get_job", get_expired_job)

        assert (await submit_job_file(operator, path, idempotency_key="key")).job_id == first.job_id


async def test_repetition_may_omit_the_version_of_an_origin_that_release_0_5_0_resolved(
    tmp_path, monkeypatch
):
    (path := tmp_path / "job.toml").write_text(SETTINGS + "rounds = 2")
    async with run_servers(tmp_path / "cluster") as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await submit_job_file(operator, path, "first@0", idempotency_key="current")
        with monkeypatch.context() as patch:
            patch.setattr("importlib.metadata.version", lambda name: "")  # 0.5.0 recorded no release.
            first = await submit_job_file(operator, path, "first@0", idempotency_key="key")

        assert (await submit_job_file(operator, path, "first", idempotency_key="key")).job_id == first.job_id
        with pytest.raises(ConflictError, match="another origin"):
            await submit_job_file(operator, path, "first", idempotency_key="current")
