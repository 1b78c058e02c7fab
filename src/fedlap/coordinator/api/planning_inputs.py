"""The policy, the clients and their budgets, from which a submission, a validation or a resumption plans."""

import asyncio
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.aggregation.fleet.eligible_clients import count_eligible_clients
from fedlap.aggregation.privacy.available_budget import JobUsage, can_finish_job
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.coordinator.api.cost_forecast import CostForecast
from fedlap.coordinator.api.origin_coverage import find_ledger_entries
from fedlap.coordinator.api.statement_evidence import add_statement_evidence
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.admission import (
    count_unopened_rounds,
    list_competing_ids,
    list_predecessor_ids,
    list_successor_ids,
)
from fedlap.protocol.eligibility import Condition
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.fleet_messages import EligibleClients
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.periods import Periods


class Admission(NamedTuple):
    job: JobDescriptor
    origin_entry_digests: tuple[str, ...]
    """The ledger's entries on which its privacy statement relies."""
    awaited_job_ids: tuple[str, ...]


def require_fleet_sample(leader: Leader) -> None:
    """An empty sample means an empty fleet only once an aggregator has sent its own."""
    if leader.store.state.aggregator_urls and not leader.pool.get_fleet_sample().has_merged_snapshot:
        raise UnavailableError(
            "no aggregator has told the leader which clients have checked in: start one, or state the "
            "eligible clients as fleet_size"
        )


async def fetch_eligible_clients(
    leader: Leader, eligibility: Mapping[str, Condition], by: str | None = None
) -> EligibleClients:
    key_holders = leader.key_holders
    enrolled_count = (await key_holders.get_policy()).enrolled_count if key_holders.is_configured else 0
    (sample := leader.pool.get_fleet_sample()).discard_expired_clients(get_time())
    return count_eligible_clients(sample, eligibility, enrolled_count, by)


async def fetch_policy(
    leader: Leader,
    account: str | None,
    origin_id: str | None,
    eligibility: Mapping[str, Condition] | None = None,
    periods: Periods = (),
) -> PolicyReply:
    """Return the key holders' reply with the costs and the clients that limit a new job in `account`."""
    forecast = await CostForecast.fetch_snapshot(leader)
    return await _predict_policy(
        leader, forecast, account, origin_id, eligibility, periods, filter(None, [origin_id])
    )


async def _predict_policy(
    leader: Leader,
    forecast: CostForecast,
    account: str | None,
    origin_id: str | None,
    eligibility: Mapping[str, Condition] | None,
    periods: Periods,
    awaited_ids: Iterable[str],
) -> PolicyReply:
    usages, digests = forecast.list_usages(awaited_ids), None
    if origin_id is not None:
        digests = await find_ledger_entries(origin_id, forecast.state, leader.blobs, leader.key_holders)
    reply = await forecast.predict_costs(account, eligibility, periods, usages)
    costs = await add_statement_evidence(leader, reply.policy, reply.costs, account, periods)
    return replace(reply, costs=replace(costs, origin_entry_digests=digests))


async def plan_admission(
    leader: Leader, job: JobDescriptor, origin: JobDescriptor | None, account: str, after_job_id: str | None
) -> Admission:
    """Plan a new job with what the others leave, and return the jobs that must end before it starts.

    Those are its origin, `after_job_id`, and the jobs whose reservation it could spend. The result holds
    while the caller has the leader's submission_lock.
    """
    state, origin_id = leader.store.state, origin.job_id if origin else None
    if after_job_id is not None and after_job_id not in state.ended_job_ids:
        state.get_job(after_job_id)
    named_jobs = state.list_unended_jobs(dict.fromkeys(filter(None, (origin_id, after_job_id))))
    awaited_ids = [item.job_id for item in named_jobs]
    forecast = await CostForecast.fetch_snapshot(leader)
    while True:
        usages = forecast.list_usages(awaited_ids)
        reply = await _predict_policy(
            leader, forecast, account, origin_id, job.spec.eligibility, job.spec.periods, awaited_ids
        )
        planned = await asyncio.to_thread(plan_job, job, reply, origin)
        if planned.guarantee is not None:
            guarantee = replace(planned.guarantee, account=account)
            planned = replace(planned, masking=replace(planned.get_masking(), guarantee=guarantee))
            # A job with a lower epsilon in the same account could pay for no round after this job's.
            awaited_ids += (
                job_id
                for job_id, other in forecast.descriptors.items()
                if other.get_guarantee().account == account
                and other.get_guarantee().epsilon < guarantee.epsilon
                and forecast.has_common_budget(other, planned)
            )
            predecessor_ids = list_predecessor_ids(forecast.state, awaited_ids)
            awaited_ids += await forecast.list_starved_ids(JobUsage(planned, 0), predecessor_ids)
            # The plan follows every predecessor, also once the job in between has been cancelled.
            predecessor_ids = list_predecessor_ids(forecast.state, awaited_ids)
            awaited_ids += (
                job_id
                for job_id, other in forecast.descriptors.items()
                if job_id in predecessor_ids and forecast.has_common_budget(other, planned)
            )
        # A paused job reserves once the new job awaits it.
        if len(forecast.list_usages(awaited_ids)) == len(usages):
            return Admission(
                planned, reply.costs.origin_entry_digests or (), tuple(dict.fromkeys(awaited_ids))
            )


async def explain_lost_budget(leader: Leader, job_id: str) -> str | None:
    """Return why a paused job must not resume: it shares a budget with jobs that were admitted without it.

    The result holds while the caller has the leader's submission_lock.
    """
    state = leader.store.state
    if (record := state.find_job(job_id)) is None or record.phase != "paused":
        return None
    competing_ids = list_competing_ids(state, job_id)
    jobs = [item for item in state.jobs if item.job_id in (job_id, *competing_ids)] if competing_ids else []
    descriptors = {item.job_id: job for item, job in await leader.blobs.load_descriptors(jobs)}
    competing_ids = [key for key in competing_ids if key not in descriptors or descriptors[key].guarantee]
    if not competing_ids or (job := descriptors.get(job_id)) is None or job.guarantee is None:
        return None
    forecast = await CostForecast.fetch_snapshot(leader)
    competing_ids = [
        key
        for key in competing_ids
        if key not in descriptors or forecast.has_common_budget(job, descriptors[key])
    ]
    if not competing_ids:
        return None
    reply = await forecast.predict_for_job(job, forecast.list_usages(job_id=job_id))
    if not can_finish_job(job, count_unopened_rounds(record), reply):
        unended_ids = [item.job_id for item in state.list_unended_jobs(competing_ids)]
        return (
            f"cannot resume job {job_id}: later jobs, such as {(unended_ids or competing_ids)[-1]}, have "
            "spent or reserved the privacy budget that it needs; cancel those, or cancel it and submit a "
            f"shorter job --from {job_id}"
        )
    # The reservation of a paused job still counts for the jobs that await it.
    if starved_ids := await forecast.list_starved_ids(
        JobUsage(job, record.latest_version),
        excluded_ids=list_successor_ids(forecast.state, job_id),
        planned_ids=forecast.descriptors.keys() - competing_ids,
    ):
        action = "pause" if forecast.state.get_job(starved_ids[0]).phase == "running" else "cancel"
        return (
            f"cannot resume job {job_id}: it could spend the privacy budget that job {starved_ids[0]} has "
            f"reserved; {action} that job first, or wait for its end"
        )
    return None
