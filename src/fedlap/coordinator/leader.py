"""One term of leadership: runs the jobs and answers for the service."""

import asyncio
import contextlib
import functools
import itertools
import math
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from fedlap.aggregation.fleet.eligible_clients import count_eligible_clients, explain_no_eligible_client
from fedlap.coordinator.aggregators.channel import AggregatorChannels
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.coordinator.allocation.rules import AllocationState
from fedlap.coordinator.clock import get_time, wait_for_clock_change
from fedlap.coordinator.commit.sealer import Sealer
from fedlap.coordinator.failure_timeouts import compute_failure_timeouts
from fedlap.coordinator.funnel.census import classify_fleet
from fedlap.coordinator.funnel.summary import FailureSummaries, create_funnel
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.job_supervisor import JobSupervisor
from fedlap.coordinator.key_registration import RegistrationKeeper
from fedlap.coordinator.links.monitor import LinkMonitor
from fedlap.coordinator.progress import ProgressWatch
from fedlap.coordinator.revocations import ClusterRevocations
from fedlap.coordinator.scheduling.round_machine import Reason
from fedlap.coordinator.scheduling.scheduler import BUDGET_REMEDY
from fedlap.coordinator.state.admission import describe_awaited_jobs
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import (
    MAX_STARTED_CLIENTS_PER_ROUND,
    MAX_STARTED_JOBS,
    JobRecord,
    ServiceState,
)
from fedlap.coordinator.state.store import StateStore
from fedlap.coordinator.timeline.server_loads import LoadPoller
from fedlap.coordinator.upgrade import upgrade_state
from fedlap.protocol.attributes import validate_attribute_name
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.funnel import Funnel
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.operator_messages import JobStatus, OpenRoundStatus
from fedlap.protocol.wording import format_count
from fedlap.replication.service import Leadership
from fedlap.runtime.node import NodeContext
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.stop_hold import hold_stops
from fedlap.runtime.tasks import run_until_first_exit

_TIMEOUT_UPDATE_SECONDS = 0.1
# A new leader serves the other jobs after this time, even if one is still loading.
_MAX_LOAD_WAIT_SECONDS = 2.0
# A planned stop waits for commits for at most this many failure timeouts.
_STOP_TIMEOUTS = 3
_STOP_POLL_SECONDS = 0.05
_ENROLLED_COUNT_TIMEOUT_SECONDS = 0.5


