"""The progress of a client whose large download starts again."""

import pytest

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.coordinator.scheduling.client_table import ClientState
from fedlap.coordinator.scheduling.invitations import Invitations
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from tests.coordinator.jobs import BLOCK_SIZE_BYTES, create_job

FILE_BYTES = range(10**9, 0, -(10**7))


def is_ever_stalled(field, byte_counts):
    """The client reports one of `byte_counts` per second."""
    invitations = Invitations(*create_job(), 0.0, FleetSample())
    for now, count in enumerate(byte_counts):
        invitations.record_reports([ClientReport("phone", CheckIn("job", 0, **{field: count}))], now)
        if ClientState.STALLED in invitations.classify_clients(0.0, now):
            return True
    return False


@pytest.mark.parametrize("field", ["loading_bytes", "pending_bytes"])
def test_download_that_replaces_a_discarded_file_is_progress(field):
    assert not is_ever_stalled(field, [*FILE_BYTES] * 3)


def test_endless_or_small_repetitions_are_no_progress():
    assert is_ever_stalled("loading_bytes", [*FILE_BYTES] * 4)
    assert is_ever_stalled("pending_bytes", [*range(BLOCK_SIZE_BYTES, 0, -(10**5))] * 2)
