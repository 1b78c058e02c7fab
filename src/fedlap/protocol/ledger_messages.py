"""The entries of the key holders' cost ledger, and the requests that query or merge it."""

import hashlib
from collections.abc import Iterable
from datetime import date
from typing import Annotated, Literal

import msgspec

from fedlap.protocol.encoding import Count, Digest, Identifier, Message, compute_digest, encode_message
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.periods import Periods

# For coordinators.
COVERAGE_PATH = "/key-holder/v1/costs/coverage"  # CoverageRequest -> Coverage
JOB_RECORDS_PATH = "/key-holder/v1/costs/jobs"  # empty -> RecordedJobs
# For whoever runs the key holders.
CHARGES_PATH = "/key-holder/v1/costs/charges"  # ChargeChunk -> StagedCharges
MERGE_PATH = "/key-holder/v1/costs/merge"  # MergeRequest -> empty

COST_TOLERANCE = 1e-9
"""Relative. The rounding of a sum of costs depends on their order."""
MAX_COVERAGE_CLIENT_COUNT = 4096
MAX_MERGE_ENTRY_COUNT = 8192
PLAIN_UPDATES_DIGEST = "plain-updates"
"""The descriptor_digest of one entry that stands for all plain jobs, which the key holders never see."""

EntryKind = Literal["release", "unreleased", "total", "job"]
_Name = Annotated[str, msgspec.Meta(max_length=64)]


def hash_client_id(client_id: str) -> int:
    """Return 64 uniform bits. Two clients with equal hashes would share one budget, which exposes neither."""
    return int.from_bytes(hashlib.blake2b(client_id.encode(), digest_size=8).digest())


def compute_entry_digest(content: object) -> str:
    return compute_digest(encode_message(content))[:32]


def compute_selection_digest(contributions: Iterable[Contribution]) -> str:
    return compute_entry_digest(sorted(item.digest for item in contributions))


class CostLimits(Message, frozen=True):
    """What the key holders enforce for a private job from its descriptor, whatever the policy becomes."""

    account_cost: Annotated[float, msgspec.Meta(gt=0)]
    """For a client's cost in the job's account and periods."""
    total_cost: Annotated[float, msgspec.Meta(gt=0)] | None = None
    """For a client's cost in all accounts and the job's periods."""


class LedgerEntry(Message, frozen=True, kw_only=True):
    """One immutable group of charges. The ledger is a set of them, so a merge is a union."""

    kind: EntryKind
    """The charges of a released round; those of a round that was open when its key was deleted, which count
    only while no release of the round is known; a whole job's, from a record before format 4; or no charge,
    but the record of a job whose key was deleted after the release of `round`."""
    digest: _Name
    """For a release, compute_selection_digest. Otherwise it identifies the charges."""
    nonce: Annotated[str, msgspec.Meta(max_length=16)] = ""
    """Random for a release: key holders on an old disk can release one selection again, with other noise."""
    account: _Name
    """Empty for a job without noise."""
    descriptor_digest: _Name
    round: Count = 0
    periods: Periods = ()
    previous_id: _Name = ""
    """For a release, that of the job's previous round."""
    record_counts: dict[str, int] = msgspec.field(default_factory=dict)
    """For a total, the job's version vector. Another total of the job with a higher one replaces it."""
    charge_count: Count = 0
    is_merged: bool = False
    """Another history has charged it, against limits that lacked this history's costs."""
    budget_start: date | None = None
    """For a release of a job without periods, compute_budget_start of the key holders' confirmed time."""
    term_id: _Name = ""
    """For a release, the term of the leader that wrote it. Empty for a single key holder."""
    complete_term_ids: tuple[_Name, ...] = ()
    """For a job's first release in a term, the earlier terms of which its history has every commit."""
    job_id: _Name = ""
    limits: CostLimits | None = None
    """Both for the kind "job". There are no limits without noise, or for a key of release 0.5.0."""

    @property
    def id(self) -> str:
        return self.digest + self.nonce


class RecordedJob(Message, frozen=True, kw_only=True):
    """What the ledger and the keys show of one job."""

    descriptor_digest: str
    account: str
    periods: Periods = ()
    job_id: str = ""
    """Empty if the job ended in release 0.5.0 or earlier."""
    limits: CostLimits | None = None
    released_round: Count = 0
    branch_count: Count = 0
    """The histories in which it has released a sum with noise."""
    is_merged: bool = False
    """As in LedgerEntry, for any of its releases."""
    has_key: bool = False

    @property
    def is_unused(self) -> bool:
        return not (self.has_key or self.released_round or self.branch_count)


class RecordedJobs(Message, frozen=True):
    jobs: tuple[RecordedJob, ...] = ()
    has_all_jobs: bool = False
    """See KeyHolderState."""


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
    has_all_jobs: bool = True
    """Of that history. See KeyHolderState."""
