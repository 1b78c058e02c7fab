"""The cost ledger's set of entries, and what a subject's charges in them add up to. No I/O.

The result depends only on the set, and not on the order in which merges have added the entries.
"""

from collections import Counter, defaultdict
from datetime import date
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.key_holder.charge_runs import Charges
from fedlap.protocol.ledger_messages import EntryKind, LedgerEntry, RecordedJob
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
        self.jobs: dict[str, RecordedJob] = {}
        """By descriptor digest."""
        self.budget_start: date | None = None
        """The latest of the entries."""
        self._keys: list[RoundKey] = []
        self._weights: list[int] = []
        """How many times each entry's costs count."""
        self._release_indexes: defaultdict[str, list[int]] = defaultdict(list)
        """By descriptor digest."""
        self._released_keys: set[RoundKey] = set()
        self._total_indexes: defaultdict[RoundKey, list[int]] = defaultdict(list)

    def add_entry(self, entry: LedgerEntry) -> None:
        """`entry` is new, and the set has its previous_id."""
        index = len(self.entries)
        key = RoundKey(entry.account, entry.descriptor_digest, entry.round, entry.periods)
        self.entries.append(entry)
        self._keys.append(key)
        self._weights.append(1)
        self.indexes[entry.id] = index
        self.digests.add(entry.digest)
        self.budget_start = max(filter(None, (self.budget_start, entry.budget_start)), default=None)
        job = self.jobs.get(entry.descriptor_digest) or RecordedJob(
            descriptor_digest=entry.descriptor_digest, account=entry.account, periods=entry.periods
        )
        if entry.kind == "release":
            self._released_keys.add(key)
            indexes = self._release_indexes[entry.descriptor_digest]
            previous_index = self.indexes.get(entry.previous_id)
            extends_last_branch = indexes[-1:] == [previous_index] and self._weights[indexes[-1]] == 1
            indexes.append(index)
            if not extends_last_branch:
                job = replace(job, branch_count=self._count_branches(indexes))
        elif entry.kind == "total":
            for other_index in self._total_indexes[key]:
                for earlier, later in ((index, other_index), (other_index, index)):
                    if _is_earlier_state(self.entries[earlier], self.entries[later]):
                        self._weights[earlier] = 0
            self._total_indexes[key].append(index)
            job = replace(job, branch_count=sum(self._weights[item] for item in self._total_indexes[key]))
        elif entry.kind == "job":
            job = replace(job, job_id=entry.job_id, limits=job.limits or entry.limits)
        if entry.kind != "unreleased":
            job = replace(
                job,
                released_round=max(job.released_round, entry.round),
                is_merged=job.is_merged or (entry.is_merged and entry.kind != "job"),
            )
        self.jobs[entry.descriptor_digest] = job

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

    def _count_branches(self, indexes: list[int]) -> int:
        """Set the weights of one job's releases `indexes`, and return the number of its branches.

        Each branch cancels the noise of the rounds before the fork by itself, so they count in each.
        A release is no branch if it was never committed, because its sum was never sent. That is so if a
        history with every commit of the release's term has released the round itself.
        """
        entries = [self.entries[index] for index in indexes]
        superseded = {(item.previous_id, term_id) for item in entries for term_id in item.complete_term_ids}
        branch_counts = Counter[str]()
        for index, entry in zip(reversed(indexes), reversed(entries), strict=True):
            is_committed = (entry.previous_id, entry.term_id) not in superseded
            self._weights[index] = branch_counts[entry.id] or int(is_committed)
            branch_counts[entry.previous_id] += self._weights[index]
        return branch_counts[""]
