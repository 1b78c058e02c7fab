"""Runs one node for the benchmark: `probed_node.py NODE_DIRECTORY`.

Each node appends the stalls of its event loop to NODE_DIRECTORY/stalls.txt. A key holder accepts any
release and serves zero masks, so that no envelope is needed. The limits on request sizes stay in force.
"""

import asyncio
import gc
import sys
import time
from pathlib import Path

import numpy as np

from fedlap.codec.ring import get_word_dtype
from fedlap.operations import roles
from fedlap.protocol import key_holder_messages as api

PROBE_INTERVAL_SECONDS = 0.05
MIN_STALL_SECONDS = 0.01


async def record_stalls(directory: Path) -> None:
    """Each line has the time, the probe's delay, and the loop's and the garbage collector's CPU time."""
    collector_seconds, start_times = [0.0], []

    def time_collection(phase: str, info: dict) -> None:
        if phase == "start":
            start_times.append(time.thread_time())
        else:
            collector_seconds[0] += time.thread_time() - start_times.pop()

    gc.callbacks.append(time_collection)
    with (directory / "stalls.txt").open("a", buffering=1) as file:
        while True:
            start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
            collector_seconds[0] = 0.0
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if (seconds := time.monotonic() - start_time - PROBE_INTERVAL_SECONDS) > MIN_STALL_SECONDS:
                cpu_seconds = time.thread_time() - start_cpu_seconds
                file.write(f"{time.time():.3f} {seconds:.3f} {cpu_seconds:.3f} {collector_seconds[0]:.3f}\n")


def stub_releases() -> None:
    from fedlap.key_holder.server import ENDPOINTS

    released_rounds: dict[str, int] = {}

    async def accept_release(leader, request):
        released_rounds[request.round.descriptor_digest] = request.round.round

    async def get_released_round(leader, reference):
        return api.RecordedRelease(None, released_rounds.get(reference.descriptor_digest, 0))

    async def read_zero_masks(leader, request):
        descriptor = await leader.rounds.load_descriptor(await leader._get_job(request.round))
        return np.zeros(request.stop - request.start, get_word_dtype(descriptor.masking.ring_bits))

    ENDPOINTS[api.RELEASE_PATH] = (api.ReleaseRequest, accept_release, ["coordinator"])
    ENDPOINTS[api.RECORDED_RELEASE_PATH] = (api.RoundReference, get_released_round, ["coordinator"])
    ENDPOINTS[api.MASK_SUM_PATH] = (api.MaskSumRequest, read_zero_masks, ["coordinator"])


def ignore_statistics() -> None:
    """The statistics of zero sums would pause the job."""
    from fedlap.coordinator import job_runner

    job_runner.add_statistics = lambda descriptor, summary, *arguments: summary


async def run_probed_server(run_server, directory: Path) -> None:
    await asyncio.gather(record_stalls(directory), run_server(directory, asyncio.Event()))


if __name__ == "__main__":
    node_directory = Path(sys.argv[1])
    (stub_releases if node_directory.name.startswith("key-holder") else ignore_statistics)()
    roles._run_with_stop_request = run_probed_server
    roles.run_node(node_directory)
