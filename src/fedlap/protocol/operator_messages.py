"""Messages of the operator API, served by the leader."""

import reprlib
from typing import Annotated, Literal

import msgspec

from fedlap.protocol.eligibility import Eligibility, describe_eligibility
from fedlap.protocol.encoding import Count, Digest, Identifier, Message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.funnel import describe_loss
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.layout import ModelLayout
from fedlap.protocol.periods import Periods, parse_period
from fedlap.protocol.statistics import Gain, JobQuality, RoundStatistics
from fedlap.protocol.timeline import RoundPhases, RoundTimeline

JOBS_PATH = "/operator/v1/jobs"  # POST JobSubmission -> JobStatus; GET -> JobList
JOB_PATH = "/operator/v1/jobs/{job_id}"  # GET -> JobStatus
JOB_ACTION_PATH = "/operator/v1/jobs/{job_id}/{action}"  # POST pause, resume or cancel -> JobStatus
SUBMISSION_CHECK_PATH = "/operator/v1/submission-checks"  # POST JobSubmission -> SubmissionCheck
OPERATOR_BLOB_PATH = "/operator/v1/blobs/{digest}"  # PUT stages a blob; GET with Range; HEAD
BLOB_SEGMENT_PATH = "/operator/v1/blobs/{digest}/segments"  # PUT ?offset=N&size_bytes=TOTAL -> StagedSize
POLICY_PATH = "/operator/v1/policy"  # GET with a PolicyQuery, or POST PolicyQuery -> PolicyReply
ELIGIBLE_CLIENTS_PATH = "/operator/v1/eligible-clients"  # POST EligibilityQuery -> EligibleClients
DRAIN_PATH = "/operator/v1/aggregators/drain"  # POST DrainRequest -> empty
NODE_STATUS_PATH = "/operator/v1/node"  # GET -> CoordinatorStatus; every coordinator answers
COMMANDS_PATH = "/operator/v1/commands"  # GET -> CommandCount
HEALTH_FALLBACK_QUERY = {"fallback": "health"}
"""For status and metrics: a node that cannot confirm its revocations reports its health, and not 503."""

JobPhase = Literal["queued", "running", "paused", "finished", "cancelled"]

MAX_CLOCK_SKEW_SECONDS = 300.0
"""Between replicas. Each judges the expiry of tokens by its own clock."""
MAX_BLOB_SIZE_BYTES = 16 * 2**30
MAX_SEGMENT_SIZE_BYTES = 8 * 2**20
MAX_SUBMISSION_SIZE_BYTES = 16 * 2**20
MAX_IDEMPOTENCY_KEY_LENGTH = 255
# An upload slower than this counts as stalled.
_MIN_STAGING_BYTES_PER_SECOND = 100_000
_MIN_STAGING_TIMEOUT_SECONDS = 30.0


def compute_staging_timeout(size_bytes: int) -> float:
    return _MIN_STAGING_TIMEOUT_SECONDS + size_bytes / _MIN_STAGING_BYTES_PER_SECOND


class BlobSegment(Message, frozen=True):
    """The query of BLOB_SEGMENT_PATH."""

    offset: Count
    size_bytes: Annotated[int, msgspec.Meta(ge=0, le=MAX_BLOB_SIZE_BYTES)]
    """Of the whole blob."""


class StagedSize(Message, frozen=True):
    size_bytes: Count
    """The offset of the next segment. A segment with another offset is ignored."""


class ImportedModel(Message, frozen=True):
    layout: ModelLayout
    block_digests: tuple[Digest, ...]


def list_blob_sizes(model: ImportedModel) -> list[tuple[str, int]]:
    """Return the digest and the declared size in bytes of each block and asset."""
    return [
        *zip(model.block_digests, (block.size_bytes for block in model.layout.blocks), strict=False),
        *((asset.digest, asset.size_bytes) for asset in model.layout.stored_assets),
    ]


class VersionReference(Message, frozen=True):
    job_id: Identifier
    version: int | None = None
    """None is the last version, and is refused unless the job has ended."""


InheritedKey = Literal["max_length", "periods"]


