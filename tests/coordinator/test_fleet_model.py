"""The scheduler and the client's pacing on modelled fleets. The model is deterministic and does no I/O."""

import random
import re
import statistics

import pytest
from msgspec.structs import replace

from benchmarks.fleet_model.__main__ import run_model
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.coordinator.scheduling.scheduler import Scheduler
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.simulation.fleet_model.client import Client
from fedlap.simulation.fleet_model.service import Assumptions, Service
from fedlap.simulation.scenario import Fault, FleetTable, ModelTable, Scenario


def run_fleet(assumptions=None, faults=(), job=None, **fields):
    random.seed(1)
    fleet = FleetTable(**{"population": 400, "clients_per_round": 60, "train_seconds": 12.0} | fields)
    model = ModelTable(block_count=12, block_parameters=1_000_000)
    scenario = Scenario(
        rounds=40, model=model, fleet=fleet, faults=faults, job={"upload_bits": 4} | (job or {})
    )
    return run_model(scenario, assumptions or Assumptions())


def test_an_uneven_fleet_hides_its_transfers():
    figures = run_fleet(uplink_factor=0.5, link_sigma=0.5, compute_sigma=0.25, dropout_fraction=0.06)
    assert figures["effective_ratio"] < 1.08
    assert figures["counted_work"] > 0.93
    assert figures["slow_link_share"] > 0.2
    assert figures["mean_upload_bits"] > 3


def test_an_uneven_fleet_trains_the_work_that_its_plans_expect(monkeypatch):
    expected_works, plan_next_cohort = [], Scheduler.plan_next_cohort

    def record_plan(scheduler, now):
        expected_works.append(scheduler.open_rounds[0].plan.counted_work)
        return plan_next_cohort(scheduler, now)

    monkeypatch.setattr(Scheduler, "plan_next_cohort", record_plan)
    figures = run_fleet(
        Assumptions(install_seconds=0.6),
        uplink_factor=0.5,
        link_sigma=0.5,
        compute_sigma=0.25,
        dropout_fraction=0.06,
    )
    assert figures["counted_work"] == pytest.approx(statistics.fmean(expected_works), abs=0.01)


@pytest.mark.parametrize(("share", "job"), [(0.2, {}), (0.6, {}), (0.6, {"privacy_epsilon": "inf"})])
def test_clients_that_never_load_do_not_stop_the_job(share, job):
    figures = run_fleet(Assumptions(never_loading_share=share), job=job)
    assert figures["effective_ratio"] < 1.05


def test_a_job_that_needs_its_whole_cohort_finishes_although_three_fifths_of_the_enrolled_never_load():
    random.seed(1)
    fleet = FleetTable(population=100, clients_per_round=10, train_seconds=12.0, compute_sigma=0.25)
    model, job = ModelTable(block_count=30, block_parameters=100_000), {"min_updates": 10, "fleet_size": None}
    figures = run_model(
        Scenario(rounds=120, model=model, fleet=fleet, job=job), Assumptions(never_loading_share=0.6)
    )
    assert figures.get("rounds_committed", 120) == 120


def test_a_private_job_finishes_although_four_fifths_of_its_fleet_never_load():
    assert run_fleet(Assumptions(never_loading_share=0.8)).get("rounds_committed", 40) == 40


def run_default_fleet(never_loading_share, seed=1, **settings):
    random.seed(1)
    scenario = Scenario(
        rounds=40,
        seed=seed,
        model=ModelTable(block_count=12, block_parameters=100_000),
        fleet=FleetTable(population=400, clients_per_round=60, train_seconds=12.0),
        job={"fleet_size": None} | settings,
    )
    service = Service(scenario, Assumptions(never_loading_share=never_loading_share))
    service.run_job()
    return service


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("share", [0.7, 0.75])
def test_a_job_with_the_default_fleet_size_finishes_with_smaller_cohorts(share, seed):
    assert run_default_fleet(share, seed).job.phase == "finished"


@pytest.mark.parametrize(("share", "settings"), [(0.85, {}), (0.9, {}), (0.75, {"min_updates": 60})], ids=str)
def test_a_job_that_its_clients_cannot_pay_for_spends_nothing_and_its_remedy_finishes(share, settings):
    service = run_default_fleet(share, **settings)
    assert not any(client.allowance.round_costs for client in service.clients.values())
    code, message = service.scheduler.reason
    fleet_size = int(re.search(r"none is spent yet: .* fleet_size = (\d+)", message)[1])
    assert code == "waiting_for_clients"
    assert run_default_fleet(share, **settings, fleet_size=fleet_size).job.phase == "finished"


