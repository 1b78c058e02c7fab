"""A checkpoint that passes inspection trains whole. Any other is refused with the cause."""

import collections
import json
import weakref
from functools import partial

import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from torch.nn.functional import cross_entropy
from torch.utils._python_dispatch import TorchDispatchMode
from transformers.models.llama.modeling_llama import LlamaMLP

from fedlap.client.trainer import ModelLoadError
from fedlap.model.provenance import verify_export
from fedlap.operations.job_control.job_file import validate_job_file
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.training.chats.files import read_chats
from fedlap.training.encoding.tokenizer import load_tokenizer
from fedlap.training.inspection import inspect_model
from fedlap.training.pytorch import stored_model
from fedlap.training.pytorch.causal_model import load_encoder
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import CHATML_TEMPLATE, create_checkpoint, create_tokenizer, write_chats
from tests.support.imported_job import ImportedJob

SIZES = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2, "num_hidden_layers": 2}
TEXT = SIZES | {"vocab_size": 264, "num_key_value_heads": 1, "head_dim": 16, "pad_token_id": None}
# The vision tower is larger than the text layers.
VISION = SIZES | {"num_hidden_layers": 5, "image_size": 16, "patch_size": 8}
MULTIMODAL = {"text_config": TEXT, "vision_config": VISION}
CONFIGS = {
    "gpt_oss": TEXT | {"num_local_experts": 2, "num_experts_per_tok": 2},
    "llama4_text": TEXT | {"num_local_experts": 2, "intermediate_size_mlp": 64},
    "mixtral": TEXT | {"num_local_experts": 11},
    "mamba": {"vocab_size": 264, "hidden_size": 32, "num_hidden_layers": 2},
    "granitemoe": TEXT | {"num_local_experts": 4},
    "zamba2": SIZES
    | {"vocab_size": 264, "num_hidden_layers": 3, "layers_block_type": ["hybrid", "mamba", "hybrid"]}
    | {"n_mamba_heads": 2, "mamba_d_state": 8, "chunk_size": 8},
    "gemma3": MULTIMODAL | {"mm_tokens_per_image": 4},
    "mistral3": {"text_config": TEXT, "vision_config": VISION | {"head_dim": 16}},
    "llava": MULTIMODAL,
    "nemotron_h": TEXT
    | {
        "layers_block_type": ["mamba", "attention"],
        "mamba_num_heads": 4,
        "mamba_head_dim": 16,
        "n_groups": 1,
        "ssm_state_size": 8,
        "chunk_size": 8,
    },
    "mpt": {"vocab_size": 264, "d_model": 32, "n_heads": 2, "n_layers": 2, "max_seq_len": 24},
    "bert": SIZES | {"vocab_size": 264, "initializer_range": 0.5},
    "xlstm": {"vocab_size": 264, "hidden_size": 128, "num_hidden_layers": 2, "num_heads": 2},
    "rwkv": {"vocab_size": 264, "hidden_size": 32, "num_hidden_layers": 2, "rescale_every": 1},
}


def save_model(directory, family, dtype=torch.bfloat16, **settings):
    config = transformers.AutoConfig.for_model(family, **json.loads(json.dumps(CONFIGS[family] | settings)))
    is_multimodal = "vision_config" in CONFIGS[family]
    auto_class = (
        transformers.AutoModelForImageTextToText if is_multimodal else transformers.AutoModelForCausalLM
    )
    torch.manual_seed(0)
    model = auto_class.from_config(config, dtype=dtype)
    model.save_pretrained(directory)
    create_tokenizer().save_pretrained(directory)
    return model


def update_json(path, **fields):
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


@pytest.fixture(params=["resident", "streamed"])
def storage(request, monkeypatch):
    """A streamed model also recomputes every layer."""
    if request.param == "streamed":
        monkeypatch.setattr(stored_model, "MAX_RESIDENT_PARAMETER_BYTES", 2048)
        monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", 0)
        monkeypatch.setattr(stored_model, "ACTIVATION_BUDGET_BYTES", 0)


def compute_stored_gradients(model_class, directory, examples):
    """Return plain Transformers' gradients, in the names and shapes of the checkpoint."""
    model = model_class.from_pretrained(directory, dtype=torch.float32)
    for example in examples:
        token_ids = torch.tensor(example.token_ids)
        logits, targets = model(token_ids[None, :-1]).logits[0], example.target_positions
        cross_entropy(logits[targets - 1], token_ids[targets], reduction="sum").backward()
    for parameter in model.parameters():
        parameter.data = torch.zeros_like(parameter) if parameter.grad is None else parameter.grad
    model.save_pretrained(directory.parent / "gradients")
    return load_file(directory.parent / "gradients/model.safetensors")


