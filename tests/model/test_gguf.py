"""GGUF files as a job's base: their values, their refusals, and a client that reads one in place."""

import errno
import json
import os
import struct
from pathlib import Path
from typing import get_args

import gguf
import numpy as np
import pytest
import tokenizers
import torch
import transformers

from fedlap.client.interfaces import Download, StoredJob
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.store.model_files import ModelFiles
from fedlap.client.store.seed import seed_base_file
from fedlap.codec.floats import round_to_bits
from fedlap.codec.ggml import count_bytes, dequantise_to_bfloat16
from fedlap.codec.patch import encode_patch
from fedlap.model.gguf.checkpoint import convert_to_directory, read_gguf_checkpoint
from fedlap.model.importer import import_checkpoint
from fedlap.protocol.encoding import compute_chunks_digest, compute_digest
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import GgufType
from fedlap.storage.blobs import BlobStore
from tests.client.machine import create_chain
from tests.support.checkpoints import create_checkpoint
from tests.support.gguf_files import write_gguf


@pytest.fixture(scope="module")
def checkpoint(tmp_path_factory):
    return create_checkpoint(tmp_path_factory.mktemp("checkpoint"))


@pytest.mark.parametrize("tensor_type", get_args(GgufType))
def test_dequantisation_has_the_bits_of_the_gguf_library(tensor_type):
    data = np.random.default_rng(0).integers(256, size=count_bytes(tensor_type, 2**16), dtype=np.uint8)
    dequantise_to_bfloat16(data, tensor_type, bits := np.empty(2**16, np.uint16))
    with np.errstate(all="ignore"):
        expected = gguf.dequantize(data, gguf.GGMLQuantizationType[tensor_type])
    assert np.array_equal(bits, round_to_bits(expected, "bfloat16"))


def compute_logits(directory, **settings):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32, **settings)
    return model(torch.arange(200)[None]).logits, model


@pytest.mark.parametrize("family", ["llama", "qwen2", "qwen3"])
def test_unquantised_file_gives_the_logits_and_blocks_of_its_checkpoint(tmp_path, family):
    source = create_checkpoint(tmp_path / "source", family)
    path = write_gguf(source, tmp_path / "model.gguf", "F32")
    assert torch.allclose(
        compute_logits(convert_to_directory(path, tmp_path / "model"))[0],
        compute_logits(source)[0],
        atol=1e-5,
    )
    first, second = (import_checkpoint(item, compute_chunks_digest) for item in (path, source))
    assert first.block_digests == second.block_digests


def test_frequency_factors_of_llama_3_are_applied(checkpoint, tmp_path):
    parameters = {
        "rope_type": "llama3",
        "rope_theta": 1e4,
        "factor": 32.0,
        "original_max_position_embeddings": 64,
    }
    expected, scaled = compute_logits(
        checkpoint, rope_parameters=parameters | {"low_freq_factor": 1.0, "high_freq_factor": 4.0}
    )
    unscaled_logits, unscaled = compute_logits(checkpoint)
    factors = (unscaled.model.rotary_emb.inv_freq / scaled.model.rotary_emb.inv_freq).numpy()
    path = write_gguf(
        checkpoint,
        tmp_path / "model.gguf",
        "F32",
        change_writer=lambda w: w.add_tensor("rope_freqs.weight", factors),
    )
    logits, _ = compute_logits(convert_to_directory(path, tmp_path / "model"))
    # Transformers 4 reads only these two keys, and silently ignores `rope_parameters`.
    config = json.loads((tmp_path / "model" / "config.json").read_text())
    assert config["rope_theta"] == 1e4 and config["rope_scaling"]["long_factor"] == factors.tolist()
    assert torch.allclose(logits, expected, atol=1e-4) and not torch.allclose(
        logits, unscaled_logits, atol=0.1
    )


def test_sentencepiece_vocabulary_merges_by_score_and_falls_back_to_bytes(checkpoint, tmp_path):
    tokens = [*(f"<0x{byte:02X}>" for byte in range(256)), "<s>", "</s>", "▁", "a", "b", "▁a", "ab", "▁b"]

    def change_writer(writer):
        writer.add_tokenizer_model("llama")
        writer.add_token_list(tokens)
        writer.add_token_scores([0.0] * 261 + [-2.0, -1.0, -3.0])

    path = write_gguf(checkpoint, tmp_path / "model.gguf", change_writer=change_writer)
    tokenizer = tokenizers.Tokenizer.from_buffer(read_gguf_checkpoint(path).assets["tokenizer.json"])
    assert tokenizer.encode("ab a\n</s>b").tokens == ["▁", "ab", "▁a", "<0x0A>", "</s>", "▁b"]
    assert tokenizer.decode(tokenizer.encode("ab é").ids) == "ab é"


