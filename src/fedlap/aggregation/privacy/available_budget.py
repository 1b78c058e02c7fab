"""The part of the clients' privacy budgets that a new job cannot use. No I/O."""

import math
from collections.abc import Container, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregation.privacy.accounting import compute_job_cost, compute_max_cost
from fedlap.aggregation.privacy.budget import USABLE_BUDGET_SHARE
from fedlap.aggregation.privacy.cost_quantiles import (
    combine_costs,
    get_costs,
    list_last_ranks,
    summarise_costs,
)
from fedlap.protocol.fleet_messages import SampledClient
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantile, CostQuantiles, PolicyReply, RecordedCosts
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import FormalGuarantee

# A cohort's members in one group of clients exceed their mean by at most this many standard deviations.
_DEVIATION_COUNT = 2.0


class JobUsage(NamedTuple):
    """A job that has not ended."""

    job: JobDescriptor
    latest_version: int
    overlap_share: float = 1.0
    """The share of its clients that the new job can use too."""
    is_worst_case: bool = False
    """Its cohorts consist of those clients, as far as their number and their budgets suffice."""


def summarise_reports(
    sample: FleetSample,
    account: str | None,
    client_ids: Container[str] | None = None,
    periods: Periods = (),
    excluded_accounts: Container[str | None] = (),
) -> Iterator[CostQuantiles]:
    """Yield for each job what its clients last reported to have spent in `account`, or with None in all.

    `client_ids` selects among the sample's present clients. The jobs of `excluded_accounts` are omitted.
    """

    def get_spent_cost(client: SampledClient) -> float:
        if client.account in excluded_accounts:
            return 0.0
        if periods and not (client.periods and set(client.periods) <= set(periods)):
            return 0.0  # The report may describe another period.
        if account is None and client.budget and client.budget.spent_total_cost is not None:
            return client.budget.spent_total_cost
        return client.unavailable_cost if account in (None, client.account) else 0.0

    for clients in sample.measured.values():
        costs = (
            get_spent_cost(item)
            for key, item in clients.values.items()
            if client_ids is None or key in client_ids
        )
        weight = clients.weight if client_ids is None else max(clients.weight, sample.present.weight)
        yield summarise_costs([cost for cost in costs if cost > 0], weight)


def _charge_cohort(paid: CostQuantiles, cohort: CostQuantile, cost_limit: float) -> CostQuantiles:
    """Charge the first ranks. What one cannot pay below `cost_limit` falls on the ranks that replace it."""
    unpaid_count, rank, quantiles = float(cohort.last_rank), 0, []
    last_rank = max((item.last_rank for item in paid), default=0) + cohort.last_rank
    for item in (*paid, CostQuantile(last_rank, 0.0)):
        share = min((cost_limit - item.cost) / cohort.cost, 1.0)
        if share > 0 and unpaid_count > 0:
            count = min(item.last_rank - rank, math.ceil(unpaid_count / share))
            quantiles.append(CostQuantile(rank + count, item.cost + share * cohort.cost))
            unpaid_count -= share * count
        rank = item.last_rank
    return tuple(quantiles)


def _charge_fleet(
    paid: CostQuantiles, fleet: CostQuantile, max_cost: float, cost_limit: float
) -> CostQuantiles:
    """Charge the total of `fleet` in equal parts, each up to `max_cost` and to the client's `cost_limit`."""
    ranks = list_last_ranks([paid, (fleet,)])
    ranks = ranks[ranks <= fleet.last_rank]
    counts, costs = np.diff(ranks, prepend=0), get_costs(paid, ranks)
    remainders = np.clip(cost_limit - costs, 0.0, max_cost)
    # `remainders` ascend. At each index, earlier ranks pay all that they have, and the others equal parts.
    unpaid_costs = fleet.last_rank * fleet.cost - (np.cumsum(counts * remainders) - counts * remainders)
    part = np.max(unpaid_costs / (fleet.last_rank - ranks + counts))
    return tuple(map(CostQuantile, ranks.tolist(), (costs + np.minimum(remainders, part)).tolist()))


