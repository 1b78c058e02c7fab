"""The weak defaults of a privacy policy on loopback, which must not reach clients on other machines."""

from collections.abc import Collection
from typing import Literal

from fedlap.protocol.errors import ConflictError
from fedlap.protocol.privacy import DEFAULT_EPSILON, DEFAULT_MIN_SUM_SIZE, DEMO_MIN_SUM_SIZE, PrivacyPolicy

DemoTerm = Literal["min_sum_size", "max_epsilon"]

_PRODUCTION_OPTIONS: dict[DemoTerm, str] = {
    "min_sum_size": f"--min-sum-size {DEFAULT_MIN_SUM_SIZE}",
    "max_epsilon": f"--max-epsilon {DEFAULT_EPSILON:g}",
}


def find_demo_terms(policy: PrivacyPolicy) -> tuple[DemoTerm, ...]:
    """Return the terms of `policy` that have the demo's value."""
    is_demo_value: dict[DemoTerm, bool] = {
        "min_sum_size": policy.min_sum_size == DEMO_MIN_SUM_SIZE,
        "max_epsilon": policy.max_epsilon == "inf",
    }
    return tuple(term for term, is_demo in is_demo_value.items() if is_demo)


def refuse_demo_terms(terms: Collection[DemoTerm], *, is_granted: bool) -> None:
    """Raise ConflictError unless `terms` is empty. `is_granted`: another party runs the key holders."""
    if terms:
        command = f"`fedlap key-holder set-policy {' '.join(_PRODUCTION_OPTIONS[term] for term in terms)}`"
        remedy = f"the key holders run {command} and write a new grant" if is_granted else f"run {command}"
        raise ConflictError(
            f"the demo policy ({', '.join(terms)}) is for loopback only: create a new cluster, "
            f"or first {remedy}, and enrol the clients again"
        )
