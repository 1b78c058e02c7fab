"""Seeded simulations that compare each stated mean, interval and pause threshold with the true value."""

import functools
import math
import re
from statistics import NormalDist

import numpy as np
import pytest

from fedlap.aggregation.evaluation.comparison import estimate_comparison
from fedlap.aggregation.evaluation.estimates import PooledStatistics
from fedlap.coordinator.feedback.quality import add_statistics, assess_quality
from fedlap.protocol.evaluation import get_reported_evaluation
from fedlap.protocol.work import EXAMPLE_TOKENS
from fedlap.training.trainer import count_sample_tokens
from tests.coordinator.jobs import create_summary
from tests.coordinator.simulated_statistics import (
    ROUND_COUNT,
    Cohort,
    draw_clients,
    draw_set_sizes,
    encode_clients,
    plan_job,
    release_statistics,
)

TRIAL_COUNT = 1000
# The sets of 28 and of 36 clients are often below the minimum sum size of 10.
EXACT_COHORTS = [Cohort(3), Cohort(8), Cohort(28, math.inf, 10, 40), Cohort(36, math.inf, 10, 40)]
EXACT_COHORTS += [Cohort(100, math.inf, 25), Cohort(2000, math.inf, 100)]
NOISY_COHORTS = [Cohort(24, 100), Cohort(48, 100), Cohort(200, 8, 100), Cohort(2000, 8, 100)]
NOISY_COHORTS += [Cohort(2000, 100, 100)]


def list_quantiles(count):
    return np.array([NormalDist().inv_cdf((index + 0.5) / count) for index in range(count)])


# Each has the loss differences of equally likely clients. None has no held-out chat.
POPULATIONS = {
    "tiny": [*(0.001 + 0.01 * list_quantiles(40))],
    "wide": [*(0.2 + 0.6 * list_quantiles(40))],
    # The gain is log-normal, and a client with fewer held-out tokens measures it with a larger error.
    "uneven": [
        *(
            -0.2 * math.exp(0.4 * factor) + error / math.sqrt(token_count)
            for factor in list_quantiles(8)
            for error in list_quantiles(4)
            for token_count in (10, 100, 1000)
        ),
        *[None] * 16,
    ],
}


@pytest.mark.parametrize("kind", ["training", "evaluation"])
@pytest.mark.parametrize("population", POPULATIONS)
@pytest.mark.parametrize("cohort", EXACT_COHORTS + NOISY_COHORTS, ids=str)
def test_a_95_percent_interval_holds_the_mean_of_the_population(cohort, population, kind):
    job, differences = plan_job(cohort, kind), POPULATIONS[population]
    mean, deviations, errors = simulate_estimates(cohort, kind, differences)
    assert len(errors) >= 0.9 * TRIAL_COUNT
    assert np.mean(deviations <= errors) >= 0.93
    if population == "wide":
        max_error = 2 * np.quantile(deviations, 0.95)
        if (cohort, kind) == (Cohort(2000, 100, 100), "training"):
            # The sums hold no squares, so the interval must also hold for this mean with every client at the
            # clip. Only in this cohort does that need more than twice the width.
            clip = job.masking.gain_clip
            upper_count = round(40 * (1 + mean / clip) / 2)
            extremes = [clip] * upper_count + [-clip] * (40 - upper_count)
            required_error = np.quantile(simulate_estimates(cohort, kind, extremes)[1], 0.95)
            assert required_error > max_error
            max_error = 1.15 * required_error
        assert np.median(errors) <= max_error


def list_sample_differences(common_gain, rare_gain, rare_share, chat_count):
    """Return the differences of 200 equally likely samples of `chat_count` chats of two kinds."""
    probabilities = [
        math.comb(chat_count, count) * rare_share**count * (1 - rare_share) ** (chat_count - count)
        for count in range(chat_count + 1)
    ]
    rare_counts = np.searchsorted(np.cumsum(probabilities), (np.arange(200) + 0.5) / 200)
    return [*(-common_gain - (rare_gain - common_gain) * rare_counts / chat_count)]


SMALL_COHORTS = [Cohort(4), Cohort(6), Cohort(16), Cohort(32)]


@pytest.mark.parametrize("kind", ["training", "evaluation"])
@pytest.mark.parametrize("rare_share", [0.1, 0.25])
@pytest.mark.parametrize("cohort", SMALL_COHORTS + EXACT_COHORTS + NOISY_COHORTS, ids=str)
def test_the_interval_holds_if_few_clients_or_single_chats_gain_little(cohort, rare_share, kind):
    _, deviations, errors = simulate_estimates(cohort, kind, list_sample_differences(3.7, 0.7, rare_share, 1))
    assert len(errors) >= 0.9 * TRIAL_COUNT and np.mean(deviations <= errors) >= 0.93


