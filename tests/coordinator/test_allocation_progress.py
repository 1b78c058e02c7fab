"""Bounded progress of random jobs, in virtual time. ALLOCATION_SEED_COUNT=3000 runs more seeds."""

import itertools
import os
import random

import pytest

from fedlap.protocol.eligibility import AttributeRange
from tests.coordinator.allocation_model import (
    FATAL_FAULTS,
    FAULTS,
    TICK_SECONDS,
    ModelFleet,
    run_three_slow_jobs,
)

SEED_COUNT = int(os.environ.get("ALLOCATION_SEED_COUNT", 25))
pytestmark = pytest.mark.parametrize("seed", sorted({*range(SEED_COUNT), 26, 90}))

PRIORITIES = (0.01, 1, 1, 100)
LOAD_SECONDS = (5, 5, 20, 75, 200)
MAX_WAIT_SECONDS = 6 * 3600


def create_fleet(generator, stable_count, intermittent_count):
    """Return the fleet, and the ids of the clients that are always online."""
    fleet = ModelFleet(stable_count + intermittent_count, generator)
    client_ids = generator.sample(list(fleet.clients), len(fleet.clients))
    fleet.intermittent_ids = client_ids[stable_count:]
    return fleet, client_ids[:stable_count]


def add_random_job(fleet, generator, reliable_ids, min_count, load_times=LOAD_SECONDS, **fields):
    """Any client outside `reliable_ids` may fail in the job."""
    fault_share, faults = generator.choice([0, 0.5, 1] if len(reliable_ids) >= min_count else [1]), {}
    for key in fleet.clients:
        if key not in reliable_ids and generator.random() < fault_share:
            faults[key] = generator.choice(FAULTS + FATAL_FAULTS * (key in fleet.intermittent_ids))
    job = fleet.add_job(
        min_count=min_count,
        cohort_size=min_count + generator.randint(0, 6),
        priority=generator.choice(PRIORITIES),
        load_seconds=generator.choice(load_times),
        faults=faults,
        **fields,
    )
    fleet.run_for(generator.randint(0, 60))
    return job


def measure_max_gap(job, start_time):
    times = [start_time, *(at for at in job.commit_times if at > start_time), job.fleet.now]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def test_every_job_that_would_finish_alone_finishes(seed):
    generator, viable_jobs = random.Random(seed), []
    fleet, stable_ids = create_fleet(generator, generator.randint(4, 10), generator.randint(0, 4))
    for index in range(generator.randint(2, 5)):
        min_count, is_viable = generator.randint(1, 4), index == 1 or generator.random() < 0.5
        reliable_ids = generator.sample(
            stable_ids, min_count if is_viable else generator.randrange(min_count)
        )
        max_index = max((fleet.clients[key].index for key in reliable_ids), default=3)
        eligibility = generator.choice([{}, {"index": AttributeRange(max=max_index)}])
        job = add_random_job(
            fleet, generator, reliable_ids, min_count, eligibility=eligibility, round_count=20
        )
        viable_jobs += [job] * is_viable
    assert fleet.run_until(lambda: all(len(job.commit_times) == 20 for job in viable_jobs), MAX_WAIT_SECONDS)


def test_two_endless_jobs_commit_if_their_reliable_clients_are_disjoint(seed):
    generator = random.Random(seed)
    min_counts = [generator.randint(1, 5) for _ in range(2)]
    fleet, stable_ids = create_fleet(
        generator, sum(min_counts) + generator.randint(0, 2), generator.randint(0, 2)
    )
    jobs = [
        add_random_job(fleet, generator, stable_ids[: min_counts[0]], min_counts[0]),
        add_random_job(fleet, generator, stable_ids[-min_counts[1] :], min_counts[1]),
    ]
    assert fleet.run_until(lambda: all(len(job.commit_times) >= 20 for job in jobs), MAX_WAIT_SECONDS)


def test_a_job_that_fails_on_all_clients_leaves_a_healthy_job_its_minimum(seed):
    generator = random.Random(seed)
    healthy_count, faulty_count = generator.randint(1, 5), generator.randint(1, 5)
    fleet = ModelFleet(healthy_count + faulty_count + generator.randint(0, 6), generator)
    healthy = fleet.add_job(min_count=healthy_count, cohort_size=healthy_count + generator.randint(0, 6))
    fleet.run_for(30)
    fleet.add_job(
        min_count=faulty_count,
        cohort_size=faulty_count + generator.randint(0, 6),
        priority=generator.choice(PRIORITIES),
        faults=dict.fromkeys(fleet.clients, generator.choice(FAULTS[1:] + FATAL_FAULTS)),
    )
    fleet.run_for(3600)
    assert measure_max_gap(healthy, 30) <= 4 * TICK_SECONDS


def test_two_slow_jobs_need_no_second_load_if_the_clients_suffice_for_both_minima(seed):
    generator = random.Random(seed)
    min_counts = [generator.randint(1, 5) for _ in range(2)]
    fleet = ModelFleet(sum(min_counts) + generator.randint(0, 6), generator)
    jobs = [add_random_job(fleet, generator, list(fleet.clients), count, (5, 20, 75)) for count in min_counts]
    # A moved client first ends the load that it has begun.
    timeout_seconds = sum(job.load_seconds for job in jobs) + 60
    assert fleet.run_until(lambda: all(job.commit_times for job in jobs), timeout_seconds)


