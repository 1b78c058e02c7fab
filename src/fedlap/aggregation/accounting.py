"""Exact accounting of the Gaussian mechanism (Balle and Wang 2018; Dong, Roth and Su 2019).

A client's *cost* is the squared sensitivity of all that it has sent, over the noise's variance. Costs add
over blocks and jobs, also if the operator chooses the rounds adaptively (Smith and Thakurta 2022). Within a
block it is |C x|^2 / noise_multiplier^2, for noise.py's strategy C and the passes x that the client sent.
"""

import functools
import math
from collections.abc import Callable, Iterable

from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import PRIVACY_DELTA, REPORTED_ROUND_COUNT, BudgetReport, RoundRanges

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
def compute_max_cost(epsilon: float) -> float:
    """Return the largest total cost that keeps (`epsilon`, PRIVACY_DELTA)-differential privacy."""
    if epsilon == math.inf:
        return math.inf
    return _find_boundary(lambda cost: _compute_delta(cost, epsilon) <= PRIVACY_DELTA, 0.0, _MAX_EPSILON)


def compute_overlap(charged: RoundRanges, round_number: int, block_count: int, correlation: float) -> float:
    """Return the sum of correlation ** (distance in passes) over the other `charged` rounds of the block."""
    total = 0.0
    for first, last in charged:
        for near, far in (
            (round_number - last, round_number - first),
            (first - round_number, last - round_number),
        ):
            nearest, farthest = max(-(-near // block_count), 1), far // block_count
            if nearest <= farthest:
                total += (correlation**nearest - correlation ** (farthest + 1)) / (1 - correlation)
    return total


def compute_round_cost(job: JobDescriptor, charged: RoundRanges, round_number: int) -> float:
    """Return what an update for `round_number` adds to the cost of a client that has paid for `charged`.

    At most one update of a client joins a round's sum, so a round is paid for once.
    """
    if (guarantee := job.guarantee) is None:
        return math.inf
    if any(first <= round_number <= last for first, last in charged):
        return 0.0
    overlap = compute_overlap(charged, round_number, len(job.layout.blocks), guarantee.noise_correlation)
    return (1 + 2 * overlap) / job.get_masking().noise_multiplier ** 2


def compute_stay_cost(job: JobDescriptor, round_count: int, correlation: float) -> float:
    """Return the cost of `round_count` consecutive rounds, at a noise multiplier of 1."""
    block_count = len(job.layout.blocks)
    overlaps = (
        compute_overlap(((1, last),), last, block_count, correlation) for last in range(1, round_count + 1)
    )
    return round_count + 2 * sum(overlaps)


def compute_job_cost(job: JobDescriptor, charged: RoundRanges, last_round: int) -> float:
    """Return the sum of compute_round_cost over the sorted, disjoint `charged` rounds up to `last_round`."""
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


def create_budget_report(
    job: JobDescriptor, charged: RoundRanges, remaining_cost: float, version: int
) -> BudgetReport:
    """`version` is the client's manifest_version."""
    numbers = range(version + 1, version + 1 + REPORTED_ROUND_COUNT)
    return BudgetReport(
        max(remaining_cost, 0.0),
        sum(last - first + 1 for first, last in charged),
        charged[-1][1] if charged else 0,
        tuple(compute_round_cost(job, charged, number) for number in numbers),
    )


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
