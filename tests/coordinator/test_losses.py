import pytest

from fedlap.coordinator.feedback.losses import LossReportStore
from fedlap.protocol.device_messages import LossReport
from fedlap.protocol.losses import MeasuredLoss
from tests.coordinator.jobs import create_job, create_summary


@pytest.mark.parametrize(
    ("losses", "expected"), [([2.0, 2.2, 1e20, 1.7e308, 2.1, None], 2.1), ([50.0], None), ([50.0] * 3, None)]
)
def test_a_few_of_forty_clients_cannot_set_the_loss(losses, expected):
    store = LossReportStore(create_job(clients_per_round=40)[0])
    for index, loss in enumerate(losses):
        store.add_report(f"client-{index}", LossReport(1, loss, loss))
    (summary,) = store.merge_into_summaries([create_summary(1, counted_count=40)], {})
    assert (summary.train_loss, summary.held_out_loss) == (expected, expected)


def test_one_report_to_a_new_leader_does_not_replace_the_recorded_loss():
    store = LossReportStore(create_job(clients_per_round=40)[0])
    store.add_report("client", LossReport(1, 50.0))
    assert store.merge_into_summaries([create_summary(1, train_loss=2.0)], {})[0].train_loss == 2.0


def test_released_held_out_losses_reach_their_versions():
    summaries = LossReportStore(create_job()[0]).merge_into_summaries(
        [create_summary(1), create_summary(2)], {0: MeasuredLoss(2.4), 1: MeasuredLoss(2.3)}
    )
    losses = [(item.initial_held_out_loss, item.held_out_loss) for item in summaries]
    assert losses == [(2.4, 2.3), (None, None)]
