"""Loading of a Transformers causal language model, and its loss on one example."""

import math
import threading
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import torch
import transformers

from fedlap.model.checkpoint import DEFAULT_CHAT_TEMPLATE
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import BlockDtype
from fedlap.training.examples import Example

# from_pretrained patches shared classes while it runs: concurrent calls lose the tied weights.
_loading_lock = threading.Lock()


def choose_compute_dtype(block_dtype: BlockDtype) -> torch.dtype:
    """Return bfloat16 if it holds the blocks exactly and the CPU multiplies it natively, else float32.

    Emulated bfloat16 is several times slower than float32, and float16 gradients underflow.
    """
    capabilities = torch.cpu.get_capabilities()
    is_native = capabilities.get("avx512_bf16") or capabilities.get("amx_tile")
    return torch.bfloat16 if block_dtype == "bfloat16" and is_native else torch.float32


def load_tokenizer(directory: Path) -> Any:
    try:
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot load a tokenizer from {directory}: {error}") from error
    tokenizer.chat_template = tokenizer.chat_template or DEFAULT_CHAT_TEMPLATE
    return tokenizer


def load_causal_model(
    directory: Path, dtype: torch.dtype, tensors: dict[str, torch.Tensor] | None = None
) -> Any:
    """Return the frozen model in `directory`, without dropout. `tensors` replaces its weight files."""
    transformers.utils.logging.disable_progress_bar()
    try:
        config = transformers.AutoConfig.from_pretrained(directory, trust_remote_code=False)
        model_class: Any = transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(config)]
        with _loading_lock:
            model, loading_info = model_class.from_pretrained(
                directory if tensors is None else None,
                config=config,
                state_dict=tensors,
                dtype=dtype,
                output_loading_info=True,
            )
    except (KeyError, OSError, ValueError) as error:
        raise InvalidInputError(f"cannot load a causal language model from {directory}: {error}") from error
    # Transformers initialises missing tensors at random instead of failing.
    if missing_names := loading_info["missing_keys"]:
        raise InvalidInputError(f"the model lacks {len(missing_names)} tensors, such as {min(missing_names)}")
    return model.requires_grad_(False).eval()


def limit_max_length(model: Any, max_length: int) -> int:
    return min(max_length, getattr(model.config, "max_position_embeddings", max_length))


def compute_loss_sum(
    model: Any, example: Example, substitutes: Mapping[str, torch.Tensor] | None = None
) -> torch.Tensor:
    """Return the summed cross-entropy of the example's targets, with `substitutes` in place of parameters.

    Only the positions that predict a target pass through the output layer.
    """
    arguments = {
        "input_ids": example.token_ids[None, :-1],
        "logits_to_keep": example.target_positions - 1,
        "use_cache": False,
    }
    output = torch.func.functional_call(model, dict(substitutes or {}), kwargs=arguments, tie_weights=False)
    labels = example.token_ids[example.target_positions]
    return torch.nn.functional.cross_entropy(output.logits[0].float(), labels, reduction="sum")


@torch.no_grad()
def compute_mean_loss(model: Any, examples: Iterable[Example]) -> float:
    """Return the mean cross-entropy per target token, or NaN without examples."""
    loss_sum, target_count = 0.0, 0
    for example in examples:
        loss_sum += compute_loss_sum(model, example).item()
        target_count += len(example.target_positions)
    return loss_sum / target_count if target_count else math.nan
