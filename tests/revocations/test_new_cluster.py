"""Nodes that lack the authority of later revocations collect them, after a restore or a replacement."""

import asyncio
import shutil

import pytest

from fedlap.aggregator.server import run_aggregator
from fedlap.operations import OperatorClient, open_operator_client
from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.operations.cluster.changes import renew_credentials, replace_node, rotate_key
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from tests.coordinator.fleet import run_tasks
from tests.revocations.test_list import has_stored_entry, request_status, run_nodes
from tests.support.cluster import provision_cluster, wait_until

NODE_IDS = ("coordinator-1", "aggregator-1")


async def revoke_after_backup(directory, entry):
    """Return the aggregator's directory of chunks."""
    provision_cluster(directory, key_holder_count=0)
    chunk_directory = get_node_directory(directory, "aggregator-1") / "data/revocations"
    async with run_nodes(directory, *NODE_IDS), open_operator_client(directory / "operator.toml") as operator:
        await operator.list_jobs()
        await asyncio.to_thread(
            create_backup, get_node_directory(directory, NODE_IDS[0]), directory / "backup"
        )
        await operator.add_revocation(entry)
        await wait_until(lambda: has_stored_entry(chunk_directory, entry))
    return chunk_directory


async def test_only_chunks_of_the_backup_s_cluster_return(tmp_path):
    provision_cluster(directory := tmp_path / "new", key_holder_count=0)
    for name in ("former", "unrelated"):
        chunk_directory = await revoke_after_backup(tmp_path / name, f"subject:{name}")
        target = get_node_directory(directory, "aggregator-1") / "data/revocations"
        shutil.copytree(chunk_directory, target, dirs_exist_ok=True)
    restore_backup(tmp_path / "former/backup", get_node_directory(directory, "coordinator-1"))
    async with run_nodes(directory, *NODE_IDS), open_operator_client(directory / "operator.toml") as operator:
        await operator.list_jobs()
        for node_id in NODE_IDS:

            async def is_serving(node_id=node_id):
                return await request_status(directory, node_id, "unrelated") == 200

            await wait_until(is_serving)
            assert await request_status(directory, node_id, "former") == 401


@pytest.mark.parametrize("steps", [("add", "activate"), ("add", "activate", "retire") * 2])
async def test_chunks_of_an_authority_that_was_added_after_the_backup_return(tmp_path, steps):
    former, directory = tmp_path / "former", tmp_path / "new"
    chunk_directory = await revoke_after_backup(former, "subject:earlier")
    for step in steps:
        rotate_key(former, "certificate", step)
    async with run_nodes(former, *NODE_IDS), open_operator_client(former / "operator.toml") as operator:
        await operator.add_revocation("subject:later")
        await wait_until(lambda: has_stored_entry(chunk_directory, "subject:later"))

    provision_cluster(directory, key_holder_count=0)
    shutil.copytree(chunk_directory, get_node_directory(directory, "aggregator-1") / "data/revocations")
    restore_backup(former / "backup", get_node_directory(directory, "coordinator-1"))
    async with run_nodes(directory, *NODE_IDS), open_operator_client(directory / "operator.toml") as operator:
        await operator.list_jobs()
        for subject in ("earlier", "later"):
            assert await request_status(directory, "coordinator-1", subject) == 401


async def test_an_aggregator_that_joins_after_the_restore_returns_its_chunks(tmp_path):
    chunk_directory = await revoke_after_backup(tmp_path / "former", "subject:former")
    provision_cluster(directory := tmp_path / "new", aggregator_count=2, key_holder_count=0)
    late_directory = get_node_directory(directory, "aggregator-2")
    shutil.copytree(chunk_directory, late_directory / "data/revocations")
    restore_backup(tmp_path / "former/backup", get_node_directory(directory, "coordinator-1"))

    async def is_refused():
        return await request_status(directory, "coordinator-1", "former") == 401

    async with run_nodes(directory, *NODE_IDS), open_operator_client(directory / "operator.toml") as operator:
        await operator.list_jobs()
        assert not await is_refused()
        async with run_tasks([run_aggregator(late_directory)]):
            await wait_until(is_refused, 60)


async def test_a_single_key_holder_from_an_earlier_directory_regains_chunks_of_a_later_authority(tmp_path):
    provision_cluster(directory := tmp_path / "current")
    shutil.copytree(directory, archive := tmp_path / "archive")
    for step in ("add", "activate"):
        rotate_key(directory / "key-holders", "certificate", step)
    renew_credentials(directory)
    profile = create_access_profile(directory / "key-holders", "operator", "program")
    async with run_nodes(directory, "coordinator-1", "key-holder-1"), OperatorClient(profile) as client:
        await client.add_revocation("subject:stolen")

    async def is_refused():
        return await request_status(archive, "key-holder-1", "stolen") == 401

    shutil.copytree(*(get_node_directory(path, "coordinator-1") / "data" for path in (directory, archive)))
    replace_node(archive / "key-holders", "key-holder-1")
    async with run_nodes(archive, "coordinator-1", "key-holder-1"):
        await wait_until(is_refused, 60)


async def test_an_empty_coordinator_from_an_earlier_directory_regains_chunks_of_a_later_authority(tmp_path):
    provision_cluster(directory := tmp_path / "current", key_holder_count=0)
    shutil.copytree(directory, archive := tmp_path / "archive")
    for step in ("add", "activate"):
        rotate_key(directory, "certificate", step)
    chunk_directory = get_node_directory(directory, "aggregator-1") / "data/revocations"
    async with run_nodes(directory, *NODE_IDS), open_operator_client(directory / "operator.toml") as operator:
        await operator.add_revocation("subject:stolen")
        await wait_until(lambda: has_stored_entry(chunk_directory, "subject:stolen"))

    async def is_refused():
        return await request_status(archive, "coordinator-1", "stolen") == 401

    shutil.copytree(chunk_directory, get_node_directory(archive, "aggregator-1") / "data/revocations")
    async with run_nodes(archive, *NODE_IDS):
        await wait_until(is_refused, 60)


async def test_a_coordinator_keeps_and_reports_a_copy_that_the_key_holder_rejects(tmp_path, caplog):
    provision_cluster(tmp_path)
    holders = tmp_path / "key-holders"
    copy_directory = get_node_directory(tmp_path, "coordinator-1") / "data/key_holder_revocations"

    async def add_revocation(entry):
        async with OperatorClient(create_access_profile(holders, "operator", "program")) as client:
            await client.add_revocation(entry)

    async with run_nodes(tmp_path, "coordinator-1", "key-holder-1"):
        await add_revocation("subject:stolen")
    shutil.rmtree(get_node_directory(tmp_path, "key-holder-1") / "data")
    replace_node(holders, "key-holder-1")
    for step in ("add", "activate", "retire"):
        rotate_key(holders, "certificate", step)
    renew_credentials(tmp_path)
    async with run_nodes(tmp_path, "coordinator-1", "key-holder-1"):
        await add_revocation("subject:later")  # It returns after the coordinator has saved its copy.
    assert has_stored_entry(copy_directory, "subject:stolen")
    assert caplog.text.count("review and repeat them") == 1
