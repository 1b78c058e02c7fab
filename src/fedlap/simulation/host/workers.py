"""The fleet workers of one host, their links, and what their history says about the run so far."""

import asyncio
import ipaddress
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlap.operations.cluster.provisioning import load_authority
from fedlap.protocol.errors import FedlapError
from fedlap.simulation.fleet.spec import (
    READY_LINE,
    START_LINE,
    WORKER_FILE_PREFIX,
    Behaviour,
    ClientFault,
    WorkerSpec,
)
from fedlap.simulation.history import AssignmentReceived, JobRecord, PresenceChanged, VersionInstalled
from fedlap.simulation.history_files import HistoryFollower
from fedlap.simulation.host.processes import ChildProcess
from fedlap.simulation.network.namespaces import Router, SegmentCounts
from fedlap.simulation.network.shaping import (
    MAX_PRIORITISED_PHONES,
    compute_max_segment_count,
    prepare_shapers,
    read_shaped_bytes,
)
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import JOB_ID
from fedlap.simulation.scenario.plan import PHONE_ROW, PhoneRows, RunPlan, get_client_id, get_phone_index

_STOP_TIMEOUT_SECONDS = 30.0
_FINAL_TIMEOUT_SECONDS = 30.0
# The last two versions can each arrive as a raw block.
_MAX_FINAL_BLOCKS = 2
_ARRIVALS_PER_SECOND = 1000
# A first check-in costs a worker two TLS handshakes.
_WORKER_ARRIVALS_PER_SECOND = 60
_MAX_ARRIVAL_WAIT_SECONDS = 30.0


def compute_final_timeout(plan: RunPlan) -> float:
    """Return how many seconds the slowest phone may need for the last version."""
    rate = plan.compute_slowest_link_rate()
    block_size_bytes = max(block.size_bytes for block in plan.model.layout.blocks)
    transfer_seconds = _MAX_FINAL_BLOCKS * block_size_bytes / rate if rate else 0.0
    return _FINAL_TIMEOUT_SECONDS + 2 * plan.train_seconds + transfer_seconds


