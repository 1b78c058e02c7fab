"""Three key-holder processes with a large cost ledger: its migration, rounds, failovers and restarts.

python -m benchmarks.cost_ledger --subjects 10000000
"""

import argparse
import asyncio
import contextlib
import json
import random
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.zero_updates import ZeroUpdates, register_job, release_round, send_checks
from fedlap.key_holder.server import KeyHolder
from fedlap.operations import roles
from fedlap.operations.cluster.changes import create_cluster
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    OPERATOR_PROFILE_NAME,
    get_node_directory,
    load_authority,
)
from fedlap.operations.custody.key_holder_merge import merge_history
from fedlap.operations.custody.key_holders import PolicyOptions
from fedlap.operations.operator_client import open_operator_client
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.log import IndexBlob
from fedlap.replication.messages import Lineage, Record
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME, read_record, write_record
from fedlap.runtime.key_holders import KeyHolderClient, select_leader_id
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.storage.blobs import BlobStore
from fedlap.transport.config import load_access_profile

_NODE_IDS = ("key-holder-1", "key-holder-2", "key-holder-3")
_JOB_COUNT = 3
_PROBE_SECONDS = 0.01
_SUBJECTS_PER_CHUNK = 100_000


def run_probed_node() -> None:
    """Run a key holder that appends the length of each stall of its event loop to a file."""
    directory, run_node = Path(sys.argv[1]), KeyHolder.run

    async def record_stalls() -> None:
        with (directory.parent / "stalls.txt").open("a", buffering=1) as file:
            while True:
                due_time = time.monotonic() + _PROBE_SECONDS
                await asyncio.sleep(_PROBE_SECONDS)
                if (stall_seconds := time.monotonic() - due_time) > _PROBE_SECONDS:
                    file.write(f"{stall_seconds}\n")

    KeyHolder.run = lambda node: run_until_first_exit(run_node(node), record_stalls())
    roles.run_node(directory)


class ProbedNodes(NodeProcesses):
    node_arguments = ("-c", "from benchmarks.cost_ledger import run_probed_node; run_probed_node()")

    def get_data_directory(self, node_id: str) -> Path:
        return get_node_directory(self.directory, node_id) / "data"

    @contextlib.contextmanager
    def measure_step(self, name: str) -> Iterator[dict[str, float]]:
        (stall_path := self.directory / "nodes" / "stalls.txt").write_text("")
        start_time, figures = time.monotonic(), dict[str, float]()
        yield figures
        statuses = "".join(Path(f"/proc/{item.pid}/status").read_text() for item in self.processes.values())
        figures |= {
            "seconds": time.monotonic() - start_time,
            "max_stall_seconds": max(map(float, stall_path.read_text().split()), default=0.0),
            "peak_rss_mb": max(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses))) * 1024 / 1e6,
        }
        print(json.dumps({"step": name} | {key: round(item, 3) for key, item in figures.items()}), flush=True)


def write_archived_jobs(data_directory: Path, subject_count: int, job_count: int) -> None:
    """Write a record of format 2, in which each job has charged every subject."""

    def iterate_json(cost: float) -> Iterator[bytes]:
        for start in range(0, subject_count, _SUBJECTS_PER_CHUNK):
            indexes = range(start, min(start + _SUBJECTS_PER_CHUNK, subject_count))
            yield (b"," if start else b"{") + encode_message({f"client-{key}": cost for key in indexes})[1:-1]
        yield b"}"

    store, heads = BlobStore(data_directory / BLOB_DIRECTORY_NAME), ()
    for _ in range(job_count):
        digest = store.write_chunks(iterate_json(random.uniform(0.5, 1) / job_count))
        heads = (store.write_blob(encode_message(IndexBlob(indexes=heads, blobs=(digest,), content="job"))),)
    state = {"format_version": 2, "jobs": {}, "archived_costs": next(iter(heads), None)}
    write_record(data_directory, Record(1, 1, (), encode_message(state), heads, Lineage("benchmark")))


def list_run_paths(data_directory: Path) -> list[Path]:
    store = BlobStore(data_directory / BLOB_DIRECTORY_NAME, is_read_only=True)
    root = store.read_blob(json.loads(read_record(data_directory).payload)["cost_ledger"])
    return list(map(store.get_path, json.loads(root)["blobs"]))


