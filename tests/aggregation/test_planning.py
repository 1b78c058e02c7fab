"""Masking parameters, the policy check and the accounting."""

import itertools
import math

import pytest
from fedlap.aggregation.stripes import (
    count_released_updates,
    find_stripe_shortage,
    get_first_stripe,
    limit_selection,
)
from msgspec.structs import replace
from prv_accountant import GaussianMechanism, PRVAccountant

from fedlap.aggregation.masked import MAX_NOISE_DEVIATIONS, compute_noise_deviation
from fedlap.aggregation.planning import describe_privacy, preview_masking
from fedlap.aggregation.policy import find_policy_violation
from fedlap.cli.display import format_descriptor
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import PRIVACY_DELTA, FormalGuarantee, PrivacyPolicy
from tests.support.masking import DEMO_POLICY, IDENTITY_KEYS, MaskedJob

FULL_SIZE = {"parameter_count": 10**8, "policy": PrivacyPolicy(), "clients_per_round": 2000, "rounds": 300}


def create_contribution(index, first_stripe=0, stripe_count=16, step_count=20):
    return Contribution(
        client_id=f"client-{index}",
        digest=f"{index:064x}",
        weight=1,
        step_count=step_count,
        bits=16,
        first_stripe=first_stripe,
        stripe_count=stripe_count,
    )


def create_cohort(job, size):
    return [
        create_contribution(index, get_first_stripe(job.descriptor, 3, index), job.masking.max_stripes)
        for index in range(size)
    ]


def test_full_size_has_four_bits_and_the_default_noise():
    job = MaskedJob(**FULL_SIZE)
    assert [job.scheme.get_bits(width) for width in job.scheme.widths] == [4, 3, 2, 1]
    assert job.masking.noise_multiplier == pytest.approx(0.1, rel=1e-4)
    assert "No formal guarantee" in describe_privacy(job.descriptor)


@pytest.mark.parametrize(
    ("client_count", "parameter_count", "epsilon"),
    list(itertools.product([2, 3, 10, 17, 40, 2000, 50_000], [100, 10**6, 10**8], [None, 1, 8])),
)
def test_largest_cohort_is_selected_whole_and_cannot_wrap(client_count, parameter_count, epsilon):
    job = MaskedJob(parameter_count, clients_per_round=client_count, privacy_epsilon=epsilon)
    masking, cohort = job.masking, create_cohort(job, job.descriptor.max_cohort_size)
    assert len(limit_selection(job.descriptor, cohort)) == len(cohort)
    noise = MAX_NOISE_DEVIATIONS * compute_noise_deviation(masking, parameter_count)
    assert masking.max_stripe_updates * masking.max_level + noise < 2 ** (masking.ring_bits - 1)
    assert find_stripe_shortage(job.descriptor, cohort[: job.descriptor.min_updates]) is None
    assert find_policy_violation(job.descriptor, DEMO_POLICY, IDENTITY_KEYS) is None


def test_selection_drops_what_would_wrap_and_what_is_not_released():
    job = MaskedJob()
    contributions = [create_contribution(index, 0, 4) for index in range(50)] + [
        create_contribution(50, 8, 1)
    ]
    selection = limit_selection(job.descriptor, contributions)
    assert [item.first_stripe for item in selection] == [0] * job.masking.max_stripe_updates
    assert find_stripe_shortage(job.descriptor, selection).startswith("4 of 16 stripes")


def test_one_client_with_many_steps_among_many_with_one_is_a_small_sum():
    contributions = [create_contribution(index, step_count=1 if index else 20) for index in range(64)]
    assert count_released_updates(contributions, 5) == (64,) * 16
    assert count_released_updates(contributions, 6) == (0,) * 16


@pytest.mark.parametrize(
    ("settings", "fix"),
    [
        ({"clients_per_round": 99}, "--min-sum-size"),
        ({"clients_per_round": 200, "upload_bits": 4}, "auto"),
    ],
)
def test_job_that_cannot_meet_the_minimum_sum_size_is_refused_with_the_fix(settings, fix):
    with pytest.raises(InvalidInputError, match=fix):
        MaskedJob(policy=PrivacyPolicy(), **settings)


