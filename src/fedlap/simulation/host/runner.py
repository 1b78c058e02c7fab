"""The runner of one host: starts its servers and workers, follows the job and writes the host's result.

Usage: python -m fedlap.simulation.host.runner OPTIONS_JSON

The process is the router of its namespaces. It prints one Progress per line, reads one RunStage per line,
and stops at the end of its input.
"""

import asyncio
import contextlib
import socket
import sys
import time
from collections.abc import Mapping
from pathlib import Path
from typing import get_args

import msgspec

from fedlap.operations.cluster.provisioning import KEY_HOLDER_DIRECTORY_NAME, OPERATOR_PROFILE_NAME
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import FedlapError
from fedlap.runtime.node import raise_open_file_limit
from fedlap.simulation import real_training
from fedlap.simulation.audit.replicas import watch_replicas
from fedlap.simulation.audit.spools import watch_spools
from fedlap.simulation.faults.injection import FaultInjector
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.host.collection import RunStage
from fedlap.simulation.host.job_monitor import REMOTE_START_TIMEOUT_SECONDS, JobMonitor
from fedlap.simulation.host.processes import ChildProcess
from fedlap.simulation.host.servers import Server
from fedlap.simulation.host.usage import UsageSampler, read_interface_traffic
from fedlap.simulation.host.workers import Fleet, compute_final_timeout
from fedlap.simulation.network import relay
from fedlap.simulation.network.namespaces import Router
from fedlap.simulation.network.shaping import compute_max_segment_count
from fedlap.simulation.network.sites import connect_sites, read_cross_site_bytes, require_round_trip
from fedlap.simulation.progress import Progress
from fedlap.simulation.results import (
    HOST_FILE_PREFIX,
    HostFinished,
    HostReady,
    JobSubmitted,
    SiteTrafficSampled,
)
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import JOB_ID
from fedlap.simulation.scenario.plan import ServerRole
from fedlap.transport.config import load_access_profile

_SAMPLE_SECONDS = 0.5


class HostOptions(msgspec.Struct, frozen=True, kw_only=True):
    run_directory: str
    host_index: int
    data_directory: str
    """Parent of the servers' data directories."""
    submit_delay_seconds: float
    host_namespace_path: str
    """The network namespace in which the other hosts are reachable."""


class _RunEndedError(Exception):
    """Ends the runner's task group."""


