"""The aggregator process: wiring and background tasks."""

import asyncio
import contextlib
import gc
import logging
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedlap.aggregator.check_in.sample_file import SampleFile
from fedlap.aggregator.check_in.service import CheckInService
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.disk import limit_disk_continuously
from fedlap.aggregator.disk_probe import DiskProbe
from fedlap.aggregator.download.cache import FileCache
from fedlap.aggregator.download.revisions import RevisionBuilder
from fedlap.aggregator.download.service import DownloadService
from fedlap.aggregator.exchange import ExchangeService
from fedlap.aggregator.key_holder_probe import KeyHolderProbe
from fedlap.aggregator.metrics import AggregatorMetrics
from fedlap.aggregator.offload.pool import WorkerPool
from fedlap.aggregator.seal.service import SealService
from fedlap.aggregator.shutdown import drain_on_request
from fedlap.aggregator.state import AggregatorState
from fedlap.aggregator.upload.contributors import ContributorCache
from fedlap.aggregator.upload.service import UploadService
from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.runtime.link_probe import create_probe_route, create_sample_route
from fedlap.runtime.node import open_node
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.server import serve_routes
from fedlap.runtime.tasks import run_until_first_exit

logger = logging.getLogger(__name__)

# This many fold faster than the transfer threads receive. More would only map more of the spool at once.
_MAX_FOLD_THREADS = 4
_YOUNG_OBJECT_THRESHOLD = 10_000


async def run_aggregator(directory: Path, stop_requested: asyncio.Event | None = None) -> None:
    """Run the aggregator in `directory` until it is cancelled, or has drained after `stop_requested`."""
    stop_requested = stop_requested or asyncio.Event()
    while True:
        await _follow_lineage(directory, stop_requested)
        if stop_requested.is_set():
            return
        logger.warning("this aggregator starts afresh, because the leader has another history")


async def _follow_lineage(directory: Path, stop_requested: asyncio.Event) -> None:
    """Serve as one incarnation, until it has drained or a leader of another lineage calls."""
    async with open_node(directory) as node, contextlib.AsyncExitStack() as stack:
        executor = ThreadPoolExecutor(min(node.config.thread_count, _MAX_FOLD_THREADS), "fold")
        stack.callback(executor.shutdown, wait=False, cancel_futures=True)
        coordinators = CoordinatorClient(node)
        state = AggregatorState(node, coordinators, executor)
        stack.callback(state.close)
        cache = await asyncio.to_thread(FileCache, node.config.data_directory / "cache")
        stack.callback(cache.close)
        metrics = AggregatorMetrics(node.metrics, state, cache)
        builder = RevisionBuilder(cache, coordinators)
        stack.callback(builder.close)
        revocations = RevocationReceiver(node, lambda: state.view is not None)
        downloads = DownloadService(state, cache, builder, metrics, revocations)
        sample_file = await asyncio.to_thread(SampleFile, node.config.data_directory)
        check_ins = CheckInService(state, sample_file.sample)
        workers = WorkerPool(node, check_ins, metrics)
        disk_probe = DiskProbe(node.config.data_directory)
        key_holder_probe = KeyHolderProbe(node.key_holders)
        exchanges = ExchangeService(state, check_ins, coordinators, disk_probe, key_holder_probe)
        await revocations.store.load_files()
        routes = [
            *revocations.routes,
            *check_ins.routes,
            *exchanges.routes,
            *UploadService(state, check_ins, ContributorCache(coordinators), metrics).routes,
            *SealService(node, state, metrics).routes,
            create_probe_route(node),
            create_sample_route(executor),
            *downloads.routes,
        ]
        # A compilation during a seal would stall it, so the node registers only afterwards.
        logger.info("loading the kernels; their first compilation can take a minute")
        await asyncio.to_thread(compile_kernels)
        # Full garbage collections would otherwise traverse Numba's objects on the event loop.
        gc.freeze()
        # The objects of thousands of held check-ins all survive the young generations.
        gc.set_threshold(_YOUNG_OBJECT_THRESHOLD)
        address = AggregatorAddress(
            node.config.node_id, node.config.url, state.incarnation, site=node.config.site
        )
        async with serve_routes(node, routes, lambda: state.is_ready, workers.divert_socket):
            await run_until_first_exit(
                exchanges.wait_for_other_lineage(),
                exchanges.delete_unclaimed_updates(),
                drain_on_request(stop_requested, state, check_ins, coordinators),
                coordinators.register_continuously(address),
                state.watch_tasks(),
                workers.run(),
                disk_probe.run(),
                sample_file.save_continuously(),
                key_holder_probe.run(),
                revocations.store.save_continuously(),
                limit_disk_continuously(state, cache, node.config),
                downloads.prefetch_continuously(),
            )
