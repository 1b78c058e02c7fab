"""A client without PyTorch, Transformers, Jinja, Numba or a child process completes a job."""

import contextlib
import subprocess
from pathlib import Path

import pytest

from fedlap.training.evaluation.models import compute_held_out_loss
from fedlap.transport.config import write_access_profile
from tests.support.checkpoints import ENGINE_SIZES, create_checkpoint, write_chats
from tests.support.cluster import wait_until
from tests.support.gguf_files import write_gguf
from tests.support.small_client import create_small_client_command
from tests.training import test_job_commands
from tests.training.test_job_commands import run_command

JOB_TEXT = "rounds = 4\nclients_per_round = 2\nmin_updates = 2\nlocal_steps = 3\n"
# docs/device.md says that an app may omit these packages.
PROGRAM = """
sys.modules.update(dict.fromkeys(["huggingface_hub", "hf_xet", "fsspec", "rich", "pygments"]))
from fedlap.cli.main import main; main()
"""
cluster = test_job_commands.cluster


@pytest.fixture
def command(tmp_path_factory):
    return [*create_small_client_command(tmp_path_factory, PROGRAM), "client"]


@pytest.mark.parametrize("is_private", [False, True])
async def test_small_clients_complete_a_job(command, cluster, is_private):
    write_gguf(create_checkpoint(Path("source"), settings=ENGINE_SIZES), Path("base.gguf"))
    write_chats(Path("chats.jsonl"), chats_per_client=30)
    settings = (
        'model = "base.gguf"\nprivacy_epsilon = 8'
        if is_private
        else 'model = "source"\nprivacy_epsilon = inf'
    )
    Path("job.toml").write_text(JOB_TEXT + settings)
    job_id = (await run_command("job", "submit", "job.toml")).strip()
    subprocess.run([*command, "seed", "base.gguf", "--directory", "seeded"], check=True)

    with contextlib.ExitStack() as stack:
        processes = []
        for name in ("seeded", "unseeded"):
            write_access_profile(Path(f"{name}.toml"), cluster.create_profile("device", name))
            options = ["--profile", f"{name}.toml", "--data", "chats.jsonl", "--directory", name]
            processes.append(stack.enter_context(subprocess.Popen([*command, *options, "--stop-after-job"])))
            stack.callback(processes[-1].kill)
        await wait_until(lambda: all(process.poll() is not None for process in processes), 120)

    assert [process.returncode for process in processes] == [0, 0]
    assert [summary.counted_count for summary in (await cluster.operator.get_job(job_id)).history] == [2] * 4
    if not is_private:
        await run_command("job", "export", job_id, "tuned")
        initial_loss, final_loss = (
            compute_held_out_loss(Path(name), Path("chats.jsonl"), 64) for name in ("source", "tuned")
        )
        assert final_loss < initial_loss
