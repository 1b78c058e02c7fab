"""An aggregator that answers the leader but blocks rounds is evicted, and readmitted when it recovers."""

import asyncio
import contextlib
from urllib.parse import urlsplit

import pytest

from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.seal_messages import REDUCE_PATH
from fedlap.transport.http_client import HttpClient
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation
from tests.deterministic.hosts import get_current_host

SETTINGS = Settings(
    key_holder_count=3, rounds=1000, train_seconds=2.0, clients_per_round=6, aggregator_count=2
)


class FaultyNetwork:
    """Fails the nodes' requests by (source, target), and the reads of sums by (source, "disk")."""

    def __init__(self, monkeypatch):
        self.faults = {}
        self.reducer_id = None
        """The aggregator that last fetched the other one's sums. A seal does not use the opposite link."""
        send_request, read_sums = HttpClient.request, OpenRound.read_sums

        @contextlib.asynccontextmanager
        async def send_faulty_request(http, method, url, **options):
            source_id, target = get_current_host().name, urlsplit(str(url))
            if target.path == REDUCE_PATH and source_id.startswith("coordinator"):
                self.reducer_id = target.hostname
            if self.faults.get((source_id, target.hostname)) == "refused":
                raise UnavailableError("connection refused")
            await self.wait_for_repair((source_id, target.hostname))
            async with send_request(http, method, url, **options) as response:
                yield response

        async def read_faulty_sums(open_round, *arguments):
            await self.wait_for_repair((get_current_host().name, "disk"))
            return await read_sums(open_round, *arguments)

        monkeypatch.setattr(HttpClient, "request", send_faulty_request)
        monkeypatch.setattr(OpenRound, "read_sums", read_faulty_sums)

    async def wait_for_repair(self, link):
        while link in self.faults:
            await asyncio.sleep(0.02)


async def wait_for_problems(cluster, has_problems):
    async with asyncio.timeout(120.0):
        while bool(problems := (await cluster.diagnose()).problems) != has_problems:
            await asyncio.sleep(0.05)
    return problems


async def wait_for_commits(cluster):
    await cluster.wait_for_version(cluster.checker.get_announced_version(JOB_ID) + 3)


@pytest.mark.parametrize("seed", [0, 1])
def test_rounds_continue_through_each_partial_failure_and_the_aggregator_returns(seed, monkeypatch):
    monkeypatch.setattr("fedlap.coordinator.links.monitor._MAX_READMISSION_TIMEOUTS", 1)
    network = FaultyNetwork(monkeypatch)

    async def run_schedule(cluster):
        await cluster.start()
        await wait_for_commits(cluster)
        first = network.reducer_id
        (second,) = {host.name for host in cluster.list_hosts("aggregator")} - {first}
        for faults, expected_ids in (
            ({(first, second): "refused"}, {first}),
            ({(first, second): "dropped", (second, first): "dropped"}, {first, second}),
            ({(second, "disk"): "blocked"}, {second}),
            ({(first, host.name): "refused" for host in cluster.list_hosts("key-holder")}, {first}),
        ):
            network.faults = faults
            (problem,) = await wait_for_problems(cluster, has_problems=True)
            assert (problem.code, problem.node_id in expected_ids) == ("aggregator_evicted", True)
            assert "requests from" in problem.message
            await wait_for_commits(cluster)
            network.faults = {}
            await wait_for_problems(cluster, has_problems=False)

    assert not run_simulation(run_schedule, seed, SETTINGS).checker.violations
