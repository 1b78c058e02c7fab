"""The transfer of records to the collector."""

import os
import shutil

import pytest

from fedlap.operations.cluster.provisioning import load_authority
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.simulation.history import AssignmentReceived
from fedlap.simulation.history_files import History, HistoryWriter
from fedlap.simulation.host import collection
from fedlap.simulation.host.collection import RecordCollector, RecordSender
from fedlap.simulation.results import HOST_FILE_PREFIX, HostFinished, HostReady
from fedlap.simulation.run_directory import RunDirectory
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.cluster import reserve_port
from tests.support.scenarios import create_plan


@pytest.fixture
def plan(tmp_path, monkeypatch):
    monkeypatch.setattr(collection, "COLLECTOR_PORT", reserve_port())
    return create_plan(tmp_path)


@pytest.fixture
def runs(tmp_path, plan):
    """The directories of the collector, of the aggregators' host and of the fleet's host."""
    (tmp_path / "run" / "results").mkdir()
    return [RunDirectory(shutil.copytree(tmp_path / "run", tmp_path / str(index))) for index in range(3)]


async def test_stage_follows_the_hosts_and_a_lost_host_leaves_its_records(plan, runs, monkeypatch):
    collector = RecordCollector(runs[0], plan)
    server_host, fleet_host = (RecordSender(runs[index], plan, index) for index in (1, 2))
    writers = [HistoryWriter(run.results_directory, HOST_FILE_PREFIX) for run in runs]
    assignments = [AssignmentReceived(number, "phone-0", number) for number in range(2)]
    for index, writer in enumerate(writers):
        writer.flush_records(HostReady(0, index))
    assert await fleet_host.exchange_records() == "starting"

    async with collector.open_exchange(), server_host.open_exchange(), fleet_host.open_exchange():
        await server_host.exchange_records()
        assert await collector.exchange_records() == "starting"
        await fleet_host.exchange_records()
        assert await collector.exchange_records() == "ready"
        writers[2].flush_records(assignments[0])
        assert await fleet_host.exchange_records() == "ready"
        # A sender that missed a receipt sends the same bytes again.
        writers[2].flush_records(assignments[1])
        fleet_host._offsets.clear()
        await fleet_host.exchange_records()
        monkeypatch.setattr(collection, "_LOST_HOST_SECONDS", 0)
        assert await collector.exchange_records() == "phones_finished"
        writers[1].flush_records(HostFinished(1, 1))

    history = History(runs[0].results_directory)
    assert history.get_records(AssignmentReceived) == assignments
    assert history.get_records(HostFinished) == [HostFinished(1, 1)]


@pytest.mark.parametrize(
    ("has_token", "path", "expected_error"),
    [
        (False, "1/records/host-1.v1.jsonl", UnauthenticatedError),
        (True, "1/records/..%2Fplan.v1.jsonl", InvalidInputError),
        (True, "1/records/plan.json", InvalidInputError),
        (True, "7/records/host-1.v1.jsonl", InvalidInputError),
    ],
)
async def test_collector_accepts_only_records_of_the_run(plan, runs, has_token, path, expected_error):
    cluster_directory = runs[0].cluster_directory
    token = (cluster_directory / "collector.token").read_text() if has_token else "other"
    context = create_client_context(load_authority(cluster_directory).ca_certificate)
    url = f"https://{plan.host_addresses[0]}:{collection.COLLECTOR_PORT}/simulation/v1/hosts/{path}?offset=0"
    async with RecordCollector(runs[0], plan).open_exchange(), HttpClient(context, token) as http:
        with pytest.raises(expected_error):
            await http.request_json("PUT", url, [], timeout_seconds=30)
    assert os.listdir(runs[0].results_directory) == []
