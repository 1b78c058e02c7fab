"""The default fleet_size counts the clients with a valid credential, and a raised limit adds no other."""

import asyncio
import math
import time

import pytest
from typer.testing import CliRunner

from fedlap import operations
from fedlap.cli.main import app
from fedlap.operations.cluster.provisioning import create_access_profile, load_authority
from fedlap.operations.cluster.topology import Topology
from fedlap.operations.custody.key_holders import PolicyOptions, change_policy
from fedlap.operations.enrolment.enrolment_registry import count_enrolments, record_enrolments
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import InvalidInputError, UnavailableError
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.security.tokens import read_unverified_claims
from tests.coordinator.fleet import run_servers
from tests.support.cluster import provision_cluster


def enrol_client(directory, client_id, lifetime_seconds=3600):
    profile = create_access_profile(directory, "device", client_id, lifetime_seconds)
    return f"token:{read_unverified_claims(profile.privacy.credential).jti}"


async def test_a_revocation_subtracts_a_client_only_with_its_last_credential(tmp_path):
    async def revoke_entry(entry):
        arguments = ["key-holder", "revoke", entry, "--directory", str(tmp_path / "key-holders")]
        assert (await asyncio.to_thread(CliRunner().invoke, app, arguments)).exit_code == 0
        return (await operator.get_policy()).enrolled_count

    async with run_servers(tmp_path) as operator:
        first, second, other, _ = (enrol_client(tmp_path, name) for name in ("a", "a", "b", "c"))
        record_enrolments(tmp_path / "key-holders", ["from-0.3.0"])
        entries = ("subject:never-enrolled", first, second, "subject:b", other, "subject:from-0.3.0")
        assert [await revoke_entry(entry) for entry in entries] == [4, 4, 3, 2, 2, 1]
        enrol_client(tmp_path, "a")
        assert (await operator.get_policy()).enrolled_count == 2


async def test_revocation_of_an_id_that_no_credential_has_is_not_reported_as_a_revocation(tmp_path):
    async def is_reported_as_revoked(entry):
        arguments = ["key-holder", "revoke", entry, "--directory", str(tmp_path / "key-holders")]
        result = await asyncio.to_thread(CliRunner().invoke, app, arguments)
        assert result.exit_code == 0
        return "Revoked" in result.stdout

    async with run_servers(tmp_path):
        profile = create_access_profile(tmp_path, "device", "a")
        assert not await is_reported_as_revoked(f"token:{read_unverified_claims(profile.token).jti}")
        assert await is_reported_as_revoked(enrol_client(tmp_path, "b"))
        assert await is_reported_as_revoked(f"token:{load_authority(tmp_path).get_token_id('aggregator-9')}")


async def test_subject_of_a_node_or_a_grant_is_not_reported_as_revoked(tmp_path):
    commands = [
        ["token", "revoke", "--profile", str(tmp_path / "operator.toml")],
        ["key-holder", "revoke", "--directory", str(tmp_path / "key-holders")],
    ]
    expected_commands = {
        "aggregator-1": "cluster replace aggregator-1",
        "key-holder-1": "key-holder replace key-holder-1",
        "coordinators": "key-holder grant --replace",
    }
    async with run_servers(tmp_path) as operator:
        enrol_client(tmp_path, "aggregator-1")
        for command in commands:
            for subject, expected_command in expected_commands.items():
                result = await asyncio.to_thread(CliRunner().invoke, app, [*command, f"subject:{subject}"])
                assert result.exit_code == 1 and "Revoked" not in result.stdout
                assert expected_command in f"{result.output} {result.exception}"
        assert (await operator.get_policy()).enrolled_count == 0


async def test_an_expired_client_counts_only_once_it_is_enrolled_again(tmp_path):
    async with run_servers(tmp_path) as operator:
        enrol_client(tmp_path, "a")
        enrol_client(tmp_path, "b", lifetime_seconds=1)
        await asyncio.sleep(1)
        assert (await operator.get_policy()).enrolled_count == 1
        enrol_client(tmp_path, "b")
        assert (await operator.get_policy()).enrolled_count == 2


def test_clients_stop_counting_in_the_order_of_their_expiries(tmp_path, monkeypatch):
    provision_cluster(tmp_path)
    now = time.time()
    for days in (1, 30, 365):
        enrol_client(tmp_path, f"client-{days}", days * 86_400)
    for days, expected_count in ((0.9, 3), (2, 2), (364, 1), (366, 0)):
        monkeypatch.setattr(time, "time", lambda days=days: now + days * 86_400)
        assert count_enrolments(tmp_path / "key-holders") == expected_count


async def test_the_api_sends_its_enrolments_to_key_holders_off_loopback(tmp_path, monkeypatch, caplog):
    counts = []

    async def send_enrolled_count(client, count, summary):
        counts.append(count)
        if count == 3:
            raise UnavailableError("no key holder answered")

    provision_cluster(tmp_path)
    monkeypatch.setattr(Topology, "is_loopback", False)
    monkeypatch.setattr(OperatorClient, "send_enrolled_count", send_enrolled_count)
    operations.write_device_profiles(tmp_path, ["a", "b"], tmp_path / "profiles")
    assert counts == [2]
    issuer = operations.ProfileIssuer(tmp_path)
    issuer.create_profile("device", "c")
    assert issuer.record_enrolments(["c"]) is False and "did not answer" in caplog.text


@pytest.mark.parametrize(
    ("policy", "options", "expected_limits"),
    [
        (PrivacyPolicy(), PolicyOptions(max_epsilon=12), (12, math.inf)),
        (PrivacyPolicy(), PolicyOptions(max_epsilon=12, max_total_epsilon=20), (12, 20)),
        (PrivacyPolicy(max_epsilon=8), PolicyOptions(max_epsilon=12), (12, 12)),
        (PrivacyPolicy(), PolicyOptions(max_epsilon=4), (4, 4)),
        (DEMO_POLICY, PolicyOptions(max_epsilon=8), (8, 8)),
    ],
)
def test_raising_max_epsilon_never_lowers_the_total_limit(tmp_path, policy, options, expected_limits):
    provision_cluster(tmp_path, policy=policy)
    changed = change_policy(tmp_path / "key-holders", options)
    assert (changed.job_epsilon, changed.total_epsilon) == expected_limits


@pytest.mark.parametrize("prefix", ["token:", ""])
async def test_revocation_of_a_whole_token_is_refused_and_names_its_id(tmp_path, prefix):
    async with run_servers(tmp_path, key_holder_count=0) as operator:
        token = create_access_profile(tmp_path, "operator", "alice").token
        with pytest.raises(InvalidInputError, match=f"token:{read_unverified_claims(token).jti}") as error:
            await operator.add_revocation(prefix + token)
        assert token not in str(error.value) and not await operator.read_audit_log()
