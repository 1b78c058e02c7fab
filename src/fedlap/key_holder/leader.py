"""One term of the key holders' leader. It answers nothing that depends on a mask before that is durable."""

import asyncio
import logging
import secrets
import time
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from itertools import islice

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from fedlap.aggregation.masking.envelope import certify_envelope_key
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.privacy.bounds import compute_cost_limits
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.codec.ring import Words
from fedlap.failpoints import reach_step
from fedlap.key_holder.callers import CallerCheckingLock, get_audited_actor
from fedlap.key_holder.charge_runs import Charges, parse_charges
from fedlap.key_holder.cost_ledger import PIN_SECONDS, EntryBatch
from fedlap.key_holder.ledger import CheckedEnvelope, list_masks
from fedlap.key_holder.maintenance import compact_continuously, expire_continuously
from fedlap.key_holder.processor_watch import ProcessorWatch
from fedlap.key_holder.revocations import Revocations
from fedlap.key_holder.rounds import CachedRound, RoundCache
from fedlap.key_holder.state import JobKeyRecord
from fedlap.key_holder.store import KeyHolderStore
from fedlap.key_holder.workers.queue import TaskKind
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol import ledger_messages as ledger_api
from fedlap.protocol.accountability import Actor, AuditLogPage, AuditPageRequest
from fedlap.protocol.encoding import compute_digest, decode_message
from fedlap.protocol.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from fedlap.protocol.issuer_messages import IssuerCounts
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.log import Log
from fedlap.protocol.privacy import EnvelopeKey, PrivacyPolicy
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.leadership import Leadership
from fedlap.replication.messages import Term
from fedlap.runtime.audit_log import SERVICE_ACTOR
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.tokens import TokenVerifier

# The record lists every batch of a round, so the interval of the writes grows with their number.
_INTERVAL_SECONDS_PER_BATCH = 0.001
_MAX_INTERVAL_SECONDS = 0.25
# A successor opens every pending envelope again, so followers wait longer for the leader of a large cohort.
_TIMEOUT_SECONDS_PER_CLIENT = 1e-3
_MAX_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


@dataclass
class _PendingCheck:
    reference: api.RoundReference
    envelopes: list[CheckedEnvelope | None]
    outcome: list[api.CheckResult] | NotFoundError | None = None
    is_durable: bool = False


