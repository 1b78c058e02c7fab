"""A private job is planned with the budget that its clients really have. Nothing here waits for real time.

The shipped key-holder leader and the shipped planner are connected without a network.
"""

import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.coordinator.api.budgets import fetch_budgets
from fedlap.coordinator.api.planning_inputs import explain_lost_budget, fetch_policy
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.scheduling.scheduler import Scheduler
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import create_descriptor
from fedlap.protocol.privacy import BudgetReport, PrivacyPolicy
from tests.coordinator.jobs import create_job
from tests.key_holder.service import run_key_holders
from tests.support.masking import create_allowance

POLICY = PrivacyPolicy(min_sum_size=2)
TOTAL_POLICY = PrivacyPolicy(min_sum_size=2, max_epsilon=8.0)
ROUND_COUNT = 6
FIRST_CONTACT = CheckIn()


class Planner:
    """Has the attributes of a Leader that fetch_policy reads."""

    def __init__(self, holders):
        self.holders, self.sample, self._descriptors = holders, FleetSample(), {}
        self._template = holders.job.descriptor
        self.store = SimpleNamespace(state=ServiceState())
        self.pool = SimpleNamespace(get_fleet_sample=lambda: self.sample)
        self.blobs = SimpleNamespace(load_descriptors=self._load_descriptors)
        self.key_holders = SimpleNamespace(
            is_configured=True,
            get_policy=lambda: holders.leader.get_policy(None),
            list_jobs=lambda: holders.leader.list_jobs(None),
            get_costs=lambda *fields: holders.leader.get_costs(api.CostRequest(*fields)),
        )

    async def _load_descriptors(self, jobs):
        return [(job, self._descriptors[job.job_id]) for job in jobs]

    async def enrol_clients(self, count):
        await self.holders.leader.record_enrolled_count(api.EnrolledCount(count))

    def record_check_ins(self, indexes, check_in=FIRST_CONTACT, guarantee=None):
        for index in indexes:
            report = ClientReport(f"client-{index}", check_in, token_id=f"client-{index}")
            self.sample.record_report(report, check_in.job_id, 0, get_time(), guarantee)

    def report_cost(self, indexes, job, cost, spent_total_cost=None):
        budget = BudgetReport(
            max(compute_max_cost(job.guarantee.epsilon) - cost, 0.0),
            spent_total_cost=spent_total_cost,
        )
        self.record_check_ins(indexes, CheckIn(job.job_id, 0, 0, budget=budget), job.guarantee)

    async def plan_job(self, job_id, origin=None, **settings):
        spec, layout = replace(self._template.spec, **settings), self._template.layout
        job = create_descriptor(job_id, spec, layout, origin and f"{origin.job_id}@0")
        account = origin.guarantee.account if origin else job_id
        with mock.patch("fedlap.coordinator.api.planning_inputs.find_ledger_entries", return_value=None):
            reply = await fetch_policy(
                self, account, origin and origin.job_id, spec.eligibility, spec.periods
            )
        return plan_job(job, reply, origin)

    def record_job(self, job, phase):
        self._descriptors[job.job_id] = job
        others = [item for item in self.store.state.jobs if item.job_id != job.job_id]
        self.store.state = ServiceState(
            jobs=(
                *others,
                replace(
                    create_job()[1],
                    job_id=job.job_id,
                    phase=phase,
                    spec=job.spec,
                    descriptor_digest=compute_digest(encode_message(job)),
                    submitted_unix_seconds=len(others),
                ),
            )
        )

    async def run_job(self, job_id, origin=None, released_count=ROUND_COUNT, **settings):
        """Clients 0 and 1 take part in `released_count` rounds, and the job ends."""
        holders, job = self.holders, await self.plan_job(job_id, origin, **settings)
        key = await holders.leader.create_key(api.KeyRequest(job_id))
        holders.job.set_descriptor(job := replace(job, masking=replace(job.masking, envelope_key=key)))
        await holders.leader.register_job(api.JobRegistration(encode_message(job)))
        for number in range(1, released_count + 1):
            await holders.release_round(await holders.accept_updates(2, number), number)
        await holders.end_job()
        self.record_job(job, "cancelled")
        return job


@contextlib.asynccontextmanager
async def run_planner(policy=POLICY, enrolled_count=2):
    periods = ("2027-01",) if policy.budget_period else ()
    async with run_key_holders(policy, rounds=ROUND_COUNT, clients_per_round=2, periods=periods) as holders:
        planner = Planner(holders)
        await planner.enrol_clients(enrolled_count)
        yield planner


