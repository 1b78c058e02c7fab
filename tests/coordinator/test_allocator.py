"""How the allocator divides clients among healthy jobs, in virtual time."""

import itertools
import math
import random

import pytest

from fedlap.coordinator.allocation.rules import AllocationState
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, JobRefusal
from fedlap.protocol.eligibility import AttributeRange
from tests.coordinator.allocation_model import STEP_SECONDS, TICK_SECONDS, ModelFleet
from tests.coordinator.test_allocation_progress import START_SECONDS, measure_max_gap, start_background_job

TIMEOUT_SECONDS = 100


def count_clients(fleet, seconds):
    """Return each job's clients after `seconds`."""
    fleet.run_for(seconds)
    return [job.client_count for job in fleet.jobs.values()]


def assert_no_round_is_lost(fleet):
    assert not any(job.lost_round_count or job.withdrawn_ids for job in fleet.jobs.values())


def has_steady_commits(fleet):
    """Return whether every job has committed in each of the last 10 periods."""
    start_time = fleet.now - 10 * STEP_SECONDS
    return start_time > 0 and all(
        measure_max_gap(job, start_time) <= STEP_SECONDS + TICK_SECONDS for job in fleet.jobs.values()
    )


def test_sixteen_jobs_fill_their_cohorts_from_idle_clients():
    fleet = ModelFleet(450, random.Random(0))
    jobs = [fleet.add_job(10, 20) for _ in range(16)]
    fleet.run_for(120)
    assert all(len(job.update_counts) >= 4 and min(job.update_counts) >= 20 for job in jobs)
    assert_no_round_is_lost(fleet)


