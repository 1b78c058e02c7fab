"""`fedlap job`: validate, submit, observe, control and export jobs."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from fedlap.cli.options import (
    DEFAULT_PROFILE_PATH,
    JobId,
    JsonOption,
    ProfileOption,
    PromptsOption,
    compile_origin_template,
    inspect_model,
    print_result,
    require_extra,
    run_operator_call,
)
from fedlap.cli.rehearse import rehearse_job
from fedlap.cli.timeline import show_timeline, stream_metrics

if TYPE_CHECKING:
    from fedlap.protocol.job import JobDescriptor

app = typer.Typer(help="Validate, submit, observe, control and export jobs.", no_args_is_help=True)

JobFile = Annotated[Path, typer.Argument(help="A TOML job file.")]
OriginOption = Annotated[
    str | None,
    typer.Option("--from", metavar="JOB[@VERSION]", help="Start from this version, not from `model`."),
]


def _print_descriptor(job: "JobDescriptor", as_json: bool) -> None:
    """The JSON form adds the predictions that the text has, which only a private training job gets."""
    import msgspec

    from fedlap.aggregation.sizing.tuning import estimate_gain_nats, estimate_gain_share
    from fedlap.cli.display import format_descriptor

    document = msgspec.to_builtins(job)
    if job.guarantee and job.spec.kind == "training":
        document["expected_gain_nats"] = estimate_gain_nats(job)
        document["expected_gain_share"] = estimate_gain_share(job)
    print_result(document, lambda _: format_descriptor(job), as_json)


@app.command("validate")
def validate_job(
    job_file: JobFile,
    origin: OriginOption = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Check a job file and its model, and show what would run under the cluster's or an assumed policy."""
    import asyncio

    from fedlap.aggregation.fleet.eligible_clients import require_eligible_clients
    from fedlap.cli.display import format_eligible_clients
    from fedlap.operations.custody.key_holders import CLUSTER_POLICY_SOURCE, describe_policy, find_policy
    from fedlap.operations.job_control.job_file import choose_default_policy, load_job_file, validate_job_file
    from fedlap.operations.job_control.jobs import validate_continuation, validate_evaluation

    spec, _ = load_job_file(job_file)
    found = None if origin else asyncio.run(find_policy(profile, spec.eligibility, spec.periods))
    if spec.eligibility:
        clients = None
        if origin or (found and found[1] == CLUSTER_POLICY_SOURCE):
            clients = run_operator_call(
                profile, lambda client: client.count_eligible_clients(spec.eligibility)
            )
            require_eligible_clients(spec, clients)
        typer.echo(format_eligible_clients(spec, clients), err=as_json)
    if origin is not None:
        job = run_operator_call(
            profile,
            lambda client: validate_continuation(
                client, job_file, origin, compile_template=compile_origin_template
            ),
        )
        return _print_descriptor(job, as_json)
    if spec.kind == "evaluation":
        job = run_operator_call(
            profile,
            lambda client: validate_evaluation(client, job_file, compile_template=compile_origin_template),
        )
        return _print_descriptor(job, as_json)
    reply = found[0] if found else choose_default_policy(spec)
    source = f"Read from {found[1]}" if found else "Assumed, because no key holders answered"
    text = f"{describe_policy(reply.policy)} {source}."
    if found is None or found[1] != CLUSTER_POLICY_SOURCE:
        text += " The clients' spent and reserved budgets are not checked: that needs a running cluster."
    typer.echo(text, err=as_json)
    job = validate_job_file(job_file, inspect_model, reply)
    _print_descriptor(job, as_json)


app.command("rehearse")(rehearse_job)


