"""The statistics words, and the means and errors that their sums give."""

import itertools
import math

import numpy as np
import pytest

from fedlap.aggregation.evaluation.estimates import PooledStatistics
from fedlap.aggregation.evaluation.statistics import (
    FIELD_COUNT,
    compute_statistics_deviation,
    decode_fields,
    encode_statistics,
)
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.support.masking import MaskedJob
from tests.support.statistics import sum_statistics

LAST_ROUND = 40
EXACT_JOBS = {
    "masked": MaskedJob(rounds=LAST_ROUND, clients_per_round=5).descriptor,
}
EXTREME_VALUES = (-1e30, -0.3, 0.0, 0.77, 1e30, math.inf, math.nan)
EXTREME_STATISTICS = [
    ClientStatistics(
        train_loss=loss, loss_difference=difference, step_share=share, token_share=share, target_share=share
    )
    for loss, difference in itertools.product((None, *EXTREME_VALUES), repeat=2)
    for share in EXTREME_VALUES
]


def plan_private_job(cohort_size, fleet_size):
    settings = {"rounds": LAST_ROUND, "clients_per_round": cohort_size, "fleet_size": fleet_size}
    return MaskedJob(10**6, PrivacyPolicy(), block_count=30, **settings).descriptor


def pool_round(job, clients, round_number=LAST_ROUND, **options):
    return PooledStatistics([sum_statistics(job, round_number, clients, **options)])


@pytest.mark.parametrize("job", EXACT_JOBS.values(), ids=EXACT_JOBS)
@pytest.mark.parametrize("losses", [(1.0, 4.0), (0.001, 0.002, 0.006), (-3.0, 0.5), (0.9, 3900.0, 2.0)])
def test_training_loss_without_noise_is_the_mean(job, losses):
    pool = pool_round(job, [ClientStatistics(train_loss=loss) for loss in (*losses, None, math.nan)])
    assert pool.estimate_train_loss() == pytest.approx((np.mean(losses), 0), abs=1e-5)
    assert pool.estimate_diverged_share().value == pytest.approx(1 / (len(losses) + 2))


@pytest.mark.parametrize("job", EXACT_JOBS.values(), ids=EXACT_JOBS)
def test_a_mean_needs_two_clients_and_a_gain_an_evaluation_round(job):
    client = ClientStatistics(train_loss=2.0, loss_difference=-0.5)
    pool = pool_round(job, [client, ClientStatistics()])
    assert (pool.estimate_train_loss(), pool.estimate_gain()) == (None, None)
    assert pool_round(job, [client] * 2).estimate_gain().value == 0.5
    assert not sum_statistics(job, LAST_ROUND - 1, [client] * 2).set_sums[0].evaluated_count


def test_words_without_noise_fit_the_smallest_max_level_and_count_one_client():
    job = EXACT_JOBS["masked"]
    for statistics in EXTREME_STATISTICS:
        words = encode_statistics(job, LAST_ROUND, statistics)
        assert abs(words).max() <= 8 and decode_fields(job, words).client_count == 1


@pytest.mark.parametrize("cohort_size", [100, 2000, 20_000])
def test_the_noise_covers_exactly_the_largest_norm_of_the_words(cohort_size):
    job = plan_private_job(cohort_size, 10 * cohort_size)
    words = np.array(
        [
            encode_statistics(job, LAST_ROUND, statistics, [uniform] * FIELD_COUNT)
            for statistics in EXTREME_STATISTICS
            for uniform in (0, 1 - 2**-16)
        ]
    )
    cost = (np.linalg.norm(words, axis=1).max() / compute_statistics_deviation(job.masking)) ** 2
    assert cost == pytest.approx(job.guarantee.statistics_share / job.masking.noise_multiplier**2)
    assert abs(words).max() <= job.masking.max_level


