import asyncio
import contextlib
import functools

import pytest

from fedlap import failpoints
from fedlap.aggregator.check_in.service import CheckInService
from fedlap.client import events
from fedlap.client.state.job import JobState
from fedlap.coordinator.commit.sealer import Sealer
from fedlap.coordinator.feedback.collector import FeedbackCollector
from fedlap.coordinator.job_runner import JobRunner
from fedlap.operations.provisioning import create_access_profile
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.coordinator.test_reported_losses import ScriptedTrainer, run_job
from tests.support.clients import Device, run_devices
from tests.support.cluster import wait_until
from tests.support.trainer import submit_tiny_job


async def test_a_change_of_leader_costs_no_client_its_invitation_or_its_deadline(tmp_path):
    failures = []

    async def fail_once(step, round_number):
        if (step, round_number) == ("commit.announced", 4) and not failures:
            failures.append(step)
            raise OSError("injected failure, which ends the leader's epoch")

    failpoints.install_handler(fail_once)
    try:
        async with run_servers(tmp_path) as operator:
            names = [f"client-{index}" for index in range(3)]
            devices = [
                Device(create_access_profile(tmp_path, "device", name), tmp_path / name) for name in names
            ]
            async with run_devices(*devices):
                await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=12, clients_per_round=3))
                await wait_for_phase(operator, "tiny", "finished")
    finally:
        failpoints.install_handler(None)
    first_deadlines = []
    for device in devices:
        replies = [event.reply for event in device.list_events(events.CheckInAnswered)]
        indices = [index for index, reply in enumerate(replies) if reply.assignments]
        replies = replies[indices[0] : indices[-1] + 1]
        assert all(reply.is_invited for reply in replies)
        first_reply = next(reply for reply in replies if reply.position.epoch > replies[0].position.epoch)
        first_deadlines.append(first_reply.assignments[0].deadline_seconds)
    assert None not in first_deadlines


@pytest.fixture
def unrepeated_losses(monkeypatch):
    """Clients send each loss once, as those of release 0.3.0 do."""
    apply_reply = JobState.apply_reply

    def drop_sent_losses(job, reply, request, now):
        apply_reply(job, reply, request, now)
        job.compute.losses = tuple(item for item in job.compute.losses if item not in request.losses)

    monkeypatch.setattr(JobState, "apply_reply", drop_sent_losses)


@pytest.mark.usefixtures("unrepeated_losses")
async def test_a_change_of_leader_keeps_the_losses_that_show_a_divergence(tmp_path, monkeypatch):
    last_round, reported_ids, repeated_ids, failures = 8, set(), set(), []
    record_reports = FeedbackCollector.record_reports

    def track_reports(collector, reports, *arguments):
        for report in reports:
            if any(item.round == last_round and item.train_loss for item in report.check_in.losses):
                reported_ids.add(report.client_id)
            elif report.client_id in reported_ids:
                repeated_ids.add(report.client_id)
        record_reports(collector, reports, *arguments)

    async def fail_after_reports(step, round_number):
        if (step, round_number) == ("seal.started", last_round) and not failures:
            failures.append(step)
            await wait_until(lambda: len(repeated_ids) == 2)
            raise OSError("injected failure, which ends the leader's epoch")

    monkeypatch.setattr(FeedbackCollector, "record_reports", track_reports)
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else 30.0) for _ in range(2)]
    failpoints.install_handler(fail_after_reports)
    try:
        status = await run_job(tmp_path, trainers, rounds=last_round, secure_aggregation=False)
    finally:
        failpoints.install_handler(None)
    assert len(repeated_ids) == 2
    assert (status.reason_code, status.history[-1].train_loss) == ("finished_diverged", 30.0)


