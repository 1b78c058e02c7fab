"""The rounds of a job with a guarantee that each client has paid for. No I/O.

A client also pays for updates that never reach the key holders, such as those that a full spool refuses.
"""

import asyncio
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from fedlap.aggregation.accounting import add_round, compute_job_cost, compute_max_cost, merge_ranges
from fedlap.aggregation.fleet_costs import summarise_costs
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantiles
from fedlap.protocol.privacy import MAX_REPORTED_RANGES, RoundRanges


class ReportedCosts(NamedTuple):
    """Lower limits of what the clients have paid for a job and for those before it."""

    account: CostQuantiles = ()
    """For the jobs of its account."""
    total: CostQuantiles = ()


class ClientCharges:
    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._charged_rounds: dict[str, RoundRanges] = {}
        """By client. Older ranges than a report can hold are dropped, which only lowers the cost."""
        self._earlier_costs: dict[str, tuple[float, float]] = {}
        """By client: its earlier_account_cost and earlier_total_cost."""

    def record_reports(self, reports: Iterable[ClientReport]) -> None:
        for report in reports:
            known_rounds = self._charged_rounds.get(report.client_id, ())
            if (budget := report.check_in.budget) and budget.charged_rounds not in ((), known_rounds):
                merged_rounds = merge_ranges((*known_rounds, *budget.charged_rounds))
                self._charged_rounds[report.client_id] = merged_rounds[-MAX_REPORTED_RANGES:]
            if budget and any(costs := (budget.earlier_account_cost, budget.earlier_total_cost)):
                self._earlier_costs[report.client_id] = costs

    def record_contributors(self, round_number: int, client_ids: Iterable[str]) -> None:
        """A commit can precede the report of its round's charge."""
        for client_id in client_ids if self._job.guarantee else ():
            charged_rounds = add_round(self._charged_rounds.get(client_id, ()), round_number)
            self._charged_rounds[client_id] = charged_rounds[-MAX_REPORTED_RANGES:]

    async def compute_costs(self, record: JobRecord) -> ReportedCosts:
        """Return lower limits of the clients' costs, without the rounds that an unended job reserves."""
        last_round = record.latest_version + (self._job.open_round_count if record.has_ended else 0)
        charges = [
            (self._charged_rounds.get(client_id, ()), *self._earlier_costs.get(client_id, (0.0, 0.0)))
            for client_id in self._charged_rounds.keys() | self._earlier_costs.keys()
        ]
        return await asyncio.to_thread(self._summarise_charges, charges, min(last_round, record.spec.rounds))

    def _summarise_charges(
        self, charges: Sequence[tuple[RoundRanges, float, float]], last_round: int
    ) -> ReportedCosts:
        if (guarantee := self._job.guarantee) is None:
            return ReportedCosts()
        max_cost = compute_max_cost(guarantee.epsilon)
        costs = {
            rounds: min(compute_job_cost(self._job, rounds, last_round), max_cost)
            for rounds in {rounds for rounds, _, _ in charges}
        }
        account_costs = [min(costs[rounds] + earlier_cost, max_cost) for rounds, earlier_cost, _ in charges]
        total_costs = [costs[rounds] + earlier_cost for rounds, _, earlier_cost in charges]
        return ReportedCosts(
            *(summarise_costs([cost for cost in sums if cost > 0]) for sums in (account_costs, total_costs))
        )
