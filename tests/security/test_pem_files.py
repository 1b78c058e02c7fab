"""`cluster renew` refuses certificate files with their cause, or else the node starts and is trusted."""

import datetime
import ipaddress

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from cryptography.hazmat.primitives.serialization import Encoding, PrivateFormat

from fedlap.operations.cluster import changes
from fedlap.operations.cluster.provisioning import get_node_directory, load_authority
from fedlap.protocol.errors import InvalidInputError
from fedlap.runtime.node import open_node
from fedlap.security.signing_keys import create_signing_key
from tests.operations.test_provisioning import check_compatibility
from tests.support.cluster import provision_cluster

BAG_ATTRIBUTES = "Bag Attributes\n    friendlyName: Zürich\nsubject=CN = host\n".encode("latin-1")
EC_PARAMETERS = b"-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n"


def create_chain(leaf_key=None, host="127.0.0.1", remaining_days=30):
    """Return the PEM certificates from the leaf over two intermediates to the root, and the leaf's key."""
    chain, issuer, now = [], None, datetime.datetime.now(datetime.UTC)
    for level in range(4):
        key = (level == 3 and leaf_key) or ec.generate_private_key(ec.SECP256R1())
        name = x509.Name.from_rfc4514_string(f"CN=Level {level},OU=Platform")
        issuer_name, issuer_key = issuer or (name, key)
        certificate = (
            x509.CertificateBuilder(issuer_name, name, key.public_key(), x509.random_serial_number())
            .not_valid_before(now - datetime.timedelta(days=9))
            .not_valid_after(now + datetime.timedelta(days=remaining_days))
            .add_extension(x509.BasicConstraints(level < 3, None), True)
            .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]), False)
            .sign(issuer_key, hashes.SHA256())
        )
        chain.insert(0, certificate.public_bytes(Encoding.PEM))
        issuer = name, key
    return chain, key


def encode_key(key, key_format=PrivateFormat.PKCS8, encoding=Encoding.PEM, password=None):
    encryption = serialization.BestAvailableEncryption(password) if password else serialization.NoEncryption()
    return key.private_bytes(encoding, key_format, encryption)


def list_contents(chain, key):
    return {"certificate.pem": b"".join(chain[:3]), "key.pem": encode_key(key), "ca.pem": chain[3]}


CHAIN, KEY = create_chain()
CONTENTS = list_contents(CHAIN, KEY)
VALID_CASES = {
    "reversed": {"certificate.pem": b"".join(reversed(CHAIN))},
    "shuffled with duplicates": {"certificate.pem": b"".join(CHAIN[index] for index in (2, 0, 0, 1))},
    "intermediates in ca.pem": {"certificate.pem": CHAIN[0], "ca.pem": b"".join(CHAIN[1:])},
    "one bundle": dict.fromkeys(("certificate.pem", "key.pem"), b"".join(CHAIN) + encode_key(KEY)),
    "BOM and CRLF": {name: b"\xef\xbb\xbf" + data.replace(b"\n", b"\r\n") for name, data in CONTENTS.items()},
    "bag attributes": {name: BAG_ATTRIBUTES + data for name, data in CONTENTS.items()},
    "joined without newlines": {"certificate.pem": b"".join(item.strip() for item in CHAIN)},
    "indented as in YAML": {name: b"  " + data.replace(b"\n", b"\n  ") for name, data in CONTENTS.items()},
    "key on one line": {"key.pem": encode_key(KEY).replace(b"\n", b" ")},
    "SEC 1 key": {"key.pem": EC_PARAMETERS + encode_key(KEY, PrivateFormat.TraditionalOpenSSL)},
    "RSA": list_contents(*create_chain(rsa.generate_private_key(65537, 2048))),
    "P-521": list_contents(*create_chain(ec.generate_private_key(ec.SECP521R1()))),
    "Ed25519": list_contents(*create_chain(ed25519.Ed25519PrivateKey.generate())),
}
UNUSABLE_CASES = {
    r"key\.pem is encrypted": {"key.pem": encode_key(KEY, password=b"secret")},
    r"key\.pem does not match": {"key.pem": encode_key(create_chain()[1])},
    r"key\.pem needs.*DER": {"key.pem": encode_key(KEY, encoding=Encoding.DER)},
    r"key\.pem needs.*\(CERTIFICATE\)": {"key.pem": CHAIN[0]},
    r"certificate\.pem needs.*UTF-16": {"certificate.pem": CHAIN[0].decode().encode("utf-16")},
    r"certificate\.pem needs.*damaged": {"certificate.pem": CHAIN[0][:300]},
    r"ca\.pem needs.*empty": {"ca.pem": b""},
}
UNTRUSTED_CASES = {
    "needs its intermediate": {"certificate.pem": CHAIN[0]},
    r"ca\.pem their root": {"ca.pem": CHAIN[2]},
    "labelled CERTIFICATE": {"ca.pem": CHAIN[2] + CHAIN[3].replace(b" CERT", b" TRUSTED CERT")},
    "expired": list_contents(*create_chain(remaining_days=-1)),
    "mismatch": list_contents(*create_chain(host="192.0.2.1")),
    "too small": list_contents(*create_chain(rsa.generate_private_key(65537, 1024))),
    "no node could connect": list_contents(*create_chain(ec.generate_private_key(ec.SECP256K1()))),
}


def install_files(directory, contents):
    provision_cluster(directory, key_holder_count=0)
    node_directory = get_node_directory(directory, "aggregator-1")
    for name, data in (CONTENTS | contents).items():
        (node_directory / name).write_bytes(data)
    return node_directory


@pytest.mark.parametrize("case", VALID_CASES)
async def test_accepted_files_serve(tmp_path, case):
    node_directory = install_files(tmp_path, VALID_CASES[case])
    changes.renew_credentials(tmp_path)
    await check_compatibility(get_node_directory(tmp_path, "coordinator-1"), node_directory)


@pytest.mark.parametrize("expected_message", UNUSABLE_CASES | UNTRUSTED_CASES)
async def test_refusal_names_the_file_and_the_cause(tmp_path, expected_message):
    node_directory = install_files(tmp_path, (UNUSABLE_CASES | UNTRUSTED_CASES)[expected_message])
    with pytest.raises(InvalidInputError, match=expected_message):
        changes.renew_credentials(tmp_path)
    if expected_message in UNUSABLE_CASES:
        with pytest.raises(InvalidInputError, match=expected_message):
            await open_node(node_directory).__aenter__()


def test_trusted_issuer_keeps_only_the_public_key_of_its_file(tmp_path):
    provision_cluster(tmp_path)
    key, path = create_signing_key(), tmp_path / "issuer.pem"
    path.write_text(key.private)
    with pytest.raises(InvalidInputError, match=r"issuer\.pem needs a PUBLIC KEY.*PRIVATE KEY"):
        changes.trust_issuer(tmp_path, "accounts", path)
    path.write_text(key.public + key.private, "utf-8-sig", newline="\r\n")
    changes.trust_issuer(tmp_path, "accounts", path)
    assert load_authority(tmp_path).external_token_keys[0].public_key == key.public
