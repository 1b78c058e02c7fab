"""What an aggregator knows: the leader's latest view, the open rounds and the seal."""

import asyncio
import functools
import logging
import secrets
import time
from collections.abc import Mapping
from concurrent.futures import Executor

from fedlap.aggregator.catalog import JobCatalog, get_only_job
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.ended_jobs import EndedJobCache
from fedlap.aggregator.load import LoadMeter
from fedlap.aggregator.previous_job import PreviousJobLoader
from fedlap.aggregator.seal.fence import SealFence
from fedlap.aggregator.upload.queue import UploadQueue
from fedlap.aggregator.upload.range_checks import check_continuously
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.aggregator.upload.spool import Spool
from fedlap.protocol.log import Log, LogLoader, LogSet
from fedlap.protocol.node_messages import AggregatorStatus, ClusterView, JobProgress, JobView
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.transport.tls.transfers import FileTransmission

VIEW_WAIT_SECONDS = 2.0
"""The leader informs clients and aggregators at once, so a request may precede the view that it needs."""

# After this time the previous job is served from EndedJobCache.
_ENDED_JOB_SECONDS = 3600.0

logger = logging.getLogger(__name__)


def _log_load_failure(task: asyncio.Task[None]) -> None:
    if not task.cancelled() and (error := task.exception()) is not None:
        logger.warning("loading the leader's view failed: %s", error)