def _reserve_costs(
    paid: CostQuantiles, usage: JobUsage, guarantee: FormalGuarantee, cost_limit: float
) -> CostQuantiles:
    """Return `paid` with the job's remaining rounds. One cohort may take part in all of them."""
    job, version, share, is_worst_case = usage
    paid_cost, final_cost = (
        compute_job_cost(job, ((1, count),), count) for count in (version, job.spec.rounds)
    )
    # An Allowance grants planned_rounds * budget_per_round for each such number of rounds.
    part_count = math.ceil(job.spec.rounds / guarantee.planned_rounds)
    max_cost = min(
        final_cost - paid_cost,
        part_count * guarantee.planned_rounds * guarantee.budget_per_round,
        compute_max_cost(guarantee.epsilon, guarantee.delta),
    )
    if max_cost <= 0 or share == 0:
        return paid
    mean_cost = (job.spec.rounds - version) * guarantee.mean_round_cost / (share if is_worst_case else 1.0)
    client_count = math.ceil(round(share * guarantee.fleet_size, 6))
    deviation = math.sqrt(job.max_cohort_size * share * (1 - share))
    member_count = math.ceil(share * job.max_cohort_size + _DEVIATION_COUNT * deviation)
    cohort_size = min(job.max_cohort_size, client_count, client_count if is_worst_case else member_count)
    cohort = _charge_cohort(paid, CostQuantile(cohort_size, max_cost), cost_limit)
    fleet = _charge_fleet(paid, CostQuantile(client_count, min(mean_cost, max_cost)), max_cost, cost_limit)
    return combine_costs(np.maximum, [paid, cohort, fleet])


def predict_costs(
    paid: Sequence[CostQuantiles],
    usages: Iterable[JobUsage],
    account: str | None,
    total_epsilon: float,
    max_cost: float = math.inf,
) -> CostQuantiles:
    """Return the costs in `account`, or with None in all jobs, once all jobs have ended.

    Each of `paid` is a lower bound: the key holders' ledger lacks the updates that never reached them, and a
    client's report can be outdated. No reservation takes a client's cost above `max_cost`.
    """
    costs = combine_costs(np.maximum, paid)
    for usage in usages:
        if (guarantee := usage.job.guarantee) and account in (None, guarantee.account):
            limit = (
                (guarantee.limit_total_epsilon(total_epsilon),)
                if account is None
                else (guarantee.epsilon, guarantee.delta)
            )
            costs = _reserve_costs(costs, usage, guarantee, min(compute_max_cost(*limit), max_cost))
    return costs


def can_finish_job(job: JobDescriptor, round_count: int, reply: PolicyReply) -> bool:
    """Return whether the budgets in `reply` pay for min_updates in `round_count` more rounds of `job`."""
    return _count_affordable_updates(job, round_count, reply, 1.0) >= round_count * job.min_updates


def is_starved_by(job: JobDescriptor, round_count: int, before: PolicyReply, after: PolicyReply) -> bool:
    """Return whether the change from `before` to `after` puts the job's `round_count` rounds at risk."""
    counts = [
        _count_affordable_updates(job, round_count, item, USABLE_BUDGET_SHARE) for item in (before, after)
    ]
    return can_finish_job(job, round_count, before) and counts[1] < min(
        counts[0], round_count * job.min_updates
    )


def _count_affordable_updates(
    job: JobDescriptor, round_count: int, reply: PolicyReply, usable_share: float
) -> float:
    """A client that cannot pay for all rounds counts with `usable_share` of those that it can."""
    guarantee, costs = job.get_guarantee(), reply.costs
    ranks = list_last_ranks(
        [costs.account_costs.quantiles, costs.total_costs, (CostQuantile(guarantee.fleet_size, 0.0),)]
    )
    ranks = ranks[ranks <= guarantee.fleet_size]
    remainders = np.minimum(
        compute_max_cost(guarantee.epsilon, guarantee.delta)
        - get_costs(costs.account_costs.quantiles, ranks),
        compute_max_cost(guarantee.limit_total_epsilon(reply.policy.total_epsilon))
        - get_costs(costs.total_costs, ranks),
    )
    round_counts = np.clip(remainders // guarantee.budget_per_round, 0, round_count)
    round_counts[round_counts < round_count] *= usable_share
    return float(np.diff(ranks, prepend=0) @ round_counts)


def count_absent_clients(recorded: RecordedCosts, enrolled_count: int, present_count: int) -> int:
    """Return the clients that were enrolled when the jobs of `recorded` ran, and have not checked in."""
    charged_count = max((item.last_rank for item in recorded.quantiles), default=0)
    if recorded.new_count is None or charged_count == 0:
        return 0
    return max(enrolled_count - max(charged_count + recorded.new_count, present_count), 0)
