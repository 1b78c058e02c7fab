"""The self-pause, the final reason and the dashboard's answer, from the histograms of masked rounds."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.self_pause import plan_job
from fedlap.aggregation.loss_decoding import decode_losses, estimate_loss_error
from fedlap.aggregation.statistics import compute_statistics_deviation, encode_losses
from fedlap.coordinator.leader import _describe_phase
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol.privacy import PrivacyPolicy
from tests.aggregation.test_losses import sum_words
from tests.coordinator import test_job_view
from tests.coordinator.jobs import create_summary
from tests.coordinator.test_divergence import create_record, find_first_pause, list_summaries
from tests.support.masking import MaskedJob


def plan_private_job(cohort_size, epsilon=8):
    policy = PrivacyPolicy(min_sum_size=2, max_epsilon=epsilon)
    settings = {"rounds": 300, "block_count": 30, "fleet_size": 10 * cohort_size, "privacy_epsilon": epsilon}
    return MaskedJob(10**6, policy, clients_per_round=cohort_size, **settings).descriptor


def decode_history(job, round_losses, name="train", seed=0):
    """`round_losses` has each round's client losses. `name` is train or held_out."""
    masking, generator, history = job.masking, np.random.default_rng(seed), []
    sums = {item: sum_words(masking, [(loss,) for loss in item]) for item in set(map(tuple, round_losses))}
    for number, losses in enumerate(round_losses, start=1):
        noise = np.rint(generator.normal(0, compute_statistics_deviation(masking), 64)).astype(int)
        value, detail = decode_losses(masking, sums[tuple(losses)] + noise, len(losses), 1)[0]
        fields = {f"{name}_loss": value, f"{name}_detail": detail, "counted_count": len(losses)}
        history.append(create_summary(number, **fields))
    return history


def find_pause(job, round_losses, name="train", seed=0, **fields):
    history = decode_history(job, round_losses, name, seed)
    return find_first_pause(history, loss_error=estimate_loss_error(job), **fields)


def describe_end(history, loss_error=0.0):
    return _describe_phase(create_record(history, phase="finished", loss_error=loss_error), ServiceState())


@pytest.mark.parametrize("name", ["train", "held_out"])
@pytest.mark.parametrize(
    ("first_losses", "later_losses"),
    [
        ([0.8, 0.98, 3.9], [0.6, 1.15, 3.9]),
        ([1.2, 1.95, 8.0], [1.0, 2.15, 8.0]),
        ([0.24] * 36 + [3.9] * 3 + [1e6], [0.22] * 35 + [0.9] + [3.9] * 3 + [1e6]),
        ([3.0, 3.0, 3.0], [3.0, 3.0, 1e6]),
    ],
)
def test_a_change_of_the_outliers_is_no_rise(name, first_losses, later_losses):
    job = plan_job(len(first_losses), False)
    assert find_pause(job, [first_losses] * 8 + [later_losses] * 12, name) is None


@pytest.mark.parametrize(
    ("first_losses", "later_losses"),
    [([2.0, 2.0, 1e6], [3.2, 3.2, 1e6]), ([2.0, 2.0, 1e6], [5.0] * 3), ([1.5, 1.5, 5.0], [2.4, 2.4, 8.0])],
)
def test_an_earlier_outlier_hides_no_rise_by_the_factor(first_losses, later_losses):
    assert find_pause(plan_job(3, False), [first_losses] * 8 + [later_losses] * 12) == 11


@pytest.mark.parametrize(
    ("first_losses", "later_losses"),
    [
        ([1.2, 1.95, 8.0], [1.0, 2.15, 8.0]),
        ([1.5, 1.5, 8.0], [1.5, 1.5, 3.5]),
        ([2.0, 2.0, 4.0], [2.0, 2.0, 50.0]),
    ],
)
def test_a_change_of_the_outliers_is_no_trend_on_the_dashboard(first_losses, later_losses):
    history = decode_history(plan_job(3, False), [first_losses] * 20 + [later_losses] * 20)
    job = replace(test_job_view.create_job([6] * 40), history=tuple(history))
    assert test_job_view.get_answers(job)["quality"].headline == "No clear change"


@pytest.mark.parametrize(
    ("first_losses", "later_losses", "expected_round"),
    [
        ([-4.0] * 3, [-1.0] * 3, 11),
        ([-4.0] * 3, [-3.0] * 3, None),
        ([-4.0, -4.0, 5.0], [-1.0, -1.0, 5.0], 11),
        ([2.0, 2.0, -1e6], [2.0, 2.0, 0.0], None),
    ],
)
def test_negative_losses_are_judged_by_their_values(first_losses, later_losses, expected_round):
    assert find_pause(plan_job(3, False), [first_losses] * 8 + [later_losses] * 12) == expected_round


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("later_loss", [16.4, math.inf])
def test_pooled_rounds_show_a_divergence_that_the_noise_hides_in_each(later_loss, seed):
    round_losses = [[2.8] * 20] * 60 + [[later_loss] * 20] * 120
    assert 60 < (find_pause(plan_private_job(20), round_losses, seed=seed) or 0) < 180


