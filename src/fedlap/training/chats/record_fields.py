"""The fields of one JSON record, and the rule for those that no conversion has read.

An unread field is metadata, is ignored with a warning that names it, or is lost input, which disqualifies
the replies that could depend on it. Text is lost input unless a list below names its field.
"""

import json
import re
from collections import Counter
from collections.abc import Collection, Iterator
from functools import reduce
from operator import getitem
from typing import Any, Self

import msgspec

_METADATA_NAME = re.compile(
    r"_.*|meta(?:data)?|\w+_rejected|rejected(?:_(?:response|completion|output|answer|model|rating|score))?"
)
_IDENTIFIER_NAME = re.compile(r"(?:\w+[_ -])?(?:id|uuid)s?|idx|index|hash")
_TIMESTAMP_NAME = re.compile(r"timestamp|created|updated|(?:create|update)_time|\w+ed_at")
# The objects that model providers' APIs add to a reply.
_API_OBJECT_NAMES = ("usage", "logprobs", "annotations", "cache_control")
_SIGNATURE_NAMES = ("signature", "thought_signature")
_LABEL_NAMES = ("category", "dataset", "finish_reason", "license", "model", "split", "tags", "version")
# An instruction can refer to these, but a dialogue is a model's whole input.
_DIALOGUE_LABEL_NAMES = ("date", "lang", "language", "source", "time", "title", "tool_choice", "topic")
_MEASURE_NAME = re.compile(r"(?:^|[\W_])(?:score|rating|reward|tokens|length)s?(?:$|[\W_])")
_REPLY_NAMES = ("answer", "completion", "output", "response", "chosen")
TARGET_FLAGS = ("label", "train", "training", "trainable", "loss", "loss_mask", "kto_tag")
DIALOGUE_NAMES = ("messages", "conversations", "conversation")
# What a formatted copy of a chat adds: the Alpaca preamble, tags and the names of speakers.
_PREAMBLE = re.compile(r"^Below is an instruction that describes a task[^#]{0,200}completes the request\.")
_MARKUP = re.compile(r"<[^<>\s]*>|\[/?\w+\]|\b(?i:instruction|input|response|system|user|human|assistant)\b")
# Three words, two words and a full stop, or a phrase in a script without spaces.
_SENTENCE = re.compile(
    r"[^\W\d]\S{0,32}\s+(?:\S*[^\W\d]\S{0,32}\s+\S*[^\W\d]|\S+[.!?])|[\u0e00-\u0eff\u2e80-\ud7ff]{5}"
)
_SPEAKER_KEYS = ("role", "from")
_PRINTABLE_NAME = re.compile(r"[\w :.-]{1,32}", re.ASCII)


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(result := dict(pairs)) < len(pairs):
        [(name, _)] = Counter(name for name, _ in pairs).most_common(1)
        raise ValueError(f"the field {quote_name(name)} occurs twice in one object")
    return result


# Python's json module writes an empty cell of a pandas table as NaN.
DECODER = json.JSONDecoder(
    object_pairs_hook=_create_object, parse_constant=lambda name: None if name == "NaN" else float(name)
)


def quote_name(name: str) -> str:
    """Return a field name for a message. A key that is no identifier could be a chat's text."""
    return f"`{name}`" if _PRINTABLE_NAME.fullmatch(name) else "(name omitted)"


def normalise_name(name: str) -> str:
    return re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name).strip().lower()


def iterate_leaves(value: Any, skipped_keys: Collection[str] = ()) -> Iterator[Any]:
    """Yield the scalars in a JSON value, except null and blank strings."""
    if isinstance(value, dict | list):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            if key not in skipped_keys:
                yield from iterate_leaves(item, skipped_keys)
    elif value is not None and str(value).strip():
        yield value


def restore_number_texts(record: dict[str, Any], line: bytes) -> dict[str, Any]:
    """Replace a number that stands for a text, such as an `output` of 2.50, with its characters in `line`."""
    paths: list[tuple[Any, ...]] = [(name,) for name in ("instruction", "prompt", "input", *_REPLY_NAMES[1:])]
    for name in (name for name in (*DIALOGUE_NAMES, *_REPLY_NAMES) if isinstance(record.get(name), list)):
        indexes = (index for index, item in enumerate(record[name]) if isinstance(item, dict))
        paths += [(name, index, key) for index in indexes for key in ("content", "value")]
    literals = None
    for *parents, key in paths:
        if type((parent := reduce(getitem, parents, record)).get(key)) in (int, float):
            literals = literals or json.loads(line, parse_int=str, parse_float=str, parse_constant=str)
            parent[key] = reduce(getitem, parents, literals)[key]
    return record


def is_sentence(value: Any) -> bool:
    return isinstance(value, str) and _SENTENCE.search(value) is not None


def _contains_words(text: str, words: str) -> bool:
    return words in text and re.search(rf"(?<!\w){re.escape(words)}(?!\w)", text) is not None


