"""Commit latency, blob throughput, failover time and idle cost of real replica processes.

Run from the repository's root: python -m benchmarks.replication [MEASUREMENT ...]
The partition measurement needs root: it creates a network namespace for its firewall rules.
"""

import argparse
import asyncio
import contextlib
import ctypes
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.replication.process_cluster import run_replicas
from fedlap.storage.durable import write_file_durably

TRIAL_COUNT = 6
CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 61_000


def print_range(name, values, unit):
    print(
        f"{name}: median {statistics.median(values):.3g}, {min(values):.3g} to {max(values):.3g} {unit}",
        flush=True,
    )


async def wait_until_settled(cluster):
    await cluster.wait_for_states(lambda state: state.status.role != "recovering" and state.status.leader_id)
    if len(cluster.node_ids) > 1:
        await asyncio.sleep(3.0)


async def measure_commit(directory):
    durations = []
    for _ in range(200):
        start_time = time.perf_counter()
        write_file_durably(directory / "file", b"x" * 1000)
        durations.append(1000 * (time.perf_counter() - start_time))
    print_range("one durable file write", durations, "ms")
    for replica_count in (1, 3, 5):
        async with run_replicas(directory / str(replica_count), replica_count) as cluster:
            await wait_until_settled(cluster)
            for name, sizes in [("no new blob", ()), ("4 new blobs, 7 MB", (6_000_000, 750_000, 5000, 5000))]:
                results = [await cluster.append_entry("entry", None, sizes) for _ in range(100)]
                print_range(
                    f"{replica_count} replicas, {name}", [1000 * r.write_seconds for r in results], "ms"
                )


async def measure_blobs(directory):
    async with run_replicas(directory, 3) as cluster:
        await wait_until_settled(cluster)
        for sizes, trial_count in [((400_000_000, 50_000_000), TRIAL_COUNT), ((200_000_000,) * 30, 1)]:
            durations = []
            for index in range(trial_count):
                result = await cluster.append_entry(f"{len(sizes)}-{index}", None, sizes)
                await cluster.wait_for_states(lambda state, result=result: state.entries == result.entries)
                durations.append(result.write_seconds)
            print_range(f"commit of {sum(sizes) / 1e6:.0f} MB", durations, "s")
        states = await cluster.wait_for_states(lambda state: True)
        print("epochs started:", sum(state.metrics["epochs_started_total"] for state in states))


@contextlib.contextmanager
def partition_node(cluster, node_id):
    """Drop the packets to the node's ports, and those from its sockets, which its group id identifies."""
    index = cluster.node_ids.index(node_id)
    ports = ", ".join(map(str, cluster.configs[node_id].coordinators[index].ports))
    rules = f"meta skgid {FIRST_GROUP_ID + index} drop; tcp dport {{ {ports} }} drop"
    table = f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table ip partition"], check=True)


@contextlib.contextmanager
def signal_node(cluster, node_id, signal_number):
    if signal_number == signal.SIGTERM:
        cluster.processes[node_id].terminate()
    else:
        cluster.signal_node(node_id, signal_number)
    yield
    cluster.kill_node(node_id)
    cluster.start_node(node_id)


async def measure_faults(cluster, name, inject_fault):
    durations = []
    for index in range(TRIAL_COUNT):
        await wait_until_settled(cluster)
        leader_id = await cluster.find_leader_id()
        with inject_fault(cluster, leader_id):
            start_time = time.perf_counter()
            await cluster.append_entry(f"{name}-{index}", cluster.list_other_ids(leader_id))
            durations.append(time.perf_counter() - start_time)
    print_range(f"first commit after {name}", durations, "s")


async def measure_failover(directory):
    async with run_replicas(directory, 3) as cluster:
        for number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM):
            await measure_faults(
                cluster, number.name, lambda *target, number=number: signal_node(*target, number)
            )


async def measure_partition(directory):
    async with run_replicas(directory, 3) as cluster:
        for index, node_id in enumerate(cluster.node_ids):
            cluster.kill_node(node_id)
            cluster.start_node(node_id, group=FIRST_GROUP_ID + index)
        await measure_faults(cluster, "partition", partition_node)


async def measure_restart(directory):
    async with run_replicas(directory, 3) as cluster:
        durations = []
        for index in range(TRIAL_COUNT):
            await cluster.find_leader_id()
            for node_id in cluster.node_ids:
                cluster.kill_node(node_id)
            start_time = time.perf_counter()
            for node_id in cluster.node_ids:
                cluster.start_node(node_id)
            await cluster.append_entry(str(index))
            durations.append(time.perf_counter() - start_time)
        print_range("first commit after starting all processes", durations, "s")


async def measure_idle(directory, seconds=20):
    async with run_replicas(directory, 3) as cluster:
        await wait_until_settled(cluster)
        replicas = [psutil.Process(process.pid) for process in cluster.processes.values()]
        for process in replicas:
            process.cpu_percent()
        await asyncio.sleep(seconds)
        print_range("idle CPU", [process.cpu_percent() for process in replicas], "% of a core")
        print_range("idle RSS", [process.memory_info().rss / 1e6 for process in replicas], "MB")


MEASUREMENTS = {
    "commit": measure_commit,
    "blobs": measure_blobs,
    "failover": measure_failover,
    "partition": measure_partition,
    "restart": measure_restart,
    "idle": measure_idle,
}


def enter_network_namespace():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("this measurement needs root to create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    options = parser.parse_args()
    if "partition" in options.measurements:
        enter_network_namespace()
    for name in options.measurements:
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(MEASUREMENTS[name](Path(directory)))


if __name__ == "__main__":
    main()
