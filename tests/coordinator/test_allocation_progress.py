"""Isolation and progress of random jobs, in virtual time. ALLOCATION_SEED_COUNT=300 runs more seeds."""

import itertools
import os
import random

import pytest

from fedlap.protocol.eligibility import AttributeRange
from tests.coordinator.allocation_model import (
    ENDLESS_ROUNDS,
    FATAL_FAULTS,
    FAULTS,
    STEP_SECONDS,
    TICK_SECONDS,
    ModelFleet,
)

SEEDS = sorted({*range(int(os.environ.get("ALLOCATION_SEED_COUNT", 25))), 26, 90, 99})
for_each_seed = pytest.mark.parametrize("seed", SEEDS)
STARVING_SEEDS = (143, 198)
STARVATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the attempts of jobs that fail can repeat the same clients"
)

PRIORITIES = (0.01, 1, 1, 100)
LOAD_SECONDS = (5, 5, 20, 75, 200)
MAX_WAIT_SECONDS = 6 * 3600
START_SECONDS = 6 * STEP_SECONDS
"""From a submission to the first version, beside a healthy job: a release, two open rounds and a round."""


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
        min_count,
        min_count + generator.randint(0, 6),
        priority=generator.choice(PRIORITIES),
        load_seconds=generator.choice(load_times),
        affordable_count=generator.choice([None, None, ENDLESS_ROUNDS]),
        faults=faults,
        **fields,
    )
    fleet.run_for(generator.randint(0, 60))
    return job


def measure_max_gap(job, start_time):
    times = [start_time, *(at for at in job.commit_times if at > start_time), job.fleet.now]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def start_background_job(generator, min_count, client_count, cohort_size=None, **fields):
    """Return the fleet, and a job that has committed."""
    fleet = ModelFleet(client_count, generator)
    background = fleet.add_job(min_count, cohort_size or min_count, **fields)
    assert fleet.run_until(lambda: background.commit_times, START_SECONDS)
    return fleet, background


@pytest.mark.parametrize("first_seed", range(0, 300, 20))
def test_a_healthy_job_keeps_its_minimum_and_its_period_beside_a_slow_or_hung_one(first_seed):
    for seed in range(first_seed, first_seed + 20):
        check_isolation(seed)


def check_isolation(seed):
    generator = random.Random(seed)
    healthy_count, faulty_count = generator.randint(2, 5), generator.randint(2, 5)
    fleet, healthy = start_background_job(
        generator,
        healthy_count,
        healthy_count + generator.randint(0, faulty_count + 6),
        healthy_count + generator.randint(0, 6),
        affordable_count=generator.choice([None, ENDLESS_ROUNDS]),
    )
    cause = generator.choice(("client_load_seconds", "client_step_seconds", *FAULTS, *FATAL_FAULTS))
    client_ids = generator.sample(list(fleet.clients), len(fleet.clients) - generator.choice([0, 0, 1, 2]))
    fields = {"faults": dict.fromkeys(client_ids, cause)}
    if cause.endswith("seconds"):
        fields = {cause: {key: generator.uniform(30, 400) for key in client_ids}}
    start_time = fleet.now
    fleet.add_job(
        faulty_count,
        faulty_count + generator.randint(0, 6),
        priority=generator.choice(PRIORITIES),
        affordable_count=generator.choice([None, ENDLESS_ROUNDS]),
        commit_timeout_seconds=100,
        **fields,
    )
    assert not fleet.run_until(lambda: healthy.client_count < healthy_count, 600), seed
    assert measure_max_gap(healthy, start_time) <= STEP_SECONDS + TICK_SECONDS, seed
    assert not healthy.lost_round_count and not healthy.withdrawn_ids, seed


@pytest.mark.parametrize(
    "seed",
    [pytest.param(seed, marks=[STARVATION] * (seed in STARVING_SEEDS)) for seed in {*SEEDS, *STARVING_SEEDS}],
)
def test_every_job_that_would_finish_alone_finishes(seed):
    generator, viable_jobs = random.Random(seed), []
    fleet, stable_ids = create_fleet(generator, generator.randint(4, 10), generator.randint(0, 4))
    for index in range(generator.randint(2, 5)):
        min_count, is_viable = generator.randint(2, 4), index == 1 or generator.random() < 0.5
        reliable_ids = generator.sample(
            stable_ids, min_count if is_viable else generator.randrange(min_count)
        )
        max_index = max((fleet.clients[key].index for key in reliable_ids), default=3)
        eligibility = generator.choice([{}, {"index": AttributeRange(max=max_index)}])
        job = add_random_job(
            fleet, generator, reliable_ids, min_count, eligibility=eligibility, round_count=20
        )
        viable_jobs += [job] * is_viable
    assert fleet.run_until(lambda: all(job.is_finished for job in viable_jobs), MAX_WAIT_SECONDS)


