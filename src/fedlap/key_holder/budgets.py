"""What each client has spent of its privacy budget, and how that is stored.

A chain is a list of index blobs, each of which names the previous one, so one digest keeps all of them.
See journal/key-holder-records.md.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple, Protocol

import msgspec

from fedlap.aggregation.accounting import add_round, compute_round_cost
from fedlap.aggregation.fleet_costs import summarise_costs
from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import RecordedCosts
from fedlap.protocol.log import IndexBlob, LogSet
from fedlap.protocol.privacy import RoundRanges
from fedlap.replication.blobs import ReplicaBlobs

# A cost's rounding depends on the order in which its open rounds were charged.
_COST_TOLERANCE = 1e-9
RELEASE_COUNT_SUFFIX = "+releases"
"""Follows the term id in a key of `batch_counts` whose count includes releases. Earlier formats lack it."""
FINGERPRINT_SUFFIX = "+fingerprint"
"""Follows the digest of a job's state in an earlier format, in a key of `batch_counts` with the count 1."""


class BlobReader(Protocol):
    async def read_blob(self, digest: str) -> bytes: ...


class Spending(NamedTuple):
    cost: float = 0.0
    rounds: RoundRanges = ()


class SpendingChains(msgspec.Struct, frozen=True):
    """Chains of dict[subject, Spending], in which a later entry replaces an earlier one."""

    previous: str | None = None
    current: str | None = None


async def _read_chain(blobs: BlobReader, head: str | None, content_type: Any) -> list[IndexBlob[Any]]:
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

    async def load_chains(self, blobs: BlobReader, chains: SpendingChains) -> None:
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

    def estimate_open_costs(self, subjects: Iterable[str], released_round: int) -> dict[str, float]:
        """Return what `subjects` may have paid for the open rounds in their own ledgers, but not here."""
        job, costs = self._job, dict[str, float]()
        last_round = min(released_round + job.open_round_count, job.spec.rounds)
        for subject in subjects:
            rounds = self._rounds.get(subject, ())
            for number in range(released_round + 1, last_round + 1):
                if cost := compute_round_cost(job, rounds, number):
                    costs[subject], rounds = costs.get(subject, 0.0) + cost, add_round(rounds, number)
        return costs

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


class JobCosts(NamedTuple):
    """By subject."""

    charged_costs: Mapping[str, float]
    open_costs: Mapping[str, float]
    """See JobBudgets.estimate_open_costs. They enter plans, and no verdict."""


class CostSource(NamedTuple):
    """The job of a link of the archive."""

    digest: str
    """Its descriptor's, or the `source_digest` of ForeignCosts."""
    lineage_id: str | None = None
    """Of the history that charged the costs, if they were merged."""
    batch_counts: dict[str, int] = {}  # noqa: RUF012
    """As in JobKeyRecord."""


class JobProgress(NamedTuple):
    """How far one history has run a job."""

    charged_costs: Mapping[str, float]
    batch_counts: Mapping[str, int]

    @property
    def identifies_branch(self) -> bool:
        """False for an earlier format, in which another branch can look like an earlier state."""
        return any(key.endswith((RELEASE_COUNT_SUFFIX, FINGERPRINT_SUFFIX)) for key in self.batch_counts)

    def includes(self, other: "JobProgress") -> bool:
        """Return whether `other` is this state or an earlier one, and not another branch."""
        # Without a version vector, lower costs can be those of another branch.
        is_comparable = other.identifies_branch or not other.charged_costs
        return self._dominates(other) and (is_comparable or other._dominates(self))

    def _dominates(self, other: "JobProgress") -> bool:
        return all(
            count <= self.batch_counts.get(term_id, 0) for term_id, count in other.batch_counts.items()
        ) and all(
            cost <= self.charged_costs.get(subject, 0.0) + _COST_TOLERANCE
            for subject, cost in other.charged_costs.items()
        )


async def read_link(blobs: BlobReader, link: IndexBlob[str]) -> tuple[JobCosts, CostSource | None]:
    """A link from before release 0.4.0 has only the charged costs."""
    charged_costs, *open_costs = [
        decode_message(await blobs.read_blob(digest), dict[str, float]) for digest in link.blobs[:2]
    ]
    source = decode_message(await blobs.read_blob(link.blobs[2]), CostSource) if link.blobs[2:] else None
    return JobCosts(charged_costs, open_costs[0] if open_costs else {}), source


async def archive_costs(
    blobs: ReplicaBlobs, head: str | None, account: str, costs: JobCosts, source: CostSource
) -> tuple[str, tuple[str, ...]]:
    """Append the `costs` of a job that ends to the chain `head`. Return the new head, and its blobs."""
    digests = tuple([await blobs.write_blob(encode_message(item)) for item in (*costs, source)])
    return await _extend_chain(blobs, head, account, *digests), digests


async def remove_archived_costs(
    blobs: ReplicaBlobs, head: str | None, account: str, digests: tuple[str, ...]
) -> str | None:
    """Undo one call of archive_costs, unless a merge has replaced its link. Return the new head."""
    links = await _read_chain(blobs, head, str)
    if (account, digests) not in (entries := [(link.content, link.blobs) for link in links]):
        return head
    index = entries.index((account, digests))
    head = next(iter(links[index].indexes), None)
    for link in links[index + 1 :]:
        head = await _extend_chain(blobs, head, link.content, *link.blobs)
    return head


async def read_archive(blobs: BlobReader, head: str | None) -> dict[str, IndexBlob[str]]:
    """Return the links of the chain `head` by an id, which for those with a source omits their predecessor.

    remove_archived_costs changes that predecessor.
    """
    links = await _read_chain(blobs, head, str)
    digests = [*(link.indexes[0] for link in links[1:]), head or ""]
    return {
        compute_digest(encode_message(link.blobs)) if link.blobs[2:] else digest: link
        for digest, link in zip(digests, links, strict=False)
    }


async def load_archived_costs(blobs: ReplicaBlobs, head: str | None, account: str | None) -> JobCosts:
    """Return the costs in the ended jobs of `account`, or with None in all of them."""
    totals = Counter[str](), Counter[str]()
    for link in await _read_chain(blobs, head, str):
        if account in (None, link.content):
            for total, costs in zip(totals, (await read_link(blobs, link))[0], strict=True):
                total.update(costs)
    return JobCosts(*totals)


def is_uncovered_continuation(job: JobDescriptor) -> bool:
    """Return whether the account of `job` may lack the costs of the jobs that it continues."""
    return bool(job.origin and job.guarantee and not job.guarantee.covers_origin)


def summarise_client_costs(jobs: Iterable[JobCosts], revocations: LogSet) -> RecordedCosts:
    totals = Counter[str]()
    for costs in itertools.chain.from_iterable(jobs):
        totals.update(costs)
    kept_costs = [cost for subject, cost in totals.items() if f"subject:{subject}" not in revocations]
    return RecordedCosts(summarise_costs(kept_costs), len(totals) - len(kept_costs))


class CostLimit(NamedTuple):
    max_cost: float
    other_costs: Iterable[Mapping[str, float]]
    """By subject, of the other jobs that share the limit."""

    def compute_remainder(self, subject: str) -> float:
        return self.max_cost - sum(costs.get(subject, 0.0) for costs in self.other_costs)
