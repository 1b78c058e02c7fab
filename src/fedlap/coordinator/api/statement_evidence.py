"""The evidence for a privacy statement about several jobs: the key holders' records, and the leader's.

The key holders have the masked jobs, also of other clusters and after their expiry. Only the leader has the
plain jobs, and those whose costs the key holders have lost.
"""

import math

from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.bounds import (
    compute_cost_limits,
    compute_cumulative_cost,
    count_earlier_budgets,
)
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.key_holder_messages import FleetCosts
from fedlap.protocol.ledger_messages import CostLimits, RecordedJob
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import PrivacyPolicy


async def add_statement_evidence(
    leader: Leader, policy: PrivacyPolicy, costs: FleetCosts, account: str | None, periods: Periods
) -> FleetCosts:
    """Return `costs` with the bounds for a new job in `account` that names `periods`."""
    if account is None and policy.budget_period is None:
        return costs
    # The key holders release a round before it commits, so their later reply has every round of `state`.
    state = leader.store.state
    recorded = {job.descriptor_digest: job for job in (await leader.key_holders.list_jobs()).jobs}
    account_jobs = [job for job in recorded.values() if job.account == account and not job.is_unused]
    account_costs = [
        job.limits.account_cost if job.limits else math.inf
        for job in account_jobs
        if count_earlier_budgets([job.periods], periods)
    ]
    max_origin_cost = max(account_costs, default=0.0)
    costs = replace(
        costs,
        origin_budget_count=count_earlier_budgets((job.periods for job in account_jobs), periods),
        max_origin_cost=max_origin_cost if max_origin_cost < math.inf else None,
    )
    if policy.budget_period is None:
        return costs
    known_ids = {job.job_id for job in recorded.values()} | {job.job_id for job in state.jobs}
    if not known_ids.issuperset(state.ended_job_ids):
        return replace(costs, max_cumulative_cost=None)
    for job in state.jobs:
        if _lacks_evidence(job, record := recorded.get(job.descriptor_digest)):
            recorded[job.descriptor_digest] = await _create_separate_record(leader, job, record)
    jobs = list(recorded.values())
    if periods:
        limits = CostLimits(max_cost := compute_max_cost(policy.total_epsilon), max_cost)
        jobs.append(
            RecordedJob(descriptor_digest="", account="", periods=periods, limits=limits, has_key=True)
        )
    return replace(costs, max_cumulative_cost=compute_cumulative_cost(jobs))


def _lacks_evidence(job: JobRecord, record: RecordedJob | None) -> bool:
    """Return whether the key holders' `record` omits the limits of `job`, or any round that it has run."""
    if record is None:
        return not job.has_ended or job.latest_version > 0 or job.started_unix_seconds is not None
    return record.released_round < job.latest_version or (record.limits is None and not record.is_unused)


async def _create_separate_record(leader: Leader, job: JobRecord, record: RecordedJob | None) -> RecordedJob:
    """Return a record by which `job` shares no budget. Wherever it ran, its own epsilon was enforced."""
    guarantee = next((item.guarantee for _, item in await leader.blobs.load_descriptors([job])), None)
    return RecordedJob(
        descriptor_digest=job.descriptor_digest,
        account="",
        limits=compute_cost_limits(guarantee) if guarantee else None,
        branch_count=max(record.branch_count if record else 0, 1),
        is_merged=True,
    )
