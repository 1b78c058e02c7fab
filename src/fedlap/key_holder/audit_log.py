"""Merges the audit log of another history of the key holders. No I/O."""

import itertools
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedlap.protocol.accountability import Actor, AuditEntry

_MERGE_MARKER = "; from a history merged by "


def select_merged_entries(
    entries: Sequence[AuditEntry], audit_log: Iterable[AuditEntry], revocations: Iterable[str], actor: Actor
) -> list[AuditEntry]:
    """Return the `entries` of another history that `audit_log` lacks, in their stored form.

    Each names `actor`, who could have forged it.
    """
    known_keys = set(map(_get_entry_key, audit_log))
    new_entries = [entry for entry in entries if _get_entry_key(entry) not in known_keys]
    targets = {target for entry in new_entries for target in entry.targets}
    indexes = {item: index for index, item in enumerate(revocations) if item in targets} if targets else {}
    return [
        replace(
            entry,
            detail=f"{entry.detail}{_MERGE_MARKER}{actor.subject}".removeprefix("; "),
            revocation_range=revocation_range,
            targets=(),
        )
        for entry in new_entries
        for revocation_range in _list_ranges(indexes[item] for item in entry.targets if item in indexes)
    ]


def _get_entry_key(entry: AuditEntry) -> tuple[float, Actor, str, str]:
    return entry.unix_seconds, entry.actor, entry.action, entry.target


def _list_ranges(indexes: Iterable[int]) -> Sequence[tuple[int, int] | None]:
    """Return the start and stop of each run of consecutive `indexes`, or one None if there is no index."""
    groups = itertools.groupby(enumerate(sorted(indexes)), lambda item: item[1] - item[0])
    runs = ([index for _, index in group] for _, group in groups)
    return [*((run[0], run[-1] + 1) for run in runs)] or (None,)
