"""The clients' reported costs across a pause or a revocation."""

import pytest
from msgspec.structs import replace

from fedlap.aggregation.accounting import compute_max_cost
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.scheduling.client_charges import ClientCharges
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.operator_client import OperatorClient
from fedlap.operations.provisioning import create_access_profile, get_node_directory
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.protocol.privacy import MAX_REPORTED_COST, BudgetReport
from tests.coordinator.fleet import run_servers, run_tasks, wait_for_phase
from tests.coordinator.test_budget_planning import SPEC, TOTAL_POLICY, run_client_pair
from tests.support.cluster import wait_until
from tests.support.trainer import submit_tiny_job


def create_cost_report(client_id, earlier_cost):
    return ClientReport(client_id, CheckIn("first", budget=BudgetReport(0.0, (), earlier_cost, earlier_cost)))


@pytest.fixture
def runners(monkeypatch):
    runners, run_rounds = [], JobRunner.run

    async def record_runner(runner):
        runners.append(runner)
        await run_rounds(runner)

    monkeypatch.setattr(JobRunner, "run", record_runner)
    return runners


async def test_a_revoked_subjects_false_costs_refuse_no_job(tmp_path, monkeypatch):
    record_reports, false_report = (
        ClientCharges.record_reports,
        create_cost_report("forger", MAX_REPORTED_COST),
    )
    monkeypatch.setattr(
        ClientCharges,
        "record_reports",
        lambda charges, items: record_reports(charges, [*items, false_report]),
    )
    async with run_servers(tmp_path, policy=TOTAL_POLICY) as operator, run_client_pair(tmp_path):
        await operator.add_revocation("subject:former")
        await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, privacy_epsilon=4.0), "first")
        await wait_for_phase(operator, "first", "finished")
        submission = JobSubmission("second", SPEC, origin=VersionReference("first", 6))
        with pytest.raises(InvalidInputError, match="only 1 clients"):
            await operator.submit_job(submission)
        quantiles = (await operator.get_policy("first")).costs.account_costs.quantiles
        await operator.add_revocation("subject:forger")
        await operator.submit_job(submission)
        await wait_for_phase(operator, "second", "finished")
    assert quantiles[0].cost == pytest.approx(compute_max_cost(4.0))


async def test_reports_during_a_pause_do_not_accumulate_quantiles(tmp_path, runners):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await wait_until(lambda: runners, 120)
        await operator.control_job("first", "pause")
        runner = runners[-1]
        for batch in range(10):
            runner._charges.record_reports(
                create_cost_report(f"{batch}-{index}", 0.25) for index in range(300)
            )
            await runner.store_reported_costs()
        for quantiles in (runner.job.reported_costs, runner.job.reported_total_costs):
            assert len(quantiles) <= 256
            assert quantiles[-1] == (3000, 0.25)


async def test_a_new_leader_plans_with_the_stored_costs_of_a_paused_job(tmp_path, runners):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await wait_until(lambda: runners, 120)
        runners[-1]._charges.record_reports([create_cost_report("offline", 0.25)])
        await operator.control_job("first", "pause")
        await wait_until(lambda: runners[-1].job.reported_costs, 120)
    coordinator, key_holder = (get_node_directory(tmp_path, key) for key in ("coordinator-1", "key-holder-1"))
    profile = create_access_profile(tmp_path, "operator", "operator")
    async with (
        run_tasks([run_coordinator(coordinator), run_key_holder(key_holder)]),
        OperatorClient(profile, retry_seconds=120) as operator,
    ):
        assert (await operator.get_policy("first")).costs.account_costs.quantiles == ((1, 0.25),)
