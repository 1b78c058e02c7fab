"""The part of the clients' privacy budgets that a new job cannot use. No I/O."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.accounting import compute_max_cost, compute_stay_cost
from fedlap.aggregation.cost_quantiles import combine_costs, summarise_costs
from fedlap.aggregation.fleet_sample import FleetSample
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantile, CostQuantiles, RecordedCosts
from fedlap.protocol.privacy import FormalGuarantee


class JobUsage(NamedTuple):
    job: JobDescriptor
    unended_version: int | None
    """Its latest version, unless it has ended."""
    unavailable_costs: CostQuantiles = ()
    """Of summarise_reports."""


def summarise_reports(job: JobDescriptor, sample: FleetSample) -> CostQuantiles:
    """Return how much less than the whole budget of `job` its clients last reported to have left."""
    if job.guarantee is None or (clients := sample.measured.get(job.job_id)) is None:
        return ()
    max_cost = compute_max_cost(job.guarantee.epsilon)
    costs = (max_cost - item.budget.remaining_cost for item in clients.values.values() if item.budget)
    return summarise_costs([cost for cost in costs if cost > 0], clients.weight)


def _reserve_costs(job: JobDescriptor, guarantee: FormalGuarantee, version: int) -> CostQuantiles:
    """Return the cost of the rounds after `version`. One cohort may take part in all of them."""
    paid_cost, final_cost = (
        compute_stay_cost(job, count, guarantee.noise_correlation) / job.get_masking().noise_multiplier ** 2
        for count in (version, job.spec.rounds)
    )
    max_cost = min(final_cost - paid_cost, compute_max_cost(guarantee.epsilon))
    mean_cost = min((job.spec.rounds - version) * guarantee.mean_round_cost, max_cost)
    cohort, fleet = CostQuantile(job.max_cohort_size, max_cost), CostQuantile(guarantee.fleet_size, mean_cost)
    return combine_costs(np.maximum, [(cohort,), (fleet,)])


def predict_costs(recorded: CostQuantiles, usages: Iterable[JobUsage], account: str | None) -> CostQuantiles:
    """Return the costs in `account`, or with None in all jobs, once all jobs have ended.

    `recorded` is from the key holders' ledger. A client may have less left than that: it also pays for an
    update that never reaches them.
    """
    reserved, reported = [recorded], []
    for job, version, unavailable_costs in usages:
        if (guarantee := job.guarantee) and account in (None, guarantee.account):
            reported.append(unavailable_costs)
            if version is not None:
                reserved.append(_reserve_costs(job, guarantee, version))
    return combine_costs(np.maximum, [combine_costs(np.add, reserved), *reported])


def count_absent_clients(recorded: RecordedCosts, enrolled_count: int, present_count: int) -> int:
    """Return the clients that were enrolled when the jobs of `recorded` ran, and have not checked in."""
    charged_count = max((item.last_rank for item in recorded.quantiles), default=0)
    if recorded.new_count is None or charged_count == 0:
        return 0
    return max(enrolled_count - max(charged_count + recorded.new_count, present_count), 0)
