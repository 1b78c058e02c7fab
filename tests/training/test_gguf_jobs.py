"""A job on a GGUF file, with the commands, a real cluster and shipped clients."""

import asyncio
import json
import shutil
from pathlib import Path

import pytest

from fedlap.client import events
from fedlap.client.store.model_files import ModelFiles
from fedlap.model.importer import import_checkpoint
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import compute_chunks_digest, compute_digest
from fedlap.protocol.errors import ConflictError, FedlapError, IntegrityError, InvalidInputError
from fedlap.training.pytorch import stored_model
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.clients import Device, run_devices
from tests.support.gguf_files import write_gguf
from tests.support.imported_job import ImportedJob
from tests.training import test_job_commands
from tests.training.test_job_commands import run_command

JOB_TEXT = """
model = "assistant.gguf"
rounds = 6
clients_per_round = 2
local_steps = 3
upload_bits = 4
learning_rate = 0.001
"""
cluster = test_job_commands.cluster


def list_downloads(device):
    return [event.download for event in device.list_events(events.DownloadEnded) if event.is_complete]


async def test_seeded_clients_train_on_the_file_and_one_survives_its_replacement(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_PARAMETER_BYTES", 0)
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", 0)
    data = write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "assistant.gguf").read_bytes()
    chat_path, devices = write_chats(tmp_path / "chats.jsonl"), []
    Path("job.toml").write_text(JOB_TEXT)
    assert "base.gguf" in await run_command("job", "validate", "job.toml")
    job_id = (await run_command("job", "submit", "job.toml")).strip()
    for name in ("kept", "replaced"):
        await run_command(
            "client", "seed", shutil.copy("assistant.gguf", f"{name}.gguf"), "--directory", name
        )
        devices.append(Device(cluster.create_profile("device", name), tmp_path / name))
        devices[-1].trainer = ChatTrainer(chat_path)
    replaced, other_data = devices[1], data[:-4000] + bytes(4000)

    def replace_file(event):
        if isinstance(event, events.TrainingStarted) and event.round >= 4:
            Path("replaced.gguf").write_bytes(other_data)
            replaced.on_event = lambda event: None

    replaced.on_event = replace_file
    async with run_devices(*devices):
        await asyncio.gather(*(device.wait_for_event(events.JobCompleted) for device in devices))

    earlier_events = replaced.events[: list(map(type, replaced.events)).index(events.ResyncFinished)]
    assert max(event.round for event in earlier_events if isinstance(event, events.TrainingStarted)) >= 4
    assert max(event.update.round for event in earlier_events if isinstance(event, events.UpdateEncoded)) < 4
    assert [
        sum(item.max_size_bytes == len(data) for item in list_downloads(device)) for device in devices
    ] == [0, 1]
    assert all(item.kind != "full" for device in devices for item in list_downloads(device))
    assert (Path("kept.gguf").read_bytes(), Path("replaced.gguf").read_bytes()) == (data, other_data)

    await check_exports(cluster, job_id)
    models = ("assistant.gguf", f"{job_id}@0", job_id, "tuned.gguf")
    output = await run_command("eval", *models, "--data", chat_path, "--samples", 0, "--json")
    base_loss, initial_loss, final_loss, exported_loss = (
        item["loss"] for item in json.loads(output).values()
    )
    assert final_loss + 0.1 < initial_loss == pytest.approx(base_loss, abs=0.01)
    assert base_loss - exported_loss > 0.95 * (initial_loss - final_loss)


