"""Roles, the audit log and signed exports, on a coordinator in this process."""

import asyncio
import contextlib
import datetime
import json
import time

import pytest
from msgspec.structs import replace

from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator.server import run_coordinator
from fedlap.coordinator.state.audit_log import record_changes
from fedlap.coordinator.state.service_state import ServiceState, control_job
from fedlap.key_holder.server import run_key_holder
from fedlap.model.provenance import PROVENANCE_FILE_NAME
from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.operations.cluster import changes
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.exports.verification import verify_export
from fedlap.operations.job_control.jobs import export_job
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ForbiddenError, IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.runtime.audit_log import SERVICE_ACTOR
from fedlap.security.authority import create_authority
from fedlap.security.manifest_signatures import sign_manifest
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_tasks, wait_for_phase
from tests.coordinator.jobs import create_job
from tests.support.cluster import provision_cluster
from tests.support.trainer import create_tiny_model

SPEC = JobSpec(rounds=4, clients_per_round=3)
ROLES = {"root": "operator", "alice": "submitter", "bob": "submitter", "eve": "viewer"}


@pytest.fixture
def node_directory(tmp_path):
    provision_cluster(tmp_path)
    return get_node_directory(tmp_path, "coordinator-1")


@contextlib.asynccontextmanager
async def open_users(node_directory):
    """Run the coordinator and the key holder, and yield a client for each subject of ROLES."""
    key_holder = run_key_holder(get_node_directory(node_directory.parents[1], "key-holder-1"))
    async with run_tasks([run_coordinator(node_directory), key_holder]), contextlib.AsyncExitStack() as stack:
        yield [
            await stack.enter_async_context(
                OperatorClient(create_access_profile(node_directory.parents[1], role, subject), 120)
            )
            for subject, role in ROLES.items()
        ]


async def submit_job(client, directory, job_id):
    store = BlobStore(directory / "model")
    await client.submit_job(JobSubmission(job_id, SPEC, create_tiny_model(store)), store.get_path)
    await wait_for_phase(client, job_id, "running")


async def test_roles_limit_commands_and_the_log_survives_a_restore(
    tmp_path, node_directory, run_command, monkeypatch
):
    monkeypatch.setattr("fedlap.runtime.audit_log._PAGE_LENGTH", 3)
    async with open_users(node_directory) as (root, alice, bob, eve):
        await submit_job(alice, tmp_path, "first")
        second = JobSubmission("second", SPEC, origin=VersionReference("first", 0))
        await bob.submit_job(second)
        # An identical submission is a retry, and does not change the owner.
        await alice.submit_job(second)
        forbidden_calls = [
            *(
                user.control_job("first", action)
                for user in (bob, eve)
                for action in ("pause", "resume", "cancel")
            ),
            *(user.add_revocation("subject:root") for user in (alice, eve)),
            *(user.drain_aggregator("aggregator-1", is_draining=False) for user in (alice, eve)),
            alice.control_job("second", "cancel"),
            eve.submit_job(replace(second, job_id="third")),
        ]
        for call in forbidden_calls:
            with pytest.raises(ForbiddenError):
                await call
        for user, action in [(alice, "pause"), (alice, "pause"), (root, "resume")]:
            await user.control_job("first", action)
        await bob.control_job("second", "cancel")
        for entry in ("subject: phone-1", "subject:", "subject:a b", "token:", "token:a1\n", "phone-1"):
            with pytest.raises(InvalidInputError):
                await root.add_revocation(entry)
        await root.add_revocation("subject:phone-1")
        assert [(job.submitter, job.phase) for job in (await eve.list_jobs()).jobs] == [
            ("alice", "running"),
            ("bob", "cancelled"),
        ]
        assert [status.replica.role for status in (await eve.get_node_statuses()).values()] == ["leader"]
    create_backup(node_directory, tmp_path / "backup")
    (node_directory / "data").rename(tmp_path / "lost")
    restore_backup(tmp_path / "backup", node_directory)
    aggregator = run_aggregator(node_directory.with_name("aggregator-1"))
    async with run_tasks([aggregator]), open_users(node_directory) as (*_, eve):
        *entries, restore = await eve.read_audit_log()
        lines = (await asyncio.to_thread(run_command, "cluster", "audit-log")).stdout.splitlines()
    assert [(entry.actor.subject, entry.action, entry.target) for entry in entries] == [
        ("alice", "submit", "first"),
        ("bob", "submit", "second"),
        ("alice", "pause", "first"),
        ("root", "resume", "first"),
        ("bob", "cancel", "second"),
        ("root", "revoke", "subject:phone-1"),
    ]
    assert (restore.action, restore.actor.role) == ("restore", "host") and "first@0" in restore.detail
    assert len(lines) == 8 and lines[3].split()[1:3] == ["alice", "submitter"]


