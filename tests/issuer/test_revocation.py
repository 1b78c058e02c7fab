"""A device's revocation covers all its tokens, and does not depend on the issuer's disk."""

import shutil

import pytest
from msgspec.structs import replace

from fedlap.operations import open_operator_client
from fedlap.operations.cluster.provisioning import create_access_profile, load_authority
from fedlap.operations.custody import key_holders
from fedlap.operations.enrolment import issuers
from fedlap.operations.enrolment.client_lists import read_client_ids
from fedlap.operations.enrolment.enrolment_registry import count_enrolments
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ConflictError, ForbiddenError, InvalidInputError, UnavailableError
from fedlap.security.tokens import read_unverified_claims
from tests.issuer.fleet import (
    FACTORY,
    ROOT,
    SERVICE,
    Fleet,
    list_accepting_nodes,
    run_command,
    wait_until_refused,
    write_release_0_5_0_registry,
)
from tests.revocations.test_list import request_status, run_nodes
from tests.support.attestation import Service
from tests.support.cluster import provision_cluster, reserve_port, wait_until

MAC_ADDRESS = "02:00:5E:10:00:01"


async def assert_enrolment_is_refused(fleet, device):
    with pytest.raises(ForbiddenError, match="is revoked"):
        await fleet.enrol_device(device)


async def test_issuer_regains_its_revocations_from_the_nodes(fleet):
    async with fleet.run_issuer():
        await issuers.revoke_devices(fleet.directory, ["a"])
    fleet.delete_issuer_state()
    async with fleet.run_issuer():
        profile = await fleet.enrol_device("b")
        status = await issuers.revoke_devices(fleet.directory, ["b"])
        assert (status.revoked_count, status.problems) == (2, ())
        await assert_enrolment_is_refused(fleet, "a")
        assert await list_accepting_nodes(fleet.directory, profile) == []


async def test_nodes_refuse_a_device_although_the_issuer_is_down(fleet):
    async with fleet.run_issuer():
        profile = await fleet.enrol_device("a")
    with pytest.raises(UnavailableError, match="the nodes refuse the devices, but the issuer did not answer"):
        await issuers.revoke_devices(fleet.directory, ["a"])
    assert await list_accepting_nodes(fleet.directory, profile) == []


async def test_revocation_covers_profiles_but_no_user_of_that_name(fleet):
    stolen, other = (create_access_profile(fleet.directory, "device", name) for name in "ab")
    async with fleet.run_issuer():
        await issuers.revoke_devices(fleet.directory, ["a"])
    assert await list_accepting_nodes(fleet.directory, stolen) == []
    assert len(await list_accepting_nodes(fleet.directory, other)) == 2
    assert await request_status(fleet.directory, "aggregator-1", "a") == 200
    assert count_enrolments(fleet.directory / "key-holders") == 1
    await fleet.wait_for_enrolled_count(1)


async def test_upgrade_replicates_the_revocations_that_only_the_issuer_has(fleet):
    authority = load_authority(fleet.directory)
    profiles = [create_access_profile(fleet.directory, "device", name) for name in ("a", "b", "c")]
    write_release_0_5_0_registry(fleet.issuer_directory, ["a", "b"])
    (fleet.issuer_directory / "revoked.txt").write_text("c\n")
    # The repetition for `a` precedes the issuer's first start.
    await fleet.add_revocations(f"before:{fleet.get_generation_id(3)}", "device:a")
    for _ in range(2):
        async with fleet.run_issuer():
            for name, profile in zip("abc", profiles, strict=True):
                await assert_enrolment_is_refused(fleet, name)
                await wait_until_refused(fleet.directory, profile)
            other = await fleet.enrol_device("d")
            assert len(await list_accepting_nodes(fleet.directory, other)) == 2
        fleet.delete_issuer_state()
    token = authority.create_token_issuer().issue_token("device", "d", 600, f"{fleet.get_generation_id(2)}/0")
    assert await list_accepting_nodes(fleet.directory, replace(other, token=token)) == ["key-holder-1"]


