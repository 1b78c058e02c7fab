"""The problems of a group of replicas: the coordinators, or the key holders."""

from collections.abc import Iterator, Sequence

from fedlap.coordinator.problems.problem import Problem
from fedlap.coordinator.problems.restarts import (
    find_leader_status,
    list_excluded_ids,
    list_unsafe_restart_ids,
    list_voters,
)
from fedlap.coordinator.problems.wording import Wording
from fedlap.coordinator.progress import format_duration
from fedlap.protocol.errors import UNKNOWN_REVOCATIONS_TEXT
from fedlap.protocol.operator_messages import (
    MAX_CLOCK_SKEW_SECONDS,
    AggregatorHealth,
    ConflictReason,
    ReplicaReport,
    ReplicaStatus,
)
from fedlap.protocol.wording import format_count
from fedlap.replication.exclusion import MAX_LAG_SECONDS, MAX_STALL_SECONDS

_CERTIFICATE_ERROR = "CERTIFICATE_VERIFY_FAILED"
"""OpenSSL's reason code."""
GRANT_FIX = (
    "Deploy that node's current directory and restart it. If the grant in it has expired or was revoked, "
    "first run `fedlap cluster renew`, or `fedlap cluster add-key-holders --grant FILE` with a new grant. "
    "If the node has been replaced since that copy of the cluster directory, run `fedlap cluster replace` "
    "for it."
)
_SPACE_FIX = "Free space on that node's disk, or enlarge it; see docs/runbook.md#a-disk-fills-up."
_RESIGNATION_FIXES = {
    "grant_refused": GRANT_FIX,
    "clock_skewed": "Correct that node's clock, and restart it.",
    "processor_starved": "Check the load of that node's host, and its CPU limit.",
    "disk_stalled": "Check that node's disk and kernel log. Replace the node if the disk does not recover.",
    "disk_failed": f"{_SPACE_FIX} For any other error, check its kernel log.",
    "unreachable_from_followers": "Check that the other replicas can connect to its replication port, "
    "and the path MTU between them.",
    "no_aggregator_reachable": "Check the routes, firewalls and path MTU from that node to the aggregators.",
    "no_key_holder_reachable": "Check the routes and firewalls between that node and the key holders.",
    "handover_requested": "Check the links from the coordinators and the aggregators to that node. If its "
    "address has changed, deploy them with a new grant. This entry lasts 5 minutes, also after a repair.",
}


