"""Leases that keep the blobs of a replaced record while a peer copies that record. No I/O."""

from dataclasses import dataclass, field

from fedlap.replication.storage.blob_graph import GraphChange

LEASE_SECONDS = 15.0
MIN_FREE_BYTES = 256 * 2**20
"""A lease ends when `free_bytes` falls below this, or below half of its value at the lease's start."""


@dataclass
class _Lease:
    expiry_time: float
    min_free_bytes: int
    released_blobs: set[str] = field(default_factory=set)
    """Blobs of the leased record that a later record has released."""
    later_blobs: set[str] = field(default_factory=set)
    """Live blobs that a later record has added."""


class BlobLeases:
    """A lease only postpones deletion. The copying replica still requires every blob of its record."""

    def __init__(self) -> None:
        self._leases: dict[tuple[int, int], _Lease] = {}
        """By the position of the leased record."""
        self.reserve_bytes = 0
        """The space that the next commits need. Every lease ends when `free_bytes` falls below it."""

    def start_lease(self, position: tuple[int, int], now: float, free_bytes: int | None) -> None:
        """`position` must be that of the current record."""
        self._leases.setdefault(position, _Lease(now, max(MIN_FREE_BYTES, (free_bytes or 0) // 2)))
        self.renew_lease(position, now)
        self.expire_leases(now, free_bytes)

    def renew_lease(self, position: tuple[int, int], now: float) -> None:
        if lease := self._leases.get(position):
            lease.expiry_time = now + LEASE_SECONDS

    def expire_leases(self, now: float, free_bytes: int | None) -> None:
        self._leases = {
            position: lease
            for position, lease in self._leases.items()
            if now < lease.expiry_time
            and (free_bytes is None or free_bytes >= max(lease.min_free_bytes, self.reserve_bytes))
        }
        if not self._leases:
            self.reserve_bytes = 0

    @property
    def has_leases(self) -> bool:
        return bool(self._leases)

    def end_leases(self) -> bool:
        """Return whether a lease kept any blob."""
        leases, self._leases = self._leases, {}
        return any(lease.released_blobs for lease in leases.values())

    def observe_change(self, change: GraphChange) -> None:
        for lease in self._leases.values():
            lease.released_blobs |= change.released - lease.later_blobs
            lease.later_blobs |= change.added
            lease.later_blobs -= change.released

    def is_leased(self, digest: str) -> bool:
        return any(digest in lease.released_blobs for lease in self._leases.values())
