"""Every audited action reaches the audit log and a leader's log lines, with all of its targets."""

import asyncio
import logging

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.coordinator.api import deferred_entries
from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.state import store
from fedlap.key_holder.callers import current_caller
from fedlap.operations import open_operator_client
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.custody.key_holder_merge import merge_history
from fedlap.operations.job_control.jobs import export_job
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.accountability import AuditEntry, AuditPageRequest
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError, UnavailableError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.security.tokens import Identity
from fedlap.storage.blobs import BlobStore
from tests.key_holder import test_merge
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY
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


async def run_command(*arguments):
    return await asyncio.to_thread(CliRunner().invoke, app, list(map(str, arguments)))


async def read_audit_log(directory):
    result = await run_command("cluster", "audit-log", "--json", "--profile", directory / "operator.toml")
    assert result.exit_code == 0, result.output
    return decode_message(result.stdout.encode(), list[AuditEntry])


def list_actions(entries):
    return [(entry.actor.subject, entry.action, entry.target) for entry in entries]


async def test_audit_log_has_the_actions_at_the_operator_s_own_key_holders(tmp_path, caplog):
    caplog.set_level(logging.INFO, "fedlap")
    provision_cluster(tmp_path)
    async with (
        run_nodes(tmp_path, *SERVERS),
        open_operator_client(tmp_path / "operator.toml") as operator,
        OperatorClient(create_access_profile(tmp_path / "key-holders", "operator", "alice"), 120) as alice,
    ):
        await alice.add_revocation("subject:phone")
        blobs = BlobStore(tmp_path / "model")
        spec = JobSpec(rounds=2, clients_per_round=3)
        await operator.submit_job(JobSubmission("job", spec, create_tiny_model(blobs)), blobs.get_path)
        await alice.delete_job_key("job")
        expected = [("alice", "key-holder-revoke", "subject:phone"), ("alice", "key-holder-end-job", "job")]
        actions = list_actions(await read_audit_log(tmp_path))
        assert actions[:3] == [expected[0], ("operator", "submit", "job"), expected[1]]
        assert list_actions(await read_audit_log(tmp_path / "key-holders")) == expected
    lines = {(item.actor["subject"], item.action, item.target) for item in list_audit_records(caplog)}
    assert lines.issuperset(expected)


async def test_key_holders_audit_log_survives_restarts_and_merges(tmp_path):
    """The log has sealed segments, and the histories share a part of a long revocation."""
    provision_cluster(tmp_path)
    directory, former_directory = tmp_path / "key-holders", tmp_path / "former"
    targets = tuple(f"subject:phone-{index}" for index in range(300))
    async with (
        run_nodes(tmp_path, *SERVERS),
        OperatorClient(create_access_profile(directory, "operator", "alice"), 120) as alice,
    ):
        await alice.add_revocation(*targets[:100])
        await alice.add_revocation(*targets[100:])
    (get_node_directory(tmp_path, "key-holder-1") / "data").rename(former_directory)
    async with (
        run_nodes(tmp_path, "key-holder-1"),
        open_operator_client(directory / "operator.toml") as operator,
    ):
        await operator.add_revocation(targets[200])
        for _ in range(2):
            await merge_history(operator, former_directory)
    async with run_nodes(tmp_path, "key-holder-1"):
        entries = [entry for entry in await read_audit_log(directory) if entry.actor.subject == "alice"]
    assert sorted(item for entry in entries for item in entry.targets or [entry.target]) == sorted(targets)
    assert all(entry.detail.endswith("from a history merged by operator") for entry in entries)


async def test_merge_of_costs_is_recorded_once(tmp_path):
    async with run_key_holders(POLICY) as former:
        await former.release_round(await former.accept_updates(2, 1), 1)
        test_merge.save_history(former, tmp_path)
    current_caller.set(Identity("operator", "alice", "id"))
    async with run_key_holders(POLICY, job_id="current") as holders:
        await test_merge.merge_history(holders, tmp_path)
        page = await holders.leader.store.read_audit_page(0)
        await test_merge.merge_history(holders, tmp_path)
        assert await holders.leader.store.read_audit_page(0) == page
        # These key holders belong to another party.
        assert not (await holders.leader.get_audit_page(AuditPageRequest())).entries
    assert set(list_actions(page.entries)) == {("alice", "key-holder-merge", "cost ledger")}


async def test_audit_log_without_the_key_holders_says_that_it_is_incomplete(tmp_path, monkeypatch):
    async def refuse_request(client):
        raise UnavailableError("no key holder answers")

    provision_cluster(tmp_path)
    monkeypatch.setattr(OperatorClient, "read_key_holder_audit_log", refuse_request)
    async with (
        run_nodes(tmp_path, "coordinator-1"),
        open_operator_client(tmp_path / "operator.toml") as operator,
    ):
        await operator.add_revocation("subject:phone")
        result = await run_command("cluster", "audit-log", "--profile", tmp_path / "operator.toml")
    assert "subject:phone" in result.stdout and "lacks the entries of the key holders" in str(
        result.exception
    )


async def list_signers(client):
    return [entry.actor.subject for entry in await client.read_audit_log() if entry.action == "sign"]


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_signature_from_full_disks_reaches_the_audit_log(
    tmp_path, node_directory, monkeypatch, is_restarted
):
    path = node_directory / "data" / deferred_entries.FILE_NAME
    async with open_users(node_directory) as (root, _, _, eve):
        await submit_job(root, tmp_path, "job")
        monkeypatch.setattr(DiskSpace, "_measure_free_bytes", lambda space: 0)
        for _ in range(2):
            await eve.get_signature("job", 0)
        content = path.read_bytes()
        assert not await list_signers(root)
        if not is_restarted:
            monkeypatch.undo()
            assert await wait_until(lambda: list_signers(root)) == ["eve"]
    monkeypatch.undo()
    path.write_bytes(content)  # As after a crash between the commit and the file's next write.
    async with open_users(node_directory) as (root, *_):
        await wait_until(lambda: not any(path.read_bytes()))
        assert await list_signers(root) == ["eve"]


async def test_signature_beyond_the_limit_of_deferred_entries_is_refused(
    tmp_path, node_directory, monkeypatch
):
    monkeypatch.setattr(deferred_entries, "_FILE_SIZE_BYTES", 300)
    async with open_users(node_directory) as (root, _, _, eve):
        await submit_job(root, tmp_path, "job")
        monkeypatch.setattr(DiskSpace, "_measure_free_bytes", lambda space: 0)
        await eve.get_signature("job", 0)
        with pytest.raises(ConflictError, match="A disk fills up"):
            await root.get_signature("job", 0)
