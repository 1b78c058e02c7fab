"""The replicated record, and the messages between replicas."""

from typing import Literal

import msgspec

from fedlap.protocol.encoding import Count, Digest, Message, Seconds
from fedlap.replication.storage.blob_graph import Links

# A replica that ignored index blobs, lineages or exclusions would lose data, so each raised this version.
REPLICA_PATH = "/node/v4/replica"  # POST Envelope -> ReplicaState


class Fork(Message, frozen=True):
    """The records of the lineage `lineage_id`, up to `position`."""

    lineage_id: str
    position: tuple[Count, Count]


class Lineage(Message, frozen=True):
    """One history of records. Epochs and positions are comparable only within it."""

    id: str = ""
    """Random. It is empty in records of releases before 0.4.0."""
    origin: Literal["start", "restore", "upgrade"] = "start"
    forks: tuple[Fork, ...] = ()
    """The histories that this one continues, the oldest first."""
    is_provisional: bool = False
    """No leader has written a record of this lineage yet."""


class Term(Message, frozen=True):
    """The records of one leader, from its takeover at `first_index`."""

    first_index: Count
    id: str
    """Random, because replicas that were all rolled back use their epochs again."""
    follows_restart: bool = False
    """A voter had followed no leader since its start. Only such a term can continue an outdated record."""


class Exclusion(Message, frozen=True):
    """Replicas that count in no quorum. The others, its members, are at least a majority."""

    node_ids: tuple[str, ...] = ()
    stage: Count = 0
    """A replica ignores `node_ids` from stage 1. Stage 2 shows that every member does."""


class Record(Message, frozen=True):
    """The whole service state. A record replaces every record of its lineage with a lower position."""

    epoch: Count
    index: Count
    blobs: tuple[Digest, ...]
    payload: bytes | None
    indexes: tuple[Digest, ...] = ()
    """Index blobs. Whatever they reference, transitively, is live like `blobs`."""
    lineage: Lineage = Lineage()
    terms: tuple[Term, ...] = ()
    """The latest terms that led to this record, its own last, and all earlier ones with `follows_restart`."""
    exclusion: Exclusion = Exclusion()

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
    blobs: tuple[Digest, ...] = ()
    """Asks for `has_unreferenced_blob` and `unreferenced_blobs`."""
    is_stopping: bool = False
    """The sender is about to stop, so a leader excludes absent replicas at once."""
    starts_lease: bool = False
    """The sender may copy the returned record, so the replica postpones the deletion of its blobs."""
    leased_position: tuple[Count, Count] | None = None
    """The sender still copies the record at this position, and renews its lease."""
    padding: str = ""
    """The reply repeats it, so that both directions carry a full-size packet."""
    probed_ids: tuple[str, ...] = ()
    """Asks for `reachable_ids`."""


class Prepare(Message, frozen=True, tag="prepare"):
    """Promise durably to refuse epochs below `epoch`, and return the record."""

    epoch: Count
    lineage_id: str


class Accept(Message, frozen=True, tag="accept"):
    """Fetch the blobs of `record`, then store it durably."""

    record: Record
    is_committed: bool = False
    """A majority has stored `record`. The replica saves that fact durably too."""
    commit_tokens: tuple[str, ...] = ()
    """A replica whose `recovery_token` is still one of these completes the majority by storing `record`."""
    added_blobs: tuple[Digest, ...] = ()
    """Blobs that the previous record lacks. The network may deliver them with this request."""


class Prefetch(Message, frozen=True, tag="prefetch"):
    """Fetch `blobs` from the leader of `epoch`, ahead of the record that will reference them."""

    epoch: Count
    blobs: tuple[Digest, ...]


