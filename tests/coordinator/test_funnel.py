"""The funnel and the status lines of fleets that are too large or too odd for a simulated cluster."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import ALL_JOBS, FleetSample
from fedlap.cli.display import format_status
from fedlap.cli.fleet import format_funnel
from fedlap.coordinator.funnel.census import CensusEntry, classify_fleet, classify_known_clients
from fedlap.coordinator.funnel.outcomes import ClientOutcomes
from fedlap.coordinator.funnel.summary import FailureSummaries, create_funnel, summarise_failures
from fedlap.coordinator.scheduling.scheduler import Scheduler
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, JobRefusal
from fedlap.protocol.fleet_messages import ClientContact
from fedlap.protocol.operator_messages import JobStatus, RefusalSummary
from fedlap.protocol.privacy import BudgetReport
from fedlap.protocol.statistics import JobQuality
from tests.coordinator.jobs import create_job, create_summary


def record_reports(fleet, reports):
    for report in reports:
        fleet.record_report(report, "job", 0, 0.0)


def summarise_refusals(fleet):
    entries, _ = classify_known_clients("job", fleet, None)
    return summarise_failures(entries, fleet.present.estimate_count())[0]


def test_the_status_shows_refusals_as_plain_text_and_explains_unreleased_stripes():
    descriptor = create_job()[0]
    fleet = FleetSample()
    messages = {"a": "no \x1b[2Jmodel", "b": "no \x1b[2Jmodel", "c": "other", "d": "recovered"}
    for client_id, message in messages.items():
        check_in = CheckIn("job", is_available=False, refusal=JobRefusal("load_error", message))
        record_reports(fleet, [ClientReport(client_id, check_in)])
    record_reports(fleet, [ClientReport("d", CheckIn("job"))])
    status = JobStatus(
        job_id="job",
        spec=descriptor.spec,
        phase="running",
        reason_code="",
        reason="",
        submitted_unix_seconds=0.0,
        descriptor_digest="",
        latest_version=0,
        client_refusals=summarise_refusals(fleet),
        history=(create_summary(1, released_share=0.25),),
    )
    assert "1 client cannot load the model: other" in format_status(status)
    assert "2 clients cannot load the model: no \\x1b[2Jmodel" in format_status(status)
    assert "unmask only 25% of the trained values" in format_status(status)
    assert format_status(status).endswith(" 25%  -")
    assert "privacy noise" not in format_status(status)
    assert "Evaluation: no check" in format_status(replace(status, quality=JobQuality(limitation="no check")))


def test_the_status_counts_clients_while_they_have_no_examples():
    descriptor = create_job()[0]
    fleet = FleetSample()
    check_in = CheckIn("job", is_available=False, has_examples=False)
    record_reports(fleet, [ClientReport(client_id, check_in) for client_id in "abc"])
    record_reports(fleet, [ClientReport("c", CheckIn("job", is_available=False))])
    status = JobStatus(
        job_id="job",
        spec=descriptor.spec,
        phase="running",
        reason_code="",
        reason="",
        submitted_unix_seconds=0.0,
        descriptor_digest="",
        latest_version=0,
        client_refusals=summarise_refusals(fleet),
    )
    assert "2 clients have no usable training examples" in format_status(status)


def test_every_refusing_client_is_counted_and_hides_no_other_reason():
    fleet = FleetSample()
    refusals = [JobRefusal("policy", "epsilon")] * 11_000 + [JobRefusal("load_error", "no model")]
    check_ins = [CheckIn("job", is_available=False, refusal=refusal) for refusal in refusals]
    record_reports(fleet, [ClientReport(str(index), item) for index, item in enumerate(check_ins)])
    assert summarise_refusals(fleet) == (
        RefusalSummary("policy", pytest.approx(11_000, rel=0.1), "epsilon", is_estimate=True),
        RefusalSummary("load_error", 1, "no model"),
    )


def test_many_distinct_messages_give_a_bounded_summary_that_counts_every_client():
    fleet = FleetSample()
    for name in map(str, range(100)):
        check_in = CheckIn("job", is_available=False, refusal=JobRefusal("load_error", name))
        record_reports(fleet, [ClientReport(name, check_in)])
    first, *others = summarise_refusals(fleet)
    assert first == RefusalSummary("load_error", 95, "other causes")
    assert [summary.client_count for summary in others] == [1] * 5


def create_large_funnel(get_check_in, client_count=40_000):
    fleet = FleetSample()
    record_reports(fleet, (ClientReport(str(index), get_check_in(index)) for index in range(client_count)))
    job = create_job(eligibility={"locale": ("de",)})[1]
    entries = classify_fleet(replace(job, phase="running"), fleet, None, lambda client_id: None, 0.0)
    assert len(entries) < 4000
    return create_funnel("job", 0, entries, 2 * client_count, "release")


def test_a_large_fleet_has_estimates_and_a_rare_failure_is_exact_in_the_first_column():
    def get_check_in(index):
        attributes = {"release": "1.1" if index < 7 else "1.0", "locale": "fr" if index % 4 == 3 else "de"}
        refusal = JobRefusal("load_error", "no model") if index < 7 else None
        budget = BudgetReport(0.0) if index % 4 == 1 else None
        return CheckIn("job", refusal=refusal, budget=budget, attributes=attributes)

    funnel = create_large_funnel(get_check_in)

    losses = {loss.reason_code: loss for stage in funnel.stages for loss in stage.losses}
    assert funnel.values == ("1.1", "1.0") and funnel.stages[0].count == 80_000
    rare_loss = losses.pop("load_error")
    assert (rare_loss.by_value, rare_loss.is_estimate) == ({"1.1": 7, "1.0": 0}, False)
    expected_counts = {
        "not_seen": 40_000,
        "ineligible": 10_000,
        "budget_spent": 10_000,
        "not_invited": 20_000,
    }
    assert {code: loss.count for code, loss in losses.items()} == pytest.approx(expected_counts, rel=0.15)
    assert all(loss.is_estimate for loss in losses.values())
    assert "~" in format_funnel(funnel) and "7: no model" in format_funnel(funnel)


@pytest.mark.parametrize(
    ("client_count", "expected_counts"), [(10, [10, 11, 11]), (1500, [1500, 1500, 1501])]
)
def test_only_a_large_summary_is_reused_and_only_briefly(client_count, expected_counts):
    fleet, summaries, runner = FleetSample(), FailureSummaries(), Mock(job_id="job")
    runner.scheduler = Scheduler(*create_job(), 0.0)
    runner.outcomes = ClientOutcomes(runner.scheduler.invitations)
    check_in, counts = CheckIn("job", has_examples=False), []
    record_reports(fleet, [ClientReport(str(index), check_in) for index in range(client_count)])
    for now in (0.0, 0.5, 1.0):
        (refusal,), _ = summaries.get_summary(fleet, runner, now)
        counts.append(refusal.client_count)
        record_reports(fleet, [ClientReport("new", check_in)])
    assert counts == expected_counts


@pytest.mark.parametrize("is_rejection_first", [False, True])
def test_a_new_leader_knows_a_revoked_client_s_attributes_from_any_aggregator(is_rejection_first):
    former, later, leader = FleetSample(), FleetSample(), FleetSample()
    former.record_report(
        ClientReport("phone", CheckIn(attributes={"locale": "de"}), token_id="id"), None, 0, 1.0
    )
    later.record_contact(ClientContact("phone", "id", rejection="revoked"), 2.0)
    leader.apply_revocations({"subject:phone"}, 1)
    for sample in (later, former) if is_rejection_first else (former, later):
        leader.merge_snapshot(sample.create_snapshot(3.0), 3.0)

    assert leader.get_failed_clients(ALL_JOBS, "revoked").values["phone"].attributes == {"locale": "de"}


def test_share_of_a_jobs_own_fault_is_of_the_clients_that_were_offered_the_job():
    entries = [CensusEntry(code, "", {}, 4, False) for code in ("load_error", "counted", "token_expired")]
    assert summarise_failures(entries, 24)[1] == ("4 clients cannot load the model",)
