"""Turns the coordinators' own statuses into one report with problems and their fixes. No I/O."""

from collections.abc import Iterator, Mapping, Sequence

import msgspec

from fedlap.coordinator.problems.aggregators import explain_restore_wait, find_aggregator_problems
from fedlap.coordinator.problems.job import (
    find_client_problem,
    find_job_problem,
    find_quality_problem,
    is_caused_by_nodes,
)
from fedlap.coordinator.problems.problem import Problem, halts_job
from fedlap.coordinator.problems.replicas import GRANT_FIX, find_clock_problems, find_replica_problems
from fedlap.coordinator.problems.restarts import list_excluded_ids, list_unsafe_restart_ids
from fedlap.coordinator.problems.settings import find_settings_notices
from fedlap.coordinator.problems.sites import find_site_notices
from fedlap.coordinator.problems.wording import WORDINGS
from fedlap.protocol.errors import TokenRefusedError, UnavailableError
from fedlap.protocol.operator_messages import AggregatorHealth, CoordinatorStatus, ReplicaReport
from fedlap.protocol.wording import format_count

__all__ = ["ClusterReport", "NodeRow", "Problem", "diagnose_cluster", "list_node_rows"]


class NodeRow(msgspec.Struct, frozen=True):
    node_id: str
    state: str
    url: str
    detail: str
    site: str = ""


class ClusterReport(msgspec.Struct, frozen=True):
    leader_id: str | None
    coordinators: tuple[ReplicaReport, ...]
    aggregators: tuple[AggregatorHealth, ...]
    problems: tuple[Problem, ...]
    key_holders: tuple[ReplicaReport, ...] = ()
    """As the leader reaches them."""
    notices: tuple[Problem, ...] = ()
    """Findings that need not be a fault: a job without progress, a risky placement, unequal settings."""
    halted_job_ids: tuple[str, ...] = ()
    """The running jobs whose commits one of `problems` rules out."""
    excluded_ids: tuple[str, ...] = ()
    unsafe_restart_ids: tuple[str, ...] = ()
    """Replicas that could not recover from a crash until an absent one returns or is replaced."""
    sites: dict[str, str] = msgspec.field(default_factory=dict)
    """By node id."""


def diagnose_cluster(
    statuses: Mapping[str, CoordinatorStatus | UnavailableError], id_prefix: str = "coordinator"
) -> ClusterReport:
    """`statuses` has one entry per replica's URL, in the order of the numbers that follow `id_prefix`."""
    answers = [status for status in statuses.values() if not isinstance(status, UnavailableError)]
    if any(status.replica.node_id.startswith("key-holder-") for status in answers):
        id_prefix = "key-holder"  # The caller has the key holders' profile.
    coordinators = tuple(
        ReplicaReport(f"{id_prefix}-{number}", url, None, str(status), isinstance(status, TokenRefusedError))
        if isinstance(status, UnavailableError)
        else ReplicaReport(status.replica.node_id, url, status.replica, None)
        for number, (url, status) in enumerate(statuses.items(), start=1)
    )
    # A deposed leader claims its role until it notices, so the highest epoch decides.
    leader = max(
        (status for status in answers if status.replica.role == "leader"),
        key=lambda status: status.replica.promised_epoch,
        default=None,
    )
    key_holders = leader.key_holders if leader else ()
    clock_problems = find_clock_problems([*coordinators, *key_holders], leader.aggregators if leader else ())
    causes = [*_find_grant_problems(answers), *clock_problems]
    problems = list(find_replica_problems(coordinators, WORDINGS[id_prefix]))
    if leader is not None and leader.awaited_aggregator_ids is not None:
        problems.append(explain_restore_wait(leader.awaited_aggregator_ids))
    elif leader is not None and id_prefix == "coordinator":
        problems += find_aggregator_problems(leader.aggregators, leader.replica.node_id)
        problems += _find_key_holder_access_problems(leader)
    if leader is not None and key_holders and not leader.grant_refusal:
        holder_problems = list(find_replica_problems(key_holders, WORDINGS["key-holder"]))
        if any(item.node_id is None for item in holder_problems):  # No aggregator can get a verdict.
            problems = [item for item in problems if item.code != "range_checks_overdue"]
        problems += holder_problems
    # A cause that persists replaces the resignation that it led to.
    problems = list({(item.code, item.node_id): item for item in (*problems, *causes)}.values())
    excluded_ids = list_excluded_ids(coordinators) + list_excluded_ids(key_holders)
    unsafe_ids = list_unsafe_restart_ids(coordinators) + list_unsafe_restart_ids(key_holders)
    aggregators = leader.aggregators if leader else ()
    sites = {item.node_id: item.site for item in aggregators if item.site}
    for report in (*coordinators, *key_holders):
        sites |= report.replica.sites if report.replica else {}
    groups = (coordinators, key_holders) if id_prefix == "coordinator" else ((), coordinators)
    notices = list(find_site_notices(*([sites.get(item.node_id, "") for item in group] for group in groups)))
    notices += [*find_settings_notices(coordinators), *find_settings_notices(key_holders)]
    halted_job_ids, jobs, node_problems = [], leader.jobs if leader else (), tuple(problems)
    for job in jobs:
        queued_count = sum(job.job_id in item.awaited_job_ids for item in jobs)
        if problem := find_job_problem(job, queued_count, node_problems):
            (problems if is_caused_by_nodes(job) else notices).append(problem)
        # A failed node also makes clients miss check-ins and deadlines.
        if not node_problems and (notice := find_client_problem(job)):
            notices.append(notice)
        if notice := find_quality_problem(job):
            notices.append(notice)
        if job.phase == "running" and any(halts_job(item, job.job_id) for item in problems):
            halted_job_ids.append(job.job_id)
    return ClusterReport(
        leader.replica.node_id if leader else None,
        coordinators,
        aggregators,
        tuple(problems),
        key_holders,
        tuple(notices),
        tuple(halted_job_ids),
        excluded_ids,
        unsafe_ids,
        sites,
    )


