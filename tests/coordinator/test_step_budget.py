"""The service sizes a private job's rounds from noisy token counts, and predicts each block's period."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.coordinator.scheduling.step_budget import choose_step_budget
from fedlap.protocol.device_messages import PaceReport
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import RoundStatistics, StatisticsFields
from tests.coordinator.jobs import create_job, create_summary
from tests.coordinator.scheduled_fleet import TRAIN_SECONDS, ScheduledFleet

CLIENT_COUNT = 2000
FEW_CHATS = np.maximum(np.rint(13 * np.exp(np.random.default_rng(0).standard_normal(CLIENT_COUNT))), 1)
NOISELESS_JOB = create_job(fleet_size=100)[0]
PRIVATE_JOB = add_masking(NOISELESS_JOB, PrivacyPolicy(min_sum_size=2), BLANK_KEY)


def list_budgets(chat_counts_by_round, error, seed=0, job=PRIVATE_JOB, min_budget_share=0.0, max_steps=20):
    """A chat is one step. `error` is that of one round's mean share, and the deadline allows `max_steps`."""
    generator, history, budgets = np.random.default_rng(seed), [], [20, 20]
    for index, chat_counts in enumerate(chat_counts_by_round):
        step_count = min(budgets[index], max_steps)
        share = np.mean(np.minimum(chat_counts, step_count)) / 20 + error * generator.standard_normal(2)
        steps, tokens = CLIENT_COUNT * (2 * share - 1)
        sums = StatisticsFields(client_count=CLIENT_COUNT, step_share=steps, token_share=tokens)
        history.append(
            create_summary(
                index + 1,
                counted_count=CLIENT_COUNT,
                scheduled_steps=CLIENT_COUNT * step_count,
                step_budget=budgets[index],
                statistics=RoundStatistics(set_sums=(sums,), noise_deviation=4 * error * CLIENT_COUNT),
            )
        )
        budgets.append(choose_step_budget(job, history, budgets[-1], min_budget_share))
    return budgets


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("error", [0.04, 0.1])
def test_budget_shrinks_until_chats_fill_most_of_it(seed, error):
    budgets = list_budgets([FEW_CHATS] * 100, error, seed)
    real_steps = [np.minimum(FEW_CHATS, budget).mean() for budget in budgets]

    assert sum(real_steps) / sum(budgets) > 0.75
    assert np.mean(real_steps) > 0.6 * real_steps[0]


@pytest.mark.parametrize("error", [0.04, 0.3, 3.0])
def test_noise_alone_does_not_change_the_budget(error):
    assert sum(set(list_budgets([[50]] * 60, error, seed)) != {20} for seed in range(200)) == 0


@pytest.mark.parametrize(
    "options",
    [
        {"job": NOISELESS_JOB},
        {"job": replace(PRIVATE_JOB, spec=replace(PRIVATE_JOB.spec, round_seconds=60))},
        {"min_budget_share": 1.5},
        {"max_steps": 5},
    ],
    ids=["no guarantee", "round_seconds", "limited by transfers", "limited by deadlines"],
)
def test_budget_stays_if_a_smaller_one_would_gain_nothing(options):
    assert set(list_budgets([FEW_CHATS] * 30, 0.04, **options)) == {20}


def test_budget_grows_again_when_clients_have_more_chats():
    budgets = list_budgets([[0]] * 20 + [[50]] * 200, 0.01)

    assert (min(budgets), budgets[-1]) == (5, 20)


def test_period_follows_the_budget_without_taking_its_steps_for_lost_ones(monkeypatch):
    monkeypatch.setattr("fedlap.coordinator.scheduling.scheduler.choose_step_budget", lambda *_: 10)
    fleet = ScheduledFleet(11)
    for _ in range(5):
        fleet.commit_round()
        fleet.scheduler.estimator.record_steps(fleet.scheduler.plan, [10] * 11, 10)
        fleet.advance_time(0)

    assert fleet.scheduler.plan.period_seconds == pytest.approx(TRAIN_SECONDS / 2, rel=0.01)


def test_period_of_an_unmeasured_block_lies_between_those_of_its_neighbours():
    fleet = ScheduledFleet(11)
    fleet.advance_time(0)
    estimator, rows = fleet.scheduler.estimator, fleet.scheduler.invitations.clients.list_rows()
    estimator.block_seconds = {0: 8.0, 2: 6.0, 4: 4.0}

    assert [estimator.estimate_fleet(rows, block).train_seconds[0] for block in (1, 3)] == [7.0, 5.0]


def test_deadline_allows_for_the_delay_of_uploads():
    deadlines = []
    for delay_seconds in (0.0, 1.0):
        fleet = ScheduledFleet(11)
        pace = PaceReport(1, TRAIN_SECONDS, delay_seconds)
        fleet.send_reports(
            {key: replace(fleet.create_check_in(key), pace=pace) for key in fleet.contributions}
        )
        fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
        deadlines.append([item.deadline for item in fleet.scheduler.open_rounds])

    assert np.subtract(deadlines[1], deadlines[0]) == pytest.approx([1.0, 1.0])
