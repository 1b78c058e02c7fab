"""A GGUF job through a backup and a restore, with the commands, a real cluster and shipped clients."""

import asyncio
import shutil
from pathlib import Path

from fedlap.client import events
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.clients import Device, run_devices
from tests.support.gguf_files import write_gguf
from tests.training import test_job_commands
from tests.training.test_gguf_jobs import JOB_TEXT
from tests.training.test_job_commands import run_command

cluster = test_job_commands.cluster


async def test_restored_job_exports_the_same_file_and_can_be_continued(cluster, tmp_path):
    write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "assistant.gguf")
    chat_path = write_chats(tmp_path / "chats.jsonl")
    Path("job.toml").write_text(JOB_TEXT)

    async def train_job(*options):
        job_id = (await run_command("job", "submit", "job.toml", *options)).strip()
        devices = [Device(cluster.create_profile("device", name), tmp_path / name) for name in ("a", "b")]
        for device in devices:
            device.trainer = ChatTrainer(chat_path)
        async with run_devices(*devices):
            await asyncio.gather(*(device.wait_for_event(events.JobCompleted) for device in devices))
            await run_command("job", "watch", job_id)
        return job_id

    job_id, node = await train_job(), cluster.get_node_directory("coordinator-1")
    await run_command("job", "export", job_id, "before.gguf", "--type", "Q8_0")
    await run_command("cluster", "backup", node, "backup")
    cluster.kill_node("coordinator-1")
    shutil.rmtree(node / "data")
    assert f"{job_id}@6" in await run_command("cluster", "restore", "backup", node)
    cluster.start_node("coordinator-1")
    await cluster.wait_until_ready()

    await run_command("job", "export", job_id, "after.gguf", "--type", "Q8_0")
    assert Path("after.gguf").read_bytes() == Path("before.gguf").read_bytes()
    await run_command("job", "export", await train_job("--from", job_id), "next.gguf", "--type", "Q8_0")
    assert Path("next.gguf").read_bytes() != Path("before.gguf").read_bytes()
