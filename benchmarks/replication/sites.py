"""Commit and failover times of real replica processes at three distant sites. It needs root.

Run from the repository's root: python -m benchmarks.replication.sites
"""

import argparse
import asyncio
import contextlib
import secrets
import signal
import tempfile
from pathlib import Path

from benchmarks.replication.__main__ import (
    enter_network_namespace,
    measure_faults,
    print_range,
    signal_node,
    wait_until_settled,
)
from benchmarks.replication.process_cluster import run_replicas
from fedlap.simulation.network.namespaces import Router, get_link_address
from fedlap.simulation.network.sites import SiteAddresses, connect_sites, read_cross_site_bytes

WRITES = {
    "no blob": ((), 0),
    "envelopes, 10 kB": ((10_000,), 0),
    "release, 300 kB behind 2 indexes": ((250_000, 50_000), 2),
    "sums, 8 MB": ((8_000_000, 250_000), 0),
    "version, 22 MB behind 1 index": ((16_000_000, 6_000_000, 5000), 1),
}
"""The sizes of the new blobs, and their index depth, for 2,000 clients and 200 MB blocks."""
PAYLOAD_FIELD_COUNT = 2000
"""Client ids of a cohort. They make a record of 50 kB."""
TRIAL_COUNT = 8


async def measure_writes(cluster, idle_seconds):
    await wait_until_settled(cluster)
    await cluster.append_entry(",".join(secrets.token_hex(12) for _ in range(PAYLOAD_FIELD_COUNT)))
    for name, (sizes, index_depth) in WRITES.items():
        durations, byte_counts = [], []
        for _ in range(TRIAL_COUNT):
            await asyncio.sleep(idle_seconds)
            start_bytes = read_cross_site_bytes()
            result = await cluster.append_entry(secrets.token_hex(4), None, sizes, index_depth)
            await cluster.wait_for_states(lambda state, result=result: state.entries == result.entries)
            durations.append(result.write_seconds)
            byte_counts.append((read_cross_site_bytes() - start_bytes) / 1000)
        print_range(name, durations, "s")
        print_range("    between sites", byte_counts, "kB")


async def measure_sites(directory, options, command_prefixes):
    async with run_replicas(directory, options.replicas, command_prefixes=command_prefixes) as cluster:
        if not options.failover:
            return await measure_writes(cluster, options.idle_seconds)
        for number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM):
            await measure_faults(
                cluster, number.name, lambda *target, number=number: signal_node(*target, number)
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=150)
    parser.add_argument("--mbit-s", type=float, default=1000)
    parser.add_argument("--idle-seconds", type=float, default=1.0, help="before each write")
    parser.add_argument("--failover", action="store_true", help="measure failovers instead of writes")
    options = parser.parse_args()
    enter_network_namespace()
    with contextlib.ExitStack() as stack, tempfile.TemporaryDirectory() as directory:
        router = Router(stack)
        prefixes = {
            get_link_address(index): router.create_namespace(index).command_prefix
            for index in range(options.replicas)
        }
        sites = [SiteAddresses(list(prefixes)[index::3], f"10.{index}.0.0/16") for index in range(3)]
        connect_sites(stack, sites, options.round_trip_ms, options.mbit_s)
        asyncio.run(measure_sites(Path(directory), options, prefixes))


if __name__ == "__main__":
    main()
