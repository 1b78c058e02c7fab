"""A whole run on loopback, with seeded random faults and backups, and then a restore."""

import asyncio
import contextlib
import json
import math
import random
import shutil
import signal
import time
from collections.abc import Callable

from benchmarks.promise_check import backups, job
from benchmarks.promise_check.enrolment import EnrolledDevices, create_issuer
from benchmarks.promise_check.events import SiteLost, write_event
from benchmarks.promise_check.http_requests import CheckError, Requester, record_errors
from benchmarks.promise_check.job_histories import list_inactive_parties, split_history
from benchmarks.promise_check.operators import Operator
from benchmarks.promise_check.server import choose_triggers, record_damage, record_restart
from fedlap.codec.warm_up import compile_kernels
from fedlap.operations.cluster.changes import create_cluster
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    get_node_directory,
    list_topologies,
)
from fedlap.operations.custody.key_holders import PolicyOptions
from fedlap.protocol.operator_messages import NODE_STATUS_PATH
from fedlap.replication.state_files import read_record
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.audit.replicas import watch_replicas
from fedlap.simulation.audit.spools import watch_spools
from fedlap.simulation.faults import disks
from fedlap.simulation.faults.effects import FaultEffects, get_old_disk_path
from fedlap.simulation.history import ManifestAccepted
from fedlap.simulation.history_files import History, HistoryFollower, HistoryWriter
from fedlap.simulation.host.launcher import Trigger
from fedlap.simulation.host.processes import ChildProcess
from fedlap.simulation.host.servers import Server
from fedlap.simulation.results import FaultStarted
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import Fault, Scenario
from fedlap.simulation.scenario.plan import ServerPlan

_ACTIONS = ("kill", "kill", "pause", "pause", "wipe_disk", "restore_old_disk", "hang_fsync", "depose")
_STEP_ACTIONS = ("kill", "pause", "pause", "wipe_disk", "restore_old_disk")
_GROUPS = (
    *("coordinator leader",) * 4,
    *("key-holder leader", "coordinator", "key-holder", "aggregator", "device") * 2,
    *("coordinators", "key-holders", "devices", "all", "issuer", "issuer", "site", "site"),
)
_REPLICA_ROLES = ("coordinator", "key-holder")
_SITES = ("a", "b", "c")
_SITE_LOSS_INTERVAL_SECONDS = 60.0
_MAX_PROGRESS_WAIT_SECONDS = 15.0
_DEPOSED_SECONDS = 3.0
_RESTORED_SECONDS = 5.0
_TERMINATION_TIMEOUT_SECONDS = 20.0


class ClientProcess(ChildProcess):
    """Runs a command of this package."""

    def __init__(self, name: str, run: RunDirectory, *arguments: object) -> None:
        super().__init__(name, run.log_directory)
        self.arguments = [*map(str, arguments), str(run.results_directory)]
        self.data_directory = run.scratch_directory / name
        self.data_directory.mkdir(parents=True)
        self.fault_count = 0


Member = Server | ClientProcess


def _get_role_name(member: Member) -> str:
    return member.name.rpartition("-")[0]