class AggregatorState:
    def __init__(self, node: NodeContext, coordinators: CoordinatorClient, executor: Executor) -> None:
        self.incarnation = secrets.token_hex(8)
        self.is_stopping = False
        """The process exits once it holds no upload."""
        self.lineage_id: str | None = None
        """That of the first leader to make contact. All other state belongs to it."""
        self.view: ClusterView | None = None
        self.catalog: JobCatalog | None = None
        self.previous_catalog: JobCatalog | None = None
        """Answers late uploads of the job before the current one."""
        self.previous_job_loader = PreviousJobLoader(coordinators.read_blob, self._adopt_previous_catalog)
        self._job_changed_at = 0.0
        self.rounds: dict[int, OpenRound] = {}
        self.fence = SealFence()
        self.spool = Spool(node.config.data_directory, node.config.spool_limit_bytes, self._renew_incarnation)
        self.storage_problem: str | None = None
        self.can_merge_updates = False
        self.load = LoadMeter()
        self.upload_queue = UploadQueue(self.load)
        self.changed = ChangeSignal()
        """Notified when the view changes or a seal ends."""
        self.ended_jobs = EndedJobCache(coordinators, self.changed.notify)
        self._logs = LogLoader(coordinators.read_blob)
        self._manifest_digests: Log[str] = Log()
        self._ended_job_ids = LogSet()
        self._coordinators = coordinators
        self._executor = executor
        self._key_holders = node.key_holders
        self._round_tasks: dict[int, asyncio.Task[None]] = {}
        self._ended_tasks: asyncio.Queue[asyncio.Task[None]] = asyncio.Queue()
        self._loading_catalog: JobCatalog | None = None
        self._view_task: asyncio.Task[None] | None = None

    def get_round(self, job_id: str, round_number: int) -> OpenRound | None:
        open_round = self.rounds.get(round_number)
        return open_round if open_round is not None and open_round.job.job_id == job_id else None

    def get_ended_catalog(self) -> JobCatalog | None:
        """Return the previous job while its clients may install its final version, if that is known."""
        catalog, is_recent = (
            self.previous_catalog,
            time.monotonic() < self._job_changed_at + _ENDED_JOB_SECONDS,
        )
        # The view omits a job that has expired.
        job = get_only_job(self.view.previous_jobs) if self.view else None
        if catalog is None or job is None or job.descriptor_digest != catalog.chain.descriptor_digest:
            return None
        return catalog if catalog.is_complete and is_recent else None

    def has_job_ended(self, job_id: str) -> bool:
        return job_id in self._ended_job_ids

    def find_last_held_round(self) -> int:
        """Return the latest open round with a complete or incomplete upload, or 0."""
        return max((number for number, open_round in self.rounds.items() if open_round.uploads), default=0)

    def get_status(self, cursors: Mapping[str, Mapping[int, int]]) -> AggregatorStatus:
        jobs = {}
        if self.catalog is not None and self.rounds:
            job_id = self.catalog.job.job_id
            rounds = tuple(
                item.get_progress(
                    cursors.get(job_id, {}).get(number, 0), self.upload_queue.count_waiting(number)
                )
                for number, item in sorted(self.rounds.items())
            )
            jobs[job_id] = JobProgress(rounds, self.storage_problem, self.can_merge_updates)
        return AggregatorStatus(
            self.incarnation,
            jobs,
            self.spool.reserved_bytes,
            self.load.measure_busy_share(),
            self.load.received_bytes + FileTransmission.total_sent_bytes,
            self.spool.limit_bytes,
            self.is_stopping,
        )

    async def apply_view(self, view: ClusterView) -> None:
        """Adopt `view`, even if the caller is cancelled meanwhile. Calls must not overlap.

        The leader abandons an exchange after a timeout, and a first load can take many times as long.
        """
        if self._view_task is not None and not self._view_task.done():
            await asyncio.wait([self._view_task])
        self._view_task = asyncio.create_task(self._load_view(view))
        try:
            await asyncio.shield(self._view_task)
        except asyncio.CancelledError:
            logger.info("the leader's request has ended, and the load of its view continues")
            self._view_task.add_done_callback(_log_load_failure)
            raise

    async def _load_view(self, view: ClusterView) -> None:
        """Fetch what `view` names, then adopt it in one step."""
        ended_job_ids = await self._logs.load_log(view.ended_job_ids, str)
        job, previous_job = get_only_job(view.jobs), get_only_job(view.previous_jobs)
        catalog = None if job is None else await self._load_catalog(job)
        # No await separates the catalog's newest manifests from the following changes.
        self._update_rounds(catalog, job.open_rounds if job else ())
        self._ended_job_ids.follow_log(ended_job_ids)
        if catalog is not None:
            catalog.is_complete = self.has_job_ended(catalog.job.job_id)
        if catalog is not self.catalog:
            self.previous_catalog, self.catalog = self.catalog or self.previous_catalog, catalog
            self._job_changed_at = time.monotonic()
        self.previous_job_loader.follow_view(previous_job, self.previous_catalog)
        self.view = view
        self.fence.observe_view(view.epoch, job.job_id if job else None, self.rounds)
        self.changed.notify()

    def _adopt_previous_catalog(self, catalog: JobCatalog) -> None:
        self.previous_catalog = catalog
        self.changed.notify()

    async def watch_round_tasks(self) -> None:
        """Raise the error that ends a round's task. The process must exit, so that its clients move."""
        (await self._ended_tasks.get()).result()

    def close(self) -> None:
        if self._view_task is not None:
            self._view_task.cancel()
        self.previous_job_loader.close()
        self.ended_jobs.close()
        self._update_rounds(None, ())

    def _renew_incarnation(self) -> None:
        """As after a restart, the leader forgets the offers, and clients ask whether their update is held."""
        self.incarnation, self.storage_problem = secrets.token_hex(8), None
        self.fence.abort_seal()
        self.changed.notify()

    async def _load_catalog(self, job: JobView) -> JobCatalog:
        # A failed load leaves its progress in _loading_catalog.
        catalog = self._loading_catalog
        if catalog is None or catalog.chain.descriptor_digest != job.descriptor_digest:
            catalog = JobCatalog(await self._coordinators.read_blob(job.descriptor_digest))
            self._loading_catalog = catalog
        self._manifest_digests = await self._logs.load_log(job.manifest_digests, str)
        await catalog.load_manifests(self._manifest_digests, self._coordinators.read_blob)
        return catalog

    def _update_rounds(self, catalog: JobCatalog | None, open_rounds: tuple[int, ...]) -> None:
        for number in list(self.rounds):
            if catalog is not self.catalog or number not in open_rounds:
                self._round_tasks.pop(number).cancel()
                self.rounds.pop(number).close()
                self.storage_problem = None
        if catalog is not self.catalog:
            self.spool.peak_bytes = 0
        if catalog is None:
            return
        for number in set(open_rounds) - set(self.rounds):
            open_round = self.rounds[number] = OpenRound(
                catalog.chain, number, self.spool, self._executor, self._key_holders.sample_key
            )
            is_frozen = functools.partial(self.fence.is_frozen, catalog.job.job_id, number)
            self._round_tasks[number] = asyncio.create_task(
                run_until_first_exit(
                    open_round.fold_continuously(is_frozen),
                    check_continuously(open_round, self._key_holders),
                )
            )
            self._round_tasks[number].add_done_callback(self._record_task_end)

    def _record_task_end(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            self._ended_tasks.put_nowait(task)
