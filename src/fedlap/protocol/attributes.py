"""Attributes: what a client says about its device in every check-in, such as its locale."""

import reprlib
from collections.abc import Mapping
from typing import Annotated

import msgspec

from fedlap.protocol.errors import InvalidInputError

MAX_ATTRIBUTE_COUNT = 16
RELEASE_ATTRIBUTE = "release"
"""The version of the client's software. It counts towards MAX_ATTRIBUTE_COUNT."""

AttributeName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z][A-Za-z0-9_-]*(?!\n)$", max_length=32)]
AttributeValue = Annotated[str, msgspec.Meta(pattern=r"^[^\x00-\x1f\x7f-\x9f]+(?!\n)$", max_length=64)]
Attributes = Annotated[dict[AttributeName, AttributeValue], msgspec.Meta(max_length=MAX_ATTRIBUTE_COUNT)]


def create_attributes(values: Mapping[str, str | float | bool], release: str) -> dict[str, str]:
    """Return `values` and `release` as the attributes of a check-in. A number or bool gets its JSON text."""
    if RELEASE_ATTRIBUTE in values:
        raise InvalidInputError(f"the attribute {RELEASE_ATTRIBUTE} is fedlap's version, and cannot be set")
    if len(values) >= MAX_ATTRIBUTE_COUNT:
        raise InvalidInputError(f"got {len(values)} attributes, expected at most {MAX_ATTRIBUTE_COUNT - 1}")
    attributes = {RELEASE_ATTRIBUTE: release}
    for name, value in values.items():
        text = msgspec.json.encode(value).decode() if type(value) in (bool, int, float) else value
        validate_attribute_name(name)
        attributes[name] = _check_text(
            text, AttributeValue, f"attribute {name} must have 1 to 64 printable characters"
        )
    return attributes


def validate_attribute_name(name: str) -> None:
    requirement = "an attribute's name must be a letter and up to 31 letters, digits, '_' or '-'"
    _check_text(name, AttributeName, requirement)


def _check_text(text: object, text_type: object, requirement: str) -> str:
    try:
        # The encoder refuses the surrogates that a command line which is not UTF-8 gives.
        return str(msgspec.json.decode(msgspec.json.encode(text), type=text_type))
    except (msgspec.ValidationError, TypeError, UnicodeError):
        raise InvalidInputError(f"{requirement}; got {reprlib.repr(text)}") from None
