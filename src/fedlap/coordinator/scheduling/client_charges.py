"""The rounds of a job with a guarantee that each client has paid for. No I/O.

A client also pays for updates that never reach the key holders, such as those that a full spool refuses.
"""

import asyncio
from collections.abc import Iterable, Sequence

from fedlap.aggregation.accounting import add_round, compute_job_cost, compute_max_cost, merge_ranges
from fedlap.aggregation.fleet_costs import summarise_costs
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantiles
from fedlap.protocol.privacy import MAX_REPORTED_RANGES, RoundRanges


class ClientCharges:
    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._charged_rounds: dict[str, RoundRanges] = {}
        """By client. Older ranges than a report can hold are dropped, which only lowers the cost."""

    def record_reports(self, reports: Iterable[ClientReport]) -> None:
        for report in reports:
            known_rounds = self._charged_rounds.get(report.client_id, ())
            if (budget := report.check_in.budget) and budget.charged_rounds not in ((), known_rounds):
                merged_rounds = merge_ranges((*known_rounds, *budget.charged_rounds))
                self._charged_rounds[report.client_id] = merged_rounds[-MAX_REPORTED_RANGES:]

    def record_contributors(self, round_number: int, client_ids: Iterable[str]) -> None:
        """A commit can precede the report of its round's charge."""
        for client_id in client_ids if self._job.guarantee else ():
            charged_rounds = add_round(self._charged_rounds.get(client_id, ()), round_number)
            self._charged_rounds[client_id] = charged_rounds[-MAX_REPORTED_RANGES:]

    async def compute_costs(self, record: JobRecord) -> CostQuantiles:
        """Return lower limits of the clients' costs, without the rounds that an unended job reserves."""
        last_round = record.latest_version + (self._job.open_round_count if record.has_ended else 0)
        charges = list(self._charged_rounds.values())
        return await asyncio.to_thread(self._summarise_charges, charges, min(last_round, record.spec.rounds))

    def _summarise_charges(self, charges: Sequence[RoundRanges], last_round: int) -> CostQuantiles:
        if (guarantee := self._job.guarantee) is None:
            return ()
        max_cost = compute_max_cost(guarantee.epsilon)
        costs = {key: min(compute_job_cost(self._job, key, last_round), max_cost) for key in set(charges)}
        return summarise_costs([costs[key] for key in charges if costs[key] > 0])
