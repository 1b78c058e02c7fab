"""Usage: python -m benchmarks.promise_check COMMAND. README.md in this directory describes the commands."""

import asyncio
import json
import shutil
import threading
from pathlib import Path

import typer

from benchmarks.promise_check.http_requests import record_errors

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

_MAX_PRINTED_VIOLATIONS = 20


@app.command("local")
def run_locally(
    directory: Path,
    coordinators: int = 3,
    seed: int = 1,
    rounds: int = 20,
    clients_per_round: int = 100,
    block_parameters: int = 20_001,
    overlap: bool = True,
    budget_period: bool = False,
    fault_seconds: float = 120.0,
    planned_stops: bool = False,
    base_port: int = 7400,
    model_and_chats: tuple[Path, Path] | None = None,
) -> None:
    """Run and check jobs on loopback in the new DIRECTORY, with random faults for --fault-seconds.

    With --model-and-chats, the jobs train a small GGUF file, and the devices run the engine on the chats.
    """
    from benchmarks.promise_check import job, local
    from fedlap.simulation.run_directory import RunDirectory

    run = RunDirectory(directory.absolute())
    settings = {"overlap": overlap, "periods": ["2000-01"] if budget_period else []}
    scenario = job.create_scenario(
        rounds, clients_per_round, coordinators, seed, block_parameters, **settings
    )
    local_run = local.LocalRun(run, scenario, base_port, planned_stops)
    for path, name in zip(model_and_chats or (), (job.MODEL_FILE_NAME, job.CHAT_FILE_NAME), strict=False):
        shutil.copy(path, run.cluster_directory / name)
    asyncio.run(local_run.run_jobs(fault_seconds))
    check_run(run.results_directory)


@app.command("profiles")
def write_profiles(cluster_directory: Path, clients_per_round: int = 100) -> None:
    """Add the clients' access profiles to a directory from `fedlap cluster init`."""
    from benchmarks.promise_check import job

    job.write_profiles(cluster_directory, clients_per_round)


@app.command("server")
def run_server(node_directory: Path, record_directory: Path, rounds: int = 20) -> None:
    """Run one node, pause it inside commits, and watch its disk. After a fault, run the command again."""
    from benchmarks.promise_check import server

    with record_errors(record_directory):
        server.run_server(node_directory, record_directory, rounds)


@app.command("issuer", hidden=True)
def run_issuer(node_directory: Path, record_directory: Path) -> None:
    from fedlap.operations.roles import run_node

    with record_errors(record_directory):
        run_node(node_directory)


@app.command("damage")
def record_damage(name: str, data_directory: Path, record_directory: Path) -> None:
    """Record that the disk of the stopped node or device NAME is about to be wiped or replaced."""
    from benchmarks.promise_check import server

    server.record_damage(name, data_directory, record_directory)


@app.command("device")
def run_device(profile: Path, directory: Path, record_directory: Path) -> None:
    """Run the shipped client with one of the profiles device-0.toml to device-3.toml."""
    from benchmarks.promise_check import device

    with record_errors(record_directory):
        device.run_device(profile, directory, record_directory)


@app.command("synthetic-clients")
def run_synthetic_clients(cluster_directory: Path, shard: int, record_directory: Path) -> None:
    """Run SHARD 0, 1 or 2 of the uneven clients that fill the cohort, until killed."""
    from benchmarks.promise_check import device

    with record_errors(record_directory):
        device.run_synthetic_clients(cluster_directory, shard, record_directory)


@app.command("raw-clients")
def run_raw_clients(cluster_directory: Path, record_directory: Path) -> None:
    """Run the raw HTTP clients until killed. The first also reports extreme measurements."""
    from benchmarks.promise_check.raw_client import RawClient

    for index, profile in enumerate(sorted(cluster_directory.glob("raw-*.toml"))):
        RawClient(profile, record_directory, has_extreme_reports=index == 0).start_threads()
    threading.Event().wait()


@app.command("submit")
def submit_job(cluster_directory: Path, rounds: int = 20, clients_per_round: int = 100) -> None:
    """Submit the first job."""
    from benchmarks.promise_check import job

    asyncio.run(job.submit_job(cluster_directory, job.create_scenario(rounds, clients_per_round)))


@app.command("operators")
def run_operators(cluster_directory: Path, record_directory: Path, seconds: float = 120.0) -> None:
    """Submit, pause, resume, cancel and read jobs at every coordinator, for --seconds."""
    from benchmarks.promise_check.operators import Operator

    async def send_commands() -> None:
        async with Operator(cluster_directory, record_directory).send_random_commands():
            await asyncio.sleep(seconds)

    asyncio.run(send_commands())


@app.command("backup")
def create_backup(node_directory: Path, backup_directory: Path, record_directory: Path) -> None:
    """Run `fedlap cluster backup`, and record what the backup holds."""
    from benchmarks.promise_check import backups

    raise typer.Exit(0 if backups.create_backup(node_directory, backup_directory, record_directory) else 1)


@app.command("restore")
def restore_backup(backup_directory: Path, node_directory: Path, record_directory: Path) -> None:
    """After `collect`: run `fedlap cluster restore`, and record what it restored."""
    from benchmarks.promise_check import backups

    backups.restore_backup(backup_directory, node_directory, record_directory)


@app.command("collect")
def collect_evidence(cluster_directory: Path, record_directory: Path, replay: bool = True) -> None:
    """On the clients' host, after the last fault: wait for the jobs' end and record their history."""
    from benchmarks.promise_check import job

    with record_errors(record_directory):
        job.JobCollector(cluster_directory, record_directory).collect_evidence(replay)


@app.command("check")
def check_run(record_directory: Path, clock_tolerance_seconds: float = 0.0) -> None:
    """Audit the clients' RECORD_DIRECTORY, with the other hosts' below it."""
    from benchmarks.promise_check.check import check_records
    from fedlap.simulation.history_files import History

    violations, statistics = check_records(History(record_directory), clock_tolerance_seconds)
    for violation in violations[:_MAX_PRINTED_VIOLATIONS]:
        typer.echo(violation)
    typer.echo(json.dumps({"violations": len(violations), **statistics}))
    raise typer.Exit(1 if violations else 0)


app()
