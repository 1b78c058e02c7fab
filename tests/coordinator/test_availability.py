"""Task limits, slow processors and scarce fleets."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.coordinator.scheduling.client_table import ClientTable
from fedlap.coordinator.scheduling.round_machine import ProgressReported
from fedlap.coordinator.scheduling.selection import select_cohort
from fedlap.protocol.device_messages import CheckIn, LinkRates
from fedlap.simulation.fleet_model.service import Assumptions, Service
from fedlap.simulation.scenario import Fault, FleetTable, ModelTable, Scenario
from tests.coordinator.scheduled_fleet import TRAIN_SECONDS, ScheduledFleet


def run_fleet(seed=1, faults=(), **fields):
    random.seed(1)
    fleet = FleetTable(**{"clients_per_round": 60, "train_seconds": 12.0, "compute_sigma": 0.25} | fields)
    model = ModelTable(block_count=12, block_parameters=1_000_000)
    service = Service(Scenario(rounds=30, seed=seed, model=model, fleet=fleet, faults=faults), Assumptions())
    return service.run_job().summarise_run(service)


@pytest.mark.parametrize("task_limit_rounds", [2.5, 3.65])
def test_short_tasks_cost_neither_time_nor_work(task_limit_rounds):
    figures = run_fleet(population=1500, task_limit_rounds=task_limit_rounds, task_gap_rounds=7.5)
    assert figures["effective_ratio"] < 1.10 and figures["counted_work"] > 0.95
    assert figures["discarded_work"] < 0.03 and figures["client_seconds_per_update"] < 2.5 * 12.0


def test_a_job_whose_tasks_are_shorter_than_a_round_finishes():
    assert "rounds_committed" not in run_fleet(population=800, task_limit_rounds=0.9, task_gap_rounds=2)


def test_slow_processors_train_a_fair_share_without_lengthening_the_period():
    figures = run_fleet(population=300)
    assert figures["slow_compute_share"] > 0.21 and figures["effective_ratio"] < 1.04


def test_a_round_that_loses_its_cohort_gets_only_the_replacements_for_min_updates():
    fault = Fault(10, target="clients", count=400, duration_seconds=0)
    assert run_fleet(population=400, faults=(fault,))["max_selection_factor"] <= 1.3 + 1.3 / 2


@pytest.mark.parametrize(("task_end_seconds", "is_replaced"), [(2.2 * TRAIN_SECONDS, True), (1000, False)])
def test_members_are_replaced_before_their_tasks_end(task_end_seconds, is_replaced):
    fleet = ScheduledFleet(15, tenure_rounds=10_000)
    fleet.advance_time(0)
    member_ids, new_ids = fleet.cohorts[-1], [f"new-{index}" for index in range(20)]
    fleet.send_reports(
        {key: replace(fleet.create_check_in(key), task_end_seconds=task_end_seconds) for key in member_ids}
    )
    fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    assert not fleet.send_reports({"ending": CheckIn(task_end_seconds=TRAIN_SECONDS / 2)})
    assert bool(fleet.check_in_clients(new_ids)) == is_replaced
    (cohort,) = fleet.scheduler.plan_next_cohort(fleet.now).cohorts
    assert member_ids.isdisjoint(cohort.client_ids) == is_replaced


def test_the_demand_for_check_ins_grows_with_the_missing_clients():
    fleet = ScheduledFleet(15)
    fleet.advance_time(0)
    invitations = fleet.scheduler.invitations
    usual_rate = invitations.idle_check_ins_per_second
    fleet.send_reports(dict.fromkeys(fleet.contributions, CheckIn("job", is_available=False)))
    fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    assert usual_rate < 5 / TRAIN_SECONDS < 20 / TRAIN_SECONDS < invitations.idle_check_ins_per_second


@pytest.mark.parametrize(("population", "expected_code"), [(7, "small_cohort"), (10, "training")])
def test_status_names_a_fleet_that_is_smaller_than_a_cohort(population, expected_code):
    fleet = ScheduledFleet(population)
    fleet.advance_time(0)
    fleet.scheduler.decide_action(fleet.now)
    assert fleet.scheduler.reason.code == expected_code


def test_rotation_invites_clients_shortly_before_the_next_selection():
    fleet = ScheduledFleet(120, clients_per_round=100)
    fleet.check_in_clients([f"spare-{index}" for index in range(100)])
    fleet.commit_round()
    new_ids = [f"new-{index}" for index in range(100)]
    assert not fleet.check_in_clients(new_ids)
    fleet.now = fleet.scheduler.open_rounds[0].deadline - 0.2 * TRAIN_SECONDS
    assert len(fleet.check_in_clients(new_ids)) > 10


@pytest.mark.parametrize(("spare_count", "expected_count"), [(0, 10), (100, 0)])
def test_replacements_wait_for_the_selection_only_if_clients_were_spare_before_the_last(
    spare_count, expected_count
):
    fleet = ScheduledFleet(130, clients_per_round=100, tenure_rounds=10_000)
    invitations, new_ids = fleet.scheduler.invitations, [f"new-{index}" for index in range(100)]
    fleet.commit_round()
    invitations.invite_before = fleet.now
    fleet.check_in_clients([*invitations.clients, *new_ids[:spare_count]])
    fleet.contributions = dict.fromkeys(invitations.clients, 0)
    fleet.commit_round()
    fleet.check_in_clients(list(invitations.clients))
    fleet.send_reports(dict.fromkeys(list(invitations.clients)[:10], CheckIn("job", is_available=False)))
    fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
    early_count = len(fleet.check_in_clients(new_ids))
    invitations.invite_before = fleet.now
    assert (early_count, early_count + len(fleet.check_in_clients(new_ids))) == (expected_count, 10)


def test_the_lost_update_of_a_member_in_its_last_round_is_awaited():
    fleet = ScheduledFleet(40, tenure_rounds=1)
    for _ in range(4):
        fleet.commit_round()
    scheduler = fleet.scheduler
    oldest = scheduler.open_rounds[0]
    member_ids = set(oldest.client_ids)
    lost_id = min(member_ids - scheduler.invitations.clients.keys())
    scheduler.record_progress(oldest, ProgressReported(member_ids), fleet.now)
    fleet.now = oldest.deadline
    fleet.send_reports({lost_id: replace(fleet.create_check_in(lost_id), contributed_rounds=99)})
    scheduler.refresh_plans(fleet.now, is_forced=True)
    scheduler.record_progress(oldest, ProgressReported(member_ids - {lost_id}), fleet.now)
    assert lost_id not in scheduler.invitations.clients
    assert oldest.decide_action(fleet.now + 0.5) == "wait"


def test_new_clients_get_the_ratio_of_upload_rates_to_those_of_a_catch_up():
    fleet = ScheduledFleet(15)
    check_ins = {key: fleet.create_check_in(key) for key in fleet.contributions}
    catch_up_rates = {"upload_bytes_per_second": None, "download_bytes_per_second": 15e5}
    fleet.send_reports({key: replace(item, **catch_up_rates) for key, item in check_ins.items()})
    fleet.advance_time(0)
    assert fleet.scheduler.plan.rates == LinkRates(5e5, 15e5)


def test_a_client_that_trains_half_of_its_steps_leaves_after_half_of_the_rounds():
    fleet = ScheduledFleet(15)
    clients = ClientTable()
    for client_id, round_count in (("slow", 3), ("a", 5), ("b", 5)):
        report = CheckIn(contributed_rounds=round_count)
        clients.record_report(clients.add_client(client_id, report, 0), report, 0, 1, 0)
    clients.step_share[clients["slow"]] = 0.5
    cohort = select_cohort(fleet.descriptor, clients, clients.list_rows(), np.ones(3), 5, (), 2)
    assert cohort == (("a", "b"), {"slow"})
