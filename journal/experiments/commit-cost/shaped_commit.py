"""Commit 450 MB twice on three replicas whose traffic shares one rate. See journal/commit-cost.md.

As root, from the repository's root: PYTHONPATH=. python journal/experiments/commit-cost/shaped_commit.py MBIT
All blobs leave the leader, so the shared rate stands for its link. A rate of 0 leaves it unshaped.
"""

import asyncio
import ctypes
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.replication.__main__ import CLONE_NEWNET, wait_until_settled
from benchmarks.replication.process_cluster import run_replicas


async def measure_commits(directory: Path) -> None:
    async with run_replicas(directory, 3) as cluster:
        await wait_until_settled(cluster)
        await cluster.append_entry("first")
        for index in range(2):
            result = await cluster.append_entry(str(index), None, (400_000_000, 50_000_000))
            start_time = time.monotonic() - result.write_seconds
            await cluster.wait_for_states(lambda state, result=result: state.entries == result.entries)
            print(f"commit {result.write_seconds:.2f} s, all replicas {time.monotonic() - start_time:.2f} s")


if __name__ == "__main__":
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("creating a network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if rate_mbit := int(sys.argv[1]):
        command = f"tc qdisc add dev lo root tbf rate {rate_mbit}mbit burst 2mb latency 50ms"
        subprocess.run(command.split(), check=True)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_commits(Path(directory)))
