"""A tokenizer.json that may run in the client's own process, without Transformers.

The file comes from the operator, and its regular expressions and replacements are programs. Only known steps
are accepted, whose time and memory are about proportional to the text.
"""

import json
from pathlib import Path
from typing import Any

import tokenizers

from fedlap.model.split_patterns import SPLIT_PATTERNS
from fedlap.protocol.errors import InvalidInputError, describe_error

_KNOWN_PATTERNS = frozenset(pattern for patterns in SPLIT_PATTERNS.values() for pattern in patterns)
_KNOWN_STEPS = frozenset(
    (
        "NFC",
        "Prepend",
        "Replace",
        "Split",
        "Digits",
        "Metaspace",
        "ByteLevel",
        "ByteFallback",
        "Fuse",
        "Strip",
    )
)
_MAX_STEP_COUNT = 12
_MAX_ADDED_TOKEN_CHARACTERS = 2**17


def _list_steps(component: dict[str, Any]) -> list[dict[str, Any]]:
    if component["type"] != "Sequence":
        return [component]
    [children] = (value for value in component.values() if isinstance(value, list))
    return [step for child in children for step in _list_steps(child)]


def _require_known_steps(backend: Any) -> None:
    if not isinstance(model := backend.model, tokenizers.models.BPE):
        raise InvalidInputError(f"the tokenizer's model is {type(model).__name__}, not BPE")
    if model.dropout or model.continuing_subword_prefix or model.end_of_word_suffix:
        raise InvalidInputError("the tokenizer's BPE model has a dropout, a subword prefix or a word suffix")
    if (
        sum(len(token.content) for token in backend.get_added_tokens_decoder().values())
        > _MAX_ADDED_TOKEN_CHARACTERS
    ):
        raise InvalidInputError(f"the added tokens have over {_MAX_ADDED_TOKEN_CHARACTERS} characters")
    components = (backend.normalizer, backend.pre_tokenizer, backend.decoder)
    steps = [
        step
        for item in components
        if item is not None
        for step in _list_steps(json.loads(item.__getstate__()))
    ]
    # Each ByteLevel step can double the text. One encodes, and one decodes.
    if len(steps) > _MAX_STEP_COUNT or sum(step["type"] == "ByteLevel" for step in steps) > 2:
        raise InvalidInputError(f"the tokenizer has over {_MAX_STEP_COUNT} steps, or repeats ByteLevel")
    for step in steps:
        pattern = step.get("pattern", {"String": " "})
        is_known_pattern = pattern.get("Regex") in _KNOWN_PATTERNS or len(pattern.get("String", "")) == 1
        inserted_text = step.get("content", "") + step.get("prepend", "")
        if step["type"] not in _KNOWN_STEPS or not is_known_pattern or len(inserted_text) > 1:
            raise InvalidInputError(
                f"the cost of the tokenizer's {step['type']} step is not known to be bounded"
            )


class BoundedTokenizer:
    """Has the methods of a Transformers tokenizer that ChatEncoder uses."""

    bos_token_id = None

    def __init__(self, path: Path, bos_token_ids: list[int]) -> None:
        try:
            self.backend_tokenizer: Any = tokenizers.Tokenizer.from_file(str(path))
        except Exception as error:  # The library raises plain Exception.
            raise InvalidInputError(f"cannot load {path.name}: {describe_error(error)}") from error
        _require_known_steps(self.backend_tokenizer)
        self.backend_tokenizer.no_padding()
        self.backend_tokenizer.no_truncation()
        self.backend_tokenizer.post_processor = None
        self.added_tokens_decoder = self.backend_tokenizer.get_added_tokens_decoder()
        self._bos_token_ids = bos_token_ids

    def encode(self, text: str, add_special_tokens: bool = True, verbose: bool = False) -> list[int]:
        # Only the batch methods release the interpreter lock.
        token_ids: list[int] = self.backend_tokenizer.encode_batch_fast([text])[0].ids
        return self._bos_token_ids + token_ids if add_special_tokens else token_ids

    def decode(self, token_ids: list[int]) -> str:
        return str(self.backend_tokenizer.decode_batch([token_ids], skip_special_tokens=False)[0])
