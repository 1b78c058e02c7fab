"""A raw client accepts a 403 for its update only if the aggregator no longer assigns the ticket."""

import json

import pytest

from benchmarks.promise_check.http_requests import CheckError, Requester, Upload
from benchmarks.promise_check.raw_client import RawClient
from fedlap.operations.cluster.changes import create_cluster
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.transport.config import write_access_profile

UPDATE = Upload(1, "ticket", "0" * 64, b"payload")


@pytest.fixture
def send_update(tmp_path, monkeypatch):
    create_cluster(tmp_path / "cluster", "1", "1", 7400)
    write_access_profile(tmp_path / "raw.toml", create_access_profile(tmp_path / "cluster", "device", "raw"))

    def send_with_replies(message, tickets):
        def send_request(requester, method, *arguments):
            if method == "PUT":
                return 403, json.dumps({"message": message}).encode()
            return 200, json.dumps({"assignments": [{"ticket": ticket} for ticket in tickets]}).encode()

        monkeypatch.setattr(Requester, "send_request", send_request)
        return RawClient(tmp_path / "raw.toml", tmp_path, False)._send_update(
            UPDATE, url="https://aggregator"
        )

    return send_with_replies


def test_refusal_of_an_assigned_ticket_or_with_another_cause_is_an_error(send_update):
    message = "client raw is not in the cohort of round 1"
    assert send_update(message, ["other"]) == {"status": "replaced"}
    with pytest.raises(CheckError, match="assigns the ticket"):
        send_update(message, ["other", UPDATE.ticket])
    with pytest.raises(CheckError, match="403"):
        send_update("the token's role is not permitted", [])
