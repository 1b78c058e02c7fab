"""Attributes: what a client says about its device in every check-in, such as its locale.

A capability is a feature beyond the job format that a client's software supports. The client states it as an
attribute, and a job that needs it names it in its eligibility. So it excludes older clients from that job.
"""

import reprlib
from collections.abc import Iterable, Mapping
from typing import Annotated

import msgspec

from fedlap.protocol.errors import InvalidInputError

MAX_ATTRIBUTE_COUNT = 32
MAX_CUSTOM_ATTRIBUTE_COUNT = 15
"""The others are RELEASE_ATTRIBUTE and capabilities."""
RELEASE_ATTRIBUTE = "release"
"""The version of the client's software."""
CAPABILITY_PREFIX = "fedlap_"
CAPABILITIES: frozenset[str] = frozenset()
"""The attributes, with CAPABILITY_PREFIX, that this release's client states as "true"."""

AttributeName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z][A-Za-z0-9_-]*(?!\n)$", max_length=32)]
AttributeValue = Annotated[str, msgspec.Meta(pattern=r"^[^\x00-\x1f\x7f-\x9f]+(?!\n)$", max_length=64)]
Attributes = Annotated[dict[AttributeName, AttributeValue], msgspec.Meta(max_length=MAX_ATTRIBUTE_COUNT)]


def create_attributes(values: Mapping[str, str | float | bool], release: str) -> dict[str, str]:
    """Return `values`, `release` and CAPABILITIES as attributes. A number or bool gets its JSON text."""
    if RELEASE_ATTRIBUTE in values:
        raise InvalidInputError(f"the attribute {RELEASE_ATTRIBUTE} is fedlap's version, and cannot be set")
    if capability := next((name for name in values if str(name).startswith(CAPABILITY_PREFIX)), None):
        raise InvalidInputError(f"the attribute {capability} has the reserved prefix {CAPABILITY_PREFIX}")
    if len(values) > MAX_CUSTOM_ATTRIBUTE_COUNT:
        raise InvalidInputError(
            f"got {len(values)} attributes, expected at most {MAX_CUSTOM_ATTRIBUTE_COUNT}"
        )
    attributes = {RELEASE_ATTRIBUTE: release} | dict.fromkeys(sorted(CAPABILITIES), "true")
    for name, value in values.items():
        text = msgspec.json.encode(value).decode() if type(value) in (bool, int, float) else value
        validate_attribute_name(name)
        attributes[name] = _check_text(
            text, AttributeValue, f"attribute {name} must have 1 to 64 printable characters"
        )
    return attributes


def list_missing_capabilities(names: Iterable[str]) -> list[str]:
    """Return the capabilities among the attribute `names` that this release lacks."""
    return [name for name in names if name.startswith(CAPABILITY_PREFIX) and name not in CAPABILITIES]


def validate_attribute_name(name: str) -> None:
    requirement = "an attribute's name must be a letter and up to 31 letters, digits, '_' or '-'"
    _check_text(name, AttributeName, requirement)


def _check_text(text: object, text_type: object, requirement: str) -> str:
    try:
        # The encoder refuses the surrogates that a command line which is not UTF-8 gives.
        return str(msgspec.json.decode(msgspec.json.encode(text), type=text_type))
    except (msgspec.ValidationError, TypeError, UnicodeError):
        raise InvalidInputError(f"{requirement}; got {reprlib.repr(text)}") from None
