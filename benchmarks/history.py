"""The cost of a commit, a takeover and an unchanged backup against the length of the history.

    python -m benchmarks.history --jobs 10 --rounds 10000 --revocations 100000

Three replicas run in this process on loopback, with the shipped state store, garbage collector and scrubber.
The earlier rounds are written to the first disk and hard-linked into the others, since running them would
take hours. Each has a real manifest, patch and contributor list, so the directories have their real size.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.migration import create_record
from fedlap.coordinator.state.service_state import JobRecord, ServiceState, control_job, record_version
from fedlap.coordinator.state.store import StateStore
from fedlap.operations.backups.backup import create_backup
from fedlap.operations.cluster.changes import create_cluster
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.log import BlobLog, Log
from fedlap.protocol.manifest import Change, Manifest
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.replication import state_files
from fedlap.replication.service import ReplicationService
from fedlap.replication.storage.owned_blobs import OwnedBlobStore
from fedlap.runtime.node import open_node
from fedlap.storage.blobs import BlobStore

MEASURED_ROUNDS = 128
"""Two whole segments, so that every length of a log's tail occurs equally often."""


def create_job(job_id: str, round_count: int, store: BlobStore) -> tuple[JobDescriptor, JobRecord]:
    layout = ModelLayout(
        "history", "bfloat16", 0.02, (BlockLayout("block", 1024, (TensorLayout("weight", (1024,)),)),)
    )
    spec = JobSpec(rounds=round_count, clients_per_round=2, overlap=False)
    descriptor = create_descriptor(job_id, spec, layout)
    descriptor_digest, block_digest = (
        store.write_blob(encode_message(descriptor)),
        store.write_blob(bytes(2048)),
    )
    manifest = Manifest(job_id=job_id, version=0, parent=descriptor_digest, blocks=(block_digest,))
    return descriptor, JobRecord(
        job_id=job_id,
        spec=spec,
        phase="running",
        submitted_unix_seconds=0.0,
        descriptor_digest=descriptor_digest,
        manifest_digests=BlobLog([store.write_blob(encode_message(manifest))]),
        permanent_blobs=BlobLog([descriptor_digest, block_digest]),
    )


def write_round(job: JobRecord, store: BlobStore) -> tuple[str, Change, list[RoundSummary]]:
    """Write the blobs of the next version, and return the arguments of `record_version`."""
    version = job.latest_version + 1
    patch, contributors = (
        store.write_blob(f"{job.job_id} {name} {version}".encode()) for name in ("patch", "list")
    )
    change = Change(block=0, patch=patch, patch_size_bytes=1, master=patch, contributors=contributors)
    manifest = Manifest(
        job_id=job.job_id,
        version=version,
        parent=job.manifest_digests[-1],
        blocks=(compute_digest(patch.encode()),),
        change=change,
    )
    summary = RoundSummary(
        round=version,
        block=0,
        committed_unix_seconds=1.8e9 + version,
        commit_seconds=0.123456789,
        train_seconds=160.123456789,
        assigned_count=2000,
        counted_count=2000,
        counted_steps=40000,
        prefetching_count=100,
        patch_size_bytes=1,
        refusal_counts={},
        train_loss=2.123456789,
        held_out_loss=2.123456789,
        diverged_count=0,
    )
    return store.write_blob(encode_message(manifest)), change, [summary]


def create_history(store: BlobStore, job_count: int, round_count: int, revocation_count: int) -> ServiceState:
    """Return `job_count` jobs of `round_count` rounds. The last one runs, and has MEASURED_ROUNDS left."""
    state = ServiceState(revocations=Log(f"subject:phone-{index}" for index in range(revocation_count)))
    for index in range(job_count):
        _, job = create_job(f"job-{index}", round_count, store)
        is_last = index == job_count - 1
        for _ in range(round_count - (MEASURED_ROUNDS if is_last else 1)):
            job = record_version(job, *write_round(job, store))
        state = replace(state, jobs=(*state.jobs, job))
        state = state if is_last else state.replace_job(control_job(job, "cancel"))
    return state


@contextlib.asynccontextmanager
async def run_replica(directory: Path) -> AsyncIterator[tuple[ReplicationService, LocalBlobs]]:
    async with open_node(directory) as node:
        service = ReplicationService(node)
        blobs = LocalBlobs(service)
        tasks = [asyncio.create_task(service.run()), asyncio.create_task(blobs.follow_records())]
        try:
            yield service, blobs
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


