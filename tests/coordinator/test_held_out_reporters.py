"""The self-pause when a member of a constant cohort stops or starts reporting a held-out loss."""

import pytest

from benchmarks.privacy import self_pause
from fedlap.aggregation.loss_decoding import decode_losses
from fedlap.aggregation.statistics import encode_losses
from fedlap.coordinator.feedback.final_verdict import describe_finished_job
from fedlap.coordinator.feedback.losses import LossReportStore
from fedlap.protocol.device_messages import LossReport
from tests.coordinator.jobs import create_job, create_summary
from tests.coordinator.test_divergence import create_record, find_first_pause

pytestmark = pytest.mark.parametrize("is_masked", [False, True], ids=["plain", "masked"])
CHANGES = pytest.mark.parametrize(
    ("before", "after"),
    [([0.5, 2.0, 4.0, 5.0], [None, 2.0, 4.0, 5.0]), ([1.0, 2.0, 3.5, 3.5, None], [1.0, 2.0, 3.5, 3.5, 6.0])],
    ids=["stops", "starts"],
)


def create_history(losses_by_version, is_masked):
    client_count = len(losses_by_version[0])
    store, released_losses = LossReportStore(create_job()[0]), {}
    masking = self_pause.plan_job(client_count, False).masking
    for version, losses in enumerate(losses_by_version):
        if is_masked:
            words = sum(encode_losses(masking, [2.0, loss]) for loss in losses)
            released_losses[version] = decode_losses(masking, words, client_count, 2)[1]
        else:
            for index, loss in enumerate(losses):
                store.add_report(f"client-{index}", LossReport(version, held_out_loss=loss))
    rounds = range(1, len(losses_by_version))
    summaries = [create_summary(number, counted_count=client_count, train_loss=2.0) for number in rounds]
    return store.merge_into_summaries(summaries, released_losses)


@CHANGES
def test_change_of_the_reporting_members_does_not_pause_the_job(is_masked, before, after):
    assert find_first_pause(create_history([before] * 4 + [after] * 10, is_masked)) is None


@CHANGES
def test_rise_after_a_change_of_the_reporting_members_pauses_the_job(is_masked, before, after):
    risen = [loss and 1.4 * loss for loss in after]
    assert find_first_pause(create_history([before] * 4 + [after] * 4 + [risen] * 4, is_masked)) == 10


def test_single_missing_reports_hide_no_rise(is_masked):
    losses = [[2.0] * 4] + [[2.8] * 4, [None, 2.8, 2.8, 2.8]] * 3
    assert find_first_pause(create_history(losses, is_masked)) == 3


def test_finished_job_says_that_its_held_out_losses_ended(is_masked):
    history = create_history([[2.0] * 4] * 4 + [[2.0, None, None, None]] * 37, is_masked)
    assert "no version after 3 has a held-out loss" in describe_finished_job(create_record(history))[1]


@pytest.mark.xfail(strict=True, reason="the number of reports equals that of version 0")
def test_member_that_starts_after_another_stopped_does_not_pause_the_job(is_masked):
    phases = [0.5, 2.0, 4.0, 5.0, None], [None, 2.0, 4.0, 5.0, None], [None, 2.0, 4.0, 5.0, 6.0]
    assert find_first_pause(create_history([item for item in phases for _ in range(4)], is_masked)) is None
