"""A job whose trainer calls hang or are slow, beside a healthy one, on real server and client processes."""

import contextlib
import subprocess
import sys

import pytest

from fedlap.protocol.job import JobSpec
from fedlap.transport.config import write_access_profile
from tests.coordinator.fleet import wait_for_status
from tests.support.cluster import run_cluster, wait_until
from tests.support.trainer import submit_tiny_job

CLIENT_COUNT, MIN_UPDATES = 6, 2
HEALTHY_SPEC = JobSpec(rounds=10_000, clients_per_round=CLIENT_COUNT, min_updates=MIN_UPDATES, local_steps=10)
CLIENT_PROGRAM = """
import sys, time
from pathlib import Path
from fedlap.client import load_access_profile, run_client
from tests.support.trainer import TinyTrainer

class BlockedTrainer(TinyTrainer):
    def start_round(self, block, seed):
        if self._job.job_id == "faulty":
            Path(sys.argv[2] + ".blocked").touch()
            time.sleep(float(sys.argv[3]))
        super().start_round(block, seed)

run_client(load_access_profile(Path(sys.argv[1])), Path(sys.argv[2]), BlockedTrainer(step_seconds=0.05))
"""


@contextlib.contextmanager
def run_client_processes(cluster, blocked_seconds):
    with contextlib.ExitStack() as stack:
        for index in range(CLIENT_COUNT):
            profile_path = cluster.directory / f"client-{index}.toml"
            write_access_profile(profile_path, cluster.create_profile("device", f"client-{index}"))
            arguments = [profile_path, profile_path.with_suffix(""), str(blocked_seconds)]
            process = stack.enter_context(
                subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, *arguments])
            )
            stack.callback(process.kill)
        yield


@pytest.mark.parametrize(
    ("blocked_seconds", "spec_fields"),
    [
        pytest.param(10**6, {"commit_timeout_seconds": 10}, id="hung"),
        pytest.param(10**6, {"privacy_epsilon": 8.0, "fleet_size": 2}, id="hung and private"),
        pytest.param(15, {}, id="slow"),
    ],
)
async def test_a_healthy_job_keeps_its_minimum_beside_a_faulty_one(tmp_path, blocked_seconds, spec_fields):
    def count_blocked_clients():
        return len(list(tmp_path.glob("*.blocked")))

    async with run_cluster(tmp_path) as cluster:
        operator = cluster.operator
        with run_client_processes(cluster, blocked_seconds):
            await submit_tiny_job(operator, tmp_path / "model", HEALTHY_SPEC, "healthy")
            await wait_for_status(
                operator,
                "healthy",
                lambda status: any(item.counted_count == CLIENT_COUNT for item in status.history),
            )
            spec = JobSpec(rounds=1, clients_per_round=2, local_steps=2, priority=100, **spec_fields)
            await submit_tiny_job(operator, tmp_path / "model", spec, "faulty")
            if "commit_timeout_seconds" in spec_fields:
                # Its second attempt hangs the rest of the surplus, and a third finds none.
                await wait_until(lambda: count_blocked_clients() >= CLIENT_COUNT - MIN_UPDATES, 240)
                await wait_for_status(operator, "faulty", lambda status: "exceeded its" in status.reason)
            else:
                await wait_for_status(operator, "faulty", lambda status: status.phase == "finished")
            version = (await operator.get_job("healthy")).latest_version
            status = await wait_for_status(
                operator, "healthy", lambda item: item.latest_version > version + 40
            )
    assert 0 < count_blocked_clients() <= CLIENT_COUNT - MIN_UPDATES
    assert min(item.assigned_count for item in status.history) >= MIN_UPDATES
