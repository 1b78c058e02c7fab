"""Audits each job of a run, and checks the commands, the backups and the order of jobs."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from benchmarks.promise_check.commands import check_commands
from benchmarks.promise_check.enrolment import check_enrolments
from benchmarks.promise_check.evaluations import check_differences
from benchmarks.promise_check.events import (
    BackupCreated,
    BackupRestored,
    BudgetExhausted,
    CommandEnded,
    DeviceRevoked,
    EnrolmentEnded,
    Event,
    SiteLost,
    StateCollected,
    TokenUsed,
    find_end_times,
    read_events,
)
from benchmarks.promise_check.job import get_attributes
from benchmarks.promise_check.job_histories import (
    INITIAL_BLOB_DIRECTORY_NAME,
    get_party,
    list_inactive_parties,
    split_history,
)
from benchmarks.promise_check.refusals import RefusalChecker
from fedlap.protocol.privacy import DEFAULT_EPSILON
from fedlap.simulation import history as records
from fedlap.simulation.audit import across_jobs
from fedlap.simulation.audit.checks import audit_history
from fedlap.simulation.audit.ledger import Ledger, Violation, find_announcements
from fedlap.simulation.history_files import History
from fedlap.simulation.results import FaultStarted, HostFinished

_DELETION_SECONDS = 2.0


def check_records(
    history: History, clock_tolerance_seconds: float = 0.0, events: list[Event] | None = None
) -> tuple[list[str], dict]:
    """Return the findings, and counts of what the run exercised. `events` default to the recorded ones."""
    events = read_events(history.directory) if events is None else events
    starts = {(item.node_id, item.time) for item in history.get_records(records.ReplicaRestarted)}
    findings = [f"error: {error}" for end in history.get_records(HostFinished) for error in end.errors]
    histories, ledgers = split_history(history), {}
    for job_id, job_history in histories.items():
        blob_directory = history.directory / INITIAL_BLOB_DIRECTORY_NAME
        audit = audit_history(job_history, blob_directory, len(dict(starts)), clock_tolerance_seconds)
        findings += [f"{finding.promise}: {finding.detail} (job {job_id})" for finding in audit.findings]
        if audit.ledger:
            ledgers[job_id] = audit.ledger
    rounds = [item for ledger in ledgers.values() for item in ledger.list_rounds()]
    checker = RefusalChecker(ledgers, histories, events)
    refusals = checker.check_refusals(len(dict(starts)), clock_tolerance_seconds)
    findings += [f"refusal: {detail}" for detail in refusals]
    findings += [f"P2: {detail}" for detail in checker.check_replays()]
    findings += [f"{item.promise}: {item.detail}" for item in check_sharing(history, ledgers, histories)]
    findings += [f"P1: {detail}" for detail in _check_backups(events)]
    findings += [f"order: {detail}" for detail in _check_queue(checker, histories, events, len(dict(starts)))]
    findings += [f"source: {detail}" for detail in _check_sources(ledgers, events)]
    findings += [f"site: {detail}" for detail in _check_site_losses(histories, events)]
    findings += [f"enrolment: {detail}" for detail in check_enrolments(events)]
    findings += [f"P3: {detail}" for detail in _check_job_order(history, events)]
    findings += [f"P5: {detail}" for detail in _check_spools(history, events)]
    findings += [f"operator: {detail}" for detail in _check_operators(events, histories)]
    findings += [
        f"evidence: no {party} client delivered updates in two jobs"
        for party in list_inactive_parties(histories)
    ]
    commands = [event for event in events if isinstance(event, CommandEnded)]
    answers = history.get_records(records.UploadAnswered)
    return findings if rounds else [*findings, "error: the records hold no committed round"], {
        "jobs": len(histories),
        "versions": len(rounds),
        "continued_jobs": sum(item.job.origin is not None for item in ledgers.values()),
        "evaluations": sum(
            item.job.spec.kind == "evaluation" and len(item.versions) > 1 for item in ledgers.values()
        ),
        "evaluation_results": len({x.job_id for x in history.get_records(records.EvaluationPublished)}),
        "concurrent_versions": _count_concurrent_versions(histories),
        "updates": len(history.get_records(records.UpdateCreated)),
        "counted_updates": sum(len(listed.contributions) for _, listed in rounds),
        "counted_by_party": Counter(get_party(x.client_id) for _, item in rounds for x in item.contributions),
        "answers": Counter(answer.status for answer in answers),
        "stale_refusals": len(history.get_records(records.UpdateRefused)),
        "hashed_rounds": sum(
            item.step_count > 0 and get_party(item.client_id) == "device"
            for item in history.get_records(records.RoundTrained)
        ),
        "resyncs": Counter(get_party(item.client_id) for item in history.get_records(records.BlockResynced)),
        "commands": len(commands),
        "answered_commands": Counter(command.action for command in commands if command.phase),
        "budget_refusals": sum(command.is_budget_refusal for command in commands),
        "exhausted_jobs": len({event.job_id for event in events if isinstance(event, BudgetExhausted)}),
        "backups": sum(isinstance(event, BackupCreated) for event in events),
        "restores": sum(isinstance(event, BackupRestored) for event in events),
        "lost_sites": sum(isinstance(event, SiteLost) for event in events),
        "enrolments": Counter(x.subject is not None for x in events if isinstance(x, EnrolmentEnded)),
        "token_answers": Counter(event.status for event in events if isinstance(event, TokenUsed)),
        "revocations": sum(isinstance(event, DeviceRevoked) and event.is_confirmed for event in events),
        "faults": Counter(fault.step for fault in history.get_records(FaultStarted)),
        "coordinator_starts": len(starts),
    }


def check_sharing(
    history: History, ledgers: dict[str, Ledger], histories: dict[str, History]
) -> Iterator[Violation]:
    """Only a policy with periods has a total limit."""
    jobs = [(ledger, histories[job_id]) for job_id, ledger in ledgers.items()]
    has_periods = any(ledger.job.spec.periods for ledger in ledgers.values())
    yield from across_jobs.check_exclusive_training(history)
    yield from across_jobs.check_shared_budgets(jobs, DEFAULT_EPSILON if has_periods else math.inf)
    for ledger, job_history in jobs:
        yield from across_jobs.check_eligibility(ledger, job_history, get_attributes)


def _list_commit_times(history: History) -> list[float]:
    return [record.time for version, record in find_announcements(history).items() if version]


def _count_concurrent_versions(histories: dict[str, History]) -> int:
    """Count the versions that were announced between two of another job."""
    jobs = [times for history in histories.values() if (times := _list_commit_times(history))]
    return sum(
        any(min(other) < time < max(other) for other in jobs if other is not times)
        for times in jobs
        for time in times
    )


def _check_queue(
    checker: RefusalChecker, histories: dict[str, History], events: list[Event], replica_count: int
) -> Iterator[str]:
    """No client is assigned to a job before the end of its origin, and of its after_job_id."""
    end_times = find_end_times(events)
    for command in (x for x in events if isinstance(x, CommandEnded) and x.job_id in histories):
        for assignment in histories[command.job_id].get_records(records.AssignmentReceived)[:1]:
            for job_id in filter(None, (command.origin_id, command.after_job_id)):
                if assignment.time < min(checker.find_end_time(job_id, replica_count), end_times[job_id]):
                    yield f"{command.job_id} started before {job_id} had ended"


def _check_sources(ledgers: dict[str, Ledger], events: list[Event]) -> Iterator[str]:
    """A job starts from the version that its submission names, and an evaluation compares those two."""
    for command in events:
        if isinstance(command, CommandEnded) and command.sources and (ledger := ledgers.get(command.job_id)):
            names = (name.split("@") for name in command.sources)
            models = [ledgers[job_id].versions[int(version)].manifest.blocks for job_id, version in names]
            if ledger.versions[0].manifest.blocks != models[-1]:
                yield f"version 0 of {command.job_id} is not {command.sources[-1]}"
            if ledger.job.spec.kind == "evaluation":
                yield from check_differences(ledger, models[0])


def _check_site_losses(histories: dict[str, History], events: list[Event]) -> Iterator[str]:
    times = [time for history in histories.values() for time in _list_commit_times(history)]
    for loss in (event for event in events if isinstance(event, SiteLost)):
        if loss.unexcluded_ids:
            yield f"{', '.join(loss.unexcluded_ids)} were down, and were not excluded"
        if not any(loss.restart_time < time < loss.return_time for time in times):
            yield f"no version followed the restarts at {loss.restart_time} until the site returned"
        if loss.unready_ids:
            yield f"{', '.join(loss.unready_ids)} did not recover after the site returned"


def _check_backups(events: list[Event]) -> Iterator[str]:
    """A backup holds a prefix of each job's versions, and a restored job has exactly those."""
    unchecked: list[BackupCreated | BackupRestored] = []
    for event in events:
        if isinstance(event, BackupCreated | BackupRestored):
            unchecked.append(event)
        elif isinstance(event, StateCollected):
            final_chains = {chain[0]: chain for chain in event.chains.values()}
            for backup in unchecked:
                if not backup.chains:
                    yield f"the backup of time {backup.time} holds no job"
                for chain in backup.chains:
                    stop = len(chain) if isinstance(backup, BackupCreated) else None
                    if final_chains.get(chain[0], [])[:stop] != chain:
                        yield f"the service differs from a backup in version {len(chain) - 1} of a job"
            unchecked.clear()


