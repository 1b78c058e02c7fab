"""The last version's noise on the main job's fleet, by correlation and budget. See ../correlated-noise.md."""

import itertools

import numpy as np

from fedlap.aggregation.privacy.noise import list_version_variances

FLEET_SIZE, COHORT_SIZE, BLOCK_COUNT, PASS_COUNT = 20_000, 2_000, 30, 10
IDEAL_NOISE = np.sqrt(BLOCK_COUNT * 1.86) / COHORT_SIZE


def list_cohort_sizes(correlation, budget):
    passes, generator = np.arange(PASS_COUNT), np.random.default_rng(1)
    gram = correlation ** np.abs(passes[:, None] - passes)
    is_online, is_member = generator.random(FLEET_SIZE) < 120 / 320, np.zeros(FLEET_SIZE, bool)
    has_sent, spent = np.zeros((BLOCK_COUNT, FLEET_SIZE, PASS_COUNT), np.float32), np.zeros(FLEET_SIZE)
    for pass_index, block in itertools.product(passes, range(BLOCK_COUNT)):
        is_online ^= generator.random(FLEET_SIZE) < np.where(is_online, 1 / 120, 1 / 200)
        prices = 1 + 2 * has_sent[block] @ gram[pass_index]
        able = np.flatnonzero(is_online & (spent + prices <= budget))
        cohort = able[np.argsort((prices - 0.05 * is_member + 1e-4 * spent)[able])[:COHORT_SIZE]]
        spent[cohort] += prices[cohort]
        has_sent[block, cohort, pass_index] = 1
        is_member = np.isin(np.arange(FLEET_SIZE), cohort)
        yield cohort.size


if __name__ == "__main__":
    for correlation, budget in itertools.product((0.6, 0.7, 0.8, 0.85, 0.9), (48, 54, 60, 66)):
        sizes = np.array(list(list_cohort_sizes(correlation, budget)))
        noise = np.sqrt(budget * list_version_variances(correlation, PASS_COUNT)[-1]) / sizes.mean()
        print(correlation, budget, f"noise {noise / IDEAL_NOISE:.2f}, last pass {sizes[-30:].mean():.0f}")
