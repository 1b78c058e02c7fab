"""The allocator, above jobs that invite every offered client until their cohort is full."""

import itertools
import math
import random
from collections import Counter
from dataclasses import replace

import pytest
from msgspec import structs

from fedlap.coordinator.allocator import ClientAllocator, JobDemand
from fedlap.coordinator.lease import JobActivity
from fedlap.coordinator.scheduling.client_registry import InvitedClient
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, JobRefusal, PaceReport
from tests.coordinator.allocation_model import ModelFleet

GERMAN = {"locale": "de-DE"}


class GreedyJob:
    def __init__(self, demand, can_commit):
        self.can_commit = can_commit
        self.demand, self.clients, self.member_ids = demand, {}, set()
        self.withdrawn_ids, self.reports, self.standby_ids = [], [], set()
        self.stalled_ids = set()
        """As in the scheduler, they do not count towards the cohort."""

    def get_demand(self):
        """Each call commits a version, if the job has its minimum."""
        activity = self.demand.activity
        if self.can_commit and len(self.clients) >= self.demand.min_count:
            activity = replace(activity, latest_version=activity.latest_version + 1)
        self.demand = replace(self.demand, activity=activity)
        return self.demand

    def record_reports(self, reports):
        self.reports += reports
        for report in reports:
            client_count = len(self.clients.keys() - self.stalled_ids)
            is_needed = client_count < self.demand.cohort_size or report.client_id in self.standby_ids
            if report.check_in.is_available and is_needed:
                check_in = structs.replace(report.check_in, pending_bytes=0)
                self.clients[report.client_id] = InvitedClient(report.client_id, check_in, 0, math.inf, 0, 0)
        return [report.client_id for report in reports if report.client_id in self.clients]

    def set_standby_ids(self, client_ids):
        self.standby_ids = client_ids

    def announce_change(self):
        pass

    def withdraw_client(self, client_id):
        self.clients.pop(client_id, None)
        self.member_ids.discard(client_id)
        self.withdrawn_ids.append(client_id)


