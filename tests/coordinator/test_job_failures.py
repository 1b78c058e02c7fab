"""An error that one job causes pauses that job, and the leader keeps serving."""

import pytest
from msgspec.structs import replace

from fedlap.coordinator.job_runner import JobRunner
from fedlap.protocol import job as job_module
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer, create_tiny_model, submit_tiny_job

SPEC = JobSpec(rounds=2, clients_per_round=2, local_steps=2)


def create_extreme_submission(store, field):
    model = create_tiny_model(store)
    if field == "tenure_rounds":
        return JobSubmission("extreme", replace(SPEC, tenure_rounds=10**309), model)
    model = replace(model, layout=replace(model.layout, weight_rms=1e308))
    return JobSubmission("extreme", replace(SPEC, local_steps=200), model)


async def count_live_aggregators(operator):
    (status,) = (await operator.get_node_statuses()).values()
    return sum(aggregator.is_live for aggregator in status.aggregators)


@pytest.mark.parametrize("field", ["tenure_rounds", "weight_rms"])
async def test_an_extreme_value_is_refused_by_name(tmp_path, field):
    store = BlobStore(tmp_path / "model")
    async with run_servers(tmp_path) as operator:
        with pytest.raises(InvalidInputError, match=f"{field} must be at most"):
            await operator.submit_job(create_extreme_submission(store, field), store.get_path)


async def test_an_extreme_job_that_the_validation_misses_pauses(tmp_path, monkeypatch):
    monkeypatch.setattr(job_module, "_SETTING_LIMITS", {})
    store = BlobStore(tmp_path / "model")
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, [TinyTrainer(), TinyTrainer()]):
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await operator.submit_job(create_extreme_submission(store, "tenure_rounds"), store.get_path)
        status = await wait_for_phase(operator, "extreme", "paused")
        assert status.reason_code == "failed" and "OverflowError" in status.reason

        async def are_aggregators_live():
            return await count_live_aggregators(operator) == 2

        await wait_until(are_aggregators_live)
        await wait_for_phase(operator, "first", "finished")
        await operator.submit_job(JobSubmission("next", SPEC, origin=VersionReference("first", 2)))
        await operator.control_job("extreme", "cancel")
        await wait_for_phase(operator, "next", "finished")


@pytest.mark.parametrize("method", ["__init__", "create_announcement", "record_reports", "_summarise_round"])
async def test_any_error_of_a_runner_pauses_its_job_until_it_is_resumed(tmp_path, monkeypatch, method):
    def raise_error(*arguments, **options):
        raise ZeroDivisionError("planted")

    async with run_servers(tmp_path) as operator, run_clients(tmp_path, [TinyTrainer(), TinyTrainer()]):
        with monkeypatch.context() as patch:
            patch.setattr(JobRunner, method, raise_error)
            await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
            status = await wait_for_phase(operator, "job", "paused")
        assert status.reason_code == "failed" and "ZeroDivisionError: planted" in status.reason
        assert "planted" in (await operator.read_audit_log())[-1].detail
        await operator.control_job("job", "resume")
        await wait_for_phase(operator, "job", "finished")
