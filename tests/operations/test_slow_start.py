"""`cluster up` does not stop nodes that are slow to start."""

import asyncio
import contextlib
import functools

from fedlap.operations.cluster.processes import NodeProcesses, run_local_cluster
from tests.support.cluster import provision_cluster, wait_until


async def test_local_cluster_becomes_ready_after_its_timeout(tmp_path, monkeypatch):
    provision_cluster(tmp_path, 1, 1)
    wait_until_ready = functools.partialmethod(NodeProcesses.wait_until_ready, timeout_seconds=0.1)
    monkeypatch.setattr(NodeProcesses, "wait_until_ready", wait_until_ready)
    lines = []
    task = asyncio.create_task(run_local_cluster(tmp_path, lines.append))
    try:
        await wait_until(lambda: task.done() or any("is ready" in line for line in lines))
        assert not task.done() and any("still waiting" in line for line in lines)
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
