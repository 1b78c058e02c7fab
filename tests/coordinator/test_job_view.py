"""The dashboard's answers about a job."""

import pytest
from msgspec.structs import replace

from fedlap.cli.display import format_round
from fedlap.coordinator.dashboard.job_view import (
    MAX_CHART_POINTS,
    create_job_view,
)
from fedlap.coordinator.feedback.quality import assess_quality
from fedlap.coordinator.progress import format_duration
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobProgress, JobStatus, RoundSummary
from fedlap.protocol.privacy import OPERATOR_KEYS_WARNING, PLAIN_PRIVACY
from tests.support.masking import MaskedJob
from tests.support.statistics import create_history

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


def create_evaluated_job(members, epsilon="inf", **fields):
    settings = {"rounds": 40, "clients_per_round": len(members), "privacy_epsilon": epsilon}
    job = MaskedJob(block_count=10, divergence_factor=1.05, **settings).descriptor
    history = create_history(job, lambda number: members, **{"step_share": 1.0} | fields)
    history = [
        replace(item, train_seconds=6.0, committed_unix_seconds=START_UNIX_SECONDS + 6 * item.round)
        for item in history
    ]
    return replace(create_job([6] * 40), history=tuple(history), quality=assess_quality(job, history))


@pytest.mark.parametrize(
    ("get_loss", "expected_headline", "expected_level"),
    [
        (lambda version: -0.03 * version, "Yes", "good"),
        (lambda version: -0.002 * version, "Yes", "good"),
        (lambda version: -0.1 * min(version, 3), "Yes", "good"),
        (lambda version: 0, "No clear change", "neutral"),
        (lambda version: 0.002 * version, "No, worse", "warning"),
        (lambda version: -0.03 * version if version < 37 else 2, "No, diverged", "warning"),
        (lambda version: -0.1 * min(version, 9) + 0.1 * (version > 30), "Yes, but past its best", "warning"),
        (lambda version: -0.1 * min(version, 9) + 0.5 * (version > 36), "Yes, but past its best", "warning"),
        (lambda version: -0.1 * min(version, 9) * (version < 37), "Not clear", "warning"),
        (lambda version: -0.03 * version if version < 37 else float("inf"), "No, diverged", "warning"),
    ],
)
def test_the_quality_follows_the_gains_that_exceed_their_errors(get_loss, expected_headline, expected_level):
    offsets = (-0.04, -0.02, 0, 0, 0.02, 0.04)
    members = [lambda version, offset=offset: get_loss(version) + offset * version / 38 for offset in offsets]
    answer = get_answers(create_evaluated_job(members))["quality"]
    assert (answer.headline, answer.level) == (expected_headline, expected_level)


def test_a_gain_that_the_narrow_clip_limits_is_marked_and_not_charted():
    job = create_evaluated_job([lambda version: -min(version, 1)] * 3)
    assert {gain for _, gain in create_job_view(job, 0).charts["gain"]["over version 0"][1:]} == {1.0}
    assert format_round(job.history[2]).endswith("v1 over v0, clipped at 0.5")


def test_privacy_noise_is_named_and_is_no_trend():
    view = create_job_view(create_evaluated_job([lambda version: 2] * 300, 8, train_loss=2.0), 0)
    assert view.answers["quality"].headline == "No clear change"
    assert "privacy noise has a standard deviation" in view.loss_note
    assert [version for version, _ in view.charts["gain"]["over version 0"]] == [0, 6, 16, 26, 36]
    assert "privacy noise" in get_answers(create_evaluated_job([lambda version: 2] * 3, 8))["quality"].detail


def test_the_ratio_of_a_private_job_counts_real_tokens_or_says_that_it_is_scheduled():
    ratios = []
    for seed in range(8):  # The noise gives one ratio a standard deviation of 0.085.
        answer = get_answers(create_evaluated_job([None] * 300, 8, token_share=0.5, seed=seed))["transfers"]
        ratios.append(float(answer.headline.removeprefix("Yes, but ")[:4]))
    assert sum(ratios) / len(ratios) == pytest.approx(2, abs=0.1)
    assert "scheduled training 6.0 s" in answer.detail and answer.detail.endswith("The rest is idle time.")
    job = create_evaluated_job([None] * 5, 8, step_share=0.5, token_share=0.5)
    answer = get_answers(job)["transfers"]
    assert (answer.headline.endswith("of the schedule"), answer.level) == (True, "neutral")
    assert {summary.counted_steps for summary in job.history} == {None}


def test_privacy_names_a_guarantee_only_if_the_job_has_one():
    statements = [PLAIN_PRIVACY, "No formal guarantee.", "Privacy per client: epsilon 4, delta 1e-06."]
    jobs = [replace(create_job([], privacy_epsilon=1), privacy=statement) for statement in statements]
    headlines = [get_answers(job)["privacy"].headline for job in jobs]
    assert headlines == ["Not masked", "Masked, but not a private job", "Masked, ε = 4"]
    answer = get_answers(replace(jobs[2], privacy=f"{statements[2]} {OPERATOR_KEYS_WARNING}"))["privacy"]
    assert answer.headline == "Masked, but the operator holds the keys"


def test_a_long_job_is_charted_as_means():
    points = create_job_view(create_job([5, 7] * 5000, rounds=10_000), 0).charts["period"]["period"]
    assert (len(points), points[-1]) == (MAX_CHART_POINTS, (10_000, 6))


def test_durations_have_two_units():
    durations = [format_duration(seconds) for seconds in (-1, 59.6, 7260, 200_000)]
    assert durations == ["0 s", "1 min 0 s", "2 h 1 min", "2 d 7 h"]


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
    ("periods", "expected_text"),
    [([], "and committed no round."), ([10], "2 updates in 10 s, up to its last commit.")],
)
def test_cancelled_job_states_no_time_as_its_whole_duration(periods, expected_text):
    view = create_job_view(replace(create_job(periods), phase="cancelled"), START_UNIX_SECONDS + 76)
    assert view.answers["progress"].detail.endswith(expected_text)