@pytest.mark.parametrize("name", ["train", "held_out"])
@pytest.mark.parametrize(("cohort_size", "epsilon"), [(3, 8), (30, 8), (100, 8), (500, 8), (30, 100)])
def test_pooled_rounds_take_no_spike_or_outlier_for_a_rise(name, cohort_size, epsilon):
    healthy, spike = [0.5] * cohort_size, [100.0] * cohort_size
    with_outliers = spike[: cohort_size // 10] + healthy[cohort_size // 10 :]
    round_losses = [healthy] * 40 + [spike] * 2 + [healthy] * 20 + [with_outliers] * 40
    assert find_pause(plan_private_job(cohort_size, epsilon), round_losses, name) is None


def test_pooled_held_out_losses_below_the_first_are_no_rise():
    round_losses = [[loss] * 500 for loss in [4.5] * 2 + [2.0] * 60 + [4.0] * 30]
    assert find_pause(plan_private_job(500), round_losses, "held_out") is None


@pytest.mark.parametrize("name", ["train", "held_out"])
def test_a_resumption_accepts_a_pooled_rise(name):
    job, round_losses = plan_private_job(50), [[2.0] * 50] * 40 + [[5.5] * 50] * 80
    version = find_pause(job, round_losses, name)
    assert version is not None
    history = decode_history(job, round_losses, name)
    fields = {"loss_error": estimate_loss_error(job), "accepted_version": version + 1}
    assert find_first_pause(history, **fields) is None


@pytest.mark.parametrize(
    ("cohort_size", "later_loss", "expected_text"),
    [(3, 16.4, "not checked for divergence"), (100, 2.8, "can miss a rise of 2."), (2000, 2.8, None)],
)
def test_the_final_reason_names_what_the_noise_can_hide(cohort_size, later_loss, expected_text):
    job = plan_private_job(cohort_size)
    history = decode_history(job, [[2.8] * cohort_size] * 15 + [[later_loss] * cohort_size] * 15)
    code, reason = describe_end(history, estimate_loss_error(job))
    assert code == "finished"
    assert expected_text in reason if expected_text else reason.endswith("rounds are committed")


def test_the_final_reason_names_rounds_without_a_loss():
    assert "no training loss" in describe_end(list_summaries([2.0] * 5 + [None] * 3))[1]
    assert describe_end(list_summaries([2.0] * 6 + [None] * 2))[1].endswith("rounds are committed")


def test_the_final_reason_names_a_rise_that_a_change_of_clients_may_explain():
    summaries = list_summaries([2.0] * 12 + [4.0] * 20, counted_count=2)
    code, reason = describe_end([replace(item, is_cohort_changing=item.round == 12) for item in summaries])
    assert code == "finished"
    assert "from 2.000 to 4.000" in reason and "a change of clients may explain" in reason


def test_sparse_held_out_losses_keep_the_allowance_for_one_clients_forged_words():
    job = plan_job(2000, True)
    history = decode_history(job, [[2.0] * 2000] * 20 + [[2.6] * 2000] * 20, "held_out")
    assert all(item.held_out_detail.max_shift > 0.6 for item in history)
    sparse_history = [item for summary in history for item in (summary, *list_summaries([None] * 4))]
    history = [replace(item, round=number) for number, item in enumerate(sparse_history, start=1)]
    assert find_first_pause(history, loss_error=estimate_loss_error(job)) is None


@pytest.mark.parametrize(("deviation_count", "round_count"), [(4.0, 1), (3.0, 3)])
def test_noise_in_a_tiny_cohort_is_no_diverged_majority(deviation_count, round_count):
    """Such noise in the last bin occurs once in 30,000 rounds, and once in 1e7 windows of three."""
    masking, history = plan_job(100, True).masking, []
    words, diverged_words = (encode_losses(masking, [loss]) for loss in (2.5, math.inf))
    deviation = decode_losses(masking, 4 * words, 4, 1)[0].detail.bin_error
    for number in range(1, 21):
        noise = round(deviation_count * deviation) * diverged_words * (number > 20 - round_count)
        detail = decode_losses(masking, 4 * words + noise, 4, 1)[0].detail
        assert not detail.diverged_count and not detail.has_diverged
        history.append(create_summary(number, assigned_count=4, counted_count=4, train_detail=detail))
    assert find_first_pause(history, loss_error=1.0) is None
