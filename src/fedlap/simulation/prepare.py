"""Creation of a run directory: the placement of servers and workers, the cluster's keys and the plan."""

import contextlib
import importlib.util
import itertools
import math
import os
import shutil
import socket
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from fedlap.operations.cluster.addresses import create_peers, parse_sites
from fedlap.operations.cluster.provisioning import get_node_directory, initialise_cluster
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.runtime.config import PeerConfig, update_node_settings
from fedlap.security.roles import NodeRole
from fedlap.simulation import real_training
from fedlap.simulation.host.collection import create_collector_credentials
from fedlap.simulation.network.namespaces import get_link_address, is_isolation_permitted
from fedlap.simulation.progress import Progress, ProgressCallback
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import Scenario
from fedlap.simulation.scenario.initial_model import create_initial_model
from fedlap.simulation.scenario.plan import MAX_WORKERS, RunPlan, ServerPlan

# Parameters per second whose updates and patches one worker handles at about a third of a core.
_WORKER_PARAMETERS_PER_SECOND = 8_000_000
_MAX_COHORT_PER_WORKER = 10
_PHONES_PER_WORKER = 4000


@dataclass(frozen=True)
class Hosts:
    """Names or IPv4 addresses per role. Servers and workers are assigned to their hosts round-robin."""

    coordinators: Sequence[str]
    aggregators: Sequence[str]
    fleet: Sequence[str]
    workers_per_host: int
    key_holders: Sequence[str] = ()
    """Empty for the coordinators' hosts."""
    collector: str | None = None
    """Submits the job and receives every host's records. None is the first coordinator's host."""

    def list_addresses(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys([*self.list_server_addresses(), *self.fleet]))

    def list_server_addresses(self) -> list[str]:
        return [
            self.collector or self.coordinators[0],
            *self.coordinators,
            *self.aggregators,
            *self.key_holders,
        ]


def prepare_run(
    scenario: Scenario, run: RunDirectory, on_progress: ProgressCallback, hosts: Hosts | None = None
) -> RunPlan:
    """Write the plan and the cluster directory of a run on `hosts`, or on this machine."""
    is_isolated = hosts is None and is_isolation_permitted()
    _check_requirements(scenario, hosts, is_isolated)
    _clear_run_directory(run)
    on_progress(Progress("preparing the model"))
    model = create_initial_model(scenario, None if hosts else run.initial_blob_directory)
    block_train_seconds, solo_time_share = (scenario.fleet.train_seconds,) * len(model.layout.blocks), None
    if not scenario.is_synthetic:
        real_training.split_chats(scenario, run)
        on_progress(Progress("measuring the training time"))
        block_train_seconds, solo_time_share = real_training.measure_train_seconds(scenario, model, run)

    peers = _create_peers(scenario, hosts, is_isolated)
    initialise_cluster(
        run.cluster_directory,
        peers["coordinator"],
        peers["aggregator"],
        peers["key_holder"],
        scenario.create_policy(),
    )
    for peer in peers["key_holder"]:
        directory = get_node_directory(run.cluster_directory, peer.node_id)
        update_node_settings(directory, enrolled_count=scenario.fleet.population)
    host_addresses = hosts.list_addresses() if hosts else ()
    if host_addresses:
        create_collector_credentials(run, host_addresses[0])
    servers = tuple(
        ServerPlan(
            node_id=peer.node_id,
            role=role,
            host_index=host_addresses.index(peer.host) if hosts else 0,
            address=peer.host,
            port=peer.port,
            url=peer.url,
            site_index=index % scenario.cluster.sites,
        )
        for role, role_peers in peers.items()
        for index, peer in enumerate(role_peers)
    )
    plan = RunPlan(
        scenario=scenario,
        model=model,
        block_train_seconds=block_train_seconds,
        solo_time_share=solo_time_share,
        shaping="tc" if (hosts or is_isolated) and scenario.fleet.transfer_ratio else "none",
        is_isolated=is_isolated,
        host_addresses=host_addresses,
        servers=servers,
        worker_host_indices=_assign_workers(scenario, hosts),
    )
    for job_id in scenario.list_job_ids():
        plan.create_job_descriptor(job_id)
    run.plan_path.write_bytes(encode_message(plan))
    return plan


