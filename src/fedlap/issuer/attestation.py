"""Verifies a device's attestation, and derives its client id."""

import contextlib
import datetime
import time
from collections.abc import Mapping
from typing import NamedTuple

import jwt
import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from fedlap.issuer.android import AndroidVerifier, has_key_description
from fedlap.issuer.android_status import StatusList
from fedlap.issuer.chains import ChainError, ChainVerifier
from fedlap.issuer.config import AndroidRoots, AttestationService, Attester, CertificateRoots
from fedlap.protocol.encoding import Identifier, compute_digest, encode_message
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.protocol.issuer_messages import EnrolmentRequest
from fedlap.security.certificates import load_certificates
from fedlap.security.pem_files import MAX_CHAIN_LENGTH, split_public_keys
from fedlap.security.signing_keys import get_signature_parameters
from fedlap.security.tokens import DECODING_ERRORS, load_public_key

_ID_ATTRIBUTES = {"commonName": x509.NameOID.COMMON_NAME, "serialNumber": x509.NameOID.SERIAL_NUMBER}
_MAX_REASON_LENGTH = 200
_PARSING_ERRORS = (
    ValueError,
    TypeError,
    UnsupportedAlgorithm,
    x509.InvalidVersion,
    x509.DuplicateExtension,
    x509.UnsupportedGeneralNameType,
)
_ANDROID_DEFAULT_NAME = "android keystore key"


class AttestedDevice(NamedTuple):
    client_id: str
    key_hash: int | None = None
    """Of the certificate's public key. A token has none and Android's is always new, so theirs is
    that of the attester's name."""


def derive_client_id(device_id: str) -> str:
    """It depends on no key and no stored state, so neither a reset nor a lost disk changes it."""
    try:
        return str(msgspec.convert(device_id, Identifier))
    except (msgspec.ValidationError, UnicodeError):
        return compute_digest(device_id.encode(errors="surrogatepass"))[:24]


def _hash_key(data: bytes) -> int:
    return int(compute_digest(data)[:15], 16)


