import json
import math
import tracemalloc

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from fedlap.model.importer import import_checkpoint
from fedlap.model.tensor_file import StoredTensor, serialise_tensors
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import InvalidInputError, NotFoundError
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob


def save_tensors(directory, tensors):
    directory.mkdir()
    save_file(tensors, directory / "model.safetensors")
    return directory


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_failure_case_12_shapes_and_dtypes_survive_and_buffers_never_change(tmp_path, dtype):
    buffers = {
        "h.0.empty.weight": torch.zeros(0, 4, dtype=dtype),
        "h.0.norm.num_batches_tracked": torch.tensor(2**40 + 1),
        "h.0.is_enabled": torch.tensor(True),
        "h.0.norm.running_mean": torch.randn(3).to(dtype),
        "h.1.attn.bias": torch.ones(1, 1, 3, 3, dtype=dtype),
        "h.1.rotary.inv_freq": torch.rand(3),
        "h.1.norm.weight": torch.rand(3),
        "wte.weight": torch.randn(5, 3).to(dtype),
    }
    weights = {
        "h.0.c_attn.weight": torch.randn(7, 3).to(dtype),
        "h.1.c_attn.weight": torch.randn(7, 3).to(dtype),
        "h.1.c_attn.bias": torch.randn(7).to(dtype),
    }
    job = ImportedJob(save_tensors(tmp_path / "source", buffers | weights), tmp_path)
    job.append_version(0.5)
    job.append_version(0.5)

    exported = load_file(job.export_version(2, tmp_path / "export") / "model.safetensors")

    expected = buffers | {name: (tensor.float() + 0.5).to(dtype) for name, tensor in weights.items()}
    torch.testing.assert_close(exported, expected, rtol=0, atol=0)


@pytest.mark.parametrize("family", ["llama", "qwen2", "qwen3", "gpt2"])
def test_failure_case_13_tied_embeddings_stay_tied(tmp_path, family):
    job = ImportedJob(create_checkpoint(tmp_path / "source", family), tmp_path)
    job.append_version(0.01)

    model, loading_info = transformers.AutoModelForCausalLM.from_pretrained(
        job.export_version(1, tmp_path / "export"), output_loading_info=True
    )

    assert not any(loading_info.values())
    assert model.get_output_embeddings().weight is model.get_input_embeddings().weight
    assert transformers.AutoTokenizer.from_pretrained(tmp_path / "export").chat_template


def test_sharded_and_single_file_checkpoints_give_equal_digests(tmp_path):
    single = create_checkpoint(tmp_path / "single" / "model", layer_count=12)
    sharded = create_checkpoint(tmp_path / "sharded" / "model", layer_count=12, max_shard_size="30KB")
    assert len(list(sharded.glob("*.safetensors"))) > 3

    model = import_checkpoint(sharded, compute_chunks_digest)

    assert model == import_checkpoint(single, compute_chunks_digest)
    assert [block.name for block in model.layout.blocks] == [f"model.layers.{index}" for index in range(12)]
    assert model.layout.weight_rms == pytest.approx(0.1, rel=0.02)


def test_float32_layers_become_bfloat16_and_frozen_tensors_stay_exact(tmp_path):
    source = create_checkpoint(tmp_path / "source", "gpt2", "float32")

    exported = load_file(
        ImportedJob(source, tmp_path).export_version(0, tmp_path / "out") / "model.safetensors"
    )

    original = load_file(source / "model.safetensors")
    expected = {name: tensor.bfloat16() if ".h." in name else tensor for name, tensor in original.items()}
    torch.testing.assert_close(exported, expected, rtol=0, atol=0)


def test_import_memory_is_independent_of_tensor_size(tmp_path):
    tensor = torch.full((4096, 8192), 0.5, dtype=torch.bfloat16)
    source = save_tensors(
        tmp_path / "source", {"layers.0.weight": tensor, "embedding.weight": tensor.clone()}
    )

    tracemalloc.start()
    model = import_checkpoint(source, compute_chunks_digest)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert model.layout.weight_rms == 0.5
    assert peak_bytes < tensor.nbytes / 2


@pytest.mark.parametrize(
    ("tensors", "message"),
    [
        ({"weight": torch.ones(2, 2)}, "no numbered layers"),
        ({"h.0.weight": torch.ones(2, 2, dtype=torch.int8)}, "stored as I8"),
        ({"h.0.weight": torch.full((2, 2), math.nan)}, "h.0.weight holds NaN"),
    ],
)
def test_unusable_tensors_are_refused(tmp_path, tensors, message):
    with pytest.raises(InvalidInputError, match=message):
        import_checkpoint(save_tensors(tmp_path / "source", tensors), compute_chunks_digest)


