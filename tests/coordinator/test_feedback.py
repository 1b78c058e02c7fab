from fedlap.coordinator.feedback.collector import FeedbackCollector
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, PaceReport
from tests.coordinator.jobs import create_job


def test_the_training_time_is_measured_and_not_projected():
    feedback = FeedbackCollector(create_job(clients_per_round=2)[0])
    check_in = CheckIn("job", pace=PaceReport(2, 14.8), finished_pace=PaceReport(1, 6.0))
    feedback.record_reports([ClientReport(client_id, check_in, True) for client_id in "ab"], (), 0)
    assert [feedback.measure_train_seconds(number, 2) for number in (1, 2)] == [6.0, None]
