"""How many updates the clients that have checked in can still pay for in a job with a guarantee. No I/O.

A client is *measured* once it has loaded the model and reported its budget, or has failed to load it.
The others are assumed to be like the measured ones were at first. See journal/privacy-budget.md.
"""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Sequence, Set

from fedlap.aggregation.accounting import compute_round_cost
from fedlap.aggregation.budget import USABLE_BUDGET_SHARE
from fedlap.coordinator.aggregators.census import is_unable_to_train
from fedlap.coordinator.state.service_state import Cohort
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import BudgetReport

# The unmeasured clients count with a mean that is this many standard errors below that of the measured ones.
_DEVIATION_COUNT = 2.0
# Relative. It covers the rounding error of two sums of equal costs.
_COST_TOLERANCE = 1e-6


def _sum_updates(client_counts: Counter[int], round_count: int, exponent: int = 1) -> float:
    """Return the updates in `round_count` rounds. `client_counts` is by the number of affordable rounds."""
    return sum(
        count * math.pow(round_count if key >= round_count else USABLE_BUDGET_SHARE * key, exponent)
        for key, count in client_counts.items()
    )


def _compute_scattered_costs(stay_costs: Sequence[float]) -> list[float]:
    """Return by n the mean cost of n random rounds of the job, or of n consecutive ones if that is more.

    Consecutive rounds repeat no block within a pass, but those of a client that leaves and returns do.
    """
    if (round_count := len(stay_costs) - 1) < 2:
        return list(stay_costs)
    first_cost = stay_costs[1]
    pair_cost = (stay_costs[-1] - round_count * first_cost) / math.comb(round_count, 2)
    return [max(cost, n * first_cost + math.comb(n, 2) * pair_cost) for n, cost in enumerate(stay_costs)]


