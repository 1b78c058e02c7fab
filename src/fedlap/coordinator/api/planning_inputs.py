"""The policy, the clients' costs and the earlier jobs, from which a submission or a validation plans."""

import asyncio
import math
from collections.abc import Mapping

from msgspec.structs import replace

from fedlap.aggregation.fleet_costs import JobRun, count_absent_clients, include_reported_costs, predict_costs
from fedlap.coordinator.api.origin_coverage import find_ledger_entries
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.scheduling.client_charges import ReportedCosts
from fedlap.protocol.key_holder_messages import CostQuantiles, FleetCosts, PolicyReply, RecordedCosts


async def list_runs(leader: Leader) -> list[JobRun]:
    return [
        JobRun(descriptor, job.phase, job.latest_version, job.is_cancelled_unassigned)
        for job, descriptor in await leader.blobs.load_descriptors(leader.store.state.jobs)
    ]


async def _collect_reported_costs(leader: Leader) -> dict[str, ReportedCosts]:
    """Return by job id what the clients have paid by their own reports."""
    costs = {
        job.job_id: ReportedCosts(job.reported_costs, job.reported_total_costs)
        for job in leader.store.state.jobs
    }
    if (runner := leader.runner) is not None and runner.job_id in costs:
        costs[runner.job_id] = await runner.compute_reported_costs(runner.job)
    return costs


def _include_job_costs(
    leader: Leader, recorded: RecordedCosts, costs_by_job: Mapping[str, CostQuantiles]
) -> RecordedCosts:
    state = leader.store.state
    for job in state.jobs:
        if costs := costs_by_job.get(job.job_id):
            revoked_count = leader.pool.census.estimate_revoked_count(job, state)
            recorded = include_reported_costs(recorded, [costs], revoked_count)
    return recorded


async def fetch_policy(leader: Leader, account: str | None, origin_id: str | None) -> PolicyReply:
    """Return the key holders' reply with the costs and the clients that limit a new job in `account`."""
    key_holders = leader.key_holders
    reply = await key_holders.get_policy()
    # In this order a round that commits in between counts twice, and not never.
    runs = await list_runs(leader)
    recorded = RecordedCosts() if account is None else await key_holders.get_costs(account)
    job_costs = await _collect_reported_costs(leader)
    account_ids = {job.job_id for job, *_ in runs if job.guarantee and job.guarantee.account == account}
    account_costs = {job_id: item.account for job_id, item in job_costs.items() if job_id in account_ids}
    costs = FleetCosts(_include_job_costs(leader, recorded, account_costs))
    if origin_id is not None:
        digests = await find_ledger_entries(origin_id, leader.store.state, leader.blobs, key_holders)
        costs = replace(costs, origin_entry_digests=digests)
    if reply.policy.total_epsilon < math.inf:
        recorded = await key_holders.get_costs(None)
        paid = _include_job_costs(
            leader, recorded, {job_id: item.total for job_id, item in job_costs.items()}
        )
        costs = replace(costs, total_costs=await asyncio.to_thread(predict_costs, paid, runs, None))
    earlier_count = max((job.present_count for job in leader.store.state.jobs if job.history), default=0)
    present_count = leader.pool.census.present_count
    absent_count = count_absent_clients(recorded, reply.enrolled_count, earlier_count, present_count)
    valid_count = leader.pool.census.count_valid_clients(leader.store.state, get_time())
    costs = replace(costs, absent_count=absent_count, present_count=valid_count)
    return replace(reply, costs=costs)
