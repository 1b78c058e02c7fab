"""`fedlap verify` and `fedlap eval`: checks of exported models."""

from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedlap.cli.options import (
    DEFAULT_PROFILE_PATH,
    JsonOption,
    ProfileOption,
    PromptsOption,
    print_result,
    require_extra,
    run_operator_call,
)
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.wording import format_count

if TYPE_CHECKING:
    from fedlap.operations.exports.verification import Verification
    from fedlap.training.evaluation.models import Evaluation

AuthorityOption = Annotated[
    Path | None,
    typer.Option(help="A cluster's authorities.pem or ca.pem. Fail unless that cluster signed the export."),
]
ReceivedOption = Annotated[
    datetime | None,
    typer.Option(help="Since when you have this copy, if the signer's certificate has expired since."),
]


def _format_verification(export: "Verification") -> str:
    from fedlap.cli.display import escape_text
    from fedlap.model.provenance import describe_unfinished_version

    content = "the provenance and the file's digest" if export.file_digest else "all tensors and all assets"
    if export.file_digest and export.signer and export.signer.is_file_rebuilt:
        history = f"The signer has rebuilt the file {export.file_digest} from this version."
    elif export.file_digest:
        history = (
            "Its rounded tensors are NOT checked: no coordinator has rebuilt the file "
            f"{export.file_digest}. A new export of this version is checked."
        )
    elif export.replayed_patch_count is None:
        history = "Earlier versions' weights were not replayed; `job export --history` includes them."
    else:
        patches = format_count(export.replayed_patch_count, "patch", "patches")
        history = f"Replayed {patches} from version 0; every version matches."
    if not export.is_finished:
        history = f"{describe_unfinished_version(export.version, export.round_count)}\n{history}"
    if export.signer is None:
        origin = "unknown, because the export is unsigned"
    else:
        trust = (
            "trusted" if export.is_origin_trusted else "a given authority, but it has NOT checked the file"
        )
        trust = trust if export.is_authority_checked else "NOT checked; pass --authority"
        signer = export.signer
        origin = f"{escape_text(signer.node_id)} of authority {signer.authority_fingerprint} ({trust})"
    return (
        f"{export.job_id}@{export.version} (from {escape_text(export.source)}): "
        f"{format_count(export.version + 1, 'manifest')}, {content} match.\n"
        f"{history}\nPrivacy: {export.privacy}\nOrigin: {origin}\nManifest digest: {export.manifest_digest}"
    )


def verify_model(
    export: Annotated[Path, typer.Argument(help="A directory, GGUF file or delta from `job export`.")],
    authority: AuthorityOption = None,
    received: ReceivedOption = None,
    as_json: JsonOption = False,
) -> None:
    """Check an export against its job's whole manifest chain and its signature, offline."""
    from fedlap.operations.exports.verification import verify_export

    trusted_authorities = None if authority is None else authority.read_text(errors="replace")
    print_result(verify_export(export, trusted_authorities, received), _format_verification, as_json)


def apply_delta(
    base: Annotated[
        Path, typer.Argument(help="The GGUF file on which the job trained.", exists=True, dir_okay=False)
    ],
    delta: Annotated[
        Path, typer.Argument(help="A file from `job export --delta`.", exists=True, dir_okay=False)
    ],
    output: Annotated[Path, typer.Argument(help="A new GGUF file.")],
    authority: AuthorityOption = None,
    received: ReceivedOption = None,
    as_json: JsonOption = False,
) -> None:
    """Verify a delta, and write the bytes of `job export --format gguf` from it and its base, offline."""
    from fedlap.operations.exports import gguf_export

    trusted_authorities = None if authority is None else authority.read_text(errors="replace")
    verification = gguf_export.apply_delta(base, delta, output, trusted_authorities, received)
    print_result(verification, _format_verification, as_json)


