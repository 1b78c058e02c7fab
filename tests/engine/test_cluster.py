"""Client processes with the engine and with PyTorch train one private job on a 4-bit model."""

import contextlib
import subprocess
import sys
from pathlib import Path

from fedlap.transport.config import write_access_profile
from tests.support.checkpoints import ENGINE_SIZES, create_checkpoint, write_chats
from tests.support.cluster import wait_until
from tests.support.gguf_files import write_gguf
from tests.training import test_job_commands
from tests.training.test_job_commands import run_command

JOB_TEXT = """
model = "base.gguf"
rounds = 6
clients_per_round = 3
min_updates = 3
local_steps = 3
privacy_epsilon = 8
"""
# The first client cannot import PyTorch, so it must choose the engine by itself.
CLIENTS = {
    "automatic": ("sys.modules['torch'] = None",),
    "small": ("pass", "--backend", "engine", "--memory-gb", "0.6"),
    "pytorch": ("pass", "--backend", "pytorch"),
}
cluster = test_job_commands.cluster


def start_client(stack, name):
    statement, *options = CLIENTS[name]
    command = [sys.executable, "-c", f"import sys; {statement}; from fedlap.cli.main import main; main()"]
    command += ["client", "--profile", f"{name}.toml", "--data", "chats.jsonl", "--directory", name]
    process = stack.enter_context(
        subprocess.Popen([*command, "--threads", "2", "--stop-after-job", *options])
    )
    stack.callback(process.kill)
    return process


async def test_mixed_fleet_trains_through_kills_to_a_verified_export(cluster):
    write_gguf(create_checkpoint(Path("source"), settings=ENGINE_SIZES), Path("base.gguf"))
    write_chats(Path("chats.jsonl"), chats_per_client=30)
    Path("job.toml").write_text(JOB_TEXT)
    job_id = (await run_command("job", "submit", "job.toml")).strip()
    for name in CLIENTS:
        write_access_profile(Path(f"{name}.toml"), profile := cluster.create_profile("device", name))

    async def has_committed_round():
        return (await cluster.operator.get_job(job_id)).history

    with contextlib.ExitStack() as stack:
        processes = {name: start_client(stack, name) for name in CLIENTS}
        assert len(await wait_until(has_committed_round, 120)) < 4
        processes["automatic"].kill()
        processes["automatic"].wait()
        processes["automatic"] = start_client(stack, "automatic")
        cluster.kill_node(leader_id := await cluster.find_leader_id())
        cluster.start_node(leader_id)
        await wait_until(lambda: all(process.poll() is not None for process in processes.values()), 150)

    assert [process.returncode for process in processes.values()] == [0] * 3
    assert [summary.counted_count for summary in (await cluster.operator.get_job(job_id)).history] == [3] * 6
    Path("ca.pem").write_text(profile.ca_certificate)
    await run_command("job", "export", job_id, "tuned.gguf", "--type", "F16")
    assert "(trusted)" in await run_command("verify", "tuned.gguf", "--authority", "ca.pem")
