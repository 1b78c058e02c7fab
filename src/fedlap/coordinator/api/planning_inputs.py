"""The policy, the clients and their budgets, from which a submission, a validation or a resumption plans."""

import asyncio
import math
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.fleet.eligible_clients import count_eligible_clients
from fedlap.aggregation.privacy.available_budget import (
    JobUsage,
    can_finish_job,
    count_absent_clients,
    predict_costs,
    summarise_reports,
)
from fedlap.aggregation.privacy.cost_quantiles import combine_costs, merge_groups, scale_ranks
from fedlap.coordinator.api.origin_coverage import find_ledger_entries
from fedlap.coordinator.api.statement_evidence import add_statement_evidence
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.leader import Leader
from fedlap.protocol.eligibility import Condition
from fedlap.protocol.fleet_messages import EligibleClients
from fedlap.protocol.key_holder_messages import CostQuantiles, FleetCosts, PolicyReply, RecordedCosts
from fedlap.protocol.periods import BudgetScope, Periods


async def fetch_eligible_clients(
    leader: Leader, eligibility: Mapping[str, Condition], by: str | None = None
) -> EligibleClients:
    key_holders = leader.key_holders
    enrolled_count = (await key_holders.get_policy()).enrolled_count if key_holders.is_configured else 0
    (sample := leader.pool.get_fleet_sample()).discard_expired_clients(get_time())
    return count_eligible_clients(sample, eligibility, enrolled_count, by)


def _group_clients(client_ids: Iterable[str], eligible_ids: Sequence[set[str]]) -> list[set[str]]:
    """Return the groups of `client_ids` that are in the same sets of `eligible_ids`."""
    groups: dict[tuple[bool, ...], set[str]] = {}
    for client_id in client_ids:
        groups.setdefault(tuple(client_id in ids for ids in eligible_ids), set()).add(client_id)
    return list(groups.values())


async def fetch_policy(
    leader: Leader,
    account: str | None,
    origin_id: str | None,
    eligibility: Mapping[str, Condition] | None = None,
    periods: Periods = (),
    resumed_id: str | None = None,
) -> PolicyReply:
    """Return the key holders' reply with the costs and the clients that limit a new job in `account`.

    With `eligibility` it describes only the eligible clients, at the lower end of their count's interval.
    The jobs that await `resumed_id` reserve nothing, because they spend after it.
    Reservations fall on the clients that have paid most within each group of clients that are eligible for
    the same jobs. Each group costs one request to the key holders.
    """
    key_holders = leader.key_holders
    reply, recorded = await key_holders.get_policy(), RecordedCosts()
    costs = FleetCosts(fleet_count=reply.enrolled_count)
    # The state is read before the costs, so a round that commits in between counts twice, and not never.
    state, sample = leader.store.state, leader.pool.get_fleet_sample()
    reserving_jobs = await leader.blobs.load_descriptors(
        job
        for job in state.jobs
        if not job.has_ended
        and BudgetScope(periods, reply.policy.budget_start).sum_costs([(job.spec.periods, 1)])
        and resumed_id not in job.awaited_job_ids
        and (job.job_id == origin_id or not leader.needs_operator(job))
    )
    sample.discard_expired_clients(get_time())
    client_ids, scale = None, 1.0
    if eligibility and sample.present.values:
        client_ids = sample.list_eligible_ids(eligibility)
        clients = count_eligible_clients(sample, eligibility, reply.enrolled_count)
        reply, scale = (
            replace(reply, enrolled_count=clients.min_count),
            clients.min_count / max(clients.count, 1),
        )

    eligible_ids = [sample.list_eligible_ids(job.spec.eligibility) for job, _ in reserving_jobs]
    groups = _group_clients(sample.present.values if client_ids is None else client_ids, eligible_ids)

    async def predict_group_costs(
        account: str | None, group_ids: set[str] | None, quantiles: CostQuantiles
    ) -> CostQuantiles:
        """`quantiles` are the recorded costs of the sampled `group_ids`, or with None of all clients."""
        total_epsilon = reply.policy.total_epsilon
        usages = [
            JobUsage(item, job.latest_version, len(ids & group_ids) / len(ids) if ids and group_ids else 1.0)
            for (job, item), ids in zip(reserving_jobs, eligible_ids, strict=True)
        ]
        reported = summarise_reports(sample, account, total_epsilon, group_ids, periods)
        paid = [quantiles, *(scale_ranks(item, scale) for item in reported)]
        return await asyncio.to_thread(predict_costs, paid, usages, account, total_epsilon)

    async def fetch_recorded_costs(account: str | None, group_ids: set[str] | None) -> RecordedCosts:
        costs = await key_holders.get_costs(account, group_ids, periods)
        weight = 1 if group_ids is None else scale * sample.present.weight
        return replace(costs, quantiles=scale_ranks(costs.quantiles, weight))

    async def predict_account_costs(account: str | None) -> RecordedCosts:
        nonlocal recorded
        recorded = await fetch_recorded_costs(account, client_ids)
        if len(groups) < 2:
            return replace(
                recorded, quantiles=await predict_group_costs(account, client_ids, recorded.quantiles)
            )
        parts = [
            await predict_group_costs(account, ids, (await fetch_recorded_costs(account, ids)).quantiles)
            for ids in groups
        ]
        # The sample can miss the clients that have paid most.
        return replace(
            recorded, quantiles=combine_costs(np.maximum, [recorded.quantiles, merge_groups(parts)])
        )

    if account is not None:
        costs = replace(costs, account_costs=await predict_account_costs(account))
    if reply.policy.total_epsilon < math.inf:
        costs = replace(costs, total_costs=(await predict_account_costs(None)).quantiles)
        costs = replace(costs, periods=recorded.periods)
    costs = await add_statement_evidence(leader, reply.policy, costs, account, periods)
    if origin_id is not None:
        digests = await find_ledger_entries(origin_id, state, leader.blobs, key_holders)
        costs = replace(costs, origin_entry_digests=digests)
    present_count = sample.count_able_clients(eligibility)
    absent_count = count_absent_clients(recorded, reply.enrolled_count, present_count)
    return replace(reply, costs=replace(costs, absent_count=absent_count, present_count=present_count))


async def explain_lost_budget(leader: Leader, job_id: str) -> str | None:
    """Return why a paused job must not resume: later jobs were planned with the budget that it needs."""
    state = leader.store.state
    if (job := state.find_job(job_id)) is None or job.phase != "paused":
        return None
    active_time = job.active_unix_seconds or job.submitted_unix_seconds
    later_ids = [
        item.job_id
        for item in state.jobs
        if item.submitted_unix_seconds > active_time and job_id not in (item.job_id, *item.awaited_job_ids)
    ]
    for _, descriptor in await leader.blobs.load_descriptors([job] if later_ids else []):
        if (guarantee := descriptor.guarantee) is None:
            return None
        # The ledger already has the open rounds.
        reply = await fetch_policy(
            leader, guarantee.account, None, job.spec.eligibility, job.spec.periods, job_id
        )
        if not can_finish_job(descriptor, job.spec.rounds - job.latest_version - len(job.cohorts), reply):
            return (
                f"cannot resume job {job_id}: later jobs, such as {later_ids[-1]}, have spent or reserved "
                "the privacy budget that it needs; cancel those, or cancel it and submit a shorter job "
                f"--from {job_id}"
            )
    return None
