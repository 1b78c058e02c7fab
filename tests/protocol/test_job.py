import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor, create_schedule
from tests.coordinator.jobs import create_unplanned_job


@given(st.integers(2, 31), st.integers(1, 200), st.integers(0, 2**53))
def test_the_schedule_visits_each_block_once_per_pass_and_never_twice_in_a_row(
    block_count, round_count, seed
):
    schedule = create_schedule(block_count, round_count, seed)
    assert len(schedule) == round_count
    assert all(schedule[index] != schedule[index - 1] for index in range(1, round_count))
    for start in range(round_count - block_count + 1):
        assert sorted(schedule[start : start + block_count]) == list(range(block_count))


def test_overlap_needs_two_blocks():
    with pytest.raises(InvalidInputError, match="at least 2 blocks"):
        create_unplanned_job(block_count=1)
    assert create_unplanned_job(block_count=1, overlap=False)[0].get_base_version(5) == 4


def test_a_client_reads_a_descriptor_with_a_later_setting():
    descriptor = create_unplanned_job()[0]
    encoded = encode_message(descriptor).replace(b'"spec":{', b'"spec":{"later_setting":1,')
    assert b"later_setting" in encoded
    assert decode_message(encoded, JobDescriptor) == descriptor


@pytest.mark.parametrize(("settings", "expected_rate"), [({}, 1.0), ({"server_learning_rate": 0.9}, 0.9)])
def test_the_descriptor_holds_the_server_rate(settings, expected_rate):
    encoded = encode_message(create_unplanned_job(**settings)[0])
    assert json.loads(encoded)["spec"]["server_learning_rate"] == expected_rate
    assert decode_message(encoded, JobDescriptor).server_learning_rate == expected_rate
