"""Predicts the clients' costs from one snapshot of the record, the fleet's sample and the policy."""

import asyncio
import math
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import Any, Self

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.fleet.eligible_clients import count_eligible_clients
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.available_budget import (
    JobUsage,
    count_absent_clients,
    is_starved_by,
    predict_costs,
    summarise_reports,
)
from fedlap.aggregation.privacy.cost_quantiles import combine_costs, merge_groups, scale_ranks
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.admission import count_unopened_rounds, list_reserving_jobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.eligibility import Condition
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantiles, FleetCosts, PolicyReply, RecordedCosts
from fedlap.protocol.periods import BudgetScope, Periods

_ClientIds = frozenset[str] | None
"""Clients of the sample. None is the whole fleet."""


class CostForecast:
    """Each distinct request to the key holders is sent once, and independent ones concurrently."""

    def __init__(
        self,
        leader: Leader,
        state: ServiceState,
        reply: PolicyReply,
        descriptors: Mapping[str, JobDescriptor],
    ) -> None:
        self.state = state
        self.reply = reply
        self.descriptors = descriptors
        """Of the unended jobs with a guarantee."""
        self._key_holders = leader.key_holders
        self._sample = leader.pool.get_fleet_sample()
        self._sample.discard_expired_clients(get_time())
        self._requests: dict[tuple[Any, ...], asyncio.Task[RecordedCosts]] = {}
        self._eligible_ids: dict[str, set[str]] = {}

    @classmethod
    async def fetch_snapshot(cls, leader: Leader) -> Self:
        """The state is read before the costs, so a round that commits in between counts twice, not never."""
        reply, state = await leader.key_holders.get_policy(), leader.store.state
        entries = await leader.blobs.load_descriptors(job for job in state.jobs if not job.has_ended)
        return cls(leader, state, reply, {job.job_id: item for job, item in entries if item.guarantee})

    def list_usages(self, awaited_ids: Iterable[str] = (), job_id: str | None = None) -> list[JobUsage]:
        """Return the reservations of admission.list_reserving_jobs."""
        return [
            JobUsage(self.descriptors[job.job_id], job.latest_version)
            for job in list_reserving_jobs(self.state, awaited_ids, job_id)
            if job.job_id in self.descriptors
        ]

    def has_common_chats(self, periods: Periods, other_periods: Periods) -> bool:
        return bool(BudgetScope(periods, self.reply.policy.budget_start).sum_costs([(other_periods, 1)]))

    def has_common_budget(self, job: JobDescriptor, other: JobDescriptor) -> bool:
        if job.guarantee is None or other.guarantee is None:
            return False
        has_total_limit = job.guarantee.limit_total_epsilon(self.reply.policy.total_epsilon) < math.inf
        is_shared = has_total_limit or job.guarantee.account == other.guarantee.account
        return is_shared and self.has_common_chats(job.spec.periods, other.spec.periods)

    async def predict_for_job(self, job: JobDescriptor, usages: Sequence[JobUsage]) -> PolicyReply:
        account = job.get_guarantee().account
        return await self.predict_costs(account, job.spec.eligibility, job.spec.periods, usages)

    async def list_starved_ids(
        self, usage: JobUsage, excluded_ids: Set[str], planned_ids: Set[str] = frozenset()
    ) -> list[str]:
        """Return the running and queued jobs that could no longer finish if `usage` spent before them.

        Nothing keeps a job off the clients that its plan does not rely on, so its worst case counts.
        Against `planned_ids`, which were admitted together with `usage`, only its reservation does.
        Several jobs can starve one only together, so the worst case of the others is tested too.
        """
        job_id = usage.job.job_id

        async def is_starved(record: JobRecord, are_others_worst_case: bool) -> bool:
            job, usages = (
                self.descriptors[record.job_id],
                self.list_usages(record.awaited_job_ids, record.job_id),
            )
            usages = [
                item._replace(is_worst_case=are_others_worst_case)
                for item in usages
                if item.job.job_id != job_id
            ]
            before, after = await asyncio.gather(
                self.predict_for_job(job, usages),
                self.predict_for_job(
                    job, [*usages, usage._replace(is_worst_case=record.job_id not in planned_ids)]
                ),
            )
            return is_starved_by(job, count_unopened_rounds(record), before, after)

        records = [
            record
            for record in list_reserving_jobs(self.state)
            if record.job_id in self.descriptors.keys() - excluded_ids
            and self.has_common_budget(self.descriptors[record.job_id], usage.job)
        ]
        cases = [(record, False) for record in records]
        cases += [(record, True) for record in records if record.job_id not in planned_ids]
        results = await asyncio.gather(*(is_starved(*case) for case in cases))
        starved_ids = {record.job_id for (record, _), result in zip(cases, results, strict=True) if result}
        return [record.job_id for record in records if record.job_id in starved_ids]

    async def predict_costs(
        self,
        account: str | None,
        eligibility: Mapping[str, Condition] | None,
        periods: Periods,
        usages: Sequence[JobUsage],
    ) -> PolicyReply:
        """Return the reply with the costs in `account` and in total, once the jobs of `usages` have ended.

        It describes the clients that meet `eligibility`, at the lower end of their count.
        """
        reply, sample, client_ids, scale = self.reply, self._sample, None, 1.0
        if eligibility and sample.present.values:
            client_ids = frozenset(sample.list_eligible_ids(eligibility))
            clients = count_eligible_clients(sample, eligibility, reply.enrolled_count)
            reply = replace(reply, enrolled_count=clients.min_count)
            scale = clients.min_count / max(clients.count, 1)
        usages = [item for item in usages if self.has_common_chats(periods, item.job.spec.periods)]
        accounts = [account] * (account is not None) + [None] * (reply.policy.total_epsilon < math.inf)
        results = await asyncio.gather(
            *(self._predict_account_costs(key, client_ids, scale, periods, usages) for key in accounts)
        )
        costs, recorded = FleetCosts(fleet_count=self.reply.enrolled_count), RecordedCosts()
        for key, (recorded, quantiles) in zip(accounts, results, strict=True):
            if key is None:
                costs = replace(
                    costs, total_costs=quantiles, periods=recorded.periods, is_sampled=recorded.is_sampled
                )
            else:
                costs = replace(costs, account_costs=replace(recorded, quantiles=quantiles))
        present_count = sample.count_able_clients(eligibility)
        absent_count = count_absent_clients(recorded, reply.enrolled_count, present_count)
        return replace(reply, costs=replace(costs, absent_count=absent_count, present_count=present_count))

    def _fetch_recorded_costs(self, *arguments: Any) -> asyncio.Task[RecordedCosts]:
        """`arguments` are those of the key holders' get_costs."""
        if arguments not in self._requests:
            task = self._requests[arguments] = asyncio.create_task(self._key_holders.get_costs(*arguments))
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return self._requests[arguments]

    async def _predict_account_costs(
        self,
        account: str | None,
        client_ids: _ClientIds,
        scale: float,
        periods: Periods,
        usages: Sequence[JobUsage],
    ) -> tuple[RecordedCosts, CostQuantiles]:
        """Return the recorded costs and the predicted ones.

        Reservations fall on the clients that have paid most, within each group of clients that are eligible
        for the same jobs.
        """
        usages = [item for item in usages if account in (None, item.job.get_guarantee().account)]
        eligible_ids = [self._list_eligible_ids(item.job) for item in usages]
        groups: dict[tuple[bool, ...], set[str]] = {}
        for client_id in self._sample.present.values if client_ids is None else client_ids:
            groups.setdefault(tuple(client_id in ids for ids in eligible_ids), set()).add(client_id)
        group_ids = [client_ids] if len(groups) < 2 else list(map(frozenset, groups.values()))

        async def fetch_paid_costs(ids: _ClientIds) -> RecordedCosts:
            costs = await self._fetch_recorded_costs(account, ids, periods)
            weight = 1 if ids is None else scale * self._sample.present.weight
            return replace(costs, quantiles=scale_ranks(costs.quantiles, weight))

        async def predict_group_costs(ids: _ClientIds) -> CostQuantiles:
            group_usages = [
                item._replace(overlap_share=len(job_ids & ids) / len(job_ids) if job_ids and ids else 1.0)
                for item, job_ids in zip(usages, eligible_ids, strict=True)
            ]
            total_epsilon = self.reply.policy.total_epsilon
            reported = summarise_reports(self._sample, account, ids, periods)
            paid = [(await fetch_paid_costs(ids)).quantiles, *(scale_ranks(item, scale) for item in reported)]
            max_cost = (
                await self._bound_total_cost(ids, periods, group_usages)
                if account is None and any(paid)
                else math.inf
            )
            return await asyncio.to_thread(
                predict_costs, paid, group_usages, account, total_epsilon, max_cost
            )

        recorded, parts = await asyncio.gather(
            fetch_paid_costs(client_ids), asyncio.gather(*map(predict_group_costs, group_ids))
        )
        # The sample can miss the clients that have paid most.
        merged = (
            combine_costs(np.maximum, [recorded.quantiles, merge_groups(parts)])
            if len(parts) > 1
            else parts[0]
        )
        return recorded, merged

    async def _bound_total_cost(self, ids: _ClientIds, periods: Periods, usages: Sequence[JobUsage]) -> float:
        """Return a bound on a client's total cost after `usages`: their limits cover what it has paid."""
        limits: dict[str, float] = {}
        for guarantee in (item.job.get_guarantee() for item in usages if item.overlap_share):
            max_cost = compute_max_cost(guarantee.epsilon, guarantee.delta)
            limits[guarantee.account] = max(max_cost, limits.get(guarantee.account, 0.0))
        if not limits:
            return math.inf
        recorded = await self._fetch_recorded_costs(None, ids, periods, frozenset(limits))
        reported = summarise_reports(self._sample, None, ids, periods, limits)
        others = [recorded.quantiles, *reported]
        return max((items[0].cost for items in others if items), default=0.0) + sum(limits.values())

    def _list_eligible_ids(self, job: JobDescriptor) -> set[str]:
        if job.job_id not in self._eligible_ids:
            self._eligible_ids[job.job_id] = self._sample.list_eligible_ids(job.spec.eligibility)
        return self._eligible_ids[job.job_id]
