"""The tokenizer files that give the token ids of llama.cpp for a GGUF file's vocabulary.

The conversion of Transformers would silently split text by GPT-2's rule for a pre-tokenizer that it does not
know, and its files, whose digests a seeded client must reproduce, change with its releases.
"""

import json
from typing import Any

from gguf import TokenType

from fedlap.model.assets import DEFAULT_CHAT_TEMPLATE, TEMPLATE_FILE_NAME, TOKENIZER_CONFIG_FILE_NAME
from fedlap.model.gguf.header import GgufHeader
from fedlap.model.split_patterns import LLAMA3_NAMES, SPLIT_PATTERNS
from fedlap.protocol.errors import InvalidInputError

_SPECIAL_TYPES = (TokenType.CONTROL, TokenType.UNKNOWN)
_SPACE_MARKER = "\u2581"


def _create_byte_level_definition(header: GgufHeader, vocabulary: dict[str, int]) -> dict[str, Any]:
    if (name := header.get_value("tokenizer.ggml.pre", str, "default")) not in SPLIT_PATTERNS:
        raise InvalidInputError(
            f"its tokenizer.ggml.pre is {name!r}; the supported ones are {', '.join(SPLIT_PATTERNS)}"
        )
    splits = [
        {"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": False}
        for pattern in SPLIT_PATTERNS[name]
    ]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False, "use_regex": False}
    merges = [merge.split(" ", 1) for merge in header.get_value("tokenizer.ggml.merges", list[str], [])]
    return {
        "pre_tokenizer": {"type": "Sequence", "pretokenizers": [*splits, byte_level]},
        "decoder": byte_level,
        "model": {
            "type": "BPE",
            "ignore_merges": name in LLAMA3_NAMES,
            "vocab": vocabulary,
            "merges": merges,
        },
    }


def _create_sentencepiece_definition(header: GgufHeader, vocabulary: dict[str, int]) -> dict[str, Any]:
    """SentencePiece merges the adjacent pair whose concatenation has the highest score."""
    scores = dict(enumerate(header.get_value("tokenizer.ggml.scores", list[float])))
    merges = [
        [token[:index], token[index:]]
        for token in sorted(vocabulary, key=lambda token: -scores.get(vocabulary[token], 0.0))
        for index in range(1, len(token))
        if token[:index] in vocabulary and token[index:] in vocabulary
    ]
    has_prefix = header.get_value("tokenizer.ggml.add_space_prefix", bool, True)
    normalizers = [
        *[{"type": "Prepend", "prepend": _SPACE_MARKER}] * has_prefix,
        {"type": "Replace", "pattern": {"String": " "}, "content": _SPACE_MARKER},
    ]
    decoders = [
        {"type": "Replace", "pattern": {"String": _SPACE_MARKER}, "content": " "},
        {"type": "ByteFallback"},
        {"type": "Fuse"},
        {"type": "Strip", "content": " ", "start": int(has_prefix), "stop": 0},
    ]
    return {
        "normalizer": {"type": "Sequence", "normalizers": normalizers},
        "decoder": {"type": "Sequence", "decoders": decoders},
        "model": {"type": "BPE", "byte_fallback": True, "vocab": vocabulary, "merges": merges},
    }


def read_token_ids(header: GgufHeader) -> dict[str, int | None]:
    """Return the settings of config.json that name special tokens."""
    token_ids = {
        name: header.get_value(f"tokenizer.ggml.{name}", int, -1) for name in ("bos_token_id", "eos_token_id")
    }
    return {name: None if token_id < 0 else token_id for name, token_id in token_ids.items()}


def _create_chat_template(header: GgufHeader, bos_token: str) -> str:
    """llama.cpp adds the BOS token to a prompt that lacks it. Transformers leaves that to the template."""
    template = header.get_value("tokenizer.chat_template", str, DEFAULT_CHAT_TEMPLATE)
    is_default = (
        header.get_value("tokenizer.ggml.model", str) == "llama"
        or header.get_value("tokenizer.ggml.pre", str, "default") in LLAMA3_NAMES
    )
    has_bos_token = "bos_token" in template or bos_token in template
    if header.get_value("tokenizer.ggml.add_bos_token", bool, is_default) and not has_bos_token:
        return "{{ bos_token }}" + template
    return template


def create_tokenizer_files(header: GgufHeader) -> dict[str, bytes]:
    creators = {"gpt2": _create_byte_level_definition, "llama": _create_sentencepiece_definition}
    if (kind := header.get_value("tokenizer.ggml.model", str)) not in creators:
        raise InvalidInputError(
            f"its tokenizer.ggml.model is {kind!r}; the supported ones are {', '.join(creators)}"
        )
    tokens = header.get_value("tokenizer.ggml.tokens", list[str])
    token_types = header.get_value("tokenizer.ggml.token_type", list[int], [])
    options = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    definition = {
        "version": "1.0",
        "added_tokens": [
            {"id": index, "content": token, "special": token_type in _SPECIAL_TYPES, **options}
            for index, (token, token_type) in enumerate(zip(tokens, token_types, strict=False))
            if token_type in (*_SPECIAL_TYPES, TokenType.USER_DEFINED)
        ],
        **creators[kind](header, {token: index for index, token in enumerate(tokens)}),
    }
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "clean_up_tokenization_spaces": False}
    for name, token_id in read_token_ids(header).items():
        if token_id is not None:
            if token_id >= len(tokens):
                raise InvalidInputError(f"its {name} is {token_id}, but it has only {len(tokens)} tokens")
            settings[name.removesuffix("_id")] = tokens[token_id]
    return {
        "tokenizer.json": json.dumps(definition, ensure_ascii=False, separators=(",", ":")).encode(),
        TOKENIZER_CONFIG_FILE_NAME: json.dumps(settings, indent=2).encode(),
        TEMPLATE_FILE_NAME: _create_chat_template(header, str(settings.get("bos_token", ""))).encode(),
    }
