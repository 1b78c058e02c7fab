"""The replicated state of the key holders and its transitions. Nothing here does I/O."""

import itertools
from collections.abc import Mapping
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from fedlap.aggregation.masking.keystream import derive_seed
from fedlap.aggregation.privacy.noise import list_draw_rounds
from fedlap.key_holder.ledger_entries import RoundKey
from fedlap.protocol.accountability import AuditEntry
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.issuer_messages import IssuerCounts
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import (
    CredentialSummary,
    EnrolledCount,
    Release,
    Selection,
    create_selection,
)
from fedlap.protocol.ledger_messages import CostLimits, LedgerEntry, compute_entry_digest
from fedlap.protocol.log import LogReference
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import EnvelopeKey, PrivacyPolicy

FORMAT_VERSION: Final = 4
MAX_JOBS = 256


class RoundRecord(msgspec.Struct, frozen=True, kw_only=True):
    tag_key: bytes
    batches: tuple[str, ...] = ()
    """Blobs that each hold a tuple of CheckedEnvelope."""
    release: str | None = None
    """The blob of the round's one Selection."""


class JobKeyRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The key exists nowhere else, so key holders that lose this record can release nothing of its job."""

    name: str
    """The job's id, with a suffix if another key has that. Clusters and restored copies can reuse an id."""
    job_id: str
    private_key: str
    envelope_key: EnvelopeKey
    lineage_id: str = ""
    """Of the coordinators that requested the key."""
    idle_seconds: float = 0.0
    """The time for which the key holders have had a leader since the key's last renewal, rounded up."""
    descriptor_digest: str | None = None
    account: str | None = None
    """That of the descriptor's guarantee."""
    periods: Periods = ()
    limits: CostLimits | None = None
    released_round: int = 0
    """No round up to this one gets another selection."""
    rounds: dict[int, RoundRecord] = msgspec.field(default_factory=dict)
    """From released_round on."""
    release_entry_id: str = ""
    """The LedgerEntry of released_round, if the job has an account."""
    draw_secrets: dict[int, bytes] = msgspec.field(default_factory=dict)
    """By round: the secrets of the Gaussian draws that the latest release uses, or a later one cancels."""

    @property
    def noise_secret(self) -> bytes:
        """Every replica and every copy of the record derives the same one, and no other descriptor does."""
        return derive_seed(bytes.fromhex(self.private_key), f"noise {self.descriptor_digest}".encode())

    def get_round_key(self, round_number: int) -> RoundKey:
        return RoundKey(self.account or "", self.descriptor_digest or "", round_number, self.periods)

    def create_end_entry(self) -> LedgerEntry:
        """Return the entry that outlasts the key."""
        key = self.get_round_key(self.released_round)
        entry = key.create_entry("job", compute_entry_digest(key))
        return replace(entry, job_id=self.job_id, limits=self.limits)

    def get_draw_secrets(
        self, descriptor: JobDescriptor, round_number: int, term_secret: bytes
    ) -> dict[int, bytes]:
        """Return the secrets of a round's noise. Draws that no release has used depend on `term_secret`.

        An outdated record is read only by a new term, so a round that it releases again has other draws.
        """

        def get_secret(number: int) -> bytes:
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

    def add_batch(self, round_number: int, digest: str) -> "JobKeyRecord":
        record = self.rounds[round_number]
        return self.replace_round(round_number, replace(record, batches=(*record.batches, digest)))

    def record_release(
        self,
        descriptor: JobDescriptor,
        round_number: int,
        release: str,
        draw_secrets: Mapping[int, bytes],
    ) -> "JobKeyRecord":
        if round_number <= self.released_round:
            raise ConflictError(f"round {self.released_round} of job {self.job_id} is already unmasked")
        rounds = {number: record for number, record in self.rounds.items() if number > round_number}
        rounds[round_number] = replace(self.rounds[round_number], release=release)
        first_round = round_number - len(descriptor.layout.blocks)
        kept_secrets = {number: item for number, item in self.draw_secrets.items() if number >= first_round}
        return replace(
            self, released_round=round_number, rounds=rounds, draw_secrets={**kept_secrets, **draw_secrets}
        )


