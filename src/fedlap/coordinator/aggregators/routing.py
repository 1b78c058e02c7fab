"""Weights under which no aggregator gets all but one update of a plain round. No I/O.

A version is the exact mean, so that aggregator could compute the remaining update from it.
"""

import functools
from collections import Counter
from collections.abc import Mapping

from fedlap.protocol.rendezvous import compute_rank

MAX_ROUTED_COHORT_SIZE = 64
"""A larger cohort splits like that too rarely to be worth the hashes. The seal's selection covers it."""
_FACTORS = [1.25**exponent for exponent in (*range(-1, -61, -1), *range(1, 61))]


@functools.lru_cache(maxsize=64)
def choose_weights(
    base_weights: tuple[tuple[str, float], ...], cohorts: tuple[tuple[str, ...], ...]
) -> Mapping[str, float]:
    """`base_weights` has each aggregator that takes uploads. Spreading is tried before gathering."""
    ranks = [
        [{node_id: compute_rank(client_id, node_id) for node_id, _ in base_weights} for client_id in cohort]
        for cohort in cohorts
        if base_weights and 1 < len(cohort) <= MAX_ROUTED_COHORT_SIZE
    ]

    def find_exposing_id(weights: Mapping[str, float]) -> str | None:
        for cohort_ranks in ranks:
            counts = Counter(
                min((rank / weights[key], key) for key, rank in item.items())[1] for item in cohort_ranks
            )
            node_id, count = counts.most_common(1)[0]
            if count == len(cohort_ranks) - 1:
                return node_id
        return None

    weights = dict(base_weights)
    if (node_id := find_exposing_id(weights)) is None:
        return weights
    candidates = (weights | {node_id: weights[node_id] * factor} for factor in _FACTORS)
    return next((candidate for candidate in candidates if find_exposing_id(candidate) is None), weights)
