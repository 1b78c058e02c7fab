"""The kept share of a continuation's GGUF export is that of its own change."""

import asyncio
from pathlib import Path

import numpy as np
import pytest

from fedlap.client import events
from fedlap.model.gguf.exporter import GgufExporter
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.manifest import ManifestChain
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.clients import Device, run_devices
from tests.support.gguf_files import write_gguf
from tests.support.imported_job import ImportedJob
from tests.training import test_job_commands
from tests.training.test_job_commands import run_command

JOB_TEXT = 'model = "assistant.gguf"\nclients_per_round = 2\n'
cluster = test_job_commands.cluster


async def test_export_that_rounds_away_only_the_last_job_is_refused(cluster, tmp_path):
    write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "assistant.gguf")
    devices = [Device(cluster.create_profile("device", name), tmp_path / name) for name in "ab"]
    for device in devices:
        device.trainer = ChatTrainer(write_chats(tmp_path / f"{device.client_id}.jsonl"))

    async def run_job(text, *options):
        Path("job.toml").write_text(text)
        job_id = (await run_command("job", "submit", "job.toml", *options)).strip()
        async with run_devices(*devices):
            await asyncio.gather(*(device.wait_for_event(events.JobCompleted) for device in devices))
        for device in devices:
            device.events.clear()
        return job_id

    first_id = await run_job(JOB_TEXT + "rounds = 8\nupload_bits = 2\nlearning_rate = 0.002\n")
    second_text = JOB_TEXT + "rounds = 4\nlocal_steps = 3\nserver_learning_rate = 0.05\n"
    second_id = await run_job(second_text, "--from", first_id)

    await run_command("job", "export", first_id, "first.gguf")
    with pytest.raises(InvalidInputError, match="too fine for the base's tensor types"):
        await run_command("job", "export", second_id, "second.gguf")
    await run_command("job", "export", second_id, "second.gguf", "--type", "F16")


class ContinuedJob(ImportedJob):
    def start_continuation(self):
        """Replace the chain by one whose version 0 is the latest version."""
        for bits in self.blocks:
            self.store.write_chunks([bits.tobytes()])
        self._initial_blocks, self._masters = list(self.blocks), {}
        self.chain = ManifestChain(self.chain.descriptor_bytes)
        self._append_manifest(None)


def test_continuation_is_not_charged_the_rounding_error_of_the_previous_export(tmp_path):
    job = ContinuedJob(write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "base.gguf"), tmp_path)
    generator = np.random.default_rng(0)

    def train_blocks():
        for _ in job.blocks:
            job.append_version(generator.normal(0, 0.004, job.blocks[job.get_next_block()].size))
        return GgufExporter(job.chain, job.chain.latest_version, job.store.get_path)

    _, first_error = train_blocks().write_file(tmp_path / "first.gguf", None)
    job.start_continuation()
    second_error = train_blocks().measure_continuation_error(None)

    assert first_error.relative_error > 0.2
    assert second_error.relative_error <= first_error.relative_error
    assert second_error.held_share >= first_error.held_share - 0.01