def _format_evaluations(evaluations: dict[str, "Evaluation"], baseline: str | None) -> str:
    from fedlap.cli.display import escape_text, format_table

    first = next(iter(evaluations.values()))
    loss_rows = [
        (
            escape_text(name),
            f"{item.loss:.4f}",
            f"{item.loss - first.loss:+.4f}",
            str(item.token_count),
            "-" if item.drift is None else f"{item.drift:.4f}",
        )
        for name, item in evaluations.items()
    ]
    drift_note = (
        f"Drift is the KL divergence per token from {escape_text(baseline)}, for models with its vocabulary."
        if baseline
        else "For the drift, name version 0 with --baseline JOB@0 or --baseline DIRECTORY."
    )
    sample_tables = []
    for samples in zip(*(item.samples for item in evaluations.values()), strict=False):
        rows = [("prompt", samples[0].prompt), ("reference", samples[0].reference)]
        sample_tables.append(rows + [(name, x.reply) for name, x in zip(evaluations, samples, strict=True)])
    sample_tables += [
        [("drifted prompt", sample.prompt), (str(baseline), sample.reference), (name, sample.reply)]
        for name, item in evaluations.items()
        for sample in item.drift_samples
    ]
    return "\n\n".join(
        [
            format_table([("model", "loss", "change", "tokens", "drift"), *loss_rows]) + f"\n{drift_note}",
            *(format_table([list(map(escape_text, row)) for row in rows]) for rows in sample_tables),
        ]
    )


def _is_job_reference(model: str, profile: Path) -> bool:
    """`job submit` chooses ids that start with "job-". A program can choose any other id without a slash."""
    if "/" in model or Path(model).exists():
        return False
    if model.startswith("job-"):
        return True
    try:
        jobs = run_operator_call(profile, lambda client: client.list_jobs()).jobs if profile.exists() else ()
    except UnavailableError as error:
        raise UnavailableError(
            f"{model!r} is no directory, and the cluster of {profile} cannot say whether it is a job: "
            f"{error}. Start the cluster, or name a hub model as OWNER/{model}"
        ) from error
    return any(job.job_id == model.partition("@")[0] for job in jobs)


def _locate_model(model: str, profile: Path) -> Path:
    """Return the directory of a local model or of a download from the hub, or else `model` as a path."""
    from fedlap.model.checkpoint import locate_checkpoint

    return (
        Path(model)
        if Path(model).is_file() or _is_job_reference(model, profile)
        else locate_checkpoint(model).directory
    )


def _choose_baseline(directories: dict[str, Path]) -> str | None:
    """Return the first candidate: version 0 for a job reference, or a directory that no job has trained."""
    from fedlap.operations.job_control.job_file import parse_version_reference
    from fedlap.training.evaluation.models import is_trained_export

    for model, directory in directories.items():
        if not directory.is_dir():
            return f"{parse_version_reference(model)[0]}@0"
        if not is_trained_export(directory):
            return model
    return None


