"""A history of jobs on the shipped planner and key holders, and an accountant that shares no code with them.

The clients keep no ledger, as if they were wiped before each round, so only the key holders limit them.
"""

import contextlib
import json
import math
import re
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import UTC, date, datetime
from statistics import NormalDist
from unittest import mock

from msgspec.structs import replace

from fedlap.aggregation.privacy.bounds import compute_cost_limits
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.coordinator.api.budgets import fetch_budgets
from fedlap.coordinator.api.planning_inputs import fetch_policy
from fedlap.coordinator.state.service_state import JobRecord, ServiceState, interrupt_job
from fedlap.coordinator.upgrade import complete_job_records
from fedlap.key_holder.state import JobKeyRecord
from fedlap.operations.backups.damaged_jobs import remove_damaged_blobs
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.accountability import Actor, AuditEntry
from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor, create_descriptor
from fedlap.protocol.log import BlobLog
from tests.coordinator.test_budget_planning import Planner
from tests.key_holder.service import MemoryRecord, run_key_holders
from tests.key_holder.test_merge import merge_history, save_history
from tests.support.masking import choose_norm_factor

ROUND_COUNT, BLOCK_COUNT = 4, 2
PERIOD_MONTHS = {
    "undated": {0},
    **{f"2027-{month:02}": {month} for month in range(1, 7)},
    "2027-Q1": {1, 2, 3},
    "2027-Q2": {4, 5, 6},
}
"""Each client has undated chats, and chats on the first day of each month."""
ALL_MONTHS = set(range(7))
KEYS_OF_0_5_0 = (
    *("format_version", "jobs", "cost_ledger", "revocation_log", "enrolled_count", "credentials_summary"),
    *("issuer_counts", "released_enrolled_count"),
)
"""Of the key holders' record."""


def is_private(cost, epsilon, delta):
    """Theorem 8 of Balle and Wang (2018), for the squared sensitivity `cost` over the noise's variance."""
    if cost in (0, math.inf):
        return cost == 0
    mu, cdf = math.sqrt(cost), NormalDist().cdf
    tail = math.erfc((mu / 2 + epsilon / mu) / math.sqrt(2)) / 2
    return cdf(mu / 2 - epsilon / mu) - math.exp(epsilon) * tail <= delta * 1.001


