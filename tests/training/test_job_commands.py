"""The ML engineer's commands, against a real cluster."""

import asyncio
import contextlib
import json
import os
import runpy
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client.events import UpdateEncoded
from fedlap.client.runner import serve_client
from fedlap.operations.job_control.job_file import load_job_file
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import InvalidInputError, NotFoundError
from fedlap.transport.config import write_access_profile
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.cluster import run_cluster, wait_until

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
JOB_TEXT = 'model = "model"\nrounds = 8\nclients_per_round = 2\n'


async def run_command(*arguments, exit_code=0):
    result = await asyncio.to_thread(
        CliRunner().invoke, app, list(map(str, arguments)), catch_exceptions=False
    )
    assert result.exit_code == exit_code, result.output
    return result.stdout


async def run_example(*arguments):
    process = await asyncio.create_subprocess_exec(
        sys.executable, EXAMPLES_DIRECTORY / "custom_trainer.py", *arguments
    )
    try:
        assert await process.wait() == 0
    finally:
        if process.returncode is None:
            process.kill()


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    async with run_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def compute_regression_loss(directory):
    model = runpy.run_path(EXAMPLES_DIRECTORY / "custom_trainer.py")["create_model"]()
    model.load_state_dict(load_file(directory / "model.safetensors"))
    inputs = torch.randn(512, 16, generator=torch.Generator().manual_seed(0))
    return torch.nn.functional.mse_loss(model(inputs), inputs.flip(1)).item()


async def test_the_custom_trainer_example_trains_in_a_private_job_without_measure_steps(cluster, tmp_path):
    await run_example("save", "model")
    Path("job.toml").write_text(
        'model = "model"\ntrainer = "custom"\nrounds = 4\nclients_per_round = 2\nprivacy_epsilon = 8'
    )
    await run_command("job", "submit", "job.toml")
    create_trainer, history = (
        runpy.run_path(EXAMPLES_DIRECTORY / "custom_trainer.py")["RegressionTrainer"],
        [],
    )

    async def run_client(name):
        profile, trainer = cluster.create_profile("device", name), create_trainer(*torch.randn(2, 256, 16))
        await serve_client(profile, tmp_path / name, trainer, observer=history.append, stop_after_job=True)

    await asyncio.gather(run_client("a"), run_client("b"))

    assert [event.weight > 0 for event in history if isinstance(event, UpdateEncoded)] == [True] * 8


async def test_the_custom_trainer_example_trains_exports_and_rolls_back(cluster, tmp_path):
    await run_example("save", "model")
    Path("job.toml").write_text(JOB_TEXT + "learning_rate = 0.01\nbatch_size = 8")
    job_id = (await run_command("job", "submit", "job.toml")).strip()
    for name in ("a", "b"):
        write_access_profile(tmp_path / f"{name}.toml", cluster.create_profile("device", name))

    output, *_ = await asyncio.gather(
        run_command("job", "watch", job_id),
        run_example("run", "a.toml", "a"),
        run_example("run", "b.toml", "b"),
    )

    assert [line.split()[0] for line in output.splitlines()] == ["round", *"12345678", f"{job_id}:"]
    await run_command("job", "export", job_id, "final", "--history")
    assert compute_regression_loss(Path("final")) < compute_regression_loss(Path("model")) / 4
    verified = json.loads(await run_command("verify", "final", "--json"))
    assert verified["replayed_patch_count"] == 8
    assert verified["manifest_digest"] in await run_command("job", "status", job_id)

    continued = json.loads(await run_command("job", "submit", "job.toml", "--from", f"{job_id}@3", "--json"))
    await run_command("job", "export", continued["job_id"], "continued")
    await run_command("job", "export", f"{job_id}@3", "third")
    assert Path("continued/model.safetensors").read_bytes() == Path("third/model.safetensors").read_bytes()
    with pytest.raises(NotFoundError, match="versions 0 to 8, not 9"):
        await run_command("job", "export", f"{job_id}@9", "absent")


async def test_jobs_queue_pause_resume_and_cancel(cluster):
    create_checkpoint(Path("model"))
    Path("job.toml").write_text(JOB_TEXT + 'name = "[red]\\u001b[2J"')
    first = (await run_command("job", "submit", "job.toml")).strip()
    second = (await run_command("job", "submit", "job.toml", "--after", first)).strip()
    await run_command("job", "submit", "job.toml")

    async def has_phases(*phases):
        return phases == tuple(job["phase"] for job in json.loads(await run_command("job", "list", "--json")))

    await wait_until(partial(has_phases, "running", "queued", "running"))
    assert "[red]\\x1b[2J" in await run_command("job", "list")
    assert "paused" in await run_command("job", "pause", first)
    assert json.loads(await run_command("job", "watch", first, "--json", exit_code=1))["phase"] == "paused"
    assert "running" in await run_command("job", "resume", first)
    await run_command("job", "cancel", first)
    await wait_until(partial(has_phases, "cancelled", "running", "running"))

    chat_path = write_chats(Path("chats.jsonl"))
    evaluations = json.loads(await run_command("eval", "model", f"{second}@0", "--data", chat_path, "--json"))
    assert evaluations["model"] == evaluations[f"{second}@0"]
    assert "Where is order" in await run_command("eval", "model", "--data", chat_path, "--samples", 1)


