"""What each client has spent of its privacy budget, and how that is stored.

A chain is a list of index blobs, each of which names the previous one, so one digest keeps all of them.
See journal/key-holder-records.md.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import msgspec

from fedlap.aggregation.accounting import add_round, compute_round_cost
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.log import IndexBlob
from fedlap.protocol.privacy import RoundRanges
from fedlap.replication.blobs import ReplicaBlobs


class Spending(NamedTuple):
    cost: float = 0.0
    rounds: RoundRanges = ()


class SpendingChains(msgspec.Struct, frozen=True):
    """Chains of dict[subject, Spending], in which a later entry replaces an earlier one."""

    previous: str | None = None
    current: str | None = None


async def _read_chain(blobs: ReplicaBlobs, head: str | None, content_type: Any) -> list[IndexBlob[Any]]:
    """Return the links from the oldest."""
    links: list[IndexBlob[Any]] = []
    while head is not None:
        links.append(decode_message(await blobs.read_blob(head), IndexBlob[content_type]))
        head = next(iter(links[-1].indexes), None)
    return links[::-1]


async def _extend_chain(blobs: ReplicaBlobs, head: str | None, content: object, *digests: str) -> str:
    link = IndexBlob(indexes=(head,) if head else (), blobs=digests, content=content)
    return await blobs.write_blob(encode_message(link))


class JobBudgets:
    """The spending of each subject in one job."""

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self.costs: dict[str, float] = {}
        self._rounds: dict[str, RoundRanges] = {}
        self._unsaved_subjects: set[str] = set()
        self._previous_subjects: set[str] = set()
        """Those without an entry in the current chain."""

    async def load_chains(self, blobs: ReplicaBlobs, chains: SpendingChains) -> None:
        for head in (chains.previous, chains.current):
            self._previous_subjects = set(self.costs)
            for link in await _read_chain(blobs, head, dict[str, Spending]):
                self._previous_subjects.difference_update(link.content)
                for subject, (cost, rounds) in link.content.items():
                    self.costs[subject], self._rounds[subject] = cost, rounds

    def charge_round(self, subject: str, round_number: int, max_cost: float) -> bool:
        """Return whether `subject` can pay for the round within `max_cost`. A round is paid for once."""
        rounds = self._rounds.get(subject, ())
        if round_cost := compute_round_cost(self._job, rounds, round_number):
            if (cost := self.costs.get(subject, 0.0) + round_cost) > max_cost:
                return False
            self.costs[subject], self._rounds[subject] = cost, add_round(rounds, round_number)
            self._unsaved_subjects.add(subject)
        return True

    async def save_changes(self, blobs: ReplicaBlobs, chains: SpendingChains) -> SpendingChains:
        """Write the changed entries, and as many of the previous chain, which is dropped once it is empty.

        So a call writes at most twice its changes, and the chains hold each subject a few times.
        """
        subjects, self._unsaved_subjects = self._unsaved_subjects, set()
        self._previous_subjects -= subjects
        moved_count = min(len(subjects), len(self._previous_subjects))
        subjects.update([self._previous_subjects.pop() for _ in range(moved_count)])
        entries = {subject: (self.costs[subject], self._rounds[subject]) for subject in sorted(subjects)}
        head = await _extend_chain(blobs, chains.current, entries)
        if self._previous_subjects:
            return SpendingChains(chains.previous, head)
        self._previous_subjects = set(self.costs)
        return SpendingChains(previous=head)


async def archive_costs(
    blobs: ReplicaBlobs, head: str | None, account: str, costs: Mapping[str, float]
) -> str:
    """Append the `costs` of a job that ends to the chain `head`. Its rounds are not kept."""
    return await _extend_chain(blobs, head, account, await blobs.write_blob(encode_message(costs)))


async def load_archived_costs(
    blobs: ReplicaBlobs, head: str | None, account: str | None
) -> Mapping[str, float]:
    """Return each subject's cost in the ended jobs of `account`, or with None in all of them."""
    costs: Counter[str] = Counter()
    for link in await _read_chain(blobs, head, str):
        if account in (None, link.content):
            costs.update(decode_message(await blobs.read_blob(link.blobs[0]), dict[str, float]))
    return costs


class CostLimit(NamedTuple):
    max_cost: float
    other_costs: Iterable[Mapping[str, float]]
    """By subject, of the other jobs that share the limit."""

    def compute_remainder(self, subject: str) -> float:
        return self.max_cost - sum(costs.get(subject, 0.0) for costs in self.other_costs)
