"""The clients' privacy budgets: their costs in the ledger, plus those of the rounds that are still open.

An open round's costs are stored with its envelopes. They enter the ledger at its release, or when its job's
key is deleted. Neither needs the job's descriptor, so its loss affects no other job.
"""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from datetime import date
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost, compute_round_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.privacy.cost_quantiles import summarise_costs
from fedlap.key_holder.charge_runs import Charges
from fedlap.key_holder.cost_ledger import BlobReader, LedgerReader
from fedlap.key_holder.ledger_entries import RoundKey, Spending, sum_costs
from fedlap.key_holder.state import JobKeyRecord, KeyHolderState, RoundRecord
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import NotFoundError, UnavailableError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostRequest, RecordedCosts
from fedlap.protocol.ledger_messages import (
    COST_TOLERANCE,
    Coverage,
    CoverageRequest,
    LedgerEntry,
    RecordedJob,
    compute_entry_digest,
    hash_client_id,
)
from fedlap.protocol.periods import BudgetScope, delay_budget_start

# Subjects whose spending is in memory at once.
_SUBJECTS_PER_READ = 512

_RoundCosts = Mapping[RoundKey, Mapping[str, float]]
"""By round and subject."""


class _ChargedEnvelope(msgspec.Struct):
    subject: str
    cost: float = 0.0


class _LoadedRound(NamedTuple):
    batches: set[str]
    costs: dict[str, float]


def _list_round_costs(key: RoundKey, spending: Spending) -> dict[int, float]:
    return {
        item.round: cost for item, cost in spending.items() if item.descriptor_digest == key.descriptor_digest
    }


def _estimate_charge(
    job: JobDescriptor, key: RoundKey, spending: Spending, budget_start: date | None
) -> float:
    """Return what a client with `spending` would pay for the round `key`."""
    scope = BudgetScope(key.periods, budget_start)
    remaining_cost = compute_max_cost(job.get_guarantee().epsilon, job.get_guarantee().delta) - sum_costs(
        spending, key.account, scope
    )
    allowance = Allowance(job, remaining_cost, _list_round_costs(key, spending))
    if not allowance.can_afford([key.round]):
        return 0.0
    return allowance.charge_round(key.round)[0].round_costs[key.round]


def is_affordable(
    cost: float, spending: Spending, max_costs: Mapping[str | None, float], scope: BudgetScope
) -> bool:
    """`max_costs` is by account. None stands for all accounts together."""
    return all(sum_costs(spending, key, scope) + cost <= limit for key, limit in max_costs.items())


def _list_open_keys(job: JobKeyRecord, descriptor: JobDescriptor) -> list[RoundKey]:
    last_round = min(job.released_round + descriptor.open_round_count, descriptor.spec.rounds)
    return [job.get_round_key(number) for number in range(job.released_round + 1, last_round + 1)]