def find_replica_problems(reports: Sequence[ReplicaReport], wording: Wording) -> Iterator[Problem]:
    replicas = [report.replica for report in reports if report.replica is not None]
    missing_ids = [report.node_id for report in reports if report.replica is None]
    untrusted_ids = [item.node_id for item in reports if _CERTIFICATE_ERROR in (item.error or "")]
    excluded_ids = list_excluded_ids(reports)
    # A replica that refuses the caller's token may be the leader.
    if not any(item.is_token_refused for item in reports) and all(item.role != "leader" for item in replicas):
        yield _explain_missing_leader(reports, missing_ids, untrusted_ids, wording)
    for report in reports:
        node_id, replica = report.node_id, report.replica
        if report.is_token_refused:
            yield Problem(
                "token_refused",
                node_id,
                f"{node_id} runs, but refuses a token that others accept: {report.error}.",
                "Check its clock. Then deploy its current directory, and restart it.",
            )
            continue
        if node_id in untrusted_ids:
            message = f"The certificate at the address of {node_id} fails verification."
            yield Problem(wording.unreachable_code, node_id, message, wording.certificate_fix)
            continue
        if _lacks_revocation_list(report):
            message = f"{node_id} runs, but refuses requests until a leader sends it the revocation list."
            fix = "Wait for the first election. If this persists, check the replication ports and its log."
            yield Problem(wording.unreachable_code, node_id, message, fix)
            continue
        if replica is None:
            yield Problem(
                wording.unreachable_code,
                node_id,
                f"{node_id} does not answer.",
                f"Start it. If its machine or disk is lost, run `{wording.replace_command} {node_id}`. "
                f"If it runs at a new address, {wording.address_fix}. "
                f"{_describe_restarts(reports, node_id, wording)}",
            )
            continue
        yield from _find_progress_problems(replica, replicas, wording)
        if replica.restore_conflict_ids or replica.disk_error:
            continue
        if replica.role == "recovering" and replica.awaited_peer_ids:
            awaited_ids = [peer_id for peer_id in replica.awaited_peer_ids if peer_id in missing_ids]
            awaited_ids = [peer_id for peer_id in awaited_ids if peer_id not in excluded_ids] or awaited_ids
            awaited = " and ".join(awaited_ids or replica.awaited_peer_ids)
            yield Problem(
                "recovery_waiting",
                node_id,
                f"{node_id} cannot tell whether its disk is current until it hears from {awaited}.",
                _advise_start(awaited_ids)
                if awaited_ids
                else f"If this persists, check that {node_id} can reach {awaited}. If its token is revoked, "
                f"run `{wording.replace_command} {node_id}`.",
            )
        elif node_id in excluded_ids and (node_id in replica.excluded_ids or replica.role != "recovering"):
            yield Problem(
                "replica_excluded",
                node_id,
                f"{node_id} runs, but was excluded during its absence, so it counts in no majority.",
                f"It is readmitted once the leader reaches it, and all other {wording.noun}s that are not "
                "excluded run and can write to their disks.",
            )
        elif replica.lost_blobs:
            yield Problem("blob_lost", node_id, *_explain_lost_blobs(replica, wording))
        elif replica.missing_blob_count:
            yield Problem(
                "catching_up",
                node_id,
                f"{node_id} is catching up and lacks {format_count(replica.missing_blob_count, 'blob')}.",
                "Wait. If the count does not fall, check its log and its free disk space.",
            )
        elif replica.role == "recovering":
            message = f"{node_id} is catching up with its peers."
            fix = "Wait. If this persists, check its log and its free disk space."
            yield Problem("catching_up", node_id, message, fix)


def _explain_lost_blobs(replica: ReplicaStatus, wording: Wording) -> tuple[str, str]:
    """Return the message and the fix."""
    holders = " and ".join(replica.possible_holder_ids)
    message = (
        f"{replica.node_id} lacks {format_count(replica.missing_blob_count, 'blob')}, and no "
        f"{'reachable ' if holders else ''}{wording.noun} has an intact copy of "
        f"{' or '.join(replica.lost_blobs)}."
    )
    fix = (
        "Copy each such file from a backup or a former disk into its data/blobs/; "
        "see docs/runbook.md#a-disk-is-corrupt."
    )
    if holders:
        fix = f"Start or reconnect {holders}, which may have the last copy. Otherwise: {fix}"
    if replica.has_missing_index or holders:
        fix += " Replace no disk meanwhile, unless it or its machine is lost."
    return message, fix


def _advise_start(node_ids: Sequence[str]) -> str:
    """A stopped replica may have a blob's last copy, which a recovering one cannot know."""
    return f"Start {' and '.join(node_ids)}. Replace one only if its machine or disk is lost."


def _describe_restarts(reports: Sequence[ReplicaReport], missing_id: str, wording: Wording) -> str:
    if (
        missing_id in list_excluded_ids(reports)
        and len(list_voters(reports)) > len(reports) // 2
        and not list_unsafe_restart_ids(reports)
    ):
        has_spare_voter = len(list_voters(reports)) > len(reports) // 2 + 1
        pause_text = "" if has_spare_voter else " Commits continue, but pause during such a restart."
        return f"It is excluded, so the other {wording.noun}s can restart one at a time.{pause_text}"
    return f"Stop no other {wording.noun} until it is back, or status shows that a restart is safe."


