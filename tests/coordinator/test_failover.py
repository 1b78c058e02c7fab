import contextlib

import pytest

from fedlap import failpoints
from fedlap.aggregator.check_in.service import CheckInService
from fedlap.client import events
from fedlap.coordinator.job_runner import JobRunner
from fedlap.operations.cluster.provisioning import create_access_profile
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


@pytest.mark.parametrize(
    ("failed_step", "is_paused", "is_leader_changed"),
    [
        ("seal.started", False, True),
        ("seal.started", True, False),
        ("seal.started", True, True),
        ("commit.blobs_written", False, True),
        ("commit.announced", False, True),
    ],
)
async def test_a_pause_or_a_change_of_leader_in_the_last_round_keeps_the_losses_that_show_a_divergence(
    tmp_path, monkeypatch, failed_step, is_paused, is_leader_changed
):
    failures, exchange_reports = [], CheckInService.exchange_reports

    def forget_reports(service, *arguments):
        service.invitations._latest_reports.clear()
        return exchange_reports(service, *arguments)

    async def interrupt_last_round(step, round_number):
        if (step, round_number) == (failed_step, 8) and not failures:
            failures.append(step)
            if is_paused:
                await operator.control_job("tiny", "pause")
            elif is_leader_changed:
                raise OSError("injected failure, which ends the leader's epoch")

    async def fail_during_pause(runner, *arguments):
        with contextlib.suppress(ConflictError):
            await run_rounds(runner, *arguments)
        if runner.job.phase == "paused":
            failures.append("paused")
            if is_leader_changed:
                raise OSError("injected failure, which ends the leader's epoch")

    run_rounds = JobRunner.run
    monkeypatch.setattr(JobRunner, "run", fail_during_pause)
    monkeypatch.setattr(CheckInService, "exchange_reports", forget_reports)
    monkeypatch.setattr(failpoints, "_handler", interrupt_last_round)
    trainers = [
        ScriptedTrainer(lambda count: 2.0 if count <= 5 else 30.0, 0.01, first_step_round=5) for _ in range(2)
    ]
    spec = JobSpec(rounds=8, clients_per_round=2, local_steps=4, update_rms=0.01)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        await wait_until(lambda: len(failures) == 1 + is_paused, 120)
        if is_paused:
            await operator.control_job("tiny", "resume")
        status = await wait_for_phase(operator, "tiny", "finished")
    assert (status.reason_code, status.history[-1].train_loss) == ("finished_diverged", 30.0)


async def test_a_job_finishes_if_no_client_reports_its_last_loss(tmp_path):
    trainers = [ScriptedTrainer(lambda count: 2.0 if count <= 5 else None) for _ in range(2)]
    status = await run_job(tmp_path, trainers, rounds=6)
    assert (status.reason_code, status.history[-1].train_loss) == ("finished", None)
