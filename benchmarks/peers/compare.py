"""Round period, bytes and server cost of fedlap and of Flower, on the same shaped links and block sizes.

README.md in this directory has the set-up and the method.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import flower_run

from fedlap.protocol.encoding import encode_message
from fedlap.simulation.network.namespaces import get_isolation_command, is_isolation_permitted
from fedlap.simulation.run import run_simulation
from fedlap.simulation.scenario import Scenario, load_scenario


@dataclass(frozen=True)
class System:
    flower_api: str | None
    """None for fedlap."""
    is_secure: bool
    period_cohort_size: int
    cost_cohort_sizes: tuple[int, int]


SYSTEMS = {
    "flower-plain": System("grpc", False, 8, (4, 16)),
    "flower-secagg": System("grpc", True, 8, (4, 16)),
    "fedlap-masked": System(None, True, 32, (32, 256)),
    "flower-secagg-superlink": System("superlink", True, 3, (3, 6)),
}
PERIOD, BYTES, CPU = "round period / T", "MB per update", "server CPU seconds per added update"
SECURE_GOALS = {PERIOD: 4.0, BYTES: 10.0, CPU: 10.0}
GOALS = {
    ("flower-plain", "fedlap-masked"): {PERIOD: 2.9, CPU: 8.0},
    ("flower-secagg", "fedlap-masked"): SECURE_GOALS,
    ("flower-secagg-superlink", "fedlap-masked"): SECURE_GOALS,
}
# Flower's rounds do not overlap, so the second one is its steady state. Each takes 3 to 12 times T.
FLOWER_ROUNDS = 2
_PID_ISOLATION_OPTIONS = ["--pid", "--kill-child", "--mount-proc"]
_TABLE_HEADER = (
    "system                   block MB  clients  counted  period/T   MB up  MB down  CPU s/round"
    "  RSS MB  load"
)


@dataclass(frozen=True)
class Measurement:
    period_ratio: float
    """The median round period divided by T."""
    updates_per_round: float
    upload_bytes_per_update: float
    download_bytes_per_update: float
    cpu_seconds_per_round: float
    """Over all server processes."""
    rss_bytes: int
    """The sum of the servers' peaks. For fedlap, the largest peak of each role times its node count."""


def measure_flower(scenario: Scenario, directory: Path, flower_python: Path, system: System) -> Measurement:
    arguments = [flower_run.__file__, flower_python, system.flower_api, json.dumps(system.is_secure)]
    arguments += [encode_message(scenario).decode(), directory]
    subprocess.run(
        [*get_isolation_command(), *_PID_ISOLATION_OPTIONS, sys.executable, *arguments], check=True
    )
    result = json.loads((directory / flower_run.RESULT_FILE_NAME).read_text())
    events = result["events"][1:]
    update_counts = [event["update_count"] for event in events]
    if update_counts != [scenario.fleet.clients_per_round] * scenario.rounds:
        sys.exit(f"Flower's rounds counted {update_counts} updates; see {directory}")
    periods = [later["time"] - earlier["time"] for earlier, later in itertools.pairwise(events)]
    return Measurement(
        period_ratio=statistics.median(periods) / scenario.fleet.train_seconds,
        updates_per_round=statistics.fmean(update_counts),
        upload_bytes_per_update=result["upload_bytes"] / sum(update_counts),
        download_bytes_per_update=result["download_bytes"] / sum(update_counts),
        cpu_seconds_per_round=(result["cpu_seconds"][-1] - result["cpu_seconds"][0]) / scenario.rounds,
        rss_bytes=result["rss_bytes"],
    )


def measure_fedlap(scenario: Scenario, directory: Path) -> Measurement:
    report = run_simulation(scenario, directory)
    if report.errors:
        sys.exit(f"fedlap failed: {report.errors}; see {directory}")
    roles = [usage for role, usage in report.usage.items() if role != "fleet"]
    return Measurement(
        # A round that is short because clients skipped steps, or were not counted, earns nothing.
        period_ratio=report.round_seconds.p50 / report.train_seconds / report.counted_work,
        updates_per_round=report.counted_updates / scenario.rounds,
        upload_bytes_per_update=report.upload_bytes_per_update,
        download_bytes_per_update=report.download_bytes_per_update,
        cpu_seconds_per_round=sum(usage.cpu_seconds for usage in roles) / scenario.rounds,
        rss_bytes=sum(usage.peak_rss_bytes * usage.node_count for usage in roles),
    )