def compute_cost(job, round_count=ROUND_COUNT):
    """Return what a client with exactly the planned budget spends."""
    allowance = Allowance(job, ROUND_COUNT * job.guarantee.budget_per_round * (1 + 5e-7))
    for number in range(1, round_count + 1):
        allowance, _ = allowance.charge_round(number)
    return sum(allowance.round_costs.values())


def assert_budget_is_filled(*costs):
    assert 0.999 * compute_max_cost(8.0) < sum(costs) <= compute_max_cost(8.0)


async def test_a_spent_total_limit_refuses_a_job_until_more_clients_are_enrolled():
    async with run_planner(TOTAL_POLICY) as planner:
        # The plan expects each client in half of the rounds, and both take part in all.
        await planner.run_job("first", fleet_size=4)
        with pytest.raises(InvalidInputError, match=r"max_total_epsilon = 8 .* only 0 of fleet_size"):
            await planner.plan_job("second")
        await planner.enrol_clients(4)
        assert_budget_is_filled(compute_cost(await planner.plan_job("second")))


@pytest.mark.parametrize(
    ("policy", "phase"),
    [*itertools.product([POLICY, TOTAL_POLICY], ["queued", "running"]), (POLICY, "paused")],
)
async def test_a_job_reserves_its_budget_and_costs_none_if_it_is_cancelled_before_a_round(policy, phase):
    async with run_planner(policy) as planner:
        planner.record_job(first := await planner.plan_job("first"), phase)
        origin = first if policy is POLICY else None
        with pytest.raises(InvalidInputError, match="also covers" if origin else "max_total_epsilon"):
            await planner.plan_job("second", origin)
        planner.record_job(first, "cancelled")
        second = await planner.plan_job("second", origin)
        assert second.masking.noise_multiplier == first.masking.noise_multiplier


@pytest.mark.parametrize(("epsilon", "is_refused"), [(8.0, True), (2.0, False)])
async def test_a_paused_job_reserves_nothing_and_resumes_only_if_its_budget_is_left(epsilon, is_refused):
    async with run_planner(TOTAL_POLICY) as planner:
        alone = await planner.plan_job("second", privacy_epsilon=epsilon)
        planner.record_job(await planner.plan_job("first", privacy_epsilon=4.0), "paused")
        planner.record_job(second := await planner.plan_job("second", privacy_epsilon=epsilon), "running")
        assert second == alone
        assert ("such as second" in (await explain_lost_budget(planner, "first") or "")) == is_refused
        planner.record_job(second, "cancelled")
        assert await explain_lost_budget(planner, "first") is None


@pytest.mark.parametrize("cost_source", ["ledger", "reports", "reservation"])
@pytest.mark.parametrize("policy", [POLICY, TOTAL_POLICY], ids=["continuation", "total limit"])
async def test_the_costs_of_one_locale_limit_no_job_of_another(policy, cost_source):
    german, english = ({"eligibility": {"locale": locale}} for locale in ("de-DE", "en-US"))

    def record_locales():
        planner.record_check_ins(range(2), CheckIn(attributes=german["eligibility"]))
        planner.record_check_ins(range(2, 4), CheckIn(attributes=english["eligibility"]))

    async with run_planner(policy, enrolled_count=4) as planner:
        record_locales()
        first = await planner.run_job(
            "first", released_count=ROUND_COUNT * (cost_source == "ledger"), **german
        )
        if cost_source == "reservation":
            planner.record_job(first, "running")
        elif cost_source == "reports":
            planner.report_cost(range(2), first, compute_cost(first))
            record_locales()
        origin = first if policy is POLICY else None
        with pytest.raises(InvalidInputError, match="only 0 of fleet_size = 2"):
            await planner.plan_job("second", origin, **german)
        assert_budget_is_filled(compute_cost(await planner.plan_job("second", origin, **english)))


@pytest.mark.parametrize("has_ended_job", [False, True])
async def test_running_jobs_on_disjoint_clients_each_reserve_only_their_own_budgets(has_ended_job):
    async with run_planner(TOTAL_POLICY, enrolled_count=4) as planner:
        for locale, indexes in (("de", range(2)), ("en", range(2, 4))):
            planner.record_check_ins(indexes, CheckIn(attributes={"locale": locale}))
        german, english = ({"privacy_epsilon": 4.0, "eligibility": {"locale": key}} for key in ("de", "en"))
        if has_ended_job:
            await planner.run_job("german", **german)
        else:
            planner.record_job(await planner.plan_job("german", **german), "running")
        (after_one_job,) = (await fetch_budgets(planner)).remaining
        planner.record_job(await planner.plan_job("english", **english), "running")
        (after_both_jobs,) = (await fetch_budgets(planner)).remaining
    assert (after_one_job.charged_count, after_one_job.median_epsilon) == (2, 8.0)
    assert after_both_jobs.charged_count == 4
    expected = pytest.approx(after_one_job.min_epsilon, abs=0.02)
    assert after_both_jobs.min_epsilon == expected and after_both_jobs.median_epsilon == expected


