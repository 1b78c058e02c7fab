"""The replicated state of the service and its transitions. Nothing here does I/O."""

from collections.abc import Collection, Iterable, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedlap.protocol.accountability import AuditEntry
from fedlap.protocol.cdn import CdnSettings
from fedlap.protocol.errors import ConflictError, NotFoundError
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.ledger_messages import CostLimits
from fedlap.protocol.log import BlobLog, Log
from fedlap.protocol.manifest import Change
from fedlap.protocol.operator_messages import JobPhase, RoundSummary
from fedlap.protocol.privacy import PLAIN_PRIVACY
from fedlap.protocol.statistics import JobQuality

MAX_STARTED_JOBS = 32
MAX_STARTED_CLIENTS_PER_ROUND = 200_000
"""Limits on the running and paused jobs together, whose cohorts every record holds. Further jobs queue."""
MAX_QUEUED_JOBS = 32
_ANNOUNCED_ENDED_JOB_COUNT = 4

_PHASE_TRANSITIONS: dict[str, tuple[JobPhase, tuple[JobPhase, ...]]] = {
    "pause": ("paused", ("running",)),
    "resume": ("running", ("paused",)),
    "cancel": ("cancelled", ("queued", "running", "paused")),
}


class Cohort(msgspec.Struct, frozen=True):
    round: int
    client_ids: tuple[str, ...]
    """A client's index determines its first stripe, so it never changes within a round."""


class SealedRound(msgspec.Struct, frozen=True):
    """The blobs from which any leader finishes the oldest open round of a masked job."""

    contributors: str
    sums: str
    """The masked sums of those updates."""


class TimingHints(msgspec.Struct, frozen=True):
    """Measurements that spare a new leader from measuring again. They affect timing only."""

    block_seconds: dict[int, float] = msgspec.field(default_factory=dict)
    aggregator_weights: dict[str, float] = msgspec.field(default_factory=dict)
    aggregator_busy_share: float = 0.0


class CommandOutcome(msgspec.Struct, frozen=True, array_like=True):
    key: str
    refusal: str | None
    is_target_missing: bool = False


