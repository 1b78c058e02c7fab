"""The end of one job and the start of the next."""

import pytest
from msgspec.structs import replace

from fedlap.aggregator.check_in.replies import ReplyBuilder
from fedlap.client.state import operations as ops
from fedlap.protocol.announcements import AnnouncedJob, Announcement
from fedlap.protocol.device_messages import CheckInReply, JobAnnouncement, RecordPosition
from fedlap.protocol.encoding import compute_digest
from tests.client.machine import Driver, create_chain
from tests.client.test_privacy import ENROLMENT, create_private_chain, get_request, offer_every_round


def create_replies(chain, job_state: str = "running") -> ReplyBuilder:
    announcement = Announcement(
        position=RecordPosition(10**6, 0),
        number=1,
        jobs={chain.descriptor.job_id: AnnouncedJob(state=job_state, latest_version=chain.latest_version)},
    )
    return ReplyBuilder(announcement, chain, 0.0)


def start_final_download() -> Driver:
    driver = Driver(create_chain(3), stop_after_job=True).start()
    driver.announce(0)
    driver.manual_types += (ops.FetchBlob,)
    driver.announce(3, is_finished=True)
    assert driver.list_running(ops.FetchBlob)
    driver.manual_types = driver.manual_types[:-1]
    return driver


@pytest.mark.parametrize("is_killed", [False, True])
def test_interrupted_final_download_is_resumed(is_killed: bool) -> None:
    driver = start_final_download()
    if is_killed:
        driver.start()
    else:
        driver.feed(ops.AvailabilityChanged(False))
        driver.feed(ops.AvailabilityChanged(True))
    assert get_request(driver).is_invited
    driver.announce(3, is_finished=True)
    assert driver.stored_job.installed_version == 3 and driver.list_actions(ops.Exit) == [ops.Exit()]
    assert not get_request(driver.start()).is_invited


@pytest.mark.parametrize("is_invited_elsewhere", [False, True])
def test_stop_after_job_installs_the_final_version_of_a_job_that_ended_without_it(
    is_invited_elsewhere,
) -> None:
    driver = Driver(create_chain(3), stop_after_job=True).start()
    driver.announce(1)
    for _ in range(2):
        driver.end(ops.SendCheckIn, CheckInReply(False, open_job_ids=(driver.chain.descriptor.job_id,)))
        driver.wake()
        assert not get_request(driver).is_invited
    other_job = JobAnnouncement("next", "0" * 64, 0, "0" * 64) if is_invited_elsewhere else None
    driver.end(ops.SendCheckIn, CheckInReply(is_invited_elsewhere, job=other_job))
    assert not driver.list_started(ops.OpenChain)[1:]
    driver.wake()
    assert get_request(driver).is_invited
    driver.announce(3, is_finished=True)
    assert driver.stored_job.installed_version == 3 and driver.list_actions(ops.Exit) == [ops.Exit()]

    driver.start().end(ops.SendCheckIn, CheckInReply(False))
    driver.wake()
    assert not get_request(driver).is_invited


def test_stop_after_job_fails_once_if_another_job_hides_the_final_version() -> None:
    driver = start_final_download()
    driver.chain = create_chain(0, job_id="next")
    driver.manual_types += (ops.OpenChain,)
    driver.start().announce(0, {1: None}, position=(2, 0))
    assert ["replaced job" in str(item.error) for item in driver.list_actions(ops.Exit)] == [True]
    driver.history, driver.manual_types = [], driver.manual_types[:-1]
    driver.start().announce(0, {1: None}, position=(2, 0))
    assert not driver.list_actions(ops.Exit) and driver.list_running(ops.TrainRound)


@pytest.mark.parametrize("job_state", ["running", "ended"])
def test_restarted_client_with_a_spent_budget_exits_only_while_its_job_runs(job_state: str) -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT, stop_after_job=True)
    offer_every_round(driver)
    driver.history, replies = [], create_replies(driver.chain, job_state)
    request = replies.normalise_check_in(get_request(driver.start()))
    driver.end(ops.SendCheckIn, replies.create_uninvited_reply(request, 1.0))
    assert driver.list_actions(ops.Exit) == [ops.Exit()] * (job_state == "running")


def test_spent_budget_is_no_refusal_until_the_last_paid_round_is_committed() -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT, stop_after_job=True)
    last_round = offer_every_round(driver)[-1]
    driver.history, request = [], get_request(driver.start())
    replies = create_replies(driver.chain)
    for version, is_available in ((last_round, False), (last_round - 1, True)):
        replies.job = replace(replies.job, latest_version=version)
        check_in = replies.normalise_check_in(request)
        assert (check_in.is_available, check_in.refusal is None) == (is_available, is_available)
    driver.machine.job.is_announced = True
    driver.end(ops.SendCheckIn, replies.create_uninvited_reply(request, 1.0))
    assert not driver.list_actions(ops.Exit)


def test_client_without_examples_for_one_job_is_available_for_the_next() -> None:
    driver = Driver(create_chain(0))
    driver.example_count = 0
    driver.start().announce(0)
    driver.uninvite()
    driver.wake()
    request, next_chain = get_request(driver), create_chain(0, job_id="next")
    assert not create_replies(driver.chain).normalise_check_in(request).is_available
    assert create_replies(next_chain).normalise_check_in(request).is_available
    driver.chain, driver.example_count = next_chain, 10
    driver.announce(0, {1: None}, position=(2, 0))
    assert driver.train_round() == 1


def test_blobs_of_the_previous_job_are_deleted_before_the_first_download() -> None:
    driver = Driver(create_chain(8), installed_version=8).start()
    driver.chain = create_chain(0, job_id="next")
    shared_digest = compute_digest(b"block 0")
    driver.blobs |= {driver.chain.descriptor_digest, shared_digest}
    driver.manual_types += (ops.FetchBlob,)
    driver.announce(0, position=(2, 0))
    assert driver.list_running(ops.FetchBlob)
    assert driver.blobs == {driver.chain.descriptor_digest, shared_digest}
