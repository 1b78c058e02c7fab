"""Bounds on a client's cost in several jobs, from the limits that the key holders enforce. No I/O.

If jobs check their charges against one sum, the last charge has checked all the others, so the highest of
their limits bounds them together. The ledger's sample is no bound. See journal/budget-periods.md.
"""

from collections.abc import Iterable

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.protocol.ledger_messages import CostLimits, RecordedJob
from fedlap.protocol.periods import Periods, parse_period
from fedlap.protocol.privacy import FormalGuarantee


def compute_cost_limits(guarantee: FormalGuarantee) -> CostLimits:
    total_cost = compute_max_cost(guarantee.total_epsilon) if guarantee.total_epsilon else None
    return CostLimits(compute_max_cost(guarantee.epsilon, guarantee.delta), total_cost)


def compute_cumulative_cost(jobs: Iterable[RecordedJob]) -> float | None:
    """Return a bound on a client's cost in all `jobs`, or None if one of them has no limits."""
    budgets: dict[tuple[str, str], float] = {}
    for job in jobs:
        if job.is_unused:
            continue
        if job.limits is None:
            return None
        if job.is_merged or (job.periods and job.limits.total_cost is None):
            key, cost = ("job", job.descriptor_digest), max(job.branch_count, 1) * job.limits.account_cost
        elif job.periods and job.limits.total_cost:
            # A job's costs count in each of its periods, so the limit of any one of them bounds the job.
            key, cost = ("period", max(job.periods)), job.limits.total_cost
        else:
            key, cost = ("account", job.account), job.limits.account_cost
        budgets[key] = max(cost, budgets.get(key, 0.0))
    return sum(budgets.values())


def count_earlier_budgets(job_periods: Iterable[Periods], periods: Periods) -> int:
    """Return the most budgets that one account's jobs, with `job_periods`, had for one of `periods`.

    Empty periods stand for all chats. The count exceeds 1 only after a change of the budget period.
    """
    job_periods = set(job_periods)
    if not periods:
        return len({max(names, default=None) for names in job_periods})

    def count_budgets(days: range) -> int:
        # None stands for the budgets that contain `days`. They count every cost of these days.
        budgets: set[str | None] = set()
        for names in job_periods:
            spans = {name: parse_period(name).days for name in names}
            if not names or any(days[0] in span and days[-1] in span for span in spans.values()):
                budgets.add(None)
            elif overlapping := [key for key, span in spans.items() if days[0] in span or span[0] in days]:
                budgets.add(max(overlapping))
        return len(budgets)

    return max(count_budgets(parse_period(name).days) for name in periods)