class JobEvidence(msgspec.Struct, frozen=True, array_like=True):
    """What a cumulative privacy statement needs of a job."""

    job_id: str
    descriptor_digest: str
    latest_version: int
    may_have_run: bool
    cost_limits: CostLimits | None


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    job_id: str
    spec: JobSpec
    submitted_unix_seconds: float
    submitter: str | None = None
    """The subject of the submission's token. Format 1 did not record it."""
    release: str = ""
    """That of the leader at the submission. Releases until 0.5.0 did not record it."""
    started_unix_seconds: float | None = None
    """When the job left the queue. Format 1 did not record it."""
    has_imported_model: bool = False
    """Version 0 came from the submitter, not from another job. Releases before 0.4.0 did not record it."""
    expired_job_ids: tuple[str, ...] = ()
    """The jobs that its submission deleted."""
    awaited_job_ids: tuple[str, ...] = ()
    """The job stays queued until these have ended."""
    after_job_id: str | None = None
    """As in the submission, like `batch_id`."""
    batch_id: str | None = None
    source_versions: tuple[str, ...] | None = None
    """As JOB@VERSION: its origin, or its baseline and candidate. See upgrade.complete_job_records."""
    is_interrupted: bool = False
    """A restore or an upgrade cancelled the job. Neither a continuation nor `job cancel` has released it."""
    is_restored: bool = False
    """A backup cancelled the job, so the cluster's own data may hold later versions."""
    losses: tuple[str, ...] = ()
    """What damaged files have cost the job, as predicates such as "lacks a patch of version 2"."""
    privacy: str = PLAIN_PRIVACY
    """The descriptor's privacy settings in words."""
    quality: JobQuality = JobQuality()
    descriptor_digest: str
    origin_entry_digests: tuple[str, ...] = ()
    """The entries of the key holders' ledger that cover the jobs which it continues. Those may expire."""
    cost_limits: CostLimits | None = None
    """Of the descriptor's guarantee. See upgrade.complete_job_records."""
    manifest_digests: BlobLog
    permanent_blobs: BlobLog
    """Descriptor, assets, version 0's blocks, patches and contributor lists."""
    phase: JobPhase = "queued"
    divergence_reason: str | None = None
    controller: str | None = None
    """The subject that last paused, resumed or cancelled the job. Format 2 did not record it."""
    is_key_lost: bool = False
    """The job is paused because the key holders no longer have its key, or are past its open round."""
    failure: str | None = None
    """The error with which the leader paused the job."""
    resumed_version: int = 0
    """The last round that was open when the job was resumed."""
    accepted_version: int | None = None
    """The same, for a resumption after a divergence. None is resumed_version, as until release 0.3.0."""
    masters: dict[int, str] = msgspec.field(default_factory=dict)
    """Digest of the master copy of each block that a round has changed."""
    cohorts: tuple[Cohort, ...] = ()
    """One per open round, oldest first."""
    sealed_round: SealedRound | None = None
    history: Log[RoundSummary] = msgspec.field(default_factory=Log)
    timing: TimingHints = TimingHints()

    @property
    def latest_version(self) -> int:
        return len(self.manifest_digests) - 1

    @property
    def active_unix_seconds(self) -> float | None:
        """The time of the latest commit, or else of the start."""
        return self.history[-1].committed_unix_seconds if self.history else self.started_unix_seconds

    @property
    def origin(self) -> str | None:
        """The JOB@VERSION that the job continues."""
        return self.source_versions[0] if self.source_versions and self.spec.kind == "training" else None

    @property
    def origin_id(self) -> str | None:
        return self.origin and self.origin.partition("@")[0]

    def list_source_ids(self) -> list[str]:
        return [name.partition("@")[0] for name in self.source_versions or ()]

    def list_named_ids(self) -> list[str]:
        """Return the ids of the other jobs that its submission names."""
        return [*self.list_source_ids(), *filter(None, [self.after_job_id])]

    def create_evidence(self) -> JobEvidence:
        may_have_run = not self.has_ended or self.latest_version > 0 or self.started_unix_seconds is not None
        return JobEvidence(
            self.job_id, self.descriptor_digest, self.latest_version, may_have_run, self.cost_limits
        )

    def get_accepted_version(self) -> int:
        """The divergence check ignores the rounds up to this version."""
        return self.resumed_version if self.accepted_version is None else self.accepted_version

    def list_working_blobs(self) -> list[str]:
        """Return the digests that a later record releases. Only coordinators may read them."""
        sealed = self.sealed_round
        return [*self.masters.values(), *((sealed.contributors, sealed.sums) if sealed else ())]

    @property
    def is_started(self) -> bool:
        return self.phase in ("running", "paused")

    @property
    def has_ended(self) -> bool:
        return self.phase in ("finished", "cancelled")


