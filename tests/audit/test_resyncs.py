"""The audit of the resync after a "stale" answer."""

from types import SimpleNamespace

import pytest

from fedlap.simulation.audit.phones import check_resyncs
from fedlap.simulation.history import DownloadFinished, RoundTrained, UploadAnswered

CREATION_TIME, ANSWER_TIME, TRAINING_TIME = 2.0, 6.0, 8.0


def list_violated_promises(download_time, block=0, earlier_training_time=1.0):
    """The phone's update of block 0 is answered "stale" at ANSWER_TIME, and it trains at TRAINING_TIME."""
    records = [
        UploadAnswered(ANSWER_TIME, "phone", ANSWER_TIME - 1, 1, "digest", "aggregator-1", "stale", 0),
        DownloadFinished(download_time, "phone", download_time - 0.1, 9, block),
        RoundTrained(earlier_training_time + 0.5, "phone", earlier_training_time, 2, 4, (), ""),
        RoundTrained(TRAINING_TIME + 0.5, "phone", TRAINING_TIME, 5, 4, (), ""),
    ]
    ledger = SimpleNamespace(
        updates={("phone", "digest"): SimpleNamespace(time=CREATION_TIME)},
        job=SimpleNamespace(schedule=(0, 1)),
    )
    history = SimpleNamespace(get_records=lambda kind: [item for item in records if isinstance(item, kind)])
    return [violation.promise for violation in check_resyncs(ledger, history)]


def test_resync_of_a_restarted_phone_may_finish_before_the_answer_to_its_query():
    assert list_violated_promises(ANSWER_TIME - 0.1) == []


def test_resync_between_the_answer_and_the_next_round_passes():
    assert list_violated_promises(ANSWER_TIME + 1) == []


@pytest.mark.parametrize(
    "arguments",
    [
        {"download_time": CREATION_TIME - 0.1},
        {"download_time": ANSWER_TIME - 2, "earlier_training_time": ANSWER_TIME - 1},
        {"download_time": ANSWER_TIME - 0.1, "block": 1},
        {"download_time": ANSWER_TIME - 0.1, "block": None},
        {"download_time": TRAINING_TIME + 0.1},
    ],
    ids=["before_the_update", "before_another_round", "other_block", "patch", "after_the_next_round"],
)
def test_other_download_is_no_resync(arguments):
    assert list_violated_promises(**arguments) == ["P4"]
