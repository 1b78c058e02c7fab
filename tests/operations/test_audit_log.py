"""Every audited action reaches the audit log and a leader's log lines, with all of its targets."""

import logging

import pytest

from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.state import store
from fedlap.operations import open_operator_client
from fedlap.operations.job_control.jobs import export_job
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.storage.blobs import BlobStore
from tests.operations import test_accountability
from tests.operations.test_accountability import open_users, submit_job
from tests.revocations.test_list import SERVERS, run_nodes
from tests.support.cluster import provision_cluster, wait_until
from tests.support.trainer import create_tiny_model

node_directory = test_accountability.node_directory


def list_audit_records(caplog):
    return [record for record in caplog.records if record.message == "audit"]


async def test_next_leader_logs_the_entries_of_the_last_write(node_directory, caplog, monkeypatch):
    caplog.set_level(logging.INFO, "fedlap")
    async with open_users(node_directory) as (root, *_):
        await root.add_revocation("subject:first")
        monkeypatch.setattr(store.logger, "disabled", True)
        await root.add_revocation("subject:second", "subject:third")
    monkeypatch.undo()
    async with open_users(node_directory) as (root, *_):
        await root.list_jobs()
    records = list_audit_records(caplog)
    assert [record.target for record in records] == ["subject:first", "subject:second", "subject:third"]
    assert [record.index for record in records] == [0, 1, 2]


async def test_long_revocation_names_every_entry(node_directory, caplog):
    caplog.set_level(logging.INFO, "fedlap")
    entries = tuple(f"subject:phone-{index}" for index in range(1500))
    async with open_users(node_directory) as (root, *_):
        await root.add_revocation("subject:first")
        await root.add_revocation(*entries)
        await root.add_revocation("subject:last")
        assert [entry.targets for entry in await root.read_audit_log()] == [(), entries, ()]
    assert sum((getattr(record, "targets", ()) for record in list_audit_records(caplog)), ()) == entries


async def test_signature_of_a_directory_is_recorded_once_per_token(tmp_path, node_directory):
    async with open_users(node_directory) as (root, _, _, eve):
        await submit_job(root, tmp_path, "job")
        for index, user in enumerate((eve, eve, root)):
            await export_job(user, "job", tmp_path / f"export-{index}", lambda *progress: None)
        entries = [entry for entry in await root.read_audit_log() if entry.action == "sign"]
    assert [(entry.actor.subject, entry.target) for entry in entries] == [("eve", "job"), ("root", "job")]


async def test_key_holders_log_who_revoked_what(tmp_path, caplog):
    caplog.set_level(logging.INFO, "fedlap")
    provision_cluster(tmp_path)
    async with (
        run_nodes(tmp_path, *SERVERS),
        open_operator_client(tmp_path / "key-holders/operator.toml") as operator,
    ):
        await operator.add_revocation("subject:phone")
    (record,) = list_audit_records(caplog)
    assert (record.actor["subject"], record.action, record.targets) == (
        "operator",
        "revoke",
        ("subject:phone",),
    )


@pytest.mark.xfail(strict=True, reason="the key holders have only log lines, and no stored audit log")
async def test_audit_log_has_a_revocation_at_the_operator_s_own_key_holders(tmp_path):
    provision_cluster(tmp_path)
    async with (
        run_nodes(tmp_path, *SERVERS),
        open_operator_client(tmp_path / "operator.toml") as operator,
        open_operator_client(tmp_path / "key-holders/operator.toml") as key_holder_operator,
    ):
        await key_holder_operator.add_revocation("subject:phone")
        assert "subject:phone" in str(await operator.read_audit_log())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="end-job records no actor")
async def test_key_holders_log_who_deleted_a_job_s_key(tmp_path, caplog):
    caplog.set_level(logging.INFO, "fedlap")
    provision_cluster(tmp_path)
    async with (
        run_nodes(tmp_path, *SERVERS),
        open_operator_client(tmp_path / "operator.toml") as operator,
        open_operator_client(tmp_path / "key-holders/operator.toml") as key_holder_operator,
    ):
        blobs = BlobStore(tmp_path / "model")
        spec = JobSpec(rounds=2, clients_per_round=3)
        await operator.submit_job(JobSubmission("job", spec, create_tiny_model(blobs)), blobs.get_path)
        (key,) = await wait_until(key_holder_operator.list_job_keys)
        await key_holder_operator.delete_job_key(key.name)
    assert [item for item in list_audit_records(caplog) if item.name != store.logger.name]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with full disks it is only a log line")
async def test_signature_from_full_disks_reaches_the_audit_log(tmp_path, node_directory, monkeypatch):
    async with open_users(node_directory) as (root, _, _, eve):
        await submit_job(root, tmp_path, "job")
        with monkeypatch.context() as patch:
            patch.setattr(DiskSpace, "_measure_free_bytes", lambda space: 0)
            await eve.get_signature("job", 0)
        await root.control_job("job", "cancel")
        assert "sign" in [entry.action for entry in await root.read_audit_log()]
