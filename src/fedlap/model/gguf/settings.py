"""Refuses a GGUF file for which llama.cpp could give other tokens or logits than fedlap."""

import itertools
import re
from collections import defaultdict
from typing import Any

from fedlap.model.gguf.header import GgufHeader
from fedlap.model.gguf.tokenizer import (
    CHATML_END_TOKEN,
    TEMPLATE_KEY,
    create_template_files,
    list_scored_merges,
    read_added_token_types,
    read_default_template,
)
from fedlap.protocol.errors import InvalidInputError

# Keys of the architecture and the tokenizer that fedlap applies, or that llama.cpp ignores for the supported
# ones. A later release of llama.cpp could apply any other key.
_KNOWN_KEY = re.compile(
    r"ARCH\.(?:block_count|(?:context|embedding|feed_forward)_length|vocab_size|expert_(?:used_)?count"
    r"|tensor_data_layout|use_parallel_residual)"
    r"|ARCH\.attention\.(?:head_count(?:_kv)?|(?:key|value)_length|layer_norm_(?:rms_)?epsilon|sliding_window)"
    r"|ARCH\.rope\.(?:dimension_count|freq_base|scale_linear|scaling\.(?:type|factor|original_context_length"
    r"|finetuned))"
    r"|tokenizer\.(?:chat_template(?:s|\..+)?|huggingface\.json)"
    r"|tokenizer\.ggml\.(?:model|pre|tokens|token_type|scores|merges|\w+_token_id|add_(?:bos|sep|unknown|padding)_token"
    r"|add_space_prefix|remove_extra_whitespaces|clean_spaces|normalizer\.nfc|eos_token_ids)"
)
_NEUTRAL_VALUES = {
    "ARCH.attention.causal": True,
    "ARCH.rope.scaling.attn_factor": 1.0,
    "tokenizer.ggml.add_eos_token": False,
}


def _require_known_keys(header: GgufHeader, architecture: str) -> None:
    for key in header.reader.fields:
        if not (name := re.sub(rf"^{architecture}\.", "ARCH.", key)).startswith(("ARCH.", "tokenizer.")):
            continue
        if (neutral_value := _NEUTRAL_VALUES.get(name)) is not None:
            if (value := header.get_value(key, type(neutral_value))) != neutral_value:
                raise InvalidInputError(f"its {key} is {value}; only {neutral_value} is supported")
        elif not _KNOWN_KEY.fullmatch(name):
            raise InvalidInputError(
                f"its key {key!r} is not supported; if the model works without it, "
                f"remove it with gguf-new-metadata --remove-metadata {ascii(key)[1:-1]}"
            )
    if re.search("phi-?3", model_name := header.get_value("general.name", str, ""), re.IGNORECASE):
        raise InvalidInputError(
            f"for its general.name {model_name!r}, llama.cpp applies Phi-3's rule and strips whitespace "
            "after special tokens; rename it with gguf-new-metadata --general-name, and remove that "
            "whitespace from its template with --chat-template"
        )


def _require_applied_biases(header: GgufHeader, config: dict[str, Any]) -> None:
    """Transformers has one switch for the biases of several modules, and would ignore the others."""
    modules = ["attn_q", "attn_k", "attn_v"]
    if config["model_type"] != "qwen2":
        modules = [*modules, "attn_output"] * config["attention_bias"]
    if config["model_type"] == "llama" and config["mlp_bias"]:
        modules += ["ffn_gate", "ffn_up", "ffn_down"]
    for tensor in header.reader.tensors:
        if tensor.name.endswith(".bias") and tensor.name.split(".")[-2] not in modules:
            raise InvalidInputError(
                f"its tensor {tensor.name} is not supported: {config['architectures'][0]} of Transformers "
                "has no such combination of biases"
            )


def _require_ordered_merges(header: GgufHeader, vocabulary: dict[str, int]) -> None:
    """Refuse merges of one score that compete for a symbol. No list of merges prefers the leftmost pair."""
    for score, group in itertools.groupby(list_scored_merges(header, vocabulary), lambda merge: merge[0]):
        by_left, by_right = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
        for _, left, right in group:
            # list_scored_merges orders the runs of one character correctly, so they count as one token.
            token = left[0] if len(set(left + right)) == 1 else left + right
            by_left[left].add(token)
            by_right[right].add(token)
        if any(len(by_left[symbol] | by_right[symbol]) > 1 for symbol in by_left.keys() & by_right.keys()):
            raise InvalidInputError(
                f"its tokenizer.ggml.scores give overlapping tokens the same score, {score:g}, which is not "
                "supported; convert the checkpoint again with its tokenizer.model"
            )


def _require_template_tokens(header: GgufHeader, tokens: list[str], added_tokens: set[str]) -> None:
    """Refuse a template with a BOS or stop token that llama.cpp would tokenise as text."""
    if read_default_template(header) is None and CHATML_END_TOKEN not in added_tokens:
        raise InvalidInputError(
            f"it has no {TEMPLATE_KEY}, so llama.cpp uses ChatML, but it lacks the token {CHATML_END_TOKEN}; "
            "add the model's template with gguf-new-metadata --chat-template"
        )
    templates = "".join(create_template_files(header, None).values())
    for name in ("bos_token", "eos_token", "eot_token", "eom_token"):
        key, is_printed = (
            f"tokenizer.ggml.{name}_id",
            name in ("bos_token", "eos_token") and name in templates,
        )
        token_id = header.get_value(key, int, None if is_printed else -1)
        token = tokens[token_id] if 0 <= token_id < len(tokens) else None
        if (
            token
            and token not in added_tokens
            and (is_printed or (name != "bos_token" and token in templates))
        ):
            raise InvalidInputError(
                f"its {key} names {token!r}, which llama.cpp tokenises as text; "
                "convert the checkpoint again with that token marked as special"
            )


def require_supported_settings(header: GgufHeader, config: dict[str, Any]) -> None:
    """`config` is the result of create_config."""
    _require_known_keys(header, config["model_type"])
    _require_applied_biases(header, config)
    tokens = header.get_value("tokenizer.ggml.tokens", list[str])
    added_tokens = {tokens[index] for index in read_added_token_types(header, tokens)}
    _require_template_tokens(header, tokens, added_tokens)
    if header.get_value("tokenizer.ggml.model", str) == "llama":
        vocabulary = {token: index for index, token in enumerate(tokens) if token not in added_tokens}
        _require_ordered_merges(header, vocabulary)
