"""Simulated evaluation jobs, with the shipped plan, encoding, noise and estimate."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.evaluation.comparison import estimate_comparison
from fedlap.aggregation.evaluation.statistics import (
    SET_WORD_COUNT,
    compute_statistics_deviation,
    decode_statistics,
    encode_statistics,
)
from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_SUM,
)
from fedlap.aggregation.privacy.accounting import compute_max_cost, compute_unit_costs
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.aggregation.proof.limits import compute_max_statistics_norm
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.job import Comparison, JobDescriptor
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.coordinator.jobs import create_job

DIFFERENCES = np.linspace(-2, 2, 400)


def plan_evaluation(client_count=2000, **settings):
    job, _ = create_job(kind="evaluation", rounds=1, clients_per_round=client_count, **settings)
    comparison = Comparison(baseline="a@0", candidate="a@1", baseline_blocks=(), stripe_count=1)
    return add_masking(replace(job, comparison=comparison), PrivacyPolicy(max_epsilon=100), BLANK_KEY, 10**6)


def encode_differences(job, differences, uniform=0.5):
    return np.array(
        [
            encode_statistics(job, 1, ClientStatistics(loss_difference=item), [uniform] * 10)
            for item in differences
        ]
    )


def simulate_evaluations(job, mean, deviation, run_count, held_out_share=1.0, forged_words=0):
    """Return the population's clipped mean and improved share, and the result of each run."""
    weights = np.exp(-(((DIFFERENCES - mean) / deviation) ** 2) / 2)
    weights /= weights.sum()
    uniforms, set_count = (np.arange(8) + 0.5) / 8, job.masking.evaluation_set_count
    rows = np.concatenate([encode_differences(job, [*DIFFERENCES, None], item) for item in uniforms])
    shares = np.tile([*held_out_share * weights, 1 - held_out_share], len(uniforms) * set_count)
    results, client_count = [], job.spec.clients_per_round
    for seed in range(run_count):
        counts = np.random.default_rng(seed).multinomial(client_count, shares / shares.sum())
        sums = generate_noise(job, seed.to_bytes(32), 1, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM).reshape(
            -1, SET_WORD_COUNT
        )
        sums[:set_count] += counts.reshape(set_count, -1) @ rows
        sums[0] += forged_words
        results.append(estimate_comparison(job, decode_statistics(job, 1, sums, client_count), client_count))
    clip = job.masking.gain_clip
    return weights @ DIFFERENCES.clip(-clip, clip), weights @ (DIFFERENCES < 0), results


@pytest.mark.parametrize(
    ("mean", "deviation", "held_out_share"), [(0, 0.05, 1), (-0.1, 0.3, 1), (-0.4, 0.3, 1), (0.05, 0.15, 0.7)]
)
def test_2000_clients_at_the_default_epsilon_give_an_interval_within_0_02_that_covers(
    mean, deviation, held_out_share
):
    job = plan_evaluation()
    difference, share, results = simulate_evaluations(job, mean, deviation, 1000, held_out_share)
    assert (job.guarantee.epsilon, job.guarantee.delta) == (0.5, 1e-7)
    assert max(item.error for item in results) <= 0.02
    assert 0.935 <= np.mean([abs(item.difference - difference) <= item.error for item in results]) <= 0.98
    assert (
        0.935
        <= np.mean([abs(item.improved_share - share) <= item.improved_error for item in results])
        <= 0.98
    )


@pytest.mark.parametrize("uniform", [0.0, 0.999])
@pytest.mark.parametrize("max_level", [8, 21, 4096])
def test_no_update_exceeds_the_cost_that_it_pays(max_level, uniform):
    job = plan_evaluation()
    job = replace(job, masking=replace(job.masking, max_level=max_level, clip_level=max_level / 4))
    rows = encode_differences(job, [None, *DIFFERENCES, math.inf, math.nan], uniform)
    cost = np.square(rows).sum(axis=1).max() / compute_statistics_deviation(job.masking) ** 2
    assert cost <= compute_unit_costs(job)[0] <= compute_max_cost(0.5, job.guarantee.delta)
    assert (rows[-2:] == rows[-3]).all()


@pytest.mark.parametrize(("client_count", "max_shift"), [(2000, 0.08), (700, 1.0)])
def test_a_forger_shifts_the_result_by_at_most_the_stated_amount(client_count, max_shift):
    job = plan_evaluation(client_count)
    worse, better = encode_differences(job, [1, -1])
    direction = (worse - better) == (worse - better).max()
    words = direction * int(compute_max_statistics_norm(job.masking))
    honest, forged = (simulate_evaluations(job, -0.1, 0.3, 200, forged_words=item)[2] for item in (0, words))
    for before, after in zip(honest, forged, strict=True):
        assert 0 < after.difference - before.difference <= after.max_forger_shift <= max_shift


def test_clients_without_held_out_chats_give_no_result():
    assert not any(simulate_evaluations(plan_evaluation(), 0, 0.3, 50, held_out_share=0)[2])


def test_every_epsilon_gives_an_evaluation_that_clients_can_decode():
    for epsilon in np.linspace(0.1, 8, 400).tolist():
        job = plan_evaluation(privacy_epsilon=epsilon)
        assert decode_message(encode_message(job), JobDescriptor).guarantee == job.guarantee


def test_the_improved_share_of_a_few_clients_is_covered_when_all_of_them_improve():
    job = plan_evaluation(100, privacy_epsilon=100)
    _, share, results = simulate_evaluations(job, -0.5, 0.3, 400, held_out_share=0.2)
    covered = [abs(item.improved_share - share) <= item.improved_error for item in results if item]
    assert len(covered) > 300 and np.mean(covered) >= 0.93
