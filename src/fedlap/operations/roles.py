"""The entry point of a server process."""

import asyncio
import os
import signal
from pathlib import Path

from fedlap.runtime.config import load_node_config
from fedlap.runtime.node import run_until_signalled
from fedlap.security.files import has_current_format


def run_node(directory: Path) -> None:
    """Run the node in `directory` until a signal ends it. Only its own role's code is imported."""
    role = load_node_config(directory).role
    authority_path = directory.resolve().parent.parent / "authority.toml"
    # The upgrade writes this file last, so no node starts while another one is converting its directory.
    if (
        directory.resolve().parent.name == "nodes"
        and os.access(authority_path, os.W_OK)
        and not has_current_format(authority_path)
    ):
        from fedlap.operations.credential_upgrade import upgrade_local_cluster

        upgrade_local_cluster(authority_path.parent)
    if role == "coordinator":
        from fedlap.coordinator.server import run_coordinator

        run_until_signalled(run_coordinator(directory))
    elif role == "key_holder":
        from fedlap.key_holder.server import run_key_holder

        run_until_signalled(run_key_holder(directory))
    else:
        run_until_signalled(_run_aggregator(directory))


async def _run_aggregator(directory: Path) -> None:
    """SIGTERM drains the aggregator first. The other signals stop it at once."""
    from fedlap.aggregator.server import run_aggregator

    stop_requested = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_requested.set)
    await run_aggregator(directory, stop_requested)
