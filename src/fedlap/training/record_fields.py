"""The fields of one JSON record, and the rule for those that no conversion has read.

An unread field is metadata, is ignored with a warning that names it, or is lost text, which disqualifies
the replies that could depend on it. See journal/chat-fields.md.
"""

import json
import re
from collections import Counter
from collections.abc import Collection, Iterator
from typing import Any, Self

import msgspec

# A reply depends on no field of the first kind, on few of the second, and on most of the third.
_METADATA_NAME = re.compile(
    r"^_|rejected|(?:^|[\W_])(?:id|idx|uuid|index|hash|signature|timestamp|(?:cre|upd)ated(?:_at)?|meta"
    r"|metadata|usage|logprob|annotation|cache_control)s?$"
)
_DESCRIPTIVE_NAME = re.compile(
    r"^(?!system|context|prompt)(?:.*[\W_])?(?:time|date|at|version|model|source|dataset|licen[sc]e|author"
    r"|annotator|name|title|category|categories|topic|tag|label|language|score|rating|feedback|comment|note"
    r"|country|device|agent|header|moderation|extra|info)s?$"
)
_INPUT_NAME = re.compile(r"(?:^|[\W_])(?:prompt|instruction|input|context|content|reasoning|thinking)s?$")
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


def iterate_leaves(value: Any, skipped_keys: Collection[str] = ()) -> Iterator[Any]:
    """Yield the scalars in a JSON value, except null and blank strings."""
    if isinstance(value, dict | list):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            if key not in skipped_keys:
                yield from iterate_leaves(item, skipped_keys)
    elif value is not None and str(value).strip():
        yield value


def is_sentence(value: Any) -> bool:
    return isinstance(value, str) and _SENTENCE.search(value) is not None


class Fields:
    """A JSON object whose fields are removed as they are read."""

    def __init__(self, values: dict[str, Any], parent: Self | None = None, is_strict: bool = False) -> None:
        """`is_strict` objects are part of a message's text, so they have no labels."""
        self.unread = dict(values)
        self._is_strict = is_strict
        self._requested_names: set[str] = set()
        self._children: list[Fields] = []
        self._read_texts: list[str] = parent._read_texts if parent else []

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

    def record_text(self, text: str) -> str:
        """Record that `text` is part of the chat, so that a copy of it is not lost text."""
        self._read_texts.append(text.strip())
        return text

    def open_child(self, values: dict[str, Any]) -> "Fields":
        self._children.append(child := Fields(values, self, is_strict=True))
        return child

    def iterate_unread_fields(self) -> Iterator[tuple[str, bool]]:
        """Yield (name, whether it has lost text) for the fields that have a value and are not metadata."""
        for name, value in self.unread.items():
            snake_case_name = re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name).strip().lower()
            # A second list of messages is a copy if its texts are.
            skipped_keys = _SPEAKER_KEYS if snake_case_name in self._requested_names else ()
            leaves = [leaf for leaf in iterate_leaves(value, skipped_keys) if leaf is not False]
            if not leaves or _METADATA_NAME.search(snake_case_name):
                continue
            if self._is_strict:
                yield name, True
            elif snake_case_name in self._requested_names or _INPUT_NAME.search(snake_case_name):
                if not all(map(self._is_copy, leaves)):
                    yield name, True
            else:
                is_label = isinstance(value, str) and not is_sentence(value)
                is_harmless = is_label or _DESCRIPTIVE_NAME.search(snake_case_name)
                texts = (leaf for leaf in leaves if isinstance(leaf, str))
                yield name, not is_harmless and not all(map(self._is_copy, texts))
        for child in self._children:
            yield from child.iterate_unread_fields()

    def _is_copy(self, leaf: Any) -> bool:
        """Return whether `leaf` is part of one of the chat's texts, or a formatted copy of all of them."""
        texts = self._read_texts
        return isinstance(leaf, str) and (
            any(leaf.strip() in text for text in texts) or all(text in leaf for text in texts)
        )
