"""No client's cost exceeds a statement of epsilon, whatever the policy and the key holders' disks do."""

import contextlib
import random
from datetime import UTC, date, datetime

import pytest
from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.coordinator.api.budgets import fetch_budgets
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.upgrade import complete_job_records
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator.statement_history import (
    ROUND_COUNT,
    compute_max_cost,
    create_monthly_policy,
    is_private,
    run_history,
)

TOTAL_POLICY = PrivacyPolicy(min_sum_size=2, max_epsilon=8.0)
OPEN_POLICY = PrivacyPolicy(min_sum_size=2, max_epsilon="inf", allow_plain_updates=True)
"""Of an earlier release."""
MONTHLY_POLICY = create_monthly_policy(TOTAL_POLICY)
JANUARY, FEBRUARY = ("2027-01",), ("2027-02",)
STEP_COUNT = 30


async def change_policy(history, generator):
    previous, length = history.holders.policy, generator.choice([None, "month", "month", "quarter"])
    # The clock of the machine that sets the period may be months behind.
    start = previous.budget_start or date(2027, generator.choice([1, history.month]), 1)
    epsilon = generator.choice([4.0, 8.0, 8.0])
    policy = replace(
        TOTAL_POLICY,
        max_epsilon=epsilon,
        max_total_epsilon=generator.choice([None, 2 * epsilon]),
        budget_period=length,
        budget_start=length and start,
    )
    await history.set_policy(OPEN_POLICY if generator.random() < 0.1 else policy)


async def submit_job(history, generator, is_started=True):
    policy, settings = history.holders.policy, {"fleet_size": generator.choice([2, 4])}
    if policy.budget_period:
        names = {"month": [f"2027-0{month}" for month in range(1, 5)], "quarter": ["2027-Q1", "2027-Q2"]}
        count = generator.choice([1, 1, 2])
        settings["periods"] = tuple(generator.sample([*names[policy.budget_period], "undated"], count))
    if policy == OPEN_POLICY and generator.random() < 0.5:
        settings["is_plain"] = True
    else:
        settings["privacy_epsilon"] = generator.choice([None, None, 1.0, 4.0])
    origin = generator.choice([None, *2 * history.list_jobs(has_ended=True)[-1:]])
    if settings.get("privacy_epsilon") == 1.0:
        origin, settings = None, settings | {"kind": "evaluation", "rounds": 1, "overlap": False}
    with contextlib.suppress(InvalidInputError):  # Too little budget is left.
        job = await history.submit_job(origin, generator.random() < 0.1, **settings)
        if not is_started:
            return
        await history.run_rounds(job, choose_clients(generator), generator.choice([0, 2, *3 * [ROUND_COUNT]]))
        if generator.random() < 0.7:
            await history.end_job(job)


def choose_clients(generator):
    return generator.choice([(0, 1), (0, 1), (0, 1), (2, 3)])


async def apply_random_step(history, generator):
    weights = {
        "submit": 10,
        "run": 4,
        "end": 2,
        "policy": 3,
        "month": 1,
        "expire": 1,
        "loss": 0.6,
        "merge": 1,
    }
    running_jobs, ended_jobs = history.list_jobs(has_ended=False), history.list_jobs(has_ended=True)
    match generator.choices(list(weights), list(weights.values()))[0]:
        case "submit":
            await submit_job(history, generator)
        case "run" if running_jobs:
            await history.run_rounds(generator.choice(running_jobs), choose_clients(generator))
        case "end" if running_jobs:
            await history.end_job(generator.choice(running_jobs))
        case "policy":
            await change_policy(history, generator)
        case "month":
            history.month = min(history.month + 1, 6)
        case "expire" if ended_jobs:
            history.expire_job(generator.choice(ended_jobs))
        case "loss":
            await history.restart_empty()
        case "merge" if history.former_directories:
            await history.merge_directory(generator.choice(history.former_directories))