def test_a_hub_revision_is_pinned_and_a_failed_download_is_an_error(tmp_path, monkeypatch):
    snapshot = create_checkpoint(tmp_path / "0123abc")

    def download_snapshot(name, revision, **options):
        if (name, revision) != ("owner/model", "refs/pr/1"):
            raise RuntimeError("peer closed connection")
        return str(snapshot)

    monkeypatch.setattr("huggingface_hub.snapshot_download", download_snapshot)

    assert (
        import_checkpoint("owner/model@refs/pr/1", compute_chunks_digest).layout.source
        == "owner/model@0123abc"
    )
    with pytest.raises(NotFoundError, match="download failed: RuntimeError: peer closed"):
        import_checkpoint("owner/model", compute_chunks_digest)


def test_incomplete_checkpoints_are_refused(tmp_path):
    with pytest.raises(NotFoundError, match="neither a directory nor a hub name"):
        import_checkpoint(tmp_path / "absent", compute_chunks_digest)
    with pytest.raises(InvalidInputError, match="save_pretrained"):
        import_checkpoint(tmp_path, compute_chunks_digest)

    source = save_tensors(tmp_path / "source", {"h.0.weight": torch.ones(8, 8)})
    shard_path = (source / "model.safetensors").rename(source / "shard.safetensors")
    weight_map = dict.fromkeys(["h.0.weight", "h.1.weight"], shard_path.name)
    (source / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    with pytest.raises(InvalidInputError, match=r"lists h\.1\.weight"):
        import_checkpoint(source, compute_chunks_digest)

    shard_path.write_bytes(shard_path.read_bytes()[:-1])
    with pytest.raises(InvalidInputError, match="not a valid safetensors file"):
        import_checkpoint(source, compute_chunks_digest)


@pytest.mark.parametrize(
    ("sizes", "cause"),
    [
        ({f"h.{index}.weight": 1 for index in range(1025)}, "1,025 layers; the limit is 1,024"),
        ({"h.0.weight": 2**31, "h.1.weight": 1}, "layer h.0 has 2,147,483,648 parameters"),
        ({"h.0.weight": 1, "h.1.weight": 1, "wte.weight": 2**33}, "frozen.safetensors has 17,179,869,"),
        ({f"h.{index}.{'a' * 2**21}.weight": 1 for index in range(2)}, "list of tensors"),
    ],
)
def test_a_model_past_a_limit_of_the_service_is_refused_before_any_blob_is_written(tmp_path, sizes, cause):
    tensors = [StoredTensor(name, "BF16", (size,), 2 * size, list) for name, size in sizes.items()]
    with (tmp_path / "model.safetensors").open("wb") as file:
        file.writelines(serialise_tensors(tensors))
        file.truncate(file.tell() + 2 * sum(sizes.values()))  # A sparse file.

    with pytest.raises(InvalidInputError, match=cause):
        import_checkpoint(tmp_path, lambda chunks: pytest.fail("a blob was written"))


def test_single_file_beside_shards_is_refused_only_if_their_weights_differ(tmp_path):
    tensors = {f"h.{layer}.weight": torch.randn(4, 4).bfloat16() for layer in range(2)}
    directory = save_tensors(tmp_path / "model", tensors)
    expected = import_checkpoint(directory, compute_chunks_digest)
    weight_map = {name: f"shard-{index}.safetensors" for index, name in enumerate(tensors)}
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    assert import_checkpoint(directory, compute_chunks_digest) == expected

    for name, shard_name in weight_map.items():
        with pytest.raises(InvalidInputError, match="delete the outdated one"):
            save_file({name: tensors[name] + 1}, directory / shard_name)
            import_checkpoint(directory, compute_chunks_digest)
    for name, shard_name in weight_map.items():
        save_file({name: tensors[name]}, directory / shard_name)
    assert import_checkpoint(directory, compute_chunks_digest) == expected


def test_directory_with_only_a_gguf_file_gets_that_files_path_as_advice(tmp_path):
    (tmp_path / "model-Q4_0.gguf").touch()

    with pytest.raises(InvalidInputError, match=r"name that file, as in .*model-Q4_0\.gguf"):
        import_checkpoint(tmp_path, compute_chunks_digest)
