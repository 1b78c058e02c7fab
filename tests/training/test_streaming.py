"""Streamed weights, on a tiny model whose size thresholds are lowered."""

import io
import shutil
import tracemalloc
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
import torch
import transformers

from fedlap.client.compute.blocks import TrainerBlocks
from fedlap.client.interfaces import Download
from fedlap.client.store.disk_store import DiskStore
from fedlap.codec.patch import encode_patch
from fedlap.codec.stripes import get_block_values
from fedlap.model.tensor_file import list_tensors
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.encoding.examples import Example
from fedlap.training.pytorch import stored_model
from fedlap.training.pytorch.causal_model import choose_compute_dtype
from fedlap.training.pytorch.stored_model import StoredModel, map_tensors
from fedlap.training.pytorch.streaming import heap, weights
from fedlap.training.pytorch.working_copy import WorkingCopy
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.imported_job import ImportedJob


@pytest.fixture(autouse=True)
def stream_small_tensors(monkeypatch):
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_PARAMETER_BYTES", 0)
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", 0)
    monkeypatch.setattr(weights, "_TILE_BYTES", 2048)


def load_stored_model(directory, dtype=torch.float32):
    return StoredModel(directory, dtype, map_tensors(list_tensors(directory / "model.safetensors")))


def create_batch():
    generator = torch.Generator().manual_seed(0)
    return [
        Example(torch.randint(256, (length,), generator=generator).numpy(), np.arange(length // 2, length))
        for length in (20, 90, 85, 88)
    ]


@pytest.mark.parametrize("budget_bytes", [0, 6e5, 9e5, 1e9], ids=["recomputed", "mixed", "cached", "kept"])
@pytest.mark.parametrize(
    ("family", "dtype", "tolerance"),
    [
        ("llama", torch.float32, 1e-5),
        ("llama", torch.bfloat16, 0.03),
        ("gemma2", torch.float32, 1e-5),
        ("gpt2", torch.float32, 1e-5),
    ],
)
def test_the_loss_and_gradient_are_those_of_transformers(
    tmp_path, monkeypatch, family, dtype, tolerance, budget_bytes
):
    monkeypatch.setattr(stored_model, "ACTIVATION_BUDGET_BYTES", budget_bytes)
    monkeypatch.setattr(stored_model, "MAX_LOGIT_BYTES", 50_000)
    source, batch = create_checkpoint(tmp_path, family), create_batch()
    reference = transformers.AutoModelForCausalLM.from_pretrained(source, dtype=dtype)
    expected_losses = []
    for example in batch:
        labels = torch.full_like(token_ids := torch.tensor(example.token_ids), -100)
        labels[example.target_positions] = token_ids[example.target_positions]
        loss = reference(token_ids[None], labels=labels[None]).loss * len(example.target_positions)
        loss.backward()
        expected_losses.append(loss.item())
    parameters = {name: parameter for name, parameter in reference.named_parameters() if ".0." in name}
    model = load_stored_model(source, dtype)

    for _ in range(2):  # The second pass prefetches.
        working_copy = WorkingCopy({name: item.numel() for name, item in parameters.items()}, 256)
        model.add_stored_values(working_copy)
        losses = model.accumulate_gradients(batch, working_copy)
        assert losses == pytest.approx(expected_losses, rel=tolerance)
        expected = torch.cat([item.grad.flatten() for item in parameters.values()])
        assert (working_copy.gradient - expected).norm() < tolerance * expected.norm()
    assert isinstance(model.module.get_output_embeddings().weight, weights.StreamedWeight)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_tensor_that_changes_on_disk_stops_the_step_that_reads_it(tmp_path, is_frozen):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    paths = [job.store.get_path(digest) for digest in job.chain.manifests[0].blocks]
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl"))
    trainer.load_model(
        job.descriptor, job.asset_directory, lambda block: np.memmap(paths[block], np.uint16, "c")
    )
    trainer.start_round(0, seed=0)
    assert trainer.train_step()

    path = job.asset_directory / "frozen.safetensors" if is_frozen else paths[2]
    np.memmap(path, np.uint8, "r+")[4000] ^= 1

    with pytest.raises(IntegrityError, match="embed_tokens" if is_frozen else r"layers\.2"):
        trainer.train_step()
    assert (np.concatenate(list(trainer.read_block(2))) != job.blocks[2]).sum() == (not is_frozen)


def test_a_streamed_round_equals_a_resident_round_and_copies_written_blocks(tmp_path, monkeypatch):
    job, deltas = ImportedJob(create_checkpoint(tmp_path / "source", dtype="float16"), tmp_path), []
    for resident_bytes in (0, 2**30):
        monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", resident_bytes)
        trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl"))
        job.load_trainer(trainer)
        trainer.write_block(2, bits := job.blocks[0].copy())
        bits[:] = 0
        trainer.start_round(1, seed=0)
        assert trainer.train_step() and trainer.train_step()
        deltas.append(trainer.finish_round().delta)
        np.testing.assert_array_equal(np.concatenate(list(trainer.read_block(2))), job.blocks[0])

    assert np.linalg.norm(deltas[0] - deltas[1]) < 0.01 * np.linalg.norm(deltas[1])


def test_passes_within_the_activation_budget_trim_the_heap(tmp_path, monkeypatch):
    model, trim_calls = load_stored_model(create_checkpoint(tmp_path)), []
    monkeypatch.setattr(heap, "_malloc_trim", trim_calls.append)
    monkeypatch.setattr(heap, "_MAX_GROWTH_BYTES", -np.inf)
    model.compute_losses(create_batch()[:1])
    assert len(trim_calls) == 1

    name = "model.layers.0.mlp.up_proj.weight"
    working_copy = WorkingCopy({name: model.get_parameter(name).numel()}, 256)
    model.accumulate_gradients(create_batch()[:1], working_copy)
    assert len(trim_calls) == 2 + 2 * model.module.config.num_hidden_layers


@pytest.mark.parametrize(
    ("policy", "expected_bytes"), [(None, 0.8e9), (PrivacyPolicy(min_sum_size=2), 0.64e9)]
)
def test_activation_budget_leaves_memory_for_the_tokenizer_process(
    tmp_path, monkeypatch, policy, expected_bytes
):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy)
    job.load_trainer(trainer := ChatTrainer(write_chats(tmp_path / "chats.jsonl")))
    monkeypatch.setattr(stored_model, "limit_activations", spy := Mock(wraps=stored_model.limit_activations))
    trainer.measure_steps()
    trainer.start_round(0, seed=0)
    assert trainer.train_step()
    trainer.unload_model()

    assert {call.args[2] for call in spy.call_args_list} == {expected_bytes}


@pytest.fixture
def stored_job(tmp_path):
    """A trainer behind TrainerBlocks on version 1, whose changed block is a base plus trained values."""
    job = ImportedJob(
        create_checkpoint(tmp_path / "source"), tmp_path, PrivacyPolicy(min_sum_size=2), upload_bits=2
    )
    descriptor, block = job.descriptor, job.descriptor.get_block(1)
    bits, trained = job.blocks[block], get_block_values(descriptor, block)
    job.blocks[block] = bits.copy()
    trained.scatter(trained.gather(bits) ^ 0x8000, job.blocks[block])
    digests = list(job.chain.manifests[0].blocks)
    download = Download(
        kind="jump",
        digest=compute_digest(job.blocks[block].tobytes()),
        max_size_bytes=0,
        source_digest=digests[block],
        stripe_count=trained.stripe_count,
        block=block,
        parameter_count=bits.size,
    )
    digests[block] = download.digest
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl"))
    shutil.copytree(job.store.directory, tmp_path / "client" / "blobs")
    with DiskStore(tmp_path / "client") as store:
        patch = encode_patch(bits, job.blocks[block], "bfloat16", (), trained.stripe_count)
        store._files.apply_patch(download, io.BytesIO(patch))
        (blocks := TrainerBlocks(trainer, store)).load_model(descriptor, digests)
        yield SimpleNamespace(job=job, trainer=trainer, blocks=blocks, download=download, store=store)
        blocks.unload_model()


def compute_loss(trainer):
    return trainer._compute_mean_loss(create_batch())


def test_base_plus_trained_values_give_the_losses_of_whole_blocks(stored_job):
    trainer, download = stored_job.trainer, stored_job.download
    trainer.evaluate_held_out = lambda: compute_loss(trainer)
    reference = stored_job.blocks.open_revision(download.block, download.source_digest)
    pair = stored_job.blocks.evaluate_pair({download.block: reference})
    expected_losses = []
    base = np.fromfile(stored_job.store.blobs.get_path(download.source_digest), np.uint16)
    for bits in (stored_job.job.blocks[download.block], base):
        trainer.write_block(download.block, bits)
        expected_losses.append(compute_loss(trainer))
    assert list(pair) == expected_losses and pair.candidate != pair.reference


@pytest.mark.parametrize("is_base", [False, True])
def test_base_or_trained_value_that_changes_on_disk_stops_the_pass(stored_job, tmp_path, is_base):
    (path,) = (tmp_path / "client" / "values").iterdir()
    if is_base:
        path = stored_job.store.blobs.get_path(stored_job.download.source_digest)
    np.memmap(path, np.uint8, "r+")[2000:2300] ^= 1
    with pytest.raises(IntegrityError, match=rf"layers\.{stored_job.download.block}"):
        compute_loss(stored_job.trainer)


def test_a_provisional_block_costs_only_its_changed_values(stored_job):
    trained, old_bits = get_block_values(stored_job.job.descriptor, 1), stored_job.job.blocks[1]
    delta = np.ones(trained.count, np.float32)
    tracemalloc.start()
    stored_job.blocks.write_provisional_block(1, delta)
    arrays = tracemalloc.take_snapshot().filter_traces(
        [tracemalloc.DomainFilter(True, np.lib.tracemalloc_domain)]
    )
    tracemalloc.stop()
    assert sum(trace.size for trace in arrays.traces) < old_bits.nbytes / 4

    provisional, loss = (
        np.concatenate(list(stored_job.trainer.read_block(1))),
        compute_loss(stored_job.trainer),
    )
    assert (
        (provisional != old_bits).sum() == (trained.gather(provisional) != trained.gather(old_bits)).sum() > 0
    )
    stored_job.trainer.write_block(1, provisional)
    assert compute_loss(stored_job.trainer) == loss


def test_no_page_of_a_streamed_file_stays_resident(tmp_path):
    model = load_stored_model(create_checkpoint(tmp_path))

    assert min(model.compute_losses(create_batch())) > 0

    assert [item.rss for item in psutil.Process().memory_maps() if item.path.startswith(str(tmp_path))] == [0]


@pytest.mark.parametrize(
    ("capabilities", "expected"),
    [
        ({"bf16": True}, torch.bfloat16),
        ({"avx512_bf16": True}, torch.bfloat16),
        ({"neon": True}, torch.float32),
    ],
)
def test_native_bfloat16_is_used_on_arm_and_x86(monkeypatch, capabilities, expected):
    monkeypatch.setattr(torch.cpu, "get_capabilities", lambda: capabilities)

    assert choose_compute_dtype("bfloat16") == expected
    monkeypatch.setattr(torch.backends.mkldnn, "is_available", lambda: False)
    assert choose_compute_dtype("bfloat16") == torch.float32


@pytest.mark.parametrize("compute_dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("nan_bits", [0x7F81, 0xFFC1])
def test_block_of_nan_is_read_back_exactly(tmp_path, monkeypatch, compute_dtype, nan_bits):
    """A resync would show an operator that crafts a reference whether the client has evaluated it."""
    monkeypatch.setattr("fedlap.training.pytorch.backend.choose_compute_dtype", lambda dtype: compute_dtype)
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    job.load_trainer(trainer := ChatTrainer(write_chats(tmp_path / "chats.jsonl")))
    for bits in (np.full_like(job.blocks[0], nan_bits), job.blocks[0]):
        trainer.write_block(0, bits)

        assert np.array_equal(np.concatenate([item.copy() for item in trainer.read_block(0)]), bits)
