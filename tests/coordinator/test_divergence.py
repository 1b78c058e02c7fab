"""When a job pauses itself."""

import math
import random

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy import self_pause
from fedlap.aggregation.loss_decoding import decode_losses, estimate_loss_error
from fedlap.aggregation.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.aggregation.noise import generate_noise
from fedlap.aggregation.range_check import compute_max_statistics_norm
from fedlap.aggregation.statistics import (
    NOISY_KNOTS,
    compute_statistics_deviation,
    count_losses,
    encode_losses,
)
from fedlap.coordinator.feedback.cohort_changes import CohortTracker
from fedlap.coordinator.feedback.divergence import find_divergence
from fedlap.coordinator.feedback.final_verdict import describe_finished_job
from fedlap.coordinator.feedback.losses import LossReportStore
from fedlap.protocol.device_messages import LossReport
from fedlap.protocol.log import Log
from fedlap.protocol.losses import LossDetail, MeasuredLoss
from fedlap.protocol.privacy import PrivacyPolicy
from tests.aggregation.test_losses import sum_words
from tests.coordinator.jobs import create_job, create_summary
from tests.support.masking import MaskedJob


def create_record(summaries, divergence_factor=1.5, **fields):
    return replace(create_job(divergence_factor=divergence_factor)[1], history=Log(summaries), **fields)


def find_first_pause(summaries, **fields):
    counts = range(1, len(summaries) + 1)
    return next((end for end in counts if find_divergence(create_record(summaries[:end], **fields))), None)


def list_summaries(losses, name="train_loss", **fields):
    return [create_summary(index + 1, **{name: loss}, **fields) for index, loss in enumerate(losses)]


@pytest.mark.parametrize(
    ("losses", "factor", "expected_round"),
    [
        ([3.0, 2.5, 2.0, 2.0, 5.0, 6.0, 7.0], 1.5, 7),
        ([3.0, 2.5, 2.0, 9.0, 2.0, 9.0, 2.0], 1.5, None),
        ([9.0, 9.0, 9.0], 1.5, None),
        ([2.0, 9.0, 9.0, 9.0], 1.5, 4),
        ([2.0] * 8 + [9.0, 9.0] + [2.0] * 30, 1.5, None),
        ([2.0] * 8 + [1e25] + [2.0] * 30, 1.5, None),
        ([2.0] * 8 + [10.0, 30.0, 8.0], 1.5, 11),
        ([2.0] * 8 + [2.99] * 40, 1.5, None),
        ([0.3] * 8 + [0.75] * 5, 1.5, 11),
        ([1e-3] * 8 + [2e-3] * 5, 1.5, 11),
        ([2.0] * 8 + [2.3] * 5, 1.1, 11),
        ([2000.0] * 8 + [4e5] * 5, 1.5, 11),
        ([-2.0] * 20, 1.5, None),
    ],
)
def test_divergence_needs_a_sustained_rise_by_the_factor(losses, factor, expected_round):
    assert find_first_pause(list_summaries(losses), divergence_factor=factor) == expected_round


def test_a_late_loss_changes_the_verdict_on_a_finished_job():
    for last_loss, is_diverged in [(None, False), (9.0, True)] * 3:
        record = create_record(list_summaries([2.0] * 5 + [9.0, 9.0, last_loss]), phase="finished")
        assert [find_divergence(record) is not None for _ in range(2)] == [is_diverged] * 2
        codes = [describe_finished_job(record)[0] for _ in range(2)]
        assert codes == ["finished_diverged" if is_diverged else "finished"] * 2


def test_a_slow_rise_is_compared_with_the_best_level_of_the_whole_job():
    losses = [2.0 + number / 300 for number in range(320)]
    assert 300 < find_first_pause(list_summaries(losses)) < 310


@pytest.mark.parametrize("level", [0.02, 2.5])
def test_the_scatter_of_a_small_cohort_pauses_no_job_and_hides_no_rise(level):
    for seed in range(5):
        generator = random.Random(seed)
        losses = [level * (3 if number >= 150 else 1) * generator.gauss(1, 0.2) for number in range(170)]
        assert 150 < find_first_pause(list_summaries(losses)) <= 160


def test_skewed_small_losses_pause_no_job():
    for seed in range(5):
        generator = random.Random(seed)
        losses = [0.05 * generator.lognormvariate(0, 0.8) for _ in range(200)]
        assert not any(find_divergence(create_record(list_summaries(losses[:end]))) for end in range(30, 200))


