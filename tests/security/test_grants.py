"""The nodes' access to the key holders, and the sample key, through renewals and replacements."""

import re
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.operations.cluster import changes
from fedlap.operations.cluster.provisioning import ProfileIssuer, get_node_directory, load_authority
from fedlap.operations.custody.key_holders import (
    PolicyOptions,
    connect_key_holders,
    create_separate_key_holders,
)
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.runtime.node import open_node
from fedlap.storage.toml_files import write_toml_file
from fedlap.transport.config import load_access_profile
from tests.support.certificates import install_own_certificate
from tests.support.cluster import provision_cluster


def read_grant_token(directory, node_id):
    return load_access_profile(get_node_directory(directory, node_id) / "key_holders.toml").token


async def load_sample_key(directory, node_id="aggregator-1"):
    async with open_node(get_node_directory(directory, node_id)) as node:
        return node.key_holders.sample_key


async def is_token_accepted(directory, token, revocations=()):
    async with open_node(get_node_directory(directory, "key-holder-1")) as node:
        node.verifier.set_revocations(revocations)
        node.verifier.machines.record_entries(revocations)
        try:
            return bool(node.verifier.verify_token(token))
        except UnauthenticatedError:
            return False


def create_granted_cluster(cluster, holders):
    provision_cluster(cluster, aggregator_count=2, key_holder_count=0)
    create_separate_key_holders(holders, "1", PolicyOptions())
    connect_new_grant(cluster, holders)


def connect_new_grant(cluster, holders):
    write_toml_file(holders / "grant.toml", ProfileIssuer(holders).create_grant())
    connect_key_holders(cluster, holders / "grant.toml")


@pytest.mark.parametrize("is_granted", [False, True])
async def test_no_command_changes_the_sample_key(tmp_path, is_granted):
    cluster = tmp_path / "cluster"
    holders = tmp_path / "holders" if is_granted else cluster / "key-holders"
    create_granted_cluster(cluster, holders) if is_granted else provision_cluster(cluster)
    key = await load_sample_key(cluster)
    for step in ("add", "activate", "retire"):
        changes.rotate_key(holders, "token", step)
    connect_new_grant(cluster, holders) if is_granted else changes.renew_credentials(cluster)
    assert await load_sample_key(cluster) == key
    changes.replace_node(cluster, "aggregator-1")
    node_id = changes.add_aggregator(cluster, "127.0.0.1:1").name
    assert await load_sample_key(cluster) == await load_sample_key(cluster, node_id) == key
    assert key.hex() not in (get_node_directory(cluster, "coordinator-1") / "credentials.toml").read_text()


@pytest.mark.parametrize("node_id", ["coordinator-1", "aggregator-1"])
async def test_replaced_node_alone_loses_its_access_to_the_key_holders(tmp_path, node_id):
    cluster = tmp_path / "cluster"
    provision_cluster(cluster, coordinator_count=3, aggregator_count=2)
    old_tokens = [read_grant_token(cluster, node_id)]
    changes.renew_credentials(cluster)
    old_tokens.append(read_grant_token(cluster, node_id))
    other_tokens = [read_grant_token(cluster, name) for name in ("coordinator-2", "aggregator-2")]
    running_key_holders = shutil.copytree(cluster, tmp_path / "deployed")
    steps = " ".join(changes.replace_node(cluster, node_id))
    other_tokens.append(read_grant_token(cluster, node_id))
    revocations = re.findall(r"key-holder revoke ([^`]+)", steps)
    for directory, entries in ((cluster, ()), (running_key_holders, revocations)):
        results = [await is_token_accepted(directory, item, entries) for item in old_tokens + other_tokens]
        assert results == [False, False, True, True, True]


async def test_one_entry_revokes_all_earlier_grants(tmp_path):
    cluster, holders = tmp_path / "cluster", tmp_path / "holders"
    create_granted_cluster(cluster, holders)
    old_tokens = [read_grant_token(cluster, name) for name in ("coordinator-1", "aggregator-1")]
    assert all([await is_token_accepted(holders, token) for token in old_tokens])
    assert "key-holder grant --replace" in changes.replace_node(cluster, "coordinator-1")[-1]
    arguments = ["key-holder", "grant", str(holders / "grant.toml"), "--replace", "--directory", str(holders)]
    output = CliRunner().invoke(app, arguments).output
    connect_key_holders(cluster, holders / "grant.toml")
    revocations = re.findall(r"key-holder revoke ([^`]+)", output)
    assert not any([await is_token_accepted(holders, token, revocations) for token in old_tokens])
    issuer = load_authority(holders).create_token_issuer()
    for token in (read_grant_token(cluster, "coordinator-1"), issuer.issue_token("device", "coordinators")):
        assert await is_token_accepted(holders, token, revocations)


