"""`fedlap budget`: the clients' privacy budgets."""

import math
from collections.abc import Callable
from typing import Annotated

import typer

from fedlap.cli.options import DEFAULT_PROFILE_PATH, JsonOption, ProfileOption, run_operator_call

app = typer.Typer(help="Show the clients' privacy budgets.", no_args_is_help=True)


@app.command("show")
def show_budgets(
    periods: Annotated[
        list[str] | None, typer.Argument(help="Such as 2027-03. Default: all that jobs have named.")
    ] = None,
    profile: ProfileOption = DEFAULT_PROFILE_PATH,
    as_json: JsonOption = False,
) -> None:
    """Show what is left for new jobs, once those that run have ended."""
    from fedlap.operations.job_control.budgets import get_budgets
    from fedlap.protocol.encoding import encode_message

    budgets = run_operator_call(profile, lambda client: get_budgets(client, periods or ()))
    if as_json:
        typer.echo(encode_message(budgets))
        return
    if budgets.total_epsilon is None:
        typer.echo("The policy has no total limit: each job and its continuations have their own budget.")
        return
    unit = f" for the chats of each {budgets.budget_period}" if budgets.budget_period else ""
    typer.echo(f"Each of {budgets.client_count:,} clients has epsilon {budgets.total_epsilon:g}{unit}.")
    typer.echo(f"{'Chats':<10}  {'Charged clients':>15}  {'Left: median':>12}  {'least':>6}")
    for item in budgets.remaining:
        name, count = item.period or "all", item.charged_count
        median, least = (
            _format_epsilon(left, math.floor) for left in (item.median_epsilon, item.min_epsilon)
        )
        typer.echo(f"{name:<10}  {count:>15,}  {median:>12}  {least:>6}")
    if budgets.cumulative_epsilon is not None:
        bound = _format_epsilon(budgets.cumulative_epsilon, math.ceil)
        typer.echo(f"Over all jobs and periods, a client's epsilon is at most {bound}.")


def _format_epsilon(epsilon: float, round_hundredths: Callable[[float], int]) -> str:
    """The inner rounding removes the error of the accountant's bisection."""
    return f"{round_hundredths(round(100 * epsilon, 4)) / 100:.2f}"
