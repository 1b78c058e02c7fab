"""Chains that release 0.5.0 accepted and OpenSSL refuses. Their devices must keep renewing."""

import datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from fedlap.issuer.chains import ChainError, ChainVerifier

NOW = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)
KEYS = {name: ec.generate_private_key(ec.SECP256R1()) for name in ("root", "factory", "phone", "other")}
SUBJECT_KEY_ID = x509.SubjectKeyIdentifier(b"a" * 20)
OTHER_AUTHORITY_KEY_ID = x509.AuthorityKeyIdentifier(b"b" * 20, None, None)


def create_name(name):
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])


def create_certificate(name, issuer_name, *extensions, key=None, signer=None, is_critical=False):
    validity = [NOW.replace(tzinfo=None) + datetime.timedelta(days=days) for days in (-1, 1)]
    builder = x509.CertificateBuilder(
        create_name(issuer_name), create_name(name), (key or KEYS[name]).public_key(), 1, *validity
    ).add_extension(x509.BasicConstraints(name != "phone", None), critical=True)
    for extension in extensions:
        builder = builder.add_extension(extension, critical=is_critical)
    return builder.sign(signer or KEYS[issuer_name], hashes.SHA256())


VERIFIER = ChainVerifier([create_certificate("root", "root")])
FACTORY = create_certificate("factory", "root", SUBJECT_KEY_ID)
CHAINS = {
    "empty key usage": [create_certificate("phone", "factory", x509.KeyUsage(*[False] * 9)), FACTORY],
    "critical key id": [create_certificate("phone", "factory", SUBJECT_KEY_ID, is_critical=True), FACTORY],
    "wrong authority key id": [create_certificate("phone", "factory", OTHER_AUTHORITY_KEY_ID), FACTORY],
    "former intermediate first": [
        create_certificate("phone", "factory"),
        create_certificate("factory", "root", key=KEYS["other"]),
        FACTORY,
    ],
}


@pytest.mark.parametrize("name", CHAINS)
def test_chain_with_valid_signatures_is_accepted(name):
    VERIFIER.verify_chain(CHAINS[name], NOW)


@pytest.mark.parametrize("name", CHAINS)
def test_such_a_chain_is_refused_after_its_expiry(name):
    with pytest.raises(ChainError):
        VERIFIER.verify_chain(CHAINS[name], NOW + datetime.timedelta(days=2))


def test_wrong_authority_key_id_bypasses_neither_a_signature_nor_a_name_constraint():
    constraints = x509.NameConstraints([x509.DirectoryName(create_name("other"))], None)
    for factory, signer in (
        (FACTORY, KEYS["other"]),
        (create_certificate("factory", "root", SUBJECT_KEY_ID, constraints), None),
    ):
        leaf = create_certificate("phone", "factory", OTHER_AUTHORITY_KEY_ID, signer=signer)
        with pytest.raises(ChainError):
            VERIFIER.verify_chain([leaf, factory], NOW)
