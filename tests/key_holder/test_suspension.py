"""A key that a restore has deleted returns only with the coordinators' former disks."""

import asyncio
import base64
import shutil

import numpy as np
import pytest

from fedlap.aggregation.budget import Origin
from fedlap.coordinator.state.migration import read_state
from fedlap.key_holder.state import decode_state
from fedlap.operations.backup import create_backup, restore_backup
from fedlap.operations.provisioning import get_node_directory
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.errors import ConflictError, NotFoundError, UnavailableError
from fedlap.replication.state_files import read_record
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.storage.blobs import BlobStore
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY, SETTINGS, check_clients, spend_budgets
from tests.support.cluster import wait_until


def read_keys(deployment):
    directory = get_node_directory(deployment.directory, "key-holder-1") / "data"
    return {key: job.private_key for key, job in decode_state(read_record(directory).payload).jobs.items()}


def read_jobs(directory):
    return read_state(read_record(directory), BlobStore(directory / "blobs", is_read_only=True)).jobs


async def restore_until_keys_are_deleted(deployment, backup_directory):
    """Return the directory to which the coordinator's data has moved."""
    volume = (deployment.coordinator / "data").rename(deployment.directory / "volume")
    await asyncio.to_thread(restore_backup, backup_directory, deployment.coordinator)
    async with deployment.run_coordinator():
        await wait_until(lambda: not deployment.job_ids)
    return volume


async def undo_restore(deployment, volume, expected_job_ids):
    shutil.rmtree(deployment.coordinator / "data")
    volume.rename(deployment.coordinator / "data")
    async with deployment.run_coordinator():
        await wait_until(lambda: deployment.job_ids == expected_job_ids, 30)
        return (await deployment.operator.list_jobs()).jobs


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_undone_restore_regains_the_keys_of_its_jobs(deployment, tmp_path, monkeypatch, is_upgraded):
    register_job = KeyHolderClient.register_job

    async def omit_recovery_key(client, descriptor_bytes):
        await register_job(client, descriptor_bytes)
        return b""

    monkeypatch.setattr(api, "CLAIM_SECONDS", 0.5)
    if is_upgraded:
        monkeypatch.setattr(KeyHolderClient, "register_job", omit_recovery_key)
    async with deployment.run_coordinator():
        await deployment.submit_job("saved")
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
        await deployment.submit_job("newer")
        if is_upgraded:
            await wait_until(
                lambda: all(job.recovery_key for job in read_jobs(deployment.coordinator / "data"))
            )
    keys = read_keys(deployment)
    volume = await restore_until_keys_are_deleted(deployment, tmp_path / "backup")
    jobs = await undo_restore(deployment, volume, {"saved", "newer"})
    assert read_keys(deployment) == keys
    assert sorted(job.phase for job in jobs) == ["queued", "running"]


async def test_no_backup_has_a_recovery_key_and_a_command_deletes_the_ciphertext(
    deployment, tmp_path, monkeypatch
):
    monkeypatch.setattr(api, "CLAIM_SECONDS", 0.5)
    async with deployment.run_coordinator():
        for job_id in ("running", "queued"):
            await deployment.submit_job(job_id)
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
    recovery_keys = [job.recovery_key for job in read_jobs(deployment.coordinator / "data")]
    contents = [
        read_record(tmp_path / "backup").payload,
        *(path.read_bytes() for path in (tmp_path / "backup/blobs").iterdir()),
    ]
    assert all(key and base64.b64encode(key) not in b"".join(contents) for key in recovery_keys)
    volume = await restore_until_keys_are_deleted(deployment, tmp_path / "backup")
    assert sorted((await deployment.run_command("jobs", "--suspended")).split()) == ["queued", "running"]
    await deployment.run_command("end-job", "queued")
    await undo_restore(deployment, volume, {"running"})
    assert await deployment.run_command("jobs", "--suspended") == ""


async def test_end_job_of_a_suspended_key_keeps_the_live_key_with_its_id(deployment, monkeypatch):
    register_job = KeyHolderClient.register_job

    async def lose_first_reply(client, descriptor_bytes):
        await register_job(client, descriptor_bytes)
        monkeypatch.setattr(KeyHolderClient, "register_job", register_job)
        raise UnavailableError("the reply was lost")

    monkeypatch.setattr(KeyHolderClient, "register_job", lose_first_reply)
    async with deployment.run_coordinator():
        await deployment.submit_job("running")
        assert await deployment.run_command("jobs", "--suspended") == "running\n"
        with pytest.raises(ConflictError, match="end-job --suspended"):
            await deployment.run_command("end-job", "running")
        await deployment.run_command("end-job", "running", "--suspended")
        with pytest.raises(NotFoundError):
            await deployment.run_command("end-job", "running", "--suspended")
        assert await deployment.run_command("jobs", "--suspended") == ""
        assert await deployment.run_command("jobs") == "running\n"


