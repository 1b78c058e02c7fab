"""Masking parameters, the budget's plan and the policy check."""

import itertools
import math

import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.available_budget import count_absent_clients
from fedlap.aggregation.privacy.noise import MAX_NOISE_DEVIATIONS, compute_max_deviation
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking, describe_privacy
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec, create_descriptor, create_schedule
from fedlap.protocol.key_holder_messages import CostQuantile, FleetCosts, PolicyReply, RecordedCosts
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from tests.support.masking import IDENTITY_KEYS, MaskedJob, count_affordable_rounds

COVERED_COSTS = FleetCosts(origin_entry_digests=())
MAIN_JOB = {
    "parameter_count": 10**8,
    "block_count": 30,
    "policy": PrivacyPolicy(),
    "clients_per_round": 2000,
    "rounds": 300,
    "fleet_size": 20_000,
}


@pytest.mark.parametrize(
    "settings", [{}, {"rounds": 20}, {"clients_per_round": 20_000, "fleet_size": 200_000}], ids=str
)
def test_default_job_has_epsilon_8_and_sends_a_small_share(settings):
    job = MaskedJob(**MAIN_JOB | settings)
    assert job.scheme.compute_update_size(10**8, job.scheme.widths[0]) < 12e6
    assert "epsilon 8, delta 1e-06." in describe_privacy(job.descriptor)


def test_upload_bits_train_as_many_stripes_as_fit():
    scheme = MaskedJob(**MAIN_JOB, upload_bits=4).scheme
    assert 3.9 < scheme.get_bits(scheme.widths[0]) <= 4 and scheme.get_bits(scheme.widths[-1]) < 1.1


@pytest.mark.parametrize(
    ("client_count", "parameter_count", "epsilon"),
    list(itertools.product([2, 3, 10, 17, 40, 2000, 50_000, 100_000], [100, 10**6, 10**8], [None, 1, 8])),
)
def test_largest_cohort_cannot_wrap(client_count, parameter_count, epsilon):
    job = MaskedJob(parameter_count, clients_per_round=client_count, privacy_epsilon=epsilon)
    noise = MAX_NOISE_DEVIATIONS * compute_max_deviation(job.masking, parameter_count)
    assert job.descriptor.max_cohort_size * job.masking.max_level + noise < 2 ** (job.masking.ring_bits - 1)
    assert find_policy_violation(job.descriptor, DEMO_POLICY, IDENTITY_KEYS) is None


@pytest.mark.parametrize(
    ("settings", "fix"),
    [
        ({"clients_per_round": 99}, "--min-sum-size"),
        ({"privacy_epsilon": 9}, "--max-epsilon"),
        ({"privacy_epsilon": math.inf}, "--max-epsilon"),
    ],
)
def test_job_that_is_weaker_than_the_policy_is_refused_with_the_fix(settings, fix):
    with pytest.raises(InvalidInputError, match=fix):
        MaskedJob(**MAIN_JOB | settings)


def test_infinite_epsilon_survives_json_and_a_huge_one_is_refused():
    spec = JobSpec(rounds=1, clients_per_round=2, privacy_epsilon=math.inf)
    assert float(decode_message(encode_message(spec), JobSpec).privacy_epsilon) == math.inf
    assert decode_message(encode_message(DEMO_POLICY), PrivacyPolicy).job_epsilon == math.inf
    with pytest.raises(ValueError, match="at most 100"):
        JobSpec(rounds=1, clients_per_round=2, privacy_epsilon=1e9)


def test_budget_leaves_slack_and_an_unknown_fleet_may_take_part_in_every_round():
    assert 2 * 30 <= count_affordable_rounds(MaskedJob(**MAIN_JOB).descriptor) < 2.5 * 30
    assert count_affordable_rounds(MaskedJob(**MAIN_JOB | {"fleet_size": None}).descriptor) == 300
    assert count_affordable_rounds(MaskedJob(**MAIN_JOB, tenure_rounds=10_000).descriptor) == 300
    with pytest.raises(ValueError, match="fleet_size"):
        MaskedJob(**MAIN_JOB | {"fleet_size": 1999})


@pytest.mark.parametrize("min_updates", [None, 1600, 2000])
@pytest.mark.parametrize("enrolled_count", [10_000, 20_000, 100_000])
def test_two_fifths_of_the_enrolled_clients_can_pay_for_a_job_with_the_default_fleet_size(
    enrolled_count, min_updates
):
    job = MaskedJob(
        **MAIN_JOB | {"fleet_size": None, "block_count": 2, "min_updates": min_updates}
    ).descriptor
    job = add_masking(
        create_descriptor("job", job.spec, job.layout), PrivacyPolicy(), BLANK_KEY, enrolled_count
    )
    updates_per_round = 0.4 * enrolled_count * count_affordable_rounds(job) / 300
    assert updates_per_round >= max(1.37 * job.min_updates, 0.9 * 2000)


