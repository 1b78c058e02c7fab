"""`issuer trust` accepts what later enrols, or refuses it with the cause."""

import datetime
import time
from pathlib import Path

import jwt
import pytest
from cryptography import x509
from cryptography.hazmat.bindings.openssl.binding import Binding
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa

from fedlap.client import AttestationToken, DeviceKey
from fedlap.issuer.chains import ChainError, ChainVerifier
from fedlap.operations.cluster import changes
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.security.certificates import encode_certificates, load_certificates
from fedlap.security.pem_files import read_certificates
from fedlap.security.signing_keys import encode_public_key, get_signature_parameters
from tests.issuer.fleet import SERVICE, run_command
from tests.support.attestation import CertifiedKey, Service

MAKER = x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, "Maker")
OTHER_MAKER = x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, "Other")
POLICIES = x509.CertificatePolicies([x509.PolicyInformation(x509.ObjectIdentifier("2.999.1"), None)])
UNKNOWN_EXTENSION = x509.UnrecognizedExtension(x509.ObjectIdentifier("2.999.2"), b"\5\0")
SIGNATURE_USAGE = x509.KeyUsage(True, *[False] * 8)


def restrict_names(organisation):
    return x509.NameConstraints([x509.DirectoryName(x509.Name([organisation]))], None)


def create_chain(name, root_key=None, factory_key=None, extensions=((), (), ()), **options):
    """Return a root's PEM text and its device. `extensions` are critical, and start with the root's."""
    keys = [key or ec.generate_private_key(ec.SECP256R1()) for key in (root_key, factory_key, None)]
    names = [
        x509.Name([MAKER, x509.NameAttribute(x509.NameOID.COMMON_NAME, name + suffix)])
        for suffix in (" root", " factory", "")
    ]
    now, certificates = datetime.datetime.now(datetime.UTC).replace(tzinfo=None), []
    validity = [now + datetime.timedelta(days=days) for days in (-1, 9)]
    for index, signer_index in enumerate((0, 0, 1)):
        builder = x509.CertificateBuilder(
            names[signer_index], names[index], keys[index].public_key(), index + 1, *validity
        )
        for extension in (x509.BasicConstraints(index < 2, None), *extensions[index]):
            builder = builder.add_extension(extension, critical=True)
        signer = keys[signer_index]
        algorithm = None if isinstance(signer, ed25519.Ed25519PrivateKey) else hashes.SHA256()
        certificates.append(builder.sign(signer, algorithm, **(options if signer_index == 0 else {})))
    parameters = get_signature_parameters(keys[2].public_key())
    device = DeviceKey(encode_certificates(certificates[:0:-1]), lambda data: keys[2].sign(data, *parameters))
    return encode_certificates(certificates[:1]), device


def trust_text(fleet, name, text):
    (path := fleet.directory / "attester.pem").write_text(text)
    issuers.trust_attester(fleet.directory, name, path)


async def test_chains_outside_the_web_pki_profile_enrol(fleet):
    pss = padding.PSS(padding.MGF1(hashes.SHA256()), padding.PSS.MAX_LENGTH)
    chains = [
        create_chain("ed25519", ed25519.Ed25519PrivateKey.generate(), ed25519.Ed25519PrivateKey.generate()),
        create_chain("brainpool", ec.generate_private_key(ec.BrainpoolP256R1())),
        create_chain("pss", rsa.generate_private_key(65537, 2048), rsa_padding=pss),
        create_chain("names", extensions=((), [restrict_names(MAKER)], ())),
        create_chain("policies", extensions=((), [POLICIES, x509.PolicyConstraints(0, None)], [POLICIES])),
    ]
    trust_text(fleet, "makers", "".join(root for root, _ in chains))
    async with fleet.run_issuer():
        for _, device in chains:
            await fleet.enrol_device(device)
        assert (await fleet.get_status()).device_count == len(chains)


async def test_invalid_chain_is_refused_with_the_reason_of_its_own_root(fleet):
    chains = {
        "permitted subtree": create_chain("a", extensions=((), [restrict_names(OTHER_MAKER)], ())),
        "critical extension": create_chain("b", extensions=((), (), [UNKNOWN_EXTENSION])),
        "invalid CA|certificate signing": create_chain("c", extensions=((), [SIGNATURE_USAGE], ())),
        "1024 bits": create_chain("d", factory_key=rsa.generate_private_key(65537, 1024)),
        "no valid chain": (create_chain("e")[0], create_chain("e")[1]),
    }
    for index, (root, _) in enumerate(chains.values()):
        trust_text(fleet, f"maker-{index}", root)
    async with fleet.run_issuer():
        for reason, (_, device) in chains.items():
            with pytest.raises(UnauthenticatedError, match=reason):
                await fleet.enrol_device(device)
        assert (await fleet.get_status()).device_count == 0


