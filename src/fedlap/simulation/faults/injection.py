"""Injection and repair of a scenario's faults on the servers and phones of one host."""

import asyncio
import contextlib
import dataclasses
import random
import time
from collections.abc import AsyncIterator, Mapping, Sequence

from fedlap.protocol.operator_messages import JobStatus
from fedlap.simulation.audit.masking import list_sum_ranges
from fedlap.simulation.audit.sampling import MAX_SMALL_BLOCK_PARAMETERS, UploadOrder
from fedlap.simulation.faults import disks, schedule
from fedlap.simulation.faults.effects import FaultEffects, get_old_disk_path
from fedlap.simulation.faults.rolling_restart import restart_in_turn
from fedlap.simulation.faults.schedule import FaultGroup
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.host.job_monitor import JobMonitor
from fedlap.simulation.host.launcher import Trigger
from fedlap.simulation.host.servers import Server
from fedlap.simulation.host.workers import Fleet
from fedlap.simulation.results import FaultObserved, FaultStarted
from fedlap.simulation.scenario import Fault
from fedlap.simulation.scenario.plan import RunPlan

# An old disk is a copy from this many rounds before its fault.
_OLD_DISK_AGE_ROUNDS = 5
# Hosts that fire from the job's status wait this long, so that all of them have seen it and the same leader.
_OBSERVATION_DELAY_SECONDS = 2.0

_Effect = contextlib.AbstractAsyncContextManager[None]


