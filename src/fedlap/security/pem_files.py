"""Certificate and key files as other tools write them. Every error names the file and the cause."""

import re
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization

from fedlap.protocol.errors import InvalidInputError
from fedlap.security.signing_keys import encode_public_key

_PARSING_ERRORS = (ValueError, UnsupportedAlgorithm, x509.InvalidVersion)
_PRIVATE_KEY_PATTERN = re.compile(r"-----BEGIN ([A-Z ]*PRIVATE KEY)-----(.*?)-----END", re.DOTALL)
_PUBLIC_KEY_PATTERN = re.compile(rb"-----BEGIN ([A-Z ]*PUBLIC KEY)-----.*?-----END \1-----", re.DOTALL)
MAX_CHAIN_LENGTH = 10
"""The nginx files verify chains of this length."""


def read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except _PARSING_ERRORS as error:
        raise _create_format_error(path, "CERTIFICATE", "x509") from error


def split_public_keys(text: bytes) -> list[str]:
    """Return the PEM text of each distinct public key in `text`. Raise ValueError if it has none."""
    blocks = [match[0] for match in _PUBLIC_KEY_PATTERN.finditer(text)] or [text]
    return list(dict.fromkeys(encode_public_key(serialization.load_pem_public_key(x)) for x in blocks))


def read_public_keys(path: Path) -> list[str]:
    try:
        return split_public_keys(path.read_bytes())
    except _PARSING_ERRORS as error:
        raise _create_format_error(path, "PUBLIC KEY", "pkey -pubout") from error


def read_public_key(path: Path) -> str:
    """Return the PEM text of the only public key in `path`, without the file's other content."""
    if len(keys := read_public_keys(path)) > 1:
        raise InvalidInputError(f"{path} has {len(keys)} public keys: give each its own file and name")
    return keys[0]


def read_server_chain(certificate_path: Path, key_path: Path) -> list[x509.Certificate]:
    """Return the certificate of the key in `key_path`, then its issuers, whatever their order in the file."""
    certificates = dict.fromkeys(read_certificates(certificate_path))
    try:
        public_key = serialization.load_pem_private_key(key_path.read_bytes(), None).public_key()
    except TypeError as error:
        raise InvalidInputError(
            f"{key_path} is encrypted, and a node cannot ask for a passphrase: decrypt it with `openssl pkey`"
        ) from error
    except _PARSING_ERRORS as error:
        raise _create_format_error(key_path, "PRIVATE KEY", "pkey") from error
    if not (leaves := [item for item in certificates if item.public_key() == public_key]):
        raise InvalidInputError(f"the key in {key_path} does not match any certificate in {certificate_path}")
    chain = [max(leaves, key=lambda item: item.not_valid_after_utc)]
    for certificate in chain:
        chain += [item for item in certificates if item.subject == certificate.issuer and item not in chain]
    if len(chain) > MAX_CHAIN_LENGTH:
        raise InvalidInputError(
            f"{certificate_path} has a chain of {len(chain)} certificates; the limit is {MAX_CHAIN_LENGTH}"
        )
    return chain


def read_private_key_block(path: Path) -> str:
    """Return the private key that read_server_chain has accepted, in the layout that OpenSSL requires."""
    # Serialising the parsed key instead would turn an RSA-PSS key into one that its certificate lacks.
    label, body = _PRIVATE_KEY_PATTERN.findall(path.read_text("latin-1"))[0]
    return "\n".join((f"-----BEGIN {label}-----", *body.split(), f"-----END {label}-----\n"))


def _create_format_error(path: Path, expected_label: str, openssl_command: str) -> InvalidInputError:
    data = path.read_bytes()
    labels = ", ".join(dict.fromkeys(map(bytes.decode, re.findall(rb"-BEGIN ([A-Z0-9 ]{1,40})-", data))))
    if labels:
        content = f"its blocks ({labels}) are of another type or damaged"
    elif data.strip():
        content = (
            "it has no PEM block in ASCII or UTF-8. Save a UTF-16 file as UTF-8, and convert DER with "
            f"`openssl {openssl_command} -inform DER` or PKCS#12 with `openssl pkcs12 -nodes`"
        )
    else:
        content = "it is empty"
    return InvalidInputError(f"{path} needs a {expected_label} in PEM format, but {content}")
