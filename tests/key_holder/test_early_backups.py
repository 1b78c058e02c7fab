"""A restored backup from before release 0.3.0, which has no cluster_id, leaves no later job's key live."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator.state.migration import create_record, read_state
from fedlap.operations.backup import create_backup, restore_backup
from fedlap.operations.provisioning import get_node_directory
from fedlap.protocol import key_holder_messages
from fedlap.protocol.log import Log
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME, read_record, write_record
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_tasks
from tests.support.cluster import wait_until

_RANDOM_CLUSTER_ID = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="0.3.0 drew a cluster_id that the backup cannot derive"
)


def read_cluster_id(data_directory):
    store = BlobStore(data_directory / BLOB_DIRECTORY_NAME, is_read_only=True)
    return read_state(read_record(data_directory), store).cluster_id


def restore_edited_backup(backup_directory, node_directory, **fields):
    record, store = read_record(backup_directory), BlobStore(backup_directory / BLOB_DIRECTORY_NAME)
    state = replace(read_state(record, store), **fields)
    write_record(backup_directory, create_record(record.position, state, store, store.has_blob))
    shutil.rmtree(node_directory / "data")
    restore_backup(backup_directory, node_directory)


@pytest.mark.parametrize(
    ("backup_fields", "upgraded_id"),
    [
        pytest.param({"audit_log": Log()}, "", id="0.1.0"),
        pytest.param({}, "", id="0.2.0"),
        pytest.param({}, "random", id="0.2.0-through-0.3.0", marks=_RANDOM_CLUSTER_ID),
    ],
)
async def test_restore_suspends_the_key_of_a_job_from_after_the_upgrade(
    deployment, tmp_path, monkeypatch, backup_fields, upgraded_id
):
    monkeypatch.setattr(key_holder_messages, "CLAIM_SECONDS", 0.5)
    backup_directory, node_directory = tmp_path / "backup", deployment.coordinator
    async with deployment.run_coordinator():
        await deployment.submit_job("saved")
        await asyncio.to_thread(create_backup, node_directory, backup_directory)
    restore_edited_backup(backup_directory, node_directory, cluster_id=upgraded_id, **backup_fields)
    aggregator = run_aggregator(get_node_directory(deployment.directory, "aggregator-1"))
    async with deployment.run_coordinator(), run_tasks([aggregator]):
        await deployment.submit_job("dropped")
    expected_id = read_cluster_id(node_directory / "data")
    restore_edited_backup(backup_directory, node_directory, cluster_id="")
    assert "dropped" in deployment.job_ids
    async with deployment.run_coordinator():
        await wait_until(lambda: read_cluster_id(node_directory / "data"))
        if read_cluster_id(node_directory / "data") == expected_id:
            await wait_until(lambda: not deployment.job_ids)
    assert not deployment.job_ids
