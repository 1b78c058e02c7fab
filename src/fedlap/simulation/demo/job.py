"""A real fine-tuning job that fits two to four cores and about three minutes."""

from pathlib import Path

from fedlap.protocol.errors import FedlapError
from fedlap.runtime.cpus import count_usable_cpus
from fedlap.simulation.demo.chats import write_demo_chats
from fedlap.simulation.network.namespaces import is_isolation_permitted
from fedlap.simulation.progress import ProgressCallback
from fedlap.simulation.report.figures import Report
from fedlap.simulation.run import run_simulation
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import ClusterTable, DataTable, FleetTable, ModelTable, Scenario

# With fewer steps, the fixed CPU cost of a round on the shared cores dominates the time ratio.
_JOB_SETTINGS = {"name": "demo", "local_steps": 12, "max_length": 64}
_MAX_CLIENT_COUNT = 4


def create_demo_scenario(model: str, rounds: int, output_directory: Path) -> Scenario:
    """Fit the cluster and the fleet to this machine: one core per client, and one for the servers."""
    client_count = min(max(count_usable_cpus() - 1, 2), _MAX_CLIENT_COUNT)
    data_directory = output_directory.absolute() / "demo-chats"
    return Scenario(
        rounds=rounds,
        model=ModelTable(name=str(Path(model).absolute()) if Path(model).is_dir() else model),
        data=DataTable(train=str(data_directory / "train.jsonl"), eval=str(data_directory / "eval.jsonl")),
        job=_JOB_SETTINGS,
        cluster=ClusterTable(coordinators=3),
        fleet=FleetTable(population=client_count, clients_per_round=client_count),
    )


def describe_scenario(scenario: Scenario) -> str:
    links = (
        "shaped with tc, so that one raw block takes as long to send as to train"
        if is_isolation_permitted()
        else "not shaped (tc or network namespaces are not available)"
    )
    return (
        f"Fine-tuning {scenario.model.name} for {scenario.rounds} rounds "
        f"on {scenario.fleet.population} clients, each with one person's chats.\n"
        f"Coordinators: {scenario.cluster.coordinators}. Aggregators: {scenario.cluster.aggregators}. "
        f"Key holders: {scenario.cluster.key_holder_count}.\nLinks: {links}."
    )


def run_demo(scenario: Scenario, output_directory: Path, on_progress: ProgressCallback) -> Report:
    train_path, eval_path = Path(str(scenario.data.train)), Path(str(scenario.data.eval))
    train_path.parent.mkdir(parents=True, exist_ok=True)
    write_demo_chats(train_path, eval_path, scenario.fleet.population)
    report = run_simulation(scenario, output_directory, on_progress)
    if report.errors:
        raise FedlapError(f"{'; '.join(report.errors)}; see {RunDirectory(output_directory).log_directory}")
    return report


def describe_outcome(scenario: Scenario, report: Report, output_directory: Path) -> str:
    assert report.time_ratio is not None and report.solo_train_seconds is not None
    run = RunDirectory(output_directory)
    solo_ratio = report.time_ratio * report.train_seconds / report.solo_train_seconds
    comparison = "raw blocks without overlap take 3" if report.shaping == "tc" else "the links are unshaped"
    return (
        f"Held-out loss: {report.eval_loss_initial:.3f} before, {report.eval_loss_final:.3f} after\n"
        f"Time ratio:    {report.time_ratio:.2f} (wall-clock time / training time; {comparison})\n"
        f"               {solo_ratio:.2f} (against one client that has the machine to itself)\n"
        f"Counted work:  {report.counted_work:.0%}, with {len(report.violations)} audit violations\n"
        "Updates:       masked, so servers saw only sums\n"
        "Noise:         none in a demo, so the model can reveal a client's text; production has epsilon 8\n"
        f"Report:        {run.report_path.with_suffix('.html')}\n"
        f"Model:         {run.model_directory}\n\n"
        f"Next: fedlap eval {run.model_directory} --data {scenario.data.eval}"
    )