@app.command("submit")
def submit_job(
    job_file: JobFile,
    origin: OriginOption = None,
    idempotency_key: Annotated[
        str | None,
        typer.Option(help="Your name for this submission. A repetition with it prints the first job's id."),
    ] = None,
    after_job_id: Annotated[
        str | None, typer.Option("--after", metavar="JOB", help="Start only once that job has ended.")
    ] = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Import the model, start the job and print its id. What it protects goes to standard error."""
    from fedlap.cli.display import escape_text, list_expiry_lines, open_progress_display
    from fedlap.operations.job_control.jobs import submit_job_file

    with open_progress_display() as display:
        status = run_operator_call(
            profile,
            lambda client: submit_job_file(
                client,
                job_file,
                origin,
                display.show_stage,
                inspect_model,
                idempotency_key=idempotency_key,
                after_job_id=after_job_id,
                compile_template=compile_origin_template,
            ),
        )
    typer.echo(f"Privacy: {escape_text(status.privacy)}", err=True)
    if status.origin:
        typer.echo(f"Continues: {status.origin}", err=True)
    if status.latest_version or status.phase not in ("queued", "running"):
        typer.echo(f"This job was submitted earlier, and is {status.phase}. No job was added.", err=True)
    if status.phase == "queued" and status.awaited_job_ids:
        typer.echo(f"The job is queued: {status.reason}.", err=True)
    for line in list_expiry_lines(status):
        typer.echo(line, err=True)
    print_result(status, lambda status: status.job_id, as_json)


@app.command("list")
def list_jobs(profile: ProfileOption = DEFAULT_PROFILE_PATH, as_json: JsonOption = False) -> None:
    """List the jobs that the cluster holds."""
    from fedlap.cli.display import format_jobs

    print_result(run_operator_call(profile, lambda client: client.list_jobs()).jobs, format_jobs, as_json)


@app.command("status")
def show_status(
    job_id: JobId, profile: ProfileOption = DEFAULT_PROFILE_PATH, as_json: JsonOption = False
) -> None:
    """Show a job's phase, what it waits for, and its latest rounds."""
    from fedlap.cli.display import format_status

    print_result(run_operator_call(profile, lambda client: client.get_job(job_id)), format_status, as_json)


app.command("timeline")(show_timeline)
app.command("metrics")(stream_metrics)


@app.command("watch")
def watch_job(
    job_id: JobId,
    data: Annotated[
        Path | None,
        typer.Option(help="Evaluate new versions on this chat file. It stays on this machine.", exists=True),
    ] = None,
    prompts: PromptsOption = None,
    max_regression: Annotated[
        float | None,
        typer.Option(min=0, help="Pause the job when the loss on --data exceeds its best by this many nats."),
    ] = None,
    max_drift: Annotated[
        float | None, typer.Option(min=0, help="Pause the job when the drift from version 0 exceeds this.")
    ] = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Follow a job until it stops. Exits with 1 if it was paused or cancelled, diverged or broke a limit."""
    from fedlap.cli.watch import follow_job

    monitor = None
    if data is not None:
        require_extra("train", "transformers")
        from fedlap.training.evaluation.monitor import VersionMonitor

        monitor = VersionMonitor(data, prompts, max_regression, max_drift)
    elif (prompts, max_regression, max_drift) != (None, None, None):
        raise typer.BadParameter("--prompts, --max-regression and --max-drift need --data")
    has_succeeded = run_operator_call(profile, lambda client: follow_job(client, job_id, monitor, as_json))
    raise typer.Exit(0 if has_succeeded else 1)


def _add_control_command(action: Literal["pause", "resume", "cancel"], help_text: str) -> None:
    @app.command(action, help=help_text)
    def control_job(
        job_id: JobId, profile: ProfileOption = DEFAULT_PROFILE_PATH, as_json: JsonOption = False
    ) -> None:
        from fedlap.cli.display import format_headline

        status = run_operator_call(profile, lambda client: client.control_job(job_id, action))
        print_result(status, format_headline, as_json)


_add_control_command("pause", "Stop a job's rounds until `job resume`.")
_add_control_command("resume", "Continue a paused job.")
_add_control_command("cancel", "End a job. Its versions can still be exported.")


@app.command("export")
def export_job(
    reference: Annotated[str, typer.Argument(metavar="JOB[@VERSION]", help="Default version: the latest.")],
    output: Annotated[
        Path, typer.Argument(help="An absent or empty directory, or a new GGUF file or delta.")
    ],
    output_format: Annotated[
        Literal["safetensors", "gguf"] | None,
        typer.Option("--format", help="Default: gguf with --delta, --type, --data or an OUTPUT *.gguf."),
    ] = None,
    matrix_type: Annotated[
        Literal["Q8_0", "F16", "F32"] | None,
        typer.Option("--type", case_sensitive=False, help="The least precise GGUF type of a trained matrix."),
    ] = None,
    delta: Annotated[
        bool, typer.Option("--delta", help="Write what `fedlap apply` needs beside the job's GGUF file.")
    ] = False,
    data: Annotated[
        Path | None,
        typer.Option(exists=True, help="Chats on which to measure the gain that a GGUF file keeps."),
    ] = None,
    history: Annotated[
        bool, typer.Option("--history", help="Include all patches, so that `verify` replays every version.")
    ] = False,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Write a version as a directory that Transformers loads or a file for llama.cpp, with its provenance."""
    from fedlap.cli.display import open_progress_display
    from fedlap.operations.exports import gguf_export
    from fedlap.operations.job_control import jobs

    needs_gguf = delta or matrix_type is not None or data is not None
    is_gguf = output_format == "gguf" if output_format else needs_gguf or output.suffix.lower() == ".gguf"
    if history if is_gguf else needs_gguf:
        raise typer.BadParameter(
            "--history needs the format safetensors; --delta, --type and --data need gguf"
        )
    compute_loss = None
    if data is not None:
        require_extra("train", "transformers")
        from fedlap.training.chats.files import read_chats
        from fedlap.training.evaluation.models import compute_gguf_loss

        compute_loss = partial(compute_gguf_loss, read_chats(data))
    export: jobs.ExportedVersion | gguf_export.ExportedFile
    with open_progress_display() as display:
        arguments, note = (reference, output, display.show_stage), ""
        if is_gguf:
            export = file = run_operator_call(
                profile,
                lambda client: gguf_export.export_gguf(
                    client, *arguments, matrix_type=matrix_type, as_delta=delta, compute_loss=compute_loss
                ),
            )
            note = ". Rounding can lose part of the gain, which `--data CHATS` measures"
            if file.kept_share is not None:
                note = f", with {file.kept_share:.0%} of the job's gain on {data}"
        else:
            export = run_operator_call(
                profile, lambda client: jobs.export_job(client, *arguments, include_history=history)
            )
    print_result(export, lambda _: f"Exported {export.job_id}@{export.version} to {output}{note}", as_json)
    if not export.is_signed:
        typer.echo(
            "The export is unsigned: the coordinators get a key from `fedlap cluster renew`.", err=True
        )
