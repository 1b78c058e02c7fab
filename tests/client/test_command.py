"""`fedlap client seed` and `fedlap client` with a real, tiny checkpoint."""

import asyncio
import contextlib
import json
import subprocess
import sys

from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.store.seed import seed_store
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.transport.config import write_access_profile
from tests.client.job import TinyJob
from tests.support.checkpoints import create_checkpoint, write_chats


async def test_seeded_and_unseeded_commands_finish_a_job(job: TinyJob) -> None:
    checkpoint = job.directory / "checkpoint"
    create_checkpoint(checkpoint, "llama")
    chat_path = write_chats(job.directory / "chats.jsonl")
    model = seed_store(job.directory / "source", checkpoint)
    spec = JobSpec(rounds=3, clients_per_round=2, local_steps=2, max_length=64)
    get_blob_path = DiskStore(job.directory / "source").blobs.get_path
    await job.operator.submit_job(JobSubmission(job.job_id, spec, model), get_blob_path)
    devices = job.create_devices()
    result = CliRunner().invoke(
        app, ["client", "seed", str(checkpoint), "--directory", str(devices[0].directory)]
    )
    assert result.exit_code == 0, result.output
    asset_path = devices[0].directory / "blobs" / model.layout.assets[-1].digest
    seeded_at = asset_path.stat().st_mtime_ns

    with contextlib.ExitStack() as stack:
        processes = []
        for device in devices:
            write_access_profile(profile_path := device.directory.with_suffix(".toml"), device.profile)
            options = ["--profile", profile_path, "--data", chat_path, "--directory", device.directory]
            options += ["--attribute", "locale=de-DE"]
            command = [sys.executable, "-m", "fedlap", "client", *options, "--stop-after-job"]
            processes.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(processes[-1].kill)
        assert [await asyncio.to_thread(process.wait, 240) for process in processes] == [0, 0]
    assert all((device.directory / "training.json").exists() for device in devices)

    assert asset_path.stat().st_mtime_ns == seeded_at
    final_digests = (await job.get_manifests())[3].blocks
    assert final_digests != model.block_digests
    for device in devices:
        assert all(map(DiskStore(device.directory).blobs.verify_blob, final_digests))


async def test_a_client_id_without_chats_is_an_error(job: TinyJob) -> None:
    write_access_profile(profile_path := job.directory / "device.toml", job.create_devices()[0].profile)
    chat_path = write_chats(job.directory / "chats.jsonl")
    options = ["--profile", str(profile_path), "--data", str(chat_path), "--data-client-id", "absent"]

    result = CliRunner().invoke(app, ["client", *options])

    assert str(result.exception) == f"{chat_path} has no chat with client_id 'absent'"


async def test_the_command_exits_at_its_task_end_without_a_job(job: TinyJob) -> None:
    write_access_profile(profile_path := job.directory / "device.toml", job.create_devices()[0].profile)
    chat_path = write_chats(job.directory / "chats.jsonl")
    options = ["--profile", profile_path, "--data", chat_path, "--directory", job.directory / "store"]
    command = [sys.executable, "-m", "fedlap", "client", *options, "--task-seconds", "1"]
    with chat_path.open("a") as file:
        file.write("not a chat\n")

    process = await asyncio.to_thread(subprocess.run, command, timeout=240, capture_output=True)

    assert process.returncode == 0
    entries = list(map(json.loads, process.stderr.splitlines()))
    assert any(entry["level"] == "warning" and "invalid lines" in entry["message"] for entry in entries)


def test_missing_options_are_named() -> None:
    result = CliRunner().invoke(app, ["client"])
    assert result.exit_code == 2
    assert "--profile and --data are required" in result.output


def test_seed_uses_a_directory_that_is_given_before_it(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    create_checkpoint(tmp_path / "checkpoint", "llama")
    result = CliRunner().invoke(app, ["client", "--directory", "store", "seed", "checkpoint"])
    assert result.exit_code == 0, result.output
    assert {path.name for path in tmp_path.iterdir()} == {"checkpoint", "store"}