@pytest.mark.parametrize(
    ("losses", "resumed_version", "is_diverged"),
    [
        ([3.1, 3.3, 3.2, 3.4, 3.5], 0, True),
        ([2.5, 2.6, 3.5, 2.5, 2.6], 0, False),
        ([3.1, 3.3, 3.2, 3.4, 3.5], 2, False),
        ([2.4, 2.4, 3.2, 3.4, 3.5], 2, True),
        ([*[None] * 99, 3.5] * 2, 0, False),
        ([*[None] * 99, 3.5] * 3, 0, True),
        ([*[None] * 99, 3.5] * 6, 302, False),
    ],
)
def test_a_job_that_is_worse_than_its_version_0_from_the_start_has_diverged(
    losses, resumed_version, is_diverged
):
    history = list_summaries(losses, "held_out_loss", train_loss=3.2, initial_held_out_loss=2.43)
    reason = find_divergence(create_record(history, resumed_version=resumed_version))
    assert (reason is not None and "from 2.430 at version 0 to 3.500" in reason) == is_diverged


@pytest.mark.parametrize("name", ["train_loss", "held_out_loss"])
@pytest.mark.parametrize(
    ("cohort_size", "change_round", "later_loss", "expected_round"),
    [(2, 12, 3.3, None), (2, 12, 7.5, 15), (2, None, 3.3, 15), (2, 4, 3.3, 15), (30, 12, 3.3, 15)],
)
def test_a_change_of_a_small_cohort_explains_only_a_moderate_rise_at_that_change(
    name, cohort_size, change_round, later_loss, expected_round
):
    losses = [2.0] * 12 + [later_loss] * 20
    history = [
        replace(item, is_cohort_changing=item.round == change_round)
        for item in list_summaries(losses, name, counted_count=cohort_size, initial_held_out_loss=2.0)
    ]
    assert find_first_pause(history) == expected_round


@pytest.mark.parametrize("name", ["train_loss", "held_out_loss"])
@pytest.mark.parametrize(("other_loss", "expected_round"), [(2.1, 27), (2.8, None)])
def test_earlier_cohorts_show_how_much_a_change_of_clients_explains(name, other_loss, expected_round):
    losses = ([2.0] * 3 + [other_loss] * 3) * 4 + [4.0] * 12
    summaries = list_summaries(losses, name, counted_count=2, initial_held_out_loss=2.0)
    history = [replace(item, is_cohort_changing=item.round % 3 == 0) for item in summaries]
    assert find_first_pause(history) == expected_round


def test_a_replacement_that_flags_three_rounds_is_one_change():
    summaries = list_summaries([2.0] * 30 + [3.1] * 12, counted_count=4)
    flagged_rounds = {start + offset for start in (6, 16, 29) for offset in range(3)}
    history = [replace(item, is_cohort_changing=item.round in flagged_rounds) for item in summaries]
    assert find_first_pause(history) is None


def test_the_change_that_raises_the_loss_is_not_the_fifth_with_similar_losses():
    summaries = list_summaries([2.0] * 30 + [3.1] * 12, counted_count=4)
    flagged_rounds = {start + offset for start in (4, 10, 16, 22, 29) for offset in range(3)}
    history = [replace(item, is_cohort_changing=item.round in flagged_rounds) for item in summaries]
    assert find_first_pause(history) is None


@pytest.mark.parametrize("high_count", [3, 4, 6])
def test_a_held_out_rise_after_five_similar_changes_pauses_if_its_values_arrive_together(high_count):
    summaries = list_summaries([2.0] * 29 + [3.6] * high_count, "held_out_loss", counted_count=3)
    history = [replace(item, is_cohort_changing=item.round % 3 == 2) for item in summaries]
    assert "held-out loss rose" in (find_divergence(create_record(history)) or "")


@pytest.mark.parametrize(
    ("first_count", "latest_count", "diverged_share", "is_paused"),
    [(40, 120, 0.35, False), (120, 40, 0.8, True)],
    ids=["the cohort grows", "the cohort shrinks"],
)
def test_a_pooled_majority_is_relative_to_each_rounds_own_cohort(
    first_count, latest_count, diverged_share, is_paused
):
    def create_noisy_summary(number, count, share):
        bins = [0.0] * (NOISY_KNOTS.size + 1)
        bins[1], bins[-1] = (1 - share) * count, share * count
        detail = LossDetail(bins=tuple(bins), bin_error=5.0)
        return create_summary(number, counted_count=count, train_loss=None, train_detail=detail)

    history = [create_noisy_summary(number, first_count, 0.0) for number in range(1, 61)]
    history += [create_noisy_summary(number, latest_count, diverged_share) for number in range(61, 71)]
    assert (find_divergence(create_record(history, loss_error=1.0)) is not None) == is_paused