class BudgetSupply:
    def __init__(self, job: JobDescriptor, inherited_count: int = 0) -> None:
        """`inherited_count` clients had checked in before a pause or a failover."""
        self._job = job
        self._inherited_count = inherited_count
        numbers = range(1, job.spec.rounds + 1) if job.guarantee else ()
        costs = (compute_round_cost(job, ((1, number - 1),), number) for number in numbers)
        self._stay_costs = list(itertools.accumulate(costs, initial=0.0))
        """By the number of consecutive rounds."""
        self._scattered_costs = _compute_scattered_costs(self._stay_costs)
        self.present_count = 0
        """Of the leader's census, which includes clients that have been offline since before the job."""
        self.unmeasured_ids: set[str] = set()
        self._affordable_counts: dict[str, int] = {}
        """By measured client, the further rounds that it can pay for."""
        self._client_counts: Counter[int] = Counter()
        """The measured clients, by their latest entry in _affordable_counts."""
        self._initial_counts: dict[str, int] = {}
        """By measured client, its highest entry in _affordable_counts."""
        self._initial_client_counts: Counter[int] = Counter()
        self._last_charged_rounds: dict[str, int] = {}
        self._failed_ids: set[str] = set()
        self._known_counts: list[int] = []
        """The clients that had checked in when each round was opened, including those revoked since."""
        self.revoked_ids: set[str] = set()
        self._removed_ids: set[str] = set()
        """The clients that were passed to remove_clients after a report, and have not reported since."""

    @property
    def known_count(self) -> int:
        return len(self.unmeasured_ids) + len(self._affordable_counts)

    @property
    def able_share(self) -> float:
        """Of the measured clients, those that can load the model."""
        return 1 - len(self._failed_ids) / max(len(self._affordable_counts), 1)

    def get_affordable_count(self, client_id: str) -> int:
        """An unmeasured client may be able to pay for as many rounds as any other could."""
        if client_id in self._affordable_counts:
            return self._affordable_counts[client_id]
        return max(self._initial_client_counts, default=0)

    def record_report(self, client_id: str, check_in: CheckIn) -> None:
        if self._job.guarantee is None:
            return
        self._removed_ids.discard(client_id)
        if is_unable_to_train(check_in):
            self.record_load_failure(client_id)
        elif (budget := check_in.budget) and (check_in.pending_bytes is not None or check_in.refusal):
            self._failed_ids.discard(client_id)
            self._last_charged_rounds[client_id] = max((last for _, last in budget.charged_rounds), default=0)
            self._set_affordable_count(client_id, self._count_affordable_rounds(budget))
        elif client_id not in self._affordable_counts:
            self.unmeasured_ids.add(client_id)

    def record_load_failure(self, client_id: str) -> None:
        if self._job.guarantee is not None and client_id not in self._removed_ids:
            self._failed_ids.add(client_id)
            self._set_affordable_count(client_id, 0)

    def record_new_round(self) -> None:
        self._known_counts.append(self.known_count + len(self._removed_ids))

    def record_revocations(self, client_ids: Set[str]) -> None:
        self.revoked_ids.update(client_ids)
        self.remove_clients(client_ids)

    def remove_clients(self, client_ids: Set[str]) -> None:
        """Omit them until their next report. Their initial budgets still estimate the unmeasured clients'."""
        self._removed_ids |= (self.unmeasured_ids | self._affordable_counts.keys()) & client_ids
        self.unmeasured_ids.difference_update(client_ids)
        self._failed_ids.difference_update(client_ids)
        for client_id in self._affordable_counts.keys() & client_ids:
            self._client_counts[self._affordable_counts.pop(client_id)] -= 1
            self._last_charged_rounds.pop(client_id, None)

    def describe_shortage(self, loading_count: int) -> str | None:
        """Return why round 1 must not open, with the remedy. A stated fleet_size overrides the estimate.

        `loading_count` clients are invited and unmeasured. A failure takes longer to detect than a success.
        """
        job = self._job
        if job.spec.fleet_size is not None:
            return None
        client_count = max(self.known_count, self.present_count)
        update_count = self._estimate_update_count(
            self._client_counts, job.spec.rounds, client_count, loading_count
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

    def compute_cohort_limit(self, round_count: int, open_cohorts: Sequence[Cohort] = ()) -> float:
        """Return the cohort size at which the budgets last for `round_count` rounds after the open ones."""
        if round_count == 0:
            return math.inf
        unpaid_counts = Counter(
            client_id
            for cohort in open_cohorts
            for client_id in cohort.client_ids
            if self._last_charged_rounds.get(client_id, math.inf) < cohort.round
        )
        client_counts = self._client_counts.copy()
        for client_id, unpaid_count in unpaid_counts.items():
            client_counts[self._affordable_counts[client_id]] -= 1
            client_counts[max(self._affordable_counts[client_id] - unpaid_count, 0)] += 1
        client_count = self.known_count + self._predict_arrivals(round_count)
        share = self._compute_scattered_share()
        limit = share * self._estimate_update_count(client_counts, round_count, client_count) / round_count
        job = self._job
        if job.spec.fleet_size is not None or self._inherited_count or len(self._known_counts) >= 2:
            return limit
        # The first cohorts precede any rate of arrivals. They spend only the surplus of describe_shortage.
        client_count = max(self.known_count, self.present_count)
        update_count = share * self._estimate_update_count(client_counts, round_count, client_count)
        surplus_count = update_count - round_count * job.min_updates
        return min(limit, job.min_updates + surplus_count / (job.open_round_count + 1))

    def _compute_scattered_share(self) -> float:
        """Return the scattered rounds that the largest budget pays for, over the consecutive ones."""
        if (stay_count := max(self._initial_client_counts, default=0)) == 0:
            return 1.0
        max_cost = self._stay_costs[stay_count] * (1 + _COST_TOLERANCE)
        return (bisect.bisect_right(self._scattered_costs, max_cost) - 1) / stay_count

    def _estimate_update_count(
        self, client_counts: Counter[int], round_count: int, client_count: float, loading_count: int = 0
    ) -> float:
        """Return infinity while each measured client that can load the model can pay for all rounds."""
        short_count = sum(count for key, count in client_counts.items() if key < round_count)
        if short_count == len(self._failed_ids):
            return math.inf
        unmeasured_count = client_count - len(self._affordable_counts) - loading_count
        sample_count = len(self._initial_counts) + loading_count
        mean, mean_square = (
            _sum_updates(self._initial_client_counts, round_count, exponent) / sample_count
            for exponent in (1, 2)
        )
        error = math.sqrt(max(mean_square - mean**2, 0.0) / sample_count)
        mean_count = max(mean - _DEVIATION_COUNT * error, 0.0)
        return _sum_updates(client_counts, round_count) + unmeasured_count * mean_count

    def _predict_arrivals(self, round_count: int) -> float:
        """Extrapolate the later half of this leader's rounds: phones are online for a part of the day."""
        if (guarantee := self._job.guarantee) is None:
            return 0.0
        max_count = max(guarantee.fleet_size - self.known_count - len(self._removed_ids), 0)
        # The inherited count has no ids, so every revoked subject reduces it.
        revoked_count = len(self.revoked_ids | self._removed_ids)
        returning_count = max(self._inherited_count - self.known_count - revoked_count, 0)
        if len(self._known_counts) < 2:  # No rate is known yet.
            return min(returning_count, max_count) if self._inherited_count else max_count
        window_rounds = len(self._known_counts) // 2
        first_count, last_count = self._known_counts[-1 - window_rounds], self._known_counts[-1]
        # The clients that an earlier scheduler knew return only once, so only further ones are a trend.
        new_count = max(last_count, self._inherited_count) - max(first_count, self._inherited_count)
        window_count = round_count / window_rounds
        return min(
            (last_count - first_count) * window_count, returning_count + new_count * window_count, max_count
        )

    def _count_affordable_rounds(self, budget: BudgetReport) -> int:
        """Assume consecutive rounds."""
        charged_count = sum(max(last - first + 1, 0) for first, last in budget.charged_rounds)
        charged_count = min(charged_count, self._job.spec.rounds)
        max_cost = self._stay_costs[charged_count] + budget.remaining_cost
        return bisect.bisect_right(self._stay_costs, max_cost) - 1 - charged_count

    def _set_affordable_count(self, client_id: str, affordable_count: int) -> None:
        self.unmeasured_ids.discard(client_id)
        initial_count = max(affordable_count, self._initial_counts.get(client_id, 0))
        for values, histogram, value in (
            (self._affordable_counts, self._client_counts, affordable_count),
            (self._initial_counts, self._initial_client_counts, initial_count),
        ):
            if client_id in values:
                histogram[values[client_id]] -= 1
            values[client_id] = value
            histogram[value] += 1
