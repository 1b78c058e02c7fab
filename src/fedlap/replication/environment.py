"""What the protocol needs from outside. The deterministic simulation replaces exactly these and the clock."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Protocol

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.messages import Record, ReplicaState, Request
from fedlap.replication.storage.blob_graph import Links

MIN_DISTANT_SECONDS = 0.02
"""From this round-trip time, a peer is worth more writes and connections for fewer round trips."""


@dataclass(frozen=True)
class Membership:
    """The fixed set of replicas, in the same order on every node."""

    node_ids: tuple[str, ...]
    own_id: str

    @property
    def peer_ids(self) -> tuple[str, ...]:
        return tuple(node_id for node_id in self.node_ids if node_id != self.own_id)

    @property
    def majority_count(self) -> int:
        return len(self.node_ids) // 2 + 1

    @property
    def own_index(self) -> int:
        return self.node_ids.index(self.own_id)

    def get_epoch_owner(self, epoch: int) -> str:
        """Each epoch belongs to one node, so two candidates never choose the same epoch."""
        return self.node_ids[epoch % len(self.node_ids)]

    def choose_epoch(self, highest_epoch: int) -> int:
        """Return an epoch above `highest_epoch` that this node owns."""
        node_count = len(self.node_ids)
        return (highest_epoch // node_count + 1) * node_count + self.own_index


class Disk(Protocol):
    """Writes are atomic, are durable when they return, and raise OSError on failure."""

    async def read_state(self) -> tuple[int, Record]:
        """Return the promised epoch and the record. A missing or corrupt file reads as empty."""

    async def read_committed_record(self) -> Record:
        """Return a record that an earlier process knew to be committed, or an empty one."""

    def has_damaged_state(self) -> bool:
        """Return whether those two reads met a file that exists, but is corrupt or unreadable."""

    def has_unreadable_record(self) -> bool:
        """Return whether a record file failed to load with an I/O error, so that it may be intact."""

    async def is_damaged_state_readable(self) -> bool:
        """Return whether one such file can be read now."""

    async def write_promise(self, epoch: int) -> None: ...

    async def write_record(self, record: Record) -> None: ...

    async def write_committed_record(self, record: Record) -> None: ...

    async def write_probe(self) -> int:
        """Make a small write durable, to learn whether the disk makes progress. Return its free bytes."""

    async def list_blobs(self) -> set[str]: ...

    async def find_missing_blobs(self, digests: Collection[str]) -> set[str]:
        """Return the absent `digests`. The others are durable."""

    async def read_links(self, digest: str) -> Links | None:
        """Return the references of an index blob, or None if it is absent. A damaged copy is absent."""

    async def measure_blobs(self, digests: Collection[str]) -> int:
        """Return the total size in bytes of those `digests` that are present."""

    async def verify_inherited_blobs(self, digests: Collection[str]) -> None:
        """Discard the corrupt ones among the `digests` that an earlier process stored."""

    async def discard_if_corrupt(self, digest: str) -> bool:
        """Count the blob as absent unless it is readable and matches `digest`. Return whether it is."""


class PeerStoppedError(UnavailableError):
    """The peer's host refuses the connection, so its process does not run."""


class Network(Protocol):
    """Requests and downloads raise UnavailableError when the peer is unreachable or refuses."""

    async def send_request(self, peer_id: str, request: Request) -> ReplicaState:
        """The caller applies the timeout."""

    async def download_blob(self, peer_id: str, digest: str) -> None:
        """Store the peer's blob durably. Raise NotFoundError, IntegrityError, or OSError of the disk."""

    def get_round_trip_seconds(self, peer_id: str) -> float:
        """Return the shortest of the latest exchanges with the peer, or 0 before the first."""
