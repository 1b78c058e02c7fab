"""Runs `fedlap simulate-hosts` with each host in a network namespace of this machine, and merges.

Usage, as root: unshare --net python hosts_in_namespaces.py SCENARIO DIRECTORY [--lose-after SECONDS] ...

There is a collector, a server host per site and two fleet hosts. --lose-after cuts the last fleet host off
for good. Other options go to `prepare`.
"""

import argparse
import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

from fedlap.simulation.network.faults import ConnectionCut
from fedlap.simulation.network.namespaces import Router, get_link_address
from fedlap.simulation.network.sites import SiteAddresses, connect_sites
from fedlap.simulation.scenario import load_scenario
from fedlap.simulation.scenario.plan import SITE_NETWORKS

COMMAND = [sys.executable, "-m", "fedlap", "simulate-hosts"]
# Above the indices that a fleet host uses for its own links.
FIRST_LINK_INDEX = 5000

parser = argparse.ArgumentParser()
parser.add_argument("scenario")
parser.add_argument("directory", type=Path)
parser.add_argument("--lose-after", type=float)
arguments, options = parser.parse_known_args()
cluster = load_scenario(Path(arguments.scenario)).cluster
link_indices = range(FIRST_LINK_INDEX, FIRST_LINK_INDEX + 3 + cluster.sites)
addresses = list(map(get_link_address, link_indices))
collector, servers, fleet = addresses[0], ",".join(addresses[1:-2]), addresses[-2:]
options += [f"--collector-host={collector}", f"--fleet-hosts={','.join(fleet)}"]
options += [f"--coordinator-hosts={servers}", f"--aggregator-hosts={servers}"]
shutil.rmtree(arguments.directory, ignore_errors=True)
prepared = arguments.directory / "prepared"
subprocess.run([*COMMAND, "prepare", arguments.scenario, "--output-dir", prepared, *options], check=True)
with contextlib.ExitStack() as stack:
    router, processes = Router(stack), []
    if cluster.sites > 1:
        sites = [
            SiteAddresses([host], str(SITE_NETWORKS[index])) for index, host in enumerate(addresses[1:-2])
        ]
        connect_sites(stack, sites, cluster.site_round_trip_ms, cluster.site_mbit_s)
    for index, address in zip(link_indices, addresses, strict=True):
        directory = shutil.copytree(prepared, arguments.directory / address)
        command = [
            *router.create_namespace(index).command_prefix,
            *COMMAND,
            "run",
            directory,
            "--host",
            address,
        ]
        log = None if address == collector else stack.enter_context((directory / "run.log").open("w"))
        processes.append(subprocess.Popen(command, stderr=log))
    if arguments.lose_after is not None:
        time.sleep(arguments.lose_after)
        ConnectionCut([fleet[-1]], ["0.0.0.0/0"], "both")
        processes[-1].kill()
    print("exit statuses:", [process.wait() for process in processes])
start_time = time.monotonic()
status = subprocess.run([*COMMAND, "merge", arguments.directory / collector]).returncode
print(f"merge: status {status} after {time.monotonic() - start_time:.1f} s")
