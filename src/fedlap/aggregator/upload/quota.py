"""Each job's part of the spool, so that one job's uploads never take the space of another's. No I/O."""

import math
from collections.abc import Callable, Mapping

from fedlap.aggregator.upload.spool import Spool

# The highest weight of an aggregator. It also covers the random spread of the clients.
_RESERVED_SHARE_FACTOR = 1.5


class SpoolQuota:
    """An upload reserves its whole size, so an admitted one can finish."""

    def __init__(self, spool: Spool, report_lost_updates: Callable[[], None]) -> None:
        self.spool = spool
        self.report_lost_updates = report_lost_updates
        """Call it after dropping updates whose clients may have been told "received"."""
        self.limit_bytes = 0
        self.reserved_bytes = 0
        self.peak_bytes = 0
        """The highest reserved_bytes."""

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


def divide_spool(limit_bytes: int, demands: Mapping[str, int]) -> dict[str, int]:
    """Return max-min fair shares of `limit_bytes`. A surplus is divided in proportion to `demands`."""
    shares, remaining_bytes = dict[str, int](), limit_bytes
    for job_id in sorted(demands, key=demands.__getitem__):
        shares[job_id] = min(demands[job_id], remaining_bytes // (len(demands) - len(shares)))
        remaining_bytes -= shares[job_id]
    total_demand = sum(demands.values())
    return {key: share + remaining_bytes * demands[key] // total_demand for key, share in shares.items()}
