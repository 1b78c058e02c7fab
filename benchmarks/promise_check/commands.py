"""Checks that the operators' commands are linearisable, with the audit log as the order of their effects."""

import math
import re
from collections.abc import Iterator, Sequence

from benchmarks.promise_check.events import CommandEnded, StateCollected

_PHASE_AFTER = {"submit": "open", "resume": "open", "pause": "paused", "cancel": "cancelled"}
_OPEN_PHASES = ("queued", "running", "finished")
_UNANSWERED_STATUSES = (0, 503)


def check_commands(
    commands: Sequence[CommandEnded], state: StateCollected, announcements: dict[str, list[tuple[float, int]]]
) -> Iterator[str]:
    """`commands` are in the order of their ends. `announcements` has each job's (time, version) pairs.

    All times must come from one host.
    """
    for command in commands:
        # RefusalChecker verifies the budget refusals.
        is_explained = command.is_budget_refusal or command.has_lost_budget
        if command.phase is None and command.status not in _UNANSWERED_STATUSES and not is_explained:
            yield f"{command.action} of {command.job_id} was refused with {command.status}: {command.message}"
    # After a restore, the service copies the later revocations from the aggregators.
    service_actions = {"revoke" for entry in state.audit_log if entry["action"] == "restore"}
    for entry in state.audit_log:
        if entry["actor"]["role"] == "service" and entry["action"] not in service_actions:
            yield f"the service itself did {entry['action']} {entry['target']} {entry.get('detail')}"
    for job_id in {command.job_id for command in commands}:
        job_commands = [command for command in commands if command.job_id == job_id]
        chain = state.chains.get(job_id, [])
        entries = [entry for entry in state.audit_log if entry["target"] == job_id]
        yield from _check_phases(job_commands, entries, _is_cancelled_by_restore(job_id, state))
        yield from _check_versions(job_commands, chain, announcements.get(job_id, []))
        yield from _check_halts(job_id, entries, len(chain) - 1)


def _is_cancelled_by_restore(job_id: str, state: StateCollected) -> bool:
    return any(entry["action"] == "restore" and f" {job_id}@" in entry["detail"] for entry in state.audit_log)


def _check_phases(commands: list[CommandEnded], entries: list[dict], is_restored: bool) -> Iterator[str]:
    """Give each reply the earliest state that shows its phase and precedes no state of an earlier reply."""
    phases = ["absent", *(_PHASE_AFTER[entry["action"]] for entry in entries)]
    indices = {entry["actor"]["subject"]: index for index, entry in enumerate(entries, 1)}
    start_times = {indices[item.subject]: item.start_time for item in commands if item.subject in indices}
    observations: list[tuple[float, int]] = []
    for command in (item for item in commands if item.phase):
        subject = f"{command.action} of {command.job_id} at {command.url} was answered {command.phase!r}"
        if is_restored:
            if command.phase not in ("finished", "cancelled"):
                yield f"{subject} after a restore"
            continue
        first_index = max((index for time, index in observations if time < command.start_time), default=0)
        stop_index = min(
            (index for index, time in start_times.items() if time > command.time), default=len(phases)
        )
        if command.subject in indices:
            if indices[command.subject] <= first_index or command.status != 200:
                yield f"{subject} with status {command.status}, and took effect out of order"
            first_index = indices[command.subject]
        expected_phases = ["open" if command.phase in _OPEN_PHASES else command.phase]
        if command.status == 200 and command.action != "get":
            expected_phases.insert(0, _PHASE_AFTER[command.action])
        try:
            for phase in expected_phases:
                first_index = phases.index(phase, first_index, stop_index)
        except ValueError:
            yield f"{subject}, but meanwhile the job was {phases[first_index:stop_index]}"
        observations.append((command.time, first_index))


def _check_versions(
    commands: list[CommandEnded], chain: list[str], announcements: list[tuple[float, int]]
) -> Iterator[str]:
    replies = [command for command in commands if command.status == 200]
    announcements = announcements + [(reply.time, reply.version) for reply in replies]
    for reply in replies:
        subject = f"{reply.action} of {reply.job_id} at {reply.url} was answered with version {reply.version}"
        if chain[reply.version : reply.version + 1] != [reply.digest]:
            yield f"{subject}, which is lost or altered"
        known_version = max(
            (item for time, item in announcements if time < reply.start_time), default=-math.inf
        )
        if reply.version < known_version:
            yield f"{subject} after version {known_version} was announced"


def _check_halts(job_id: str, entries: list[dict], final_version: int) -> Iterator[str]:
    versions = [
        int(match[1]) for entry in entries if (match := re.match(r"at version (\d+)", entry["detail"]))
    ]
    for entry, version, next_version in zip(
        entries[1:], versions, [*versions[1:], final_version], strict=False
    ):
        if entry["action"] != "resume" and next_version != version:
            yield f"{job_id} went from version {version} to {next_version} after {entry['action']}"