class LocalRun:
    def __init__(
        self, run: RunDirectory, scenario: Scenario, base_port: int, has_planned_stops: bool
    ) -> None:
        self._actions = _ACTIONS + ("terminate", "terminate") * has_planned_stops
        self._run, self._scenario, self._random = run, scenario, random.Random(scenario.seed)
        self._directories = cluster, records = run.cluster_directory, run.results_directory
        self._writer, self._follower = HistoryWriter(records, "faults"), HistoryFollower(records)
        self._version_digests: set[str] = set()
        self._damaged_names: set[str] = set()
        self._damage_lock = asyncio.Lock()
        self._fault_tasks: asyncio.TaskGroup | None = None
        policy = scenario.create_policy()
        period = "month" if scenario.create_job_spec().periods else None
        options = PolicyOptions(policy.min_sum_size, 0, policy.job_epsilon, math.inf, period)
        create_cluster(
            cluster,
            str(scenario.cluster.coordinators),
            "3",
            base_port,
            policy_options=options,
            sites=",".join(_SITES),
        )
        job.write_profiles(cluster, scenario.fleet.clients_per_round)
        run.log_directory.mkdir()
        compile_kernels()  # Otherwise each process compiles them, which outlasts the timeouts.
        self._requesters = {
            role: Requester(cluster / name / "operator.toml")
            for role, name in zip(_REPLICA_ROLES, ("", KEY_HOLDER_DIRECTORY_NAME), strict=True)
        }
        self._members: list[Member] = []
        self._sites: dict[str, list[Member]] = {site: [] for site in _SITES}
        for peer in (peer for topology in list_topologies(cluster) for peer in topology.peers):
            role = peer.node_id.rpartition("-")[0].replace("-", "_")
            plan = ServerPlan(
                node_id=peer.node_id, role=role, host_index=0, address=peer.host, port=peer.port, url=peer.url
            )
            self._members.append(Server(plan, run, run.scratch_directory, None))
            self._sites[peer.site].append(self._members[-1])
        self._members.append(issuer := ClientProcess("issuer", run, "issuer", path := create_issuer(cluster)))
        issuer.data_directory = path / "data"
        issuer.data_directory.mkdir(exist_ok=True)
        for name in job.DEVICE_IDS:
            arguments = ("device", cluster / f"{name}.toml", run.scratch_directory / name)
            self._members.append(ClientProcess(name, run, *arguments))
        self._raw_clients = ClientProcess("raw-clients", run, "raw-clients", cluster)
        self._synthetic_clients = [
            ClientProcess(f"synthetic-{shard}", run, "synthetic-clients", cluster, shard)
            for shard in range(job.SYNTHETIC_SHARD_COUNT)
        ]

    async def run_jobs(self, fault_seconds: float) -> None:
        processes, records = (
            [*self._members, self._raw_clients, *self._synthetic_clients],
            self._directories[1],
        )
        replicas = {member.name: member.data_directory for member in self._list_members("coordinator")}
        with (
            watch_replicas(records, replicas),
            watch_spools(records, lambda: {item.name: item.pid for item in self._list_members("aggregator")}),
        ):
            async with asyncio.TaskGroup() as self._tasks:
                try:
                    for process in processes:
                        await self._start_process(process)
                    with contextlib.suppress(CheckError), record_errors(records):
                        await self._run_phases(fault_seconds)
                finally:
                    for process in processes:
                        await self._kill_process(process)

    async def _run_phases(self, fault_seconds: float) -> None:
        await job.submit_job(self._run.cluster_directory, self._scenario)
        async with Operator(*self._directories).send_random_commands():
            await run_until_first_exit(
                self._inject_faults(fault_seconds), EnrolledDevices(*self._directories).run_devices()
            )
            await asyncio.to_thread(self._wait_for_all_parties)
        await asyncio.to_thread(job.JobCollector(*self._directories).collect_evidence)
        await self._restore_backup()
        async with (operator := Operator(*self._directories)).send_random_commands():
            await asyncio.to_thread(operator.has_submitted.wait, job.STALL_LIMIT_SECONDS)
            await asyncio.sleep(min(fault_seconds, _RESTORED_SECONDS))
        await asyncio.to_thread(job.JobCollector(*self._directories).collect_evidence, should_replay=False)

    def _wait_for_all_parties(self) -> None:
        """A short run may not have reached each kind of client yet. The check reports one that is missing."""
        history, end_time = History(self._directories[1]), time.monotonic() + job.STALL_LIMIT_SECONDS
        while list_inactive_parties(split_history(history)) and time.monotonic() < end_time:
            time.sleep(1.0)
            history.read_new_records()

    def _list_members(self, prefix: str) -> list[Member]:
        return [member for member in self._members if member.name.startswith(prefix)]

    async def _start_process(self, member: Member) -> None:
        if isinstance(member, ClientProcess):
            await member.start_module(__package__, member.arguments)
        else:
            await asyncio.to_thread(record_restart, member.name, member.data_directory, self._directories[1])
            triggers = choose_triggers(member.plan.role, self._scenario.rounds, self._random)
            await member.start_server(triggers, (), self._inject_step_fault, self._tasks)

    async def _inject_step_fault(self, member: Server, trigger: Trigger) -> None:
        """A pause lasts long enough for an election, so the deposed leader continues from that step."""
        if self._fault_tasks is not None and not member.fault_count:
            member.send_signal(signal.SIGSTOP)
            self._start_fault(member, self._random.choice(_STEP_ACTIONS), 4.0, trigger.step)

    async def _kill_process(self, member: Member) -> None:
        if member.has_exited:
            with contextlib.suppress(CheckError), record_errors(self._directories[1]):
                raise CheckError(member.describe_exit())
        await member.kill_processes()

    async def _create_backup(self, coordinator: Member) -> None:
        """The coordinator may be paused, deposed or dead, and its disk may be replaced meanwhile."""
        path = self._run.root / "backups" / f"{time.time():.3f}"
        node_directory = get_node_directory(self._run.cluster_directory, coordinator.name)
        if not await asyncio.to_thread(backups.create_backup, node_directory, path, self._directories[1]):
            shutil.rmtree(path, ignore_errors=True)

    async def _restore_backup(self) -> None:
        """Lose all disks and restore a backup. The last coordinator gets a disk from before the backup."""
        coordinators, records = self._list_members("coordinator"), self._directories[1]
        paths = sorted((self._run.root / "backups").iterdir(), key=lambda path: read_record(path).position)
        for member in (self._raw_clients, *coordinators):
            await self._kill_process(member)
        for member in coordinators:
            record_damage(member.name, member.data_directory, records)
            disks.wipe_directory(member.data_directory)
        if len(coordinators) > 1:
            disks.copy_directory(self._run.root / "old-disk", coordinators[-1].data_directory)
        node_directory = get_node_directory(self._run.cluster_directory, coordinators[0].name)
        backups.restore_backup(self._random.choice(paths[len(paths) // 2 :]), node_directory, records)
        for member in (self._raw_clients, *coordinators):
            await self._start_process(member)

    async def _wait_for_versions(
        self, version_count: int, timeout_seconds: float = _MAX_PROGRESS_WAIT_SECONDS
    ) -> None:
        def count_versions() -> int:
            records = self._follower.iterate_new_records()
            self._version_digests.update(
                item.digest for item in records if isinstance(item, ManifestAccepted)
            )
            return len(self._version_digests)

        expected_count, end_time = (
            count_versions() + version_count,
            time.monotonic() + timeout_seconds,
        )
        while count_versions() < expected_count and time.monotonic() < end_time:
            await asyncio.sleep(0.05)

    async def _inject_faults(self, duration_seconds: float) -> None:
        """Faults overlap. Two of three wait for new versions first, so that they also hit a running job."""
        coordinators = self._list_members("coordinator")
        await self._kill_process(coordinators[-1])
        disks.copy_directory(coordinators[-1].data_directory, self._run.root / "old-disk")
        await self._start_process(coordinators[-1])
        await self._wait_for_versions(3)
        await self._create_backup(coordinators[0])
        end_time = time.monotonic() + duration_seconds
        async with asyncio.TaskGroup() as tasks:
            self._fault_tasks = tasks
            while time.monotonic() < end_time:
                await self._wait_for_versions(self._random.choice((0, 2, 4)))
                await asyncio.sleep(self._random.uniform(0, 1))
                action, group = self._random.choice(self._actions), self._random.choice(_GROUPS)
                if action == "depose":
                    await self._depose_leader(self._random.choice(_REPLICA_ROLES[:1] + _REPLICA_ROLES))
                    continue
                if self._random.random() < 0.3:
                    tasks.create_task(self._create_backup(self._random.choice(coordinators)))
                for member in await self._choose_members(group):
                    can_hang = action != "hang_fsync" or await self._fetch_replica_role(member)
                    if not member.fault_count:
                        self._start_fault(
                            member, action if can_hang else "pause", self._random.uniform(0.2, 4)
                        )
            self._fault_tasks = None
        for _ in range(
            math.ceil(duration_seconds / _SITE_LOSS_INTERVAL_SECONDS) if len(coordinators) > 1 else 0
        ):
            await self._lose_site()

    async def _lose_site(self) -> None:
        """While a site is excluded, restart a remaining replica of each role. Disks may be old or empty."""
        await self._wait_for_replicas()
        site = self._random.choice(list(self._sites.values()))
        self._writer.flush_records(FaultStarted(time.time(), 0, "lose site", tuple(x.name for x in site)))
        for member in site:
            await self._kill_process(member)
        survivors, unexcluded_ids = [], []
        for role in _REPLICA_ROLES:
            replicas = self._list_members(role)
            remaining = [member for member in replicas if member not in site]
            survivors.append(self._random.choice(remaining))
            if len(remaining) == len(replicas) // 2 + 1:
                lacking = await self._wait_for_statuses(remaining, lambda x: x.get("is_exclusion_complete"))
                unexcluded_ids += [member.name for member in replicas if lacking and member in site]
        await self._restart_members(survivors)
        restart_time = time.time()
        await self._wait_for_versions(3, job.STALL_LIMIT_SECONDS)
        return_time = time.time()
        await self._restart_members(site)
        unready_ids = await self._wait_for_replicas()
        event = SiteLost(time.time(), restart_time, return_time, tuple(unexcluded_ids), unready_ids)
        write_event(self._directories[1], event)

    async def _restart_members(self, members: list[Member]) -> None:
        for member in members:
            await self._kill_process(member)
        for member in members:
            member.fault_count += 1
        actions = ("kill", "wipe_disk", "restore_old_disk")
        await asyncio.gather(
            *(self._inject_fault(x, self._random.choice(actions), 0.0, "site") for x in members)
        )

    async def _wait_for_replicas(self) -> tuple[str, ...]:
        replicas = [member for role in _REPLICA_ROLES for member in self._list_members(role)]
        return await self._wait_for_statuses(
            replicas, lambda status: status["role"] != "recovering" and not status.get("excluded_ids")
        )

    async def _wait_for_statuses(
        self, replicas: list[Member], predicate: Callable[[dict], bool]
    ) -> tuple[str, ...]:
        """Return the names of the replicas whose status does not meet `predicate` after the stall limit."""
        end_time = time.monotonic() + job.STALL_LIMIT_SECONDS
        while True:
            for member in (member for member in replicas if member.has_exited):
                raise CheckError(member.describe_exit())
            statuses = {member.name: await self._fetch_replica_status(member) for member in replicas}
            names = tuple(name for name, status in statuses.items() if not (status and predicate(status)))
            if not names or time.monotonic() > end_time:
                return names
            await asyncio.sleep(0.2)

    def _start_fault(self, member: Member, action: str, duration_seconds: float, step: str = "") -> None:
        member.fault_count += 1
        self._fault_tasks.create_task(self._inject_fault(member, action, duration_seconds, step))

    async def _depose_leader(self, role: str) -> None:
        """Pause a leader and one aggregator until they are behind. Then only they run, as in a partition."""
        if not (leaders := await self._choose_members(f"{role} leader")):
            return
        minority = [leaders[0], *await self._choose_members("aggregator")]
        fault_tasks, self._fault_tasks = self._fault_tasks, None
        self._writer.flush_records(FaultStarted(time.time(), 0, "depose", (leaders[0].name,)))
        for member in minority:
            member.send_signal(signal.SIGSTOP)
        await self._wait_for_versions(4)
        servers = self._list_members(role) + self._list_members("aggregator")
        majority = [member for member in servers if member not in minority and not member.fault_count]
        for member in majority:
            member.send_signal(signal.SIGSTOP)
        for member in minority:
            member.send_signal(signal.SIGCONT)
        await asyncio.sleep(_DEPOSED_SECONDS)
        if role == "coordinator":
            await self._create_backup(leaders[0])
        for member in majority:
            member.send_signal(signal.SIGCONT)
        self._fault_tasks = fault_tasks

    async def _choose_members(self, group: str) -> list[Member]:
        if group.endswith(" leader"):
            replicas = self._list_members(group.split()[0])
            members = [member for member in replicas if await self._fetch_replica_role(member) == "leader"]
        elif group == "site":
            members = self._random.choice(list(self._sites.values()))
        elif group == "all" or group.endswith("s"):
            members = self._list_members("" if group == "all" else group[:-1])
        else:
            members = [self._random.choice(self._list_members(group))]
        return [member for member in self._random.sample(members, len(members)) if not member.fault_count]

    async def _fetch_replica_role(self, member: Member) -> str | None:
        return (await self._fetch_replica_status(member) or {}).get("role")

    async def _fetch_replica_status(self, member: Member) -> dict | None:
        """Return what a replica without a fault reports, if it answers."""
        if member.fault_count or (requester := self._requesters.get(_get_role_name(member))) is None:
            return None
        status, body = await asyncio.to_thread(
            requester.send_request, "GET", member.plan.url + NODE_STATUS_PATH
        )
        return json.loads(body)["replica"] if status == 200 else None

    async def _limit_action(self, member: Member, action: str) -> str:
        """Keep the damaged replicas of a role a minority, as the fault model requires. Mark a new one."""
        if _get_role_name(member) not in _REPLICA_ROLES or not action.endswith("_disk"):
            return action
        replicas = self._list_members(_get_role_name(member))
        for other in replicas:
            if other.name in self._damaged_names and await self._fetch_replica_role(other) not in (
                None,
                "recovering",
            ):
                self._damaged_names.remove(other.name)
        if (
            sum(other.name in self._damaged_names or other is member for other in replicas)
            > len(replicas) // 2
        ):
            return "kill"
        self._damaged_names.add(member.name)
        return action

    async def _inject_fault(self, member: Member, action: str, duration_seconds: float, step: str) -> None:
        async with self._damage_lock:
            action = await self._limit_action(member, action)
        label = f"{action} at {step}" if step else action
        self._writer.flush_records(FaultStarted(time.time(), 0, label, (member.name,)))
        if action == "terminate":
            action = "kill"
            if not member.has_exited:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(member.terminate_process(), _TERMINATION_TIMEOUT_SECONDS)
                await member.kill_processes()
        if is_killed := action not in ("pause", "hang_fsync"):
            await self._kill_process(member)
            if action == "kill":
                await asyncio.to_thread(
                    disks.copy_directory, member.data_directory, get_old_disk_path(member, 0)
                )
            else:
                await asyncio.to_thread(
                    record_damage, member.name, member.data_directory, self._directories[1]
                )
        async with FaultEffects(0, Fault(1, action=action), (), self._random, self._writer).affect_server(
            member
        ):
            seconds = {"pause": duration_seconds, "hang_fsync": 3 * duration_seconds}
            await asyncio.sleep(seconds.get(action, duration_seconds / 2 + 0.5))
        if is_killed:
            await self._start_process(member)
        member.fault_count -= 1
