import pytest

from fedlap.issuer import reporter
from tests.issuer.fleet import Fleet
from tests.revocations.test_list import SERVERS, run_nodes
from tests.support.cluster import provision_cluster


@pytest.fixture
async def fleet(tmp_path, monkeypatch):
    monkeypatch.setattr(reporter, "INTERVAL_SECONDS", 0.1)
    provision_cluster(tmp_path)
    fleet = Fleet(tmp_path)
    async with run_nodes(tmp_path, *SERVERS):
        yield fleet
