"""The replicated state of the key holders and its transitions. Nothing here does I/O."""

from collections.abc import Mapping
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedlap.aggregation.keystream import derive_seed
from fedlap.aggregation.noise import list_draw_rounds
from fedlap.key_holder.budgets import FINGERPRINT_SUFFIX, RELEASE_COUNT_SUFFIX, SpendingChains
from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CredentialSummary, EnrolledCount
from fedlap.protocol.log import LogReference
from fedlap.protocol.privacy import EnvelopeKey

MAX_JOBS = 256


class RoundRecord(msgspec.Struct, frozen=True, kw_only=True):
    tag_key: bytes
    batches: tuple[str, ...] = ()
    """Blobs that each hold a tuple of CheckedEnvelope."""
    release: str | None = None
    """The blob of the round's one Release."""


class JobKeyRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The key exists nowhere else, so key holders that lose this record can release nothing of its job."""

    job_id: str
    private_key: str
    envelope_key: EnvelopeKey
    cluster_id: str = ""
    lineage_id: str = ""
    descriptor_digest: str | None = None
    released_round: int = 0
    """No round up to this one gets another selection."""
    rounds: dict[int, RoundRecord] = msgspec.field(default_factory=dict)
    """From released_round on."""
    spending: SpendingChains = SpendingChains()
    """With a formal guarantee. It covers at least the rounds before those in `rounds`."""
    draw_secrets: dict[int, bytes] = msgspec.field(default_factory=dict)
    """By round: the secrets of the Gaussian draws that the latest release uses, or a later one cancels."""
    last_derived_round: int = 0
    """The draws up to this round were released in format 2, in which noise_secret served all rounds."""
    batch_counts: dict[str, int] = msgspec.field(default_factory=dict)
    """By term, the batches and releases of all rounds. This version vector tells a job's branches apart."""

    @property
    def noise_secret(self) -> bytes:
        """Every replica and every copy of the record derives the same one, and no other descriptor does."""
        return derive_seed(bytes.fromhex(self.private_key), f"noise {self.descriptor_digest}".encode())

    @property
    def recovery_key(self) -> bytes:
        return derive_seed(bytes.fromhex(self.private_key), f"recovery {self.descriptor_digest}".encode())

    def get_draw_secrets(
        self, descriptor: JobDescriptor, round_number: int, term_secret: bytes
    ) -> dict[int, bytes]:
        """Return the secrets of a round's noise. Draws that no release has used depend on `term_secret`.

        An outdated record is read only by a new term, so a round that it releases again has other draws.
        """

        def get_secret(number: int) -> bytes:
            if number <= self.last_derived_round:
                return self.noise_secret
            new_secret = derive_seed(term_secret + self.noise_secret, b"round %d" % number)
            return self.draw_secrets.get(number, new_secret)

        return {number: get_secret(number) for number in list_draw_rounds(descriptor, round_number)}

    def list_blobs(self) -> list[str | None]:
        round_blobs = (
            digest for record in self.rounds.values() for digest in (*record.batches, record.release)
        )
        return [self.descriptor_digest, *round_blobs]

    def replace_round(self, round_number: int, record: RoundRecord) -> "JobKeyRecord":
        return replace(self, rounds=self.rounds | {round_number: record})

    def add_batch(self, round_number: int, digest: str, term_id: str) -> "JobKeyRecord":
        record = self.rounds[round_number]
        job = self.replace_round(round_number, replace(record, batches=(*record.batches, digest)))
        return job._count_record(term_id)

    def _count_record(self, term_id: str) -> "JobKeyRecord":
        key = term_id + RELEASE_COUNT_SUFFIX
        return replace(self, batch_counts=self.batch_counts | {key: self.batch_counts.get(key, 0) + 1})

    def record_release(
        self,
        descriptor: JobDescriptor,
        round_number: int,
        release: str,
        draw_secrets: Mapping[int, bytes],
        term_id: str,
    ) -> "JobKeyRecord":
        if round_number <= self.released_round:
            raise ConflictError(f"round {self.released_round} of job {self.job_id} is already released")
        rounds = {number: record for number, record in self.rounds.items() if number > round_number}
        rounds[round_number] = replace(self.rounds[round_number], release=release)
        first_round = round_number - len(descriptor.layout.blocks)
        kept_secrets = {number: item for number, item in self.draw_secrets.items() if number >= first_round}
        return replace(
            self, released_round=round_number, rounds=rounds, draw_secrets={**kept_secrets, **draw_secrets}
        )._count_record(term_id)


class SuspendedJob(msgspec.Struct, frozen=True, kw_only=True):
    """A job that a restore has dropped. Its costs are archived, like those of a job that has ended."""

    job_id: str
    envelope_key: EnvelopeKey
    ciphertext: str
    """The blob of its JobKeyRecord and of that record's blobs, encrypted with its recovery_key."""
    spending: SpendingChains
    has_rounds: bool


