"""Log lines with the message `audit`."""

import logging

import msgspec

from fedlap.protocol.accountability import AuditEntry

# Log shippers limit the length of a line.
_MAX_TARGETS_PER_LINE = 200


def log_audit_entry(logger: logging.Logger, entry: AuditEntry, **fields: object) -> None:
    """An entry with many `targets` takes several lines."""
    for start in range(0, len(entry.targets) or 1, _MAX_TARGETS_PER_LINE):
        part = msgspec.structs.replace(entry, targets=entry.targets[start : start + _MAX_TARGETS_PER_LINE])
        logger.info("audit", extra=msgspec.to_builtins(part) | fields)
