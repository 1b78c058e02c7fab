"""The rolling restart of docs/operations.md.

Every host follows the same order, and restarts its own servers. Metrics show it the others' restarts.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from fedlap.operations.cluster.diagnosis import ClusterReport, list_node_rows
from fedlap.simulation.host.job_monitor import JobMonitor
from fedlap.simulation.scenario.plan import ServerPlan

_POLL_SECONDS = 0.2
_SERVING_STATES = ("leader", "follower", "live")


async def restart_in_turn(
    targets: Sequence[ServerPlan],
    monitor: JobMonitor,
    restart_if_local: Callable[[str], Awaitable[None]],
    delay_seconds: float,
) -> None:
    """Restart the `targets` that are running. All hosts must have listed those within `delay_seconds`."""
    start_times = await asyncio.gather(*map(monitor.read_start_time, targets))
    faulty_ids = _list_faulty_ids(await monitor.diagnose_cluster())
    await asyncio.sleep(delay_seconds)
    for target, start_time in zip(targets, start_times, strict=True):
        if start_time is None:
            continue
        await restart_if_local(target.node_id)
        while await monitor.read_start_time(target) in (None, start_time) or not _may_continue(
            await monitor.diagnose_cluster(), target.node_id, faulty_ids
        ):
            await asyncio.sleep(_POLL_SECONDS)


def _list_faulty_ids(report: ClusterReport) -> set[str | None]:
    """Return the nodes that have a problem. None stands for the whole cluster."""
    return {problem.node_id for problem in report.problems}


def _may_continue(report: ClusterReport, node_id: str, earlier_faulty_ids: set[str | None]) -> bool:
    is_serving = any(
        row.node_id == node_id and row.state in _SERVING_STATES for row in list_node_rows(report)
    )
    return is_serving and report.leader_id is not None and _list_faulty_ids(report) <= earlier_faulty_ids
