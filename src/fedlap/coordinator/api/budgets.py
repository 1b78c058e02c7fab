"""Computes what is left of the clients' total privacy budgets."""

import math
from collections.abc import Callable

import numpy as np

from fedlap.aggregation.privacy.accounting import compute_epsilon, compute_max_cost
from fedlap.aggregation.privacy.cost_quantiles import get_costs
from fedlap.coordinator.api.planning_inputs import fetch_policy
from fedlap.coordinator.leader import Leader
from fedlap.protocol.budget_messages import Budgets, RemainingBudget
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.periods import UNDATED, Periods

_DEFAULT_PERIOD_COUNT = 24


async def fetch_budgets(leader: Leader, periods: Periods = ()) -> Budgets:
    """Describe `periods`, or by default the latest ones that jobs have named, and the undated chats."""
    reply = await fetch_policy(leader, None, None)
    policy = reply.policy
    if periods and policy.budget_period is None:
        raise InvalidInputError("the key holders' policy has no --budget-period")
    if policy.total_epsilon == math.inf:
        return Budgets(None, None, reply.enrolled_count)
    if policy.budget_period is None:
        return Budgets(policy.total_epsilon, None, reply.enrolled_count, (_summarise_budget(None, reply),))
    remaining = [
        _summarise_budget(name, await fetch_policy(leader, None, None, periods=(name,)))
        for name in periods or sorted({*reply.costs.periods, UNDATED})[-_DEFAULT_PERIOD_COUNT:]
    ]
    cost = reply.costs.max_cumulative_cost
    epsilon = None if cost is None else _round_epsilon(cost, math.ceil)
    return Budgets(policy.total_epsilon, policy.budget_period, reply.enrolled_count, (*remaining,), epsilon)


def _summarise_budget(period: str | None, reply: PolicyReply) -> RemainingBudget:
    quantiles, max_cost = reply.costs.total_costs, compute_max_cost(reply.policy.total_epsilon)
    charged_count = max((item.last_rank for item in quantiles if item.cost > 0), default=0)
    costs = get_costs(quantiles, np.array([max(reply.enrolled_count, charged_count) // 2 + 1, 1])).tolist()
    return RemainingBudget(
        period, charged_count, *(_round_epsilon(max_cost - cost, math.floor) for cost in costs)
    )


def _round_epsilon(cost: float, round_hundredths: Callable[[float], int]) -> float:
    """Return the epsilon of `cost`. The inner rounding removes the error of the accountant's bisection."""
    return round_hundredths(round(100 * compute_epsilon(cost), 4)) / 100
