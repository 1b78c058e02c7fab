"""Exact accounting of the Gaussian mechanism (Balle and Wang 2018; Dong, Roth and Su 2019).

A client's *cost* is the squared sensitivity of all that it has sent, over the noise's variance. Costs add
over blocks and jobs, also if rounds and norms are chosen adaptively (Smith and Thakurta 2022). The values of
a block cost |C w|^2 in units of a full update, for noise.py's strategy C and the norms w of its passes.
See journal/update-norms.md.
"""

import functools
import math
from collections.abc import Callable, Iterable, Mapping

from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR, PRIVACY_DELTA, RoundRanges

_BISECTION_STEPS = 100
_MAX_EPSILON = 700.0  # The exponential overflows above it.


def _compute_delta(cost: float, epsilon: float) -> float:
    mu = math.sqrt(cost)
    lower_tail, upper_tail = (
        math.erfc((epsilon / mu + sign * mu / 2) / math.sqrt(2)) / 2 for sign in (-1, 1)
    )
    return lower_tail - math.exp(epsilon) * upper_tail


def _find_boundary(is_private: Callable[[float], bool], private: float, exposed: float) -> float:
    for _ in range(_BISECTION_STEPS):
        middle = (private + exposed) / 2
        private, exposed = (middle, exposed) if is_private(middle) else (private, middle)
    return private


@functools.lru_cache(64)
def compute_max_cost(epsilon: float, delta: float = PRIVACY_DELTA) -> float:
    """Return the largest total cost that keeps (`epsilon`, `delta`)-differential privacy."""
    if epsilon == math.inf:
        return math.inf
    return _find_boundary(lambda cost: _compute_delta(cost, epsilon) <= delta, 0.0, _MAX_EPSILON)


def compute_epsilon(cost: float) -> float:
    """Return the inverse of compute_max_cost, or for a huge cost an upper bound on it."""
    if cost <= 0:
        return 0.0
    if (bound := cost / 2 + math.sqrt(-2 * cost * math.log(PRIVACY_DELTA))) > _MAX_EPSILON:
        return bound
    return _find_boundary(lambda epsilon: _compute_delta(cost, epsilon) <= PRIVACY_DELTA, bound, 0.0)


def compute_unit_costs(job: JobDescriptor) -> tuple[float, float]:
    """Return the cost of an update's statistics, and that of its values at the full norm in a new block."""
    cost, share = job.get_masking().noise_multiplier ** -2, job.get_guarantee().statistics_share
    return share * cost, (1 - share) * cost


def _compute_overlap(job: JobDescriptor, round_costs: Mapping[int, float], round_number: int) -> float:
    """Return the sum of norm x correlation ** (distance in passes) over the block's earlier rounds.

    A round's values cost (overlap + norm) ** 2 - overlap ** 2, so the costs alone determine the result.
    """
    statistics_cost, value_cost = compute_unit_costs(job)
    block_count, correlation = len(job.layout.blocks), job.get_guarantee().noise_correlation
    square = sum(
        correlation ** (2 * distance) * max(round_costs[number] - statistics_cost, 0.0)
        for distance, number in enumerate(range(round_number - block_count, 0, -block_count), start=1)
        if number in round_costs
    )
    return math.sqrt(square / value_cost)


def compute_round_cost(
    job: JobDescriptor,
    round_costs: Mapping[int, float],
    round_number: int,
    norm_factor: int = FULL_NORM_FACTOR,
) -> float:
    """Return the cost of `round_number` for a client that has paid `round_costs` in the job, by round.

    It is infinite after a later pass of the same block, whose cost would have had to include this one.
    """
    block_count = len(job.layout.blocks)
    later_rounds = range(round_number + block_count, job.spec.rounds + 1, block_count)
    if job.guarantee is None or any(number in round_costs for number in later_rounds):
        return math.inf
    (statistics_cost, value_cost), norm = compute_unit_costs(job), norm_factor / FULL_NORM_FACTOR
    return statistics_cost + value_cost * norm * (norm + 2 * _compute_overlap(job, round_costs, round_number))


def compute_affordable_norm(
    job: JobDescriptor, round_costs: Mapping[int, float], round_number: int, cost: float
) -> float:
    """Return the unrounded norm_factor at which compute_round_cost is `cost`, within its range."""
    statistics_cost, value_cost = compute_unit_costs(job)
    overlap = _compute_overlap(job, round_costs, round_number)
    norm = math.sqrt(overlap**2 + max(cost - statistics_cost, 0.0) / value_cost) - overlap
    return FULL_NORM_FACTOR * min(max(norm, 0.0), 1.0)


def compute_job_cost(job: JobDescriptor, charged: RoundRanges, last_round: int) -> float:
    """Return a bound on the cost of the sorted, disjoint `charged` rounds up to `last_round`.

    It is what formats before 5 charged: the full norm, with statistics that repeat like the values.
    """
    if (guarantee := job.guarantee) is None:
        return math.inf
    cost, latest_passes = 0.0, dict[int, tuple[int, float]]()
    for first, last in charged:
        for number in range(max(first, 1), min(last, last_round) + 1):
            pass_index, slot = divmod(number, len(job.layout.blocks))
            previous_index, weight = latest_passes.get(slot, (0, 0.0))
            overlap = weight * guarantee.noise_correlation ** (pass_index - previous_index)
            latest_passes[slot] = pass_index, 1 + overlap
            cost += 1 + 2 * overlap
    return cost / job.get_masking().noise_multiplier ** 2


def add_round(charged: RoundRanges, round_number: int) -> RoundRanges:
    return merge_ranges((*charged, (round_number, round_number)))


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> RoundRanges:
    merged: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = (merged[-1][0], max(merged[-1][1], last))
        else:
            merged.append((first, last))
    return tuple(merged)
