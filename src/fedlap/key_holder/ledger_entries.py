"""The cost ledger's set of entries, and what a subject's charges in them add up to. No I/O.

The result depends only on the set, and not on the order in which merges have added the entries.
"""

from collections import Counter, defaultdict
from typing import NamedTuple

from fedlap.key_holder.charge_runs import Charges
from fedlap.protocol.ledger_messages import EntryKind, LedgerEntry
from fedlap.protocol.periods import BudgetScope, Periods


class RoundKey(NamedTuple):
    account: str
    descriptor_digest: str
    round: int
    """0 for a job's total."""
    periods: Periods = ()

    def create_entry(self, kind: EntryKind, digest: str) -> LedgerEntry:
        return LedgerEntry(kind=kind, digest=digest, **self._asdict())


Spending = dict[RoundKey, float]
"""The costs of one subject."""


_ALL_CHATS = BudgetScope()


def sum_costs(spending: Spending, account: str | None, scope: BudgetScope = _ALL_CHATS) -> float:
    """Return the cost in `account`, or with None in all accounts."""
    return scope.sum_costs(
        (key.periods, cost) for key, cost in spending.items() if account in (None, key.account)
    )


def _is_earlier_state(entry: LedgerEntry, other: LedgerEntry) -> bool:
    counts, other_counts = entry.record_counts, other.record_counts
    is_dominated = all(count <= other_counts.get(key, 0) for key, count in counts.items())
    return bool(counts) and counts != other_counts and is_dominated


class EntrySet:
    def __init__(self) -> None:
        self.entries: list[LedgerEntry] = []
        self.indexes: dict[str, int] = {}
        """By entry id."""
        self.digests: set[str] = set()
        self.charge_counts: Counter[str] = Counter()
        """By account."""
        self.account_periods: set[tuple[str, Periods]] = set()
        self._keys: list[RoundKey] = []
        self._weights: list[int] = []
        """How many times each entry's costs count."""
        self._continued_ids: set[str] = set()
        self._released_keys: set[RoundKey] = set()
        self._total_indexes: defaultdict[RoundKey, list[int]] = defaultdict(list)

    def add_entry(self, entry: LedgerEntry) -> None:
        """`entry` is new, and the set has its previous_id."""
        index = len(self.entries)
        key = RoundKey(entry.account, entry.descriptor_digest, entry.round, entry.periods)
        self.account_periods.add((entry.account, entry.periods))
        self.entries.append(entry)
        self._keys.append(key)
        self._weights.append(1)
        self.indexes[entry.id] = index
        self.digests.add(entry.digest)
        self.charge_counts[entry.account] += entry.charge_count
        if entry.kind == "release":
            self._released_keys.add(key)
            self._count_branch(entry.previous_id)
        elif entry.kind == "total":
            for other_index in self._total_indexes[key]:
                for earlier, later in ((index, other_index), (other_index, index)):
                    if _is_earlier_state(self.entries[earlier], self.entries[later]):
                        self._weights[earlier] = 0
            self._total_indexes[key].append(index)

    def list_total_digests(self, account: str) -> tuple[str, ...]:
        groups = (indexes for key, indexes in self._total_indexes.items() if key.account == account)
        return tuple(self.entries[index].digest for indexes in groups for index in indexes)

    def sum_charges(self, charges: Charges) -> defaultdict[int, Spending]:
        """Return the spending by subject. `charges` has all rows of each of its subjects."""
        spendings = defaultdict[int, Spending](dict)
        for subject, index, cost in zip(
            *(charges[name].tolist() for name in ("subject", "entry", "cost")), strict=True
        ):
            spending, key = spendings[subject], self._keys[index]
            if self.entries[index].kind != "unreleased":
                spending[key] = spending.get(key, 0.0) + self._weights[index] * cost
            elif key not in self._released_keys:
                spending[key] = max(spending.get(key, 0.0), cost)
        return spendings

    def _count_branch(self, previous_id: str) -> None:
        """Each branch cancels the noise of the rounds before the fork by itself, so they count in each."""
        is_fork = previous_id in self._continued_ids
        self._continued_ids.add(previous_id)
        while is_fork and previous_id:
            index = self.indexes[previous_id]
            self._weights[index] += 1
            previous_id = self.entries[index].previous_id
