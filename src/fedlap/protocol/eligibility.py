"""Eligibility: the conditions that a job sets on the attributes of its clients."""

import math
import re
from collections.abc import Mapping
from typing import Annotated

import msgspec

from fedlap.protocol.attributes import MAX_ATTRIBUTE_COUNT, AttributeName, AttributeValue

MAX_CONDITION_VALUE_COUNT = 256

_NUMBER_PATTERN = re.compile(r"[-+]?\d+(\.\d+)?([eE][-+]?\d+)?", re.ASCII)
_VERSION_PATTERN = re.compile(r"\d+(\.\d+)*", re.ASCII)

_Number = Annotated[float, msgspec.Meta(ge=-1e15, le=1e15)]
_Value = AttributeValue | _Number | bool


class AttributeRange(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Inclusive bounds. A number is compared as a number, and a text as a version such as "0.5.1"."""

    min: _Number | AttributeValue | None = None
    max: _Number | AttributeValue | None = None

    def __post_init__(self) -> None:
        bounds = [bound for bound in (self.min, self.max) if bound is not None]
        if len({isinstance(bound, str) for bound in bounds}) != 1:
            raise ValueError("a range needs min, max or both, and both must be numbers or both versions")
        for bound in bounds:
            if isinstance(bound, str) and not _VERSION_PATTERN.fullmatch(bound):
                raise ValueError(f'a bound must be a number, or a version such as "0.5.0"; got {bound!r}')
        if _compare_value(str(bounds[0]), bounds[-1]) > 0:
            raise ValueError(f"min ({_format_value(bounds[0])}) exceeds max ({_format_value(bounds[-1])})")


_Values = Annotated[tuple[_Value, ...], msgspec.Meta(min_length=1, max_length=MAX_CONDITION_VALUE_COUNT)]
Condition = AttributeRange | _Values | _Value
Eligibility = Annotated[dict[AttributeName, Condition], msgspec.Meta(max_length=MAX_ATTRIBUTE_COUNT)]


def is_eligible(eligibility: Mapping[str, Condition], attributes: Mapping[str, str]) -> bool:
    """Return whether `attributes` meet every condition. An absent attribute meets none."""
    return all(
        name in attributes and meets_condition(attributes[name], condition)
        for name, condition in eligibility.items()
    )


def meets_condition(text: str, condition: Condition) -> bool:
    if isinstance(condition, str):
        return text == condition
    if isinstance(condition, bool):
        return text == _format_value(condition)
    if isinstance(condition, AttributeRange):
        return (condition.min is None or _compare_value(text, condition.min) >= 0) and (
            condition.max is None or _compare_value(text, condition.max) <= 0
        )
    if isinstance(condition, int | float):
        return _compare_value(text, condition) == 0
    return any(meets_condition(text, value) for value in condition)


def describe_condition(name: str, condition: Condition) -> str:
    """Return the condition in the syntax of a job file."""
    if isinstance(condition, AttributeRange):
        bounds = msgspec.to_builtins(condition).items()
        return f"{name} = {{ {', '.join(f'{key} = {_format_value(bound)}' for key, bound in bounds)} }}"
    if isinstance(condition, str | int | float):
        return f"{name} = {_format_value(condition)}"
    return f"{name} = [{', '.join(map(_format_value, condition))}]"


def describe_eligibility(eligibility: Mapping[str, Condition]) -> str:
    return ", ".join(describe_condition(*item) for item in eligibility.items())


def _format_value(value: str | float | bool) -> str:
    return msgspec.json.encode(value).decode().removesuffix(".0")


def _compare_value(text: str, bound: float | str) -> float:
    """Return a number with the sign of `text` - `bound`, or NaN if `text` is not of the type of `bound`."""
    if not isinstance(bound, str):
        return float(text) - bound if _NUMBER_PATTERN.fullmatch(text) else math.nan
    if (match := _VERSION_PATTERN.match(text)) is None:
        return math.nan
    version, bound_version = _parse_version(match[0]), _parse_version(bound)
    return (version > bound_version) - (version < bound_version)


def _parse_version(text: str) -> list[int]:
    return [int(part) for part in re.sub(r"(\.0+)+$", "", text).split(".")]
