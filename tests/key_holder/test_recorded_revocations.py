"""The key holders' directory records their revocations, however they were made."""

import contextlib
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.operations.cluster.changes import replace_node
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory, load_authority
from fedlap.operations.custody.key_holder_access import KeyHolderGrant
from fedlap.operations.enrolment.enrolment_registry import (
    count_enrolments,
    list_revocations,
    record_revocation,
)
from fedlap.operations.operator_client import OperatorClient, open_operator_client
from fedlap.protocol.errors import ConflictError, UnavailableError
from fedlap.protocol.log import LogLoader
from fedlap.runtime.config import load_node_config
from fedlap.security.files import load_node_credentials
from fedlap.security.tokens import read_unverified_claims
from fedlap.storage.toml_files import load_toml_file
from fedlap.transport.config import load_access_profile
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY, SETTINGS
from tests.key_holder.test_merge import save_history
from tests.key_holder.test_migration import create_record
from tests.support.cluster import provision_cluster


def list_replacement_revocations(deployment):
    replace_node(deployment.directory / "key-holders", "key-holder-1")
    config = load_node_config(get_node_directory(deployment.directory, "key-holder-1"))
    return load_node_credentials(config.credentials_path).revocations


async def test_merged_revocation_reaches_the_fleet_size_and_a_replacement(deployment, tmp_path):
    credential = create_access_profile(deployment.directory, "device", "stolen").privacy.credential
    entry = f"token:{read_unverified_claims(credential).jti}"
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await former.add_revocation(entry)
        save_history(former, tmp_path / "former")
    await deployment.run_command("merge", str(tmp_path / "former"))
    assert count_enrolments(deployment.directory / "key-holders") == 0
    assert entry in list_replacement_revocations(deployment)


@pytest.mark.parametrize("command", ["status", "jobs", "revoke subject:other", None])
async def test_replacement_of_a_single_key_holder_keeps_an_unrecorded_revocation(deployment, command):
    profile_path = deployment.directory / "key-holders" / "operator.toml"
    # Without a command, the program must know the directory.
    client = (
        OperatorClient(load_access_profile(profile_path), 0)
        if command
        else open_operator_client(profile_path)
    )
    async with open_operator_client(profile_path) as operator:
        await operator.list_job_keys()
    async with client:
        with pytest.raises(UnavailableError, match="no coordinator") if command else contextlib.nullcontext():
            await client.add_revocation("subject:stolen")
    if command:
        await deployment.run_command(*command.split())
    assert "subject:stolen" in list_replacement_revocations(deployment)


@pytest.mark.parametrize("options", [(), ("--replace",)])
async def test_new_grant_never_has_a_revoked_id(deployment, tmp_path, options):
    await deployment.run_command(
        "revoke", "token:" + load_authority(deployment.directory / "key-holders").get_token_id("grant")
    )
    await deployment.run_command("grant", str(tmp_path / "grant.toml"), *options)
    profile = load_toml_file(tmp_path / "grant.toml", KeyHolderGrant).create_profile("coordinator")
    async with OperatorClient(profile) as client:
        assert not await client.list_job_keys()


async def test_status_keeps_the_enrolled_count_after_the_registry_is_lost(deployment):
    for client_id in ("kept", "stolen"):
        create_access_profile(deployment.directory, "device", client_id)
    await deployment.run_command("revoke", "subject:stolen")
    node_directory = get_node_directory(deployment.directory, "key-holder-1")
    expected_count = load_node_config(node_directory).enrolled_count
    (deployment.directory / "key-holders" / "enrolled.sqlite").unlink()
    await deployment.run_command("status")
    assert load_node_config(node_directory).enrolled_count == expected_count > 0


def test_revocation_is_recorded_after_the_node_directories_are_moved(tmp_path):
    provision_cluster(tmp_path, 1, 1)
    (tmp_path / "key-holders" / "nodes").rename(tmp_path / "deployed")
    record_revocation(tmp_path / "key-holders", "subject:stolen")
    assert list_revocations(tmp_path / "key-holders") == ["subject:stolen"]
    replace_node(tmp_path / "key-holders", "key-holder-1")
    config = load_node_config(get_node_directory(tmp_path, "key-holder-1"))
    assert "subject:stolen" in load_node_credentials(config.credentials_path).revocations


def test_revocation_is_not_recorded_in_a_cluster_directory(tmp_path):
    provision_cluster(tmp_path, 1, 1)
    record_revocation(tmp_path, "subject:stolen")
    assert not (tmp_path / "enrolled.sqlite").exists()


async def test_merge_asks_whether_equal_costs_of_0_3_0_are_one_run(deployment, tmp_path):
    save_history(SimpleNamespace(record=await create_record([({"client-0": 1.0},)])), tmp_path / "former")
    arguments = "merge", str(tmp_path / "former")
    await deployment.run_command(*arguments)
    with pytest.raises(ConflictError, match="--same-history"):
        await deployment.run_command(*arguments)
    for options, merge_count in ((["--same-history"], 1), (["--other-history", "site-b"], 2)):
        assert "costs of 1 job" in await deployment.run_command(*arguments, *options)
        async with open_operator_client(deployment.directory / "key-holders/operator.toml") as operator:
            assert len(await operator.read_audit_log()) == merge_count


async def test_merge_accepts_a_revocation_of_a_whole_token_from_0_3_0(
    deployment, tmp_path, monkeypatch, caplog
):
    credential = create_access_profile(deployment.directory, "device", "stolen").privacy.credential

    class EarlierLogLoader(LogLoader):
        async def load_log(self, reference, entry_type):
            return [f"token:{credential}", "subject:other"] if entry_type is str else []

    async with run_key_holders(POLICY, **SETTINGS) as former:
        save_history(former, tmp_path / "former")
    monkeypatch.setattr("fedlap.operations.custody.key_holder_merge.LogLoader", EarlierLogLoader)
    assert "costs of" in await deployment.run_command("merge", str(tmp_path / "former"))
    assert list_revocations(deployment.directory / "key-holders") == ["subject:other"]
    assert f"token:{read_unverified_claims(credential).jti}" in caplog.text and credential not in caplog.text


@pytest.mark.parametrize("arguments", [["revoke", "subject:stolen"], ["merge", "data"], ["jobs"], ["renew"]])
def test_key_holder_command_refuses_a_cluster_directory(tmp_path, arguments):
    provision_cluster(tmp_path, 1, 1)
    result = CliRunner().invoke(app, ["key-holder", *arguments, "--directory", str(tmp_path)])
    assert "not that of its key holders" in str(result.exception)
