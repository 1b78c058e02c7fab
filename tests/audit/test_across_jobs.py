"""Each check of a shared fleet can fail."""

import json

import pytest

from fedlap.protocol.encoding import encode_message
from fedlap.simulation.audit import across_jobs, budget, phones
from fedlap.simulation.audit.checks import AuditResult, audit_jobs
from fedlap.simulation.audit.ledger import load_ledger
from fedlap.simulation.history import AssignmentReceived, ManifestAccepted, ReplicaInspected, RoundTrained
from fedlap.simulation.history_files import History, HistoryWriter
from tests.support.scenarios import create_plan

JOB_IDS = ("simulation", "other-1")


def audit_records(directory, records, other_keys="", attributes=None, overrides=()):
    """Audit two jobs at version 0. Of the checks of one job, only that of the version order runs."""
    plan = create_plan(
        directory, f"[[other_jobs]]\nrounds = 3\nclients_per_round = 4\n{other_keys}", overrides
    )
    writer = HistoryWriter(directory / "history", "test")
    for job_id in JOB_IDS:
        documents = {
            job_id: encode_message(plan.create_job_descriptor(job_id)).decode(),
            f"{job_id}@0": json.dumps({"version": 0, "parent": job_id, "blocks": []}),
        }
        writer.write_record(ReplicaInspected(9, "coordinator-1", documents, ()))
        writer.write_record(ManifestAccepted(0, "phone-0", 0, f"{job_id}@0", job_id=job_id))
    writer.flush_records(*records)

    def audit_job(history):
        return AuditResult(load_ledger(history), list(phones.check_version_order(history)))

    audit = audit_jobs(plan.scenario, History(directory / "history"), audit_job, lambda _: attributes)
    return audit, [finding.detail for finding in audit.findings]


@pytest.mark.parametrize(("preceding_count", "has_gap"), [(1, True), (2, False)])
def test_version_gap_in_another_job(tmp_path, preceding_count, has_gap):
    records = [
        ManifestAccepted(1, "phone-0", 1, "", job_id="simulation"),
        ManifestAccepted(2, "phone-0", 3, "", preceding_count, job_id="other-1"),
    ]
    expected_details = ["phone-0 accepted version 2 after version 0 (job other-1)"] * has_gap
    assert audit_records(tmp_path, records)[1] == expected_details


@pytest.mark.parametrize(("start_time", "has_overlap"), [(2.9, True), (3.0, False)])
def test_phone_that_trains_two_jobs_at_once(tmp_path, start_time, has_overlap):
    records = [
        RoundTrained(3, "phone-0", 1, 1, 4, (), "", job_id="simulation"),
        RoundTrained(4, "phone-1", 2, 2, 4, (), "", job_id="other-1"),
        RoundTrained(5, "phone-0", start_time, 2, 4, (), "", job_id="other-1"),
    ]
    detail = "phone-0 trained round 1 of job simulation and round 2 of job other-1 at once"
    assert audit_records(tmp_path, records)[1] == [detail] * has_overlap


@pytest.mark.parametrize(
    ("condition", "eligible_value", "ineligible_value"),
    [
        ("['de-DE', 'fr-FR']", "fr-FR", "en-US"),
        ("{ min = 12 }", 12, 8),
        ("{ min = 4, max = 8 }", "8", 12),
        ("{ min = '1.9' }", "1.10.0", "1.8.9"),
        ("8", 8.0, "eight"),
        ("true", True, 1),
    ],
)
def test_assignment_of_an_ineligible_phone(tmp_path, condition, eligible_value, ineligible_value):
    records = [AssignmentReceived(1, "phone-3", 1, job_id=job_id) for job_id in JOB_IDS]
    details = [
        audit_records(
            create_subdirectory(tmp_path, index), records, f"eligibility.key = {condition}", attributes
        )[1]
        for index, attributes in enumerate([{"key": eligible_value}, {"key": ineligible_value}, {}])
    ]
    template = "phone-3 was assigned with key = {!r} (job other-1)"
    assert details == [[], [template.format(ineligible_value)], [template.format(None)]]


def create_subdirectory(directory, index):
    (path := directory / str(index)).mkdir()
    return path


def test_costs_that_fit_each_job_and_exceed_a_shared_budget(tmp_path, monkeypatch):
    # At delta 1e-6, epsilon 8 permits a cost of 2.35, and epsilon 9 one of 2.86.
    monkeypatch.setattr(budget, "compute_client_costs", lambda *_: {"phone-0": 2.0, "phone-1": 1.0})
    audit, details = audit_records(create_subdirectory(tmp_path, 0), [])
    assert details == []

    (detail,) = audit_records(create_subdirectory(tmp_path, 1), [], overrides=["job.privacy_epsilon=9"])[1]
    assert detail.startswith("phone-0 exceeds its budget") and detail.endswith("epsilon 9, over all jobs")

    (finding,) = across_jobs.check_shared_budgets([(audit.ledger, None), (audit.ledger, None)])
    assert finding.detail.startswith("phone-0") and finding.detail.endswith("in account simulation")
