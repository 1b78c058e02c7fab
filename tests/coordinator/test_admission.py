"""No privacy budget is promised twice, and `budget show` states what the jobs will leave."""

import asyncio
import contextlib
import random
import re

import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_epsilon
from fedlap.client import ModelLoadError
from fedlap.coordinator.api import planning_inputs
from fedlap.coordinator.api.budgets import fetch_budgets
from fedlap.coordinator.state.admission import describe_awaited_jobs, list_predecessor_ids
from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.protocol.job import JobSpec
from tests.coordinator.admission_model import MAX_TOTAL_COST, run_model
from tests.coordinator.fleet import run_clients, run_servers, wait_for_status
from tests.coordinator.test_budget_planning import TOTAL_POLICY
from tests.support.trainer import TinyTrainer, submit_tiny_job

MONTHLY_POLICY = replace(TOTAL_POLICY, budget_period="month")
GERMAN = {"eligibility": {"locale": "de"}}


def compute_remainders(model, periods=()):
    """Return the epsilon that each client has left, in ascending order."""
    return sorted(
        compute_epsilon(MAX_TOTAL_COST - model.sum_costs(key, None, periods)) for key in model.locales
    )


@pytest.mark.parametrize("order", [1, -1])
async def test_only_one_of_two_paused_jobs_resumes_on_one_budget(order):
    async with run_model(["de"] * 4) as model:
        for _ in range(2):
            await model.control_job(await model.submit_job(min_updates=4), "pause")
        first_id, second_id = list(model.descriptors)[::order]
        await model.control_job(first_id, "resume")
        with pytest.raises(ConflictError, match=first_id):
            await model.control_job(second_id, "resume")
        model.finish_jobs()


async def test_a_resumption_without_a_competing_job_needs_no_key_holder():
    async with run_model(["de"] * 4) as model:
        job_ids = [await model.submit_job(privacy_epsilon=2.0) for _ in range(2)]
        await model.control_job(job_ids[0], "pause")
        await model.submit_job(after_id=job_ids[0], privacy_epsilon=2.0)
        model.key_holders = None
        await model.control_job(job_ids[0], "resume")


@pytest.mark.parametrize("is_indirect", [False, True])
async def test_a_paused_job_reserves_against_the_jobs_that_await_it(is_indirect):
    async with run_model(["de"] * 4) as model:
        await model.control_job(job_id := await model.submit_job(privacy_epsilon=5.0, min_updates=4), "pause")
        after_id = await model.submit_job(after_id=job_id, privacy_epsilon=1.0) if is_indirect else job_id
        await model.submit_job(after_id=after_id, min_updates=4)
        await model.control_job(job_id, "resume")
        model.finish_jobs()
        assert {job.phase for job in model.store.state.jobs} == {"finished"}


@pytest.mark.parametrize(("locale", "is_queued"), [(["de", "en"], True), ("en", False)])
async def test_a_job_awaits_one_whose_clients_budgets_it_could_spend(locale, is_queued):
    async with run_model(["de"] * 4 + ["en"] * 12) as model:
        await model.submit_job(rounds=20, privacy_epsilon=7.0, **GERMAN)
        job_id = await model.submit_job(rounds=40, clients_per_round=6, eligibility={"locale": locale})
        assert (model.get_job(job_id).phase == "queued") == is_queued
        model.finish_jobs()


@pytest.mark.parametrize("client_count", [4, 6, 16, 100])
@pytest.mark.parametrize("epsilons", [(4.0, 4.0), (7.0, 1.0), (1.0, 7.0), (2.0, 8.0)])
async def test_jobs_that_share_a_budget_by_their_plans_run_together(client_count, epsilons):
    async with run_model(["de"] * client_count) as model:
        job_ids = [await model.submit_job(rounds=30, privacy_epsilon=epsilon) for epsilon in epsilons]
        assert model.store.state.list_running_ids() == job_ids
        model.finish_jobs()