def evaluate_models(
    models: Annotated[
        list[str],
        typer.Argument(help="Model directories, GGUF files, hub names, or the cluster's JOB[@VERSION]."),
    ],
    data: Annotated[
        Path | None, typer.Option(help="A chat file. It stays on this machine.", exists=True)
    ] = None,
    is_federated: Annotated[
        bool, typer.Option("--federated", help="Compare BASELINE CANDIDATE on the clients' held-out chats.")
    ] = False,
    by: Annotated[
        str | None, typer.Option(metavar="ATTRIBUTE", help="With --federated: one result per value.")
    ] = None,
    clients: Annotated[
        int | None, typer.Option(min=2, help="With --federated: clients per result. Default: up to 2,000.")
    ] = None,
    epsilon: Annotated[
        float | None, typer.Option(help="With --federated: what it costs a client. Default: 0.5.")
    ] = None,
    periods: Annotated[
        list[str] | None,
        typer.Option(
            "--period",
            help="With --federated or --held-out: a budget period. Repeatable. Default: the last model's.",
        ),
    ] = None,
    fails_if_worse: Annotated[
        bool, typer.Option("--fail-if-worse", help="With --federated: exit with status 1 on a clear rise.")
    ] = False,
    timeout_seconds: Annotated[
        int | None,
        typer.Option(min=1, help="With --federated: cancel unfinished jobs then. Default: 6 hours."),
    ] = None,
    baseline: Annotated[
        str | None,
        typer.Option(metavar="MODEL", help="The model from which drift is measured. Default: version 0."),
    ] = None,
    prompts: PromptsOption = None,
    max_length: Annotated[
        int | None, typer.Option(min=8, help="Tokens per example. Default: that of the models' job.")
    ] = None,
    held_out: Annotated[
        bool,
        typer.Option(
            "--held-out", help="Compute the loss of a job's gain, on the chats that clients hold out."
        ),
    ] = False,
    samples: Annotated[int, typer.Option(min=0, help="Number of sample replies.")] = 3,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Compare models by their loss on local chats and their drift on general prompts, with sample replies."""
    if is_federated:
        from fedlap.cli.federated_eval import run_federated_evaluation

        if data or baseline or prompts or held_out:
            raise typer.BadParameter("--federated excludes --data, --baseline, --prompts and --held-out")
        settings = {
            "clients_per_round": clients,
            "privacy_epsilon": epsilon,
            "max_length": max_length,
            "periods": periods or None,
        }
        return run_federated_evaluation(
            models, by, fails_if_worse, profile, as_json, timeout_seconds, **settings
        )
    if data is None:
        raise typer.BadParameter("either --data or --federated is required")
    if periods and not held_out:
        raise typer.BadParameter("--period needs --federated or --held-out")
    if fails_if_worse or (by, clients, epsilon, timeout_seconds) != (None, None, None, None):
        raise typer.BadParameter(
            "--by, --clients, --epsilon, --timeout-seconds and --fail-if-worse need --federated"
        )
    from fedlap.cli.display import open_progress_display
    from fedlap.model.gguf.checkpoint import convert_to_directory
    from fedlap.operations.job_control.jobs import fetch_models
    from fedlap.storage.scratch import open_scratch_directory

    require_extra("train", "transformers")
    from fedlap.training.chats.dates import describe_creation_days
    from fedlap.training.chats.files import read_chats
    from fedlap.training.evaluation.general_prompts import read_prompts
    from fedlap.training.evaluation.models import (
        choose_max_length,
        create_baseline,
        evaluate_model,
        list_job_specs,
        select_evaluated_chats,
    )

    chats, prompt_texts = read_chats(data), read_prompts(prompts)
    typer.echo(describe_creation_days([chat.creation_day for chat in chats]), err=True)
    directories = {model: _locate_model(model, profile) for model in (*models, baseline) if model is not None}
    files = {model: path for model, path in directories.items() if path.is_file()}
    with open_scratch_directory() as scratch, open_progress_display() as display:
        for index, (model, path) in enumerate(files.items()):
            display.show_stage(f"Dequantising {model}")
            directories[model] = convert_to_directory(path, scratch / f"file-{index}")
        baseline = baseline or _choose_baseline(directories)
        if baseline is not None:
            directories.setdefault(baseline, Path(baseline))
        if references := [model for model, directory in directories.items() if not directory.is_dir()]:
            if not profile.exists():
                raise typer.BadParameter(f"{references[0]} is not a directory, and {profile} does not exist")
            directories |= run_operator_call(
                profile, lambda client: fetch_models(client, references, scratch, display.show_stage)
            )
        paths = directories | files
        if held_out:  # The last model that a job has trained is the candidate, whose settings clients use.
            specs = list_job_specs(paths[model] for model in models)
            for spec in specs[-1:]:
                periods, max_length = periods or list(spec.periods), max_length or spec.max_length
            chats = select_evaluated_chats(chats, tuple(periods or ()), specs)
        max_length = max_length or choose_max_length(paths.values())
        display.show_stage("Generating the baseline's replies")
        baseline_replies = create_baseline(directories[baseline], prompt_texts) if baseline else None
        evaluations: dict[str, Evaluation] = {}
        for model in dict.fromkeys(models):
            display.show_stage(f"Evaluating {model}", len(evaluations), len(models))
            evaluations[model] = evaluate_model(
                directories[model], chats, max_length, samples, baseline_replies, held_out
            )
    print_result(evaluations, lambda _: _format_evaluations(evaluations, baseline), as_json)
