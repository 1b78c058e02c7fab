"""What a fleet's clients have spent of their privacy budgets, ranked from the highest cost."""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedlap.aggregation.accounting import compute_max_cost, compute_stay_cost
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantile, CostQuantiles, RecordedCosts
from fedlap.protocol.operator_messages import JobPhase
from fedlap.protocol.privacy import FormalGuarantee

_MAX_QUANTILE_COUNT = 256


class JobRun(NamedTuple):
    """How far a job has come, by the coordinators' record."""

    job: JobDescriptor
    phase: JobPhase
    latest_version: int
    is_cancelled_unassigned: bool = False


def summarise_costs(costs: Collection[float]) -> CostQuantiles:
    """Return quantiles that understate no client's cost."""
    ranked = np.sort(np.fromiter(costs, float, len(costs)))[::-1]
    group_size = max(-(-len(ranked) // _MAX_QUANTILE_COUNT), 1)
    return tuple(
        CostQuantile(min(start + group_size, len(ranked)), float(ranked[start]))
        for start in range(0, len(ranked), group_size)
    )


def get_costs(quantiles: CostQuantiles, ranks: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return the cost of the client at each of `ranks`, which start at 1."""
    costs = np.array([*(item.cost for item in quantiles), 0.0])
    return costs[np.searchsorted([item.last_rank for item in quantiles], ranks)]


def list_last_ranks(distributions: Iterable[CostQuantiles]) -> NDArray[np.int64]:
    """Return the ranks after which a cost changes in any of `distributions`."""
    return np.unique(np.array([item.last_rank for items in distributions for item in items], np.int64))


def _combine_costs(operation: np.ufunc, distributions: Sequence[CostQuantiles]) -> CostQuantiles:
    """Assume that a client has the same rank in all `distributions`."""
    ranks = list_last_ranks(distributions)
    costs = np.zeros(len(ranks))
    for quantiles in distributions:
        costs = operation(costs, get_costs(quantiles, ranks))
    return tuple(map(CostQuantile, ranks.tolist(), costs.tolist()))


def select_highest_costs(distributions: Sequence[CostQuantiles]) -> CostQuantiles:
    """Return the highest cost at each rank."""
    return _combine_costs(np.maximum, distributions)


def include_reported_costs(
    recorded: RecordedCosts, job_costs: Iterable[CostQuantiles], min_revoked_count: int = 0
) -> RecordedCosts:
    """Raise `recorded` to what the clients had paid by the end of each job, by their own reports.

    A job's costs include earlier jobs', so they are not added. The revoked may have had the first ranks.
    Unlike `recorded.revoked_count`, `min_revoked_count` includes subjects that no key holder has charged.
    """
    revoked_count = max(recorded.revoked_count, min_revoked_count)
    unrevoked = [
        tuple(CostQuantile(rank - revoked_count, cost) for rank, cost in quantiles if rank > revoked_count)
        for quantiles in job_costs
    ]
    return replace(recorded, quantiles=select_highest_costs([recorded.quantiles, *unrevoked]))


def _compute_max_client_cost(job: JobDescriptor, guarantee: FormalGuarantee, round_count: int) -> float:
    stay_cost = compute_stay_cost(job, round_count, guarantee.noise_correlation)
    return stay_cost / job.get_masking().noise_multiplier ** 2


def _count_abandoned_rounds(run: JobRun) -> int:
    """Return the rounds that were open at the cancellation. Their cohort has paid for them."""
    if run.phase != "cancelled" or run.is_cancelled_unassigned:
        return 0
    return min(run.job.open_round_count, run.job.spec.rounds - run.latest_version)


def _estimate_mean_cost(run: JobRun, guarantee: FormalGuarantee) -> float:
    job, round_count = run.job, run.job.spec.rounds
    if run.phase == "cancelled":
        round_count = run.latest_version + _count_abandoned_rounds(run)
    return min(round_count * guarantee.mean_round_cost, _compute_max_client_cost(job, guarantee, round_count))


def _reserve_costs(run: JobRun) -> CostQuantiles:
    """Return the cost of the rounds that are still to come. One cohort may take part in all of them."""
    job = run.job
    if (guarantee := job.guarantee) is None or run.phase in ("cancelled", "finished"):
        return ()
    paid_cost, final_cost = (
        _compute_max_client_cost(job, guarantee, count) for count in (run.latest_version, job.spec.rounds)
    )
    max_cost = min(final_cost - paid_cost, compute_max_cost(guarantee.epsilon))
    mean_cost = min((job.spec.rounds - run.latest_version) * guarantee.mean_round_cost, max_cost)
    cohort, fleet = CostQuantile(job.max_cohort_size, max_cost), CostQuantile(guarantee.fleet_size, mean_cost)
    return _combine_costs(np.maximum, [(cohort,), (fleet,)])


def predict_costs(recorded: RecordedCosts, runs: Iterable[JobRun], account: str | None) -> CostQuantiles:
    """Return the costs in `account`, or with None in all jobs, once `runs` have ended.

    The plans' means are a lower limit: a client also counts updates that the key holders have no record of.
    """
    planned, reserved, inherited = [], [], []
    recorded_count = recorded.revoked_count + max((item.last_rank for item in recorded.quantiles), default=0)
    for run in runs:
        if (guarantee := run.job.guarantee) and account in (None, guarantee.account):
            # More clients than planned may have shared the rounds, and revoked ones no longer count.
            fleet_size = max(guarantee.fleet_size, recorded_count, 1)
            client_count, share = fleet_size - recorded.revoked_count, guarantee.fleet_size / fleet_size
            fleet = CostQuantile(client_count, share * _estimate_mean_cost(run, guarantee))
            # During an outage, the last cohort pays in its own ledgers only.
            cohort = CostQuantile(
                max(run.job.max_cohort_size - recorded.revoked_count, 0),
                _compute_max_client_cost(run.job, guarantee, _count_abandoned_rounds(run)),
            )
            planned.append(_combine_costs(np.maximum, [(fleet,), (cohort,)]))
            inherited.append(CostQuantile(client_count, share * guarantee.inherited_cost))
            reserved.append(_reserve_costs(run))
    if account is not None and inherited:
        # The oldest job accounts for those that have expired.
        planned.append((min(inherited, key=lambda item: item.cost),))
    sums = [_combine_costs(np.add, items) for items in (planned, [recorded.quantiles, *reserved])]
    return _combine_costs(np.maximum, sums)


def count_absent_clients(
    recorded: RecordedCosts, enrolled_count: int, earlier_present_count: int, present_count: int
) -> int:
    """Return the clients that were enrolled when the jobs of `recorded` ran, and have not checked in.

    `earlier_present_count` had checked in at a job's commit, and `present_count` have with this leader.
    """
    charged_count = max((item.last_rank for item in recorded.quantiles), default=0)
    if recorded.new_count is None or charged_count == 0:
        return 0
    earlier_count = max(earlier_present_count - recorded.revoked_count, charged_count)
    expected_count = max(earlier_count + recorded.new_count, present_count - recorded.revoked_count)
    return max(enrolled_count - expected_count, 0)
