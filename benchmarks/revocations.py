"""The cost of a long revocation list and a large enrolment registry, on real processes.

python benchmarks/revocations.py [--count 1000000] [--base-port 7400]

A stall is the longest reply of any node to /healthz, which another process requests every 10 ms.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import Any

import psutil

from fedlap.operations import create_cluster, open_operator_client
from fedlap.operations.enrolment_registry import record_enrolments
from fedlap.operations.processes import NodeProcesses
from fedlap.operations.provisioning import create_access_profile, get_node_directory, list_topologies
from fedlap.protocol.errors import FedlapError, UnauthenticatedError, UnavailableError
from fedlap.runtime.config import NodeConfig, load_node_config
from fedlap.security.tokens import TokenClaims
from fedlap.transport.http_client import HttpClient, create_client_context

COMMAND_LENGTH = 100_000


def probe_nodes(configs: list[NodeConfig], stall_seconds: Any) -> None:
    async def probe_node(config: NodeConfig) -> None:
        async with HttpClient(create_client_context(config.ca_path.read_text()), "none") as http:
            while True:
                start_time = time.monotonic()
                with contextlib.suppress(FedlapError):
                    await http.request_json("GET", config.url + "/healthz", timeout_seconds=300)
                    stall_seconds.value = max(stall_seconds.value, time.monotonic() - start_time)
                await asyncio.sleep(0.01)

    async def probe_all_nodes() -> None:
        await asyncio.gather(*map(probe_node, configs))

    asyncio.run(probe_all_nodes())


async def wait_for_admission(config: NodeConfig) -> None:
    """Return once the node admits a valid token. It must then refuse a revoked one."""

    async def request_metrics(subject: str) -> None:
        profile = create_access_profile(config.directory.parents[1], "viewer", subject)
        async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
            while True:
                with contextlib.suppress(UnavailableError):
                    return await http.request_json("GET", config.url + "/metrics", timeout_seconds=300)
                await asyncio.sleep(0.05)

    await request_metrics("valid")
    with contextlib.suppress(UnauthenticatedError):
        await request_metrics("phone-0")
        raise AssertionError(f"{config.node_id} admits a revoked subject")


async def run_command(*arguments: object) -> None:
    command = [sys.executable, "-m", "fedlap", *map(str, arguments)]
    await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)


async def measure_enrolment(directory: Path, count: int) -> None:
    for enrolled_count in (0, count):
        client_ids, now = [f"phone-{index}" for index in range(enrolled_count)], time.time()
        claims = [TokenClaims(name, now + 30 * index, jti=name) for index, name in enumerate(client_ids)]
        record_enrolments(directory / "key-holders", client_ids, claims)
        for index in range(3):
            start_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            await run_command("token", "issue", f"new-{enrolled_count}-{index}", "--cluster", directory)
            command_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_seconds
            start_seconds = time.process_time()
            create_access_profile(directory, "device", f"other-{enrolled_count}-{index}")
            call_seconds = time.process_time() - start_seconds
            print_row(
                enrolled=enrolled_count, command_cpu_seconds=command_seconds, call_cpu_seconds=call_seconds
            )


def print_row(**values: object) -> None:
    row = {key: round(value, 3) if isinstance(value, float) else value for key, value in values.items()}
    print(json.dumps(row), flush=True)


async def measure_revocations(
    nodes: NodeProcesses, configs: list[NodeConfig], count: int, stall: Any
) -> None:
    async def measure_step(step: str, operation: Awaitable[object]) -> None:
        stall.value, start_time = 0.0, time.monotonic()
        await operation
        seconds = time.monotonic() - start_time
        await asyncio.sleep(2)
        size_bytes = max(psutil.Process(item.pid).memory_info().rss for item in nodes.processes.values())
        print_row(step=step, seconds=seconds, stall_seconds=stall.value, max_rss_mib=size_bytes >> 20)

    holders, list_path = nodes.directory / "key-holders", nodes.directory / "devices.txt"
    commands = {
        "token": ("--profile", nodes.directory / "operator.toml"),
        "key-holder": ("--directory", holders),
    }
    for start in range(0, count, COMMAND_LENGTH):
        list_path.write_text("\n".join(f"phone-{index}" for index in range(count)[start:][:COMMAND_LENGTH]))
        for group, options in commands.items():
            command = run_command(group, "revoke", "--devices", list_path, *options)
            await (measure_step(f"{group} revoke", command) if start + COMMAND_LENGTH >= count else command)
    await run_command("key-holder", "renew", "--directory", holders)  # Their directories then have the list.
    for directory in (nodes.directory, holders):
        async with open_operator_client(directory / "operator.toml") as client:
            statuses = (await client.get_node_statuses()).values()
            leader_id = next(item.replica.leader_id for item in statuses if not isinstance(item, Exception))
            nodes.kill_node(str(leader_id))
            reply = client.list_job_keys() if directory == holders else client.list_jobs()
            await measure_step(f"failover from {leader_id}", reply)
            nodes.start_node(str(leader_id))
            await nodes.wait_until_ready()
    for config in (config for config in configs if config.node_id.endswith("-1")):
        for disk in ("intact", "empty"):
            nodes.kill_node(config.node_id)
            if disk == "empty":
                shutil.rmtree(config.data_directory)
            nodes.start_node(config.node_id)
            readiness = asyncio.gather(wait_for_admission(config), nodes.wait_until_ready())
            await measure_step(f"start of {config.node_id}, {disk}", readiness)


async def run_benchmark(directory: Path, count: int, base_port: int) -> None:
    create_cluster(directory, "3", "2", base_port)
    await measure_enrolment(directory, count)
    node_ids = [peer.node_id for topology in list_topologies(directory) for peer in topology.peers]
    configs = [load_node_config(get_node_directory(directory, node_id)) for node_id in node_ids]
    nodes, context = NodeProcesses(directory), multiprocessing.get_context("spawn")
    prober = context.Process(target=probe_nodes, args=(configs, stall := context.Value("d")))
    try:
        prober.start()
        for node_id in node_ids:
            nodes.start_node(node_id)
        await nodes.wait_until_ready()
        await measure_revocations(nodes, configs, count, stall)
    finally:
        prober.kill()
        nodes.stop_nodes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(run_benchmark(Path(root), arguments.count, arguments.base_port))
