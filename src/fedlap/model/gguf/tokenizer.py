"""The tokenizer files that give the token ids of llama.cpp for a GGUF file's vocabulary.

The conversion of Transformers would silently split text by GPT-2's rule for a pre-tokenizer that it does not
know, and its files, whose digests a seeded client must reproduce, change with its releases.
"""

import json
from typing import Any

from gguf import TokenType

from fedlap.model.assets import NAMED_TEMPLATE_PREFIX, TEMPLATE_FILE_NAME, TOKENIZER_CONFIG_FILE_NAME
from fedlap.model.gguf.header import GgufHeader
from fedlap.model.split_patterns import LLAMA3_NAMES, SPLIT_PATTERNS
from fedlap.protocol.errors import InvalidInputError

_SPECIAL_TYPES = (TokenType.CONTROL, TokenType.UNKNOWN)
_SPACE_MARKER = "\u2581"
TEMPLATE_KEY = "tokenizer.chat_template"
CHATML_END_TOKEN = "<|im_end|>"
# llama.cpp gives these tokens a type by their text, whatever type the file stores.
_FORCED_TYPES = dict.fromkeys(
    (
        *(
            CHATML_END_TOKEN,
            "<|eot_id|>",
            "<|eom_id|>",
            "<|eot|>",
            "<|end|>",
            "<|endoftext|>",
            "<|end_of_text|>",
        ),
        *(
            "<|return|>",
            "<|call|>",
            "<|calls|>",
            "<|flush|>",
            "<|ifm|im_end|>",
            "<|tool_response>",
            "<turn|>",
        ),
        *(
            "</s>",
            "<eos>",
            "<end_of_turn>",
            "<end_of_utterance>",
            "<EOT>",
            "_<EOT>",
            "[EOT]",
            "[EOS]",
            "[e~[",
        ),
        "<\uff5cend\u2581of\u2581sentence\uff5c>",
    ),
    TokenType.CONTROL,
) | dict.fromkeys(("<|channel|>", "<|message|>", "<|start|>", "<|constrain|>"), TokenType.USER_DEFINED)
_CHATML_TEMPLATE = (
    "{% for message in messages %}"
    "{{ '<|im_start|>' + message['role'] + '\\n' + message['content'] + '<|im_end|>\\n' }}"
    "{% endfor %}"
    "{% if add_generation_prompt %}{{ '<|im_start|>assistant\\n' }}{% endif %}"
)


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


def list_scored_merges(header: GgufHeader, vocabulary: dict[str, int]) -> list[tuple[float, str, str]]:
    """Return (score, left, right) in the order of SentencePiece, which merges the highest score first.

    Among equal scores it merges the leftmost pair. In a run of spaces, that has the longest left part.
    """
    scores = dict(enumerate(header.get_value("tokenizer.ggml.scores", list[float])))
    merges = [
        (scores.get(token_id, 0.0), token[:index], token[index:])
        for token, token_id in vocabulary.items()
        for index in range(1, len(token))
        if token[:index] in vocabulary and token[index:] in vocabulary
    ]
    return sorted(merges, key=lambda merge: (-merge[0], -len(merge[1])))


def _create_sentencepiece_definition(header: GgufHeader, vocabulary: dict[str, int]) -> dict[str, Any]:
    merges = [[left, right] for _, left, right in list_scored_merges(header, vocabulary)]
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


def read_added_token_types(header: GgufHeader, tokens: list[str]) -> dict[int, int]:
    """Return the type, by id, of each token that llama.cpp finds in a text before it splits the rest."""
    stored_types = dict(enumerate(header.get_value("tokenizer.ggml.token_type", list[int], [])))
    return {
        index: token_type
        for index, token in enumerate(tokens)
        if (token_type := _FORCED_TYPES.get(token, stored_types.get(index, TokenType.NORMAL)))
        in (*_SPECIAL_TYPES, TokenType.USER_DEFINED)
    }


def read_default_template(header: GgufHeader) -> str | None:
    """Return the template for a chat without tools, or None if llama.cpp uses ChatML."""
    template = header.get_value(TEMPLATE_KEY, str, "")
    return None if template in ("", "chatml") else template


def _add_bos_token(header: GgufHeader, template: str, bos_token: str | None) -> str:
    """llama.cpp adds the BOS token to a prompt that lacks it. Transformers leaves that to the template."""
    is_default = (
        header.get_value("tokenizer.ggml.model", str) == "llama"
        or header.get_value("tokenizer.ggml.pre", str, "default") in LLAMA3_NAMES
    )
    if not header.get_value("tokenizer.ggml.add_bos_token", bool, is_default):
        return template
    if "bos_token" not in template and not (bos_token and bos_token in template):
        return "{{ bos_token }}" + template
    # Jinja removes a template's last line break, and whitespace that adjoins a block tag.
    return (
        "{% set fedlap_prompt %}{{ '' }}" + template.removesuffix("\n") + "{{ '' }}{% endset %}"
        "{{ '' if fedlap_prompt.startswith(bos_token) else bos_token }}{{ fedlap_prompt }}"
    )


def create_template_files(header: GgufHeader, bos_token: str | None) -> dict[str, str]:
    templates = {
        TEMPLATE_FILE_NAME: read_default_template(header) or _CHATML_TEMPLATE,
        f"{NAMED_TEMPLATE_PREFIX}tool_use.jinja": header.get_value(f"{TEMPLATE_KEY}.tool_use", str, ""),
    }
    return {name: _add_bos_token(header, text, bos_token) for name, text in templates.items() if text}


def create_tokenizer_files(header: GgufHeader) -> dict[str, bytes]:
    creators = {"gpt2": _create_byte_level_definition, "llama": _create_sentencepiece_definition}
    if (kind := header.get_value("tokenizer.ggml.model", str)) not in creators:
        raise InvalidInputError(
            f"its tokenizer.ggml.model is {kind!r}; the supported ones are {', '.join(creators)}"
        )
    tokens = header.get_value("tokenizer.ggml.tokens", list[str])
    options = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    definition = {
        "version": "1.0",
        "added_tokens": [
            {"id": index, "content": tokens[index], "special": token_type in _SPECIAL_TYPES, **options}
            for index, token_type in read_added_token_types(header, tokens).items()
        ],
        **creators[kind](header, {token: index for index, token in enumerate(tokens)}),
    }
    settings: dict[str, Any] = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "clean_up_tokenization_spaces": False,
    }
    for name, token_id in read_token_ids(header).items():
        if token_id is not None:
            if token_id >= len(tokens):
                raise InvalidInputError(f"its {name} is {token_id}, but it has only {len(tokens)} tokens")
            settings[name.removesuffix("_id")] = tokens[token_id]
    return {
        "tokenizer.json": json.dumps(definition, ensure_ascii=False, separators=(",", ":")).encode(),
        TOKENIZER_CONFIG_FILE_NAME: json.dumps(settings, indent=2).encode(),
        **{
            name: text.encode()
            for name, text in create_template_files(header, settings.get("bos_token")).items()
        },
    }