@pytest.mark.parametrize("prefix", ["", "{{ bos_token }}", "<|im_start|>"])
@pytest.mark.parametrize(
    ("pre_tokenizer", "add_bos_token", "is_bos_added"),
    [("gpt-2", None, False), ("gpt-2", True, True), ("llama-bpe", None, True), ("llama-bpe", False, False)],
)
def test_prompt_starts_with_one_bos_token_if_llama_cpp_adds_it(
    checkpoint, tmp_path, prefix, pre_tokenizer, add_bos_token, is_bos_added
):
    def change_writer(writer):
        writer.add_chat_template(prefix + "{{ messages[0].content }}")
        if add_bos_token is not None:
            writer.add_add_bos_token(add_bos_token)

    path = write_gguf(checkpoint, tmp_path / "model.gguf", "Q4_0", pre_tokenizer, change_writer)
    tokenizer = transformers.AutoTokenizer.from_pretrained(convert_to_directory(path, tmp_path / "model"))
    prompt = tokenizer.apply_chat_template([{"role": "user", "content": "Hi"}], tokenize=False)
    assert prompt == ("<|im_start|>Hi" if prefix or is_bos_added else "Hi")


def add_two_bit_tensor(writer):
    writer.add_tensor("output.weight", np.zeros((4, 84), np.uint8), raw_dtype=gguf.GGMLQuantizationType.Q2_K)


@pytest.mark.parametrize(
    ("change_writer", "message"),
    [
        (add_two_bit_tensor, "'output.weight' has type Q2_K; the supported types are"),
        (lambda writer: writer.add_string("general.architecture", "mamba"), "architecture is 'mamba'"),
        (lambda writer: writer.add_expert_count(8), "mixture of 8 experts"),
        (lambda writer: writer.add_uint16("split.count", 3), "one of 3 parts"),
        (lambda writer: writer.add_type("adapter"), "general.type is 'adapter'"),
        (lambda writer: writer.add_tokenizer_pre("tekken"), "tokenizer.ggml.pre is 'tekken'"),
        (lambda writer: writer.add_tokenizer_model("rwkv"), "tokenizer.ggml.model is 'rwkv'"),
        (lambda writer: writer.add_rope_scaling_factor(4.0), "with factor 4 is not supported"),
        (lambda writer: writer.add_head_count(0), "head_count must be positive"),
        (lambda writer: writer.add_head_count([2, 2, 4]), "head_count is invalid"),
        (lambda writer: writer.add_eos_token_id(999), "eos_token_id is 999"),
        (lambda writer: writer.kv_data[0].pop("llama.block_count"), "lacks the key llama.block_count"),
        (
            lambda writer: writer.add_tensor("blk.0.other.weight", np.zeros(4, "f")),
            "has no tensor 'blk.0.other",
        ),
    ],
)
def test_unsupported_model_is_refused_with_the_cause(checkpoint, tmp_path, change_writer, message):
    path = write_gguf(checkpoint, tmp_path / "model.gguf", change_writer=change_writer)
    with pytest.raises(InvalidInputError, match=f"model.gguf: .*{message}"):
        import_checkpoint(path, compute_chunks_digest)


def test_missing_malformed_and_oversized_files_are_refused_with_the_cause(checkpoint, tmp_path):
    data = (path := write_gguf(checkpoint, tmp_path / "model.gguf")).read_bytes()
    for content, message in [
        *((data[:size], "truncated") for size in (6, 20, 300, 5000, len(data) - 100)),
        (b"", "not a GGUF file"),
        (b"version https://git-lfs", "not a GGUF file"),
        (b"GGUF" + struct.pack("<I", 1) + data[8:], "version 1"),
        (b"GGUF" + struct.pack(">I", 3) + data[8:], "big-endian"),
        (data[:24] + struct.pack("<Q", 2**63) + data[32:], "truncated"),
    ]:
        path.write_bytes(content)
        with pytest.raises(InvalidInputError, match=message):
            import_checkpoint(path, compute_chunks_digest)
    os.truncate(path, 2**34 + 1)
    with pytest.raises(InvalidInputError, match="the limit is"):
        import_checkpoint(path, compute_chunks_digest)
    path.unlink()
    with pytest.raises(NotFoundError, match="does not exist"):
        import_checkpoint("absent.gguf", compute_chunks_digest)


