"""A whole service in one event loop: coordinators, key holders, aggregators, clients and an operator."""

import asyncio
import functools
import logging
import math
import random
import shutil
import tempfile
import traceback
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from fedlap import failpoints
from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster.diagnosis import diagnose_cluster
from fedlap.operations.cluster.provisioning import (
    create_access_profile,
    get_node_directory,
    initialise_cluster,
)
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.job import JobSpec
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.replication.service import ReplicationService
from fedlap.runtime.config import PeerConfig, update_node_settings
from tests.deterministic.checks import Checker
from tests.deterministic.clients import UPDATE_RMS, ClientProgram
from tests.deterministic.environment import replace_environment
from tests.deterministic.hosts import Host, get_current_process
from tests.deterministic.network import Network
from tests.replication.simulation.virtual_loop import VirtualLoop
from tests.support.trainer import submit_tiny_job

JOB_ID = "job"
LOCAL_STEPS = 10
SPOOL_LIMIT_BYTES = 12_624
"""Room for one update with upload_bits = 8."""
_PROGRAMS = {"coordinator": run_coordinator, "key-holder": run_key_holder, "aggregator": run_aggregator}


@dataclass(frozen=True)
class Settings:
    upload_bits: int | str = "auto"
    """With 8, the job trains only some of the stripes."""
    policy: PrivacyPolicy = PrivacyPolicy(min_sum_size=2, max_epsilon="inf")  # noqa: RUF009
    median_example_count: float = math.inf
    """Examples per client are log-normal with sigma 1."""
    rounds: int = 8
    train_seconds: float = 8.0
    client_count: int = 6
    clients_per_round: int = 4
    hung_client_count: int = 0
    """The first clients, which check in before the others and never finish loading the model."""
    aggregator_count: int = 3
    parameter_count: int = 8192
    coordinator_count: int = 3
    key_holder_count: int = 1
    site_round_trip_seconds: float = 0.0
    other_jobs: tuple[dict, ...] = ()
    """The JobSpec fields of the jobs "other-0", "other-1", ..., which run beside JOB_ID."""


DEFAULT_SETTINGS = Settings()
PRODUCTION_SETTINGS = Settings(
    key_holder_count=3,
    policy=PrivacyPolicy(),
    client_count=130,
    clients_per_round=100,
    median_example_count=7,
)
"""The default policy: sums of at least 100, and noise. Most clients have fewer examples than steps."""


