"""Compare the trainer's gradient with plain Transformers' on a tiny random model of every architecture.

    python journal/experiments/training/architectures.py [MODEL_TYPE ...]

Prints one verdict per type: equal, WRONG, refused (with the cause), or skipped if the shrunk configuration
does not run in Transformers itself. Every matrix is streamed and every layer is recomputed.
"""

import copy
import math
import sys
import tempfile
from pathlib import Path

import tokenizers
import torch
import transformers
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

from fedlap.model.assets import read_asset_files
from fedlap.model.checkpoint import list_checkpoint_tensors
from fedlap.model.partition import partition_tensors
from fedlap.protocol.errors import InvalidInputError, describe_error
from fedlap.training.encoding.examples import Example
from fedlap.training.inspection import inspect_model
from fedlap.training.pytorch import stored_model
from fedlap.training.pytorch.causal_model import get_model_class
from fedlap.training.pytorch.working_copy import WorkingCopy

NAMES_BY_VALUE = {
    264: "vocab_size vocab_size_per_layer_input",
    64: "hidden_size d_model n_embd dim emb_dim embed_dim word_embed_proj_dim lru_width embedding_size",
    96: "intermediate_size ffn_dim decoder_ffn_dim n_inner dff ffn_hidden_size intermediate_size_mlp d_inner",
    32: "moe_intermediate_size shared_expert_intermediate_size shared_intermediate_size kv_lora_rank "
    "q_lora_rank expert_ffn_hidden_size mamba_d_head mamba_head_dim moe_shared_expert_intermediate_size",
    16: "head_dim v_head_dim linear_key_head_dim linear_value_head_dim hidden_size_per_layer_input",
    8: "qk_rope_head_dim qk_nope_head_dim rotary_dim mamba_d_state ssm_state_size state_size chunk_size "
    "mamba_chunk_size",
    4: "num_hidden_layers n_layer n_layers num_layers decoder_layers num_attention_heads n_head n_heads "
    "num_heads decoder_attention_heads num_key_value_heads num_experts num_local_experts n_routed_experts "
    "moe_num_experts mamba_n_heads mamba_num_heads linear_num_key_heads linear_num_value_heads",
    2: "num_experts_per_tok moe_topk moe_k top_k_experts",
    1: "n_group topk_group n_groups first_k_dense_replace pad_token_id bos_token_id",
    257: "eos_token_id",
    0: "num_kv_shared_layers",
    128: "mamba_d_ssm",
}
VALUES = {name: value for value, names in NAMES_BY_VALUE.items() for name in names.split()}
OVERRIDES = {
    "mamba2": {"head_dim": 32},
    "zamba2": {"layers_block_type": ["mamba", "hybrid", "mamba", "hybrid"], "n_mamba_heads": 4},
    "zamba": {"num_hidden_layers": 8, "attn_layer_period": 2, "attn_layer_offset": 1},
    "jamba": {"attn_layer_period": 2, "attn_layer_offset": 1},
    "rwkv": {"rescale_every": 2, "attention_hidden_size": 64},
    "gemma3n_text": {"num_hidden_layers": 10, "num_kv_shared_layers": 5},
    "gemma4_text": {"num_hidden_layers": 12, "num_kv_shared_layers": 6},
}
MAX_PARAMETERS = 60e6


def shrink_config(config_class):
    default, settings = config_class(), {}
    for name, value in vars(default).items():
        if isinstance(value, transformers.PreTrainedConfig):
            settings[name] = shrink_config(type(value))
        elif name in VALUES and name != "qk_head_dim" and (value is not None or "expert" not in name):
            settings[name] = VALUES[name]
    if "qk_rope_head_dim" in settings:
        settings.pop("head_dim", None)
    if hasattr(default, "is_decoder"):
        settings["is_decoder"] = True
    return config_class(**settings | copy.deepcopy(OVERRIDES.get(config_class.model_type, {})))


def save_checkpoint(model_type, directory):
    config = shrink_config(transformers.CONFIG_MAPPING[model_type])
    model_class = get_model_class(config)
    with torch.device("meta"):
        assert model_class(config).num_parameters() < MAX_PARAMETERS, "too large"
    torch.manual_seed(0)
    model = model_class(config)
    with torch.no_grad():
        for parameter in model.parameters():
            parameter.add_(0.05 * torch.randn_like(parameter))
    model.save_pretrained(directory)
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    backend = tokenizers.Tokenizer(tokenizers.models.BPE({byte: i for i, byte in enumerate(alphabet)}, []))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    backend.add_special_tokens(["<s>", "</s>"])
    transformers.PreTrainedTokenizerFast(tokenizer_object=backend, eos_token="</s>").save_pretrained(
        directory
    )
    return model_class


def compute_reference(model_class, directory, batch):
    """Return the losses, and the directory of a checkpoint whose tensors are the gradients."""
    model, losses = model_class.from_pretrained(directory, attn_implementation="eager"), []
    for example in batch:
        logits = model(input_ids=example.token_ids[None], use_cache=False).logits[0]
        targets = example.target_positions
        loss = torch.nn.functional.cross_entropy(
            logits[targets - 1], example.token_ids[targets], reduction="sum"
        )
        loss.backward()
        losses.append(loss.item())
    for parameter in model.parameters():
        parameter.data = torch.zeros_like(parameter) if parameter.grad is None else parameter.grad
    model.save_pretrained(directory / "gradient")
    return losses, stored_model.map_tensors(list_checkpoint_tensors(directory / "gradient"))


def judge_architecture(model_type, directory):
    batch = [Example(torch.randint(2, 256, (length,)), torch.arange(9, length)) for length in (30, 24)]
    try:
        model_class = save_checkpoint(model_type, directory)
        expected_losses, gradients = compute_reference(model_class, directory, batch)
    except Exception as error:
        return f"skipped: {describe_error(error)}"
    tensors = list_checkpoint_tensors(directory)
    try:
        names = inspect_model(read_asset_files(directory), tensors).trainable_names
    except InvalidInputError as error:
        return f"refused: {error}"
    model = stored_model.StoredModel(directory, torch.float32, stored_model.map_tensors(tensors))
    model.module.set_attn_implementation("eager")
    block = list(partition_tensors(tensors, names).blocks.values())[1]
    counts = {tensor.name: tensor.element_count for tensor in block}
    working_copy = WorkingCopy(counts, 64)
    model.add_stored_values(working_copy, 1)
    losses = model.accumulate_gradients(batch, working_copy, memory_factor=0)
    expected = torch.zeros_like(working_copy.gradient)
    for name in counts:
        working_copy.add_trained_values(expected, name, 0, gradients[name].copy_values().flatten())
    error = float((working_copy.gradient - expected).norm() / expected.norm())
    is_equal = error < 1e-3 and math.isclose(sum(losses), sum(expected_losses), rel_tol=1e-4)
    return "equal" if is_equal else f"WRONG: gradient error {error:.2g}, losses {losses}, {expected_losses}"


def main():
    transformers.utils.logging.set_verbosity_error()
    transformers.utils.logging.disable_progress_bar()
    stored_model.MAX_RESIDENT_MODEL_BYTES = stored_model.MAX_RESIDENT_PARAMETER_BYTES = 0
    for model_type in sys.argv[1:] or MODEL_FOR_CAUSAL_LM_MAPPING_NAMES:
        with tempfile.TemporaryDirectory() as directory:
            try:
                verdict = judge_architecture(model_type, Path(directory))
            except Exception as error:
                verdict = f"WRONG: accepted, but {describe_error(error)}"
        print(f"{model_type}: {verdict[:220]}", flush=True)


if __name__ == "__main__":
    main()
