"""Peak disk space beside the base, and the downloads for references, of a client of the default private job.

    python benchmarks/training_step.py import llama-3b store
    python benchmarks/client_flash.py store

The shipped download path and store follow a job and then its continuation, without a network. Each revision
adds the job's planned noise. The space includes two pending updates, and deleted files that are still open.
"""

import asyncio
import contextlib
import json
import math
import os
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.client.interfaces import StoredJob
from fedlap.client.state import operations as ops
from fedlap.client.state.evaluations import Evaluations
from fedlap.client.state.inactive_jobs import InactiveJobs
from fedlap.client.state.model_sync import ModelSync, SyncTarget
from fedlap.client.state.servers import ServerDirectory
from fedlap.client.store.disk_store import DiskStore
from fedlap.codec.floats import convert_to_float32
from fedlap.codec.grid import add_grid, get_block_grid, get_trained_grid, round_to_revision
from fedlap.codec.patch import PatchEncoder
from fedlap.codec.stripes import get_block_values
from fedlap.codec.trained_patch import encode_trained_values, list_chunk_ranges
from fedlap.model.history import create_continued_model
from fedlap.protocol.device_messages import AggregatorAddress, CheckInReply
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.manifest import Change, Manifest, ManifestChain
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.protocol.privacy import PrivacyPolicy

STRIPE_COUNT = 8
"""The most that a job with noise trains by default."""


class Service:
    def __init__(self, blob_directory, base_digests):
        self._paths = [blob_directory / digest for digest in base_digests]
        self._values = {}
        """The trained values of each revision."""

    def start_job(self, model):
        spec = JobSpec(rounds=300, clients_per_round=2000)
        job = add_grid(create_descriptor("benchmark", spec, model.layout), self._read_base)
        job = add_masking(job, PrivacyPolicy(), BLANK_KEY, enrolled_count=20_000)
        job = replace(job, masking=replace(job.masking, max_stripes=STRIPE_COUNT))
        self.chain = ManifestChain(encode_message(job))
        self._append_manifest(model.block_digests, None)
        for block, digest in enumerate(model.block_digests):
            if digest not in self._values:
                self._values[digest] = get_block_values(job, block).gather(self._read_base(block))

    def commit_round(self):
        job, digests = self.chain.descriptor, list(self.chain.manifests[-1].blocks)
        block, masking = job.get_block(self.chain.latest_version + 1), job.masking
        trained, old = get_block_values(job, block), self._values[digests[block]]
        deviation = masking.noise_multiplier * masking.clip_level * masking.scale * math.sqrt(trained.count)
        step = np.random.default_rng(len(self._values)).standard_normal(trained.count, np.float32)
        step *= deviation / job.spec.clients_per_round * job.server_learning_rate
        dtype, bits = job.layout.dtype, self._read_base(block).copy()
        new = round_to_revision(convert_to_float32(old, dtype) + step, dtype, get_trained_grid(job, block))
        trained.scatter(new, bits)
        digests[block] = compute_digest(bits.data)
        self._values[digests[block]], patch = new, self._encode_patch(block, old, new)
        blobs = dict.fromkeys(("patch", "master", "contributors"), compute_digest(patch))
        self._append_manifest(tuple(digests), Change(block=block, patch_size_bytes=len(patch), **blobs))

    def create_body(self, download):
        job, block, new = self.chain.descriptor, download.block, self._values[download.digest]
        if download.kind != "stripes":
            return self._encode_patch(block, self._values[download.source_digest], new)
        chunks = map(new.__getitem__, list_chunk_ranges(get_block_values(job, block)))
        return b"".join(
            encode_trained_values(job.layout.blocks[block], job.layout.dtype, job.stripe_count, chunks)
        )

    def _read_base(self, block):
        return np.asarray(np.memmap(self._paths[block], np.uint16, "r"))

    def _encode_patch(self, block, old, new):
        job, count = self.chain.descriptor, self.chain.descriptor.layout.blocks[block].parameter_count
        encoder = PatchEncoder(count, job.layout.dtype, get_block_grid(job, block), job.stripe_count)
        return encoder.encode_header(True) + encoder.encode_range(0, count, old, new)

    def _append_manifest(self, blocks, change):
        version, parent = self.chain.latest_version + 1, self.chain.head_digest
        manifest = Manifest(job_id="benchmark", version=version, parent=parent, blocks=blocks, change=change)
        self.chain.append_manifest(encode_message(manifest))


