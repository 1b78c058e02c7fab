"""What a fault does to a server or to phones. An effect starts on entry and ends on exit."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from fedlap.simulation.faults import disks
from fedlap.simulation.faults.cpu_throttle import CpuThrottle
from fedlap.simulation.fleet.spec import ClientFault
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.host.servers import Server
from fedlap.simulation.host.workers import Fleet
from fedlap.simulation.network.faults import ConnectionCut, SlowLink
from fedlap.simulation.results import FaultObserved
from fedlap.simulation.scenario import SERVER_ACTIONS, Fault

_REFILL_SECONDS = 0.02


def get_old_disk_path(server: Server, fault_index: int) -> Path:
    return server.data_directory.with_name(f"{server.name}.old-{fault_index}")


@dataclass(frozen=True)
class FaultEffects:
    index: int
    fault: Fault
    peer_addresses: Sequence[str]
    generator: random.Random
    writer: HistoryWriter

    @contextlib.asynccontextmanager
    async def affect_phones(self, fleet: Fleet, client_ids: Sequence[str]) -> AsyncIterator[None]:
        """The workers record the effects on their phones."""
        fault = self.fault
        assert fault.action not in SERVER_ACTIONS
        if fault.action != "partition":
            fleet.send_fault(
                ClientFault(
                    index=self.index,
                    action=fault.action,
                    client_ids=tuple(client_ids),
                    duration_seconds=fault.duration_seconds,
                )
            )
        addresses = fleet.list_addresses(client_ids)
        is_cut_off = fault.action in ("partition", "pause") and addresses
        async with self._cut_connections(addresses) if is_cut_off else contextlib.nullcontext():
            yield

    @contextlib.asynccontextmanager
    async def affect_server(self, server: Server) -> AsyncIterator[None]:
        match self.fault.action:
            case "partition":
                async with self._cut_connections([server.plan.address]):
                    yield
            case "slow_link":
                assert server.namespace is not None
                namespace = server.namespace
                async with self._impair_network(
                    lambda: SlowLink(namespace, self.peer_addresses, self.fault.link_mbit_s)
                ):
                    yield
            case "slow_cpu":
                throttle = CpuThrottle(server, self.fault.cpu_share)
                try:
                    yield
                finally:
                    self._record_effects(throttle.stop_throttling())
            case "hang_fsync":
                server.hang_fsync(self.index)
                yield
                server.hang_fsync(None)
            case "pause":
                self._record_effects(server.pid is not None)
                server.suspend_processes()
                yield
                server.resume_processes()
            case "fill_disk":
                async with self._fill_disk(server.data_directory):
                    yield
            case _:
                self._record_effects(server.pid is not None or self.fault.action != "kill")
                await server.kill_processes()
                damage_task = asyncio.create_task(asyncio.to_thread(self._damage_disk, server))
                yield
                await damage_task

    def _record_effects(self, effect_count: int) -> None:
        self.writer.write_record(FaultObserved(time.time(), self.index, int(effect_count)))

    def _cut_connections(self, addresses: Sequence[str]) -> contextlib.AbstractAsyncContextManager[None]:
        return self._impair_network(
            lambda: ConnectionCut(addresses, self.peer_addresses, self.fault.direction)
        )

    @contextlib.asynccontextmanager
    async def _impair_network(self, start: Callable[[], ConnectionCut | SlowLink]) -> AsyncIterator[None]:
        impairment = await asyncio.to_thread(start)
        try:
            yield
        finally:
            self._record_effects(impairment.count_packets())
        await asyncio.to_thread(impairment.repair_network)

    @contextlib.asynccontextmanager
    async def _fill_disk(self, directory: Path) -> AsyncIterator[None]:
        async def keep_disk_full() -> None:
            while True:
                await asyncio.sleep(_REFILL_SECONDS)
                disks.consume_free_space(directory)

        disks.shrink_private_disk(directory)
        disks.consume_free_space(directory)
        self._record_effects(1)
        refill_task = asyncio.create_task(keep_disk_full())
        try:
            yield
        finally:
            refill_task.cancel()
        disks.restore_free_space(directory)

    def _damage_disk(self, server: Server) -> None:
        action, directory = self.fault.action, server.data_directory
        copy_path = get_old_disk_path(server, self.index)
        if action == "restore_old_disk" and copy_path.exists():
            disks.copy_directory(copy_path, directory)
        elif action in ("wipe_disk", "restore_old_disk"):
            disks.wipe_directory(directory)
        elif action == "corrupt_disk":
            disks.corrupt_directory(directory, self.generator)
