"""Planned removal of an aggregator from the upload path."""

import asyncio
import math
import time
from collections.abc import Callable

from fedlap.operations.cluster.diagnosis import diagnose_cluster
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ConflictError, NotFoundError, UnavailableError
from fedlap.protocol.operator_messages import AggregatorHealth, JobStatus
from fedlap.protocol.wording import format_count

_POLL_SECONDS = 0.2
# An aggregator keeps its updates through a pause, and a new leader needs a moment to reach it.
_UNREACHABLE_TIMEOUT_SECONDS = 10.0
_LEADER_TIMEOUT_SECONDS = 30.0
_MAX_OVERDUE_SECONDS = 600.0


async def drain_aggregator(client: OperatorClient, node_id: str, report: Callable[[str], None]) -> None:
    """Mark `node_id` as draining, and return once waiting longer would spare no client an upload.

    The last call of `report` says why: the node holds no updates, is unreachable or evicted, or the jobs
    of its updates do not commit.
    """
    aggregators = await _list_aggregators(client)
    if node_id not in aggregators:
        raise NotFoundError(f"the leader knows no aggregator {node_id!r}; it knows {', '.join(aggregators)}")
    if aggregators[node_id].is_live and not any(
        health.is_live and not health.is_draining
        for health in aggregators.values()
        if health.node_id != node_id
    ):
        raise ConflictError(f"{node_id} is the only aggregator that takes uploads; add another one first")
    await client.drain_aggregator(node_id)
    report(await _wait_for_updates(client, node_id, report))


async def _wait_for_updates(client: OperatorClient, node_id: str, report: Callable[[str], None]) -> str:
    """Return the outcome."""
    reported_count, unreachable_since = 0, math.inf
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        health = (await _list_aggregators(client)).get(node_id)
        if health is not None and health.eviction_reason:
            return f"{node_id} is evicted, so clients send its updates again. It can be stopped."
        if health is None or not health.is_live:
            unreachable_since = min(unreachable_since, time.monotonic())
            if time.monotonic() > unreachable_since + _UNREACHABLE_TIMEOUT_SECONDS:
                return (
                    f"{node_id} does not answer the leader, so clients send again whatever it held. "
                    "It gets no uploads until `fedlap cluster undrain`."
                )
            continue
        unreachable_since, held_count = math.inf, health.held_update_count
        if not (held_count or health.spool_bytes):
            return f"{node_id} holds no updates and can be stopped."
        jobs = [job for job in (await client.list_jobs()).jobs if job.job_id in health.held_job_ids]
        obstacles = [f"job {job.job_id} {obstacle}" for job in jobs if (obstacle := _find_obstacle(job))]
        if jobs and len(obstacles) == len(jobs):
            return (
                f"{node_id} holds {format_count(held_count, 'complete update')}, but "
                f"{', and '.join(obstacles)}. If it stops before their commit, clients send them again."
            )
        if held_count != reported_count:
            reported_count = held_count
            report(f"{node_id} holds {format_count(reported_count, 'update')} of open rounds.")


def _find_obstacle(job: JobStatus) -> str | None:
    """Return why no commit of `job` can be expected."""
    if job.phase == "paused":
        return "is paused"
    if job.progress is None or not job.progress.is_overdue:
        return None
    if job.progress.lacks_clients or job.reason_code == "below_min_updates":
        return "lacks clients"
    is_halted = job.progress.wait_seconds > job.progress.max_wait_seconds + _MAX_OVERDUE_SECONDS
    return f"does not commit ({job.reason})" if is_halted else None


async def _list_aggregators(client: OperatorClient) -> dict[str, AggregatorHealth]:
    """Return the list of a leader. It may fail between the two requests."""
    deadline = time.monotonic() + _LEADER_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        await client.list_jobs()  # Waits for a leader.
        report = diagnose_cluster(await client.get_node_statuses())
        if report.leader_id is not None:
            return {health.node_id: health for health in report.aggregators}
        await asyncio.sleep(_POLL_SECONDS)
    raise UnavailableError(f"no leader gave its status within {_LEADER_TIMEOUT_SECONDS:g} s")
