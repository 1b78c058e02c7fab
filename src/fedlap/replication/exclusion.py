"""When a leader excludes absent replicas, and what a recovering replica may conclude from that. No I/O.

The stage changes by one per commit, and stage 2 is written only after every member has stored stage 1. A
commit at stage 1 or 2 counts only members. So while more members have stage 2 than a commit can omit, all
members ignore the excluded replicas, and every quorum includes one of those.
See journal/replica-exclusion.md.
"""

from collections.abc import Collection, Mapping

from fedlap.replication.environment import Membership
from fedlap.replication.messages import EMPTY_RECORD, Exclusion, Record, ReplicaState

FINAL_STAGE = 2
MAX_STALL_SECONDS = 2.0
MAX_LAG_SECONDS = 10.0
"""A follower may be deferred for most of this while a majority copies a large commit."""


def can_store_record(
    *,
    is_connected: bool,
    has_disk_error: bool,
    disk_stall_seconds: float,
    lag_seconds: float,
    has_record_of_epoch: bool,
) -> bool:
    """Return whether a majority may depend on a recovered replica for the next record.

    Each leader measures `lag_seconds` from zero, so an earlier lag shows only in `has_record_of_epoch`.
    """
    return (
        is_connected
        and not has_disk_error
        and disk_stall_seconds <= MAX_STALL_SECONDS
        and lag_seconds <= MAX_LAG_SECONDS
        and has_record_of_epoch
    )


def choose_exclusion(membership: Membership, absent_ids: Collection[str]) -> Exclusion:
    is_needed = 0 < len(absent_ids) <= len(membership.node_ids) - membership.majority_count
    return Exclusion(tuple(sorted(absent_ids)), FINAL_STAGE) if is_needed else Exclusion()


def count_spare_members(membership: Membership, exclusion: Exclusion) -> int:
    """Return how many members of `exclusion` a commit can omit."""
    member_count = len(membership.node_ids) - len(exclusion.node_ids)
    return member_count - membership.majority_count if exclusion.node_ids else 0


def plan_next_stage(
    membership: Membership,
    current: Exclusion,
    working_ids: Collection[str],
    absent_ids: Collection[str],
    current_ids: Collection[str],
    storing_ids: Collection[str],
) -> Exclusion:
    """Return the exclusion that may follow the committed `current`.

    A peer can be in neither `working_ids` nor `absent_ids`. `current_ids` have stored this leader's record
    with `current`. The excluded replicas change only through stage 0. The stage rises only if the members
    among `storing_ids` complete a majority: the leader cannot readmit a replica while a write waits.
    """
    expected_ids = choose_exclusion(membership, absent_ids).node_ids
    node_ids = current.node_ids or expected_ids
    member_ids = set(membership.peer_ids).difference(node_ids)

    def has_majority(peer_ids: Collection[str]) -> bool:
        return len(member_ids.intersection(peer_ids)) + 1 >= membership.majority_count

    if not node_ids or not has_majority(working_ids):
        return current
    if any(node_id in working_ids for node_id in node_ids) or set(expected_ids) > set(node_ids):
        stage = current.stage - 1
    elif not member_ids.issubset(working_ids) or not has_majority(storing_ids):
        return current
    elif count_spare_members(membership, current) == 0 or member_ids.issubset(current_ids):
        stage = min(current.stage + 1, FINAL_STAGE)
    else:
        return current
    return Exclusion(node_ids, stage) if stage > 0 else Exclusion()


def select_sufficient_replies(
    membership: Membership, own_record: Record, replies: Mapping[str, ReplicaState]
) -> dict[str, ReplicaState]:
    """Return replies that together hold every promise and record that counted this replica, or none."""
    members = {
        peer_id: reply
        for peer_id, reply in replies.items()
        if has_final_exclusion(reply, membership.own_id, own_record)
    }
    for reply in members.values():
        agreeing_replies = {
            peer_id: other
            for peer_id, other in members.items()
            if (other.exclusion, other.lineage_id) == (reply.exclusion, reply.lineage_id)
        }
        if len(agreeing_replies) > count_spare_members(membership, reply.exclusion):
            return agreeing_replies
    return {}


def has_final_exclusion(reply: ReplicaState, own_id: str, own_record: Record) -> bool:
    """Return whether the sender of `reply` has recovered, and has the final stage with both as members."""
    return (
        reply.is_recovered
        and reply.exclusion.stage == FINAL_STAGE
        and own_id not in reply.exclusion.node_ids
        and reply.node_id not in reply.exclusion.node_ids
        and (own_record == EMPTY_RECORD or own_record.lineage.id == reply.lineage_id)
    )


def do_members_agree(membership: Membership, own_record: Record, replies: Mapping[str, ReplicaState]) -> bool:
    """Return whether all members' disks have the final stage. They include a quorum, so one is current."""
    exclusion = own_record.exclusion
    agreeing_ids = {
        peer_id
        for peer_id, reply in replies.items()
        if reply.exclusion == exclusion and reply.lineage_id == own_record.lineage.id
    }
    return (
        exclusion.stage == FINAL_STAGE
        and membership.own_id not in exclusion.node_ids
        and agreeing_ids.union(exclusion.node_ids).issuperset(membership.peer_ids)
    )
