import itertools

import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking, describe_privacy
from fedlap.aggregation.sizing.tuning import estimate_gain_nats, estimate_gain_share
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.privacy import DEMO_POLICY, STRIPE_COUNT

PARAMETER_COUNT = 10**8
# It gives these blocks the rates of the measured jobs.
SMOLLM2_SENSITIVITY = 450


def plan_job(noise_sensitivity=None, **settings):
    block = BlockLayout("block", PARAMETER_COUNT, (TensorLayout("weight", (1, PARAMETER_COUNT)),))
    layout = ModelLayout("test", "bfloat16", 0.19, (block,) * 30, noise_sensitivity=noise_sensitivity)
    spec = JobSpec(**{"rounds": 300, "clients_per_round": 2000} | settings)
    return add_masking(
        create_descriptor("job", spec, layout), DEMO_POLICY, BLANK_KEY, 10 * spec.clients_per_round
    )


def compute_block_rate(job):
    return job.server_learning_rate * job.stripe_count / STRIPE_COUNT


def test_less_noise_gives_a_higher_rate_and_estimate_at_a_bounded_upload():
    cases = [(500, 4), (500, 8), (2000, 4), (2000, 8), (2000, 16), (20_000, 4)]
    jobs = [plan_job(clients_per_round=count, privacy_epsilon=epsilon) for count, epsilon in cases]
    for first, second in itertools.pairwise(jobs):
        assert compute_block_rate(first) < compute_block_rate(second)
        assert 0 < estimate_gain_share(first) < estimate_gain_share(second) < 1
    for job in jobs:
        assert MaskedScheme(job, "0" * 64).compute_update_size(PARAMETER_COUNT, job.stripe_count) < 12e6


@pytest.mark.parametrize(
    ("cohort_size", "epsilon", "measured_gain"),
    [(500, 4, 0.294), (500, 8, 0.393), (2000, 8, 0.698), (20_000, 8, 0.941)],
)
def test_the_expected_gain_is_near_the_measured_one(cohort_size, epsilon, measured_gain):
    settings = {"clients_per_round": cohort_size, "fleet_size": 10 * cohort_size, "local_steps": 8}
    assert estimate_gain_nats(
        plan_job(SMOLLM2_SENSITIVITY, privacy_epsilon=epsilon, **settings)
    ) == pytest.approx(measured_gain, abs=0.06)


@pytest.mark.parametrize(("batch_size", "measured_gain"), [(1, 0.729), (3, 0.824)])
def test_the_expected_gain_counts_the_tokens_of_a_larger_batch(batch_size, measured_gain):
    settings = {"clients_per_round": 2000, "fleet_size": 20_000, "local_steps": 8, "batch_size": batch_size}
    job = plan_job(SMOLLM2_SENSITIVITY, privacy_epsilon=8, **settings)
    assert estimate_gain_nats(job) == pytest.approx(measured_gain, abs=0.03)


@pytest.mark.parametrize(
    ("settings", "expected_text"),
    [
        ({"clients_per_round": 5}, "expect the model to get worse"),
        ({"clients_per_round": 27}, "may get worse"),
        ({"clients_per_round": 500}, "% of the learning without noise"),
        ({"clients_per_round": 500, "server_learning_rate": 5.0}, "expect the model to get worse"),
    ],
)
def test_the_statement_says_when_the_noise_costs_more_than_the_job_learns(settings, expected_text):
    job = plan_job(privacy_epsilon=8, **settings)
    assert expected_text in describe_privacy(job)
    assert "% of the learning without noise" in describe_privacy(replace(job, format_version=4))


def test_a_model_that_noise_harms_four_times_more_gets_half_the_rate():
    first, second = (plan_job(sensitivity, privacy_epsilon=8) for sensitivity in (400, 1600))
    assert compute_block_rate(first) == pytest.approx(2 * compute_block_rate(second), rel=0.02)


def test_a_small_cohort_trains_every_value_at_a_rate_that_falls_with_the_passes():
    short_job, long_job = (plan_job(clients_per_round=4, rounds=rounds) for rounds in (60, 240))
    assert short_job.stripe_count == STRIPE_COUNT
    assert short_job.server_learning_rate == pytest.approx(2 * long_job.server_learning_rate)
    assert plan_job(clients_per_round=4, learning_rate=0.001).server_learning_rate == 1
