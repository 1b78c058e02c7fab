"""The self-pause when a member of a constant cohort stops or starts reporting a held-out loss."""

import random

import pytest
from msgspec.structs import replace

from benchmarks.privacy import self_pause
from fedlap.aggregation.loss_decoding import decode_losses
from fedlap.aggregation.statistics import encode_losses, is_evaluation_version
from fedlap.coordinator.dashboard.quality import assess_quality
from fedlap.coordinator.feedback.final_verdict import describe_finished_job
from fedlap.coordinator.feedback.losses import LossReportStore, add_reporter_digest
from fedlap.protocol.device_messages import LossReport
from tests.coordinator import test_job_view
from tests.coordinator.jobs import create_job, create_summary
from tests.coordinator.test_divergence import create_record, find_first_pause, list_tracked_summaries

pytestmark = pytest.mark.parametrize("is_masked", [False, True], ids=["plain", "masked"])
CHANGES = pytest.mark.parametrize(
    ("before", "after"),
    [([0.5, 2.0, 4.0, 5.0], [None, 2.0, 4.0, 5.0]), ([1.0, 2.0, 3.5, 3.5, None], [1.0, 2.0, 3.5, 3.5, 6.0])],
    ids=["stops", "starts"],
)


def create_history(losses_by_version, is_masked, has_absent_members=False):
    """A loss of None is not reported. With `has_absent_members` that member also delivers no update."""
    client_count = len(losses_by_version[0])
    store, released_losses = LossReportStore(create_job()[0]), {}
    masking = self_pause.plan_job(client_count, False).masking
    for version, losses in enumerate(losses_by_version):
        if is_masked:
            updates = {
                str(index): loss for index, loss in enumerate(losses) if loss or not has_absent_members
            }
            words = sum(encode_losses(masking, [2.0, loss]) for loss in updates.values())
            released_loss = decode_losses(masking, words, len(updates), 2)[1]
            released_losses[version] = add_reporter_digest(released_loss, updates)
        else:
            for index, loss in enumerate(losses):
                store.add_report(f"client-{index}", LossReport(version, held_out_loss=loss))
    rounds = range(1, len(losses_by_version))
    summaries = [create_summary(number, counted_count=client_count, train_loss=2.0) for number in rounds]
    if has_absent_members:
        summaries = list_tracked_summaries(
            [{index: loss and 2.0 for index, loss in enumerate(item)} for item in losses_by_version[1:]]
        )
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


def test_member_that_starts_after_another_stopped_does_not_pause_the_job(is_masked):
    phases = [0.5, 2.0, 4.0, 5.0, None], [None, 2.0, 4.0, 5.0, None], [None, 2.0, 4.0, 5.0, 6.0]
    assert find_first_pause(create_history([item for item in phases for _ in range(4)], is_masked)) is None


def test_rise_after_one_member_stopped_and_another_started_pauses_the_job(is_masked):
    phases = [0.5, 2.0, 4.0, 5.0, None], [None, 2.0, 4.0, 5.0, None], [None, 2.0, 4.0, 5.0, 6.0]
    losses = [item for item in phases for _ in range(4)] + [[None, 2.8, 5.6, 7.0, 8.4]] * 4
    assert find_first_pause(create_history(losses, is_masked)) == 14


def test_member_that_starts_when_another_stops_does_not_pause_the_job(is_masked, request):
    if is_masked:
        request.applymarker(
            pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the sum equals that of one member's rise"
            )
        )
    losses = [[0.5, 2.0, 4.0, 5.0, None]] * 4 + [[None, 2.0, 4.0, 5.0, 6.0]] * 8
    assert find_first_pause(create_history(losses, is_masked)) is None


def list_losses_with_an_often_absent_member(first_losses, later_losses):
    """The last member misses three of six rounds. `later_losses` apply from its first absence on."""
    return [first_losses] * 4 + ([[*later_losses[:-1], None]] * 3 + [later_losses] * 3) * 8


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="each loss before the rise includes a member that was then absent",
)
def test_early_rise_of_every_member_pauses_the_job_although_one_is_often_absent(is_masked):
    losses = list_losses_with_an_often_absent_member([2.0] * 4, [3.6] * 4)
    assert find_first_pause(create_history(losses, is_masked, has_absent_members=True)) is not None