async def test_root_that_can_enrol_no_device_is_refused_with_the_cause(fleet):
    roots = {
        "expired": CertifiedKey(day_count=-1).certificate,
        "no authority.*openssl x509 -pubkey": CertifiedKey(is_authority=False).certificate,
        "keyCertSign": create_chain("a", extensions=([SIGNATURE_USAGE], (), ()))[0],
        "critical extension": create_chain("b", extensions=([UNKNOWN_EXTENSION], (), ()))[0],
        "1024 bits": create_chain("c", rsa.generate_private_key(65537, 1024))[0],
    }
    for reason, root in roots.items():
        with pytest.raises(InvalidInputError, match=reason):
            trust_text(fleet, "other", CertifiedKey("valid").certificate + root)
    assert "other" not in issuers.load_issuer_settings(fleet.directory).trusted


def test_chain_with_a_weak_hash_is_refused():
    device, root = read_certificates(Path(__file__).with_name("sha1_chain.txt"))
    with pytest.raises(ChainError, match="insecure hash sha1"):
        ChainVerifier([root]).verify_chain(
            [device], device.not_valid_before_utc + datetime.timedelta(hours=1)
        )


def test_forged_signature_leaves_no_error_for_the_next_tls_call():
    root, forged = CertifiedKey(), CertifiedKey().certify_device("a")
    with pytest.raises(ChainError, match="signature failure"):
        ChainVerifier(load_certificates(root.certificate)).verify_chain(
            load_certificates(forged.certificate_chain), datetime.datetime.now(datetime.UTC)
        )
    assert Binding.lib.ERR_get_error() == 0


async def test_trusted_intermediate_enrols_only_its_own_devices(fleet):
    factories = [CertifiedKey(name, root) for root in [CertifiedKey("other root")] for name in "ab"]
    trust_text(fleet, "factory", factories[0].certificate)
    async with fleet.run_issuer():
        await fleet.enrol_device(factories[0].certify_device("a-1"))
        with pytest.raises(UnauthenticatedError, match="no valid chain"):
            await fleet.enrol_device(factories[1].certify_device("b-1"))


async def test_every_public_key_of_a_file_is_trusted_or_the_file_is_refused(fleet):
    services, path = [Service(), Service()], fleet.directory / "keys.pem"
    path.write_text("".join(service.key.public for service in services))
    result = await run_command("issuer", "trust", "other", path, "--directory", fleet.directory)
    assert "2 public keys" in result.output
    async with fleet.run_issuer():
        for service in services * 2:
            await fleet.enrol_device(service.attest_device("a"))
        assert (await fleet.get_status()).problems == ()
    with pytest.raises(InvalidInputError, match="2 public keys"):
        changes.trust_issuer(fleet.directory, "accounts", path)


async def test_token_with_an_unsupported_algorithm_is_refused_with_its_name(fleet):
    key = rsa.generate_private_key(65537, 2048)
    trust_text(fleet, "other", encode_public_key(key.public_key()))
    token = jwt.encode({"exp": int(time.time()) + 600}, jwt.Key.load(key, "PS256"))
    async with fleet.run_issuer():
        with pytest.raises(UnauthenticatedError, match=r"`alg` is 'PS256'.*RS256"):
            await fleet.enrol_device(AttestationToken(lambda nonce: token))


async def test_issuer_reports_an_id_that_two_services_attest(fleet):
    trust_text(fleet, "other", (other := Service()).key.public)
    async with fleet.run_issuer():
        for service in (SERVICE, other, SERVICE):
            await fleet.enrol_device(service.attest_device("1"))
        assert "several devices enrol as 1." in str((await fleet.get_status()).problems)


async def test_roots_with_one_subject_and_no_key_identifiers_all_enrol(fleet):
    chains = [create_chain(name) for name in ("rolled", "rolled", "ROLLED")]
    weak_root, weak_device = create_chain("rolled", factory_key=rsa.generate_private_key(65537, 1024))
    trust_text(fleet, "makers", "".join(root for root, _ in chains) + weak_root)
    async with fleet.run_issuer():
        for _, device in chains:
            await fleet.enrol_device(device)
        for reason, device in (("1024 bits", weak_device), ("signature failure", create_chain("rolled")[1])):
            with pytest.raises(UnauthenticatedError, match=reason):
                await fleet.enrol_device(device)
