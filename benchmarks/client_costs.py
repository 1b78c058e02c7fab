"""Time and extra memory of the client library's steps around a round, without a network.

Usage: python benchmarks/client_costs.py [BLOCK_PARAMETERS [BLOCK_COUNT]]
"""

import asyncio
import contextlib
import statistics
import sys
import tempfile
import time
import tracemalloc
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fedlap.aggregation.masking.envelope import certify_envelope_key
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.interfaces import Download, PendingUpdate, RoundPlan
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import BlockBits, RoundResult
from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.patch import encode_patch
from fedlap.codec.stripes import get_block_values
from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout
from fedlap.protocol.privacy import PrivacyPolicy

ROUND_COUNT = 6


class IdleTrainer:
    """Holds real tensors but takes no time to train, so that only the library's costs remain."""

    def __init__(self, delta: np.ndarray) -> None:
        self._delta = delta

    def load_model(self, job: JobDescriptor, _: Path, read_block: Callable[[int], BlockBits]) -> int:
        self._blocks = [read_block(block).copy() for block in range(len(job.layout.blocks))]
        return 1

    def write_block(self, block: int, bits: BlockBits) -> None:
        self._blocks[block][:] = bits

    def read_block(self, block: int) -> Iterable[BlockBits]:
        return np.array_split(self._blocks[block], 8)

    def start_round(self, block: int, seed: int) -> None:
        pass

    def train_step(self) -> bool:
        return True

    def finish_round(self) -> RoundResult:
        return RoundResult(self._delta, 1, is_trained_only=True)


class Recorder:
    def __init__(self) -> None:
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self.peak_bytes: dict[str, int] = {}

    @contextlib.contextmanager
    def measure_step(self, name: str) -> Iterator[None]:
        """The first call of a step measures its memory, and the others its time."""
        if name not in self.peak_bytes:
            tracemalloc.start()
            yield
            self.peak_bytes[name] = tracemalloc.get_traced_memory()[1]
            tracemalloc.stop()
        else:
            started_at = time.perf_counter()
            yield
            self.seconds[name].append(time.perf_counter() - started_at)


async def measure_rounds(directory: Path, parameter_count: int, block_count: int) -> Recorder:
    generator, recorder = np.random.default_rng(0), Recorder()
    old = round_to_bits(generator.standard_normal(parameter_count, np.float32) * 0.02, "bfloat16")
    layout = ModelLayout("", "bfloat16", 0.02, (BlockLayout("", parameter_count, ()),) * block_count)
    job = create_descriptor("costs", JobSpec(rounds=ROUND_COUNT, clients_per_round=2000), layout)
    job = add_masking(
        job, PrivacyPolicy(), certify_envelope_key(Ed25519PrivateKey.generate(), "costs", "42" * 32)
    )
    trained, new = get_block_values(job, 0), old.copy()
    delta = generator.standard_normal(trained.count, np.float32) * 1e-4
    trained.scatter(
        round_to_bits(convert_to_float32(trained.gather(old), "bfloat16") + delta, "bfloat16"), new
    )
    patch = encode_patch(old, new, "bfloat16", stripe_count=job.stripe_count)
    print(f"{job.stripe_count} trained stripes")
    scheme = MaskedScheme(job, "0" * 64)
    with DiskStore(directory) as store, TrainerLearner(IdleTrainer(delta), store) as learner:
        download = Download(
            kind="patch",
            digest=compute_digest(new.data),
            max_size_bytes=len(patch),
            source_digest=store.add_blob([old]),
            parameter_count=parameter_count,
        )
        await learner.load_model(job, [download.source_digest] * block_count)
        learner._schedule = None  # It would hide the time of each call.
        for number, block in enumerate(job.schedule, 1):
            terms = UpdateTerms(round=number, base_digest="0" * 64)
            metadata = UpdateMetadata(terms=terms, width=scheme.widths[0], step_count=1, weight=1)
            plan = RoundPlan(number, block, 0, "0" * 64, 0, 1, lambda n: n < 1, scheme, metadata)
            with recorder.measure_step("compute path: check the block, write the provisional block"):
                result = await learner.train_round(plan)
            with recorder.measure_step("beside it: check all other blocks"):
                assert not await result.find_corrupt_blocks()
            with recorder.measure_step("beside it: mask, hash and store an update"):
                update = PendingUpdate("costs", number, block, "", await result.encode_update(metadata))
                await store.delete_update(await store.save_update(update))
            with recorder.measure_step("beside it: store, apply, verify and sync a patch"):
                sink = await store.open_download(download)
                for start in range(0, len(patch), 2**16):
                    await sink.write(patch[start : start + 2**16])
                await sink.finish()
            with recorder.measure_step("compute path: correct and verify a block"):
                assert await learner.write_block(block, download.digest) == download.digest
    return recorder


def main(parameter_count: int = 3_540_096, block_count: int = 30) -> None:
    compile_kernels()
    with tempfile.TemporaryDirectory() as directory:
        recorder = asyncio.run(measure_rounds(Path(directory), parameter_count, block_count))
    print(f"{block_count} blocks of {parameter_count:,} parameters")
    for name, seconds in recorder.seconds.items():
        times = f"{1e3 * statistics.median(seconds):8.1f} ms (max {1e3 * max(seconds):.1f})"
        print(f"{name:60}{times:30}{recorder.peak_bytes[name] / 1e6:7.1f} MB")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
