"""`fedlap node`: run one server."""

from pathlib import Path
from typing import Annotated

import typer


def run_node(
    directory: Annotated[Path, typer.Argument(help="A node directory from `cluster init`.")],
) -> None:
    """Run one coordinator or aggregator until SIGTERM or SIGINT."""
    from fedlap.transport.config import load_node_config
    from fedlap.transport.node import run_until_signalled

    if load_node_config(directory).role == "coordinator":
        from fedlap.coordinator.server import run_coordinator

        run_until_signalled(run_coordinator(directory))
    else:
        from fedlap.aggregator.server import run_aggregator

        run_until_signalled(run_aggregator(directory))