class JobSubmission(Message, frozen=True):
    """Exactly one of `model` (with staged blobs) and `origin` is set."""

    job_id: Identifier
    """Chosen by the caller, so that a retry creates no second job."""
    spec: JobSpec
    model: ImportedModel | None = None
    origin: VersionReference | None = None
    idempotency_key: str | None = None
    """If it is set, the leader derives the job's id from it, and does not use `job_id`."""
    after_job_id: Identifier | None = None
    """The job stays queued until that one has ended."""
    batch_id: Identifier | None = None
    """A submitter's evaluations with the same value count as one in `retained_job_count`."""
    compiled_template: str | None = None
    """The content of fedlap_template.json, which is added unless the origin or the candidate has it."""
    inherited_keys: tuple[InheritedKey, ...] = ()
    """The fields of `spec` that an evaluation takes from its candidate. A repetition may differ in them."""


class ReceivedSubmission(JobSubmission, frozen=True, kw_only=True):
    """A request with an `idempotency_key` needs no `job_id`."""

    job_id: Identifier = ""


def validate_idempotency_key(key: str | None) -> None:
    if key is not None and not (0 < len(key) <= MAX_IDEMPOTENCY_KEY_LENGTH and key.isprintable()):
        raise InvalidInputError(
            f"idempotency_key must have 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} printable characters; "
            f"got {reprlib.repr(key)}"
        )


class SubmissionCheck(Message, frozen=True):
    descriptor: JobDescriptor | None = None
    """The job as it would run, unless it exists or its model is yet to be staged."""


class EligibilityQuery(Message, frozen=True):
    eligibility: Eligibility = msgspec.field(default_factory=dict)
    by: str | None = None


class PolicyQuery(Message, frozen=True):
    eligibility: Eligibility = msgspec.field(default_factory=dict)
    account: str | None = None
    origin: str | None = None
    periods: Periods = ()

    def __post_init__(self) -> None:
        for name in self.periods:
            parse_period(name)


class CommandQuery(Message, frozen=True):
    """The query of JOB_ACTION_PATH and DRAIN_PATH."""

    command_id: str
    """New for each command, and the same in its retries."""
    command_count: Count | None = None
    """From COMMANDS_PATH. The command is refused as `fenced` if another one has been recorded since."""


class CommandCount(Message, frozen=True):
    command_count: Count


class LossDetail(Message, frozen=True):
    error: float = 0.0
    """The standard deviation of the loss's privacy noise."""
    has_diverged: bool = False
    """Most clients' losses were not finite."""


class RoundSummary(msgspec.Struct, frozen=True, kw_only=True):
    round: int
    block: int
    committed_unix_seconds: float
    commit_seconds: float
    """From the earlier of the deadline and the last delivery until the blobs are durable on the leader."""
    step_seconds: dict[str, float] = msgspec.field(default_factory=dict)
    """The steps from that start, in order. "store" and "replicate" are added with the next record."""
    train_seconds: float | None
    """The median client's time for the round's steps. Under a guarantee it is scheduled, and partly idle."""
    assigned_count: int
    counted_count: int
    step_budget: int | None = None
    """The steps that the round asked of each client, if fewer than local_steps."""
    scheduled_steps: int | None = None
    """The steps for which the counted updates had time. Formats before 5 have it in `counted_steps`."""
    counted_steps: int | None = None
    """The steps that ran on real examples, from `statistics`. None if the privacy noise hides it."""
    prefetching_count: int
    patch_size_bytes: int
    refusal_counts: dict[str, int]
    statistics: RoundStatistics | None = None
    """None in a job of a format before 5."""
    train_loss: float | None = None
    train_detail: LossDetail = LossDetail()
    diverged_count: int = 0
    gain: Gain | None = None
    """Of the evaluation that the round reports, from its reports so far."""
    held_out_loss: float | None = None
    initial_held_out_loss: float | None = None
    """Only formats before 5 have these: the losses of this version and, in round 1, of version 0."""
    held_out_detail: LossDetail = LossDetail()
    initial_held_out_detail: LossDetail = LossDetail()
    released_share: float | None = None
    """Only in a masked job: the share of the trained stripes that at least min_sum_size updates held."""
    was_paused: bool = False
    """The job was paused while the round was open, so the time since the previous commit is no period."""
    phases: RoundPhases | None = None
    """None in a round of an earlier release."""

    def create_timeline(self) -> RoundTimeline | None:
        if self.phases is None:
            return None
        close_unix_seconds = self.committed_unix_seconds - self.commit_seconds
        return RoundTimeline(
            **msgspec.structs.asdict(self.phases),
            round=self.round,
            close_seconds=round(close_unix_seconds - self.phases.opened_unix_seconds, 2),
            commit_seconds=round(max(sum(self.step_seconds.values()), self.commit_seconds), 3),
            step_seconds=self.step_seconds,
        )