class FaultInjector:
    def __init__(
        self,
        plan: RunPlan,
        servers: Mapping[str, Server],
        fleet: Fleet,
        monitor: JobMonitor,
        writer: HistoryWriter,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._plan, self._servers, self._fleet = plan, servers, fleet
        self._monitor, self._writer, self._tasks = monitor, writer, tasks
        self._faults = plan.scenario.faults
        self._pending_groups = schedule.create_fault_groups(plan)
        self._sum_ranges = _list_audited_sums(plan)
        self._copied_fault_indices: set[int] = set()

    @property
    def needs_status(self) -> bool:
        """Whether a fault can hit this host."""
        has_phone_fault = self._fleet.phone_count and any(fault.target == "clients" for fault in self._faults)
        return bool(has_phone_fault or self._list_local_candidates(self._faults))

    async def start_servers(self) -> None:
        for server in self._list_local_candidates([f for f in self._faults if f.action == "fill_disk"]):
            disks.mount_private_disk(server.data_directory)
        for server in self._servers.values():
            await self._start_server(server)

    async def observe_status(self, status: JobStatus) -> None:
        """Copy the disks that later faults restore, and fire the groups that no local step triggers."""
        if not self.needs_status:
            return
        for index, fault in enumerate(self._faults):
            is_due = status.latest_version >= fault.round - _OLD_DISK_AGE_ROUNDS
            if fault.action == "restore_old_disk" and is_due and index not in self._copied_fault_indices:
                self._copied_fault_indices.add(index)
                for server in self._list_local_candidates([fault]):
                    copy_path = get_old_disk_path(server, index)
                    await asyncio.to_thread(disks.copy_directory, server.data_directory, copy_path)
        for group in list(self._pending_groups):
            if not group.reporter_ids and group.is_due(status):
                self._pending_groups.remove(group)
                self._tasks.create_task(self._fire_group(group, None))
            elif self._is_shared_with_other_hosts(group) and status.latest_version == group.round - 1:
                # The fault belongs to the round's first leader. Its successor repeats the step.
                leader_id = await self._monitor.find_leader(group.reporter_role)
                if group in self._pending_groups:
                    self._pending_groups.remove(group)
                    if leader_id in self._servers:
                        self._pending_groups.append(dataclasses.replace(group, reporter_ids=(leader_id,)))

    def _is_shared_with_other_hosts(self, group: FaultGroup) -> bool:
        return 0 < len(self._servers.keys() & group.reporter_ids) < len(group.reporter_ids)

    def _list_local_candidates(self, faults: Sequence[Fault]) -> list[Server]:
        node_ids = {name for fault in faults for name in schedule.list_candidates(self._plan, fault.target)}
        return [server for server in self._servers.values() if server.name in node_ids]

    async def _start_server(self, server: Server) -> None:
        triggers = [group.trigger for group in self._pending_groups if server.name in group.reporter_ids]
        await server.start_server(triggers, self._sum_ranges, self._handle_trigger, self._tasks)

    async def _handle_trigger(self, reporter: Server, trigger: Trigger) -> None:
        for group in [group for group in self._pending_groups if group.trigger == trigger]:
            self._pending_groups.remove(group)
            await self._fire_group(group, reporter)

    async def _fire_group(self, group: FaultGroup, reporter: Server | None) -> None:
        """Return once all of the group's faults are in force."""
        leader_ids = [
            reporter.name
            if reporter and reporter.plan.role == role
            else await self._monitor.find_leader(role)
            for role in schedule.list_required_leaders([self._faults[index] for index in group.fault_indices])
        ]
        if reporter is None:
            await asyncio.sleep(_OBSERVATION_DELAY_SECONDS)
        faulty_ids = {server.name for server in self._servers.values() if reporter and server.fault_count}
        timed_effects: list[tuple[_Effect, float]] = []
        for index in group.fault_indices:
            fault = self._faults[index]
            target_ids = schedule.choose_targets(
                self._plan, index, leader_ids, reporter.name if reporter else None, faulty_ids
            )
            faulty_ids.update(target_ids)
            peer_addresses = schedule.choose_peer_addresses(self._plan, index, leader_ids, target_ids)
            generator = schedule.create_generator(self._plan, index)
            effects = FaultEffects(index, fault, peer_addresses, generator, self._writer)
            if fault.target == "clients":
                target_ids = await self._choose_phones(fault, generator)
                contexts = [effects.affect_phones(self._fleet, target_ids)]
            elif fault.action == "rolling_restart":
                self._tasks.create_task(self._restart_servers(index, target_ids))
                target_ids, contexts = [node_id for node_id in target_ids if node_id in self._servers], []
            else:
                target_ids = [node_id for node_id in target_ids if node_id in self._servers]
                contexts = [self._affect_server(effects, self._servers[name]) for name in target_ids]
            if target_ids:
                step = group.trigger.step if reporter else group.phase
                self._writer.write_record(FaultStarted(time.time(), index, step, tuple(target_ids)))
                timed_effects += [(context, fault.duration_seconds) for context in contexts]
        events = [asyncio.Event() for _ in timed_effects]
        for (effect, duration_seconds), is_in_force in zip(timed_effects, events, strict=True):
            self._tasks.create_task(_hold_effect(effect, duration_seconds, is_in_force))
        await asyncio.gather(*(is_in_force.wait() for is_in_force in events))

    async def _choose_phones(self, fault: Fault, generator: random.Random) -> list[str]:
        """Return this host's share of the fault's phones, first those of the fault's round."""
        await self._fleet.follow_history()
        active_ids = self._fleet.list_active_phones(fault.round)
        client_ids = self._fleet.list_client_ids()
        generator.shuffle(client_ids)
        client_ids.sort(key=lambda client_id: client_id not in active_ids)
        return client_ids[: -(-fault.count * len(client_ids) // self._plan.scenario.fleet.population)]

    async def _restart_servers(self, fault_index: int, node_ids: Sequence[str]) -> None:
        async def restart_if_local(node_id: str) -> None:
            if (server := self._servers.get(node_id)) is not None:
                async with self._track_fault(server):
                    await server.terminate_process()
                self._writer.write_record(FaultObserved(time.time(), fault_index, 1))

        targets = [server for server in self._plan.servers if server.node_id in node_ids]
        delay_seconds = _OBSERVATION_DELAY_SECONDS if self._plan.host_addresses else 0.0
        await restart_in_turn(targets, self._monitor, restart_if_local, delay_seconds)

    @contextlib.asynccontextmanager
    async def _affect_server(self, effects: FaultEffects, server: Server) -> AsyncIterator[None]:
        async with self._track_fault(server), effects.affect_server(server):
            yield

    @contextlib.asynccontextmanager
    async def _track_fault(self, server: Server) -> AsyncIterator[None]:
        server.fault_count += 1
        yield
        server.fault_count -= 1
        # A supervisor would also restart a server that a full or hung disk has ended.
        if server.pid is None and not server.fault_count:
            await server.kill_processes()
            await self._start_server(server)


def _list_audited_sums(plan: RunPlan) -> tuple[tuple[int, int], ...]:
    """Return the ranges of a round's sums that the audit samples, or nothing if it needs all."""
    parameter_count = plan.scenario.model.block_parameters
    if parameter_count <= MAX_SMALL_BLOCK_PARAMETERS:
        return ()
    stripe_counts = {plan.create_job_descriptor(name).stripe_count for name in plan.scenario.list_job_ids()}
    orders = [UploadOrder(parameter_count, stripe_count) for stripe_count in stripe_counts]
    return tuple(sorted({item for order in orders for item in list_sum_ranges(order, order.sampled_chunks)}))


async def _hold_effect(effect: _Effect, duration_seconds: float, is_in_force: asyncio.Event) -> None:
    async with effect:
        is_in_force.set()
        await (asyncio.sleep(duration_seconds) if duration_seconds else asyncio.Future())
