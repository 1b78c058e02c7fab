"""The entry point of a server process."""

import asyncio
import logging
import os
import signal
from collections.abc import Awaitable, Callable
from pathlib import Path

from fedlap.issuer.config import is_issuer_directory
from fedlap.protocol.errors import FedlapError
from fedlap.runtime.config import NodeConfig, load_node_config
from fedlap.runtime.logs import configure_logging
from fedlap.runtime.node import run_until_signalled
from fedlap.security.files import has_current_credentials, has_current_format

logger = logging.getLogger(__name__)


def _upgrade_credentials(config: NodeConfig) -> None:
    """An upgrade ends with the authority's file, so an outdated one may also mean that another is running."""
    roots = config.directory.resolve().parents[1:3]
    paths = [root / "authority.toml" for root in roots if os.access(root / "authority.toml", os.R_OK)]
    try:
        is_current = has_current_credentials(config.credentials_path, config.role == "coordinator")
        if not (is_current and all(map(has_current_format, paths))):
            from fedlap.operations.cluster.upgrade import upgrade_before_start

            upgrade_before_start(config.directory)
    except (FedlapError, OSError) as error:  # The node's own credentials may be current.
        logger.warning("the cluster directory is not upgraded: %s", error)


def run_node(directory: Path) -> None:
    """Run the node in `directory` until a signal ends it. Only its own role's code is imported."""
    if is_issuer_directory(directory):
        from fedlap.issuer.server import run_issuer

        return run_until_signalled(run_issuer(directory))
    role = (config := load_node_config(directory)).role
    configure_logging()
    _upgrade_credentials(config)
    if role == "coordinator":
        from fedlap.coordinator.server import run_coordinator

        run_until_signalled(_run_with_stop_request(run_coordinator, directory))
    elif role == "key_holder":
        from fedlap.key_holder.server import run_key_holder

        run_until_signalled(_run_with_stop_request(run_key_holder, directory))
    else:
        from fedlap.aggregator.server import run_aggregator

        run_until_signalled(_run_with_stop_request(run_aggregator, directory))


async def _run_with_stop_request(
    run_server: Callable[[Path, asyncio.Event], Awaitable[None]], directory: Path
) -> None:
    """After SIGTERM the server waits for the commits that need it. The other signals stop it at once."""
    stop_requested = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_requested.set)
    await run_server(directory, stop_requested)
