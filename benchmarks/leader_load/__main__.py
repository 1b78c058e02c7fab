"""The CPU time and the stalls of the coordinators' leader, for a number of clients, aggregators and jobs.

python -m benchmarks.leader_load [--clients 100000] [--aggregators 48] [--jobs 13] [--train-seconds 160]

Three real coordinators run jobs whose sizes fall as 1/n. The aggregators and the key holder's release are
stubs, and the blocks are tiny. An operator asks for a job's status and funnel and for the dashboard, once a
second. One line is printed per phase:

    start      from the last submission until every job has committed version 1
    steady     the next --periods periods
    takeover   from the leader's SIGKILL until every aggregator has every job's entry from its successor
    recovery   the successor's next half period

The leader gets the first of this process's cores, the stubs the second, and the other nodes the rest.
"""

import argparse
import asyncio
import collections
import contextlib
import gc
import itertools
import json
import os
import re
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import psutil
import uvloop

from benchmarks.leader_load.stub_aggregator import SharedState, StubAggregator
from fedlap.coordinator.dashboard.overview import OVERVIEW_PATH
from fedlap.operations import create_cluster
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.custody.key_holders import PolicyOptions
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.runtime.config import load_node_config, update_node_settings
from fedlap.runtime.node import raise_open_file_limit
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.scenario import FleetTable, ModelTable, Scenario
from fedlap.simulation.scenario.initial_model import create_initial_model
from fedlap.transport.http_client import HttpClient, create_client_context

COORDINATOR_IDS = ("coordinator-1", "coordinator-2", "coordinator-3")
INVITED_PER_UPDATE = 1.55
"""The stub clients' invitations per update of clients_per_round. Each phase prints the real number."""
FLEET_PER_CLIENT = 50
PHASE_TIMEOUT_PERIODS = 3
SUBMISSION_INTERVAL_SECONDS = 3
PROGRESS_SECONDS = 20


