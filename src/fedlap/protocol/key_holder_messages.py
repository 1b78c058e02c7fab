"""Messages that the key holders' leader serves. Every request is a POST, and safe to repeat."""

import hashlib
from collections.abc import Collection, Iterable
from typing import Annotated, Literal, NamedTuple

import msgspec

from fedlap.protocol.encoding import (
    Count,
    Digest,
    Identifier,
    Message,
    Seconds,
    compute_digest,
    encode_message,
)
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.periods import Periods, parse_period
from fedlap.protocol.privacy import EnvelopeKey, Key, PrivacyPolicy

# For coordinators.
POLICY_PATH = "/key-holder/v1/policy"  # empty -> PolicyReply
COSTS_PATH = "/key-holder/v1/costs"  # CostRequest -> RecordedCosts
KEY_PATH = "/key-holder/v1/keys"  # KeyRequest -> EnvelopeKey
REGISTRATION_PATH = "/key-holder/v1/jobs"  # JobRegistration -> empty
KEY_LIST_PATH = "/key-holder/v1/keys/list"  # KeyListRequest -> KeyList
END_PATH = "/key-holder/v1/jobs/end"  # EndRequest -> empty
RECORDED_RELEASE_PATH = "/key-holder/v1/releases/recorded"  # RoundReference -> RecordedRelease
RELEASE_PATH = "/key-holder/v1/releases"  # ReleaseRequest -> empty, or an earlier Release; 409 if refused
MASK_SUM_PATH = "/key-holder/v1/releases/sum"  # MaskSumRequest -> little-endian words
# For aggregators. An envelope's first verdict is durable before it is sent, and final.
CHECK_PATH = "/key-holder/v1/checks"  # CheckRequest -> CheckReply; 503 "overloaded" if nothing was answered
# For whoever runs the key holders, who may also call KEY_LIST_PATH and END_PATH.
ENROLLED_COUNT_PATH = "/key-holder/v1/enrolments"  # EnrolledCount -> empty


MAX_QUERIES_PER_REQUEST = 1024
MAX_MASK_SUM_COUNT = 2**23

Verdict = Literal["accepted", "envelope", "values", "repeated", "budget"]
"""Refusals: the envelope, its header or its credential is invalid; the norm check failed; the envelope
was checked with another update, or the credential has too many; the client's budget is spent."""


class CostQuantile(NamedTuple):
    """The clients after the previous quantile, up to `last_rank`, have each spent at most `cost`."""

    last_rank: int
    cost: float


CostQuantiles = tuple[CostQuantile, ...]
"""From the highest cost, at rank 1. Further clients have spent nothing."""


class CostRequest(Message, frozen=True):
    account: Annotated[str, msgspec.Meta(max_length=64)] | None = None
    """None is all jobs together."""
    client_ids: Annotated[frozenset[Identifier], msgspec.Meta(max_length=4096)] | None = None
    """None is all clients."""
    periods: Periods = ()
    """A client's cost is then that of the one in which it has spent most."""
    excluded_accounts: Annotated[frozenset[str], msgspec.Meta(max_length=256)] = frozenset()
    lists_clients: bool = False
    """With `client_ids`, the reply has client_costs."""

    def __post_init__(self) -> None:
        for name in self.periods:
            parse_period(name)


class RecordedCosts(Message, frozen=True):
    """They follow from the clients' participation alone, which the coordinators see anyway."""

    quantiles: CostQuantiles = ()
    revoked_count: Count = 0
    """Subjects with a cost that `quantiles` omits, because they are revoked."""
    new_count: Count | None = None
    """Clients that were enrolled after the latest release of any job. None if no release is recorded."""
    periods: tuple[str, ...] = ()
    """All that any job has named."""
    is_sampled: bool = False
    """`quantiles` are extrapolated from a part of the clients."""
    client_costs: dict[str, float] = msgspec.field(default_factory=dict)


class FleetCosts(Message, frozen=True):
    account_costs: RecordedCosts = RecordedCosts()
    """Of the account that the request named."""
    total_costs: CostQuantiles = ()
    """In all jobs, with what those that have not ended reserve. Empty without a limit."""
    is_sampled: bool = False
    """As in RecordedCosts, for total_costs."""
    absent_count: Count = 0
    """Clients that were enrolled while the earlier jobs ran, and have not checked in."""
    fleet_count: Count = 0
    """All enrolled clients, also if the request's eligibility restricts the reply's enrolled_count."""
    present_count: Count = 0
    """Clients that have checked in."""
    origin_entry_digests: tuple[str, ...] | None = None
    """The ledger's entries for all committed rounds behind the requested origin. None if it lacks any."""
    periods: tuple[str, ...] = ()
    """All that any job has named."""
    max_cumulative_cost: float | None = 0.0
    """Under a budget period, a bound on a client's cost in all jobs, with one more for requested periods.
    None if a job had no noise, or if the record of one is lost."""
    origin_budget_count: Count = 1
    """As in FormalGuarantee, for the requested account and periods."""
    max_origin_cost: float | None = None
    """The highest limit of that account's jobs that read any of those periods. None if one is unknown."""


class PolicyReply(Message, frozen=True):
    policy: PrivacyPolicy
    identity_keys: tuple[Key, ...]
    enrolled_count: Count = 0
    """Distinct clients with a credential that is neither expired nor revoked. 0 if unknown."""
    operator_holds_keys: bool = False
    """The key holders' directory is inside the cluster's, or was written before this was recorded."""
    costs: FleetCosts = FleetCosts()
    """The coordinators add them."""


