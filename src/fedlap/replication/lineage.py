"""Which history a recovering replica continues, and whose data that may overwrite. No I/O and no clock."""

import itertools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.operator_messages import ConflictReason
from fedlap.replication.messages import EMPTY_RECORD, Fork, Lineage, Record, Term

RESTORED_ID = "restored"
"""The lineage id between `cluster restore` and the recovery that draws one. It identifies no history."""

RECENT_TERM_COUNT = 16

Records = Mapping[str, Record]
"""By node id."""


@dataclass(frozen=True)
class Choice:
    record: Record
    holder_id: str
    """A replica that has the blobs of `record`."""
    member_ids: tuple[str, ...] = ()
    """The replicas whose promises bind the lineage of `record`. A new one has none."""


@dataclass(frozen=True)
class Conflict:
    holder_ids: tuple[str, ...]
    """The replicas whose data can be neither continued nor overwritten."""
    reason: ConflictReason = "minority"


def list_origins(record: Record) -> tuple[Fork, ...]:
    """Return how far `record` includes each lineage. A provisional one has added nothing of its own."""
    lineage = record.lineage
    return lineage.forks if lineage.is_provisional else (*lineage.forks, Fork(lineage.id, record.position))


def create_restored_lineage(backup: Record) -> Lineage:
    return Lineage(RESTORED_ID, "restore", list_origins(backup), is_provisional=True)


def create_partial_lineage(backup: Record) -> Lineage:
    """For a restore that lacks some of the data of `backup`'s position, so it includes no other record."""
    fork = Fork(f"partial-{compute_digest(backup.payload or b'')[:16]}", backup.position)
    return Lineage(RESTORED_ID, "restore", (fork,), is_provisional=True)


def contains_record(record: Record, other: Record) -> bool:
    """Return whether the history that led to `record` includes all data of `other`."""
    if not other.payload:
        return True
    latest = list_origins(other)[-1]
    return any(
        origin.lineage_id == latest.lineage_id and origin.position >= latest.position
        for origin in list_origins(record)
    )


def append_term(terms: tuple[Term, ...], term: Term) -> tuple[Term, ...]:
    """Beyond RECENT_TERM_COUNT, keep only the terms at which the history may have branched."""
    terms = (*terms, term)
    return (*_select_restart_terms(terms[:-RECENT_TERM_COUNT]), *terms[-RECENT_TERM_COUNT:])


def list_complete_term_ids(terms: Sequence[Term]) -> tuple[str, ...]:
    """Return the recent terms of which a record with `terms` has every commit."""
    pairs = itertools.pairwise(terms[-RECENT_TERM_COUNT:])
    return tuple(term.id for term, successor in pairs if not successor.follows_restart)


def _select_restart_terms(terms: tuple[Term, ...]) -> tuple[Term, ...]:
    return tuple(term for term in terms if term.follows_restart)


def lacks_commit(record: Record, commit: Record) -> bool:
    """Return whether `record` follows the committed `commit` by position, but does not descend from it.

    That happens only after a majority has run on outdated disks.
    """
    if not (commit.terms and contains_record(record, commit)):
        return False
    terms = [term for term in record.terms if term.first_index <= commit.index]
    is_recent = bool(terms) and terms[-1] in record.terms[-RECENT_TERM_COUNT:]
    commit_terms = commit.terms if is_recent else _select_restart_terms(commit.terms)
    return bool(terms) and (commit_terms[-1:] != (terms[-1],) or record.index < commit.index)


def infer_commit(record: Record) -> Record:
    """Return the latest index that has a successor in its term. A leader writes only after a commit."""
    terms, last_index = () if record.lineage.is_provisional else record.terms, record.index
    for term in reversed(terms[-RECENT_TERM_COUNT:]):
        if last_index > term.first_index:
            return replace(record, index=last_index - 1, terms=terms)
        terms, last_index = terms[:-1], term.first_index - 1
    return EMPTY_RECORD


def reuses_epoch(record: Record, other: Record) -> bool:
    """Return whether two terms have one epoch, which needs a majority of outdated disks."""
    is_same_epoch = (record.lineage.id, record.epoch) == (other.lineage.id, other.epoch)
    return is_same_epoch and not record.lineage.is_provisional and record.terms[-1:] != other.terms[-1:]


def branches_at_restart(record: Record, other: Record) -> bool:
    """Return whether `record` omits `other` through a term whose voters may have had outdated disks."""
    return lacks_commit(record, other) and any(
        term.first_index <= other.index and term not in other.terms
        for term in _select_restart_terms(record.terms)
    )