class KeyHolderState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3, 4] = FORMAT_VERSION
    jobs: dict[str, JobKeyRecord] = msgspec.field(default_factory=dict)
    """By name, oldest first."""
    cost_ledger: str | None = None
    """The index blob of the CostLedger."""
    has_all_jobs: bool = False
    """No release until 0.5.0 wrote this history. Those kept nothing of an ended job without noise."""
    revocation_log: LogReference[str] = LogReference()
    audit_log: LogReference[AuditEntry] = LogReference()
    unlogged_entry_count: int = 0
    """The last entries of `audit_log`, whose writer may have lost its term before it logged them."""
    enrolled_count: int = 0
    credentials_summary: CredentialSummary = CredentialSummary()
    issuer_counts: IssuerCounts = IssuerCounts()
    released_enrolled_count: int | None = None
    """The clients that had ever been enrolled at the latest release."""
    policy: PrivacyPolicy | None = None
    """The latest that a majority's node.toml had. It overrides the leader's own."""

    @property
    def enrolments(self) -> EnrolledCount:
        return EnrolledCount(self.enrolled_count, self.credentials_summary)

    def find_job(self, descriptor_digest: str) -> JobKeyRecord | None:
        return next((job for job in self.jobs.values() if job.descriptor_digest == descriptor_digest), None)

    def choose_key_name(self, job_id: str) -> str:
        names = (f"{job_id}@{number}" if number > 1 else job_id for number in itertools.count(1))
        return next(name for name in names if name not in self.jobs)

    def put_job(self, job: JobKeyRecord) -> "KeyHolderState":
        """Add or replace `job`. Beyond MAX_JOBS, a job that never received an update is deleted.

        The keys of refused submissions, which have no descriptor, go first, and then the longest idle.
        """
        jobs = self.jobs | {job.name: job}
        if len(jobs) > MAX_JOBS:
            if not (unused_jobs := [old for old in self.jobs.values() if not old.rounds]):
                raise ConflictError(
                    f"the key holders have the keys of {MAX_JOBS} jobs: delete the unused ones with "
                    "`fedlap key-holder end-job`"
                )
            del jobs[max(unused_jobs, key=lambda old: (old.descriptor_digest is None, old.idle_seconds)).name]
        return replace(self, jobs=jobs)

    def list_tag_keys(self) -> set[bytes]:
        """A tag key identifies its round in caches."""
        return {record.tag_key for job in self.jobs.values() for record in job.rounds.values()}

    def list_blobs(self) -> set[str]:
        return {digest for job in self.jobs.values() for digest in job.list_blobs() if digest}

    def list_indexes(self) -> set[str]:
        return {
            digest for digest in (self.cost_ledger, self.revocation_log.head, self.audit_log.head) if digest
        }


def decode_selection(data: bytes) -> Selection:
    """Versions until 0.5.0 stored the Release."""
    if data.startswith(b'{"contributions"'):
        return create_selection(decode_message(data, Release).contributions)
    return decode_message(data, Selection)


class _FirstFormat(msgspec.Struct):
    format_version: Literal[1, 2, 3, 4]
    revocations: tuple[str, ...] = ()


def decode_state(payload: bytes | None) -> KeyHolderState:
    """Jobs of earlier formats no longer run, so their keys are dropped. migration.py reads their costs."""
    if not payload:
        return KeyHolderState(has_all_jobs=True)
    if (first := decode_message(payload, _FirstFormat)).format_version == 1:
        return KeyHolderState(format_version=1, revocation_log=LogReference(tail=first.revocations))
    if first.format_version < FORMAT_VERSION:
        payload = encode_message(decode_message(payload, dict[str, object]) | {"jobs": {}})
    return decode_message(payload, KeyHolderState)
