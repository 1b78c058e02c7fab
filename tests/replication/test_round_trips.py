"""The measurement of round-trip times, which conftest.py replaces in this directory's other tests."""

import asyncio
from types import SimpleNamespace

import pytest

from fedlap.replication.messages import EMPTY_RECORD, Query
from fedlap.replication.network import HttpNetwork
from fedlap.storage.blobs import BlobStore
from tests.replication.simulation.run import run_in_virtual_time


@pytest.fixture
def fix_round_trip_times():
    """Override the autouse fixture of conftest.py."""


def test_round_trip_time_is_the_minimum_of_a_peers_recent_requests(tmp_path):
    async def request_json(*arguments, **options):
        await asyncio.sleep(delays.pop())
        return SimpleNamespace(record=EMPTY_RECORD)

    def measure_round_trip(*request_seconds):
        delays.extend(reversed(request_seconds))
        while delays:
            run_in_virtual_time(network.send_request("b", Query()))
        return network.get_round_trip_seconds("b")

    peers = [SimpleNamespace(node_id=name, url=name, replication_url=name) for name in "abc"]
    config, delays = SimpleNamespace(node_id="a", coordinators=peers), []
    node = SimpleNamespace(config=config, http=SimpleNamespace(request_json=request_json))
    network = HttpNetwork(node, BlobStore(tmp_path, is_durable=False))

    assert measure_round_trip() == 0.0
    assert measure_round_trip(0.5, 0.002, 0.5) == pytest.approx(0.002, abs=1e-4)
    assert measure_round_trip(*[0.15] * 64) == pytest.approx(0.15, abs=1e-4)
    assert network.get_round_trip_seconds("c") == 0.0
