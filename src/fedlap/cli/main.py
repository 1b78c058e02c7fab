"""Entry point of the `fedlap` command."""

import io
import os
import signal
import sys
from typing import Annotated

import typer

from fedlap.cli import (
    budget,
    cdn,
    client,
    cluster,
    demo,
    fleet,
    issuer,
    job,
    key_holder,
    model,
    node,
    simulate,
    token,
    upgrade,
)
from fedlap.protocol.errors import FedlapError

app = typer.Typer(
    context_settings={"max_content_width": 120},
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
app.add_typer(budget.app, name="budget")
app.add_typer(cdn.app, name="cdn")
app.add_typer(client.app, name="client")
app.add_typer(cluster.app, name="cluster")
app.add_typer(fleet.app, name="fleet")
app.add_typer(issuer.app, name="issuer")
app.add_typer(job.app, name="job")
app.add_typer(key_holder.app, name="key-holder")
app.add_typer(token.app, name="token")
app.command("demo")(demo.run_demo)
app.command("eval")(model.evaluate_models)
app.command("verify")(model.verify_model)
app.command("apply")(model.apply_delta)
app.command("node")(node.run_node)
app.command("upgrade")(upgrade.upgrade_directory)
app.command("simulate")(simulate.simulate_scenario)
app.add_typer(simulate.hosts_app, name="simulate-hosts")


def print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"fedlap {version('fedlap')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=print_version, is_eager=True, help="Print the release.")
    ] = False,
) -> None:
    """Federated fine-tuning with transfers hidden behind training."""


def _open_closed_streams() -> None:
    """Otherwise the next file that is opened gets a standard stream's descriptor, and with it the logs."""
    for descriptor, name in enumerate(("stdin", "stdout", "stderr")):
        if getattr(sys, name) is None:
            os.dup2(os.open(os.devnull, os.O_RDWR), descriptor)
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, "w" if descriptor else "r", encoding="utf-8"))


def _exit_on_signal(signal_number: int, _frame: object) -> None:
    """Unwind as on Ctrl-C, so that the command deletes its partial output. A second signal kills it."""
    signal.signal(signal_number, signal.SIG_DFL)
    # A signal is a node's regular end, also before its event loop handles it.
    sys.exit(0 if sys.argv[1:2] == ["node"] else 128 + signal_number)


def main() -> None:
    _open_closed_streams()
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) == signal.SIG_DFL:
            signal.signal(signal_number, _exit_on_signal)
    # Names and chats can hold characters that the terminal's encoding lacks. stderr escapes them already.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    if not sys.stderr.isatty():
        os.environ.setdefault("HF_HUB_DISABLE_PROGRESS_BARS", "1")
    try:
        app()
    except (FedlapError, OSError) as error:
        sys.exit(f"error: {error}")
