"""The median training time while clients of unequal speed report their paces at different times."""

import math
from statistics import NormalDist, median

import pytest

from fedlap.coordinator.scheduling.client_registry import InvitedClient
from fedlap.coordinator.scheduling.estimator import FleetEstimator
from fedlap.protocol.device_messages import CheckIn, PaceReport
from tests.coordinator.jobs import create_job

MEDIAN_SECONDS = 160.0
EXPECTED_SECONDS = pytest.approx(MEDIAN_SECONDS, rel=0.01)
JOB, _ = create_job()


def create_members(count):
    """Return the members and their training times, which are log-normal and ascend."""
    factors = (math.exp(NormalDist(0, 0.25).inv_cdf((index + 0.5) / count)) for index in range(count))
    return [
        (InvitedClient("", CheckIn(), 0.0, math.inf, 0.0, 0.0, was_assigned=True), MEDIAN_SECONDS * factor)
        for factor in factors
    ]


def report_paces(members, round_number):
    for client, seconds in members:
        finished_pace = PaceReport(round_number - 1, seconds) if client.pace else None
        report = CheckIn(pace=PaceReport(round_number, seconds), finished_pace=finished_pace)
        client.record_report(report, 0.0, math.inf)


def estimate_median(estimator, members, round_number):
    clients = [client for client, _ in members]
    estimator.fit_reports(clients, range(1, 3), 0.0)
    return median(estimator.estimate_fleet(clients, JOB.get_block(round_number)).train_seconds)


def test_fast_members_and_newcomers_that_start_a_block_first_do_not_shorten_it():
    estimator, members, newcomers = FleetEstimator(JOB, {}), create_members(300), create_members(30)
    report_paces(members, 1)
    assert estimate_median(estimator, members, 1) == EXPECTED_SECONDS
    report_paces(members[:90] + newcomers, 2)
    assert estimate_median(estimator, members + newcomers, 2) == EXPECTED_SECONDS


def fit_fast_members_first():
    estimator, members = FleetEstimator(JOB, {}), create_members(300)
    report_paces(members[:100], 1)
    estimate_median(estimator, members, 1)
    report_paces(members[100:], 1)
    assert estimate_median(estimator, members, 1) == EXPECTED_SECONDS
    return estimator, members


def test_newcomers_do_not_lengthen_a_block_after_the_fastest_members_reported_first():
    (estimator, members), newcomers = fit_fast_members_first(), create_members(160)
    report_paces(newcomers, 2)
    assert estimate_median(estimator, members + newcomers, 2) == EXPECTED_SECONDS


def test_a_new_leader_inherits_the_median_time():
    estimator, _ = fit_fast_members_first()
    assert estimate_median(FleetEstimator(JOB, estimator.median_block_seconds), create_members(300), 1) == (
        EXPECTED_SECONDS
    )


def test_a_new_leader_does_not_take_the_fast_members_of_the_newer_round_for_the_fleet():
    members = create_members(300)
    report_paces(members, 1)
    report_paces(members[:150], 2)
    estimator = FleetEstimator(JOB, {JOB.get_block(1): MEDIAN_SECONDS})
    assert [estimate_median(estimator, members, number) for number in (1, 2)] == [EXPECTED_SECONDS] * 2


def test_the_order_of_a_large_cohort_does_not_move_its_median():
    members = create_members(1024)
    members[::2], members[1::2] = members[:512], members[512:]
    report_paces(members, 1)
    assert estimate_median(FleetEstimator(JOB, {}), members, 1) == EXPECTED_SECONDS
