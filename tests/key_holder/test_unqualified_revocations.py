"""An entry that names a node or a grant is reported as revoked only if the credential is refused."""

import asyncio

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.operations.cluster.provisioning import ProfileIssuer, load_authority
from fedlap.operations.operator_client import OperatorClient, open_operator_client
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.security.tokens import read_unverified_claims


async def test_key_holders_revoke_only_the_full_id(deployment):
    profile = ProfileIssuer(deployment.directory / "key-holders").create_grant().create_profile("coordinator")
    async with OperatorClient(profile) as client:
        for entry in ("token:grant.0", "subject:coordinators", "token:coordinator-1.0", "token:key-holder-2"):
            with pytest.raises(InvalidInputError, match=r"is not revoked.*replace"):
                await deployment.run_command("revoke", entry)
        await client.list_job_keys()
        entry = f"token:{read_unverified_claims(profile.token).jti}"
        assert "Revoked" in await deployment.run_command("revoke", entry)
        with pytest.raises(UnauthenticatedError):
            await client.list_job_keys()


async def test_token_revoke_rejects_the_node_id_of_an_earlier_release(deployment):
    profile_path = str(deployment.directory / "operator.toml")
    arguments = ["token", "revoke", "token:aggregator-1.0.0123abcd", "--profile", profile_path]
    async with deployment.run_coordinator():
        result = await asyncio.to_thread(CliRunner().invoke, app, arguments)
    assert "Revoked" not in result.output and "cluster replace aggregator-1" in str(result.exception)


async def test_cluster_rejects_the_machine_ids_of_another_authority(deployment):
    grant = ProfileIssuer(deployment.directory / "key-holders").create_grant()
    grant_id = read_unverified_claims(grant.coordinator_token).jti
    async with (
        deployment.run_coordinator(),
        open_operator_client(deployment.directory / "operator.toml") as client,
    ):
        for entry in (f"token:{grant_id}", f"before:{grant_id}", "before:aggregator-1.0123abcd.5"):
            with pytest.raises(InvalidInputError, match=r"not revoked.*key-holder revoke"):
                await client.add_revocation(entry)


async def test_key_holders_confirm_no_machine_id_of_another_authority(deployment):
    operator_id = load_authority(deployment.directory).authority_id
    names = "key-holder-1.0123abcd", "grant.0123abcd", "aggregator-1.0123abcd", f"key-holder-1.{operator_id}"
    for entry in (f"{kind}:{name}.5" for name in names for kind in ("token", "before")):
        with pytest.raises(InvalidInputError, match="revokes no machine here"):
            await deployment.run_command("revoke", entry)
    assert "Revoked" in await deployment.run_command("revoke", f"before:aggregator-1.{operator_id}.5")
