"""Sizes a job's guarantee: the cost that each client may spend, and the noise that it takes.

See journal/privacy-budget.md.
"""

import bisect
import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_epsilon, compute_max_cost
from fedlap.aggregation.privacy.allowance import compute_spending_share
from fedlap.aggregation.privacy.cost_quantiles import get_costs, list_last_ranks
from fedlap.aggregation.sizing.tenure import TENURE_MARGIN, choose_private_tenure
from fedlap.aggregation.sizing.tuning import choose_statistics_cost, estimate_noise_variance
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantile, CostQuantiles, PolicyReply
from fedlap.protocol.privacy import PRIVACY_DELTA, FormalGuarantee

# Rounds that a client can pay for, over the mean that the job needs of each. Cohorts exceed
# clients_per_round, and clients are online for unequal times, and fast ones take more rounds.
_ROUND_MARGIN = 2.2
# A client is released before its budget ends, which wastes a large share of a short one.
_UNUSED_ROUND_COUNT = 4
_MAX_ROUND_MARGIN = 3.0
# The mean rounds of the clients that take part, over the mean that the job needs of each client.
_PARTICIPATION_FACTOR = 1.4
USABLE_BUDGET_SHARE = 0.8
"""Of a budget that ends before the job. The rest is left with too few clients for a round."""
# The clients that are present can pay for this many times the updates that the job needs to finish.
_MIN_UPDATES_MARGIN = 1.1
# Without a stated fleet_size, up to this share of the enrolled clients is assumed never to train.
_MAX_ABSENT_SHARE = 0.6
_CORRELATIONS = [index / 20 for index in range(20)]
# A client with less than this share of the budget left does not count.
_MIN_REMAINING_SHARE = 0.05
_RUNBOOK_LINK = "docs/runbook.md#clients-have-spent-their-budgets"


class _Budget(NamedTuple):
    client_count: int
    remaining_cost: float
    """The least that one of these clients has left."""


class _RoundPlan(NamedTuple):
    budget: float
    max_rounds: int
    """Those that a client with the cost `budget` pays for."""
    mean_rounds: float

    @property
    def budget_per_round(self) -> float:
        """Rounded down, so that no platform's arithmetic finds the budget short."""
        return self.budget / self.max_rounds * (1 - 1e-6)

    @property
    def spending_exponent(self) -> float:
        return 2 * self.max_rounds / self.mean_rounds - 1


def _choose_budget(
    job: JobDescriptor,
    target: FormalGuarantee,
    fleet_size: int,
    absent_count: int,
    account_costs: CostQuantiles,
    reply: PolicyReply,
) -> _Budget:
    """Return the clients that the plan relies on. Those that have spent most are part of the fleet."""
    total_costs, total_epsilon = reply.costs.total_costs, reply.policy.total_epsilon
    # Absent clients have the last ranks, with budget that no job can use.
    active_count = fleet_size - absent_count
    ranks = list_last_ranks([account_costs, total_costs, (CostQuantile(active_count, 0.0),)])
    ranks = ranks[(ranks > 0) & (ranks <= active_count)]
    client_counts = active_count - np.append(0, ranks[:-1])
    max_cost, cohort_size = compute_max_cost(target.epsilon, target.delta), job.spec.clients_per_round
    spent_costs = get_costs(account_costs, ranks)
    total_remainders = compute_max_cost(total_epsilon) - get_costs(total_costs, ranks)
    remainders = np.minimum(max_cost - spent_costs, total_remainders)

    def count_paying_clients(remaining_costs: np.ndarray) -> int:
        return int(client_counts[remaining_costs >= _MIN_REMAINING_SHARE * max_cost].max(initial=0))

    if (paying_count := count_paying_clients(remainders)) < cohort_size:
        cause, option = _describe_shared_budget(job, target.epsilon), "it and the key holders' --max-epsilon"
        if count_paying_clients(max_cost - spent_costs) >= cohort_size:
            cause = f"the policy's max_total_epsilon = {total_epsilon:g} covers all jobs of a client"
            option = "the key holders' --max-total-epsilon"
        if job.spec.periods:
            cause, option = f"{cause}, in {', '.join(job.spec.periods)}", f"{option}, or name later periods"
        absent_note = (
            f"The plan omits {absent_count:,} clients that did not train in earlier jobs and have not "
            "checked in: start them, or state fleet_size. "
        )
        raise InvalidInputError(
            f"{cause}, so only {paying_count:,} of fleet_size = {fleet_size:,} clients have privacy budget "
            f"left, and clients_per_round is {cohort_size:,}: cancel the jobs that are no longer needed, "
            f"enrol more clients and count them in fleet_size, or raise {option}. "
            f"{absent_note if absent_count else ''}See {_RUNBOOK_LINK}"
        )
    is_eligible = (client_counts >= cohort_size) & (client_counts <= paying_count)
    index = np.argmax(client_counts * remainders * is_eligible)
    return _Budget(int(client_counts[index]), float(remainders[index]))


