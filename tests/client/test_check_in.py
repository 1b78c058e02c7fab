"""The state machine's check-ins: the choice of server, the order of replies, and refusals."""

import errno

import pytest

from fedlap.client import ModelLoadError, events
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import CheckInReply, LinkRates, RecordPosition
from fedlap.protocol.errors import (
    ForbiddenError,
    IntegrityError,
    InvalidInputError,
    UnauthenticatedError,
    UnavailableError,
)
from fedlap.protocol.privacy import Enrolment
from tests.client.machine import AGGREGATORS, COORDINATOR_URLS, Driver, create_chain


def get_request(driver: Driver):
    return driver.get_running(ops.SendCheckIn).request


def test_first_contact_follows_the_redirect_and_polls_there_with_the_tag() -> None:
    driver = Driver(create_chain(5)).start()
    driver.end(ops.SendCheckIn, error=UnavailableError("not here", leader_url=AGGREGATORS[1].url))
    driver.announce(5)
    poll = driver.get_running(ops.SendCheckIn)
    assert (poll.url, poll.request.state_tag) == (AGGREGATORS[1].url, "tag-5")
    assert 0 < poll.request.wait_seconds < poll.timeout_seconds


def test_a_client_leaves_a_server_that_is_not_listed() -> None:
    driver = Driver(create_chain(5)).start()
    driver.end(ops.SendCheckIn, error=UnavailableError("not here", leader_url="https://evicted"))
    driver.announce(5)
    assert driver.get_running(ops.SendCheckIn).url in [item.url for item in AGGREGATORS]


def test_every_server_is_asked_once_before_a_backoff() -> None:
    driver = Driver(create_chain(5)).start()
    driver.announce(5)
    urls = []
    while driver.list_running(ops.SendCheckIn):
        urls.append(driver.get_running(ops.SendCheckIn).url)
        driver.end(ops.SendCheckIn, error=UnavailableError("down"))
    assert sorted(urls) == [*(item.url for item in AGGREGATORS), *COORDINATOR_URLS]
    driver.wake()
    assert (get_request(driver).is_invited, get_request(driver).wait_seconds) == (True, 0)


def test_refused_token_ends_the_client() -> None:
    driver = Driver(create_chain(0)).start()
    with pytest.raises(UnauthenticatedError, match="revoked"):
        for _ in COORDINATOR_URLS:
            driver.end(ops.SendCheckIn, error=UnauthenticatedError("revoked"))


@pytest.mark.parametrize("error_type", [UnauthenticatedError, ForbiddenError, InvalidInputError])
def test_one_servers_refusal_does_not_end_the_client(error_type) -> None:
    driver = Driver(create_chain(0)).start()
    driver.announce(0)
    refusing_url = driver.get_running(ops.SendCheckIn).url
    for _ in range(20):
        is_refusing = driver.get_running(ops.SendCheckIn).url == refusing_url
        driver.end(ops.SendCheckIn, error=(error_type if is_refusing else UnavailableError)("refused"))
        driver.wake()
    driver.announce(0, {1: None})
    assert driver.train_round() == 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_former_leader_that_announces_a_replaced_job_is_ignored(is_restarted: bool) -> None:
    old_chain, new_chain = create_chain(19, job_id="old"), create_chain(5, job_id="new")
    driver = Driver(old_chain).start()
    driver.announce(19, position=(1, 40))
    driver.chain = new_chain
    driver.announce(5, position=(2, 3))
    assert driver.stored_job.chain.digests == new_chain.digests
    if is_restarted:
        driver.start()
    driver.chain, driver.history = old_chain, []
    url = driver.get_running(ops.SendCheckIn).url
    driver.announce(3, position=(1, 41))
    (start,) = [action for action in driver.history if not isinstance(action, ops.Cancel)]
    assert start.operation.url != url and start.operation.request.job_id == "new"


def test_nothing_is_installed_before_the_position_is_durable() -> None:
    driver = Driver(create_chain(1)).start()
    driver.manual_types += (ops.SaveRecord,)
    driver.announce(1)
    assert driver.list_started(ops.FetchBlob) and driver.stored_job.installed_version == 0
    driver.complete(driver.get_running(ops.SaveRecord))
    assert driver.stored_job.installed_version == 1


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("settings", [{"local_steps": 7}, {"patch_bits": 2.0}], ids=["id", "descriptor"])
def test_older_cluster_is_joined_although_its_job_resembles_the_stored_one(settings, is_restarted) -> None:
    driver = Driver(create_chain(9)).start()
    driver.announce(9, {10: None}, position=(7, 1, "first"))
    driver.train_round()
    driver.start().end(ops.SendCheckIn, CheckInReply(False, RecordPosition(1, 0, "second")))
    driver.chain, driver.history = create_chain(2, **settings), []
    (driver.start() if is_restarted else driver).wake()
    driver.announce(2, {3: None}, position=(1, 1, "second"))
    assert driver.stored_job.chain.digests == driver.chain.digests and not driver.record.has_foreign_job
    assert not driver.list_started(ops.SendUpdate) and driver.train_round() == 3


def test_first_reply_of_another_cluster_may_announce_the_stored_descriptor_at_a_lower_version() -> None:
    driver = Driver(create_chain(9)).start()
    driver.announce(9, position=(7, 1, "first"))
    driver.chain = create_chain(2, patch_bits=2.0)
    for _ in range(2):
        driver.announce(2, position=(1, 1, "second"))
    assert driver.stored_job.chain.digests == driver.chain.digests


