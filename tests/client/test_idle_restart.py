"""A client that its application ends while it is idle."""

import pytest
from msgspec.structs import replace

from fedlap.client import events
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import CheckInReply, RecordPosition
from fedlap.protocol.errors import UnavailableError
from tests.client.machine import AGGREGATORS, COORDINATOR_URLS, Driver, create_chain


@pytest.fixture
def idle_driver():
    driver = Driver(create_chain(0)).start()
    reply = CheckInReply(False, RecordPosition(1, 1), retry_after_seconds=90, aggregators=AGGREGATORS)
    driver.end(ops.SendCheckIn, reply)
    return driver


def test_idle_client_reports_the_time_until_its_next_check_in(idle_driver):
    assert idle_driver.list_actions(events.IdleStarted) == [events.IdleStarted(90)]


def test_restarted_client_asks_a_coordinator_only_after_its_aggregator_fails(idle_driver):
    assert idle_driver.start().get_running(ops.SendCheckIn).url in {item.url for item in AGGREGATORS}
    idle_driver.end(ops.SendCheckIn, error=UnavailableError("connection refused"))
    assert idle_driver.get_running(ops.SendCheckIn).url in COORDINATOR_URLS


def test_token_is_not_sent_to_an_aggregator_of_a_previous_profile(idle_driver):
    idle_driver.record = replace(idle_driver.record, check_in_route=("https://other", AGGREGATORS[0].url))
    assert idle_driver.start().get_running(ops.SendCheckIn).url in COORDINATOR_URLS