@pytest.mark.parametrize("epsilon", [0.5, 4, 8, 16])
def test_accounting_agrees_with_the_prv_accountant(epsilon):
    masking = MaskedJob(**FULL_SIZE, privacy_epsilon=epsilon, fleet_size=20_000).masking
    round_count = masking.guarantee.max_client_rounds
    accountant = PRVAccountant(
        [GaussianMechanism(masking.noise_multiplier)], 0.01, PRIVACY_DELTA / 1000, [round_count]
    )
    lower_bound, _, upper_bound = accountant.compute_epsilon(PRIVACY_DELTA, [round_count])
    assert lower_bound < epsilon < upper_bound < lower_bound + 0.03


def test_round_cap_leaves_slack_and_a_small_fleet_is_refused():
    guarantee = MaskedJob(**FULL_SIZE, privacy_epsilon=8, fleet_size=20_000).masking.guarantee
    assert guarantee.max_client_rounds * 20_000 >= 1.15 * 300 * 2000
    assert MaskedJob(**FULL_SIZE, privacy_epsilon=8).masking.guarantee.max_client_rounds == 300
    with pytest.raises(ValueError, match="fleet_size"):
        MaskedJob(**FULL_SIZE, privacy_epsilon=8, fleet_size=1999)


def test_policy_refuses_each_weaker_job():
    job = MaskedJob(**FULL_SIZE, privacy_epsilon=8).descriptor
    policy = PrivacyPolicy(min_noise=0.1, max_epsilon=8)
    assert find_policy_violation(job, policy, IDENTITY_KEYS) is None
    for changes, cause in [
        ({"min_sum_size": 99}, "sum size"),
        ({"noise_multiplier": 0.09}, "noise multiplier"),
        ({"noise_multiplier": 0.99 * job.masking.noise_multiplier}, "does not give the epsilon"),
        ({"guarantee": FormalGuarantee(8, 301)}, "does not give the epsilon"),
        ({"guarantee": FormalGuarantee(9, 300)}, "at most 8"),
        ({"guarantee": None}, "at most 8"),
        ({"envelope_key": replace(job.masking.envelope_key, public_key="11" * 32)}, "not certified"),
    ]:
        weaker_job = replace(job, masking=replace(job.masking, **changes))
        assert cause in find_policy_violation(weaker_job, policy, IDENTITY_KEYS)
    assert "not certified" in find_policy_violation(replace(job, job_id="other"), policy, IDENTITY_KEYS)
    plain_job = replace(job, masking=None)
    assert "plain" in find_policy_violation(plain_job, PrivacyPolicy(), IDENTITY_KEYS)
    assert find_policy_violation(plain_job, PrivacyPolicy(allow_plain_updates=True), ()) is None


def test_default_noise_lowers_a_low_server_rate_less():
    rates = [
        MaskedJob(**FULL_SIZE, server_learning_rate=rate).descriptor.server_learning_rate
        for rate in (1, None)
    ]
    assert rates == pytest.approx([0.6, 0.237], rel=0.01)


def test_policy_noise_applies_to_a_small_cohort_and_lowers_the_server_rate():
    job = MaskedJob(10**6, policy=PrivacyPolicy(min_sum_size=2, min_noise=0.1))
    assert job.masking.noise_multiplier == 0.1
    assert math.isclose(job.descriptor.server_learning_rate, 0.15, rel_tol=0.2)
    assert MaskedJob(10**6).masking.noise_multiplier == 0


@pytest.mark.parametrize(
    ("settings", "phrases"),
    [
        (
            {"clients_per_round": 10},
            ["at least 2 clients", "No noise", "No formal guarantee", "refuse this job"],
        ),
        ({}, ["at least 100 clients", "multiplier 0.1.", "No formal guarantee", "up to 4 bits"]),
        ({"privacy_epsilon": 8, "fleet_size": 20_000}, ["epsilon 8", "at most 36 rounds"]),
        ({"secure_aggregation": False}, ["aggregators can read", "no formal guarantee"]),
    ],
)
def test_validation_states_the_sum_size_the_noise_and_epsilon(settings, phrases):
    spec = JobSpec(**{"rounds": 300, "clients_per_round": 2000} | settings)
    text = format_descriptor(
        preview_masking(create_descriptor("job", spec, MaskedJob(10**8).descriptor.layout))
    )
    assert [phrase for phrase in phrases if phrase not in text] == []
