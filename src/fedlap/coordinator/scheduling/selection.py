"""Whom to invite, assign and release. Nothing here does I/O or reads a clock.

Invited clients catch up in the background. Each one that is ready joins the cohort, and the clients that
have contributed most are released. One budget bounds the catch-up traffic.
"""

import itertools
import math
from collections.abc import Iterable, Sequence

import numpy as np

from fedlap.aggregation.sizing.tenure import (
    NEW_CLIENT_CATCH_UP_RATIO,
    RETURNING_CLIENT_CATCH_UP_RATIO,
    compute_tenure,
)
from fedlap.coordinator.scheduling.budget_supply import BudgetSupply
from fedlap.coordinator.scheduling.client_table import ClientTable, Floats, Integers, Rows
from fedlap.coordinator.scheduling.forecast import MIN_FIT
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.job import JobDescriptor

_SATURATED_BUDGET_CUT = 0.8
# A member keeps its assignment if it loses less than this share of its steps.
_FIT_TOLERANCE = 0.03
# Below this fit a client ranks last, whatever its budget and the others' failures.
_POOR_FIT = 0.5
# An update costs the same bytes and privacy whatever its steps. So a tenure shrinks with step_share, to this.
_MIN_TENURE_SHARE = 0.5
_MAX_BUDGET_LEAD_ROUNDS = 4
# The lead is budget that the last rounds cannot use, so it falls by one per this many of them.
_ROUNDS_PER_LEAD_ROUND = 4


class CatchUpBudget:
    """Every assignment earns one unit, and an invitation costs the assignments that justify its catch-up."""

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._balance = self._reserve = self._median_contribution = 0.0
        self._costs: dict[tuple[int, float], float] = {}
        """By the missed versions and the catch-up ratio."""
        self.saturation = 0.0
        """From 0 to 1: how much of a round's slack busy aggregators use up."""

    def add_round(self, contributed_rounds: Integers, version: int) -> None:
        """Add a round's assignments, one per element. Returning clients get only what new ones leave."""
        self._reserve = (1 - _SATURATED_BUDGET_CUT * self.saturation) * contributed_rounds.size
        limit = 2 * self._reserve + compute_tenure(self._job, version, RETURNING_CLIENT_CATCH_UP_RATIO)
        self._balance = min(self._balance + self._reserve, limit) if contributed_rounds.size else 0.0
        self._median_contribution = float(np.median(contributed_rounds)) if contributed_rounds.size else 0.0

    def find_cost(self, check_in: CheckIn, version: int, is_early: bool) -> float | None:
        """Return None unless the balance pays for the client's invitation.

        An early client would wait for most of a round, so it gets only what the last round left.
        """
        is_new = check_in.contributed_rounds == 0
        min_balance = (is_early + (not is_new)) * self._reserve
        if self._balance < min_balance or not (
            is_new or check_in.contributed_rounds < self._median_contribution
        ):
            return None
        missed_count = version - min(max(check_in.manifest_version, 0), version)
        ratio = NEW_CLIENT_CATCH_UP_RATIO if is_new else RETURNING_CLIENT_CATCH_UP_RATIO
        if (missed_count, ratio) not in self._costs:
            self._costs[missed_count, ratio] = compute_tenure(self._job, missed_count, ratio)
        return cost if self._balance >= (cost := self._costs[missed_count, ratio]) + min_balance else None

    def try_spend(self, check_in: CheckIn, version: int, is_early: bool) -> bool:
        cost = self.find_cost(check_in, version, is_early)
        self._balance -= cost or 0.0
        return cost is not None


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
    return cohort_size + int(math.sqrt(cohort_size + 1) / 2)


def select_cohort(
    job: JobDescriptor,
    clients: ClientTable,
    ready_rows: Rows,
    fits: Floats,
    number: int,
    previous_ids: Sequence[str],
    cohort_size: int,
    supply: BudgetSupply | None = None,
) -> tuple[tuple[str, ...], set[str]]:
    """Return the cohort of round `number`, and the ready clients that are no longer needed.

    `fits` has one element per element of `ready_rows`.
    With `supply`, the most budget ranks first: the last rounds need min_updates clients that have some left.
    """
    rows, is_member = ready_rows, clients.is_member(ready_rows, number - 1)
    failure_counts, capacities = clients.failure_count[rows], clients.capacity[rows]
    if supply is not None:
        lead_rounds = (compute_budget_lead(job, number) - 1) * is_member
        keys = [-(supply.list_affordable_counts(clients, rows) + lead_rounds).astype(float)]
    else:
        tenure_shares = np.maximum(clients.step_share[rows], _MIN_TENURE_SHARE)
        keys = [clients.contributed_rounds[rows] / tenure_shares, clients.was_assigned[rows].astype(float)]
    # The last key of lexsort ranks first. A client that never delivers has the fewest contributions, so
    # failure_count takes precedence.
    ranked = np.lexsort((*keys, failure_counts))
    is_eligible = np.where(
        is_member, clients.can_afford(rows, (number - 1, number)), clients.can_afford(rows, (number,))
    )
    ranked = ranked[is_eligible[ranked]]
    earlier_capacities = np.cumsum(capacities[ranked]) - capacities[ranked]
    retained = ranked[(earlier_capacities < count_required_clients(cohort_size)) | (capacities[ranked] == 0)]

    useful = retained[fits[retained] >= MIN_FIT]
    fits = np.minimum(fits, _POOR_FIT if supply else 1 - _FIT_TOLERANCE)
    # A member that swapped with a standby client would lose its provisional block.
    is_standby = clients.was_assigned[rows] & ~is_member & (supply is None)
    cohort_keys = np.stack((is_standby, capacities > 0, -fits, failure_counts, fits < _POOR_FIT))
    selected = useful[np.lexsort(cohort_keys[:, useful])][:cohort_size]
    # An otherwise unused assignment costs nothing, and a member that is away may be back in time for it.
    away_ids = itertools.filterfalse(set(clients.list_ids(rows)).__contains__, previous_ids)
    client_ids = (*clients.list_ids(rows[selected]), *itertools.islice(away_ids, cohort_size - len(selected)))
    is_released = np.ones(len(rows), bool)
    is_released[selected] = is_released[retained[capacities[retained] != 0]] = False
    return client_ids, set(clients.list_ids(rows[is_released]))


def replace_members(
    client_ids: Sequence[str], removable_ids: Sequence[str], ready_ids: Sequence[str], max_size: int
) -> tuple[str, ...]:
    """Add `ready_ids` up to `max_size`, then in place of `removable_ids`, in order. Indices do not change."""
    member_ids, free_count = set(client_ids), max(max_size - len(client_ids), 0)
    added_ids = [client_id for client_id in ready_ids if client_id not in member_ids]
    removed_ids = [key for key in removable_ids if key in member_ids]
    replacements = dict(zip(removed_ids, added_ids[free_count:], strict=False))
    return (*(replacements.get(client_id, client_id) for client_id in client_ids), *added_ids[:free_count])
