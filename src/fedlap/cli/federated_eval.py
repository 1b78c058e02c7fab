"""`fedlap eval --federated`."""

from collections.abc import Sequence
from pathlib import Path

import typer

from fedlap.cli.display import escape_text, list_expiry_lines, open_progress_display
from fedlap.cli.options import compile_origin_template, print_result, run_operator_call
from fedlap.operations.job_control.evaluations import (
    DEFAULT_TIMEOUT_SECONDS,
    GroupEvaluation,
    evaluate_on_clients,
)
from fedlap.protocol.operator_messages import JobStatus


def _format_groups(groups: Sequence[GroupEvaluation]) -> str:
    lines = [f"{group.value or group.job_id or 'all clients'}: {group.reason}" for group in groups]
    lines += [f"Privacy: {text}" for text in dict.fromkeys(group.privacy for group in groups) if text]
    return "\n".join(map(escape_text, lines))


def _print_submission(status: JobStatus) -> None:
    for line in (
        f"Submitted job {status.job_id}: {escape_text(status.spec.name)}.",
        *list_expiry_lines(status),
    ):
        typer.echo(line, err=True)


def run_federated_evaluation(
    models: Sequence[str],
    by: str | None,
    fails_if_worse: bool,
    profile: Path,
    as_json: bool,
    timeout_seconds: float | None,
    **settings: object,
) -> None:
    """Exit with status 1 without any result. With `fails_if_worse`, also if a job is worse or has none."""
    if len(models) != 2:
        raise typer.BadParameter(f"--federated needs a baseline and a candidate; got {len(models)} models")
    baseline, candidate = models
    settings = {name: value for name, value in settings.items() if value is not None}
    with open_progress_display() as display:
        groups = run_operator_call(
            profile,
            lambda client: evaluate_on_clients(
                client,
                baseline,
                candidate,
                by,
                display.show_stage,
                report_submission=_print_submission,
                timeout_seconds=timeout_seconds or DEFAULT_TIMEOUT_SECONDS,
                compile_template=compile_origin_template,
                **settings,
            ),
        )
    print_result(groups, _format_groups, as_json)
    results = [group.result for group in groups if group.job_id]
    if not any(results) or (fails_if_worse and any(item is None or item.is_worse for item in results)):
        raise typer.Exit(1)
