"""Divides the disk that was free at the start between the spool and the download cache."""

from typing import NamedTuple

from fedlap.aggregator.download.cache import FileCache
from fedlap.aggregator.state import AggregatorState
from fedlap.protocol.layout import ModelLayout

# The rest is for the log, for files being built or deleted, and for the uploads of one interval.
_USABLE_SHARE = 0.93
_INTERVAL_SECONDS = 1.0
# The cache holds a multiple of the model's size, leaves most of the disk to the spool, and fits a build.
_CACHE_MODEL_COUNT = 8
_CACHE_DISK_SHARE = 0.3
_CACHE_MIN_BLOCK_COUNT = 8


class DiskLimits(NamedTuple):
    spool_bytes: int
    cache_bytes: int


def compute_disk_limits(layout: ModelLayout, free_bytes: int, spool_peak_bytes: int) -> DiskLimits:
    """The cache shrinks as the spool grows, because a cached file can be built again."""
    block_sizes = [block.size_bytes for block in layout.blocks]
    model_bytes = sum(block_sizes) + sum(asset.size_bytes for asset in layout.assets)
    usable_bytes, max_cache_bytes = int(_USABLE_SHARE * free_bytes), int(_CACHE_DISK_SHARE * free_bytes)
    min_cache_bytes = _CACHE_MIN_BLOCK_COUNT * max(block_sizes)
    cache_bytes = min(_CACHE_MODEL_COUNT * model_bytes, max_cache_bytes, usable_bytes - spool_peak_bytes)
    return DiskLimits(usable_bytes - min(min_cache_bytes, max_cache_bytes), max(cache_bytes, min_cache_bytes))


async def limit_disk_continuously(state: AggregatorState, cache: FileCache, max_spool_bytes: int) -> None:
    while True:
        if (catalog := state.catalog) is not None:
            limits = compute_disk_limits(catalog.job.layout, cache.initial_free_bytes, state.spool.peak_bytes)
            state.spool.limit_bytes = min(limits.spool_bytes, max_spool_bytes)
            cache.set_limit(limits.cache_bytes)
        await state.changed.wait_for_change(_INTERVAL_SECONDS)
