"""Which replicas of a group are excluded, and which could not recover after a restart."""

from collections.abc import Sequence

from fedlap.protocol.operator_messages import ReplicaReport, ReplicaStatus
from fedlap.replication.exclusion import can_store_record


def list_excluded_ids(reports: Sequence[ReplicaReport]) -> tuple[str, ...]:
    """An excluded replica that was cut off lacks the latest record, which decides."""
    replicas = [report.replica for report in reports if report.replica is not None]
    latest = max(
        (replica for replica in replicas if not replica.restore_conflict_ids),
        key=lambda replica: (replica.record_epoch, replica.record_index),
        default=None,
    )
    return () if latest is None else latest.excluded_ids


def list_voters(reports: Sequence[ReplicaReport]) -> list[ReplicaStatus]:
    excluded_ids = list_excluded_ids(reports)
    return [
        report.replica
        for report in reports
        if report.replica and report.replica.role != "recovering" and report.node_id not in excluded_ids
    ]


def find_leader_status(replicas: Sequence[ReplicaStatus]) -> ReplicaStatus:
    """Return the latest leader's status, or one without reports on peers if no replica leads."""
    return max(replicas, key=lambda each: (each.role == "leader", each.promised_epoch))


def list_unsafe_restart_ids(reports: Sequence[ReplicaReport]) -> tuple[str, ...]:
    """Return the voters whose crash would make the group wait for a replica that cannot store a record now.

    Return all voters if one lacks an index blob: the last copy may be in memory, and an empty disk needs it.
    Likewise if only an unreachable replica may have a blob, because a recovery can wait for its answer.
    """
    voters = list_voters(reports)
    lacks_required_blob = any(voter.has_missing_index or voter.possible_holder_ids for voter in voters)
    if not voters or lacks_required_blob or not _tolerates_restart(voters, len(reports)):
        return tuple(voter.node_id for voter in voters)
    leader = find_leader_status(voters)
    storing_voters = [
        voter
        for voter in voters
        if can_store_record(
            is_connected=voter.node_id not in leader.silent_peer_ids,
            has_disk_error=bool(voter.disk_error),
            disk_stall_seconds=voter.disk_stall_seconds,
            lag_seconds=leader.peer_lag_seconds.get(voter.node_id, 0.0),
            has_record_of_epoch=voter.record_epoch >= leader.record_epoch,
        )
    ]
    is_safe = _tolerates_restart(storing_voters, len(reports))
    return () if is_safe else tuple(voter.node_id for voter in storing_voters)


def _tolerates_restart(voters: Sequence[ReplicaStatus], replica_count: int) -> bool:
    majority_count = replica_count // 2 + 1
    return (
        len(voters) == replica_count
        or len(voters) > majority_count
        or (len(voters) == majority_count and all(voter.is_exclusion_complete for voter in voters))
    )
