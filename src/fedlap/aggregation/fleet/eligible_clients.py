"""Estimates from the fleet's sample how many clients a job can use. No I/O.

See journal/eligibility.md.
"""

import math
from collections import Counter
from collections.abc import Mapping

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.protocol.eligibility import Condition, describe_condition, meets_condition
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.fleet_messages import EligibleClients, UnmetCondition
from fedlap.protocol.job import JobSpec
from fedlap.protocol.wording import format_count

# With 1.96, the lower bound of a rare attribute is too high in over 3% of the samples.
_DEVIATION_COUNT = 2.1
_MAX_LISTED_COUNT = 8
_MAX_VALUE_COUNT = 64


def estimate_count_range(match_count: int, sample_size: int, fleet_size: int) -> tuple[int, int]:
    """Return Wilson's 95% interval, corrected for continuity and for a finite fleet."""
    if sample_size == 0:
        return 0, fleet_size
    unsampled_share = 1 - sample_size / fleet_size
    variance_factor = _DEVIATION_COUNT**2 * unsampled_share / sample_size

    def compute_bound(sign: int) -> int:
        share = min(max((match_count + sign * unsampled_share / 2) / sample_size, 0.0), 1.0)
        width = math.sqrt(variance_factor * share * (1 - share) + variance_factor**2 / 4)
        return round(fleet_size * (share + variance_factor / 2 + sign * width) / (1 + variance_factor))

    return max(compute_bound(-1), match_count), min(compute_bound(1), fleet_size - sample_size + match_count)


def count_eligible_clients(
    sample: FleetSample,
    eligibility: Mapping[str, Condition],
    enrolled_count: int = 0,
    by: str | None = None,
) -> EligibleClients:
    """The enrolled clients that have not checked in are assumed to be like the others."""
    attributes = [client.attributes for client in sample.present.values.values()]
    matches = [sample.present.values[key].attributes for key in sorted(sample.list_eligible_ids(eligibility))]
    match_count, group_counts = len(matches), Counter(item[by] for item in matches if by in item)
    fleet_size = max(sample.present.estimate_count(), enrolled_count)
    unmet_conditions = []
    for name, condition in eligibility.items() if attributes and not match_count else ():
        values = Counter(item[name] for item in attributes if name in item)
        if not any(meets_condition(value, condition) for value in values):
            texts = values or Counter(key for item in attributes for key in item)
            common_texts = tuple(text for text, _ in texts.most_common(_MAX_LISTED_COUNT))
            unmet_conditions.append(UnmetCondition(name, bool(values), common_texts))
    min_count, max_count = estimate_count_range(match_count, len(attributes), fleet_size)
    return EligibleClients(
        count=round(fleet_size * match_count / max(len(attributes), 1)),
        min_count=min_count,
        max_count=max_count,
        checked_in_count=match_count * sample.present.weight,
        fleet_size=fleet_size,
        sample_size=len(attributes),
        is_sample_complete=sample.present.weight == 1,
        unmet_conditions=tuple(unmet_conditions),
        values=tuple(value for value, _ in group_counts.most_common(_MAX_VALUE_COUNT)),
    )


def explain_no_eligible_client(eligibility: Mapping[str, Condition], clients: EligibleClients) -> str | None:
    """Return None if a sampled client is eligible, or if no client has checked in."""
    if clients.count or not clients.sample_size:
        return None
    subject = "no client that has checked in"
    if not clients.is_sample_complete:
        subject = f"none of {format_count(clients.sample_size, 'sampled client')}"
    clauses = [
        f"{subject} meets {describe_condition(item.name, eligibility[item.name])} "
        f"(reported values: {', '.join(item.common_texts)})"
        if item.is_reported
        else f"{subject} reports the attribute {item.name} "
        f"(reported: {', '.join(item.common_texts) or 'none'})"
        for item in clients.unmet_conditions
    ]
    return "; ".join(clauses) or f"{subject} meets all conditions of eligibility together"


def require_eligible_clients(spec: JobSpec, clients: EligibleClients) -> None:
    """With a stated fleet_size, refuse only an attribute that certainly no client has reported."""
    if (cause := explain_no_eligible_client(spec.eligibility, clients)) is None:
        return
    message = f"{cause}: correct eligibility, or start such a client first"
    if clients.is_sample_complete and not all(item.is_reported for item in clients.unmet_conditions):
        raise InvalidInputError(message)
    if spec.fleet_size is None:
        note = "" if clients.is_sample_complete else f"; the sample can miss up to {clients.max_count:,}"
        raise InvalidInputError(f"{message}, or state the eligible clients as fleet_size{note}")
