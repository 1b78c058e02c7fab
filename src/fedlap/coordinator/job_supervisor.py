"""Runs the queue's jobs in turn, and contains each job's errors, so that the leader keeps serving."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from fedlap.coordinator.clock import get_time
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, pause_for_failure, start_next_job
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.errors import ConflictError, UnavailableError
from fedlap.protocol.manifest import ManifestChain
from fedlap.replication.service import LeadershipLostError
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_until_first_exit

MAX_ATTEMPTS = 3
"""A job pauses after this many errors without a new version."""
_RETRY_SECONDS = 1.0
# Clients report their last charges only after a pause, so its costs are stored again at this interval.
_MAX_MESSAGE_LENGTH = 300

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class JobFailure:
    job_id: str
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
        self.runner: JobRunner | None = None
        self._store = store
        self._blobs = blobs
        self._create_runner = create_runner
        self._failure: JobFailure | None = None
        self._interruption: Exception | None = None
        self._interrupted = ChangeSignal()

    def get_failure(self, job_id: str) -> JobFailure | None:
        """Return why the job has no runner."""
        failure = self._failure
        return failure if self.runner is None and failure and failure.job_id == job_id else None

    def has_stopped_job(self, job_id: str) -> bool:
        return self.get_failure(job_id) is not None and self._store.state.get_job(job_id).phase != "running"

    def is_unreadable(self, job_id: str) -> bool:
        return (failure := self.get_failure(job_id)) is not None and failure.is_unreadable

    def interrupt_runner(self, error: Exception) -> None:
        """Treat `error`, which another task got from a call of the runner, as the job's."""
        if self.runner is None:
            raise error
        self._interruption = error
        self._interrupted.notify()

    async def run(self, start_serving: Callable[[], Awaitable[None]]) -> None:
        """`start_serving` is awaited after each attempt to load the current job."""
        while True:
            await self._store.update_state(lambda state: start_next_job(state, get_time()))
            job, chain = self._store.state.get_current_job(), None
            try:
                if job is not None:
                    chain = await self._blobs.load_current_chain(job)
                    self.runner, self._interruption = self._create_runner(chain), None
                await start_serving()
                await run_until_first_exit(self._run_job(), self._raise_interruption())
            except (OSError, LeadershipLostError):
                raise
            except Exception as error:
                if job is None:
                    raise
                await self._record_failure(job, error, is_unreadable=chain is None)
                await start_serving()
                await asyncio.sleep(_RETRY_SECONDS)
                await self._store.changed.wait_until(self._has_job_to_run)

    async def _run_job(self) -> None:
        if self.runner is not None and self.runner.job.phase == "running":
            # A pause or a cancellation makes the runner's next transition fail.
            with contextlib.suppress(ConflictError):
                await self.runner.run()
        await self._store.changed.wait_until(self._has_job_to_run)

    async def _raise_interruption(self) -> None:
        while self._interruption is None:
            await self._interrupted.wait_for_change()
        raise self._interruption

    async def _record_failure(self, job: JobRecord, error: Exception, *, is_unreadable: bool) -> None:
        logger.error("job %s failed", job.job_id, exc_info=error)
        job_id, previous = job.job_id, self._failure
        version = self._store.state.get_job(job_id).latest_version
        is_repeated = previous is not None and (previous.job_id, previous.version) == (job_id, version)
        attempt_count = previous.attempt_count % MAX_ATTEMPTS if previous and is_repeated else 0
        # A blob that only an unreachable coordinator has arrives without the operator.
        attempt_count += not isinstance(error, UnavailableError)
        message = f"{type(error).__name__}: {error}"[:_MAX_MESSAGE_LENGTH]
        self.runner, self._interruption = None, None
        self._failure = JobFailure(job_id, version, message, attempt_count, is_unreadable)
        if attempt_count == MAX_ATTEMPTS:
            await self._store.update_job(job_id, lambda job: pause_for_failure(job, message))

    def _has_job_to_run(self) -> bool:
        job = start_next_job(self._store.state).get_current_job()
        return job is not None and job.phase == "running"