def list_tracked_summaries(round_losses):
    """Each round maps its members to their losses, or to None if they miss it."""
    tracker, summaries = CohortTracker(create_job()[1]), []
    for number, member_losses in enumerate(round_losses, 1):
        losses = {key: loss for key, loss in member_losses.items() if loss is not None}
        summary = create_summary(
            number, train_loss=float(np.mean([*losses.values()])), counted_count=len(losses)
        )
        is_changing = tracker.record_round(tuple(member_losses), losses.keys(), ())
        summaries.append(replace(summary, is_cohort_changing=is_changing))
    return summaries


@pytest.mark.parametrize("earlier_count", [0, 8], ids=["round 1", "after a change"])
def test_members_that_miss_only_a_reference_round_do_not_pause_the_job(earlier_count):
    losses = {"a": 1.4, "b": 1.5, "c": 3.0, "d": 3.2}
    earlier = [dict.fromkeys("abef", 2.2)] * earlier_count + [losses] * bool(earlier_count)
    history = list_tracked_summaries([*earlier, losses | dict.fromkeys("cd"), *[losses] * 10])
    assert find_first_pause(history) is None


def test_a_member_that_misses_one_later_round_is_no_change():
    losses = dict.fromkeys("abcd", 2.0)
    history = list_tracked_summaries([losses, losses, losses | {"d": None}, losses])
    assert not any(item.is_cohort_changing for item in history)


def test_a_change_to_two_clients_with_twice_the_constant_loss_does_not_pause_the_job():
    summaries = list_summaries([2.0] * 12 + [4.0] * 20, counted_count=2)
    assert (
        find_first_pause([replace(item, is_cohort_changing=item.round == 12) for item in summaries]) is None
    )


@pytest.mark.parametrize(("first_version", "expected_round"), [(1, 3), (0, None)])
def test_held_out_loss_that_turns_not_finite_pauses_a_plain_job(first_version, expected_round):
    store = LossReportStore(create_job()[0])
    for version in range(5):
        report = LossReport(version, is_held_out_diverged=True)
        for client_id in "abc":
            store.add_report(
                client_id, report if version >= first_version else LossReport(version, None, 2.0)
            )
    assert find_first_pause(store.merge_into_summaries(list_summaries([2.0] * 4), {})) == expected_round


@pytest.mark.parametrize(
    ("diverged_count", "resumed_version", "expected"), [(3, 0, 4), (2, 0, None), (3, 5, 6)]
)
def test_a_committed_round_with_a_diverged_majority_pauses_the_job(diverged_count, resumed_version, expected):
    history = [
        replace(item, diverged_count=diverged_count * (item.round > 3))
        for item in list_summaries([2.0] * 9, assigned_count=5, counted_count=2)
    ]
    assert find_first_pause(history, resumed_version=resumed_version) == expected


def test_absent_members_do_not_hide_the_diverged_majority_of_a_committed_round():
    history = list_summaries([2.0] * 3, assigned_count=100, counted_count=20)
    assert find_first_pause([replace(item, diverged_count=20) for item in history]) is None
    assert find_first_pause([replace(item, diverged_count=49) for item in history]) == 1


def test_a_private_job_that_release_0_3_0_found_diverged_stays_so():
    assert find_first_pause(list_summaries([1000.0] * 5), loss_error=0.3) == 3


@pytest.mark.parametrize("cohort_size", [100, 2000])
@pytest.mark.parametrize(
    "name", ["Constant 6", "15% have a held-out chat", "10% are not finite", "Only training, from 2.5 to 3.2"]
)
def test_the_default_noise_pauses_no_healthy_job(name, cohort_size):
    assert not any(self_pause.find_pause_round(name, cohort_size, True, seed, 120) for seed in range(6))


@pytest.mark.parametrize("cohort_size", [100, 2000])
@pytest.mark.parametrize("name", ["From 2.5 to 10", "From 2.5 to 300, widely spread", "60% are not finite"])
def test_the_default_noise_hides_no_diverged_job(name, cohort_size):
    for seed in range(6):
        assert 0 < self_pause.find_pause_round(name, cohort_size, True, seed) - self_pause.CHANGE_ROUND < 30


def test_the_default_noise_hides_no_rise_of_the_held_out_loss_alone_at_100_clients():
    name = "Only held-out, from 2.5 to 4"
    assert all(self_pause.find_pause_round(name, 100, True, seed) for seed in range(6))


