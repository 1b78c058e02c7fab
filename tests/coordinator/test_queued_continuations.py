"""Continuations share one account, and each is planned while earlier ones are queued."""

import contextlib
import random
from types import SimpleNamespace

import pytest

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.privacy.cost_quantiles import summarise_costs
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.key_holder_messages import RecordedCosts
from tests.coordinator.test_budget_planning import run_planner

CLIENT_COUNT = 24
SETTINGS = {"clients_per_round": 6, "fleet_size": CLIENT_COUNT}


def run_rounds(job, clients, generator, unseen_share):
    """Return the number of committed rounds. No key holder sees `unseen_share` of the paid updates."""
    allowances = [Allowance(job, compute_max_cost(job.guarantee.epsilon) - item.cost) for item in clients]
    order = generator.sample(range(len(clients)), len(clients))
    for number in range(1, job.spec.rounds + 1):
        cohort = [index for index in order if allowances[index].can_afford([number])]
        if len(cohort) < job.min_updates:
            return number - 1
        for index in cohort[: job.max_cohort_size]:
            allowances[index], _ = allowances[index].charge_round(number)
            cost = allowances[index].round_costs[number]
            clients[index].cost += cost
            clients[index].recorded_cost += cost * (generator.random() >= unseen_share)
    return job.spec.rounds


async def run_continuations(seed, unseen_share, max_queued_count):
    """Submit continuations while they are accepted. Return the committed rounds of each job."""
    generator, round_counts = random.Random(seed), []
    clients = [SimpleNamespace(cost=0.0, recorded_cost=0.0) for _ in range(CLIENT_COUNT)]

    async def get_costs(account, client_ids, periods):
        return RecordedCosts(summarise_costs([item.recorded_cost for item in clients if item.recorded_cost]))

    async with run_planner(enrolled_count=CLIENT_COUNT) as planner:
        planner.key_holders.get_costs = get_costs
        planner.record_job(
            first := await planner.plan_job("first", privacy_epsilon=4.0, **SETTINGS), "queued"
        )
        queue = [first]
        while True:
            with contextlib.suppress(InvalidInputError):
                while len(queue) < generator.randint(1, max_queued_count):
                    queue.append(
                        await planner.plan_job(f"job-{len(round_counts) + len(queue)}", first, **SETTINGS)
                    )
                    planner.record_job(queue[-1], "queued")
            if not queue or 0 in round_counts:
                return round_counts
            job = queue.pop(0)
            round_counts.append(run_rounds(job, clients, generator, unseen_share))
            planner.record_job(job, "finished")
            for index, client in enumerate(clients):
                planner.report_cost([index], job, client.cost)


@pytest.mark.parametrize("max_queued_count", [2, 5])
@pytest.mark.parametrize("unseen_share", [0.0, 0.3, 1.0])
async def test_every_accepted_continuation_finishes(unseen_share, max_queued_count):
    for seed in range(25):
        round_counts = await run_continuations(seed, unseen_share, max_queued_count)
        assert len(round_counts) >= 2 and set(round_counts) == {6}, f"seed {seed}"
