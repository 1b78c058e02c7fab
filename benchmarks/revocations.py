"""The cost of many enrolled and charged devices and a long revocation list, together on real processes.

python -m benchmarks.revocations [--devices 10000000] [--count 1000000] [--subjects] [--base-port 7400]

A stall is the longest reply of any node to /healthz, which another process requests every 10 ms.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import Any

import psutil

from benchmarks.cost_ledger import write_archived_jobs
from fedlap.client.bootstrap import Bootstrap, load_bootstrap, request_profile
from fedlap.issuer import registry
from fedlap.operations import create_cluster, open_operator_client
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory, list_topologies
from fedlap.operations.enrolment import issuers
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError, UnauthenticatedError, UnavailableError
from fedlap.runtime.config import NodeConfig, load_node_config
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.attestation import CertifiedKey

COMMAND_LENGTH = 100_000
ENROLMENT_COUNT = 1000


def probe_nodes(ca_paths: dict[str, Path], stall_seconds: Any) -> None:
    async def probe_node(url: str) -> None:
        async with HttpClient(create_client_context(ca_paths[url].read_text()), "none") as http:
            while True:
                start_time = time.monotonic()
                with contextlib.suppress(FedlapError):
                    await http.request_json("GET", url + "/healthz", timeout_seconds=300)
                    stall_seconds.value = max(stall_seconds.value, time.monotonic() - start_time)
                await asyncio.sleep(0.01)

    async def probe_all_nodes() -> None:
        await asyncio.gather(*map(probe_node, ca_paths))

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
        await request_metrics("revoked")
        raise AssertionError(f"{config.node_id} admits a revoked subject")


async def run_command(*arguments: object) -> None:
    command = [sys.executable, "-m", "fedlap", *map(str, arguments)]
    await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)


def write_fleet(directory: Path, device_count: int) -> CertifiedKey:
    """Give the issuer's registry and the key holders' ledger `device_count` devices. Return the root."""
    data_directory = issuers.create_issuer(directory) / "data"
    (directory / "root.pem").write_text((root := CertifiedKey()).certificate)
    issuers.trust_attester(directory, "maker", directory / "root.pem")
    issuers.write_bootstrap_file(directory, directory / "fleet.toml")
    data_directory.mkdir()
    path, day = data_directory / registry.REGISTRY_FILE_NAME, registry.get_day()
    registry.DeviceRegistry(path, issuers.load_issuer_settings(directory)).close()
    keys = sorted(registry.compute_row_key(f"client-{index}") for index in range(device_count))
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.executemany("INSERT INTO devices_v1 VALUES (?, ?)", ((key, day) for key in keys))
        connection.execute(
            "REPLACE INTO counters_v1 VALUES (1, ?)", (encode_message(registry.Counters(device_count)),)
        )
    first, *others = (get_node_directory(directory, f"key-holder-{number}") / "data" for number in (1, 2, 3))
    write_archived_jobs(first, device_count, 1)
    for other in others:
        shutil.copytree(first, other)
    return root


async def wait_for_issuer(directory: Path) -> None:
    while True:
        with contextlib.suppress(UnavailableError):
            if not (await issuers.get_issuer_status(directory)).problems:
                return
        await asyncio.sleep(0.1)


async def measure_enrolments(nodes: NodeProcesses, root: CertifiedKey) -> None:
    """Each has a TLS handshake of its own, and a chain with an intermediate authority."""

    async def enrol_devices(bootstraps: list[Bootstrap]) -> None:
        for bootstrap in bootstraps:
            with contextlib.suppress(UnauthenticatedError):
                await request_profile(bootstrap)

    process = psutil.Process(nodes.processes["issuer"].pid)
    for step, signer in (("forged attestation", CertifiedKey()), ("enrolment", root), ("renewal", root)):
        factory = CertifiedKey("factory", signer)
        keys = (factory.certify_device(f"new-{index}") for index in range(ENROLMENT_COUNT))
        bootstraps = [load_bootstrap(nodes.directory / "fleet.toml", key) for key in keys]
        start_time, start_seconds = time.monotonic(), sum(process.cpu_times()[:2])
        await asyncio.gather(*(enrol_devices(bootstraps[index::16]) for index in range(16)))
        print_row(
            step=step,
            cpu_ms=1000 * (sum(process.cpu_times()[:2]) - start_seconds) / ENROLMENT_COUNT,
            per_second=ENROLMENT_COUNT / (time.monotonic() - start_time),
            device_count=(await issuers.get_issuer_status(nodes.directory)).device_count,
        )


def print_row(**values: object) -> None:
    row = {key: round(value, 3) if isinstance(value, float) else value for key, value in values.items()}
    print(json.dumps(row), flush=True)


async def measure_revocations(
    nodes: NodeProcesses, configs: list[NodeConfig], options: argparse.Namespace, stall: Any
) -> None:
    async def measure_step(step: str, operation: Awaitable[object]) -> None:
        stall.value, start_time = 0.0, time.monotonic()
        await operation
        seconds = time.monotonic() - start_time
        await asyncio.sleep(2)
        size_bytes = max(psutil.Process(item.pid).memory_info().rss for item in nodes.processes.values())
        print_row(step=step, seconds=seconds, stall_seconds=stall.value, max_rss_mib=size_bytes >> 20)

    holders, list_path = nodes.directory / "key-holders", nodes.directory / "devices.txt"
    commands = [
        ("token", "revoke", "--profile", nodes.directory / "operator.toml"),
        ("key-holder", "revoke", "--directory", holders),
    ]
    if not options.subjects:
        commands = [("issuer", "revoke", "--directory", nodes.directory)]
    for start in range(0, count := options.count, COMMAND_LENGTH):
        list_path.write_text("\n".join(f"client-{index}" for index in range(count)[start:][:COMMAND_LENGTH]))
        for arguments in commands:
            command = run_command(*arguments, "--devices", list_path)
            await (
                measure_step(f"{arguments[0]} revoke", command)
                if start + COMMAND_LENGTH >= count
                else command
            )
    for directory in (nodes.directory, holders):
        await run_command("token", "revoke", "subject:revoked", "--profile", directory / "operator.toml")
    await run_command("key-holder", "renew", "--directory", holders)  # Their directories get the entries.
    nodes.kill_node("issuer")
    nodes.start_node("issuer")
    await measure_step("start of the issuer", wait_for_issuer(nodes.directory))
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


async def run_benchmark(directory: Path, options: argparse.Namespace) -> None:
    create_cluster(directory, "3", "2", options.base_port)
    root = write_fleet(directory, options.devices)
    node_ids = [peer.node_id for topology in list_topologies(directory) for peer in topology.peers]
    configs = [load_node_config(get_node_directory(directory, node_id)) for node_id in node_ids]
    nodes, context = NodeProcesses(directory), multiprocessing.get_context("spawn")
    ca_paths = {config.url: config.ca_path for config in configs}
    ca_paths[issuers.load_issuer_settings(directory).url] = configs[0].ca_path
    prober = context.Process(target=probe_nodes, args=(ca_paths, stall := context.Value("d")))
    try:
        prober.start()
        for node_id in (*node_ids, "issuer"):
            nodes.start_node(node_id)
        await nodes.wait_until_ready()
        await wait_for_issuer(directory)
        await measure_enrolments(nodes, root)
        await measure_revocations(nodes, configs, options, stall)
    finally:
        prober.kill()
        nodes.stop_nodes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--devices", type=int, default=10_000_000)
    parser.add_argument("--subjects", action="store_true", help="revoke subjects instead of at the issuer")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(run_benchmark(Path(root), arguments))
