"""`fedlap node`: run one server."""

import ctypes
from pathlib import Path
from typing import Annotated

import typer

_PR_SET_DUMPABLE = 4


def run_node(
    directory: Annotated[Path, typer.Argument(help="A node directory from `cluster init`.")],
) -> None:
    """Run one coordinator, aggregator, key holder or issuer until SIGTERM or SIGINT."""
    from fedlap.operations import roles

    # A core dump would hold keys, and one that is piped to a handler ignores RLIMIT_CORE.
    ctypes.CDLL(None).prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(0))
    roles.run_node(directory)
