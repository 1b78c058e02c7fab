"""When a job that does not commit keeps its clients, and when other jobs get them. In virtual time."""

import random

import pytest

from fedlap.coordinator.allocation.rules import AllocationState
from tests.coordinator.allocation_model import STEP_SECONDS, ModelFleet
from tests.coordinator.test_allocation_progress import START_SECONDS, start_background_job

TIMEOUT_SECONDS = 600


def start_jobs_in_turn(**fields):
    """Return the fleet and two jobs that each need all four clients. The first has them, and `fields`."""
    fleet = ModelFleet(4, random.Random(0))
    return fleet, fleet.add_job(4, 4, **fields), fleet.add_job(4, 4)


@pytest.mark.parametrize("fault", ["hung_load", "hung_step", "refused_update"])
@pytest.mark.parametrize("declared_seconds", [None, 100])
def test_a_job_releases_its_minimum_at_its_commit_timeout(fault, declared_seconds):
    fleet, first, second = start_jobs_in_turn(
        faults={"client-0": fault}, commit_timeout_seconds=declared_seconds
    )
    assert not fleet.run_until(lambda: second.client_count, declared_seconds or TIMEOUT_SECONDS)
    assert fleet.run_until(lambda: second.commit_times, START_SECONDS)
    assert not first.commit_times


def test_a_timeout_keeps_the_open_rounds_and_their_updates():
    fleet = ModelFleet(4, random.Random(0))
    first, second = fleet.add_job(4, 4, faults={"client-0": "hung_step"}), fleet.add_job(4, 4, 3)
    assert fleet.run_until(lambda: second.is_finished, 2 * TIMEOUT_SECONDS)
    first.faults = {}
    assert fleet.run_until(lambda: first.commit_times, TIMEOUT_SECONDS)
    assert [first.trained_rounds[key].count(1) for key in fleet.clients] == [1] * 4


def test_a_timeout_takes_no_client_from_a_job_that_runs_alone():
    fleet = ModelFleet(4, random.Random(0))
    job = fleet.add_job(4, 4, load_seconds=3 * TIMEOUT_SECONDS)
    assert fleet.run_until(lambda: job.commit_times, 3 * TIMEOUT_SECONDS + 60)
    assert not job.withdrawn_ids


def test_a_commit_that_opens_no_round_restarts_the_timeout():
    fleet, first, _ = start_jobs_in_turn(round_count=2, step_seconds=400)
    assert fleet.run_until(lambda: first.is_finished, 900) and not first.withdrawn_ids


def test_a_server_outage_does_not_count_towards_the_timeout():
    fleet, first, second = start_jobs_in_turn(has_outage=True)
    assert not fleet.run_until(lambda: second.client_count, 3 * TIMEOUT_SECONDS)
    first.has_outage = False
    first.trained_rounds.clear()  # The clients send their updates again.
    assert fleet.run_until(lambda: first.commit_times, START_SECONDS) and not first.withdrawn_ids


@pytest.mark.parametrize(("load_seconds", "is_spared"), [(500, True), (700, False)])
def test_the_timeout_starts_when_a_moving_download_ends(load_seconds, is_spared):
    fleet, first, second = start_jobs_in_turn(download_seconds=2000, load_seconds=load_seconds)
    assert not fleet.run_until(lambda: second.client_count, 2000 + TIMEOUT_SECONDS - 10)
    fleet.run_for(START_SECONDS)
    assert (bool(first.commit_times), bool(second.client_count)) == (is_spared, not is_spared)


def test_the_downloads_of_restarted_clients_do_not_postpone_the_timeout_for_ever():
    fleet, first, second = start_jobs_in_turn(download_seconds=100, load_seconds=10**6)
    for index in range(10):
        first.withdraw_client(client_id := f"client-{index % 4}")
        fleet.restart_client(client_id)
        fleet.run_for(150)
    assert fleet.allocator.get_state(second.job_id) is AllocationState.RUNNING and second.client_count


def test_a_step_that_exceeds_the_timeout_fits_a_later_attempt():
    fleet, background = start_background_job(random.Random(0), 4, 8, 8)
    job = fleet.add_job(4, 4, 1, step_seconds=250, commit_timeout_seconds=100)
    assert fleet.run_until(lambda: job.is_finished, 2000)
    assert job.withdrawn_ids and min(background.update_counts) >= 4


@pytest.mark.parametrize(("client_count", "restart_count"), [(4, 1), (4, 4), (8, 1)])
def test_no_client_moves_during_a_reload_of_75_seconds(client_count, restart_count):
    fleet = ModelFleet(client_count, random.Random(0))
    first, second = fleet.add_job(4, 4, load_seconds=75), fleet.add_job(4, 4)
    assert fleet.run_until(lambda: len(first.commit_times) == 3, 200)
    for key in first.list_client_ids()[:restart_count]:
        fleet.restart_client(key)
    assert fleet.run_until(lambda: len(first.commit_times) > 4, 75 + 3 * STEP_SECONDS)
    assert not first.withdrawn_ids and not second.withdrawn_ids


@pytest.mark.parametrize("cause", ["load_seconds", "step_seconds"])
@pytest.mark.parametrize("priority", [0.1, 1, 10])
def test_a_slow_job_gets_no_more_clients_than_a_fast_one(cause, priority):
    def count_kept_clients(seconds):
        fleet, background = start_background_job(random.Random(0), 3, 16, 12)
        job, counts = fleet.add_job(4, 8, priority=priority, **{cause: seconds}), []
        fleet.run_until(lambda: counts.append(background.client_count), 400 + START_SECONDS + 30)
        assert job.commit_times
        return min(counts)

    assert count_kept_clients(400) >= count_kept_clients(STEP_SECONDS)


@pytest.mark.parametrize("fault", ["hung_load", "hung_step", "deadlocked_load", "deadlocked_step"])
@pytest.mark.parametrize("hung_count", [1, 4])
def test_a_job_replaces_its_hung_clients_from_another_s_surplus_after_its_timeout(fault, hung_count):
    fleet, background = start_background_job(random.Random(0), 2, 12, 12)
    job = fleet.add_job(4, 4, 1)
    assert fleet.run_until(lambda: job.client_count == 4, START_SECONDS)
    job.faults = dict.fromkeys(job.list_client_ids()[:hung_count], fault)
    assert not fleet.run_until(lambda: background.client_count < 8, TIMEOUT_SECONDS)
    assert fleet.run_until(lambda: job.is_finished, TIMEOUT_SECONDS)


@pytest.mark.parametrize("priority", [0.1, 10])
def test_jobs_without_a_surplus_exchange_a_client_that_hangs_in_only_one(priority):
    fleet, background = start_background_job(random.Random(0), 4, 8)
    job = fleet.add_job(4, 4, 1, priority=priority)
    assert fleet.run_until(lambda: job.client_count == 4, START_SECONDS)
    job.faults = {job.list_client_ids()[0]: "hung_load"}
    assert fleet.run_until(lambda: job.is_finished, 2 * TIMEOUT_SECONDS)
    assert min(background.update_counts) >= 4 and not background.withdrawn_ids