class Cluster:
    def __init__(self, directory, seed, settings):
        self.directory = directory
        self.settings = settings
        self.random = random.Random(seed)
        self.network = Network(self.random)
        self.network.site_round_trip_seconds = settings.site_round_trip_seconds
        self.checker = Checker(self)
        self.event_counts = Counter()
        self.step_handlers = []
        """Coroutine functions of (host, step, round), called at every named step."""
        self.replicas = {}
        """The latest ReplicationService of each host, for the choice of a fault's target only."""
        self.client_programs = {}
        self.snapshots = {}
        self.job_ids = []
        self.concurrent_job_ids = set()
        """The jobs between which a client may go back and forth."""
        self.log_lines = []

    def list_hosts(self, role):
        return [host for name, host in self.network.hosts.items() if name.startswith(role)]

    def get_data_directory(self, host):
        return get_node_directory(self.directory, host.name) / "data"

    def find_leader(self, role="coordinator"):
        """Return the host that leads in the highest epoch, or None."""
        statuses = {
            host: self.replicas[host].get_status() for host in self.list_hosts(role) if host in self.replicas
        }
        leaders = [host for host, status in statuses.items() if status.role == "leader" and host.is_running]
        return max(leaders, key=lambda host: statuses[host].promised_epoch, default=None)

    async def start_servers(self):
        counts = {
            "coordinator": self.settings.coordinator_count,
            "aggregator": self.settings.aggregator_count,
            "key-holder": self.settings.key_holder_count,
        }
        peers = {
            role: [
                PeerConfig(
                    name,
                    name,
                    7400,
                    replication_port=0 if role == "aggregator" else 7415,
                    site=self.network.get_site(name),
                )
                for name in (f"{role}-{index + 1}" for index in range(count))
            ]
            for role, count in counts.items()
        }
        initialise_cluster(self.directory, *peers.values(), self.settings.policy)
        for role, run_node in _PROGRAMS.items():
            for peer in peers[role]:
                node_directory = get_node_directory(self.directory, peer.node_id)
                update_node_settings(node_directory, thread_limit=2)
                self._add_host(peer.node_id, functools.partial(run_node, node_directory)).start_process()
        self._add_host("operator", asyncio.Event().wait).start_process()
        self.operator_profile = create_access_profile(self.directory, "operator", "operator")
        self.operator = OperatorClient(self.operator_profile, retry_seconds=60)

    async def start_job(self, job_id=JOB_ID, **spec_fields):
        settings = self.settings
        spec = JobSpec(
            rounds=settings.rounds,
            clients_per_round=settings.clients_per_round,
            local_steps=LOCAL_STEPS,
            upload_bits=settings.upload_bits,
            update_rms=UPDATE_RMS,
        )
        directory = self.directory / "model"
        self.job_ids.append(job_id)
        self.checker.record_submission(job_id)
        await self.run_as_operator(
            submit_tiny_job(
                self.operator, directory, replace(spec, **spec_fields), job_id, 2, settings.parameter_count
            )
        )

    async def start_concurrent_job(self, job_id, **spec_fields):
        self.concurrent_job_ids |= {JOB_ID, job_id}
        await self.start_job(job_id, **spec_fields)

    async def start_clients(self):
        for index in range(self.settings.client_count):
            name = f"client-{index}"
            program = self.client_programs[name] = ClientProgram(
                name,
                index,
                create_access_profile(self.directory, "device", name),
                self.directory / name,
                self.settings.train_seconds / LOCAL_STEPS * self.random.uniform(0.95, 1.05),
                functools.partial(self.checker.observe_client_event, name),
                is_load_hung=index < self.settings.hung_client_count,
                example_count=self.settings.median_example_count * random.Random(index).lognormvariate(0, 1),
            )
            self._add_host(name, program.run).start_process()
            await asyncio.sleep(2.0 if index + 1 == self.settings.hung_client_count else 0.01)

    async def start(self):
        await self.start_servers()
        await self.start_job()
        for index, spec_fields in enumerate(self.settings.other_jobs):
            await self.start_concurrent_job(f"other-{index}", **spec_fields)
        await self.start_clients()

    def run_as_operator(self, coroutine):
        return self.network.hosts["operator"].process.start_task(coroutine)

    async def get_status(self, job_id=JOB_ID):
        return await self.run_as_operator(self.operator.get_job(job_id))

    async def diagnose(self):
        """Return what `fedlap cluster status` reports."""
        return diagnose_cluster(await self.run_as_operator(self.operator.get_node_statuses()))

    async def wait_until(self, condition, timeout_seconds):
        """Return whether `condition` became true. A violation ends the wait."""
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        while (
            not condition() and not self.checker.violations and asyncio.get_running_loop().time() < deadline
        ):
            await asyncio.sleep(0.1)
        return bool(condition())

    async def wait_for_version(self, version, timeout_seconds=300.0, job_id=JOB_ID):
        """Wait until a client has received `version`."""
        if not await self.wait_until(
            lambda: self.checker.get_announced_version(job_id) >= version, timeout_seconds
        ):
            self.checker.report(
                "progress", f"{job_id}@{version} was not announced within {timeout_seconds} s"
            )

    async def finish_job(self, job_id=JOB_ID):
        rounds = self.settings.rounds
        await self.wait_for_version(rounds, 60 + 4 * rounds * self.settings.train_seconds, job_id)
        if not self.checker.violations:
            self.checker.check_final_status(await self.get_status(job_id))

    async def kill_host(self, host):
        self.replicas.pop(host, None)
        await host.kill_process()

    def cut_links(self, clients, servers):
        """Drop the connections that `clients` open to `servers`. Return the function that restores them."""
        links = {(client, server) for client in clients for server in servers} - self.network.cuts
        self.network.cuts |= links
        return lambda: self.network.cuts.difference_update(links)

    def partition_hosts(self, hosts, other_hosts):
        restore_outgoing, restore_incoming = (
            self.cut_links(hosts, other_hosts),
            self.cut_links(other_hosts, hosts),
        )
        return lambda: (restore_outgoing(), restore_incoming())

    async def wait_for_step(self, step, round_number=None, timeout_seconds=600.0):
        """Stop the next host that reaches `step`. Return it, and the event that lets it continue."""
        reached, resumed = asyncio.get_running_loop().create_future(), asyncio.Event()

        async def stop_host(host, reached_step, reached_round):
            if reached_step == step and round_number in (None, reached_round) and not reached.done():
                reached.set_result(host)
                await resumed.wait()

        self.step_handlers.append(stop_host)
        try:
            async with asyncio.timeout(timeout_seconds):
                return await reached, resumed
        except BaseException:
            resumed.set()
            raise
        finally:
            self.step_handlers.remove(stop_host)

    def replace_disk(self, host, snapshot_directory=None):
        """Give the stopped `host` an empty disk, or a copy of a snapshot."""
        self.checker.damaged_hosts.add(host)
        shutil.rmtree(self.get_data_directory(host))
        self.get_data_directory(host).mkdir()
        if snapshot_directory is not None:
            shutil.copytree(snapshot_directory, self.get_data_directory(host), dirs_exist_ok=True)

    def take_snapshot(self, host):
        directory = tempfile.mkdtemp(dir=self.directory)
        return shutil.copytree(self.get_data_directory(host), directory, dirs_exist_ok=True)

    async def handle_step(self, step, round_number):
        if (process := get_current_process()) is not None and process.is_alive:
            self.checker.observe_step(process.host, step)
            for handle_step in list(self.step_handlers):
                await handle_step(process.host, step, round_number)

    async def stop_hosts(self):
        await self.run_as_operator(self.operator.http.close_connections())
        await asyncio.gather(*(host.kill_process() for host in self.network.hosts.values()))

    def report_error(self, description, error):
        self.checker.report("crash", f"{description}: {''.join(traceback.format_exception(error))}")

    def _add_host(self, name, run_program):
        self.network.hosts[name] = host = Host(name, run_program, self.random, self.report_error)
        return host


