"""Splits the records of a run by job, because the audit checks one job."""

import bisect
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from operator import attrgetter
from typing import get_args

from benchmarks.promise_check.events import BackupRestored, StateCollected, read_events
from fedlap.simulation import history as records
from fedlap.simulation.history_files import History

INITIAL_BLOB_DIRECTORY_NAME = "initial-blobs"


class JobHistory(History):
    def __init__(self, history: History) -> None:
        self.directory = history.directory
        self._records_by_type = defaultdict(list)

    def add_record(self, record: records.TimedRecord) -> None:
        bisect.insort(self._records_by_type[type(record)], record, key=attrgetter("time"))


def split_history(history: History) -> dict[str, JobHistory]:
    """Return the history of each job, in which the operator has accepted every version that it collected."""
    events = read_events(history.directory)
    histories: defaultdict[str, JobHistory] = defaultdict(lambda: JobHistory(history))
    for state in (event for event in events if isinstance(event, StateCollected)):
        for job_id, chain in state.chains.items():
            for version, digest in enumerate(chain):
                histories[job_id].add_record(
                    records.ManifestAccepted(state.time, f"operator-{state.time}", version, digest)
                )
    for opened in history.get_records(records.JobOpened):
        histories[opened.job_id].add_record(opened)
    # After a restore, the service no longer knows which updates its lost versions counted.
    restore_time = min(
        (event.time for event in events if isinstance(event, BackupRestored)), default=math.inf
    )
    for job_id, record in _assign_records(history, list(histories)):
        first_time = histories[job_id].get_records(records.ManifestAccepted)[:1]
        is_outdated = any(item.time < restore_time < record.time for item in first_time)
        if not (is_outdated and isinstance(record, records.UploadAnswered)):
            histories[job_id].add_record(record)
    return dict(histories)


def list_inactive_parties(histories: dict[str, JobHistory]) -> list[str]:
    """Return the parties of which no client has delivered updates in two jobs."""
    job_counts = Counter(
        client_id
        for history in histories.values()
        for client_id in {
            item.client_id
            for item in history.get_records(records.UploadAnswered)
            if item.status == "received"
        }
    )
    active_parties = {get_party(client_id) for client_id, count in job_counts.items() if count > 1}
    return [party for party in ("device", "raw", "synthetic") if party not in active_parties]


def get_party(client_id: str) -> str:
    return client_id.partition("-")[0]


def _assign_records(history: History, all_ids: list[str]) -> Iterator[tuple[str, records.TimedRecord]]:
    job_ids = {
        digest: document["job_id"]
        for disk in history.get_records(records.ReplicaInspected)
        for digest, text in disk.documents.items()
        if "job_id" in (document := json.loads(text))
    }
    """By the digest of a descriptor, a manifest or an update."""
    openings = defaultdict(list)
    for opened in history.get_records(records.JobOpened):
        openings[opened.client_id].append(opened)

    def find_open_job(client_id: str, time: float) -> str:
        return openings[client_id][
            bisect.bisect(openings[client_id], time, key=attrgetter("time")) - 1
        ].job_id

    for update in history.get_records(records.UpdateCreated):
        job_ids[update.digest] = job_ids.get(update.base_digest) or find_open_job(
            update.client_id, update.time
        )
    for record_type in (records.ReplicaRestarted, records.ReplicaDamaged):
        disks = defaultdict(dict)
        for record in history.get_records(record_type):
            disks[record.time, record.node_id][job_ids.get(record.digest, record.digest)] = record
        yield from ((job_id, disk.get(job_id, disk[""])) for disk in disks.values() for job_id in all_ids)
    for record in (item for kind in get_args(records.Record) for item in history.get_records(kind)):
        match record:
            case records.JobOpened() | records.ReplicaRestarted() | records.ReplicaDamaged():
                pass
            case records.UpdateCreated() | records.UploadAnswered():
                yield job_ids[record.digest], record
            case records.ReleaseServed() | records.MaskSumServed():
                if record.descriptor_digest in job_ids:  # Otherwise the job is lost, which the audit reports.
                    yield job_ids[record.descriptor_digest], record
            case records.EvaluationPublished() | records.UpdateRefused():
                yield record.job_id, record
            case records.RoundTrained():
                yield find_open_job(record.client_id, record.start_time), record
            case records.TimedRecord(client_id=client_id) if not isinstance(record, records.PresenceChanged):
                if openings[client_id]:
                    yield find_open_job(client_id, record.time), record
            case _:
                yield from ((job_id, record) for job_id in all_ids)
