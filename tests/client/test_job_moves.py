"""Shipped clients with their disk stores serve two jobs of real servers in turn."""

from fedlap.client import events
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase, wait_for_status
from tests.support.trainer import TinyTrainer, submit_tiny_job


async def test_clients_of_a_paused_job_finish_another_and_return_with_their_model(tmp_path, monkeypatch):
    reported_events = []
    monkeypatch.setattr("fedlap.client.runner.log_event", reported_events.append)
    trainers = [TinyTrainer(step_seconds=0.02) for _ in range(2)]
    settings = {"clients_per_round": 2, "local_steps": 4, "update_rms": 0.01}
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=14, **settings))
        await wait_for_status(operator, "tiny", lambda status: status.latest_version >= 4)
        await operator.control_job("tiny", "pause")
        await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=3, **settings), job_id="second")
        await wait_for_phase(operator, "second", "finished")
        await operator.control_job("tiny", "resume")
        await wait_for_phase(operator, "tiny", "finished")
    openings = [item for item in reported_events if isinstance(item, events.JobOpened)]
    assert [(item.job_id, item.installed_version >= 2) for item in openings[4:]] == [("tiny", True)] * 2
    assert not any(isinstance(item, events.ResyncStarted) for item in reported_events)
