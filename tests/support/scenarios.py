"""Small scenario files and plans."""

from collections.abc import Sequence
from pathlib import Path

from fedlap.simulation.prepare import Hosts, prepare_run
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import load_scenario
from fedlap.simulation.scenario.plan import RunPlan

_SCENARIO = """
rounds = 3
[model]
block_count = 3
block_parameters = 20_001
[job]
local_steps = 4
[fleet]
population = 6
clients_per_round = 4
train_seconds = 0.5
transfer_ratio = 0.3
"""


def write_scenario(directory: Path, faults: str = "") -> Path:
    path = directory / "scenario.toml"
    path.write_text(_SCENARIO + faults)
    return path


def format_fault(
    round_number: int,
    phase: str,
    action: str,
    target: str,
    duration_seconds: float = 0.5,
    **keys: str | float,
) -> str:
    return (
        f"[[faults]]\nround = {round_number}\nphase = '{phase}'\naction = '{action}'\n"
        f"target = '{target}'\nduration_seconds = {duration_seconds}\n"
    ) + "".join(f"{key} = {value!r}\n" for key, value in keys.items())


def create_hosts() -> Hosts:
    return Hosts(["127.0.0.2"], ["127.0.0.3"], ["127.0.0.4"], workers_per_host=1)


def create_plan(directory: Path, faults: str = "", overrides: Sequence[str] = ()) -> RunPlan:
    """Prepare `directory`/run for three hosts."""
    scenario = load_scenario(write_scenario(directory, faults), overrides)
    return prepare_run(scenario, RunDirectory(directory / "run"), lambda progress: None, create_hosts())