async def test_a_resumption_is_refused_if_a_running_job_could_then_not_finish():
    async with run_model(["de"] * 4 + ["en"] * 12) as model:
        await model.control_job(job_id := await model.submit_job(rounds=40, clients_per_round=6), "pause")
        german_id = await model.submit_job(rounds=20, **GERMAN)
        with pytest.raises(ConflictError, match=german_id):
            await model.control_job(job_id, "resume")
        model.finish_jobs()
        await model.control_job(job_id, "resume")
        model.finish_jobs()


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("argument", ["after_id", "origin_id"])
async def test_cancelling_the_middle_job_of_a_chain_keeps_the_first_job_s_reservation(argument, is_paused):
    async with run_model(["de"] * 4 + ["en"] * 12) as model:
        first_id = await model.submit_job(rounds=20, privacy_epsilon=7.0, min_updates=3, **GERMAN)
        if is_paused:
            await model.control_job(first_id, "pause")
        middle_id = await model.submit_job(after_id=first_id, privacy_epsilon=1.0)
        await model.submit_job(**{argument: middle_id}, rounds=40, clients_per_round=6)
        await model.control_job(first_id, "resume")
        await model.control_job(middle_id, "cancel")
        assert model.store.state.list_running_ids() == [first_id]
        model.finish_jobs()


async def test_a_resumption_is_not_refused_for_a_job_that_awaits_it():
    async with run_model(["de"] * 10 + ["en"] * 20) as model:
        job_id = await model.submit_job(rounds=30)
        await model.submit_job(after_id=job_id, rounds=30, clients_per_round=2, **GERMAN)
        await model.control_job(job_id, "pause")
        await model.submit_job(privacy_epsilon=0.5)
        model.finish_jobs()
        await model.control_job(job_id, "resume")
        while not model.get_job(job_id).has_ended:
            assert model.run_round(job_id)


async def test_a_resumption_is_not_refused_for_a_job_that_was_planned_with_its_reservation():
    async with run_model(["de"] * 10 + ["en"] * 20) as model:
        job_ids = [await model.submit_job(rounds=30)]
        job_ids.append(await model.submit_job(rounds=30, min_updates=4, **GERMAN))
        await model.control_job(job_ids[0], "pause")
        await model.control_job(await model.submit_job(privacy_epsilon=0.5), "cancel")
        await model.control_job(job_ids[0], "resume")
        assert model.store.state.list_running_ids() == job_ids


async def test_a_resumption_is_refused_if_a_later_job_has_spent_its_share_of_a_running_job_s_clients():
    async with run_model(["de"] * 4 + ["en"] * 12) as model:
        job_id = await model.submit_job(rounds=30, privacy_epsilon=5.0)
        german_id = await model.submit_job(rounds=30, min_updates=4, privacy_epsilon=4.0, **GERMAN)
        await model.control_job(job_id, "pause")
        later_id = await model.submit_job(min_updates=4, **GERMAN)
        while not model.get_job(later_id).has_ended:
            assert model.run_round(later_id)
        with pytest.raises(ConflictError, match=german_id):
            await model.control_job(job_id, "resume")
        model.finish_jobs()


@pytest.mark.parametrize("is_indirect", [False, True])
async def test_a_queued_job_names_the_paused_job_that_blocks_it(is_indirect):
    async with run_model(["de"] * 4 + ["en"] * 12) as model:
        german_id = await model.submit_job(rounds=20, privacy_epsilon=7.0, **GERMAN)
        other_id = await model.submit_job(privacy_epsilon=1.0, eligibility={"locale": "en"})
        job_id = await model.submit_job(
            after_id=other_id, rounds=40, clients_per_round=6, privacy_epsilon=7.0
        )
        if is_indirect:
            job_id = await model.submit_job(
                after_id=job_id, privacy_epsilon=0.5, eligibility={"locale": "en"}
            )
        await model.control_job(german_id, "pause")
        reason = describe_awaited_jobs(model.store.state, model.get_job(job_id))
        assert reason == f"it starts after job {german_id}, which is paused"


async def test_a_resumption_waits_for_a_submission_that_is_being_planned(tmp_path, monkeypatch):
    spec, plan_job = JobSpec(rounds=8, clients_per_round=2, min_updates=2), planning_inputs.plan_admission
    resumptions = []

    async def resume_after_last_plan(leader, *arguments):
        result = await plan_job(leader, *arguments)
        if leader.submission_lock.locked():
            resumptions.append(asyncio.create_task(operator.control_job("first", "resume")))
            # Without the lock the resumption completes here. With it, the outcome ignores the timeout.
            await asyncio.wait(resumptions, timeout=2)
        return result

    async with run_servers(tmp_path, policy=TOTAL_POLICY) as operator:
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await operator.control_job("first", "pause")
        monkeypatch.setattr("fedlap.coordinator.api.submission.plan_admission", resume_after_last_plan)
        await submit_tiny_job(operator, tmp_path / "model", spec, "second")
        with pytest.raises(ConflictError, match="such as second"):
            await resumptions[0]


