"""A credential that is renewed, refused or expired."""

import time

import jwt
import pytest
from msgspec.structs import replace

from fedlap.client import events
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import UploadReply
from tests.client.machine import Driver
from tests.client.test_privacy import ENROLMENT, create_private_chain, get_request

NEW_ENROLMENT = replace(ENROLMENT, credential="new")
REFUSAL = UploadReply("invalid", "i0", reason="envelope")
NOT_HELD = UploadReply("partial", "i0")


def start_upload(enrolment=ENROLMENT) -> Driver:
    driver = Driver(create_private_chain(), enrolment=enrolment).start()
    driver.announce(0, {1: None})
    driver.train_round()
    return driver


def list_credentials(driver: Driver) -> list[tuple[int, str]]:
    updates = driver.list_actions(events.UpdateEncoded)
    return [(item.update.round, item.metadata.credential) for item in updates]


def test_update_has_the_credential_from_the_end_of_its_round() -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    driver.train_round()
    assert list_credentials(driver) == [(1, "new")]


@pytest.mark.parametrize("renewal", ["before_refusal", "after_refusal", "after_receipt", "at_restart"])
def test_round_is_trained_again_with_a_new_credential_at_no_cost(renewal: str) -> None:
    driver = start_upload()
    ledger = driver.record.ledger
    if renewal == "before_refusal":
        driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    driver.end(ops.SendUpdate, UploadReply("received", "i0") if renewal == "after_receipt" else REFUSAL)
    if renewal == "at_restart":
        driver.options["enrolment"] = NEW_ENROLMENT
        driver.start().announce(0, {1: None})
    elif renewal != "before_refusal":
        driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    if renewal != "before_refusal":
        assert driver.list_running(ops.SendUpdate)
        driver.end(ops.SendUpdate, NOT_HELD)
    if renewal in ("after_receipt", "at_restart"):
        driver.end(ops.SendUpdate, REFUSAL)
    assert not driver.updates
    driver.train_round()
    assert list_credentials(driver) == [(1, ENROLMENT.credential), (1, "new")]
    assert driver.record.ledger == ledger


def test_upload_continues_through_a_renewal() -> None:
    driver = start_upload()
    driver.end(ops.SendUpdate, UploadReply("received", "i0"))
    driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    driver.end(ops.SendUpdate, NOT_HELD)
    (send,) = driver.list_running(ops.SendUpdate)
    assert send.ranges and list(driver.updates) == [1] and not driver.list_running(ops.TrainRound)


def test_update_that_is_held_survives_a_renewal() -> None:
    driver = start_upload()
    driver.end(ops.SendUpdate, UploadReply("received", "i0"))
    driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    driver.end(ops.SendUpdate, UploadReply("received", "i0"))
    assert list(driver.updates) == [1] and not driver.list_running(ops.TrainRound | ops.SendUpdate)


@pytest.mark.parametrize("recovery", ["accepted", "elapsed", "renewed"])
def test_no_round_is_charged_while_the_credential_is_refused(recovery: str) -> None:
    driver = start_upload()
    driver.end(ops.SendUpdate, REFUSAL)
    driver.announce(0 if recovery == "accepted" else 1, {2: None})
    assert not driver.list_running(ops.TrainRound)
    if recovery == "accepted":
        driver.end(ops.Sleep)
        driver.end(ops.SendUpdate, UploadReply("received", "i0"))
    elif recovery == "elapsed":
        driver.now += 30
        driver.announce(1, {2: None})
    else:
        driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    assert driver.train_round() == 2


@pytest.mark.parametrize("recovery", ["accepted", "renewed"])
def test_client_reports_a_refused_credential_beyond_its_backoff(recovery: str) -> None:
    def is_refusal_reported() -> bool:
        driver.announce(0, {1: None})
        return get_request(driver).is_credential_refused

    driver = start_upload()
    assert not is_refusal_reported()
    driver.end(ops.SendUpdate, REFUSAL)
    driver.now += 3600
    assert is_refusal_reported()
    if recovery == "accepted":
        driver.end(ops.Sleep)
        driver.end(ops.SendUpdate, UploadReply("received", "i0"))
    else:
        driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    assert not is_refusal_reported()


def test_refused_credential_that_has_expired_makes_the_client_refuse_masked_jobs_until_it_is_renewed():
    credential = jwt.encode({"sub": "client", "exp": -time.time()}, None, "none")
    driver = start_upload(replace(ENROLMENT, credential=credential))
    driver.end(ops.SendUpdate, REFUSAL)
    for position, job_id in enumerate(("job", "next"), 2):
        driver.chain = create_private_chain(job_id)
        driver.uninvite()
        driver.wake()
        driver.announce(0, {1: None, 2: None}, position=(position, 0))
        assert not driver.list_running(ops.TrainRound)
        assert "credential has expired" in get_request(driver).refusal.message
    driver.feed(ops.EnrolmentLoaded(NEW_ENROLMENT))
    driver.announce(0, {1: None}, position=(4, 0))
    assert driver.train_round() == 1


def test_restarted_client_is_not_charged_for_a_credential_that_has_expired_and_was_refused() -> None:
    credential = jwt.encode({"sub": "client", "exp": -time.time()}, None, "none")
    driver = start_upload(replace(ENROLMENT, credential=credential))
    driver.end(ops.SendUpdate, REFUSAL)
    ledger = driver.record.ledger
    driver.start().announce(1, {2: None})
    if driver.list_running(ops.TrainRound):
        driver.train_round()
    assert driver.record.ledger == ledger


def test_update_that_is_received_without_a_verdict_is_queried_until_it_has_one() -> None:
    driver = start_upload()
    for reply, query_count in (
        (UploadReply("received", "i0", retry_after_seconds=5), 1),
        (UploadReply("received", "i0"), 0),
    ):
        driver.end(ops.SendUpdate, reply)
        driver.announce(0, {1: None})
        assert not driver.list_running(ops.SendUpdate)
        driver.now += 5
        driver.announce(0, {1: None})
        assert [item.ranges for item in driver.list_running(ops.SendUpdate)] == [()] * query_count