class RefusalSummary(msgspec.Struct, frozen=True):
    """Clients that cannot take part in a job."""

    reason: str
    """A key of funnel.LOSS_REASONS."""
    client_count: int
    message: str
    """Untrusted text from the clients."""
    is_estimate: bool = False

    def describe_refusal(self) -> str:
        text = describe_loss(self.reason, self.client_count, self.is_estimate)
        return f"{text}: {self.message}" if self.message else f"{text}."


class OpenRoundStatus(msgspec.Struct, frozen=True, kw_only=True):
    round: int
    block: int
    assigned_count: int
    delivered_count: int
    deadline_seconds: float | None


class JobProgress(msgspec.Struct, frozen=True):
    wait_seconds: float
    """Since the job's start, latest commit or resumption."""
    max_wait_seconds: float
    lacks_clients: bool = False
    """Fewer than min_updates clients are in contact."""

    @property
    def is_overdue(self) -> bool:
        return self.wait_seconds > self.max_wait_seconds


class JobStatus(msgspec.Struct, frozen=True, kw_only=True):
    job_id: str
    spec: JobSpec
    phase: JobPhase
    reason_code: str
    reason: str
    """Why the job is in this phase, or what its oldest open round waits for."""
    submitted_unix_seconds: float
    submitter: str | None = None
    started_unix_seconds: float | None = None
    """None while the job is queued, and for a job that release 0.1.0 started."""
    descriptor_digest: Digest
    latest_version: int
    manifest_digests: tuple[Digest, ...] = ()
    """Empty in a JobList, like `history`."""
    progress: JobProgress | None = None
    """Only while the job runs."""
    open_rounds: tuple[OpenRoundStatus, ...] = ()
    plan_reasons: tuple[str, ...] = ()
    """Why the period, the cohort and the invitations are what they are."""
    client_refusals: tuple[RefusalSummary, ...] = ()
    client_faults: tuple[str, ...] = ()
    """Describes each fault that affects a large share of the clients."""
    history: tuple[RoundSummary, ...] = ()
    privacy: str = ""
    quality: JobQuality = JobQuality()
    accepted_version: int = 0
    """The last round that was open when the job was resumed after a divergence."""
    expired_job_ids: tuple[str, ...] = ()
    """The ended jobs that this job's submission deleted, because of `retained_job_count`."""
    awaited_job_ids: tuple[str, ...] = ()
    """The job stays queued until these have ended."""
    origin: str | None = None
    """The JOB@VERSION that the job continues."""
    losses: tuple[str, ...] = ()
    """What damaged files have cost the job. An export that needs such a file fails."""

    def describe_targeting(self) -> list[str]:
        """Return a line each for the eligibility and the priority, unless they have their defaults."""
        lines = (
            [f"Eligibility: {describe_eligibility(self.spec.eligibility)}"] if self.spec.eligibility else []
        )
        return lines + [f"Priority: {self.spec.priority:g}"] * (self.spec.priority != 1)


class JobList(Message, frozen=True):
    jobs: tuple[JobStatus, ...]


class DrainRequest(Message, frozen=True):
    node_id: Identifier
    is_draining: bool = True


class AggregatorHealth(msgspec.Struct, frozen=True, kw_only=True):
    node_id: str
    url: str
    site: str = ""
    is_live: bool
    is_draining: bool
    held_update_count: int
    held_job_ids: tuple[str, ...] = ()
    """The jobs of which it holds complete or incomplete uploads."""
    """Updates of open rounds. A draining aggregator can stop once this is 0."""
    spool_bytes: int
    eviction_reason: str | None = None
    is_check_overdue: bool = False
    """A complete upload has awaited the key holders for more than a stall timeout."""
    storage_problem: str | None = None
    """Why it can store no further update."""
    disk_problem: str | None = None
    coordinator_problem: str | None = None
    """Why its own requests get through to no coordinator."""
    has_other_history: bool = False
    """It ignores the leader, because it has followed one that a majority of the coordinators' disks lacks."""
    grant_refusal: str | None = None
    key_holder_problem: str | None = None
    """Why no key holder answers it."""
    unix_seconds: float | None = None
    """The aggregator's clock, extrapolated from its latest answer."""