@for_each_seed
def test_two_endless_jobs_commit_if_their_reliable_clients_are_disjoint(seed):
    generator = random.Random(seed)
    min_counts = [generator.randint(2, 5) for _ in range(2)]
    fleet, stable_ids = create_fleet(
        generator, sum(min_counts) + generator.randint(0, 2), generator.randint(0, 2)
    )
    jobs = [
        add_random_job(fleet, generator, stable_ids[: min_counts[0]], min_counts[0]),
        add_random_job(fleet, generator, stable_ids[-min_counts[1] :], min_counts[1]),
    ]
    assert fleet.run_until(lambda: all(len(job.commit_times) >= 20 for job in jobs), MAX_WAIT_SECONDS)


@for_each_seed
def test_evaluations_and_training_jobs_finish_among_failing_clients(seed):
    """To the allocator, an evaluation is a job of one round."""
    generator, jobs = random.Random(seed), []
    fleet, stable_ids = create_fleet(generator, generator.randint(4, 10), generator.randint(0, 4))
    for index in range(generator.randint(2, 4)):
        min_count, fields = generator.randint(2, 4), {"round_count": 20}
        if index == 1 or generator.random() < 0.5:
            step_times = {key: generator.choice(LOAD_SECONDS) for key in fleet.clients}
            fields = {"round_count": 1, "client_step_seconds": step_times}
        reliable_ids = generator.sample(stable_ids, min_count)
        jobs.append(add_random_job(fleet, generator, reliable_ids, min_count, **fields))
    assert fleet.run_until(lambda: all(job.is_finished for job in jobs), MAX_WAIT_SECONDS)


@for_each_seed
def test_private_jobs_with_scarce_budgets_finish_beside_each_other(seed):
    generator = random.Random(seed)
    fleet, jobs = ModelFleet(generator.randint(12, 20), generator), []
    for _ in range(generator.randint(2, 3)):
        min_count = generator.randint(3, 5)
        affordable_count = 2 * 30 * min_count // len(fleet.clients)
        fields = {"priority": generator.choice(PRIORITIES), "affordable_count": affordable_count}
        jobs.append(fleet.add_job(min_count, min_count + generator.randint(0, 2), 30, **fields))
        fleet.run_for(generator.randint(0, 60))
    assert fleet.run_until(lambda: all(job.is_finished for job in jobs), 100 * STEP_SECONDS * len(jobs))
    assert not any(job.lost_round_count for job in jobs)


@for_each_seed
def test_slow_jobs_need_one_load_each_if_the_clients_suffice_for_all_minima(seed):
    generator, jobs = random.Random(seed), []
    min_counts = [generator.randint(2, 5) for _ in range(generator.randint(2, 3))]
    fleet = ModelFleet(sum(min_counts) + generator.randint(0, 6), generator)
    for count in min_counts:
        fields = {"load_seconds": generator.uniform(5, 400), "priority": generator.choice(PRIORITIES)}
        jobs.append(fleet.add_job(count, count + generator.randint(0, 10), **fields))
        fleet.run_for(generator.randint(0, 60))
    timeout_seconds = sum(job.load_seconds + START_SECONDS for job in jobs)
    assert fleet.run_until(lambda: all(job.commit_times for job in jobs), timeout_seconds)


@for_each_seed
def test_slow_jobs_that_run_in_turn_need_one_load_each(seed):
    generator = random.Random(seed)
    min_count, load_seconds = generator.randint(2, 5), generator.uniform(70, 550)
    fleet, fields = ModelFleet(min_count, generator), {"load_seconds": load_seconds}
    fields["client_load_seconds"] = generator.choice([{}, {"client-0": 10}])
    for job in [fleet.add_job(min_count, min_count, 5, **fields) for _ in range(3)]:
        assert fleet.run_until(lambda job=job: job.is_finished, load_seconds + 5 * STEP_SECONDS + 40)


@for_each_seed
def test_a_job_replaces_clients_that_go_offline_during_its_load(seed):
    generator = random.Random(seed)
    min_count, load_seconds = generator.randint(2, 5), generator.uniform(60, 280)
    fleet, _ = start_background_job(generator, min_count, 3 * min_count, 2 * min_count)
    urgent = fleet.add_job(min_count, min_count, load_seconds=load_seconds)
    fleet.run_for(generator.uniform(45, load_seconds - 10))
    for key in urgent.list_client_ids()[:min_count]:
        fleet.clients[key].is_online = False
    assert fleet.run_until(lambda: urgent.commit_times, load_seconds + START_SECONDS + 30)


@for_each_seed
def test_a_slow_load_costs_a_job_no_share_of_the_clients(seed):
    generator = random.Random(seed)
    load_seconds = generator.uniform(70, 500)
    fleet, _ = start_background_job(generator, 2, 16, 12, priority=0.1)
    urgent = fleet.add_job(2, 12, priority=10, load_seconds=load_seconds)
    assert fleet.run_until(
        lambda: max(urgent.update_counts, default=0) >= 12, load_seconds + 2 * START_SECONDS
    )