async def test_a_job_whose_clients_cannot_load_its_model_keeps_its_reservation(tmp_path):
    class FailingTrainer(TinyTrainer):
        def load_model(self, *arguments):
            raise ModelLoadError("out of memory")

    spec, trainers = JobSpec(rounds=8, clients_per_round=2), [FailingTrainer(), FailingTrainer()]
    async with run_servers(tmp_path, policy=TOTAL_POLICY) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await wait_for_status(operator, "first", lambda status: "2 clients cannot take part" in status.reason)
        with pytest.raises(InvalidInputError, match="privacy budget left"):
            await submit_tiny_job(operator, tmp_path / "model", spec, "second")


@pytest.mark.parametrize("has_earlier_job", [False, True])
async def test_a_running_job_reserves_no_more_than_its_budget(has_earlier_job):
    async with run_model(["de"] * 16) as model:
        if has_earlier_job:
            await model.submit_job(privacy_epsilon=3.0)
            model.finish_jobs()
        job_id = await model.submit_job(rounds=60, privacy_epsilon=5.0)
        (initial,) = (await fetch_budgets(model)).remaining
        while model.get_job(job_id).phase == "running":
            (budget,) = (await fetch_budgets(model)).remaining
            assert budget.min_epsilon >= initial.min_epsilon - 0.01
            assert model.run_round(job_id)
        assert compute_remainders(model)[0] >= initial.min_epsilon


async def test_spare_members_that_do_not_exist_are_not_charged():
    async with run_model(["de"] * 3 + ["en"] * 2) as model:
        await model.submit_job(clients_per_round=3, **GERMAN)
        await model.submit_job(clients_per_round=2, privacy_epsilon=4.0, eligibility={"locale": "en"})
        (budget,) = (await fetch_budgets(model)).remaining
        assert budget.charged_count == 5 and budget.median_epsilon < 0.1


async def test_the_costs_of_all_periods_are_requested_together():
    periods = tuple(f"{year}-{month:02}" for year in (2027, 2028) for month in range(1, 13))
    async with run_model(["de"] * 4, MONTHLY_POLICY) as model:
        barrier, get_costs = asyncio.Barrier(len(periods)), model.key_holders.get_costs

        async def get_costs_together(account, client_ids, names):
            if names:
                await asyncio.wait_for(barrier.wait(), 60)
            return await get_costs(account, client_ids, names)

        model.key_holders.get_costs = get_costs_together
        assert tuple(item.period for item in (await fetch_budgets(model, periods)).remaining) == periods


async def apply_random_command(model, generator, months):
    jobs = model.store.state.jobs
    unended_ids = [job.job_id for job in jobs if not job.has_ended]
    command = generator.choices(["submit", "pause", "resume", "cancel", "train"], [4, 2, 3, 1, 4])[0]
    if command == "submit":
        named_ids = [
            generator.choice([None, None, job.job_id])
            for job in generator.choices(jobs or (), k=2 * bool(jobs))
        ]
        client_count = generator.choice([2, 4])
        await model.submit_job(
            *named_ids,
            rounds=generator.choice([8, 16, 30]),
            clients_per_round=client_count,
            min_updates=generator.choice([None, client_count]),
            privacy_epsilon=generator.choice([2.0, 4.0, 6.0, 8.0]),
            eligibility=generator.choice([{}, {}, {"locale": "de"}, {"locale": "en"}]),
            periods=generator.choice(months),
        )
    elif command == "train":
        for job_id in generator.choices(
            running_ids := model.store.state.list_running_ids(), k=6 * bool(running_ids)
        ):
            assert model.get_job(job_id).has_ended or model.run_round(job_id), f"{job_id} lacks budget"
    elif unended_ids:
        paused_ids = [job.job_id for job in jobs if job.phase == "paused"]
        await model.control_job(generator.choice(paused_ids * (command == "resume") or unended_ids), command)


UNEVEN_COSTS = pytest.mark.xfail(strict=True, reason="a reservation estimates which clients a job charges")


@UNEVEN_COSTS
async def test_a_job_finishes_after_a_predecessor_whose_cohort_was_on_its_clients():
    async with run_model(["de"] * 10 + ["en"] * 20) as model:
        job_id = await model.submit_job(rounds=30)
        await model.submit_job(after_id=job_id, rounds=30, clients_per_round=2, **GERMAN)
        model.finish_jobs()


