"""The leader signs only what it has checked, and only with a valid certificate."""

import asyncio
import logging
import time
from types import SimpleNamespace

import pytest

from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.api.signatures import ExportSigner
from fedlap.coordinator.state.store import StateStore
from fedlap.model import provenance
from fedlap.model.gguf.exporter import GgufExporter
from fedlap.model.importer import import_checkpoint
from fedlap.operations.exports.gguf_export import export_gguf
from fedlap.operations.job_control.jobs import export_job
from fedlap.protocol.accountability import FileRequest
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.runtime.config import load_node_config
from fedlap.security.files import load_node_credentials
from fedlap.security.manifest_signatures import sign_manifest
from fedlap.storage.blobs import BlobStore
from tests.operations import test_accountability
from tests.operations.test_accountability import SPEC, open_users, submit_job
from tests.support.checkpoints import create_checkpoint
from tests.support.cluster import create_http_client
from tests.support.gguf_files import write_gguf

node_directory = test_accountability.node_directory


async def submit_gguf_job(client, directory):
    store = BlobStore(directory / "model")
    path = write_gguf(create_checkpoint(directory / "source"), directory / "base.gguf")
    model = import_checkpoint(path, store.write_chunks)
    await client.submit_job(JobSubmission("job", SPEC, model), store.get_path)


async def test_leader_signs_no_other_file_than_its_own_export(tmp_path, node_directory):
    async with open_users(node_directory) as (root, alice, _, _):
        await submit_gguf_job(alice, tmp_path)
        for user in (alice, root):
            with pytest.raises(InvalidInputError, match="does not sign"):
                await user.sign_file("job", 0, compute_digest(b"another model"))
        assert [entry.action for entry in await root.read_audit_log()] == ["submit"]
        await export_gguf(alice, "job", tmp_path / "tuned.gguf")
        assert await alice.sign_file("job", 0, compute_digest((tmp_path / "tuned.gguf").read_bytes()))


async def test_file_signed_by_release_0_5_0_verifies_but_is_not_called_trusted(
    tmp_path, node_directory, run_command
):
    async with open_users(node_directory) as (_, alice, _, _):
        await submit_gguf_job(alice, tmp_path)
        await export_gguf(alice, "job", path := tmp_path / "tuned.gguf")
    command = ("verify", path, "--authority", tmp_path / "authorities.pem")
    assert "(trusted)" in run_command(*command).stdout
    key = load_node_credentials(load_node_config(node_directory).credentials_path).manifest_key
    head_digest = provenance.read_provenance(path).head_digest
    signature = sign_manifest(
        key, provenance.compute_signed_digest(head_digest, compute_digest(path.read_bytes()))
    )
    sidecar_path = provenance.get_sidecar_path(path)
    sidecar_path.write_text(sidecar_path.read_text().replace(provenance.read_signature(path), signature))
    output = run_command(*command).stdout
    assert "trusted" not in output and "tensors are NOT checked" in output


async def test_expired_signing_certificate_is_reported_and_signs_nothing(
    tmp_path, node_directory, monkeypatch
):
    async with open_users(node_directory) as (root, *_), create_http_client(tmp_path, "viewer", "x") as http:
        await submit_job(root, tmp_path, "job")
        async with http.request("GET", load_node_config(node_directory).url + "/metrics") as response:
            (line,) = [x for x in (await response.text()).splitlines() if '"signing_certificate"' in x]
        expiry_unix_seconds = float(line.split()[-1])
        assert expiry_unix_seconds > time.time()
        clock = SimpleNamespace(time=lambda: expiry_unix_seconds + 1)
        monkeypatch.setattr("fedlap.security.manifest_signatures.time", clock)
        with pytest.raises(ConflictError, match="fedlap cluster renew"):
            await export_job(root, "job", tmp_path / "export", lambda *progress: None)
    assert not (tmp_path / "export").exists()


async def test_export_from_full_disks_commits_nothing(tmp_path, node_directory, monkeypatch, caplog):
    async def refuse_write(store, state):
        raise InvalidInputError("a write to a full disk ends the leadership")

    caplog.set_level(logging.INFO, "fedlap")
    async with open_users(node_directory) as (_, alice, _, eve):
        await submit_gguf_job(alice, tmp_path)
        await alice.control_job("job", "cancel")
        with monkeypatch.context() as patch:
            patch.setattr(DiskSpace, "_measure_free_bytes", lambda space: 0)
            patch.setattr(StateStore, "_write_state", refuse_write)
            assert await eve.get_signature("job", 0)
            assert (await export_gguf(alice, "job", tmp_path / "tuned.gguf")).is_signed
    records = [item for item in caplog.records if item.message == "audit" and item.action == "sign"]
    assert [item.actor["subject"] for item in records if not hasattr(item, "index")] == ["eve", "alice"]


@pytest.mark.parametrize("matrix_type", [None, "Q8_0", "F32"])
async def test_rebuild_writes_no_file_and_runs_outside_the_leader_s_process(
    tmp_path, node_directory, monkeypatch, matrix_type
):
    def create_exporter(exporter, *arguments):
        exporters.append(exporter)
        initialise_exporter(exporter, *arguments)

    exporters, initialise_exporter = [], GgufExporter.__init__
    monkeypatch.setattr(GgufExporter, "__init__", create_exporter)
    async with open_users(node_directory) as (_, alice, _, _):
        await submit_gguf_job(alice, tmp_path)
        monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "missing"))
        monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
        file = await export_gguf(alice, "job", tmp_path / "delta", matrix_type=matrix_type, as_delta=True)
    assert file.is_signed and len(exporters) == 1


async def test_unread_error_of_a_rebuild_expires(monkeypatch):
    async def fail_rebuild(*arguments):
        tasks.append(asyncio.current_task())
        await failure_event.wait()
        raise ConflictError(f"rebuild {len(tasks)} failed")

    signer, tasks, failure_event, timers = ExportSigner(None, None, None), [], asyncio.Event(), []
    monkeypatch.setattr(signer, "_sign_digest", lambda digest: "signature")
    monkeypatch.setattr(signer, "_rebuild_file", fail_rebuild)
    arguments = None, SimpleNamespace(latest_version=0, manifest_digests=["manifest"]), 0, None, "digest"
    assert (await signer.sign_file(*arguments, FileRequest(wait_seconds=0))).is_pending
    with monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "call_later", lambda _, *timer: timers.append(timer))
        failure_event.set()
        await asyncio.wait(tasks)
    for callback, *callback_arguments in timers:
        callback(*callback_arguments)
    with pytest.raises(ConflictError, match="rebuild 2"):
        await signer.sign_file(*arguments, FileRequest())


async def test_killed_rebuild_fails_only_its_request(tmp_path, node_directory, monkeypatch):
    async def start_killed_process(*arguments, **options):
        (process := await start_process(*arguments, **options)).kill()
        return process

    start_process = asyncio.create_subprocess_exec
    async with open_users(node_directory) as (_, alice, _, _):
        await submit_gguf_job(alice, tmp_path)
        with monkeypatch.context() as patch:
            patch.setattr(asyncio, "create_subprocess_exec", start_killed_process)
            with pytest.raises(ConflictError, match=r"status -9.*memory"):
                await export_gguf(alice, "job", tmp_path / "tuned.gguf")
        assert (await export_gguf(alice, "job", tmp_path / "tuned.gguf")).is_signed
