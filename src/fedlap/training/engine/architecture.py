"""Maps a config.json and its tensor names to the engine's. Whatever it does not know is unsupported."""

import math
from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from fedlap_engine import Config, Role
from numpy.typing import NDArray

from fedlap.model.assets import CONFIG_FILE_NAME, read_json_object
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import MAX_BLOCK_COUNT
from fedlap.training.backend import UnsupportedModelError

_MODEL_ROLES = {
    "model.embed_tokens.weight": Role.EMBEDDING,
    "model.norm.weight": Role.OUTPUT_NORM,
    "lm_head.weight": Role.OUTPUT,
}
_LAYER_ROLES = {
    "input_layernorm.weight": Role.ATTENTION_NORM,
    "self_attn.q_proj.weight": Role.QUERY,
    "self_attn.k_proj.weight": Role.KEY,
    "self_attn.v_proj.weight": Role.VALUE,
    "self_attn.o_proj.weight": Role.ATTENTION_OUTPUT,
    "post_attention_layernorm.weight": Role.FEED_FORWARD_NORM,
    "mlp.gate_proj.weight": Role.GATE,
    "mlp.up_proj.weight": Role.UP,
    "mlp.down_proj.weight": Role.DOWN,
}
_EXTRA_LAYER_ROLES = {
    "llama": {},
    "qwen2": {
        "self_attn.q_proj.bias": Role.QUERY_BIAS,
        "self_attn.k_proj.bias": Role.KEY_BIAS,
        "self_attn.v_proj.bias": Role.VALUE_BIAS,
    },
    "qwen3": {"self_attn.q_norm.weight": Role.QUERY_NORM, "self_attn.k_norm.weight": Role.KEY_NORM},
}

_Size = Annotated[int, msgspec.Meta(ge=1, le=2**24)]
_Factor = Annotated[float, msgspec.Meta(gt=0)]
Slot = tuple[int, Role]
"""The layer and the role of a tensor."""


class _Rope(msgspec.Struct, tag_field="rope_type", forbid_unknown_fields=True):
    rope_theta: _Factor

    def scale_frequencies(self, frequencies: NDArray[np.float64]) -> NDArray[np.float64]:
        return frequencies


class _DefaultRope(_Rope, tag="default"):
    pass


class _Llama3Rope(_Rope, tag="llama3"):
    factor: _Factor
    low_freq_factor: _Factor
    high_freq_factor: _Factor
    original_max_position_embeddings: _Size

    def scale_frequencies(self, frequencies: NDArray[np.float64]) -> NDArray[np.float64]:
        period_counts = frequencies * self.original_max_position_embeddings / math.tau
        limits = (self.low_freq_factor, self.high_freq_factor)
        return frequencies * np.interp(period_counts, limits, (1 / self.factor, 1))


class _DivisorRope(_Rope, tag="longrope"):
    """The form that a GGUF file's divisors have in its config.json."""

    short_factor: list[_Factor]
    long_factor: list[_Factor]
    factor: float
    attention_factor: float
    original_max_position_embeddings: int

    def scale_frequencies(self, frequencies: NDArray[np.float64]) -> NDArray[np.float64]:
        is_constant = self.short_factor == self.long_factor and self.attention_factor == 1
        if not is_constant or len(self.short_factor) != len(frequencies):
            raise UnsupportedModelError("its rope_type 'longrope' is not one divisor per frequency")
        return frequencies / np.array(self.short_factor, np.float64)


class _Settings(msgspec.Struct):
    """The keys of config.json that affect a loss."""

    model_type: Literal["llama", "qwen2", "qwen3"]
    num_hidden_layers: Annotated[int, msgspec.Meta(ge=1, le=MAX_BLOCK_COUNT)]
    hidden_size: _Size
    intermediate_size: _Size
    num_attention_heads: _Size
    vocab_size: _Size
    num_key_value_heads: _Size | None = None
    head_dim: _Size | None = None
    rms_norm_eps: float = 1e-6
    tie_word_embeddings: bool = False
    rope_theta: float = 10_000
    rope_parameters: dict[str, Any] | None = None
    rope_scaling: dict[str, Any] | None = None
    hidden_act: Literal["silu"] = "silu"
    layer_types: list[Literal["full_attention"]] | None = None
    use_sliding_window: bool = False
    attention_bias: bool = False
    mlp_bias: bool = False
    is_causal: bool = True
    partial_rotary_factor: None = None
    quantization_config: None = None


def _compute_rope_frequencies(settings: _Settings) -> list[float]:
    parameters = {"rope_type": "default", "rope_theta": settings.rope_theta}
    parameters |= settings.rope_scaling or settings.rope_parameters or {}
    rope: _Rope = msgspec.convert(parameters, _DefaultRope | _Llama3Rope | _DivisorRope)
    head_size = settings.head_dim or settings.hidden_size // settings.num_attention_heads
    return list(rope.scale_frequencies(rope.rope_theta ** -np.linspace(0, 1, head_size // 2, endpoint=False)))


def list_slots(model_type: str, layer_count: int) -> dict[str, Slot]:
    return {name: (0, role) for name, role in _MODEL_ROLES.items()} | {
        f"model.layers.{layer}.{name}": (layer, role)
        for layer in range(layer_count)
        for name, role in (_LAYER_ROLES | _EXTRA_LAYER_ROLES[model_type]).items()
    }


def read_architecture(asset_directory: Path, tensor_names: Collection[str]) -> tuple[Config, dict[str, Slot]]:
    """Return the engine's configuration, and the slot of each of `tensor_names`."""
    try:
        settings = msgspec.convert(read_json_object(asset_directory / CONFIG_FILE_NAME), _Settings)
        rope_frequencies = _compute_rope_frequencies(settings)
    except (msgspec.ValidationError, InvalidInputError, FileNotFoundError) as error:
        raise UnsupportedModelError(f"{CONFIG_FILE_NAME}: {error}") from error
    if settings.use_sliding_window or settings.attention_bias or settings.mlp_bias or not settings.is_causal:
        raise UnsupportedModelError("it sets use_sliding_window, attention_bias, mlp_bias or is_causal")
    slots = list_slots(settings.model_type, settings.num_hidden_layers)
    optional_names = {"lm_head.weight"} if settings.tie_word_embeddings else set()
    if other_names := (slots.keys() ^ tensor_names) - optional_names:
        raise UnsupportedModelError(
            f"its tensors differ from those of {settings.model_type} in {min(other_names)}"
        )
    config = Config(
        layer_count=settings.num_hidden_layers,
        hidden_size=settings.hidden_size,
        intermediate_size=settings.intermediate_size,
        head_count=settings.num_attention_heads,
        key_head_count=settings.num_key_value_heads or settings.num_attention_heads,
        vocabulary_size=settings.vocab_size,
        norm_epsilon=settings.rms_norm_eps,
        rope_frequencies=rope_frequencies,
    )
    return config, slots
