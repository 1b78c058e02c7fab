"""The evidence for a privacy statement about several jobs: the key holders' records, and the leader's.

The key holders have the masked jobs, also of other clusters, and whether they have ever permitted plain ones.
The leader has its own jobs, also after their expiry, which show what the key holders have lost.
"""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.bounds import compute_cumulative_cost, count_earlier_budgets
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.service_state import JobEvidence, ServiceState
from fedlap.protocol.key_holder_messages import FleetCosts
from fedlap.protocol.ledger_messages import PLAIN_UPDATES_DIGEST, CostLimits, RecordedJob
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
    reply = await leader.key_holders.list_jobs()
    recorded = {job.descriptor_digest: job for job in reply.jobs}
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
    is_history_known = reply.has_all_jobs or state.earlier_history == "complete"
    if not is_history_known or state.earlier_history == "restored":
        return replace(costs, max_cumulative_cost=None)
    return replace(costs, max_cumulative_cost=_bound_cumulative_cost(state, recorded, policy, periods))


def _bound_cumulative_cost(
    state: ServiceState, recorded: Mapping[str, RecordedJob], policy: PrivacyPolicy, periods: Periods
) -> float | None:
    """Return a bound over all jobs and a new one with `periods`, or None if a job may be missing."""
    evidence = {job.job_id: job.create_evidence() for job in state.jobs}
    evidence |= {item.job_id: item for item in state.ended_job_evidence}
    if PLAIN_UPDATES_DIGEST in recorded or set(state.ended_job_ids) - evidence.keys():
        return None
    jobs = dict(recorded)
    for item in evidence.values():
        record = recorded.get(item.descriptor_digest)
        is_lost = record.released_round < item.latest_version if record else item.may_have_run
        # Only the key holders know the jobs that a restore has dropped, and may have lost those too.
        if is_lost and state.has_restore():
            return None
        if is_lost or (record and record.limits is None and not record.is_unused):
            jobs[item.descriptor_digest] = _create_separate_record(item, record)
    if periods:
        limits = CostLimits(max_cost := compute_max_cost(policy.total_epsilon), max_cost)
        jobs[""] = RecordedJob(descriptor_digest="", account="", periods=periods, limits=limits, has_key=True)
    return compute_cumulative_cost(jobs.values())


def _create_separate_record(job: JobEvidence, record: RecordedJob | None) -> RecordedJob:
    """Return a record by which `job` shares no budget. Wherever it ran, its own epsilon was enforced."""
    return RecordedJob(
        descriptor_digest=job.descriptor_digest,
        account="",
        limits=job.cost_limits,
        branch_count=max(record.branch_count if record else 0, 1),
        is_merged=True,
    )