@pytest.mark.parametrize("gains", [(3.7, 0.7), (0.5, 3.7), (0.5, -0.5)], ids=str)
@pytest.mark.parametrize("rare_share", [0.1, 0.25])
@pytest.mark.parametrize("cohort", SMALL_COHORTS + EXACT_COHORTS, ids=str)
def test_the_interval_holds_for_the_shipped_sample_of_chats_of_two_kinds(cohort, rare_share, gains):
    chat_count = count_sample_tokens(plan_job(cohort)) // EXAMPLE_TOKENS
    differences = list_sample_differences(*gains, rare_share, chat_count)
    _, deviations, errors = simulate_estimates(cohort, "training", differences)
    assert len(errors) >= 0.9 * TRIAL_COUNT and np.mean(deviations <= errors) >= 0.93


def simulate_estimates(cohort, kind, differences):
    """Return the population's clipped mean, each estimate's distance from it, and each stated error."""
    job, generator = plan_job(cohort, kind), np.random.default_rng(0)
    rows, clip, results = encode_clients(job, job.spec.rounds, differences, 64), job.masking.gain_clip, []
    for seed in range(TRIAL_COUNT):
        counts = draw_clients(draw_set_sizes(job, cohort.client_count, generator), len(rows), generator)
        statistics = release_statistics(job, job.spec.rounds, rows, counts, seed)
        if kind == "training" and (gain := PooledStatistics([statistics]).estimate_gain()):
            results.append((-gain.value, gain.error))
        if kind == "evaluation" and (result := estimate_comparison(job, statistics, cohort.client_count)):
            results.append((result.difference, result.error))
    expected = np.clip([item for item in differences if item is not None], -clip, clip).mean()
    values, errors = np.transpose(results)
    return expected, abs(values - expected), errors


@pytest.mark.parametrize("set_sizes", [(24, 38, 38), (24, 24, 52), (25, 25, 50)])
def test_an_evaluation_states_the_mean_and_count_of_the_released_sets(set_sizes):
    job = plan_job(Cohort(100, math.inf, 25), "evaluation")
    statistics = release_statistics(job, 1, encode_clients(job, 1, [0.2]), np.array([set_sizes]).T, 0)
    result = estimate_comparison(job, statistics, 100)
    assert (result.difference, result.improved_share) == pytest.approx((0.2, 0), abs=2e-4)
    assert result.client_count == sum(size for size in set_sizes if size >= 25)


OFFSETS = 0.05 * list_quantiles(8)
LAST_HEALTHY_VERSION = 24


@functools.cache
def encode_offset_clients(cohort, round_number, difference):
    return encode_clients(plan_job(cohort), round_number, difference + OFFSETS, step_share=1, token_share=1)


def extend_history(cohort, history, get_loss, round_count, seed):
    """Yield the quality after each further round that reports an evaluation. The clients stay the same."""
    job, generator = plan_job(cohort), np.random.default_rng(seed)
    set_sizes = draw_set_sizes(job, cohort.client_count, generator)
    for number in range(len(history) + 1, round_count + 1):
        evaluation, statistics = get_reported_evaluation(job, number), None
        if evaluation:
            difference = get_loss(evaluation.candidate_version) - get_loss(evaluation.reference_version)
            rows = encode_offset_clients(cohort, evaluation.round, difference)
            counts = draw_clients(set_sizes, len(rows), np.random.default_rng([seed, evaluation.round]))
            statistics = release_statistics(job, number, rows, counts, seed)
        history.append(create_summary(number, counted_count=cohort.client_count, statistics=statistics))
        if (evaluation and number >= LAST_HEALTHY_VERSION) or number == round_count:
            yield assess_quality(job, history)


@pytest.mark.parametrize("gain", [0.0, 0.3])
@pytest.mark.parametrize("cohort", EXACT_COHORTS + NOISY_COHORTS, ids=str)
def test_a_lasting_rise_of_the_stated_threshold_pauses_the_job_and_no_rise_does_not(cohort, gain):
    def get_loss(version, rise=0.0):
        return -gain * min(version / 10, 1) + rise * (version > LAST_HEALTHY_VERSION)

    outcomes = []
    for seed in range(20):
        history = []
        *_, quality = extend_history(cohort, history, get_loss, LAST_HEALTHY_VERSION, seed)
        healthy_run = extend_history(cohort, history.copy(), get_loss, ROUND_COUNT, seed)
        assert not (quality.divergence or any(item.divergence or item.warning for item in healthy_run))
        if match := re.search(r"needs a rise of about ([\d.]+) nats", quality.limitation or ""):
            get_risen_loss = functools.partial(get_loss, rise=float(match[1]))
            run = extend_history(cohort, history, get_risen_loss, ROUND_COUNT, seed)
            outcomes.append(any(item.divergence for item in run))
        else:
            assert "cannot detect a rise" in (quality.limitation or "")
    assert outcomes.count(False) <= 1
    assert len(outcomes) >= 18 or (cohort.epsilon < math.inf and cohort.client_count < 2000)