class Phone:
    def __init__(self, store, service):
        self._store, self._service, self._servers = store, service, ServerDirectory("phone")
        self._servers.apply_reply(CheckInReply(True, aggregators=(AggregatorAddress("a", "https://a", "i"),)))
        self.downloaded_bytes = Counter()

    async def open_job(self):
        self._revisions = []
        """The trainer keeps these open."""
        await self._store.create_chain(self._store.add_blob([self._service.chain.descriptor_bytes]))
        self._sync = ModelSync(StoredJob(self._service.chain), (), InactiveJobs(), lambda event: None)

    async def install_latest_version(self):
        chain, store, sync = self._service.chain, self._store, self._sync
        target = SyncTarget(
            chain.latest_version, reference_versions=Evaluations(chain).list_reference_versions()
        )
        while True:
            sync.advance(
                target, snapshot := ops.Snapshot(0.0, store.get_blob_digests()), self._servers, (), 0
            )
            match operation := sync.operation:
                case None:
                    return
                case ops.FetchBlob(download=download):
                    sink, body = await store.open_download(download), self._service.create_body(download)
                    self.downloaded_bytes["reference_mb" if sync.is_idle else "version_mb"] += len(body)
                    await sink.write(body)
                    await sink.finish()
                case ops.DeleteBlobs():
                    await store.delete_blobs(operation.digests)
                case ops.SaveJob(job=job):
                    await store.save_job(job)
                    counts = (block.parameter_count for block in chain.descriptor.layout.blocks)
                    digests = chain.manifests[job.installed_version].blocks
                    self._revisions = list(map(store.open_revision, digests, counts))
            sync.handle(ops.Ended(operation), snapshot, self._servers)


def measure_disk_bytes(directory):
    sizes = {}
    for path in (*directory.rglob("*"), *Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(FileNotFoundError):
            if not path.is_symlink() or path.readlink().is_relative_to(directory):
                status = path.stat()
                sizes[status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


async def sample_disk_bytes(directory, samples):
    while True:
        samples.append(measure_disk_bytes(directory))
        await asyncio.sleep(0.1)


async def run_jobs(store_directory, directory):
    model = msgspec.json.decode((store_directory / "imported.json").read_bytes(), type=ImportedModel)
    shutil.copytree(store_directory / "blobs", directory / "blobs", copy_function=os.link)
    service, base_bytes = (
        Service(store_directory / "blobs", model.block_digests),
        measure_disk_bytes(directory),
    )
    pass_rounds, samples = len(model.block_digests), []
    sampler = asyncio.create_task(sample_disk_bytes(directory, samples))
    phases = {
        "joins": [3 * pass_rounds],
        "stays": [1] * pass_rounds,
        "jumps a quarter pass": [pass_rounds // 4],
        "jumps two passes": [2 * pass_rounds],
    }
    with DiskStore(directory) as store:
        phone = Phone(store, service)
        for job_name in ("first", "continuation"):
            service.start_job(model)
            await phone.open_job()
            job = service.chain.descriptor
            update_bytes = get_block_values(job, 0).count * job.masking.ring_bits / 8
            for phase, round_counts in phases.items():
                for round_count in round_counts:
                    for _ in range(round_count):
                        service.commit_round()
                    await phone.install_latest_version()
                sizes = {"peak_mb": max(samples) - base_bytes + 2 * update_bytes, **phone.downloaded_bytes}
                figures = {name: round(size_bytes / 1e6) for name, size_bytes in sizes.items()}
                print(
                    json.dumps({"job": job_name, "stripes": job.stripe_count, "client": phase} | figures),
                    flush=True,
                )
                samples.clear()
                phone.downloaded_bytes.clear()
            model = create_continued_model(service.chain, service.chain.latest_version)
    sampler.cancel()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
        asyncio.run(run_jobs(Path(sys.argv[1]), Path(name).resolve()))