def is_member(record: Record, lineage: Lineage) -> bool:
    """An upgrade only names the lineage of an earlier release, so a replica that missed it is a member."""
    if record == EMPTY_RECORD or record.lineage.id == RESTORED_ID:
        return False
    if lineage.origin == "upgrade" and not record.lineage.id:
        return record.position <= lineage.forks[0].position
    return record.lineage.id == lineage.id


def _shares_upgrade(record: Record, lineage: Lineage) -> bool:
    """A restart during an upgrade can give one history several ids. Without a leader, each is only a name."""
    is_only_named = record.lineage.origin == "upgrade" and record.lineage.is_provisional
    return is_member(record, lineage) or (
        is_only_named and lineage.origin == "upgrade" and record.position <= lineage.forks[0].position
    )


def choose_record(
    records: Records, salvaged: Records, own_id: str, majority_count: int, new_id: str
) -> Choice | Conflict:
    """Decide from the `records` of a recovery quorum and of `own_id`. A new lineage gets `new_id`.

    A `salvaged` record stands in for a lost one. It is protected like any other, but adds to no majority.
    """
    holdings = {key: record for key, record in sorted({**records, **salvaged}.items()) if record.payload}
    choice = _find_majority(records, majority_count)
    if (choice := choice or _find_majority(records, majority_count, _shares_upgrade)) is None:
        return _found_lineage(holdings, own_id, new_id)
    chosen, own = choice.record, holdings.get(own_id, EMPTY_RECORD)
    if later := {node_id: record for node_id, record in holdings.items() if _shows_outdated(record, chosen)}:
        return Conflict(_list_latest_holders(later))
    if not (own_id in choice.member_ids or _is_backup_copy(own) or contains_record(chosen, own)):
        return Conflict((own_id,), "other_lineage")
    if not chosen.lineage.id:
        lineage = Lineage(new_id, "upgrade", list_origins(chosen), is_provisional=True)
        return _replace_lineage(choice, lineage)
    return choice


def _replace_lineage(choice: Choice, lineage: Lineage) -> Choice:
    return Choice(replace(choice.record, lineage=lineage), choice.holder_id, choice.member_ids)


def _find_majority(
    records: Records, majority_count: int, is_counted: Callable[[Record, Lineage], bool] = is_member
) -> Choice | None:
    """Return the highest record of the lineage that a majority holds. It includes all of its commits."""

    def rank_holder(node_id: str) -> tuple[object, ...]:
        record = records[node_id]
        return bool(record.lineage.id), not record.lineage.is_provisional, record.position, record.lineage.id

    for holder_id in sorted(records, key=rank_holder, reverse=True):
        record = records[holder_id]
        member_ids = tuple(node_id for node_id in records if is_counted(records[node_id], record.lineage))
        if holder_id in member_ids and len(member_ids) >= majority_count:
            return Choice(record, holder_id, member_ids)
    return None


def _shows_outdated(record: Record, chosen: Record) -> bool:
    """Return whether `record` includes more of the lineage of `chosen` than its majority holds."""
    return any(
        origin.lineage_id == chosen.lineage.id and origin.position > chosen.position
        for origin in list_origins(record)
    )


def _list_latest_holders(records: Records) -> tuple[str, ...]:
    """Return one holder of each record that no other includes, so that a remedy saves the latest data."""
    latest: dict[str, Record] = {}
    for node_id, record in records.items():
        if not any(contains_record(other, record) for other in latest.values()):
            latest = {key: other for key, other in latest.items() if not contains_record(record, other)}
            latest[node_id] = record
    return tuple(latest)


def _found_lineage(holders: Records, own_id: str, new_id: str) -> Choice | Conflict:
    """Start from the backup that includes all surviving data, or from nothing if there is none.

    A minority of disks cannot show which versions were announced, so it must not continue its jobs.
    """
    if not holders:
        return _replace_lineage(Choice(EMPTY_RECORD, own_id), Lineage(new_id, is_provisional=True))
    backups = {node_id: record for node_id, record in holders.items() if _is_backup_copy(record)}
    for holder_id, backup in backups.items():
        if all(contains_record(backup, record) for record in holders.values()):
            return _replace_lineage(Choice(backup, holder_id), replace(backup.lineage, id=new_id))
    latest_ids = _list_latest_holders(holders)
    return Conflict(tuple(node_id for node_id in latest_ids if node_id not in backups) or latest_ids)


def _is_backup_copy(record: Record) -> bool:
    """A restore that never had a leader holds nothing that its backup lacks."""
    return record.lineage.origin == "restore" and record.lineage.is_provisional
