"""The leader's access to the replicated state, and to the blobs that it names. Calls must not overlap."""

import math
import secrets
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from fedlap.aggregation.accounting import compute_max_cost
from fedlap.aggregation.masked import MaskedScheme
from fedlap.failpoints import reach_step
from fedlap.key_holder.budgets import (
    CostLimit,
    CostSource,
    JobBudgets,
    JobCosts,
    JobProgress,
    archive_costs,
    is_uncovered_continuation,
    load_archived_costs,
    read_archive,
    read_link,
    remove_archived_costs,
)
from fedlap.key_holder.ledger import CheckedEnvelope, RoundLedger, list_masks
from fedlap.key_holder.mask_sums import Mask
from fedlap.key_holder.revocations import Revocations
from fedlap.key_holder.rounds import RoundCache
from fedlap.key_holder.state import JobKeyRecord, KeyHolderState, RoundRecord, decode_state
from fedlap.key_holder.suspension import decrypt_job, encrypt_job
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.log import IndexBlob
from fedlap.protocol.privacy import EnvelopeKey
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.leadership import Leadership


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
        total_epsilon: float,
    ) -> None:
        self.state = decode_state(leadership.payload)
        """Only ever what is durable on a majority."""
        self.loaded_enrolled_count = 0
        """From the last read of node.toml, on which a release must not depend."""
        self._leadership = leadership
        self._blobs = blobs
        self._cache = cache
        self._revocations = revocations
        self._total_epsilon = total_epsilon
        self._ledgers: dict[bytes, RoundLedger] = {}
        self._released_rounds: dict[bytes, ReleasedRound] = {}
        self._budgets: dict[EnvelopeKey, JobBudgets] = {}
        self._archived_costs: dict[str | None, JobCosts] = {}

    async def start_term(self) -> None:
        """Load the revocations, and store a record of format 1 in the current one."""
        if self.state.format_version == 1:
            log = await self._revocations.write_entries((), self.state.revocation_log)
            await self.write_state(replace(self.state, format_version=3, revocation_log=log))
        await self._revocations.load_log(self.state.revocation_log)

    async def write_state(self, state: KeyHolderState) -> None:
        """A write that fails or is cancelled ends the term."""
        if state == self.state:
            return await self._leadership.confirm()
        await self._leadership.write(encode_message(state), state.list_blobs(), state.list_indexes())
        if state.archived_costs != self.state.archived_costs:
            self._archived_costs.clear()
        self.state = state
        tag_keys, job_keys = state.list_tag_keys(), {job.envelope_key for job in state.jobs.values()}
        self._ledgers = {key: item for key, item in self._ledgers.items() if key in tag_keys}
        self._released_rounds = {key: item for key, item in self._released_rounds.items() if key in tag_keys}
        self._budgets = {key: item for key, item in self._budgets.items() if key in job_keys}

    async def record_revocation(self, entry: str) -> None:
        state = self.state
        if entry not in self._revocations.entries:
            log = await self._revocations.write_entries([entry], state.revocation_log)
            state = replace(state, revocation_log=log)
        await self.write_state(state)
        await self._revocations.load_log(state.revocation_log)

    async def record_descriptor(self, job: JobKeyRecord, descriptor_bytes: bytes) -> None:
        digest = await self._blobs.write_blob(descriptor_bytes)
        await self.write_state(self.state.put_job(replace(job, descriptor_digest=digest)))

    async def delete_jobs(self, keys: Collection[EnvelopeKey], *, is_suspension: bool = False) -> None:
        """One record deletes the keys and archives what the clients have spent."""
        state = self.state
        head, jobs = state.archived_costs, dict(state.jobs)
        for job in [job for job in jobs.values() if job.envelope_key in keys]:
            del jobs[job.job_id]
            cost_digests: tuple[str, ...] = ()
            if job.rounds and (guarantee := (await self._cache.load_descriptor(job)).guarantee):
                costs = await self._copy_costs(job)
                account, digest = guarantee.account, job.descriptor_digest or ""
                if await self._has_uncovered_costs(job):
                    state = state.add_uncovered_account(account)
                # This state, or a later one, may have been merged while the job was suspended.
                branches = await self._list_branches(account, digest, self._leadership.lineage.id)
                progress = JobProgress(costs.charged_costs, job.batch_counts)
                if not (progress.identifies_branch and any(item.includes(progress) for _, item in branches)):
                    source = CostSource(digest, None, job.batch_counts)
                    head, cost_digests = await archive_costs(self._blobs, head, account, costs, source)
            if is_suspension and job.descriptor_digest:
                suspended_job = await encrypt_job(self._blobs, job, cost_digests)
                state = state.put_suspended_job(job.descriptor_digest, suspended_job)
        suspended_jobs = {
            digest: job
            for digest, job in state.suspended_jobs.items()
            if is_suspension or job.envelope_key not in keys
        }
        await self.write_state(replace(state, jobs=jobs, suspended_jobs=suspended_jobs, archived_costs=head))

    async def resume_job(self, descriptor_digest: str, recovery_key: bytes) -> None:
        """Undo a suspension. One record deletes the ciphertext, so no round is released twice."""
        head, suspended_jobs = self.state.archived_costs, dict(self.state.suspended_jobs)
        suspended_job = suspended_jobs.pop(descriptor_digest)
        if (other := self.state.jobs.get(suspended_job.job_id)) and other.descriptor_digest:
            raise ConflictError(f"another job has the id {suspended_job.job_id!r}")
        job, cost_digests = await decrypt_job(self._blobs, suspended_job, recovery_key)
        if cost_digests and (guarantee := (await self._cache.load_descriptor(job)).guarantee):
            head = await remove_archived_costs(self._blobs, head, guarantee.account, cost_digests)
        await self.write_state(
            replace(self.state.put_job(job), suspended_jobs=suspended_jobs, archived_costs=head)
        )

    async def merge_costs(self, request: api.ForeignCosts) -> None:
        """Archive the costs, unless an earlier request did or this history has charged them itself."""
        if not request.covers_origin:
            await self.write_state(self.state.add_uncovered_account(request.account))
        lineage = self._leadership.lineage
        # An upgrade only names the lineage of an earlier release, whose records have an empty id.
        is_own_lineage = request.lineage_id in (lineage.id, "" if lineage.origin == "upgrade" else lineage.id)
        if is_own_lineage and await self._has_charged(request):
            return await self._leadership.confirm()
        state, digest = self.state, request.descriptor_digest or request.source_digest
        progress = JobProgress(request.charged_costs, request.batch_counts)
        head = state.archived_costs
        branches = await self._list_branches(request.account, digest, request.lineage_id)
        if any(item.includes(progress) for _, item in branches):
            return await self._leadership.confirm()
        # A suspended job has its costs in its ciphertext too, so they count again once it resumes.
        if is_own_lineage:
            own_branches = await self._list_branches(request.account, digest, None)
            branches += [(link, item) for link, item in own_branches if item.identifies_branch]
        for link, item in branches:
            if progress.includes(item):  # It came from a directory that lagged.
                head = await remove_archived_costs(self._blobs, head, link.content, link.blobs)
        head, _ = await archive_costs(
            self._blobs,
            head,
            request.account,
            JobCosts(request.charged_costs, request.open_costs),
            CostSource(digest, request.lineage_id, request.batch_counts),
        )
        await self.write_state(replace(state, archived_costs=head))

    async def _list_branches(
        self, account: str, digest: str, lineage_id: str | None
    ) -> list[tuple[IndexBlob[str], JobProgress]]:
        """Return the archive's links of `account` whose CostSource has `digest` and `lineage_id`."""
        branches = []
        for link in (await read_archive(self._blobs, self.state.archived_costs)).values():
            if link.content != account:
                continue
            costs, source = await read_link(self._blobs, link)
            if source is not None and (source.digest, source.lineage_id) == (digest, lineage_id):
                branches.append((link, JobProgress(costs.charged_costs, source.batch_counts)))
        return branches

    async def _has_charged(self, request: api.ForeignCosts) -> bool:
        """Return whether `request` is a link of the archive, or a state that an own job has passed."""
        if request.source_digest in await read_archive(self._blobs, self.state.archived_costs):
            return True
        progress = JobProgress(request.charged_costs, request.batch_counts)
        if not (request.is_relayed or progress.identifies_branch):
            return False
        digest = request.descriptor_digest or request.source_digest
        branches = [item for _, item in await self._list_branches(request.account, digest, None)]
        if job := self.state.find_job(digest):
            branches.append(JobProgress((await self._load_budgets(job)).costs, job.batch_counts))
        return any(item.includes(progress) for item in branches)

    async def list_client_costs(self, account: str | None) -> list[JobCosts]:
        """Return the costs in the jobs of `account`, or with None in all. No later call changes them."""
        live_costs = [await self._copy_costs(job) for job in await self._list_charged_jobs(account)]
        return [await self._load_archived_costs(account), *live_costs]

    async def is_origin_covered(self, account: str) -> bool:
        """See RecordedCosts.covers_origin."""
        for job in await self._list_charged_jobs(account):
            if await self._has_uncovered_costs(job):
                return False
        return account not in self.state.uncovered_accounts

    async def open_round(self, job: JobKeyRecord, round_number: int) -> JobKeyRecord:
        """Return `job` with a durable record of the round."""
        if round_number not in job.rounds:
            job = job.replace_round(round_number, RoundRecord(tag_key=secrets.token_bytes(32)))
            await self.write_state(self.state.put_job(job))
        return job

    async def record_envelopes(
        self, job: JobKeyRecord, round_number: int, envelopes: Sequence[CheckedEnvelope | None]
    ) -> list[api.CheckResult]:
        """Return the verdicts once they are durable."""
        job = await self.open_round(job, round_number)
        ledger = await self._load_ledger(job, round_number)
        charge_round = await self._create_charge(job, round_number)
        recorded_count = len(ledger.envelopes)
        results = [ledger.admit_envelope(item, charge_round) for item in envelopes]
        if new_envelopes := list(islice(ledger.envelopes.values(), recorded_count, None)):
            digest = await self._blobs.write_blob(encode_message(new_envelopes))
            job = job.add_batch(round_number, digest, self._leadership.term_id)
            await self.write_state(self.state.put_job(job))
        return results

    async def record_release(self, job: JobKeyRecord, request: api.ReleaseRequest) -> JobKeyRecord:
        round_number = request.round.round
        if round_number != job.released_round + 1:
            # The record has lost releases, and with them the clients' costs and the noise to cancel.
            raise ConflictError(f"the next round to release is {job.released_round + 1}, not {round_number}")
        if round_number not in job.rounds:
            raise ConflictError(f"the key holders have accepted no update of round {round_number}")
        ledger = await self._load_ledger(job, round_number)
        release = ledger.create_release(request.contributions)
        released = await self._describe_release(job, round_number, release)
        if await self._cache.compute_check_digest(job, round_number, released.masks) != request.check_digest:
            raise ConflictError("check_digest shows that the masked sums are not those of the selection")
        await reach_step("key_holder.selection_checked", round_number)
        # The release deletes the envelopes of earlier rounds, from which the spending follows until then.
        if (descriptor := await self._cache.load_descriptor(job)).guarantee:
            budgets = await self._load_budgets(job)
            job = replace(job, spending=await budgets.save_changes(self._blobs, job.spending))
        release_digest = await self._blobs.write_blob(encode_message(release))
        draw_secrets = await self._cache.load_draw_secrets(job, round_number)
        job = job.record_release(
            descriptor, round_number, release_digest, draw_secrets, self._leadership.term_id
        )
        state = self.state
        enrolled_count = max(
            self.loaded_enrolled_count, state.enrolled_count, state.released_enrolled_count or 0
        )
        await self.write_state(replace(state.put_job(job), released_enrolled_count=enrolled_count))
        self._released_rounds[job.rounds[round_number].tag_key] = released
        await reach_step("key_holder.release_recorded", round_number)
        return job

    async def load_released_round(self, job: JobKeyRecord, round_number: int) -> ReleasedRound:
        if (record := job.rounds.get(round_number)) is None or record.release is None:
            await self._leadership.confirm()
            raise ConflictError(f"the latest released round is {job.released_round}, not {round_number}")
        if record.tag_key not in self._released_rounds:
            release = decode_message(await self._blobs.read_blob(record.release), api.Release)
            self._released_rounds[record.tag_key] = await self._describe_release(job, round_number, release)
        return self._released_rounds[record.tag_key]

    async def _describe_release(self, job: JobKeyRecord, number: int, release: api.Release) -> ReleasedRound:
        envelopes = (await self._load_ledger(job, number)).get_envelopes(release.contributions)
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

    async def _load_budgets(self, job: JobKeyRecord) -> JobBudgets:
        """`job` has a guarantee. Every recorded envelope is charged, also in a round that is still open."""
        if job.envelope_key not in self._budgets:
            budgets = JobBudgets(await self._cache.load_descriptor(job))
            await budgets.load_chains(self._blobs, job.spending)
            for number in job.rounds:
                for subject in (await self._load_ledger(job, number)).envelope_counts:
                    budgets.charge_round(subject, number, math.inf)
            self._budgets[job.envelope_key] = budgets
        return self._budgets[job.envelope_key]

    async def _has_uncovered_costs(self, job: JobKeyRecord) -> bool:
        descriptor = await self._cache.load_descriptor(job)
        return is_uncovered_continuation(descriptor) and bool((await self._load_budgets(job)).costs)

    async def _copy_costs(self, job: JobKeyRecord) -> JobCosts:
        budgets, ledgers = (
            await self._load_budgets(job),
            [await self._load_ledger(job, key) for key in job.rounds],
        )
        subjects = {subject for ledger in ledgers for subject in ledger.envelope_counts}
        return JobCosts(dict(budgets.costs), budgets.estimate_open_costs(subjects, job.released_round))

    async def _load_archived_costs(self, account: str | None) -> JobCosts:
        if account not in self._archived_costs:
            head = self.state.archived_costs
            self._archived_costs[account] = await load_archived_costs(self._blobs, head, account)
        return self._archived_costs[account]

    async def _list_charged_jobs(self, account: str | None) -> list[JobKeyRecord]:
        jobs = []
        for job in self.state.jobs.values():
            guarantee = (await self._cache.load_descriptor(job)).guarantee if job.rounds else None
            if guarantee and account in (None, guarantee.account):
                jobs.append(job)
        return jobs

    async def _load_limit(self, job: JobKeyRecord, epsilon: float, account: str | None) -> CostLimit:
        """Return the limit that `job` shares with the other jobs of `account`, or with None of any."""
        other_costs = [(await self._load_archived_costs(account)).charged_costs]
        for other in await self._list_charged_jobs(account):
            if other.job_id != job.job_id:
                other_costs.append((await self._load_budgets(other)).costs)
        return CostLimit(compute_max_cost(epsilon), other_costs)

    async def _create_charge(self, job: JobKeyRecord, round_number: int) -> Callable[[str], bool]:
        if (guarantee := (await self._cache.load_descriptor(job)).guarantee) is None:
            return lambda subject: True
        budgets = await self._load_budgets(job)
        limits = [await self._load_limit(job, guarantee.epsilon, guarantee.account)]
        if self._total_epsilon < math.inf:
            limits.append(await self._load_limit(job, self._total_epsilon, None))
        return lambda subject: budgets.charge_round(
            subject, round_number, min(limit.compute_remainder(subject) for limit in limits)
        )