class Resignation(msgspec.Struct, frozen=True):
    """Why a leader that a majority still followed gave up its epoch."""

    code: Literal[
        "disk_stalled",
        "disk_failed",
        "unreachable_from_followers",
        "no_aggregator_reachable",
        "no_key_holder_reachable",
        "handover_requested",
        "grant_refused",
        "clock_skewed",
        "processor_starved",
    ]
    message: str
    age_seconds: float = 0.0


ConflictReason = Literal["minority", "other_lineage", "other_branch", "lost_record", "unreadable_record"]
"""Too few disks hold the data; other replicas hold another lineage, or a branch of this one; no disk
has an intact record; or read errors hide this replica's lineage."""


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True):
    node_id: str
    role: Literal["recovering", "follower", "leader"]
    promised_epoch: int
    record_epoch: int
    record_index: int
    missing_blob_count: int
    leader_id: str | None
    lost_blobs: tuple[str, ...] = ()
    """The digests of the first few missing blobs of which no reachable peer has an intact copy either."""
    possible_holder_ids: tuple[str, ...] = ()
    """The unreachable peers that may have one of `lost_blobs`."""
    awaited_peer_ids: tuple[str, ...] = ()
    """Peers without which recovery or a commit cannot proceed."""
    silent_peer_ids: tuple[str, ...] = ()
    """Reported by the leader only: peers that do not answer its heartbeats, or are recovering."""
    disk_stall_seconds: float = 0.0
    """How long the oldest unfinished write to the replica's disk has lasted."""
    resignation: Resignation | None = None
    """The replica's latest resignation, if it is recent."""
    restore_conflict_ids: tuple[str, ...] = ()
    """Replicas that halt this one's recovery: their data may be the latest, but belongs to no majority."""
    conflict_reason: ConflictReason | None = None
    committed_position: tuple[int, int] = (0, 0)
    """The epoch and index of the latest record that the replica knows to be committed."""
    lineage_id: str = ""
    disk_error: str | None = None
    """The error of the latest write, unless a later one succeeded."""
    peer_lag_seconds: dict[str, float] = msgspec.field(default_factory=dict)
    """Reported by the leader only: for how long each follower that is behind has lacked a commit."""
    unix_seconds: float | None = None
    """The replica's clock."""
    sites: dict[str, str] = msgspec.field(default_factory=dict)
    """By node id, for every replica of its group that has a site."""
    excluded_ids: tuple[str, ...] = ()
    """Replicas that count in no majority, according to this replica's record."""
    is_exclusion_complete: bool = False
    """The other replicas can recover without those."""
    has_missing_index: bool = False
    """Whether the disk lacks an intact copy of an index blob that the record references."""
    load_error: str | None = None
    """Why the latest term of a key holder could not load its state, unless another has led since."""
    processor_shortage: str | None = None
    """Reported by the key holders' leader only, while it lacks processor time for the masks' sums."""
    settings_digests: dict[str, str] = msgspec.field(default_factory=dict)
    """By key in node.toml or credentials.toml, for the values that all replicas of the group must share."""


class ReplicaReport(msgspec.Struct, frozen=True):
    node_id: str
    url: str
    replica: ReplicaStatus | None
    error: str | None
    """Why `replica` is None."""
    is_token_refused: bool = False
    """The replica runs, and `error` is its answer to the caller's token."""


class CoordinatorStatus(msgspec.Struct, frozen=True, kw_only=True):
    replica: ReplicaStatus
    aggregators: tuple[AggregatorHealth, ...] = ()
    """Reported by the leader only."""
    key_holders: tuple[ReplicaReport, ...] = ()
    """Reported by the leader only."""
    jobs: tuple[JobStatus, ...] = ()
    """Reported by the leader only: the jobs that have not ended, without their history."""
    grant_refusal: str | None = None
    """Why most key holders refuse this coordinator's grant."""
    awaited_aggregator_ids: tuple[str, ...] | None = None
    """Not None while a restore awaits the aggregators' revocations: those that have not registered."""
