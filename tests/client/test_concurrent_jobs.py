"""A client moves between jobs that run at once."""

import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.client import events
from fedlap.client.interfaces import StoredJob
from fedlap.client.state import operations as ops
from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.device_messages import UploadReply
from tests.client.machine import Driver, create_chain
from tests.client.test_privacy import (
    ENROLMENT,
    compute_cost,
    create_private_chain,
    get_request,
    offer_every_round,
)

OPEN_JOBS = {"open_job_ids": ("job", "second", "third", "fourth"), "position": (9, 0)}


def invite_client(driver, chain, deadlines=None):
    """Answer the check-ins with which the client opens `chain`."""
    driver.chain = chain
    for _ in range(2):
        driver.wake()
        driver.announce(chain.latest_version, deadlines, **OPEN_JOBS)


def confirm_receipt(driver):
    driver.end(
        ops.SendUpdate, UploadReply("received", driver.get_running(ops.SendUpdate).aggregator.incarnation)
    )


@pytest.mark.parametrize("is_restarted", [False, True])
def test_client_returns_to_a_job_with_one_patch(is_restarted):
    driver = Driver(create_chain(8), installed_version=8, stop_after_job=True).start()
    driver.announce(8)
    invite_client(driver, create_chain(0, job_id="second"))
    if is_restarted:
        driver.start()
    assert (get_request(driver).job_id, get_request(driver).other_job_rounds) == ("second", {"job": 0})
    assert not driver.list_actions(ops.Exit)
    driver.history, driver.manual_types = [], (*driver.manual_types, ops.FetchBlob)
    invite_client(driver, create_chain(9), {11: None})
    fetch = driver.get_running(ops.FetchBlob)
    assert fetch.download.kind == "patch"
    driver.complete(fetch)
    assert [item.version for item in driver.list_actions(events.VersionInstalled)] == [9]
    assert driver.train_round() == 11


def test_models_of_ended_and_of_old_jobs_are_deleted():
    first_chain = create_chain(8)
    for later_ids, open_job_ids in ((["second"], ("second",)), (["second", "third", "fourth"], None)):
        driver = Driver(first_chain, installed_version=8).start()
        for job_id in later_ids:
            assert driver.blobs >= set(first_chain.manifests[8].blocks)
            invite_client(driver, create_chain(0, job_id=job_id))
        driver.chain = create_chain(1, job_id=job_id)
        driver.announce(1, {3: None}, position=(9, 1), open_job_ids=open_job_ids or OPEN_JOBS["open_job_ids"])
        assert driver.blobs.isdisjoint(first_chain.manifests[8].blocks)


def test_update_in_flight_is_delivered_before_a_move_and_its_round_is_not_trained_again():
    driver = Driver(create_chain(0)).start()
    driver.announce(0, {1: None})
    driver.train_round()
    driver.chain = second_chain = create_chain(0, job_id="second")
    driver.announce(0, **OPEN_JOBS)
    assert not driver.list_started(ops.OpenChain)
    confirm_receipt(driver)
    invite_client(driver, second_chain)
    assert get_request(driver).other_job_rounds == {"job": 1} and not driver.list_running(ops.SendUpdate)
    invite_client(driver, create_chain(0), {1: None})
    assert driver.get_running(ops.SendUpdate).update is driver.updates[1]
    assert len(driver.list_started(ops.TrainRound)) == 1


def test_undeliverable_update_delays_a_move_for_a_limited_time():
    driver = Driver(create_chain(0)).start()
    driver.announce(0, {1: None})
    driver.train_round()
    driver.chain, start_time = create_chain(0, job_id="second"), driver.now
    while not driver.list_started(ops.OpenChain):
        assert driver.now < start_time + 100
        driver.wake()
        driver.announce(0, **OPEN_JOBS)
    assert driver.updates[1].job_id == "job"


def test_declined_job_is_reported_for_an_hour():
    driver = Driver(create_chain(0))
    driver.example_count = 0
    driver.start().announce(0)
    invite_client(driver, create_chain(0, job_id="second"))
    assert get_request(driver.start()).declined_job_ids == ("job",)
    driver.now += 3600
    assert get_request(driver.start()).declined_job_ids == ()


