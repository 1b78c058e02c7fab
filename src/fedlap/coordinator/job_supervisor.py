"""Keeps one runner per job, and contains each job's errors, so that the others and the leader go on."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterator, Sequence, Set
from dataclasses import dataclass

from fedlap.coordinator.allocation.allocator import ClientAllocator
from fedlap.coordinator.allocation.job_share import HeldClient, JobDemand
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import pause_for_failure, start_queued_jobs
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.errors import ConflictError, UnavailableError
from fedlap.protocol.manifest import ManifestChain
from fedlap.replication.service import LeadershipLostError
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_task_per_key, run_until_first_exit

MAX_ATTEMPTS = 3
"""A job pauses after this many errors without a new version."""
_RETRY_SECONDS = 1.0
_ALLOCATION_INTERVAL_SECONDS = 0.25
_MAX_MESSAGE_LENGTH = 300

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class JobFailure:
    version: int
    message: str
    attempt_count: int
    is_unreadable: bool
    """The error came from the job's descriptor or manifests."""


class JobSupervisor:
    """An OSError or a lost epoch is a failure of the node, and ends the term. Any other is the job's."""

    def __init__(
        self, store: StateStore, blobs: LocalBlobs, create_runner: Callable[[ManifestChain], JobRunner]
    ) -> None:
        self.runners: dict[str, JobRunner] = {}
        """Of the jobs of ServiceState.list_announced_jobs that are loaded."""
        self.allocator = ClientAllocator()
        self._store = store
        self._blobs = blobs
        self._create_runner = create_runner
        self._failures: dict[str, JobFailure] = {}
        self._interruptions: dict[str, Exception] = {}
        self._changed = ChangeSignal()
        self._creation_lock = asyncio.Lock()
        """A new leader creates each job's runner in a loop iteration of its own."""

    def list_active_runners(self) -> list[JobRunner]:
        return [runner for runner in self.runners.values() if runner.is_running]

    def get_failure(self, job_id: str) -> JobFailure | None:
        """Return why the job has no runner."""
        return None if job_id in self.runners else self._failures.get(job_id)

    def list_unannounceable_ids(self) -> list[str]:
        """Return the jobs that the view must omit, so that aggregators release their clients."""
        return [
            job_id
            for job_id, failure in self._failures.items()
            if job_id not in self.runners
            and (failure.is_unreadable or job_id not in self._store.state.list_running_ids())
        ]

    @contextlib.contextmanager
    def contain_errors(self, job_id: str) -> Iterator[None]:
        """Treat an error as the job's, in a task that calls its runner but serves all jobs."""
        try:
            yield
        except Exception as error:
            self._interruptions[job_id] = error
            self._changed.notify()

    async def run(self) -> None:
        def list_job_ids() -> list[str]:
            return [job.job_id for job in self._store.state.list_announced_jobs()]

        # An earlier release started a job in a separate record, which its leader may not have written.
        if start_queued_jobs(self._store.state) is not self._store.state:
            await self._store.update_state(lambda state: state)
        await run_until_first_exit(
            self._update_allocation(),
            run_task_per_key(list_job_ids, self._supervise_job, self._store.changed),
        )

    async def wait_until_loaded(self, timeout_seconds: float) -> None:
        """Wait for one attempt to load each job."""

        def is_loaded() -> bool:
            jobs = self._store.state.list_announced_jobs()
            return all(job.job_id in self.runners or job.job_id in self._failures for job in jobs)

        await self._changed.wait_until(is_loaded, timeout_seconds)

    async def _update_allocation(self) -> None:
        while True:
            self.allocator.update_states(get_time())
            await asyncio.sleep(_ALLOCATION_INTERVAL_SECONDS)

    async def _supervise_job(self, job_id: str) -> None:
        try:
            while self._store.state.find_job(job_id):
                await self._run_job(job_id)
                await self._store.changed.wait_until(lambda: job_id in self._store.state.list_running_ids())
        finally:
            for table in (self.runners, self._failures, self._interruptions):
                table.pop(job_id, None)

    async def _run_job(self, job_id: str) -> None:
        """Return after an error, or once the job needs a new runner because it was resumed."""
        chain = None
        try:
            chain = await self._blobs.load_followed_chain(self._store.state.get_job(job_id))
            async with self._creation_lock:
                await asyncio.sleep(0)
            runner = self.runners[job_id] = self._create_runner(chain)
            self._interruptions.pop(job_id, None)
            if runner.is_running:
                job, submitted_at = _ContainedJob(runner, self), runner.job.submitted_unix_seconds
                self.allocator.add_job(chain.descriptor, submitted_at, job, get_time())
            self._changed.notify()
            await run_until_first_exit(self._run_rounds(runner), self._raise_interruption(job_id))
        except (OSError, LeadershipLostError):
            raise
        except Exception as error:
            await self._record_failure(job_id, error, is_unreadable=chain is None)
            await asyncio.sleep(_RETRY_SECONDS)
        finally:
            self.allocator.remove_job(job_id)

    async def _run_rounds(self, runner: JobRunner) -> None:
        if runner.is_running:
            # A pause or a cancellation makes the runner's next transition fail.
            with contextlib.suppress(ConflictError):
                await runner.run(self.allocator)
            self.allocator.remove_job(runner.job_id)
        await self._store.changed.wait_until(lambda: runner.job_id in self._store.state.list_running_ids())

    async def _raise_interruption(self, job_id: str) -> None:
        await self._changed.wait_until(lambda: job_id in self._interruptions)
        raise self._interruptions[job_id]

    async def _record_failure(self, job_id: str, error: Exception, *, is_unreadable: bool) -> None:
        self.runners.pop(job_id, None)
        self.allocator.remove_job(job_id)
        if (job := self._store.state.find_job(job_id)) is None:
            return
        logger.error("job %s failed", job_id, exc_info=error)
        previous, version = self._failures.get(job_id), job.latest_version
        attempt_count = (
            previous.attempt_count % MAX_ATTEMPTS if previous and previous.version == version else 0
        )
        # A blob that only an unreachable coordinator has arrives without the operator.
        attempt_count += not isinstance(error, UnavailableError)
        message = f"{type(error).__name__}: {error}"[:_MAX_MESSAGE_LENGTH]
        self._failures[job_id] = JobFailure(version, message, attempt_count, is_unreadable)
        self._changed.notify()
        if attempt_count == MAX_ATTEMPTS:
            await self._store.update_running_job(job_id, lambda job: pause_for_failure(job, message))


