"""The example's custom trainer diverges on real processes."""

import asyncio
from pathlib import Path

from playwright.async_api import expect
from safetensors.numpy import load_file, save_file

from fedlap.operations.operator_client import OperatorClient
from fedlap.transport.config import write_access_profile
from tests.coordinator.fleet import wait_for_status
from tests.coordinator.test_dashboard import open_dashboard, sign_in
from tests.support.cluster import run_cluster
from tests.training.test_job_commands import run_command, run_example


def scale_layers(path):
    """A diverged first layer only saturates the tanh, so the output layer's weights bound the loss.

    Unscaled, it rises by a random 0.15 to 0.5 nats. Scaled, every client's rise exceeds the clip.
    """
    tensors = load_file(path)
    save_file({name: tensors[name] * (0.1 if name.startswith("0.") else 10) for name in tensors}, path)


async def test_a_learning_rate_of_5_pauses_the_job_at_its_first_evaluation(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    await run_example("save", "model")
    scale_layers("model/model.safetensors")
    Path("job.toml").write_text(
        'model = "model"\nrounds = 40\nclients_per_round = 3\nmin_updates = 3\nlearning_rate = 5.0'
    )
    async with run_cluster(tmp_path / "cluster") as cluster:
        job_id, profile = (
            (await run_command("job", "submit", "job.toml")).strip(),
            cluster.create_profile("viewer", "alice"),
        )
        async with OperatorClient(profile) as viewer, asyncio.TaskGroup() as group:
            for name in "abc":
                write_access_profile(tmp_path / f"{name}.toml", cluster.create_profile("device", name))
            clients = [group.create_task(run_example("run", f"{name}.toml", name)) for name in "abc"]
            status = await wait_for_status(
                viewer, job_id, lambda status: status.phase in ("paused", "finished")
            )
            for client in clients:
                client.cancel()
        assert (status.reason_code, status.latest_version) == ("diverged", 3)
        assert "nats from version 0 to version 1" in await run_command("job", "status", job_id)
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            await expect(page.locator("#quality-answer .warning")).to_have_text("No, diverged")
            await expect(page.locator("#quality-answer")).to_contain_text(
                "The held-out loss rose by at least"
            )
