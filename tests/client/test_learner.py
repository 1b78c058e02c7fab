"""The provisional block, and rounds that must not produce one."""

import dataclasses
import math
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.interfaces import RoundPlan
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import RoundResult
from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.layout import BlockDtype
from tests.support.masking import MaskedJob
from tests.support.trainer import TinyTrainer, create_noiseless_job, create_tiny_model

PARAMETER_COUNT = 2**20 + 150_001


async def train_fixed_round(directory: Path, job: JobDescriptor, delta, is_trained_only: bool = False):
    """Return the result of a round of block 1, and that block's bits before and after it."""

    class FixedTrainer(TinyTrainer):
        def finish_round(self) -> RoundResult:
            return dataclasses.replace(super().finish_round(), delta=delta, is_trained_only=is_trained_only)

    trainer = FixedTrainer()
    with DiskStore(directory) as store, TrainerLearner(trainer, store) as learner:
        model = create_tiny_model(store.blobs, 2, PARAMETER_COUNT)
        layout = msgspec.structs.replace(job.layout, assets=model.layout.assets)
        await learner.load_model(msgspec.structs.replace(job, layout=layout), model.block_digests)
        old_bits = trainer.blocks[1].copy()
        terms = UpdateTerms(round=1, base_digest="0" * 64)
        metadata = UpdateMetadata(terms=terms, width=4, step_count=0, weight=0)
        scheme = MaskedScheme(job, "0" * 64)
        result = await learner.train_round(
            RoundPlan(1, 1, 0, "0" * 64, 0, 2, lambda count: count < 2, scheme, metadata)
        )
        assert not await result.find_corrupt_blocks()
    return result, old_bits, trainer.blocks[1]


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
@pytest.mark.parametrize("first_value", [0.001, math.nan, -math.inf])
async def test_provisional_block_is_the_scaled_finite_change(
    tmp_path: Path, dtype: BlockDtype, first_value: float
) -> None:
    delta = np.random.default_rng(0).normal(0, 0.01, PARAMETER_COUNT).astype(np.float32)
    delta[0] = first_value
    layout = msgspec.structs.replace(MaskedJob(PARAMETER_COUNT).descriptor.layout, dtype=dtype)
    job = create_noiseless_job(layout, server_learning_rate=0.5, update_rms=0.1)
    result, expected, bits = await train_fixed_round(tmp_path, job, delta)
    assert (result.step_count, result.is_finite) == (2, math.isfinite(first_value))
    if result.is_finite:
        expected = round_to_bits(convert_to_float32(expected, dtype) + np.float32(0.5) * delta, dtype)
    assert np.array_equal(bits, expected)


@pytest.mark.parametrize("is_trained_only", [False, True])
@pytest.mark.parametrize("relative_rms", [0.5, 50.0])
async def test_no_rate_moves_the_provisional_block_further_than_the_clipped_update(
    tmp_path: Path, relative_rms: float, is_trained_only: bool
) -> None:
    masked = MaskedJob(PARAMETER_COUNT, update_rms=0.01)
    masking = msgspec.structs.replace(masked.masking, rate_factor=4e5)
    job, max_rms = (
        msgspec.structs.replace(masked.descriptor, masking=masking),
        masking.clip_level * masking.scale,
    )
    delta = np.random.default_rng(0).normal(0, relative_rms * max_rms, PARAMETER_COUNT).astype(np.float32)
    indices = masked.trained.list_indices(0, PARAMETER_COUNT)
    given_delta = delta[indices] if is_trained_only else delta
    _, old_bits, bits = await train_fixed_round(tmp_path, job, given_delta, is_trained_only)
    change = convert_to_float32(bits, "bfloat16") - convert_to_float32(old_bits, "bfloat16")
    assert indices.size < PARAMETER_COUNT and not np.delete(change, indices).any()
    assert np.allclose(change[indices], delta[indices] / max(relative_rms, 1), rtol=0.02, atol=0.05 * max_rms)


@pytest.mark.parametrize("is_trained_only", [False, True])
async def test_update_is_unaffected_by_a_trainer_that_reuses_its_array(
    tmp_path: Path, is_trained_only: bool
) -> None:
    masked = MaskedJob(PARAMETER_COUNT)
    delta = np.full(masked.trained.count if is_trained_only else PARAMETER_COUNT, 0.001, np.float32)
    result, _, _ = await train_fixed_round(tmp_path, masked.descriptor, delta, is_trained_only)

    delta[:] = 1  # The next round's working copy.

    assert np.all(result.delta == np.float32(0.001))


async def test_held_out_loss_is_that_of_the_version_and_the_provisional_block_stays(tmp_path: Path) -> None:
    trainer = TinyTrainer()
    with DiskStore(tmp_path) as store, TrainerLearner(trainer, store) as learner:
        model = create_tiny_model(store.blobs, 2, 1000)
        job = create_noiseless_job(model.layout, learning_rate=0.003)
        await learner.load_model(job, model.block_digests)
        expected_loss = trainer.evaluate_held_out()
        metadata = UpdateMetadata(terms=UpdateTerms(round=1, base_digest=""), width=4, step_count=0, weight=0)
        plan = RoundPlan(1, 1, 0, "", 0, 2, lambda count: count < 2, MaskedScheme(job, "0" * 64), metadata)
        await learner.train_round(plan)
        provisional_loss = trainer.evaluate_held_out()
        evaluation = dataclasses.replace(plan, block=0, should_continue=lambda _: False, reference_blocks={})
        assert (await learner.train_round(evaluation)).held_out_losses.candidate == expected_loss
        assert trainer.evaluate_held_out() == provisional_loss != expected_loss
        result = await learner.train_round(dataclasses.replace(plan, block=0))
        assert not await result.find_corrupt_blocks()


async def test_numpy_scalars_of_a_trainer_become_python_numbers(tmp_path: Path) -> None:
    class NumpyTrainer(TinyTrainer):
        def load_model(self, *arguments):
            return np.int64(super().load_model(*arguments))

        def count_examples(self):
            return np.int64(5)

        def finish_round(self) -> RoundResult:
            return RoundResult(super().finish_round().delta, np.int64(1), np.mean([1.0, 2.0]))

    with DiskStore(tmp_path) as store, TrainerLearner(NumpyTrainer(), store) as learner:
        model = create_tiny_model(store.blobs, 2, 1000)
        job = create_noiseless_job(model.layout)
        counts = await learner.load_model(job, model.block_digests), await learner.count_examples()
        metadata = UpdateMetadata(terms=UpdateTerms(round=1, base_digest=""), width=4, step_count=0, weight=0)
        plan = RoundPlan(1, 1, 0, "", 0, 2, lambda count: count < 2, MaskedScheme(job, "0" * 64), metadata)
        result = await learner.train_round(plan)
    assert list(map(type, (*counts, result.weight, result.train_loss))) == [int, int, int, float]


async def test_asset_that_changes_after_its_verification_fails_the_load(tmp_path: Path) -> None:
    class LateTrainer(TinyTrainer):
        def load_model(self, job, asset_directory, read_block):
            example_count = super().load_model(job, asset_directory, read_block)
            (asset_directory / job.layout.assets[0].file_name).write_bytes(b"damaged")
            return example_count

    with DiskStore(tmp_path) as store, TrainerLearner(LateTrainer(), store) as learner:
        model = create_tiny_model(store.blobs, 2, 1000)
        job = create_noiseless_job(model.layout)
        with pytest.raises(IntegrityError, match="does not match its digest"):
            await learner.load_model(job, model.block_digests)