@dataclass
class Job:
    descriptor: JobDescriptor
    origin: "Job | None"
    norms: dict = field(default_factory=lambda: defaultdict(dict))
    """By client and round, of the updates in a released sum."""
    read_months: set = field(default_factory=set)

    def compute_cost(self, client):
        if not (norms := self.norms[client]):
            return 0.0
        if (guarantee := self.descriptor.guarantee) is None:
            return math.inf
        value_cost = sum(
            norms[first] * norms[second] * guarantee.noise_correlation ** (abs(first - second) // BLOCK_COUNT)
            for first in norms
            for second in norms
            if (first - second) % BLOCK_COUNT == 0
        )
        share = guarantee.statistics_share
        return (share * len(norms) + (1 - share) * value_cost) / self.descriptor.masking.noise_multiplier**2

    def list_chain(self):
        return [self, *(self.origin.list_chain() if self.origin else ())]


def compute_max_cost(jobs, months=ALL_MONTHS):
    jobs = [job for job in jobs if job.read_months & months]
    clients = {client for job in jobs for client in job.norms}
    return max((sum(job.compute_cost(client) for job in jobs) for client in clients), default=0.0)


class History(Planner):
    def __init__(self, holders, directory):
        super().__init__(holders)
        self.jobs, self.month, self.former_directories = {}, 1, []
        self._directory, self._contributions = directory, {}
        self.blobs.load_descriptor = self._load_descriptor
        self.key_holders.check_coverage = lambda request: holders.leader.check_coverage(request)
        holders.get_time = lambda: datetime(2027, self.month, 15, tzinfo=UTC).timestamp()

    async def _load_descriptor(self, job):
        return self._descriptors[job.job_id]

    def _update_job(self, job_id, **changes):
        self.store.state = self.store.state.replace_job(replace(self.store.state.get_job(job_id), **changes))

    async def set_policy(self, policy):
        self.holders.policy = policy
        await self.holders.restart()

    async def submit_job(self, origin=None, is_release_0_5_0=False, is_plain=False, **settings):
        """`is_plain`: a job without masks, which only earlier releases ran."""
        job_id, state = f"job-{len(self.jobs)}", self.store.state
        spec, parent = replace(self._template.spec, **settings), origin and origin.descriptor
        job = create_descriptor(job_id, spec, self._template.layout, parent and f"{parent.job_id}@0")
        account = parent.guarantee.account if parent and parent.guarantee else job_id
        with mock.patch(
            "fedlap.coordinator.api.origin_coverage._read_contributions",
            side_effect=lambda digest, _: self._contributions[digest],
        ):
            reply = await fetch_policy(self, account, parent and parent.job_id, None, spec.periods)
        if not is_plain:
            job = plan_job(job, reply, parent)
            key = await self.holders.leader.create_key(api.KeyRequest(job_id))
            content = json.loads(encode_message(replace(job, masking=replace(job.masking, envelope_key=key))))
            for name in (
                ("total_epsilon", "origin_budget_count") if is_release_0_5_0 and job.guarantee else ()
            ):
                content["masking"]["guarantee"].pop(name, None)
            job = decode_message(encode_message(content), JobDescriptor)
            await self.holders.leader.register_job(api.JobRegistration(encode_message(job)))
        record = JobRecord(
            job_id=job_id,
            spec=job.spec,
            phase="running",
            submitted_unix_seconds=len(self.jobs),
            started_unix_seconds=len(self.jobs),
            descriptor_digest=compute_digest(encode_message(job)),
            cost_limits=job.guarantee and compute_cost_limits(job.guarantee),
            origin_entry_digests=reply.costs.origin_entry_digests or (),
            manifest_digests=BlobLog([job_id]),
            permanent_blobs=BlobLog([]),
        )
        self.store.state = replace(state, jobs=(*state.jobs, record))
        self._descriptors[job_id], self.jobs[job_id] = job, Job(job, origin)
        return self.jobs[job_id]

    async def run_rounds(self, job, clients=(0, 1), round_count=ROUND_COUNT):
        """Stop at the first round that the key holders refuse. Return the job's version."""
        record = self.store.state.get_job(job_id := job.descriptor.job_id)
        digests, periods = record.manifest_digests, record.spec.periods
        for number in range(len(digests), min(len(digests) + round_count, record.spec.rounds + 1)):
            factor = choose_norm_factor(job.descriptor, number)
            if job.descriptor.masking:
                self.holders.job.set_descriptor(job.descriptor)
                updates = [self.holders.create_update(item, round_number=number) for item in clients]
                try:
                    if set(await self.holders.check_updates(updates, number)) != {"accepted"}:
                        break
                except InvalidInputError:  # The policy forbids the job.
                    break
                release = await self.holders.release_round(updates, number)
                self._contributions[f"{job_id}@{number}"] = release.contributions
            for client in clients:
                job.norms[client][number] = factor / 2**16
            job.read_months.update(*([PERIOD_MONTHS[name] for name in periods] or [range(self.month + 1)]))
            digests = digests.append(f"{job_id}@{number}")
        self._update_job(job_id, manifest_digests=digests)
        return len(digests) - 1

    async def end_job(self, job):
        if job.descriptor.masking:
            await self.holders.end_job(job.descriptor)
        self._update_job(job.descriptor.job_id, phase="cancelled")

    async def run_job(self, origin=None, clients=(0, 1), **settings):
        await self.run_rounds(job := await self.submit_job(origin, **settings), clients)
        await self.end_job(job)
        return job

    def list_jobs(self, has_ended):
        return [self.jobs[job.job_id] for job in self.store.state.jobs if job.has_ended == has_ended]

    def expire_job(self, job):
        jobs = tuple(item for item in self.store.state.jobs if item.job_id != job.descriptor.job_id)
        self.store.state = replace(self.store.state, jobs=jobs)

    async def restart_empty(self):
        """The key holders start without their data, and the operator cancels the jobs."""
        self.former_directories.append(self._directory / str(len(self.former_directories)))
        save_history(self.holders, self.former_directories[-1])
        await self.holders.roll_back(MemoryRecord())
        await self.enrol_clients(2)
        for job in self.list_jobs(has_ended=False):
            await self.end_job(job)

    async def roll_back_key_holders(self, snapshot):
        """The leader deletes the keys of the ended jobs again, and the operator cancels the others."""
        await self.holders.roll_back(snapshot.copy())
        keys = (job.envelope_key for job in self.holders.leader.store.state.jobs.values())
        await self.holders.leader.end_jobs(api.EndRequest(tuple(keys)))
        for job in self.list_jobs(has_ended=False):
            await self.end_job(job)

    def restore_state(self, state, damaged_blobs=frozenset()):
        """The coordinators return on a backup of `state`."""
        for job in state.list_unended_jobs(item.job_id for item in state.jobs):
            state = state.replace_job(interrupt_job(job))
        entry = AuditEntry(0.0, Actor("host", "operator"), "restore", "coordinator-1")
        state = replace(state, audit_log=state.audit_log.append(entry))
        self.store.state, _ = remove_damaged_blobs(state, damaged_blobs, None)

    @contextlib.asynccontextmanager
    async def run_release_0_5_0(self):
        """The jobs of the block leave no id or limits in the ledger, and then the coordinators upgrade."""
        create_entry = JobKeyRecord.create_end_entry
        with mock.patch.object(
            JobKeyRecord, "create_end_entry", lambda job: replace(create_entry(job), job_id="", limits=None)
        ):
            yield
        state = self.store.state
        jobs = tuple(replace(job, source_versions=None, cost_limits=None) for job in state.jobs)
        state = ServiceState(
            cluster_id="first", jobs=jobs, ended_job_ids=state.ended_job_ids, audit_log=state.audit_log
        )
        if self.holders.record.payload:
            fields = json.loads(self.holders.record.payload).items()
            self.holders.record.payload = encode_message(
                {key: item for key, item in fields if key in KEYS_OF_0_5_0}
            )
            await self.holders.restart()
        self.store.state = await complete_job_records(state, self.blobs)

    async def merge_directory(self, directory):
        await merge_history(self.holders, directory)

    async def check_statements(self):
        """Assert that no cost exceeds a statement. Return the kinds of those that a cost comes close to."""
        bounds, jobs = [], list(self.jobs.values())
        for index, job in enumerate(jobs):
            text, periods = describe_privacy(job.descriptor), job.descriptor.spec.periods
            if match := re.search(r"Differential privacy per [^:]*: epsilon ([\d.]+), delta (\S+\d)", text):
                units = [PERIOD_MONTHS[name] for name in periods] or [ALL_MONTHS]
                cost = max(compute_max_cost(job.list_chain(), months) for months in units)
                kind = "continuation" if job.origin else "job"
                bounds.append((kind, cost, float(match[1]), float(match[2]), text))
            if match := re.search(r"epsilon is at most (\d+(\.\d+)?)", text):
                bounds.append(
                    ("cumulative", compute_max_cost(jobs[: index + 1]), float(match[1]), 1e-6, text)
                )
        text = (await fetch_budgets(self)).describe_limits()
        if match := re.search(r"epsilon is at most (\d+(\.\d+)?)", text):
            bounds.append(("budget show", compute_max_cost(jobs), float(match[1]), 1e-6, text))
        for _, cost, epsilon, delta, text in bounds:
            assert is_private(cost, epsilon, delta), f"a client has the cost {cost:.3f}: {text}"
        return {kind for kind, cost, epsilon, delta, _ in bounds if not is_private(2 * cost, epsilon, delta)}


@contextlib.asynccontextmanager
async def run_history(policy, directory):
    async with run_key_holders(rounds=ROUND_COUNT, clients_per_round=2, parameter_count=300) as holders:
        holders.policy = policy
        await holders.roll_back(MemoryRecord())
        history = History(holders, directory)
        await history.enrol_clients(2)
        yield history


def create_monthly_policy(policy, **changes):
    return replace(policy, **{"budget_period": "month", "budget_start": date(2027, 1, 1)} | changes)
