import pytest
from msgspec.structs import replace

from fedlap.cli.display import format_status
from fedlap.coordinator.feedback.collector import FeedbackCollector
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, JobRefusal, PaceReport
from fedlap.protocol.operator_messages import JobStatus, RefusalSummary
from fedlap.protocol.statistics import JobQuality
from tests.coordinator.jobs import create_job, create_summary


def test_the_training_time_is_measured_and_not_projected():
    feedback = FeedbackCollector(create_job(clients_per_round=2)[0])
    check_in = CheckIn("job", pace=PaceReport(2, 14.8), finished_pace=PaceReport(1, 6.0))
    feedback.record_reports([ClientReport(client_id, check_in, True) for client_id in "ab"], (), 0)
    assert [feedback.measure_train_seconds(number, 2) for number in (1, 2)] == [6.0, None]


def test_the_status_shows_refusals_as_plain_text_and_explains_unreleased_stripes():
    descriptor = create_job()[0]
    feedback = FeedbackCollector(descriptor)
    messages = {"a": "no \x1b[2Jmodel", "b": "no \x1b[2Jmodel", "c": "other", "d": "recovered"}
    for client_id, message in messages.items():
        check_in = CheckIn("job", is_available=False, refusal=JobRefusal("load_error", message))
        feedback.record_reports([ClientReport(client_id, check_in)], (), 0)
    feedback.record_reports([ClientReport("d", CheckIn("job"))], (), 0)
    status = JobStatus(
        job_id="job",
        spec=descriptor.spec,
        phase="running",
        reason_code="",
        reason="",
        submitted_unix_seconds=0.0,
        descriptor_digest="",
        latest_version=0,
        client_refusals=feedback.summarise_refusals(),
        history=(create_summary(1, released_share=0.25),),
    )
    assert "1 client cannot load the model: other" in format_status(status)
    assert "2 clients cannot load the model: no \\x1b[2Jmodel" in format_status(status)
    assert "release only 25% of the trained values" in format_status(status)
    assert format_status(status).endswith(" 25%  -")
    assert "privacy noise" not in format_status(status)
    assert "Evaluation: no check" in format_status(replace(status, quality=JobQuality(limitation="no check")))


def test_the_status_counts_clients_while_they_have_no_examples():
    descriptor = create_job()[0]
    feedback = FeedbackCollector(descriptor)
    check_in = CheckIn("job", is_available=False, has_examples=False)
    feedback.record_reports([ClientReport(client_id, check_in) for client_id in "abc"], (), 0)
    feedback.record_reports([ClientReport("c", CheckIn("job", is_available=False))], (), 0)
    status = JobStatus(
        job_id="job",
        spec=descriptor.spec,
        phase="running",
        reason_code="",
        reason="",
        submitted_unix_seconds=0.0,
        descriptor_digest="",
        latest_version=0,
        client_refusals=feedback.summarise_refusals(),
    )
    assert "2 clients have no usable training examples" in format_status(status)


def test_every_refusing_client_is_counted_and_hides_no_other_reason():
    feedback = FeedbackCollector(create_job()[0])
    refusals = [JobRefusal("policy", "epsilon")] * 11_000 + [JobRefusal("load_error", "no model")]
    check_ins = [CheckIn("job", is_available=False, refusal=refusal) for refusal in refusals]
    feedback.record_reports([ClientReport(str(index), item) for index, item in enumerate(check_ins)], (), 0)
    assert feedback.summarise_refusals() == (
        RefusalSummary("policy", pytest.approx(11_000, rel=0.1), "epsilon"),
        RefusalSummary("load_error", 1, "no model"),
    )


def test_many_distinct_messages_give_a_bounded_summary_that_counts_every_client():
    feedback = FeedbackCollector(create_job()[0])
    for name in map(str, range(100)):
        check_in = CheckIn("job", is_available=False, refusal=JobRefusal("load_error", name))
        feedback.record_reports([ClientReport(name, check_in)], (), 0)
    first, *others = feedback.summarise_refusals()
    assert first == RefusalSummary("load_error", 95, "other causes")
    assert [summary.client_count for summary in others] == [1] * 5
