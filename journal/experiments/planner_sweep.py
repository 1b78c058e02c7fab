"""Compare variants of the planner's constants on the fleet model. journal/planner.md has the results.

    PYTHONPATH=. python journal/experiments/planner_sweep.py random:24 base planner._WORK_EXPONENT=3.5
    PYTHONPATH=. python journal/experiments/planner_sweep.py hard_fleet.toml:6 base assume.patch_bits=3

A variant is a comma-separated list of MODULE.CONSTANT=NUMBER, or of assume.NAME=NUMBER for an assumption.
"""

import contextlib
import importlib
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from benchmarks.fleet_model.__main__ import draw_scenario, run_model
from fedlap.simulation.fleet_model.service import Assumptions
from fedlap.simulation.scenario import Scenario, load_scenario


def run_variant(variant: str, scenario: Scenario) -> dict[str, float]:
    assumptions = {}
    with contextlib.ExitStack() as stack:
        for setting in variant.split(",") if variant != "base" else ():
            path, text = setting.split("=")
            module_name, name = path.split(".")
            if module_name == "assume":
                assumptions[name] = float(text)
                continue
            package = "aggregation" if module_name == "upload_margin" else "coordinator.scheduling"
            module = importlib.import_module(f"fedlap.{package}.{module_name}")
            stack.enter_context(mock.patch.object(module, name, float(text)))
        return run_model(scenario, Assumptions(**assumptions))


def main() -> None:
    source, count = sys.argv[1].rsplit(":", 1)
    scenarios = [
        draw_scenario(1000 + index)
        if source == "random"
        else replace(load_scenario(Path(source)), seed=101 + index)
        for index in range(int(count))
    ]
    with ProcessPoolExecutor(3) as executor:
        for variant in sys.argv[2:]:
            results = list(executor.map(run_variant, [variant] * len(scenarios), scenarios))
            finished = [result for result in results if "effective_ratio" in result]
            means = (f"{key}={statistics.fmean(item[key] for item in finished):.4g}" for key in finished[0])
            print(variant, f"unfinished={len(results) - len(finished)}", *means, flush=True)


if __name__ == "__main__":
    main()
