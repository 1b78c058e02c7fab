"""The JavaScript client survives a full disk, and sends no update whose cost it could not store."""

import asyncio
import json
import shutil
from pathlib import Path

import pytest

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from tests.javascript.test_example_client import MAIN_SCRIPT, read_output_lines, start_script
from tests.support.cluster import run_cluster, wait_until
from tests.support.fleet import open_model_store
from tests.support.trainer import create_tiny_model

FULL_DEVICE = Path("/dev/full")
pytestmark = pytest.mark.skipif(
    shutil.which("node") is None or not FULL_DEVICE.exists(), reason="needs Node.js and /dev/full"
)


@pytest.mark.parametrize("file_name", ["ledger.json", "ledger.json.position"])
async def test_client_retries_a_write_and_finishes_a_private_job(tmp_path, capfd, file_name):
    blobs, ledger_path, error_lines = open_model_store(tmp_path), tmp_path / "ledger.json", []
    spec = JobSpec(rounds=3, clients_per_round=2, local_steps=2, privacy_epsilon=8.0, fleet_size=2)
    (link_path := tmp_path / f"{file_name}.new").symlink_to(FULL_DEVICE)

    def count_retries():
        error_lines.extend(capfd.readouterr().err.splitlines())
        return sum("retrying: ENOSPC" in line for line in error_lines)

    async with (
        run_cluster(tmp_path / "cluster", 1, 1) as cluster,
        start_script(MAIN_SCRIPT, cluster.directory, "first", "--ledger", ledger_path) as first,
        start_script(MAIN_SCRIPT, cluster.directory, "second") as second,
    ):
        submission = JobSubmission("example", spec, create_tiny_model(blobs))
        await cluster.operator.submit_job(submission, blobs.get_path)
        await wait_until(lambda: count_retries() >= 3 or first.returncode is not None, 120)
        assert first.returncode is None
        assert (await cluster.operator.get_job("example")).latest_version == 0
        link_path.unlink()
        outputs = await asyncio.gather(read_output_lines(first), read_output_lines(second))

    assert all("finished at version 3" in lines[-1] for lines in outputs)
    (charges,) = json.loads(ledger_path.read_text())["jobs"].values()
    assert list(charges["round_costs"]) == ["1", "2", "3"]
    assert charges["cost"] == pytest.approx(compute_max_cost(8.0), rel=1e-4)