@pytest.mark.parametrize("eligibility", [{}, {"locale": ["de", "en"]}])
async def test_a_plan_adds_no_reservations_of_jobs_on_disjoint_clients(eligibility):
    async with run_planner(TOTAL_POLICY, enrolled_count=4) as planner:
        for locale, indexes in (("de", range(2)), ("en", range(2, 4))):
            planner.record_check_ins(indexes, CheckIn(attributes={"locale": locale}))
        for locale in ("de", "en"):
            job = await planner.plan_job(locale, privacy_epsilon=4.0, eligibility={"locale": locale})
            planner.record_job(job, "running")
        shared_job = await planner.plan_job("shared", clients_per_round=4, eligibility=eligibility)
    assert_budget_is_filled(compute_cost(job), compute_cost(shared_job))


async def test_cohort_of_a_queued_origin_can_pay_for_every_round_of_its_continuation():
    async with run_planner() as planner:
        planner.record_job(
            first := await planner.plan_job("first", privacy_epsilon=4, fleet_size=3), "queued"
        )
        assert_budget_is_filled(
            *map(compute_cost, (first, await planner.plan_job("second", first, fleet_size=3)))
        )


async def test_continuations_are_planned_for_clients_that_spent_more_than_the_mean():
    async with run_planner() as planner:
        first = await planner.run_job("first", privacy_epsilon=2.0, fleet_size=3)
        second = await planner.run_job("second", first, privacy_epsilon=4.0)
        assert_budget_is_filled(*map(compute_cost, (first, second, await planner.run_job("third", second))))


async def test_a_finished_job_that_spent_less_than_its_plan_leaves_budget():
    async with run_planner(replace(TOTAL_POLICY, min_noise=10.0)) as planner:
        await planner.run_job("first")
        assert (await planner.run_job("second")).masking.noise_multiplier == 10.0


@pytest.mark.parametrize("released_count", [0, 1], ids=["none recorded", "one recorded"])
@pytest.mark.parametrize("policy", [POLICY, TOTAL_POLICY], ids=["continuation", "total limit"])
async def test_a_plan_fits_clients_that_paid_for_updates_which_no_key_holder_saw(policy, released_count):
    async with run_planner(policy) as planner:
        first = await planner.run_job("first", released_count=released_count, privacy_epsilon=4.0)
        planner.report_cost(range(2), first, compute_cost(first, 5))
        second = await planner.plan_job("second", first if policy is POLICY else None)
        assert_budget_is_filled(compute_cost(first, 5), compute_cost(second))
        assert (await fetch_policy(planner, "other", None)).costs.account_costs.quantiles == ()


async def test_a_total_limit_includes_two_jobs_updates_that_no_key_holder_saw():
    async with run_planner(TOTAL_POLICY) as planner:
        for job_count, job_id in enumerate(("first", "second"), start=1):
            job = await planner.run_job(job_id, released_count=1, privacy_epsilon=2.0)
            cost = compute_max_cost(2.0)
            planner.report_cost(range(2), job, cost, job_count * cost)
        assert_budget_is_filled(2 * compute_max_cost(2.0), compute_cost(await planner.plan_job("third")))


@pytest.mark.parametrize("old_epsilon", [4.0, 16.0])
async def test_a_changed_total_limit_adds_no_spending(old_epsilon):
    async with run_planner(replace(TOTAL_POLICY, max_epsilon=old_epsilon)) as planner:
        first = await planner.run_job("first", privacy_epsilon=2.0)
        planner.report_cost(range(2), first, cost := compute_cost(first), cost)
        planner.holders.policy = TOTAL_POLICY
        await planner.holders.restart()
        second = await planner.run_job("second", privacy_epsilon=2.0)
        cost += compute_cost(second)
        planner.report_cost(range(2), second, compute_cost(second), cost)
        assert_budget_is_filled(cost, compute_cost(await planner.plan_job("third")))


async def test_a_raised_total_limit_adds_budget_although_the_clients_reported_none_left():
    async with run_planner(TOTAL_POLICY) as planner:
        first = await planner.run_job("first")
        planner.report_cost(range(2), first, cost := compute_cost(first), cost)
        planner.holders.policy = replace(TOTAL_POLICY, max_epsilon=16.0, max_total_epsilon=16.0)
        await planner.holders.restart()
        second = await planner.plan_job("second", first, privacy_epsilon=16.0)
        assert cost + compute_cost(second) == pytest.approx(compute_max_cost(16.0), rel=1e-3)


