"""How many updates the clients that have checked in can still pay for in a job with a guarantee. No I/O.

A client is *measured* once it has loaded the model and reported its budget, or has failed to load it.
The others are assumed to be like the measured ones were at first. See journal/privacy-budget.md.
"""

import math
from collections import Counter
from collections.abc import Mapping, Set

import numpy as np

from fedlap.aggregation.fleet.fleet_sample import ClientSample, FleetSample, is_unable_to_train
from fedlap.aggregation.privacy.budget import USABLE_BUDGET_SHARE
from fedlap.coordinator.scheduling.client_table import ClientTable, Integers, Rows
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import BudgetReport

# The unmeasured clients count with a mean that is this many standard errors below that of the measured ones.
_DEVIATION_COUNT = 2.0
# With fewer eligible clients in the sample of a large fleet, their rate of arrival is unknown.
_MIN_SAMPLED_COUNT = 64
# Reading takes a few microseconds per sampled client, so a sample above that size is read only this often.
_LARGE_SAMPLE_SIZE, _LARGE_REFRESH_SECONDS = 1000, 20.0


def _count_usable_rounds(affordable_count: int, round_count: int) -> float:
    """Return a client's share of `round_count` equal cohorts, if it can pay for `affordable_count` rounds."""
    return round_count if affordable_count >= round_count else USABLE_BUDGET_SHARE * affordable_count


