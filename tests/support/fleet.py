"""One job with servers and emulated phones on this event loop, recorded as a simulation records it."""

import asyncio
import contextlib
import functools
import os
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from fedlap.aggregator.server import run_aggregator
from fedlap.codec.warm_up import compile_kernels
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import ENDPOINTS, run_key_holder
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import ImportedModel, JobSubmission
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.simulation.audit.checks import audit_history
from fedlap.simulation.audit.ledger import Violation
from fedlap.simulation.audit.replicas import watch_replicas
from fedlap.simulation.audit.spools import watch_spools
from fedlap.simulation.fleet.population import Population
from fedlap.simulation.fleet.spec import Behaviour, ClientFault, PhoneSpec, WorkerSpec
from fedlap.simulation.fleet.worker import create_population
from fedlap.simulation.history import VersionInstalled
from fedlap.simulation.history_files import History, HistoryWriter
from fedlap.simulation.host.refusal_recorder import record_refusals
from fedlap.simulation.host.release_recorder import create_recording_endpoints
from fedlap.simulation.scenario import SYNTHETIC_UPDATE_RMS
from fedlap.simulation.scenario.plan import get_phone_index
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_tasks
from tests.support.cluster import TEST_POLICY, provision_cluster, wait_until


@dataclass
class FleetRun:
    population: Population
    history: History
    operator: OperatorClient
    tasks: Sequence[asyncio.Task] = ()

    def apply_fault(self, client_id: str, action: str, duration_seconds: float = 0.2) -> None:
        fault = ClientFault(action=action, client_ids=(client_id,), duration_seconds=duration_seconds)
        self.population.apply_fault(get_phone_index(client_id), fault)

    def list_records(self, record_type: type) -> list:
        self.history.read_new_records()
        return list(self.history.get_records(record_type))

    async def wait_for_install(self, version: int, phone_count: int = 1, job_id: str = "fleet") -> None:
        """Each version has its own timeout, because a busy machine prolongs every round."""

        def has_enough_installs(number: int) -> bool:
            for task in filter(asyncio.Task.done, self.tasks):
                task.result()
            installs = (item for item in self.list_records(VersionInstalled) if item.job_id == job_id)
            return len({item.client_id for item in installs if item.version >= number}) >= phone_count

        for number in range(version + 1):
            await wait_until(functools.partial(has_enough_installs, number))


def open_model_store(directory: Path) -> BlobStore:
    return BlobStore(directory / "model", is_durable=False)


def audit_run(directory: Path, replica_count: int = 1) -> list[Violation]:
    return audit_history(History(directory / "history"), directory / "model", replica_count).findings


def create_test_population(
    directory: Path,
    behaviour: Behaviour,
    phone_count: int,
    writer: HistoryWriter,
    chat_path: Path | None = None,
) -> Population:
    profiles = [
        create_access_profile(directory / "cluster", "device", f"phone-{index}")
        for index in range(phone_count)
    ]
    phones = [
        PhoneSpec(
            client_id=f"phone-{index}",
            token=profile.token,
            privacy=profile.privacy,
            train_seconds=behaviour.train_seconds,
            example_count=index + 1,
            chat_path=chat_path and str(chat_path),
        )
        for index, profile in enumerate(profiles)
    ]
    spec = WorkerSpec(
        seed=1,
        coordinator_urls=tuple(profiles[0].coordinator_urls),
        ca_certificate=profiles[0].ca_certificate,
        behaviour=behaviour,
        history_directory=str(directory / "history"),
        initial_blob_directory=str(directory / "model"),
        scratch_directory=str(directory / "scratch"),
    )
    return create_population(spec, phones, writer)


@contextlib.asynccontextmanager
async def run_fleet(
    directory: Path,
    model: ImportedModel,
    spec: JobSpec,
    behaviour: Behaviour,
    *,
    spare_phone_count: int = 0,
    coordinator_count: int = 1,
    chat_path: Path | None = None,
    policy: PrivacyPolicy = TEST_POLICY,
) -> AsyncIterator[FleetRun]:
    """Run the job with clients_per_round + spare_phone_count phones.

    `model` is in open_model_store(directory). On exit, wait until a phone has installed the last version.
    """
    compile_kernels()
    cluster_directory = directory / "cluster"
    provision_cluster(cluster_directory, coordinator_count, 2, policy=policy)
    coordinator_ids = [f"coordinator-{index + 1}" for index in range(coordinator_count)]
    directories = {node_id: get_node_directory(cluster_directory, node_id) for node_id in coordinator_ids}
    servers = [
        *map(run_coordinator, directories.values()),
        *(run_aggregator(get_node_directory(cluster_directory, f"aggregator-{number}")) for number in (1, 2)),
        run_key_holder(get_node_directory(cluster_directory, "key-holder-1")),
    ]
    if chat_path is None:
        spec = replace(spec, update_rms=SYNTHETIC_UPDATE_RMS)
    phone_count = spec.clients_per_round + spare_phone_count
    profile = create_access_profile(cluster_directory, "operator", "operator")
    with (
        watch_replicas(directory / "history", {name: path / "data" for name, path in directories.items()}),
        HistoryWriter(directory / "history", "worker") as writer,
        # This process may still hold the spool files of an earlier test's aggregators.
        watch_spools(directory / "history", lambda: {"aggregators": os.getpid()}, directory.resolve()),
        mock.patch.dict(ENDPOINTS, create_recording_endpoints(writer)),
        record_refusals(writer),
    ):
        async with run_tasks(servers), OperatorClient(profile, retry_seconds=120) as operator:
            await operator.submit_job(
                JobSubmission("fleet", spec, model), open_model_store(directory).get_path
            )
            population = create_test_population(directory, behaviour, phone_count, writer, chat_path)
            run = FleetRun(population, History(directory / "history"), operator)
            async with run_tasks([population.run_phones()]) as run.tasks:
                yield run
                await run.wait_for_install(spec.rounds)
