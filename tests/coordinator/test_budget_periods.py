"""Each period's chats have one budget, in the plan, at the key holders and on the client."""

from datetime import UTC, date, datetime

import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_epsilon, compute_max_cost
from fedlap.aggregation.privacy.policy import find_period_violation
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.client.bootstrap import restrict_enrolment
from fedlap.client.interfaces import JobCharges, PrivacyLedger
from fedlap.client.state.privacy import PrivacyAccount
from fedlap.coordinator.api.planning_inputs import fetch_policy
from fedlap.operations.custody.key_holders import PolicyOptions
from fedlap.operations.job_control.job_file import choose_default_policy
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError, InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.privacy import PrivacyPolicy
from tests.client.test_privacy import ENROLMENT, create_private_chain
from tests.coordinator.jobs import create_unplanned_job
from tests.coordinator.test_budget_planning import run_planner

POLICY = PrivacyPolicy(min_sum_size=2, budget_period="month", budget_start=date(2027, 1, 1))
MAX_COST = compute_max_cost(8.0)


async def register_job(holders, job, periods):
    """Bypass the planner, as a dishonest operator would."""
    key = await holders.leader.create_key(api.KeyRequest(job_id := "-".join(("job", *periods))))
    masking = replace(job.masking, envelope_key=key, guarantee=replace(job.guarantee, account=job_id))
    job = replace(job, job_id=job_id, spec=replace(job.spec, periods=periods), masking=masking)
    holders.job.set_descriptor(job)
    await holders.leader.register_job(api.JobRegistration(encode_message(job)))


async def test_a_continuation_in_a_new_month_gets_the_noise_of_the_first_job():
    async with run_planner(POLICY) as planner:
        first = await planner.run_job("first", periods=("2027-01",))
        for periods in (("2027-01",), ("2027-02", "2027-01")):
            with pytest.raises(InvalidInputError, match="or name later periods"):
                await planner.plan_job("other", periods=periods)
        second = await planner.run_job("second", first, periods=("2027-02",))
        statement = describe_privacy(await planner.plan_job("third", periods=("2027-03",), privacy_epsilon=2))

    assert second.masking.noise_multiplier == first.masking.noise_multiplier
    assert "is at most 8." in describe_privacy(first) and 12.1 < second.guarantee.cumulative_epsilon < 12.2
    assert "per client and month, for its chats of 2027-03: epsilon 2" in statement
    assert "epsilon is at most 15.6" in statement and "has epsilon 7.59 left" in statement


async def test_the_cumulative_epsilon_covers_unsampled_clients_after_the_limit_is_lowered():
    async with run_planner(POLICY) as planner:
        # Nobody is charged, so the ledger's sample is that of a large fleet which misses the job's clients.
        await planner.run_job("first", released_count=0, periods=("2027-01",))
        leader = planner.holders.leader
        leader._policy = replace(leader._policy, policy=replace(POLICY, max_epsilon=2.0))
        second = await planner.plan_job("second", periods=("2027-02",))

    assert second.guarantee.cumulative_epsilon >= compute_epsilon(MAX_COST + compute_max_cost(2.0))


@pytest.mark.parametrize(
    ("periods", "is_accepted"),
    [(("2027-02",), False), (("2027-03", "2027-01"), False), (("2027-03", "undated"), True)],
)
async def test_the_key_holders_charge_every_named_period_in_full(periods, is_accepted):
    async with run_planner(POLICY) as planner:
        job = await planner.run_job("first", periods=("2027-01", "2027-02"))
        await register_job(planner.holders, job, periods)
        verdicts = await planner.holders.check_updates([planner.holders.create_update(0)], 1)

    assert verdicts == ["accepted" if is_accepted else "budget"]


@pytest.mark.parametrize("periods", [(), ("2027-W05",)])
async def test_a_job_must_name_periods_of_the_policy_s_length(periods):
    async with run_planner(POLICY) as planner:
        with pytest.raises(InvalidInputError, match="must name the months"):
            await planner.plan_job("job", periods=periods)
        with pytest.raises(FedlapError, match="must name the months"):
            await register_job(planner.holders, await planner.plan_job("job", periods=("undated",)), periods)


async def test_nothing_refills_without_the_setting():
    async with run_planner(replace(POLICY, budget_period=None)) as planner:
        with pytest.raises(InvalidInputError, match="the policy has no budget period"):
            await planner.plan_job("job", periods=("2027-01",))


async def test_a_running_job_reserves_only_its_periods():
    async with run_planner(POLICY) as planner:
        planner.record_job(await planner.plan_job("first", periods=("2027-01",)), "running")
        replies = [await fetch_policy(planner, None, None, None, (name,)) for name in ("2027-01", "2027-02")]

    assert [bool(reply.costs.total_costs) for reply in replies] == [True, False]


