"""The median training time while clients of unequal speed report their paces at different times."""

import math
from statistics import NormalDist, median

import pytest

from fedlap.coordinator.scheduling.client_table import ClientTable
from fedlap.coordinator.scheduling.estimator import FleetEstimator
from fedlap.protocol.device_messages import CheckIn, PaceReport
from tests.coordinator.jobs import create_job

MEDIAN_SECONDS = 160.0
EXPECTED_SECONDS = pytest.approx(MEDIAN_SECONDS, rel=0.01)
JOB, _ = create_job()


def list_train_seconds(count):
    """They are log-normal and ascend."""
    factors = (math.exp(NormalDist(0, 0.25).inv_cdf((index + 0.5) / count)) for index in range(count))
    return [MEDIAN_SECONDS * factor for factor in factors]


class Fleet:
    def __init__(self, block_seconds=()):
        self.clients = ClientTable()
        self.estimator = FleetEstimator(JOB, dict(block_seconds), self.clients)

    def add_members(self, train_seconds):
        """Return the row and the training time of each."""
        names = (f"client-{len(self.clients)}" for _ in train_seconds)
        rows = [self.clients.add_client(name, CheckIn(), 0.0) for name in names]
        self.clients.was_assigned[rows] = True
        return list(zip(rows, train_seconds, strict=True))

    def report_paces(self, members, round_number):
        for row, seconds in members:
            finished_pace = PaceReport(round_number - 1, seconds) if self.clients.report[row].pace else None
            report = CheckIn(pace=PaceReport(round_number, seconds), finished_pace=finished_pace)
            self.clients.record_report(row, report, 0.0, math.inf, 0)

    def estimate_median(self, round_number):
        self.estimator.fit_reports(range(1, 3), 0.0)
        fleet = self.estimator.estimate_fleet(self.clients.list_rows(), JOB.get_block(round_number))
        return median(fleet.train_seconds)


def test_fast_members_and_newcomers_that_start_a_block_first_do_not_shorten_it():
    fleet = Fleet()
    fleet.report_paces(members := fleet.add_members(list_train_seconds(300)), 1)
    assert fleet.estimate_median(1) == EXPECTED_SECONDS
    fleet.report_paces(members[:90] + fleet.add_members(list_train_seconds(30)), 2)
    assert fleet.estimate_median(2) == EXPECTED_SECONDS


def fit_fast_members_first():
    members = (fleet := Fleet()).add_members(list_train_seconds(300))
    fleet.report_paces(members[:100], 1)
    fleet.estimate_median(1)
    fleet.report_paces(members[100:], 1)
    assert fleet.estimate_median(1) == EXPECTED_SECONDS
    return fleet


def test_newcomers_do_not_lengthen_a_block_after_the_fastest_members_reported_first():
    fleet = fit_fast_members_first()
    fleet.report_paces(fleet.add_members(list_train_seconds(160)), 2)
    assert fleet.estimate_median(2) == EXPECTED_SECONDS


def test_a_new_leader_inherits_the_median_time():
    fleet = Fleet(fit_fast_members_first().estimator.median_block_seconds)
    fleet.add_members(list_train_seconds(300))
    assert fleet.estimate_median(1) == EXPECTED_SECONDS


def test_a_new_leader_does_not_take_the_fast_members_of_the_newer_round_for_the_fleet():
    fleet = Fleet({JOB.get_block(1): MEDIAN_SECONDS})
    fleet.report_paces(members := fleet.add_members(list_train_seconds(300)), 1)
    fleet.report_paces(members[:150], 2)
    assert [fleet.estimate_median(number) for number in (1, 2)] == [EXPECTED_SECONDS] * 2


def test_the_order_of_a_large_cohort_does_not_move_its_median():
    fleet, seconds = Fleet(), list_train_seconds(1024)
    seconds[::2], seconds[1::2] = seconds[:512], seconds[512:]
    fleet.report_paces(fleet.add_members(seconds), 1)
    assert fleet.estimate_median(1) == EXPECTED_SECONDS
