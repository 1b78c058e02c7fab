"""A stale update is followed by a resync before the next round, whether or not its answer arrives."""

import pytest
from msgspec.structs import replace

from fedlap.client import events
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.errors import UnavailableError
from tests.client.machine import AGGREGATORS, Driver, create_chain
from tests.client.test_concurrent_jobs import OPEN_JOBS, confirm_receipt, invite_client

CHAIN = create_chain(12)
TIMEOUT = UnavailableError("the upload made no progress")


@pytest.fixture
def driver():
    """A client whose update of round 5 is in flight."""
    driver = Driver(CHAIN, installed_version=4).start()
    driver.announce(4, {5: None})
    driver.train_round()
    driver.history = driver.list_actions(ops.LimitTraining)
    return driver


def assert_next_round_starts(driver, is_resynced):
    *resyncs, start = driver.list_actions(events.ResyncFinished | events.TrainingStarted)
    assert [item.blocks for item in resyncs] == [(CHAIN.descriptor.get_block(5),)] * is_resynced
    assert start.round == 7 and not driver.updates
    assert not driver.record.stale_blocks and not driver.record.unanswered_rounds


def answer_query(driver, status):
    assert not driver.list_started(ops.TrainRound) and not driver.get_running(ops.SendUpdate).ranges
    driver.end(ops.SendUpdate, UploadReply(status, "i0"))


@pytest.mark.parametrize("status", ["counted", "round_closed", "stale"])
def test_answer_that_follows_the_commit_decides(driver, status):
    request = driver.get_running(ops.SendUpdate)
    driver.announce(5, {7: None})
    assert driver.get_running(ops.SendUpdate) is request and not driver.list_started(ops.TrainRound)
    driver.end(ops.SendUpdate, UploadReply(status, "i0"))
    assert_next_round_starts(driver, status == "stale")


@pytest.mark.parametrize("status", ["counted", "stale", "round_closed", "partial"])
def test_overdue_answer_is_replaced_by_a_query(driver, status):
    driver.announce(5, {7: None})
    driver.now += 60
    driver.announce(5, {7: None})
    answer_query(driver, status)
    assert_next_round_starts(driver, status != "counted")


def test_update_whose_outcome_is_unavailable_counts_as_stale(driver):
    driver.announce(5, {7: None})
    for _ in range(2):
        driver.end(ops.SendUpdate, error=TIMEOUT)
    assert_next_round_starts(driver, True)


@pytest.mark.parametrize("status", ["counted", "stale"])
def test_receipt_does_not_settle_an_earlier_request_that_may_still_arrive(driver, status):
    driver.end(ops.SendUpdate, error=TIMEOUT)
    confirm_receipt(driver)
    driver.announce(5, {7: None})
    answer_query(driver, status)
    assert_next_round_starts(driver, status == "stale")


def test_receipt_of_an_aggregator_that_the_commit_omits_is_not_trusted(driver):
    confirm_receipt(driver)
    driver.announce(5, {7: None}, aggregators=tuple(replace(item, incarnation="new") for item in AGGREGATORS))
    answer_query(driver, "stale")
    assert_next_round_starts(driver, True)


def test_received_update_costs_no_further_request(driver):
    confirm_receipt(driver)
    driver.announce(5, {7: None})
    assert not driver.list_started(ops.SendUpdate)
    assert_next_round_starts(driver, False)


@pytest.mark.parametrize("status", ["counted", "stale", None], ids=["counted", "stale", "lost_file"])
@pytest.mark.parametrize("interruption", ["kill", "unplugging", "other_job"])
def test_interrupted_upload_is_settled_before_the_next_round(driver, interruption, status):
    if interruption == "unplugging":
        driver.feed(ops.AvailabilityChanged(False))
        driver.uninvite()
        driver.feed(ops.AvailabilityChanged(True))
    else:
        driver.start()
    if interruption == "other_job":
        invite_client(driver, create_chain(0, job_id="second"))
        driver.start()
    if status is None:
        driver.updates.clear()
    invite_client(driver, create_chain(5), {7: None})
    if status is not None:
        answer_query(driver, status)
    assert_next_round_starts(driver, status != "counted")


def test_no_byte_is_sent_before_the_round_is_in_the_durable_record(driver):
    confirm_receipt(driver)
    driver.announce(5, {7: None})
    driver.manual_types += (ops.SaveRecord,)
    driver.train_round()
    assert not driver.list_running(ops.SendUpdate)
    driver.complete(driver.get_running(ops.SaveRecord))
    assert driver.record.unanswered_rounds == {7} and driver.list_running(ops.SendUpdate)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("answer_time", ["change_of_job", "other_job", "start", "return"])
@pytest.mark.parametrize("status", ["stale", "counted"])
def test_background_answer_reaches_a_job_that_the_client_has_left(driver, status, answer_time, is_restarted):
    answer = ops.UploadAnswered(driver.get_running(ops.SendUpdate).update, UploadReply(status, "i0"))

    def answer_during(operation_type, start_operation):
        driver.manual_types += (operation_type,)
        start_operation()
        driver.feed(answer)
        driver.manual_types = driver.manual_types[:-1]
        driver.complete(driver.get_running(operation_type))

    def announce_job(chain):
        driver.chain = chain
        driver.wake()
        driver.announce(chain.latest_version, **OPEN_JOBS)

    confirm_receipt(driver)
    driver.announce(5)
    second_chain = create_chain(0, job_id="second")
    if answer_time == "change_of_job":
        answer_during(ops.OpenChain, lambda: announce_job(second_chain))
    invite_client(driver, second_chain)
    if answer_time == "other_job":
        driver.feed(answer)
    elif answer_time == "start":
        answer_during(ops.LoadState, driver.start)
    elif answer_time == "return":
        answer_during(ops.OpenChain, lambda: announce_job(create_chain(5)))
    if is_restarted and answer_time != "return":
        driver.start()
    invite_client(driver, create_chain(5), {7: None})
    assert_next_round_starts(driver, status == "stale")


def test_background_answer_during_the_start_reaches_the_stored_job(driver):
    update = driver.get_running(ops.SendUpdate).update
    confirm_receipt(driver)
    driver.announce(5)
    driver.manual_types += (ops.LoadState,)
    driver.start().feed(ops.UploadAnswered(update, UploadReply("stale", "i0")))
    driver.complete(driver.get_running(ops.LoadState))
    invite_client(driver, create_chain(5), {7: None})
    assert_next_round_starts(driver, True)


@pytest.mark.parametrize("may_send", [False, True])
@pytest.mark.parametrize("interruption", ["kill", "other_job"])
def test_interrupted_save_counts_as_stale_if_the_store_may_send_the_update(interruption, may_send):
    driver = Driver(CHAIN, installed_version=4, has_background_uploads=may_send).start()
    driver.manual_types += (ops.SaveUpdate,)
    driver.announce(4, {5: None})
    driver.train_round()
    assert driver.list_running(ops.SaveUpdate) and (5 in driver.record.unanswered_rounds) == may_send
    driver.history = driver.list_actions(ops.LimitTraining)
    if interruption == "kill":
        driver.start()
    else:
        invite_client(driver, create_chain(0, job_id="second"))
        driver.now += 3600
        invite_client(driver, create_chain(0, job_id="second"))
        assert driver.list_actions(events.JobOpened)[-1].job_id == "second"
    invite_client(driver, create_chain(5), {7: None})
    assert_next_round_starts(driver, may_send)
