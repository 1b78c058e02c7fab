"""Nodes of a cluster directory, run as child processes on this machine."""

import asyncio
import contextlib
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from fedlap.issuer.config import is_issuer_directory
from fedlap.operations.cluster.addresses import is_loopback_host
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    create_access_profile,
    get_node_directory,
    list_topologies,
)
from fedlap.operations.cluster.upgrade import upgrade_before_start
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import FedlapError, InvalidInputError, UnavailableError
from fedlap.security.machines import ISSUER_NAME

_STOP_TIMEOUT_SECONDS = 15.0
_POLL_SECONDS = 0.05
_LOG_TAIL_BYTES = 2000


class NodeProcesses:
    """Each node runs in its own process group."""

    node_arguments: tuple[str, ...] = ("-m", "fedlap", "node")

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def get_log_path(self, node_id: str) -> Path:
        return self.directory / "logs" / f"{node_id}.log"

    def start_node(self, node_id: str) -> None:
        log_path = self.get_log_path(node_id)
        log_path.parent.mkdir(exist_ok=True)
        with log_path.open("ab") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [sys.executable, *self.node_arguments, str(get_node_directory(self.directory, node_id))],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def kill_node(self, node_id: str) -> None:
        process = self.processes.pop(node_id)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def stop_nodes(self, node_ids: Iterable[str] | None = None) -> None:
        """Send SIGTERM to `node_ids` (default: all), and SIGKILL to whatever outlasts the timeout."""
        node_ids = list(self.processes if node_ids is None else node_ids)
        for node_id in node_ids:
            self.processes[node_id].terminate()
        deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
        for node_id in node_ids:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.processes[node_id].wait(deadline - time.monotonic())
            self.kill_node(node_id)

    def reap_exited_nodes(self) -> dict[str, str]:
        """Return a description, with the end of its log, of each node that exited by itself."""
        descriptions = {}
        for node_id, process in list(self.processes.items()):
            if process.poll() is not None:
                self.kill_node(node_id)
                with self.get_log_path(node_id).open("rb") as log_file:
                    log_file.seek(max(log_file.seek(0, os.SEEK_END) - _LOG_TAIL_BYTES, 0))
                    last_line = log_file.read().decode(errors="replace").rstrip().rpartition("\n")[2]
                descriptions[node_id] = f"{node_id} exited with status {process.returncode}: {last_line}"
        return descriptions

    async def wait_until_ready(self, timeout_seconds: float = 120.0) -> None:
        """Wait until all started replicas have recovered and have a leader, which sees all aggregators."""
        deadline = time.monotonic() + timeout_seconds
        key_holder_ids = {node_id for node_id in self.processes if node_id.startswith("key-holder-")}
        if key_holder_ids and (self.directory / KEY_HOLDER_DIRECTORY_NAME).exists():
            await self._wait_for_nodes(self.directory / KEY_HOLDER_DIRECTORY_NAME, key_holder_ids, deadline)
            await self._wait_for_nodes(self.directory, self.processes.keys() - key_holder_ids, deadline)
        else:
            await self._wait_for_nodes(self.directory, set(self.processes), deadline)

    async def _wait_for_nodes(self, directory: Path, node_ids: set[str], deadline: float) -> None:
        # The token of the operator's profile may be revoked or expired.
        profile = create_access_profile(directory, "viewer", f"readiness-{secrets.token_hex(4)}")
        async with OperatorClient(profile) as client:
            while True:
                statuses = (await client.get_node_statuses()).values()
                if exits := self.reap_exited_nodes():
                    raise FedlapError("; ".join(exits.values()))
                pending = {"a leader", *node_ids} - {ISSUER_NAME}
                for status in statuses:
                    if not isinstance(status, UnavailableError) and status.replica.role != "recovering":
                        pending.discard(status.replica.node_id)
                        pending -= {health.node_id for health in status.aggregators if health.is_live}
                        pending -= {"a leader"} if status.replica.role == "leader" else set()
                if not pending:
                    return
                if time.monotonic() > deadline:
                    raise UnavailableError(
                        f"timed out waiting for {', '.join(sorted(pending))}; "
                        f"the logs are in {self.directory / 'logs'}"
                    )
                await asyncio.sleep(_POLL_SECONDS)


async def _wait_without_timeout(nodes: NodeProcesses, report: Callable[[str], None]) -> None:
    """Stopping slow nodes would not help: their next start repeats the same work."""
    while True:
        try:
            return await nodes.wait_until_ready()
        except UnavailableError as error:
            report(f"Not ready yet, and still waiting; see `fedlap cluster status`: {error}")


async def run_local_cluster(directory: Path, report: Callable[[str], None]) -> None:
    """Run all nodes until cancelled, and restart any that exits once the cluster has been ready."""
    peers = [peer for topology in list_topologies(directory) for peer in topology.peers]
    for peer in peers:
        if not is_loopback_host(peer.host):
            raise InvalidInputError(
                f"{peer.node_id} has host {peer.host}; `cluster up` runs loopback clusters only, "
                "so start each node on its host with `fedlap node`"
            )
    upgrade_before_start(directory)
    nodes = NodeProcesses(directory)
    try:
        for peer in peers:
            nodes.start_node(peer.node_id)
            report(f"{peer.node_id}  {peer.url}  log: {nodes.get_log_path(peer.node_id)}")
        if is_issuer_directory(get_node_directory(directory, ISSUER_NAME)):
            nodes.start_node(ISSUER_NAME)
            report(f"{ISSUER_NAME}  log: {nodes.get_log_path(ISSUER_NAME)}")
        await _wait_without_timeout(nodes, report)
        report("The cluster is ready. Stop it with Ctrl-C.")
        while True:
            await asyncio.sleep(1.0)
            for node_id, description in nodes.reap_exited_nodes().items():
                nodes.start_node(node_id)
                report(f"Restarted after {description}")
    finally:
        nodes.stop_nodes()