@pytest.mark.parametrize("seed", range(8))
def test_the_noise_of_a_small_private_cohort_pauses_no_healthy_job_and_hides_no_diverged_one(seed):
    settings = {"clients_per_round": 100, "rounds": 300, "block_count": 30, "fleet_size": 1000}
    job = MaskedJob(10**6, PrivacyPolicy(), **settings).descriptor

    def find_pause(losses):
        store, history = LossReportStore(job), []
        for number, loss in enumerate(losses, start=1):
            noise = generate_noise(job, b"%d" % seed, number, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM)
            loss_count = count_losses(job, number)
            levels = sum_words(job.masking, [(loss,) * loss_count] * 110) + noise
            train, held_out = decode_losses(job.masking, levels, 110, loss_count)
            summary = create_summary(
                number,
                assigned_count=110,
                counted_count=110,
                train_loss=train.value,
                train_detail=train.detail,
                diverged_count=train.detail.diverged_count,
            )
            released_losses = {} if held_out == MeasuredLoss() else {job.get_base_version(number): held_out}
            history[-2:] = store.merge_into_summaries([*history[-2:], summary], released_losses)
            if find_divergence(create_record(history, loss_error=estimate_loss_error(job))):
                return number

    assert find_pause([2.5] * 150) is None
    assert 20 < find_pause([2.5] * 20 + [8.0] * 20) < 35
    assert find_pause([math.inf] * 20) is not None


def test_first_held_out_losses_together_stand_for_a_noisy_version_0():
    generator, detail = random.Random(0), LossDetail(error=0.8)
    losses = [generator.gauss(2.5 if number < 12 else 4.5, 0.8) for number in range(50)]
    assert find_first_pause(list_summaries(losses, "held_out_loss", held_out_detail=detail)) > 12


def find_pause_without_noise(name, round_losses):
    """`round_losses` has each round's client losses. `name` is train or held_out."""
    cohort_size = len(round_losses[0])
    masking, history = self_pause.plan_job(cohort_size, False).masking, []
    for number, losses in enumerate(round_losses, start=1):
        levels = sum_words(masking, [(loss,) for loss in losses])
        value, detail = decode_losses(masking, levels, cohort_size, 1)[0]
        history.append(create_summary(number, **{f"{name}_loss": value, f"{name}_detail": detail}))
    return find_first_pause(history)


def test_an_unchanged_outlier_that_becomes_an_inlier_is_no_rise():
    assert find_pause_without_noise("train", [[1.2, 1.95, 8.0]] * 8 + [[1.0, 2.15, 8.0]] * 12) is None


@pytest.mark.parametrize("name", ["train", "held_out"])
@pytest.mark.parametrize(
    ("inliers", "outlier_count", "last_loss"),
    [([1.5] * 2, 1, 3.9), ([0.02] * 36, 4, 0.25), ([1.1] * 4, 1, 4)],
)
def test_a_falling_outlier_that_becomes_an_inlier_is_no_rise(name, inliers, outlier_count, last_loss):
    round_losses = [inliers + [loss] * outlier_count for loss in [8.0] * 8 + [last_loss] * 12]
    assert find_pause_without_noise(name, round_losses) is None


@pytest.mark.parametrize("name", ["train", "held_out"])
@pytest.mark.parametrize("inlier_count", [2, 39])
def test_a_constant_outlier_hides_no_rise_of_the_other_losses(name, inlier_count):
    round_losses = [[loss] * inlier_count + [1e6] for loss in [2.0] * 8 + [5.0] * 12]
    assert find_pause_without_noise(name, round_losses) == 11


def find_pause_with_one_faulty_client(job, faulty_words, later_loss=2.0):
    """From round 11 on, one client sends `faulty_words`, and the others `later_loss` instead of 2."""
    cohort_size, words, history = job.spec.clients_per_round, encode_losses(job.masking, [2.0]), []
    generator, deviation = np.random.default_rng(0), compute_statistics_deviation(job.masking)
    for number in range(1, 50):
        later_levels = (cohort_size - 1) * encode_losses(job.masking, [later_loss]) + faulty_words
        levels = later_levels if number > 10 else cohort_size * words
        levels += np.rint(generator.normal(0, deviation, levels.size)).astype(int)
        loss = decode_losses(job.masking, levels, cohort_size, 1)[0]
        counts = {"assigned_count": cohort_size, "counted_count": cohort_size}
        fields = {
            "train_detail": loss.detail,
            "diverged_count": loss.detail.diverged_count * bool(job.guarantee),
        }
        history.append(create_summary(number, train_loss=loss.value, **counts, **fields))
    return find_first_pause(history, loss_error=estimate_loss_error(job))