async def wait_for_leader(client: KeyHolderClient) -> str:
    while True:
        with contextlib.suppress(UnavailableError):
            await client.get_policy()
            if leader_id := select_leader_id(await client.get_reports(1.0)):
                return leader_id


async def run_steps(directory: Path, nodes: ProbedNodes, options: argparse.Namespace) -> None:
    coordinator, aggregator = (
        KeyHolderClient(load_access_profile(get_node_directory(directory, node_id) / "key_holders.toml"))
        for node_id in ("coordinator-1", "aggregator-1")
    )
    async with contextlib.aclosing(coordinator), contextlib.aclosing(aggregator):
        for name in ("first start, with the migration", "start of all three"):
            nodes.stop_nodes()
            with nodes.measure_step(name):
                for node_id in _NODE_IDS:
                    nodes.start_node(node_id)
                data_directory = nodes.get_data_directory(await wait_for_leader(coordinator))
        with nodes.measure_step("costs for a plan") as figures:
            quantiles = (await coordinator.get_costs("job")).quantiles
            figures["estimated_subjects"] = max((item.last_rank for item in quantiles), default=0)
            size_bytes = sum(path.stat().st_size for path in list_run_paths(data_directory))
            figures["bytes_per_charge"] = size_bytes / options.subjects / _JOB_COUNT
        job = await register_job(coordinator, options.updates, options.parameters)
        issuer = load_authority(nodes.directory).create_token_issuer()
        for number in range(1, options.rounds + 1):
            indexes = random.sample(range(options.subjects), job.max_cohort_size + 1)
            *credentials, last = (issuer.issue_token("device", f"client-{index}") for index in indexes)
            updates, probe = ZeroUpdates(job, number, credentials), ZeroUpdates(job, number + 1, [last])
            with nodes.measure_step("round") as figures:
                phases = (0.8 * options.round_seconds, 0.2 * options.round_seconds)
                times = await send_checks([aggregator] * 8, updates, *phases, deadline_share=1.0)
                figures["verdict_seconds"] = max(end - start for start, end in times)
                figures |= await release_round(coordinator, updates)
            leader_id = await wait_for_leader(coordinator)
            with nodes.measure_step("from the leader's kill to the next verdict"):
                nodes.kill_node(leader_id)
                request = api.CheckRequest(probe.reference, probe.queries)
                assert (await aggregator.check_updates(request, 10.0)).results[0].verdict == "accepted"
            if is_emptied := number == options.rounds:
                shutil.rmtree(nodes.get_data_directory(leader_id))
            with nodes.measure_step("start on an empty disk" if is_emptied else "start of one"):
                nodes.start_node(leader_id)
                await nodes.wait_until_ready()
        write_archived_jobs(directory / "former", options.subjects, 1)
        async with open_operator_client(nodes.directory / OPERATOR_PROFILE_NAME) as operator:
            with nodes.measure_step("merge of one more job"):
                await merge_history(operator, directory / "former")
        data_directory = nodes.get_data_directory(await wait_for_leader(coordinator))
        with nodes.measure_step("compaction of the whole ledger"):
            while len(list_run_paths(data_directory)) > 1:
                await asyncio.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    counts = {"subjects": 10**7, "updates": 8450, "parameters": 10**6, "rounds": 4}
    for name, default in (counts | {"round-seconds": 12, "base-port": 7400}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        directory = Path(root)
        create_cluster(directory, "1", "1", options.base_port, None, "3", PolicyOptions(max_epsilon=8))
        nodes = ProbedNodes(directory / KEY_HOLDER_DIRECTORY_NAME)
        first_directory, *other_directories = map(nodes.get_data_directory, _NODE_IDS)
        write_archived_jobs(first_directory, options.subjects, _JOB_COUNT)
        for other_directory in other_directories:
            shutil.copytree(first_directory, other_directory, dirs_exist_ok=True)
        try:
            asyncio.run(run_steps(directory, nodes, options))
        finally:
            nodes.stop_nodes()


if __name__ == "__main__":
    main()