def _describe_shared_budget(job: JobDescriptor, epsilon: float) -> str:
    if job.origin is None:
        return (
            f"privacy_epsilon = {epsilon:g} also covers an earlier job with the id {job.job_id!r}, unless "
            "you choose another job_id"
        )
    return (
        f"privacy_epsilon = {epsilon:g} also covers the job that this one continues and its other "
        "continuations"
    )


def _plan_rounds(job: JobDescriptor, budget: _Budget, cohort_share: float, min_margin: float) -> _RoundPlan:
    """Return the rounds with which the clients of `budget` fill `cohort_share` of each round's cohort."""
    spec = job.spec
    mean_rounds = spec.rounds * spec.clients_per_round / budget.client_count
    margin = cohort_share * min(_ROUND_MARGIN + _UNUSED_ROUND_COUNT / mean_rounds, _MAX_ROUND_MARGIN)
    tenure = choose_private_tenure(job, budget.remaining_cost)
    # An invitation needs the budget for the open rounds and the next one.
    round_count = max(
        max(margin, min_margin) * mean_rounds, round(TENURE_MARGIN * tenure), job.open_round_count + 1
    )
    max_rounds = min(math.ceil(round_count), spec.rounds)
    expected_rounds = max(_PARTICIPATION_FACTOR * cohort_share * mean_rounds, tenure)
    return _RoundPlan(budget.remaining_cost, max_rounds, min(expected_rounds, max_rounds))


def _estimate_mean_update(
    job: JobDescriptor, plan: _RoundPlan, value_budget: float, max_cost: float, correlation: float
) -> tuple[float, float]:
    """Return the mean norm, as the root of a cost, and the mean cost of the values in consecutive rounds."""
    block_count, exponent = len(job.layout.blocks), plan.spending_exponent
    overlaps, updates, counts = [0.0] * block_count, [], range(plan.max_rounds, 0, -1)
    for count in counts:
        cost = min(value_budget * compute_spending_share(exponent, count, count), max_cost)
        overlap = overlaps[count % block_count]
        total = math.sqrt(overlap**2 + cost)
        overlaps[count % block_count], value_budget = correlation * total, value_budget - cost
        updates.append((total - overlap, cost))
    norm, cost = np.average(updates, 0, np.power(counts, (exponent - 1) / 2)).tolist()
    return norm, cost


def _choose_rounds(
    job: JobDescriptor,
    target: FormalGuarantee,
    fleet_size: int,
    account_costs: CostQuantiles,
    reply: PolicyReply,
) -> _RoundPlan:
    """The fleet must pay for whole cohorts, and without a stated fleet_size its present part for min_updates.

    The scheduler shrinks the cohorts if the others never train.
    """
    budget = _choose_budget(job, target, fleet_size, 0, account_costs, reply)
    if job.spec.fleet_size is not None:
        return _plan_rounds(job, budget, 1.0, 0.0)
    required_share = max(job.min_updates, reply.policy.min_sum_size) / job.spec.clients_per_round
    present_share = min(max(reply.costs.present_count / fleet_size, 1 - _MAX_ABSENT_SHARE), 1.0)
    min_margin = _MIN_UPDATES_MARGIN / USABLE_BUDGET_SHARE * required_share / present_share
    plans = [_plan_rounds(job, budget, 1.0, min_margin)]
    max_absent_count = min(int(_MAX_ABSENT_SHARE * fleet_size), max(fleet_size - job.max_cohort_size, 0))
    if absent_count := min(reply.costs.absent_count, max_absent_count):
        budget = _choose_budget(job, target, fleet_size, absent_count, account_costs, reply)
        plans.append(_plan_rounds(job, budget, required_share, 0.0))
    return min(plans, key=lambda plan: plan.budget_per_round)


def _choose_delta(job: JobDescriptor, enrolled_count: int, inherited: FormalGuarantee | None) -> float:
    if inherited is None:
        return job.spec.privacy_delta or min(PRIVACY_DELTA, 1 / (10 * max(enrolled_count, 1)))
    if job.spec.privacy_delta not in (None, inherited.delta):
        raise InvalidInputError(
            f"privacy_delta = {job.spec.privacy_delta:g} differs from the {inherited.delta:g} of the job "
            "that this one continues, whose budget it shares: omit it"
        )
    return inherited.delta


