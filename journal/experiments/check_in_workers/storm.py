"""Two jobs with shipped clients on real processes, while one aggregator gets a sixth of 200,000 check-ins.

From the repository's root: python -m journal.experiments.check_in_workers.storm [--no-workers]
The aggregator has one core. The storm's clients are eligible for the first job, and never return.
"""

import argparse
import asyncio
import itertools
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.check_ins import measure_load
from fedlap.client.runner import serve_client
from fedlap.operations import open_operator_client
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_tasks, wait_for_status
from tests.support.cluster import provision_cluster
from tests.support.trainer import TinyTrainer, submit_tiny_job

STORM = argparse.Namespace(count=33_333, rate=555.0, no_workers="--no-workers" in sys.argv)
ELIGIBILITY = {"any": {}, "german": {"locale": "de-DE"}}


async def run_jobs(directory, aggregator):
    clients = (
        serve_client(
            create_access_profile(directory, "device", f"client-{index}"),
            directory / f"client-{index}",
            TinyTrainer(step_seconds=0.3),
            attributes={"locale": "de-DE"},
        )
        for index in range(40)
    )
    async with open_operator_client(directory / "operator.toml") as operator, run_tasks(clients):
        for job_id, eligibility in ELIGIBILITY.items():
            spec = JobSpec(rounds=40, clients_per_round=8, update_rms=0.01, eligibility=eligibility)
            await submit_tiny_job(operator, directory / "model", spec, job_id)
        await wait_for_status(operator, "german", lambda status: status.latest_version >= 7)
        start_time = time.time()
        print(await asyncio.to_thread(asyncio.run, measure_load(directory, aggregator, STORM)))
        for job_id in ELIGIBILITY:
            rounds = [
                f"{'*' * (later.committed_unix_seconds > start_time)}"
                f"{later.committed_unix_seconds - earlier.committed_unix_seconds:.2f}/{later.counted_count}"
                for earlier, later in itertools.pairwise((await operator.get_job(job_id)).history)
            ]
            print(job_id, "seconds/updates, * in the storm:", *rounds)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        provision_cluster(Path(root))
        nodes, cores = NodeProcesses(Path(root)), sorted(os.sched_getaffinity(0))
        try:
            for node_id in ("aggregator-1", "coordinator-1", "key-holder-1"):
                os.sched_setaffinity(0, cores[:1] if node_id == "aggregator-1" else cores[1:])
                nodes.start_node(node_id)
            asyncio.run(nodes.wait_until_ready())
            asyncio.run(run_jobs(Path(root), psutil.Process(nodes.processes["aggregator-1"].pid)))
        finally:
            nodes.stop_nodes()
