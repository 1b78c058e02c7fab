"""What a build reads, and whom it delays, in a long job."""

import asyncio
import threading

import numpy as np
import pytest
from safetensors.numpy import save_file

from fedlap.aggregator.catalog import JobCatalog
from fedlap.aggregator.download.cache import FileCache
from fedlap.aggregator.download.revision_streams import RevisionStreams
from fedlap.aggregator.download.revisions import RevisionBuilder
from fedlap.codec.grid import get_block_grid
from fedlap.codec.patch import PATCH_CHUNK_PARAMETERS, encode_patch
from fedlap.model.history import SNAPSHOT_INTERVAL
from tests.support.imported_job import ImportedJob

REVISION_COUNT = 3 * SNAPSHOT_INTERVAL + 5


class LongJob:
    """A job on a grid, with the revisions of its block 0, which has two chunks."""

    def __init__(self, directory):
        generator = np.random.default_rng(0)
        (checkpoint := directory / "source").mkdir()
        shapes = {"matrix": (515, 512), "norm": (512,)}
        tensors = {
            f"layers.{layer}.{name}.weight": generator.normal(0, 0.02, shape).astype(np.float32)
            for layer in range(2)
            for name, shape in shapes.items()
        }
        save_file(tensors, checkpoint / "model.safetensors")
        self.job = job = ImportedJob(
            checkpoint, directory, rounds=2 * REVISION_COUNT, revision_precision="grid"
        )
        assert job.blocks[0].size > PATCH_CHUNK_PARAMETERS
        self.bits = {job.chain.manifests[0].blocks[0]: job.blocks[0]}
        for _ in range(2 * REVISION_COUNT):
            job.append_version(generator.standard_normal(job.blocks[0].size, np.float32) * 1e-4)
            self.bits[job.chain.manifests[-1].blocks[0]] = job.blocks[0]
        self.catalog = JobCatalog(job.chain.descriptor_bytes)
        for manifest in map(job.chain.get_manifest_bytes, range(len(job.chain.digests))):
            self.catalog.append_manifest(manifest)
        self.revisions = [self.catalog.revisions[digest] for digest in self.bits]


class ColdAggregator:
    def __init__(self, long_job, directory):
        self._long_job = long_job
        self.source_store = long_job.job.store
        self.fetched_digests = []
        cache = FileCache(directory)
        cache.limit_bytes = 2**30
        self.builder = RevisionBuilder(cache, self)

    async def download_blob(self, digest, store):
        self.fetched_digests.append(digest)
        store.write_blob(self.source_store.read_blob(digest))

    async def read_patch(self, source_index, target_index, client_id="client"):
        revisions = self._long_job.revisions
        source = None if source_index is None else revisions[source_index]
        async with self.builder.open_patch(
            self._long_job.catalog, source, revisions[target_index], client_id
        ) as entry:
            return entry.path.read_bytes()


@pytest.fixture(scope="module")
def long_job(tmp_path_factory):
    return LongJob(tmp_path_factory.mktemp("job"))


@pytest.mark.parametrize(
    ("source_index", "target_index", "fetch_count"),
    [
        (0, 29, 7),
        (None, 29, 6),
        (None, 24, 1),
        (None, 0, 1),
        (28, 29, 1),
        (26, 29, 6),
        (23, 25, 10),
        (7, 23, 16),
        (29, 3, 10),
    ],
)
async def test_any_patch_is_exact_and_built_from_a_bounded_number_of_blobs(
    long_job, tmp_path, source_index, target_index, fetch_count
):
    aggregator, revisions = ColdAggregator(long_job, tmp_path), list(long_job.bits.values())
    old = None if source_index is None else revisions[source_index]
    grid = get_block_grid(long_job.job.descriptor, 0)
    assert await aggregator.read_patch(source_index, target_index) == encode_patch(
        old, revisions[target_index], "bfloat16", grid
    )
    assert len(aggregator.fetched_digests) == fetch_count


async def test_raw_revision_continues_from_a_cached_one(long_job, tmp_path):
    aggregator = ColdAggregator(long_job, tmp_path)
    for index, fetch_count in ((12, 5), (13, 6), (29, 12)):
        revision = long_job.revisions[index]
        async with aggregator.builder.open_raw(long_job.catalog, revision, "client") as entry:
            assert entry.path.read_bytes() == long_job.bits[revision.digest].tobytes()
        assert len(aggregator.fetched_digests) == fetch_count


async def test_builds_of_one_client_delay_no_other_client(long_job, tmp_path, monkeypatch):
    aggregator, loop = ColdAggregator(long_job, tmp_path), asyncio.get_running_loop()
    is_blocked, is_released = asyncio.Event(), threading.Event()
    encode_patch = RevisionStreams.encode_patch

    def block_old_targets(streams, *inputs):
        if long_job.revisions[0].digest in streams.paths:
            loop.call_soon_threadsafe(is_blocked.set)
            is_released.wait()
        yield from encode_patch(streams, *inputs)

    monkeypatch.setattr(RevisionStreams, "encode_patch", block_old_targets)
    try:
        abandoned = asyncio.create_task(aggregator.read_patch(0, 2, "old"))
        await is_blocked.wait()
        abandoned.cancel()
        requests = [asyncio.create_task(aggregator.read_patch(0, index, "old")) for index in range(3, 20)]
        queued = asyncio.create_task(aggregator.read_patch(24, 29, "old"))
        await asyncio.sleep(0)
        patch = await asyncio.wait_for(aggregator.read_patch(24, 29, "other"), 60)
        assert not any(request.done() for request in requests)
    finally:
        is_released.set()
    assert await queued == patch
    await asyncio.gather(*requests)


@pytest.mark.parametrize("precision", ["grid", "full"])
@pytest.mark.parametrize("has_source", [False, True])
@pytest.mark.parametrize("index", [0, SNAPSHOT_INTERVAL, -1])
async def test_full_patch_of_a_revision_is_equal_in_a_continuation(
    long_job, tmp_path, index, has_source, precision
):
    """With `has_source`, the patch is the jump from the revision to itself, which both jobs serve too."""
    revision, job = long_job.revisions[index], long_job.job
    checkpoint = job.export_version(revision.version, tmp_path / "export")
    continuation = ImportedJob(checkpoint, tmp_path, revision_precision=precision, learning_rate=1e-5)
    catalog = JobCatalog(continuation.chain.descriptor_bytes)
    catalog.append_manifest(continuation.chain.get_manifest_bytes(0))
    aggregator = ColdAggregator(long_job, tmp_path / "second")
    aggregator.source_store = continuation.store
    target = catalog.revisions[revision.digest]
    source, source_index = (target, index) if has_source else (None, None)
    async with aggregator.builder.open_patch(catalog, source, target, "client") as entry:
        later_patch = entry.path.read_bytes()
    assert later_patch == await ColdAggregator(long_job, tmp_path / "first").read_patch(source_index, index)
