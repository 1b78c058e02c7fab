"""Loads the previous job's history, for an aggregator that has restarted or has missed that job's end."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from fedlap.aggregator.catalog import JobCatalog
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.log import LogLoader
from fedlap.protocol.node_messages import JobView

# Meanwhile the job's clients cannot join the next job, so unreadable blobs must not be retried for ever.
_MAX_ATTEMPT_COUNT = 5
_RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


async def load_ended_catalog(
    job: JobView, catalog: JobCatalog | None, read_blob: Callable[[str], Awaitable[bytes]]
) -> JobCatalog | None:
    """Complete `catalog`, or a new one. Return None if the job's blobs are unreadable."""
    logs = LogLoader(read_blob)
    for _ in range(_MAX_ATTEMPT_COUNT):
        try:
            catalog = catalog or JobCatalog(await read_blob(job.descriptor_digest))
            await catalog.load_manifests(await logs.load_log(job.manifest_digests, str), read_blob)
        except FedlapError as error:
            logger.warning("loading the ended job %s failed: %s", job.job_id, error)
            await asyncio.sleep(_RETRY_SECONDS)
        else:
            catalog.is_complete = True
            return catalog
    return None


class PreviousJobLoader:
    """Runs in the background, so that a long history does not delay the current job."""

    def __init__(
        self, read_blob: Callable[[str], Awaitable[bytes]], adopt_catalog: Callable[[JobCatalog], None]
    ) -> None:
        self._read_blob, self._adopt_catalog = read_blob, adopt_catalog
        self._job: JobView | None = None
        self._task: asyncio.Task[None] | None = None

    def is_loading(self, job_id: str | None) -> bool:
        is_running = self._task is not None and not self._task.done()
        return is_running and self._job is not None and self._job.job_id == job_id

    def follow_view(self, job: JobView | None, catalog: JobCatalog | None) -> None:
        """Start to load `job`, unless `catalog`, the aggregator's previous one, is all of it."""
        if job == self._job:
            return
        self.close()
        self._job = job
        if job is None:
            return
        if catalog is not None and catalog.chain.descriptor_digest != job.descriptor_digest:
            catalog = None
        if catalog is None or not catalog.is_complete:
            self._task = asyncio.create_task(self._load_catalog(job, catalog))

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()
        self._task = None

    async def _load_catalog(self, job: JobView, catalog: JobCatalog | None) -> None:
        if catalog := await load_ended_catalog(job, catalog, self._read_blob):
            self._adopt_catalog(catalog)
