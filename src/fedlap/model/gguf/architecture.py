"""The configuration and tensor names under which Transformers computes what llama.cpp does."""

import re
from typing import Any, cast

from fedlap.model.gguf.header import GgufHeader
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import MAX_BLOCK_COUNT, GgufTensor, GgufType

_CLASS_NAMES = {"llama": "LlamaForCausalLM", "qwen2": "Qwen2ForCausalLM", "qwen3": "Qwen3ForCausalLM"}
_MODULE_NAMES = {"token_embd": "model.embed_tokens", "output_norm": "model.norm", "output": "lm_head"}
_LAYER_MODULE_NAMES = {
    "attn_norm": "input_layernorm",
    "attn_q": "self_attn.q_proj",
    "attn_k": "self_attn.k_proj",
    "attn_v": "self_attn.v_proj",
    "attn_q_norm": "self_attn.q_norm",
    "attn_k_norm": "self_attn.k_norm",
    "attn_output": "self_attn.o_proj",
    "ffn_norm": "post_attention_layernorm",
    "ffn_gate": "mlp.gate_proj",
    "ffn_up": "mlp.up_proj",
    "ffn_down": "mlp.down_proj",
}
_TENSOR_NAME = re.compile(r"(?:blk\.(?P<layer>\d+)\.)?(?P<module>\w+)\.(?P<kind>weight|bias)", re.ASCII)
_ROPE_FACTORS_NAME = "rope_freqs.weight"


def _create_rope_settings(header: GgufHeader, architecture: str, config: dict[str, Any]) -> dict[str, Any]:
    """Every release of Transformers reads these keys. Release 4 would silently ignore `rope_parameters`."""
    prefix, head_size = f"{architecture}.rope", config["head_dim"]
    if (dimension_count := header.get_value(f"{prefix}.dimension_count", int, head_size)) != head_size:
        raise InvalidInputError(
            f"{prefix}.dimension_count is {dimension_count}; only {head_size} is supported"
        )
    scaling = header.get_value(f"{prefix}.scaling.type", str, "linear")
    factor = header.get_value(
        f"{prefix}.scaling.factor", float, header.get_value(f"{prefix}.scale_linear", float, 1.0)
    )
    if scaling != "none" and factor not in (0, 1):
        raise InvalidInputError(f"{prefix}.scaling.type {scaling!r} with factor {factor:g} is not supported")
    settings: dict[str, Any] = {"rope_theta": header.get_value(f"{prefix}.freq_base", float, 1e4)}
    for tensor in header.reader.tensors:
        if tensor.name == _ROPE_FACTORS_NAME:  # Llama 3 has it. Only this type takes a divisor per frequency.
            settings["rope_scaling"] = {
                "rope_type": "longrope",
                "short_factor": tensor.data.tolist(),
                "long_factor": tensor.data.tolist(),
                "factor": 1.0,
                "attention_factor": 1.0,
                "original_max_position_embeddings": config["max_position_embeddings"],
            }
    return settings


def create_config(header: GgufHeader) -> dict[str, Any]:
    """Return the content of config.json, without token ids."""
    architecture = header.get_value("general.architecture", str)
    if architecture not in _CLASS_NAMES:
        raise InvalidInputError(
            f"its architecture is {architecture!r}; the supported ones are {', '.join(_CLASS_NAMES)}"
        )
    if (file_kind := header.get_value("general.type", str, "model")) != "model":
        raise InvalidInputError(f"its general.type is {file_kind!r}, not 'model'")
    if expert_count := header.get_value(f"{architecture}.expert_count", int, 0):
        raise InvalidInputError(f"it is a mixture of {expert_count} experts; only dense models are supported")

    def get_size(key: str, default: int | None = None) -> int:
        if (size := header.get_value(f"{architecture}.{key}", int, default)) < 1:
            raise InvalidInputError(f"{architecture}.{key} must be positive; got {size}")
        return size

    if (layer_count := get_size("block_count")) > MAX_BLOCK_COUNT:
        raise InvalidInputError(f"the model has {layer_count:,} layers; the limit is {MAX_BLOCK_COUNT:,}")
    hidden_size, head_count = get_size("embedding_length"), get_size("attention.head_count")
    names = {tensor.name for tensor in header.reader.tensors}
    config = {
        "model_type": architecture,
        "architectures": [_CLASS_NAMES[architecture]],
        "dtype": "bfloat16",
        "torch_dtype": "bfloat16",  # The name before Transformers 4.56.
        "num_hidden_layers": layer_count,
        "hidden_size": hidden_size,
        "intermediate_size": get_size("feed_forward_length"),
        "num_attention_heads": head_count,
        "num_key_value_heads": get_size("attention.head_count_kv", head_count),
        "head_dim": get_size("attention.key_length", hidden_size // head_count),
        "max_position_embeddings": get_size("context_length"),
        "rms_norm_eps": header.get_value(f"{architecture}.attention.layer_norm_rms_epsilon", float),
        "vocab_size": len(header.get_value("tokenizer.ggml.tokens", list[str])),
        "tie_word_embeddings": "output.weight" not in names,
        "attention_bias": "blk.0.attn_output.bias" in names,
        "mlp_bias": "blk.0.ffn_up.bias" in names,
    }
    return config | _create_rope_settings(header, architecture, config)


def list_gguf_tensors(header: GgufHeader, config: dict[str, Any]) -> tuple[GgufTensor, ...]:
    tensors = []
    for tensor in header.reader.tensors:
        if tensor.name == _ROPE_FACTORS_NAME:
            continue
        match, shape = _TENSOR_NAME.fullmatch(tensor.name), tuple(tensor.shape.tolist()[::-1])
        module_names = _LAYER_MODULE_NAMES if match and match["layer"] else _MODULE_NAMES
        if not (match and match["module"] in module_names and len(shape) in (1, 2) and all(shape)):
            raise InvalidInputError(f"{config['model_type']} has no tensor {tensor.name!r} of shape {shape}")
        is_interleaved = config["model_type"] == "llama" and match["module"] in ("attn_q", "attn_k")
        head_size = config["head_dim"] if is_interleaved else 0
        if is_interleaved and (shape[0] % head_size or head_size % 2):
            raise InvalidInputError(
                f"tensor {tensor.name} of shape {shape} has no rotary heads of {head_size} rows"
            )
        prefix = f"model.layers.{match['layer']}." if match["layer"] else ""
        name = f"{prefix}{module_names[match['module']]}.{match['kind']}"
        tensors.append(
            GgufTensor(name, shape, cast(GgufType, tensor.tensor_type.name), tensor.data_offset, head_size)
        )
    return tuple(tensors)