class KeyHolderState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3] = 3
    jobs: dict[str, JobKeyRecord] = msgspec.field(default_factory=dict)
    """By job id, oldest first."""
    suspended_jobs: dict[str, SuspendedJob] = msgspec.field(default_factory=dict)
    """By descriptor digest, oldest first."""
    archived_costs: str | None = None
    """The chain of what each client spent in the jobs that have ended."""
    uncovered_accounts: tuple[str, ...] = ()
    """Those with archived costs of an uncovered continuation, which the coordinators can forget."""
    revocation_log: LogReference[str] = LogReference()
    enrolled_count: int = 0
    credentials_summary: CredentialSummary = CredentialSummary()
    released_enrolled_count: int | None = None
    """The clients that had ever been enrolled at the latest release."""

    @property
    def enrolments(self) -> EnrolledCount:
        return EnrolledCount(self.enrolled_count, self.credentials_summary)

    def find_job(self, descriptor_digest: str) -> JobKeyRecord | None:
        return next((job for job in self.jobs.values() if job.descriptor_digest == descriptor_digest), None)

    def put_job(self, job: JobKeyRecord) -> "KeyHolderState":
        """Add or replace `job`. Beyond MAX_JOBS, the oldest job that never received an update is deleted.

        The keys of refused submissions, which have no descriptor, go before those of queued jobs.
        """
        jobs = self.jobs | {job.job_id: job}
        if len(jobs) > MAX_JOBS:
            if not (unused_jobs := [old for old in self.jobs.values() if not old.rounds]):
                raise ConflictError(f"the key holders have the keys of {MAX_JOBS} jobs that have not ended")
            del jobs[min(unused_jobs, key=lambda old: old.descriptor_digest is not None).job_id]
        return replace(self, jobs=jobs)

    def put_suspended_job(self, descriptor_digest: str, job: SuspendedJob) -> "KeyHolderState":
        """Beyond MAX_JOBS, the oldest one is deleted. Those that never received an update go first."""
        jobs = dict(self.suspended_jobs)
        if len(jobs) >= MAX_JOBS:
            del jobs[min(jobs, key=lambda digest: jobs[digest].has_rounds)]
        return replace(self, suspended_jobs=jobs | {descriptor_digest: job})

    def add_uncovered_account(self, account: str) -> "KeyHolderState":
        return replace(self, uncovered_accounts=tuple(sorted({*self.uncovered_accounts, account})))

    def list_tag_keys(self) -> set[bytes]:
        """A tag key identifies its round in caches."""
        return {record.tag_key for job in self.jobs.values() for record in job.rounds.values()}

    def list_blobs(self) -> set[str]:
        ciphertexts = {job.ciphertext for job in self.suspended_jobs.values()}
        return ciphertexts | {digest for job in self.jobs.values() for digest in job.list_blobs() if digest}

    def list_indexes(self) -> set[str]:
        chains = [job.spending for job in self.jobs.values()]
        chains += [job.spending for job in self.suspended_jobs.values()]
        heads = (head for chain in chains for head in (chain.previous, chain.current))
        return {digest for digest in (self.archived_costs, self.revocation_log.head, *heads) if digest}


class _FirstFormat(msgspec.Struct):
    format_version: Literal[1, 2, 3]
    revocations: tuple[str, ...] = ()


def decode_state(payload: bytes | None) -> KeyHolderState:
    """The jobs of format 1 have a masking that no longer runs, so their keys are dropped."""
    if not payload:
        return KeyHolderState()
    if (first := decode_message(payload, _FirstFormat)).format_version == 1:
        return KeyHolderState(format_version=1, revocation_log=LogReference(tail=first.revocations))
    state = decode_message(payload, KeyHolderState)
    if state.format_version == 2:
        jobs = {key: replace(job, last_derived_round=job.released_round) for key, job in state.jobs.items()}
        state = replace(state, format_version=3, jobs=jobs)
    return replace(state, jobs={key: _add_fingerprint(job) for key, job in state.jobs.items()})


def _add_fingerprint(job: JobKeyRecord) -> JobKeyRecord:
    """Start the version vector of a job that ran without one. Only copies of one state get the same key."""
    if any(key.endswith(RELEASE_COUNT_SUFFIX) for key in job.batch_counts):
        return job
    if not (rounds := sorted(item for item in job.rounds.items() if item[1].batches)):
        return job
    key = compute_digest(encode_message((job.spending, rounds))) + FINGERPRINT_SUFFIX
    return replace(job, batch_counts=job.batch_counts | {key: 1})
