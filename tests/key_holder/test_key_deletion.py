"""No key outlives its job, and no job loses its key to the leader's clean-up."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import pytest

from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator import key_registration
from fedlap.coordinator.server import run_coordinator
from fedlap.coordinator.state.migration import read_state
from fedlap.key_holder import maintenance
from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.operations.cluster.provisioning import ProfileIssuer, get_node_directory
from fedlap.operations.custody.key_holders import connect_key_holders
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.errors import NotFoundError, UnavailableError
from fedlap.replication.state_files import read_record
from fedlap.runtime.config import update_node_settings
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.storage.blobs import BlobStore
from fedlap.storage.toml_files import write_toml_file
from tests.coordinator.fleet import run_tasks, wait_for_phase
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY, SETTINGS, check_clients, spend_budgets
from tests.support.cluster import provision_cluster, wait_until

DAY_SECONDS = 86_400


@pytest.fixture(autouse=True)
def renewals(monkeypatch):
    """The digests of each completed renewal. Renewals are frequent."""
    renew_keys, renewals = KeyHolderClient.renew_keys, []

    async def record_renewal(client, descriptor_digests):
        keys = await renew_keys(client, digests := tuple(descriptor_digests))
        renewals.append(digests)
        return keys

    monkeypatch.setattr(key_registration, "RENEWAL_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(KeyHolderClient, "renew_keys", record_renewal)
    return renewals


async def wait_for_renewals(renewals, *digest_counts):
    """Wait until a leader with each number of unended jobs has made a whole renewal, and acted on it."""
    renewals.clear()
    await wait_until(lambda: all(list(map(len, renewals)).count(count) >= 3 for count in digest_counts))


async def test_key_expires_after_30_days_of_uptime_and_its_job_can_be_continued():
    async def run_for_days(day_count):
        for _ in range(day_count):
            await maintenance.add_idle_time(holders.leader.store, DAY_SECONDS)
            await holders.restart()

    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await spend_budgets(holders)
        first, costs = holders.job, await holders.leader.get_costs(api.CostRequest("job"))
        await run_for_days(29)
        await holders.leader.list_keys(api.KeyListRequest((first.digest,)))
        await run_for_days(30)
        assert [key.name for key in (await holders.leader.list_keys(api.KeyListRequest())).keys] == ["job"]
        await run_for_days(1)
        stored = b"".join([holders.record.payload, *holders.record.blobs.values()])
        assert not any(text in stored for text in (b"private_key", b"mask_seed", b"draw_secrets"))
        quantiles = (await holders.leader.get_costs(api.CostRequest("job"))).quantiles
        assert dict(quantiles) == pytest.approx(dict(costs.quantiles))
        await holders.start_job("second", origin=first.descriptor, **SETTINGS)
        assert await check_clients(holders, 1) == ["budget", "accepted"]


async def test_clock_step_does_not_age_a_key(monkeypatch):
    monkeypatch.setattr(maintenance, "EXPIRY_INTERVAL_SECONDS", 0.01)
    async with run_key_holders() as holders:
        later_time = time.time() + 365 * DAY_SECONDS
        monkeypatch.setattr(time, "time", lambda: later_time)
        await holders.restart()
        await wait_until(lambda: holders.leader.store.state.jobs["job"].idle_seconds > 0.1)
        assert holders.leader.store.state.jobs["job"].idle_seconds < DAY_SECONDS


async def test_keys_outlast_a_restored_copy_and_expire_only_without_the_original(
    deployment, tmp_path, renewals
):
    async def run_for_60_days(*digest_counts):
        for _ in range(3):
            async with deployment.key_holder._lock:
                await maintenance.add_idle_time(deployment.key_holder.store, 20 * DAY_SECONDS)
            await wait_for_renewals(renewals, *digest_counts)

    provision_cluster(tmp_path / "copy", key_holder_count=0)
    grant = ProfileIssuer(deployment.directory / "key-holders").create_grant()
    write_toml_file(tmp_path / "grant.toml", grant)
    connect_key_holders(tmp_path / "copy", tmp_path / "grant.toml")
    copy_directory = get_node_directory(tmp_path / "copy", "coordinator-1")
    async with deployment.run_coordinator():
        for job_id in ("paused", "queued"):
            await deployment.submit_job(job_id)
        await wait_for_phase(deployment.operator, "paused", "running")
        await deployment.operator.control_job("paused", "pause")
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
        await deployment.submit_job("newer")
    await asyncio.to_thread(restore_backup, tmp_path / "backup", copy_directory)
    async with run_tasks([run_coordinator(copy_directory)]):
        await wait_for_renewals(renewals, 0)
        async with deployment.run_coordinator():
            await run_for_60_days(0, 3)
        assert deployment.job_ids == {"paused", "queued", "newer"}
        await run_for_60_days(0)
        await run_for_60_days(0)  # The stopped leader's last request may have arrived late.
        assert not deployment.job_ids


async def test_leader_does_not_delete_the_key_of_another_cluster_s_job(deployment):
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

    async def register_and_end_first_job(client, *arguments):
        await register_job(client, *arguments)
        await deployment.operator.control_job("first", "cancel")
        await wait_until(lambda: "first" not in deployment.job_ids)

    async with deployment.run_coordinator():
        await deployment.submit_job("first")
        with monkeypatch.context() as patch:
            patch.setattr(KeyHolderClient, "register_job", register_and_end_first_job)
            await deployment.submit_job("second")
        await deployment.submit_job("third")
        await deployment.operator.control_job("third", "cancel")
        await wait_until(lambda: "third" not in deployment.job_ids)
    assert deployment.job_ids == {"second"}


async def test_job_is_renewed_although_its_submission_expires_another(deployment, renewals):
    update_node_settings(deployment.coordinator, retained_job_count=1)
    async with deployment.run_coordinator():
        for job_id in ("first", "second"):
            await deployment.submit_job(job_id)
            await deployment.operator.control_job(job_id, "cancel")
        await wait_until(lambda: not deployment.job_ids)
        await deployment.submit_job("third")
        digest = (await deployment.operator.get_job("third")).descriptor_digest
        await wait_until(lambda: digest in renewals[-1], 60)


async def test_submission_spares_the_key_of_another_cluster_s_job_with_its_id(deployment):
    async with deployment.run_coordinator():
        await deployment.submit_job("nightly")
    (deployment.coordinator / "data").rename(deployment.directory / "volume")
    async with deployment.run_coordinator():
        await deployment.submit_job("nightly")
        assert await deployment.run_command("jobs") == "nightly\nnightly@2\n"
        await deployment.operator.control_job("nightly", "cancel")
        await wait_until(lambda: "nightly@2" not in deployment.job_ids)
        assert deployment.job_ids == {"nightly"}


async def test_key_of_a_failed_attempt_is_deleted_with_its_job(deployment, monkeypatch):
    register_job = KeyHolderClient.register_job

    async def lose_first_reply(client, *arguments):
        await register_job(client, *arguments)
        monkeypatch.setattr(KeyHolderClient, "register_job", register_job)
        raise UnavailableError("the reply was lost")

    monkeypatch.setattr(KeyHolderClient, "register_job", lose_first_reply)
    async with deployment.run_coordinator():
        await deployment.submit_job("running")
        assert deployment.job_ids == {"running", "running@2"}
        await deployment.operator.control_job("running", "cancel")
        await wait_until(lambda: not deployment.job_ids)


async def test_key_is_deleted_although_one_listing_lacked_it(deployment, monkeypatch):
    renew_keys, outage = KeyHolderClient.renew_keys, SimpleNamespace(is_over=False, listing_count=0)

    async def hide_keys(client, digests):
        outage.listing_count += not (digests := tuple(digests))
        return await renew_keys(client, digests) if outage.is_over else ()

    monkeypatch.setattr(KeyHolderClient, "renew_keys", hide_keys)
    async with deployment.run_coordinator():
        await deployment.submit_job("ended")
        outage.listing_count = 0
        await deployment.operator.control_job("ended", "cancel")
        await wait_until(lambda: outage.listing_count)
        outage.is_over = True
        await wait_until(lambda: not deployment.job_ids, 30)


async def test_leader_on_an_old_copy_of_its_disk_spares_the_key_of_a_later_job(
    deployment, tmp_path, renewals
):
    data_directory = deployment.coordinator / "data"
    async with deployment.run_coordinator():
        await deployment.submit_job("earlier")
    # A write that the stop has cancelled may still rename its temporary file.
    shutil.copytree(data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns(".*"))
    async with deployment.run_coordinator():
        await deployment.submit_job("later")
    shutil.rmtree(data_directory)
    (tmp_path / "snapshot").rename(data_directory)
    async with deployment.run_coordinator():
        await wait_for_renewals(renewals, 1)
        assert deployment.job_ids == {"earlier", "later"}


async def test_leader_logs_the_audit_entry_of_a_restore_once(deployment, tmp_path, caplog):
    def pop_audit_lines():
        lines = [(record.index, record.action) for record in caplog.records if record.message == "audit"]
        caplog.clear()
        return lines

    caplog.set_level("INFO", "fedlap.coordinator.state.store")
    async with deployment.run_coordinator():
        await deployment.submit_job("saved")
        await asyncio.to_thread(create_backup, deployment.coordinator, tmp_path / "backup")
    assert pop_audit_lines() == [(0, "submit")]
    shutil.rmtree(data_directory := deployment.coordinator / "data")
    await asyncio.to_thread(restore_backup, tmp_path / "backup", deployment.coordinator)
    async with run_tasks([run_aggregator(get_node_directory(deployment.directory, "aggregator-1"))]):
        for job_id, new_lines in (("first", [(1, "restore"), (2, "submit")]), ("second", [(3, "submit")])):
            # A new leader repeats the entries of the last write, which its predecessor may not have logged.
            state = read_state(read_record(data_directory), BlobStore(data_directory / "blobs"))
            first_index = len(state.audit_log) - state.unlogged_entry_count
            async with deployment.run_coordinator():
                await deployment.submit_job(job_id)
            previous_line = (new_lines[0][0] - 1, "submit")
            assert pop_audit_lines() == [previous_line] * (first_index == previous_line[0]) + new_lines