def _find_grant_problems(statuses: Sequence[CoordinatorStatus]) -> Iterator[Problem]:
    for status in statuses:
        if status.grant_refusal:
            yield _explain_grant_refusal(status.replica.node_id, status.grant_refusal)


def _find_key_holder_access_problems(leader: CoordinatorStatus) -> Iterator[Problem]:
    """Name the aggregators that cannot use key holders which run."""
    is_reachable = any(report.replica for report in leader.key_holders)
    for health in leader.aggregators:
        if health.is_draining:
            continue
        if health.grant_refusal:
            yield _explain_grant_refusal(health.node_id, health.grant_refusal)
        # An eviction and an overdue check already name this link.
        elif health.key_holder_problem and is_reachable and health.is_live and not health.is_check_overdue:
            yield Problem(
                "aggregator_cut_off",
                health.node_id,
                f"The key holders answer the leader, but not {health.node_id}: {health.key_holder_problem}.",
                "Check its routes to the key holders. If their addresses or keys have changed, "
                "deploy its current directory and restart it.",
            )


def _explain_grant_refusal(node_id: str, refusal: str) -> Problem:
    message = f"The key holders run, but refuse the grant of {node_id}: {refusal}."
    return Problem("grant_refused", node_id, message, GRANT_FIX)


def list_node_rows(report: ClusterReport) -> list[NodeRow]:
    rows = [
        *map(_describe_replica, report.coordinators),
        *map(_describe_aggregator, report.aggregators),
        *map(_describe_replica, report.key_holders),
    ]
    rows = [msgspec.structs.replace(row, site=report.sites.get(row.node_id, "")) for row in rows]
    return [
        msgspec.structs.replace(row, detail=f"excluded; {row.detail}")
        if row.node_id in report.excluded_ids
        else row
        for row in rows
    ]


def _describe_replica(report: ReplicaReport) -> NodeRow:
    if (replica := report.replica) is None:
        state = "refusing" if report.is_token_refused else "unreachable"
        return NodeRow(report.node_id, state, report.url, report.error or "")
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
    load = f"{format_count(health.held_update_count, 'update')}, {health.spool_bytes / 1e6:.1f} MB spooled"
    return NodeRow(health.node_id, states[health.is_draining], health.url, load if health.is_live else "")
