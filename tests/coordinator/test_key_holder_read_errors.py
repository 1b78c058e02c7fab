"""A running job whose only key holder cannot read its blobs."""

import asyncio
import contextlib
import errno
import json
import os
from pathlib import Path

import pytest

from fedlap.coordinator.diagnosis import diagnose_cluster
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.runtime.config import load_node_config
from fedlap.runtime.retry import Backoff
from tests.coordinator.fleet import run_clients, run_servers, run_tasks, wait_for_phase, wait_for_status
from tests.coordinator.test_masked_rounds import create_spec, create_trainers
from tests.support.cluster import wait_until
from tests.support.trainer import submit_tiny_job


@contextlib.asynccontextmanager
async def run_job_without_key_holder(directory):
    """Yield the operator, the stopped key holder's directory, and the path of its descriptor blob."""
    tasks = {}
    async with (
        run_servers(directory, lambda node_id: tasks.update({node_id: asyncio.current_task()})) as operator,
        run_clients(directory, create_trainers()),
    ):
        # The end of this job gives the cost ledger its first entry.
        await submit_tiny_job(operator, directory / "model", create_spec(1), "first")
        await wait_for_phase(operator, "first", "finished")
        await submit_tiny_job(operator, directory / "model", create_spec(10_000))
        status = await wait_for_status(operator, "tiny", lambda status: status.latest_version > 1)
        tasks["key-holder-1"].cancel()
        await asyncio.wait([tasks["key-holder-1"]])
        node_directory = get_node_directory(directory, "key-holder-1")
        blob_directory = load_node_config(node_directory).data_directory / "blobs"
        yield operator, node_directory, blob_directory / status.descriptor_digest


def get_ledger_path(blob_directory):
    (digest,) = json.loads((blob_directory.parent / "record.json").read_bytes())["indexes"]
    return blob_directory / digest


async def test_job_continues_after_a_transient_read_error(tmp_path, monkeypatch):
    def open_or_fail(path, *arguments, **options):
        if path.parent == blob_path.parent and blob_path.name in path.name and path.exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original_open(path, *arguments, **options)

    original_open = Path.open
    async with run_job_without_key_holder(tmp_path) as (operator, node_directory, blob_path):
        monkeypatch.setattr(Path, "open", open_or_fail)
        async with run_tasks([run_key_holder(node_directory)]):
            status = await wait_for_status(
                operator, "tiny", lambda item: item.phase == "paused" or "only copy" in (item.reason or "")
            )
            assert (status.phase, status.reason_code) == ("running", "no_key_holder")
            monkeypatch.setattr(Path, "open", original_open)
            await wait_for_status(operator, "tiny", lambda item: item.latest_version > status.latest_version)


@pytest.mark.parametrize(
    "damage_blob", [Path.unlink, lambda path: path.write_bytes(b"damaged")], ids=["deleted", "corrupt"]
)
async def test_lost_descriptor_returns_from_the_coordinator(tmp_path, damage_blob):
    async with run_job_without_key_holder(tmp_path) as (operator, node_directory, blob_path):
        damage_blob(blob_path)
        version = (await operator.get_job("tiny")).latest_version
        async with run_tasks([run_key_holder(node_directory)]):
            status = await wait_for_status(
                operator, "tiny", lambda item: item.phase == "paused" or item.latest_version > version + 2
            )
    assert status.phase == "running"


@pytest.mark.parametrize("is_ledger_damaged", [False, True])
async def test_lost_envelopes_pause_the_job_and_another_one_runs_after_its_cancellation(
    tmp_path, is_ledger_damaged
):
    async with run_job_without_key_holder(tmp_path) as (operator, node_directory, blob_path):
        ledger = (ledger_path := get_ledger_path(blob_path.parent)).read_bytes()
        for path in list(blob_path.parent.iterdir()):
            if is_ledger_damaged or path != ledger_path:
                path.write_bytes(b"damaged")
        async with run_tasks([run_key_holder(node_directory)]):
            if is_ledger_damaged:
                await wait_for_status(operator, "tiny", lambda item: ledger_path.name in (item.reason or ""))
                ledger_path.write_bytes(ledger)
            status = await wait_for_phase(operator, "tiny", "paused")
            assert status.reason_code == "key_lost" and "--from" in status.reason
            await operator.control_job("tiny", "cancel")
            await submit_tiny_job(operator, tmp_path / "next", create_spec(2), "next")
            await wait_for_phase(operator, "next", "finished")


async def test_job_waits_for_a_lost_cost_ledger_and_continues_with_its_copy(tmp_path, caplog):
    async with run_job_without_key_holder(tmp_path) as (operator, node_directory, blob_path):
        ledger_path = get_ledger_path(blob_path.parent)
        ledger = ledger_path.read_bytes()
        ledger_path.write_bytes(b"damaged")
        async with run_tasks([run_key_holder(node_directory)]):
            await wait_until(lambda: f"intact copy of blob {ledger_path.name}" in caplog.text)
            status = await wait_for_status(operator, "tiny", lambda item: item.reason_code == "no_key_holder")
            assert status.phase == "running"
            ledger_path.write_bytes(ledger)
            await wait_for_status(operator, "tiny", lambda item: item.latest_version > status.latest_version)


async def test_status_names_a_lost_cost_ledger_and_the_key_holder_retries_ever_later(tmp_path, monkeypatch):
    delays = []

    class RecordingBackoff(Backoff):
        async def sleep(self):
            delays.append(self.compute_delay())
            await asyncio.sleep(delays[-1])

    monkeypatch.setattr("fedlap.key_holder.server.Backoff", RecordingBackoff)
    async with run_job_without_key_holder(tmp_path) as (operator, node_directory, blob_path):
        ledger_path = get_ledger_path(blob_path.parent)
        ledger_path.write_bytes(b"damaged")

        async def is_reported():
            problems = diagnose_cluster(await operator.get_node_statuses()).problems
            return any(
                item.node_id == "key-holder-1" and ledger_path.name in item.message for item in problems
            )

        async with run_tasks([run_key_holder(node_directory)]):
            await wait_for_status(operator, "tiny", lambda item: ledger_path.name in (item.reason or ""))
            await wait_until(is_reported)
            await wait_until(lambda: delays[-1] >= 5)
