"""Turns the coordinators' own statuses into one report with problems and their fixes. No I/O."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import msgspec

from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.operator_messages import (
    AggregatorHealth,
    ConflictReason,
    CoordinatorStatus,
    ReplicaReport,
    ReplicaStatus,
)

_MIN_REPORTED_STALL_SECONDS = 2.0
_RESIGNATION_FIXES = {
    "disk_stalled": "Check that node's disk and kernel log. Replace the node if the disk does not recover.",
    "disk_failed": "Free space on that node's disk, or replace the node.",
    "unreachable_from_followers": "Check that the other replicas can connect to its replication port.",
    "no_aggregator_reachable": "Check the routes and firewalls between that node and the aggregators.",
    "no_key_holder_reachable": "Check the routes and firewalls between that node and the key holders.",
    "handover_requested": "Check the links from the coordinators and the aggregators to that node.",
}


@dataclass(frozen=True)
class _Wording:
    """How the problems of one group of replicas are named."""

    noun: str
    code_prefix: str
    unreachable_code: str
    replace_command: str
    halt_message: str
    ports: str
    lost_majority_fix: str
    lost_record_fix: str


_KEY_HOLDER_RESET = (
    "stop all key holders, move their data directories away, start them, repeat their revocations, cancel "
    "the job, and submit another --from it"
)
_WORDINGS = {
    "coordinator": _Wording(
        "coordinator",
        "",
        "coordinator_unreachable",
        "fedlap cluster replace",
        "Jobs are halted",
        "etcd ports",
        "stop all coordinators, back this one up unless a backup is later, move every data directory away, "
        "and restore that backup",
        "stop all coordinators, move every data directory away, and restore the latest backup",
    ),
    "key-holder": _Wording(
        "key holder",
        "key_holder_",
        "key_holder_unreachable",
        "fedlap key-holder replace",
        "Masked jobs are halted",
        "ports",
        _KEY_HOLDER_RESET,
        _KEY_HOLDER_RESET,
    ),
}


class Problem(msgspec.Struct, frozen=True):
    code: str
    node_id: str | None
    message: str
    fix: str


class NodeRow(msgspec.Struct, frozen=True):
    node_id: str
    state: str
    url: str
    detail: str


class ClusterReport(msgspec.Struct, frozen=True):
    leader_id: str | None
    coordinators: tuple[ReplicaReport, ...]
    aggregators: tuple[AggregatorHealth, ...]
    problems: tuple[Problem, ...]
    key_holders: tuple[ReplicaReport, ...] = ()
    """As the leader reaches them."""


def diagnose_cluster(
    statuses: Mapping[str, CoordinatorStatus | UnavailableError], id_prefix: str = "coordinator"
) -> ClusterReport:
    """`statuses` has one entry per replica's URL, in the order of the numbers that follow `id_prefix`."""
    coordinators = tuple(
        ReplicaReport(f"{id_prefix}-{number}", url, None, str(status))
        if isinstance(status, UnavailableError)
        else ReplicaReport(status.replica.node_id, url, status.replica, None)
        for number, (url, status) in enumerate(statuses.items(), start=1)
    )
    # A deposed leader claims its role until it notices, so the highest epoch decides.
    leader = max(
        (
            status
            for status in statuses.values()
            if not isinstance(status, UnavailableError) and status.replica.role == "leader"
        ),
        key=lambda status: status.replica.promised_epoch,
        default=None,
    )
    problems = tuple(_find_replica_problems(coordinators, _WORDINGS[id_prefix]))
    if leader is None:
        return ClusterReport(None, coordinators, (), problems)
    if id_prefix == "coordinator":
        problems += tuple(_find_aggregator_problems(leader.aggregators))
    if leader.key_holders:
        problems += tuple(_find_replica_problems(leader.key_holders, _WORDINGS["key-holder"]))
    return ClusterReport(
        leader.replica.node_id, coordinators, leader.aggregators, problems, leader.key_holders
    )


