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


def start_idle_client(retry_after_seconds):
    driver = Driver(create_chain(0)).start()
    reply = CheckInReply(False, retry_after_seconds=retry_after_seconds, aggregators=AGGREGATORS)
    driver.end(ops.SendCheckIn, reply)
    return driver


@pytest.mark.parametrize(
    ("retry_after_seconds", "start_time", "expected_seconds"),
    [(3600, 600, [3000]), (3600, 4000, []), (3600, -(10**6), [5400]), (90, 10, [])],
)
def test_next_task_keeps_a_long_retry_time(retry_after_seconds, start_time, expected_seconds):
    driver = start_idle_client(retry_after_seconds)
    driver.now, driver.history = start_time, []
    driver.start()
    assert [item.seconds for item in driver.list_running(ops.Sleep)] == expected_seconds
    assert driver.list_actions(events.IdleStarted) == list(map(events.IdleStarted, expected_seconds))
    assert bool(driver.list_running(ops.SendCheckIn)) != bool(expected_seconds)


def test_change_of_availability_keeps_a_long_retry_time():
    driver = start_idle_client(3600)
    for driver.now, is_available in ((100, False), (200, True)):
        driver.feed(ops.AvailabilityChanged(is_available))
    assert driver.get_running(ops.Sleep).seconds == 3500 and not driver.list_running(ops.SendCheckIn)


@pytest.mark.parametrize("retry_after_seconds", [1, 30, 600])
@pytest.mark.parametrize("interval_count", [1, 10, 100])
def test_outage_does_not_raise_an_idle_clients_request_rate(retry_after_seconds, interval_count):
    driver, urls = start_idle_client(retry_after_seconds), []
    driver.wake()
    while driver.now <= interval_count * retry_after_seconds:
        urls.append(driver.get_running(ops.SendCheckIn).url)
        driver.end(ops.SendCheckIn, error=UnavailableError("connection refused"))
        driver.wake()
    assert 0 < len(urls) <= interval_count
    assert len(set(urls)) == min(len(urls), len(AGGREGATORS) + len(COORDINATOR_URLS))
