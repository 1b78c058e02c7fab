"""Clients that never load, never deliver or report false times neither keep others out nor set the pace."""

import random

import pytest
from msgspec.structs import replace

from fedlap.coordinator.scheduling.round_machine import ProgressReported, Reason
from fedlap.coordinator.scheduling.scheduler import Scheduler
from fedlap.coordinator.state.service_state import control_job
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, PaceReport
from tests.coordinator.jobs import create_job
from tests.coordinator.scheduled_fleet import TRAIN_SECONDS, ScheduledFleet


def send_reports(scheduler, check_ins, now):
    clients = scheduler.invitations.clients
    reports = [ClientReport(key, check_in, key in clients) for key, check_in in check_ins.items()]
    scheduler.invitations.record_reports(reports, now)
    scheduler.refresh_plans(now)


@pytest.mark.parametrize("faulty_count", [2, 5])
@pytest.mark.parametrize("is_rejoining", [False, True])
def test_clients_that_ask_first_and_never_deliver_do_not_keep_the_free_slot(faulty_count, is_rejoining):
    fleet = ScheduledFleet(2, clients_per_round=2)
    oldest, faulty_ids = fleet.scheduler.open_rounds[0], [f"faulty-{index}" for index in range(faulty_count)]
    fleet.advance_time(0)
    fleet.scheduler.record_progress(oldest, ProgressReported({"client-0"}), fleet.now)
    while "working" not in oldest.client_ids:
        assert fleet.now < 15 * (faulty_count + 1) * TRAIN_SECONDS
        fleet.now += 1
        if is_rejoining:
            fleet.send_reports(dict.fromkeys(faulty_ids, CheckIn("job", is_available=False)))
            fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
        fleet.check_in_clients(["client-0", *faulty_ids, "working"])
        fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
        fleet.record_change(fleet.scheduler.decide_action(fleet.now))


@pytest.mark.parametrize("kind", ["suspended", "loading", "rejoining"])
@pytest.mark.parametrize(("min_updates", "faulty_count"), [(2, 1), (2, 2), (10, 6), (10, 14)])
def test_clients_that_never_finish_loading_do_not_prevent_the_first_round(kind, min_updates, faulty_count):
    scheduler = Scheduler(*create_job(clients_per_round=min_updates, min_updates=min_updates), 0.0)
    faulty_ids = [f"faulty-{index}" for index in range(faulty_count)]
    working = {f"working-{index}": CheckIn("job", 0, 0) for index in range(min_updates)}
    now = 0
    while (action := scheduler.decide_action(now)) == "wait":
        assert now < 90, scheduler.reason
        check_in = CheckIn(
            "job", 0, loading_bytes=10**6 - now, suspension_seconds=3600 * (kind == "suspended")
        )
        if kind == "rejoining":
            send_reports(scheduler, dict.fromkeys(faulty_ids, CheckIn("job", is_available=False)), now)
        faulty = {} if kind == "suspended" and now else dict.fromkeys(faulty_ids, check_in)
        send_reports(scheduler, faulty | working, now)
        now += 1
    assert set(action.cohorts[0].client_ids) == set(working)


def test_a_fleet_that_loads_slowly_gets_few_further_invitations():
    """Each load takes twelve times as long as expected."""
    scheduler = Scheduler(*create_job(clients_per_round=400), 0.0)
    counts = []
    for now in range(65):
        check_in = CheckIn("job", 0, loading_bytes=10**6 - now)
        send_reports(scheduler, {f"client-{index}": check_in for index in range(1000)}, now)
        counts.append(len(scheduler.invitations.clients))
    assert counts[-1] < 1.1 * counts[0]


def test_the_pace_of_a_replacement_that_reports_none_excludes_the_wait_before_it_joined():
    fleet = ScheduledFleet(2, clients_per_round=2)
    fleet.advance_time(0)
    scheduler, oldest = fleet.scheduler, fleet.scheduler.open_rounds[0]
    while "unpaced" not in oldest.client_ids:
        fleet.now += 1000
        scheduler.refresh_plans(fleet.now)
        fleet.send_reports({"unpaced": CheckIn("job", 0, 0)})
        scheduler.refresh_plans(fleet.now, is_forced=True)
        for _ in range(2):
            fleet.record_change(scheduler.decide_action(fleet.now))
    scheduler.record_progress(oldest, ProgressReported({"unpaced"}), fleet.now + TRAIN_SECONDS)
    clients = scheduler.invitations.clients
    assert clients.pace_seconds[clients["unpaced"]] == pytest.approx(TRAIN_SECONDS)


