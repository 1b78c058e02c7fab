"""Shipped clients with their disk stores serve two jobs of real servers in turn."""

from fedlap.client import events, serve_client
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_servers, run_tasks, wait_for_phase, wait_for_status
from tests.support.clients import list_resyncs
from tests.support.trainer import TinyTrainer, submit_tiny_job


async def test_clients_of_a_paused_job_finish_another_and_return_with_their_model(tmp_path):
    async def run_client(client_id):
        profile, trainer = (
            create_access_profile(tmp_path, "device", client_id),
            TinyTrainer(step_seconds=0.02),
        )
        await serve_client(profile, tmp_path / client_id, trainer, observer=histories[client_id].append)

    histories = {"client-0": [], "client-1": []}
    settings = {"clients_per_round": 2, "local_steps": 4, "update_rms": 0.01}
    async with run_servers(tmp_path) as operator, run_tasks(map(run_client, histories)):
        await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=14, **settings))
        await wait_for_status(operator, "tiny", lambda status: status.latest_version >= 4)
        await operator.control_job("tiny", "pause")
        await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=3, **settings), job_id="second")
        await wait_for_phase(operator, "second", "finished")
        await operator.control_job("tiny", "resume")
        await wait_for_phase(operator, "tiny", "finished")
    for history in histories.values():
        openings = [item for item in history if isinstance(item, events.JobOpened)]
        assert [(item.job_id, item.installed_version >= 2) for item in openings[2:]] == [("tiny", True)]
        assert list_resyncs(history) == []