class _LogRecorder(logging.Handler):
    """Keeps the log of all hosts, and treats a logged traceback as a crash."""

    def __init__(self, cluster):
        super().__init__()
        self._cluster = cluster

    def emit(self, record):
        process = get_current_process()
        if process is not None and not process.is_alive:
            return
        host, message = process.host if process else "simulation", record.getMessage()
        self._cluster.log_lines.append(
            f"{asyncio.get_running_loop().time():8.3f} {host!s:<14} {message[:300]}"
        )
        if record.exc_info and record.levelno >= logging.ERROR:
            self._cluster.report_error(f"{host} logged {message}", record.exc_info[1])


def run_simulation(run_schedule, seed=0, settings=DEFAULT_SETTINGS):
    """Run the coroutine function `run_schedule(cluster)` on a virtual clock, and return the cluster."""

    async def run_cluster(directory):
        cluster = Cluster(directory, seed, settings)
        create_service = ReplicationService.__init__

        def register_service(service, *arguments, **options):
            create_service(service, *arguments, **options)
            cluster.replicas[get_current_process().host] = service

        logger = logging.getLogger("fedlap")
        with (
            replace_environment(cluster.network, seed),
            mock.patch.object(ReplicationService, "__init__", register_service),
            mock.patch.multiple(logger, handlers=[_LogRecorder(cluster)], propagate=False),
            cluster.checker.observe_replies(),
        ):
            level = logger.level
            logger.setLevel(logging.INFO)
            failpoints.install_handler(cluster.handle_step)
            try:
                await run_schedule(cluster)
            except BaseException:
                print(*cluster.log_lines, sep="\n")
                raise
            finally:
                failpoints.install_handler(None)
                await cluster.stop_hosts()
                logger.setLevel(level)
        return cluster

    loop = VirtualLoop()
    loop.set_exception_handler(lambda loop, context: None)
    with tempfile.TemporaryDirectory(prefix="fedlap-simulation-") as directory:
        try:
            return loop.run_until_complete(run_cluster(Path(directory)))
        finally:
            loop.close()
