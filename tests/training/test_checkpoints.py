"""A checkpoint that passes inspection trains whole. Any other is refused with the cause."""

import json

import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from fedlap.client.trainer import ModelLoadError
from fedlap.model.provenance import verify_export
from fedlap.operations.job_file import validate_job_file
from fedlap.protocol.errors import InvalidInputError
from fedlap.training import stored_model
from fedlap.training.inspection import inspect_model
from fedlap.training.trainer import TransformersTrainer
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
    "mixtral": TEXT | {"num_local_experts": 2},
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
}


def save_model(directory, family, **save_options):
    config = transformers.AutoConfig.for_model(family, **json.loads(json.dumps(CONFIGS[family])))
    is_multimodal = "vision_config" in CONFIGS[family]
    auto_class = (
        transformers.AutoModelForImageTextToText if is_multimodal else transformers.AutoModelForCausalLM
    )
    torch.manual_seed(0)
    model = auto_class.from_config(config, dtype=torch.bfloat16)
    model.save_pretrained(directory, **save_options)
    create_tokenizer().save_pretrained(directory)
    return model


def update_json(path, **fields):
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


@pytest.mark.parametrize("family", sorted(CONFIGS.keys() - {"bert"}))
def test_every_parameter_of_the_text_layers_trains(tmp_path, monkeypatch, family):
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_PARAMETER_BYTES", 2048)
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", 0)
    model = save_model(tmp_path / "source", family)
    job = ImportedJob(tmp_path / "source", tmp_path)
    trainer = TransformersTrainer(write_chats(tmp_path / "chats.jsonl"))
    job.load_trainer(trainer)

    layers = next(item for item in model.get_decoder().modules() if isinstance(item, torch.nn.ModuleList))
    for block, (layer, layout) in enumerate(zip(layers, job.descriptor.layout.blocks, strict=True)):
        assert layout.parameter_count == sum(parameter.numel() for parameter in layer.parameters())
        trainer.start_round(block, seed=0)
        assert trainer.train_step()
        offsets = np.cumsum([np.prod(tensor.shape) for tensor in layout.tensors])[:-1]
        assert all(part.any() for part in np.split(trainer.finish_round().delta, offsets))
    _, loading_info = type(model).from_pretrained(
        job.export_version(0, tmp_path / "export"), output_loading_info=True
    )
    assert not any(loading_info.values())


def remove_tokenizer(directory):
    for path in [*directory.glob("tokenizer*"), *directory.glob("chat_template*")]:
        path.unlink()


def add_layer_tensor(directory):
    tensors = load_file(directory / "model.safetensors") | {"model.layers.1.extra.weight": torch.ones(2, 2)}
    save_file(tensors, directory / "new")
    (directory / "new").replace(directory / "model.safetensors")


@pytest.mark.parametrize(
    ("family", "change", "cause"),
    [
        ("gemma", remove_tokenizer, "tokenizer"),
        ("llama", remove_tokenizer, "tokenizer"),
        ("llama", add_layer_tensor, r"does not use tensor model\.layers\.1\.extra"),
        ("llama", {"model_type": "own", "auto_map": {"AutoConfig": "own.Config"}}, "custom code"),
        ("llama", {"quantization_config": {"quant_method": "fp8"}}, "quantization_config"),
        ("llama", {"intermediate_size": 48}, "has shape"),
        ("llama", {"num_hidden_layers": 4}, "lacks 9 tensors"),
        ("llama", {"model_type": "t5"}, "not a decoder-only"),
        ("bert", {}, "not causal"),
    ],
)
def test_other_checkpoints_are_refused_with_the_cause_except_for_a_custom_trainer(
    tmp_path, family, change, cause
):
    source, job_path = tmp_path / "model", tmp_path / "job.toml"
    save_model(source, family) if family in CONFIGS else create_checkpoint(source, family)
    change(source) if callable(change) else update_json(source / "config.json", **change)
    job_path.write_text('model = "model"\nrounds = 2\nclients_per_round = 2\nsecure_aggregation = false\n')

    with pytest.raises(InvalidInputError, match=cause):
        validate_job_file(job_path, inspect_model)

    job_path.write_text(job_path.read_text() + 'trainer = "custom"')
    assert validate_job_file(job_path, inspect_model).layout.blocks


def test_a_load_error_names_its_cause_for_the_operator(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source", "gemma"), tmp_path)
    remove_tokenizer(job.asset_directory)

    with pytest.raises(ModelLoadError, match="tokenizer"):
        job.load_trainer(TransformersTrainer(write_chats(tmp_path / "chats.jsonl")))


def test_an_export_stops_at_the_end_of_turn_and_keeps_the_files_that_loaders_read(tmp_path):
    source = create_checkpoint(tmp_path / "source")
    update_json(source / "generation_config.json", eos_token_id=5)
    tokenizer = create_tokenizer({"default": CHATML_TEMPLATE, "tool_use": "tools: " + CHATML_TEMPLATE})
    tokenizer.eos_token = "!"
    tokenizer.save_pretrained(source)
    for name in ("preprocessor_config.json", "tekken.json", "LICENSE", "trainer_state.json", "train.py"):
        (source / name).write_text("{}")

    export = ImportedJob(source, tmp_path).export_version(0, tmp_path / "export")

    eos_token_ids = transformers.AutoModelForCausalLM.from_pretrained(export).generation_config.eos_token_id
    assert {5, tokenizer.convert_tokens_to_ids("<|im_end|>")} <= set(eos_token_ids)
    assert transformers.AutoTokenizer.from_pretrained(export).chat_template == tokenizer.chat_template
    names = {path.name for path in export.iterdir()}
    assert names >= {"preprocessor_config.json", "tekken.json", "LICENSE"}
    assert not names & {"trainer_state.json", "train.py"}
    assert verify_export(export).version == 0
