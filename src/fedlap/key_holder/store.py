"""The leader's access to the replicated state, and to the blobs that it names.

Changes are staged one at a time, and one replicated write flushes all that were staged during the previous
one. So calls that change the state must not overlap, and a reply that depends on it must follow a flush.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.failpoints import reach_step
from fedlap.key_holder.audit_log import select_merged_entries
from fedlap.key_holder.budgets import Budgets
from fedlap.key_holder.cost_ledger import CostLedger, EntryBatch, create_batch
from fedlap.key_holder.ledger import CheckedEnvelope, RoundLedger, list_masks
from fedlap.key_holder.ledger_entries import RoundKey
from fedlap.key_holder.mask_sums import Mask
from fedlap.key_holder.migration import convert_costs
from fedlap.key_holder.revocations import Revocations
from fedlap.key_holder.rounds import RoundCache
from fedlap.key_holder.state import (
    FORMAT_VERSION,
    JobKeyRecord,
    KeyHolderState,
    RoundRecord,
    decode_selection,
    decode_state,
)
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.accountability import Actor, AuditEntry, AuditLogPage
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.ledger_messages import PLAIN_UPDATES_DIGEST, LedgerEntry, compute_selection_digest
from fedlap.protocol.log import Log
from fedlap.protocol.periods import compute_budget_start
from fedlap.protocol.privacy import EnvelopeKey, PrivacyPolicy
from fedlap.protocol.wording import format_count
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.leadership import Leadership
from fedlap.replication.lineage import list_complete_term_ids
from fedlap.replication.messages import Term
from fedlap.runtime.audit_log import (
    SERVICE_ACTOR,
    Change,
    create_page,
    iterate_revocation_changes,
    log_latest_entries,
)
from fedlap.runtime.signals import ChangeSignal

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ReleasedRound:
    release: api.Release
    masks: frozenset[Mask]
    released_count: int
    """The leading sums that are unmasked."""


class KeyHolderStore:
    """An error may leave the memory ahead of the record, so any but a refusal must end the term."""

    def __init__(
        self,
        leadership: Leadership,
        blobs: ReplicaBlobs,
        cache: RoundCache,
        revocations: Revocations,
        policy: PrivacyPolicy,
        get_confirmed_time: Callable[[], float],
        terms: Sequence[Term],
    ) -> None:
        """`terms` are those of the leader's record. They are empty if they cannot reveal a rollback.

        `policy` applies only while the record has none.
        """
        self.state = self.durable_state = decode_state(leadership.payload)
        """`state` includes the staged changes. `durable_state` is on a majority."""
        self._staged_count = self._durable_count = 0
        self._is_flushing = False
        self._flush_ended = ChangeSignal()
        self.loaded_enrolled_count = 0
        """From the last read of node.toml, on which a release must not depend."""
        self._leadership = leadership
        self._blobs = blobs
        self._cache = cache
        self._revocations = revocations
        self.policy = self.state.policy or policy
        self._get_confirmed_time = get_confirmed_time
        self._terms = terms
        self._ledgers: dict[bytes, RoundLedger] = {}
        self._released_rounds: dict[bytes, ReleasedRound] = {}
        self.cost_ledger = CostLedger(blobs)
        """It follows `state`."""
        self.budgets = Budgets(blobs, self.cost_ledger, self.policy.budget_start)

    async def start_term(self) -> None:
        """Load the ledger's entries and the logs, and store an earlier format in the current one."""
        state = self.state
        if state.format_version == 1:
            log = await self._revocations.load_log(state.revocation_log)
            await self._revocations.write_log(log, state.revocation_log, str)
            await self.write_state(
                replace(state, format_version=FORMAT_VERSION, revocation_log=log.reference)
            )
        elif state.format_version < FORMAT_VERSION:
            batch = await convert_costs(self._blobs, self._leadership.payload or b"")
            root = await self.cost_ledger.write_union(batch)
            await self.write_state(replace(state, format_version=FORMAT_VERSION, cost_ledger=root))
        await self.cost_ledger.load_root(self.state.cost_ledger)
        await self._log_audit_entries()
        await self._record_plain_jobs(self.policy)

    async def record_policy(self, policy: PrivacyPolicy) -> None:
        await self._record_plain_jobs(policy)
        await self.write_state(replace(self.state, policy=policy))
        self.policy, self.budgets.policy_budget_start = policy, policy.budget_start

    async def _record_plain_jobs(self, policy: PrivacyPolicy) -> None:
        permits_plain_jobs = policy.allow_plain_updates and policy.total_epsilon == math.inf
        if permits_plain_jobs and PLAIN_UPDATES_DIGEST not in self.cost_ledger.entry_set.jobs:
            # This precedes every reply with the policy, so no coordinators' loss can hide a plain job.
            entry = RoundKey("", PLAIN_UPDATES_DIGEST, 0).create_entry("job", PLAIN_UPDATES_DIGEST)
            root = await self.cost_ledger.write_union(create_batch([(entry, {})]))
            await self.write_state(replace(self.state, cost_ledger=root))

    async def write_state(self, state: KeyHolderState) -> None:
        """A write that fails or is cancelled ends the term."""
        if state == self.state:
            return await self.confirm_state()
        await self._stage_state(state)
        await self.flush_state()

    async def flush_state(self) -> None:
        """Return once the changes that are staged so far are durable."""
        required_count = self._staged_count
        while self._durable_count < required_count:
            if self._is_flushing:
                await self._flush_ended.wait_for_change()
                continue
            self._is_flushing, state, count = True, self.state, self._staged_count
            try:
                await self._leadership.write(encode_message(state), state.list_blobs(), state.list_indexes())
                self.durable_state, self._durable_count = state, count
            finally:
                self._is_flushing = False
                self._flush_ended.notify()

    async def confirm_state(self) -> None:
        """Flush, and raise LeadershipLostError if a successor may have changed the state."""
        await self.flush_state()
        await self._leadership.confirm()

    async def _stage_state(self, state: KeyHolderState) -> None:
        try:
            await self.cost_ledger.load_root(state.cost_ledger)
        except BaseException:
            await self._leadership.resign()
            raise
        self.state, tag_keys = state, state.list_tag_keys()
        self._staged_count += 1
        self._ledgers = {key: item for key, item in self._ledgers.items() if key in tag_keys}
        self._released_rounds = {key: item for key, item in self._released_rounds.items() if key in tag_keys}
        self.budgets.discard_closed_rounds(state)
        self._cache.discard_closed_rounds(state)

    async def _write_changes(
        self, state: KeyHolderState, changes: Iterable[Change], actor: Actor | None
    ) -> None:
        """Write `state` with an audit entry for each of `changes`, unless `actor` is None."""
        unix_seconds = time.time()
        await self._write_audit_entries(
            state, [AuditEntry(unix_seconds, actor, *change) for change in changes] if actor else []
        )

    async def _write_audit_entries(self, state: KeyHolderState, entries: Sequence[AuditEntry]) -> None:
        if not entries:
            return await self.write_state(state)
        log = (await self._revocations.load_audit_log(state.audit_log)).append(*entries)
        await self._revocations.write_log(log, state.audit_log, AuditEntry)
        await self.write_state(replace(state, audit_log=log.reference, unlogged_entry_count=len(entries)))
        await self._log_audit_entries()

    async def _load_logs(self) -> tuple[Log[AuditEntry], Log[str]]:
        state, loader = self.durable_state, self._revocations
        revocations = await loader.load_log(state.revocation_log)
        return await loader.load_audit_log(state.audit_log), revocations

    async def _log_audit_entries(self) -> None:
        log_latest_entries(logger, *await self._load_logs(), self.durable_state.unlogged_entry_count)

    async def read_audit_page(self, start: int) -> AuditLogPage:
        await self.confirm_state()
        return create_page(*await self._load_logs(), start)

    async def merge_audit_entries(self, entries: Sequence[AuditEntry], actor: Actor) -> None:
        entries = await asyncio.to_thread(select_merged_entries, entries, *await self._load_logs(), actor)
        await self._write_audit_entries(self.state, entries)

    async def record_revocations(self, log: Log[str], actor: Actor | None) -> None:
        start = len(await self._revocations.load_log(self.state.revocation_log))
        await self._revocations.write_log(log, self.state.revocation_log, str)
        changes = iterate_revocation_changes("key-holder-revoke", log, start)
        state = replace(self.state, revocation_log=log.reference)
        await self._write_changes(state, changes, actor or SERVICE_ACTOR)
        await self._revocations.load_log(log.reference)

    async def record_descriptor(self, job: JobKeyRecord, descriptor_bytes: bytes) -> None:
        """A repetition replaces a lost copy."""
        digest = await self._blobs.write_blob(descriptor_bytes)
        await self.write_state(self.state.put_job(replace(job, descriptor_digest=digest)))

    async def delete_jobs(self, keys: Collection[EnvelopeKey], actor: Actor | None) -> None:
        """One record deletes the keys, and adds their jobs and their open rounds' costs to the ledger."""
        jobs = {name: job for name, job in self.state.jobs.items() if job.envelope_key not in keys}
        deleted_jobs = [job for job in self.state.jobs.values() if job.name not in jobs]
        entries = [entry for job in deleted_jobs for entry in await self.budgets.list_final_entries(job)]
        root = await self.cost_ledger.write_union(create_batch(entries))
        changes: list[Change] = [
            ("key-holder-end-job", job.name, f"after round {job.released_round}") for job in deleted_jobs
        ]
        await self._write_changes(replace(self.state, jobs=jobs, cost_ledger=root), changes, actor)

    async def merge_entries(self, batch: EntryBatch, actor: Actor | None) -> None:
        """A key that the other history has run further is deleted, because it would release a round again."""
        jobs = {job.descriptor_digest: job for job in self.state.jobs.values()}
        held = [(entry, job) for entry in batch.entries if (job := jobs.get(entry.descriptor_digest))]
        await self.delete_jobs(
            {
                job.envelope_key
                for entry, job in held
                if entry.kind in ("release", "job") and entry.round > job.released_round
            },
            actor,
        )
        # The open rounds of a job that still runs here are charged by its own envelopes.
        skipped_ids = {
            entry.id
            for entry, job in held
            if entry.kind in ("unreleased", "job") and job.name in self.state.jobs
        }
        entries = [replace(entry, is_merged=True) for entry in batch.entries]
        root = await self.cost_ledger.write_union(batch._replace(entries=entries), skipped_ids)
        job_count = len({entry.descriptor_digest for entry in entries})
        change: Change = ("key-holder-merge", "cost ledger", f"entries of {format_count(job_count, 'job')}")
        changes = [change] if root != self.state.cost_ledger else []
        await self._write_changes(replace(self.state, cost_ledger=root), changes, actor)

    async def open_round(self, job: JobKeyRecord, round_number: int) -> JobKeyRecord:
        """Return `job` with a record of the round, which may only be staged."""
        if round_number not in job.rounds:
            job = job.replace_round(round_number, RoundRecord(tag_key=secrets.token_bytes(32)))
            await self._stage_state(self.state.put_job(job))
        return job

    async def record_envelopes(
        self, job: JobKeyRecord, round_number: int, envelopes: Sequence[CheckedEnvelope | None]
    ) -> list[api.CheckResult]:
        """Stage the verdicts, and return them."""
        job = await self.open_round(job, round_number)
        ledger = await self._load_ledger(job, round_number)
        unpaid = (item for item in envelopes if item and not ledger.is_paid(item))
        # Of a subject's envelopes, the one with the largest norm comes last.
        norm_factors = dict(sorted((item.subject, item.header.norm_factor) for item in unpaid))
        costs = await self._compute_charges(job, round_number, norm_factors)
        recorded_count = len(ledger.envelopes)
        results = [
            ledger.admit_envelope(item and replace(item, cost=costs.get(item.subject, 0.0)), costs)
            for item in envelopes
        ]
        if new_envelopes := list(islice(ledger.envelopes.values(), recorded_count, None)):
            digest = await self._blobs.write_blob(encode_message(new_envelopes))
            await self._stage_state(self.state.put_job(job.add_batch(round_number, digest)))
        return results

    async def record_release(self, job: JobKeyRecord, request: api.ReleaseRequest) -> JobKeyRecord:
        """Stage the release, and return `job` with it."""
        round_number = request.round.round
        if round_number != job.released_round + 1:
            # The record has lost releases, and with them the clients' costs and the noise to cancel.
            raise ConflictError(f"the next round to unmask is {job.released_round + 1}, not {round_number}")
        if round_number not in job.rounds:
            raise ConflictError(f"the key holders have accepted no update of round {round_number}")
        ledger = await self._load_ledger(job, round_number)
        release, envelopes = ledger.expand_selection(request.selection)
        ledger.check_selection(envelopes)
        released = await self._describe_release(job, round_number, release, envelopes)
        if await self._cache.compute_check_digest(job, round_number, released.masks) != request.check_digest:
            raise ConflictError("check_digest shows that the masked sums are not those of the selection")
        await reach_step("key_holder.selection_checked", round_number, job.job_id)
        state, descriptor = self.state, await self._cache.load_descriptor(job)
        if job.account is not None:
            entry = self._create_release_entry(job, round_number, release)
            batch = create_batch([(entry, ledger.costs)])
            state = replace(state, cost_ledger=await self.cost_ledger.write_union(batch))
            job = replace(job, release_entry_id=entry.id)
        release_digest = await self._blobs.write_blob(encode_message(request.selection))
        draw_secrets = (await self._cache.load_round(job, round_number)).settings.draw_secrets
        job = job.record_release(descriptor, round_number, release_digest, draw_secrets)
        enrolled_count = state.issuer_counts.count_all_clients(
            max(self.loaded_enrolled_count, state.enrolled_count)
        )
        enrolled_count = max(enrolled_count, state.released_enrolled_count or 0)
        await self._stage_state(replace(state.put_job(job), released_enrolled_count=enrolled_count))
        self._released_rounds[job.rounds[round_number].tag_key] = released
        return job

    async def load_released_round(self, job: JobKeyRecord, round_number: int) -> ReleasedRound:
        """Return once the release is durable. This call may overlap any other."""
        if (record := job.rounds.get(round_number)) is None or record.release is None:
            await self.confirm_state()
            raise ConflictError(f"the latest unmasked round is {job.released_round}, not {round_number}")
        durable_job = self.durable_state.find_job(job.descriptor_digest or "")
        if durable_job is None or durable_job.released_round < round_number:
            await self.flush_state()
        if record.tag_key not in self._released_rounds:
            selection = decode_selection(await self._blobs.read_blob(record.release))
            expansion = (await self._load_ledger(job, round_number)).expand_selection(selection)
            self._released_rounds[record.tag_key] = await self._describe_release(
                job, round_number, *expansion
            )
        return self._released_rounds[record.tag_key]

    async def load_rounds(self, job: JobKeyRecord) -> None:
        """Raise NotFoundError if envelopes of `job` are lost."""
        for number in job.rounds:
            await self._load_ledger(job, number)

    def _create_release_entry(self, job: JobKeyRecord, number: int, release: api.Release) -> LedgerEntry:
        entry_set, term_id = self.cost_ledger.entry_set, self._terms[-1].id if self._terms else ""
        previous_index = entry_set.indexes.get(job.release_entry_id)
        is_first_in_term = previous_index is None or entry_set.entries[previous_index].term_id != term_id
        digest = compute_selection_digest(release.contributions)
        return replace(
            job.get_round_key(number).create_entry("release", digest),
            nonce=secrets.token_hex(8),
            previous_id=job.release_entry_id,
            budget_start=None if job.periods else compute_budget_start(self._get_confirmed_time()),
            term_id=term_id,
            complete_term_ids=list_complete_term_ids(self._terms) if is_first_in_term else (),
        )

    async def _describe_release(
        self, job: JobKeyRecord, number: int, release: api.Release, envelopes: Sequence[CheckedEnvelope]
    ) -> ReleasedRound:
        scheme = MaskedScheme(await self._cache.load_descriptor(job), job.descriptor_digest or "")
        released_count = scheme.count_released_sums(number, release.contributions)
        return ReleasedRound(release, frozenset(list_masks(envelopes)), released_count)

    async def _load_ledger(self, job: JobKeyRecord, round_number: int) -> RoundLedger:
        record = job.rounds[round_number]
        if record.tag_key not in self._ledgers:
            ledger = RoundLedger(await self._cache.load_descriptor(job), record.tag_key)
            for digest in record.batches:
                ledger.add_envelopes(await self._cache.load_batch(digest))
            self._ledgers[record.tag_key] = ledger
        return self._ledgers[record.tag_key]

    async def _compute_charges(
        self, job: JobKeyRecord, round_number: int, norm_factors: Mapping[str, int]
    ) -> dict[str, float]:
        """Return the round's cost for the subjects that can pay for their `norm_factors`."""
        descriptor = await self._cache.load_descriptor(job)
        if (guarantee := descriptor.guarantee) is None:
            return dict.fromkeys(norm_factors, 0.0)
        max_costs = {
            guarantee.account: compute_max_cost(guarantee.epsilon, guarantee.delta),
            None: compute_max_cost(guarantee.limit_total_epsilon(self.policy.total_epsilon)),
        }
        key = job.get_round_key(round_number)
        return await self.budgets.compute_charges(self.state, descriptor, key, norm_factors, max_costs)
