"""Messages of a seal. Aggregators serve them all, as POST."""

import msgspec

from fedlap.protocol.encoding import Count, Identifier, Message, Seconds
from fedlap.protocol.manifest import Contribution

# For the leader.
FREEZE_PATH = "/node/v1/seal/freeze"  # SealLabel -> FreezeReply
SELECT_PATH = "/node/v1/seal/select"  # SelectRequest -> empty
REDUCE_PATH = "/node/v1/seal/reduce"  # RangeRequest -> encoded sums over all holders, or PeerFailure as JSON
UNFREEZE_PATH = "/node/v1/seal/unfreeze"  # SealLabel -> empty
DROP_PATH = "/node/v1/seal/drop"  # DropRequest -> empty
# For the other holders of the selection.
PARTIAL_SUM_PATH = "/node/v1/seal/partial-sum"  # RangeRequest -> encoded sums, or PeerFailure as JSON

MAX_RANGE_SUM_COUNT = 2**20
RANGE_SUM_COUNT = 2**19
"""Of the leader's requests. One connection sends 2 MiB in one round trip, but not 4 MiB."""


class SealLabel(Message, frozen=True):
    """Fencing label. An aggregator refuses a lower (epoch, attempt) than the highest that it has seen."""

    job_id: Identifier
    round: int
    epoch: int
    attempt: int
    """Increases with every seal of an epoch, across rounds and jobs."""
    selection_digest: str = ""
    """Digest of the ContributorList. Empty until the leader has selected."""
    lineage_id: str = ""
    """Of the leader. Epochs of two lineages are not comparable."""


class FreezeReply(Message, frozen=True):
    incarnation: str
    contributions: tuple[Contribution, ...]
    credential_tags: dict[str, str] = msgspec.field(default_factory=dict)
    """The key holders' tag by update digest."""
    merged_ids: frozenset[str] = frozenset()
    """The clients whose update this aggregator cannot subtract from its sums."""
    ages_seconds: tuple[float, ...] = ()
    """For each of `contributions`, the time since it was complete."""


class DropRequest(Message, frozen=True):
    """Deletes updates, so that their clients send them again."""

    label: SealLabel
    """Its seal ends."""
    client_ids: tuple[str, ...]


class SelectRequest(Message, frozen=True):
    label: SealLabel
    client_ids: tuple[str, ...]
    """The subset of the FreezeReply that this aggregator's sum must contain. It may be empty."""
    source_urls: dict[str, str]
    """By node id, the aggregators with a non-empty part of the selection."""
    selection_size: Count
    """Updates in all parts."""
    timeout_seconds: Seconds
    """For one request to another holder."""
    source_sites: dict[str, str] = msgspec.field(default_factory=dict)


class RangeRequest(Message, frozen=True):
    label: SealLabel
    start: Count
    stop: Count
    other_ids: tuple[Identifier, ...] = ()
    """For a partial sum: further holders of the receiver's site, whose sums it adds to its own."""

    @property
    def rotation(self) -> int:
        """Differs between consecutive ranges. Each round takes the same paths, whose connections are open."""
        return self.start // RANGE_SUM_COUNT


class PeerFailure(Message, frozen=True):
    """The reducer did not get the sums of `node_id`."""

    node_id: str
    message: str