def test_one_released_set_pauses_the_job():
    job, history = plan_job(Cohort(28, math.inf, 10, 40)), []
    for number in (1, 2, 3):
        rows = encode_clients(job, number, [1.0])
        statistics = release_statistics(job, number, rows, np.array([[9], [9], [10]]), 0)
        history.append(create_summary(number, counted_count=28, statistics=statistics))
    assert "rose by at least" in (assess_quality(job, history).divergence or "")


@pytest.mark.parametrize(
    ("cohort", "diverged_count", "is_paused"),
    [
        (Cohort(30), 14, False),
        (Cohort(30), 16, True),
        (Cohort(30, math.inf, 9, 40), 12, False),
        (Cohort(28, math.inf, 9, 40), 28, True),
        (Cohort(90, 100), 42, False),
    ],
    ids=str,
)
def test_the_sets_of_the_diverged_clients_do_not_decide_the_pause(cohort, diverged_count, is_paused):
    job, generator = plan_job(cohort), np.random.default_rng(0)
    rows = np.array([encode_clients(job, 1, [None], train_loss=loss)[0] for loss in (math.nan, 2.0)])
    for seed in range(200):
        sizes = diverged_count, cohort.client_count - diverged_count
        counts = np.transpose([draw_set_sizes(job, size, generator) for size in sizes])
        summary = create_summary(1, counted_count=cohort.client_count)
        summary = add_statistics(job, summary, release_statistics(job, 1, rows, counts, seed), [])
        assert bool(assess_quality(job, [summary]).divergence) == is_paused
        assert cohort != Cohort(30) or summary.diverged_count == diverged_count


@pytest.mark.parametrize("withheld_count", [9, 8])
def test_a_diverged_majority_in_the_released_sets_alone_pauses_the_job(withheld_count):
    job = plan_job(Cohort(31, math.inf, 10, 40))
    rows = np.vstack([encode_clients(job, 1, [None], train_loss=x, step_share=1) for x in (math.nan, 2.0)])
    update_count = 22 + withheld_count
    for diverged_count in range(12, 17):
        set_counts = [diverged_count // 2, diverged_count - diverged_count // 2]
        counts = np.array([[0, withheld_count], *([count, 11 - count] for count in set_counts)])
        summary = create_summary(1, counted_count=update_count)
        summary = add_statistics(job, summary, release_statistics(job, 1, rows, counts, 0), [])
        quality = assess_quality(job, [summary])
        assert bool(quality.divergence) == (2 * diverged_count >= update_count)
        assert quality.warning.startswith("about ")


@pytest.mark.parametrize("exponent", [1, 2], ids=["steady", "accelerating"])
@pytest.mark.parametrize("cohort", [Cohort(8), Cohort(100, math.inf, 25), Cohort(2000, 8, 100)], ids=str)
def test_the_stated_threshold_holds_for_a_job_that_is_still_learning(cohort, exponent):
    healthy_version = 9

    def get_loss(version):
        return -0.45 * (version / healthy_version) ** exponent

    outcomes = []
    for seed in range(20):
        history = []
        *_, quality = extend_history(cohort, history, get_loss, healthy_version, seed)
        match = re.search(r"about ([\d.]+) nats above version (\d+)", quality.limitation)
        risen_loss = get_loss(int(match[2])) + float(match[1])

        def get_risen_loss(version, risen_loss=risen_loss):
            return risen_loss if version > healthy_version else get_loss(version)

        run = extend_history(cohort, history, get_risen_loss, ROUND_COUNT, seed)
        outcomes.append(any(item.divergence for item in run))
    assert outcomes.count(False) <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fewer than three sets cannot outvote a forger")
@pytest.mark.parametrize(
    ("set_sizes", "rise", "forged_rise"), [((9, 9, 10), 0.0, 1.0), ((9, 10, 10), 1.0, 0.0)], ids=str
)
def test_a_forger_does_not_decide_the_pause_while_sets_are_withheld(set_sizes, rise, forged_rise):
    """The forger's words turn the sums of the last set into those of clients with `forged_rise`."""
    job, history = plan_job(Cohort(28, math.inf, 10, 40)), []
    counts = np.array([[set_sizes[0], 0], [set_sizes[1], 0], [0, set_sizes[2]]])
    for number in (1, 2, 3):
        statistics = release_statistics(
            job, number, encode_clients(job, number, [rise, forged_rise]), counts, 0
        )
        history.append(create_summary(number, counted_count=sum(set_sizes), statistics=statistics))
    assert bool(assess_quality(job, history).divergence) == (rise > 0)
