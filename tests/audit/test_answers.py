"""The audit of "received" answers to defective updates."""

from types import SimpleNamespace

import pytest

from fedlap.simulation.audit.counting import check_answers
from fedlap.simulation.history import UploadAnswered


@pytest.mark.parametrize(
    ("start_time", "round_number", "aggregator_id", "defect", "is_violation"),
    [
        (1.0, 1, "aggregator-1", None, False),
        (7.0, 1, "aggregator-1", None, True),
        (1.0, 2, "aggregator-1", None, True),
        (1.0, 1, "aggregator-2", None, True),
        (1.0, 1, "aggregator-1", "base", True),
    ],
)
def test_defective_update_may_be_received_only_where_an_earlier_valid_one_is_held(
    start_time, round_number, aggregator_id, defect, is_violation
):
    answers = [
        UploadAnswered(
            start_time + 1, "phone", start_time, round_number, "other", aggregator_id, "failed", 9
        ),
        UploadAnswered(6.0, "phone", 5.0, 1, "defective", "aggregator-1", "received", 9),
    ]
    defects = {"other": defect, "defective": "length"}
    ledger = SimpleNamespace(
        list_rounds=list,
        updates={("phone", digest): SimpleNamespace(defect=item) for digest, item in defects.items()},
        job=SimpleNamespace(get_base_version=lambda number: 0),
    )
    violations = list(check_answers(ledger, SimpleNamespace(get_records=lambda _: answers), {}, 0.0))
    assert [item.promise for item in violations] == ["P2"] * is_violation