@pytest.mark.parametrize(
    ("job", "client_count"),
    [
        (EXACT_JOBS["masked"], 3),
        (MaskedJob(rounds=LAST_ROUND).descriptor, 42),
        (plan_private_job(150, 150), 150),
        (plan_private_job(200, 2000), 200),
    ],
    ids=["one set", "three sets", "noise", "noise and three sets"],
)
def test_the_interval_of_a_gain_holds_the_mean_of_the_population_19_times_in_20(job, client_count):
    generator, ratios, excess_variance = np.random.default_rng(0), [], 0
    if job.guarantee:
        # The interval allows for a variance of clip^2 - mean^2. The limits apply to the width that remains.
        set_count = job.masking.evaluation_set_count
        excess_variance = (job.masking.gain_clip**2 - 0.2**2 - 0.2**2) / (client_count / set_count)
        excess_variance *= {1: 1, 3: 0.67}[set_count] ** 2
    for seed in range(200):
        clients = [
            ClientStatistics(loss_difference=item) for item in generator.normal(-0.2, 0.2, client_count)
        ]
        if gain := pool_round(job, clients, seed=seed).estimate_gain():
            ratios.append(abs(gain.value - 0.2) / math.sqrt(gain.error**2 - 1.96**2 * excess_variance))
    assert len(ratios) > 190 and 0.7 < np.quantile(ratios, 0.95) < 1.15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noisy sums hold no squares")
@pytest.mark.parametrize(("client_count", "fleet_size"), [(150, 150), (200, 2000)])
def test_the_interval_of_a_noisy_gain_fits_a_small_variance(client_count, fleet_size):
    job, generator, ratios = plan_private_job(client_count, fleet_size), np.random.default_rng(0), []
    for seed in range(200):
        clients = [
            ClientStatistics(loss_difference=item) for item in generator.normal(-0.2, 0.2, client_count)
        ]
        gain = pool_round(job, clients, seed=seed).estimate_gain()
        ratios += [abs(gain.value - 0.2) / gain.error] if gain else []
    assert len(ratios) > 190 and 0.7 < np.quantile(ratios, 0.95) < 1.15


@pytest.mark.parametrize(("client_count", "fleet_size"), [(150, 150), (200, 2000)])
def test_the_interval_of_a_noisy_gain_fits_the_largest_variance_within_the_clip(client_count, fleet_size):
    job, generator, ratios = plan_private_job(client_count, fleet_size), np.random.default_rng(0), []
    clip = job.masking.gain_clip
    for seed in range(200):
        differences = np.where(generator.random(client_count) < (1 + 0.2 / clip) / 2, -clip, clip)
        clients = [ClientStatistics(loss_difference=item) for item in differences]
        gain = pool_round(job, clients, seed=seed).estimate_gain()
        ratios += [abs(gain.value - 0.2) / gain.error] if gain else []
    assert len(ratios) > 190 and 0.7 < np.quantile(ratios, 0.95) < 1.15


def test_noisy_training_loss_and_shares_have_their_stated_errors():
    job = plan_private_job(500, 5000)
    clients = [ClientStatistics(train_loss=2.5, step_share=0.6, token_share=0.3, target_share=0.1)] * 500
    scores = []
    for pool in (pool_round(job, clients, seed=seed) for seed in range(60)):
        shares = map(pool.estimate_share, ("step_share", "token_share", "target_share"))
        values, errors = np.transpose([pool.estimate_train_loss(), *shares])
        scores.append((values - (2.5, 0.6, 0.3, 0.1)) / errors)
    assert np.sqrt(np.mean(np.square(scores), axis=0)) == pytest.approx([1] * 4, abs=0.25)


def test_noise_rarely_shows_a_loss_that_nobody_sent():
    job = plan_private_job(100, 1000)
    pools = [pool_round(job, [ClientStatistics()] * 100, seed=seed) for seed in range(100)]
    assert sum(bool(pool.estimate_train_loss() or pool.estimate_gain()) for pool in pools) <= 1