class ServiceState(msgspec.Struct, frozen=True, kw_only=True):
    """Whatever grows with time is a Log, so that the cost of a commit does not."""

    cluster_id: str = ""
    """Set by the first leader. Clients compare record positions only within one cluster."""
    job_format_version: int = 0
    """The FORMAT_VERSION for which a leader has run upgrade_state."""
    jobs: tuple[JobRecord, ...] = ()
    """In submission order."""
    ended_job_ids: Log[str] = msgspec.field(default_factory=Log)
    """Every job that has ended, including the expired ones."""
    ended_job_evidence: Log[JobEvidence] = msgspec.field(default_factory=Log)
    """From each job's end, so neither expiry nor a damaged backup changes it. A job's last entry applies."""
    earlier_history: Literal["none", "complete", "restored"] | None = None
    """Under releases until 0.5.0, which wrote None. No party may know the jobs that a restore dropped."""
    revocations: Log[str] = msgspec.field(default_factory=Log)
    draining_node_ids: tuple[str, ...] = ()
    cdn: CdnSettings | None = None
    aggregator_urls: dict[str, str] = msgspec.field(default_factory=dict)
    """By node id, every aggregator that has registered with a leader."""
    awaited_aggregator_ids: tuple[str, ...] | None = None
    """From a restore until these aggregators, and at least one, have returned their revocations."""
    collected_aggregator_ids: tuple[str, ...] | None = None
    """Those that have done so since the last restore, including late ones. None without a restore."""
    unread_list_aggregator_ids: tuple[str, ...] = ()
    """The aggregators that could not read a list at that time, and still cannot."""
    audit_log: Log[AuditEntry] = msgspec.field(default_factory=Log)
    backup_losses: tuple[str, ...] = ()
    """Only in a backup: what it lacks because of the damaged blobs of its source."""
    commands: Log[CommandOutcome] = msgspec.field(default_factory=Log)
    """Every pause, resume, cancel, drain and CDN command that an operator has requested."""
    unlogged_entry_count: int = 0
    """The last entries of `audit_log` from the latest write or a restore. A new leader logs them."""
    authority_fingerprints: tuple[str, ...] = ()
    """The authorities that have signed this history's revocations. A restore collects their chunks."""

    def find_job(self, job_id: str) -> JobRecord | None:
        return next((job for job in reversed(self.jobs) if job.job_id == job_id), None)

    def get_job(self, job_id: str) -> JobRecord:
        if (job := self.find_job(job_id)) is None:
            raise NotFoundError(f"no job has the id {job_id!r}")
        return job

    def has_restore(self) -> bool:
        return any(entry.action == "restore" for entry in self.audit_log)

    def list_running_ids(self) -> list[str]:
        return [job.job_id for job in self.jobs if job.phase == "running"]

    def list_announced_jobs(self) -> list[JobRecord]:
        """Return the last ended jobs, whose clients may lack the final version, then the started ones."""
        ended_jobs = sorted(
            (job for job in self.jobs if job.has_ended and (job.started_unix_seconds or job.history)),
            key=lambda job: job.active_unix_seconds or 0.0,
        )
        return ended_jobs[-_ANNOUNCED_ENDED_JOB_COUNT:] + [job for job in self.jobs if job.is_started]

    def list_monitored_jobs(self) -> list[JobRecord]:
        """Return the running and paused jobs, or else the last one that ran."""
        return [job for job in self.jobs if job.is_started] or self.list_announced_jobs()[-1:]

    def list_unended_jobs(self, job_ids: Iterable[str]) -> list[JobRecord]:
        return [job for job in map(self.find_job, job_ids) if job is not None and not job.has_ended]

    def replace_job(self, job: JobRecord) -> "ServiceState":
        jobs = tuple(job if old.job_id == job.job_id else old for old in self.jobs)
        if not job.has_ended or (previous := self.get_job(job.job_id)).has_ended:
            return replace(self, jobs=jobs)
        # A continuation that was still queued may precede its origin's later versions.
        released_id = job.origin_id if previous.is_started else None
        jobs = tuple(replace(old, is_interrupted=False) if old.job_id == released_id else old for old in jobs)
        return replace(
            self,
            jobs=jobs,
            ended_job_ids=self.ended_job_ids.append(job.job_id),
            ended_job_evidence=self.ended_job_evidence.append(job.create_evidence()),
        )


def list_source_versions(descriptor: JobDescriptor) -> tuple[str, ...]:
    if comparison := descriptor.comparison:
        return comparison.baseline, comparison.candidate
    return (descriptor.origin,) if descriptor.origin else ()


def require_queue_slot(state: ServiceState, job_id: str) -> None:
    """Raise ConflictError unless a new job with `job_id` can be queued."""
    if job_id in state.ended_job_ids:
        raise ConflictError(f"an expired job had the id {job_id!r}")
    if sum(existing.phase == "queued" for existing in state.jobs) >= MAX_QUEUED_JOBS:
        raise ConflictError(f"{MAX_QUEUED_JOBS} jobs are already queued")


