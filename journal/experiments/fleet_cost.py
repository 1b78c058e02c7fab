"""CPU time and memory of the emulated fleet on a slice of a large scenario, with the relays of several hosts.

Usage, as root: taskset -c CPUS python fleet_cost.py NAME DIRECTORY [--set TABLE.KEY=VALUE]...

A slice keeps the scenario's block size and link rates, with fewer clients and blocks and a shorter T.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

SLICES = {  # population, clients_per_round, train_seconds, transfer_ratio, rounds, block_count
    "main_job": (2000, 200, 12, 1, 7, 30),
    "real_scale": (1000, 100, 40, 4, 3, 3),
    "full_size": (60, 30, 100, 1.6, 2, 2),
    "tenfold_real_scale": (200, 100, 50, 3.2, 3, 3),
}
KEYS = ["fleet.population", "fleet.clients_per_round", "fleet.train_seconds", "fleet.transfer_ratio"]
KEYS += ["rounds", "model.block_count"]

name, directory, *options = sys.argv[1:]
root = Path(__file__).parents[2]
settings = [f"{key}={value}" for key, value in zip(KEYS, SLICES[name], strict=True)]
settings += ["faults=[]", "cluster.coordinators=1", "cluster.aggregators=2"]
command = ["unshare", "--net", sys.executable, Path(__file__).with_name("hosts_in_namespaces.py")]
command += [root / f"benchmarks/scenarios/{name}.toml", directory, "--workers-per-host=2"]
run = subprocess.Popen([*command, *(f"--set={setting}" for setting in settings), *options])


def read_interrupt_seconds():
    times = psutil.cpu_times(percpu=True)
    return sum(times[cpu].softirq + times[cpu].irq for cpu in os.sched_getaffinity(0))


initial_interrupt_seconds, cpu_seconds, peak_bytes = read_interrupt_seconds(), {}, Counter()
while run.poll() is None:
    anonymous_bytes = Counter()
    for process in psutil.Process(run.pid).children(recursive=True):
        try:
            kind = next((item for item in process.cmdline() if item.startswith("fedlap.simulation.")), None)
            if kind and kind.endswith(("worker", "relay", "runner")):
                times, memory = process.cpu_times(), process.memory_info()
                # The first sample leaves out the imports.
                if time.time() - process.create_time() > 4:
                    cpu_seconds.setdefault((kind, process.pid), [sum(times[:2])] * 2)[1] = sum(times[:2])
                anonymous_bytes[kind] += memory.rss - memory.shared
        except psutil.Error:
            continue
    peak_bytes |= anonymous_bytes
    time.sleep(1)
report = json.loads(next(Path(directory).glob("*/report.json")).read_text())
update_count = report["counted_updates"]
for kind in sorted(peak_bytes):
    seconds = sum(last - first for (other, _), (first, last) in cpu_seconds.items() if other == kind)
    print(f"{kind}: {1e3 * seconds / update_count:.1f} ms per update, {peak_bytes[kind] / 1e6:.0f} MB")
print(f"interrupts: {1e3 * (read_interrupt_seconds() - initial_interrupt_seconds) / update_count:.1f} ms")
for key in ("counted_updates", "upload_bytes_per_update", "download_bytes_per_update", "wall_seconds"):
    print(key, round(report[key]))
print({role: round(1e3 * item["cpu_seconds"] / update_count, 1) for role, item in report["usage"].items()})