class AttestationVerifier:
    def __init__(self, trusted: Mapping[str, Attester]) -> None:
        self._roots: list[tuple[CertificateRoots, ChainVerifier]] = []
        self._services: list[tuple[str, AttestationService, jwt.Key]] = []
        self._android_verifiers: dict[str, AndroidVerifier] = {}
        self.status_lists: dict[str, StatusList] = {}
        """By URL. The caller refreshes them."""
        for name, item in trusted.items():
            if isinstance(item, CertificateRoots):
                self._roots.append((item, ChainVerifier(load_certificates(item.certificates))))
            elif isinstance(item, AndroidRoots):
                self._android_verifiers[name] = AndroidVerifier(item)
                self.status_lists[item.status_url] = StatusList(item.status_url)
            else:
                keys = map(load_public_key, split_public_keys(item.public_key.encode()))
                self._services += [(name, item, key) for key in keys]

    def verify_request(self, request: EnrolmentRequest, statement: bytes) -> AttestedDevice:
        """Raise UnauthenticatedError unless the device has attested `statement`."""
        if bool(request.certificate_chain) == bool(request.attestation_token):
            raise InvalidInputError("an enrolment needs either certificate_chain or attestation_token")
        if request.attestation_token:
            return self._verify_token(request.attestation_token, statement)
        try:
            return self._verify_key(request, statement)
        except InvalidSignature:
            raise UnauthenticatedError(
                "the signature is not that of the certificate's key over this challenge, issuer and scopes"
            ) from None
        except _PARSING_ERRORS as error:
            raise UnauthenticatedError(f"malformed certificate: {str(error)[:_MAX_REASON_LENGTH]}") from None

    def _verify_key(self, request: EnrolmentRequest, statement: bytes) -> AttestedDevice:
        leaf, *intermediates = x509.load_pem_x509_certificates(request.certificate_chain.encode())
        if len(intermediates) >= MAX_CHAIN_LENGTH:
            raise InvalidInputError(f"certificate_chain has more than {MAX_CHAIN_LENGTH} certificates")
        now = datetime.datetime.fromtimestamp(time.time(), datetime.UTC)
        if any(map(has_key_description, chain := [leaf, *intermediates])):
            _verify_signature(leaf, request.signature, statement)
            return self._verify_android_chain(chain, statement, now)
        id_field = self._find_roots(leaf, intermediates, now).id_field
        _verify_signature(leaf, request.signature, statement)
        if len(attributes := leaf.subject.get_attributes_for_oid(_ID_ATTRIBUTES[id_field])) != 1:
            raise UnauthenticatedError(f"the subject of the device's certificate needs one {id_field}")
        if (name := str(attributes[0].value)).lower() == _ANDROID_DEFAULT_NAME:
            raise UnauthenticatedError(
                f"the certificate's {id_field} is {name!r}, which every Android device has. An application "
                "can choose any other, so only a key that was generated with an attestation challenge enrols"
            )
        encoded = leaf.public_key().public_bytes(
            serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
        )
        return AttestedDevice(derive_client_id(name), _hash_key(encoded))

    def _verify_android_chain(
        self, chain: list[x509.Certificate], statement: bytes, now: datetime.datetime
    ) -> AttestedDevice:
        refusal = UnauthenticatedError(
            "the chain is from an Android Keystore, whose subject an app chooses, and leads to no root that "
            "`fedlap issuer trust --android-package` has added"
        )
        for name, verifier in self._android_verifiers.items():
            if (root := verifier.find_root(chain)) is None:
                continue
            try:
                device_name = verifier.verify_chain(chain, bytes.fromhex(compute_digest(statement)), now)
            except UnauthenticatedError as error:
                refusal = error  # Another name may have the same root with other packages.
                continue
            self.status_lists[verifier.settings.status_url].validate_chain([*chain[1:], root])
            return AttestedDevice(derive_client_id(device_name), _hash_key(name.encode()))
        raise refusal

    def _find_roots(
        self, leaf: x509.Certificate, intermediates: list[x509.Certificate], now: datetime.datetime
    ) -> CertificateRoots:
        if leaf.not_valid_after_utc < now:
            raise UnauthenticatedError(f"the device's certificate expired at {leaf.not_valid_after_utc}")
        errors = []
        for roots, verifier in self._roots:
            try:
                verifier.verify_chain([leaf, *intermediates], now)
                return roots
            except ChainError as error:
                errors.append(error)
        reason = str(max(errors, key=lambda item: item.relevance)) if errors else "the issuer has none"
        raise UnauthenticatedError(
            f"the device's certificate has no valid chain to a trusted root: {reason[:_MAX_REASON_LENGTH]}"
        )

    def _verify_token(self, token: str, statement: bytes) -> AttestedDevice:
        reason = ""
        for name, service, key in self._services:
            try:
                with contextlib.suppress(jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
                    device_id = _read_device_id(token, service, key, compute_digest(statement))
                    return AttestedDevice(derive_client_id(device_id), _hash_key(name.encode()))
            except DECODING_ERRORS as error:
                reason = str(error)
        reason = reason or self._describe_unknown_signer(token)
        raise UnauthenticatedError(f"invalid attestation token: {reason[:_MAX_REASON_LENGTH]}")

    def _describe_unknown_signer(self, token: str) -> str:
        reason = "no trusted attestation service has signed it"
        names = sorted({key.algorithm_name for *_, key in self._services})
        if names and (name := jwt.get_unverified_header(token).get("alg")) not in names:
            return f"{reason}: its `alg` is {name!r}, and their keys verify only {' and '.join(names)}"
        return reason


def _verify_signature(certificate: x509.Certificate, signature: bytes, statement: bytes) -> None:
    parameters = get_signature_parameters(key := certificate.public_key())
    assert isinstance(key, ec.EllipticCurvePublicKey | ed25519.Ed25519PublicKey | rsa.RSAPublicKey)
    key.verify(signature, statement, *parameters)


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
