"""Checks of a shared fleet: one job at a time, eligibility, and the budgets that several jobs draw on."""

import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from fedlap.simulation.audit import budget
from fedlap.simulation.audit.ledger import Ledger, Violation
from fedlap.simulation.history import AssignmentReceived, RoundTrained
from fedlap.simulation.history_files import History

ALLOCATION = "allocation"


def check_exclusive_training(history: History) -> Iterator[Violation]:
    spans = sorted(history.get_records(RoundTrained), key=lambda span: (span.client_id, span.start_time))
    for first, second in itertools.pairwise(spans):
        if (
            first.client_id == second.client_id
            and first.job_id != second.job_id
            and second.start_time < first.time
        ):
            yield Violation(
                ALLOCATION,
                f"{first.client_id} trained round {first.round} of job {first.job_id} "
                f"and round {second.round} of job {second.job_id} at once",
            )


def check_eligibility(
    ledger: Ledger, history: History, get_attributes: Callable[[str], Mapping[str, Any]]
) -> Iterator[Violation]:
    """`get_attributes` returns those that the scenario gave a client id, and not those that it reported."""
    if not (eligibility := ledger.job.spec.eligibility):
        return
    client_ids = {record.client_id for record in history.get_records(AssignmentReceived)}
    client_ids.update(item.client_id for _, listed in ledger.list_rounds() for item in listed.contributions)
    for client_id in sorted(client_ids):
        attributes = get_attributes(client_id)
        for name, condition in eligibility.items():
            if name not in attributes or not _meets_condition(attributes[name], condition):
                yield Violation(
                    ALLOCATION, f"{client_id} was assigned with {name} = {attributes.get(name)!r}"
                )


def _meets_condition(value: Any, condition: Any) -> bool:
    text = value if isinstance(value, str) else json.dumps(value)
    if isinstance(condition, list):
        return any(_meets_condition(value, item) for item in condition)
    if isinstance(condition, str | bool):
        return text == (condition if isinstance(condition, str) else json.dumps(condition))
    bounds = condition if isinstance(condition, dict) else {"min": condition, "max": condition}
    is_version = any(isinstance(bound, str) for bound in bounds.values())
    values = (bounds.get("min", text), text, bounds.get("max", text))
    try:
        low, middle, high = (_parse_version(item) if is_version else [float(item)] for item in values)
    except ValueError:
        return False
    return low <= middle <= high


def _parse_version(text: str) -> list[float]:
    parts = "".join(itertools.takewhile("0123456789.".__contains__, text)).rstrip(".").split(".")
    return [*map(float, parts), *[0.0] * (32 - len(parts))]


def check_shared_budgets(
    jobs: list[tuple[Ledger, History]], total_epsilon: float = math.inf
) -> Iterator[Violation]:
    """Add each client's costs over the jobs of one account, and over all jobs, in each budget period."""
    total_costs: defaultdict[str, Counter[str]] = defaultdict(Counter)
    account_costs: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for ledger, history in jobs:
        if (guarantee := ledger.job.guarantee) is None:
            continue
        costs = budget.compute_client_costs(ledger, history)
        for period in [f" of {name}" for name in ledger.job.spec.periods] or [""]:
            is_continuation = (key := (guarantee.account, period)) in account_costs
            total_costs[period].update(costs)
            account_costs[key].update(costs)
            if is_continuation:
                for finding in budget.check_costs(account_costs[key], guarantee.epsilon, guarantee.delta):
                    yield Violation(
                        finding.promise, f"{finding.detail}, in account {guarantee.account}{period}"
                    )
    for period, period_costs in total_costs.items() if math.isfinite(total_epsilon) else ():
        for finding in budget.check_costs(period_costs, total_epsilon):
            yield Violation(finding.promise, f"{finding.detail}, over all jobs{period}")