@pytest.mark.parametrize("first_seed", range(0, 40, 10))
async def test_no_cost_exceeds_a_statement_in_random_histories(tmp_path, first_seed):
    tight_kinds = set()
    for seed in range(first_seed, first_seed + 10):
        generator = random.Random(seed)
        async with run_history(MONTHLY_POLICY, tmp_path / str(seed)) as history:
            await change_policy(history, generator)
            for _ in range(STEP_COUNT):
                await apply_random_step(history, generator)
                tight_kinds |= await history.check_statements()
    assert tight_kinds == {"job", "continuation", "cumulative", "budget show"}


@pytest.mark.parametrize("lost_party", ["coordinators", "key holders"])
@pytest.mark.parametrize("first_seed", [0, 10])
async def test_no_cost_exceeds_a_statement_after_random_restores_and_expiries(
    tmp_path, first_seed, lost_party
):
    """Either party returns on old copies, and a coordinators' backup can have a damaged blob."""
    tight_kinds = set()
    for seed in range(first_seed, first_seed + 10):
        generator, copies = random.Random(seed), []
        async with run_history(MONTHLY_POLICY, tmp_path / str(seed)) as history:
            for _ in range(8):
                copies.append((history.store.state, history.holders.record.copy()))
                if generator.random() < 0.1:
                    await history.set_policy(OPEN_POLICY)
                    await history.run_job(is_plain=True)
                    await history.set_policy(MONTHLY_POLICY)
                else:
                    await submit_job(history, generator, is_started=False)
                    copies.append((history.store.state, history.holders.record.copy()))
                for job in history.list_jobs(has_ended=False):
                    await history.run_rounds(job)
                    await history.end_job(job)
                for job in history.list_jobs(has_ended=True)[:: generator.choice([1, 3])]:
                    history.expire_job(job)
                state, snapshot = generator.choice(copies[-3:])
                if (is_lost := generator.random() < 0.4) and lost_party == "coordinators":
                    digests = [
                        key for job in state.jobs for key in (job.descriptor_digest, *job.manifest_digests)
                    ]
                    history.restore_state(state, {generator.choice([*digests, *len(digests) * [""], ""])})
                elif is_lost:
                    await history.roll_back_key_holders(snapshot)
                tight_kinds |= await history.check_statements()
    assert tight_kinds >= {"cumulative", "budget show"}


async def test_no_cumulative_bound_follows_a_plain_job_that_a_restore_has_dropped(tmp_path):
    async with run_history(OPEN_POLICY, tmp_path) as history:
        backup = history.store.state
        await history.run_job(is_plain=True)
        history.restore_state(backup)
        await history.set_policy(MONTHLY_POLICY)
        job = await history.run_job(periods=("undated",))
        assert "No bound over all periods is known" in describe_privacy(job.descriptor)
        assert (await fetch_budgets(history)).cumulative_epsilon is None


@pytest.mark.parametrize("loss", ["expiry", "damaged descriptor", "damaged manifest"])
async def test_cumulative_bound_covers_a_job_whose_rounds_both_parties_have_dropped(tmp_path, loss):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        job, snapshot = await history.submit_job(periods=JANUARY), history.holders.record.copy()
        await history.run_rounds(job)
        await history.end_job(job)
        (record,) = history.store.state.jobs
        if loss == "expiry":
            history.expire_job(job)
        else:
            digest = record.descriptor_digest if loss == "damaged descriptor" else record.manifest_digests[1]
            history.restore_state(history.store.state, {digest})
        assert (await fetch_budgets(history)).cumulative_epsilon == 8.0
        await history.roll_back_key_holders(snapshot)
        await history.run_job(periods=FEBRUARY, privacy_epsilon=1.0)
        assert ("budget show" in await history.check_statements()) == (loss == "expiry")