def _check_spools(history: History, events: list[Event]) -> Iterator[str]:
    """No update outlives its round. No round is open from a collected state until the next event."""
    events = [event for event in events if not isinstance(event, EnrolmentEnded)]
    for event, end_time in zip(events, [*(event.time for event in events[1:]), math.inf], strict=False):
        if isinstance(event, StateCollected):
            for node_id in {
                sample.node_id
                for sample in history.get_records(records.SpoolSampled)
                if event.time + _DELETION_SECONDS < sample.time < end_time
            }:
                yield f"{node_id} holds an update after every job has ended"


def _list_predecessors(events: list[Event]) -> dict[str, set[str]]:
    """Return by job those that it continues, and those that had ended before its submission."""
    end_times, predecessors = find_end_times(events), dict[str, set[str]]()
    for event in events:
        if isinstance(event, CommandEnded) and event.action == "submit":
            ended_ids = {job_id for job_id, time in end_times.items() if time < event.start_time}
            predecessors.setdefault(event.job_id, {event.origin_id, event.after_job_id, *ended_ids})
    return predecessors


def _check_job_order(history: History, events: list[Event]) -> Iterator[str]:
    """A client never returns to a job that had ended before one of its later jobs started."""
    predecessors, ended_ids = _list_predecessors(events), defaultdict[str, set[str]](set)
    changes = [*history.get_records(records.JobOpened), *history.get_records(records.PresenceChanged)]
    for change in sorted(changes, key=lambda record: record.time):
        if isinstance(change, records.JobOpened):
            if change.job_id in ended_ids[change.client_id]:
                yield f"{change.client_id} returned to the earlier job {change.job_id}"
            ended_ids[change.client_id].update(predecessors.get(change.job_id, ()))
        elif change.is_disk_replaced:
            ended_ids[change.client_id].clear()


def _check_operators(events: list[Event], histories: dict[str, History]) -> Iterator[str]:
    """Check each command against the next collected state. A restore undoes the earlier announcements."""
    commands: list[CommandEnded] = []
    restore_time = 0.0
    for event in events:
        if isinstance(event, CommandEnded):
            commands.append(event)
        elif isinstance(event, BackupRestored):
            restore_time = event.time
        elif isinstance(event, StateCollected):
            announcements = {
                job_id: [(item.time, item.version) for item in accepted]
                for job_id, history in histories.items()
                if (accepted := history.get_records(records.ManifestAccepted))
                and accepted[0].time > restore_time
            }
            yield from check_commands(commands, event, announcements)
            commands = []
    if commands:
        yield f"{len(commands)} commands follow the last `collect`"