def _is_metadata(name: str, value: Any, is_dialogue: bool) -> bool:
    texts = [leaf.strip() for leaf in iterate_leaves(value) if isinstance(leaf, str)]
    if _IDENTIFIER_NAME.fullmatch(name) or (is_dialogue and name in _SIGNATURE_NAMES):
        return not any(re.search(r"\s", text) for text in texts)
    if _TIMESTAMP_NAME.fullmatch(name):
        return all(
            re.search(r"\d:\d\d|\d{4}", text) and len(re.findall(r"[^\W\d]{2,}", text)) <= 4 for text in texts
        )
    if name in _API_OBJECT_NAMES:
        is_object = all(isinstance(item, dict) for item in (value if isinstance(value, list) else [value]))
        return is_object and (is_dialogue or not texts)
    return _METADATA_NAME.fullmatch(name) is not None


class Fields:
    """A JSON object whose fields are removed as they are read."""

    def __init__(self, values: dict[str, Any], parent: Self | None = None, is_strict: bool = False) -> None:
        """`is_strict` objects are part of a message's text, so they have no labels."""
        self.unread = dict(values)
        self._is_strict = is_strict
        self._is_dialogue = parent is not None or any(values.get(name) for name in DIALOGUE_NAMES)
        self.can_be_target: bool = parent.can_be_target if parent else True
        """False for a message that is not the assistant's, and for its parts."""
        self._requested_names: set[str] = set()
        self._children: list[Fields] = []
        self._read_texts: list[tuple[str, bool]] = parent._read_texts if parent else []
        """Each with whether it is part of a reply."""

    def take_value(self, value_type: Any, *names: str) -> Any:
        """Remove and return the first of the synonyms `names` that is not null or blank."""
        self._requested_names.update(names)
        present_names = [name for name in names if self.unread.get(name) is not None]
        if not present_names:
            return None
        name = next((name for name in present_names if self.unread[name]), present_names[0])
        try:
            return msgspec.convert(self.unread.pop(name), value_type)
        except msgspec.ValidationError as error:
            raise ValueError(f"`{name}`: {error}") from None

    def reserve_names(self, *names: str) -> None:
        """Count any value of these fields as lost text if it stays unread."""
        self._requested_names.update(names)

    def record_text(self, text: str, is_reply: bool = False) -> str:
        """Record that `text` is part of the chat, so that a copy of it is not lost text."""
        self._read_texts.append((text.strip(), is_reply))
        return text

    def open_child(self, values: dict[str, Any]) -> "Fields":
        self._children.append(child := Fields(values, self, is_strict=True))
        return child

    def iterate_unread_fields(self) -> Iterator[tuple[str, bool]]:
        """Yield (name, whether it is lost input) for the fields that have a value and are not metadata."""
        for name, value in self.unread.items():
            key = normalise_name(name)
            is_requested = key in self._requested_names
            # A second list of messages is a copy if its texts are.
            leaves = list(iterate_leaves(value, _SPEAKER_KEYS if is_requested else ()))
            if not leaves or _is_metadata(key, value, self._is_dialogue):
                continue
            if value is False:
                # An unread target flag would leave its text a target.
                yield name, self.can_be_target and key in TARGET_FLAGS
            elif self._is_strict:
                yield name, True
            elif not all(self._is_copy(key, leaf) for leaf in leaves):
                yield name, is_requested or not self._is_label(key, leaves)
            elif not is_requested:
                yield name, False
        for child in self._children:
            yield from child.iterate_unread_fields()

    def _is_label(self, key: str, leaves: list[Any]) -> bool:
        if key in _LABEL_NAMES or (self._is_dialogue and key in _DIALOGUE_LABEL_NAMES):
            return key == "title" or not any(map(is_sentence, leaves))
        if any(isinstance(leaf, str) for leaf in leaves):
            return False
        return self._is_dialogue or bool(_MEASURE_NAME.search(key)) or all(type(x) is bool for x in leaves)

    def _is_copy(self, key: str, leaf: Any) -> bool:
        """Return whether the model sees `leaf` anyway. A reply that quotes an input is no copy of it."""
        if not isinstance(leaf, str):
            return False
        leaf, texts = leaf.strip(), self._read_texts
        if any(_contains_words(text, leaf) for text, is_reply in texts if not is_reply):
            return True
        if key in (*_REPLY_NAMES, *DIALOGUE_NAMES, "value", "reasoning", "thinking"):
            return (leaf, True) in texts
        if key == "prompt":
            texts = [item for item in texts if not item[1] or item[0] in leaf]
        if key not in ("text", "prompt") or not all(text in leaf for text, _ in texts):
            return False
        leaf = _PREAMBLE.sub("", leaf)
        # Longer texts go first, because they can contain shorter ones.
        for text in sorted((text for text, _ in texts), key=len, reverse=True):
            leaf = re.sub(rf"(?<!\w){re.escape(text)}(?!\w)", " ", leaf, count=1)
        return not re.search(r"\w", _MARKUP.sub("", leaf))