@pytest.mark.parametrize("is_restored", [False, True])
async def test_cumulative_bound_outlasts_a_job_of_0_5_0_unless_that_record_was_restored(
    tmp_path, is_restored
):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        async with history.run_release_0_5_0():
            job = await history.run_job(periods=JANUARY, is_release_0_5_0=True)
            if is_restored:
                history.restore_state(history.store.state)
        history.expire_job(job)
        job = await history.run_job(periods=FEBRUARY)
    expected = "No bound over all periods is known" if is_restored else "epsilon is at most 12.2."
    assert expected in describe_privacy(job.descriptor)


@pytest.mark.parametrize("event", ["restore", "restore_and_empty_key_holders", "new_cluster"])
async def test_no_bound_is_stated_if_jobs_of_0_5_0_may_be_missing_from_a_record_without_jobs(tmp_path, event):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        async with history.run_release_0_5_0():
            if event != "new_cluster":
                history.restore_state(history.store.state)
        if event == "new_cluster":
            history.store.state = await complete_job_records(ServiceState(), history.blobs)
        elif event == "restore_and_empty_key_holders":
            await history.restart_empty()
        job = await history.run_job(periods=FEBRUARY)
    assert "No bound over all periods is known" in describe_privacy(job.descriptor)


async def test_no_bound_is_stated_after_a_merge_of_a_history_of_0_5_0_into_a_new_cluster(tmp_path):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        async with history.run_release_0_5_0():
            pass
        await history.restart_empty()
        history.store.state = await complete_job_records(ServiceState(), history.blobs)
        assert "epsilon is at most 8." in describe_privacy(
            (await history.run_job(periods=JANUARY)).descriptor
        )
        await history.merge_directory(history.former_directories[0])
        job = await history.run_job(periods=FEBRUARY)
    assert "No bound over all periods is known" in describe_privacy(job.descriptor)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no party has the job")
async def test_no_bound_omits_a_job_without_noise_of_coordinators_that_started_empty_in_0_5_0(tmp_path):
    async with run_history(replace(OPEN_POLICY, allow_plain_updates=False), tmp_path) as history:
        async with history.run_release_0_5_0():
            record = history.holders.record.copy()  # That release kept nothing of the job.
            await history.run_job()
            await history.holders.roll_back(record)
            history.store.state = ServiceState()
        await history.set_policy(MONTHLY_POLICY)
        await history.run_job(periods=JANUARY)
        await history.check_statements()


async def test_restore_of_this_release_s_record_without_jobs_keeps_the_bound(tmp_path):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        history.restore_state(await complete_job_records(ServiceState(), history.blobs))
        history.store.state = await complete_job_records(history.store.state, history.blobs)
        job = await history.run_job(periods=FEBRUARY)
    assert "epsilon is at most 8." in describe_privacy(job.descriptor)


@pytest.mark.parametrize(
    "is_detectable",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no party has the job"),
        ),
    ],
)
async def test_no_bound_omits_a_job_that_a_restore_and_the_key_holders_have_lost(tmp_path, is_detectable):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        await history.run_job(periods=JANUARY, privacy_epsilon=1.0)
        backup, snapshot = history.store.state, history.holders.record.copy()
        await history.run_job(periods=FEBRUARY)
        history.restore_state(backup)
        await (history.restart_empty() if is_detectable else history.roll_back_key_holders(snapshot))
        await history.check_statements()


@pytest.mark.parametrize("periods", [(), ("2027-Q1",)])
@pytest.mark.parametrize("month_count", [1, 2])
async def test_continuation_has_an_epsilon_only_if_its_origins_fit_a_longer_period(
    tmp_path, periods, month_count
):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        job = await history.run_job(periods=JANUARY)
        if month_count == 2:
            job = await history.run_job(job, periods=FEBRUARY)
        await history.set_policy(
            replace(MONTHLY_POLICY, budget_period="quarter") if periods else TOTAL_POLICY
        )
        job = await history.run_job(job, (2, 3), periods=periods, fleet_size=4)
        await history.check_statements()
    assert ("together with the jobs that it continues" in describe_privacy(job.descriptor)) == (
        month_count == 1
    )