@pytest.fixture
def last_loss_reported(monkeypatch, unrepeated_losses):
    """Set when both clients have reported the training loss of round 8, and have checked in again."""
    event, reported_ids, repeated_ids = asyncio.Event(), set(), set()
    record_reports = FeedbackCollector.record_reports

    def track_reports(collector, reports, *arguments):
        for report in reports:
            if any(item.round == 8 and item.train_loss for item in report.check_in.losses):
                reported_ids.add(report.client_id)
            elif report.client_id in reported_ids:
                repeated_ids.add(report.client_id)
        if len(repeated_ids) == 2:
            event.set()
        record_reports(collector, reports, *arguments)

    monkeypatch.setattr(FeedbackCollector, "record_reports", track_reports)
    yield event
    failpoints.install_handler(None)


async def test_a_pause_keeps_the_losses_that_show_a_divergence(tmp_path, monkeypatch, last_loss_reported):
    stopped, run_rounds = asyncio.Event(), JobRunner.run

    async def record_stop(runner):
        try:
            await run_rounds(runner)
        finally:
            stopped.set()

    async def pause_after_reports(step, round_number):
        if (step, round_number) == ("seal.started", 8) and not stopped.is_set():
            await last_loss_reported.wait()
            await operator.control_job("tiny", "pause")

    monkeypatch.setattr(JobRunner, "run", record_stop)
    failpoints.install_handler(pause_after_reports)
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else 30.0) for _ in range(2)]
    spec = JobSpec(rounds=8, clients_per_round=2, local_steps=4, update_rms=0.01, secure_aggregation=False)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        await wait_until(stopped.is_set, 120)
        await operator.control_job("tiny", "resume")
        status = await wait_for_phase(operator, "tiny", "finished")
    assert (status.reason_code, status.history[-1].train_loss) == ("finished_diverged", 30.0)


async def test_a_change_of_leader_during_a_pause_keeps_the_losses_that_show_a_divergence(
    tmp_path, monkeypatch, last_loss_reported
):
    paused_epochs, exchange_reports = set(), CheckInService.exchange_reports
    run_rounds = JobRunner.run

    def track_announcements(service, request, *arguments):
        result = exchange_reports(service, request, *arguments)
        if (item := request.announcement) and (item.job_id, item.job_state) == ("tiny", "idle"):
            paused_epochs.add(request.epoch)
        return result

    async def pause_after_reports(step, round_number):
        if (step, round_number) == ("seal.started", 8) and not paused_epochs:
            await last_loss_reported.wait()
            await operator.control_job("tiny", "pause")

    async def fail_during_pause(runner):
        with contextlib.suppress(ConflictError):
            await run_rounds(runner)
        if runner.job.phase == "paused":
            await wait_until(lambda: paused_epochs, 120)
            raise OSError("injected failure, which ends the leader's epoch")

    monkeypatch.setattr(CheckInService, "exchange_reports", track_announcements)
    monkeypatch.setattr(JobRunner, "run", fail_during_pause)
    failpoints.install_handler(pause_after_reports)
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else 30.0) for _ in range(2)]
    spec = JobSpec(rounds=8, clients_per_round=2, local_steps=4, update_rms=0.01, secure_aggregation=False)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        await wait_until(lambda: len(paused_epochs) == 2, 120)
        await operator.control_job("tiny", "resume")
        status = await wait_for_phase(operator, "tiny", "finished")
    assert (status.reason_code, status.history[-1].train_loss) == ("finished_diverged", 30.0)