class Benchmark:
    def __init__(self, directory: Path, nodes: NodeProcesses, options: argparse.Namespace) -> None:
        self.directory, self.nodes, self.options = directory, nodes, options
        self.shared = SharedState(options.train_seconds)
        self.stubs = [StubAggregator(self.shared) for _ in range(options.aggregators)]
        self.job_ids = [f"job-{number}" for number in range(1, options.jobs + 1)]
        self.cores = sorted(os.sched_getaffinity(0))

    async def run(self) -> None:
        stubs = (
            stub.run(get_node_directory(self.directory, f"aggregator-{number}"))
            for number, stub in enumerate(self.stubs, 1)
        )
        await run_until_first_exit(*stubs, self.pin_processes(), self.run_phases())

    def get_leader_id(self) -> str:
        return self.shared.leader_ids[max(self.shared.leader_ids)]

    async def pin_processes(self) -> None:
        os.sched_setaffinity(0, self.cores[1:2] or self.cores)
        while True:
            for node_id, process in self.nodes.processes.items() if self.shared.leader_ids else ():
                cores = (
                    self.cores[:1] if node_id == self.get_leader_id() else self.cores[2:] or self.cores[-1:]
                )
                with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
                    for thread in psutil.Process(process.pid).threads():
                        os.sched_setaffinity(thread.id, cores)
            await asyncio.sleep(0.5)

    async def run_phases(self) -> None:
        await self.nodes.wait_until_ready()
        profile = create_access_profile(self.directory, "operator", "benchmark")
        async with OperatorClient(profile, retry_seconds=120) as operator:
            await self.submit_jobs(operator)
            await run_until_first_exit(
                self.request_statuses(operator), self.print_progress(), self.measure_phases()
            )
        lines = (line for key in COORDINATOR_IDS for line in self.read_log_entries(key))
        warnings = (re.sub(r"\d+", "N", item["message"]) for item in lines if item["level"].lower() != "info")
        print(json.dumps({"warnings": dict(collections.Counter(warnings).most_common(5))}))

    async def submit_jobs(self, operator: OperatorClient) -> None:
        table, fleet = (
            ModelTable(block_count=2, block_parameters=100_000),
            FleetTable(population=10, clients_per_round=2),
        )
        model = create_initial_model(Scenario(rounds=1, model=table, fleet=fleet), self.directory / "model")
        shares = [1 / number for number in range(1, len(self.job_ids) + 1)]
        for job_id, share in zip(self.job_ids, shares, strict=True):
            size = round(self.options.clients / INVITED_PER_UPDATE * share / sum(shares))
            spec = JobSpec(
                rounds=8, clients_per_round=size, fleet_size=FLEET_PER_CLIENT * self.options.clients
            )
            await operator.submit_job(JobSubmission(job_id, spec, model), (self.directory / "model").joinpath)
            await asyncio.sleep(SUBMISSION_INTERVAL_SECONDS)

    async def request_statuses(self, operator: OperatorClient) -> None:
        config = load_node_config(get_node_directory(self.directory, COORDINATOR_IDS[0]))
        urls = {peer.node_id: peer.url for peer in config.coordinators}
        profile = create_access_profile(self.directory, "operator", "dashboard")
        async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
            for job_id in itertools.cycle(self.job_ids):
                url = f"{urls[self.get_leader_id()]}{OVERVIEW_PATH}?job={job_id}"
                for send_request in (
                    lambda job_id=job_id: operator.get_job(job_id),
                    lambda job_id=job_id: operator.get_funnel(job_id, "locale"),
                    lambda url=url: http.request_json("GET", url, timeout_seconds=30),
                ):
                    with contextlib.suppress(FedlapError):
                        await send_request()
                        self.shared.counts["statuses"] += 1
                    await asyncio.sleep(1)

    async def print_progress(self) -> None:
        while True:
            counts, cpu_seconds = self.shared.counts.copy(), self.read_cpu_seconds()
            await asyncio.sleep(PROGRESS_SECONDS)
            counts, leader_id = self.shared.counts - counts, self.get_leader_id()
            counts["loop_ms"] = 1e3 * (
                self.read_cpu_seconds().get(leader_id, [0])[0] - cpu_seconds.get(leader_id, [0])[0]
            )
            rates = " ".join(f"{key}={count / PROGRESS_SECONDS:.1f}" for key, count in sorted(counts.items()))
            versions = "".join(str(item.job.latest_version) for item in self.shared.mirrors.values())
            print(f"versions {versions}, per second: {rates}", file=sys.stderr, flush=True)

    async def measure_phases(self) -> None:
        period_seconds, mirrors = self.options.train_seconds, self.shared.mirrors
        async with self.measure_phase("start"):
            await self.wait_until(
                lambda: all(key in mirrors and mirrors[key].job.latest_version for key in self.job_ids)
            )
        async with self.measure_phase("steady"):
            await asyncio.sleep(self.options.periods * period_seconds)
        for stub in self.stubs:
            stub.prepare_takeover()
            await asyncio.sleep(0.1)
        epoch = max(self.shared.leader_ids)
        self.nodes.kill_node(self.get_leader_id())
        async with self.measure_phase("takeover"):
            await self.wait_until(lambda: all(min(stub.entry_epochs.values()) > epoch for stub in self.stubs))
        async with self.measure_phase("recovery"):
            await asyncio.sleep(period_seconds / 2)

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        end_time = time.monotonic() + PHASE_TIMEOUT_PERIODS * self.options.train_seconds
        while not condition():
            if time.monotonic() > end_time:
                return print(json.dumps({"error": "the next phase timed out"}))
            await asyncio.sleep(0.1)

    def read_cpu_seconds(self) -> dict[str, tuple[float, float]]:
        """Return, by running coordinator, the CPU time of its event loop, and that with all its children."""
        seconds = {}
        for node_id in self.nodes.processes.keys() & COORDINATOR_IDS:
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(self.nodes.processes[node_id].pid)
                loop = next(thread for thread in process.threads() if thread.id == process.pid)
                total = sum(sum(item.cpu_times()[:2]) for item in (process, *process.children(True)))
                seconds[node_id] = loop.user_time + loop.system_time, total
        return seconds

    def read_log_entries(self, node_id: str) -> list[dict]:
        lines = self.nodes.get_log_path(node_id).read_text().splitlines()
        return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]

    def list_commit_seconds(self) -> list[float]:
        entries = (item for key in COORDINATOR_IDS for item in self.read_log_entries(key))
        return [sum(item["step_seconds"].values()) for item in entries if "step_seconds" in item]

    @contextlib.asynccontextmanager
    async def measure_phase(self, name: str) -> AsyncIterator[None]:
        start_time, start_counts, epoch_count = (
            time.time(),
            self.shared.counts.copy(),
            len(self.shared.leader_ids),
        )
        start_cpu, start_stub_cpu = self.read_cpu_seconds(), time.process_time()
        earlier_commits = collections.Counter(self.list_commit_seconds())
        async with self.profile_leader(name):
            yield
        seconds, leader_id = time.time() - start_time, self.get_leader_id()
        (start_loop, start_total), (loop, total) = start_cpu[leader_id], self.read_cpu_seconds()[leader_id]
        lines = (get_node_directory(self.directory, leader_id) / "stalls.txt").read_text().splitlines()
        stalls = [item for line in lines if (item := list(map(float, line.split())))[0] > start_time]
        commits = list((collections.Counter(self.list_commit_seconds()) - earlier_commits).elements())
        figures = {
            "seconds": seconds,
            "invited_clients": sum(len(job.clients) for stub in self.stubs for job in stub.jobs.values()),
            "loop_cores": (loop - start_loop) / seconds,
            "leader_cores": (total - start_total) / seconds,
            "max_stall_seconds": max((item[1] for item in stalls), default=0.0),
            "max_stall_cpu_seconds": max((item[2] for item in stalls), default=0.0),
            "max_collection_seconds": max((item[3] for item in stalls), default=0.0),
            "elections": len(self.shared.leader_ids) - epoch_count,
            "rss_mb": psutil.Process(self.nodes.processes[leader_id].pid).memory_info().rss / 1e6,
            "commits": len(commits),
            "median_commit_seconds": statistics.median(commits or [0.0]),
            "stub_cores": (time.process_time() - start_stub_cpu) / seconds,
            **{
                f"{key}_per_second": count / seconds
                for key, count in (self.shared.counts - start_counts).items()
            },
        }
        print(
            json.dumps({"phase": name} | {key: round(item, 3) for key, item in figures.items()}), flush=True
        )

    @contextlib.asynccontextmanager
    async def profile_leader(self, phase: str) -> AsyncIterator[None]:
        """The next leader is unknown before a takeover, so each running coordinator is profiled."""
        profilers = [
            await asyncio.create_subprocess_exec(
                *("py-spy", "record", "--format=raw", "--rate=50", "--nonblocking", "--gil"),
                *(f"--output={self.options.profile_dir}/{phase}-{key}.txt", f"--pid={process.pid}"),
                stdout=asyncio.subprocess.DEVNULL,
            )
            for key, process in self.nodes.processes.items()
            if self.options.profile_dir and key in COORDINATOR_IDS and process.poll() is None
            if phase == "takeover" or key == self.get_leader_id()
        ]
        for profiler in profilers:
            os.sched_setaffinity(profiler.pid, self.cores[2:] or self.cores[-1:])
        yield
        for profiler in profilers:
            profiler.send_signal(signal.SIGINT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clients", type=int, default=100_000, help="invited, in all jobs")
    parser.add_argument("--aggregators", type=int, default=48)
    parser.add_argument("--jobs", type=int, default=13)
    parser.add_argument("--train-seconds", type=float, default=160)
    parser.add_argument("--periods", type=float, default=1, help="the length of the steady phase")
    parser.add_argument("--base-port", type=int, default=14000)
    parser.add_argument("--profile-dir", help="write the leader's stacks to this directory; needs py-spy")
    options = parser.parse_args()
    raise_open_file_limit()
    gc.disable()  # A collection would stop all stubs at once.
    with tempfile.TemporaryDirectory() as root:
        directory, policy = Path(root), PolicyOptions(max_epsilon=8)
        create_cluster(directory, "3", str(options.aggregators), options.base_port, None, "1", policy)
        enrolled_count = FLEET_PER_CLIENT * options.clients
        update_node_settings(get_node_directory(directory, "key-holder-1"), enrolled_count=enrolled_count)
        nodes = NodeProcesses(directory)
        nodes.node_arguments = (str(Path(__file__).with_name("probed_node.py")),)
        try:
            for node_id in (*COORDINATOR_IDS, "key-holder-1"):
                nodes.start_node(node_id)
            uvloop.run(Benchmark(directory, nodes, options).run())
        finally:
            for node_id in list(nodes.processes):
                nodes.kill_node(node_id)


if __name__ == "__main__":
    main()
