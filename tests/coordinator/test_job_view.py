"""The dashboard's answers about a job."""

import random

import pytest
from msgspec.structs import replace

from fedlap.coordinator.dashboard.job_view import (
    MAX_CHART_POINTS,
    create_job_view,
)
from fedlap.coordinator.progress import format_duration
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobProgress, JobStatus, RoundSummary
from fedlap.protocol.privacy import OPERATOR_KEYS_WARNING, PLAIN_PRIVACY

START_UNIX_SECONDS = 1000.0


def create_job(periods, losses=None, paused_rounds=(), **spec_fields):
    """Return a running job of 100 rounds whose clients train for 6 s."""
    history, unix_seconds = [], START_UNIX_SECONDS
    for number, period in enumerate(periods, 1):
        unix_seconds += period
        history.append(
            RoundSummary(
                round=number,
                block=0,
                committed_unix_seconds=unix_seconds,
                commit_seconds=0.1,
                train_seconds=6.0,
                assigned_count=2,
                counted_count=2,
                counted_steps=40,
                prefetching_count=0,
                patch_size_bytes=1,
                refusal_counts={},
                train_loss=losses and losses[number - 1],
                held_out_loss=None,
                diverged_count=0,
                was_paused=number in paused_rounds,
            )
        )
    return JobStatus(
        job_id="job",
        spec=JobSpec(**{"rounds": 100, "clients_per_round": 2} | spec_fields),
        phase="running",
        reason_code="",
        reason="",
        submitted_unix_seconds=0.0,
        started_unix_seconds=START_UNIX_SECONDS,
        descriptor_digest="",
        latest_version=len(history),
        history=tuple(history),
    )


def get_answers(job, seconds_since_commit=0.0):
    last_commit = job.history[-1].committed_unix_seconds if job.history else START_UNIX_SECONDS
    job = replace(job, progress=JobProgress(seconds_since_commit, 23.0))
    return create_job_view(job, last_commit + seconds_since_commit).answers


def test_elapsed_time_excludes_the_queue_and_the_end_follows_the_recent_periods():
    answers = get_answers(create_job([20] * 10 + [6] * 20), seconds_since_commit=2)
    assert answers["progress"].unix_seconds == START_UNIX_SECONDS
    assert "60 updates in 5 min 22 s" in answers["progress"].detail
    assert (answers["end"].headline, answers["end"].unix_seconds) == ("In 6 min 58 s", 1320 + 70 * 6)


def test_a_job_that_does_not_commit_has_no_estimate():
    job = create_job([6] * 10)
    assert get_answers(job, seconds_since_commit=60)["end"].headline == "Unknown"
    assert get_answers(replace(job, phase="paused"))["end"].headline == "Paused"
    assert "in 1 min 0 s" in get_answers(replace(job, phase="cancelled"), 1e6)["progress"].detail
    assert {get_answers(create_job([]))[name].headline for name in ("end", "quality", "transfers")} == {
        "Not known yet"
    }


def test_a_pause_is_no_transfer_time():
    job = create_job([6, 6, 600, 6, 6], paused_rounds=[3])
    assert get_answers(job)["transfers"].headline.startswith("Yes, 1.00")
    assert create_job_view(job, 0).charts["period"]["period"] == [
        (1, None),
        (2, 6),
        (3, None),
        (4, 6),
        (5, 6),
    ]


@pytest.mark.parametrize(
    ("periods", "overlap", "expected_headline"),
    [([6] * 10 + [90, 1], True, "Yes, 1.00"), ([9] * 12, True, "No, 1.50"), ([6] * 12, False, "No, 1.00")],
)
def test_transfers_are_hidden_if_the_usual_period_is_the_training_time(periods, overlap, expected_headline):
    assert get_answers(create_job(periods, overlap=overlap))["transfers"].headline.startswith(
        expected_headline
    )


@pytest.mark.parametrize(("slope", "expected"), [(-0.03, "Yes"), (0, "No clear change"), (0.03, "No, worse")])
def test_a_trend_must_exceed_the_noise(slope, expected):
    generator = random.Random(0)
    losses = [4 + slope * number + generator.gauss(0, 0.2) for number in range(40)]
    assert get_answers(create_job([6] * 40, losses))["quality"].headline == expected


def test_a_rising_held_out_loss_outweighs_a_falling_training_loss():
    job = create_job([6] * 12, [4 - 0.1 * number for number in range(12)])
    job = replace(
        job, history=tuple(replace(item, held_out_loss=4 + 0.1 * item.round) for item in job.history)
    )
    assert get_answers(job)["quality"].headline == "No, worse"


def test_privacy_names_a_guarantee_only_if_the_job_has_one():
    statements = [PLAIN_PRIVACY, "No formal guarantee.", "Privacy per client: epsilon 4, delta 1e-06."]
    jobs = [replace(create_job([], privacy_epsilon=1), privacy=statement) for statement in statements]
    headlines = [get_answers(job)["privacy"].headline for job in jobs]
    assert headlines == ["Not masked", "Masked, no formal guarantee", "Masked, ε = 4"]
    answer = get_answers(replace(jobs[2], privacy=f"{statements[2]} {OPERATOR_KEYS_WARNING}"))["privacy"]
    assert answer.headline == "Masked, but the operator holds the keys"


