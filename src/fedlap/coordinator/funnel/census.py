"""Gives every client one reason code in a job, for the funnel and for the job's status. No I/O.

The invited clients are counted exactly, each reported failure from its own sample, and all other clients
from the fleet's sample. So the work does not grow with the fleet.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.fleet.fleet_sample import ALL_JOBS, FleetSample
from fedlap.coordinator.funnel.outcomes import REASON_CODES
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.protocol.eligibility import describe_condition, meets_condition
from fedlap.protocol.fleet_messages import SampledClient

# Above the longest hold of a check-in.
_OFFLINE_MARGIN_SECONDS = 30.0
_MAX_CONDITION_LENGTH = 200
_OUTAGE_SYMPTOMS = ("dropped_out", "no_update", "load_stalled")


class CensusEntry(NamedTuple):
    reason_code: str
    detail: str
    attributes: Mapping[str, str]
    weight: int
    """The clients for which the entry stands."""
    is_estimate: bool
    entry_count: int = 1
    """The equal entries for which it stands."""


def classify_known_clients(
    job_id: str, fleet: FleetSample, runner: JobRunner | None
) -> tuple[list[CensusEntry], Callable[[str], bool]]:
    """Return the clients that have a failure or take part in the job, and a test for their ids."""
    failed = {
        key: CensusEntry(code, client.message, client.attributes, 1 << sample.bit_count, sample.bit_count > 0)
        for scope in (job_id, ALL_JOBS)
        for code, sample in fleet.failures.get(scope, {}).items()
        for key, client in sample.values.items()
    }
    if runner is None:
        return list(failed.values()), failed.__contains__
    clients, outage = runner.scheduler.invitations.clients, runner.scheduler.outage
    codes = runner.outcomes.classify_clients(runner.is_running)

    def has_code(client_id: str) -> bool:
        return (row := clients.find_row(client_id)) is not None and codes.item(row) != 0

    if runner.is_running:
        codes[clients.find_rows(failed, has_former=True)] = 0
    entries = [entry for key, entry in failed.items() if not has_code(key)]
    rows = np.flatnonzero(codes)
    groups, counts = np.unique(
        clients.attributes_index[rows] * len(REASON_CODES) + codes[rows], return_counts=True
    )
    for group, count in zip(groups.tolist(), counts.tolist(), strict=True):
        attributes_index, code_index = divmod(group, len(REASON_CODES))
        code, detail = REASON_CODES[code_index], ""
        if outage and code in _OUTAGE_SYMPTOMS:
            code, detail = "outage", outage.message[:_MAX_CONDITION_LENGTH]
        attributes = clients.attribute_sets[attributes_index]
        entries.append(CensusEntry(code, detail, attributes, 1, runner.outcomes.is_estimate, count))
    return entries, lambda client_id: client_id in failed or has_code(client_id)


def classify_fleet(
    job: JobRecord,
    fleet: FleetSample,
    runner: JobRunner | None,
    find_job_id: Callable[[str], str | None],
    now: float,
) -> list[CensusEntry]:
    """`find_job_id` returns the job that a client serves."""
    eligibility = job.spec.eligibility
    condition_texts = {name: f"not {describe_condition(name, item)}" for name, item in eligibility.items()}
    min_task_seconds = ((runner.scheduler.invitations.min_task_end if runner else None) or now) - now

    def classify_client(client: SampledClient) -> tuple[str, str]:
        retry_seconds = client.retry_seconds
        if retry_seconds is None or now > client.seen_at + retry_seconds + _OFFLINE_MARGIN_SECONDS:
            return "offline", ""
        for name, condition in eligibility.items():
            if name not in client.attributes or not meets_condition(client.attributes[name], condition):
                return "ineligible", condition_texts[name][:_MAX_CONDITION_LENGTH]
        if (job_id := find_job_id(client.client_id)) and job_id != job.job_id:
            return "other_job", job_id
        if job.phase != "running":
            return "job_not_running", ""
        is_too_short = client.task_end_seconds is not None and client.task_end_seconds < min_task_seconds
        return "task_too_short" if is_too_short else "not_invited", ""

    (entries, is_known), weight = classify_known_clients(job.job_id, fleet, runner), fleet.present.weight
    return [
        *entries,
        *(
            CensusEntry(*classify_client(client), client.attributes, weight, weight > 1)
            for client_id, client in fleet.present.values.items()
            if not is_known(client_id)
        ),
    ]