class Fleet:
    def __init__(self, run: RunDirectory, plan: RunPlan, host_index: int, router: Router | None) -> None:
        self._run, self._plan, self._router = run, plan, router
        self._worker_indices = plan.list_workers(host_index)
        self._phones: PhoneRows = np.empty(0, PHONE_ROW)
        if self._worker_indices:
            rows = plan.create_phone_table()
            self._phones = rows[np.isin(rows["worker_index"], self._worker_indices)]
        self.phone_count = len(self._phones)
        self.workers: list[ChildProcess] = []
        self._arrival_seconds = plan.scenario.fleet.population / min(
            _ARRIVALS_PER_SECOND, _WORKER_ARRIVALS_PER_SECOND * plan.worker_count
        )
        self._job_start_seconds = min(self._arrival_seconds, _MAX_ARRIVAL_WAIT_SECONDS)
        if plan.host_addresses:
            self._job_start_seconds = 0.0
            self._arrival_seconds = max(self._arrival_seconds, plan.train_seconds / 2)
        self._history = HistoryFollower(run.results_directory, WORKER_FILE_PREFIX)
        self._history_lock = asyncio.Lock()
        self._assigned_ids: defaultdict[int, set[str]] = defaultdict(set)
        self._offline_ids: set[str] = set()
        self._finished_ids: set[str] = set()

    async def start_workers(self) -> None:
        """Start every worker on its shaped links, and wait until its phones can start."""
        async with asyncio.TaskGroup() as tasks:
            for index in self._worker_indices:
                phones = self._phones[self._phones["worker_index"] == index]
                self.workers.append(await asyncio.to_thread(self._create_worker, index, phones))
                tasks.create_task(self._start_worker(self.workers[-1], index, phones))

    async def start_phones(self) -> None:
        """Start all phones together, because the earliest ones fill the first cohort."""
        for worker in self.workers:
            worker.write_line(START_LINE.encode())
        # The job starts on a fleet that is already checking in.
        await asyncio.sleep(self._job_start_seconds)

    async def stop_workers(self) -> None:
        await asyncio.gather(*(worker.stop_process(_STOP_TIMEOUT_SECONDS) for worker in self.workers))

    def list_client_ids(self) -> list[str]:
        return list(map(get_client_id, self._phones["index"].tolist()))

    def list_addresses(self, client_ids: Sequence[str]) -> list[str]:
        """Return the source addresses of those phones, or nothing without namespaces."""
        rows = self._phones[np.isin(self._phones["index"], list(map(get_phone_index, client_ids)))]
        return [str(ipaddress.IPv4Address(address)) for address in rows["address"].tolist() if address]

    def send_fault(self, fault: ClientFault) -> None:
        for worker in self.workers:
            worker.write_line(msgspec.json.encode(fault))

    def read_traffic(self) -> tuple[int, int]:
        """Return the bytes that the phones have received and sent, or zeros without namespaces."""
        counts = [
            read_shaped_bytes(namespace) if self._plan.shaping == "tc" else namespace.read_traffic()
            for worker in self.workers
            if (namespace := worker.namespace)
        ]
        return sum(count[0] for count in counts), sum(count[1] for count in counts)

    async def follow_history(self) -> None:
        async with self._history_lock:
            await asyncio.to_thread(self._read_history)

    def list_active_phones(self, round_number: int) -> set[str]:
        """Return the phones that are assigned to `round_number` and online."""
        return self._assigned_ids[round_number] - self._offline_ids

    async def wait_for_final_version(self) -> None:
        """Wait until the last round's online phones have installed the last version.

        Once most of them have, the others get as long again. The slowest link bounds the whole wait.
        """
        plan, loop = self._plan, asyncio.get_running_loop()
        start_time = loop.time()
        deadline = start_time + compute_final_timeout(plan)
        while loop.time() < deadline:
            await self.follow_history()
            active_ids = self.list_active_phones(plan.scenario.rounds)
            finished_count = len(active_ids & self._finished_ids)
            if finished_count == len(active_ids):
                return
            if 2 * finished_count > len(self._assigned_ids[plan.scenario.rounds]):
                deadline = min(deadline, 2 * loop.time() - start_time + 1)
            await asyncio.sleep(0.1)

    def _read_history(self) -> None:
        for record in self._history.iterate_new_records():
            if isinstance(record, JobRecord) and record.job_id != JOB_ID:
                continue
            if isinstance(record, AssignmentReceived):
                self._assigned_ids[record.round].add(record.client_id)
            elif isinstance(record, VersionInstalled) and record.version == self._plan.scenario.rounds:
                self._finished_ids.add(record.client_id)
            elif isinstance(record, PresenceChanged):
                (self._offline_ids.discard if record.is_online else self._offline_ids.add)(record.client_id)

    def _create_worker(self, index: int, phones: PhoneRows) -> ChildProcess:
        namespace = None
        if self._router is not None:
            rates = phones["downlink_bytes_per_second"]
            slowest_rates = (rates.min() * self._plan.scenario.fleet.uplink_factor, rates.min())
            segment_counts = SegmentCounts(*map(compute_max_segment_count, slowest_rates))
            link_index, subnets = len(self._plan.servers) + index, self._plan.list_worker_networks(index)
            namespace = self._router.create_namespace(link_index, subnets[0], segment_counts, subnets[1:])
            if self._plan.shaping == "tc":
                prepare_shapers(namespace, float(np.median(rates)), min(slowest_rates))
        return ChildProcess(f"worker-{index + 1}", self._run.log_directory, namespace)

    async def _start_worker(self, worker: ChildProcess, index: int, phones: PhoneRows) -> None:
        run, plan, scenario = self._run, self._plan, self._plan.scenario
        fleet_keys = msgspec.structs.asdict(scenario.fleet) | {"train_seconds": plan.train_seconds}
        spec = WorkerSpec(
            seed=scenario.seed,
            index=index,
            coordinator_urls=plan.list_urls("coordinator"),
            aggregator_urls=plan.list_urls("aggregator"),
            ca_certificate=load_authority(run.cluster_directory).ca_certificate,
            behaviour=msgspec.convert(fleet_keys, Behaviour),
            history_directory=str(run.results_directory),
            initial_blob_directory=str(run.initial_blob_directory),
            scratch_directory=str(run.scratch_directory / "fleet"),
            arrival_seconds=self._arrival_seconds,
            job_start_seconds=self._job_start_seconds,
            segment_counts=worker.namespace.segment_counts
            if worker.namespace and plan.shaping == "tc"
            else None,
            has_link_priority=self.phone_count <= MAX_PRIORITISED_PHONES,
        )
        spec_path = run.scratch_directory / f"{worker.name}.json"
        spec_path.write_bytes(msgspec.json.encode(spec))
        np.save(table_path := spec_path.with_suffix(".npy"), phones)
        arguments = [str(path) for path in (run.root, spec_path, table_path)]
        await worker.start_module("fedlap.simulation.fleet.worker", arguments)
        async for line in worker.read_lines():
            if line.decode() == READY_LINE:
                return
        raise FedlapError(worker.describe_exit())