def list_node_rows(report: ClusterReport) -> list[NodeRow]:
    return [
        *map(_describe_replica, report.coordinators),
        *map(_describe_aggregator, report.aggregators),
        *map(_describe_replica, report.key_holders),
    ]


def _describe_replica(report: ReplicaReport) -> NodeRow:
    if (replica := report.replica) is None:
        return NodeRow(report.node_id, "unreachable", report.url, report.error or "")
    position = f"epoch {replica.record_epoch}, record {replica.record_index}"
    if replica.lineage_id:
        position += f", lineage {replica.lineage_id[:8]}"
    return NodeRow(report.node_id, replica.role, report.url, position)


def _describe_aggregator(health: AggregatorHealth) -> NodeRow:
    states = (
        ("live", "draining")
        if health.is_live
        else ("evicted" if health.eviction_reason else "unreachable", "drained")
    )
    load = f"{health.held_update_count} updates, {health.spool_bytes / 1e6:.1f} MB spooled"
    return NodeRow(health.node_id, states[health.is_draining], health.url, load if health.is_live else "")


def _find_replica_problems(reports: Sequence[ReplicaReport], wording: _Wording) -> Iterator[Problem]:
    replicas = [report.replica for report in reports if report.replica is not None]
    missing_ids = [report.node_id for report in reports if report.replica is None]
    if all(replica.role != "leader" for replica in replicas):
        yield _explain_missing_leader(replicas, missing_ids, wording)
    for report in reports:
        node_id, replica = report.node_id, report.replica
        if replica is None:
            yield Problem(
                wording.unreachable_code,
                node_id,
                f"{node_id} does not answer.",
                f"Start it. If its machine or disk is lost, run `{wording.replace_command} {node_id}`. "
                f"Stop no other {wording.noun} until it is back.",
            )
            continue
        yield from _find_progress_problems(replica, replicas, wording)
        if replica.restore_conflict_ids:
            continue
        if replica.role == "recovering" and replica.awaited_peer_ids:
            awaited_ids = [peer_id for peer_id in replica.awaited_peer_ids if peer_id in missing_ids]
            awaited = " and ".join(awaited_ids or replica.awaited_peer_ids)
            yield Problem(
                "recovery_waiting",
                node_id,
                f"{node_id} cannot tell whether its disk is current until it hears from {awaited}.",
                f"Start or replace {awaited}."
                if awaited_ids
                else f"If this persists, check that {node_id} can reach {awaited}.",
            )
        elif replica.role == "recovering" or replica.missing_blob_count:
            yield Problem(
                "catching_up",
                node_id,
                f"{node_id} is catching up and lacks {replica.missing_blob_count} blobs.",
                "Wait. If the count does not fall, check its log and its free disk space.",
            )


def _find_progress_problems(
    replica: ReplicaStatus, replicas: Sequence[ReplicaStatus], wording: _Wording
) -> Iterator[Problem]:
    """The problems of a replica that answers the operator, but cannot do its work."""
    node_id = replica.node_id
    if replica.disk_stall_seconds > _MIN_REPORTED_STALL_SECONDS:
        message = f"A write to the disk of {node_id} has hung for {replica.disk_stall_seconds:.0f} s."
        yield Problem("disk_stalled", node_id, message, _RESIGNATION_FIXES["disk_stalled"])
    elif (cause := replica.resignation) is not None:
        message = f"{node_id} gave up the leadership {cause.age_seconds:.0f} s ago, because {cause.message}."
        yield Problem(cause.code, node_id, message, _RESIGNATION_FIXES[cause.code])
    leader = max(replicas, key=lambda each: (each.role == "leader", each.promised_epoch))
    if replica.role == "follower" and node_id in leader.silent_peer_ids:
        yield Problem(
            "replica_cut_off",
            node_id,
            f"{node_id} runs, but does not answer the leader {leader.node_id}, so it stores no commit.",
            _RESIGNATION_FIXES["unreachable_from_followers"],
        )
    if reasons := [each.conflict_reason for each in replicas if node_id in each.restore_conflict_ids]:
        yield Problem("restore_conflict", node_id, *_explain_conflict(node_id, reasons[0], wording))


