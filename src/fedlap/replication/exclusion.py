"""When a leader excludes absent replicas, and what a recovering replica may conclude from that. No I/O.

The stage changes by one per commit, and a commit at stage 1 or 2 needs every member. So while a current
record has stage 2, all members ignore the excluded replicas, and every quorum includes its holder.
See journal/replica-exclusion.md.
"""

from collections.abc import Collection, Mapping

from fedlap.replication.environment import Membership
from fedlap.replication.messages import EMPTY_RECORD, Exclusion, Record, ReplicaState

FINAL_STAGE = 2


def choose_exclusion(membership: Membership, absent_ids: Collection[str]) -> Exclusion:
    """With fewer `absent_ids` than are tolerated, a restarted replica still finds a recovered majority."""
    is_needed = 0 < len(absent_ids) == len(membership.node_ids) - membership.majority_count
    return Exclusion(tuple(sorted(absent_ids)), FINAL_STAGE) if is_needed else Exclusion()


def plan_next_stage(
    membership: Membership, current: Exclusion, working_ids: Collection[str], absent_ids: Collection[str]
) -> Exclusion:
    """Return the exclusion that may follow the committed `current`. A peer can be in neither collection."""
    node_ids = current.node_ids or choose_exclusion(membership, absent_ids).node_ids
    if not node_ids or not {*working_ids, *node_ids}.issuperset(membership.peer_ids):
        return current
    has_returned = any(node_id in working_ids for node_id in node_ids)
    stage = current.stage - 1 if has_returned else min(current.stage + 1, FINAL_STAGE)
    return Exclusion(node_ids, stage) if stage > 0 else Exclusion()


def is_in_every_quorum(reply: ReplicaState, own_id: str, own_record: Record) -> bool:
    """Return whether the sender of `reply` holds every promise and record that counted `own_id`."""
    return (
        reply.is_recovered
        and reply.exclusion.stage == FINAL_STAGE
        and own_id not in reply.exclusion.node_ids
        and reply.node_id not in reply.exclusion.node_ids
        and (own_record == EMPTY_RECORD or own_record.lineage.id == reply.lineage_id)
    )


def do_members_agree(membership: Membership, own_record: Record, replies: Mapping[str, ReplicaState]) -> bool:
    """Return whether all members' disks have the final stage. They are a majority, so one is current."""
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
