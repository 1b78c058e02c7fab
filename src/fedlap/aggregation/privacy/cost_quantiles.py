"""What a fleet's clients have spent of their privacy budgets, ranked from the highest cost."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.key_holder_messages import CostQuantile, CostQuantiles

_MAX_QUANTILE_COUNT = 256


def summarise_costs(costs: Collection[float], weight: int = 1) -> CostQuantiles:
    """Return quantiles that understate no cost. Each of `costs` stands for `weight` clients."""
    ranked = np.sort(np.fromiter(costs, float, len(costs)))[::-1]
    group_size = max(-(-len(ranked) // _MAX_QUANTILE_COUNT), 1)
    return tuple(
        CostQuantile(weight * min(start + group_size, len(ranked)), float(ranked[start]))
        for start in range(0, len(ranked), group_size)
    )


def scale_ranks(quantiles: CostQuantiles, factor: float) -> CostQuantiles:
    """Return the same distribution for `factor` times as many clients."""
    costs = {round(factor * item.last_rank): item.cost for item in reversed(quantiles)}
    return tuple(CostQuantile(rank, cost) for rank, cost in sorted(costs.items()) if rank)


def merge_groups(groups: Iterable[CostQuantiles]) -> CostQuantiles:
    """Return the distribution of all clients of `groups`, which share none."""
    counts: Counter[float] = Counter()
    for quantiles in groups:
        for earlier, item in pairwise((CostQuantile(0, 0.0), *quantiles)):
            counts[item.cost] += item.last_rank - earlier.last_rank
    costs = sorted(counts, reverse=True)
    return tuple(map(CostQuantile, accumulate(counts[cost] for cost in costs), costs))


def get_costs(quantiles: CostQuantiles, ranks: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return the cost of the client at each of `ranks`, which start at 1."""
    costs = np.array([*(item.cost for item in quantiles), 0.0])
    return costs[np.searchsorted([item.last_rank for item in quantiles], ranks)]


def list_last_ranks(distributions: Iterable[CostQuantiles]) -> NDArray[np.int64]:
    """Return the ranks after which a cost changes in any of `distributions`."""
    return np.unique(np.array([item.last_rank for items in distributions for item in items], np.int64))


def combine_costs(operation: np.ufunc, distributions: Sequence[CostQuantiles]) -> CostQuantiles:
    """Assume that a client has the same rank in all `distributions`."""
    ranks = list_last_ranks(distributions)
    costs = np.zeros(len(ranks))
    for quantiles in distributions:
        costs = operation(costs, get_costs(quantiles, ranks))
    return tuple(map(CostQuantile, ranks.tolist(), costs.tolist()))