def test_the_highest_priority_gets_scarce_clients_however_long_its_load(seed):
    generator = random.Random(seed)
    min_count = generator.randint(2, 5)
    fleet = ModelFleet(min_count + generator.randrange(min_count), generator)
    background = fleet.add_job(min_count=min_count, cohort_size=min_count + generator.randint(0, 6))
    fleet.run_for(30)
    urgent = fleet.add_job(
        min_count=min_count, cohort_size=min_count, priority=2, load_seconds=generator.uniform(5, 400)
    )
    assert fleet.run_until(lambda: urgent.commit_times, MAX_WAIT_SECONDS)
    version_count = len(background.commit_times)
    fleet.run_for(600)
    assert measure_max_gap(urgent, urgent.commit_times[0]) <= 2 * TICK_SECONDS
    assert len(background.commit_times) <= version_count + 1


def start_background_job(generator, min_count, client_count, **fields):
    """Return the fleet, and a job that has committed."""
    fleet = ModelFleet(client_count, generator)
    background = fleet.add_job(min_count=min_count, **{"cohort_size": min_count} | fields)
    fleet.run_for(30)
    return fleet, background


def test_an_urgent_job_replaces_clients_that_go_offline_during_its_load(seed):
    generator = random.Random(seed)
    min_count, load_seconds = generator.randint(2, 5), generator.uniform(60, 280)
    fleet, _ = start_background_job(generator, min_count, 2 * min_count)
    urgent = fleet.add_job(min_count=min_count, cohort_size=min_count, priority=10, load_seconds=load_seconds)
    fleet.run_for(generator.uniform(45, load_seconds - 10))
    for key in urgent.clients:
        fleet.clients[key].is_online = False
    assert fleet.run_until(lambda: urgent.commit_times, load_seconds + 60)


def test_a_slow_load_costs_a_job_no_share_of_the_clients(seed):
    generator = random.Random(seed)
    load_seconds = generator.uniform(70, 500)
    fleet, _ = start_background_job(generator, 2, 16, cohort_size=12, priority=0.1)
    urgent = fleet.add_job(min_count=2, cohort_size=12, priority=10, load_seconds=load_seconds)
    load_count = 1 if load_seconds < 280 else 2
    assert fleet.run_until(lambda: len(urgent.list_ready_ids()) >= 12, load_count * (load_seconds + 60))


def test_a_job_with_fast_and_slow_loads_leaves_a_healthy_job_its_minimum(seed):
    generator = random.Random(seed)
    min_count, load_seconds = generator.randint(2, 5), generator.uniform(50, 280)
    fleet, background = start_background_job(generator, min_count, 2 * min_count)
    idle_ids = sorted(fleet.clients.keys() - background.clients.keys())
    urgent = fleet.add_job(
        min_count=min_count,
        cohort_size=min_count,
        priority=2,
        load_seconds=load_seconds,
        client_load_seconds=dict.fromkeys(idle_ids[: generator.randrange(1, min_count)], 10),
    )
    assert fleet.run_until(lambda: urgent.commit_times, load_seconds + 60)
    assert measure_max_gap(background, 30) <= 2 * TICK_SECONDS


def test_slow_jobs_that_run_in_turn_need_one_load_each(seed):
    generator = random.Random(seed)
    min_count, load_seconds = generator.randint(2, 5), generator.uniform(70, 280)
    fleet, fields = ModelFleet(min_count, generator), {"load_seconds": load_seconds, "round_count": 5}
    jobs = [fleet.add_job(min_count=min_count, cohort_size=min_count, **fields) for _ in range(3)]
    for job in jobs:
        assert fleet.run_until(lambda job=job: len(job.commit_times) == 5, load_seconds + 60)


def test_three_slow_jobs_start_within_two_loads_if_the_clients_suffice_for_all_minima(seed):
    generator, jobs = random.Random(seed), []
    min_count, load_seconds = generator.randint(2, 5), generator.uniform(70, 140)
    fleet = ModelFleet(3 * min_count, generator)
    for _ in range(3):
        jobs.append(fleet.add_job(min_count=min_count, cohort_size=2 * min_count, load_seconds=load_seconds))
        fleet.run_for(10)
    assert fleet.run_until(lambda: all(job.commit_times for job in jobs), 2 * load_seconds + 30)


def test_three_slow_jobs_start_within_three_loads_if_the_clients_suffice_for_all_minima(seed):
    generator = random.Random(seed)
    assert run_three_slow_jobs(generator, generator.uniform(60, 85))


def test_evaluations_and_training_jobs_finish_among_failing_clients(seed):
    generator, jobs = random.Random(seed), []
    fleet, stable_ids = create_fleet(generator, generator.randint(4, 10), generator.randint(0, 4))
    for index in range(generator.randint(2, 4)):
        min_count, fields = generator.randint(1, 4), {"round_count": 20}
        if index == 1 or generator.random() < 0.5:
            step_times = {key: generator.choice(LOAD_SECONDS) for key in fleet.clients}
            fields = {"is_evaluation": True, "round_count": 1, "client_step_seconds": step_times}
        reliable_ids = generator.sample(stable_ids, min_count)
        jobs.append(add_random_job(fleet, generator, reliable_ids, min_count, **fields))
    assert fleet.run_until(
        lambda: all(len(job.commit_times) == job.round_count for job in jobs), MAX_WAIT_SECONDS
    )
