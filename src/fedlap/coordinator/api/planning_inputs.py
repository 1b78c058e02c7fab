"""The policy, the clients' costs and the earlier jobs, from which a submission or a validation plans."""

import asyncio
import math

from msgspec.structs import replace

from fedlap.aggregation.fleet_costs import JobRun, predict_costs
from fedlap.coordinator.leader import Leader
from fedlap.protocol.key_holder_messages import FleetCosts, PolicyReply, RecordedCosts


async def list_runs(leader: Leader) -> list[JobRun]:
    return [
        JobRun(descriptor, job.phase, job.latest_version, job.is_cancelled_unassigned)
        for job, descriptor in await leader.blobs.load_descriptors(leader.store.state.jobs)
    ]


async def fetch_policy(leader: Leader, account: str | None) -> PolicyReply:
    """Return the key holders' reply with the costs that limit a new job, which continues `account`."""
    key_holders = leader.key_holders
    reply = await key_holders.get_policy()
    costs = FleetCosts(RecordedCosts() if account is None else await key_holders.get_costs(account))
    if reply.policy.total_epsilon < math.inf:
        # In this order a round that commits in between counts twice, and not never.
        runs = await list_runs(leader)
        total_costs = await asyncio.to_thread(predict_costs, await key_holders.get_costs(None), runs, None)
        costs = replace(costs, total_costs=total_costs)
    return replace(reply, costs=costs)
