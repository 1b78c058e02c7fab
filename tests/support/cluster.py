"""Clusters on loopback: a provisioned directory for in-process nodes, or real node processes."""

import asyncio
import contextlib
import inspect
import os
import random
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import (
    create_access_profile,
    get_node_directory,
    initialise_cluster,
)
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime.config import PeerConfig, update_node_settings
from fedlap.transport.config import AccessProfile
from fedlap.transport.http_client import HttpClient, create_client_context

ValueT = TypeVar("ValueT")

# Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
_PORT_RANGE = range(12_000, 32_000)
_BASE_PORT_RANGE = range(10_000, _PORT_RANGE.start, 50)
TEST_POLICY = PrivacyPolicy(min_sum_size=2, max_epsilon="inf")
STATED_POLICY = PrivacyPolicy(min_sum_size=2, max_epsilon="inf", max_total_epsilon="inf")
"""It has the limits of TEST_POLICY, which equals the demo's and therefore cannot leave loopback."""
_reservations: list[contextlib.ExitStack] = []


def reserve_port(port_count: int = 1) -> int:
    """Return the first of `port_count` free consecutive ports that no other test process will choose."""
    generator = random.Random(os.urandom(8))
    while True:
        first_port = generator.choice(_PORT_RANGE)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + port_count):
                # A UDP socket on the same number is the reservation; it leaves the TCP port free.
                stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            _reservations.append(stack.pop_all())
            return first_port


def reserve_base_port() -> int:
    """Return a `base_port` for create_cluster. One reservation covers all ports up to the next one."""
    while True:
        base_port = random.Random(os.urandom(8)).choice(_BASE_PORT_RANGE)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", base_port))
            # A server that is no test reserves nothing.
            for port in range(base_port, base_port + _BASE_PORT_RANGE.step):
                socket.create_server(("127.0.0.1", port)).close()
            _reservations.append(stack.pop_all())
            return base_port


@contextlib.contextmanager
def release_new_ports() -> Iterator[None]:
    """Otherwise the reservations of a whole run leave no consecutive ports."""
    reservation_count = len(_reservations)
    yield
    while len(_reservations) > reservation_count:
        _reservations.pop().close()


def provision_cluster(
    directory: Path,
    coordinator_count: int = 1,
    aggregator_count: int = 1,
    key_holder_count: int = 1,
    policy: PrivacyPolicy = TEST_POLICY,
    **settings: object,
) -> None:
    """Write a cluster directory on free ports. `settings` are NodeSettings fields for every node."""
    coordinators = [
        PeerConfig(f"coordinator-{index + 1}", "127.0.0.1", reserve_port(), reserve_port())
        for index in range(coordinator_count)
    ]
    aggregators = [
        PeerConfig(f"aggregator-{index + 1}", "127.0.0.1", reserve_port())
        for index in range(aggregator_count)
    ]
    key_holders = [
        PeerConfig(f"key-holder-{index + 1}", "127.0.0.1", reserve_port())
        for index in range(key_holder_count)
    ]
    initialise_cluster(directory, coordinators, aggregators, key_holders, policy)
    for peer in coordinators + aggregators + key_holders:
        update_node_settings(get_node_directory(directory, peer.node_id), **{"thread_limit": 2} | settings)


def create_http_client(directory: Path, role: str, subject: str) -> HttpClient:
    profile = create_access_profile(directory, role, subject)
    return HttpClient(create_client_context(profile.ca_certificate), profile.token)


async def wait_until(
    get_value: Callable[[], ValueT | Awaitable[ValueT]], timeout_seconds: float = 120.0
) -> ValueT:
    """Poll the plain or async `get_value` and return its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = get_value()
        if value := await value if inspect.isawaitable(value) else value:
            return value
        assert time.monotonic() < deadline, f"{get_value} was still false after {timeout_seconds} s"
        await asyncio.sleep(0.02)


class LocalCluster(NodeProcesses):
    """Inherits start_node, kill_node (SIGKILL), stop_nodes (SIGTERM) and wait_until_ready."""

    if os.geteuid():  # Only root can inspect the open files of `fedlap node`, which is not dumpable.
        node_arguments = (
            "-c",
            "import pathlib, sys; from fedlap.operations import roles;"
            "roles.run_node(pathlib.Path(sys.argv[1]))",
        )

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.operator = self._create_operator()

    def create_profile(self, role: str, subject: str) -> AccessProfile:
        return create_access_profile(self.directory, role, subject)

    def get_node_directory(self, node_id: str) -> Path:
        return get_node_directory(self.directory, node_id)

    async def reconnect_operator(self) -> None:
        """Make `operator` use the current addresses and keys of the cluster directory."""
        await self.operator.http.close_connections()
        self.operator = self._create_operator()

    def _create_operator(self) -> OperatorClient:
        return OperatorClient(self.create_profile("operator", "test-operator"), retry_seconds=120)

    async def restart_node(self, node_id: str) -> None:
        await asyncio.to_thread(self.stop_nodes, [node_id])
        self.start_node(node_id)
        await self.wait_until_ready()

    async def find_leader_id(self) -> str:
        async def list_leader_ids() -> list[str]:
            return [
                status.replica.node_id
                for status in (await self.operator.get_node_statuses()).values()
                if not isinstance(status, UnavailableError) and status.replica.role == "leader"
            ]

        return (await wait_until(list_leader_ids))[0]


@contextlib.asynccontextmanager
async def run_cluster(
    directory: Path, coordinator_count: int = 1, aggregator_count: int = 1, **settings: object
) -> AsyncIterator[LocalCluster]:
    """Provision and start a cluster of processes. On a failure, print the nodes' logs."""
    provision_cluster(directory, coordinator_count, aggregator_count, **settings)
    cluster = LocalCluster(directory)
    try:
        for node_directory in sorted(directory.glob("**/nodes/*")):
            cluster.start_node(node_directory.name)
        await cluster.wait_until_ready()
        yield cluster
    except BaseException:
        for log_path in sorted((directory / "logs").iterdir()):
            print(f"--- {log_path.name}\n{log_path.read_text()[-6000:]}")
        raise
    finally:
        for node_id in list(cluster.processes):
            cluster.kill_node(node_id)
        await cluster.operator.http.close_connections()