@pytest.mark.parametrize(("cohort_size", "has_noise"), [(3, False), (40, False), (100, True), (2000, True)])
@pytest.mark.parametrize("loss", [100.0, 1e30, math.inf])
def test_one_client_with_a_huge_loss_does_not_pause_the_job(cohort_size, has_noise, loss):
    job = self_pause.plan_job(cohort_size, has_noise)
    assert find_pause_with_one_faulty_client(job, encode_losses(job.masking, [loss])) is None


@pytest.mark.parametrize("cohort_size", [100, 200, 2000])
@pytest.mark.parametrize("indices", [slice(0, 16), slice(16, 32), slice(0, 64, 4), slice(5, 6)])
@pytest.mark.parametrize("norm_share", [-1, -0.6, -0.3, 0.3, 0.6, 1])
def test_one_client_with_large_words_does_not_pause_the_job(cohort_size, indices, norm_share):
    job = MaskedJob(1000, PrivacyPolicy(), clients_per_round=cohort_size, rounds=30, block_count=8).descriptor
    words, norm = encode_losses(job.masking, [2.0]), norm_share * compute_max_statistics_norm(job.masking)
    words[indices] = round(norm / math.sqrt(words[indices].size))
    assert find_pause_with_one_faulty_client(job, words) is None


@pytest.mark.parametrize(
    ("cohort_size", "has_noise"), [(120, False), (2000, False), (1000, True), (2000, True)]
)
@pytest.mark.parametrize("indices", [slice(0, 16), slice(0, 64, 4), slice(2, 3), slice(21, 22)])
@pytest.mark.parametrize(("later_loss", "is_diverged"), [(2.0, False), (5.0, True)])
def test_invalid_words_neither_cause_nor_prevent_a_pause(
    cohort_size, has_noise, indices, later_loss, is_diverged
):
    job = self_pause.plan_job(cohort_size, has_noise)
    words = encode_losses(job.masking, [2.0])
    words[indices] = -compute_max_statistics_norm(job.masking) // math.sqrt(words[indices].size)
    assert (find_pause_with_one_faulty_client(job, words, later_loss) is not None) == is_diverged


@pytest.mark.parametrize("cohort_size", [1000, 1200, 1500, 2000])
@pytest.mark.parametrize("losses", [(96.0,), (24.0, 48.0), (96.0, 192.0, 384.0, 768.0)])
@pytest.mark.parametrize("removed_share", [0, 0.5, 1])
def test_one_client_that_fills_several_high_bins_does_not_pause_the_job(cohort_size, losses, removed_share):
    job = self_pause.plan_job(cohort_size, True)
    words = encode_losses(job.masking, [2.0])
    change = np.mean([encode_losses(job.masking, [loss]) for loss in losses], axis=0) - removed_share * words
    change *= compute_max_statistics_norm(job.masking) / np.linalg.norm(change)
    assert find_pause_with_one_faulty_client(job, words + np.rint(change).astype(int)) is None


_UNBOUNDED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the range check lets one client weigh as much as this cohort"
)


@pytest.mark.parametrize(
    ("cohort_size", "has_noise"),
    [(100, False), (200, False), (1000, True), (2000, True), pytest.param(200, True, marks=_UNBOUNDED)],
)
def test_one_client_that_forges_the_losses_of_many_does_not_pause_the_job(cohort_size, has_noise):
    job = self_pause.plan_job(cohort_size, has_noise)
    words = encode_losses(job.masking, [2.0])
    for loss in (4.0, 6.0, 8.0, 12.0, 64.0, 5000.0, math.inf):
        change = encode_losses(job.masking, [loss]) - words
        weight = min(int(compute_max_statistics_norm(job.masking) / np.linalg.norm(change)), cohort_size)
        assert find_pause_with_one_faulty_client(job, words + weight * change) is None


@pytest.mark.parametrize(
    ("cohort_size", "train_losses", "held_out_losses"),
    [(1000, (1.0, 2.0), (1.0, 1.0)), (1500, (2.5, 2.5), (2.5, 3.4))],
)
def test_allowance_for_a_forger_hides_no_rise_in_the_smallest_cohorts_that_have_it(
    monkeypatch, cohort_size, train_losses, held_out_losses
):
    scenario = self_pause.Scenario(
        *(self_pause.create_step(*item) for item in (train_losses, held_out_losses))
    )
    monkeypatch.setitem(self_pause.SCENARIOS, "rise", scenario)
    for seed in range(3):
        pause_round = self_pause.find_pause_round("rise", cohort_size, True, seed, round_count=110)
        assert pause_round is not None and pause_round > self_pause.CHANGE_ROUND
