"""The rate of idle check-ins follows the jobs' demand, and not the size of the fleet."""

import heapq
import random

import pytest

from fedlap.aggregator.check_in.idle_clients import IdleClients
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.job import JobSpec

COMMON, RARE = (CheckIn(attributes={"locale": locale}) for locale in ("en-US", "is-IS"))
AGGREGATOR_COUNT = 6
SPEC = JobSpec(rounds=1, clients_per_round=100)
RARE_SPEC = JobSpec(rounds=1, clients_per_round=100, eligibility={"locale": "is-IS"})


class Fleet:
    """One aggregator's idle clients, which arrive within a minute. Every hundredth is RARE."""

    def __init__(self, client_count):
        random.seed(1)
        self.idle_clients = IdleClients()
        self.idle_clients.set_demand({"job": (SPEC, 5.0)}, AGGREGATOR_COUNT)
        self._due_times = [(60 * index / client_count, index) for index in range(client_count)]

    def run_until(self, end_time):
        """Return the index of the client of each check-in."""
        indices = []
        while self._due_times[0][0] < end_time:
            now, index = self._due_times[0]
            seconds = self.idle_clients.assign_retry_seconds(str(index), COMMON if index % 100 else RARE, now)
            heapq.heapreplace(self._due_times, (now + seconds, index))
            indices.append(index)
        return indices


@pytest.mark.parametrize(("client_count", "max_rate"), [(1000, 10), (30_000, 90), (150_000, 90)])
def test_rate_does_not_grow_with_the_fleet(client_count, max_rate):
    fleet = Fleet(client_count)
    fleet.run_until(1000)
    assert 5 <= len(fleet.run_until(2000)) / 1000 <= max_rate


def test_small_fleet_returns_within_seconds():
    fleet = Fleet(10)
    fleet.run_until(100)
    assert len(set(fleet.run_until(103))) == 10


def test_new_job_in_a_large_fleet_meets_a_cohort_within_seconds():
    fleet = Fleet(100_000)
    fleet.run_until(1000)
    assert len(set(fleet.run_until(1005))) >= SPEC.clients_per_round


@pytest.mark.parametrize(("fleet_size", "eligible_share"), [(200_000, 0.2), (20_000, 1.0)])
def test_a_second_job_meets_a_cohort_of_2200_within_25_seconds(fleet_size, eligible_share):
    fleet = Fleet(fleet_size // AGGREGATOR_COUNT)
    fleet.run_until(1500)
    assert len(set(fleet.run_until(1525))) * AGGREGATOR_COUNT * eligible_share >= 2200


def test_job_with_few_eligible_clients_gets_its_demand():
    fleet = Fleet(30_000)
    fleet.run_until(1000)
    fleet.idle_clients.set_demand({"job": (SPEC, 5.0), "rare": (RARE_SPEC, 2.0)}, AGGREGATOR_COUNT)
    fleet.run_until(2200)
    indices = fleet.run_until(2400)
    assert len({index for index in indices if index % 100 == 0}) == 300 and len(indices) < 200 * 92


def test_leader_hears_of_a_storm_only_as_far_as_each_job_needs():
    idle_clients = IdleClients()
    idle_clients.set_demand({"rare": (RARE_SPEC, 5.0)}, AGGREGATOR_COUNT)
    assert not idle_clients.take_report_token(COMMON, 0.0)
    idle_clients.set_demand({"job": (SPEC, 5.0), "rare": (RARE_SPEC, 5.0)}, AGGREGATOR_COUNT)
    reported = [
        index
        for index in range(60_000)
        if idle_clients.take_report_token(COMMON if index % 100 else RARE, index / 1000)
    ]
    assert set(reported) >= set(range(0, 60_000, 100)) and len(reported) <= 600 + 1600
