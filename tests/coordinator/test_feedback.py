import pytest
from msgspec.structs import replace

from fedlap.cli.display import format_status
from fedlap.coordinator.feedback.collector import FeedbackCollector
from fedlap.coordinator.scheduling.round_machine import ClientsClassified, OutageReported, Reason
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, JobRefusal, LossReport, PaceReport, merge_loss_reports
from fedlap.protocol.operator_messages import JobStatus, RefusalSummary
from tests.coordinator.jobs import create_job, create_summary
from tests.coordinator.test_round_machine import DEADLINE, create_machine


def test_the_training_time_is_measured_and_not_projected():
    feedback = FeedbackCollector(create_job(clients_per_round=2)[0])
    check_in = CheckIn("job", pace=PaceReport(2, 14.8), finished_pace=PaceReport(1, 6.0))
    feedback.record_reports([ClientReport(client_id, check_in, True) for client_id in "ab"], (), 0)
    assert [feedback.measure_train_seconds(number, 2) for number in (1, 2)] == [6.0, None]


def test_inherited_reports_add_missing_losses_and_replace_no_recorded_one():
    history = [create_summary(1, train_loss=2.0, held_out_loss=2.0), create_summary(2)]
    feedback = FeedbackCollector(create_job()[0], history)
    losses = tuple(LossReport(number, *values) for number in (1, 2) for values in ((9.0, None), (None, 9.0)))
    check_in = CheckIn("job", losses=losses)
    reports = [ClientReport(str(index), check_in, True, is_inherited=True) for index in range(10)]
    feedback.record_reports(reports, (), 2)
    summaries = feedback.losses.merge_into_summaries(history, {})
    assert [(item.train_loss, item.held_out_loss) for item in summaries] == [(2.0, 2.0), (9.0, 9.0)]


def test_repeated_reports_count_once_and_replace_no_recorded_loss():
    history = [create_summary(1, train_loss=2.0), create_summary(2)]
    feedback = FeedbackCollector(create_job()[0], history)
    for index in (*range(10), *[0] * 20):
        loss = 3.0 if index else 50.0
        check_in = CheckIn("job", losses=(LossReport(1, loss, loss), LossReport(2, loss)))
        feedback.record_reports([ClientReport(str(index), check_in, True)], (), 2)
    summaries = feedback.losses.merge_into_summaries(history, {})
    assert [(item.train_loss, item.held_out_loss) for item in summaries] == [(2.0, 3.0), (3.0, None)]
    assert summaries[0].held_out_detail.report_count == 10


def test_merged_reports_keep_both_losses_of_the_latest_four_rounds():
    reports = [LossReport(number, *values) for number in range(6) for values in ((0.0, None), (None, 3.0))]
    reports += [LossReport(6, is_diverged=True), LossReport(6, is_held_out_diverged=True), reports[0]]
    expected = (
        *(LossReport(number, 0.0, 3.0) for number in (3, 4, 5)),
        LossReport(6, None, None, True, True),
    )
    assert merge_loss_reports(reports) == expected


def test_uninvited_clients_report_no_loss():
    feedback = FeedbackCollector(create_job()[0])
    check_in = CheckIn("job", losses=(LossReport(1, 50.0),))
    feedback.record_reports([ClientReport(f"client-{index}", check_in) for index in range(20)], (), 0)
    assert feedback.losses.merge_into_summaries([create_summary(1)], {})[0].train_loss is None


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
    assert "3 clients cannot load the model. Most say: no \\x1b[2Jmodel" in format_status(status)
    assert "release only 25% of the trained values" in format_status(status)
    assert format_status(status).endswith(" 25%")
    assert "privacy noise" not in format_status(status)
    assert "standard deviation of about 0.37" in format_status(replace(status, loss_error=0.371))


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
        RefusalSummary("policy", 11_000, "epsilon"),
        RefusalSummary("load_error", 1, "no model"),
    )


@pytest.mark.parametrize(
    ("diverged_count", "healthy_count", "now", "outage", "expected"),
    [
        (5, 0, DEADLINE + 1, None, "5 of 5 clients reported a diverging loss in round 1"),
        (4, 3, DEADLINE + 1, None, "4 of 7 clients reported a diverging loss in round 1"),
        (4, 4, DEADLINE + 1, None, None),
        (2, 0, DEADLINE + 1, None, None),
        (5, 0, DEADLINE - 1, None, None),
        (5, 0, DEADLINE + 1, Reason("aggregators_full", ""), None),
    ],
)
def test_absent_members_do_not_hide_a_diverged_majority(diverged_count, healthy_count, now, outage, expected):
    """The round has 12 members, and min_updates is 5."""
    machine, store = create_machine(12), FeedbackCollector(create_job(clients_per_round=10)[0]).losses
    machine.handle_event(ClientsClassified(set(machine.client_ids[12 - healthy_count :])), 0.0)
    for client_id in machine.client_ids[:diverged_count]:
        store.add_report(client_id, LossReport(1, is_diverged=True))
    machine.decide_action(now)
    machine.handle_event(OutageReported(outage), now)
    assert store.find_diverged_round([machine], 0) == expected