async def test_watch_evaluates_versions_and_pauses_at_a_regression(cluster, tmp_path, monkeypatch):
    create_checkpoint(Path("model"))
    Path("job.toml").write_text(JOB_TEXT.replace("8", "10000") + "learning_rate = 0.01\nlocal_steps = 4")
    Path("prompts.txt").write_text("Why?\nWho?\n")
    train_path = write_chats(Path("train.jsonl"), chats_per_client=3, reply="a" * 20)
    options = ["--data", write_chats(Path("own.jsonl"), reply="z" * 20), "--prompts", "prompts.txt", "--json"]
    job_id = (await run_command("job", "submit", "job.toml")).strip()
    downloaded_digests, download_blob = [], OperatorClient.download_blob

    async def record_download(client, digest, store):
        downloaded_digests.append(digest)
        await download_blob(client, digest, store)

    monkeypatch.setattr(OperatorClient, "download_blob", record_download)
    async with contextlib.AsyncExitStack() as stack:
        for name in ("a", "b"):
            write_access_profile(tmp_path / f"{name}.toml", cluster.create_profile("device", name))
            arguments = ["client", "--profile", f"{name}.toml", "--data", train_path, "--directory", name]
            process = await asyncio.create_subprocess_exec(sys.executable, "-m", "fedlap", *arguments)
            stack.push_async_callback(process.wait)
            stack.callback(process.kill)
        output = await run_command("job", "watch", job_id, *options, "--max-regression", 0.1, exit_code=1)

    lines = list(map(json.loads, output.splitlines()))
    first, *middle, last = (line["evaluation"] for line in lines if "evaluation" in line)
    best = min([first, *middle], key=lambda evaluation: evaluation["loss"])
    assert (first["version"], first["drift"]) == (0, 0)
    assert last["loss"] > best["loss"] + 0.1
    assert last["best_version"] == best["version"]
    assert lines[-1]["phase"] == (await cluster.operator.get_job(job_id)).phase == "paused"
    assert len(downloaded_digests) == len(set(downloaded_digests))
    (evaluation,) = json.loads(await run_command("eval", f"{job_id}@{last['version']}", *options)).values()
    assert (evaluation["loss"], evaluation["drift"]) == (last["loss"], last["drift"])

    await run_command("job", "cancel", job_id)
    output = await run_command("job", "watch", job_id, *options[:-1], "--max-drift", 0, exit_code=1)
    assert "Limit exceeded: the drift" in output
    assert f"{job_id}: cancelled" in output


async def test_watch_refuses_a_limit_without_data():
    await run_command("job", "watch", "job", "--max-drift", 0, exit_code=2)


async def test_validate_shows_the_resolved_defaults(tmp_path):
    create_checkpoint(tmp_path / "model")
    (tmp_path / "job.toml").write_text(JOB_TEXT)

    descriptor = json.loads(await run_command("job", "validate", tmp_path / "job.toml", "--json"))

    assert len(descriptor["layout"]["blocks"]) == 3
    assert f"{descriptor['learning_rate']:.3g}" in await run_command("job", "validate", tmp_path / "job.toml")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (JOB_TEXT + "learnig_rate = 1", "learnig_rate"),
        (JOB_TEXT + "local_steps = 0", "local_steps"),
        (JOB_TEXT + "learning_rate = nan", "learning_rate"),
        (JOB_TEXT + "min_updates = 3", "min_updates"),
        (JOB_TEXT + "name = unquoted", "line 4"),
        ("rounds = 1", "clients_per_round"),
        ("rounds = 1\nclients_per_round = 2", "`model`"),
    ],
)
async def test_a_bad_job_file_is_refused_with_its_key_or_line(tmp_path, text, message):
    (tmp_path / "job.toml").write_text(text)

    with pytest.raises(InvalidInputError, match=message):
        await run_command("job", "validate", tmp_path / "job.toml")


def test_the_example_job_file_loads():
    spec, model = load_job_file(EXAMPLES_DIRECTORY / "job.toml")

    assert (spec.rounds, model) == (60, "HuggingFaceTB/SmolLM2-135M-Instruct")


def test_a_model_with_an_unknown_home_directory_is_left_unexpanded(tmp_path):
    (tmp_path / "job.toml").write_text('rounds = 1\nclients_per_round = 2\nmodel = "~models/a"')

    assert load_job_file(tmp_path / "job.toml")[1] == "~models/a"


def test_text_outside_the_terminals_encoding_is_escaped(tmp_path):
    chat_path = write_chats(tmp_path / "chats.jsonl", chats_per_client=1, reply="Done \U0001f600")
    command = [
        sys.executable,
        "-m",
        "fedlap",
        "eval",
        create_checkpoint(tmp_path / "model"),
        "--data",
        chat_path,
    ]

    output = subprocess.check_output(command, env=os.environ | {"PYTHONIOENCODING": "cp1252"})

    assert b"Done \\U0001f600" in output
