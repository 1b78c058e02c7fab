"""The policy, the clients and their budgets, from which a submission or a validation plans."""

import asyncio
import math

from msgspec.structs import replace

from fedlap.aggregation.available_budget import (
    JobUsage,
    count_absent_clients,
    predict_costs,
    summarise_reports,
)
from fedlap.coordinator.api.origin_coverage import find_ledger_entries
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.leader import Leader
from fedlap.protocol.key_holder_messages import CostQuantiles, FleetCosts, PolicyReply, RecordedCosts


async def fetch_policy(leader: Leader, account: str | None, origin_id: str | None) -> PolicyReply:
    """Return the key holders' reply with the costs and the clients that limit a new job in `account`."""
    key_holders = leader.key_holders
    reply, costs, recorded = await key_holders.get_policy(), FleetCosts(), RecordedCosts()
    # The state is read before the costs, so a round that commits in between counts twice, and not never.
    state, sample = leader.store.state, leader.pool.get_fleet_sample()
    unended_jobs = await leader.blobs.load_descriptors([job for job in state.jobs if not job.has_ended])
    usages = [JobUsage(descriptor, job.latest_version) for job, descriptor in unended_jobs]

    async def predict_quantiles(recorded: RecordedCosts, account: str | None) -> CostQuantiles:
        paid = [recorded.quantiles, *summarise_reports(sample, account)]
        return await asyncio.to_thread(predict_costs, paid, usages, account, reply.policy.total_epsilon)

    if account is not None:
        recorded = await key_holders.get_costs(account)
        quantiles = await predict_quantiles(recorded, account)
        costs = replace(costs, account_costs=replace(recorded, quantiles=quantiles))
    if reply.policy.total_epsilon < math.inf:
        recorded = await key_holders.get_costs(None)
        quantiles = await predict_quantiles(recorded, None)
        costs = replace(costs, total_costs=quantiles)
    if origin_id is not None:
        digests = await find_ledger_entries(origin_id, state, leader.blobs, key_holders)
        costs = replace(costs, origin_entry_digests=digests)
    sample.discard_expired_clients(get_time())
    present_count = sample.count_able_clients()
    absent_count = count_absent_clients(recorded, reply.enrolled_count, present_count)
    return replace(reply, costs=replace(costs, absent_count=absent_count, present_count=present_count))