class Leader:
    def __init__(
        self,
        node: NodeContext,
        leadership: Leadership,
        store: StateStore,
        blobs: LocalBlobs,
        registry: AggregatorRegistry,
        receiver: RevocationReceiver,
    ) -> None:
        self._node = node
        self._leadership = leadership
        self.blobs = blobs
        self.store = store
        self.key_holders = node.key_holders
        self.pool = AggregatorPool(registry, store, receiver.store)
        self._supervisor = JobSupervisor(store, blobs, self._create_runner)
        self.revocations = ClusterRevocations(receiver, self.pool, store)
        self._channels = AggregatorChannels(node, self.pool, store, self._supervisor)
        self._monitor = LinkMonitor(node, leadership, self.pool)
        self._seal_attempt_numbers = itertools.count(1)
        self._registrations = RegistrationKeeper(store, blobs, self.pool, node.key_holders, self._is_loaded)
        self._progress = ProgressWatch(store)
        self._loads = LoadPoller(node, self.pool)
        self._enrolled_count = 0
        self._failures = FailureSummaries()
        self.submission_lock = self._registrations.lock

    @property
    def client_count(self) -> int:
        """The invited clients, and the uninvited ones that are due to check in again."""
        invited_count = sum(
            len(item.scheduler.invitations.clients) for item in self._supervisor.list_active_runners()
        )
        return invited_count + self._channels.idle_client_count

    async def run(self, on_ready: Callable[["Leader"], None]) -> None:
        """Lead until the epoch ends. `on_ready` is called once requests can be answered."""
        await run_until_first_exit(
            self._leadership.wait_until_lost(),
            wait_for_clock_change(),
            self._channels.run(),
            self.revocations.run(),
            self._monitor.run(),
            self._progress.run(),
            self._loads.run(),
            self._registrations.run(),
            self._run_jobs(on_ready),
        )

    async def wait_for_due_commits(self) -> None:
        """Wait until the aggregators have the versions that a replica's restart would otherwise delay."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STOP_TIMEOUTS * self.pool.timeout_seconds):
                # With several jobs some round is always due, so later ones are not awaited.
                end_time = get_time() + self.pool.timeout_seconds
                due_rounds = [
                    (runner, item.number)
                    for runner in self._supervisor.list_active_runners()
                    for item in runner.scheduler.open_rounds
                    if item.phase != "collecting" or (item.deadline or math.inf) <= end_time
                ]
                while any(runner.expects_commit(number) for runner, number in due_rounds):
                    await asyncio.sleep(_STOP_POLL_SECONDS)
                await self._channels.wait_for_acknowledgements()

    def describe_job(self, job: JobRecord, *, has_history: bool = True) -> JobStatus:
        runner = self._supervisor.runners.get(job.job_id) if job.phase == "running" else None
        reason_code, reason = runner.scheduler.reason if runner else _describe_phase(job, self.store.state)
        if job.phase == "running" and not runner and (failure := self._supervisor.get_failure(job.job_id)):
            reason += f", after this error: {failure.message}"
        fleet = self.pool.get_fleet_sample()
        refusals, faults = self._failures.get_summary(fleet, runner, get_time()) if runner else ((), ())
        if refusals and reason_code in ("waiting_for_clients", "below_min_updates"):
            clients = format_count(sum(item.client_count for item in refusals), "client")
            reason += f"; {clients} cannot take part"
        if reason_code in ("waiting_for_clients", "below_min_updates"):
            reason += "".join(f"; {clause}" for clause in self._explain_missing_clients(job))
        is_unexplained = reason_code == "below_min_updates" and BUDGET_REMEDY not in reason
        # A client that has lost its ledger may still report a full budget.
        if is_unexplained and (
            count := self.pool.count_refusals(job.job_id, job.latest_version + 1).get("budget")
        ):
            updates = format_count(count, "update")
            reason += f"; the key holders refused {updates} for lack of privacy budget; {BUDGET_REMEDY}"
        now = get_time()
        return JobStatus(
            job_id=job.job_id,
            spec=job.spec,
            privacy=job.privacy,
            quality=job.quality,
            accepted_version=job.accepted_version or 0,
            phase=job.phase,
            reason_code=reason_code,
            reason=reason,
            submitted_unix_seconds=job.submitted_unix_seconds,
            submitter=job.submitter,
            started_unix_seconds=job.started_unix_seconds,
            descriptor_digest=job.descriptor_digest,
            latest_version=job.latest_version,
            manifest_digests=tuple(job.manifest_digests) if has_history else (),
            history=tuple(job.history) if has_history else (),
            progress=self._progress.measure_progress(job, runner.scheduler if runner else None)
            if job.phase == "running"
            else None,
            open_rounds=tuple(
                OpenRoundStatus(
                    round=item.number,
                    block=item.block,
                    assigned_count=len(item.client_ids),
                    delivered_count=len(item.progress.delivered_ids),
                    deadline_seconds=item.deadline and item.deadline - now,
                )
                for item in (runner.scheduler.open_rounds if runner else ())
            ),
            plan_reasons=runner.scheduler.list_reasons() if runner else (),
            client_refusals=refusals,
            client_faults=faults,
            expired_job_ids=job.expired_job_ids,
            awaited_job_ids=job.awaited_job_ids,
            origin=job.origin,
            losses=job.losses,
        )

    async def fetch_funnel(self, job_id: str, by: str) -> Funnel:
        """While the key holders do not answer, it has their last known count of enrolled clients."""
        validate_attribute_name(by)
        with contextlib.suppress(TimeoutError, FedlapError):
            async with asyncio.timeout(_ENROLLED_COUNT_TIMEOUT_SECONDS):
                self._enrolled_count = (await self.key_holders.get_policy()).enrolled_count
        job, fleet, now = self.store.state.get_job(job_id), self.pool.get_fleet_sample(), get_time()
        fleet.discard_expired_clients(now)
        runner, allocator = self._supervisor.runners.get(job_id), self._supervisor.allocator
        entries = classify_fleet(job, fleet, runner, allocator.find_job_id, now)
        funnel = create_funnel(job_id, job.latest_version, entries, self._enrolled_count, by)
        if job.history and job.phase != "running" and (runner is None or runner.outcomes.is_estimate):
            updates = format_count(job.history[-1].counted_count, "update")
            note = f"The job's clients are unknown here, but version {job.latest_version} lists {updates}."
            return replace(funnel, note=note)
        return funnel

    def _explain_missing_clients(self, job: JobRecord) -> list[str]:
        if eligibility := job.spec.eligibility:
            clients = count_eligible_clients(self.pool.get_fleet_sample(), eligibility)
            if cause := explain_no_eligible_client(eligibility, clients):
                return [cause]
        fleet, allocator = self.pool.get_fleet_sample(), self._supervisor.allocator
        counts = Counter(map(allocator.find_job_id, sorted(fleet.list_eligible_ids(eligibility))))
        nouns = "eligible client serves", "eligible clients serve"
        clauses = [
            f"{format_count(fleet.present.weight * count, *nouns)} job {job_id}"
            for job_id, count in counts.items()
            if job_id not in (None, job.job_id)
        ]
        if clauses and allocator.get_state(job.job_id) is AllocationState.TIMED_OUT:
            clauses.append(
                "it has exceeded its commit_timeout_seconds, and gets clients again after a backoff"
            )
        return clauses

    def _is_loaded(self, job_id: str) -> bool:
        return job_id in self._supervisor.runners

    def _find_outage(self, job_id: str) -> Reason | None:
        if not self.pool.live and self.pool.other_history_ids:
            return Reason(
                "no_aggregator", "the aggregators follow another history; see `fedlap cluster status`"
            )
        if not self.pool.live:
            return Reason("no_aggregator", "no aggregator is reachable; start one")
        if error := self._registrations.errors.get(job_id):
            return Reason("no_key_holder", error)
        if node_ids := self.pool.list_unchecked_ids():
            return Reason(
                "no_key_holder", f"the uploads at {', '.join(node_ids)} await the key holders' check"
            )
        return None

    async def _run_jobs(self, on_ready: Callable[["Leader"], None]) -> None:
        await upgrade_state(self.store, self.blobs)
        await self.revocations.collect_lost_entries()

        async def start_serving() -> None:
            await self._supervisor.wait_until_loaded(_MAX_LOAD_WAIT_SECONDS)
            self._update_timeouts()
            await self._channels.start_announcements()
            on_ready(self)
            replicas = [(self._node.http, peer.url) for peer in self._node.config.other_coordinators]
            replicas += [(self.key_holders.get_http_client(), url) for url in self.key_holders.urls.values()]
            holds = (hold_stops(http, url, self.wait_for_due_commits) for http, url in replicas)
            await run_until_first_exit(follow_timeouts(), *holds)

        async def follow_timeouts() -> None:
            while True:
                await asyncio.sleep(_TIMEOUT_UPDATE_SECONDS)
                self._update_timeouts()

        await run_until_first_exit(self._supervisor.run(), start_serving())

    def _update_timeouts(self) -> None:
        runners = self._supervisor.list_active_runners() or self._supervisor.runners.values()
        tables = [runner.scheduler.invitations for runner in runners]
        measured_ids = {runner.job_id for runner in runners if runner.scheduler.invitations.period_seconds}
        self.pool.timed_job_ids = measured_ids or {runner.job_id for runner in runners}
        self.pool.timeout_seconds, self._leadership.timeout_seconds = compute_failure_timeouts(
            self._node.config.failure_timeout_seconds,
            [table.period_seconds for table in tables if table.period_seconds],
            self.pool.latencies.distance_timeout_seconds,
            sum(len(table.clients) for table in tables),
        )

    def _create_runner(self, chain: ManifestChain) -> JobRunner:
        sealer = Sealer(
            self._node, self.store, self.blobs, self.pool, self._monitor, self._seal_attempt_numbers
        )
        find_outage = functools.partial(self._find_outage, chain.descriptor.job_id)
        return JobRunner(chain, self.store, self.pool, sealer, find_outage, self.key_holders, self._loads)


def _describe_queue_wait(job: JobRecord, state: ServiceState) -> str:
    return describe_awaited_jobs(state, job) or (
        f"at most {MAX_STARTED_JOBS} jobs can be running or paused, with a clients_per_round of "
        f"{MAX_STARTED_CLIENTS_PER_ROUND:,} together"
    )


def _describe_phase(job: JobRecord, state: ServiceState) -> tuple[str, str]:
    if job.phase == "paused" and job.divergence_reason:
        advice = (
            "cancel the job, lower learning_rate (in a private job, server_learning_rate), "
            "and submit again --from the last good version"
        )
        return "diverged", f"{job.divergence_reason}; {advice}"
    if job.failure:
        return "failed", f"the leader cannot run the job: {job.failure}; cancel it, or resume it to try again"
    if job.is_key_lost:
        return (
            "key_lost",
            "the key holders lacked the job's key or were at another round; resume it if their data has "
            "returned, else cancel it and submit --from it",
        )
    if job.phase == "finished" and job.spec.kind == "evaluation":
        return "finished", "; ".join(job.quality.list_clauses())
    if job.phase == "finished":
        reason, divergence = f"all {job.spec.rounds} rounds are committed", job.quality.divergence
        clauses = [f"{reason}, but {divergence}" if divergence else reason, *job.quality.list_clauses()]
        return "finished_diverged" if divergence else "finished", "; ".join(clauses)
    by_controller = f" by {job.controller}" if job.controller else ""
    if job.phase == "cancelled" and job.divergence_reason:
        return "cancelled_diverged", f"cancelled{by_controller} after {job.divergence_reason}"
    if job.is_interrupted:
        by_controller = by_controller or " by a restore"
        return "cancelled", f"cancelled{by_controller}; it is kept until it is continued or cancelled again"
    reasons = {
        "queued": _describe_queue_wait(job, state),
        "running": "the leader is loading the job",
        "paused": f"paused{by_controller}",
        "cancelled": f"cancelled{by_controller}",
    }
    return job.phase, reasons[job.phase]