@pytest.mark.parametrize("family", sorted(CONFIGS.keys() - {"bert", "rwkv", "xlstm"}))
def test_the_text_layers_train_as_in_transformers_and_export_as_stored(tmp_path, storage, family):
    source, chat_path = tmp_path / "source", write_chats(tmp_path / "chats.jsonl", chats_per_client=1)
    model = save_model(source, family, torch.float16)
    job, trainer = ImportedJob(source, tmp_path, batch_size=8), ChatTrainer(chat_path)
    job.load_trainer(trainer)
    examples = load_encoder(source, 64).encode_chats(read_chats(chat_path))
    gradients = compute_stored_gradients(type(model), source, examples)

    layers = next(item for item in model.get_decoder().modules() if isinstance(item, torch.nn.ModuleList))
    assert sum(block.parameter_count for block in job.descriptor.layout.blocks) == sum(
        parameter.numel() for parameter in layers.parameters()
    )
    for block, layout in enumerate(job.descriptor.layout.blocks):
        trainer.start_round(block, seed=0)
        assert trainer.train_step()
        gradient = torch.cat([gradients[tensor.name].flatten() for tensor in layout.tensors]).numpy()
        is_significant = abs(gradient) > 1e-5
        assert is_significant.mean() > 0.3
        np.testing.assert_array_equal(  # Adam's first step.
            np.sign(trainer.finish_round().delta[is_significant]), -np.sign(gradient[is_significant])
        )
    export = job.export_version(0, tmp_path / "export")
    torch.testing.assert_close(*(load_file(path / "model.safetensors") for path in (export, source)))


class LiveBytesMode(TorchDispatchMode):
    """Records the peak size of the storages that operations have created and that still exist."""

    def __init__(self):
        super().__init__()
        self.sizes, self.peak_bytes, self.total_bytes = {}, 0, 0

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        output = func(*args, **kwargs or {})
        if type(output) is torch.Tensor and not output.is_meta and not func.is_view:
            storage = output.untyped_storage()
            self.sizes[id(storage)] = storage.nbytes()
            self.total_bytes += storage.nbytes()
            weakref.finalize(storage, self.sizes.pop, id(storage), None)
            self.peak_bytes = max(self.peak_bytes, sum(self.sizes.values()))
        return output


@pytest.mark.parametrize(
    ("family", "settings"),
    [
        ("granitemoe", {"num_local_experts": 16, "num_experts_per_tok": 4, "intermediate_size": 128}),
        ("gpt_oss", {"num_local_experts": 16, "intermediate_size": 128}),
        ("nemotron_h", {"layers_block_type": ["mamba"] * 12, "ssm_state_size": 64}),
    ],
)
def test_a_step_keeps_to_the_budget_whatever_the_layers_save(tmp_path, monkeypatch, family, settings):
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_PARAMETER_BYTES", 0)
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", 0)
    save_model(tmp_path / "source", family, torch.float16, num_hidden_layers=12, **settings)
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl", chats_per_client=2))
    ImportedJob(tmp_path / "source", tmp_path).load_trainer(trainer)
    trainer.start_round(0, seed=0)

    with LiveBytesMode() as unlimited:
        assert trainer.train_step()
    monkeypatch.setattr(stored_model, "ACTIVATION_BUDGET_BYTES", unlimited.peak_bytes / 4)
    with LiveBytesMode() as limited:
        assert trainer.train_step()

    assert limited.peak_bytes < unlimited.peak_bytes / 2.5


def test_the_bytes_that_a_mamba_step_allocates_are_linear_in_the_length(tmp_path):
    save_model(tmp_path / "source", "mamba", torch.float16)
    job, total_bytes = ImportedJob(tmp_path / "source", tmp_path, max_length=512), []
    for length in (1, 70):
        trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl", 1, 1, reply="a" * length))
        job.load_trainer(trainer)
        trainer.start_round(1, seed=0)
        with LiveBytesMode() as mode:
            assert trainer.train_step()
        total_bytes.append(mode.total_bytes)

    assert total_bytes[1] < 3.2 * total_bytes[0]  # 109 tokens against 40.


def test_a_model_whose_training_would_differ_from_a_plain_pass_is_refused(tmp_path, monkeypatch):
    call_counts, forward = collections.Counter(), LlamaMLP.forward

    def run_stateful_forward(module, inputs):
        """The first two calls agree. The third is the recomputation."""
        call_counts[module] += 1
        return forward(module, inputs * (1 if call_counts[module] < 3 else 2))

    monkeypatch.setattr(LlamaMLP, "forward", run_stateful_forward)

    with pytest.raises(InvalidInputError, match=r"trial gradient of tensor model\.layers\.0"):
        ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)


def store_shared_tensor_twice(directory):
    tensors, name = load_file(directory / "model.safetensors"), "shared_transformer.input_layernorm.weight"
    save_file(
        tensors | {f"model.layers.2.{name}": tensors[f"model.layers.0.{name}"].clone()}, directory / "new"
    )
    (directory / "new").replace(directory / "model.safetensors")


