"""Which replicas of a group are excluded, and which could not recover after a restart."""

from collections.abc import Sequence

from fedlap.protocol.operator_messages import ReplicaReport, ReplicaStatus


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


def list_unsafe_restart_ids(reports: Sequence[ReplicaReport]) -> tuple[str, ...]:
    """Return the voters that, after a crash, would wait for a replica which is not a voter now.

    Return all voters if one lacks an index blob: the last copy may be in memory, and an empty disk needs it.
    Likewise if only an unreachable replica may have a blob, because a recovery can wait for its answer.
    """
    voters = list_voters(reports)
    majority_count = len(reports) // 2 + 1
    is_safe = (
        len(voters) == len(reports)
        or len(voters) > majority_count
        or (len(voters) == majority_count and all(voter.is_exclusion_complete for voter in voters))
    )
    lacks_required_blob = any(voter.has_missing_index or voter.possible_holder_ids for voter in voters)
    return () if is_safe and not lacks_required_blob else tuple(voter.node_id for voter in voters)