class HostRunner:
    def __init__(self, options: HostOptions, exit_stack: contextlib.ExitStack) -> None:
        self._options = options
        self._run = run = RunDirectory(Path(options.run_directory))
        self._plan = plan = run.load_plan()
        self._writer = exit_stack.enter_context(HistoryWriter(run.results_directory, HOST_FILE_PREFIX))
        self._reached_stages = {stage: asyncio.Event() for stage in get_args(RunStage)}
        self._router = None
        if plan.needs_router(options.host_index):
            self._router = Router(exit_stack, compute_max_segment_count(plan.compute_slowest_link_rate()))
        self._servers = {
            server.node_id: Server(
                server,
                run,
                Path(options.data_directory),
                self._router.create_namespace(plan.servers.index(server)) if self._router else None,
            )
            for server in plan.list_servers(options.host_index)
        }
        if (cluster := plan.scenario.cluster).sites > 1 and self._router:
            connect_sites(
                exit_stack, plan.list_site_addresses(), cluster.site_round_trip_ms, cluster.site_mbit_s
            )
        self._fleet = Fleet(run, plan, options.host_index, self._router)
        self._relays: list[ChildProcess] = []
        self._samplers = [self._create_sampler(server) for server in self._servers.values()]
        if self._fleet.phone_count:
            name, directory = f"fleet-{options.host_index}", run.scratch_directory / "fleet"
            self._samplers.append(
                UsageSampler(name, "fleet", self._fleet.workers, directory, self._fleet.read_traffic)
            )

    async def run_host(self) -> None:
        profile, key_holder_profile = (
            load_access_profile(self._run.cluster_directory / name / OPERATOR_PROFILE_NAME)
            for name in ("", KEY_HOLDER_DIRECTORY_NAME)
        )
        replicas = {
            server.name: server.data_directory
            for server in self._servers.values()
            if server.plan.role == "coordinator"
        }
        messages = []
        aggregators = [server for server in self._servers.values() if server.plan.role == "aggregator"]
        directory = self._run.results_directory
        with (
            watch_replicas(directory, replicas),
            watch_spools(directory, lambda: {server.name: server.pid for server in aggregators}),
        ):
            try:
                async with (
                    OperatorClient(profile) as operator,
                    OperatorClient(key_holder_profile) as key_holder_operator,
                    asyncio.TaskGroup() as tasks,
                ):
                    tasks.create_task(self._read_stages())
                    tasks.create_task(self._watch_processes())
                    await self._run_job({"coordinator": operator, "key_holder": key_holder_operator}, tasks)
                    raise _RunEndedError
            except* _RunEndedError:
                pass
            except* FedlapError as errors:
                messages = _list_messages(errors)
                _print_progress(Progress(f"failed: {'; '.join(messages)}"))
            finally:
                await asyncio.to_thread(self._take_samples, is_final=True)
                await self._fleet.stop_workers()
                for child in (*self._relays, *self._servers.values()):
                    await child.kill_processes()
        self._writer.write_record(HostFinished(time.time(), self._options.host_index, tuple(messages)))

    async def _run_job(
        self, operators: Mapping[ServerRole, OperatorClient], tasks: asyncio.TaskGroup
    ) -> None:
        plan, fleet, monitor = self._plan, self._fleet, JobMonitor(operators, self._plan)
        injector = FaultInjector(plan, self._servers, fleet, monitor, self._writer, tasks)
        _print_progress(Progress("starting servers and clients"))
        await injector.start_servers()
        if self._router is not None and plan.host_addresses:
            await self._start_relays(self._router)
        await fleet.start_workers()
        self._writer.write_record(HostReady(time.time(), self._options.host_index))
        if plan.host_addresses:
            _print_progress(Progress("waiting for the other hosts"))
            if not await self._wait_for_stage("ready", REMOTE_START_TIMEOUT_SECONDS):
                raise FedlapError(f"not every host was ready within {REMOTE_START_TIMEOUT_SECONDS:g} s")
            await asyncio.to_thread(self._check_site_distances)
        else:
            await monitor.wait_for_cluster()
            await fleet.start_phones()
        if self._options.host_index == 0:
            await asyncio.sleep(self._options.submit_delay_seconds)
            _print_progress(Progress("submitting the job"))
            await monitor.wait_for_cluster()
            self._writer.write_record(JobSubmitted(time.time(), JOB_ID))
            await monitor.submit_job(self._run, JOB_ID)
        await self._follow_job(monitor, injector, tasks)
        _print_progress(Progress("waiting for the clients to verify the last version"))
        if fleet.phone_count:
            await fleet.wait_for_final_version()
        else:
            await self._wait_for_stage("phones_finished", compute_final_timeout(plan))
        if not plan.scenario.is_synthetic:
            _print_progress(Progress("exporting the model"))
            await fleet.stop_workers()
            await real_training.export_models(operators["coordinator"], self._run)

    async def _follow_job(
        self, monitor: JobMonitor, injector: FaultInjector, tasks: asyncio.TaskGroup
    ) -> None:
        scenario = self._plan.scenario
        waiting_ids = scenario.list_job_ids()[1:]
        have_phones_started = not self._plan.host_addresses
        is_urgent = self._options.host_index == 0 or injector.needs_status
        async for status in monitor.follow_job(is_urgent):
            if not have_phones_started:
                # Idle check-ins would slow the submission of a large model, and then sleep through its start.
                have_phones_started = True
                await self._fleet.start_phones()
            if self._options.host_index == 0:
                monitor.record_summaries(status, self._writer)
                open_round = max([status.latest_version, *(item.round for item in status.open_rounds)])
                for job_id in [name for name in waiting_ids if scenario.get_start_round(name) <= open_round]:
                    waiting_ids.remove(job_id)
                    tasks.create_task(monitor.run_other_job(self._run, job_id, self._writer))
            _print_progress(Progress("training", status))
            await injector.observe_status(status)
            await self._fleet.follow_history()

    def _check_site_distances(self) -> None:
        site_indices = {server.plan.site_index for server in self._servers.values()}
        for server in self._plan.servers:
            if site_indices - {server.site_index}:
                require_round_trip(
                    server.address, server.port, self._plan.scenario.cluster.site_round_trip_ms
                )

    async def _start_relays(self, router: Router) -> None:
        endpoints = [(socket.gethostbyname(server.address), server.port) for server in self._plan.servers]
        router.add_local_addresses({address for address, _ in endpoints})
        arguments = [self._options.host_namespace_path, *(f"{address}:{port}" for address, port in endpoints)]
        for index in self._plan.list_workers(self._options.host_index):
            self._relays.append(ChildProcess(f"relay-{index + 1}", self._run.log_directory))
            await self._relays[-1].start_module(relay.__name__, arguments)

    async def _watch_processes(self) -> None:
        while True:
            await asyncio.to_thread(self._take_samples)
            healthy_servers = [server for server in self._servers.values() if not server.fault_count]
            for child in (*healthy_servers, *self._fleet.workers, *self._relays):
                if child.has_exited:
                    raise FedlapError(child.describe_exit())
            await asyncio.sleep(_SAMPLE_SECONDS)

    def _take_samples(self, is_final: bool = False) -> None:
        for sampler in self._samplers:
            self._writer.write_record(sampler.take_sample(is_final))
        if self._plan.scenario.cluster.sites > 1 and self._plan.is_isolated:
            self._writer.write_record(SiteTrafficSampled(time.time(), read_cross_site_bytes()))

    def _create_sampler(self, server: Server) -> UsageSampler:
        def read_traffic() -> tuple[int, int]:
            if server.namespace is not None:
                return server.namespace.read_traffic()
            # Servers that share an interface get equal shares of its traffic.
            received_bytes, sent_bytes = read_interface_traffic(socket.gethostbyname(server.plan.address))
            return received_bytes // len(self._servers), sent_bytes // len(self._servers)

        return UsageSampler(server.name, server.plan.role, [server], server.data_directory, read_traffic)

    async def _wait_for_stage(self, stage: RunStage, timeout_seconds: float) -> bool:
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(self._reached_stages[stage].wait(), timeout_seconds)
        return False

    async def _read_stages(self) -> None:
        reader = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
        )
        async for line in reader:
            stages = list(self._reached_stages)
            for stage in stages[: stages.index(line.decode().strip()) + 1]:
                self._reached_stages[stage].set()
        raise FedlapError("the run was interrupted")


def _list_messages(error: BaseException) -> list[str]:
    if isinstance(error, BaseExceptionGroup):
        return [message for member in error.exceptions for message in _list_messages(member)]
    return [str(error)]


def _print_progress(progress: Progress) -> None:
    with contextlib.suppress(BrokenPipeError):
        print(encode_message(progress).decode(), flush=True)


def main() -> None:
    raise_open_file_limit()
    with contextlib.ExitStack() as exit_stack:
        asyncio.run(HostRunner(decode_message(sys.argv[1], HostOptions), exit_stack).run_host())


if __name__ == "__main__":
    main()
