"""The deletion of surplus ended jobs ahead of a submission whose model needs their space."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedlap.coordinator.api.disk_space import DELETION_TIMEOUT_SECONDS, POLL_SECONDS
from fedlap.coordinator.state.service_state import JobRecord, ServiceState, list_expired_ids
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.accountability import Actor
from fedlap.protocol.errors import ConflictError, FedlapError, UnavailableError
from fedlap.protocol.operator_messages import JobSubmission


@dataclass
class Retention:
    job_count: int | None
    """The leader's retained_job_count, if a majority had it at the latest query. None keeps all jobs."""
    pending_submissions: list[JobSubmission] = field(default_factory=list)
    unreported_ids: dict[str, tuple[str, ...]] = field(default_factory=dict)
    """By subject, the jobs that were deleted for its submission. The job or the refusal names them."""
    _deletion_time: float = -math.inf

    def list_named_ids(self) -> set[str]:
        """Return the ids of the jobs that the submissions in progress name."""
        return {
            name.partition("@")[0]
            for item in self.pending_submissions
            for name in (item.origin and item.origin.job_id, item.spec.baseline, item.spec.candidate)
            if name
        }

    def list_surplus_jobs(self, state: ServiceState, kind: str) -> list[JobRecord]:
        """Return the jobs that a submission of `kind` deletes."""
        jobs = map(state.get_job, list_expired_ids(state, self.job_count, self.list_named_ids()))
        return [job for job in jobs if kind in ("training", job.spec.kind)]

    @contextlib.contextmanager
    def track_submission(self, message: JobSubmission) -> Iterator[None]:
        self.pending_submissions.append(message)
        try:
            yield
        finally:
            self.pending_submissions.remove(message)

    @contextlib.contextmanager
    def report_deletions(self, subject: str) -> Iterator[None]:
        """Add the subject's `unreported_ids` to a refusal."""
        try:
            yield
        except FedlapError as error:
            if not isinstance(error, UnavailableError) and (job_ids := self.unreported_ids.pop(subject, ())):
                error.args = (f"{error}. Deleted {', '.join(job_ids)}, because of retained_job_count",)
            raise

    async def free_space(
        self, store: StateStore, actor: Actor, kind: str, require_space: Callable[[], Awaitable[None]]
    ) -> None:
        """If `require_space` raises ConflictError, delete the surplus jobs, and wait for their space."""
        deleted_ids = list[str]()

        def delete_surplus_jobs(state: ServiceState) -> ServiceState:
            deleted_ids.extend(job.job_id for job in self.list_surplus_jobs(state, kind))
            return replace(state, jobs=tuple(job for job in state.jobs if job.job_id not in deleted_ids))

        async def commit_deletion() -> None:
            await store.update_state(delete_surplus_jobs, actor)
            self.unreported_ids[actor.subject] = (*self.unreported_ids.get(actor.subject, ()), *deleted_ids)
            self._deletion_time = time.monotonic()

        async def has_space() -> bool:
            try:
                await require_space()
            except ConflictError:
                return False
            return True

        if self.list_surplus_jobs(store.state, kind) and not await has_space():
            await asyncio.shield(commit_deletion())
        while time.monotonic() < self._deletion_time + DELETION_TIMEOUT_SECONDS and not await has_space():
            await asyncio.sleep(POLL_SECONDS)
