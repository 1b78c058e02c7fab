"""Verifies a device's attestation, and derives its client id."""

import contextlib
import datetime
import time
from collections.abc import Iterable
from typing import NamedTuple

import jwt
import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from cryptography.x509 import verification

from fedlap.issuer.config import AttestationService, CertificateRoots
from fedlap.protocol.encoding import Identifier, compute_digest, encode_message
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.protocol.issuer_messages import EnrolmentRequest
from fedlap.security.certificates import load_certificates
from fedlap.security.pem_files import MAX_CHAIN_LENGTH
from fedlap.security.signing_keys import get_signature_parameters
from fedlap.security.tokens import DECODING_ERRORS, load_public_key

_ID_ATTRIBUTES = {"commonName": x509.NameOID.COMMON_NAME, "serialNumber": x509.NameOID.SERIAL_NUMBER}
_MAX_REASON_LENGTH = 200
_ANDROID_DEFAULT_NAME = "android keystore key"


class AttestedDevice(NamedTuple):
    client_id: str
    key_hash: int | None = None
    """Of the certificate's public key. An attestation service's token shows no key."""


def _require_certificate_signing(_policy: object, _certificate: object, usage: x509.KeyUsage | None) -> None:
    if usage is not None and not usage.key_cert_sign:
        raise ValueError("an authority's keyUsage lacks keyCertSign")


# The defaults are those of web servers, whose extensions device certificates lack.
_LEAF_POLICY = verification.ExtensionPolicy.permit_all()
_AUTHORITY_POLICY = _LEAF_POLICY.require_present(
    x509.BasicConstraints, verification.Criticality.AGNOSTIC, None
).may_be_present(x509.KeyUsage, verification.Criticality.AGNOSTIC, _require_certificate_signing)


def derive_client_id(device_id: str) -> str:
    """It depends on no key and no stored state, so neither a reset nor a lost disk changes it."""
    try:
        return str(msgspec.convert(device_id, Identifier))
    except (msgspec.ValidationError, UnicodeError):
        return compute_digest(device_id.encode(errors="surrogatepass"))[:24]


class AttestationVerifier:
    def __init__(self, trusted: Iterable[CertificateRoots | AttestationService]) -> None:
        self._roots: list[tuple[CertificateRoots, verification.PolicyBuilder]] = []
        self._services: list[tuple[AttestationService, jwt.Key]] = []
        builder = verification.PolicyBuilder().extension_policies(
            ca_policy=_AUTHORITY_POLICY, ee_policy=_LEAF_POLICY
        )
        for item in trusted:
            if isinstance(item, CertificateRoots):
                store = verification.Store(load_certificates(item.certificates))
                self._roots.append((item, builder.store(store)))
            else:
                self._services.append((item, load_public_key(item.public_key)))

    def verify_request(self, request: EnrolmentRequest, statement: bytes) -> AttestedDevice:
        """Raise UnauthenticatedError unless the device has attested `statement`."""
        if bool(request.certificate_chain) == bool(request.attestation_token):
            raise InvalidInputError("an enrolment needs either certificate_chain or attestation_token")
        if request.attestation_token:
            return AttestedDevice(derive_client_id(self._verify_token(request.attestation_token, statement)))
        try:
            return self._verify_key(request, statement)
        except InvalidSignature:
            raise UnauthenticatedError(
                "the signature is not that of the certificate's key over this challenge, issuer and scopes"
            ) from None
        except (ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
            raise UnauthenticatedError(f"malformed certificate: {str(error)[:_MAX_REASON_LENGTH]}") from None

    def _verify_key(self, request: EnrolmentRequest, statement: bytes) -> AttestedDevice:
        leaf, *intermediates = x509.load_pem_x509_certificates(request.certificate_chain.encode())
        if len(intermediates) >= MAX_CHAIN_LENGTH:
            raise InvalidInputError(f"certificate_chain has more than {MAX_CHAIN_LENGTH} certificates")
        id_field = self._find_roots(leaf, intermediates).id_field
        parameters = get_signature_parameters(key := leaf.public_key())
        assert isinstance(key, ec.EllipticCurvePublicKey | ed25519.Ed25519PublicKey | rsa.RSAPublicKey)
        key.verify(request.signature, statement, *parameters)
        if len(attributes := leaf.subject.get_attributes_for_oid(_ID_ATTRIBUTES[id_field])) != 1:
            raise UnauthenticatedError(f"the subject of the device's certificate needs one {id_field}")
        if (name := str(attributes[0].value)).lower() == _ANDROID_DEFAULT_NAME:
            raise UnauthenticatedError(
                f"the certificate's {id_field} is {name!r}, which every Android device has. An application "
                "can choose any other, so these chains identify no device: use an attestation service"
            )
        encoded = key.public_bytes(
            serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
        )
        return AttestedDevice(derive_client_id(name), int(compute_digest(encoded)[:15], 16))

    def _find_roots(self, leaf: x509.Certificate, intermediates: list[x509.Certificate]) -> CertificateRoots:
        now, reason = datetime.datetime.fromtimestamp(time.time(), datetime.UTC), "the issuer has none"
        if leaf.not_valid_after_utc < now:
            raise UnauthenticatedError(f"the device's certificate expired at {leaf.not_valid_after_utc}")
        for roots, builder in self._roots:
            try:
                builder.time(now).build_client_verifier().verify(leaf, intermediates)
                return roots
            except verification.VerificationError as error:
                reason = str(error)[:_MAX_REASON_LENGTH]
        raise UnauthenticatedError(f"the device's certificate has no valid chain to a trusted root: {reason}")

    def _verify_token(self, token: str, statement: bytes) -> str:
        reason = "no trusted attestation service has signed it"
        for service, key in self._services:
            try:
                with contextlib.suppress(jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
                    return _read_device_id(token, service, key, compute_digest(statement))
            except DECODING_ERRORS as error:
                reason = str(error)[:_MAX_REASON_LENGTH]
        raise UnauthenticatedError(f"invalid attestation token: {reason}")


def _read_device_id(token: str, service: AttestationService, key: jwt.Key, nonce: str) -> str:
    # The nonce proves that the token is new, also if the service's clock is ahead.
    claims = jwt.decode(
        token,
        key,
        audience=service.audience,
        options={"require": ["exp"], "verify_iat": False, "verify_nbf": False},
    )
    if claims.get("nonce") != nonce:
        raise jwt.InvalidTokenError("its `nonce` is not that of this request, so it may be a replay")
    for name, expected_value in service.claims.items():
        value = claims.get(name)
        if (value if isinstance(value, str) else encode_message(value).decode()) != expected_value:
            raise jwt.InvalidTokenError(f"its `{name}` is not {expected_value}")
    if not (isinstance(device_id := claims.get(service.id_field), str) and device_id):
        raise jwt.InvalidTokenError(f"it has no `{service.id_field}` that identifies the device")
    return device_id
