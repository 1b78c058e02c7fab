"""Signatures that tie a manifest, and through its hash chain a whole export, to a cluster's authority.

A signature is a JWS whose `x5c` header has the coordinator's signing certificate and the authority's.
"""

import base64
import time
from dataclasses import dataclass

import jwt
import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization

from fedlap.protocol.encoding import Digest
from fedlap.protocol.errors import IntegrityError
from fedlap.security.certificates import DOCUMENT_SIGNING_USAGE, load_certificates
from fedlap.security.signing_keys import KeyPair

_AUDIENCE = "fedlap-manifest"
_VERIFICATION_ERRORS = (
    jwt.PyJWTError,
    InvalidSignature,
    UnsupportedAlgorithm,
    x509.ExtensionNotFound,
    x509.InvalidVersion,
    x509.DuplicateExtension,
    msgspec.ValidationError,
    KeyError,
    RecursionError,
    TypeError,
    ValueError,
)


class _Claims(msgspec.Struct):
    manifest_digest: Digest
    iat: int
    is_file_rebuilt: bool = False


@dataclass(frozen=True)
class Signer:
    node_id: str
    authority_fingerprint: str
    """SHA-256 of the authority's certificate."""
    signed_unix_seconds: int
    """The signer's own claim."""
    expiry_unix_seconds: int
    """Of the signing certificate."""
    is_file_rebuilt: bool = False
    """The signer has rebuilt the GGUF file or delta. Release 0.5.0 signed any declared digest."""


def sign_manifest(key: KeyPair, manifest_digest: str, *, is_file_rebuilt: bool = False) -> str:
    """`key.public` holds the signing certificate, then its authority's."""
    chain = [each.public_bytes(serialization.Encoding.DER) for each in load_certificates(key.public)]
    claims = {"aud": _AUDIENCE, "manifest_digest": manifest_digest, "iat": int(time.time())}
    return jwt.encode(
        claims | ({"is_file_rebuilt": True} if is_file_rebuilt else {}),
        jwt.Key.load(key.private, "EdDSA"),
        headers={"x5c": [base64.b64encode(each).decode() for each in chain]},
    )


def verify_manifest_signature(
    signature: str,
    manifest_digest: str,
    *,
    verify_date: bool = True,
    usage: x509.ObjectIdentifier = DOCUMENT_SIGNING_USAGE,
) -> Signer:
    """Return who signed `manifest_digest`. The caller decides whether it trusts that authority.

    It also decides whether the signature existed before the certificate's expiry: `iat` cannot prove that.
    """
    try:
        chain = jwt.get_unverified_header(signature)["x5c"]
        certificate, authority = (x509.load_der_x509_certificate(base64.b64decode(each)) for each in chain)
        certificate.verify_directly_issued_by(authority)
        usages = certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
        key = jwt.Key.load(certificate.public_key(), "EdDSA")  # type: ignore[arg-type]
        payload = jwt.decode(signature, key, audience=_AUDIENCE, options={"verify_iat": False})
        claims = msgspec.convert(payload, _Claims)
    except _VERIFICATION_ERRORS as error:
        raise IntegrityError(f"the signature is invalid: {str(error) or type(error).__name__}") from error
    if usage not in usages:
        raise IntegrityError("the signature's certificate may not sign manifests")
    if verify_date and (
        not certificate.not_valid_before_utc.timestamp()
        <= claims.iat
        <= certificate.not_valid_after_utc.timestamp()
    ):
        raise IntegrityError("the signature is dated outside the validity of its certificate")
    if claims.manifest_digest != manifest_digest:
        raise IntegrityError(f"the signature is for manifest {claims.manifest_digest}, not {manifest_digest}")
    node_id = certificate.subject.rfc4514_string().removeprefix("CN=")
    return Signer(
        node_id,
        get_fingerprint(authority),
        claims.iat,
        int(certificate.not_valid_after_utc.timestamp()),
        claims.is_file_rebuilt,
    )


def get_fingerprint(certificate: x509.Certificate) -> str:
    return certificate.fingerprint(hashes.SHA256()).hex()


def list_fingerprints(certificates_pem: str) -> list[str]:
    return list(map(get_fingerprint, load_certificates(certificates_pem)))