@pytest.mark.parametrize("remedy", ["revoked.txt", "lost_revocation_count"])
async def test_new_revocation_does_not_hide_one_that_release_0_5_0_has_lost(fleet, remedy):
    await fleet.add_revocations(
        f"before:{fleet.get_generation_id(1)}", f"device:recent@{fleet.get_generation_id(2)}"
    )
    for _ in range(2):
        async with fleet.run_issuer():
            await issuers.revoke_devices(fleet.directory, ["unrelated"])
            assert "has lost 1 revocation" in (await fleet.get_status()).problems[0]
            with pytest.raises(UnavailableError, match="not ready"):
                await fleet.enrol_device("lost")
    if remedy == "revoked.txt":
        (fleet.issuer_directory / remedy).write_text("lost\nrecent\n")
    else:
        await fleet.add_revocations("device:lost")
        issuers.configure_issuer(fleet.directory, lost_revocation_count=1)
    async with fleet.run_issuer():
        await fleet.enrol_device("other")
        for name in ("lost", "recent", "unrelated"):
            await assert_enrolment_is_refused(fleet, name)


async def test_revocation_that_no_list_has_accepted_does_not_hide_a_lost_one(fleet, monkeypatch):
    async def refuse_revocations(client, entries):
        raise UnavailableError("no leader answered")

    await fleet.add_revocations(f"before:{fleet.get_generation_id(1)}")
    async with fleet.run_issuer():
        monkeypatch.setattr(OperatorClient, "send_revocations", refuse_revocations)
        with pytest.raises(UnavailableError, match="no leader answered"):
            await issuers.revoke_devices(fleet.directory, ["unrelated"])
    # First the table and revoked.txt have the device, and then only revoked.txt.
    for _ in range(2):
        async with fleet.run_issuer():
            assert "has lost 1 revocation" in str((await fleet.get_status()).problems)
        shutil.rmtree(fleet.issuer_directory / "data")
    path = fleet.issuer_directory / "revoked.txt"
    path.write_text("lost\n" + path.read_text())
    assert read_client_ids(path) == ["lost", "unrelated"]
    async with fleet.run_issuer():
        await fleet.enrol_device("other")
        for name in ("lost", "unrelated"):
            await assert_enrolment_is_refused(fleet, name)


async def test_running_issuer_learns_a_revocation_that_only_the_coordinators_got(fleet):
    async def is_counted():
        return (await fleet.get_status()).active_count == 0

    async with fleet.run_issuer(), open_operator_client(fleet.directory / "operator.toml") as operator:
        profile = await fleet.enrol_device("a")
        await operator.add_revocation("device:a")
        await wait_until(is_counted)
        await wait_until_refused(fleet.directory, profile)


@pytest.mark.parametrize("uses_file", [False, True])
async def test_device_is_revoked_by_a_name_that_is_no_client_id(fleet, uses_file):
    names = [MAC_ADDRESS, "alice@example.com", "spiffe://maker/phone 1"][: 3 if uses_file else 1]
    (path := fleet.directory / "stolen.txt").write_text("\n".join(names))
    async with fleet.run_issuer():
        profiles = [await fleet.enrol_device(name) for name in names]
        arguments = ("--devices", path) if uses_file else names
        result = await run_command("issuer", "revoke", *arguments, "--cluster", fleet.directory)
        assert result.exit_code == 0 and "never enrolled" not in result.output
        for name, profile in zip(names, profiles, strict=True):
            await assert_enrolment_is_refused(fleet, name)
            assert await list_accepting_nodes(fleet.directory, profile) == []
        result = await run_command("issuer", "revoke", MAC_ADDRESS.lower(), "--cluster", fleet.directory)
        assert "1 of them never enrolled" in result.output


@pytest.mark.parametrize("name", ["", " a", "subject:a", "token:0123456789abcdef", "device:a", "a\nb"])
async def test_entry_or_blank_is_not_taken_for_a_name(tmp_path, name):
    provision_cluster(tmp_path)
    directory = Fleet(tmp_path).issuer_directory
    with pytest.raises(InvalidInputError):
        await issuers.revoke_devices(tmp_path, [name])
    assert not (directory / "revoked.txt").exists()