def test_automatic_pause_is_logged_with_its_reason_and_other_transitions_are_not():
    _, job = create_job()
    state = ServiceState(jobs=(job,))
    paused = state.replace_job(control_job(job, "pause", "the loss rose"))
    (entry,) = record_changes(state, paused, SERVICE_ACTOR, 5.0).audit_log
    assert (entry.actor.role, entry.action, entry.detail) == (
        "service",
        "pause",
        "at version 0: the loss rose",
    )
    for old_phase, new_phase in [("queued", "running"), ("running", "finished")]:
        old, new = (state.replace_job(replace(job, phase=phase)) for phase in (old_phase, new_phase))
        assert record_changes(old, new, SERVICE_ACTOR, 5.0) is new


def set_signature(directory, signature):
    path = directory / PROVENANCE_FILE_NAME
    path.write_text(json.dumps(json.loads(path.read_text()) | {"signature": signature}))


async def test_expired_key_cannot_backdate_a_signature(tmp_path, node_directory, run_command, monkeypatch):
    directory, today = tmp_path / "export", datetime.date.today()
    async with open_users(node_directory) as (_, alice, _, _):
        await submit_job(alice, tmp_path, "first")
        await export_job(alice, "first", directory, lambda *progress: None)
    later_unix_seconds = time.time() + 1000 * 86_400
    monkeypatch.setattr(time, "time", lambda: later_unix_seconds)
    command = ("verify", directory, "--authority", tmp_path / "authorities.pem")
    for options in ((), ("--received", today + datetime.timedelta(days=900))):
        with pytest.raises(IntegrityError, match="certificate expired"):
            run_command(*command, *options)
    assert "(trusted)" in run_command(*command, "--received", today).stdout
    assert "NOT checked" in run_command("verify", directory).stdout


async def test_export_proves_its_cluster_also_after_a_rotation(tmp_path, node_directory, run_command):
    directory = tmp_path / "export"
    async with open_users(node_directory) as (_, alice, _, eve):
        await submit_job(alice, tmp_path, "first")
        await alice.submit_job(JobSubmission("second", SPEC, origin=VersionReference("first", 0)))
        export = await export_job(eve, "first", directory, lambda *progress: None)
        other_signature = await eve.get_signature("second", 0)
        with pytest.raises(NotFoundError, match="versions 0 to 0"):
            await eve.get_signature("first", 1)
    assert "NOT checked" in run_command("verify", directory).stdout
    for step in ("add", "activate", "retire"):
        changes.rotate_key(tmp_path, "certificate", step)
    output = run_command("verify", directory, "--authority", tmp_path / "authorities.pem").stdout
    assert "coordinator-1 of authority" in output and "(trusted)" in output
    with pytest.raises(IntegrityError, match="not a trusted one"):
        verify_export(directory, (node_directory / "ca.pem").read_text())

    foreign_key = create_authority().create_node_credentials("coordinator", "coordinator-1").manifest_key
    for signature, expected_message in [
        (sign_manifest(foreign_key, export.manifest_digest), "not a trusted one"),
        (other_signature, "is for manifest"),
        (None, "is unsigned"),
    ]:
        set_signature(directory, signature)
        with pytest.raises(IntegrityError, match=expected_message):
            verify_export(directory, (tmp_path / "authorities.pem").read_text())
    assert "Origin: unknown" in run_command("verify", directory).stdout
