"""Messages that change the revocation list, and that copy it from its owner to the other nodes."""

from typing import Annotated

import msgspec

from fedlap.protocol.encoding import Message

REVOCATIONS_PATH = "/operator/v1/revocations"  # POST Revocation -> RevocationReply
LIST_PATH = "/node/v1/revocations"  # POST ListUpdate -> ListStatus; GET -> ListStatus
CHUNK_PATH = "/node/v1/revocations/{chunk_id}"  # GET -> Chunk
DEVICE_ENTRIES_PATH = "/node/v1/revoked-devices"  # POST DeviceEntryRequest -> DeviceEntries, for an issuer
VIEWER_STATUS_PATH = "/node/v1/viewer-status"  # POST ViewerQuery -> ViewerStatus, for an issuer
RETURN_PATH = "/key-holder/v1/revocations"  # POST Chunk -> empty, once its entries are committed
COPY_PATH = "/key-holder/v1/revocation-copies"  # POST SavedCopy -> empty

MAX_BATCH_LENGTH = 20_000
MAX_MESSAGE_SIZE_BYTES = 32 * 2**20
_ChunkId = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}\Z")]


class Revocation(Message, frozen=True):
    entry: str | None = None
    entries: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_BATCH_LENGTH)] = ()
    wait_seconds: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """After this long, answer 202 if the committed entries are not in force yet. None waits for that."""
    is_recorded: bool = False
    """The caller stores the entries too, so a single key holder does not await a coordinator's copy."""


class RevocationReply(Message, frozen=True):
    remaining_seconds: float = 0.0
    """With status 202: the entries are in force after this long, whatever fails meanwhile."""
    later_machine_ids: tuple[str, ...] = ()
    """Admitted machines with a higher serial than a before:ID of the request."""


class Chunk(Message, frozen=True):
    """A part of the list. Any node can pass it on, but only a replica can sign it."""

    entries: tuple[str, ...]
    signature: str
    endorsements: dict[str, str] = msgspec.field(default_factory=dict)
    """Those of the signer's credentials, for a leader whose record predates the signer's authority."""


class Lease(Message, frozen=True):
    """The time for which a node may admit clients and users under the list that came with it."""

    start_time: float
    """The `local_time` of an earlier ListStatus."""
    duration_seconds: float
    is_complete: bool = True
    """False while a restored cluster collects the aggregators' chunks. It then admits only nodes."""
    cdn_key_digest: str | None = None
    """compute_key_digest of the key for which an aggregator may accept signatures. None accepts any."""


class ListUpdate(Message, frozen=True):
    chunk_ids: tuple[str, ...] = ()
    """The whole list. `lease` and `obsolete_ids` apply only on a node that has all of them."""
    lease: Lease | None = None
    chunks: tuple[Chunk, ...] = ()
    obsolete_ids: tuple[str, ...] = ()
    """Chunks whose entries are in the list."""


class ListStatus(Message, frozen=True):
    local_time: float
    """The node's monotonic clock."""
    chunk_ids: tuple[_ChunkId, ...] = ()
    has_unread_files: bool = False
    """A stored chunk is unreadable, so a later status may have further ones."""
    foreign_chunk_ids: tuple[_ChunkId, ...] = ()
    """Stored chunks of another cluster, which the node does not apply. A restore may collect them."""


class SavedCopy(Message, frozen=True):
    chunk_ids: tuple[str, ...] = ()
    """The chunks of a single key holder that a coordinator has on its disk."""


class ViewerQuery(Message, frozen=True):
    subject: str
    token_id: str


class ViewerStatus(Message, frozen=True):
    is_revoked: bool


class DeviceEntryRequest(Message, frozen=True):
    chunk_ids: tuple[str, ...] = ()
    """The chunks whose entries the issuer has."""


class DeviceEntries(Message, frozen=True):
    chunk_ids: tuple[str, ...]
    """The whole list."""
    entries: dict[str, tuple[str, ...]]
    """For some of the chunks that the issuer lacks: their device: and before:issuer entries, and from a key
    holder also the subject: entries."""
    unix_seconds: float | None = None
    """The node's clock."""
