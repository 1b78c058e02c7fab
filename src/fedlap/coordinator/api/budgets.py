"""Computes what is left of the clients' total privacy budgets."""

import asyncio
import math
from collections.abc import Callable

import numpy as np

from fedlap.aggregation.privacy.accounting import compute_epsilon, compute_max_cost
from fedlap.aggregation.privacy.cost_quantiles import get_costs
from fedlap.coordinator.api.cost_forecast import CostForecast
from fedlap.coordinator.api.statement_evidence import add_statement_evidence
from fedlap.coordinator.leader import Leader
from fedlap.protocol.budget_messages import Budgets, RemainingBudget
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.periods import UNDATED, Periods

_DEFAULT_PERIOD_COUNT = 24


async def fetch_budgets(leader: Leader, periods: Periods = ()) -> Budgets:
    """Describe `periods`, or by default the latest ones that jobs have named, and the undated chats."""
    forecast = await CostForecast.fetch_snapshot(leader)
    reply = await forecast.predict_costs(None, None, (), usages := forecast.list_usages())
    policy = reply.policy
    if periods and policy.budget_period is None:
        raise InvalidInputError("the key holders' policy has no --budget-period")
    if policy.total_epsilon == math.inf:
        return Budgets(None, None, reply.enrolled_count)
    if policy.budget_period is None:
        return Budgets(policy.total_epsilon, None, reply.enrolled_count, (_summarise_budget(None, reply),))
    names = periods or sorted({*reply.costs.periods, UNDATED})[-_DEFAULT_PERIOD_COUNT:]
    evidence, replies = await asyncio.gather(
        add_statement_evidence(leader, policy, reply.costs, None, ()),
        asyncio.gather(*(forecast.predict_costs(None, None, (name,), usages) for name in names)),
    )
    remaining, cost = map(_summarise_budget, names, replies), evidence.max_cumulative_cost
    epsilon = None if cost is None else _round_epsilon(cost, math.ceil)
    return Budgets(policy.total_epsilon, policy.budget_period, reply.enrolled_count, (*remaining,), epsilon)


def _summarise_budget(period: str | None, reply: PolicyReply) -> RemainingBudget:
    quantiles, max_cost = reply.costs.total_costs, compute_max_cost(reply.policy.total_epsilon)
    charged_count = max((item.last_rank for item in quantiles if item.cost > 0), default=0)
    # A job reserves for its stated fleet_size, and a client's costs outlast its enrolment.
    client_count = reply.enrolled_count or charged_count
    costs = get_costs(quantiles, np.array([client_count // 2 + 1, 1])).tolist()
    median_epsilon, min_epsilon = (_round_epsilon(max_cost - cost, math.floor) for cost in costs)
    return RemainingBudget(
        period, min(charged_count, client_count), median_epsilon, min_epsilon, reply.costs.is_sampled
    )


def _round_epsilon(cost: float, round_hundredths: Callable[[float], int]) -> float:
    """Return the epsilon of `cost`. The inner rounding removes the error of the accountant's bisection."""
    return round_hundredths(round(100 * compute_epsilon(cost), 4)) / 100