async def suspend_job(holders):
    """Return the request that claims the job."""
    job = holders.leader.store.state.find_job(holders.job.digest)
    await holders.leader.suspend_jobs(api.EndRequest((job.envelope_key,)))
    return api.KeyListRequest({holders.job.digest: job.recovery_key})


async def test_suspension_stores_no_secret_and_only_the_recovery_key_undoes_it():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        updates = await holders.accept_updates(8)
        release, mask_sum = await holders.release_round(updates), await holders.read_mask_sum()
        claim = await suspend_job(holders)
        stored = b"".join([holders.record.payload, *holders.record.blobs.values()])
        recovery_key = base64.b64encode(claim.claims[holders.job.digest])
        assert not any(
            text in stored for text in (b"private_key", b"mask_seed", b"draw_secrets", recovery_key)
        )
        await holders.restart()
        for wrong_key in (b"", bytes(16)):
            assert not (
                await holders.leader.list_keys(api.KeyListRequest({holders.job.digest: wrong_key}))
            ).keys
        with pytest.raises(UnavailableError, match="suspended"):
            await holders.read_mask_sum()
        await holders.leader.list_keys(claim)
        assert await holders.release_round(updates[:7]) == release
        assert np.array_equal(await holders.read_mask_sum(), mask_sum)
        await holders.leader.end_jobs(api.EndRequest((holders.job.masking.envelope_key,)))
        await holders.leader.list_keys(claim)
        with pytest.raises(NotFoundError):
            await holders.read_mask_sum()


async def test_costs_count_once_during_and_after_a_suspension():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await spend_budgets(holders)
        first, claim = holders.job, await suspend_job(holders)
        await holders.start_job("second", origin=Origin(first.descriptor, 0), **SETTINGS)
        assert await check_clients(holders, 1) == ["budget", "accepted"]
        await holders.leader.end_jobs(api.EndRequest((holders.job.masking.envelope_key,)))
        costs = await holders.leader.get_costs(api.CostRequest("job"))
        assert [key.job_id for key in (await holders.leader.list_keys(claim)).keys] == ["job"]
        assert await holders.leader.get_costs(api.CostRequest("job")) == costs
        await holders.restart()
        assert await holders.leader.get_costs(api.CostRequest("job")) == costs


async def test_claim_waits_for_the_end_of_another_job_with_its_id():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        first, claim = holders.job, await suspend_job(holders)
        await holders.start_job(**SETTINGS)
        (key,) = (await holders.leader.list_keys(claim)).keys
        assert key.descriptor_digest == holders.job.digest != first.digest and not key.recovery_key
        await suspend_job(holders)
        (key,) = (await holders.leader.list_keys(claim)).keys
        assert key.descriptor_digest == first.digest


async def test_key_without_a_lineage_survives_a_restore_and_is_deleted_at_its_job_s_end(
    deployment, tmp_path, monkeypatch
):
    create_key, register_job = KeyHolderClient.create_key, KeyHolderClient.register_job

    async def omit_recovery_key(client, descriptor_bytes):
        await register_job(client, descriptor_bytes)
        return b""

    monkeypatch.setattr(api, "CLAIM_SECONDS", 0.5)
    monkeypatch.setattr(KeyHolderClient, "create_key", lambda client, job_id, *_: create_key(client, job_id))
    monkeypatch.setattr(KeyHolderClient, "register_job", omit_recovery_key)
    async with deployment.run_coordinator():
        await deployment.submit_job("upgraded")
        await wait_until(lambda: all(job.recovery_key for job in read_jobs(deployment.coordinator / "data")))
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
    volume = await restore_until_keys_are_deleted(deployment, tmp_path / "backup")
    await undo_restore(deployment, volume, {"upgraded"})
    async with deployment.run_coordinator():
        await deployment.operator.control_job("upgraded", "cancel")
        await wait_until(lambda: not deployment.job_ids)
    assert await deployment.run_command("jobs", "--suspended") == ""
