"""The replicated record, and the messages between replicas."""

from fedlap.protocol.encoding import Count, Digest, Message, Seconds
from fedlap.replication.storage.blob_graph import Links

# Version 1 had no index blobs. A replica that ignored them would acknowledge a record without its history.
REPLICA_PATH = "/node/v2/replica"  # POST Envelope -> ReplicaState
ETCD_GENERATION_PATH = "/node/v1/etcd-generation"  # POST EtcdGeneration -> EtcdGeneration


class Record(Message, frozen=True):
    """The whole service state. A record replaces every record with a lower position."""

    epoch: Count
    index: Count
    blobs: tuple[Digest, ...]
    payload: bytes | None
    indexes: tuple[Digest, ...] = ()
    """Index blobs. Whatever they reference, transitively, is live like `blobs`."""
    restore_epoch: Count = 0
    """Set in a record from a backup: an epoch above all those of the cluster that was lost."""

    @property
    def links(self) -> Links:
        return Links(self.indexes, self.blobs)

    @property
    def position(self) -> tuple[int, int]:
        return self.epoch, self.index


EMPTY_RECORD = Record(0, 0, (), None)


class Query(Message, frozen=True, tag="query"):
    """Read the replica's state. A recovering replica answers from its disk."""

    includes_record: bool = False


class Prepare(Message, frozen=True, tag="prepare"):
    """Promise durably to refuse epochs below `epoch`, and return the record."""

    epoch: Count


class Accept(Message, frozen=True, tag="accept"):
    """Fetch the blobs of `record`, then store it durably."""

    record: Record


class Prefetch(Message, frozen=True, tag="prefetch"):
    """Fetch `blobs` from the leader of `epoch`, ahead of the record that will reference them."""

    epoch: Count
    blobs: tuple[Digest, ...]


class Heartbeat(Message, frozen=True, tag="heartbeat"):
    epoch: Count
    timeout_seconds: Seconds = 0.0
    """Silence that followers tolerate from this leader, if longer than their own minimum."""
    committed_index: Count = 0
    """Index of the latest record that this leader has committed."""


class Resign(Message, frozen=True, tag="resign"):
    """The leader of `epoch` has stopped, so an election need not wait for a timeout."""

    epoch: Count


class VerifyBlob(Message, frozen=True, tag="verify_blob"):
    """The sender downloaded a corrupt copy of `digest` from the receiver."""

    digest: Digest


Request = Query | Prepare | Accept | Prefetch | Heartbeat | Resign | VerifyBlob


class Envelope(Message, frozen=True):
    request: Request


class ReplicaState(Message, frozen=True):
    """The reply to every request: the replica's state after the request took effect or was refused."""

    incarnation: str
    """Changes whenever the replica may have forgotten an acknowledgement."""
    is_recovered: bool
    promised_epoch: Count
    position: tuple[Count, Count]
    leader_epoch: Count | None
    """Epoch of the leader or candidate that the replica considers alive."""
    record: Record = EMPTY_RECORD
    """Filled in for Prepare, and for a Query with `includes_record`."""
    disk_stall_seconds: Seconds = 0.0
    cannot_download: bool = False
    """The latest request to the leader of `leader_epoch`, or download from it, failed."""


class EtcdGeneration(Message, frozen=True):
    generation: Count