def _explain_conflict(node_id: str, reason: ConflictReason | None, wording: _Wording) -> tuple[str, str]:
    """Return the message and the fix."""
    if reason == "other_lineage":
        return (
            f"{node_id} is halted and keeps its data: most {wording.noun}s hold another history, which lacks "
            "that data. They may have started without their disks, or from a backup.",
            f"To continue the history of {node_id}, restart the other {wording.noun}s on the data "
            f"directories that belong to it; if those are lost, {wording.lost_majority_fix}. To continue "
            f"that of the others, move the data directory of {node_id} away and restart it.",
        )
    if reason == "lost_record":
        return (
            f"{wording.halt_message}: the record of {node_id} is corrupt or missing, and no other "
            f"{wording.noun} has one.",
            f"Bring an intact disk back if you can. Otherwise {wording.lost_record_fix}.",
        )
    return (
        f"{wording.halt_message}: {node_id} has data that most {wording.noun}s lack, and the lost disks may "
        "have held later changes.",
        f"Bring a lost disk back if you can. Otherwise {wording.lost_majority_fix}.",
    )


def _explain_missing_leader(
    replicas: Sequence[ReplicaStatus], missing_ids: Sequence[str], wording: _Wording
) -> Problem:
    recovered_count = sum(replica.role != "recovering" for replica in replicas)
    majority = (len(replicas) + len(missing_ids)) // 2 + 1
    if recovered_count >= majority:
        return Problem(
            f"{wording.code_prefix}no_leader",
            None,
            f"A majority of {wording.noun}s has recovered, but none leads.",
            f"An election takes a few seconds. If this persists, check the {wording.ports} and the logs.",
        )
    has_conflict = any(replica.restore_conflict_ids for replica in replicas)
    recovery_fix = "Resolve the conflict below." if has_conflict else "Wait for recovery to finish."
    return Problem(
        f"{wording.code_prefix}no_majority",
        None,
        f"{wording.halt_message}: a commit needs {majority} recovered {wording.noun}s, "
        f"and {recovered_count} answered.",
        f"Start or replace {' and '.join(missing_ids)}." if missing_ids else recovery_fix,
    )


def _find_aggregator_problems(aggregators: Sequence[AggregatorHealth]) -> Iterator[Problem]:
    if not any(health.is_live and not health.is_draining for health in aggregators):
        yield Problem(
            "no_aggregator",
            None,
            "No aggregator takes uploads, so no round can close.",
            "Start one, or run `fedlap cluster undrain NODE_ID`. If the leader's address has changed, "
            "restart the aggregators with their new directories.",
        )
    for health in aggregators:
        if health.eviction_reason and not health.is_draining:
            yield Problem(
                "aggregator_evicted",
                health.node_id,
                f"{health.node_id} blocked a round and is evicted: {health.eviction_reason}.",
                "Repair its network or its disk. It is readmitted once its links pass a probe.",
            )
        elif health.storage_problem:
            yield Problem(
                "aggregators_full",
                health.node_id,
                f"The job waits, because {health.node_id} can store no update: {health.storage_problem}.",
                "Free disk space or add an aggregator. Or raise spool_limit_bytes and restart it.",
            )
        elif health.is_check_overdue:
            yield Problem(
                "range_checks_overdue",
                health.node_id,
                f"The uploads at {health.node_id} await the key holders' range check, so none is counted.",
                f"Check the key holders, and the routes and firewalls from {health.node_id} to them.",
            )
        elif not health.is_live and not health.is_draining:
            yield Problem(
                "aggregator_unreachable",
                health.node_id,
                f"{health.node_id} does not answer the leader. Clients send its updates to the others.",
                f"Start it, or retire it with `fedlap cluster drain {health.node_id}`.",
            )
