"""No key outlives its job, and no job loses its key to the leader's clean-up."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder import claims
from fedlap.operations.backup import create_backup, restore_backup
from fedlap.operations.key_holders import connect_key_holders
from fedlap.operations.provisioning import ProfileIssuer, get_node_directory
from fedlap.protocol import key_holder_messages
from fedlap.protocol.errors import ConflictError, NotFoundError
from fedlap.runtime.config import update_node_settings
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.node import open_node
from fedlap.storage.toml_files import write_toml_file
from tests.coordinator.fleet import run_tasks
from tests.support.cluster import provision_cluster, wait_until


async def test_restore_deletes_the_keys_of_jobs_that_are_newer_than_the_backup(
    deployment, tmp_path, monkeypatch
):
    monkeypatch.setattr(key_holder_messages, "CLAIM_SECONDS", 0.5, raising=False)
    async with deployment.run_coordinator():
        await deployment.submit_job("saved")
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
        await deployment.submit_job("lost")
    shutil.rmtree(deployment.coordinator / "data")
    await asyncio.to_thread(restore_backup, tmp_path / "backup", deployment.coordinator)
    assert deployment.job_ids == {"saved", "lost"}
    async with deployment.run_coordinator():
        await wait_until(lambda: not deployment.job_ids)


async def test_restored_copy_deletes_no_key_while_the_original_cluster_runs(
    deployment, tmp_path, monkeypatch
):
    clock, list_keys, claim_counts = SimpleNamespace(now=0.0), KeyHolderClient.list_keys, []

    async def count_claims(client, digests):
        started_at, keys = clock.now, await list_keys(client, digests)
        claim_counts.append((started_at, len(digests)))
        return keys

    async def advance_clock_and_wait_for_both_leaders():
        clock.now += 0.3
        await wait_until(lambda: all(claim_counts.count((clock.now, count)) >= 2 for count in (0, 3)))

    monkeypatch.setattr(key_holder_messages, "CLAIM_SECONDS", 0.5)
    monkeypatch.setattr(claims, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(KeyHolderClient, "list_keys", count_claims)
    provision_cluster(tmp_path / "copy", key_holder_count=0)
    grant = ProfileIssuer(deployment.directory / "key-holders").create_grant()
    write_toml_file(tmp_path / "grant.toml", grant)
    connect_key_holders(tmp_path / "copy", tmp_path / "grant.toml")
    copy_directory = get_node_directory(tmp_path / "copy", "coordinator-1")
    async with deployment.run_coordinator() as (original,):
        for job_id in ("running", "queued"):
            await deployment.submit_job(job_id)
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
        await deployment.submit_job("newer")
        await asyncio.to_thread(restore_backup, tmp_path / "backup", copy_directory)
        async with run_tasks([run_coordinator(copy_directory)]):
            for _ in range(4):
                await advance_clock_and_wait_for_both_leaders()
            assert deployment.job_ids == {"running", "queued", "newer"}
            original.cancel()

            def advance_clock_and_check_deletion():
                clock.now += 1
                return not deployment.job_ids

            await wait_until(advance_clock_and_check_deletion)


async def test_only_a_command_deletes_the_key_of_another_cluster_s_job(deployment, monkeypatch):
    monkeypatch.setattr(key_holder_messages, "CLAIM_SECONDS", 0.1, raising=False)
    async with deployment.run_coordinator():
        await deployment.submit_job("foreign")
    shutil.rmtree(deployment.coordinator / "data")
    async with deployment.run_coordinator():
        for job_id in ("first", "second"):
            await deployment.submit_job(job_id)
            await deployment.operator.control_job(job_id, "cancel")
            await wait_until(lambda job_id=job_id: job_id not in deployment.job_ids)
    assert await deployment.run_command("jobs") == "foreign\n"
    with pytest.raises(NotFoundError, match="no key of job 'first'"):
        await deployment.run_command("end-job", "first")
    await deployment.run_command("end-job", "foreign")
    assert not deployment.job_ids


async def test_key_of_a_submission_in_progress_survives_the_end_of_another_job(deployment, monkeypatch):
    register_job = KeyHolderClient.register_job

    async def register_and_end_first_job(client, descriptor_bytes):
        recovery_key = await register_job(client, descriptor_bytes)
        await deployment.operator.control_job("first", "cancel")
        await wait_until(lambda: "first" not in deployment.job_ids)
        return recovery_key

    async with deployment.run_coordinator():
        await deployment.submit_job("first")
        with monkeypatch.context() as patch:
            patch.setattr(KeyHolderClient, "register_job", register_and_end_first_job)
            await deployment.submit_job("second")
        await deployment.submit_job("third")
        await deployment.operator.control_job("third", "cancel")
        await wait_until(lambda: "third" not in deployment.job_ids)
    assert deployment.job_ids == {"second"}


async def test_job_is_claimed_although_its_submission_expires_another(deployment, monkeypatch):
    list_keys, claimed_digests, key_counts = KeyHolderClient.list_keys, set(), []

    async def record_claims(client, digests):
        keys = await list_keys(client, digests)
        claimed_digests.update(digests)
        key_counts.append(len(keys))
        return keys

    monkeypatch.setattr(key_holder_messages, "CLAIM_SECONDS", 0.5)
    monkeypatch.setattr(KeyHolderClient, "list_keys", record_claims)
    update_node_settings(deployment.coordinator, retained_job_count=1)
    async with deployment.run_coordinator():
        for job_id in ("first", "second"):
            await deployment.submit_job(job_id)
            await deployment.operator.control_job(job_id, "cancel")
        await wait_until(lambda: not deployment.job_ids and key_counts[-1] == 0)
        await deployment.submit_job("third")
        digest = (await deployment.operator.get_job("third")).descriptor_digest
        await wait_until(lambda: digest in claimed_digests, 60)


async def test_submission_spares_the_key_of_another_cluster_s_job_with_its_id(deployment):
    async with deployment.run_coordinator():
        await deployment.submit_job("nightly")
    (deployment.coordinator / "data").rename(deployment.directory / "volume")
    async with deployment.run_coordinator():
        with pytest.raises(ConflictError, match="end-job"):
            await deployment.submit_job("nightly")
        assert deployment.job_ids == {"nightly"}
        await deployment.run_command("end-job", "nightly")
        await deployment.submit_job("nightly")


async def test_claim_outlasts_an_outage_of_the_key_holders(deployment, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(claims, "time", SimpleNamespace(monotonic=lambda: clock.now))
    async with deployment.run_coordinator():
        await deployment.submit_job("running")
    async with open_node(deployment.coordinator) as node:
        await node.key_holders.list_keys(())
        clock.now += 10 * key_holder_messages.CLAIM_SECONDS
        assert [key.is_claimed for key in await node.key_holders.list_keys(())] == [True]


async def test_key_is_deleted_although_one_listing_lacked_it(deployment, monkeypatch):
    list_keys, outage = KeyHolderClient.list_keys, SimpleNamespace(is_over=False, listing_count=0)

    async def hide_keys(client, digests):
        outage.listing_count += not digests
        return await list_keys(client, digests) if outage.is_over else ()

    monkeypatch.setattr(key_holder_messages, "CLAIM_SECONDS", 0.5)
    monkeypatch.setattr(KeyHolderClient, "list_keys", hide_keys)
    async with deployment.run_coordinator():
        await deployment.submit_job("ended")
        outage.listing_count = 0
        await deployment.operator.control_job("ended", "cancel")
        await wait_until(lambda: outage.listing_count)
        outage.is_over = True
        await wait_until(lambda: not deployment.job_ids, 30)


async def test_leader_on_an_old_copy_of_its_disk_spares_the_claimed_key_of_a_later_job(
    deployment, tmp_path, monkeypatch
):
    clock, list_keys, listings = SimpleNamespace(now=0.0), KeyHolderClient.list_keys, []

    async def record_listing(client, digests):
        listings.append(await list_keys(client, digests))
        return listings[-1]

    def advance_clock_and_check_deletion():
        clock.now += 1
        return deployment.job_ids == {"earlier"}

    monkeypatch.setattr(key_holder_messages, "CLAIM_SECONDS", 0.5)
    monkeypatch.setattr(claims, "time", SimpleNamespace(monotonic=lambda: clock.now))
    data_directory = deployment.coordinator / "data"
    async with deployment.run_coordinator():
        await deployment.submit_job("earlier")
    # A write that the stop has cancelled may still rename its temporary file.
    shutil.copytree(data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns(".*"))
    async with deployment.run_coordinator():
        await deployment.submit_job("later")
    shutil.rmtree(data_directory)
    (tmp_path / "snapshot").rename(data_directory)
    monkeypatch.setattr(KeyHolderClient, "list_keys", record_listing)
    async with deployment.run_coordinator():
        await wait_until(lambda: len(listings) >= 3)
        assert deployment.job_ids == {"earlier", "later"}
        await wait_until(advance_clock_and_check_deletion)


async def test_leader_logs_the_audit_entry_of_a_restore_once(deployment, tmp_path, caplog):
    caplog.set_level("INFO", "fedlap.coordinator.state.store")
    async with deployment.run_coordinator():
        await deployment.submit_job("saved")
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
    shutil.rmtree(deployment.coordinator / "data")
    await asyncio.to_thread(restore_backup, tmp_path / "backup", deployment.coordinator)
    async with run_tasks([run_aggregator(get_node_directory(deployment.directory, "aggregator-1"))]):
        for job_id in ("first", "second"):
            async with deployment.run_coordinator():
                await deployment.submit_job(job_id)
    actions = [record.action for record in caplog.records if record.message == "audit"]
    assert actions == ["submit", "restore", "submit", "submit"]