def measure_system(options: argparse.Namespace, name: str, scenario_name: str, size: int) -> Measurement:
    """Run a scenario on the system `name` with a cohort of `size`, and print the run's figures."""
    system = SYSTEMS[name]
    overrides = [
        *([f"rounds={FLOWER_ROUNDS}"] if system.flower_api else []),
        f"fleet.population={size}",
        f"fleet.clients_per_round={size}",
    ]
    scenario = load_scenario(Path(__file__).with_name(f"{scenario_name}.toml"), [*overrides, *options.set])
    directory = options.output_dir.absolute() / f"{scenario_name}-{name}-{size}"
    directory.mkdir(parents=True, exist_ok=True)
    if system.flower_api:
        result = measure_flower(scenario, directory, options.flower_python.absolute(), system)
    else:
        result = measure_fedlap(scenario, directory)
    print(
        f"{name:24}{2 * scenario.model.block_parameters / 1e6:9.0f}{scenario.fleet.clients_per_round:9}"
        f"{result.updates_per_round:9.1f}{result.period_ratio:10.3f}"
        f"{result.upload_bytes_per_update / 1e6:8.2f}{result.download_bytes_per_update / 1e6:9.2f}"
        f"{result.cpu_seconds_per_round:13.2f}{result.rss_bytes / 1e6:8.0f}{os.getloadavg()[0]:6.0f}",
        flush=True,
    )
    return result


def measure_period(options: argparse.Namespace, name: str) -> dict[str, float]:
    result = measure_system(options, name, "round_period", SYSTEMS[name].period_cohort_size)
    link_bytes = result.upload_bytes_per_update + result.download_bytes_per_update
    return {PERIOD: result.period_ratio, BYTES: link_bytes / 1e6}


def measure_cost(options: argparse.Namespace, name: str) -> dict[str, float]:
    sizes = options.flower_cohorts if SYSTEMS[name].flower_api else options.fedlap_cohorts
    small, large = (
        measure_system(options, name, "server_cost", size)
        for size in sizes or SYSTEMS[name].cost_cohort_sizes
    )
    added_updates = large.updates_per_round - small.updates_per_round
    cpu_slope = (large.cpu_seconds_per_round - small.cpu_seconds_per_round) / added_updates
    return {
        CPU: cpu_slope,
        "fixed server CPU seconds per round": small.cpu_seconds_per_round
        - cpu_slope * small.updates_per_round,
        "server MB per added update": (large.rss_bytes - small.rss_bytes) / added_updates / 1e6,
    }


def format_ratios(figures: dict[str, dict[str, float]]) -> Iterator[str]:
    """Yield a line for each goal whose two systems are in `figures`."""
    for (flower, fedlap), goals in GOALS.items():
        for figure, goal in goals.items():
            if figure not in figures.get(flower, {}) or figure not in figures.get(fedlap, {}):
                continue
            label = f"{flower} / {fedlap}, {figure}"
            if min(figures[flower][figure], figures[fedlap][figure]) <= 0:
                yield f"{label}: no ratio, because noise exceeds the difference between the cohorts"
                continue
            ratio = figures[flower][figure] / figures[fedlap][figure]
            yield f"{label}: {ratio:.2f} (goal {goal:g}: {'met' if ratio >= goal else 'MISSED'})"


def main() -> None:
    comparisons = {"period": measure_period, "cost": measure_cost}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--flower-python", type=Path, required=True, help="Python of Flower's environment")
    parser.add_argument("--only", choices=comparisons, help="run one of the two comparisons")
    parser.add_argument(
        "--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS), help="run in this order"
    )
    parser.add_argument("--flower-cohorts", type=int, nargs=2, metavar="SIZE", help="for the cost runs")
    parser.add_argument("--fedlap-cohorts", type=int, nargs=2, metavar="SIZE", help="for the cost runs")
    parser.add_argument(
        "--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="for all systems"
    )
    parser.add_argument("--output-dir", type=Path, help="for logs and reports; default: a new temporary one")
    options = parser.parse_args()
    if not options.flower_python.is_file():
        parser.error(f"--flower-python {options.flower_python} does not exist; see README.md")
    if not is_isolation_permitted():
        parser.error("shaped links need root or user namespaces, and iproute2")
    options.output_dir = options.output_dir or Path(tempfile.mkdtemp(prefix="fedlap-peers-"))
    print(f"Logs and reports: {options.output_dir}", _TABLE_HEADER, sep="\n", flush=True)
    figures: dict[str, dict[str, float]] = {name: {} for name in options.systems}
    for comparison, name in itertools.product([options.only] if options.only else comparisons, figures):
        figures[name] |= comparisons[comparison](options, name)
    for name, values in figures.items():
        print(f"{name}: " + "; ".join(f"{figure} {value:.4g}" for figure, value in values.items()))
    print(*format_ratios(figures), sep="\n")


if __name__ == "__main__":
    main()
