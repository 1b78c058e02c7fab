"""`fedlap simulate` and `fedlap simulate-hosts`: run a scenario on one machine or on several."""

from pathlib import Path
from typing import Annotated

import typer

from fedlap.cli.options import resolve_dangling_link

hosts_app = typer.Typer(
    help="Run a scenario on several hosts: prepare, run on each host, merge.", no_args_is_help=True
)

ScenarioArgument = Annotated[Path, typer.Argument(help="A scenario file.")]
OutputOption = Annotated[
    Path,
    typer.Option(
        "--output-dir", callback=resolve_dangling_link, help="Directory for the report and the logs."
    ),
]
SetOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="TABLE.KEY=VALUE", help="Override a key. Repeatable.")
]
RunArgument = Annotated[Path, typer.Argument(help="The directory from `simulate-hosts prepare`.")]
HostsOption = Annotated[str, typer.Option(help="Comma-separated host names or IPv4 addresses.")]


def simulate_scenario(
    scenario: ScenarioArgument, output_directory: OutputOption, overrides: SetOption = None
) -> None:
    """Run a cluster and an emulated fleet on shaped links, inject faults, audit and write a report."""
    from fedlap.simulation.report.console import ProgressPrinter, print_outcome
    from fedlap.simulation.run import run_simulation
    from fedlap.simulation.run_directory import RunDirectory
    from fedlap.simulation.scenario import load_scenario

    report = run_simulation(load_scenario(scenario, overrides or ()), output_directory, ProgressPrinter())
    print_outcome(report, RunDirectory(output_directory))


@hosts_app.command("prepare")
def prepare_hosts(
    scenario: ScenarioArgument,
    output_directory: OutputOption,
    coordinator_hosts: HostsOption,
    aggregator_hosts: HostsOption,
    fleet_hosts: HostsOption,
    workers_per_host: Annotated[int, typer.Option(min=1, help="Client processes on each fleet host.")] = 4,
    key_holder_hosts: Annotated[
        str | None, typer.Option(help="Comma-separated hosts. Default: the coordinators' hosts.")
    ] = None,
    collector_host: Annotated[
        str | None,
        typer.Option(help="Submits the job and receives all records. Default: the first coordinator's host."),
    ] = None,
    overrides: SetOption = None,
) -> None:
    """Write the small directory that every host needs a copy of. It holds the cluster's keys."""
    from fedlap.simulation.prepare import Hosts, prepare_run
    from fedlap.simulation.report.console import ProgressPrinter
    from fedlap.simulation.run_directory import RunDirectory
    from fedlap.simulation.scenario import load_scenario

    hosts = Hosts(
        coordinator_hosts.split(","),
        aggregator_hosts.split(","),
        fleet_hosts.split(","),
        workers_per_host,
        key_holder_hosts.split(",") if key_holder_hosts else (),
        collector_host,
    )
    run = RunDirectory(output_directory.absolute())
    prepare_run(load_scenario(scenario, overrides or ()), run, ProgressPrinter(), hosts)


@hosts_app.command("run")
def run_one_host(
    directory: RunArgument,
    host: Annotated[str, typer.Option(help="This host, as it was given to `prepare`.")],
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", help="Servers' data. Default: inside DIRECTORY.")
    ] = None,
    submit_delay_seconds: Annotated[
        float, typer.Option(min=0, help="Time between the readiness of all hosts and the job's submission.")
    ] = 0.0,
) -> None:
    """Run this host's servers or clients until the job ends, and send its records to the collector."""
    from fedlap.simulation.report.console import ProgressPrinter
    from fedlap.simulation.run import run_host
    from fedlap.simulation.run_directory import RunDirectory

    run = RunDirectory(directory.absolute())
    host_index = run.load_plan().get_host_index(host)
    run_host(run, host_index, ProgressPrinter(), data_directory, submit_delay_seconds)


@hosts_app.command("merge")
def merge_hosts(directory: RunArgument) -> None:
    """On the collector: audit the records below DIRECTORY/results, and write the report."""
    from fedlap.simulation.report.console import ProgressPrinter, print_outcome
    from fedlap.simulation.run import merge_results
    from fedlap.simulation.run_directory import RunDirectory

    run = RunDirectory(directory.absolute())
    print_outcome(merge_results(run, ProgressPrinter()), run)
