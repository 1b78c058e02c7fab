"""`fedlap budget`: the clients' privacy budgets."""

from typing import Annotated

import typer

from fedlap.cli.options import (
    DEFAULT_PROFILE_PATH,
    JsonOption,
    ProfileOption,
    print_result,
    run_operator_call,
)
from fedlap.protocol.budget_messages import Budgets

app = typer.Typer(help="Show the clients' privacy budgets.", no_args_is_help=True)


@app.command("show")
def show_budgets(
    periods: Annotated[
        list[str] | None, typer.Argument(help="Such as 2027-03. Default: the latest that jobs have named.")
    ] = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Show what is left for new jobs, once those that run have ended."""
    budgets = run_operator_call(profile, lambda client: client.get_budgets(periods or ()))
    print_result(budgets, _format_budgets, as_json)


def _format_budgets(budgets: Budgets) -> str:
    from fedlap.cli.display import format_table

    rows = budgets.create_table()
    return budgets.describe_limits() + (f"\n{format_table(rows)}" if rows else "")
