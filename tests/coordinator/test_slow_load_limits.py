"""The open cases in which the allocator treats a slow load as hung, in virtual time."""

import random

import pytest

from tests.coordinator.allocation_model import ModelFleet, run_three_slow_jobs


@pytest.mark.xfail(strict=True, reason="the invitation of a moved client expires during its previous load")
def test_three_jobs_with_loads_of_100_seconds_start_within_three_loads():
    assert all(run_three_slow_jobs(random.Random(seed), 100) for seed in range(10))


@pytest.mark.xfail(strict=True, reason="the first term expires during the load")
@pytest.mark.parametrize(
    ("load_seconds", "client_load_seconds"), [(400, {}), (100, {"client-0": 10})], ids=["long", "mixed"]
)
def test_the_first_of_two_jobs_that_run_in_turn_needs_one_load(load_seconds, client_load_seconds):
    fleet = ModelFleet(4, random.Random(0))
    fields = {"load_seconds": load_seconds, "client_load_seconds": client_load_seconds}
    first, _ = (fleet.add_job(min_count=4, cohort_size=4, **fields) for _ in range(2))
    assert fleet.run_until(lambda: first.commit_times, load_seconds + 60)


@pytest.mark.xfail(strict=True, reason="a retry treats the remaining loads as hung")
def test_a_job_with_loads_of_10_and_400_seconds_leaves_a_healthy_job_its_minimum():
    fleet = ModelFleet(8, random.Random(0))
    background = fleet.add_job(min_count=4, cohort_size=4)
    fleet.run_for(30)
    fast_id = min(fleet.clients.keys() - background.clients.keys())
    fleet.add_job(min_count=4, cohort_size=4, priority=2, load_seconds=400, client_load_seconds={fast_id: 10})
    assert not fleet.run_until(lambda: len(background.clients) < background.min_count, 460)
