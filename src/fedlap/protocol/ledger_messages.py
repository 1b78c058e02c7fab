"""The entries of the key holders' cost ledger, and the requests that query or merge it."""

import hashlib
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from fedlap.protocol.encoding import Count, Digest, Identifier, Message, compute_digest, encode_message
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.periods import Periods

# For coordinators.
COVERAGE_PATH = "/key-holder/v1/costs/coverage"  # CoverageRequest -> Coverage
# For whoever runs the key holders.
CHARGES_PATH = "/key-holder/v1/costs/charges"  # ChargeChunk -> StagedCharges
MERGE_PATH = "/key-holder/v1/costs/merge"  # MergeRequest -> empty

COST_TOLERANCE = 1e-9
"""Relative. The rounding of a sum of costs depends on their order."""
MAX_COVERAGE_CLIENT_COUNT = 4096
MAX_MERGE_ENTRY_COUNT = 8192

EntryKind = Literal["release", "unreleased", "total"]
_Name = Annotated[str, msgspec.Meta(max_length=64)]


def hash_client_id(client_id: str) -> int:
    """Return 64 uniform bits. Two clients with equal hashes would share one budget, which exposes neither."""
    return int.from_bytes(hashlib.blake2b(client_id.encode(), digest_size=8).digest())


def compute_entry_digest(content: object) -> str:
    return compute_digest(encode_message(content))[:32]


def compute_selection_digest(contributions: Iterable[Contribution]) -> str:
    return compute_entry_digest(sorted(item.digest for item in contributions))


class LedgerEntry(Message, frozen=True, kw_only=True):
    """One immutable group of charges. The ledger is a set of them, so a merge is a union."""

    kind: EntryKind
    """The charges of a released round; those of a round that was open when its key was deleted, which count
    only while no release of the round is known; or a whole job's, from a record before format 4."""
    digest: _Name
    """For a release, compute_selection_digest. Otherwise it identifies the charges."""
    nonce: Annotated[str, msgspec.Meta(max_length=16)] = ""
    """Random for a release: key holders on an old disk can release one selection again, with other noise."""
    account: _Name
    descriptor_digest: _Name
    round: Count = 0
    periods: Periods = ()
    previous_id: _Name = ""
    """For a release, that of the job's previous round."""
    record_counts: dict[str, int] = msgspec.field(default_factory=dict)
    """For a total, the job's version vector. Another total of the job with a higher one replaces it."""
    charge_count: Count = 0

    @property
    def id(self) -> str:
        return self.digest + self.nonce


class CoverageRequest(Message, frozen=True):
    """Asks whether the ledger has the costs of some committed rounds."""

    account: _Name
    entry_digests: tuple[_Name, ...] = ()
    """Each must be that of an entry. A release's entry implies those of the job's earlier rounds."""
    client_costs: Annotated[dict[Identifier, float], msgspec.Meta(max_length=MAX_COVERAGE_CLIENT_COUNT)] = (
        msgspec.field(default_factory=dict)
    )
    """The account's entries of the kind "total" must charge each client at least this much."""


class Coverage(Message, frozen=True):
    is_covered: bool
    total_digests: tuple[str, ...] = ()
    """Of the account's entries of the kind "total"."""


class ChargeChunk(Message, frozen=True):
    rows: bytes
    """Of key_holder.charge_runs.CHARGE_DTYPE. The column `entry` is an index into MergeRequest.entries."""


class StagedCharges(Message, frozen=True):
    digest: Digest


class MergeRequest(Message, frozen=True):
    """Entries of another history of these key holders."""

    entries: Annotated[tuple[LedgerEntry, ...], msgspec.Meta(max_length=MAX_MERGE_ENTRY_COUNT)]
    chunk_digests: tuple[Digest, ...]
    """Of all their charges."""