async def test_a_failure_of_the_leader_and_the_aggregators_keeps_the_losses_that_show_a_divergence(
    tmp_path, monkeypatch
):
    failures, exchange_reports = [], CheckInService.exchange_reports
    answered_jobs, apply_reply = set(), JobState.apply_reply

    def track_replies(job, reply, request, now):
        if any(item.round == 8 and item.train_loss for item in request.losses):
            answered_jobs.add(job)
        apply_reply(job, reply, request, now)

    def forget_reports(service, *arguments):
        service._latest_reports.clear()
        return exchange_reports(service, *arguments)

    async def fail_after_reports(step, round_number):
        if (step, round_number) == ("seal.started", 8) and not failures:
            failures.append(step)
            await wait_until(lambda: len(answered_jobs) == 2)
            raise OSError("injected failure, which ends the leader's epoch")

    monkeypatch.setattr(JobState, "apply_reply", track_replies)
    monkeypatch.setattr(CheckInService, "exchange_reports", forget_reports)
    failpoints.install_handler(fail_after_reports)
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else 30.0) for _ in range(2)]
    status = await run_job(tmp_path, trainers, rounds=8, secure_aggregation=False)
    assert (status.reason_code, status.history[-1].train_loss) == ("finished_diverged", 30.0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process has a copy of the reports")
@pytest.mark.usefixtures("unrepeated_losses")
async def test_a_failure_of_the_leader_and_the_aggregators_keeps_unrepeated_losses(tmp_path, monkeypatch):
    await test_a_failure_of_the_leader_and_the_aggregators_keeps_the_losses_that_show_a_divergence(
        tmp_path, monkeypatch
    )


async def test_a_failure_of_the_leader_after_the_last_commit_keeps_late_losses(tmp_path, monkeypatch):
    delayed_calls, record_reports = [], FeedbackCollector.record_reports

    def delay_last_losses(collector, reports, *arguments):
        for report in reports:
            call = functools.partial(record_reports, collector, [report], *arguments)
            if any(item.round == 8 for item in report.check_in.losses):
                delayed_calls.append(call)
            else:
                call()

    async def deliver_after_preparation(sealer, chain):
        version = await prepare_version(sealer, chain)
        if chain.latest_version == 7:
            await wait_until(lambda: len({call.args[1][0].client_id for call in delayed_calls}) == 2)
            for call in delayed_calls:
                asyncio.get_running_loop().call_soon(call)
        return version

    async def fail_after_last_commit(step, round_number):
        if (step, round_number) == ("commit.announced", 8):
            raise OSError("injected failure, which ends the leader's epoch")

    prepare_version = Sealer.prepare_version
    monkeypatch.setattr(FeedbackCollector, "record_reports", delay_last_losses)
    monkeypatch.setattr(Sealer, "prepare_version", deliver_after_preparation)
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else 30.0) for _ in range(2)]
    failpoints.install_handler(fail_after_last_commit)
    try:
        status = await run_job(tmp_path, trainers, rounds=8, secure_aggregation=False)
    finally:
        failpoints.install_handler(None)
    assert (status.reason_code, status.history[-1].train_loss) == ("finished_diverged", 30.0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a successor records no loss of an ended job")
async def test_a_failure_of_the_leader_keeps_losses_that_arrive_after_the_last_commit(tmp_path, monkeypatch):
    failures, record_reports = [], FeedbackCollector.record_reports

    def drop_last_losses(collector, reports, *arguments):
        if not failures:
            reports = [item for item in reports if all(loss.round < 8 for loss in item.check_in.losses)]
        record_reports(collector, reports, *arguments)

    async def fail_after_last_commit(step, round_number):
        if (step, round_number) == ("commit.announced", 8):
            failures.append(step)
            raise OSError("injected failure, which ends the leader's epoch")

    monkeypatch.setattr(FeedbackCollector, "record_reports", drop_last_losses)
    monkeypatch.setattr(failpoints, "_handler", fail_after_last_commit)
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else 30.0) for _ in range(2)]
    spec = JobSpec(rounds=8, clients_per_round=2, local_steps=4, update_rms=0.01, secure_aggregation=False)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        await wait_for_phase(operator, "tiny", "finished")
        await asyncio.sleep(5)
        status = await operator.get_job("tiny")
    assert status.reason_code == "finished_diverged"


async def test_a_job_finishes_if_no_client_reports_its_last_loss(tmp_path):
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else None) for _ in range(2)]
    status = await run_job(tmp_path, trainers, rounds=6, secure_aggregation=False)
    assert (status.reason_code, status.history[-1].train_loss) == ("finished", None)
