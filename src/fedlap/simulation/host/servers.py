"""A server process of a simulation."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path

import msgspec

from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.runtime.config import update_node_settings
from fedlap.simulation.host import launcher
from fedlap.simulation.host.processes import ChildProcess
from fedlap.simulation.network.namespaces import Namespace
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario.plan import ServerPlan


class Server(ChildProcess):
    def __init__(
        self, plan: ServerPlan, run: RunDirectory, data_root: Path, namespace: Namespace | None
    ) -> None:
        super().__init__(plan.node_id, run.log_directory, namespace)
        self.plan = plan
        self.data_directory = data_root / plan.node_id
        self.fault_count = 0
        """Number of faults in force on this server."""
        self._node_directory = get_node_directory(run.cluster_directory, plan.node_id)
        self._history_directory = run.results_directory
        self.data_directory.mkdir(parents=True, exist_ok=True)
        update_node_settings(self._node_directory, data_path=str(self.data_directory))

    async def start_server(
        self,
        triggers: Collection[launcher.Trigger],
        sum_ranges: tuple[tuple[int, int], ...],
        handle_trigger: Callable[["Server", launcher.Trigger], Awaitable[None]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        """Start the process. It blocks at each of `triggers` until `handle_trigger` returns."""

        async def read_triggers() -> None:
            async for line in self.read_lines():
                await handle_trigger(self, msgspec.json.decode(line, type=launcher.Trigger))
                self.write_line(msgspec.json.encode(launcher.ContinueStep()))

        directories = str(self._node_directory), str(self._history_directory)
        options = launcher.LauncherOptions(self.plan.role, *directories, frozenset(triggers), sum_ranges)
        await self.start_module(launcher.__name__, [msgspec.json.encode(options).decode()])
        tasks.create_task(read_triggers())

    def hang_fsync(self, fault_index: int | None) -> None:
        """Block the server's fsync calls for a fault, or with None release them."""
        self.write_line(msgspec.json.encode(launcher.HangFsync(fault_index)))
