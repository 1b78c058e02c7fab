"""Loads an ended job when a client that lacks its final version names it."""

import asyncio
import logging
import math
import time
from collections import OrderedDict
from collections.abc import Callable

from fedlap.aggregator.catalog import JobCatalog
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.previous_job import load_ended_catalog
from fedlap.protocol.errors import UnavailableError

# With one load at a time, this bounds the memory that clients can fill by naming jobs.
MAX_CATALOG_COUNT = 4
# The leader is asked again after this time, because the job may have expired, or have become readable.
_LOOKUP_INTERVAL_SECONDS = 60.0
# A client whose downloads fail for this long joins the current job. The blobs may be lost.
_MAX_INSTALL_SECONDS = 3600.0
# After this time without a check-in, a client's _MAX_INSTALL_SECONDS start again.
_ABSENCE_SECONDS = 900.0

logger = logging.getLogger(__name__)


class EndedJobCache:
    def __init__(self, coordinators: CoordinatorClient, notify_change: Callable[[], None]) -> None:
        self._coordinators, self._notify_change = coordinators, notify_change
        self.catalogs: OrderedDict[str, JobCatalog] = OrderedDict()
        """By job id, the least recently requested first."""
        self._lookup_times: dict[str, float] = {}
        self._unavailable_ids: set[str] = set()
        """The jobs that had expired or were unreadable at their latest lookup."""
        self._request_times: OrderedDict[tuple[str, str], tuple[float, float]] = OrderedDict()
        """The first and the latest request by (client id, job id), in the order of the latter."""
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._lock = asyncio.Lock()

    def request_job(self, job_id: str) -> None:
        """Start to load the ended job `job_id`, unless a recent result is known."""
        is_recent = time.monotonic() < self._lookup_times.get(job_id, -math.inf) + _LOOKUP_INTERVAL_SECONDS
        if job_id not in self._tasks and not (is_recent and self.has_result(job_id)):
            self._tasks[job_id] = asyncio.create_task(self._load_job(job_id))

    def has_result(self, job_id: str) -> bool:
        return job_id in self.catalogs or job_id in self._unavailable_ids

    def get_catalog(self, job_id: str, client_id: str) -> JobCatalog | None:
        """Return None also if the client has requested the job for _MAX_INSTALL_SECONDS."""
        if job_id not in self.catalogs:
            return None
        self.catalogs.move_to_end(job_id)
        times, now = self._request_times, time.monotonic()
        while times and next(iter(times.values()))[1] < now - _ABSENCE_SECONDS:
            times.popitem(last=False)
        first_time, _ = times.pop((client_id, job_id), (now, now))
        times[client_id, job_id] = first_time, now
        return self.catalogs[job_id] if now <= first_time + _MAX_INSTALL_SECONDS else None

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    async def _load_job(self, job_id: str) -> None:
        try:
            async with self._lock:
                catalog = None
                if job := await self._coordinators.fetch_ended_job(job_id):
                    read_blob = self._coordinators.read_blob
                    catalog = self.catalogs.get(job_id) or await load_ended_catalog(job, None, read_blob)
                self._record_result(job_id, catalog)
        except UnavailableError as error:
            logger.info("the lookup of job %s failed: %s", job_id, error)
        finally:
            del self._tasks[job_id]
            self._notify_change()

    def _record_result(self, job_id: str, catalog: JobCatalog | None) -> None:
        self._lookup_times[job_id] = time.monotonic()
        if catalog is None:
            self.catalogs.pop(job_id, None)
            self._unavailable_ids.add(job_id)
            return
        self.catalogs[job_id] = catalog
        self._unavailable_ids.discard(job_id)
        if len(self.catalogs) > MAX_CATALOG_COUNT:
            self.catalogs.popitem(last=False)