async def test_job_keeps_the_total_limit_of_its_statement_when_the_policy_raises_it(tmp_path):
    async with run_history(MONTHLY_POLICY, tmp_path) as history:
        await history.run_job(periods=JANUARY, privacy_epsilon=6.0)
        job = await history.submit_job(periods=JANUARY, fleet_size=8)
        await history.set_policy(replace(MONTHLY_POLICY, max_total_epsilon=16.0))
        assert await history.run_rounds(job) < ROUND_COUNT
        assert "cumulative" in await history.check_statements()
    assert "epsilon is at most 8." in describe_privacy(job.descriptor)


@pytest.mark.parametrize("is_expired", [False, True])
@pytest.mark.parametrize("is_masked", [False, True])
async def test_no_cumulative_bound_follows_a_job_without_noise(tmp_path, is_masked, is_expired):
    async with run_history(OPEN_POLICY, tmp_path) as history:
        job = await history.run_job(is_plain=not is_masked)
        if is_expired:
            history.expire_job(job)
        await history.set_policy(MONTHLY_POLICY)
        job = await history.run_job(periods=("undated",))
        assert "No bound over all periods is known" in describe_privacy(job.descriptor)
        assert "No bound over all jobs is known" in (await fetch_budgets(history)).describe_limits()


@pytest.mark.parametrize(("is_merged", "is_expired"), [(False, False), (True, False), (True, True)])
async def test_cumulative_bound_covers_the_jobs_of_a_former_directory(tmp_path, is_merged, is_expired):
    async with run_history(TOTAL_POLICY, tmp_path) as history:
        job = await history.run_job()
        await history.restart_empty()
        if is_merged:
            await history.merge_directory(history.former_directories[0])
        if is_expired:
            history.expire_job(job)
        await history.set_policy(replace(MONTHLY_POLICY, max_epsilon=4.0))
        for epsilon in (1.0, 4.0):
            job = await history.run_job(periods=FEBRUARY, privacy_epsilon=epsilon)
        await history.check_statements()
    assert "epsilon is at most 9.4." in describe_privacy(job.descriptor)


async def test_slow_clock_of_the_policy_s_author_gives_no_chat_a_second_budget(tmp_path):
    async with run_history(TOTAL_POLICY, tmp_path) as history:
        history.month = 2
        await history.run_job()
        await history.restart_empty()
        await history.merge_directory(history.former_directories[0])
        await history.set_policy(MONTHLY_POLICY)
        with pytest.raises(InvalidInputError, match="or name later periods"):
            await history.submit_job(periods=FEBRUARY)
        assert await history.run_rounds(await history.submit_job(periods=FEBRUARY, fleet_size=4)) == 0
        assert await history.run_rounds(await history.submit_job(periods=("2027-03",))) == ROUND_COUNT


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no party has the day of the chats that it read"
)
@pytest.mark.parametrize("cause", ["fast clock of a wiped client", "release 0.5.0"])
async def test_chats_after_every_recorded_day_get_no_second_budget(tmp_path, monkeypatch, cause):
    async with run_history(TOTAL_POLICY, tmp_path) as history:
        if cause == "release 0.5.0":
            monkeypatch.setattr("fedlap.key_holder.store.compute_budget_start", lambda _: None)
        else:
            history.holders.get_time = lambda: datetime(2027, 1, 15, tzinfo=UTC).timestamp()
            await history.holders.restart()
        history.month = 2
        jobs = [await history.run_job()]
        await history.set_policy(MONTHLY_POLICY)
        with contextlib.suppress(InvalidInputError):
            jobs.append(await history.run_job(periods=FEBRUARY))
    assert is_private(compute_max_cost(jobs, {2}), 8.0, 1e-6)
