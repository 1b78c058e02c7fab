"""`fedlap fleet`: diagnose the clients."""

from typing import Annotated

import typer

from fedlap.cli.options import (
    DEFAULT_PROFILE_PATH,
    JobId,
    JsonOption,
    ProfileOption,
    print_result,
    run_operator_call,
)
from fedlap.protocol.attributes import RELEASE_ATTRIBUTE
from fedlap.protocol.funnel import ClientCount, Funnel

_MAX_COLUMN_COUNT = 6

app = typer.Typer(help="Diagnose the clients.", no_args_is_help=True)


def format_funnel(funnel: Funnel) -> str:
    from fedlap.cli.display import escape_text, format_table

    values, enrolled = funnel.values[:_MAX_COLUMN_COUNT], funnel.stages[0]
    has_others = enrolled.count > sum(enrolled.by_value[value] for value in values)

    def create_row(label: str, clients: ClientCount, text: str = "") -> list[str]:
        counts = [clients.by_value[value] for value in values]
        counts = [clients.count, *counts, *[clients.count - sum(counts)] * has_others]
        return [label, *(f"{'~' * clients.is_estimate}{count:,}" for count in counts), text]

    rows = [[funnel.by, "(all)", *map(escape_text, values), *["(other)"] * has_others, ""]]
    for stage in funnel.stages:
        for loss in stage.losses:
            rows.append(create_row(f"  - {loss.reason_code}", loss, loss.description))
            for text, count in loss.details.items():
                rows.append([*[""] * (len(rows[0]) - 1), f"  {count:,}: {escape_text(text)}"])
        rows.append(create_row(stage.name, stage))
    lines = [f"Job {funnel.job_id} at version {funnel.latest_version}", format_table(rows)]
    if funnel.note:
        lines.append(funnel.note)
    if enrolled.is_estimate:
        lines.append("~ marks an estimate.")
    if not values and enrolled.count:
        lines.append(f"No client reports {funnel.by}. Attributes: {', '.join(funnel.attribute_names)}.")
    return "\n".join(lines)


@app.command("funnel")
def show_funnel(
    job_id: JobId,
    by: Annotated[str, typer.Option(metavar="ATTRIBUTE", help="Group the clients.")] = RELEASE_ATTRIBUTE,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Show how many clients are enrolled, online, eligible, loaded, assigned and counted, and why."""
    funnel = run_operator_call(profile, lambda client: client.get_funnel(job_id, by))
    print_result(funnel, format_funnel, as_json)