class CredentialSummary(Message, frozen=True):
    revision: Count = 0
    """Grows with each credential and each revocation."""
    subject_revocation_count: Count = 0
    """The revocations of subjects that `expiry_counts` reflects."""
    expiry_counts: tuple[tuple[float, Count], ...] = ()
    """Each Unix time, with the number of clients whose last unrevoked credential expires then."""


class EnrolledCount(Message, frozen=True):
    """The key holders keep the one with the highest `position`."""

    count: Count
    """Every client that was ever enrolled."""
    summary: CredentialSummary = CredentialSummary()

    @property
    def position(self) -> tuple[int, int]:
        return self.count, self.summary.revision

    def count_valid_clients(self, unix_seconds: float, subject_revocation_count: int = 0) -> int:
        """Of `subject_revocation_count`, each one that `summary` lacks counts as one client."""
        expired_count = sum(count for expiry, count in self.summary.expiry_counts if expiry <= unix_seconds)
        revoked_count = max(subject_revocation_count - self.summary.subject_revocation_count, 0)
        return max(self.count - expired_count - revoked_count, 0)


class KeyRequest(Message, frozen=True):
    job_id: Identifier
    lineage_id: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """Of the coordinators' history. A restore changes it."""


class KeyListRequest(Message, frozen=True):
    renewed_digests: tuple[Digest, ...] = ()
    """The descriptors of the caller's jobs that have not ended. Their keys' lifetimes start again."""


class HeldKey(Message, frozen=True):
    name: str
    """`job_id`, with a suffix such as "@2" if another key had that name."""
    job_id: Identifier
    lineage_id: str
    envelope_key: EnvelopeKey


class KeyList(Message, frozen=True):
    keys: tuple[HeldKey, ...]


class JobRegistration(Message, frozen=True):
    """Binds the job's envelope key to this one descriptor."""

    descriptor: bytes
    origin_entry_digests: tuple[str, ...] = ()
    """The ledger's entries on which the job's privacy statement relies."""


class EndRequest(Message, frozen=True):
    """Deletes the keys of jobs, so that nothing of them can be unmasked."""

    envelope_keys: tuple[EnvelopeKey, ...]


class RoundReference(Message, frozen=True):
    descriptor_digest: Digest
    round: Count


_Prefix = Annotated[bytes, msgspec.Meta(min_length=856, max_length=856)]
"""An update's header and envelope. Their digest is the envelope digest."""
_Seed = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]


class UploadHint(Message, frozen=True):
    """An upload has begun, so its mask can be sketched and summed ahead. A hint gets no answer."""

    prefix: _Prefix
    seed: _Seed


class NormQuery(Message, frozen=True):
    update_digest: Digest
    prefix: _Prefix
    seed: _Seed
    verifier_share: Annotated[bytes, msgspec.Meta(min_length=3176, max_length=3176)]
    """The aggregator's, for the points and coefficients that `seed` gives."""
    check_digest: Digest


class CheckRequest(Message, frozen=True):
    round: RoundReference
    queries: Annotated[tuple[NormQuery, ...], msgspec.Meta(max_length=MAX_QUERIES_PER_REQUEST)]
    hints: Annotated[tuple[UploadHint, ...], msgspec.Meta(max_length=MAX_QUERIES_PER_REQUEST)] = ()
    max_wait_seconds: Seconds | None = None
    """For the masks of `queries`. Those that take longer stay in the key holders' queue."""


class CheckResult(Message, frozen=True):
    verdict: Verdict
    credential_tag: str = ""
    """Equal for the accepted updates of one credential in this round. A selection holds one of them."""


class CheckReply(Message, frozen=True):
    results: tuple[CheckResult | None, ...]
    """None for a query that has no verdict yet, and must be sent again."""
    term_id: str = ""
    """It changes when the key holders have lost the earlier hints."""


SELECTION_TAG_SIZE_BYTES = 8


class Selection(Message, frozen=True):
    """Contributions in the form that only the holders of their envelopes can expand."""

    terms_digest: Digest
    """compute_terms_digest of the contributions. It makes the expansion exact, although a tag is short."""
    tags: bytes
    """The concatenated compute_selection_tag of each."""


def compute_terms_digest(contributions: Iterable[Contribution]) -> str:
    """It covers what an envelope determines of a contribution, and does not depend on the order."""
    terms = sorted(
        f"{item.envelope_digest} {item.digest} {item.stripe_count} {item.norm_factor} {item.step_count}"
        for item in contributions
    )
    return compute_digest(encode_message(terms))


def compute_selection_tag(terms_digest: str, envelope_digest: str | None) -> bytes:
    """`terms_digest` is the salt, so that a client cannot prepare two envelopes with one tag."""
    return hashlib.sha256(f"{terms_digest}{envelope_digest}".encode()).digest()[:SELECTION_TAG_SIZE_BYTES]


def create_selection(contributions: Collection[Contribution]) -> Selection:
    digest = compute_terms_digest(contributions)
    return Selection(
        digest, b"".join(compute_selection_tag(digest, x.envelope_digest) for x in contributions)
    )


class ReleaseRequest(Message, frozen=True):
    round: RoundReference
    selection: Selection
    check_digest: Digest
    """compute_check_digest of the masked sums. A selection whose masks have another one is refused."""


class Release(Message, frozen=True):
    """The round's one selection. It differs from a request's if another was recorded first."""

    contributions: tuple[Contribution, ...]
    """The key holders report the subject of an envelope's credential as its client_id."""


class RecordedRelease(Message, frozen=True):
    release: Release | None = None
    released_round: Count = 0
    """The job's latest released round."""


class MaskSumRequest(Message, frozen=True):
    """The words to subtract from the masked sums [start, stop): the masks' sum minus the noise.

    From MaskedScheme.count_released_sums on they hold no mask, and the masked sums count as zero.
    """

    round: RoundReference
    start: Count
    stop: Count
