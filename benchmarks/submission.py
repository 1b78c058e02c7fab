"""The time of a model's first and second submission to coordinators at three distant sites. It needs root.

python -m benchmarks.submission [--blocks 30] [--round-trip-ms 120] [--mbit-s 1000]

The operator reaches each site at the same rate, without delay.
The first line has the time at which each coordinator stored each block.
It needs disk space for four copies of the model.
"""

import argparse
import asyncio
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.replication.__main__ import enter_network_namespace
from fedlap.operations import create_cluster
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.custody.key_holders import PolicyOptions
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.simulation.network.namespaces import Router, get_link_address, run_tool
from fedlap.simulation.network.sites import SiteAddresses, connect_sites
from fedlap.simulation.scenario import FleetTable, ModelTable, Scenario
from fedlap.simulation.scenario.initial_model import create_initial_model

SITE_COUNT = 3


async def measure_submissions(directory, nodes, model):
    await nodes.wait_until_ready()
    async with OperatorClient(create_access_profile(directory, "operator", "benchmark")) as operator:
        for job_id in ("new", "held"):
            submission = JobSubmission(
                job_id, JobSpec(rounds=2, clients_per_round=100, fleet_size=10**6), model
            )
            start_time = time.time()
            await operator.submit_job(submission, (directory / "model").joinpath)
            figures = {"model": job_id, "seconds": round(time.time() - start_time, 1)}
            for node in sorted(directory.glob("nodes/coordinator-*")) if job_id == "new" else ():
                paths = filter(Path.exists, (node / "data/blobs" / item for item in model.block_digests))
                figures[node.name] = [round(path.stat().st_mtime - start_time, 1) for path in paths]
            print(json.dumps(figures), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--blocks", type=int, default=30, help="of 200 MB")
    parser.add_argument("--round-trip-ms", type=float, default=120)
    parser.add_argument("--mbit-s", type=float, default=1000)
    options = parser.parse_args()
    enter_network_namespace()
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        directory, router, hosts = Path(root), Router(stack), list(map(get_link_address, range(SITE_COUNT)))
        namespaces = [router.create_namespace(index) for index in range(SITE_COUNT)]
        sites = [SiteAddresses([host], f"10.{index}.0.0/16") for index, host in enumerate(hosts)]
        connect_sites(stack, sites, options.round_trip_ms, options.mbit_s)
        for namespace in namespaces:
            shaper = f"tbf rate {options.mbit_s}mbit burst 1mb latency 20ms"
            run_tool(["tc", "-batch", "-"], [f"qdisc replace dev {namespace.router_device} root {shaper}"])
        addresses, policy = ",".join(hosts), PolicyOptions(max_epsilon=8)
        create_cluster(directory, addresses, hosts[0], 11000, None, addresses, policy, True, "a,b,c")
        table = ModelTable(block_count=options.blocks, block_parameters=100_000_000)
        scenario = Scenario(rounds=1, model=table, fleet=FleetTable(population=10, clients_per_round=2))
        model, nodes = create_initial_model(scenario, directory / "model"), NodeProcesses(directory)
        stack.callback(lambda: [nodes.kill_node(node_id) for node_id in list(nodes.processes)])
        nodes.get_log_path("").parent.mkdir()
        for number, namespace in enumerate(namespaces, 1):
            for node_id in (f"coordinator-{number}", f"key-holder-{number}"):
                command = sys.executable, *nodes.node_arguments, get_node_directory(directory, node_id)
                nodes.processes[node_id] = subprocess.Popen(
                    [*namespace.command_prefix, *command],
                    stderr=stack.enter_context(nodes.get_log_path(node_id).open("ab")),
                    start_new_session=True,
                )
        asyncio.run(measure_submissions(directory, nodes, model))


if __name__ == "__main__":
    main()