@pytest.mark.parametrize("tenure_rounds", [None, 1])
def test_a_new_client_can_pay_for_an_invitation(tenure_rounds):
    settings = {"block_count": 2, "fleet_size": 10**7, "tenure_rounds": tenure_rounds}
    assert count_affordable_rounds(MaskedJob(**MAIN_JOB | settings).descriptor) == 3


@pytest.mark.parametrize(
    ("recorded", "enrolled_count", "present_count", "expected_count"),
    [
        pytest.param({}, 20, 10, 10, id="half are absent"),
        pytest.param({}, 20, 20, 0, id="all checked in, and few cohorts were needed"),
        pytest.param({}, 20, 0, 10, id="a restore dropped the job"),
        pytest.param({}, 20, 17, 3, id="absent ones were started"),
        pytest.param({"new_count": 20}, 40, 10, 10, id="more were enrolled"),
        pytest.param({"new_count": 20}, 40, 30, 10, id="more were enrolled and started"),
        pytest.param({}, 12, 10, 2, id="absent ones were revoked"),
        pytest.param({"new_count": 10}, 20, 10, 0, id="new ones replaced the absent ones"),
        pytest.param({"revoked_count": 4}, 16, 10, 6, id="present ones were revoked"),
        pytest.param({"quantiles": (), "new_count": None}, 20, 10, 0, id="the key holders lost all"),
    ],
)
def test_absent_clients_were_enrolled_during_a_job_and_have_not_checked_in(
    recorded, enrolled_count, present_count, expected_count
):
    recorded = replace(RecordedCosts((CostQuantile(10, 0.5),), new_count=0), **recorded)
    assert count_absent_clients(recorded, enrolled_count, present_count) == expected_count


def plan_default_fleet(enrolled_count, costs, **settings):
    spec = JobSpec(**{"rounds": 300, "clients_per_round": 200, "privacy_epsilon": 8.0} | settings)
    job = create_descriptor("second", spec, MaskedJob(block_count=12).descriptor.layout)
    return plan_job(job, PolicyReply(DEMO_POLICY, (), enrolled_count, costs=costs))


@pytest.mark.parametrize(("min_updates", "present_count"), [(None, 0), (200, 1500)])
def test_the_default_fleet_size_adds_no_noise_if_enough_clients_are_present(min_updates, present_count):
    costs = FleetCosts(present_count=present_count) if present_count else FleetCosts()
    stated, default = (
        plan_default_fleet(2000, costs, min_updates=min_updates, fleet_size=size) for size in (2000, None)
    )
    assert default.masking.noise_multiplier == stated.masking.noise_multiplier


def test_a_remnant_of_budget_at_spent_clients_adds_no_noise():
    def get_noise_multiplier(spent_share):
        costs = FleetCosts(total_costs=(CostQuantile(3, spent_share * compute_max_cost(8.0)),))
        spec = JobSpec(rounds=30, clients_per_round=2, fleet_size=7)
        job = create_descriptor("second", spec, MaskedJob(block_count=2).descriptor.layout)
        policy = PrivacyPolicy(min_sum_size=2, max_epsilon=8)
        return plan_job(job, PolicyReply(policy, (), costs=costs)).masking.noise_multiplier

    assert get_noise_multiplier(0.9) == get_noise_multiplier(1.0)


def test_continued_job_shares_the_budget_of_its_origin():
    first = MaskedJob(**MAIN_JOB, job_id="first").descriptor
    second = MaskedJob(**MAIN_JOB, job_id="second", origin=first).descriptor
    assert second.guarantee.account == first.guarantee.account
    assert "epsilon" not in describe_privacy(second)
    recorded = RecordedCosts(
        (CostQuantile(first.guarantee.fleet_size, 150 * first.guarantee.mean_round_cost),)
    )
    second = add_masking(
        second, PrivacyPolicy(), BLANK_KEY, origin=first, costs=replace(COVERED_COSTS, account_costs=recorded)
    )
    assert second.masking.noise_multiplier > 1.1 * first.masking.noise_multiplier
    assert "together with the jobs that it continues" in describe_privacy(second)
    with pytest.raises(InvalidInputError, match="also covers"):
        MaskedJob(**MAIN_JOB, privacy_epsilon=1, origin=first)


