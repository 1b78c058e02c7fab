"""Cases in which the allocator must not treat a slow load or evaluation as hung, in virtual time."""

import random

import pytest

from fedlap.coordinator.lease import JobActivity, Lease
from fedlap.coordinator.scheduling.client_registry import InvitedClient
from fedlap.protocol.device_messages import CheckIn
from tests.coordinator.allocation_model import ModelClient, ModelFleet, run_three_slow_jobs


@pytest.mark.xfail(strict=True, reason="the invitation of a moved client expires during its previous load")
def test_three_jobs_with_loads_of_100_seconds_start_within_three_loads():
    assert all(run_three_slow_jobs(random.Random(seed), 100) for seed in range(10))


@pytest.mark.xfail(strict=True, reason="the first term expires during the load")
@pytest.mark.parametrize(
    ("load_seconds", "client_load_seconds"), [(400, {}), (100, {"client-0": 10})], ids=["long", "mixed"]
)
def test_the_first_of_two_jobs_that_run_in_turn_needs_one_load(load_seconds, client_load_seconds):
    fleet = ModelFleet(4, random.Random(0))
    fields = {"load_seconds": load_seconds, "client_load_seconds": client_load_seconds}
    first, _ = (fleet.add_job(min_count=4, cohort_size=4, **fields) for _ in range(2))
    assert fleet.run_until(lambda: first.commit_times, load_seconds + 60)


@pytest.mark.xfail(strict=True, reason="a retry treats the remaining loads as hung")
def test_a_job_with_loads_of_10_and_400_seconds_leaves_a_healthy_job_its_minimum():
    fleet = ModelFleet(8, random.Random(0))
    background = fleet.add_job(min_count=4, cohort_size=4)
    fleet.run_for(30)
    fast_id = min(fleet.clients.keys() - background.clients.keys())
    fleet.add_job(min_count=4, cohort_size=4, priority=2, load_seconds=400, client_load_seconds={fast_id: 10})
    assert not fleet.run_until(lambda: len(background.clients) < background.min_count, 460)


@pytest.mark.parametrize(("client_count", "restart_count"), [(4, 1), (4, 4), (8, 1)])
def test_no_client_moves_during_a_reload_of_75_seconds(client_count, restart_count):
    fleet = ModelFleet(client_count, random.Random(0))
    urgent = fleet.add_job(min_count=4, cohort_size=4, priority=10, load_seconds=75)
    background = fleet.add_job(min_count=4, cohort_size=4)
    assert fleet.run_until(lambda: len(urgent.commit_times) == 3, 200)
    client_ids = set(urgent.clients), set(background.clients)
    for key in sorted(urgent.clients)[:restart_count]:
        fleet.clients[key] = ModelClient(fleet.clients[key].index)
    assert not fleet.run_until(lambda: (set(urgent.clients), set(background.clients)) != client_ids, 100)
    assert len(urgent.commit_times) > 3


def test_a_first_load_of_130_seconds_leaves_a_job_of_higher_priority_its_cohort():
    fleet = ModelFleet(16, random.Random(0))
    urgent = fleet.add_job(min_count=3, cohort_size=12, priority=10)
    fleet.run_for(30)
    background = fleet.add_job(min_count=3, cohort_size=12, priority=0.1, load_seconds=130)
    assert not fleet.run_until(lambda: len(urgent.clients) < urgent.cohort_size, 200)
    assert background.commit_times


@pytest.mark.parametrize(
    "step_seconds",
    [80, pytest.param(400, marks=pytest.mark.xfail(strict=True, reason="the first term lasts 300 s"))],
)
def test_a_slow_evaluation_ends_in_its_first_term(step_seconds):
    fleet = ModelFleet(6, random.Random(0))
    fleet.add_job(min_count=4, cohort_size=8)
    fleet.run_for(30)
    fields = {"is_evaluation": True, "round_count": 1, "step_seconds": step_seconds}
    evaluation = fleet.add_job(min_count=4, cohort_size=8, priority=5, **fields)
    assert fleet.run_until(lambda: evaluation.commit_times, step_seconds + 50)


@pytest.mark.parametrize("download_seconds", [280, 5000])
def test_the_first_load_has_its_whole_timeout_after_a_moving_download(download_seconds):
    client = InvitedClient("client", CheckIn("job"), 0.0, 5.0, 0.0, 0.0)
    activity = JobActivity(timeout_seconds=30, latest_version=0, lagging_clients=[client])
    (lease := Lease(activity, 0.0)).start_term(0.0)
    for now in range(download_seconds + 400):
        client.record_report(CheckIn("job", loading_bytes=max(download_seconds - now, 0)), now, 5.0)
        lease.record_activity(activity, [client], now)
    assert lease.blocked_at == download_seconds + 300


@pytest.mark.parametrize(("invalid_since", "expected"), [(1000, None), (100, 161)])
def test_steps_do_not_extend_the_term_of_a_job_with_only_invalid_updates(invalid_since, expected):
    client = InvitedClient("client", CheckIn("job"), 0.0, 5.0, 0.0, 0.0, load_seconds=1.0)
    (lease := Lease(JobActivity(timeout_seconds=30, latest_version=0), 0.0)).start_term(0.0)
    for now in range(400):
        client.worked_at, is_invalid = now, now >= invalid_since
        activity = JobActivity(timeout_seconds=30, latest_version=0, has_only_invalid_updates=is_invalid)
        lease.record_activity(activity, [client], now)
    assert lease.blocked_at == expected


