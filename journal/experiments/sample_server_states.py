"""Run a simulation and sample its servers' thread states for phase_times.py. See where-the-time-goes.md.

Usage: python sample_server_states.py RUN_DIRECTORY COMMAND...
"""

import contextlib
import json
import sys
import time
from pathlib import Path

import psutil

SAMPLE_INTERVAL_SECONDS = 0.1
SAMPLES_PER_DISCOVERY = 20


def find_servers(parent):
    """Return the role of each server process among the descendants of `parent`, by process id."""
    roles = {}
    with contextlib.suppress(psutil.Error):
        for process in parent.children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if "fedlap.simulation.host.launcher" in (arguments := process.cmdline()):
                    roles[process.pid] = json.loads(arguments[-1])["role"]
    return roles


def read_state(process_id):
    """Return D if a thread is in uninterruptible sleep, else R if one is runnable, else S."""
    paths = Path(f"/proc/{process_id}/task").glob("*/stat")
    states = {path.read_text().rpartition(")")[2].split()[0] for path in paths}
    return next((state for state in "DR" if state in states), "S")


if __name__ == "__main__":
    simulation, samples = psutil.Popen(sys.argv[2:]), []
    while simulation.poll() is None:
        roles = find_servers(simulation)
        for _ in range(SAMPLES_PER_DISCOVERY):
            for process_id, role in roles.items():
                with contextlib.suppress(OSError):
                    samples.append((time.time(), role, read_state(process_id)))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    Path(sys.argv[1], "server_states.json").write_text(json.dumps(samples))
    sys.exit(simulation.returncode)
