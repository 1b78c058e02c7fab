"""Merged revocations leave the key holders usable, and stolen credentials revoked."""

import re

import pytest

from fedlap.operations.cluster.provisioning import ProfileIssuer
from fedlap.operations.custody.key_holders import PolicyOptions, create_separate_key_holders, write_grant
from fedlap.operations.enrolment.enrolment_registry import list_revocations
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ConflictError, UnauthenticatedError
from fedlap.security.tokens import read_unverified_claims
from fedlap.transport.config import load_access_profile
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY, SETTINGS, spend_budgets
from tests.key_holder.test_merge import save_history


async def save_revocation(data_directory, entry):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        await former.add_revocation(entry)
        save_history(former, data_directory)
    return str(data_directory)


async def is_profile_accepted(profile):
    async with OperatorClient(profile) as client:
        try:
            await client.list_job_keys()
        except UnauthenticatedError:
            return False
    return True


def create_grant_profile(deployment):
    return ProfileIssuer(deployment.directory / "key-holders").create_grant().create_profile("coordinator")


async def test_revoked_grant_of_former_key_holders_matches_no_grant_of_new_ones(deployment, tmp_path):
    create_separate_key_holders(tmp_path / "former", "1", PolicyOptions())
    entry = write_grant(tmp_path / "former", tmp_path / "grant.toml", replaces_earlier=True)
    profile = create_grant_profile(deployment)
    await deployment.run_command("merge", await save_revocation(tmp_path / "data", entry))
    await deployment.run_command("merge", await save_revocation(tmp_path / "upgraded", "token:grant.0"))
    assert await is_profile_accepted(profile)


async def test_merge_revokes_the_replaced_grants_of_the_same_authority(deployment, tmp_path):
    profiles = [create_grant_profile(deployment)]
    for _ in range(2):
        output = await deployment.run_command("grant", str(tmp_path / "grant.toml"), "--replace")
        profiles.append(create_grant_profile(deployment))
    entry = re.search(r"before:grant[^`]+", output)[0]
    await deployment.run_command("merge", await save_revocation(tmp_path / "data", entry))
    assert [await is_profile_accepted(profile) for profile in profiles] == [False, False, True]


@pytest.mark.parametrize("template", ["subject:{0.sub}", "token:{0.jti}"])
async def test_merge_replaces_the_operator_token_that_it_revokes(deployment, tmp_path, template):
    profile_path = deployment.directory / "key-holders" / "operator.toml"
    profiles = [load_access_profile(profile_path)]
    entry = template.format(read_unverified_claims(profiles[0].token))
    data_directory = await save_revocation(tmp_path / "data", entry)
    for _ in range(2):
        assert "costs of 1 job," in await deployment.run_command("merge", data_directory)
        profiles.append(load_access_profile(profile_path))
    assert profiles[1] == profiles[2]
    assert [await is_profile_accepted(profile) for profile in profiles] == [False, True, True]


async def test_merge_without_the_authority_refuses_to_revoke_its_own_token(deployment, tmp_path):
    directory = deployment.directory / "key-holders"
    (directory / "authority.toml").unlink()
    with pytest.raises(ConflictError, match="token issue NEW_NAME"):
        await deployment.run_command("merge", await save_revocation(tmp_path / "data", "subject:operator"))
    assert not list_revocations(directory)
    assert await is_profile_accepted(load_access_profile(directory / "operator.toml"))
