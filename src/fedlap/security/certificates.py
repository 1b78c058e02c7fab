"""X.509 certificates of the cluster's authority and its nodes. P-256 keeps handshakes cheap."""

import datetime
import ipaddress
import secrets
from collections.abc import Iterable

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedlap.protocol.errors import InvalidInputError
from fedlap.security.signing_keys import KeyPair, encode_private_key

AUTHORITY_LIFETIME = datetime.timedelta(days=3650)
NODE_LIFETIME = datetime.timedelta(days=825)
"""The longest lifetime that Apple platforms accept for a server certificate."""
DOCUMENT_SIGNING_USAGE = x509.ObjectIdentifier("1.3.6.1.5.5.7.3.36")  # RFC 9336
MACHINE_USAGE = ExtendedKeyUsageOID.CLIENT_AUTH
"""Of the key that identifies a machine, which must sign no manifest."""
_CLOCK_SKEW = datetime.timedelta(days=90)
"""Validity starts this long before the issue, for clients whose clock is slow."""

_PrivateKey = ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey


def create_certificate_authority() -> KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _create_name(f"fedlap authority {secrets.token_hex(4)}")
    key_usage = x509.KeyUsage(
        key_cert_sign=True,
        crl_sign=True,
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    builder = (
        _start_certificate(name, key, AUTHORITY_LIFETIME)
        .issuer_name(name)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
    )
    return _sign_certificate(builder, key, key)


def issue_certificate(authority: KeyPair, name: str, hosts: Iterable[str]) -> KeyPair:
    """Return a server certificate for `hosts`, which are IP addresses or ASCII names."""
    key = ec.generate_private_key(ec.SECP256R1())
    builder = _start_certificate(_create_name(name), key, NODE_LIFETIME).add_extension(
        x509.SubjectAlternativeName(map(_parse_host, dict.fromkeys(hosts))), critical=False
    )
    return _sign_leaf(builder, key, [ExtendedKeyUsageOID.SERVER_AUTH], authority)


def issue_signing_certificate(
    authority: KeyPair, name: str, usage: x509.ObjectIdentifier = DOCUMENT_SIGNING_USAGE
) -> KeyPair:
    """Return a key that may sign for `usage`, with its certificate followed by that of `authority`."""
    key = ed25519.Ed25519PrivateKey.generate()
    builder = _start_certificate(_create_name(name), key, NODE_LIFETIME)
    leaf = _sign_leaf(builder, key, [usage], authority)
    return KeyPair(leaf.public + authority.public, leaf.private)


def load_certificates(pem: str) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(pem.encode()) if pem else []
    except ValueError as error:
        raise InvalidInputError("expected certificates in PEM format") from error


def encode_certificates(certificates: Iterable[x509.Certificate]) -> str:
    """Return the PEM text of `certificates` without duplicates."""
    unique_certificates = dict.fromkeys(certificates)
    return "".join(each.public_bytes(serialization.Encoding.PEM).decode() for each in unique_certificates)


def get_expiry_unix_seconds(certificates: Iterable[x509.Certificate]) -> float:
    """Return the earliest expiry."""
    return min(each.not_valid_after_utc.timestamp() for each in certificates)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _start_certificate(
    name: x509.Name, key: _PrivateKey, lifetime: datetime.timedelta
) -> x509.CertificateBuilder:
    start_time = datetime.datetime.now(datetime.UTC) - _CLOCK_SKEW
    return x509.CertificateBuilder(
        subject_name=name,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=start_time.replace(tzinfo=None),
        not_valid_after=(start_time + lifetime).replace(tzinfo=None),
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _sign_leaf(
    builder: x509.CertificateBuilder,
    key: _PrivateKey,
    usages: list[x509.ObjectIdentifier],
    authority: KeyPair,
) -> KeyPair:
    authority_key = serialization.load_pem_private_key(authority.private.encode(), password=None)
    assert isinstance(authority_key, ec.EllipticCurvePrivateKey)
    builder = (
        builder.issuer_name(x509.load_pem_x509_certificate(authority.public.encode()).subject)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False
        )
    )
    return _sign_certificate(builder, key, authority_key)


def _sign_certificate(
    builder: x509.CertificateBuilder, key: _PrivateKey, issuer_key: ec.EllipticCurvePrivateKey
) -> KeyPair:
    certificate = builder.sign(issuer_key, hashes.SHA256())
    return KeyPair(encode_certificates([certificate]), encode_private_key(key))