@pytest.mark.parametrize("interruption", ["failover", "pause", "absence"])
def test_stored_updates_of_restarted_clients_do_not_change_the_period(interruption):
    fleet = ScheduledFleet(11)
    for _ in range(5):
        fleet.commit_round()
    scheduler, now = fleet.scheduler, fleet.now + 3600
    if interruption == "pause":
        fleet.job = control_job(control_job(fleet.job, "pause"), "resume")
    if interruption == "absence":
        scheduler.refresh_plans(now)
    else:
        scheduler = Scheduler(fleet.descriptor, fleet.job, now)
    oldest = scheduler.open_rounds[0]
    send_reports(scheduler, dict.fromkeys(oldest.client_ids, CheckIn("job", 5, 0)), now)
    scheduler.record_progress(oldest, ProgressReported(set(oldest.client_ids[:4])), now + 0.1)
    scheduler.refresh_plans(now + 0.1, is_forced=True)
    assert scheduler.plan.train_seconds == pytest.approx(TRAIN_SECONDS)
    assert scheduler.estimator.block_seconds[oldest.block] == pytest.approx(TRAIN_SECONDS)


def create_paused_fleet():
    """Return a fleet whose oldest round has a period of over 600 s, and a function that reports paces."""
    fleet = ScheduledFleet(11)
    for _ in range(5):
        fleet.commit_round()

    def report_pace(client_ids, round_number, seconds):
        pace = PaceReport(round_number, seconds)
        fleet.send_reports({key: replace(fleet.create_check_in(key), pace=pace) for key in client_ids})

    report_pace(fleet.contributions, 6, 600.0)
    fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    assert fleet.scheduler.open_rounds[0].plan.period_seconds > 600
    return fleet, report_pace


def test_an_inflated_period_is_corrected_within_seconds():
    fleet, report_pace = create_paused_fleet()
    report_pace(fleet.contributions, 7, 600.0)
    for _ in range(2):
        fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    fleet.now += 6
    report_pace(fleet.contributions, 7, TRAIN_SECONDS)
    fleet.scheduler.refresh_plans(fleet.now)
    assert fleet.scheduler.plan.train_seconds == pytest.approx(TRAIN_SECONDS)


def test_an_extended_round_follows_the_correction_of_its_inflated_period():
    fleet, report_pace = create_paused_fleet()
    oldest = fleet.scheduler.open_rounds[0]
    fleet.now = oldest.deadline
    assert (fleet.scheduler.decide_action(fleet.now), oldest.phase) == ("announce", "extended")
    report_pace(fleet.contributions, 6, TRAIN_SECONDS)
    fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    assert fleet.now + TRAIN_SECONDS < oldest.deadline < fleet.now + 3 * TRAIN_SECONDS


def test_the_margin_of_an_inflated_period_does_not_delay_the_next_deadline():
    fleet, _ = create_paused_fleet()
    fleet.commit_round(is_immediate=True)
    assert fleet.scheduler.open_rounds[0].deadline < fleet.now + 4 * TRAIN_SECONDS


def test_an_inflated_period_does_not_delay_the_replacement_of_absent_members():
    fleet, report_pace = create_paused_fleet()
    oldest = fleet.scheduler.open_rounds[0]
    fleet.now = oldest.deadline
    report_pace(oldest.client_ids[:4], 6, 600.0)
    fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    assert oldest.list_replaceable_ids(fleet.now) == []
    fleet.scheduler.decide_action(fleet.now)
    assert oldest.list_replaceable_ids(fleet.now) == list(oldest.client_ids[4:])


def test_a_round_replaces_absent_members_before_an_inflated_deadline():
    fleet, report_pace = create_paused_fleet()
    oldest = fleet.scheduler.open_rounds[0]
    present_ids, new_ids = oldest.client_ids[:4], [f"new-{index}" for index in range(10)]
    for _ in range(50):
        fleet.now += TRAIN_SECONDS
        report_pace(present_ids, 6, 600.0)
        fleet.send_reports(dict.fromkeys(new_ids, CheckIn("job", 5, 0)))
        fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
        fleet.record_change(fleet.scheduler.decide_action(fleet.now))
    assert set(new_ids) & set(oldest.client_ids)


def test_the_pace_of_a_client_that_reports_none_excludes_an_outage():
    fleet = ScheduledFleet(11)
    scheduler, oldest = fleet.scheduler, fleet.scheduler.open_rounds[0]
    for outage in (Reason("key_holders_unavailable", ""), None):
        scheduler.record_outage(outage, fleet.now + 3600)
    clients, client_id = scheduler.invitations.clients, oldest.client_ids[0]
    scheduler.record_progress(oldest, ProgressReported({client_id}), fleet.now + 3601)
    assert (clients.has_delivered[clients[client_id]], clients.pace_round[clients[client_id]]) == (True, -1)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("clients_per_round", [2, 3, 4, 5])
