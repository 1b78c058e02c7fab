"""Loading of a Transformers language model, its tokenizer and its chat template. No checkpoint code runs."""

import math
import re
import threading
from pathlib import Path
from typing import Any

import torch
import transformers

from fedlap.model.assets import GENERATION_CONFIG_FILE_NAME, read_json_object
from fedlap.protocol.errors import InvalidInputError, describe_error
from fedlap.protocol.layout import BlockDtype
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.templates import ChatTemplate
from fedlap.training.encoding.tokenizer import load_tokenizer

# from_pretrained patches shared classes while it runs: concurrent calls lose the tied weights.
loading_lock = threading.Lock()

_BFLOAT16_CAPABILITIES = ("avx512_bf16", "amx_bf16", "bf16", "sve_bf16")
"""x86's, then Arm's."""
_CONTEXT_LENGTH_NAMES = ("max_position_embeddings", "max_seq_len", "max_target_positions")
# Buffers that earlier releases of Transformers saved with the weights.
_OBSOLETE_BUFFER_NAME = re.compile(
    r"(?:(?:attn|attention|^transformer)\.(?:masked_)?bias|inv_freq|position_ids|_mask|(?:cos|sin)_cached"
    r"|embed_positions\.weights)$"
)


def choose_compute_dtype(block_dtype: BlockDtype) -> torch.dtype:
    """Return bfloat16 if it holds the blocks exactly and the CPU multiplies it natively, else float32.

    Emulated bfloat16 is several times slower than float32, and float16 gradients underflow. Only oneDNN has
    fast bfloat16 products in every layout of the backward pass, and builds such as macOS's lack it.
    """
    has_onednn = torch.backends.mkldnn.is_available() and torch.backends.mkldnn.enabled
    is_native = has_onednn and any(map(torch.cpu.get_capabilities().get, _BFLOAT16_CAPABILITIES))
    return torch.bfloat16 if block_dtype == "bfloat16" and is_native else torch.float32


def _has_quantization_config(settings: dict[str, Any]) -> bool:
    nested_settings = (value for value in settings.values() if isinstance(value, dict))
    return settings.get("quantization_config") is not None or any(
        map(_has_quantization_config, nested_settings)
    )


def load_config(directory: Path) -> Any:
    try:
        config = transformers.AutoConfig.from_pretrained(directory, trust_remote_code=False)
    except Exception as error:  # Configuration classes raise errors of many unrelated types.
        cause = describe_error(error)
        if "trust_remote_code" in str(error):
            cause = "the model needs custom code (`auto_map`), which fedlap never runs"
        raise InvalidInputError(f"cannot load config.json: {cause}") from error
    if _has_quantization_config(config.to_dict()):
        raise InvalidInputError("config.json has a `quantization_config`; use the unquantised checkpoint")
    # Other values can name a hub repository, whose code Transformers would download and run.
    config._attn_implementation = "eager" if config._attn_implementation == "eager" else None
    config._experts_implementation = None
    return config


def get_model_class(config: Any) -> Any:
    """Return the class that generates text from a checkpoint of `config`, with all of its tensors."""
    mappings = [transformers.MODEL_FOR_CAUSAL_LM_MAPPING, transformers.MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING]
    if hasattr(config, "vision_config"):
        mappings.reverse()
    for mapping in mappings:
        if type(config) in mapping and not getattr(config, "is_encoder_decoder", False):
            return mapping[type(config)]
    raise InvalidInputError(f"model_type {config.model_type!r} is not a decoder-only language model")


def read_generation_settings(directory: Path) -> dict[str, Any]:
    """Return the content of generation_config.json, or the token ids that config.json implies for it."""
    if (path := directory / GENERATION_CONFIG_FILE_NAME).is_file():
        return read_json_object(path)
    settings = transformers.GenerationConfig.from_model_config(load_config(directory)).to_diff_dict()
    return {name: value for name, value in settings.items() if name.endswith("_token_id")}


def list_eos_token_ids(generation_settings: dict[str, Any]) -> list[int]:
    token_ids = generation_settings.get("eos_token_id")
    return [token_ids] if isinstance(token_ids, int) else list(token_ids or [])


def limit_max_length(config: Any, max_length: int) -> int:
    """Return `max_length`, capped at the context length of the model of `config`."""
    lengths = (getattr(config.get_text_config(), name, None) for name in _CONTEXT_LENGTH_NAMES)
    return min([max_length, *(length for length in lengths if isinstance(length, int) and length > 0)])


def load_encoder(directory: Path, max_length: int) -> ChatEncoder:
    """Return the encoder for the tokenizer, chat template, stop tokens and context length in `directory`."""
    template = ChatTemplate(
        load_tokenizer(directory), list_eos_token_ids(read_generation_settings(directory))
    )
    config = load_config(directory)
    vocabulary_size = getattr(config.get_text_config(), "vocab_size", math.inf)
    return ChatEncoder(template, limit_max_length(config, max_length), vocabulary_size)


def load_causal_model(
    directory: Path,
    dtype: torch.dtype,
    tensors: dict[str, torch.Tensor] | None = None,
    *,
    must_use_all: bool = False,
) -> Any:
    """Return the frozen model in `directory`, without dropout and with default generation settings.

    `tensors` replaces its weight files. `must_use_all` refuses a tensor that the model does not use.
    """
    transformers.utils.logging.disable_progress_bar()
    config = load_config(directory)
    model_class = get_model_class(config)
    try:
        with loading_lock:
            model, loading_info = model_class.from_pretrained(
                directory if tensors is None else None,
                config=config,
                state_dict=tensors,
                dtype=dtype,
                output_loading_info=True,
                ignore_mismatched_sizes=True,
                generation_config=transformers.GenerationConfig(),
                trust_remote_code=False,
                use_kernels=False,
            )
    except (ImportError, KeyError, OSError, RuntimeError, ValueError) as error:
        raise InvalidInputError(f"cannot load {model_class.__name__}: {describe_error(error)}") from error
    # Transformers initialises these tensors at random instead of failing.
    if missing_names := loading_info["missing_keys"]:
        raise InvalidInputError(f"the model lacks {len(missing_names)} tensors, such as {min(missing_names)}")
    if mismatches := loading_info["mismatched_keys"]:
        name, shape, expected_shape = min(mismatches)
        raise InvalidInputError(
            f"tensor {name} has shape {tuple(shape)}, but config.json implies {tuple(expected_shape)}"
        )
    unused_names = [x for x in loading_info["unexpected_keys"] if not _OBSOLETE_BUFFER_NAME.search(x)]
    if must_use_all and unused_names:
        raise InvalidInputError(
            f"the model that config.json describes does not use tensor {min(unused_names)}; "
            "correct config.json, or remove the tensor by loading the model and calling save_pretrained()"
        )
    return model.requires_grad_(False).eval()
