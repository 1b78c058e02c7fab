"""One real cluster for all client tests. Each test runs its own job on it."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedlap.client.state.assignments import Assignments
from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.errors import FedlapError
from tests.client.job import TinyJob
from tests.support.cluster import LocalCluster, run_cluster


@pytest.fixture(scope="package")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    compile_kernels()
    stack = contextlib.AsyncExitStack()
    # The nodes are processes, so the loop that starts them need not run during the tests.
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        yield runner.run(stack.enter_async_context(run_cluster(tmp_path_factory.mktemp("cluster"), 1, 2)))
        runner.run(stack.aclose())


@pytest.fixture
async def job(cluster: LocalCluster, tmp_path: Path) -> AsyncIterator[TinyJob]:
    job = TinyJob(cluster, tmp_path, f"job-{secrets.token_hex(4)}")
    async with job.operator:
        yield job
        with contextlib.suppress(FedlapError):
            await job.operator.control_job(job.job_id, "cancel")


@pytest.fixture
def ignore_deadlines(monkeypatch: pytest.MonkeyPatch) -> None:
    """A pause makes a client shorten or skip a round, and only the oldest round's deadline is extended."""
    replace_assignments = Assignments.replace_assignments

    def remove_deadlines(self, assignments, now):
        return replace_assignments(self, [replace(item, deadline_seconds=None) for item in assignments], now)

    monkeypatch.setattr(Assignments, "replace_assignments", remove_deadlines)
