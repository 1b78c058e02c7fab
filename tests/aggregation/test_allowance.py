"""A client's norms fit the plan, whatever its own ledger has left."""

import pytest

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.key_holder_messages import CostQuantile, FleetCosts, RecordedCosts
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.privacy import PrivacyPolicy

MAX_COST = compute_max_cost(8.0)


def plan_job(rounds, fleet_size, recorded_cost):
    block = BlockLayout("block", 200_000, (TensorLayout("weight", (1, 200_000)),))
    spec = JobSpec(rounds=rounds, clients_per_round=100, fleet_size=fleet_size)
    job = create_descriptor("job", spec, ModelLayout("model", "bfloat16", 0.02, (block,) * 3))
    costs = FleetCosts(account_costs=RecordedCosts((CostQuantile(fleet_size, recorded_cost),)))
    return add_masking(job, PrivacyPolicy(), BLANK_KEY, costs=costs)


@pytest.mark.parametrize(("rounds", "fleet_size"), [(6, 100), (30, 300), (60, 1000)])
@pytest.mark.parametrize("unpaid_share", [0.02, 0.3, 0.8])
def test_key_holders_admit_the_planned_rounds_of_a_client_that_has_counted_less(
    rounds, fleet_size, unpaid_share
):
    """They also charge the open rounds of a cancelled job, which the client may never have paid."""
    job = plan_job(rounds, fleet_size, unpaid_share * MAX_COST)
    allowance, recorded_remainder = Allowance(job, MAX_COST), (1 - unpaid_share) * MAX_COST
    for number in range(1, int(recorded_remainder / job.guarantee.budget_per_round) + 1):
        allowance, _ = allowance.charge_round(number)
    assert sum(allowance.round_costs.values()) == pytest.approx(recorded_remainder, rel=0.01)
    assert sum(allowance.round_costs.values()) <= recorded_remainder


def test_client_with_more_than_the_planned_budget_spends_it_in_further_rounds():
    job = plan_job(60, 1000, 0.6 * MAX_COST)
    allowance, norm_factors = Allowance(job, MAX_COST), []
    while allowance.count_remaining_rounds():
        allowance, norm_factor = allowance.charge_round(len(norm_factors) + 1)
        norm_factors.append(norm_factor)
    assert len(norm_factors) > 2 * job.guarantee.planned_rounds and min(norm_factors) > 0
    assert 0 <= allowance.remaining_cost < 0.01 * MAX_COST


def test_client_that_pays_for_the_last_round_first_can_still_pay_for_the_open_round_before_it():
    allowance = Allowance(plan_job(4, 100, 0.0), MAX_COST)
    for number in (1, 2, 4, 3):
        assert allowance.can_afford([number])
        allowance, norm_factor = allowance.charge_round(number)
        assert norm_factor > 0
    assert allowance.remaining_cost < 0.01 * MAX_COST
