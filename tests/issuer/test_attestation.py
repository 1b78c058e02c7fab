"""Which attestations an issuer accepts, and which policy a device takes from it."""

import math

import pytest
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from msgspec.structs import replace

from fedlap.client.bootstrap import restrict_enrolment
from fedlap.issuer import challenges, registry
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.custody.key_holders import PolicyOptions, change_policy
from fedlap.operations.enrolment import issuers
from fedlap.protocol import issuer_messages as api
from fedlap.protocol.errors import ConflictError, UnauthenticatedError
from fedlap.protocol.privacy import Enrolment, PrivacyPolicy
from fedlap.security.files import load_node_credentials
from fedlap.security.tokens import TokenVerifier, read_unverified_claims
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.issuer.fleet import FACTORY, ROOT, SERVICE
from tests.support.attestation import CertifiedKey, Service


async def test_reset_device_keeps_its_subject_and_set_with_any_key_or_token(fleet):
    keys = [
        ec.generate_private_key(ec.SECP384R1()),
        rsa.generate_private_key(65537, 2048),
        ed25519.Ed25519PrivateKey.generate(),
    ]
    devices = [ROOT.certify_device("SN 1/a"), SERVICE.attest_device("SN 1/a")]
    devices += [FACTORY.certify_device("SN 1/a", key=key) for key in keys]
    async with fleet.run_issuer():
        claims = [
            read_unverified_claims((await fleet.enrol_device(item)).privacy.credential) for item in devices
        ]
        assert len({(item.sub, item.set_key) for item in claims}) == 1
        assert (await fleet.get_status()).device_count == 1


async def test_forged_and_expired_attestations_are_refused_with_their_reason(fleet):
    device, other = FACTORY.certify_device("a"), FACTORY.certify_device("b")
    cases = [
        (CertifiedKey().certify_device("a"), "no valid chain to a trusted root"),
        (CertifiedKey("phone", FACTORY, is_authority=False).certify_device("a"), "no valid chain"),
        (CertifiedKey("closed factory", ROOT, day_count=-1).certify_device("a"), "no valid chain"),
        (FACTORY.certify_device("a", day_count=-1), "certificate expired at"),
        (device._replace(sign=other.sign), "signature is not that of the certificate's key"),
        (device._replace(certificate_chain="text"), "malformed certificate"),
        (Service().attest_device("a"), "no trusted attestation service"),
        (SERVICE.attest_device("a", exp=1), "expired"),
        (SERVICE.attest_device("a", aud="other"), "Audience"),
        (SERVICE.attest_device("a", nonce="0" * 64), "may be a replay"),
        (SERVICE.attest_device("a", is_genuine=False), "`is_genuine` is not true"),
        (SERVICE.attest_device(""), "no `sub`"),
    ]
    async with fleet.run_issuer():
        for attestation, reason in cases:
            with pytest.raises(UnauthenticatedError, match=reason):
                await fleet.enrol_device(attestation)
        assert (await fleet.get_status()).device_count == 0


async def test_attestation_counts_once_and_only_for_its_issuer_and_scopes(fleet, monkeypatch):
    _, operator, device = fleet.load_bootstrap("a")
    url = operator.issuer.url

    async def create_request(signed_url=url):
        reply = await http.request_json(
            "POST", url + api.CHALLENGE_PATH, None, api.Challenge, timeout_seconds=60
        )
        signature = device.sign(api.create_statement(signed_url, ["token"], reply.challenge))
        return api.EnrolmentRequest(reply.challenge, ("token",), device.certificate_chain, signature)

    def send_request(request):
        return http.request_json(
            "POST", url + api.ENROLMENT_PATH, request, api.EnrolmentReply, timeout_seconds=60
        )

    http = HttpClient(create_client_context(operator.issuer.ca_certificate), "none")
    async with fleet.run_issuer(), http:
        request = await create_request()
        for relayed in (replace(request, scopes=("credential",)), await create_request("https://other")):
            with pytest.raises(UnauthenticatedError, match="this challenge, issuer and scopes"):
                await send_request(relayed)
        assert (await send_request(request)).privacy is None
        with pytest.raises(ConflictError, match="is a replay"):
            await send_request(request)
    async with fleet.run_issuer(), http:
        with pytest.raises(ConflictError, match="precedes its restart"):
            await send_request(request)
        monkeypatch.setattr(challenges, "LIFETIME_SECONDS", 0)
        with pytest.raises(ConflictError, match="has expired"):
            await send_request(await create_request())


async def test_token_is_no_credential_and_credential_is_no_token(fleet):
    async with fleet.run_issuer():
        profile = await fleet.enrol_device("a")
    tokens = {"aggregator-1": profile.token, "key-holder-1": profile.privacy.credential}
    for node_id, other_id in zip(tokens, reversed(tokens), strict=True):
        path = get_node_directory(fleet.directory, node_id) / "credentials.toml"
        verifier = TokenVerifier(load_node_credentials(path).token_keys)
        assert verifier.verify_token(tokens[node_id])[:2] == ("device", "a")
        with pytest.raises(UnauthenticatedError, match="not signed by a trusted key"):
            verifier.verify_token(tokens[other_id])


async def test_renewal_brings_the_stricter_terms_of_a_new_policy_and_not_the_weaker(fleet):
    change_policy(fleet.directory / "key-holders", PolicyOptions(min_sum_size=7, max_epsilon=4))
    async with fleet.run_issuer():
        privacy = (await fleet.enrol_device("a")).privacy
        assert (privacy.min_sum_size, privacy.job_epsilon) == (7, 4)
        text = fleet.bootstrap_path.read_text()
        fleet.bootstrap_path.write_text(
            text.replace("min_sum_size = 2", "min_sum_size = 50"), "utf-8-sig", newline="\r\n"
        )
        assert (await fleet.enrol_device("a")).privacy.min_sum_size == 50


@pytest.mark.parametrize(("max_epsilon", "epsilons"), [(None, (8, math.inf)), (2, (2, 2))])
def test_no_term_is_weaker_than_that_of_the_bootstrap_file(max_epsilon, epsilons):
    weak = Enrolment(min_sum_size=2, max_epsilon="inf")
    policy = restrict_enrolment(weak, PrivacyPolicy(min_noise=3, max_epsilon=max_epsilon))
    assert (policy.min_sum_size, policy.min_noise) == (100, 3)
    assert (policy.job_epsilon, policy.total_epsilon) == epsilons


async def test_default_subject_of_android_keystore_is_refused_with_the_cause(fleet):
    async with fleet.run_issuer():
        with pytest.raises(UnauthenticatedError, match="every Android device has"):
            await fleet.enrol_device("Android Keystore Key")
        assert (await fleet.get_status()).device_count == 0


@pytest.mark.parametrize("key_indexes", [(0, 1, 0), (0, 1, 2, 3)])
async def test_issuer_reports_an_id_that_several_devices_share(fleet, monkeypatch, key_indexes):
    monkeypatch.setattr(registry, "get_day", lambda: 20_000)
    devices = [FACTORY.certify_device("Model-X") for _ in range(4)]
    async with fleet.run_issuer():
        for index in key_indexes[:-1]:
            for _ in range(3):
                await fleet.enrol_device(devices[index])
        assert (await fleet.get_status()).problems == ()
    async with fleet.run_issuer():
        await fleet.enrol_device(devices[key_indexes[-1]])
        assert "several devices enrol as Model-X" in (await fleet.get_status()).problems[0]
        assert (await issuers.revoke_devices(fleet.directory, ["Model-X"])).problems == ()
