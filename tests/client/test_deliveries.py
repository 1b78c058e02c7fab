"""The order of uploads, and their reaction to an aggregator's answers."""

import pytest
from msgspec.structs import replace

from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.errors import UnauthenticatedError
from tests.client.machine import AGGREGATORS, Driver, create_chain
from tests.client.test_privacy import ENROLMENT, create_masked_chain


def start_uploading_client() -> Driver:
    """Return a client that is sending its update of round 4, and training round 5."""
    driver = Driver(create_chain(12), installed_version=3).start()
    driver.announce(3, {4: None, 5: None})
    driver.train_round()
    return driver


def test_later_update_waits_while_an_earlier_one_is_being_sent() -> None:
    driver = start_uploading_client()
    driver.train_round()
    assert driver.get_running(ops.SendUpdate).update.round == 4
    driver.end(ops.SendUpdate, UploadReply("received", "i0"))
    assert driver.get_running(ops.SendUpdate).update.round == 5


def test_deferred_update_stays_with_its_aggregator() -> None:
    driver = start_uploading_client()
    for _ in range(5):
        driver.end(ops.SendUpdate, UploadReply("partial", "i0", 1000, retry_after_seconds=2.0))
        assert driver.get_running(ops.Sleep).seconds >= 2.0
        driver.end(ops.Sleep)
        assert driver.get_running(ops.SendUpdate).ranges == ()
    driver.end(ops.SendUpdate, UploadReply("partial", "i0", 1000))
    assert driver.get_running(ops.SendUpdate).ranges == ((1000, 10**7),)
    assert len({send.aggregator for send in driver.list_started(ops.SendUpdate)}) == 1


def test_update_moves_on_from_an_aggregator_that_refuses_the_token() -> None:
    driver = start_uploading_client()
    first = driver.get_running(ops.SendUpdate)
    driver.end(ops.SendUpdate, error=UnauthenticatedError("the token has expired"))
    second = driver.get_running(ops.SendUpdate)
    assert second.update is first.update and second.aggregator != first.aggregator


def test_update_with_a_refused_envelope_is_sent_again_until_its_round_is_committed() -> None:
    driver = start_uploading_client()
    for _ in range(6):
        driver.end(ops.SendUpdate, UploadReply("invalid", "i0", reason="envelope"))
        assert 20 <= driver.get_running(ops.Sleep).seconds <= 120
        driver.end(ops.Sleep)
        driver.end(ops.SendUpdate, UploadReply("partial", "i0"))
        assert driver.get_running(ops.SendUpdate).ranges == ((0, 10**7),)
    assert len(driver.list_started(ops.EncodeUpdate)) == 1
    driver.announce(4, {5: None})
    driver.count_update(4)
    assert not driver.updates


@pytest.mark.parametrize(
    ("deadlines", "expected_round"),
    [({4: 9, 5: 60}, 5), ({4: 12, 5: 60}, 4), ({4: 9, 5: 70}, 4), ({4: 9, 5: 40}, 4)],
    ids=["saves_the_next", "in_time", "next_can_wait", "both_late"],
)
def test_late_upload_is_suspended_only_if_that_saves_the_next_one(deadlines, expected_round) -> None:
    driver = start_uploading_client()
    driver.train_round()
    driver.feed(ops.TransferMeasured(True, 10**7, 50.0, True))
    driver.now += 18  # Round 4 has 12 s left to send, and round 5 has 50 s.
    driver.announce(3, deadlines)
    assert driver.get_running(ops.SendUpdate).update.round == expected_round
    driver.end(ops.SendUpdate, UploadReply("received", "i0"))
    send = driver.get_running(ops.SendUpdate)
    assert (send.update.round, send.ranges) == ((4, ()) if expected_round == 5 else (5, ((0, 10**7),)))


def test_second_width_follows_the_rate_of_a_running_first_upload() -> None:
    driver = start_uploading_client()
    driver.announce(3, {4: None, 5: 30.0})
    driver.feed(ops.TransferMeasured(True, 100_000, 2.5, is_running=True))
    driver.train_round()
    widths = [encoding.metadata.width for encoding in driver.list_started(ops.EncodeUpdate)]
    assert widths == [driver.machine.job.scheme.widths[0], driver.machine.job.scheme.widths[-1]]
    assert driver.machine.job.pacer.upload_rate.bytes_per_second is None


@pytest.mark.parametrize(("max_stripes", "expected_width"), [(None, 64), (27, 27), (-1, 16), (300, 64)])
def test_update_has_at_most_the_assigned_stripes_within_the_limits_of_the_job(max_stripes, expected_width):
    driver = Driver(create_masked_chain(upload_bits=4), enrolment=ENROLMENT).start()
    assert (driver.chain.descriptor.masking.min_stripes, driver.chain.descriptor.stripe_count) == (16, 64)
    driver.announce(0, {1: None})
    assignments = driver.machine.job.assignments.by_round
    assignments[1] = replace(assignments[1], max_stripes=max_stripes)
    driver.train_round()
    assert driver.list_started(ops.EncodeUpdate)[0].metadata.width == expected_width


def test_the_query_for_a_verdict_goes_to_the_aggregator_that_holds_the_update() -> None:
    driver = start_uploading_client()
    holder = driver.get_running(ops.SendUpdate).aggregator
    driver.end(ops.SendUpdate, UploadReply("received", holder.incarnation, retry_after_seconds=2.0))
    driver.now += 3
    aggregators = tuple(replace(item, is_draining=item == holder) for item in AGGREGATORS)
    driver.announce(3, {4: None, 5: None}, aggregators=aggregators)
    query = driver.get_running(ops.SendUpdate)
    assert (query.aggregator.url, query.ranges) == (holder.url, ())


def test_the_time_from_an_announcement_until_its_install_is_measured() -> None:
    driver = start_uploading_client()
    driver.manual_types += (ops.FetchBlob,)
    driver.announce(4, {5: None, 6: None})
    driver.now += 7
    driver.complete(driver.get_running(ops.FetchBlob))
    assert driver.machine.job.pacer.install_seconds == 7
