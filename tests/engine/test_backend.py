"""The engine's back end, with PyTorch's as the oracle."""

import json

import numpy as np
import pytest

from fedlap.client.revision import Revision
from fedlap.client.trainer import CallCancelledError
from fedlap.codec.stripes import get_trained_values
from fedlap.model.gguf.values import open_block
from fedlap.model.value_sources import ArrayValues, FileValues, MergedValues
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.backend import UnsupportedModelError
from fedlap.training.encoding.examples import Example
from fedlap.training.engine.backend import EngineBackend
from fedlap.training.pytorch.backend import PyTorchBackend
from tests.support.checkpoints import ENGINE_SIZES, create_checkpoint
from tests.support.gguf_files import write_gguf
from tests.support.imported_job import ImportedJob

EXAMPLES = [
    Example(np.random.default_rng(length).integers(264, size=length), np.arange(9, length))
    for length in (90, 33)
]
LLAMA3_ROPE = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
LLAMA3_ROPE |= {"rope_theta": 500.0, "original_max_position_embeddings": 48}


def add_rope_divisors(writer):
    writer.add_tensor("rope_freqs.weight", np.linspace(1, 30, 32, dtype=np.float32))


def import_job(directory, family="llama", dtype="bfloat16", tensor_type=None, **settings):
    path = create_checkpoint(directory / "source", family, dtype, settings=ENGINE_SIZES | settings)
    if tensor_type:
        path = write_gguf(path, directory / "model.gguf", tensor_type, change_writer=add_rope_divisors)
    job = ImportedJob(path, directory, PrivacyPolicy(min_sum_size=2))
    if tensor_type:
        (job.asset_directory / "base.gguf").symlink_to(path)
    return job


def open_revision(job, block):
    layout = job.descriptor.layout
    source = FileValues(job.store.get_path(job.chain.manifests[0].blocks[block]))
    if layout.base_file:
        source = open_block(job.asset_directory / "base.gguf", layout.base, layout.blocks[block])
    return Revision(None, layout.blocks[block].parameter_count, source)


def open_engine(job):
    return EngineBackend(
        job.descriptor,
        job.asset_directory,
        lambda block: open_revision(job, block),
        thread_count=2,
        memory_bytes=10**8,
    )


@pytest.mark.parametrize(
    "options",
    [
        {"tensor_type": "Q4_0"},
        {"family": "qwen2", "tensor_type": "Q8_0"},
        {"family": "qwen3", "head_dim": 128, "tie_word_embeddings": False},
        {"dtype": "float16", "rope_parameters": LLAMA3_ROPE},
        {"dtype": "float32"},
    ],
    ids=lambda options: ",".join(options),
)
def test_bits_losses_and_gradients_are_those_of_pytorch(tmp_path, options):
    job = import_job(tmp_path, **options)
    engine, oracle = (
        open_engine(job),
        PyTorchBackend(job.descriptor, job.asset_directory, job.blocks.__getitem__),
    )

    assert engine.vocabulary_size == oracle.vocabulary_size
    assert engine.compute_losses(EXAMPLES) == pytest.approx(oracle.compute_losses(EXAMPLES), rel=0.003)
    for block, bits in enumerate(job.blocks):
        assert np.array_equal(np.concatenate(list(engine.read_block(block))), bits)
        values = engine.read_trained_values(block)
        assert np.array_equal(values, oracle.read_trained_values(block))
        gradient, expected_gradient = np.zeros((2, values.size), np.float32)
        expected_losses = oracle.accumulate_gradients(EXAMPLES, block, values / 2, expected_gradient)
        losses = engine.accumulate_gradients(EXAMPLES, block, values / 2, gradient)
        assert losses == pytest.approx(expected_losses, rel=0.003)
        assert np.linalg.norm(gradient - expected_gradient) < 0.1 * np.linalg.norm(expected_gradient)


@pytest.mark.parametrize("stored_stripe_count", [1, 200])
def test_provisional_block_lies_over_trained_values_with_other_stripes(tmp_path, stored_stripe_count):
    job = import_job(tmp_path, tensor_type="Q4_0")
    engine, revision, generator = open_engine(job), open_revision(job, 1), np.random.default_rng(0)
    for trained in (
        get_trained_values(revision.parameter_count, stored_stripe_count),
        get_trained_values(revision.parameter_count, 8),
    ):
        values = ArrayValues(generator.integers(2**16, size=trained.count, dtype=np.uint16))
        revision = Revision(None, revision.parameter_count, MergedValues(revision.source, trained, values))
        engine.write_block(1, revision)

        assert np.array_equal(np.concatenate(list(engine.read_block(1))), revision.create_array())


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"model_type": "gemma2"}, "model_type"),
        ({"model_type": "qwen2"}, r"k_proj\.bias"),
        ({"hidden_act": "gelu"}, "hidden_act"),
        ({"use_sliding_window": True}, "use_sliding_window"),
        ({"tie_word_embeddings": False}, "lm_head"),
        ({"rope_scaling": {"type": "linear", "factor": 2.0}}, "type"),
        ({"rope_parameters": {"rope_type": "yarn"}}, "yarn"),
        ({"head_dim": 32}, "head_size must be from 64 to 128; got 32"),
        ({"intermediate_size": 256}, "column_count of DOWN of layer 0 must be 256; got 192"),
    ],
)
def test_model_that_the_engine_would_compute_differently_is_unsupported(tmp_path, change, message):
    job = import_job(tmp_path)
    settings = json.loads((path := job.asset_directory / "config.json").read_text())
    path.unlink()
    path.write_text(json.dumps(settings | change))

    with pytest.raises(UnsupportedModelError, match=message):
        open_engine(job)


def test_errors_have_the_types_that_the_client_handles(tmp_path):
    engine = open_engine(import_job(tmp_path, tensor_type="Q4_0"))
    path = tmp_path / "model.gguf"
    path.write_bytes(bytes(path.stat().st_size))

    with pytest.raises(IntegrityError, match="EMBEDDING"):
        engine.compute_losses(EXAMPLES)
    with pytest.raises(IntegrityError, match="layer 2"):
        engine.read_trained_values(2)
    engine.cancel()
    with pytest.raises(CallCancelledError):
        engine.compute_losses(EXAMPLES)


def test_block_is_confirmed_until_a_byte_of_it_changes(tmp_path):
    job = import_job(tmp_path, tensor_type="Q4_0")
    engine, path = open_engine(job), tmp_path / "model.gguf"
    assert all(engine.confirm_block(block) for block in range(3))
    tensor = next(item for item in job.descriptor.layout.base.tensors if "layers.1.mlp.up" in item.name)
    data = bytearray(path.read_bytes())
    data[tensor.offset + 100] ^= 1
    path.write_bytes(data)

    assert engine.confirm_block(0)
    with pytest.raises(IntegrityError, match="UP of layer 1"):
        engine.confirm_block(1)