class _ContainedJob:
    """A runner for the allocator, whose errors stop only that runner."""

    def __init__(self, runner: JobRunner, supervisor: JobSupervisor) -> None:
        self._runner = runner
        self._supervisor = supervisor
        invitations = runner.scheduler.invitations
        self.has_client, self.select_invited_ids = invitations.has_client, invitations.select_invited_ids
        self.find_load_progress_time = invitations.find_load_progress_time

    @property
    def member_ids(self) -> Set[str]:
        return self._runner.member_ids

    def get_demand(self) -> JobDemand:
        return self._runner.scheduler.get_demand()

    def is_full(self, check_in: CheckIn) -> bool:
        return self._runner.scheduler.invitations.is_full(check_in, get_time())

    def list_held_clients(self) -> list[HeldClient]:
        clients = []
        with self._supervisor.contain_errors(self._runner.job_id):
            clients = self._runner.scheduler.invitations.list_held_clients()
        return clients

    def record_reports(self, reports: Sequence[ClientReport], *, is_replacement: bool = False) -> list[str]:
        invited_ids = []
        with self._supervisor.contain_errors(self._runner.job_id):
            invited_ids = self._runner.record_reports(reports, is_replacement=is_replacement)
        return invited_ids

    def withdraw_client(self, client_id: str) -> None:
        with self._supervisor.contain_errors(self._runner.job_id):
            self._runner.withdraw_client(client_id)
