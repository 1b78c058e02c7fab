"""Run scenarios with `fedlap simulate`, print their main figures and compare them with goals.toml.

The exit code is 1 if a run fails or misses a goal.

python benchmarks/run_scenarios.py uniform realistic --seeds 1 2 3 --jobs 3
"""

import argparse
import functools
import json
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BENCHMARK_DIRECTORY = Path(__file__).parent
GOALS = tomllib.loads((BENCHMARK_DIRECTORY / "goals.toml").read_text())
COMMON_KEYS = ("effective_ratio", "time_ratio", "counted_work")


def run_scenario(name, seed, arguments):
    """Return one line of figures, and whether the run was valid and met its goals."""
    label = name if seed is None else f"{name}-{seed}"
    output_directory = arguments.output_dir / label
    settings = arguments.set + ([] if seed is None else [f"seed={seed}"])
    command = [sys.executable, "-m", "fedlap", "simulate", arguments.scenario_dir / f"{name}.toml"]
    command += ["--output-dir", output_directory, *(f"--set={setting}" for setting in settings)]
    process = subprocess.run(command, capture_output=True, text=True)
    report_path = output_directory / "report.json"
    if process.returncode:
        return f"{label}: FAILED {process.stderr[-400:]}", False
    figures, are_goals_met = compare_with_goals(name, json.loads(report_path.read_text()), arguments.key)
    return f"{label}: {' '.join(figures)}", are_goals_met


def compare_with_goals(name, report, further_keys=()):
    """Return the figures, in which ! marks a missed goal, and whether every goal is met."""
    maxima = {"max_selection_factor": 1.3, **GOALS.get(name, {}).get("max", {})}
    if report["eval_loss_initial"] is None:
        maxima["privacy_epsilon"] = 8.0
    minima = GOALS.get(name, {}).get("min", {})
    figures = [f"shaping={report['shaping']}"]
    for key in dict.fromkeys([*COMMON_KEYS, *maxima, *minima, *further_keys]):
        value = functools.reduce(dict.get, key.split("."), report)
        if value is None:
            is_met = key not in minima and key not in maxima
        else:
            is_met = minima.get(key, value) <= value <= maxima.get(key, value)
        figures.append(f"{key}={'null' if value is None else format(value, '.4g')}{'' if is_met else '!'}")
    return figures, not any(figure.endswith("!") for figure in figures)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="+", help="scenario file names without .toml")
    parser.add_argument("--seeds", nargs="+", type=int, default=[None], help="default: the file's seed")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once; each needs about 4 cores")
    parser.add_argument("--set", action="append", default=[], help="passed to fedlap simulate")
    parser.add_argument("--key", action="append", default=[], help="a further report key to print")
    parser.add_argument("--scenario-dir", type=Path, default=BENCHMARK_DIRECTORY / "scenarios")
    parser.add_argument("--output-dir", type=Path, default=Path("runs"))
    arguments = parser.parse_args()
    runs = [(name, seed) for name in arguments.names for seed in arguments.seeds]
    are_all_valid = True
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for line, is_valid in executor.map(lambda run: run_scenario(*run, arguments), runs):
            print(line, flush=True)
            are_all_valid &= is_valid
    sys.exit(0 if are_all_valid else 1)


if __name__ == "__main__":
    main()
