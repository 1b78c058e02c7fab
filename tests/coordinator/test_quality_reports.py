"""What the status, the dashboard and the commands report about useless, diverged or unchecked jobs."""

import itertools
import math
import re

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap import operations
from fedlap.cli.display import format_jobs, format_status
from fedlap.cli.watch import follow_job
from fedlap.coordinator.dashboard.job_view import create_job_view
from fedlap.coordinator.feedback.quality import assess_quality
from fedlap.coordinator.problems.job import find_quality_problem
from fedlap.operations.cluster.diagnosis import diagnose_cluster, format_report
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.evaluation import get_measured_evaluation
from fedlap.protocol.job import JobSpec
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator import test_job_view
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase, wait_for_status
from tests.coordinator.jobs import create_job
from tests.coordinator.test_quality import create_member, find_pause_round, job_parameter
from tests.coordinator.test_reported_losses import ScriptedTrainer
from tests.support.masking import MaskedJob
from tests.support.statistics import create_history
from tests.support.trainer import submit_tiny_job


def create_status(job, history):
    history = [replace(item, train_seconds=6.0, committed_unix_seconds=6.0 * item.round) for item in history]
    status = test_job_view.create_job([6] * len(history))
    return replace(status, history=tuple(history), quality=assess_quality(job, history))


def test_a_private_job_whose_updates_hold_no_work_warns_early():
    job = MaskedJob(10**6, PrivacyPolicy(min_sum_size=25), rounds=30, clients_per_round=75, fleet_size=90)
    histories = [create_history(job.descriptor, lambda number: [None] * 75, seed=seed) for seed in range(12)]
    statuses = [create_status(job.descriptor, item[:count]) for item in histories for count in range(10, 31)]
    # After 10 rounds the noise still prevents a third of the warnings. The status must then say so.
    assert all(map(find_quality_problem, statuses))
    warning_count = sum("the updates hold no measurable work" in format_status(item) for item in statuses)
    assert warning_count >= 0.8 * len(statuses)
    status = create_status(job.descriptor, histories[0])
    view = create_job_view(status, 0)
    assert view.needs_attention and view.answers["quality"].level == "warning"
    assert "no measurable work" in view.answers["quality"].detail
    assert "hides" not in view.answers["transfers"].detail
    for share in (0.5, 1.0):
        history = create_history(job.descriptor, lambda _: [None] * 75, step_share=share, token_share=share)
        assert not any(assess_quality(job.descriptor, history[:count]).warning for count in range(1, 31))


@pytest.mark.parametrize(("client_count", "epsilon"), [(12, 100), (75, 8)])
def test_a_private_job_of_clients_with_few_chats_has_no_warning(client_count, epsilon):
    policy = PrivacyPolicy(min_sum_size=2, max_epsilon=epsilon)
    job = MaskedJob(10**6, policy, rounds=30, clients_per_round=client_count, privacy_epsilon=epsilon)
    history = create_history(
        job.descriptor, lambda _: [None] * client_count, step_share=0.02, token_share=0.02, train_loss=3.0
    )
    assert not any(assess_quality(job.descriptor, history[:count]).warning for count in range(1, 31))


@job_parameter
def test_updates_that_lose_their_work_later_cause_a_warning(job):
    working, idle = (
        create_history(job, lambda number: [None] * 3, step_share=share, token_share=share)
        for share in (0.02, 0)
    )
    assert assess_quality(job, working[:40]).warning is None
    assert "no measurable work" in assess_quality(job, working[:40] + idle[40:41]).warning


async def test_one_client_without_a_finite_loss_is_a_notice_of_the_cluster(tmp_path):
    trainers = [ScriptedTrainer(lambda count, loss=loss: loss) for loss in (2.0, 2.0, math.nan)]
    spec = JobSpec(rounds=10_000, clients_per_round=3, min_updates=3, local_steps=4, update_rms=0.01)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        status = await wait_for_status(operator, "tiny", lambda status: status.latest_version >= 1)
        report = diagnose_cluster(await operator.get_node_statuses())
    view = create_job_view(status, 0)
    for text in (format_report(report), format_status(status), view.answers["quality"].detail):
        assert "1 of 3 clients of round" in text and "a loss that is not finite" in text
    assert view.needs_attention


@job_parameter
def test_one_missed_evaluation_keeps_the_verdict(job):
    members = [create_member(2, slope=slope) for slope in (-0.008, -0.01, -0.012)]
    history = create_history(
        job, lambda number: members if number < 60 else [members[0], None, members[2]], step_share=1
    )
    answer = create_job_view(create_status(job, history), 0).answers["quality"]
    assert answer.headline == "Yes" and "Version 48 gains" in answer.detail


