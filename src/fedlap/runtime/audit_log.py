"""What the audit logs of the coordinators and of the key holders share: entries, pages and log lines."""

import logging
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from fedlap.protocol.accountability import Actor, AuditAction, AuditEntry, AuditLogPage

SERVICE_ACTOR = Actor("service", "fedlap")
_MAX_LISTED_REVOCATIONS = 100
_PAGE_LENGTH = 1000
# Log shippers limit the length of a line.
_MAX_TARGETS_PER_LINE = 200

Change = tuple[AuditAction, str, str] | tuple[AuditAction, str, str, tuple[int, int]]
"""The fields of an AuditEntry after its actor."""


def iterate_revocation_changes(
    action: AuditAction, revocations: Sequence[str], start: int
) -> Iterator[Change]:
    """Yield the changes for the `revocations` from index `start` on."""
    if len(entries := revocations[start:]) > _MAX_LISTED_REVOCATIONS:
        yield (
            action,
            f"{len(entries)} entries",
            f"from {entries[0]} to {entries[-1]}",
            (start, len(revocations)),
        )
    else:
        yield from ((action, entry, "") for entry in entries)


def add_targets(entry: AuditEntry, revocations: Sequence[str]) -> AuditEntry:
    """Return `entry` with the revocations that it names by their indexes."""
    if entry.revocation_range is None:
        return entry
    return replace(entry, targets=tuple(revocations[slice(*entry.revocation_range)]))


def clear_revocation_ranges(audit_log: Iterable[AuditEntry]) -> tuple[AuditEntry, ...]:
    """Clear each `revocation_range`, because the revocations have lost a prefix of unknown length."""
    return tuple(replace(entry, revocation_range=None) for entry in audit_log)


def create_page(audit_log: Sequence[AuditEntry], revocations: Sequence[str], start: int) -> AuditLogPage:
    entries, target_count = [], 0
    for entry in audit_log[start : start + _PAGE_LENGTH]:
        entries.append(add_targets(entry, revocations))
        if (target_count := target_count + len(entries[-1].targets)) >= _PAGE_LENGTH:
            break
    return AuditLogPage(tuple(entries), len(audit_log))


def log_latest_entries(
    logger: logging.Logger, audit_log: Sequence[AuditEntry], revocations: Sequence[str], entry_count: int
) -> None:
    start = len(audit_log) - entry_count
    for index, entry in enumerate(audit_log[start:], start):
        log_audit_entry(logger, add_targets(entry, revocations), index=index)


def log_audit_entry(logger: logging.Logger, entry: AuditEntry, **fields: object) -> None:
    """Log `entry` with the message `audit`. An entry with many `targets` takes several lines."""
    for start in range(0, len(entry.targets) or 1, _MAX_TARGETS_PER_LINE):
        part = replace(entry, targets=entry.targets[start : start + _MAX_TARGETS_PER_LINE])
        logger.info("audit", extra=msgspec.to_builtins(part) | fields)