async def take_over(replicas: list[tuple[ReplicationService, LocalBlobs]]) -> tuple[StateStore, LocalBlobs]:
    """Do what a new leader does before it can run a round."""
    while not (leaders := [item for item in replicas if item[0].get_status().role == "leader"]):
        await asyncio.sleep(0.001)
    service, blobs = leaders[0]
    leadership = await service.acquire_leadership()
    store = StateStore(leadership, blobs, await blobs.codec.decode_state(leadership.payload))
    await blobs.load_followed_chain(store.state.jobs[-1])
    return store, blobs


def measure_backup(node_directory: Path) -> float:
    """The first backup starts from hard links, because a copy syncs each file."""
    directory = node_directory.with_name("backup")
    shutil.copytree(node_directory / "data" / "blobs", directory / "blobs", copy_function=os.link)
    shutil.copy(node_directory / "data" / state_files.RECORD_FILE_NAME, directory)
    create_backup(node_directory, directory)
    start_time = time.perf_counter()
    create_backup(node_directory, directory)
    return time.perf_counter() - start_time


async def measure_cluster(directories: list[Path]) -> dict[str, float]:
    async with contextlib.AsyncExitStack() as stack:
        start_time = time.perf_counter()
        replicas = [await stack.enter_async_context(run_replica(directory)) for directory in directories]
        store, blobs = await take_over(replicas)
        for _, other_blobs in replicas:
            await other_blobs.load_followed_chain(store.state.jobs[-1])
        start_seconds = time.perf_counter() - start_time
        record_path = blobs.store.directory.parent / state_files.RECORD_FILE_NAME
        commit_seconds, record_sizes, view_sizes, start_cpu = [], [], [], time.process_time()
        for _ in range(MEASURED_ROUNDS - 1):
            job = store.state.jobs[-1]
            arguments = write_round(job, blobs.store)
            start_time = time.perf_counter()
            await store.update_job(
                job.job_id, lambda job, arguments=arguments: record_version(job, *arguments)
            )
            commit_seconds.append(time.perf_counter() - start_time)
            record_sizes.append(record_path.stat().st_size)
            logs = (job.manifest_digests, store.state.revocations, store.state.ended_job_ids)
            view_sizes.append(len(encode_message([log.reference for log in logs])))
        cpu_seconds = (time.process_time() - start_cpu) / len(commit_seconds)
        takeover_seconds = []
        for _ in range(5):
            await asyncio.sleep(1.5)
            service = next(service for service, each in replicas if each is blobs)
            start_time = time.perf_counter()
            await (await service.acquire_leadership()).resign()
            store, blobs = await take_over(replicas)
            takeover_seconds.append(time.perf_counter() - start_time)
        start_cpu = time.process_time()
        await asyncio.sleep(10.0)
        return {
            "commit_ms": 1e3 * statistics.median(commit_seconds),
            "commit_cpu_ms": 1e3 * cpu_seconds,
            "max_record_kB": max(record_sizes) / 1e3,
            "max_view_logs_kB": max(view_sizes) / 1e3,
            "takeover_ms": 1e3 * statistics.median(takeover_seconds),
            "idle_cpu_percent_per_replica": 10 * (time.process_time() - start_cpu) / len(replicas),
            "start_seconds": start_seconds,
            "unchanged_backup_seconds": await asyncio.to_thread(measure_backup, directories[0]),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--jobs", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=10_000)
    parser.add_argument("--revocations", type=int, default=100_000)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        create_cluster(Path(root), "3", "1", options.base_port)
        directories = [get_node_directory(Path(root), f"coordinator-{number}") for number in (1, 2, 3)]
        first, *others = (BlobStore(path / "data" / "blobs", is_durable=False) for path in directories)
        state = create_history(first, options.jobs, options.rounds, options.revocations)
        record = create_record((3, 1), state, first, lambda digest: False)
        for digest in first.list_digests():
            for store in others:
                os.link(first.get_path(digest), store.get_path(digest))
        for directory in directories:
            # A replica would otherwise create the markers of all files beside the measured commits.
            OwnedBlobStore(directory / "data" / "blobs").adopt_blobs(first.list_digests())
            state_files.write_record(directory / "data", record)
        del state
        figures = asyncio.run(measure_cluster(directories))
    print(" ".join(f"{name}={value:.2f}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
