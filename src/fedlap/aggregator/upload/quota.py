"""Each job's part of the spool, so that one job's uploads never take the space of another's. No I/O."""

import math
import time
from collections.abc import Callable, Mapping
from typing import NamedTuple, TypeVar

from fedlap.aggregator.upload.spool import Spool

# The highest weight of an aggregator. It also covers the random spread of the clients.
_RESERVED_SHARE_FACTOR = 1.5
IDLE_SECONDS = 60.0
"""A job is idle this long after its last deadline and its last request for space."""

KeyT = TypeVar("KeyT")


class SpoolClaim(NamedTuple):
    round_bytes: int
    update_bytes: int
    """A smaller quota holds nothing."""
    is_receiving: bool


class SpoolQuota:
    """An upload reserves its whole size, so an admitted one can finish."""

    def __init__(self, spool: Spool, report_lost_updates: Callable[[], None]) -> None:
        self.spool = spool
        self.report_lost_updates = report_lost_updates
        """Call it after dropping updates whose clients may have been told "received"."""
        self.limit_bytes = 0
        self.planned_bytes = 0
        """The limit that it would have with uploads arriving, and in its turn."""
        self.is_running = True
        self.is_active = True
        self.needed_at = self.queued_at = time.monotonic()
        """Its last deadline or request, and since when it has waited for its turn on a small spool."""
        self._deadline_round = 0
        self.reserved_bytes = 0
        self.peak_bytes = 0
        """The highest reserved_bytes."""

    def record_need(self, needed_at: float) -> None:
        self.needed_at = max(self.needed_at, needed_at)

    def record_deadline(self, round_number: int, deadline: float) -> None:
        """Only a round's first deadline counts, because one below min_updates is extended without end."""
        if round_number > self._deadline_round:
            self._deadline_round = round_number
            self.record_need(deadline)

    def has_capacity(self, size_bytes: int) -> bool:
        """The spool may lack it too, while another job exceeds a quota that has just been lowered."""
        return self.reserved_bytes + size_bytes <= self.limit_bytes and self.spool.has_capacity(size_bytes)

    def reserve_bytes(self, size_bytes: int) -> None:
        self.spool.reserved_bytes += size_bytes
        self.reserved_bytes += size_bytes
        self.peak_bytes = max(self.peak_bytes, self.reserved_bytes)

    def release_bytes(self, size_bytes: int) -> None:
        self.reserve_bytes(-size_bytes)


def estimate_upload_count(cohort_size: int, aggregator_count: int) -> int:
    """Return how many of a round's uploads one aggregator must have space for."""
    return min(math.ceil(_RESERVED_SHARE_FACTOR * cohort_size / max(aggregator_count, 1)), cohort_size)


def divide_spool(limit_bytes: int, demands: Mapping[KeyT, int]) -> dict[KeyT, int]:
    """Return max-min fair shares of `limit_bytes`. A surplus is divided in proportion to `demands`."""
    shares, remaining_bytes = dict[KeyT, int](), limit_bytes
    for job_id in sorted(demands, key=demands.__getitem__):
        shares[job_id] = min(demands[job_id], remaining_bytes // (len(demands) - len(shares)))
        remaining_bytes -= shares[job_id]
    total_demand = sum(demands.values())
    return {key: share + remaining_bytes * demands[key] // total_demand for key, share in shares.items()}


def assign_quotas(limit_bytes: int, claims: Mapping[SpoolQuota, SpoolClaim]) -> None:
    """Divide the spool among the active jobs, or among as many as get one update's space each.

    The others may use what one round of each of those leaves.
    """
    now, demands = time.monotonic(), dict[SpoolQuota, int]()
    for quota, claim in claims.items():
        quota.record_need(now if claim.is_receiving else -math.inf)
        quota.is_active = quota.is_running and now <= quota.needed_at + IDLE_SECONDS
        quota.queued_at = quota.queued_at if quota.is_active else now
    for quota in sorted(claims, key=lambda quota: quota.queued_at):
        shares = divide_spool(limit_bytes, demands | {quota: claims[quota].round_bytes})
        if quota.is_active and (
            not demands or all(shares[key] >= claims[key].update_bytes for key in shares)
        ):
            demands[quota] = claims[quota].round_bytes
    shares = divide_spool(limit_bytes, demands)
    others = {quota: claim.round_bytes for quota, claim in claims.items() if quota not in demands}
    for quota, share in (shares | divide_spool(max(limit_bytes - sum(demands.values()), 0), others)).items():
        quota.limit_bytes = quota.planned_bytes = share
    for quota, round_bytes in others.items():
        share = divide_spool(limit_bytes, demands | {quota: round_bytes})[quota]
        quota.planned_bytes = share if share >= claims[quota].update_bytes else limit_bytes
