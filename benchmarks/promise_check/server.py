"""Runs one node as a simulation does, and records what its disk holds after each crash."""

import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from fedlap.failpoints import STEPS_BY_PHASE
from fedlap.runtime.config import load_node_config
from fedlap.simulation.audit.documents import ManifestDocument
from fedlap.simulation.audit.replicas import ReplicaObserver, watch_replicas
from fedlap.simulation.audit.spools import watch_spools
from fedlap.simulation.history import PresenceChanged, ReplicaDamaged, ReplicaRestarted
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.host import launcher
from fedlap.simulation.results import FaultStarted

_PHASES_BY_ROLE = {"coordinator": ("seal", "release", "commit"), "key_holder": ("key_holder_release",)}
_MAX_HALT_SECONDS = 8.0


def choose_triggers(role: str, round_count: int, generator: random.Random) -> frozenset[launcher.Trigger]:
    """Return one step of a commit for each of the next jobs. A fault at a random time rarely meets one."""
    steps = [step for phase in _PHASES_BY_ROLE.get(role, ()) for step in STEPS_BY_PHASE[phase]]
    return frozenset(
        launcher.Trigger(generator.choice(steps), generator.randint(1, round_count), occurrence, job_id=None)
        for occurrence in range(1, 20 if steps and round_count else 0)
    )


def run_server(node_directory: Path, record_directory: Path, halted_round_count: int) -> None:
    """The node is paused for some seconds at random steps of the rounds up to `halted_round_count`."""
    config = load_node_config(node_directory)
    replicas = {config.node_id: config.data_directory} if config.role == "coordinator" else {}
    record_restart(config.node_id, config.data_directory, record_directory)
    triggers = choose_triggers(config.role, halted_round_count, random.Random())
    options = launcher.LauncherOptions(config.role, str(node_directory), str(record_directory), triggers)
    command = [sys.executable, "-m", launcher.__name__, msgspec.json.encode(options).decode()]
    with watch_replicas(record_directory, replicas):
        node = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        with watch_spools(
            record_directory, lambda: {config.node_id: node.pid} if config.role == "aggregator" else {}
        ):
            writer = HistoryWriter(record_directory, "faults")
            for line in node.stdout:
                os.kill(node.pid, signal.SIGSTOP)
                step = msgspec.json.decode(line, type=launcher.Trigger).step
                writer.flush_records(FaultStarted(time.time(), 0, f"pause at {step}", (config.node_id,)))
                time.sleep(random.uniform(0, _MAX_HALT_SECONDS))
                os.kill(node.pid, signal.SIGCONT)
                node.stdin.write(msgspec.json.encode(launcher.ContinueStep()) + b"\n")
            raise RuntimeError(f"{config.node_id} exited with status {node.wait()}")


def record_restart(node_id: str, data_directory: Path, record_directory: Path) -> None:
    if node_id.startswith("coordinator"):
        _record_latest_versions(ReplicaRestarted, node_id, data_directory, record_directory)


def record_damage(name: str, data_directory: Path, record_directory: Path) -> None:
    writer = HistoryWriter(record_directory, "damage")
    if name.startswith("device"):
        writer.flush_records(PresenceChanged(time.time(), name, False, "fault", is_disk_replaced=True))
    elif name.startswith("coordinator"):
        observer = ReplicaObserver(name, data_directory)
        # The node's watcher may have been killed before it saw the last write.
        writer.flush_records(*iter(observer.poll_disk, None))
        _record_latest_versions(ReplicaDamaged, name, data_directory, record_directory)


def list_intact_chains(data_directory: Path) -> list[list[str]]:
    """Return each job's manifest digests, up to the first version that the disk does not hold intact."""
    disk = ReplicaObserver("", data_directory).inspect_disk()
    intact_digests, children, chains = set(disk.intact_digests), {}, []
    for digest, text in disk.documents.items():
        if "parent" in (document := msgspec.json.decode(text)):
            manifest = msgspec.convert(document, ManifestDocument)
            if intact_digests.issuperset(manifest.list_permanent_blobs()):
                children[manifest.parent] = digest
                chains += [[digest]] if manifest.version == 0 else []
    for chain in chains:
        while chain[-1] in children:
            chain.append(children[chain[-1]])
    return chains


def _record_latest_versions(
    record_type: type, node_id: str, data_directory: Path, record_directory: Path
) -> None:
    """Write one record per job, and one with version -1 that stands for all other jobs."""
    heads = [(-1, ""), *((len(chain) - 1, chain[-1]) for chain in list_intact_chains(data_directory))]
    now = time.time()
    HistoryWriter(record_directory, "disk").flush_records(
        *(record_type(now, node_id, *head) for head in heads)
    )
