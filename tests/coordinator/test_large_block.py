"""One block of the real size through real servers and clients."""

import numpy as np

from fedlap.client import events
from fedlap.client.trainer import RoundResult
from fedlap.protocol.job import JobSpec
from tests.support.clients import Device, run_devices
from tests.support.cluster import run_cluster
from tests.support.trainer import TinyTrainer, submit_tiny_job

PARAMETER_COUNT = 101_000_000
"""An update has whole stripes, so upload_bits = 16 gives slightly under 2 bytes per parameter."""


class ConstantTrainer(TinyTrainer):
    def start_round(self, block, seed):
        """A constant change needs no working copy."""

    def train_step(self):
        return True

    def finish_round(self):
        return RoundResult(np.full(PARAMETER_COUNT, 2.0**-12, np.float32), example_count=1)


async def test_failure_case_01_a_200_mb_block_travels_both_ways(tmp_path, monkeypatch):
    # The trainer takes no time, so the clients would choose the fewest stripes.
    monkeypatch.setattr("fedlap.aggregation.masking.masked._MAX_WIDTH_COUNT", 1)
    spec = JobSpec(rounds=1, clients_per_round=2, overlap=False, upload_bits=16, download="raw")
    async with run_cluster(tmp_path / "cluster", 1, 1) as cluster:
        model = await submit_tiny_job(
            cluster.operator, tmp_path / "model", spec, block_count=1, parameter_count=PARAMETER_COUNT
        )
        devices = [Device(cluster.create_profile("device", name), tmp_path / name) for name in ("a", "b")]
        for device in devices:
            device.trainer = ConstantTrainer()
        async with run_devices(*devices):
            for device in devices:
                await device.wait_for_event(events.JobCompleted)
    for device in devices:
        final_digests = device.list_events(events.ManifestVerified)[-1].manifest.blocks
        assert device.get_trainer_checksums() == final_digests != model.block_digests
        assert device.list_events(events.UpdateEncoded)[0].update.payload.size_bytes > 200_000_000
        assert (
            sum(event.size_bytes for event in device.list_events(events.DownloadEnded)) >= 4 * PARAMETER_COUNT
        )