def test_an_urgent_job_whose_first_loads_hang_takes_another_job_s_surplus():
    fleet = ModelFleet(8, random.Random(0))
    background = fleet.add_job(min_count=2, cohort_size=8)
    fleet.run_for(30)
    fleet.clients |= {f"client-{index}": ModelClient(index) for index in range(8, 13)}
    faults = dict.fromkeys(fleet.clients.keys() - background.clients.keys(), "hung_load")
    urgent = fleet.add_job(min_count=4, cohort_size=4, priority=10, faults=faults)
    assert fleet.run_until(lambda: urgent.commit_times, 150)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an evaluation's first term lasts 300 s")
def test_an_evaluation_with_a_hung_client_releases_its_finished_ones():
    fleet = ModelFleet(4, random.Random(0))
    training = fleet.add_job(min_count=3, cohort_size=4)
    fleet.run_for(30)
    fields = {"is_evaluation": True, "round_count": 1, "faults": {"client-0": "hung_step"}}
    fleet.add_job(min_count=4, cohort_size=4, priority=5, **fields)
    assert fleet.run_until(lambda: not training.clients, 60)
    commit_count = len(training.commit_times)
    assert fleet.run_until(lambda: len(training.commit_times) > commit_count, 200)


def test_a_slow_evaluation_leaves_a_job_of_higher_priority_its_cohort():
    fleet = ModelFleet(16, random.Random(0))
    urgent = fleet.add_job(min_count=3, cohort_size=12, priority=10)
    fleet.run_for(30)
    fields = {"is_evaluation": True, "round_count": 1, "step_seconds": 130}
    fleet.add_job(min_count=3, cohort_size=12, priority=0.1, **fields)
    assert not fleet.run_until(lambda: len(urgent.clients) < urgent.cohort_size, 200)


def test_an_evaluation_with_mixed_speeds_leaves_a_healthy_job_its_minimum():
    fleet = ModelFleet(8, random.Random(0))
    training = fleet.add_job(min_count=4, cohort_size=4)
    fleet.run_for(30)
    fast_id = min(fleet.clients.keys() - training.clients.keys())
    fields = {"is_evaluation": True, "round_count": 1, "client_step_seconds": {fast_id: 5}}
    fleet.add_job(min_count=4, cohort_size=4, priority=2, step_seconds=100, **fields)
    assert not fleet.run_until(lambda: len(training.clients) < training.min_count, 150)


@pytest.mark.parametrize("is_evaluation", [False, True])
def test_a_slow_job_with_a_full_cohort_takes_no_client_from_a_job_of_equal_priority(is_evaluation):
    fleet = ModelFleet(12, random.Random(0))
    training = fleet.add_job(min_count=2, cohort_size=12)
    fleet.run_for(30)
    fields = {"step_seconds" if is_evaluation else "load_seconds": 200, "is_evaluation": is_evaluation}
    slow = fleet.add_job(min_count=4, cohort_size=4, round_count=1, **fields)
    assert not fleet.run_until(lambda: len(training.clients) < 8, 260)
    assert slow.commit_times


def test_silent_first_loads_are_not_replaced_from_a_surplus_below_their_job_s_minimum():
    """A fast replacement would let the job take the other's minimum."""
    fleet = ModelFleet(9, random.Random(0))
    training = fleet.add_job(min_count=5, cohort_size=9)
    fleet.run_for(30)
    urgent = fleet.add_job(min_count=3, cohort_size=3, priority=10, load_seconds=200)
    assert fleet.run_until(lambda: len(urgent.clients) == 3, 20)
    urgent.client_load_seconds = dict.fromkeys(training.clients, 5)
    assert not fleet.run_until(lambda: len(training.clients) < 6, 190)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a delivered client stays in the evaluation")
@pytest.mark.parametrize("priority", [0.1, 1, 10])
def test_an_evaluation_exchanges_a_finished_client_to_replace_a_hung_one(priority):
    fleet = ModelFleet(8, random.Random(0))
    training = fleet.add_job(min_count=4, cohort_size=4)
    fleet.run_for(30)
    faults = {min(fleet.clients.keys() - training.clients.keys()): "deadlocked_step"}
    fields = {"is_evaluation": True, "round_count": 1, "faults": faults}
    evaluation = fleet.add_job(min_count=4, cohort_size=4, priority=priority, **fields)
    assert not fleet.run_until(lambda: len(training.list_ready_ids()) < training.min_count, 120)
    assert evaluation.commit_times


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="hung clients look slow, and fill the share")
@pytest.mark.parametrize("fault", ["hung_load", "hung_step"])
def test_an_evaluation_whose_clients_all_hang_takes_the_surplus_of_a_job_of_equal_priority(fault):
    fleet = ModelFleet(12, random.Random(0))
    fleet.add_job(min_count=2, cohort_size=12)
    fleet.run_for(30)
    evaluation = fleet.add_job(min_count=4, cohort_size=4, is_evaluation=True, round_count=1)
    fleet.run_until(lambda: evaluation.clients, 20)
    evaluation.faults = dict.fromkeys(evaluation.clients, fault)
    assert fleet.run_until(lambda: evaluation.commit_times, 300)
