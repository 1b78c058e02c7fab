"""list_resyncs, with which tests on real servers assert that no resync has happened."""

from types import SimpleNamespace

import pytest

from fedlap.client import events
from fedlap.protocol.device_messages import UploadReply
from tests.support.clients import list_resyncs

RESYNC = events.ResyncStarted("stale", (2,))


def create_history(*statuses, committed_version=5):
    """Each status answers a request for the update of round 5 and block 2. None is a lost answer."""
    update = SimpleNamespace(round=5, block=2)
    return [
        events.JobOpened("job", committed_version, committed_version),
        *(events.UploadEnded(update, "a", 0, status and UploadReply(status, "i0")) for status in statuses),
    ]


@pytest.mark.parametrize("status", [None, "partial"])
def test_unknown_outcome_excuses_one_resync_of_its_block(status):
    other_resyncs = [events.ResyncStarted("stale", (1,)), events.ResyncStarted("checksum", (2,))]
    assert list_resyncs([*create_history(status), *other_resyncs, RESYNC]) == other_resyncs
    assert list_resyncs([*create_history(status), RESYNC, RESYNC]) == [RESYNC]


@pytest.mark.parametrize("status", ["counted", "stale", "round_closed", "invalid", "received"])
def test_answered_update_excuses_no_resync(status):
    assert list_resyncs([*create_history(None, status), RESYNC]) == [RESYNC]


def test_lost_request_before_the_commit_excuses_no_resync():
    assert list_resyncs([*create_history(None, committed_version=4), RESYNC]) == [RESYNC]
