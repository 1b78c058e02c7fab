"""An aggregator's state of one job: its history, its open rounds, their seal and their spool quota."""

import asyncio
import functools
import logging
import math
import secrets
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from typing import NamedTuple

from fedlap.aggregator.catalog import JobCatalog
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.seal.fence import SealFence
from fedlap.aggregator.upload.quota import SpoolQuota
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.aggregator.upload.spool import Spool
from fedlap.aggregator.upload.verdicts import check_continuously
from fedlap.protocol.errors import FedlapError, InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.log import Log, LogLoader
from fedlap.protocol.node_messages import JobView
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.retry import Backoff
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.authority import compute_sample_key_fingerprint

_LOAD_RETRY_RANGE_SECONDS = (0.1, 2.0)

logger = logging.getLogger(__name__)


class SessionContext(NamedTuple):
    """What all sessions share."""

    coordinators: CoordinatorClient
    key_holders: KeyHolderClient
    spool: Spool
    executor: Executor
    start_task: Callable[[Coroutine[None, None, None]], asyncio.Task[None]]
    notify_change: Callable[[], None]


class JobSession:
    """An ended job is a session without open rounds."""

    def __init__(self, context: SessionContext, incarnation: str | None) -> None:
        self.catalog: JobCatalog | None = None
        """None until the first view is loaded."""
        self.rounds: dict[int, OpenRound] = {}
        self.fence = SealFence()
        self.quota = SpoolQuota(context.spool, self._renew_incarnation)
        self.incarnation = incarnation
        """As in JobProgress."""
        self.storage_problem: str | None = None
        self.can_merge_updates = False
        self.load_error: FedlapError | None = None
        self.failing_since = math.inf
        """The time of the first of the consecutive loads that have failed."""
        self._context = context
        self._logs = LogLoader(context.coordinators.read_blob)
        self._manifest_digests: Log[str] = Log()
        """Keeps the segments in the cache of `_logs`."""
        self._loading_catalog: JobCatalog | None = None
        self._target: tuple[JobView, bool] | None = None
        self._loaded_target: tuple[JobView, bool] | None = None
        self._load_task: asyncio.Task[None] | None = None
        self._loaded_rounds: tuple[int, ...] = ()
        self._listed_rounds: tuple[int, ...] = ()
        """The open_rounds of the latest view, loaded or not. A round is open while both tuples have it."""
        self._round_tasks: dict[int, asyncio.Task[None]] = {}

    @property
    def is_loading(self) -> bool:
        return self._loaded_target != self._target

    def get_oldest_round(self) -> OpenRound:
        return self.rounds[min(self.rounds)]

    def find_last_held_round(self) -> int:
        """Return the latest open round with a complete or incomplete upload, or 0."""
        return max((number for number, open_round in self.rounds.items() if open_round.uploads), default=0)

    def restrict_rounds(self, open_rounds: tuple[int, ...]) -> None:
        """Close all other rounds, which deletes their updates. This needs no load."""
        self._listed_rounds = open_rounds
        self._update_rounds(self._loaded_rounds)

    def follow_view(self, view: JobView, has_ended: bool) -> bool:
        """Load `view` in the background until that succeeds. Return False if it is the known one."""
        self.restrict_rounds(view.open_rounds)
        if self._target == (view, has_ended):
            return False
        self._target = view, has_ended
        if self._load_task is None or self._load_task.done():
            self._load_task = self._context.start_task(self._load_until_current())
        return True

    def close(self) -> None:
        if self._load_task is not None:
            self._load_task.cancel()
        self._update_rounds(())
        self.fence.abort_seal()

    def _renew_incarnation(self) -> None:
        """As after a restart, the leader forgets the offers, and clients ask whether their update is held."""
        self.incarnation, self.storage_problem = secrets.token_hex(8), None
        self.fence.abort_seal()
        self._context.notify_change()

    async def _load_until_current(self) -> None:
        backoff = Backoff(*_LOAD_RETRY_RANGE_SECONDS)
        while (target := self._target) is not None and self.is_loading:
            try:
                await self._load_view(*target)
                self._loaded_target, self.load_error, self.failing_since = target, None, math.inf
            except FedlapError as error:
                if self.load_error is None:
                    logger.warning("loading job %s failed: %s", target[0].job_id, error)
                self.load_error, self.failing_since = error, min(self.failing_since, time.monotonic())
            self._context.notify_change()
            if self.load_error is not None:
                await backoff.sleep()

    async def _load_view(self, view: JobView, has_ended: bool) -> None:
        """Fetch what `view` names, then adopt it in one step. A failed load keeps its progress."""
        read_blob = self._context.coordinators.read_blob
        catalog = self._loading_catalog
        if catalog is None or catalog.chain.descriptor_digest != view.descriptor_digest:
            catalog = self._loading_catalog = JobCatalog(await read_blob(view.descriptor_digest))
        if view.open_rounds:
            self._require_sample_key(catalog.chain.descriptor)
        self._manifest_digests = await self._logs.load_log(view.manifest_digests, str)
        await catalog.load_manifests(self._manifest_digests, read_blob)
        # No await separates the catalog's newest manifests from the following changes.
        if catalog is not self.catalog:
            self._update_rounds(())
        self.catalog, catalog.is_complete, catalog.is_restored = catalog, has_ended, view.is_restored
        self._update_rounds(view.open_rounds)

    def _require_sample_key(self, job: JobDescriptor) -> None:
        """Queries about one update under two keys would show the key holders a function of its values."""
        fingerprint = compute_sample_key_fingerprint(self._context.key_holders.sample_key)
        if fingerprint != (expected := job.get_masking().sample_key_fingerprint):
            raise InvalidInputError(
                f"this aggregator's sample_key has the fingerprint {fingerprint}, and job {job.job_id} needs "
                f"{expected}: deploy the credentials.toml that the other nodes' authority.toml gives"
            )

    def _update_rounds(self, loaded_rounds: tuple[int, ...]) -> None:
        context, catalog, self._loaded_rounds = self._context, self.catalog, loaded_rounds
        open_rounds = set(loaded_rounds).intersection(self._listed_rounds)
        for number in self.rounds.keys() - open_rounds:
            self._round_tasks.pop(number).cancel()
            self.rounds.pop(number).close()
            self.storage_problem, self.quota.queued_at = None, time.monotonic()
        for number in open_rounds - self.rounds.keys():
            assert catalog is not None
            open_round = self.rounds[number] = OpenRound(
                catalog.chain, number, self.quota, context.executor, context.key_holders.sample_key
            )
            self._round_tasks[number] = context.start_task(self._run_round(open_round))
        self.fence.observe_rounds(self.rounds)

    async def _run_round(self, open_round: OpenRound) -> None:
        await run_until_first_exit(
            open_round.fold_continuously(functools.partial(self.fence.is_frozen, open_round.number)),
            check_continuously(open_round, self._context.key_holders),
        )
