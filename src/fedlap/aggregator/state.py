"""What an aggregator knows: the leader's latest view, and a session for each job."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Coroutine, Mapping
from concurrent.futures import Executor

from fedlap.aggregator.catalog import JobCatalog
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.load import LoadMeter
from fedlap.aggregator.session import JobSession, SessionContext
from fedlap.aggregator.upload.queue import UploadQueue
from fedlap.aggregator.upload.quota import SpoolClaim, assign_quotas, estimate_upload_count
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.aggregator.upload.spool import Spool
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.log import Log, LogLoader, LogSet
from fedlap.protocol.node_messages import AggregatorStatus, ClusterView, JobProgress, JobView
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.transport.tls.transfers import FileTransmission

VIEW_WAIT_SECONDS = 2.0
"""The leader informs clients and aggregators at once, so a request may precede the view that it needs."""
MAX_LOOKED_UP_JOB_COUNT = 128
"""Bounds the memory of ended jobs. It is twice the jobs that can end at once."""

# The longest time for which one job's load delays the exchange of the others.
_LOAD_WAIT_SECONDS = 0.2
# The leader is asked again for an ended job after this time, because the job may have expired.
_LOOKUP_INTERVAL_SECONDS = 60.0
# An ended job's clients join no other while it loads, so they wait only this long for unreadable blobs.
_MAX_FAILING_SECONDS = 10.0

logger = logging.getLogger(__name__)


class AggregatorState:
    def __init__(self, node: NodeContext, coordinators: CoordinatorClient, executor: Executor) -> None:
        self.incarnation = secrets.token_hex(8)
        self.is_stopping = False
        """The process exits once it holds no upload."""
        self.is_ready = False
        """It has loaded the jobs of a view, or failed to."""
        self.lineage_id: str | None = None
        """That of the first leader to make contact. All other state belongs to it."""
        self.view: ClusterView | None = None
        self.sessions: dict[str, JobSession] = {}
        """The jobs of the view, and the ended ones that clients have named, least recently first."""
        self.spool = Spool(node.config.data_directory, node.config.spool_limit_bytes)
        self.aggregator_count = 1
        """Those that take new uploads, in the latest announcement."""
        self.load = LoadMeter()
        self.upload_queue = UploadQueue(self.load)
        self.changed = ChangeSignal()
        """Notified when the view or a session's catalog changes, or a seal ends."""
        self._context = SessionContext(
            coordinators, node.key_holders, self.spool, executor, self._start_task, self._record_change
        )
        self._logs = LogLoader(coordinators.read_blob)
        self._log_task: asyncio.Task[Log[str]] | None = None
        self._ended_job_ids = LogSet()
        self._viewed_job_ids: set[str] = set()
        self._closed_job_ids: set[str] = set()
        self._lookups: dict[str, asyncio.Task[None]] = {}
        self._lookup_times: dict[str, float] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._failed_tasks: asyncio.Queue[asyncio.Task[None]] = asyncio.Queue()

    def get_round(self, job_id: str, round_number: int) -> OpenRound | None:
        return self.sessions[job_id].rounds.get(round_number) if job_id in self.sessions else None

    def get_catalog(self, job_id: str) -> JobCatalog | None:
        return self.sessions[job_id].catalog if job_id in self.sessions else None

    def get_incarnation(self, job_id: str) -> str:
        return (job_id in self.sessions and self.sessions[job_id].incarnation) or self.incarnation

    def list_rounds(self) -> list[OpenRound]:
        return [item for session in self.sessions.values() for item in session.rounds.values()]

    def list_catalogs(self) -> list[JobCatalog]:
        """Omit a job that has just left the view, until the leader says that it has not expired."""
        unconfirmed_ids = self._lookups.keys() - self._lookup_times.keys() - self._viewed_job_ids
        return [
            item.catalog for key, item in self.sessions.items() if item.catalog and key not in unconfirmed_ids
        ]

    def list_viewed_catalogs(self) -> list[JobCatalog]:
        return [catalog for catalog in self.list_catalogs() if catalog.job.job_id in self._viewed_job_ids]

    def has_job_ended(self, job_id: str) -> bool:
        return job_id in self._ended_job_ids

    def is_job_open(self, job_id: str) -> bool:
        return job_id in self._viewed_job_ids and not self.has_job_ended(job_id)

    def is_job_loading(self, job_id: str) -> bool:
        """Return False once the load has failed for so long that the job's clients should join others."""
        session = self.sessions.get(job_id)
        return bool(
            session
            and session.is_loading
            and time.monotonic() <= session.failing_since + _MAX_FAILING_SECONDS
        )

    def get_status(self, cursors: Mapping[str, Mapping[int, int]]) -> AggregatorStatus:
        jobs = {}
        for job_id, session in self.sessions.items():
            if rounds := tuple(
                item.get_progress(
                    cursors.get(job_id, {}).get(number, 0), self.upload_queue.count_waiting(job_id, number)
                )
                for number, item in sorted(session.rounds.items())
            ):
                jobs[job_id] = JobProgress(
                    rounds,
                    session.storage_problem,
                    session.can_merge_updates,
                    session.quota.planned_bytes,
                    session.incarnation,
                    session.quota.reserved_bytes,
                )
        return AggregatorStatus(
            self.incarnation,
            jobs,
            self.spool.reserved_bytes,
            self.load.measure_busy_share(),
            self.load.received_bytes + FileTransmission.total_sent_bytes,
            self.spool.limit_bytes,
            self.is_stopping,
        )

    def update_quotas(self) -> None:
        """A job's demand is one round: without that space it loses stripes, and without more only time."""
        claims = {
            session.quota: SpoolClaim(
                estimate_upload_count(rounds[0].job.spec.clients_per_round, self.aggregator_count)
                * max(item.max_update_size_bytes for item in rounds),
                max(max(item.min_update_size_bytes, item.last_refusal[0]) for item in rounds),
                any(item.transfers for item in rounds),
            )
            for session in self.sessions.values()
            if (rounds := list(session.rounds.values()))
        }
        assign_quotas(self.spool.limit_bytes, claims)

    async def apply_view(self, view: ClusterView) -> None:
        """Start the loads that `view` needs, and wait for them unless that delays another job.

        The loads outlive this call, because the leader abandons an exchange after a timeout.
        """
        self._close_omitted_rounds(view)
        if self._log_task is not None:
            await asyncio.gather(asyncio.shield(self._log_task), return_exceptions=True)
        self._log_task = asyncio.create_task(self._logs.load_log(view.ended_job_ids, str))
        self._ended_job_ids.follow_log(await asyncio.shield(self._log_task))
        self._viewed_job_ids = set(view.jobs)
        changed_sessions = []
        for job_id, job in view.jobs.items():
            session = self._open_session(job_id)
            session.fence.observe_epoch(view.epoch)
            if session.follow_view(job, self.has_job_ended(job_id)):
                changed_sessions.append(session)
        self._record_change()
        await self.changed.wait_until(
            lambda: not any(item.is_loading for item in changed_sessions), _LOAD_WAIT_SECONDS
        )
        # An aggregator that can serve no job fails the exchange, so that clients are not sent to it.
        sessions = [self.sessions[job_id] for job_id in view.jobs if not self.has_job_ended(job_id)]
        while sessions and all(item.is_loading for item in sessions):
            if all(item.load_error for item in sessions):
                raise UnavailableError(str(sessions[0].load_error))
            await self.changed.wait_for_change()
        self.view = view
        self._record_change()

    async def load_ended_catalog(self, job_id: str) -> JobCatalog | None:
        """Return None if the job has expired or is unreadable. Raise UnavailableError while it loads."""

        def has_result() -> bool:
            if job_id in self._viewed_job_ids or job_id in self._lookup_times:
                return not self.is_job_loading(job_id)
            return job_id in self.sessions and job_id not in self._lookups

        self.request_lookup(job_id)
        if not await self.changed.wait_until(has_result, VIEW_WAIT_SECONDS):
            raise UnavailableError(f"this aggregator is loading job {job_id}", VIEW_WAIT_SECONDS / 8)
        catalog = self.get_catalog(job_id)
        return catalog if catalog and catalog.is_complete else None

    def request_lookup(self, job_id: str) -> None:
        """Ask the leader for a job outside the view, unless its answer is recent."""
        if job_id in self._viewed_job_ids or job_id in self._lookups:
            return
        if job_id in self.sessions:
            self.sessions[job_id] = self.sessions.pop(job_id)
        elif sum(map(self._is_lookup_pending, {*self.sessions, *self._lookups})) >= MAX_LOOKED_UP_JOB_COUNT:
            return
        if time.monotonic() >= self._lookup_times.get(job_id, -math.inf) + _LOOKUP_INTERVAL_SECONDS:
            self._lookups[job_id] = self._start_task(self._look_up_job(job_id))

    async def watch_tasks(self) -> None:
        """Raise the error that ends a session's task. The process must exit, so that its clients move."""
        (await self._failed_tasks.get()).result()

    def close(self) -> None:
        for job_id in list(self.sessions):
            self._close_session(job_id)
        for task in filter(None, (*self._tasks, self._log_task)):
            task.cancel()

    def _close_omitted_rounds(self, view: ClusterView) -> None:
        """Close the jobs and rounds that `view` omits. It precedes every load, which can fail or hang."""
        removed_ids = self._viewed_job_ids - view.jobs.keys()
        self._viewed_job_ids -= removed_ids
        for job_id in sorted(removed_ids):
            self._lookup_times.pop(job_id, None)
            if (catalog := self.get_catalog(job_id)) and catalog.is_complete:
                self.request_lookup(job_id)  # Its clients may still download the final version.
            else:
                self._close_session(job_id)
        for job_id in sorted(self._viewed_job_ids):
            self.sessions[job_id].restrict_rounds(view.jobs[job_id].open_rounds)

    async def _look_up_job(self, job_id: str) -> None:
        try:
            job = await self._context.coordinators.fetch_ended_job(job_id)
        except UnavailableError as error:
            logger.info("the lookup of job %s failed: %s", job_id, error)
        else:
            self._record_lookup(job_id, job)
        finally:
            del self._lookups[job_id]
        ended_ids = [key for key in self.sessions if key not in self._viewed_job_ids]
        loaded_ids = [key for key in ended_ids if not self._is_lookup_pending(key)]
        for key in loaded_ids[: max(len(ended_ids) - MAX_LOOKED_UP_JOB_COUNT, 0)]:
            self._close_session(key)
        self.changed.notify()

    def _record_lookup(self, job_id: str, job: JobView | None) -> None:
        if job_id in self._viewed_job_ids:
            return
        if job is not None:
            self._open_session(job_id).follow_view(job, has_ended=True)
        elif job_id in self.sessions:
            self._close_session(job_id)
        self._lookup_times[job_id] = time.monotonic()

    def _is_lookup_pending(self, job_id: str) -> bool:
        return job_id not in self._viewed_job_ids and (job_id in self._lookups or self.is_job_loading(job_id))

    def _open_session(self, job_id: str) -> JobSession:
        if job_id not in self.sessions:
            # A job that returns to the view has lost its updates.
            incarnation = secrets.token_hex(8) if job_id in self._closed_job_ids else None
            self.sessions[job_id] = JobSession(self._context, incarnation)
        return self.sessions[job_id]

    def _close_session(self, job_id: str) -> None:
        self.sessions.pop(job_id).close()
        self._closed_job_ids.add(job_id)
        self._lookup_times.pop(job_id, None)

    def _record_change(self) -> None:
        self.is_ready |= self.view is not None and not any(map(self.is_job_loading, self._viewed_job_ids))
        self.update_quotas()
        self.changed.notify()

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._record_task_end)
        return task

    def _record_task_end(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and task.exception() is not None:
            self._failed_tasks.put_nowait(task)