@pytest.mark.parametrize(
    ("spent_periods", "periods", "can_afford"),
    [
        (("2027-01",), ("2027-02",), True),
        (("2027-01",), ("2027-02", "2027-01"), False),
        (("2027-W05",), ("2027-02",), False),
        ((), ("undated",), False),
        ((), ("2026-12",), False),
        ((), ("2027-01",), True),
    ],
)
def test_the_client_keeps_each_period_s_budget_by_itself(spent_periods, periods, can_afford):
    chain = create_private_chain()
    chain.descriptor = replace(chain.descriptor, spec=replace(chain.descriptor.spec, periods=periods))
    enrolment = replace(ENROLMENT, budget_period="month", budget_start=POLICY.budget_start)
    ledger = PrivacyLedger(MAX_COST, {"0" * 64: JobCharges("other", MAX_COST, periods=spent_periods)})
    account = PrivacyAccount(chain, enrolment, ledger)

    assert account.violation is None and account.can_afford(1) == can_afford


@pytest.mark.parametrize("issued_period", [None, "quarter", "year"])
def test_a_client_adopts_a_longer_period_than_that_of_its_bootstrap_file(issued_period):
    enrolment = replace(ENROLMENT, budget_period=issued_period, max_total_epsilon=8.0)
    assert restrict_enrolment(enrolment, POLICY).budget_period == issued_period


@pytest.mark.parametrize(
    ("file_period", "issued_period"), [(None, "year"), ("month", "day"), ("month", "week"), ("week", "month")]
)
def test_a_client_adopts_no_period_that_divides_one_of_its_bootstrap_file(file_period, issued_period):
    enrolment, limit = (
        replace(ENROLMENT, budget_period=issued_period),
        replace(POLICY, budget_period=file_period),
    )
    assert restrict_enrolment(enrolment, limit).budget_period == file_period


async def test_the_default_delta_follows_the_enrolled_clients_and_not_the_eligible_ones():
    async with run_planner(POLICY, enrolled_count=1_000_000) as planner:
        for locale, indexes in (("de", range(10)), ("en", range(10, 1000))):
            planner.record_check_ins(indexes, CheckIn(attributes={"locale": locale}))
        job = await planner.plan_job("job", periods=("2027-01",), eligibility={"locale": "de"})

    assert job.guarantee.fleet_size < 100_000 and job.guarantee.delta == 1e-7


def test_a_change_of_the_period_forgets_no_cost_and_lifts_no_limit():
    disabled = PolicyOptions(budget_period="none").apply_to(POLICY)

    assert disabled.total_epsilon == POLICY.total_epsilon == 8
    assert PolicyOptions(budget_period="week").apply_to(POLICY).budget_start == POLICY.budget_start
    assert PolicyOptions(budget_period="week").apply_to(disabled).budget_start > datetime.now(UTC).date()


@pytest.mark.parametrize("epsilon", [0.01, 8.0, 100.0])
def test_compute_epsilon_inverts_compute_max_cost(epsilon):
    assert compute_epsilon(compute_max_cost(epsilon)) == pytest.approx(epsilon)
    assert compute_epsilon(1e6) > 5e5


@pytest.mark.parametrize("periods", [("2027-03",), ("undated", "2027-W13"), ("undated",)])
@pytest.mark.parametrize(("cohort_size", "epsilon"), [(2, 40.0), (200, None)])
def test_a_validation_without_a_cluster_assumes_the_budget_period_that_the_job_names(
    periods, cohort_size, epsilon
):
    job, _ = create_unplanned_job(clients_per_round=cohort_size, privacy_epsilon=epsilon, periods=periods)
    text = describe_privacy(plan_job(job, choose_default_policy(job.spec)))
    assert f"{periods[-1]}: epsilon {epsilon or 8:g}," in text
    assert f"a client's epsilon is at most {epsilon or 8:g}." in text


async def test_a_continuation_can_lower_epsilon_only_for_chats_that_no_higher_one_has_read():
    async with run_planner(POLICY) as planner:
        january = await planner.run_job("january", released_count=1, periods=("2027-01",))
        february = await planner.run_job("february", january, 1, periods=("2027-02",), privacy_epsilon=7.0)
        await planner.plan_job("again", february, periods=("2027-02",), privacy_epsilon=7.0)
        for periods, epsilon, minimum in ((("2027-02", "2027-01"), 7.0, 8), (("2027-02",), 6.0, 7)):
            with pytest.raises(InvalidInputError, match=f"at least their {minimum}$"):
                await planner.plan_job("again", february, periods=periods, privacy_epsilon=epsilon)


async def test_refusal_of_an_evaluation_s_periods_names_the_option():
    async with run_planner(POLICY) as planner:
        job = await planner.plan_job("job", periods=("undated",))
    spec = JobSpec(kind="evaluation", baseline="a@0", candidate="a@1", rounds=1, clients_per_round=2)

    assert "eval --federated --period 20" in find_period_violation(replace(job, spec=spec), POLICY)