def leave_job_after_last_affordable_update(**options):
    """Return a driver that has moved to the job "second" while its last update in "job" is uncommitted."""
    last_round = offer_every_round(Driver(create_private_chain(), enrolment=ENROLMENT))[-1]
    driver = Driver(create_private_chain(), enrolment=ENROLMENT, **options)
    for version in range(last_round):
        driver.start().announce(version, {version + 1: None}, position=(1, version))
        if version in driver.updates:
            driver.count_update(version)
        driver.train_round()
    confirm_receipt(driver)
    invite_client(driver, create_private_chain("second"))
    return driver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an exhausted budget is stored as a decline")
def test_a_job_with_a_paid_update_of_an_open_round_is_not_declined():
    request = get_request(leave_job_after_last_affordable_update())
    assert (request.job_id, request.declined_job_ids) == ("second", ())


def test_an_open_job_with_an_exhausted_budget_does_not_delay_the_exit_of_stop_after_job():
    driver = leave_job_after_last_affordable_update(stop_after_job=True)
    assert get_request(driver).job_id == "second" and not driver.list_actions(ops.Exit)
    driver.announce(40, is_finished=True, position=(9, 1), open_job_ids=("job",))
    assert driver.list_actions(ops.Exit) == [ops.Exit(None)]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_new_enrolment_ends_a_decline(is_restarted):
    driver = Driver(create_private_chain(), enrolment=replace(ENROLMENT, max_epsilon=4.0)).start()
    driver.announce(0)
    invite_client(driver, create_private_chain("second", privacy_epsilon=2.0))
    assert get_request(driver.start()).declined_job_ids == ("job",)
    if is_restarted:
        driver.options["enrolment"] = ENROLMENT
        driver.start()
    else:
        driver.feed(ops.EnrolmentLoaded(ENROLMENT))
        invite_client(driver, driver.chain)
    assert (get_request(driver).job_id, get_request(driver).declined_job_ids) == ("second", ())


def test_jobs_that_run_at_once_share_the_total_budget():
    chains = [create_private_chain(job_id) for job_id in ("job", "second")]
    driver = Driver(chains[0], enrolment=replace(ENROLMENT, max_total_epsilon=8.0)).start()
    for version in range(20):
        for driver.chain in chains:
            for _ in range(2):
                driver.wake()
                driver.announce(version, {version + 1: None}, **OPEN_JOBS)
            if driver.list_running(ops.TrainRound):
                driver.train_round()
                confirm_receipt(driver)
    costs = []
    for driver.chain in chains:
        costs.append(compute_cost(driver))
    assert min(costs) > 0 and compute_max_cost(8.0) / 2 < sum(costs) <= compute_max_cost(8.0)


async def test_store_keeps_the_manifests_of_a_replaced_job_until_its_descriptor_is_deleted(tmp_path):
    chains = [create_chain(3, job_id=job_id) for job_id in ("job", "second", "third")]
    with DiskStore(tmp_path) as store:
        for chain in chains:
            store.add_blob([chain.descriptor_bytes])
            await store.save_job(StoredJob(chain, 2, 5))
    with DiskStore(tmp_path) as store:
        assert (await store.load_job()).chain.digests == chains[2].digests
        job = await store.load_inactive_job(chains[0].descriptor_digest)
        assert (job.chain.digests, job.installed_version, job.contributed_rounds) == (chains[0].digests, 2, 5)
        await store.delete_blobs([chain.descriptor_digest for chain in chains[1:]])
        await store.save_job(job)
        assert [await store.load_inactive_job(chain.descriptor_digest) for chain in chains[1:]] == [None] * 2
        store.add_blob([chains[1].descriptor_bytes])
        job = await store.load_inactive_job(chains[1].descriptor_digest)
        assert (job.chain.digests, job.installed_version, job.lost_head) == ([], 2, (3, chains[1].digests[3]))
    assert {path.name for path in (tmp_path / "manifests").iterdir() if path.is_file()} == set(
        chains[0].digests
    )
