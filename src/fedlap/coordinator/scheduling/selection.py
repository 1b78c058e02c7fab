"""Whom to invite, assign and release. Nothing here does I/O or reads a clock.

Invited clients catch up in the background. Each one that is ready joins the cohort, and the clients that
have contributed most are released. One budget bounds the catch-up traffic.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from statistics import median

from fedlap.aggregation.tenure import (
    NEW_CLIENT_CATCH_UP_RATIO,
    RETURNING_CLIENT_CATCH_UP_RATIO,
    compute_tenure,
)
from fedlap.coordinator.scheduling.budget_supply import BudgetSupply
from fedlap.coordinator.scheduling.client_registry import ClientReadiness, InvitedClient
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.job import JobDescriptor

_SATURATED_BUDGET_CUT = 0.8
# Ready clients beyond the cohort, which replace dropouts at once.
_STANDBY_SHARE = 0.05
# A client that trains r times as long as the median one is released after 1 / r ** this of its rounds.
_SLOWNESS_EXPONENT = 3.0
# So even the slowest client contributes to 40% as many rounds as a fast one.
_MAX_SLOWNESS_PENALTY = 2.5
_MAX_BUDGET_LEAD_ROUNDS = 4
# The lead is budget that the last rounds cannot use, so it falls by one per this many of them.
_ROUNDS_PER_LEAD_ROUND = 4


class CatchUpBudget:
    """Every assignment earns one unit, and an invitation costs the assignments that justify its catch-up."""

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._balance = self._reserve = self._median_contribution = 0.0
        self.saturation = 0.0
        """From 0 to 1: how much of a round's slack busy aggregators use up."""

    def add_round(self, cohort: Collection[InvitedClient], version: int) -> None:
        """Add a round's assignments. Returning clients get only what new ones leave unspent."""
        self._reserve = (1 - _SATURATED_BUDGET_CUT * self.saturation) * len(cohort)
        limit = 2 * self._reserve + compute_tenure(self._job, version, RETURNING_CLIENT_CATCH_UP_RATIO)
        self._balance = min(self._balance + self._reserve, limit) if cohort else 0.0
        self._median_contribution = median([client.report.contributed_rounds for client in cohort] or [0])

    def try_spend(self, check_in: CheckIn, version: int) -> bool:
        missed_count = version - min(max(check_in.manifest_version, 0), version)
        if check_in.contributed_rounds == 0:
            cost, reserve = compute_tenure(self._job, missed_count, NEW_CLIENT_CATCH_UP_RATIO), 0.0
        elif check_in.contributed_rounds < self._median_contribution:
            cost, reserve = (
                compute_tenure(self._job, missed_count, RETURNING_CLIENT_CATCH_UP_RATIO),
                self._reserve,
            )
        else:
            return False
        is_affordable = self._balance >= cost + reserve
        self._balance -= cost * is_affordable
        return is_affordable


def can_afford(job: JobDescriptor, check_in: CheckIn, rounds: Iterable[int]) -> bool:
    """Return whether the privacy budget that a client has reported pays for `rounds`."""
    if (budget := check_in.budget) is None or job.guarantee is None:
        return True
    return sum(number not in budget.paid_rounds for number in rounds) <= budget.remaining_rounds


def compute_budget_lead(job: JobDescriptor, number: int) -> int:
    """If budgets are scarce, a client replaces a member of round `number` with this many rounds less."""
    return min(1 + max(job.spec.rounds - number, 0) // _ROUNDS_PER_LEAD_ROUND, _MAX_BUDGET_LEAD_ROUNDS)


def count_required_clients(cohort_size: int) -> int:
    """Return the size of the cohort with its standby clients."""
    return cohort_size + int(_STANDBY_SHARE * cohort_size + math.sqrt(cohort_size) / 2)


def select_cohort(
    job: JobDescriptor,
    readiness: ClientReadiness,
    number: int,
    previous_ids: Sequence[str],
    cohort_size: int,
    supply: BudgetSupply | None = None,
) -> tuple[tuple[str, ...], set[str]]:
    """Return the cohort of round `number`, and the ready clients that are no longer needed.

    With `supply`, the most budget ranks first: the last rounds need min_updates clients that have some left.
    """
    member_ids = set(previous_ids)
    median_offset = median(
        [client.offset for client in readiness.ready if client.offset is not None] or [0.0]
    )

    def rank_client(client: InvitedClient) -> tuple[bool, float]:
        if supply is not None:
            lead_rounds = (compute_budget_lead(job, number) - 1) * (client.client_id in member_ids)
            return False, -supply.get_affordable_count(client.report) - lead_rounds
        slowness = 0.0 if client.offset is None else max(client.offset - median_offset, 0.0)
        penalty = min(math.exp(_SLOWNESS_EXPONENT * slowness), _MAX_SLOWNESS_PENALTY)
        return client.was_assigned, client.report.contributed_rounds * penalty

    def is_eligible(client: InvitedClient) -> bool:
        return can_afford(job, client.report, range(number - (client.client_id in member_ids), number + 1))

    # A client that never delivers has the fewest contributions, so failure_count takes precedence.
    retained = sorted(
        filter(is_eligible, readiness.ready), key=lambda client: (client.failure_count, rank_client(client))
    )[: count_required_clients(cohort_size)]
    # A member that swapped with a standby client would lose its provisional block.
    if supply is None:
        retained.sort(key=lambda client: client.was_assigned and client.client_id not in member_ids)
    retained_ids = [client.client_id for client in retained]
    ready_ids = {client.client_id for client in readiness.ready}
    # An otherwise unused assignment costs nothing, and a member that is away may be back in time for it.
    client_ids = (*retained_ids, *(client_id for client_id in previous_ids if client_id not in ready_ids))
    return client_ids[:cohort_size] or tuple(previous_ids), ready_ids.difference(retained_ids)


def replace_members(
    client_ids: Sequence[str], removable_ids: Sequence[str], ready_ids: Sequence[str], max_size: int
) -> tuple[str, ...]:
    """Add `ready_ids` up to `max_size`, then in place of `removable_ids`, in order. Indices do not change."""
    member_ids, free_count = set(client_ids), max(max_size - len(client_ids), 0)
    added_ids = [client_id for client_id in ready_ids if client_id not in member_ids]
    removed_ids = [key for key in removable_ids if key in member_ids]
    replacements = dict(zip(removed_ids, added_ids[free_count:], strict=False))
    return (*(replacements.get(client_id, client_id) for client_id in client_ids), *added_ids[:free_count])