@pytest.mark.parametrize("has_leader", [False, True])
def test_another_lineage_is_followed_at_any_position_but_only_from_a_server_with_a_leader(has_leader) -> None:
    driver = Driver(create_chain(9)).start()
    driver.announce(9, position=(7, 1, "cluster", "restored"))
    position = RecordPosition(1, 0, "cluster", "original")
    driver.end(ops.SendCheckIn, CheckInReply(False, position, has_leader=has_leader))
    assert (driver.record.position == position) == has_leader


def test_upgraded_cluster_that_gains_an_id_keeps_the_stored_job() -> None:
    driver = Driver(create_chain(9)).start()
    driver.announce(8, position=(7, 1))
    driver.announce(9, position=(8, 1, "first"))
    assert len(driver.list_actions(events.JobOpened)) == 1


def test_stored_job_that_the_policy_forbids_counts_only_once_it_is_announced() -> None:
    driver = Driver(create_chain(3), stop_after_job=True, enrolment=Enrolment()).start()
    assert get_request(driver).is_available
    driver.uninvite()
    assert not driver.list_actions(ops.Exit | events.JobRefused)
    driver.wake()
    driver.announce(3)
    driver.uninvite()
    assert "not certified" in str(driver.list_actions(ops.Exit)[0].error)


def test_job_that_a_restore_ended_at_a_lower_version_keeps_the_model() -> None:
    driver = Driver(create_chain(9), installed_version=9).start()
    driver.announce(4, position=(2, 1), is_finished=True)
    assert (driver.machine.phase, driver.stored_job.installed_version) == ("idle", 9)
    assert driver.record.position.epoch == 2


def test_job_that_a_restore_ended_is_trained_again_once_the_restore_is_undone() -> None:
    driver = Driver(create_chain(4), installed_version=4).start()
    driver.announce(4, position=(2, 1, "cluster", "restored"), is_finished=True)
    assert driver.machine.phase == "idle"
    driver.end(ops.Sleep)
    driver.announce(4, {5: 60.0}, position=(1, 4, "cluster", "original"))
    assert driver.machine.phase == "participating"


def test_announcement_of_another_history_is_an_error() -> None:
    driver = Driver(create_chain(3), installed_version=3).start()
    driver.chain = create_chain(3, patch_bits=2.0)
    with pytest.raises(IntegrityError, match="job@3"):
        driver.announce(3)


@pytest.mark.parametrize(
    ("error", "expected_message"),
    [
        (ModelLoadError("no tokenizer" + "!" * 600), "no tokenizer" + "!" * 488),
        (KeyError("private text"), "an error, see the client's log"),
    ],
)
def test_load_error_is_reported_at_once_and_retried_later(error: Exception, expected_message: str) -> None:
    driver = Driver(create_chain(0)).start()
    driver.manual_types += (ops.LoadModel,)
    driver.announce(0)
    driver.end(ops.LoadModel, error=error)
    for _ in range(2):
        request = get_request(driver)
        assert not request.is_available
        assert (request.refusal.reason, request.refusal.message) == ("load_error", expected_message)
        driver.uninvite(20.0)
        driver.wake()
    driver.uninvite(60.0)
    driver.wake()
    assert get_request(driver).is_available
    driver.announce(0)
    assert len(driver.list_started(ops.LoadModel)) == 2


def test_load_error_ends_a_client_that_stops_after_the_job_once_it_is_reported() -> None:
    driver = Driver(create_chain(0), stop_after_job=True).start()
    driver.manual_types += (ops.LoadModel,)
    driver.announce(0)
    driver.end(ops.LoadModel, error=ModelLoadError("no tokenizer"))
    assert not driver.list_actions(ops.Exit)
    driver.uninvite()
    assert "no tokenizer" in str(driver.list_actions(ops.Exit)[0].error)


def test_client_without_examples_joins_when_they_appear() -> None:
    driver = Driver(create_chain(0))
    driver.example_count = 0
    driver.start().announce(0)
    for example_count in (0, 5):
        assert not get_request(driver).is_available
        driver.uninvite()
        driver.example_count = example_count
        driver.wake()
    assert get_request(driver).is_available and len(driver.list_started(ops.LoadModel)) == 1


def test_full_disk_gives_up_the_invitation_and_retries_the_record() -> None:
    driver = Driver(create_chain(0)).start()
    driver.manual_types += (ops.SaveRecord,)
    driver.announce(0)
    driver.end(ops.SaveRecord, error=OSError(errno.ENOSPC, "full"))
    assert driver.list_actions(events.DiskFull) and not get_request(driver).is_available
    driver.uninvite()
    assert not driver.list_running(ops.SaveRecord)
    driver.wake()
    assert driver.list_running(ops.SaveRecord)


def test_suspension_is_announced_only_while_there_is_something_to_download() -> None:
    driver = Driver(create_chain(9), suspension_seconds=600.0).start()
    driver.manual_types += (ops.FetchBlob,)
    driver.announce(9)
    assert get_request(driver).suspension_seconds == 600.0
    while driver.list_running(ops.FetchBlob):
        driver.complete(driver.get_running(ops.FetchBlob))
    assert (get_request(driver).pending_bytes, get_request(driver).suspension_seconds) == (0, 0.0)


@pytest.mark.parametrize("fleet_rates", [None, LinkRates(1e5, 1e5)])
def test_first_upload_rate_ends_a_held_check_in_only_if_the_leader_lacks_rates(fleet_rates) -> None:
    driver = Driver(create_chain(5), installed_version=3).start()
    for _ in range(2):
        driver.announce(3, fleet_rates=fleet_rates)
    poll = driver.get_running(ops.SendCheckIn)
    driver.feed(ops.TransferMeasured(True, 212_500, 5.0))
    assert (driver.get_running(ops.SendCheckIn) is poll) == (fleet_rates is not None)
