"""Messages between a client and the service. docs/protocol.md describes the exchanges."""

import re
from typing import Annotated, Literal

import msgspec

from fedlap.protocol.attributes import Attributes
from fedlap.protocol.cdn import CdnAccess
from fedlap.protocol.encoding import Count, Digest, Identifier, Message, Seconds, SiteName
from fedlap.protocol.errors import ForbiddenError
from fedlap.protocol.job import FORMAT_VERSION
from fedlap.protocol.privacy import BudgetReport

CHECK_IN_PATH = "/v1/check-in"
UPLOAD_PATH = "/v1/uploads/{digest}"
BLOB_PATH = "/v1/blobs/{digest}"
REVISION_PATH = "/v1/revisions/{digest}/{source}"
"""`source` is the digest of a revision of the same block (a jump patch), "full" (a patch from
nothing) or "raw" (the block's bytes)."""

TICKET_HEADER = "Fedlap-Ticket"
UPLOAD_LENGTH_HEADER = "Upload-Length"
UPLOAD_OFFSET_HEADER = "Upload-Offset"
CONNECTION_LIMIT_HEADER = "Fedlap-Connections"
"""In an aggregator's reply to an upload or a download: the connections that a client's transfer may use."""
MAX_TRANSFER_CONNECTIONS = 8
MAX_UNQUEUED_UPLOAD_BYTES = 2**20
"""A larger upload starts with a GET, which a busy aggregator holds until it admits the upload."""

IDLE_CHECK_IN_ALPN = "fedlap-idle"
"""Offered beside http/1.1 by a connection that carries only an uninvited client's check-in."""
MAX_CHECK_IN_SIZE_BYTES = 2**14

MAX_WAIT_SECONDS = 25.0
"""Longest hold of a check-in, below the idle timeout of common proxies."""
MAX_MANIFESTS_PER_REPLY = 128
MAX_REFUSAL_LENGTH = 500
MAX_RETRY_SECONDS = 6 * 3600.0
"""Longest time until an uninvited client's next check-in."""
MAX_OTHER_JOB_COUNT = 32

_ByteRate = Annotated[float, msgspec.Meta(ge=1, le=1e12)]


class PaceReport(Message, frozen=True):
    """The client's latest speed measurement, from a finished or a running round."""

    round: Count
    train_seconds: Annotated[float, msgspec.Meta(gt=0, le=1e7)]
    """Projected compute-path time of a whole round of local_steps, with set-up and correction."""
    delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e7)] = 0.0
    """From the end of a round until its update is encoded. The next round runs meanwhile."""


RefusalReason = Literal["load_error", "no_credential", "policy", "trainer_error"]


class JobRefusal(Message, frozen=True):
    """Why the client cannot take part in CheckIn.job_id."""

    reason: RefusalReason
    """The model does not load, the credential is missing or expired, the policy forbids the job, or the
    trainer has raised. A private job never gets "trainer_error", because a chat may be the cause."""
    message: Annotated[str, msgspec.Meta(max_length=MAX_REFUSAL_LENGTH)] = ""
    """Untrusted text for the operator."""


