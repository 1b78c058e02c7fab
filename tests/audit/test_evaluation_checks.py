"""The audit recomputes an evaluation job's result, and fails if the service publishes another."""

import math
import time

import pytest
from msgspec.structs import replace

from fedlap.aggregation.evaluation import statistics
from fedlap.client.state.pacing import Pacer
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.simulation.audit.checks import audit_history
from fedlap.simulation.fleet.spec import Behaviour
from fedlap.simulation.history import EvaluationPublished
from fedlap.simulation.history_files import History, HistoryWriter
from tests.support.fleet import open_model_store, run_fleet
from tests.support.trainer import create_tiny_model

CLIENT_COUNT = 16
SIZES = {"rounds": 1, "clients_per_round": CLIENT_COUNT, "min_updates": CLIENT_COUNT}


@pytest.fixture(autouse=True)
def disable_stop_times(monkeypatch):
    monkeypatch.setattr(Pacer, "compute_stop_time", lambda *_: math.inf)


async def run_evaluation(directory, policy):
    """Return the published result of an evaluation of version 1 against version 0."""
    store = open_model_store(directory)
    spec = JobSpec(**SIZES, local_steps=4, fleet_size=CLIENT_COUNT)
    model = create_tiny_model(store, 2, 5000)
    async with run_fleet(directory, model, spec, Behaviour(train_seconds=0.1), policy=policy) as run:
        await run.wait_for_install(1)
        spec = JobSpec(**SIZES, kind="evaluation", baseline="fleet@0", candidate="fleet@1", privacy_epsilon=8)
        spec = spec if policy is not DEMO_POLICY else replace(spec, privacy_epsilon=None)
        await run.operator.submit_job(JobSubmission("evaluation", spec), store.get_path)
        await run.wait_for_install(1, job_id="evaluation")
        return (await run.operator.get_job("evaluation")).quality.comparison


def audit_result(directory, result):
    writer = HistoryWriter(directory / "history", "host")
    figures = result.client_count, result.difference, result.improved_share
    writer.flush_records(EvaluationPublished(time.time(), "evaluation", *figures))
    history = History(directory / "history").select_records("job_id", "evaluation")
    return [finding.detail for finding in audit_history(history, directory / "model", 1).findings]


@pytest.mark.parametrize("policy", [DEMO_POLICY, PrivacyPolicy(min_sum_size=3)], ids=["exact", "noisy"])
async def test_only_the_sum_of_the_measured_differences_passes(tmp_path, policy):
    result = await run_evaluation(tmp_path, policy)
    assert audit_result(tmp_path, result) == []
    shift = 0.1 * result.clip / CLIENT_COUNT
    (detail,) = audit_result(tmp_path, replace(result, difference=result.difference + shift))
    assert detail.startswith("the evaluation's difference is")


async def test_client_that_sends_the_opposite_difference(tmp_path, monkeypatch):
    create_fields = statistics._create_comparison_fields
    monkeypatch.setattr(statistics, "_create_comparison_fields", lambda job, x: create_fields(job, x and -x))
    details = audit_result(tmp_path, await run_evaluation(tmp_path, DEMO_POLICY))
    assert [detail.split()[2] for detail in details] == ["difference", "improved_share"]
