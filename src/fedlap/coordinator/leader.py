"""One term of leadership: runs the job queue and answers for the service."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.coordinator.announcer import Announcer
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.commit.sealer import Sealer
from fedlap.coordinator.feedback.losses import find_divergence
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.key_registration import RegistrationKeeper
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState, start_next_job
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.device_messages import RecordPosition
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.operator_messages import JobStatus, OpenRoundStatus
from fedlap.replication.service import Leadership
from fedlap.runtime.node import NodeContext
from fedlap.runtime.tasks import run_until_first_exit


class Leader:
    def __init__(
        self,
        node: NodeContext,
        leadership: Leadership,
        store: StateStore,
        blobs: LocalBlobs,
        registry: AggregatorRegistry,
    ) -> None:
        self._node = node
        self._leadership = leadership
        self._is_loaded = asyncio.Event()
        self.blobs = blobs
        self.store = store
        self.pool = AggregatorPool(registry, self.store, node.http)
        self._sealer = Sealer(self.pool, blobs, node.http, node.key_holders, store.epoch, itertools.count(1))
        self.monitor = self._sealer.monitor
        self.key_holders = node.key_holders
        self._registrations = RegistrationKeeper(store, blobs, self.pool, node.key_holders)
        self.announcer = Announcer(node, self.pool, RecordPosition(store.epoch, store.sequence))

    @property
    def runner(self) -> JobRunner | None:
        return self.announcer.runner

    async def run(self, on_ready: Callable[["Leader"], None]) -> None:
        """Lead until the epoch ends. `on_ready` is called once requests can be answered."""
        await run_until_first_exit(
            self._leadership.wait_until_lost(),
            self.pool.run(),
            self.monitor.run(),
            self._registrations.run(),
            self._run_jobs(on_ready),
            self._run_announcer(),
        )

    def describe_job(self, job: JobRecord, *, has_history: bool = True) -> JobStatus:
        runner = (
            self.runner
            if job.phase == "running" and self.runner and self.runner.job_id == job.job_id
            else None
        )
        reason_code, reason = runner.reason if runner else _describe_phase(job, self.store.state)
        if runner and (error := self._registrations.errors.get(job.job_id)):
            reason_code, reason = "no_key_holder", error
        now = get_time()
        return JobStatus(
            job_id=job.job_id,
            spec=job.spec,
            privacy=job.privacy,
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
            open_rounds=tuple(
                OpenRoundStatus(
                    round=item.number,
                    block=item.block,
                    assigned_count=len(item.client_ids),
                    delivered_count=len(item.delivered_ids),
                    deadline_seconds=item.deadline and item.deadline - now,
                )
                for item in (runner.scheduler.open_rounds if runner else ())
            ),
            plan_reasons=runner.scheduler.list_reasons() if runner else (),
            client_refusals=runner.feedback.summarise_refusals() if runner else (),
        )

    async def _run_announcer(self) -> None:
        # An announcement without the current job would release its clients.
        await self._is_loaded.wait()
        await self.announcer.run()

    async def _run_jobs(self, on_ready: Callable[["Leader"], None]) -> None:
        await self.pool.wait_for_first_polls()
        while True:
            await self.store.update_state(lambda state: start_next_job(state, get_time()))
            job = self.store.state.get_current_job()
            if job is not None:
                chain = await self.blobs.load_current_chain(job)
                self.announcer.runner = JobRunner(
                    chain, self.store, self.pool, self._sealer, self.announcer.changed
                )
            self._is_loaded.set()
            on_ready(self)
            if self.runner is not None and self.runner.job.phase == "running":
                # A pause or a cancellation makes the runner's next transition fail.
                with contextlib.suppress(ConflictError):
                    await self.runner.run()
            await self.store.changed.wait_until(self._has_job_to_run)

    def _has_job_to_run(self) -> bool:
        job = start_next_job(self.store.state).get_current_job()
        return job is not None and job.phase == "running"


def _describe_phase(job: JobRecord, state: ServiceState) -> tuple[str, str]:
    if job.phase == "paused" and job.divergence_reason:
        advice = "cancel the job, lower learning_rate, and submit again --from the last good version"
        return "diverged", f"{job.divergence_reason}; {advice}"
    if job.is_key_lost:
        return "key_lost", "the key holders have lost the job's key; cancel it, and submit again --from it"
    if job.phase == "finished" and (reason := find_divergence(job)):
        return "finished_diverged", f"all {job.spec.rounds} rounds are committed, but {reason}"
    current_job, by_controller = state.get_current_job(), f" by {job.controller}" if job.controller else ""
    if job.phase == "cancelled" and job.divergence_reason:
        return "cancelled_diverged", f"cancelled{by_controller} after {job.divergence_reason}"
    reasons = {
        "queued": f"job {current_job.job_id} is {current_job.phase}"
        if current_job
        else "the job is starting",
        "running": "the leader is loading the job",
        "paused": f"paused{by_controller}",
        "finished": f"all {job.spec.rounds} rounds are committed",
        "cancelled": f"cancelled{by_controller}",
    }
    return job.phase, reasons[job.phase]