@pytest.mark.parametrize(("rise_version", "expected_round"), [(5, 10), (7, 12), (10, 12)])
def test_rise_of_the_members_that_are_never_absent_pauses_the_job(is_masked, rise_version, expected_round):
    losses = list_losses_with_an_often_absent_member([2.0] * 4, [2.0] * 4)
    losses[rise_version:] = [[loss and 3.2 for loss in item] for item in losses[rise_version:]]
    assert find_first_pause(create_history(losses, is_masked, has_absent_members=True)) == expected_round


@pytest.mark.parametrize(
    "absent_count",
    [
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="one missed round is no absence"
            ),
        ),
        2,
        6,
    ],
)
@pytest.mark.parametrize("other_losses", [[2.0, 3.6], [2.0, 3.6, 3.6]], ids=["3 clients", "4 clients"])
def test_member_that_returns_with_another_example_does_not_pause_the_job(
    is_masked, other_losses, absent_count
):
    phases = [[*other_losses, loss] for loss in (1.5, None, 4.8)]
    losses = [phases[0]] * 8 + [phases[1]] * absent_count + [phases[2]] * 12
    assert find_first_pause(create_history(losses, is_masked, has_absent_members=True)) is None


def test_absence_without_held_out_losses_before_another_example_does_not_pause_the_job(is_masked):
    losses = [[2.0, 3.6, 1.5]] * 8 + [[2.0, 3.6, None]] * 6 + [[2.0, 3.6, 4.8]] * 12
    history = [
        item if item.counted_count == 3 else replace(item, held_out_loss=None)
        for item in create_history(losses, is_masked, has_absent_members=True)
    ]
    assert find_first_pause(history) is None


def test_idle_evaluations_by_some_members_hide_no_rise(is_masked):
    spec = create_job()[0].spec
    losses = [[2.0 if version < 20 else 3.2] * 6 for version in range(41)]
    for version, item in enumerate(losses):
        if not is_evaluation_version(spec, version):
            for index in random.Random(version).sample(range(6), 2):
                item[index] = None
    # A seventh member, which has no held-out loss, leaves at the rise.
    history = [
        replace(item, counted_count=6 + (item.round < 20), is_cohort_changing=item.round == 21)
        for item in create_history(losses, is_masked)
    ]
    assert find_first_pause(history) == 34


@pytest.mark.parametrize(
    "absent_rounds",
    [
        pytest.param(
            range(10, 12),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="counted_count identifies no absent member"
            ),
        ),
        range(9, 16),
    ],
    ids=str,
)
def test_member_without_a_held_out_loss_hides_no_absence(is_masked, absent_rounds):
    losses = [[2.0, 3.6, 1.5]] * absent_rounds.stop + [[2.0, 3.6, 4.8]] * 12
    history = [
        replace(
            item,
            counted_count=4 - (item.round in absent_rounds),
            held_out_loss=None if item.round in absent_rounds else item.held_out_loss,
            is_cohort_changing=item.round in (absent_rounds.start + 1, absent_rounds.stop),
        )
        for item in create_history(losses, is_masked)
    ]
    assert find_first_pause(history) is None


MISSED_EVALUATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an evaluation round without a loss counts as an absence"
)


@pytest.mark.parametrize(
    ("gap_start", "absent_rounds"),
    [(8, ()), (10, ()), (10, (10, 11)), pytest.param(8, (10, 11), marks=MISSED_EVALUATION)],
    ids=str,
)
def test_absent_member_without_a_held_out_loss_hides_no_rise(is_masked, gap_start, absent_rounds):
    history = [
        replace(
            item,
            counted_count=5 - (item.round in absent_rounds),
            held_out_loss=None if gap_start <= item.round < 14 else item.held_out_loss,
            is_cohort_changing=item.round - 1 in absent_rounds,
        )
        for item in create_history([[2.0] * 4] * 14 + [[3.2] * 4] * 12, is_masked)
    ]
    assert find_first_pause(history) is not None