def test_a_job_with_one_client_more_than_its_smallest_cohort_finishes_or_spends_nothing():
    random.seed(1)
    scenario = Scenario(
        rounds=24,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=16, clients_per_round=4, train_seconds=12.0),
        job={"fleet_size": None, "min_updates": 4},
    )
    service = Service(scenario, Assumptions())
    for client in list(service.clients.values())[6:]:
        client.stop_process(1e9)
    service.run_job()
    assert service.job.latest_version in (0, 24)


def run_partial_fleet(
    rounds, block_count, population, present_count, cohort_size, min_updates, seed=1, **fleet
):
    random.seed(1)
    scenario = Scenario(
        rounds=rounds,
        seed=seed,
        model=ModelTable(block_count=block_count, block_parameters=100_000),
        fleet=FleetTable(population=population, clients_per_round=cohort_size, train_seconds=12.0, **fleet),
        job={"fleet_size": None, "min_updates": min_updates},
    )
    service = Service(scenario, Assumptions())
    for client in list(service.clients.values())[present_count:]:
        client.stop_process(1e9)
    service.run_job()
    return service


@pytest.mark.parametrize(
    "settings",
    [
        pytest.param((24, 2, 12, 4, 3, 2), id="one spare client"),
        pytest.param((40, 12, 16, 6, 4, 4), id="whole cohorts"),
        pytest.param((60, 12, 24, 6, 4, 2), id="half cohorts"),
        pytest.param((6, 4, 140, 9, 7, 3), id="short job"),
        pytest.param((10, 4, 1000, 240, 200, None), id="first cohorts could spend half of the budgets"),
        pytest.param((6, 4, 150, 32, 15, 15), id="one pass of 4 blocks in 6 rounds"),
        pytest.param((10, 4, 380, 59, 19, 14), id="one pass of 4 blocks in 10 rounds"),
        pytest.param((16, 12, 400, 34, 20, 15), id="one pass of 12 blocks"),
        pytest.param((5, 4, 140, 28, 14, 14), id="no client to spare for the first block"),
        pytest.param((10, 4, 294, 153, 14, 13), id="exhausted clients are still invited in the last round"),
        pytest.param((24, 12, 104, 11, 4, 3), id="the last cohorts spend the reserve"),
    ],
)
def test_a_job_that_just_enough_clients_can_pay_for_finishes(settings):
    assert run_partial_fleet(*settings).job.phase == "finished"


def test_budget_is_left_for_the_last_round():
    """Which of these jobs stop depends on the exact deadlines."""
    cases = [(8, 2, population, 17, 11, 5) for population in (210, 220, 230)] + [(8, 2, 190, 10, 7, 3)]
    assert {run_partial_fleet(*settings).job.phase for settings in cases} == {"finished"}


def test_replacing_a_dropout_does_not_spend_the_budgets_of_all_ready_clients():
    jobs = [run_partial_fleet(6, 2, 130, count, 13, 6, dropout_fraction=0.15).job for count in (15, 16, 17)]
    assert [job.phase for job in jobs] == ["finished"] * 3


def test_budget_is_left_for_the_last_round_if_it_pays_for_all_rounds_but_one():
    cases = [(5, 4, 90, 16, 9, 9), (6, 2, 44, 12, 11, 8), (6, 2, 44, 13, 11, 8)]
    services = [run_partial_fleet(*item, dropout_fraction=share) for item in cases for share in (0.0, 0.06)]
    assert {service.job.phase for service in services} == {"finished"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reserve has no margin for later dropouts")
def test_budget_is_left_for_the_last_round_after_repeated_dropouts():
    for seed in range(1, 61):
        assert run_partial_fleet(8, 2, 260, 20, 13, 6, seed, dropout_fraction=0.06).job.phase == "finished"


def test_the_budgets_limit_round_2_before_the_first_plan():
    first, second = run_partial_fleet(10, 4, 1000, 240, 200, None).job.history[:2]
    assert second.assigned_count <= first.assigned_count < 200


def test_a_job_whose_budgets_pay_for_one_pass_finishes_or_spends_nothing():
    assert run_partial_fleet(6, 4, 200, 22, 10, 10).job.latest_version in (0, 6)


def test_a_job_that_needs_more_first_passes_than_it_has_clients_finishes_or_spends_nothing():
    assert run_partial_fleet(6, 4, 200, 19, 10, 10).job.latest_version in (0, 6)


def test_a_job_of_three_passes_whose_budgets_pay_for_one_finishes_or_spends_nothing():
    assert run_partial_fleet(10, 4, 260, 29, 13, 9).job.latest_version in (0, 10)


@pytest.mark.parametrize("seed", range(3))
def test_clients_that_withdraw_once_before_a_delivery_contribute_their_scarce_budgets(seed):
    random.seed(1)
    scenario = Scenario(
        rounds=40,
        seed=seed,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=100, clients_per_round=20, train_seconds=12.0),
        job={"fleet_size": None, "min_updates": 20},
    )
    service = Service(scenario, Assumptions())
    clients, clock = list(service.clients.values()), service.clock

    def set_availability(client, is_online):
        client._is_online = is_online
        if client.is_invited:
            service.report_client(client)
        client._stop_session()
        client._check_in(client._session)

    def interrupt_first_round(client):
        if client._is_training:
            set_availability(client, False)
            clock.call_at(clock.now + 5, set_availability, client, True)
        else:
            clock.call_at(clock.now + 1, interrupt_first_round, client)

    for client in clients[40:]:
        client.stop_process(1e9)
    for client in clients[:13]:
        interrupt_first_round(client)
    service.run_job()
    assert service.job.phase == "finished"


