"""What is left of the clients' total privacy budgets."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlap.aggregation.privacy.accounting import compute_epsilon, compute_max_cost
from fedlap.aggregation.privacy.cost_quantiles import get_costs
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.periods import UNDATED, PeriodLength


class RemainingBudget(msgspec.Struct, frozen=True):
    """Jobs that have not ended count with what they reserve."""

    period: str | None
    """None without a budget period."""
    charged_count: int
    median_epsilon: float
    min_epsilon: float
    """The largest privacy_epsilon that the median client, and every client, can still pay for in full."""


class Budgets(msgspec.Struct, frozen=True):
    total_epsilon: float | None
    """None if the policy limits only each job."""
    budget_period: PeriodLength | None
    client_count: int
    remaining: tuple[RemainingBudget, ...] = ()
    cumulative_epsilon: float | None = None
    """The bound for one client over all jobs and periods."""


async def get_budgets(client: OperatorClient, periods: Sequence[str] = ()) -> Budgets:
    """Describe `periods`, or by default every period that a job has named, and the undated chats."""
    reply = await client.get_policy()
    policy = reply.policy
    if periods and policy.budget_period is None:
        raise InvalidInputError("the key holders' policy has no --budget-period")
    if policy.total_epsilon == math.inf:
        return Budgets(None, None, reply.enrolled_count)
    if policy.budget_period is None:
        return Budgets(policy.total_epsilon, None, reply.enrolled_count, (_summarise_budget(None, reply),))
    remaining = [
        _summarise_budget(name, await client.get_policy(periods=(name,)))
        for name in periods or sorted({*reply.costs.periods, UNDATED})
    ]
    epsilon = compute_epsilon(reply.costs.max_cumulative_cost)
    return Budgets(policy.total_epsilon, policy.budget_period, reply.enrolled_count, (*remaining,), epsilon)


def _summarise_budget(period: str | None, reply: PolicyReply) -> RemainingBudget:
    quantiles, max_cost = reply.costs.total_costs, compute_max_cost(reply.policy.total_epsilon)
    charged_count = max((item.last_rank for item in quantiles if item.cost > 0), default=0)
    costs = get_costs(quantiles, np.array([max(reply.enrolled_count, charged_count) // 2 + 1, 1]))
    return RemainingBudget(period, charged_count, *map(compute_epsilon, (max_cost - costs).tolist()))