async def check_exports(cluster, job_id):
    with pytest.raises(InvalidInputError, match=r"too fine for the base's tensor types.*--type Q8_0"):
        await run_command("job", "export", f"{job_id}@1", "tuned.gguf", "--format", "gguf")
    assert not list(Path().glob("*tuned*"))
    assert "%" not in await run_command("job", "export", job_id, "tuned.gguf", "--type", "Q8_0")
    options = ("--type", "Q8_0", "--delta", "--data", "chats.jsonl")
    assert "% of the job's gain on chats" in await run_command(
        "job", "export", job_id, "tuned.delta", *options
    )
    Path("ca.pem").write_text((viewer := cluster.create_profile("viewer", "viewer")).ca_certificate)
    await run_command("apply", "kept.gguf", "tuned.delta", "applied.gguf", "--authority", "ca.pem")
    data = Path("tuned.gguf").read_bytes()
    assert Path("applied.gguf").read_bytes() == data
    assert import_checkpoint("tuned.gguf", compute_chunks_digest).layout.origin == f"{job_id}@6"
    with pytest.raises(IntegrityError, match=r"the delta needs 'assistant\.gguf'"):
        await run_command("apply", "replaced.gguf", "tuned.delta", "other.gguf")
    with pytest.raises(ConflictError, match="exists"):
        await run_command("apply", "kept.gguf", "tuned.delta", "kept.gguf")
    for path in (Path("tuned.delta"), Path("applied.gguf")):
        assert "(trusted)" in await run_command("verify", path, "--authority", "ca.pem")
        path.write_bytes(path.read_bytes() + b"\0")
        with pytest.raises(IntegrityError, match="has digest"):
            await run_command("verify", path)
    sidecar_path = Path("applied.gguf.provenance.json")
    sidecar_path.write_text(
        sidecar_path.read_text().replace(compute_digest(data), compute_digest(data + b"\0"))
    )
    with pytest.raises(IntegrityError, match="the signature is for"):
        await run_command("verify", "applied.gguf")
    async with OperatorClient(viewer) as client:
        with pytest.raises(FedlapError, match="viewer"):
            await client.sign_file(job_id, 6, "0" * 64)
    async with OperatorClient(cluster.create_profile("submitter", "other")) as client:
        with pytest.raises(FedlapError, match="other did not submit"):
            await client.sign_file(job_id, 6, "0" * 64)
        entries = [entry for entry in await client.read_audit_log() if entry.action == "sign"]
    assert [(entry.actor.role, entry.target) for entry in entries] == [("operator", job_id)] * 3
    assert entries[0].detail == f"file {compute_digest(data)} as version 6"
    output = await run_command("verify", "tuned.gguf", "--authority", "ca.pem")
    assert "has rebuilt the file" in output and compute_digest(data) in output


async def test_continuation_of_a_job_on_all_values_uses_the_file_and_exports_a_delta_from_it(
    cluster, tmp_path, monkeypatch
):
    write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "assistant.gguf")
    Path("job.toml").write_text(
        'model = "assistant.gguf"\nrounds = 3\nclients_per_round = 2\nlocal_steps = 2\n'
    )
    devices, options = [Device(cluster.create_profile("device", name), tmp_path / name) for name in "ab"], ()
    for device in devices:
        device.trainer = ChatTrainer(write_chats(tmp_path / f"{device.client_id}.jsonl"))
    monkeypatch.setattr(
        ModelFiles, "_verify_revision", lambda *_: pytest.fail("an intact store was verified")
    )
    for _ in range(2):
        job_id = (await run_command("job", "submit", "job.toml", *options)).strip()
        async with run_devices(*devices):
            await asyncio.gather(*(device.wait_for_event(events.JobCompleted) for device in devices))
        for device in devices:
            assert all(item.kind != "full" for item in list_downloads(device))
            device.events.clear()
        options = ("--from", job_id)
    await run_command("job", "export", job_id, "tuned.delta", "--delta", "--type", "F32")
    await run_command("apply", "assistant.gguf", "tuned.delta", "tuned.gguf")
    models = ("assistant.gguf", job_id, "tuned.gguf")
    output = await run_command("eval", *models, "--data", "a.jsonl", "--samples", 0, "--json")
    base_loss, final_loss, exported_loss = (item["loss"] for item in json.loads(output).values())
    assert 0 < base_loss - exported_loss == pytest.approx(base_loss - final_loss, rel=0.02)


def test_change_of_a_streamed_frozen_tensor_before_its_first_use_is_detected(tmp_path, monkeypatch):
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_PARAMETER_BYTES", 0)
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", 0)
    path = write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "assistant.gguf")
    job = ImportedJob(path, tmp_path)
    (job.asset_directory / "base.gguf").symlink_to(path)
    job.load_trainer(trainer := ChatTrainer(write_chats(tmp_path / "chats.jsonl")))
    embedding = next(item for item in job.descriptor.layout.base.tensors if "embed" in item.name)
    with path.open("r+b") as file:
        file.seek(embedding.offset)
        file.write(bytes(1000))

    trainer.start_round(0, 0)
    with pytest.raises(IntegrityError, match="embed_tokens"):
        trainer.train_step()
