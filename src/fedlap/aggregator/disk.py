"""Divides the disk between the spool and the download cache, and says when it halts a job."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Sequence
from typing import NamedTuple

from fedlap.aggregator.download.cache import FileCache
from fedlap.aggregator.session import JobSession
from fedlap.aggregator.state import AggregatorState
from fedlap.protocol.layout import ModelLayout
from fedlap.runtime.config import NodeConfig

# The rest is for the log, for files being built or deleted, and for the uploads of one interval.
_USABLE_SHARE = 0.93
_INTERVAL_SECONDS = 1.0
# The cache holds a multiple of the model's size, leaves most of the disk to the spool, and fits a build.
_CACHE_MODEL_COUNT = 8
_CACHE_DISK_SHARE = 0.3
_CACHE_MIN_BLOCK_COUNT = 8
# A refusal or a write error is reported for this long. Clients repeat their requests sooner.
_FAILURE_REPORT_SECONDS = 60.0


class DiskLimits(NamedTuple):
    spool_bytes: int
    cache_bytes: int


def _sum_model_bytes(layouts: Sequence[ModelLayout]) -> int:
    block_bytes = sum(block.size_bytes for layout in layouts for block in layout.blocks)
    return block_bytes + sum(asset.size_bytes for layout in layouts for asset in layout.stored_assets)


def _list_cached_layouts(state: AggregatorState) -> list[ModelLayout]:
    """An ended job serves only its final version, so all of them fit the cache of the largest."""
    jobs = [catalog.job for catalog in state.list_viewed_catalogs()]
    open_layouts = [job.layout for job in jobs if state.is_job_open(job.job_id)]
    return max([open_layouts, *([job.layout] for job in jobs)], key=_sum_model_bytes)


def compute_disk_limits(
    layouts: Sequence[ModelLayout], available_bytes: int, spool_peak_bytes: int
) -> DiskLimits:
    """The cache shrinks as the spool grows, because a cached file can be built again."""
    usable_bytes, max_cache_bytes = (
        int(_USABLE_SHARE * available_bytes),
        int(_CACHE_DISK_SHARE * available_bytes),
    )
    if not layouts:
        return DiskLimits(usable_bytes - max_cache_bytes, max_cache_bytes)
    block_sizes = [block.size_bytes for layout in layouts for block in layout.blocks]
    model_bytes = _sum_model_bytes(layouts)
    min_cache_bytes = min(_CACHE_MIN_BLOCK_COUNT * max(block_sizes), max_cache_bytes)
    cache_bytes = min(_CACHE_MODEL_COUNT * model_bytes, max_cache_bytes, usable_bytes - spool_peak_bytes)
    return DiskLimits(usable_bytes - min_cache_bytes, max(cache_bytes, min_cache_bytes))


async def limit_disk_continuously(state: AggregatorState, cache: FileCache, config: NodeConfig) -> None:
    """Follow the space that other writers leave in the data directory, up to the limits of `config`."""
    directory, max_spool_bytes = config.data_directory, config.spool_limit_bytes

    def measure_available_bytes() -> int:
        return shutil.disk_usage(directory).free + state.spool.allocated_bytes + cache.size_bytes

    while True:
        catalogs = state.list_viewed_catalogs()
        # Writes to a disk that cannot be measured fail too, and that is reported.
        with contextlib.suppress(OSError):
            available_bytes = await asyncio.to_thread(measure_available_bytes)
            peak_bytes = sum(item.quota.peak_bytes for item in state.sessions.values() if item.rounds)
            limits = compute_disk_limits(_list_cached_layouts(state), available_bytes, peak_bytes)
            cache.set_limit(min(limits.cache_bytes, config.cache_limit_bytes or limits.cache_bytes))
            # What remains above the limit is in use, and cannot be evicted.
            excess_bytes = max(cache.size_bytes - limits.cache_bytes, 0)
            state.spool.limit_bytes = min(max(limits.spool_bytes - excess_bytes, 0), max_spool_bytes)
        state.update_quotas()
        for session in state.sessions.values():
            if session.rounds:
                session.storage_problem = _find_storage_problem(session, cache, max_spool_bytes)
                session.can_merge_updates = bool(_list_update_sizes(session))
        if state.list_viewed_catalogs() == catalogs:
            await state.changed.wait_for_change(_INTERVAL_SECONDS)


def _list_update_sizes(session: JobSession) -> list[int]:
    """Return the sizes of the files of the oldest round's complete updates."""
    uploads = session.get_oldest_round().uploads.values()
    return [item.size_bytes for item in uploads if item.contribution is not None and not item.is_merged]


def _find_storage_problem(session: JobSession, cache: FileCache, max_spool_bytes: int) -> str | None:
    """Return why the oldest round can get no further update here, even if all other uploads are dropped."""
    spool, limit_bytes = session.quota.spool, session.quota.planned_bytes
    oldest_round = session.get_oldest_round()
    start_time = time.monotonic() - _FAILURE_REPORT_SECONDS
    refused_bytes, refused_at = oldest_round.last_refusal
    needed_bytes = refused_bytes if refused_at > start_time else oldest_round.min_update_size_bytes
    sizes = _list_update_sizes(session)
    if sum(sizes) + needed_bytes > limit_bytes:
        cause = "spool_limit_bytes" if spool.limit_bytes == max_spool_bytes else "the free disk space"
        scope = " this job" if limit_bytes < spool.limit_bytes else ""
        return (
            f"its spool holds {len(sizes)} updates of round {oldest_round.number}, and one more of "
            f"{needed_bytes} bytes exceeds the {limit_bytes} bytes that {cause} allows{scope}"
        )
    for name, failure in (("spool", spool.write_failure), ("download cache", cache.write_failure)):
        if failure is not None and failure[1] > start_time:
            return f"its {name} cannot be written: {failure[0]}"
    return None