class Fleet:
    def __init__(self, english_count=0, german_count=0):
        locales = ["de-DE"] * german_count + ["en-US"] * english_count
        self.check_ins = {
            f"{locale}-{index}": CheckIn(attributes={"locale": locale})
            for index, locale in enumerate(locales)
        }
        self.allocator, self.jobs, self.now = ClientAllocator(), {}, 0.0

    def add_job(self, job_id, cohort_size, member_ids=(), can_commit=True, has_outage=False, **fields):
        fields["activity"] = JobActivity(timeout_seconds=20, latest_version=0, has_outage=has_outage)
        defaults = {"priority": 1, "eligibility": {}, "min_count": cohort_size // 2, "period_seconds": 2}
        demand = JobDemand(submitted_at=len(self.jobs), cohort_size=cohort_size, **defaults | fields)
        job = self.jobs[job_id] = GreedyJob(demand, can_commit and not has_outage)
        job.member_ids.update(member_ids)
        self.allocator.add_job(job_id, job, self.now)
        return job

    def run_check_ins(self, seconds, release_share=0.0, check_ins_per_second=None):
        """Return each job's client count. Every second, each job releases `release_share` of its clients."""
        generator = random.Random(0)
        for _ in range(seconds):
            self.now += 1
            for job in self.jobs.values():
                job.clients = {
                    key: item for key, item in job.clients.items() if generator.random() >= release_share
                }
            invited_counts = Counter(client_id for job in self.jobs.values() for client_id in job.clients)
            assert set(invited_counts.values()) <= {1}
            reports = [
                ClientReport(*item) for item in self.check_ins.items() if item[0] not in invited_counts
            ]
            self.allocator.route_reports({}, reports[:check_ins_per_second], self.now)
            self.allocator.rebalance_clients(self.now)
        return [len(job.clients) for job in self.jobs.values()]

    def count_withdrawals(self):
        return sum(len(job.withdrawn_ids) for job in self.jobs.values())


def test_sixteen_jobs_fill_their_cohorts_and_no_client_moves():
    fleet = Fleet(400)
    for index in range(16):
        fleet.add_job(f"job-{index}", 20)
    assert fleet.run_check_ins(40, 0.05) == [20] * 16
    assert fleet.count_withdrawals() == 0


@pytest.mark.parametrize("release_share", [0.0, 0.05])
@pytest.mark.parametrize(("priority", "expected_count"), [(1, 60), (3, 90), (0.5, 40)])
def test_priority_divides_scarce_clients(priority, expected_count, release_share):
    fleet = Fleet(120)
    fleet.add_job("first", 100, min_count=10)
    fleet.run_check_ins(1)
    fleet.add_job("second", 100, min_count=10, priority=priority)
    # Only a released client moves within the hysteresis.
    tolerance = 1 if release_share else 10
    assert math.isclose(fleet.run_check_ins(120, release_share)[1], expected_count, abs_tol=tolerance)
    withdrawal_count = fleet.count_withdrawals()
    fleet.run_check_ins(60, release_share)
    assert fleet.count_withdrawals() == withdrawal_count


def test_a_low_priority_keeps_its_minimum_while_the_clients_suffice_for_both():
    fleet = Fleet(130)
    fleet.add_job("low", 100, priority=0.01)
    fleet.add_job("high", 100, priority=100)
    assert fleet.run_check_ins(60, 0.05) == [60, 70]


@pytest.mark.parametrize(("priority", "expected_counts"), [(1, [4, 2]), (2, [2, 4])])
def test_clients_that_suffice_for_one_job_are_not_split_evenly(priority, expected_counts):
    fleet = Fleet(6)
    fleet.add_job("first", 4, min_count=4)
    fleet.run_check_ins(1, check_ins_per_second=3)
    fleet.add_job("second", 4, min_count=4, priority=priority)
    assert fleet.run_check_ins(60) == expected_counts


@pytest.mark.parametrize("cohort_size", [2, 40])
def test_a_job_with_few_eligible_clients_gets_them_from_one_that_can_use_any(cohort_size):
    fleet = Fleet(cohort_size, cohort_size)
    wide = fleet.add_job("wide", cohort_size, min_count=cohort_size, priority=100)
    fleet.run_check_ins(1)
    assert all(client_id.startswith("de-DE") for client_id in wide.clients)
    narrow = fleet.add_job("narrow", cohort_size, min_count=cohort_size, eligibility=GERMAN)
    assert fleet.run_check_ins(30) == [cohort_size, cohort_size]
    assert all(client_id.startswith("de-DE") for client_id in narrow.clients)


def test_a_job_of_format_6_gets_no_client_of_release_0_5_0():
    fleet = Fleet(10, 10)
    old_ids = {client_id for client_id in fleet.check_ins if client_id.startswith("de-DE")}
    fleet.check_ins |= dict.fromkeys(old_ids, CheckIn(max_job_format=5))
    new_job, old_job = fleet.add_job("new", 20, format_version=6), fleet.add_job("old", 10)

    assert fleet.run_check_ins(30) == [10, 10]
    assert set(old_job.clients) == old_ids and old_ids.isdisjoint(new_job.clients)


def test_a_job_that_idle_clients_are_filling_takes_none_from_another():
    fleet = Fleet(300)
    fleet.add_job("main", 100)
    fleet.run_check_ins(1)
    fleet.add_job("new", 100, priority=10)
    assert fleet.run_check_ins(40, check_ins_per_second=3) == [100, 100]
    assert fleet.count_withdrawals() == 0


@pytest.mark.parametrize("fields", [{"has_outage": True}, {"min_count": 50}], ids=["blocked", "too large"])
@pytest.mark.parametrize("is_first", [False, True])
def test_a_job_that_cannot_commit_keeps_only_clients_that_no_other_needs(fields, is_first):
    fleet = Fleet(30)
    for job_id in ("stuck", "healthy") if is_first else ("healthy", "stuck"):
        settings = {"cohort_size": 100, "priority": 100, "min_count": 5} | fields
        fleet.add_job(job_id, **settings if job_id == "stuck" else {"cohort_size": 20})
        fleet.run_check_ins(1)
    fleet.run_check_ins(40)
    for _ in range(30):
        fleet.run_check_ins(1, 0.1)
        assert len(fleet.jobs["healthy"].clients) == 20
    assert not fleet.jobs["healthy"].withdrawn_ids


@pytest.mark.parametrize("is_first", [False, True])
def test_a_job_that_stalls_without_a_known_cause_keeps_surplus_clients_only_until_its_timeout(is_first):
    fleet = Fleet(30)
    for job_id in ("stuck", "healthy") if is_first else ("healthy", "stuck"):
        settings = {"cohort_size": 100, "priority": 100, "min_count": 5, "can_commit": False}
        fleet.add_job(job_id, **settings if job_id == "stuck" else {"cohort_size": 20})
        fleet.run_check_ins(1)
    healthy = fleet.jobs["healthy"]
    fleet.run_check_ins(10)  # One window.
    for _ in range(40):  # The stuck job's timeout.
        assert len(healthy.clients) >= healthy.demand.min_count
        fleet.run_check_ins(1)
    withdrawal_count = len(healthy.withdrawn_ids)
    assert withdrawal_count <= (0 if is_first else 8)
    for _ in range(100):
        fleet.run_check_ins(1, 0.1)
        assert len(healthy.clients) == 20
    assert len(healthy.withdrawn_ids) == withdrawal_count


def test_a_client_that_refuses_a_job_is_counted_there_and_offered_to_the_others():
    fleet = Fleet()
    refused, declined, other = (fleet.add_job(job_id, 2) for job_id in ("refused", "declined", "other"))
    refusal = JobRefusal("load_error")
    check_in = CheckIn("refused", is_available=False, refusal=refusal, declined_job_ids=("declined",))
    assert fleet.allocator.route_reports({"refused": [ClientReport("a", check_in)]}, (), 0) == {
        "other": ("a",)
    }
    refusals = [[item.check_in.refusal for item in job.reports] for job in (refused, declined, other)]
    assert refusals == [[refusal], [], [None]]


def test_a_member_of_an_open_round_returns_to_its_job():
    fleet = Fleet()
    fleet.add_job("urgent", 2, priority=100)
    fleet.add_job("own", 2, member_ids="a")
    assert fleet.allocator.route_reports({}, [ClientReport("a", CheckIn())], 0) == {"own": ("a",)}


def test_a_resumed_job_gives_up_members_that_serve_another_and_ignores_their_late_reports():
    fleet = Fleet(1)
    fleet.add_job("other", 2)
    fleet.run_check_ins(1)
    resumed = fleet.add_job("resumed", 2, member_ids=["en-US-0", "idle"])
    fleet.allocator.route_reports({"resumed": [ClientReport("en-US-0", CheckIn("resumed"), True)]}, (), 0)
    assert (resumed.member_ids, resumed.clients) == ({"idle"}, {})


def test_after_a_failover_the_former_leaders_invitation_decides_between_two_cohorts():
    fleet = Fleet()
    former, current = (fleet.add_job(job_id, 2, member_ids="a") for job_id in ("former", "current"))
    report = ClientReport("a", CheckIn("current"), True, is_inherited=True)
    assert fleet.allocator.route_reports({"current": [report]}, (), 0) == {"current": ("a",)}
    assert (former.member_ids, set(current.clients)) == (set(), {"a"})


def test_a_client_whose_attributes_change_loses_its_invitation():
    fleet = Fleet(german_count=1)
    job = fleet.add_job("job", 2, eligibility=GERMAN)
    assert fleet.run_check_ins(1) == [1]
    report = ClientReport("de-DE-0", CheckIn("job", attributes={"locale": "en-US"}), True)
    assert fleet.allocator.route_reports({"job": [report]}, (), 0) == {} and not job.clients


@pytest.fixture(params=[None, PaceReport(1, 1.0)], ids=["without_pace", "with_pace"])
def pace(request):
    """A client whose update is refused reports a pace. One whose first round hangs does not."""
    return request.param


def refuse_updates(fleet, job, refused_ids, pace):
    """Make `job` count no update of `refused_ids`. Like any client that owes an update, they lag."""

    def get_demand(get_demand=job.get_demand):
        lagging_clients = [client for key, client in job.clients.items() if key in refused_ids]
        job.stalled_ids = {item.client_id for item in lagging_clients if fleet.now > item.invited_at + 15}
        job.can_commit = len(job.clients) - len(lagging_clients) >= job.demand.min_count
        activity = replace(
            job.demand.activity,
            lagging_clients=lagging_clients,
            has_finished_client=len(job.clients) > len(lagging_clients),
        )
        job.demand = replace(job.demand, activity=activity)
        for key, client in job.clients.items():
            client.has_delivered, client.pace = key not in refused_ids, pace
        return get_demand()

    def record_reports(reports, record_reports=job.record_reports):
        new_ids = {report.client_id for report in reports} - job.clients.keys()
        invited_ids = record_reports(reports)
        for client_id in new_ids.intersection(invited_ids):
            job.clients[client_id].invited_at = fleet.now
            job.stalled_ids.discard(client_id)
        return invited_ids

    job.get_demand, job.record_reports = get_demand, record_reports


def count_new_versions(fleet, seconds):
    """Return by job the versions that it commits within `seconds`."""
    versions = [job.demand.activity.latest_version for job in fleet.jobs.values()]
    fleet.run_check_ins(seconds)
    return [
        job.demand.activity.latest_version - version
        for job, version in zip(fleet.jobs.values(), versions, strict=True)
    ]


@pytest.mark.parametrize("is_alone", [True, False])
def test_a_job_commits_although_half_of_the_clients_fail_only_in_it(is_alone, pace):
    for indices in itertools.combinations(range(10), 5):
        fleet = Fleet(10)
        if not is_alone:
            fleet.add_job("healthy", 9, min_count=4)
            fleet.run_check_ins(1)
        refused_ids = {f"en-US-{item}" for item in indices}
        refuse_updates(fleet, fleet.add_job("strict", 9, min_count=4), refused_ids, pace)
        fleet.run_check_ins(150)
        assert set(count_new_versions(fleet, 20)) == {20}, indices


@pytest.mark.parametrize("seed", range(50))
def test_two_jobs_commit_if_the_clients_that_work_in_each_suffice_for_both_minima(seed, pace):
    generator = random.Random(seed)
    min_counts = [generator.randint(2, 6) for _ in range(2)]
    fleet = Fleet(sum(min_counts) + generator.randint(0, 2))
    client_ids = generator.sample(list(fleet.check_ins), len(fleet.check_ins))
    for index, min_count in enumerate(min_counts):
        reliable_ids, client_ids = client_ids[:min_count], client_ids[min_count:]
        refused_ids = {key for key in fleet.check_ins if key not in reliable_ids and generator.random() < 0.6}
        cohort_size, priority = min_count + generator.randint(0, 6), generator.choice([0.01, 1, 100])
        job = fleet.add_job(f"job-{index}", cohort_size, min_count=min_count, priority=priority)
        refuse_updates(fleet, job, refused_ids, pace)
        fleet.run_check_ins(generator.randint(1, 30))
    fleet.run_check_ins(600)
    assert min(count_new_versions(fleet, 300)) == 300


def test_clients_that_fail_in_both_jobs_rarely_interrupt_the_stronger_one(pace):
    fleet = Fleet(8)
    for job_id in ("first", "second"):
        refuse_updates(fleet, fleet.add_job(job_id, 4, min_count=4), {"en-US-6", "en-US-7"}, pace)
        fleet.run_check_ins(1)
    assert count_new_versions(fleet, 3000)[0] > 2850


@pytest.mark.parametrize("priority", [0.01, 1])
def test_a_job_whose_clients_are_all_silent_leaves_a_healthy_job_its_minimum(priority, pace):
    fleet = Fleet(8)
    healthy = fleet.add_job("healthy", 4, min_count=4)
    fleet.run_check_ins(1)
    silent = fleet.add_job("silent", 4, min_count=4, priority=priority)
    refuse_updates(fleet, silent, set(fleet.check_ins), pace)
    assert count_new_versions(fleet, 200) == [200, 0]
    assert not healthy.withdrawn_ids
    # A retry exchanges clients, because only those of the other job may work.
    assert count_new_versions(fleet, 2800) == [2800, 0]


def test_a_silent_client_costs_a_job_with_long_rounds_no_share_of_its_cohort():
    fleet = Fleet(20)
    job = fleet.add_job("long", 20, min_count=4, priority=100, can_commit=False)
    fleet.run_check_ins(1)
    fleet.add_job("short", 20, min_count=4, priority=0.01)
    activity = replace(job.demand.activity, lagging_clients=[job.clients["en-US-0"]])
    for step_count in range(10):
        job.demand = replace(job.demand, activity=replace(activity, completed_step_count=step_count))
        fleet.run_check_ins(10)
    assert len(job.clients) >= 13


@pytest.mark.xfail(strict=True, reason="a trainer call that never returns looks like a fault of its job")
def test_an_urgent_job_replaces_deadlocked_clients_from_the_minimum_of_an_endless_job():
    fleet = ModelFleet(4, random.Random(0))
    background = fleet.add_job(min_count=2, cohort_size=2)
    fleet.run_for(30)
    faults = dict.fromkeys(fleet.clients.keys() - background.clients.keys(), "deadlocked_load")
    urgent = fleet.add_job(min_count=2, cohort_size=2, priority=100, faults=faults)
    assert fleet.run_until(lambda: urgent.commit_times, 3600)