class Budgets:
    """`ledger` must have loaded the root of the states that the calls receive."""

    def __init__(self, blobs: BlobReader, ledger: LedgerReader, budget_start: date | None = None) -> None:
        self.policy_budget_start = budget_start
        self._blobs = blobs
        self._ledger = ledger
        self._rounds: dict[bytes, _LoadedRound] = {}
        """By tag key."""

    @property
    def budget_start(self) -> date | None:
        """The policy's comes from one machine's clock, and precedes the key holders' restart."""
        return delay_budget_start(self.policy_budget_start, [self._ledger.entry_set.budget_start])

    def list_jobs(self, state: KeyHolderState) -> tuple[RecordedJob, ...]:
        """Return every job that has a registered key or an entry in the ledger."""
        jobs = dict(self._ledger.entry_set.jobs)
        for job in state.jobs.values():
            if digest := job.descriptor_digest:
                recorded = jobs.get(digest) or RecordedJob(
                    descriptor_digest=digest, account=job.account or "", periods=job.periods
                )
                jobs[digest] = replace(
                    recorded,
                    job_id=job.job_id,
                    limits=job.limits,
                    released_round=job.released_round,
                    has_key=True,
                )
        return tuple(jobs.values())

    def discard_closed_rounds(self, state: KeyHolderState) -> None:
        self._rounds = {key: self._rounds[key] for key in state.list_tag_keys() & self._rounds.keys()}

    async def load_round_costs(self, record: RoundRecord) -> Mapping[str, float]:
        """Return the costs by subject. The envelopes of a lost batch can enter no release any more."""
        batches, costs = self._rounds.setdefault(record.tag_key, _LoadedRound(set(), {}))
        for digest in record.batches if len(batches) < len(record.batches) else ():
            if digest not in batches:
                with contextlib.suppress(NotFoundError):
                    for item in decode_message(await self._blobs.read_blob(digest), list[_ChargedEnvelope]):
                        costs[item.subject] = max(item.cost, costs.get(item.subject, 0.0))
                    batches.add(digest)
        return costs

    async def compute_charges(
        self,
        state: KeyHolderState,
        job: JobDescriptor,
        key: RoundKey,
        norm_factors: Mapping[str, int],
        max_costs: Mapping[str | None, float],
    ) -> dict[str, float]:
        """Return the cost of the round `key`, for the subjects that can pay for their `norm_factors`.

        It replaces an earlier cost of the round. The limit on a subject's rounds also binds a harmful client,
        which can state a small norm and send a larger one.
        """
        costs, guarantee = dict[str, float](), job.get_guarantee()
        max_round_count = (
            compute_max_cost(guarantee.epsilon, guarantee.delta)
            / guarantee.budget_per_round
            * (1 + COST_TOLERANCE)
        )
        open_costs = dict(await self._load_open_costs(state.jobs.values()))
        open_costs.pop(key, None)
        scope = BudgetScope(key.periods, self.budget_start)

        def charge_subject(subject: str, spending: Spending) -> None:
            round_costs = _list_round_costs(key, spending)
            cost = compute_round_cost(job, round_costs, key.round, norm_factors[subject])
            if len(round_costs) + 1 <= max_round_count and is_affordable(cost, spending, max_costs, scope):
                costs[subject] = cost

        await self._visit_subjects(norm_factors, open_costs, charge_subject)
        return costs

    async def list_final_entries(self, job: JobKeyRecord) -> list[tuple[LedgerEntry, dict[str, float]]]:
        """Return the entries that replace the key and the open rounds of `job`, with their costs by subject.

        A client also pays for an update that never arrives, so the latest cohorts pay for every open round.
        """
        if job.descriptor_digest is None:
            return []
        open_costs = await self._load_open_costs([job])
        costs = defaultdict(dict, {key: dict(item) for key, item in open_costs.items()})
        if descriptor := await self._find_descriptor(job):
            keys = _list_open_keys(job, descriptor)

            def charge_subject(subject: str, spending: Spending) -> None:
                for key in keys:
                    costs[key][subject] = spending.setdefault(
                        key, _estimate_charge(descriptor, key, spending, self.budget_start)
                    )

            subjects = await self._list_subjects(job) if keys else set()
            await self._visit_subjects(subjects, open_costs, charge_subject)
        unreleased = [
            (key.create_entry("unreleased", compute_entry_digest((key, sorted(item.items())))), item)
            for key, item in costs.items()
            if item
        ]
        return [*unreleased, (job.create_end_entry(), {})]

    async def summarise_costs(
        self, state: KeyHolderState, request: CostRequest, revoked_client_hashes: Iterable[int]
    ) -> RecordedCosts:
        """Return the requested costs as they would be if all jobs ended now."""
        account, client_ids = request.account, request.client_ids
        scope = BudgetScope(request.periods, self.budget_start)

        def is_selected(item: LedgerEntry | RoundKey) -> bool:
            is_counted = account in (None, item.account) and item.account not in request.excluded_accounts
            return is_counted and scope.sum_costs([(item.periods, 1)]) > 0

        jobs = [job for job in state.jobs.values() if account in (None, job.account)]
        open_costs = {key: dict(costs) for key, costs in (await self._load_open_costs(jobs)).items()}
        cohorts = [
            (descriptor, _list_open_keys(job, descriptor), await self._list_subjects(job))
            for job in jobs
            if (descriptor := await self._find_descriptor(job))
        ]
        if client_ids is None:
            charges, sample_bits = await self._ledger.read_sample(is_selected)
        else:
            charges, sample_bits = await self._ledger.read_subjects(map(hash_client_id, client_ids)), 0

        used_jobs = (job for job in self.list_jobs(state) if not job.is_unused)
        names = {name for job in used_jobs if account in (None, job.account) for name in job.periods}

        def summarise_sample() -> RecordedCosts:
            spendings = self._ledger.entry_set.sum_charges(charges)

            def select_sampled(subjects: Iterable[str]) -> dict[str, Spending]:
                hashes = (
                    (subject, hash_client_id(subject))
                    for subject in subjects
                    if client_ids is None or subject in client_ids
                )
                return {subject: spendings[key] for subject, key in hashes if key >> (64 - sample_bits) == 0}

            for key, costs in open_costs.items():
                for subject, spending in select_sampled(costs).items():
                    spending.setdefault(key, costs[subject])
            for descriptor, keys, subjects in cohorts:
                for spending in select_sampled(subjects).values():
                    for key in keys:
                        spending.setdefault(
                            key, _estimate_charge(descriptor, key, spending, self.budget_start)
                        )
            revoked_hashes = {key for key in revoked_client_hashes if key in spendings}
            client_costs = {
                subject: sum_costs({key: cost for key, cost in item.items() if is_selected(key)}, None, scope)
                for subject, item in spendings.items()
                if subject not in revoked_hashes
            }
            listed_ids = client_ids if client_ids and request.lists_clients else ()
            return RecordedCosts(
                summarise_costs(client_costs.values(), 1 << sample_bits),
                len(revoked_hashes) << sample_bits,
                periods=tuple(sorted(names)),
                is_sampled=sample_bits > 0,
                client_costs={key: client_costs.get(hash_client_id(key), 0.0) for key in listed_ids},
            )

        return await asyncio.to_thread(summarise_sample)

    async def check_coverage(self, request: CoverageRequest) -> Coverage:
        entry_set, uncovered_ids = self._ledger.entry_set, list[str]()

        def check_subject(subject: str, spending: Spending) -> None:
            totals = {key: cost for key, cost in spending.items() if key.round == 0}
            if sum_costs(totals, request.account) < request.client_costs[subject] * (1 - COST_TOLERANCE):
                uncovered_ids.append(subject)

        await self._visit_subjects(request.client_costs, {}, check_subject)
        is_covered = not uncovered_ids and entry_set.digests.issuperset(request.entry_digests)
        return Coverage(is_covered, entry_set.list_total_digests(request.account))

    async def _visit_subjects(
        self, subjects: Iterable[str], open_costs: _RoundCosts, visit: Callable[[str, Spending], None]
    ) -> None:
        """Call `visit` in a thread with each subject, and its spending in the ledger and in `open_costs`."""

        def visit_part(hashes: Mapping[str, int], charges: Charges) -> None:
            spendings = self._ledger.entry_set.sum_charges(charges)
            for subject, subject_hash in hashes.items():
                unreleased = {key: costs[subject] for key, costs in open_costs.items() if subject in costs}
                visit(subject, spendings[subject_hash] | unreleased)

        remaining = iter(subjects)
        while hashes := {key: hash_client_id(key) for key in itertools.islice(remaining, _SUBJECTS_PER_READ)}:
            await asyncio.to_thread(visit_part, hashes, await self._ledger.read_subjects(hashes.values()))

    async def _load_open_costs(self, jobs: Iterable[JobKeyRecord]) -> _RoundCosts:
        return {
            job.get_round_key(number): await self.load_round_costs(record)
            for job in jobs
            for number, record in job.rounds.items()
            if job.account is not None and number > job.released_round
        }

    async def _list_subjects(self, job: JobKeyRecord) -> set[str]:
        """Return those with an envelope in the latest released round, or in a later one."""
        return {subject for record in job.rounds.values() for subject in await self.load_round_costs(record)}

    async def _find_descriptor(self, job: JobKeyRecord) -> JobDescriptor | None:
        """Return None unless `job` has a budget, an envelope and a readable descriptor."""
        if job.account is not None and job.rounds and job.descriptor_digest:
            with contextlib.suppress(NotFoundError, UnavailableError):
                return decode_message(await self._blobs.read_blob(job.descriptor_digest), JobDescriptor)
        return None
