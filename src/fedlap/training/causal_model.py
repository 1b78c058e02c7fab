"""Loading of a Transformers language model, its tokenizer and its chat template. No checkpoint code runs."""

import json
import math
import os
import threading
from pathlib import Path
from typing import Any

import torch
import transformers

from fedlap.model.checkpoint import DEFAULT_CHAT_TEMPLATE, GENERATION_CONFIG_FILE_NAME, NAMED_TEMPLATE_PREFIX
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import BlockDtype
from fedlap.training.examples import ExampleEncoder
from fedlap.training.record_fields import iterate_leaves
from fedlap.training.templates import ChatTemplate

# from_pretrained patches shared classes while it runs: concurrent calls lose the tied weights.
loading_lock = threading.Lock()

_BFLOAT16_CAPABILITIES = ("avx512_bf16", "amx_bf16", "bf16", "sve_bf16")
"""x86's, then Arm's."""
_CONTEXT_LENGTH_NAMES = ("max_position_embeddings", "max_seq_len", "max_target_positions")
_TOKENIZER_PROBE = "The ferry leaves at nine"
_TOKENIZER_SETTINGS_FILE_NAMES = ("tokenizer_config.json", "special_tokens_map.json")


def choose_compute_dtype(block_dtype: BlockDtype) -> torch.dtype:
    """Return bfloat16 if it holds the blocks exactly and the CPU multiplies it natively, else float32.

    Emulated bfloat16 is several times slower than float32, and float16 gradients underflow. Only oneDNN has
    fast bfloat16 products in every layout of the backward pass, and builds such as macOS's lack it.
    """
    has_onednn = torch.backends.mkldnn.is_available() and torch.backends.mkldnn.enabled
    is_native = has_onednn and any(map(torch.cpu.get_capabilities().get, _BFLOAT16_CAPABILITIES))
    return torch.bfloat16 if block_dtype == "bfloat16" and is_native else torch.float32


def describe_error(error: Exception) -> str:
    """Return the type and the first line of a library's error."""
    return f"{type(error).__name__}: {next(iter(str(error).strip().splitlines()), '')}"


def load_config(directory: Path) -> Any:
    try:
        config = transformers.AutoConfig.from_pretrained(directory, trust_remote_code=False)
    except Exception as error:  # Configuration classes raise errors of many unrelated types.
        cause = describe_error(error)
        if "trust_remote_code" in str(error):
            cause = "the model needs custom code (`auto_map`), which fedlap never runs"
        raise InvalidInputError(f"cannot load config.json: {cause}") from error
    if getattr(config, "quantization_config", None):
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


def _refuse_file_arguments(directory: Path) -> None:
    """The settings become arguments of the tokenizer's class, which would open a path such as the chats'."""
    for path in filter(Path.exists, map(directory.joinpath, _TOKENIZER_SETTINGS_FILE_NAMES)):
        for key, value in json.loads(path.read_bytes()).items():
            texts = map(str, iterate_leaves(value))
            if any(os.path.exists(text) and not os.path.isdir(text) for text in texts):
                raise ValueError(f"`{key}` in {path.name} names a local file; remove it")


def load_tokenizer(directory: Path) -> Any:
    try:
        _refuse_file_arguments(directory)
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
        token_ids = tokenizer.encode(_TOKENIZER_PROBE, add_special_tokens=False)
    except Exception as error:  # The tokenizers library raises plain Exception.
        raise InvalidInputError(f"cannot load the tokenizer files: {describe_error(error)}") from error
    # Without its files, Transformers builds a tokenizer that has only special tokens.
    if set(token_ids) <= set(tokenizer.all_special_ids):
        raise InvalidInputError("the tokenizer has no vocabulary; add its files, such as tokenizer.json")
    tokenizer.chat_template = tokenizer.chat_template or DEFAULT_CHAT_TEMPLATE
    if named_templates := {
        path.stem.removeprefix(NAMED_TEMPLATE_PREFIX): path.read_text("utf-8")
        for path in directory.glob(f"{NAMED_TEMPLATE_PREFIX}*.jinja")
    }:
        templates = tokenizer.chat_template
        tokenizer.chat_template = (
            templates if isinstance(templates, dict) else {"default": templates}
        ) | named_templates
    return tokenizer


def read_generation_settings(directory: Path) -> dict[str, Any]:
    """Return the content of generation_config.json, or the token ids that config.json implies for it."""
    if (path := directory / GENERATION_CONFIG_FILE_NAME).is_file():
        try:
            return dict(json.loads(path.read_bytes()))
        except (TypeError, ValueError) as error:
            raise InvalidInputError(f"{GENERATION_CONFIG_FILE_NAME} is not a JSON object") from error
    settings = transformers.GenerationConfig.from_model_config(load_config(directory)).to_diff_dict()
    return {name: value for name, value in settings.items() if name.endswith("_token_id")}


def list_eos_token_ids(generation_settings: dict[str, Any]) -> list[int]:
    token_ids = generation_settings.get("eos_token_id")
    return [token_ids] if isinstance(token_ids, int) else list(token_ids or [])


def limit_max_length(config: Any, max_length: int) -> int:
    """Return `max_length`, capped at the context length of the model of `config`."""
    lengths = (getattr(config.get_text_config(), name, None) for name in _CONTEXT_LENGTH_NAMES)
    return min([max_length, *(length for length in lengths if isinstance(length, int) and length > 0)])


def load_encoder(directory: Path, max_length: int) -> ExampleEncoder:
    """Return the encoder for the tokenizer, chat template, stop tokens and context length in `directory`."""
    template = ChatTemplate(
        load_tokenizer(directory), list_eos_token_ids(read_generation_settings(directory))
    )
    config = load_config(directory)
    vocabulary_size = getattr(config.get_text_config(), "vocab_size", math.inf)
    return ExampleEncoder(template, limit_max_length(config, max_length), vocabulary_size)


def load_causal_model(
    directory: Path, dtype: torch.dtype, tensors: dict[str, torch.Tensor] | None = None
) -> Any:
    """Return the frozen model in `directory`, without dropout. `tensors` replaces its weight files."""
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
    return model.requires_grad_(False).eval()