def _find_progress_problems(
    replica: ReplicaStatus, replicas: Sequence[ReplicaStatus], wording: Wording
) -> Iterator[Problem]:
    """The problems of a replica that answers the operator, but cannot do its work."""
    node_id = replica.node_id
    if replica.disk_stall_seconds > MAX_STALL_SECONDS:
        message = f"A write to the disk of {node_id} has hung for {replica.disk_stall_seconds:.0f} s."
        yield Problem("disk_stalled", node_id, message, _RESIGNATION_FIXES["disk_stalled"])
    elif replica.disk_error:
        message = f"{node_id} cannot write to its disk, or read from it: {replica.disk_error}."
        yield Problem("disk_failed", node_id, message, _RESIGNATION_FIXES["disk_failed"])
    elif replica.load_error:
        message = f"{node_id} cannot load its state, so it serves no job: {replica.load_error}."
        yield Problem("state_unreadable", node_id, message, "Follow docs/runbook.md#a-disk-is-corrupt.")
    elif replica.processor_shortage:
        message = f"{node_id} slows the rounds: {replica.processor_shortage}."
        yield Problem("processor_starved", node_id, message, _RESIGNATION_FIXES["processor_starved"])
    elif (cause := replica.resignation) is not None:
        message = f"{node_id} gave up the leadership {cause.age_seconds:.0f} s ago, because {cause.message}."
        yield Problem(cause.code, node_id, message, _RESIGNATION_FIXES[cause.code])
    leader = find_leader_status(replicas)
    if replica.role == "follower" and node_id in leader.silent_peer_ids:
        yield Problem(
            "replica_cut_off",
            node_id,
            f"{node_id} runs, but does not answer the leader {leader.node_id}, so it stores no commit.",
            f"{_RESIGNATION_FIXES['unreachable_from_followers']} If its address has changed, deploy the "
            f"other {wording.noun}s' directories and restart them. If its token is revoked, replace it.",
        )
    elif (seconds := leader.peer_lag_seconds.get(node_id, 0.0)) > MAX_LAG_SECONDS and not (
        replica.disk_error or replica.role == "recovering"
    ):
        yield Problem(
            "replica_behind",
            node_id,
            f"{node_id} has not stored what {leader.node_id} committed {format_duration(seconds)} ago.",
            "Wait if it is copying a new model. Otherwise check its log, its disk, and that it can download "
            f"from the other {wording.noun}s' replication ports. Stop no other {wording.noun} meanwhile.",
        )
    if reasons := [each.conflict_reason for each in replicas if node_id in each.restore_conflict_ids]:
        explanation = (
            _explain_branch(node_id, replicas, wording)
            if reasons[0] == "other_branch"
            else _explain_conflict(node_id, reasons[0], wording)
        )
        yield Problem("restore_conflict", node_id, *explanation)


