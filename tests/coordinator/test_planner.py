import dataclasses

import numpy as np
import pytest

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.coordinator.scheduling.planner import FleetEstimate, count_storable_stripes, plan_round
from fedlap.protocol.device_messages import LinkRates
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator.jobs import create_job
from tests.support.masking import MaskedJob


def create_fleet(train_seconds, download_share=0.05, upload_share=0.25, delivery_share=1.0):
    """The shares are of the median training time. The smallest upload is a quarter of the preferred one."""
    train_seconds = np.array(train_seconds, float)
    unit = np.full(len(train_seconds), np.median(train_seconds))
    return FleetEstimate(
        train_seconds=train_seconds,
        download_seconds=download_share * unit,
        min_upload_seconds=upload_share / 4 * unit,
        preferred_upload_seconds=upload_share * unit,
        rates=None,
        commit_seconds=0.05 * train_seconds.min(),
        delivery_share=delivery_share,
    )


@pytest.mark.parametrize("train_seconds", [1.0, 160.0])
def test_hidden_transfers_leave_the_period_at_the_training_time(train_seconds):
    plan = plan_round(create_job()[0], create_fleet([train_seconds] * 11))
    assert plan.period_seconds == pytest.approx(1.005 * train_seconds)
    assert 1.3 < plan.window_seconds / train_seconds < 1.5
    assert (plan.cohort_size, plan.counted_work) == (11, pytest.approx(1.0))
    assert "limited by training" in plan.reasons[0]


@pytest.mark.parametrize(("overlap", "expected_range"), [(True, (1.5, 1.7)), (False, (6.0, 6.8))])
def test_the_period_follows_transfers_that_cannot_be_hidden(overlap, expected_range):
    plan = plan_round(create_job(overlap=overlap)[0], create_fleet([1.0] * 11, 1.0, 4.0))
    assert expected_range[0] < plan.period_seconds < expected_range[1]
    assert "limited by transfers" in plan.reasons[0]


def test_standby_clients_do_not_shrink_the_cohort_of_an_uneven_fleet():
    fleet = create_fleet(np.exp(np.random.default_rng(1).normal(0, 0.25, 500)), 0.02, 0.1, 0.85)
    fleet = dataclasses.replace(fleet, has_standby_clients=True)
    assert plan_round(create_job(clients_per_round=2000)[0], fleet).cohort_size == 2600


def test_an_uneven_fleet_trades_few_steps_for_the_period():
    train_seconds = np.exp(np.random.default_rng(1).normal(0, 0.25, 500))
    plan = plan_round(create_job(clients_per_round=2000)[0], create_fleet(train_seconds, delivery_share=0.9))
    assert 0.95 < plan.period_seconds < 1.05
    assert plan.counted_work > 0.95
    assert plan.cohort_size == 2600


@pytest.mark.parametrize(("slow_seconds", "expected_period"), [(1.5, 1.5075), (1000.0, 1.005)])
def test_two_clients_wait_for_the_slower_one_within_reason(slow_seconds, expected_period):
    fleet = create_fleet([1.0, slow_seconds], 0.0, 0.0)
    assert plan_round(create_job(clients_per_round=2)[0], fleet).period_seconds == pytest.approx(
        expected_period
    )


@pytest.mark.parametrize(("clients_per_round", "is_limited"), [(100, True), (400, False)])
def test_stripes_are_limited_to_those_that_the_minimum_sum_size_can_send(clients_per_round, is_limited):
    job = MaskedJob(policy=PrivacyPolicy(), clients_per_round=clients_per_round, upload_bits=4).descriptor
    # Every second link needs two periods for the whole update, and 2.8 with the margin.
    fleet = create_fleet([1.0] * 100, upload_share=np.array([0.2, 2.8] * 50))
    assert plan_round(job, fleet).max_stripes is None
    plan = plan_round(job, dataclasses.replace(fleet, rates=LinkRates(1, 1)))
    assert plan.max_stripes == (pytest.approx(job.stripe_count / 2, abs=1) if is_limited else None)


def test_updates_narrow_to_what_the_spools_hold():
    job = MaskedJob(policy=PrivacyPolicy(), clients_per_round=100, upload_bits=4).descriptor
    scheme, half_count = MaskedScheme(job, "0" * 64), job.stripe_count // 2
    full_bytes, half_bytes = (
        scheme.compute_update_size(job.count_parameters(1), count) for count in (job.stripe_count, half_count)
    )
    sizes = (100 * full_bytes, 100 * half_bytes, 0)
    limits = [count_storable_stripes(job, 1, 100, [size_bytes]) for size_bytes in sizes]
    # No update is divided between two spools.
    assert count_storable_stripes(job, 1, 100, [50 * half_bytes - 1, 50 * half_bytes + 1]) == half_count - 1
    assert limits == [None, job.stripe_count // 2, job.masking.min_stripes]


@pytest.mark.parametrize(("min_updates", "size_range"), [(50, range(105, 120)), (100, range(124, 131))])
def test_the_margin_over_min_updates_is_larger_than_that_over_clients_per_round(min_updates, size_range):
    job, _ = create_job(clients_per_round=100, min_updates=min_updates)
    assert plan_round(job, create_fleet([1.0] * 100, delivery_share=0.92)).cohort_size in size_range