@pytest.mark.parametrize(
    ("min_updates", "present_count", "max_start_seconds"),
    [(None, 0, 60), (30, 300, 60), (30, 0, 240)],
    ids=["default", "whole cohorts of known clients", "whole cohorts of new clients"],
)
def test_a_default_fleet_that_is_online_a_third_of_the_time_starts_and_finishes(
    min_updates, present_count, max_start_seconds
):
    random.seed(1)
    fields = {"online_rounds": 40, "offline_rounds": 80, "train_seconds": 12.0}
    scenario = Scenario(
        rounds=100,
        model=ModelTable(block_count=12, block_parameters=100_000),
        fleet=FleetTable(population=300, clients_per_round=30, **fields),
        job={"fleet_size": None, "min_updates": min_updates},
    )
    service = Service(scenario, Assumptions())
    for client_id in list(service.clients)[:present_count]:
        service.fleet_sample.record_report(ClientReport(client_id, CheckIn()), None, 0, 0.0)
    assert service.run_job().start_time < max_start_seconds
    assert service.job.phase == "finished"
    assert min(item.counted_count for item in list(service.job.history)[2:]) >= 27


@pytest.mark.parametrize("seed", [1, 2])
def test_failovers_do_not_lift_the_cohort_limit_of_a_fleet_that_barely_pays_for_its_job(seed):
    random.seed(1)
    scenario = Scenario(
        rounds=60,
        seed=seed,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=200, clients_per_round=20, train_seconds=12.0),
        faults=tuple(
            Fault(target="leader", action="kill", round=number, phase="upload") for number in (5, 25)
        ),
        job={"fleet_size": None},
    )
    service = Service(scenario, Assumptions())
    for client in list(service.clients.values())[44:]:
        client.stop_process(1e9)
    service.run_job()
    assert len(service.figures.faults) == 2
    assert service.job.phase == "finished"
    assert max(item.assigned_count for item in service.job.history[4:30]) < 16


def run_refused_fleet(monkeypatch, seed):
    """Of 100 clients, the key holders refuse 56 from round 3 on. Return the number of rounds committed."""
    random.seed(1)
    scenario = Scenario(
        rounds=60,
        seed=seed,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=200, clients_per_round=20, train_seconds=12.0),
        job={"fleet_size": None},
    )
    service = Service(scenario, Assumptions())
    revoked_ids, refused_ids = set(list(service.clients)[44:100]), set()
    start_upload, start_round, create_check_in = (
        Client.start_upload,
        Client._start_round,
        Client.create_check_in,
    )

    def refuse_upload(client, number, *arguments):
        if client.client_id in revoked_ids and number > 2:
            refused_ids.add(client.client_id)
        else:
            start_upload(client, number, *arguments)

    def skip_round(client, session):
        if client.client_id not in refused_ids:
            start_round(client, session)

    def report_refusal(client):
        return replace(create_check_in(client), is_credential_refused=client.client_id in refused_ids)

    monkeypatch.setattr(Client, "start_upload", refuse_upload)
    monkeypatch.setattr(Client, "_start_round", skip_round)
    monkeypatch.setattr(Client, "create_check_in", report_refusal)
    for client in list(service.clients.values())[100:]:
        client.stop_process(1e9)
    service.run_job()
    monkeypatch.undo()
    assert f"refuse the credentials of {len(refused_ids)} clients" in service.scheduler.reason.message
    return service.job.latest_version


def test_refused_credentials_lower_the_cohort_limit(monkeypatch):
    versions = [run_refused_fleet(monkeypatch, seed) for seed in range(1, 9)]
    # Without that limit the job stops near version 40. The last rounds have no margin.
    assert min(versions) >= 57 and versions.count(60) > len(versions) / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reserve has no margin for the last rounds")
def test_budget_is_left_for_the_last_round_after_refused_credentials(monkeypatch):
    assert all(run_refused_fleet(monkeypatch, seed) == 60 for seed in range(1, 9))