def test_no_epsilon_is_claimed_for_a_model_that_was_trained_without_one():
    job = MaskedJob(**MAIN_JOB | {"policy": DEMO_POLICY}).descriptor
    for name in ("second", "third"):
        job = MaskedJob(**MAIN_JOB, job_id=name, privacy_epsilon=1, origin=job).descriptor
        assert "No formal guarantee" in describe_privacy(job) and "epsilon 1" not in describe_privacy(job)


def test_policy_refuses_each_weaker_job():
    job, policy = MaskedJob(**MAIN_JOB).descriptor, PrivacyPolicy()
    assert find_policy_violation(job, policy, IDENTITY_KEYS) is None
    for changes, cause in [
        ({"min_sum_size": 99}, "sum size"),
        ({"noise_multiplier": 0.0}, "both noise and a guarantee"),
        ({"guarantee": replace(job.guarantee, epsilon=9)}, "at most 8"),
        ({"guarantee": None}, "at most 8"),
        ({"ring_bits": 32, "noise_multiplier": 1e4}, "too large"),
        ({"envelope_key": replace(job.masking.envelope_key, public_key="11" * 32)}, "not certified"),
    ]:
        weaker_job = replace(job, masking=replace(job.masking, **changes))
        assert cause in find_policy_violation(weaker_job, policy, IDENTITY_KEYS)
    for changes, cause in [
        ({"job_id": "other"}, "not certified"),
        ({"format_version": 2}, "--from"),
        ({"schedule": job.schedule[:30] + job.schedule[30:][::-1]}, "schedule"),
        ({"schedule": (0,) * 300}, "schedule"),
        ({"masking": None}, "plain"),
    ]:
        assert cause in find_policy_violation(replace(job, **changes), policy, IDENTITY_KEYS)
    assert "noise multiplier" in find_policy_violation(job, PrivacyPolicy(min_noise=50), IDENTITY_KEYS)
    earlier_policy = PrivacyPolicy(allow_plain_updates=True)
    assert "plain" in find_policy_violation(replace(job, masking=None), earlier_policy, IDENTITY_KEYS)


def test_stated_epsilon_limits_all_jobs_together_unless_the_total_is_stated_too():
    policies = (
        PrivacyPolicy(),
        PrivacyPolicy(max_epsilon=4),
        PrivacyPolicy(max_epsilon=4, max_total_epsilon="inf"),
    )
    assert [(item.job_epsilon, item.total_epsilon) for item in policies] == [
        (8, math.inf),
        (4, 4),
        (4, math.inf),
    ]


def test_policy_noise_brings_a_guarantee_and_the_demo_policy_has_none():
    job = MaskedJob(10**6, policy=replace(DEMO_POLICY, min_noise=5.0))
    assert (job.masking.noise_multiplier, job.descriptor.guarantee.epsilon) == (5, 8)
    assert "No noise" in describe_privacy(MaskedJob(10**6).descriptor)


def test_continuation_claims_no_epsilon_for_rounds_whose_keys_the_operator_held():
    def continue_job(job_id, origin, operator_holds_keys):
        job = create_descriptor(job_id, first.spec, first.layout, f"{origin.job_id}@1")
        return add_masking(job, PrivacyPolicy(), BLANK_KEY, 0, origin, operator_holds_keys, COVERED_COSTS)

    first = MaskedJob(**MAIN_JOB, job_id="first").descriptor
    pilot = continue_job("pilot", first, operator_holds_keys=True)
    moved = continue_job("moved", pilot, operator_holds_keys=False)

    assert "epsilon 8" in describe_privacy(pilot) and "operator holds" in describe_privacy(pilot)
    assert "epsilon" not in describe_privacy(moved)
    assert "epsilon" not in describe_privacy(continue_job("later", moved, False))
    assert "epsilon 8" in describe_privacy(continue_job("sibling", first, False))


def test_continuations_train_the_blocks_of_one_uninterrupted_job():
    layout, spec = MaskedJob(block_count=12).descriptor.layout, JobSpec(rounds=5, clients_per_round=2)
    reply = PolicyReply(DEMO_POLICY, ())
    job, blocks = plan_job(create_descriptor("first", spec, layout), reply), []
    for index, version in enumerate([5, 0, 3, 5, 5]):
        blocks += job.schedule[:version]
        continuation = create_descriptor(f"job-{index}", spec, layout, f"{job.job_id}@{version}")
        job = plan_job(continuation, reply, job)

    assert tuple(blocks) == create_schedule(12, 18, spec.seed)
