"""A tiny NumPy Trainer, and a job for it, for end-to-end tests."""

import time
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.client.trainer import BlockBits, RoundResult, StepTimes
from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import Asset, BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.operator_messages import ImportedModel, JobSubmission
from fedlap.protocol.privacy import DEMO_POLICY
from fedlap.storage.blobs import BlobStore

WEIGHT_RMS = 0.02
ASSET_FILE_NAME = "config.json"
ASSET_CONTENT = b'{"model_type": "tiny"}'


class UnmeasuredTrainer:
    """Minimises the mean square of the weights with noisy sign steps. `blocks` are its live tensors."""

    def __init__(self, example_count: int = 100, step_seconds: float = 0.0) -> None:
        self.example_count = example_count
        self.step_seconds = step_seconds
        self.blocks: list[BlockBits] = []

    def load_model(
        self, job: JobDescriptor, asset_directory: Path, read_block: Callable[[int], BlockBits]
    ) -> int:
        assert (asset_directory / ASSET_FILE_NAME).read_bytes() == ASSET_CONTENT
        self._job = job
        self.blocks = [read_block(block).copy() for block in range(len(job.layout.blocks))]
        return self.example_count

    def write_block(self, block: int, bits: BlockBits) -> None:
        self.blocks[block][:] = bits

    def read_block(self, block: int) -> Iterable[BlockBits]:
        return np.array_split(self.blocks[block], 2)

    def start_round(self, block: int, seed: int) -> None:
        self._start = convert_to_float32(self.blocks[block], self._job.layout.dtype)
        self._working_copy = self._start.copy()
        self._generator = np.random.default_rng(seed)
        self._step_count = 0

    def train_step(self) -> bool:
        noise = self._generator.standard_normal(self._start.size, np.float32) * np.float32(WEIGHT_RMS)
        self._working_copy -= np.float32(self._job.learning_rate) * np.sign(self._working_copy + noise)
        self._step_count += 1
        time.sleep(self.step_seconds)
        return True

    def finish_round(self) -> RoundResult:
        loss = float(np.mean(np.square(self._working_copy / WEIGHT_RMS)))
        return RoundResult(self._working_copy - self._start, min(self._step_count, self.example_count), loss)

    def evaluate_held_out(self) -> float | None:
        values = convert_to_float32(np.concatenate(self.blocks), self._job.layout.dtype)
        return float(np.mean(np.square(values / WEIGHT_RMS)))


class TinyTrainer(UnmeasuredTrainer):
    def measure_steps(self) -> StepTimes:
        return StepTimes(self.step_seconds + 0.005, self.step_seconds + 0.1)


def create_tiny_model(blobs: BlobStore, block_count: int = 3, parameter_count: int = 5000) -> ImportedModel:
    """Write version 0 of a random model with one asset to `blobs`."""
    generator = np.random.default_rng(0)
    values = generator.normal(0, WEIGHT_RMS, (block_count, parameter_count)).astype(np.float32)
    layout = ModelLayout(
        source="tiny",
        dtype="bfloat16",
        weight_rms=WEIGHT_RMS,
        blocks=tuple(
            BlockLayout(
                f"layer{block}",
                parameter_count,
                (TensorLayout(f"layer{block}.weight", (1, parameter_count)),),
            )
            for block in range(block_count)
        ),
        assets=(Asset(ASSET_FILE_NAME, blobs.write_blob(ASSET_CONTENT), len(ASSET_CONTENT)),),
    )
    return ImportedModel(
        layout, tuple(blobs.write_blob(round_to_bits(row, "bfloat16").tobytes()) for row in values)
    )


def create_noiseless_job(layout: ModelLayout, **settings: object) -> JobDescriptor:
    """Return a job that trains every value, without the planner's factors on its server rate."""
    spec = JobSpec(**{"rounds": 2, "clients_per_round": 2, "upload_bits": 16} | settings)
    job = add_masking(create_descriptor("job", spec, layout), DEMO_POLICY, BLANK_KEY)
    return replace(job, masking=replace(job.masking, rate_factor=1.0, vector_rate_factor=1.0))


async def submit_tiny_job(
    operator: OperatorClient,
    blob_directory: Path,
    spec: JobSpec,
    job_id: str = "tiny",
    block_count: int = 3,
    parameter_count: int = 5000,
    after_job_id: str | None = None,
) -> ImportedModel:
    """Submit a job that TinyTrainer can train. Version 0 stays in `blob_directory`."""
    blobs = BlobStore(blob_directory, is_durable=False)
    model = create_tiny_model(blobs, block_count, parameter_count)
    await operator.submit_job(JobSubmission(job_id, spec, model, after_job_id=after_job_id), blobs.get_path)
    return model