def test_a_long_job_is_charted_as_means():
    points = create_job_view(create_job([5, 7] * 5000, rounds=10_000), 0).charts["period"]["period"]
    assert (len(points), points[-1]) == (MAX_CHART_POINTS, (10_000, 6))


def test_durations_have_two_units():
    durations = [format_duration(seconds) for seconds in (-1, 59.6, 7260, 200_000)]
    assert durations == ["0 s", "1 min 0 s", "2 h 1 min", "2 d 7 h"]


def test_an_early_fall_stays_an_improvement_on_a_long_plateau():
    losses = [3.2, 3.0, 2.8, *[2.1, 2.5] * 50]
    for count in range(12, len(losses)):
        assert get_answers(create_job([6] * count, losses))["quality"].headline == "Yes", count


@pytest.mark.parametrize("round_count", [10, 40, 400])
def test_a_rise_after_a_fall_is_no_improvement(round_count):
    falling_losses = [2.3 - 0.7 * min(number / 8, 1) for number in range(round_count)]
    for rising_losses in ([3.0, 3.5, 4.0], [2.0] * 20):
        losses = falling_losses + rising_losses
        assert get_answers(create_job([6] * len(losses), losses))["quality"].headline == "No, worse"


def test_noise_on_a_plateau_is_no_rise():
    generator = random.Random(0)
    for _ in range(100):
        losses = [3.5] * 3 + [generator.gauss(2, 0.2) for _ in range(generator.randrange(40, 300))]
        assert get_answers(create_job([6] * len(losses), losses))["quality"].headline == "Yes"


def test_an_ended_job_awaits_no_answer():
    answers = get_answers(replace(create_job([6] * 2), phase="finished"))
    assert [answers[name].headline for name in ("quality", "transfers")] == ["Not measured"] * 2


@pytest.mark.parametrize("periods", [[5, 5, 150, 5], [5, 150, 0.1, 5], [5, 5, 5, 5, 150], [5, 5, 15, 5]])
def test_one_outage_changes_no_estimate_of_a_young_job(periods):
    assert "at 5.0 s a round" in get_answers(create_job(periods))["end"].detail


def test_an_outage_alone_gives_no_estimate_but_slow_rounds_do():
    assert get_answers(create_job([5, 150]))["end"].headline == "Not known yet"
    assert "at 150.0 s a round" in get_answers(create_job([150] * 3))["end"].detail


@pytest.mark.parametrize(
    ("losses", "expected_headline"),
    [
        ([3.0 - 1.8 * number / 11 for number in range(12)] + [1.3, 1.45, 1.6, 1.8, 2.0, 2.2], "No, worse"),
        (
            [3.0 - 1.8 * (number / 11) ** 2 for number in range(12)] + [1.3, 1.45, 1.6, 1.8, 2.0, 2.2],
            "No, worse",
        ),
        ([3.0 - 0.04 * number for number in range(38)] + [4.0, 6.0], "Not clear"),
        ([3.0 - 0.04 * number for number in range(39)] + [6.0], "Not clear"),
    ],
)
def test_a_loss_whose_latest_values_rose_is_not_getting_better(losses, expected_headline):
    answer = get_answers(create_job([6] * len(losses), losses))["quality"]
    assert (answer.headline, answer.level) == (expected_headline, "warning")


def test_a_job_is_not_getting_better_while_its_latest_losses_are_not_finite():
    job = create_job([6] * 20, [3.0 - 0.05 * number for number in range(20)])
    assert get_answers(job)["quality"].headline == "Yes"
    history = (*job.history[:-1], replace(job.history[-1], train_loss=None, diverged_count=2))
    assert get_answers(replace(job, history=history))["quality"].level == "warning"
    assert get_answers(replace(job, accepted_version=22))["quality"].level == "warning"


def test_a_small_rise_after_a_large_fall_states_the_fall():
    losses = [0.019 + 1.026 * 0.6**number for number in range(30)] + [0.033] * 15
    answer = get_answers(create_job([6] * 45, losses))["quality"]
    assert answer.headline == "Yes, but past its best"
    assert "from 1.045" in answer.detail and "a fall of 97%" in answer.detail


def test_rotating_cohorts_with_constant_losses_show_no_change():
    for seed in range(30):
        generator = random.Random(seed)
        client_losses, losses = [generator.uniform(2, 3) for _ in range(60)], []
        for _ in range(60):
            client_losses.append(client_losses.pop(generator.randrange(10)))
            losses.append(sum(client_losses[:10]) / 10)
        job = create_job([6] * 60, losses)
        history = tuple(replace(item, counted_count=10, is_cohort_changing=True) for item in job.history)
        assert get_answers(replace(job, history=history))["quality"].headline == "No clear change"


def test_a_small_fall_counts_if_the_cohort_never_changed():
    losses = [2.5 - 0.005 * number for number in range(40)]
    assert get_answers(create_job([6] * 40, losses))["quality"].headline == "Yes"


def test_privacy_noise_is_named_and_is_no_trend():
    job = replace(create_job([6] * 6, [3.2, 3.1, 3.0, 2.4, 2.3, 2.2]), loss_error=0.8)
    view = create_job_view(job, 0)
    assert view.answers["quality"].headline == "No clear change"
    assert "standard deviation of about 0.80" in view.loss_note
    assert "noise hides" in get_answers(replace(create_job([6] * 6), loss_error=9.0))["quality"].detail