def _check_requirements(scenario: Scenario, hosts: Hosts | None, is_isolated: bool) -> None:
    for key, path in (("train", scenario.data.train), ("eval", scenario.data.eval)):
        if path is not None and not os.path.isfile(path):
            raise InvalidInputError(f"data.{key} ({path}) is not a file")
    if not scenario.is_synthetic and importlib.util.find_spec("torch") is None:
        raise InvalidInputError("model.name needs PyTorch: install fedlap with the extra [train]")
    if hosts is not None and not scenario.is_synthetic:
        raise InvalidInputError("a run on several hosts needs a synthetic model")
    if hosts is not None and not set(hosts.list_server_addresses()).isdisjoint(hosts.fleet):
        raise InvalidInputError("a fleet host cannot also run servers or the collector")
    if scenario.cluster.sites > 1 and not (is_isolated or (hosts and scenario.fleet.transfer_ratio)):
        raise InvalidInputError("cluster.sites needs Linux namespaces, and on several hosts shaped links")
    for index, fault in enumerate(scenario.faults):
        if fault.target == "clients":
            has_router = is_isolated or (hosts is not None and scenario.fleet.transfer_ratio > 0)
            is_possible = has_router or fault.action != "partition"
        else:
            is_possible = is_isolated or fault.action not in ("partition", "slow_link", "fill_disk")
        if not is_possible:
            reason = "servers on several hosts have none" if hosts else "this system refuses them"
            raise InvalidInputError(f"faults[{index}]: {fault.action} needs Linux namespaces, and {reason}")


def _clear_run_directory(run: RunDirectory) -> None:
    """Create the directory. An earlier run's files are replaced; other files stay."""
    directories = run.list_directories()
    if not run.marker_path.exists() and any(directory.exists() for directory in directories):
        names = ", ".join(directory.name for directory in directories if directory.exists())
        raise ConflictError(
            f"{run.root} is not the directory of an earlier run, and already contains {names}"
        )
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)
    for path in (run.plan_path, *map(run.report_path.with_suffix, (".json", ".html", ".md"))):
        path.unlink(missing_ok=True)
    run.root.mkdir(parents=True, exist_ok=True)
    run.marker_path.touch()


def _create_peers(
    scenario: Scenario, hosts: Hosts | None, is_isolated: bool
) -> dict[NodeRole, list[PeerConfig]]:
    counts: dict[NodeRole, int] = {
        "coordinator": scenario.cluster.coordinators,
        "aggregator": scenario.cluster.aggregators,
        "key_holder": scenario.cluster.key_holder_count,
    }
    if hosts is not None:
        sources = [hosts.coordinators, hosts.aggregators, hosts.key_holders or hosts.coordinators]
        role_addresses: list[Iterator[str]] = [itertools.cycle(source) for source in sources]
    elif is_isolated:
        role_addresses = [map(get_link_address, itertools.count())] * len(counts)
    else:
        role_addresses = [itertools.repeat("127.0.0.1")] * len(counts)
    peers: dict[NodeRole, list[PeerConfig]] = {}
    sites = parse_sites(str(scenario.cluster.sites)) if scenario.cluster.sites > 1 else []
    for (role, count), addresses in zip(counts.items(), role_addresses, strict=True):
        other_peers = list(itertools.chain(*peers.values()))
        peers[role] = create_peers(
            role, list(itertools.islice(addresses, count)), other_peers=other_peers, default_sites=sites
        )
    if hosts is not None or is_isolated:
        return peers
    ports = iter(_find_free_ports(sum(len(peer.ports) for peer in itertools.chain(*peers.values()))))
    return {
        role: [
            PeerConfig(peer.node_id, peer.host, next(ports), peer.replication_port and next(ports))
            for peer in members
        ]
        for role, members in peers.items()
    }


def _find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in listeners]


def _assign_workers(scenario: Scenario, hosts: Hosts | None) -> tuple[int, ...]:
    fleet = scenario.fleet
    host_indices = [hosts.list_addresses().index(address) for address in hosts.fleet] if hosts else [0]
    if hosts is not None:
        worker_count = len(host_indices) * hosts.workers_per_host
    elif scenario.is_synthetic:
        cohort_size = sum(
            scenario.create_job_spec(name).clients_per_round for name in scenario.list_job_ids()
        )
        parameters_per_second = cohort_size * scenario.model.block_parameters / fleet.train_seconds
        load = max(
            parameters_per_second / _WORKER_PARAMETERS_PER_SECOND,
            cohort_size / _MAX_COHORT_PER_WORKER,
            fleet.population / _PHONES_PER_WORKER,
        )
        worker_count = min(math.ceil(load), len(os.sched_getaffinity(0)) * 3 // 4)
    else:
        worker_count = fleet.population
    worker_count = min(max(worker_count, 1), fleet.population)
    if worker_count > MAX_WORKERS:
        raise InvalidInputError(f"the fleet needs {worker_count} processes; the limit is {MAX_WORKERS}")
    return tuple(itertools.islice(itertools.cycle(host_indices), worker_count))
