"""Audits each job of a run, and checks the commands, the backups and the order of jobs."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from benchmarks.promise_check.commands import check_commands
from benchmarks.promise_check.events import (
    BackupCreated,
    BackupRestored,
    CommandEnded,
    Event,
    StateCollected,
    find_end_times,
    read_events,
)
from benchmarks.promise_check.job_histories import INITIAL_BLOB_DIRECTORY_NAME, split_history
from benchmarks.promise_check.refusals import RefusalChecker
from fedlap.simulation import history as records
from fedlap.simulation.audit import budget
from fedlap.simulation.audit.checks import audit_history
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
    histories, ledgers, accounts = split_history(history), {}, defaultdict(Counter)
    for job_id, job_history in histories.items():
        blob_directory = history.directory / INITIAL_BLOB_DIRECTORY_NAME
        audit = audit_history(job_history, blob_directory, len(dict(starts)), clock_tolerance_seconds)
        findings += [f"{finding.promise}: {finding.detail} (job {job_id})" for finding in audit.findings]
        if audit.ledger and (guarantee := audit.ledger.job.guarantee):
            accounts[guarantee.account].update(budget.compute_client_costs(audit.ledger, job_history))
            overruns = budget.check_costs(accounts[guarantee.account], guarantee.epsilon, guarantee.delta)
            findings += [f"P6: {finding.detail} (account {guarantee.account})" for finding in overruns]
        if audit.ledger:
            ledgers[job_id] = audit.ledger
    rounds = [item for ledger in ledgers.values() for item in ledger.list_rounds()]
    checker = RefusalChecker(ledgers, histories, events)
    refusals = checker.check_refusals(len(dict(starts)), clock_tolerance_seconds)
    findings += [f"refusal: {detail}" for detail in refusals]
    findings += [f"P2: {detail}" for detail in checker.check_replays()]
    findings += [f"P1: {detail}" for detail in _check_backups(events)]
    findings += [f"P3: {detail}" for detail in _check_job_order(history, events)]
    findings += [f"P5: {detail}" for detail in _check_spools(history, events)]
    findings += [f"operator: {detail}" for detail in _check_operators(events, histories)]
    commands = [event for event in events if isinstance(event, CommandEnded)]
    return findings if rounds else [*findings, "error: the records hold no committed round"], {
        "jobs": len(histories),
        "versions": len(rounds),
        "continued_jobs": len(histories) - len(accounts) if accounts else 0,
        "updates": len(history.get_records(records.UpdateCreated)),
        "counted_updates": sum(len(listed.contributions) for _, listed in rounds),
        "answers": Counter(answer.status for answer in history.get_records(records.UploadAnswered)),
        "commands": len(commands),
        "answered_commands": Counter(command.action for command in commands if command.phase),
        "budget_refusals": sum(command.is_budget_refusal for command in commands),
        "backups": sum(isinstance(event, BackupCreated) for event in events),
        "restores": sum(isinstance(event, BackupRestored) for event in events),
        "faults": Counter(fault.step for fault in history.get_records(FaultStarted)),
        "coordinator_starts": len(starts),
    }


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
            predecessors.setdefault(event.job_id, {event.origin_id, *ended_ids})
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
