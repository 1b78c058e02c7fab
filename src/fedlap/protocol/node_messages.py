"""Messages between coordinators and aggregators, except those of a seal.

Whatever concerns a job is keyed by its id.
"""

import msgspec

from fedlap.protocol.announcements import CheckInBatch, CheckInUpdate
from fedlap.protocol.cdn import CdnSettings
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.encoding import Digest, Identifier, Message
from fedlap.protocol.log import LogReference

# Served by every coordinator.
REGISTER_PATH = "/node/v1/aggregators"  # POST AggregatorAddress, once a second; GET -> Registrations
NODE_BLOB_PATH = "/node/v1/blobs/{digest}"  # GET, with Range
STOP_HOLD_PATH = "/node/v1/stop-hold"  # Also served by key holders: POST -> see runtime/stop_hold.py

ENDED_JOB_PATH = "/node/v1/ended-jobs/{job_id}"  # Served by the leader: GET -> JobView, or 404 once expired
ADDRESS_NOTICE_PATH = "/node/v1/address-notice"  # POST AddressNotice -> empty
EXCHANGE_PATH = "/node/v1/exchange"  # Served by aggregators: POST ExchangeRequest -> ExchangeReply


class Registration(Message, frozen=True):
    address: AggregatorAddress
    token_id: str


class JobView(Message, frozen=True):
    job_id: Identifier
    descriptor_digest: Digest
    manifest_digests: LogReference[Digest]
    """Every announced version, from 0."""
    open_rounds: tuple[int, ...]
    """Rounds that accept uploads. The aggregator drops the updates of all other rounds."""
    is_restored: bool = False
    """A restore ended the job, so the former data directories may hold later versions."""


class ClusterView(Message, frozen=True):
    """Committed state."""

    epoch: int
    jobs: dict[str, JobView] = msgspec.field(default_factory=dict)
    """The jobs that are running or paused, and the last few that have ended."""
    ended_job_ids: LogReference[Identifier] = msgspec.field(default_factory=LogReference)
    """Finished and cancelled jobs. Their rounds never open again."""
    cdn: CdnSettings | None = None


class RoundProgress(Message, frozen=True):
    round: int
    new_client_ids: tuple[str, ...]
    """Clients with a complete and valid update, in arrival order, from the request's cursor."""
    active_upload_count: int
    """Uploads whose body is arriving now, or that await their admission or their norm check."""
    refusal_counts: dict[str, int] = msgspec.field(default_factory=dict)
    """Refusals by reason while this was the oldest open round."""
    sum_size_bytes: int = 0
    selection_size: int = 0
    """Updates in the latest selection of any leader, or 0 before the first."""
    check_delay_seconds: float = 0.0
    """How long the oldest complete upload has awaited its norm check."""
    merged_ids: frozenset[str] = frozenset()
    """The clients whose update is only in the sums and takes no spool space, or is about to be."""


class JobProgress(Message, frozen=True):
    rounds: tuple[RoundProgress, ...]
    """The open rounds, in order."""
    storage_problem: str | None = None
    """Why this aggregator's disk can take no further update of the oldest round."""
    can_merge_updates: bool = False
    """A merge would free spool space. It is measured together with `storage_problem`."""
    spool_limit_bytes: int = 0
    """The job's quota. 0 is AggregatorStatus.spool_limit_bytes."""
    incarnation: str | None = None
    """Replaces the aggregator's for this job, and changes whenever updates of the job are dropped."""
    spool_bytes: int = 0


class AggregatorStatus(Message, frozen=True):
    incarnation: str
    jobs: dict[str, JobProgress] = msgspec.field(default_factory=dict)
    spool_bytes: int = 0
    busy_share: float = 0.0
    """Busy share of the host's CPUs or of the event loop since the previous status, whichever is higher."""
    transferred_bytes: int = 0
    """Uploads and downloads since the start of this incarnation."""
    spool_limit_bytes: int = 0
    is_stopping: bool = False
    """It exits once the rounds of its updates are committed, and counts as draining until then."""
    disk_problem: str | None = None
    """The failure of a probe of its disk."""
    coordinator_problem: str | None = None
    """Why its own requests get through to no coordinator."""
    grant_refusal: str | None = None
    """The error with which most key holders refuse its token."""
    key_holder_problem: str | None = None
    """Why no key holder answers it."""
    unix_seconds: float | None = None
    """The aggregator's clock."""
    is_disk_hung: bool = False

    def get_incarnation(self, job_id: str) -> str:
        return (job_id in self.jobs and self.jobs[job_id].incarnation) or self.incarnation

    @property
    def rounds(self) -> list[RoundProgress]:
        """Those of all jobs."""
        return [progress for job in self.jobs.values() for progress in job.rounds]

    @property
    def storage_problem(self) -> str | None:
        """That of any job."""
        return next((job.storage_problem for job in self.jobs.values() if job.storage_problem), None)


class MergeRequest(Message, frozen=True):
    """Frees spool space. A merged update cannot be subtracted, so only one aggregator may merge it."""

    round: int
    client_ids: frozenset[str]
    """The updates to merge."""
    duplicate_ids: frozenset[str] = frozenset()
    """The updates to drop, because another aggregator holds them too."""


class AddressNotice(Message, frozen=True):
    """The sender's address, which replaces the one in the aggregator's settings until it restarts."""

    url: str


class RecordUpdate(Message, frozen=True):
    """The part of an exchange's request that has the committed state."""

    view: ClusterView
    blobs: tuple[bytes, ...] = ()
    """Small blobs that `view` names, which spares the aggregator their download."""


class UploadQuery(Message, frozen=True):
    """The part of an exchange's request for whatever holds the updates. AggregatorStatus answers it."""

    cursors: dict[str, dict[int, int]] = msgspec.field(default_factory=dict)
    """Per job and round, how many entries of the arrival order the leader already has."""
    merges: dict[str, MergeRequest] = msgspec.field(default_factory=dict)


class ExchangeRequest(Message, frozen=True, kw_only=True):
    """An aggregator refuses an (epoch, number) that is not its highest. It applies the parts in order."""

    epoch: int
    number: int
    lineage_id: str = ""
    """An aggregator that has followed another lineage first discards all of its state."""
    record: RecordUpdate | None = None
    """Sent until the aggregator has acknowledged it."""
    uploads: UploadQuery = msgspec.field(default_factory=UploadQuery)
    check_ins: CheckInUpdate = msgspec.field(default_factory=CheckInUpdate)


class ExchangeReply(Message, frozen=True):
    status: AggregatorStatus
    check_ins: CheckInBatch
