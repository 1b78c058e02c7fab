"""The sets of clients that a job's entry stands for, and the deltas between two entries. No I/O.

The leader encodes an entry with `encode_delta`. Whoever answers check-ins follows it with `apply_entry`.
"""

from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedlap.protocol.announcements import AnnouncedJob


@dataclass(frozen=True)
class JobClients:
    """No set is ever modified, so successive instances share the unchanged ones."""

    member_ids: Mapping[int, Set[str]] = field(default_factory=dict)
    """By open round."""
    unassigned_ids: Set[str] = frozenset()
    """The invited clients that are members of no round."""
    uninvited_ids: Set[str] = frozenset()
    """The members that serve another job. They may still upload."""

    def is_invited(self, client_id: str) -> bool:
        for client_ids in self.member_ids.values():
            if client_id in client_ids:
                return client_id not in self.uninvited_ids
        return client_id in self.unassigned_ids

    def encode_delta(self, entry: AnnouncedJob, base: "JobClients", base_number: int) -> AnnouncedJob:
        """Return `entry` with these clients, as changes of `base`, which entry `base_number` stands for."""
        rounds = []
        for item in entry.rounds:
            added_ids, removed_ids = _compare_sets(self.member_ids[item.round], base._get_members(item.round))
            rounds.append(replace(item, client_ids=added_ids, removed_ids=removed_ids))
        added_ids, removed_ids = _compare_sets(self.unassigned_ids, base.unassigned_ids)
        return replace(
            entry,
            base_number=base_number,
            rounds=tuple(rounds),
            unassigned_ids=added_ids,
            removed_unassigned_ids=removed_ids,
            uninvited_ids=tuple(sorted(self.uninvited_ids)),
        )

    def apply_entry(self, entry: AnnouncedJob) -> "JobClients":
        """Unless `entry.base_number` is 0, this instance must be that of the entry with that number."""
        base = self if entry.base_number else JobClients()
        return JobClients(
            {
                item.round: _change_set(base._get_members(item.round), item.client_ids, item.removed_ids)
                for item in entry.rounds
            },
            _change_set(base.unassigned_ids, entry.unassigned_ids, entry.removed_unassigned_ids),
            frozenset(entry.uninvited_ids),
        )

    def _get_members(self, round_number: int) -> Set[str]:
        """A new round starts from the newest one, because most members stay."""
        if round_number not in self.member_ids:
            round_number = max(self.member_ids, default=0)
        return self.member_ids.get(round_number, frozenset())


def _compare_sets(new_ids: Set[str], old_ids: Set[str]) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Return the added and the removed ids."""
    return ((), ()) if new_ids is old_ids else (tuple(new_ids - old_ids), tuple(old_ids - new_ids))


def _change_set(client_ids: Set[str], added_ids: Collection[str], removed_ids: Collection[str]) -> Set[str]:
    if not (added_ids or removed_ids):
        return client_ids
    changed_ids = set(client_ids)
    changed_ids.difference_update(removed_ids)
    changed_ids.update(added_ids)
    return changed_ids