async def test_a_plan_fits_unseen_updates_of_a_job_that_a_restore_dropped():
    async with run_planner() as planner:
        first = await planner.run_job("first", privacy_epsilon=2.0)
        backup = planner.store.state
        second = await planner.run_job("second", first, released_count=0)
        planner.report_cost(range(2), second, cost := compute_cost(first) + compute_cost(second, 4))
        planner.store.state = backup
        assert_budget_is_filled(cost, compute_cost(await planner.plan_job("third", first)))


async def test_a_queued_job_reserves_its_budget_in_addition_to_unseen_updates():
    async with run_planner() as planner:
        first = await planner.run_job("first", released_count=0, privacy_epsilon=2.0)
        planner.report_cost(range(2), first, compute_cost(first))
        planner.record_job(second := await planner.plan_job("second", first, privacy_epsilon=4.0), "queued")
        assert_budget_is_filled(*map(compute_cost, (first, second, await planner.plan_job("third", first))))


async def test_a_revoked_subjects_false_budget_refuses_no_job():
    async with run_planner() as planner:
        first = await planner.run_job("first", released_count=1)
        planner.report_cost([9], first, compute_max_cost(8.0))
        with pytest.raises(InvalidInputError, match="only 1 of fleet_size"):
            await planner.plan_job("second", first)
        planner.sample.apply_revocations({"subject:client-9"}, 1)
        await planner.run_job("second", first)


async def test_a_job_with_the_id_of_a_lost_job_is_planned_from_the_costs_of_that_job():
    async with run_planner() as planner:
        await planner.run_job("first")
        planner.store.state = ServiceState()
        with pytest.raises(InvalidInputError, match="also covers an earlier job with the id 'first'"):
            await planner.plan_job("first")
        await planner.run_job("second")


@pytest.mark.parametrize("fleet_size", [None, 2])
@pytest.mark.parametrize("policy", [POLICY, TOTAL_POLICY], ids=["continuation", "total limit"])
async def test_a_second_job_is_not_planned_from_the_budgets_of_absent_clients(policy, fleet_size):
    async with run_planner(policy, enrolled_count=5) as planner:
        first = await planner.run_job("first", tenure_rounds=2, fleet_size=fleet_size)
        origin = first if policy is POLICY else None
        with pytest.raises(InvalidInputError, match=r"omits \d clients that did not train"):
            await planner.plan_job("second", origin)
        assert_budget_is_filled(compute_cost(await planner.plan_job("second", origin, fleet_size=5)))


async def test_clients_that_check_in_or_are_enrolled_after_a_job_are_not_absent():
    async def get_absent_count():
        return (await fetch_policy(planner, "first", None)).costs.absent_count

    async with run_planner(enrolled_count=4) as planner:
        await planner.run_job("first")
        assert await get_absent_count() == 2
        await planner.enrol_clients(5)
        assert await get_absent_count() == 2
        planner.record_check_ins(range(5))
        assert await get_absent_count() == 0


@pytest.mark.parametrize("kind", ["subject", "token"])
async def test_round_1_waits_until_enough_unrevoked_clients_have_checked_in(kind):
    def load_model(indexes, token_suffix=""):
        check_in = CheckIn("first", 0, 0, budget=create_allowance(job).create_report())
        client_ids = [f"client-{index}" for index in indexes]
        reports = [ClientReport(key, check_in, token_id=key + token_suffix) for key in client_ids]
        scheduler.invitations.apply_revocations()
        scheduler.refresh_plans(now, is_forced=True)
        scheduler.invitations.record_reports(reports, now)
        scheduler.refresh_plans(now, is_forced=True)
        return scheduler.reason.message

    async with run_planner(enrolled_count=32) as planner:
        job, now = await planner.plan_job("first", rounds=12), get_time()
    scheduler = Scheduler(job, create_job()[1], now, planner.sample)
    planner.record_check_ins(range(2, 8))
    planner.sample.apply_revocations({f"{kind}:client-{index}" for index in range(2, 8)}, 1)
    assert "the 2 clients that have checked in" in load_model(range(2))
    planner.sample.apply_revocations({f"{kind}:client-{index}" for index in range(8)}, 2)
    message = load_model(range(11))
    assert "the 3 clients that have checked in" in message and "fleet_size = 3," in message
    assert not {"client-0", "client-1"} & scheduler.invitations.clients.keys()
    assert f"the {5 if kind == 'token' else 3} clients that have" in load_model(range(2), "-new")
    assert scheduler.decide_action(now + 5) == "wait"
    planner.record_check_ins(range(11, 32))
    assert "none is spent yet" not in load_model(range(8, 11))
