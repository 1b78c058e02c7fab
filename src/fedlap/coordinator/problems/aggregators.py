"""The problems of the aggregators, as the leader sees them."""

from collections.abc import Iterator, Sequence

from fedlap.coordinator.problems.problem import Problem
from fedlap.coordinator.problems.wording import WORDINGS
from fedlap.protocol.operator_messages import AggregatorHealth


def explain_restore_wait(unregistered_ids: Sequence[str]) -> Problem:
    return Problem(
        "restore_waiting",
        None,
        "The restored cluster serves nobody until it has the revocations that are newer than the backup from "
        f"{' and '.join(unregistered_ids) or 'its aggregators'}.",
        "Start each aggregator where the leader reaches it, with its data directory if that survives. If its "
        "machine is lost, run `fedlap cluster replace NODE_ID`; if this cluster lacks it, "
        "`fedlap cluster add-aggregator`. Revoke old tokens once all these aggregators run. If they run, "
        "they may refuse a coordinator from an old copy of the cluster directory: replace that coordinator.",
    )


def _explain_other_history(node_ids: Sequence[str], leader_id: str) -> Problem:
    return Problem(
        "history_conflict",
        None,
        f"The leader is ignored by {' and '.join(node_ids)}, and by the clients, which have followed a later "
        "leader that the coordinators' disks do not know. The coordinators run, or have run, on old copies.",
        "If the disks in use are the old copies, stop all coordinators and return the current ones. To "
        f"continue the history in use, {WORDINGS['coordinator'].branch_fix.format(leader_id)}. Then submit "
        "a job --from the one that the restore cancels.",
    )


def find_aggregator_problems(aggregators: Sequence[AggregatorHealth], leader_id: str) -> Iterator[Problem]:
    if node_ids := [health.node_id for health in aggregators if health.has_other_history]:
        yield _explain_other_history(node_ids, leader_id)
        return
    has_accepting = any(health.is_live and not health.is_draining for health in aggregators)
    live_ids = [health.node_id for health in aggregators if health.is_live]
    if live_ids and not has_accepting:
        yield Problem(
            "only_draining_aggregators",
            live_ids[0],
            f"Clients fall back to the draining {' and '.join(live_ids)}, as no other aggregator is live.",
            f"Start another before you stop it, or run `fedlap cluster undrain {live_ids[0]}`.",
        )
    elif not live_ids:
        yield Problem(
            "no_aggregator",
            None,
            "No aggregator takes uploads, so no round can close.",
            "Start one. If the leader's address has changed, "
            "restart the aggregators with their new directories.",
        )
    for health in aggregators:
        # It may or may not have blocked a round too.
        if health.coordinator_problem and not health.is_draining:
            yield Problem(
                "aggregator_cut_off",
                health.node_id,
                f"{health.node_id} answers the leader, but {health.coordinator_problem}.",
                "Check its log, and its routes to the coordinators. If their addresses or keys have changed, "
                "deploy its current directory and restart it.",
            )
        if health.eviction_reason and not health.is_draining:
            yield Problem(
                "aggregator_evicted",
                health.node_id,
                f"{health.node_id} blocked a round and is evicted: {health.eviction_reason}.",
                "Repair its network or its disk, or deploy its current directory if its token is refused. "
                "It is readmitted once its links pass a probe.",
            )
        elif health.storage_problem and not health.is_draining:
            yield Problem(
                "aggregators_full",
                health.node_id,
                f"{health.node_id} can store no update: {health.storage_problem}.",
                "Free disk space or add an aggregator. Or raise spool_limit_bytes and restart it.",
            )
        elif health.disk_problem and not health.is_draining:
            yield Problem(
                "aggregator_disk_failed",
                health.node_id,
                f"{health.node_id} fails to store updates: {health.disk_problem}.",
                "Free space on its disk, or check its kernel log. Or stop it, and retire it with "
                f"`fedlap cluster drain {health.node_id}`.",
            )
        elif health.is_check_overdue:
            yield Problem(
                "range_checks_overdue",
                health.node_id,
                f"The uploads at {health.node_id} await the key holders' norm check, so none is counted.",
                f"Check the key holders, and the routes and firewalls from {health.node_id} to them.",
            )
        elif not health.is_live and not health.is_draining:
            yield Problem(
                "aggregator_unreachable",
                health.node_id,
                f"{health.node_id} does not answer the leader."
                + " Clients send its updates to the others." * has_accepting,
                "Start it. If it runs, check its log and the link from the leader to it."
                + f" Or retire it with `fedlap cluster drain {health.node_id}`." * has_accepting,
            )
