"""Counts the modelled jobs that spend their budgets and stop, in the smallest fleet that opens round 1.

python -m journal.experiments.scarce_budgets FIRST_SEED SEED_COUNT DROPOUT_FRACTION
"""

import bisect
import multiprocessing
import random
import sys

from fedlap.runtime.cpus import count_usable_cpus
from tests.coordinator.test_fleet_model import run_partial_fleet


def run_smallest_fleets(seed, dropout_fraction):
    """Return the results of the smallest admitted fleet and of the next larger one."""
    generator = random.Random(seed)
    rounds, block_count = generator.choice([5, 6, 8, 10, 16, 24]), generator.choice([2, 3, 4, 6, 12])
    cohort_size = generator.randint(3, 16)
    min_updates = generator.choice([cohort_size, max(cohort_size // 2, 2), max(3 * cohort_size // 4, 2)])
    population = cohort_size * generator.choice([4, 10, 20])

    def run_job(present_count):
        settings = rounds, block_count, population, present_count, cohort_size, min_updates
        service = run_partial_fleet(*settings, dropout_fraction=dropout_fraction)
        version, clients = service.job.latest_version, list(service.clients.values())[:present_count]
        paying_count = sum(client.allowance.can_afford([version + 1]) for client in clients)
        return settings, version, version < rounds and paying_count < min_updates

    count = bisect.bisect_left(range(population), True, 2, key=lambda count: run_job(count)[1] > 0)
    return [run_job(count), run_job(count + 1)]


if __name__ == "__main__":
    first_seed, seed_count, dropout_fraction = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
    tasks = [(seed, dropout_fraction) for seed in range(first_seed, first_seed + seed_count)]
    with multiprocessing.Pool(count_usable_cpus()) as pool:
        results = [result for pair in pool.starmap(run_smallest_fleets, tasks, 1) for result in pair]
    stopped = [(settings, version) for settings, version, is_exhausted in results if is_exhausted]
    print(*stopped, f"{len(stopped)} of {len(results)} run out of budget", sep="\n")