async def test_revocation_of_a_node_matches_no_node_of_another_cluster(tmp_path):
    for name in ("old", "new"):
        provision_cluster(tmp_path / name, key_holder_count=0)
    entry = re.search(r"revoke ([^`]+)", " ".join(changes.replace_node(tmp_path / "old", "aggregator-1")))[1]
    async with open_node(get_node_directory(tmp_path / "new", "aggregator-1")) as node:
        node.verifier.machines.record_entries([entry])
        token = node.http.get_token(node.config.url)
        assert node.verifier.verify_token(token).subject == "aggregator-1"


def test_cluster_has_no_identity_key_to_rotate(tmp_path):
    provision_cluster(tmp_path)
    with pytest.raises(InvalidInputError, match="no identity key"):
        changes.rotate_key(tmp_path, "identity", "add")


@pytest.mark.parametrize("is_granted", [False, True])
def test_rotation_of_the_token_key_says_what_still_opens_the_key_holders(tmp_path, is_granted):
    cluster = tmp_path / "cluster"
    create_granted_cluster(cluster, tmp_path / "holders") if is_granted else provision_cluster(cluster)

    messages = [changes.rotate_key(cluster, "token", step) for step in ("add", "activate", "retire")]

    assert ("key-holder grant --replace" if is_granted else "key-holder rotate") in messages[-1]


def read_theft_procedure(title):
    page = (Path(__file__).parents[2] / "src/fedlap/security/README.md").read_text()
    return page.partition(f"- **{title}")[2].partition("\n- **")[0]


async def test_procedure_for_a_stolen_key_holder_ends_the_tokens_that_it_has_seen(tmp_path):
    provision_cluster(tmp_path)
    holders = tmp_path / "key-holders"
    tokens = [
        read_grant_token(tmp_path, "coordinator-1"),
        load_access_profile(holders / "operator.toml").token,
        ProfileIssuer(tmp_path).create_profile("device", "phone").privacy.credential,
    ]
    assert all([await is_token_accepted(tmp_path, token) for token in tokens])
    for kind in re.findall(r"`(token|certificate|identity)`", read_theft_procedure("A key holder**")):
        for step in ("add", "activate", "retire"):
            changes.rotate_key(holders, kind, step)
    assert not any([await is_token_accepted(tmp_path, token) for token in tokens])


async def test_procedure_for_a_stolen_profile_of_the_key_holders_replaces_its_subject(tmp_path):
    provision_cluster(tmp_path)
    holders = tmp_path / "key-holders"
    old_token = load_access_profile(holders / "operator.toml").token
    for command in re.findall(r"`fedlap (token issue [^`]+)`", read_theft_procedure("A token of the key h")):
        CliRunner().invoke(app, command.replace("HOLDERS", str(holders)).split(), catch_exceptions=False)
    changes.renew_credentials(holders)
    tokens = (old_token, load_access_profile(holders / "operator.toml").token)
    assert [await is_token_accepted(tmp_path, token, ["subject:operator"]) for token in tokens] == [
        False,
        True,
    ]


@pytest.mark.parametrize("node_id", ["aggregator-1", "key-holder-1"])
def test_rotation_of_the_certificate_names_the_supplied_keys_that_it_keeps(tmp_path, node_id):
    provision_cluster(tmp_path)
    node_directory = get_node_directory(tmp_path, node_id)
    directory, steps = node_directory.parents[1], ("add", "activate", "retire")
    assert "key.pem" not in [changes.rotate_key(directory, "certificate", step) for step in steps][-1]
    install_own_certificate(node_directory)
    messages = [changes.rotate_key(directory, "certificate", step) for step in steps]
    assert f"key.pem of {node_id}, which you supplied" in messages[-1]
