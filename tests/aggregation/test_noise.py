"""The noise that the key holders add and the cost that clients are charged describe one mechanism."""

import itertools
import math

import numpy as np
import pytest
from prv_accountant import GaussianMechanism, PRVAccountant

from fedlap.aggregation.masking.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM, count_summed_words
from fedlap.aggregation.privacy.accounting import compute_max_cost, compute_unit_costs
from fedlap.aggregation.privacy.noise import (
    compute_max_norm,
    generate_noise,
    list_draw_weights,
    list_version_variances,
)
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.privacy import FULL_NORM_FACTOR, PRIVACY_DELTA, PrivacyPolicy
from tests.support.masking import create_allowance

BLOCK_COUNT, PARAMETER_COUNT = 3, 200_000
# In eighths of max_level, as in docs/formats.md.
STATISTICS_SQUARED_NORM = 112


def create_job(rounds):
    block = BlockLayout("block", PARAMETER_COUNT, (TensorLayout("weight", (1, PARAMETER_COUNT)),))
    spec = JobSpec(rounds=rounds, clients_per_round=2000, upload_bits=8)
    job = create_descriptor("job", spec, ModelLayout("model", "bfloat16", 0.02, (block,) * BLOCK_COUNT))
    job = add_masking(job, PrivacyPolicy(), BLANK_KEY, enrolled_count=20_000)
    assert job.guarantee.epsilon == 8 and job.guarantee.noise_correlation > 0.5
    return job


def charge_rounds(job, round_numbers):
    """Return a client's cost, and its norm in each round of the job."""
    allowance, norms = create_allowance(job), np.zeros(job.spec.rounds)
    for number in round_numbers:
        if allowance.can_afford([number]):
            allowance, norm_factor = allowance.charge_round(number)
            norms[number - 1] = max(norms[number - 1], norm_factor / FULL_NORM_FACTOR)
    return sum(allowance.round_costs.values()), norms


def create_draw_weights(job):
    inverse = np.zeros((job.spec.rounds, job.spec.rounds))
    for number in range(1, job.spec.rounds + 1):
        for other, weight in list_draw_weights(job, number).items():
            inverse[number - 1, other - 1] = weight
    return inverse


def list_draw_costs(job, norms):
    """Return the squared sensitivity of each independent draw: for the values, and for the statistics."""
    strategy, share = np.linalg.inv(create_draw_weights(job)), job.guarantee.statistics_share
    assert strategy.min() > -1e-12, "the worst case must be that every update points the same way"
    costs = np.concatenate(((1 - share) * np.square(strategy @ norms), share * (norms > 0)))
    return costs[costs > 1e-12] / job.masking.noise_multiplier**2


@pytest.mark.parametrize("rounds", [29, 30])
def test_cost_is_the_sensitivity_of_the_inverse_of_the_draw_weights(rounds):
    job, generator = create_job(rounds), np.random.default_rng(0)
    for size in range(1, 40):
        numbers = generator.integers(1, rounds + 1, size).tolist()  # In any order, with repetitions.
        for order in (numbers, sorted(numbers)):
            cost, norms = charge_rounds(job, order)
            assert cost == pytest.approx(list_draw_costs(job, norms).sum()) and cost <= compute_max_cost(8.0)


def test_norms_that_spend_the_whole_budget_have_the_epsilon_that_a_library_computes():
    job = create_job(30)
    _, norms = charge_rounds(job, [16, 17, 19, 20, 22, *range(24, 31)])
    assert len(set(norms)) > 5
    mechanisms = [GaussianMechanism(1 / math.sqrt(cost)) for cost in list_draw_costs(job, norms)]
    counts = [1] * len(mechanisms)
    accountant = PRVAccountant(mechanisms, eps_error=0.02, delta_error=1e-9, max_self_compositions=counts)
    lower, _, upper = accountant.compute_epsilon(PRIVACY_DELTA, counts)
    assert lower <= 8 <= upper < 8.05


def sample_privacy_losses(job, is_invited, sample_count):
    """Return log-likelihood ratios of jobs in which the operator invites a client by the sums so far.

    Each update is one value and one statistic at their limits. `is_invited` takes the ratios so far.
    """
    generator, weights = np.random.default_rng(0), create_draw_weights(job)
    statistics_cost, value_cost = compute_unit_costs(job)
    covariance = weights @ weights.T / value_cost
    noise = generator.standard_normal((sample_count, job.spec.rounds)) @ weights.T / math.sqrt(value_cost)
    norms, histories = np.zeros_like(noise), np.zeros(sample_count, np.int64)
    losses, statistics_losses = np.zeros((2, sample_count))
    for index in range(job.spec.rounds):
        histories |= is_invited(losses).astype(np.int64) << index
        keys, key_indexes = np.unique(histories, return_inverse=True)
        invitations = ([bit + 1 for bit in range(index + 1) if key >> bit & 1] for key in keys)
        norms[:, index] = np.array([charge_rounds(job, item)[1][index] for item in invitations])[key_indexes]
        statistics_losses += (norms[:, index] > 0) * generator.normal(
            statistics_cost / 2, math.sqrt(statistics_cost), sample_count
        )
        seen = slice(index + 1)
        filters = norms[:, seen] @ np.linalg.inv(covariance[seen, seen])
        losses = statistics_losses + (filters * (noise + norms / 2)[:, seen]).sum(axis=1)
    assert len(keys) > 50
    return losses