def test_often_absent_member_with_a_low_loss_does_not_pause_the_job(is_masked):
    losses = list_losses_with_an_often_absent_member(*[[2.0, 3.6, 3.6, 0.4]] * 2)
    assert find_first_pause(create_history(losses, is_masked, has_absent_members=True)) is None


def test_resume_accepts_a_rise_of_the_members_that_were_absent(is_masked):
    losses = [[2.0] * 4] * 4 + [[2.8, 2.8, 5.0, None]] * 4 + [[2.8, 5.0, 5.0, 5.6]] * 8
    history = create_history(losses, is_masked, has_absent_members=True)
    assert find_first_pause(history) is not None
    assert find_first_pause(history, resumed_version=7) is None


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="no set of clients reported a loss both before and after the rise",
)
def test_early_rise_of_every_member_pauses_the_job_although_one_leaves(is_masked):
    losses = [[2.0] * 4] * 4 + [[3.6, 3.6, 3.6, None]] * 30
    assert find_first_pause(create_history(losses, is_masked, has_absent_members=True)) is not None


def assess_losses(losses_by_version, is_masked):
    history = create_history(losses_by_version, is_masked)
    return assess_quality(replace(test_job_view.create_job([1]), history=history))


@CHANGES
@pytest.mark.parametrize("is_reversed", [False, True])
def test_dashboard_shows_no_trend_for_a_change_of_the_reporting_members(
    is_masked, before, after, is_reversed
):
    before, after = (after, before) if is_reversed else (before, after)
    verdict = assess_losses([before] * 6 + [after] * 24, is_masked)
    assert verdict.headline == "Not clear" and "the clients that report it have changed" in verdict.detail


@CHANGES
@pytest.mark.parametrize(("factor", "expected_headline"), [(0.95, "Yes"), (1.05, "No, worse")])
def test_dashboard_shows_a_trend_beside_a_change_of_the_reporting_members(
    is_masked, before, after, factor, expected_headline
):
    phases = [before] * 15 + [after] * 25
    losses = [[loss and loss * factor**version for loss in item] for version, item in enumerate(phases)]
    assert assess_losses(losses, is_masked).headline == expected_headline


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the dashboard takes an equal reporter_digest for equal examples",
)
def test_dashboard_shows_no_trend_for_a_member_that_returns_with_another_example(is_masked):
    phases = [[2.0, 3.6, 3.6, loss] for loss in (1.5, None, 4.8)]
    assert assess_losses([item for item in phases for _ in range(8)], is_masked).headline == "Not clear"


@CHANGES
@pytest.mark.parametrize("is_reversed", [False, True])
def test_dashboard_shows_no_trend_for_a_gradual_change_of_the_reporting_members(
    is_masked, before, after, is_reversed
):
    before, after = (after, before) if is_reversed else (before, after)
    verdict = assess_losses([before] * 8 + [after, before, before] + [after] * 22, is_masked)
    assert verdict.headline == "Not clear"


def test_dashboard_shows_no_trend_for_a_change_through_other_sets_of_reporters(is_masked):
    losses = [
        [None if index in missing_indices else loss for index, loss in enumerate([0.5, 0.5, 2, 4, 5, 5])]
        for missing_indices in [()] * 8 + [(0,), (0, 1, 2), (0,)] + [(0, 1)] * 22
    ]
    assert assess_losses(losses, is_masked).headline != "No, worse"


@pytest.mark.parametrize(("factor", "expected_headline"), [(0.99, "Yes"), (1.01, "No, worse")])
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the step includes the trend during the gap")
def test_dashboard_shows_a_trend_while_the_reporters_change_at_every_version(
    is_masked, factor, expected_headline
):
    missing_indices = [0] * 3 + [1, 2, 3] * 12 + [4] * 3
    losses = [
        [None if index == missing_index else 3.0 * factor**version for index in range(5)]
        for version, missing_index in enumerate(missing_indices)
    ]
    history = create_history(losses, is_masked, has_absent_members=True)
    assert (
        assess_quality(replace(test_job_view.create_job([1]), history=history)).headline == expected_headline
    )