@pytest.mark.parametrize("change", ["rewrite", "rename", "truncate", "delete"])
def test_seeded_store_reads_the_file_in_place_and_notices_a_change(checkpoint, tmp_path, change):
    data = (path := write_gguf(checkpoint, tmp_path / "model.gguf")).read_bytes()
    model = import_checkpoint(path, (blobs := BlobStore(tmp_path / "service")).write_chunks)
    digest, file_digest = model.block_digests[2], compute_digest(data)
    seed_base_file(tmp_path / "client", path)
    (files := ModelFiles(tmp_path / "client")).select_layout(model.layout)
    revision = files.open_revision(digest, model.layout.blocks[2].parameter_count)
    assert b"".join(revision.iterate_chunks(333)) == blobs.read_blob(digest)
    assert files.blobs.get_path(file_digest).readlink() == path and not files.blobs.has_blob(digest)

    if change in ("rename", "delete"):
        path.unlink()
    if change != "delete":
        path.write_bytes(content := data[:-4000] + bytes(0 if change == "truncate" else 4000))
    assert not files.verify_blob(digest) and not files.verify_blob(file_digest)
    files.delete_blobs({digest, file_digest})
    assert files.digests.isdisjoint(model.block_digests)
    files.add_blob([data])
    files.select_layout(model.layout)
    assert digest in files.digests and files.verify_blob(digest)
    assert change == "delete" or path.read_bytes() == content

    path.write_bytes(data)
    files.select_layout(model.layout)
    assert files.blobs.get_path(file_digest).is_symlink()


@pytest.mark.parametrize("error_number", [errno.ENOTCONN, errno.ESTALE, errno.ENODEV, errno.ELOOP])
@pytest.mark.parametrize("failing_call", ["open", "read"])
def test_seeded_file_on_a_lost_file_system_counts_as_corrupt(
    checkpoint, tmp_path, monkeypatch, error_number, failing_call
):
    path = write_gguf(checkpoint, tmp_path / "model.gguf")
    model = import_checkpoint(path, compute_chunks_digest)
    seed_base_file(tmp_path / "client", path)
    (files := ModelFiles(tmp_path / "client")).select_layout(model.layout)
    revision = files.open_revision(model.block_digests[0], model.layout.blocks[0].parameter_count)
    digests = {model.layout.base.file.digest, *model.block_digests}

    def fail_call(target, *arguments, **options):
        filenames = [str(target)] if failing_call == "open" else []
        raise OSError(error_number, os.strerror(error_number), *filenames)

    monkeypatch.setattr(os, "preadv", lambda *_: fail_call(""))
    monkeypatch.setattr("fedlap.storage.blobs.compute_file_digest", fail_call)
    if failing_call == "open":
        monkeypatch.setattr(Path, "open", fail_call)
    with pytest.raises(IntegrityError):
        revision.create_array()
    assert not any(map(files.verify_blob, digests))
    files.delete_blobs(digests)
    assert files.digests.isdisjoint(digests)


async def test_trained_values_on_a_gguf_file_survive_a_job_on_another_model(checkpoint, tmp_path):
    path = write_gguf(checkpoint, tmp_path / "model.gguf")
    model = import_checkpoint(path, compute_chunks_digest)
    spec = JobSpec(rounds=10, clients_per_round=2)
    chains = [create_chain(0, descriptor=create_descriptor("gguf", spec, model.layout)), create_chain(0)]
    base_digest, count = model.block_digests[0], model.layout.blocks[0].parameter_count
    with DiskStore(tmp_path / "client") as store:
        file_digest = store.add_blob([path.read_bytes()])
        await store.create_chain(store.add_blob([chains[0].descriptor_bytes]))
        bits = (base := store.open_revision(base_digest, count).create_array()).copy()
        bits[0] ^= 1
        digest = compute_digest(bits.data)
        fields = {"source_digest": base_digest, "stripe_count": 8, "parameter_count": count}
        download = Download(kind="jump", digest=digest, max_size_bytes=2 * count, **fields)
        await (sink := await store.open_download(download)).write(encode_patch(base, bits, "bfloat16"))
        await sink.finish()
        await store.save_job(StoredJob(chains[0], 0))
        await store.create_chain(store.add_blob([chains[1].descriptor_bytes]))
        await store.save_job(StoredJob(chains[1], 0))
        assert await store.verify_blob(digest)
    with DiskStore(tmp_path / "client") as store:
        await store.load_job()
        assert digest in store.get_blob_digests() and await store.verify_blob(digest)
        await store.delete_blobs({digest, *model.block_digests})
        assert store.get_blob_digests() == {file_digest, *(chain.descriptor_digest for chain in chains)}
    assert not list((tmp_path / "client" / "values").iterdir())


def test_seeded_file_that_can_no_longer_be_opened_counts_as_corrupt(checkpoint, tmp_path):
    path = write_gguf(checkpoint, tmp_path / "model.gguf")
    model = import_checkpoint(path, compute_chunks_digest)
    seed_base_file(tmp_path / "client", path)
    (files := ModelFiles(tmp_path / "client")).select_layout(model.layout)
    path.unlink()
    path.mkdir()  # Unlike a missing permission, this also stops root.

    assert not files.verify_blob(model.layout.base.file.digest)
    assert not files.verify_blob(model.block_digests[0])