async def test_a_job_that_diverges_in_its_last_round_is_no_success(tmp_path, caplog):
    trainers = [ScriptedTrainer(lambda count: 2.0, 0.005) for _ in range(3)]
    spec = JobSpec(rounds=3, clients_per_round=3, min_updates=3, local_steps=4, update_rms=0.01)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        status = await wait_for_phase(operator, "tiny", "finished")
        assert status.reason_code == "finished_diverged"
        assert not await follow_job(operator, "tiny", None, as_json=True)
        with pytest.raises(operations.JobNotFinishedError, match="the held-out loss rose"):
            await operations.wait_for_job(operator, "tiny")
        await operations.export_job(operator, "tiny", tmp_path / "export")
    assert "finished_diverged" in format_jobs([status])
    assert "job tiny has diverged: the held-out loss rose" in caplog.text


@pytest.mark.parametrize("epsilon", [100, "inf"])
def test_a_job_of_few_local_steps_pauses_in_its_first_half(epsilon):
    job = MaskedJob(rounds=40, clients_per_round=300, local_steps=2, privacy_epsilon=epsilon).descriptor
    history = create_history(job, lambda number: [create_member(2, slope=0.015)] * 300)
    assert find_pause_round(job, history) <= 20


@pytest.mark.parametrize("client_count", [6, 10])
def test_a_rise_of_the_stated_threshold_is_detected_with_random_dropouts(client_count):
    job = MaskedJob(rounds=40, clients_per_round=client_count, local_steps=2).descriptor
    healthy_version, trial_count, miss_count = 25, 100, 0
    for seed in range(trial_count):
        update_counts = np.random.default_rng(seed).binomial(client_count, 0.85, job.spec.rounds)
        update_counts = update_counts.clip(min=client_count // 2)

        def create_rise_history(rise, update_counts=update_counts):
            member = create_member(2, rise=rise, rise_version=healthy_version + 1)
            return create_history(job, lambda number: [member] * update_counts[number - 1])

        history = create_rise_history(0.0)
        assert find_pause_round(job, history) is None
        limitation = assess_quality(job, history[:healthy_version]).limitation
        threshold = float(re.search(r"about ([\d.]+) nats", limitation)[1])
        miss_count += find_pause_round(job, create_rise_history(threshold)) is None
    assert miss_count <= 0.03 * trial_count


def test_a_difference_that_clients_repeat_is_not_stated_as_the_gain_of_a_later_version():
    job = MaskedJob(rounds=40, clients_per_round=300, local_steps=2, privacy_epsilon=100).descriptor

    def list_members(number):
        """Clients of 0.5.0 measure version 1, and repeat that difference until round 38."""
        return [lambda version: -0.02 * min(version, 12 if number >= 38 else 1)] * 300

    gains = [summary.gain for summary in create_history(job, list_members) if summary.gain]
    assert {gain.version for gain in gains} >= {1, 36}
    assert all(abs(gain.value - 0.02 * min(gain.version, 12)) <= 1.5 * gain.error for gain in gains)


@pytest.mark.parametrize("round_count", [12, 40, 60, 110, 150, 300])
def test_evaluations_of_few_local_steps_are_at_most_half_of_the_job_apart(round_count):
    job = MaskedJob(rounds=round_count, local_steps=2).descriptor
    rounds = [number for number in range(1, round_count + 1) if get_measured_evaluation(job, number)]
    assert max(new - old for old, new in itertools.pairwise(rounds)) <= round_count / 2
    assert set(range(round_count, 3, -50)) <= set(rounds)


def test_a_gain_clip_that_disables_the_pause_is_refused():
    with pytest.raises(InvalidInputError, match="gain_clip"):
        create_job(gain_clip=0.02)


def test_the_planned_gain_clip_exceeds_the_margin_of_the_pause():
    job = MaskedJob(clients_per_round=5, privacy_epsilon=8, divergence_factor=2.0)
    assert job.masking.gain_clip >= 2 * math.log(2.0)


@pytest.mark.parametrize("seed", range(5))
def test_a_private_job_of_60_failing_trainers_has_a_notice_after_every_round(seed):
    settings = {"clients_per_round": 50, "fleet_size": 60, "privacy_epsilon": 8}
    job = MaskedJob(10**6, PrivacyPolicy(min_sum_size=25), rounds=24, **settings).descriptor
    history = create_history(job, lambda _: [None] * 50, seed=seed)
    assert all(find_quality_problem(create_status(job, history[:count])) for count in range(1, 25))


@pytest.mark.parametrize(("client_count", "is_hidden"), [(20, True), (2000, False)])
def test_a_private_job_that_is_too_small_to_show_its_work_says_so(client_count, is_hidden):
    policy = PrivacyPolicy(min_sum_size=2, max_epsilon=8)
    settings = {"clients_per_round": client_count, "fleet_size": client_count, "privacy_epsilon": 8}
    job = MaskedJob(10**6, policy, rounds=24, **settings).descriptor
    for share in (0.0, 1.0)[: 1 if is_hidden else 2]:
        history = create_history(job, lambda _: [None] * client_count, step_share=share, token_share=share)
        status = create_status(job, history)
        notice = find_quality_problem(status)
        expected_code = "work_unverified" if is_hidden else None if share else "updates_failing"
        assert (notice and notice.code) == expected_code
        assert ("would go unnoticed" in format_status(status)) == is_hidden