def find_clock_problems(
    reports: Sequence[ReplicaReport], aggregators: Sequence[AggregatorHealth]
) -> Iterator[Problem]:
    """Compare each node's clock with the median one of the replicas. Aggregators decide between two."""
    clocks = sorted(
        (item.replica.unix_seconds, item.node_id)
        for item in reports
        if item.replica and item.replica.unix_seconds
    )
    aggregator_clocks = [(item.unix_seconds, item.node_id) for item in aggregators if item.unix_seconds]
    if not clocks:
        return
    median_seconds, median_id = min(
        (clocks[(len(clocks) - 1) // 2], clocks[len(clocks) // 2]),
        key=lambda clock: sum(abs(seconds - clock[0]) for seconds, _ in aggregator_clocks),
    )
    for unix_seconds, node_id in (*clocks, *aggregator_clocks):
        if abs(offset := unix_seconds - median_seconds) > MAX_CLOCK_SKEW_SECONDS:
            yield Problem(
                "clock_skewed",
                node_id,
                f"The clock of {node_id} is {format_duration(abs(offset))} "
                f"{'ahead of' if offset > 0 else 'behind'} that of {median_id}, so they disagree on which "
                "tokens have expired.",
                "Correct the clock that is wrong, and restart that node.",
            )


def _explain_branch(node_id: str, replicas: Sequence[ReplicaStatus], wording: Wording) -> tuple[str, str]:
    """Return the message and the fix, which names the halted replica whose backup has the latest commit."""
    halted = [each for each in replicas if each.conflict_reason == "other_branch"]
    latest_id = max(
        halted, key=lambda each: (each.committed_position, each.record_epoch, each.record_index)
    ).node_id
    return (
        f"{node_id} is halted and keeps a commit that other {wording.noun}s lack. Either it or they have run "
        "on old copies of their disks.",
        f"To continue the history of {node_id}, first return its other disks, which may be later. Then "
        f"{wording.branch_fix.format(latest_id)}. To continue that of the others, move the data directory of "
        f"{node_id} away and restart it.{wording.merge_advice}",
    )


def _explain_conflict(node_id: str, reason: ConflictReason | None, wording: Wording) -> tuple[str, str]:
    """Return the message and the fix."""
    if reason == "other_lineage":
        return (
            f"{node_id} is halted and keeps its data, which the history of other {wording.noun}s lacks. "
            "They may have started without their disks, or from a backup.",
            f"To continue the history of {node_id}, restart the other {wording.noun}s on the data "
            f"directories that belong to it; if those are lost, {wording.lost_majority_fix}. To continue "
            f"that of the others, move the data directory of {node_id} away and restart it."
            f"{wording.merge_advice}",
        )
    if reason == "unreadable_record":
        return (
            f"{node_id} is halted and keeps its data, because unreadable files hide which history it holds.",
            f"Check the kernel log of {node_id}. It continues once its files are readable. If they are lost, "
            "move its data directory away and restart it.",
        )
    if reason == "lost_record":
        return (
            f"{wording.halt_message}: the record of {node_id} is corrupt, unreadable or missing, and no "
            f"other {wording.noun} has one.",
            f"Bring an intact disk back if you can. Otherwise {wording.lost_record_fix}.",
        )
    return (
        f"{wording.halt_message}: {node_id} has data that most {wording.noun}s lack, and the lost disks may "
        "have held later changes.",
        f"Bring a lost disk back if you can. Otherwise {wording.lost_majority_fix}.",
    )


def _lacks_revocation_list(report: ReplicaReport) -> bool:
    return UNKNOWN_REVOCATIONS_TEXT in (report.error or "")


def _explain_missing_leader(
    reports: Sequence[ReplicaReport],
    missing_ids: Sequence[str],
    untrusted_ids: Sequence[str],
    wording: Wording,
) -> Problem:
    replicas = [report.replica for report in reports if report.replica is not None]
    recovered_count, excluded_ids = len(list_voters(reports)), list_excluded_ids(reports)
    majority = (len(replicas) + len(missing_ids)) // 2 + 1
    failed_ids = [replica.node_id for replica in replicas if replica.disk_error]
    if failed_ids and len(replicas) - len(failed_ids) < majority:
        return Problem(
            f"{wording.code_prefix}no_majority",
            None,
            f"{wording.halt_message}: too few {wording.noun}s can write to their disks.",
            f"Repair the disk of {' and '.join(failed_ids)}, as described below.",
        )
    if recovered_count >= majority:
        sources = "the ports and the logs" if majority > 1 else "the log"
        return Problem(
            f"{wording.code_prefix}no_leader",
            None,
            f"A majority of {wording.noun}s has recovered, but none leads.",
            f"An election takes a few seconds. If this persists, check {sources}.",
        )
    has_conflict = any(replica.restore_conflict_ids for replica in replicas)
    recovery_fix = "Resolve the conflict below." if has_conflict else "Wait for recovery to finish."
    running_ids = {*untrusted_ids, *(item.node_id for item in reports if _lacks_revocation_list(item))}
    stopped_ids = [node_id for node_id in missing_ids if node_id not in running_ids]
    stopped_ids = [node_id for node_id in stopped_ids if node_id not in excluded_ids] or stopped_ids
    exclusion_text = (
        f" That does not count the excluded {' and '.join(excluded_ids)}." if excluded_ids else ""
    )
    fixes = [_advise_start(stopped_ids)] if stopped_ids else []
    fixes += (
        [f"Resolve the certificate error of {' and '.join(untrusted_ids)} below."] if untrusted_ids else []
    )
    return Problem(
        f"{wording.code_prefix}no_majority",
        None,
        f"{wording.halt_message}: a commit needs {majority} recovered {wording.noun}s, "
        f"and {recovered_count} answered.{exclusion_text}",
        " ".join(fixes) or recovery_fix,
    )