@pytest.mark.parametrize("is_invited", [lambda losses: losses < 0.7, lambda losses: losses > -0.1])
def test_norms_that_depend_on_the_released_sums_stay_within_the_curve_that_a_library_computes(is_invited):
    losses = sample_privacy_losses(create_job(12), is_invited, 100_000)
    mechanism = GaussianMechanism(1 / math.sqrt(compute_max_cost(8.0)))
    accountant = PRVAccountant([mechanism], eps_error=0.01, delta_error=1e-9, max_self_compositions=[1])
    shares = []
    for epsilon in (0.0, 1.0, 2.0, 3.0, 4.0):
        deltas, max_delta = (
            -np.expm1(np.minimum(epsilon - losses, 0)),
            accountant.compute_delta(epsilon, [1])[2],
        )
        assert deltas.mean() - 3 * deltas.std() / math.sqrt(deltas.size) <= max_delta
        shares.append(deltas.mean() / max_delta)
    assert max(shares) > 0.8, "the operator must come near the bound, or the test could not fail"


def measure_statistics_cost(job):
    """Return the cost of one update's statistics, from samples of their noise."""
    samples = [
        generate_noise(job, b"%d" % key, 4, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM) for key in range(400)
    ]
    return STATISTICS_SQUARED_NORM * (job.masking.max_level // 8) ** 2 / np.var(samples)


def test_drawn_noise_of_the_statistics_matches_their_cost():
    """They are too small a part of an update's cost for the test of the total to notice an error."""
    job = create_job(30)
    assert measure_statistics_cost(job) == pytest.approx(compute_unit_costs(job)[0], rel=0.03)


def test_drawn_noise_needs_no_more_than_the_charged_cost():
    """Takes the covariance from the samples, and so nothing from the formulas that produce them."""
    job = create_job(30)
    masking, numbers = job.masking, range(1, 31, BLOCK_COUNT)
    stop = count_summed_words(PARAMETER_COUNT, masking.max_stripes)
    noise = np.array([generate_noise(job, b"secret", number, 0, stop) for number in numbers])
    assert not noise[:, :FIRST_STATISTICS_SUM].any()
    precision = np.linalg.inv(np.cov(noise[:, FIRST_VALUE_SUM:]))
    statistics_cost = measure_statistics_cost(job)
    square_norm = compute_max_norm(masking, PARAMETER_COUNT, masking.max_stripes) ** 2
    for passes in ([0], [9], [0, 9], [3, 4, 5], range(10)):
        cost, norms = charge_rounds(job, [numbers[index] for index in passes])
        sent = norms[::BLOCK_COUNT]
        measured = square_norm * sent @ precision @ sent + np.count_nonzero(sent) * statistics_cost
        assert measured == pytest.approx(cost, rel=0.03)
    variances = noise[:, FIRST_VALUE_SUM:].cumsum(axis=0).var(axis=1)
    expected = np.array(list_version_variances(job.guarantee.noise_correlation, 10))
    assert variances / variances[-1] == pytest.approx(expected / expected[-1], rel=0.03)
    assert expected[-1] < 3


def test_noise_depends_on_the_secret_and_not_on_the_requested_ranges():
    job, bounds = create_job(30), [0, 70, 128, 1000, 50_002]
    whole = generate_noise(job, b"secret", 7, 0, bounds[-1])
    parts = [generate_noise(job, b"secret", 7, *part) for part in itertools.pairwise(bounds)]
    assert np.array_equal(np.concatenate(parts), whole)
    for other in (
        generate_noise(job, b"other", 7, 0, bounds[-1]),
        generate_noise(job, b"secret", 8, 0, bounds[-1]),
    ):
        assert abs(np.corrcoef(whole, other)[0, 1]) < 0.03


@pytest.mark.parametrize("epsilon", [1.0, 8.0])
def test_a_spent_budget_has_the_epsilon_that_a_library_computes(epsilon):
    costs = compute_max_cost(epsilon) * np.array([0.1, 0.3, 0.6])
    mechanisms = [GaussianMechanism(1 / math.sqrt(cost)) for cost in costs]
    accountant = PRVAccountant(mechanisms, eps_error=0.01, delta_error=1e-9, max_self_compositions=[1] * 3)
    lower, _, upper = accountant.compute_epsilon(PRIVACY_DELTA, [1] * 3)
    assert lower <= epsilon <= upper < epsilon + 0.03