class KeyHolderLeader:
    def __init__(
        self,
        leadership: Leadership,
        blobs: ReplicaBlobs,
        cpu_count: int,
        verifier: TokenVerifier,
        revocations: Revocations,
        identity_key: Ed25519PrivateKey,
        policy: api.PolicyReply,
        load_enrolments: Callable[[], api.EnrolledCount],
        get_confirmed_time: Callable[[], float],
        terms: Sequence[Term] = (),
    ) -> None:
        """Await `store.start_term` before any request."""
        self.rounds = RoundCache(blobs.read_blob, verifier, get_confirmed_time, cpu_count)
        self.store = KeyHolderStore(
            leadership, blobs, self.rounds, revocations, policy.policy, get_confirmed_time, terms
        )
        self._leadership = leadership
        self._blobs = blobs
        self._revocations = revocations
        self._identity_key = identity_key
        self._policy = replace(policy, policy=self.store.policy)
        self._load_enrolments = load_enrolments
        self._lock = CallerCheckingLock(verifier)
        self._term_id = secrets.token_hex(8)
        self._pending_checks: list[_PendingCheck] = []
        self.processor_watch = ProcessorWatch(lambda: self.rounds.pool.process_cpu_seconds)
        self._violations: dict[str | None, str | None] = {}
        """By descriptor digest."""
        self._changed = ChangeSignal()
        self._has_ended = False

    async def run(self) -> None:
        """Record the verdicts in batches, and sum the masks ahead of the release. An error ends the term."""
        try:
            await run_until_first_exit(
                self._record_continuously(),
                self.rounds.run(lambda: self.store.state),
                compact_continuously(self.store, self._lock, self._leadership),
                expire_continuously(self.store, self._lock),
            )
        finally:
            self._has_ended = True
            self._changed.notify()

    async def _record_continuously(self) -> None:
        """One write records the pending verdicts of all rounds and jobs."""
        while True:
            await self._changed.wait_until(lambda: self._pending_checks)
            start_time = time.monotonic()
            async with self._lock:
                checks, self._pending_checks = self._pending_checks, []
                for reference in dict.fromkeys(check.reference for check in checks):
                    await self._stage_checks(reference, [x for x in checks if x.reference == reference])
            await self.store.flush_state()
            for check in checks:
                check.is_durable = True
            self._changed.notify()
            batch_count = max(self._count_batches(check.reference) for check in checks)
            interval_seconds = min(_INTERVAL_SECONDS_PER_BATCH * batch_count, _MAX_INTERVAL_SECONDS)
            await asyncio.sleep(start_time + interval_seconds - time.monotonic())

    def _count_batches(self, reference: api.RoundReference) -> int:
        job = self.store.state.find_job(reference.descriptor_digest)
        return len(job.rounds[reference.round].batches) if job and reference.round in job.rounds else 0

    async def record_policy(self, policy: PrivacyPolicy) -> None:
        """Enforce `policy` from now on, also in later terms."""
        async with self._lock:
            await self.store.record_policy(policy)
            self._policy = replace(self._policy, policy=policy)
            self._violations.clear()

    async def get_policy(self, request: None) -> api.PolicyReply:
        count = self._get_enrolments().count_valid_clients(time.time(), self._revocations.subject_count)
        count = self.store.state.issuer_counts.count_active_clients(count)
        policy = replace(self._policy.policy, budget_start=self.store.budgets.budget_start)
        return replace(self._policy, policy=policy, enrolled_count=count)

    async def get_costs(self, request: api.CostRequest) -> api.RecordedCosts:
        await self.store.confirm_state()
        revoked_hashes = self._revocations.iterate_client_hashes()
        costs = await self.store.budgets.summarise_costs(self.store.state, request, revoked_hashes)
        if (earlier_count := self.store.state.released_enrolled_count) is None:
            return costs
        count = self.store.state.issuer_counts.count_all_clients(self._get_enrolments().count)
        return replace(costs, new_count=max(count - earlier_count, 0))

    async def list_jobs(self, request: None) -> ledger_api.RecordedJobs:
        await self.store.confirm_state()
        state = self.store.state
        return ledger_api.RecordedJobs(self.store.budgets.list_jobs(state), state.has_all_jobs)

    async def check_coverage(self, request: ledger_api.CoverageRequest) -> ledger_api.Coverage:
        await self.store.confirm_state()
        return await self.store.budgets.check_coverage(request)

    async def record_enrolled_count(self, request: api.EnrolledCount) -> None:
        async with self._lock:
            state = self.store.state
            if request.position >= state.enrolments.position:
                state = replace(state, enrolled_count=request.count, credentials_summary=request.summary)
            await self.store.write_state(state)

    async def record_issuer_counts(self, request: IssuerCounts) -> IssuerCounts:
        async with self._lock:
            counts = self.store.state.issuer_counts.merge_report(request)
            await self.store.write_state(replace(self.store.state, issuer_counts=counts))
        return counts

    async def create_key(self, request: api.KeyRequest) -> EnvelopeKey:
        """Return a key without a descriptor. A repetition returns the same one until its registration."""
        job_id, lineage_id = request.job_id, request.lineage_id
        async with self._lock:
            state = self.store.state
            for job in state.jobs.values():
                if (job.job_id, job.lineage_id, job.descriptor_digest) == (job_id, lineage_id, None):
                    break
            else:
                private_key = X25519PrivateKey.generate().private_bytes_raw().hex()
                job = JobKeyRecord(
                    name=state.choose_key_name(job_id),
                    job_id=job_id,
                    private_key=private_key,
                    envelope_key=certify_envelope_key(self._identity_key, job_id, private_key),
                    lineage_id=lineage_id,
                )
            await self.store.write_state(state.put_job(job))
            return job.envelope_key

    async def list_keys(self, request: api.KeyListRequest) -> api.KeyList:
        async with self._lock:
            state = self.store.state
            for job in filter(None, map(state.find_job, request.renewed_digests)):
                state = state.put_job(replace(job, idle_seconds=0.0))
            await self.store.write_state(state)
        return api.KeyList(
            tuple(
                api.HeldKey(job.name, job.job_id, job.lineage_id, job.envelope_key)
                for job in state.jobs.values()
            )
        )

    async def register_job(self, request: api.JobRegistration) -> None:
        descriptor = decode_message(request.descriptor, JobDescriptor)
        if violation := find_policy_violation(descriptor, self._policy.policy, self._policy.identity_keys):
            raise InvalidInputError(f"the key holders refuse the job: {violation}")
        async with self._lock:
            jobs = {(job.job_id, job.envelope_key): job for job in self.store.state.jobs.values()}
            if (job := jobs.get((descriptor.job_id, descriptor.get_masking().envelope_key))) is None:
                await self.store.confirm_state()
                raise NotFoundError("the key holders do not have the job's key")
            if job.descriptor_digest not in (None, compute_digest(request.descriptor)):
                raise ConflictError(f"another descriptor already has this key of job {job.job_id}")
            if not self.store.cost_ledger.entry_set.digests.issuperset(request.origin_entry_digests):
                raise UnavailableError("the key holders have lost costs since the job was planned")
            if guarantee := descriptor.guarantee:
                job = replace(job, account=guarantee.account, limits=compute_cost_limits(guarantee))
            job = replace(job, periods=descriptor.spec.periods)
            await self.store.record_descriptor(job, request.descriptor)

    async def end_jobs(self, request: api.EndRequest) -> None:
        async with self._lock:
            await self.store.delete_jobs(request.envelope_keys, get_audited_actor())

    async def stage_charges(self, request: ledger_api.ChargeChunk) -> ledger_api.StagedCharges:
        return ledger_api.StagedCharges(await self._blobs.write_blob(request.rows, PIN_SECONDS))

    async def merge_entries(self, request: ledger_api.MergeRequest) -> None:
        async def iterate_charges() -> AsyncIterator[Charges]:
            for digest in request.chunk_digests:
                try:
                    data = await self._blobs.read_blob(digest)
                except NotFoundError as error:
                    raise ConflictError("the key holders' leader has changed: repeat the merge") from error
                yield parse_charges(data, len(request.entries))

        async with self._lock:
            if not request.has_all_jobs:
                await self.store.write_state(replace(self.store.state, has_all_jobs=False))
            await self.store.merge_entries(EntryBatch(request.entries, iterate_charges), get_audited_actor())

    async def merge_audit_page(self, page: AuditLogPage) -> None:
        async with self._lock:
            await self.store.merge_audit_entries(page.entries, get_audited_actor() or SERVICE_ACTOR)

    async def get_audit_page(self, request: AuditPageRequest) -> AuditLogPage:
        """The coordinators of another party get no entry."""
        if not self._policy.operator_holds_keys:
            return AuditLogPage((), 0)
        return await self.store.read_audit_page(request.start)

    async def record_revocations(self, log: Log[str], actor: Actor | None = None) -> None:
        async with self._lock:
            await self.store.record_revocations(log, actor)

    async def wait_for_changes(self) -> None:
        """Return once the changes that have passed the check of their caller are durable."""
        async with self._lock:
            await self.store.flush_state()

    async def check_updates(self, request: api.CheckRequest) -> api.CheckReply:
        job = await self._get_job(request.round)
        await self._enforce_policy(job)
        descriptor = await self.rounds.load_descriptor(job)
        last_round = min(job.released_round + descriptor.open_round_count + 1, descriptor.spec.rounds)
        if not 1 <= request.round.round <= last_round:
            await self.store.confirm_state()
            raise ConflictError(f"round {request.round.round} is not open")
        self._leadership.timeout_seconds = min(
            _TIMEOUT_SECONDS_PER_CLIENT * self.rounds.count_clients_per_round(), _MAX_TIMEOUT_SECONDS
        )
        if request.round.round <= job.released_round:
            return api.CheckReply(
                tuple(await self._record_checks(request.round, [None] * len(request.queries)))
            )
        cached = await self.rounds.load_round(job, request.round.round)
        if request.hints and not cached.checker.queue_envelopes(request.hints, TaskKind.HINT):
            raise cached.checker.create_overload_error(TaskKind.HINT)
        results = await self._answer_queries(cached, request) if request.queries else {}
        return api.CheckReply(tuple(map(results.get, range(len(request.queries)))), self._term_id)

    async def _answer_queries(
        self, cached: CachedRound, request: api.CheckRequest
    ) -> dict[int, api.CheckResult]:
        """Return, by index, the results of the queries whose envelopes are opened in time."""
        checker = cached.checker
        if checker.queue_envelopes(request.queries, TaskKind.QUERY):
            await checker.wait_for_envelopes(request.queries, request.max_wait_seconds)
        queries = {index: query for index, query in enumerate(request.queries) if checker.can_check(query)}
        if not queries:
            raise checker.create_overload_error(TaskKind.QUERY)
        envelopes = list(map(checker.check_envelope, queries.values()))
        results = await self._record_checks(request.round, envelopes)
        for query, envelope, result in zip(queries.values(), envelopes, results, strict=True):
            if envelope and result.credential_tag:
                checker.discard_verifier(query, result.verdict)
                cached.sum.require_terms(list_masks([envelope]))
        return dict(zip(queries, results, strict=True))

    async def _record_checks(
        self, reference: api.RoundReference, envelopes: list[CheckedEnvelope | None]
    ) -> list[api.CheckResult]:
        if not envelopes:
            return []
        self._pending_checks.append(check := _PendingCheck(reference, envelopes))
        self._changed.notify()
        await self._changed.wait_until(lambda: check.is_durable or self._has_ended)
        if not check.is_durable or check.outcome is None:
            raise UnavailableError("the key holders' leader has changed")
        if isinstance(check.outcome, NotFoundError):
            raise check.outcome
        return check.outcome

    async def get_recorded_release(self, reference: api.RoundReference) -> api.RecordedRelease:
        async with self._lock:
            job = await self._get_job(reference)
            if reference.round > job.released_round:
                await self._enforce_policy(job)
                await self.store.confirm_state()
                await self.store.load_rounds(job)
                return api.RecordedRelease(None, job.released_round)
            released = await self.store.load_released_round(job, reference.round)
            return api.RecordedRelease(released.release, job.released_round)

    async def release_round(self, request: api.ReleaseRequest) -> api.Release:
        number = request.round.round
        async with self._lock:
            job = await self._get_job(request.round)
            if is_new := number > job.released_round:
                await self._enforce_policy(job)
                try:
                    job = await self.store.record_release(job, request)
                except ConflictError:
                    # A refusal makes the caller discard its sums, and a successor may have released them.
                    await self.store.confirm_state()
                    raise
        released = await self.store.load_released_round(job, number)
        if is_new:
            await reach_step("key_holder.release_recorded", number, job.job_id)
        return released.release

    async def read_mask_sum(self, request: api.MaskSumRequest) -> Words:
        number, digest = request.round.round, request.round.descriptor_digest
        job = await self._get_job(request.round)
        released = await self.store.load_released_round(job, number)
        descriptor = await self.rounds.load_descriptor(job)
        if descriptor.is_retired:  # Its masks and noise had other offsets, so this would be a second release.
            raise InvalidInputError(f"job {job.job_id} has the retired format {descriptor.format_version}")
        sum_count = MaskedScheme(descriptor, digest).count_sums(descriptor.count_parameters(number))
        if not request.start < request.stop <= min(sum_count, request.start + api.MAX_MASK_SUM_COUNT):
            raise InvalidInputError(f"[{request.start}, {request.stop}) is not a range of {sum_count} sums")
        with self.processor_watch.measure_sums(request.round):
            return await self.rounds.read_sums(
                job, released.masks, released.released_count, request.start, request.stop
            )

    def _get_enrolments(self) -> api.EnrolledCount:
        """The count reaches the leader in its directory or through record_enrolled_count."""
        loaded = self._load_enrolments()
        self.store.loaded_enrolled_count = loaded.count
        return max(self.store.state.enrolments, loaded, key=lambda item: item.position)

    async def _enforce_policy(self, job: JobKeyRecord) -> None:
        """The policy or the identity keys may have changed since the registration of `job`."""
        if (digest := job.descriptor_digest) not in self._violations:
            descriptor, reply = await self.rounds.load_descriptor(job), self._policy
            self._violations[digest] = find_policy_violation(descriptor, reply.policy, reply.identity_keys)
        if violation := self._violations[digest]:
            raise InvalidInputError(f"the key holders' new policy or identity key forbids it: {violation}")

    async def _get_job(self, reference: api.RoundReference) -> JobKeyRecord:
        if (job := self.store.state.find_job(reference.descriptor_digest)) is None:
            # A successor may know the job.
            await self.store.confirm_state()
            raise NotFoundError(
                "the key holders have no key for this job: it has ended, or they lost their data"
            )
        return job

    async def _stage_checks(self, reference: api.RoundReference, checks: list[_PendingCheck]) -> None:
        envelopes = [envelope for check in checks for envelope in check.envelopes]
        job = self.store.state.find_job(reference.descriptor_digest)
        try:
            if job is None or reference.round <= job.released_round:
                # No further update can enter a sum, so none needs a verdict, and none gets a true one.
                results = iter([api.CheckResult("accepted", secrets.token_hex(16)) for _ in envelopes])
            else:
                results = iter(await self.store.record_envelopes(job, reference.round, envelopes))
            for check in checks:
                check.outcome = list(islice(results, len(check.envelopes)))
        except NotFoundError as error:  # A lost blob must not stop the other jobs.
            for check in checks:
                check.outcome = error