def _find_epsilon(cost: float, delta: float, max_epsilon: float) -> float:
    """Return the least multiple of 0.01 whose budget is at least `cost`, or `max_epsilon` if that is less."""
    hundredths = range(math.ceil(100 * max_epsilon))
    index = bisect.bisect_left(hundredths, cost, 1, key=lambda item: compute_max_cost(item / 100, delta))
    return min(index / 100, max_epsilon)


def plan_guarantee(
    job: JobDescriptor, epsilon: float, reply: PolicyReply, origin: JobDescriptor | None
) -> tuple[FormalGuarantee, float]:
    """Return the guarantee and its noise multiplier."""
    spec, inherited = job.spec, origin.guarantee if origin else None
    fleet_size = spec.fleet_size or max(reply.enrolled_count, spec.clients_per_round)
    account_costs = reply.costs.account_costs.quantiles
    is_covered, origin_budget_count = not (job.origin or job.layout.origin), reply.costs.origin_budget_count
    if inherited:
        max_origin_epsilon = inherited.max_origin_epsilon or inherited.epsilon
        min_cost = compute_max_cost(max_origin_epsilon, inherited.delta)
        if spec.periods and reply.costs.max_origin_cost is not None:
            min_cost = min(min_cost, reply.costs.max_origin_cost)
        origin_cost = origin_budget_count * min_cost
        is_covered = (
            inherited.covers_origin
            and reply.costs.origin_entry_digests is not None
            and origin_cost <= compute_max_cost(epsilon, inherited.delta)
        )
        if compute_max_cost(epsilon, inherited.delta) < min_cost:
            min_epsilon = _find_epsilon(min_cost, inherited.delta, max_origin_epsilon)
            raise InvalidInputError(
                f"{_describe_shared_budget(job, epsilon)}: raise it to at least their {min_epsilon:g}"
            )
    delta = _choose_delta(job, max(reply.enrolled_count, reply.costs.fleet_count), inherited)
    target = FormalGuarantee(epsilon=epsilon, delta=delta)
    plan = _choose_rounds(job, target, fleet_size, account_costs, reply)
    max_update_cost = reply.policy.min_noise**-2 if reply.policy.min_noise else math.inf
    budget_per_round = min(plan.budget_per_round, max_update_cost)
    statistics_cost = choose_statistics_cost(job, budget_per_round)
    value_budget = plan.max_rounds * (budget_per_round - statistics_cost)
    # A client's first update has the largest norm.
    first_share = compute_spending_share(plan.spending_exponent, plan.max_rounds, spec.rounds)
    value_cost = min(first_share * value_budget, max_update_cost - statistics_cost)
    updates = {key: _estimate_mean_update(job, plan, value_budget, value_cost, key) for key in _CORRELATIONS}
    correlation = max(updates, key=lambda key: updates[key][0] ** 2 / estimate_noise_variance(job, key))
    mean_norm, mean_cost = updates[correlation]
    round_cost = job.max_cohort_size / fleet_size * (mean_cost + statistics_cost)
    guarantee = FormalGuarantee(
        epsilon=epsilon,
        delta=target.delta,
        account=inherited.account if inherited else job.job_id,
        covers_origin=is_covered,
        noise_correlation=correlation,
        statistics_share=statistics_cost / (statistics_cost + value_cost),
        budget_per_round=budget_per_round,
        planned_rounds=plan.max_rounds,
        spending_exponent=plan.spending_exponent,
        mean_norm=round(mean_norm / math.sqrt(value_cost), 3),
        mean_rounds=plan.mean_rounds,
        fleet_size=fleet_size,
        mean_round_cost=min(round_cost, plan.budget / spec.rounds),
    )
    if (max_cost := compute_max_cost(reply.policy.total_epsilon)) < math.inf:
        median_cost = float(get_costs(reply.costs.total_costs, np.array([fleet_size // 2 + 1]))[0])
        remaining_epsilon = round(compute_epsilon(max_cost - median_cost - plan.budget), 2)
        guarantee = replace(guarantee, remaining_epsilon=remaining_epsilon)
    if inherited:
        guarantee = replace(guarantee, origin_budget_count=origin_budget_count)
        if max_origin_epsilon > epsilon:
            guarantee = replace(guarantee, max_origin_epsilon=max_origin_epsilon)
    if spec.periods:
        cost = reply.costs.max_cumulative_cost
        guarantee = replace(
            guarantee,
            cumulative_epsilon=compute_epsilon(cost) if cost else None,
            total_epsilon=reply.policy.total_epsilon,
        )
    return guarantee, max(1 / math.sqrt(statistics_cost + value_cost), reply.policy.min_noise)
