"""Rounds until public sets of 100 clients exist, at 100 clients a round. See journal/paired-evaluation.md."""

import numpy as np

COHORT_SIZE, MEAN_TENURE_ROUNDS, INTERVAL_ROUNDS, ROUND_COUNT = 100, 30, 5, 300


def iterate_evaluating_cohorts(fleet_size, generator):
    clients = np.arange(fleet_size)
    for number in range(1, ROUND_COUNT + 1):
        count = generator.binomial(COHORT_SIZE, 1 / MEAN_TENURE_ROUNDS)
        leaving = generator.choice(COHORT_SIZE, count, replace=False)
        joining = COHORT_SIZE + generator.choice(fleet_size - COHORT_SIZE, count, replace=False)
        clients[leaving], clients[joining] = clients[joining], clients[leaving]
        if number % INTERVAL_ROUNDS == 0:
            yield number, set(clients[:COHORT_SIZE].tolist())


def find_gathered_round(fleet_size, generator):
    """The key holders release a set once it has 100 clients. A verdict needs both honest sets."""
    set_indices, seen = generator.integers(3, size=fleet_size), set()
    for number, cohort in iterate_evaluating_cohorts(fleet_size, generator):
        seen |= cohort
        if np.bincount(set_indices[list(seen)])[:2].min() >= COHORT_SIZE:
            return number
    return np.inf


def find_disjoint_round(fleet_size, generator):
    """The leader waits for three cohorts that happen to be disjoint."""
    used, count = set(), 0
    for number, cohort in iterate_evaluating_cohorts(fleet_size, generator):
        if used.isdisjoint(cohort):
            used, count = used | cohort, count + 1
        if count == 3:
            return number
    return np.inf


if __name__ == "__main__":
    for find_round in (find_gathered_round, find_disjoint_round):
        for fleet_size in (300, 1000, 20_000):
            rounds = [find_round(fleet_size, np.random.default_rng(seed)) for seed in range(200)]
            print(
                find_round.__name__, fleet_size, f"median {np.median(rounds)}, never {np.isinf(rounds).sum()}"
            )