@pytest.mark.parametrize("seed", range(3))
def test_clients_that_never_deliver_do_not_delay_every_other_round(monkeypatch, seed):
    random.seed(seed)
    scenario = Scenario(
        rounds=40,
        seed=seed,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=8, clients_per_round=4, train_seconds=12.0),
        job={"min_updates": 4},
    )
    service = Service(scenario, Assumptions())
    for client in list(service.clients.values())[:4]:
        monkeypatch.setattr(client, "start_upload", lambda *arguments: None)
    service.run_job()
    assert service.job.phase == "finished"
    assert service.clock.now < 2 * 40 * 12.0


def test_revocations_during_a_job_lower_the_cohort_limit():
    random.seed(1)
    scenario = Scenario(
        rounds=60,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=200, clients_per_round=20, train_seconds=12.0),
        job={"fleet_size": None},
    )

    class RevokingService(Service):
        def _commit_round(self):
            super()._commit_round()
            if self.job.latest_version == 2:
                revoked_ids = set(list(self.clients)[44:100])
                for client_id in revoked_ids:
                    self.clients[client_id].stop_process(1e9)
                self.fleet_sample.apply_revocations({f"subject:{key}" for key in revoked_ids}, 1)
                self.scheduler.invitations.apply_revocations()

    service = RevokingService(scenario, Assumptions())
    for client in list(service.clients.values())[100:]:
        client.stop_process(1e9)
    service.run_job()
    assert service.job.phase == "finished"


@pytest.mark.parametrize("affordable_count", [4, 5])
def test_a_short_job_whose_clients_have_spent_part_of_their_budgets_finishes(affordable_count):
    random.seed(1)
    scenario = Scenario(
        rounds=6,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=12, clients_per_round=10, train_seconds=12.0),
        job={"fleet_size": None},
    )
    service = Service(scenario, Assumptions())
    cost = 1.001 * affordable_count * service.descriptor.guarantee.budget_per_round
    for client in service.clients.values():
        client.allowance = Allowance(service.descriptor, cost)
    service.run_job()
    assert service.job.phase == "finished"


@pytest.mark.parametrize("seed", range(12))
def test_a_job_finishes_if_the_uneven_budgets_of_its_clients_just_pay_for_it(seed):
    random.seed(1)
    generator, round_count, min_updates = random.Random(seed), 12, 4
    scenario = Scenario(
        rounds=round_count,
        seed=seed,
        model=ModelTable(block_count=4, block_parameters=100_000),
        fleet=FleetTable(population=10, clients_per_round=6, train_seconds=12.0),
        job={"min_updates": min_updates},
    )
    service = Service(scenario, Assumptions())
    counts = []
    while not 1.1 <= sum(counts) / (round_count * min_updates) <= 1.3:
        counts = generator.choices([0, 1, 3, 6, 12], k=len(service.clients))
    for client, count in zip(service.clients.values(), counts, strict=True):
        cost = 1.001 * count * service.descriptor.guarantee.budget_per_round
        client.allowance = Allowance(service.descriptor, cost)
    service.run_job()
    assert service.job.phase == "finished"


def test_blocks_of_unequal_cost_lose_neither_time_nor_steps():
    figures = run_fleet(Assumptions(block_cost_spread=2.0))
    assert figures["effective_ratio"] < 1.08
    assert figures["counted_work"] > 0.98


def test_rounds_that_end_early_do_not_shorten_the_training_of_equal_clients():
    assert run_fleet(uplink_factor=0.6)["counted_work"] > 0.998


def test_transfers_without_overlap_cost_time_but_no_steps():
    job = {"overlap": False, "upload_bits": 16, "download": "raw"}
    figures = run_fleet(Assumptions(patch_bits=16), job=job, population=80)
    assert 3.0 < figures["effective_ratio"] < 3.9
    assert figures["counted_work"] > 0.98


def test_the_job_outlives_its_whole_cohort_within_the_cohort_limit():
    figures = run_fleet(faults=(Fault(10, target="clients", count=400, duration_seconds=0),))
    assert figures["max_committed_cohort_factor"] <= 1.3
    assert figures["max_selection_factor"] <= 1.95
    assert figures["round_seconds_max"] < 15 * 12.0


def test_the_privacy_budget_lasts_to_the_last_pass_of_a_fleet_with_charging_windows():
    fields = {"online_rounds": 120, "offline_rounds": 200, "compute_sigma": 0.25, "dropout_fraction": 0.06}
    fleet = FleetTable(population=300, clients_per_round=30, train_seconds=12.0, **fields)
    model = ModelTable(block_count=30, block_parameters=1_000_000)
    figures = run_model(Scenario(rounds=300, model=model, fleet=fleet), Assumptions())
    assert figures["last_pass_updates"] > 30
    assert 0 < figures["noise_deviation"] < 11


def test_clients_are_replaced_before_their_budget_ends():
    figures = run_fleet(job={"fleet_size": 10_000}, population=400)
    assert figures["counted_work"] > 0.98 and figures["round_seconds_max"] < 1.5 * 12.0
