"""How a client divides its privacy budget among the rounds of one job. See journal/update-norms.md.

Every input is public or follows from the client's participation, so no result depends on its chats.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Self

from fedlap.aggregation.privacy.accounting import (
    compute_affordable_norm,
    compute_round_cost,
    compute_unit_costs,
)
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import REPORTED_ROUND_COUNT, BudgetReport

# Relative. It covers the rounding error of the key holders' sum of the same costs.
_COST_MARGIN = 1e-7


def compute_spending_share(exponent: float, client_round_count: int, job_round_count: int) -> float:
    """Return the share of a remaining budget for the next of the client's and the job's remaining rounds.

    It maximises the expected sum of norms if a client gets to its last x rounds with a probability that is
    proportional to x ** ((exponent - 1) / 2).
    """
    return max(1 - math.pow(1 - 1 / client_round_count, exponent), 1 / job_round_count)


@dataclass(frozen=True)
class Allowance:
    """A client's budget in `job`, which has a guarantee."""

    job: JobDescriptor
    remaining_cost: float
    round_costs: Mapping[int, float] = field(default_factory=dict)
    """By round. At most one update of a client joins a round's sum, so a round is paid for once."""

    def count_remaining_rounds(self) -> int:
        budget = self.remaining_cost + sum(self.round_costs.values())
        round_count = min(budget / self.job.get_guarantee().budget_per_round, self.job.spec.rounds)
        statistics_count = self.remaining_cost / compute_unit_costs(self.job)[0]
        return max(math.floor(min(round_count - len(self.round_costs), statistics_count)), 0)

    def can_afford(self, rounds: Iterable[int]) -> bool:
        unpaid_rounds = {number for number in rounds if number not in self.round_costs}
        return len(unpaid_rounds) <= self.count_remaining_rounds() and all(
            compute_round_cost(self.job, self.round_costs, number) < math.inf for number in unpaid_rounds
        )

    def charge_round(self, round_number: int) -> tuple[Self, int]:
        """Return the allowance after an update for an affordable round, and the update's norm_factor."""
        job, costs = self.job, self.round_costs
        if round_number in costs:
            return self, round(compute_affordable_norm(job, costs, round_number, costs[round_number]))
        # The key holders may have counted more than this client, and the plan has used their remainder.
        guarantee, statistics_cost = job.get_guarantee(), compute_unit_costs(job)[0]
        part_round_count = guarantee.planned_rounds - len(costs) % guarantee.planned_rounds
        part_budget = (len(costs) + part_round_count) * guarantee.budget_per_round - sum(costs.values())
        # The open round before this one may be assigned later.
        job_rounds = range(max(round_number - job.open_round_count, 0) + 1, job.spec.rounds + 1)
        job_round_count = len(job_rounds) - sum(number in job_rounds for number in costs)
        counts = min(self.count_remaining_rounds(), part_round_count), job_round_count
        budget = min(self.remaining_cost, part_budget) * (1 - _COST_MARGIN)
        value_budget = budget - min(counts) * statistics_cost
        share = compute_spending_share(guarantee.spending_exponent, *counts)
        max_cost = statistics_cost + share * value_budget
        norm_factor = math.floor(compute_affordable_norm(job, costs, round_number, max_cost))
        cost = compute_round_cost(job, costs, round_number, norm_factor)
        return type(self)(job, self.remaining_cost - cost, {**costs, round_number: cost}), norm_factor

    def create_report(self) -> BudgetReport:
        paid_rounds = tuple(sorted(self.round_costs)[-REPORTED_ROUND_COUNT:])
        return BudgetReport(max(self.remaining_cost, 0.0), self.count_remaining_rounds(), paid_rounds)
