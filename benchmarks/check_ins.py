"""First check-ins, each with its own token and TLS handshake, at one aggregator of a real cluster.

python benchmarks/check_ins.py [--cores 4] [--count 60000] [--rate PER_SECOND] [--no-workers]

The aggregator gets the first --cores of this process's cores, and the clients and other nodes the rest.
Without --rate, a fixed number of clients is in progress. Meanwhile a probe measures what a cohort's member
would wait for: a check-in on an open connection, and one on a new connection.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import ssl
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import uvloop

from fedlap.operations import create_cluster
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import get_node_directory, load_authority
from fedlap.protocol.device_messages import CHECK_IN_PATH, IDLE_CHECK_IN_ALPN, CheckIn, CheckInReply
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import UnavailableError
from fedlap.runtime.config import NodeConfig, load_node_config
from fedlap.transport.http_client import HttpClient, create_client_context

CLIENTS_PER_PROCESS = 32
TIMEOUT_SECONDS = 3.0
"""That of the shipped client's first check-in."""
CHECK_IN = CheckIn(attributes={"release": "0.5.0", "locale": "en-US", "ram_gb": "8"})


async def send_check_ins(
    port: int, protocols: list[str], tokens: list[str], rate: float, start_time: float
) -> Counter[str]:
    """The clients skip the verification of the certificate, which costs the server nothing."""
    context, outcomes, body = (
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
        Counter[str](),
        encode_message(CHECK_IN),
    )
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_ecdh_curve("prime256v1")
    context.set_alpn_protocols(protocols)
    header = f"POST {CHECK_IN_PATH} HTTP/1.1\r\nHost: aggregator\r\nContent-Length: {len(body)}\r\n"
    slots = asyncio.Semaphore(len(tokens) if rate else CLIENTS_PER_PROCESS)

    async def send_check_in(token: str) -> None:
        writer = None
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
                writer.write(f"{header}Authorization: Bearer {token}\r\n\r\n".encode() + body)
                outcomes[(await reader.read(65536))[9:12].decode()] += 1
        except OSError as error:
            outcomes[type(error).__name__] += 1
        if writer is not None:
            writer.transport.abort()
        slots.release()

    async with asyncio.TaskGroup() as task_group:
        for index, token in enumerate(tokens):
            if (delay_seconds := start_time + (index / rate if rate else 0.0) - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            await slots.acquire()
            task_group.create_task(send_check_in(token))
    return outcomes


def run_clients(
    port: int, protocols: list[str], tokens: list[str], rate: float, start_time: float
) -> Counter[str]:
    os.nice(5)  # The probe shares these cores.
    return uvloop.run(send_check_ins(port, protocols, tokens, rate, start_time))


async def measure_check_in(http: HttpClient, config: NodeConfig) -> float:
    start_time = time.monotonic()
    while True:
        try:
            await http.request_json(
                "POST", config.url + CHECK_IN_PATH, CHECK_IN, CheckInReply, timeout_seconds=10
            )
        except UnavailableError:
            await asyncio.sleep(0.05)
        else:
            return time.monotonic() - start_time


async def probe_aggregator(
    config: NodeConfig, token: str, is_kept: bool, load: asyncio.Future
) -> list[float]:
    """Return the median, the 99th percentile and the maximum in milliseconds."""
    durations = []
    async with HttpClient(create_client_context(config.ca_path.read_text()), token) as http:
        while not load.done():
            durations.append(await measure_check_in(http, config))
            if not is_kept:
                await http.close_connections()
            await asyncio.sleep(0.05)
    return (1000 * np.percentile(durations, [50, 99, 100])).round(1).tolist()


def read_cpu_seconds(process: psutil.Process) -> float:
    return sum(sum(item.cpu_times()[:2]) for item in (process, *process.children()))


async def measure_load(directory: Path, process: psutil.Process, arguments: argparse.Namespace) -> dict:
    config = load_node_config(get_node_directory(directory, "aggregator-1"))
    issuer = load_authority(directory).create_token_issuer()
    probe_token, *tokens = (
        issuer.issue_token("device", f"phone-{index}") for index in range(arguments.count + 1)
    )
    async with HttpClient(create_client_context(config.ca_path.read_text()), probe_token) as http:
        await measure_check_in(http, config)
    protocols = ["http/1.1", *([] if arguments.no_workers else [IDLE_CHECK_IN_ALPN])]
    loop, count = asyncio.get_running_loop(), len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as executor:
        await asyncio.gather(*(loop.run_in_executor(executor, time.sleep, 2) for _ in range(count)))
        start_time, start_cpu_seconds = time.monotonic() + 0.2, read_cpu_seconds(process)
        start_loop_seconds = sum(process.threads()[0][1:])
        load = asyncio.gather(
            *(
                loop.run_in_executor(
                    executor,
                    run_clients,
                    config.port,
                    protocols,
                    tokens[index::count],
                    arguments.rate / count,
                    start_time,
                )
                for index in range(count)
            )
        )
        probes = asyncio.gather(
            *(probe_aggregator(config, probe_token, flag, load) for flag in (True, False))
        )
        outcomes, seconds = sum(await load, Counter[str]()), time.monotonic() - start_time
        return {
            "outcomes": outcomes,
            "check_ins_per_second": round(outcomes["200"] / seconds),
            "cpu_ms": round(1000 * (read_cpu_seconds(process) - start_cpu_seconds) / outcomes["200"], 3),
            "event_loop_ms": round(
                1000 * (sum(process.threads()[0][1:]) - start_loop_seconds) / outcomes["200"], 3
            ),
        } | dict(zip(("open_connection_ms", "new_connection_ms"), await probes, strict=True))


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    create_cluster(directory, "1", "1", arguments.base_port)
    cores, nodes = sorted(os.sched_getaffinity(0)), NodeProcesses(directory)
    try:
        for node_id, node_cores in (
            ("aggregator-1", cores[: arguments.cores]),
            ("coordinator-1", cores[arguments.cores :]),
        ):
            os.sched_setaffinity(0, node_cores)
            nodes.start_node(node_id)
        await nodes.wait_until_ready()
        process = psutil.Process(nodes.processes["aggregator-1"].pid)
        print(json.dumps(await measure_load(directory, process, arguments)))
    finally:
        nodes.stop_nodes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--count", type=int, default=60_000)
    parser.add_argument("--rate", type=float, default=0.0)
    parser.add_argument("--no-workers", action="store_true", help="the clients do not say that they are idle")
    parser.add_argument("--base-port", type=int, default=7400)
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(run_benchmark(Path(root), parser.parse_args()))
