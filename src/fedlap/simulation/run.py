"""Entry points of a simulation: a whole run on this machine, one host's part, and the merge of the parts."""

import asyncio
import contextlib
import functools
import os
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec

from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import FedlapError, InvalidInputError
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation import real_training
from fedlap.simulation.audit.checks import audit_history, audit_jobs
from fedlap.simulation.history import get_payload_directory
from fedlap.simulation.history_files import History, compress_history
from fedlap.simulation.host import runner as host
from fedlap.simulation.host.collection import RecordCollector, RecordSender
from fedlap.simulation.network.namespaces import get_isolation_command
from fedlap.simulation.prepare import prepare_run
from fedlap.simulation.progress import Progress, ProgressCallback
from fedlap.simulation.report.figures import Report, create_report, list_lost_hosts
from fedlap.simulation.report.html_report import render_report
from fedlap.simulation.report.time_use.tables import render_markdown
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import Scenario
from fedlap.simulation.scenario.initial_model import require_initial_blobs
from fedlap.simulation.scenario.plan import get_phone_index

# Hosts' clocks may differ by this much without the audit reporting a wrong order of events.
_CLOCK_TOLERANCE_SECONDS = 0.1
_EXCHANGE_SECONDS = 0.25
_MAX_PROGRESS_BYTES = 2**26


def run_simulation(
    scenario: Scenario, output_directory: Path, on_progress: ProgressCallback = lambda progress: None
) -> Report:
    """Run `scenario` on this machine and write its report. `Report.errors` says whether it failed."""
    run = RunDirectory(output_directory.absolute())
    try:
        prepare_run(scenario, run, on_progress)
        run_host(run, 0, on_progress)
        return merge_results(run, on_progress)
    finally:
        if run.marker_path.exists():
            for directory in (
                *run.list_temporary_directories(),
                get_payload_directory(run.results_directory),
            ):
                shutil.rmtree(directory, ignore_errors=True)


def run_host(
    run: RunDirectory,
    host_index: int,
    on_progress: ProgressCallback,
    data_directory: Path | None = None,
    submit_delay_seconds: float = 0.0,
) -> None:
    """Run one host's servers and phones until the job ends. The first host gets every host's records."""
    plan = run.load_plan()
    if host_index == 0 or plan.list_workers(host_index):
        require_initial_blobs(plan, run.initial_blob_directory)
    if plan.host_addresses and plan.needs_router(host_index) and os.geteuid() != 0:
        raise InvalidInputError("a fleet host needs root to connect its shaped links to other hosts")
    for directory in (run.results_directory, run.log_directory, run.scratch_directory):
        directory.mkdir(exist_ok=True)
    on_progress(Progress("compiling the kernels"))
    # Fill the kernels' cache once, and not in every process.
    compile_kernels()
    options = host.HostOptions(
        run_directory=str(run.root),
        host_index=host_index,
        data_directory=str((data_directory or run.scratch_directory).absolute()),
        submit_delay_seconds=submit_delay_seconds,
        host_namespace_path=f"/proc/{os.getpid()}/ns/net",
    )
    prefix = get_isolation_command() if plan.needs_router(host_index) else []
    command = [*prefix, sys.executable, "-m", host.__name__, encode_message(options).decode()]
    exchange = None
    if plan.host_addresses:
        exchange = RecordSender(run, plan, host_index) if host_index else RecordCollector(run, plan)
    status = asyncio.run(_supervise_runner(command, exchange, on_progress))
    compress_history(run.results_directory)
    if status:
        raise FedlapError(f"the runner of host {host_index} exited with status {status}")


async def _supervise_runner(
    command: list[str], exchange: RecordCollector | RecordSender | None, on_progress: ProgressCallback
) -> int | None:
    """Run `command` and return its exit status. Unlike a fleet's runner, this process reaches other hosts."""
    async with exchange.open_exchange() if exchange else contextlib.nullcontext():
        # In its own process group, the runner sees Ctrl-C as the end of its input and stops its children.
        runner = await asyncio.create_subprocess_exec(
            *command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"no_proxy": "*"},  # No proxy can reach the emulated network.
            process_group=0,
            limit=_MAX_PROGRESS_BYTES,
        )
        stdin, stdout = runner.stdin, runner.stdout
        assert stdin is not None and stdout is not None

        async def forward_progress() -> None:
            async for line in stdout:
                on_progress(decode_message(line, Progress))

        async def forward_stages(exchange: RecordCollector | RecordSender) -> None:
            stage = "starting"
            while True:
                if stage != (stage := await exchange.exchange_records()):
                    stdin.write(f"{stage}\n".encode())
                await asyncio.sleep(_EXCHANGE_SECONDS)

        try:
            await run_until_first_exit(forward_progress(), *([forward_stages(exchange)] if exchange else []))
        finally:
            stdin.close()
            await runner.communicate()
    return runner.returncode


def merge_results(run: RunDirectory, on_progress: ProgressCallback) -> Report:
    """Audit the results of all hosts, and write the report."""
    plan = run.load_plan()
    on_progress(Progress("auditing"))
    require_initial_blobs(plan, run.initial_blob_directory)
    history = History(run.results_directory)
    audit_job = functools.partial(
        audit_history,
        initial_blob_directory=run.initial_blob_directory,
        replica_count=plan.scenario.cluster.coordinators,
        clock_tolerance_seconds=_CLOCK_TOLERANCE_SECONDS if plan.host_addresses else 0.0,
        unobserved_ids=plan.list_client_ids(list_lost_hosts(plan, history)),
    )
    group_indices, fleet = plan.create_phone_table()["group_index"], plan.scenario.fleet
    audit = audit_jobs(
        plan.scenario,
        history,
        audit_job,
        lambda name: fleet.get_attributes(group_indices[get_phone_index(name)]),
    )
    if not plan.scenario.is_synthetic:
        on_progress(Progress("evaluating the model"))
    eval_losses = real_training.evaluate_models(plan.scenario, run)
    report = create_report(plan, history, audit, eval_losses)
    run.report_path.write_bytes(msgspec.json.format(encode_message(report)) + b"\n")
    page = render_report(report, plan, history)
    run.report_path.with_suffix(".html").write_text(page, encoding="utf-8")
    run.report_path.with_suffix(".md").write_text(render_markdown(report.time_use), encoding="utf-8")
    return report
