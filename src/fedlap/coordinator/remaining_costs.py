"""What the key holders' ledger leaves single clients to pay in a job."""

import asyncio
from collections.abc import Collection

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.protocol.job import JobDescriptor
from fedlap.runtime.key_holders import KeyHolderClient


async def fetch_remaining_costs(
    key_holders: KeyHolderClient, job: JobDescriptor, client_ids: Collection[str]
) -> dict[str, float]:
    guarantee = job.get_guarantee()
    reply, account_costs, total_costs = await asyncio.gather(
        key_holders.get_policy(),
        key_holders.get_costs(guarantee.account, client_ids, job.spec.periods, lists_clients=True),
        key_holders.get_costs(None, client_ids, job.spec.periods, lists_clients=True),
    )
    max_cost = compute_max_cost(guarantee.epsilon, guarantee.delta)
    max_total_cost = compute_max_cost(guarantee.limit_total_epsilon(reply.policy.total_epsilon))
    return {
        key: min(max_cost - account_costs.client_costs[key], max_total_cost - total_costs.client_costs[key])
        for key in client_ids
    }
