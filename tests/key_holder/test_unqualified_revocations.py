"""An id without its suffix is reported as revoked only if the credential is refused."""

import asyncio
import shutil

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.operations.provisioning import ProfileIssuer, load_authority
from fedlap.protocol.errors import InvalidInputError
from fedlap.security.tokens import read_unverified_claims
from tests.key_holder.test_merged_credentials import create_grant_profile, is_profile_accepted
from tests.support.cluster import provision_cluster


@pytest.mark.parametrize("is_missing", [True, False])
async def test_grant_revocation_without_a_readable_authority_needs_the_full_id(deployment, is_missing):
    profile, path = create_grant_profile(deployment), deployment.directory / "key-holders" / "authority.toml"
    path.write_bytes(path.read_bytes()[:200])
    if is_missing:
        path.unlink()
    with pytest.raises(InvalidInputError, match="Revoke the full id"):
        await deployment.run_command("revoke", "token:grant.0")
    entry = f"token:{read_unverified_claims(profile.token).jti}"
    assert "Revoked" in await deployment.run_command("revoke", entry)
    assert not await is_profile_accepted(profile)


async def test_key_holders_revoke_a_node_id_without_its_suffix(deployment):
    directory = deployment.directory / "key-holders"
    token_id = load_authority(deployment.directory).get_token_id("coordinator-1")
    profile = ProfileIssuer(directory).create_grant(token_id).create_profile("coordinator")
    assert await is_profile_accepted(profile)
    await deployment.run_command("revoke", "token:coordinator-1.0")
    assert not await is_profile_accepted(profile)
    output = await deployment.run_command("revoke", "token:key-holder-2.0")
    assert f"Revoked token:{load_authority(directory).get_token_id('key-holder-2')}." in output


async def test_token_revoke_takes_the_suffix_only_from_the_authority_of_its_profile(deployment, tmp_path):
    async def revoke_node(profile_path):
        arguments = ["token", "revoke", "token:aggregator-1.0", "--profile", str(profile_path)]
        return (await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)).output

    provision_cluster(tmp_path / "other")
    profile_path = deployment.directory / "operator.toml"
    token_id = load_authority(deployment.directory).get_token_id("aggregator-1")
    async with deployment.run_coordinator():
        assert f"Revoked token:{token_id}." in await revoke_node(profile_path)
        for directory in (tmp_path, tmp_path / "other"):
            assert "Revoked" not in await revoke_node(shutil.copy(profile_path, directory))
