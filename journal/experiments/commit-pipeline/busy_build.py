"""Seconds to unmask and build a 200 MB block, beside an event loop that is idle or always busy.

python journal/experiments/commit-pipeline/busy_build.py [SWITCH_INTERVAL_SECONDS...]
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.codec.floats import round_to_bits
from fedlap.codec.grid import add_grid
from fedlap.codec.warm_up import compile_kernels
from fedlap.coordinator.commit.means import MaskedMean
from fedlap.coordinator.commit.preparer import VersionPreparer
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.manifest import Contribution, Manifest, ManifestChain
from fedlap.protocol.privacy import EnvelopeKey, PrivacyPolicy
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.storage.blobs import BlobStore

PARAMETER_COUNT = 10**8


def create_chain(store, bits, upload_bits):
    block = BlockLayout("layer", PARAMETER_COUNT, (TensorLayout("weight", (10**4, 10**4)),))
    layout = ModelLayout("normal", "bfloat16", 0.02, (block,) * 30)
    job = create_descriptor(
        "job", JobSpec(rounds=300, clients_per_round=2000, upload_bits=upload_bits), layout
    )
    job = add_masking(job, PrivacyPolicy(), EnvelopeKey("0" * 64, "0" * 128), 20_000)
    chain = ManifestChain(encode_message(add_grid(job, lambda index: bits)))
    blocks = (store.write_blob(bits.data.cast("B")),) * 30
    manifest = Manifest(job_id="job", version=0, parent=chain.descriptor_digest, blocks=blocks)
    chain.append_manifest(encode_message(manifest))
    return chain


async def occupy_loop(counts):
    """Like a leader's callbacks, it computes for 5 ms between two polls."""
    while True:
        end_time = time.thread_time() + 0.005
        while time.thread_time() < end_time:
            sum(range(1000))
        counts.append(None)
        await asyncio.sleep(0)


async def measure_build(store, chain, is_busy):
    scheme, counts = MaskedScheme(chain.descriptor, chain.descriptor_digest), []
    sums = np.random.default_rng(0).integers(0, 2000, scheme.count_sums(PARAMETER_COUNT), scheme.sum_dtype)
    sums[:128] = 0
    fields = {"digest": "0" * 64, "weight": 1, "step_count": 1, "bits": 20}
    stripe_count = chain.descriptor.stripe_count
    items = [Contribution(client_id=f"{index}", stripe_count=stripe_count, **fields) for index in range(2000)]

    async def seal():
        unmasked = await asyncio.to_thread(scheme.unmask_round, 1, items, sums, sums // 2)
        return MaskedMean(items, unmasked, stripe_count)

    blobs = ReplicaBlobs(SimpleNamespace(blobs=store, pin_blob=lambda *_: None))
    task, start_time = is_busy and asyncio.create_task(occupy_loop(counts)), time.perf_counter()
    await VersionPreparer(blobs, chain, SimpleNamespace(masters={}, job_id="job")).prepare_version(seal())
    seconds = time.perf_counter() - start_time
    if task:
        task.cancel()
    return f"{seconds:.2f} s" + f" (loop {0.005 * len(counts) / seconds:.0%})" * is_busy


compile_kernels()
bits = np.tile(round_to_bits(np.random.default_rng(0).normal(0, 0.02, 10**6).astype("f4"), "bfloat16"), 100)
with tempfile.TemporaryDirectory() as directory:
    store = BlobStore(Path(directory))
    for upload_bits in ("auto", 4):
        chain = create_chain(store, bits, upload_bits)
        for interval_seconds in map(float, sys.argv[1:] or [sys.getswitchinterval()]):
            sys.setswitchinterval(interval_seconds)
            results = (asyncio.run(measure_build(store, chain, is_busy)) for is_busy in (False, True))
            print(chain.descriptor.stripe_count, "stripes,", interval_seconds, *results, sep="  ", flush=True)
