"""Run scenarios or random fleets on the model, and print the mean figures of each."""

import argparse
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from benchmarks import fleet_model
from fedlap.simulation.fleet_model.service import Assumptions, Service
from fedlap.simulation.scenario import FleetTable, ModelTable, Scenario, load_scenario


def run_model(scenario: Scenario, assumptions: Assumptions) -> dict[str, float]:
    service = Service(scenario, assumptions)
    return service.run_job().summarise_run(service)


def draw_scenario(seed: int) -> Scenario:
    """Return a fleet from a wide range of sizes, spreads and failure rates."""
    generator = random.Random(seed)
    clients_per_round = generator.choice((20, 50, 100, 200))
    online_rounds = generator.choice((0, 40, 120))
    fleet = FleetTable(
        population=clients_per_round * generator.choice((6, 10, 20) if online_rounds else (2, 4, 10)),
        clients_per_round=clients_per_round,
        train_seconds=generator.choice((3.0, 12.0, 60.0)),
        uplink_factor=generator.choice((0.2, 0.35, 0.5, 1.0)),
        link_sigma=generator.uniform(0, 0.9),
        compute_sigma=generator.uniform(0, 0.5),
        reconnect_fraction=generator.uniform(0, 0.1),
        delayed_fraction=generator.uniform(0, 0.03),
        dropout_fraction=generator.uniform(0, 0.08),
        online_rounds=online_rounds,
        offline_rounds=1.7 * online_rounds,
    )
    model = ModelTable(block_count=generator.choice((6, 12, 30)), block_parameters=1_000_000)
    return Scenario(rounds=generator.choice((20, 60, 150)), model=model, fleet=fleet, seed=seed)


def main() -> None:
    parser = argparse.ArgumentParser(description=fleet_model.__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path)
    parser.add_argument("--seeds", nargs="+", type=int, default=[101])
    parser.add_argument("--random", type=int, default=0, metavar="COUNT", help="Also run random fleets.")
    parser.add_argument("--set", action="append", default=[], help="Override a scenario key.")
    parser.add_argument(
        "--assume", action="append", default=[], metavar="NAME=NUMBER", help="See Assumptions."
    )
    parser.add_argument("--processes", type=int, default=3)
    arguments = parser.parse_args()
    pairs = (text.split("=") for text in arguments.assume)
    assumptions = Assumptions(**{name: float(value) for name, value in pairs})
    groups = {
        path.stem: [replace(load_scenario(path, arguments.set), seed=seed) for seed in arguments.seeds]
        for path in arguments.scenarios
    }
    if arguments.random:
        groups["random"] = [draw_scenario(1000 + index) for index in range(arguments.random)]
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = {
            name: [executor.submit(run_model, scenario, assumptions) for scenario in scenarios]
            for name, scenarios in groups.items()
        }
        for name, group in futures.items():
            results = [future.result() for future in group]
            keys = dict.fromkeys(key for result in results for key in result)
            means = {key: statistics.fmean(item[key] for item in results if key in item) for key in keys}
            print(f"{name:16}", *(f"{key}={value:.4g}" for key, value in means.items()), flush=True)


if __name__ == "__main__":
    main()