class Heartbeat(Message, frozen=True, tag="heartbeat"):
    epoch: Count
    lineage_id: str
    timeout_seconds: Seconds = 0.0
    """Silence that followers tolerate from this leader, if longer than their own minimum."""
    committed_index: Count = 0
    """Index of the latest record that this leader has committed."""
    has_progress: bool = False
    """This leader has committed a version while a majority was on time. See LatenessWatch.record_progress."""
    absence_counts: dict[str, Count] = msgspec.field(default_factory=dict)
    """By unresponsive replica, the heartbeat intervals since it answered any leader."""
    nonvoter_ids: tuple[str, ...] = ()
    """Replicas that are excluded, or that this leader has not seen recover and may still exclude."""


class Resign(Message, frozen=True, tag="resign"):
    """The leader of `epoch` has stopped, so an election need not wait for a timeout."""

    epoch: Count
    successor_id: str | None = None
    """This replica campaigns at once, and the others after a delay."""


class VerifyBlob(Message, frozen=True, tag="verify_blob"):
    """The sender downloaded a corrupt copy of `digest` from the receiver."""

    digest: Digest


Request = Query | Prepare | Accept | Prefetch | Heartbeat | Resign | VerifyBlob


class RecordDelta(Message, frozen=True):
    base_digest: Digest
    parts: tuple[bytes | tuple[Count, Count], ...]
    """Literal fields, and ranges of the base's fields."""


class Envelope(Message, frozen=True):
    request: Request
    record_delta: RecordDelta | None = None
    """Stands for the record of an Accept."""
    blobs: tuple[bytes, ...] = ()
    """The small ones of its `added_blobs`, each in the zlib format."""
    blob_sizes: dict[Digest, Count] = msgspec.field(default_factory=dict)
    """Of the others, or of those of a Prefetch, in bytes."""


class ReplicaState(Message, frozen=True):
    """The reply to every request: the replica's state after the request took effect or was refused."""

    node_id: str
    incarnation: str
    """Changes whenever the replica may have forgotten an acknowledgement."""
    start_id: str
    """Random for each process."""
    is_recovered: bool
    lineage_id: str
    promised_epoch: Count
    position: tuple[Count, Count]
    leader_epoch: Count | None
    """Epoch of the leader or candidate that the replica considers alive."""
    record: Record = EMPTY_RECORD
    """Filled in for Prepare, and for a Query with `includes_record`."""
    disk_stall_seconds: Seconds = 0.0
    cannot_download: bool = False
    """The latest request to the leader of `leader_epoch`, or download from it, failed."""
    committed_position: tuple[Count, Count] = (0, 0)
    """Of the latest record of `lineage_id` that the replica knows to be committed."""
    salvaged_record: Record = EMPTY_RECORD
    """With `record`, if that is lost: the latest record that the replica had known to be committed."""
    has_unreferenced_blob: bool = False
    """One of the Query's `blobs` is not live in the replica's record."""
    unix_seconds: int | None = None
    """The replica's clock. Only the choice of a leader depends on it."""
    disk_latency_seconds: Seconds = 0.0
    """The highest `disk_stall_seconds` during the latest probes."""
    has_followed_leader: bool = False
    """Since its start, the process has led or followed an epoch whose takeover was committed."""
    has_disk_error: bool = False
    suspects_leader: bool = False
    """The leader of `leader_epoch` has recently exceeded the replica's timeout."""
    has_damaged_state: bool = False
    """The replica has no record, and found a state file that is corrupt or unreadable."""
    exclusion: Exclusion = Exclusion()
    recovery_token: str = ""
    """Changes with `incarnation`, and whenever a peer may have recovered from this replica's record."""
    is_commit_saved: bool = False
    """The replica has saved durably that its record is committed."""
    unreferenced_blobs: tuple[Digest, ...] = ()
    """Those of the Query's `blobs` that are not live. It is empty while an index blob is unread."""
    free_bytes: Count | None = None
    """On the replica's disk, at its latest probe."""
    padding: str = ""
    reachable_ids: tuple[str, ...] = ()
    """Those of the Query's `probed_ids` that are recovered, and have answered a Query with `padding`."""
    has_failed_link_probe: bool = False
    """The latest periodic request to any leader failed. `cannot_download` lasts until the next download."""