@pytest.mark.parametrize(
    ("party", "node_id", "expected_text"),
    [("holders", "key-holder-1", "cluster's operator"), ("cluster", "coordinator-1", "the key holders")],
)
async def test_command_names_the_step_of_the_other_party(tmp_path, party, node_id, expected_text):
    provision_cluster(tmp_path / "cluster", key_holder_count=0)
    address = f"127.0.0.1:{reserve_port()}"
    key_holders.create_separate_key_holders(tmp_path / "holders", address, key_holders.PolicyOptions())
    key_holders.write_grant(tmp_path / "holders", tmp_path / "grant.toml")
    key_holders.connect_key_holders(tmp_path / "cluster", tmp_path / "grant.toml")
    fleet = Fleet(tmp_path / party)
    async with run_nodes(fleet.directory, node_id), fleet.run_issuer():
        output = (await run_command("issuer", "revoke", "a", "--directory", fleet.directory)).output
    assert f"{expected_text} must run `fedlap issuer revoke a`" in output


async def test_step_of_the_other_party_has_a_file_of_client_ids(fleet, monkeypatch):
    monkeypatch.setattr(issuers, "find_other_party", lambda directory: "credential")
    (path := fleet.directory / "stolen.txt").write_text(f"{MAC_ADDRESS}\nphone-1\n")
    async with fleet.run_issuer():
        client_id = read_unverified_claims((await fleet.enrol_device(MAC_ADDRESS)).token).sub
        result = await run_command("issuer", "revoke", "--devices", path, "--cluster", fleet.directory)
    step, text = result.stdout.split("with these lines in ID_FILE:\n")
    assert "`fedlap key-holder revoke --devices ID_FILE`" in step
    path.write_text(text)
    assert read_client_ids(path) == [client_id, "phone-1"]


def test_repeated_trust_keeps_the_omitted_options(tmp_path):
    provision_cluster(tmp_path)
    Fleet(tmp_path)
    (roots_path := tmp_path / "roots.pem").write_text(ROOT.certificate)
    (key_path := tmp_path / "key.pem").write_text(SERVICE.key.public)
    for name in ("maker", "service"):
        issuers.distrust_attester(tmp_path, name)
    issuers.trust_attester(tmp_path, "maker", roots_path, "serialNumber")
    issuers.trust_attester(tmp_path, "service", key_path, "imei", "phones", {"is_genuine": "true"})
    issuers.trust_attester(tmp_path, "service", key_path, claims={"iss": "maker"})
    roots_path.write_text(ROOT.certificate + FACTORY.certificate)
    key_path.write_text(public_key := Service().key.public)
    issuers.trust_attester(tmp_path, "maker", roots_path)
    issuers.trust_attester(tmp_path, "service", key_path, claims={})
    maker, service = issuers.load_issuer_settings(tmp_path).trusted.values()
    assert (maker.id_field, maker.certificates) == ("serialNumber", roots_path.read_text())
    assert (service.id_field, service.audience, service.public_key) == ("imei", "phones", public_key)
    assert service.claims == {"is_genuine": "true", "iss": "maker"}


@pytest.mark.parametrize("revoked_text", ["a\n", ""])
def test_trust_refuses_a_change_that_would_readmit_revoked_devices(tmp_path, revoked_text):
    provision_cluster(tmp_path)
    (Fleet(tmp_path).issuer_directory / "revoked.txt").write_text(revoked_text)
    (path := tmp_path / "roots.pem").write_text(ROOT.certificate)
    for name, id_field in (("maker", "serialNumber"), ("service", None)):
        with pytest.raises(ConflictError, match=f"fedlap issuer distrust {name}"):
            issuers.trust_attester(tmp_path, name, path, id_field)
        issuers.distrust_attester(tmp_path, name)
        issuers.trust_attester(tmp_path, name, path, id_field)


async def test_subject_entry_leaves_the_issuer_working_and_says_so(fleet):
    holders = fleet.directory / "key-holders"
    for command in (
        ("token", "--profile", fleet.directory / "operator.toml"),
        ("key-holder", "--directory", holders),
    ):
        with pytest.raises(InvalidInputError, match=r"the issuer is not revoked.*rotate token"):
            await run_command(command[0], "revoke", "subject:issuer", *command[1:])
    async with fleet.run_issuer():
        assert len(await list_accepting_nodes(fleet.directory, await fleet.enrol_device("a"))) == 2
    assert await request_status(fleet.directory, "aggregator-1", "issuer") == 401