def add_job(
    state: ServiceState, job: JobRecord, retained_job_count: int | None, named_ids: Collection[str] = ()
) -> ServiceState:
    """Queue `job`, and delete the jobs of list_expired_ids. An evaluation deletes only evaluations."""
    for existing in state.jobs:
        if existing.job_id == job.job_id:
            if existing.descriptor_digest != job.descriptor_digest:
                raise ConflictError(f"another job already has the id {job.job_id!r}")
            return state
    require_queue_slot(state, job.job_id)
    for source_id in job.list_source_ids():
        state.get_job(source_id)
    expired_ids = tuple(
        job_id
        for job_id in list_expired_ids(replace(state, jobs=(*state.jobs, job)), retained_job_count, named_ids)
        if job.spec.kind in ("training", state.get_job(job_id).spec.kind)
    )
    kept_jobs = (item for item in state.jobs if item.job_id not in expired_ids)
    return replace(state, jobs=(*kept_jobs, replace(job, expired_job_ids=job.expired_job_ids + expired_ids)))


def expire_jobs(
    state: ServiceState, retained_job_count: int | None, named_ids: Collection[str]
) -> ServiceState:
    expired_ids = set(list_expired_ids(state, retained_job_count, named_ids))
    return replace(state, jobs=tuple(job for job in state.jobs if job.job_id not in expired_ids))


def list_expired_ids(
    state: ServiceState, retained_job_count: int | None, named_ids: Collection[str] = ()
) -> tuple[str, ...]:
    """Return the ended jobs beyond `retained_job_count`, except `named_ids` and those that unended jobs name.

    Training jobs and evaluations are counted separately, in the order of their ends. Untrained imports go
    first. A batch of evaluations counts once, after its last job has ended. Interrupted jobs do not count.
    """
    if retained_job_count is None:
        return ()
    end_indexes = {job_id: index for index, job_id in enumerate(state.ended_job_ids)}

    def get_expiry_rank(job: JobRecord) -> tuple[bool, int]:
        return job.latest_version > 0 or not job.has_imported_model, end_indexes.get(job.job_id, 0)

    expired_ids = list[str]()
    for kind in ("evaluation", "training"):
        batches: dict[object, list[JobRecord]] = {}
        for job in state.jobs:
            if job.spec.kind == kind and not job.is_interrupted:
                batches.setdefault((job.submitter, job.batch_id) if job.batch_id else job.job_id, []).append(
                    job
                )
        ended_batches = [batch for batch in batches.values() if all(job.has_ended for job in batch)]
        ended_batches.sort(key=lambda batch: max(map(get_expiry_rank, batch)))
        expired_ids += (job.job_id for batch in ended_batches[:-retained_job_count] for job in batch)
    used_ids = {job_id for job in state.jobs if not job.has_ended for job_id in job.list_named_ids()}
    return tuple(job_id for job_id in expired_ids if job_id not in used_ids and job_id not in named_ids)


def start_queued_jobs(state: ServiceState, unix_seconds: float | None = None) -> ServiceState:
    """Start the jobs that await no other, oldest first. Return `state` itself if none starts."""
    for job in state.jobs:
        if job.phase == "queued" and not state.list_unended_jobs(job.awaited_job_ids):
            sizes = [item.spec.clients_per_round for item in state.jobs if item.is_started or item is job]
            if len(sizes) > MAX_STARTED_JOBS or sum(sizes) > MAX_STARTED_CLIENTS_PER_ROUND:
                break
            state = state.replace_job(replace(job, phase="running", started_unix_seconds=unix_seconds))
    return state