def test_one_client_sets_no_deadline_of_a_small_cohort(seed, clients_per_round):
    """The honest clients report different rounds, so that at times only one contradicts the false report."""
    fleet, generator = (
        ScheduledFleet(clients_per_round, clients_per_round=clients_per_round),
        random.Random(seed),
    )
    create_honest_check_in = fleet.create_check_in

    def create_check_in(client_id):
        check_in, number = (
            create_honest_check_in(client_id),
            fleet.job.latest_version + generator.randrange(1, 3),
        )
        if client_id != "client-0":
            return replace(check_in, pace=PaceReport(number, TRAIN_SECONDS))
        rate = generator.choice((1.0, 5e5, 1e12))
        pace = PaceReport(number, generator.choice((1e-9, 1e7)))
        return replace(check_in, pace=pace, upload_bytes_per_second=rate, download_bytes_per_second=rate)

    fleet.create_check_in = create_check_in
    # One of two clients cannot be told from a slow one, for which a round would wait this long.
    max_factor = 30 if clients_per_round == 2 else 1.1
    for _ in range(35):
        fleet.commit_round()
        for machine in filter(lambda machine: machine.plan, fleet.scheduler.open_rounds):
            seconds = (machine.plan.period_seconds, machine.plan.train_seconds, machine.plan.transfer_seconds)
            assert max(seconds) < max_factor * TRAIN_SECONDS
            assert clients_per_round < 4 or machine.plan.period_seconds > 0.9 * TRAIN_SECONDS


@pytest.mark.parametrize("has_slow_link", [False, True], ids=["training", "link"])
@pytest.mark.parametrize("factor", [1.2, 2.0, 5.0])
@pytest.mark.parametrize("clients_per_round", [3, 4, 5, 8])
def test_one_client_that_claims_to_be_slower_lengthens_no_deadline(clients_per_round, factor, has_slow_link):
    def get_longest_times(slowness):
        fleet = ScheduledFleet(clients_per_round, clients_per_round=clients_per_round)
        create_honest_check_in, plans = fleet.create_check_in, []

        def create_check_in(client_id):
            check_in = create_honest_check_in(client_id)
            if client_id != "client-0" or check_in.pace is None:
                return check_in
            if has_slow_link:
                return replace(check_in, upload_bytes_per_second=5e5 / slowness**4)
            return replace(check_in, pace=replace(check_in.pace, train_seconds=slowness * TRAIN_SECONDS))

        fleet.create_check_in = create_check_in
        for _ in range(10):
            fleet.commit_round()
            plans += [machine.plan for machine in fleet.scheduler.open_rounds if machine.plan]
        return max(plan.period_seconds for plan in plans), max(plan.window_seconds for plan in plans)

    assert get_longest_times(factor) == pytest.approx(get_longest_times(1.0))


def test_a_round_that_needs_its_slowest_client_waits_for_it():
    fleet = ScheduledFleet(4, clients_per_round=4, min_updates=4)
    create_check_in = fleet.create_check_in
    fleet.create_check_in = lambda client_id: replace(
        create_check_in(client_id), upload_bytes_per_second=1e3 if client_id == "client-0" else 5e5
    )
    fleet.advance_time(0)
    scheduler, oldest = fleet.scheduler, fleet.scheduler.open_rounds[0]
    scheduler.record_progress(oldest, ProgressReported(set(oldest.client_ids) - {"client-0"}, 1), fleet.now)
    while fleet.now < 30 * TRAIN_SECONDS:
        fleet.advance_time(0)
        assert scheduler.decide_action(fleet.now) in ("wait", "announce")
    assert "client-0" in oldest.client_ids and oldest.deadline > fleet.now
    scheduler.record_progress(oldest, ProgressReported(set(oldest.client_ids)), fleet.now)
    assert scheduler.decide_action(fleet.now) == "seal"


def test_a_client_that_keeps_withdrawing_does_not_spend_the_catch_up_budget_of_others():
    fleet = ScheduledFleet(30)
    for _ in range(39):
        fleet.commit_round()
        for _ in range(5):
            fleet.send_reports({"rejoining": CheckIn()})
            fleet.send_reports({"rejoining": CheckIn("job", is_available=False)})
    assert all(fleet.contributions.values())


def test_a_round_with_min_updates_does_not_wait_for_an_inflated_deadline():
    fleet, report_pace = create_paused_fleet()
    oldest = fleet.scheduler.open_rounds[0]
    present_ids = oldest.client_ids[: fleet.descriptor.min_updates]
    fleet.scheduler.record_progress(oldest, ProgressReported(set(present_ids)), fleet.now)
    fleet.now += 50 * TRAIN_SECONDS
    report_pace(present_ids, 6, 600.0)
    fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    assert fleet.scheduler.decide_action(fleet.now) == "seal"