@pytest.mark.parametrize("seed", range(20))
async def test_a_continuation_finishes_although_the_remaining_budgets_are_uneven(seed):
    generator = random.Random(seed)
    async with run_model(["de"] * generator.choice([8, 16, 40])) as model:
        origin_id = await model.submit_job()
        await model.control_job(origin_id, "cancel")
        for index, client_id in enumerate(model.locales):
            share = generator.choice([0.0, 0.5, 0.9, 0.99, 1.0][: 2 if index < 4 else None])
            model.record_cost(client_id, origin_id, share * MAX_TOTAL_COST)
        await model.submit_job(origin_id, rounds=generator.choice([8, 30]), min_updates=4)
        model.finish_jobs()


@pytest.mark.parametrize("seed", [*range(40), 248, pytest.param(93, marks=UNEVEN_COSTS)])
async def test_every_admitted_job_finishes_under_random_commands(seed):
    generator, months = random.Random(seed), [("2027-01",), ("2027-02",)] if seed % 2 else [()]
    locales = ["de"] * generator.choice([4, 6, 12]) + ["en"] * generator.choice([4, 12, 30])
    async with run_model(
        locales, MONTHLY_POLICY if seed % 2 else TOTAL_POLICY, retained_job_count=1
    ) as model:
        for _ in range(40):
            with contextlib.suppress(ConflictError, InvalidInputError):
                await apply_random_command(model, generator, months)
            for job in model.store.state.jobs:
                assert job.has_ended or all(map(model.store.state.find_job, job.list_named_ids()))
                await check_resumption(model, job.job_id)
        # A queued job counts in the forecast, so those that await a paused job must go.
        while paused_ids := [job.job_id for job in model.store.state.jobs if job.phase == "paused"]:
            await model.control_job(paused_ids[0], "cancel")
        forecasts = [(await fetch_budgets(model, periods)).remaining[0] for periods in months]
        model.finish_jobs()
        assert len(model.descriptors) >= 2 and all(job.has_ended for job in model.store.state.jobs)
        for periods, forecast in zip(months, forecasts, strict=True):
            remainders, (budget,) = (
                compute_remainders(model, periods),
                (await fetch_budgets(model, periods)).remaining,
            )
            assert forecast.charged_count <= len(locales) and forecast.min_epsilon <= remainders[0] + 0.01
            assert budget.min_epsilon == pytest.approx(remainders[0], abs=0.011)
            assert budget.median_epsilon == pytest.approx(remainders[len(locales) // 2], abs=0.011)


async def check_resumption(model, job_id):
    """Assert that a refusal names no job that awaits `job_id`."""
    state, refusal = model.store.state, await planning_inputs.explain_lost_budget(model, job_id)
    for other_id in set(re.findall(r"job-\d+", refusal or "")) - {job_id}:
        other = state.find_job(other_id)
        assert other is None or job_id not in list_predecessor_ids(state, other.awaited_job_ids), refusal


@pytest.mark.parametrize("seed", range(30))
async def test_every_job_of_a_random_chain_finishes_after_cancellations_and_pauses(seed):
    generator = random.Random(seed)
    async with run_model(["de"] * generator.choice([4, 10]) + ["en"] * 12) as model:
        job_ids = []
        for epsilon in (generator.choice([5.0, 7.0]), 1.0, 8.0, 8.0):
            with contextlib.suppress(InvalidInputError):
                job_ids.append(
                    await model.submit_job(
                        after_id=job_ids[-1] if job_ids else None,
                        rounds=generator.choice([20, 40]),
                        privacy_epsilon=epsilon,
                        eligibility=generator.choice([{}, {"locale": "de"}]),
                    )
                )
            with contextlib.suppress(ConflictError):
                await model.control_job(job_ids[0], generator.choice(["pause", "resume"]))
        await model.control_job(job_ids[0], "pause")
        with contextlib.suppress(InvalidInputError):
            await model.control_job(await model.submit_job(privacy_epsilon=0.5), "cancel")
        await check_resumption(model, job_ids[0])
        await model.control_job(job_ids[0], "resume")
        for job_id in generator.sample(job_ids[1:], generator.choice([1, 1, 2]) if len(job_ids) > 2 else 0):
            await model.control_job(job_id, "cancel")
        model.finish_jobs()
        assert model.get_job(job_ids[0]).phase == "finished"
        assert all(job.has_ended for job in model.store.state.jobs)
