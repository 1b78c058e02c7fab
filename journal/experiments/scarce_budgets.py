"""Counts the modelled jobs that spend their budgets and stop, in the smallest fleet that opens round 1.

python -m journal.experiments.scarce_budgets
"""

import bisect
import multiprocessing
import random

from tests.coordinator.test_fleet_model import run_partial_fleet


def run_smallest_fleets(seed):
    """Return the settings and the last version, for the smallest admitted fleet and the next larger one."""
    generator = random.Random(seed)
    rounds, block_count = generator.choice([5, 6, 8, 10, 16, 24]), generator.choice([2, 3, 4, 6, 12])
    cohort_size = generator.randint(3, 16)
    min_updates = generator.choice([cohort_size, max(cohort_size // 2, 2), max(3 * cohort_size // 4, 2)])
    population = cohort_size * generator.choice([4, 10, 20])

    def run_job(present_count):
        settings = rounds, block_count, population, present_count, cohort_size, min_updates
        return settings, run_partial_fleet(*settings).job.latest_version

    count = bisect.bisect_left(range(population), True, 2, key=lambda count: run_job(count)[1] > 0)
    return [run_job(count), run_job(count + 1)]


if __name__ == "__main__":
    with multiprocessing.Pool(3) as pool:
        results = [result for pair in pool.map(run_smallest_fleets, range(100), 1) for result in pair]
    stopped = [(settings, version) for settings, version in results if version < settings[0]]
    share = sum(settings[3] / settings[2] for settings, _ in results[::2]) / len(results[::2])
    print(
        *stopped, f"{len(stopped)} of {len(results)} stop; round 1 needs {share:.1%} of the fleet", sep="\n"
    )
