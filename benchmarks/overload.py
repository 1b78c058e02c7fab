"""Run scenarios/overload.toml with aggregators that each get only a share of one core, as under a CPU quota.

python benchmarks/overload.py --cpu-share 0.1 [--set cluster.aggregators=2]
"""

import argparse
import contextlib
import itertools
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

SCENARIO_PATH = Path(__file__).parent / "scenarios" / "overload.toml"
QUOTA_PERIOD_SECONDS = 0.05


def count_connections(process):
    """Return the established TCP connections of the process's network namespace."""
    tables = Path(f"/proc/{process.pid}/net").glob("tcp*")
    return sum(table.read_text().count(" 01 ") for table in tables)


def find_serving_aggregators(simulation, min_connection_count):
    """Return all aggregators, or none until each has `min_connection_count`."""
    processes = []
    for process in simulation.children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError):
            if "nodes/aggregator-" in " ".join(process.cmdline()):
                if count_connections(process) < min_connection_count:
                    return []
                processes.append(process)
    return processes


def pin_processes(simulation, aggregators):
    """Give each aggregator a core of its own, and the other processes the remaining ones."""
    cpus = simulation.cpu_affinity()
    own_cpus = {process: [cpu] for process, cpu in zip(aggregators, cpus, strict=False)}
    for process in (simulation, *simulation.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                psutil.Process(thread.id).cpu_affinity(own_cpus.get(process, cpus[len(aggregators) :]))


def throttle_process(process, cpu_share):
    """Stop `process` periodically until it exits. Return its peak connection count."""
    peak_count, periods = 0, itertools.count()
    with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
        while process.status() != psutil.STATUS_ZOMBIE:
            if cpu_share < 1:
                process.suspend()
            try:
                resume_at = time.monotonic() + QUOTA_PERIOD_SECONDS * (1 - cpu_share)
                if next(periods) % 20 == 0:
                    peak_count = max(peak_count, count_connections(process))
                time.sleep(max(resume_at - time.monotonic(), 0))
            finally:
                process.resume()
            time.sleep(QUOTA_PERIOD_SECONDS * cpu_share)
    return peak_count


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cpu-share", type=float, default=0.1)
    parser.add_argument("--output-dir", type=Path, default=Path("runs/overload"))
    arguments, simulate_options = parser.parse_known_args()
    command = [
        sys.executable,
        "-m",
        "fedlap",
        "simulate",
        SCENARIO_PATH,
        "--output-dir",
        arguments.output_dir,
    ]
    simulation = psutil.Popen([*command, *simulate_options], stdout=subprocess.DEVNULL)
    # The throttle starts with the clients, so that it does not slow the aggregator's start.
    while not (aggregators := find_serving_aggregators(simulation, min_connection_count=16)):
        if simulation.poll() is not None:
            sys.exit("the simulation ended before clients connected to the aggregator")
        time.sleep(0.5)
    pin_processes(simulation, aggregators)
    with ThreadPoolExecutor(len(aggregators)) as executor:
        peak_connection_count = max(
            executor.map(throttle_process, aggregators, itertools.repeat(arguments.cpu_share))
        )
    exit_status = simulation.wait()
    report = json.loads((arguments.output_dir / "report.json").read_text())
    if report["errors"]:
        sys.exit(f"the simulation failed: {report['errors']}")
    keys = ("effective_ratio", "counted_work", "mean_upload_bits", "round_seconds", "counted_updates")
    figures = {key: report[key] for key in keys}
    figures["updates_per_second"] = report["counted_updates"] / report["wall_seconds"]
    figures["aggregator_cpu_seconds"] = report["usage"]["aggregator"]["cpu_seconds"]
    print(json.dumps(figures | {"peak_connection_count": peak_connection_count}))
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
