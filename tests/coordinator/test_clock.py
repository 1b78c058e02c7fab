"""A leader follows a correction of the system clock."""

import time
from types import SimpleNamespace

import pytest

from fedlap.coordinator import clock
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_clients, run_servers, wait_for_status
from tests.support.trainer import TinyTrainer, submit_tiny_job


@pytest.mark.parametrize("error_seconds", [-86_400, 86_400])
async def test_commit_times_follow_a_clock_that_is_corrected_after_the_start(
    tmp_path, monkeypatch, error_seconds
):
    spec = JobSpec(rounds=10_000, clients_per_round=2, local_steps=4)
    trainers = [TinyTrainer(step_seconds=0.05) for _ in range(2)]
    system_clock = SimpleNamespace(monotonic=time.monotonic, time=lambda: time.time() + error_seconds)
    monkeypatch.setattr(clock, "time", system_clock)
    monkeypatch.setattr(clock, "_UNIX_OFFSET_SECONDS", system_clock.time() - time.monotonic())
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        version = (await wait_for_status(operator, "tiny", lambda job: job.latest_version > 1)).latest_version
        system_clock.time = time.time
        status = await wait_for_status(operator, "tiny", lambda job: job.latest_version > version + 20)
    first, last = (status.history[index].committed_unix_seconds - time.time() for index in (0, -1))
    assert (first, last) == pytest.approx((error_seconds, 0), abs=3600)
