"""`fedlap job rehearse`: predict what a job learns and costs, on this machine."""

import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from fedlap.cli.options import JsonOption, print_result, require_extra


def _parse_assignments(texts: list[str] | None, option: str) -> dict[str, list[Any]]:
    from fedlap.simulation.scenario import parse_value

    assignments: dict[str, list[Any]] = {}
    for text in texts or ():
        key, _, values = (part.strip() for part in text.partition("="))
        if not values or key in assignments or (option == "--set" and "," in values):
            form = "KEY=VALUE" if option == "--set" else "KEY=A,B"
            raise typer.BadParameter(f"expected {form} with a new KEY, got {text!r}", param_hint=option)
        assignments[key] = [parse_value(item.strip(), f"{option} {key}") for item in values.split(",")]
    return assignments


def rehearse_job(
    job_file: Annotated[Path, typer.Argument(help="A TOML job file.")],
    data: Annotated[Path, typer.Option(help="Chats that resemble the fleet's.", exists=True, dir_okay=False)],
    eval_path: Annotated[
        Path | None,
        typer.Option(
            "--eval",
            help="Chats for the loss. Default: held-out ones of --data.",
            exists=True,
            dir_okay=False,
        ),
    ] = None,
    sweep: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=A,B", help="Run each value. Several give every combination."),
    ] = None,
    overrides: Annotated[
        list[str] | None,
        typer.Option(
            "--set",
            metavar="KEY=VALUE",
            help="A key of the job file, or of docs/quality.md, such as trained_clients, which is 8.",
        ),
    ] = None,
    output: Annotated[Path, typer.Option(help="The page with the loss curves.", dir_okay=False)] = Path(
        "rehearsal.html"
    ),
    processes: Annotated[
        int | None, typer.Option(min=1, help="Each loads the model. Default: one per trained client or core.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Train a job on local chats, with its noise and a modelled fleet. It needs no cluster and no budget."""
    require_extra("train", "transformers")
    set_values, swept_values = _parse_assignments(overrides, "--set"), _parse_assignments(sweep, "--sweep")
    from fedlap import rehearsal
    from fedlap.cli.display import format_table, open_progress_display
    from fedlap.rehearsal.results import list_table_rows

    printed_stages = set[str]()
    with open_progress_display() as display:

        def report_progress(stage: str, completed_count: int, total_count: int | None) -> None:
            if stage not in printed_stages:
                printed_stages.add(stage)
                print(stage, file=sys.stderr, flush=True)
            display.show_stage(stage, completed_count, total_count)

        results = rehearsal.rehearse_job(
            job_file,
            data,
            eval_path=eval_path,
            overrides={key: value for key, (value,) in set_values.items()},
            sweep=swept_values,
            page_path=output,
            process_count=processes,
            report_progress=report_progress,
        )
    print_result(results, lambda items: format_table(list_table_rows(items)), as_json)
    typer.echo(f"The loss curves are in {output}.", err=True)
