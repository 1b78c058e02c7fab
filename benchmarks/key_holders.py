"""Three key-holder processes under the checks and releases of private jobs, without any upload.

Each rate is one round, in uploads a second. A rate above the capacity measures it. With `--failover` the
leader is killed at each round's deadline.

python -m benchmarks.key_holders --updates 10500 --rates 150 800 2400
"""

import argparse
import asyncio
import contextlib
import json
import logging
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import uvloop

from benchmarks.zero_updates import ZeroUpdates, register_job, release_round, send_checks
from fedlap.operations.cluster.changes import create_cluster
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    get_node_directory,
    load_authority,
)
from fedlap.operations.custody.key_holders import PolicyOptions
from fedlap.protocol.key_holder_messages import CheckReply, CheckRequest
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.tasks import run_all
from fedlap.transport.config import load_access_profile


class CountingClient(KeyHolderClient):
    query_count = 0

    async def check_updates(self, request: CheckRequest, timeout_seconds: float) -> CheckReply:
        CountingClient.query_count += len(request.queries)
        return await super().check_updates(request, timeout_seconds)


def start_key_holder(nodes: NodeProcesses, node_id: str, options: argparse.Namespace) -> None:
    os.sched_setaffinity(0, options.cpus)
    nodes.start_node(node_id)
    os.sched_setaffinity(0, options.driver_cpus)


def read_cpu_seconds(nodes: NodeProcesses) -> dict[str, np.ndarray]:
    """Return that of each node's own process, and that of its workers."""
    processes = {node_id: psutil.Process(process.pid) for node_id, process in nodes.processes.items()}
    return {
        node_id: np.array([sum(item.cpu_times()[:2]), sum(sum(x.cpu_times()[:2]) for x in item.children())])
        for node_id, item in processes.items()
    }


async def run_round(
    nodes: NodeProcesses,
    coordinator: KeyHolderClient,
    aggregators: list[KeyHolderClient],
    rounds: list[ZeroUpdates],
    rate: float,
    options: argparse.Namespace,
) -> dict[str, float]:
    leader_id, cpu_before = await coordinator.find_leader_id(5.0), read_cpu_seconds(nodes)
    start_seconds, start_time, CountingClient.query_count = options.updates / rate, time.monotonic(), 0
    deadline = start_time + start_seconds + options.upload_seconds
    if options.failover:
        asyncio.get_running_loop().call_later(deadline - start_time - 0.01, nodes.kill_node, leader_id)

    async def run_job(updates: ZeroUpdates) -> tuple[list[tuple[float, float]], dict[str, float]]:
        arguments = (start_seconds, options.upload_seconds, options.deadline_share)
        return await send_checks(aggregators, updates, *arguments), await release_round(coordinator, updates)

    job_times, releases = zip(*await run_all(*map(run_job, rounds)), strict=True)
    end_time, new_leader_id = time.monotonic(), await coordinator.find_leader_id(5.0)
    completion_times, verdict_times = np.concatenate(job_times).T
    cpu_ms = {
        key: 1e3 * (item - cpu_before[key]) / options.updates for key, item in read_cpu_seconds(nodes).items()
    }
    leader = psutil.Process(nodes.processes[new_leader_id].pid)
    if options.failover:
        start_key_holder(nodes, leader_id, options)
        await nodes.wait_until_ready()
    return {
        "offered_per_second": rate,
        # From the first hint, so that the work before the first query counts.
        "verdicts_per_second": verdict_times.size / (verdict_times.max() - start_time),
        "median_delay_seconds": np.median(verdict_times - completion_times),
        "p99_delay_seconds": np.quantile(verdict_times - completion_times, 0.99),
        "queries_per_verdict": CountingClient.query_count / verdict_times.size,
        **{name: max(item[name] for item in releases) for name in releases[0]},
        "deadline_to_sums_seconds": end_time - deadline,
        "leader_cpu_ms_per_update": cpu_ms[new_leader_id][0],
        "workers_cpu_ms_per_update": cpu_ms.pop(new_leader_id)[1],
        "follower_cpu_ms_per_update": max(item[0] for item in cpu_ms.values()),
        "worker_count": len(leader.children()),
        "leader_rss_mb": leader.memory_info().rss / 1e6,
        "worker_rss_mb": max((item.memory_info().rss for item in leader.children()), default=0) / 1e6,
        "has_new_leader": new_leader_id != leader_id,
    }


async def run_rounds(directory: Path, nodes: NodeProcesses, options: argparse.Namespace) -> None:
    coordinator, *aggregators = clients = [
        CountingClient(load_access_profile(get_node_directory(directory, node_id) / "key_holders.toml"))
        for node_id in ("coordinator-1", *["aggregator-1"] * options.aggregators)
    ]
    async with contextlib.AsyncExitStack() as stack:
        for client in clients:
            stack.push_async_callback(client.aclose)
        await nodes.wait_until_ready()
        count, issuer = options.updates // options.jobs, load_authority(nodes.directory).create_token_issuer()
        jobs = [
            await register_job(coordinator, count, options.parameters, f"job-{x}")
            for x in range(options.jobs)
        ]
        cpus, context = {*options.cpus, *options.driver_cpus}, multiprocessing.get_context("spawn")
        executor = stack.enter_context(
            ProcessPoolExecutor(len(cpus), context, os.sched_setaffinity, (0, cpus))
        )
        for number, rate in enumerate(options.rates, start=1):
            rounds = []
            for job in jobs:
                # Every client is new, so no credential's signature is cached.
                subjects = (f"{job.job_id}-{number}-{index}" for index in range(count))
                credentials = [issuer.issue_token("device", subject) for subject in subjects]
                rounds.append(await asyncio.to_thread(ZeroUpdates, job, number, credentials, executor))
            figures = await run_round(nodes, coordinator, aggregators, rounds, rate, options)
            figures |= {"words": rounds[0].header.sum_count, "ring_bits": rounds[0].header.ring_bits}
            print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    counts = {"updates": 10_500, "jobs": 1, "parameters": 10**8, "aggregators": 12, "base-port": 7400}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--rates", type=float, nargs="+", default=[150, 800, 2400])
    parser.add_argument("--upload-seconds", type=float, default=1.0)
    parser.add_argument(
        "--deadline-share", type=float, default=0.0, help="Of uploads that end at the deadline."
    )
    parser.add_argument("--failover", action="store_true")
    for name, owner in (("cpus", "all three key holders"), ("driver-cpus", "the aggregators")):
        parser.add_argument(
            f"--{name}", type=int, nargs="+", default=os.sched_getaffinity(0), help=f"Of {owner}."
        )
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as root:
        directory = Path(root)
        create_cluster(directory, "1", "1", options.base_port, None, "3", PolicyOptions(max_epsilon=8))
        nodes = NodeProcesses(directory / KEY_HOLDER_DIRECTORY_NAME)
        try:
            for number in (1, 2, 3):
                start_key_holder(nodes, f"key-holder-{number}", options)
            uvloop.run(run_rounds(directory, nodes, options))
        finally:
            nodes.stop_nodes()


if __name__ == "__main__":
    main()