def remove_tokenizer(directory):
    for path in [*directory.glob("tokenizer*"), *directory.glob("chat_template*")]:
        path.unlink()


def add_layer_tensor(directory, name="extra.weight"):
    tensors = load_file(directory / "model.safetensors") | {f"model.layers.1.{name}": torch.ones(2, 2)}
    save_file(tensors, directory / "new")
    (directory / "new").replace(directory / "model.safetensors")


@pytest.mark.parametrize(
    ("family", "change", "cause"),
    [
        ("gemma", remove_tokenizer, "tokenizer"),
        ("llama", remove_tokenizer, "tokenizer"),
        ("llama", add_layer_tensor, r"does not use tensor model\.layers\.1\.extra"),
        ("llama", partial(add_layer_tensor, name="self_attn.q_proj.bias"), r"does not use .*q_proj\.bias"),
        ("llama", partial(add_layer_tensor, name="mlp.up_proj.weight_scale"), "does not use .*weight_scale"),
        ("llama", {"num_hidden_layers": 2}, r"does not use tensor model\.layers\.2\."),
        ("llama", {"model_type": "own", "auto_map": {"AutoConfig": "own.Config"}}, "custom code"),
        ("llama", {"quantization_config": {"quant_method": "fp8"}}, "quantization_config"),
        ("llama", {"intermediate_size": 48}, "has shape"),
        ("llama", {"num_hidden_layers": 4}, "lacks 9 tensors"),
        ("llama", {"model_type": "t5"}, "not a decoder-only"),
        ("bert", {}, "not causal"),
        ("rwkv", {}, "changes its own tensor"),
        ("xlstm", {}, "same dtype"),
        ("zamba2", store_shared_tensor_twice, "stores both"),
    ],
)
def test_other_checkpoints_are_refused_with_the_cause_except_for_a_custom_trainer(
    tmp_path, storage, family, change, cause
):
    source, job_path = tmp_path / "model", tmp_path / "job.toml"
    save_model(source, family) if family in CONFIGS else create_checkpoint(source, family)
    change(source) if callable(change) else update_json(source / "config.json", **change)
    job_path.write_text('model = "model"\nrounds = 2\nclients_per_round = 2\nprivacy_epsilon = inf\n')

    with pytest.raises(InvalidInputError, match=cause):
        validate_job_file(job_path, inspect_model)

    job_path.write_text(job_path.read_text() + 'trainer = "custom"')
    assert validate_job_file(job_path, inspect_model).layout.blocks


def test_a_load_error_names_its_cause_for_the_operator(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source", "gemma"), tmp_path)
    remove_tokenizer(job.asset_directory)

    with pytest.raises(ModelLoadError, match="tokenizer"):
        job.load_trainer(ChatTrainer(write_chats(tmp_path / "chats.jsonl")))


def test_an_export_stops_at_the_end_of_turn_and_keeps_the_files_that_loaders_read(tmp_path):
    source = create_checkpoint(tmp_path / "source")
    update_json(source / "generation_config.json", eos_token_id=5)
    tokenizer = create_tokenizer({"default": CHATML_TEMPLATE, "tool_use": "tools: " + CHATML_TEMPLATE})
    tokenizer.eos_token = "!"
    tokenizer.save_pretrained(source)
    for name in ("preprocessor_config.json", "tekken.json", "LICENSE", "trainer_state.json", "train.py"):
        (source / name).write_text("{}")

    job = ImportedJob(source, tmp_path)
    export = job.export_version(0, tmp_path / "export")

    eos_token_ids = transformers.AutoModelForCausalLM.from_pretrained(export).generation_config.eos_token_id
    assert {5, tokenizer.convert_tokens_to_ids("<|im_end|>")} <= set(eos_token_ids)
    assert transformers.AutoTokenizer.from_pretrained(export).chat_template == tokenizer.chat_template
    assert load_tokenizer(job.asset_directory).chat_template == tokenizer.chat_template
    names = {path.name for path in export.rglob("*")}
    assert names >= {
        "chat_template.jinja",
        "tool_use.jinja",
        "preprocessor_config.json",
        "tekken.json",
        "LICENSE",
    }
    assert not names & {"trainer_state.json", "train.py"}
    assert verify_export(export).version == 0
    (export / "additional_chat_templates/rag.jinja").write_text("")
    with pytest.raises(IntegrityError, match="rag"):
        verify_export(export)


def test_a_buffer_that_earlier_releases_of_transformers_saved_is_accepted(tmp_path):
    add_layer_tensor(create_checkpoint(tmp_path / "source"), "self_attn.rotary_emb.cos_cached")

    assert ImportedJob(tmp_path / "source", tmp_path).descriptor.layout.blocks