class CheckIn(Message, frozen=True, gc=False):
    # The leader keeps one per invited client. It is in no cycle, so the garbage collector can skip it.
    job_id: Identifier | None = None
    """The job that the fields up to state_tag describe. Absent on first contact."""
    manifest_version: Annotated[int, msgspec.Meta(ge=-1, le=2**53)] = -1
    """Highest version whose manifest the client has verified."""
    pending_bytes: Count | None = None
    """Bytes still to download to reach manifest_version. Absent while the model is not usable."""
    loading_bytes: Count | None = None
    """The same while pending_bytes is absent. An invitation is kept only while one of them decreases."""
    is_available: bool = True
    """False gives up the invitation: the device is unplugged or has no examples."""
    has_examples: bool = True
    """False if is_available is False only for lack of examples in job_id. Another job may find some."""
    refusal: JobRefusal | None = None
    """Sent with is_available = False, in every check-in for as long as the cause lasts."""
    is_credential_refused: bool = False
    """The key holders answered "envelope", and have accepted no update with this credential since."""
    is_invited: bool = False
    """The previous reply was an invitation, or the finished job's final version is not installed yet."""
    suspension_seconds: Seconds = 0.0
    """The system may suspend the client while its downloads continue. It stays invited for up to an hour."""
    contributed_rounds: Count = 0
    """Rounds of this job for which the client delivered an update. Low counts are invited first."""
    budget: BudgetReport | None = None
    """In a private job."""
    pace: PaceReport | None = None
    """From the running round, or else the last."""
    finished_pace: PaceReport | None = None
    """The measured time of the last finished round, scaled to local_steps. Shown to the operator."""
    upload_bytes_per_second: _ByteRate | None = None
    """Measured from the bytes that the peer has acknowledged."""
    download_bytes_per_second: _ByteRate | None = None
    """As measured."""
    state_tag: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """state_tag of the previous reply. The request is held while the tag is current."""
    wait_seconds: Seconds = 0.0
    """Longest time to hold the request, capped at 25 s."""
    attributes: Attributes = msgspec.field(default_factory=dict)
    """Facts about the device, never derived from its chats. They include `release` and the capabilities."""
    task_end_seconds: Seconds | None = None
    """Time from this request until the system ends the client's task, if that is known."""
    declined_job_ids: Annotated[tuple[Identifier, ...], msgspec.Meta(max_length=MAX_OTHER_JOB_COUNT)] = ()
    """Other jobs than job_id for which a refusal, a spent budget or a lack of examples lasts."""
    other_job_rounds: Annotated[dict[Identifier, Count], msgspec.Meta(max_length=MAX_OTHER_JOB_COUNT)] = (
        msgspec.field(default_factory=dict)
    )
    """contributed_rounds of other jobs than job_id."""
    # A value from a factory is always encoded.
    format_version: int = msgspec.field(default_factory=lambda: FORMAT_VERSION)
    """7. A request with another format, or none, is never invited."""

    @property
    def is_job_declined(self) -> bool:
        return self.refusal is not None or not self.has_examples

    def for_other_job(self, job_id: str | None) -> "CheckIn":
        """Return the first contact that the client would send to `job_id`, or with None to any job."""
        declined_ids, rounds = self.declined_job_ids, self.other_job_rounds
        if self.job_id is not None and self.is_job_declined:
            declined_ids = (*declined_ids, self.job_id)[-MAX_OTHER_JOB_COUNT:]
        if self.job_id is not None and self.contributed_rounds:
            rounds = dict([*rounds.items(), (self.job_id, self.contributed_rounds)][-MAX_OTHER_JOB_COUNT:])
        return CheckIn(
            is_available=self.is_available or self.is_job_declined,
            contributed_rounds=rounds.get(job_id or "", 0),
            upload_bytes_per_second=self.upload_bytes_per_second,
            download_bytes_per_second=self.download_bytes_per_second,
            attributes=self.attributes,
            task_end_seconds=self.task_end_seconds,
            declined_job_ids=declined_ids,
            other_job_rounds=rounds,
        )


class Assignment(Message, frozen=True):
    round: int
    block: int
    """The index of the block to train."""
    base_version: int
    base_digest: Digest
    ticket: str
    """Opaque. It is the Fedlap-Ticket header of this round's upload."""
    deadline_seconds: float | None = None
    """Time from this reply until the upload must be complete. If it is absent, train every step."""
    transfer_seconds: float | None = None
    """A patch download and an upload that take this long together cost the client no training time."""
    max_stripes: int | None = None
    """Further stripes exceed the aggregators' disks, or too few links carry them for the minimum sum size."""
    step_count: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """The round's budget, if most clients lack the examples for local_steps."""


class AggregatorAddress(Message, frozen=True):
    node_id: Identifier
    """Enters the hash that spreads the clients over the aggregators."""
    url: str
    incarnation: str
    """Changes when updates are lost. One that an absent incarnation received must be sent again."""
    is_draining: bool = False
    """Keeps the updates that it has, but takes no new ones."""
    weight: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    """Its share of the clients, relative to the other aggregators' weights."""
    site: SiteName = ""
    """A client prefers the aggregators of the site that is nearest to it."""
    site_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0
    """The share of its site's clients that should do so. It is below 1 while the site lacks an aggregator."""


class JobAnnouncement(Message, frozen=True):
    job_id: Identifier
    descriptor_digest: Digest
    """The blob of the JobDescriptor."""
    latest_version: int
    latest_digest: Digest
    is_finished: bool = False
    manifests: tuple[str, ...] = ()
    """Manifests after the request's manifest_version, in order. The UTF-8 bytes are what is hashed."""


