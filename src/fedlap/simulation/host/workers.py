"""The fleet workers of one host, their links, and what their history says about the run so far."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence

import msgspec

from fedlap.operations.provisioning import ProfileIssuer, load_authority
from fedlap.protocol.errors import FedlapError
from fedlap.simulation.fleet.spec import (
    READY_LINE,
    START_LINE,
    WORKER_FILE_PREFIX,
    Behaviour,
    ClientFault,
    PhoneSpec,
    WorkerSpec,
)
from fedlap.simulation.history import AssignmentReceived, PresenceChanged, VersionInstalled
from fedlap.simulation.history_files import HistoryFollower
from fedlap.simulation.host.processes import ChildProcess
from fedlap.simulation.network.namespaces import Router, SegmentCounts
from fedlap.simulation.network.shaping import (
    MAX_PRIORITISED_PHONES,
    compute_max_segment_count,
    read_shaped_bytes,
    shape_links,
)
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario.plan import PhoneProfile, RunPlan, get_worker_network

_TOKEN_LIFETIME_SECONDS = 30 * 86_400
_STOP_TIMEOUT_SECONDS = 30.0
_FINAL_TIMEOUT_SECONDS = 30.0
# The last two versions can each arrive as a raw block.
_MAX_FINAL_BLOCKS = 2
_ARRIVALS_PER_SECOND = 1000
# A first check-in costs a worker two TLS handshakes.
_WORKER_ARRIVALS_PER_SECOND = 60


def compute_final_timeout(plan: RunPlan) -> float:
    """Return how many seconds the slowest phone may need for the last version."""
    rate = plan.compute_slowest_link_rate()
    block_size_bytes = max(block.size_bytes for block in plan.model.layout.blocks)
    transfer_seconds = _MAX_FINAL_BLOCKS * block_size_bytes / rate if rate else 0.0
    return _FINAL_TIMEOUT_SECONDS + 2 * plan.train_seconds + transfer_seconds


class Fleet:
    def __init__(self, run: RunDirectory, plan: RunPlan, host_index: int, router: Router | None) -> None:
        self._run, self._plan, self._router = run, plan, router
        profiles = plan.create_phone_profiles() if plan.list_workers(host_index) else []
        self._phones: dict[int, list[PhoneProfile]] = {index: [] for index in plan.list_workers(host_index)}
        for phone in profiles:
            if phone.worker_index in self._phones:
                self._phones[phone.worker_index].append(phone)
        self.profiles = {phone.client_id: phone for phones in self._phones.values() for phone in phones}
        self.workers: list[ChildProcess] = []
        self._arrival_seconds = plan.scenario.fleet.population / min(
            _ARRIVALS_PER_SECOND, _WORKER_ARRIVALS_PER_SECOND * plan.worker_count
        )
        if plan.host_addresses:
            self._arrival_seconds = max(self._arrival_seconds, plan.train_seconds / 2)
        self._history = HistoryFollower(run.results_directory, WORKER_FILE_PREFIX)
        self._history_lock = asyncio.Lock()
        self._assigned_ids: defaultdict[int, set[str]] = defaultdict(set)
        self._offline_ids: set[str] = set()
        self._finished_ids: set[str] = set()

    async def start_workers(self) -> None:
        """Start every worker on its shaped links, and wait until its phones can start."""
        async with asyncio.TaskGroup() as tasks:
            for index, phones in self._phones.items():
                self.workers.append(await asyncio.to_thread(self._create_worker, index, phones))
                tasks.create_task(self._start_worker(self.workers[-1], phones))

    async def start_phones(self) -> None:
        """Start all phones together, because the earliest ones fill the first cohort."""
        for worker in self.workers:
            worker.write_line(START_LINE.encode())
        if not self._plan.host_addresses:
            # The job starts on a fleet that is already online, not during its first check-ins.
            await asyncio.sleep(self._arrival_seconds)

    async def stop_workers(self) -> None:
        await asyncio.gather(*(worker.stop_process(_STOP_TIMEOUT_SECONDS) for worker in self.workers))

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
            if isinstance(record, AssignmentReceived):
                self._assigned_ids[record.round].add(record.client_id)
            elif isinstance(record, VersionInstalled) and record.version == self._plan.scenario.rounds:
                self._finished_ids.add(record.client_id)
            elif isinstance(record, PresenceChanged):
                (self._offline_ids.discard if record.is_online else self._offline_ids.add)(record.client_id)

    def _create_worker(self, index: int, phones: Sequence[PhoneProfile]) -> ChildProcess:
        namespace = None
        if self._router is not None:
            link_index = len(self._plan.servers) + index
            segment_counts = SegmentCounts(
                compute_max_segment_count(min(phone.uplink_bytes_per_second for phone in phones)),
                compute_max_segment_count(min(phone.downlink_bytes_per_second for phone in phones)),
            )
            subnets = [get_worker_network(index, site) for site in range(self._plan.scenario.cluster.sites)]
            namespace = self._router.create_namespace(link_index, subnets[0], segment_counts, subnets[1:])
            if self._plan.shaping == "tc":
                shape_links(
                    namespace,
                    {str(phone.source_address): phone.uplink_bytes_per_second for phone in phones},
                    {str(phone.source_address): phone.downlink_bytes_per_second for phone in phones},
                    has_priority=len(self.profiles) <= MAX_PRIORITISED_PHONES,
                )
        return ChildProcess(f"worker-{index + 1}", self._run.log_directory, namespace)

    async def _start_worker(self, worker: ChildProcess, phones: Sequence[PhoneProfile]) -> None:
        spec_path = self._run.scratch_directory / f"{worker.name}.json"
        spec_path.write_bytes(msgspec.json.encode(await asyncio.to_thread(self._create_spec, phones)))
        await worker.start_module("fedlap.simulation.fleet.worker", [str(spec_path)])
        async for line in worker.read_lines():
            if line.decode() == READY_LINE:
                return
        raise FedlapError(worker.describe_exit())

    def _create_spec(self, phones: Sequence[PhoneProfile]) -> WorkerSpec:
        run, plan, scenario = self._run, self._plan, self._plan.scenario
        authority = load_authority(run.cluster_directory)
        issuer = ProfileIssuer(run.cluster_directory)
        profiles = [
            issuer.create_profile("device", phone.client_id, _TOKEN_LIFETIME_SECONDS) for phone in phones
        ]
        fleet_keys = msgspec.structs.asdict(scenario.fleet) | {"train_seconds": plan.train_seconds}
        # A real trainer cannot be made faster, so only phones below the median speed get a duration.
        return WorkerSpec(
            seed=scenario.seed,
            coordinator_urls=plan.list_urls("coordinator"),
            ca_certificate=authority.ca_certificate,
            phones=tuple(
                PhoneSpec(
                    client_id=phone.client_id,
                    token=profile.token,
                    privacy=profile.privacy,
                    local_address=phone.source_address,
                    train_seconds=plan.train_seconds / phone.speed
                    if scenario.is_synthetic or phone.speed < 1
                    else 0.0,
                    example_count=phone.example_count,
                    chat_path=None if scenario.is_synthetic else str(run.get_chat_path(phone.client_id)),
                )
                for phone, profile in zip(phones, profiles, strict=True)
            ),
            behaviour=msgspec.convert(fleet_keys, Behaviour),
            arrival_seconds=self._arrival_seconds,
            history_directory=str(run.results_directory),
            initial_blob_directory=str(run.initial_blob_directory),
            scratch_directory=str(run.scratch_directory / "fleet"),
        )