@pytest.mark.parametrize("seed", range(2))
def test_twenty_uneven_jobs_keep_their_periods_with_two_thirds_of_their_clients(seed):
    generator = random.Random(seed)
    sizes = generator.sample([round(4 * 1.27**index) for index in range(20)], 20)
    fleet, jobs = ModelFleet(2 * sum(sizes) // 3, generator), []
    for size in sizes:
        fields = {"priority": generator.choice([0.01, 1, 100]), "step_seconds": generator.choice([20, 40])}
        jobs.append(fleet.add_job(size // 2, size, **fields))
        fleet.run_for(generator.randint(0, 10))
    assert fleet.run_until(lambda: all(job.commit_times for job in jobs), 2 * START_SECONDS)
    fleet.run_for(200)
    for job in jobs:
        assert measure_max_gap(job, job.commit_times[0]) <= 1.15 * job.step_seconds
        assert not job.lost_round_count


@pytest.mark.parametrize(("priority", "expected_count"), [(1, 60), (3, 90), (0.5, 40)])
def test_priority_divides_scarce_clients(priority, expected_count):
    fleet, _ = start_background_job(random.Random(0), 10, 120, 100)
    fleet.add_job(10, 100, priority=priority)
    assert math.isclose(count_clients(fleet, START_SECONDS)[1], expected_count, abs_tol=8)
    assert math.isclose(count_clients(fleet, 600)[1], expected_count, abs_tol=8)
    assert_no_round_is_lost(fleet)


def test_a_low_priority_keeps_its_minimum_and_a_margin_while_the_clients_suffice_for_both():
    fleet, low = start_background_job(random.Random(0), 50, 130, 100, priority=0.01)
    fleet.add_job(50, 100, priority=100)
    assert count_clients(fleet, 200) == [60, 70] and min(low.update_counts) == 60


@pytest.mark.parametrize(("priority", "expected_counts"), [(1, [4, 0]), (2, [0, 4])])
def test_clients_that_suffice_for_one_job_go_to_the_higher_priority(priority, expected_counts):
    fleet = ModelFleet(6, random.Random(0))
    jobs = fleet.add_job(4, 4), fleet.add_job(4, 4, priority=priority)
    fleet.run_for(100)
    assert [min(job.update_counts, default=0) for job in jobs] == expected_counts


def test_two_jobs_below_their_minimum_do_not_block_each_other():
    fleet = ModelFleet(6, random.Random(0), check_ins_per_tick=3)
    first = fleet.add_job(4, 4)
    fleet.run_for(5)
    second = fleet.add_job(4, 4, priority=2)
    assert count_clients(fleet, 5) == [3, 3]
    assert fleet.run_until(lambda: second.commit_times, START_SECONDS) and not first.commit_times


def test_a_higher_priority_does_not_preempt_a_running_job_s_minimum():
    fleet, background = start_background_job(random.Random(0), 4, 6, 6, round_count=20, priority=0.01)
    urgent = fleet.add_job(4, 4, priority=100)
    assert fleet.run_until(lambda: background.is_finished, 20 * STEP_SECONDS)
    assert fleet.allocator.get_state(urgent.job_id) is AllocationState.WAITING
    assert min(background.update_counts) == 6
    assert fleet.run_until(lambda: urgent.commit_times, 60)


@pytest.mark.parametrize("size", [2, 40])
def test_a_job_with_few_eligible_clients_gets_them_from_one_that_can_use_any(size):
    fleet, wide = start_background_job(random.Random(0), size, 2 * size, priority=100)
    indexes = tuple(str(fleet.clients[key].index) for key in wide.list_client_ids()[:size])
    narrow = fleet.add_job(size, size, eligibility={"index": indexes})
    assert fleet.run_until(lambda: narrow.commit_times, 3 * START_SECONDS)
    assert measure_max_gap(wide, wide.commit_times[0]) == STEP_SECONDS and not wide.lost_round_count


def test_a_job_that_idle_clients_are_filling_gets_none_from_another():
    fleet = ModelFleet(400, random.Random(0), check_ins_per_tick=15)
    main = fleet.add_job(50, 100)
    assert fleet.run_until(lambda: main.update_counts[-1:] >= [100], 300)
    version = len(main.update_counts)
    new = fleet.add_job(50, 100, priority=10)
    assert fleet.run_until(lambda: new.update_counts[-1:] >= [100], 200)
    assert min(main.update_counts[version:]) >= 100
    assert_no_round_is_lost(fleet)


@pytest.mark.parametrize("is_first", [False, True])
def test_a_job_that_cannot_reach_its_minimum_keeps_only_clients_that_no_other_needs(is_first):
    fleet = ModelFleet(30, random.Random(0))
    for size in (100, 20) if is_first else (20, 100):
        fleet.add_job(size // 2, size, priority=size)
        fleet.run_for(10)
    healthy = fleet.jobs["job-1" if is_first else "job-0"]
    fleet.run_for(START_SECONDS + 60)
    version = len(healthy.update_counts)
    fleet.run_for(600)
    assert len(healthy.update_counts) >= version + 29 and min(healthy.update_counts[version:]) >= 20


@pytest.mark.parametrize("is_alone", [True, False])
def test_a_job_commits_although_half_of_the_clients_fail_only_in_it(is_alone):
    for indexes in list(itertools.combinations(range(10), 5))[::36]:
        fleet = ModelFleet(10, random.Random(0))
        if not is_alone:
            fleet.add_job(4, 9)
            fleet.run_for(10)
        faults = {f"client-{index}": "refused_update" for index in indexes}
        fleet.add_job(4, 9, faults=faults, commit_timeout_seconds=TIMEOUT_SECONDS)
        fleet.run_for(7.5 * TIMEOUT_SECONDS + 10 * STEP_SECONDS)
        assert has_steady_commits(fleet), indexes


@pytest.mark.parametrize("seed", range(50))
def test_two_jobs_keep_their_periods_if_the_clients_that_work_in_each_suffice_for_both_minima(seed):
    generator = random.Random(seed)
    min_counts = [generator.randint(2, 6) for _ in range(2)]
    fleet = ModelFleet(sum(min_counts) + generator.randint(0, 2), generator)
    client_ids = generator.sample(list(fleet.clients), len(fleet.clients))
    for min_count in min_counts:
        reliable_ids, client_ids = client_ids[:min_count], client_ids[min_count:]
        refused_ids = [key for key in fleet.clients if key not in reliable_ids and generator.random() < 0.6]
        fleet.add_job(
            min_count,
            min_count + generator.randint(0, 6),
            priority=generator.choice([0.01, 1, 100]),
            faults=dict.fromkeys(refused_ids, "refused_update"),
            commit_timeout_seconds=TIMEOUT_SECONDS,
        )
        fleet.run_for(generator.randint(1, 30))
    assert fleet.run_until(lambda: has_steady_commits(fleet), 30 * TIMEOUT_SECONDS)
    assert not fleet.run_until(lambda: not has_steady_commits(fleet), 15 * TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_first", [False, True])
def test_a_stalled_job_keeps_another_s_surplus_only_until_its_timeout(is_first):
    fleet = ModelFleet(30, random.Random(0))
    fields = {"faults": dict.fromkeys(fleet.clients, "refused_update"), "priority": 100}
    for is_stalled in (is_first, not is_first):
        if is_stalled:
            stalled = fleet.add_job(5, 100, commit_timeout_seconds=TIMEOUT_SECONDS, **fields)
        else:
            healthy = fleet.add_job(10, 20)
        fleet.run_for(10)
    fleet.run_for(TIMEOUT_SECONDS + START_SECONDS)
    version = len(healthy.update_counts)
    fleet.run_for(10 * TIMEOUT_SECONDS)
    counts = healthy.update_counts[version:]
    assert len(counts) >= 49 and min(counts) >= 20
    assert not stalled.commit_times and not healthy.withdrawn_ids


def test_a_client_that_refuses_a_job_is_counted_there_and_offered_to_the_others():
    fleet = ModelFleet(0, random.Random(0))
    refused, declined, other = (fleet.add_job(2, 2).job_id for _ in range(3))
    refusal = JobRefusal("load_error")
    check_in = CheckIn(refused, is_available=False, refusal=refusal, declined_job_ids=(declined,))
    assert fleet.allocator.route_reports({refused: [ClientReport("a", check_in)]}, ()) == {other: ("a",)}
    counts = [len(fleet.sample.get_failed_clients(key, "load_error").values) for key in fleet.jobs]
    assert counts == [1, 0, 0]


def test_a_member_of_an_open_round_returns_to_its_job():
    fleet = ModelFleet(0, random.Random(0))
    fleet.add_job(2, 2, priority=100)
    (own := fleet.add_job(2, 2)).member_ids.add("a")
    assert fleet.allocator.route_reports({}, [ClientReport("a", CheckIn())]) == {own.job_id: ("a",)}


def test_a_resumed_job_gives_up_members_that_serve_another_and_ignores_their_late_reports():
    fleet = ModelFleet(1, random.Random(0))
    fleet.add_job(2, 2)
    fleet.run_for(5)
    (resumed := fleet.add_job(2, 2)).member_ids.update(["client-0", "idle"])
    fleet.allocator.add_job(resumed.descriptor, 2, resumed, fleet.now)
    report = ClientReport("client-0", CheckIn(resumed.job_id), True)
    fleet.allocator.route_reports({resumed.job_id: [report]}, ())
    assert resumed.member_ids == {"idle"} and not resumed.has_client("client-0")


def test_after_a_failover_the_former_leaders_invitation_decides_between_two_cohorts():
    fleet = ModelFleet(0, random.Random(0))
    former, current = fleet.add_job(2, 2), fleet.add_job(2, 2)
    former.member_ids, current.member_ids = {"a"}, {"a"}
    report = ClientReport("a", CheckIn(current.job_id), True, is_inherited=True)
    assert fleet.allocator.route_reports({current.job_id: [report]}, ()) == {current.job_id: ("a",)}
    assert not former.member_ids and current.has_client("a")


def test_a_client_whose_attributes_change_loses_its_invitation():
    fleet = ModelFleet(1, random.Random(0))
    job = fleet.add_job(2, 2, eligibility={"index": AttributeRange(max=0)})
    assert count_clients(fleet, 5) == [1]
    report = ClientReport("client-0", CheckIn(job.job_id, attributes={"index": "1"}), True)
    assert fleet.allocator.route_reports({job.job_id: [report]}, ()) == {} and not job.client_count