class RecordPosition(Message, frozen=True):
    """The committed record that a reply describes. (epoch, sequence) orders the replies of one lineage."""

    epoch: Count
    sequence: Count
    cluster_id: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """Constant for a cluster. Positions of different clusters are not comparable."""
    lineage_id: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """Names one history of the cluster. A restore begins another, whose positions are not comparable."""

    def precedes(self, other: "RecordPosition") -> bool:
        is_lower = (self.epoch, self.sequence) < (other.epoch, other.sequence)
        return is_lower and (self.cluster_id, self.lineage_id) == (other.cluster_id, other.lineage_id)


class LinkRates(Message, frozen=True):
    """Bytes per second."""

    upload: _ByteRate
    download: _ByteRate
    """Of patches and other files."""


class CheckInReply(Message, frozen=True):
    is_invited: bool
    """True: catch up to the latest version and keep a check-in open. False: close all connections."""
    position: RecordPosition | None = None
    """A client ignores a reply that precedes one that it has accepted, across jobs and restarts."""
    state_tag: str = ""
    """Opaque. The next request repeats it."""
    retry_after_seconds: float = 0.0
    """When an uninvited client checks in again. It includes jitter."""
    job: JobAnnouncement | None = None
    """Present for an invited client, and for a previously invited one when the job has finished."""
    assignments: tuple[Assignment, ...] = ()
    """All open rounds to which the client is assigned, in round order."""
    aggregators: tuple[AggregatorAddress, ...] = ()
    """If it is empty, keep the previous list."""
    download_urls: tuple[str, ...] = ()
    """Caches to prefer to the aggregators for downloads."""
    cdn: CdnAccess | None = None
    """Preferred to those. It gets no token."""
    next_announcement_seconds: float | None = None
    """Longest hold of the next check-in. A client suspects the server only after it."""
    fleet_rates: LinkRates | None = None
    """The median client's, from which a client estimates the rates that it has not measured."""
    stall_timeout_seconds: float = 10.0
    """A transfer or an overdue check-in without progress for this long moves to another server."""
    has_leader: bool = True
    """False if the aggregator has lost contact with the leader. Its lineage may then be a former one."""
    refused_digest: Digest | None = None
    """The descriptor of the job that the request refuses, unless that job has ended."""
    is_refusal_deferred: bool = False
    """The request reports a spent budget, but a round that the client has paid for is not committed."""
    open_job_ids: tuple[Identifier, ...] = ()
    """Those of the request's job_id and other_job_rounds that have not ended. The others can be deleted."""
    message: str | None = None
    """Why the service can never invite this client: the request has another format_version."""


class Ticket(Message, frozen=True):
    """A client's right to upload in a round. It needs no signature: aggregators know the round's cohort."""

    job_id: Identifier
    round: int
    client_id: Identifier
    base_digest: str = ""
    """From the announcement. Unknown once the round has closed."""

    def encode(self) -> str:
        """Return Assignment.ticket, which is opaque to clients."""
        return f"{FORMAT_VERSION}/{self.client_id}/{self.job_id}/{self.round}"

    @classmethod
    def decode(cls, text: str, client_id: str) -> "Ticket":
        pattern = rf"{FORMAT_VERSION}/(.+)/([\w.-]{{1,64}})/([1-9][0-9]{{0,8}})"
        if (match := re.fullmatch(pattern, text, re.ASCII)) is None:
            raise ForbiddenError("the ticket is missing or was not issued by this service")
        if match[1] != client_id:
            raise ForbiddenError(f"the ticket was issued to another client than {client_id}")
        return cls(match[2], int(match[3]), client_id)


UploadStatus = Literal["counted", "stale", "round_closed", "invalid", "received", "partial"]


class UploadReply(Message, frozen=True):
    """Answer (status 200) to PUT and GET on UPLOAD_PATH."""

    status: UploadStatus
    incarnation: str
    offset: int = 0
    """For "partial": the number of leading bytes that the aggregator holds."""
    held_ranges: tuple[tuple[Count, Count], ...] = ()
    """For "partial": the (start, stop) ranges past `offset` that it also holds, in order."""
    reason: str | None = None
    """For "invalid": base, size, digest, weight, values, format, envelope, repeated or budget."""
    message: str | None = None
    retry_after_seconds: Seconds = 0.0
    """The client repeats its GET after it. For "partial": above 0 while the upload or its receipt must wait.
    For "received": above 0 while the key holders may yet refuse the update."""
