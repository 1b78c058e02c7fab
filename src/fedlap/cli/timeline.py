"""`fedlap job timeline` and `fedlap job metrics`: a job's rounds in detail."""

import contextlib
import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedlap.cli.options import (
    DEFAULT_PROFILE_PATH,
    JobId,
    JsonOption,
    ProfileOption,
    print_result,
    require_extra,
    run_operator_call,
)
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError

if TYPE_CHECKING:
    from fedlap.operations.operator_client import OperatorClient
    from fedlap.protocol.timeline import RoundTimeline

_RECENT_ROUND_COUNT = 20


def show_timeline(
    job_id: JobId,
    round_number: Annotated[
        int | None, typer.Option("--round", min=1, help="Show this round's steps and servers.")
    ] = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Show where the time of the latest rounds went: in which phase, on which server, and why."""
    from fedlap.operations.job_control.timeline import fetch_timeline

    rounds = run_operator_call(profile, lambda client: fetch_timeline(client, job_id, round_number))
    print_result(
        rounds, _format_rounds if round_number is None else lambda _: _format_round(*rounds), as_json
    )


def _format_rounds(rounds: Sequence["RoundTimeline"]) -> str:
    from fedlap.cli.display import format_table
    from fedlap.protocol.timeline import TIMES_NOTE, list_round_rows

    if not rounds:
        return "No round has a timeline yet. A round gets one with its commit."
    return f"{TIMES_NOTE}\n{format_table(list_round_rows(rounds[-_RECENT_ROUND_COUNT:]))}"


def _format_round(item: "RoundTimeline") -> str:
    from fedlap.cli.display import format_table
    from fedlap.protocol.timeline import INHERITED_NOTE, format_causes

    phases = [["phase", "clients", "50% / 90% / all", "why the last 10% were last"]]
    for name, phase in (("training", item.training), ("upload", item.upload), ("install", item.install)):
        if phase:
            phases.append(
                [name, f"{phase.client_count:,}", phase.format_times(), format_causes(phase.tail_causes)]
            )
    steps = ", ".join(f"{name} {seconds:.2f}" for name, seconds in item.step_seconds.items())
    servers = [
        [server.node_id, f"{server.busy_share:.0%}", f"{1000 * server.queue_delay_seconds:,.1f} ms"]
        for server in item.servers
    ]
    paragraphs = [
        f"Round {item.round}, in seconds since it opened."
        + f" It had a {INHERITED_NOTE}." * item.is_inherited,
        format_table(phases),
        f"The commit began at {item.close_seconds:,.1f}, and took {item.commit_seconds:.2f}: {steps}.",
        format_table([["server", "busy", "queue delay"], *servers]),
    ]
    return "\n\n".join(paragraphs)


def stream_metrics(
    job_id: JobId,
    tensorboard_directory: Annotated[
        Path | None, typer.Option("--tensorboard", help="Also write TensorBoard's events to this directory.")
    ] = None,
    mlflow_uri: Annotated[
        str | None,
        typer.Option("--mlflow", metavar="URI", help="Also log a run at this MLflow tracking URI."),
    ] = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
) -> None:
    """Print one line of JSON for each round, from the first, until the job stops."""
    from fedlap.operations.job_control.timeline import MetricRow, watch_metrics

    async def write_rows(client: "OperatorClient") -> None:
        await client.get_job(job_id)  # An unknown job must create no run.
        writers: list[Callable[[MetricRow], object]] = [lambda row: typer.echo(encode_message(row))]
        with contextlib.ExitStack() as stack:
            if tensorboard_directory is not None:
                writers.append(_open_tensorboard(stack, tensorboard_directory))
            if mlflow_uri is not None:
                writers.append(_open_mlflow(stack, mlflow_uri, job_id))
            async for row in watch_metrics(client, job_id):
                for write_row in writers:
                    write_row(row)

    run_operator_call(profile, write_rows)


def _open_tensorboard(stack: contextlib.ExitStack, directory: Path) -> Callable[[dict[str, float]], None]:
    require_extra("tensorboard", "tensorboardX")
    from tensorboardX import SummaryWriter

    # purge_step hides the events of an earlier call, which wrote the same rounds.
    writer = stack.enter_context(SummaryWriter(str(directory.absolute()), purge_step=0, flush_secs=1))

    def write_row(row: dict[str, float]) -> None:
        for name, value in row.items():
            writer.add_scalar(name, value, int(row["round"]), row["committed_unix_seconds"])

    return write_row


def _open_mlflow(stack: contextlib.ExitStack, uri: str, job_id: str) -> Callable[[dict[str, float]], object]:
    require_extra("mlflow", "mlflow")
    # MLflow would print links between the rows, and report its use to its makers.
    os.environ["MLFLOW_SUPPRESS_PRINTING_URL_TO_STDOUT"] = os.environ["MLFLOW_DISABLE_TELEMETRY"] = "true"
    import mlflow

    @stack.push
    def convert_error(_type: object, error: BaseException | None, _traceback: object) -> None:
        if isinstance(error, mlflow.MlflowException):
            raise FedlapError(f"MLflow failed: {error}") from error

    mlflow.set_tracking_uri(uri)
    stack.enter_context(mlflow.start_run(run_name=job_id))
    return lambda row: mlflow.log_metrics(
        row, int(row["round"]), timestamp=round(1000 * row["committed_unix_seconds"])
    )
