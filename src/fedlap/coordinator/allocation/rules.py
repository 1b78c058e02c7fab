"""The allocation rules, as pure functions of counts. They read no clock and no progress report.

Each job has a claim on one more client, which weakens as its cohort fills. An idle client goes to the
strongest claim. No job takes a client from another: a donor releases those on which its own claim is weaker.
journal/allocator.md has the alternatives.
"""

import enum
import heapq
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

# Of the cohort. Above a minimum it covers dropouts, and as a hysteresis it keeps clients from alternating.
_MARGIN_SHARE = 0.1


class AllocationState(enum.Enum):
    RUNNING = enum.auto()
    """The job releases clients only at its own commits, and never its minimum."""
    WAITING = enum.auto()
    """The job cannot reach its minimum. It keeps only the clients that no running job needs."""
    TIMED_OUT = enum.auto()
    """Like WAITING, during the backoff that follows its commit timeout."""


class ClientStatus(enum.IntEnum):
    """What a donor knows of an invited client. It releases them in this order."""

    READY = enum.auto()
    """It can train the next round, but has delivered no update yet."""
    PROVEN = enum.auto()
    """It can train the next round, and has delivered an update."""
    LOADING = enum.auto()
    STALLED = enum.auto()


class ClientGroup(NamedTuple):
    """The clients of a donor that are interchangeable."""

    status: ClientStatus
    job_ids: tuple[str, ...]
    """The other jobs that can use them."""


@dataclass(frozen=True, kw_only=True)
class Claim:
    job_id: str
    state: AllocationState
    priority: float
    submitted_at: float
    timeout_count: int
    """The job's commit timeouts since its latest commit."""
    min_count: int
    cohort_size: int
    client_count: int
    """Includes the slow and the hung clients, so that a job gains nothing by disabling them."""

    @property
    def margin_count(self) -> int:
        """After a timeout it is at most that of a cohort whose half is the minimum, as by default."""
        size = min(self.cohort_size, 2 * self.min_count) if self.timeout_count else self.cohort_size
        return int(_MARGIN_SHARE * size)

    @property
    def missing_count(self) -> int:
        """The clients that donors may release for the job. Only idle ones fill the rest of its cohort."""
        target_count = self.min_count + self.margin_count if self.timeout_count else self.cohort_size
        target_count = max(min(target_count, self.cohort_size - self.margin_count), self.min_count)
        return max(target_count - self.client_count, 0)

    def compute_rank(self, count: int) -> tuple[float, ...]:
        """Return the rank of the job's claim on its `count`-th client. The lowest rank is the strongest."""
        order = self.timeout_count, -self.priority, self.submitted_at
        has_minimum = count > self.min_count + self.margin_count
        # After a timeout, a job claims only what one commit needs.
        if self.state is not AllocationState.RUNNING or (self.timeout_count and has_minimum):
            return 4, *order
        # Jobs reach their minimum one after another, because equal shares could leave all below it.
        if not has_minimum:
            return count > self.min_count, *order
        return 2 + (count > self.cohort_size), count / (self.cohort_size * self.priority), self.submitted_at


def _count_clients(groups: Mapping[ClientGroup, int], job_id: str | None = None) -> Counter[ClientStatus]:
    """Count by status the clients that `job_id` can use, or with None all."""
    counts = Counter[ClientStatus]()
    for group, count in groups.items():
        counts[group.status] += count * (job_id is None or job_id in group.job_ids)
    return counts


def _count_working_clients(counts: Counter[ClientStatus]) -> int:
    return counts[ClientStatus.READY] + counts[ClientStatus.PROVEN]


def count_surplus(donor: Claim, groups: Mapping[ClientGroup, int], job_id: str) -> int:
    """Return how many of its clients, `groups`, the donor would release for the minimum of `job_id`."""
    usable_counts = _count_clients(groups, job_id)
    if donor.state is not AllocationState.RUNNING:
        return usable_counts.total()
    max_count = max(_count_working_clients(_count_clients(groups)) - donor.min_count, 0)
    return min(_count_working_clients(usable_counts), max_count) + usable_counts[ClientStatus.STALLED]


def count_replacements(groups: Mapping[ClientGroup, int], receivers: Iterable[Claim]) -> int:
    """Return how many idle clients a donor should invite, to free clients that only it can give."""
    needed_count = sum(
        min(item.missing_count, _count_working_clients(_count_clients(groups, item.job_id)))
        for item in receivers
    )
    counts = _count_clients(groups)
    return max(min(needed_count, _count_working_clients(counts)) - counts[ClientStatus.LOADING], 0)


def allocate_surplus(
    donor: Claim, groups: Mapping[ClientGroup, int], receivers: Iterable[Claim]
) -> Counter[tuple[ClientGroup, str]]:
    """Return how many clients the donor releases, by group and by the id of the receiver."""
    releases, remaining_counts = Counter[tuple[ClientGroup, str]](), dict(sorted(groups.items()))
    kept_counts = _count_clients(groups)

    def can_release(status: ClientStatus, receiver: Claim, count: int) -> bool:
        if donor.state is not AllocationState.RUNNING:
            return True
        if status in (ClientStatus.LOADING, ClientStatus.STALLED):
            return status is ClientStatus.STALLED and count <= receiver.min_count
        working_count = _count_working_clients(kept_counts)
        if (kept_counts[status] if status is ClientStatus.PROVEN else working_count) <= donor.min_count:
            return False
        count += receiver.margin_count * (count > receiver.min_count + receiver.margin_count)
        return receiver.compute_rank(count) < donor.compute_rank(working_count)

    claims = {item.job_id: item for item in receivers if item.missing_count}
    heap = sorted((item.compute_rank(item.client_count + 1), key, 1) for key, item in claims.items())
    while heap:
        _, job_id, number = heapq.heappop(heap)
        receiver = claims[job_id]
        count = receiver.client_count + number
        usable_groups = (key for key, size in remaining_counts.items() if size and job_id in key.job_ids)
        if group := next((key for key in usable_groups if can_release(key.status, receiver, count)), None):
            releases[group, job_id] += 1
            remaining_counts[group] -= 1
            kept_counts[group.status] -= 1
            if number < receiver.missing_count:
                heapq.heappush(heap, (receiver.compute_rank(count + 1), job_id, number + 1))
    return releases