class BudgetSupply:
    def __init__(self, job: JobDescriptor, fleet: FleetSample) -> None:
        self._job = job
        self._fleet = fleet
        self._member_ids: Mapping[int, Set[str]] = {}
        """By open round."""
        self._recorded_remainders: dict[str, float] = {}
        """By client, the cost that the key holders' ledger left it before round 1."""
        self._refreshed_at = -math.inf
        self.read_sample()

    def record_cohorts(self, member_ids: Mapping[int, Set[str]]) -> None:
        self._member_ids = member_ids

    def list_unchecked_ids(self) -> list[str]:
        """Return the measured clients whose reports record_remainders has not yet limited."""
        clients = self._get_measured_clients().values
        return [key for key, item in clients.items() if item.budget and key not in self._recorded_remainders]

    def record_remainders(self, remaining_costs: Mapping[str, float]) -> None:
        """A client that has lost its ledger reports a full budget until the key holders refuse an update."""
        self._recorded_remainders.update(remaining_costs)
        self.read_sample()

    def refresh_estimates(self, now: float) -> None:
        """After the first cohort, a large sample is read less often. Each commit reads it anyway."""
        sample_size = len(self._get_measured_clients().values) + len(self._fleet.present.values)
        is_due = now >= self._refreshed_at + _LARGE_REFRESH_SECONDS
        if is_due or sample_size <= _LARGE_SAMPLE_SIZE or not self._member_ids:
            self._refreshed_at = now
            self.read_sample()

    def read_sample(self) -> None:
        """Update the estimates from the fleet's sample."""
        measured, present = self._get_measured_clients(), self._fleet.present
        self._client_counts: Counter[int] = Counter()
        """The measured clients, by the further rounds that they can pay for."""
        self._initial_client_counts: Counter[int] = Counter()
        self._failed_count = 0
        for client_id, client in measured.values.items():
            self._client_counts[self._count_affordable_rounds(client_id, client.budget)] += measured.weight
            initial_count = self._count_affordable_rounds(client_id, client.first_budget)
            self._initial_client_counts[initial_count] += measured.weight
            self._failed_count += measured.weight * client.is_unable
        self._arrival_counts: Counter[int] = Counter()
        """The clients that have checked in during the job, by its latest version at their first time."""
        eligible_ids = (
            self._fleet.list_eligible_ids(self._job.spec.eligibility) if self._job.guarantee else set()
        )
        for client_id in eligible_ids:
            if (version := present.values[client_id].first_versions.get(self._job.job_id)) is not None:
                self._arrival_counts[version] += present.weight
        self._is_rare = present.weight > 1 and len(eligible_ids) < _MIN_SAMPLED_COUNT
        self._known_count = max(self._arrival_counts.total(), self._client_counts.total())

    @property
    def able_share(self) -> float:
        """Of the measured clients, those that can load the model."""
        return 1 - self._failed_count / max(self._client_counts.total(), 1)

    def is_unmeasured(self, client_id: str) -> bool:
        """Return whether a report of the client's budget would add it to the sample."""
        measured = self._get_measured_clients()
        return client_id not in measured.values and measured.is_sampled(client_id)

    def get_affordable_count(self, client_id: str, check_in: CheckIn) -> int:
        """Return the rounds that the client can pay for after the open rounds of which it is a member.

        A client without a report may be able to pay for as many rounds as any other could.
        """
        if is_unable_to_train(check_in):
            return 0
        if check_in.budget is None:
            return max(self._initial_client_counts, default=0)
        return self._count_unassigned_rounds(client_id, check_in.budget)

    def list_affordable_counts(self, clients: ClientTable, rows: Rows) -> Integers:
        counts = map(self.get_affordable_count, clients.client_id[rows], clients.report[rows])
        return np.fromiter(counts, np.int64, len(rows))

    def get_sampled_count(self, client_id: str) -> int:
        """The same from the client's last report in the sample, or 0 if it has none."""
        client = self._get_measured_clients().values.get(client_id)
        return self._count_unassigned_rounds(client_id, client.budget) if client and client.budget else 0

    def describe_shortage(self, loading_count: int) -> str | None:
        """Return why round 1 must not open, with the remedy. A stated fleet_size overrides the estimate.

        `loading_count` invited clients are is_unmeasured. A failure takes longer to detect than a success.
        """
        job = self._job
        if job.spec.fleet_size is not None:
            return None
        client_count = max(self._known_count, self._fleet.count_able_clients(job.spec.eligibility))
        update_count = self._estimate_update_count(
            self._client_counts,
            job.spec.rounds,
            client_count,
            loading_count * self._get_measured_clients().weight,
        )
        if update_count >= (required_count := job.spec.rounds * job.min_updates):
            return None
        able_count = round(client_count * self.able_share)
        return (
            f"the {client_count:,} clients that have checked in have privacy budget for about "
            f"{update_count:,.0f} updates, and the job needs {required_count:,}, so none is spent yet: start "
            "more clients, or cancel the job and submit it with fleet_size = "
            f"{max(able_count, job.spec.clients_per_round)}, or with the number that will take part"
        )

    def compute_cohort_limit(self) -> float:
        """Return the cohort size at which the budgets last for the rounds after the open ones."""
        job = self._job
        if (round_count := job.spec.rounds - max(self._member_ids, default=0)) == 0:
            return math.inf
        self.read_sample()
        client_counts, version = self._count_unassigned_clients(), min(self._member_ids, default=1) - 1
        client_count = self._known_count + self._predict_arrivals(round_count, version)
        limit = self._estimate_update_count(client_counts, round_count, client_count) / round_count
        if job.spec.fleet_size is not None or version > 0:
            return limit
        # The first cohorts precede any rate of arrivals. They spend only the surplus of describe_shortage.
        client_count = max(self._known_count, self._fleet.count_able_clients(job.spec.eligibility))
        update_count = self._estimate_update_count(client_counts, round_count, client_count)
        surplus_count = update_count - round_count * job.min_updates
        return min(limit, job.min_updates + surplus_count / (job.open_round_count + 1))

    def count_surplus_updates(self, round_count: int) -> float:
        """Return the surplus_count of a BudgetReserve for the last `round_count` rounds.

        It is infinite if the clients cannot pay for those anyway, because a reserve would save nothing.
        """
        self.read_sample()
        client_counts, version = self._count_unassigned_clients(), min(self._member_ids, default=1) - 1
        if round_count <= 0 or not (measured_count := client_counts.total()):
            return math.inf
        update_count, initial_count = (
            sum(min(key, round_count) * count for key, count in counts.items())
            for counts in (client_counts, self._initial_client_counts)
        )
        unmeasured_count = self._known_count + self._predict_arrivals(round_count, version) - measured_count
        update_count += int(max(unmeasured_count, 0) * initial_count / measured_count)
        surplus_count = update_count - round_count * self._job.min_updates
        return surplus_count if surplus_count >= 0 else math.inf

    def _count_unassigned_clients(self) -> Counter[int]:
        """Return the measured clients, by the rounds that they can pay for after their open ones."""
        measured, client_counts = self._get_measured_clients(), self._client_counts.copy()
        for client_id, client in measured.values.items():
            if client.budget:
                client_counts[self._count_affordable_rounds(client_id, client.budget)] -= measured.weight
                client_counts[self._count_unassigned_rounds(client_id, client.budget)] += measured.weight
        return client_counts

    def _estimate_update_count(
        self, client_counts: Counter[int], round_count: int, client_count: float, loading_count: int = 0
    ) -> float:
        """Return infinity while each measured client that can load the model can pay for all rounds."""
        short_count = sum(count for key, count in client_counts.items() if key < round_count)
        if short_count == self._failed_count:
            return math.inf
        unmeasured_count = max(client_count - client_counts.total() - loading_count, 0)
        sample_count = client_counts.total() + loading_count
        mean, mean_square = (
            self._sum_updates(self._initial_client_counts, round_count, exponent) / sample_count
            for exponent in (1, 2)
        )
        error = math.sqrt(
            max(mean_square - mean**2, 0.0) * self._get_measured_clients().weight / sample_count
        )
        mean_count = max(mean - _DEVIATION_COUNT * error, 0.0)
        return self._sum_updates(client_counts, round_count) + unmeasured_count * mean_count

    def _sum_updates(self, client_counts: Counter[int], round_count: int, exponent: int = 1) -> float:
        return sum(
            count * math.pow(_count_usable_rounds(key, round_count), exponent)
            for key, count in client_counts.items()
        )

    def _predict_arrivals(self, round_count: int, version: int) -> float:
        """Extrapolate the later half of the sampled rounds: phones are online for a part of the day."""
        if (guarantee := self._job.guarantee) is None:
            return 0.0
        max_count = max(guarantee.fleet_size - self._known_count, 0)
        if version == 0 or self._is_rare:  # No rate is known.
            return max_count
        # The clients of the sample's first version were there before it.
        first_version = min(self._arrival_counts, default=version)
        window_rounds = max((version - first_version + 1) // 2, 1)
        start_version = max(version - window_rounds, first_version + 1)
        arrival_count = sum(count for key, count in self._arrival_counts.items() if key >= start_version)
        return min(arrival_count * round_count / window_rounds, max_count)

    def _count_affordable_rounds(self, client_id: str, budget: BudgetReport | None) -> int:
        round_count = min(budget.remaining_rounds, self._job.spec.rounds) if budget else 0
        if (cost := self._recorded_remainders.get(client_id)) is None:
            return round_count
        return min(round_count, math.floor(max(cost, 0.0) / self._job.get_guarantee().budget_per_round))

    def _count_unassigned_rounds(self, client_id: str, budget: BudgetReport) -> int:
        last_round = budget.last_charged_round
        unpaid_count = sum(
            client_id in ids for number, ids in self._member_ids.items() if number > last_round
        )
        return max(self._count_affordable_rounds(client_id, budget) - unpaid_count, 0)

    def _get_measured_clients(self) -> ClientSample:
        sample = self._fleet.measured.get(self._job.job_id) if self._job.guarantee else None
        return sample or ClientSample()