def control_job(
    job: JobRecord, action: str, divergence_reason: str | None = None, controller: str | None = None
) -> JobRecord:
    """Apply pause, resume or cancel. A repetition changes nothing, except to release an interrupted job."""
    if action not in _PHASE_TRANSITIONS:
        raise NotFoundError(f"unknown job action {action!r}")
    phase, source_phases = _PHASE_TRANSITIONS[action]
    if job.phase == phase:
        return replace(job, is_interrupted=False, controller=controller) if job.is_interrupted else job
    if job.phase not in source_phases:
        raise ConflictError(f"cannot {action} job {job.job_id}: it is {job.phase}")
    if action == "cancel":
        divergence_reason = job.divergence_reason
    if action == "resume":
        version = job.latest_version + len(job.cohorts)
        accepted_version = version if job.divergence_reason else job.get_accepted_version()
        job = replace(job, resumed_version=version, accepted_version=accepted_version)
    job = replace(
        job,
        phase=phase,
        divergence_reason=divergence_reason,
        controller=controller,
        is_key_lost=False,
        failure=None,
    )
    return _release_working_state(job) if job.has_ended else job


def interrupt_job(job: JobRecord, controller: str | None = None) -> JobRecord:
    """Cancel an unended job for a restore or an upgrade. An evaluation has nothing to continue."""
    return replace(
        control_job(job, "cancel", controller=controller), is_interrupted=job.spec.kind == "training"
    )


def pause_for_lost_key(job: JobRecord) -> JobRecord:
    return replace(control_job(job, "pause"), is_key_lost=True) if job.phase == "running" else job


def pause_for_failure(job: JobRecord, failure: str) -> JobRecord:
    return replace(control_job(job, "pause"), failure=failure) if job.phase == "running" else job


def record_seal(job: JobRecord, sealed_round: SealedRound | None) -> JobRecord:
    _require_running(job)
    return replace(job, sealed_round=sealed_round)


def record_cohorts(job: JobRecord, cohorts: Iterable[Cohort]) -> JobRecord:
    """Open rounds, or replace the cohorts of open rounds."""
    _require_running(job)
    cohorts_by_round = {cohort.round: cohort for cohort in (*job.cohorts, *cohorts)}
    return replace(job, cohorts=tuple(cohort for _, cohort in sorted(cohorts_by_round.items())))


def record_version(
    job: JobRecord, manifest_digest: str, change: Change, summaries: Sequence[RoundSummary]
) -> JobRecord:
    """Close the oldest open round. The last version ends the job in the same record.

    `summaries` are those of the latest rounds, and end with the closed one.
    """
    _require_running(job)
    if summaries[-1].round != job.latest_version + 1:
        raise ConflictError(f"round {summaries[-1].round} cannot follow version {job.latest_version}")
    job = replace(
        record_summaries(job, summaries),
        manifest_digests=job.manifest_digests.append(manifest_digest),
        permanent_blobs=job.permanent_blobs.append(*change.list_permanent_blobs()),
        masters={**job.masters, change.block: change.master},
        cohorts=job.cohorts[1:],
        sealed_round=None,
    )
    if job.latest_version == job.spec.rounds:
        return _release_working_state(replace(job, phase="finished"))
    return job


def record_evaluation(
    job: JobRecord, manifest_digest: str, contributors: str, summary: RoundSummary
) -> JobRecord:
    """Close the only round of an evaluation job."""
    _require_running(job)
    return replace(
        _release_working_state(record_summaries(job, [summary])),
        manifest_digests=job.manifest_digests.append(manifest_digest),
        permanent_blobs=job.permanent_blobs.append(contributors),
        phase="finished",
    )


def record_summaries(job: JobRecord, summaries: Sequence[RoundSummary]) -> JobRecord:
    """Replace the history from the round of the first of `summaries` on."""
    return replace(job, history=job.history.replace_suffix(summaries[0].round - 1, summaries))


def _require_running(job: JobRecord) -> None:
    if job.phase != "running":
        raise ConflictError(f"job {job.job_id} is {job.phase}")


def _release_working_state(job: JobRecord) -> JobRecord:
    return replace(job, masters={}, cohorts=(), sealed_round=None, timing=TimingHints())
