"""With stop_after_job, another job that borrows the client does not end it while its own job is open."""

import pytest
from msgspec.structs import replace

from fedlap.client import events
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import CheckInReply, JobAnnouncement
from fedlap.protocol.job import Comparison
from tests.client.machine import Driver, create_chain
from tests.client.test_concurrent_jobs import confirm_receipt, invite_client


def start_borrowed_client(is_refused):
    """Return a client that has trained `job`, and has finished or refused `second`."""
    driver = Driver(create_chain(0), stop_after_job=True).start()
    driver.announce(0, {1: None})
    driver.train_round()
    confirm_receipt(driver)
    descriptor = create_chain(0, job_id="second").descriptor
    invite_client(driver, create_chain(0, descriptor=replace(descriptor, format_version=7 - is_refused)))
    if is_refused:
        driver.wake()
        driver.end(ops.SendCheckIn, CheckInReply(False, open_job_ids=("job", "second")))
    else:
        driver.announce(0, is_finished=True, position=(9, 0), open_job_ids=("job",))
    assert driver.list_actions(events.JobRefused if is_refused else events.JobCompleted)
    assert not driver.list_actions(ops.Exit)
    return driver


@pytest.mark.parametrize("is_refused", [False, True])
def test_client_returns_to_its_job_and_exits_at_its_end(is_refused):
    driver = start_borrowed_client(is_refused)
    invite_client(driver, create_chain(3))
    driver.end(ops.SendCheckIn, CheckInReply(False, open_job_ids=("job",)))
    assert not driver.list_actions(ops.Exit)
    invite_client(driver, driver.chain)
    driver.announce(3, is_finished=True, position=(9, 0))
    if not is_refused:  # The client has lost its receipt with the change of job, and queries the outcome.
        driver.count_update(1)
    assert driver.list_actions(ops.Exit) == [ops.Exit()]


def require_final_request(driver):
    assert not driver.list_actions(ops.Exit)
    driver.wake()
    request = driver.get_running(ops.SendCheckIn).request
    assert (request.job_id, request.is_invited) == ("job", True)


def install_final_version(driver):
    require_final_request(driver)
    driver.chain = create_chain(3)
    driver.announce(3, is_finished=True, position=(9, 0))
    if driver.list_running(ops.SendUpdate):
        driver.count_update(1)
    assert driver.list_actions(events.JobCompleted)[-1] == events.JobCompleted("job", 3)
    assert driver.stored_job.installed_version == 3 and driver.list_actions(ops.Exit) == [ops.Exit()]


@pytest.mark.parametrize("is_refused", [False, True])
@pytest.mark.parametrize("next_job", [None, JobAnnouncement("next", "0" * 64, 0, "0" * 64)])
def test_client_installs_the_final_version_if_its_job_ends_without_it(is_refused, next_job):
    driver = start_borrowed_client(is_refused)
    driver.chain = create_chain(3)
    driver.wake()
    driver.end(ops.SendCheckIn, CheckInReply(next_job is not None, job=next_job))
    install_final_version(driver)


def finish_second_job_after_the_first(**fields):
    driver = Driver(create_chain(0), stop_after_job=True).start()
    driver.announce(0, {1: None})
    driver.train_round()
    confirm_receipt(driver)
    descriptor = replace(create_chain(0, job_id="second").descriptor, **fields)
    invite_client(driver, create_chain(0, descriptor=descriptor))
    driver.announce(0, position=(9, 0), open_job_ids=("second",))
    driver.announce(0, is_finished=True, position=(9, 0))
    return driver


def test_client_installs_the_final_version_of_a_job_that_ended_during_an_evaluation(monkeypatch):
    # The driver's jobs have 100 rounds, and a policy admits only evaluations of one.
    monkeypatch.setattr("fedlap.client.state.privacy.find_policy_violation", lambda *arguments: None)
    blocks = create_chain(0).manifests[0].blocks
    comparison = Comparison(baseline="job@0", candidate="job@0", baseline_blocks=blocks, stripe_count=1)
    install_final_version(finish_second_job_after_the_first(comparison=comparison))


def test_client_keeps_the_model_of_the_training_job_that_ended_last():
    driver = finish_second_job_after_the_first()
    assert driver.list_actions(ops.Exit) == [ops.Exit()]
    assert driver.stored_job.chain.descriptor.job_id == "second"


def test_client_fails_if_the_final_version_of_its_job_is_unavailable():
    driver = start_borrowed_client(is_refused=False)
    driver.wake()
    driver.uninvite()
    require_final_request(driver)
    driver.uninvite()
    assert ["final version of job job" in str(item.error) for item in driver.list_actions(ops.Exit)] == [True]
