import pytest

from fedlap.replication.network import HttpNetwork


@pytest.fixture(autouse=True)
def fix_round_trip_times(monkeypatch):
    """A loaded machine exceeds MIN_DISTANT_SECONDS, and blobs then arrive without a download."""
    monkeypatch.setattr(HttpNetwork, "get_round_trip_seconds", lambda network, peer_id: 0.001)
