"""Ed25519 keys in PEM format, which sign tokens, proofs and envelope keys."""

from typing import Any

import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes, PublicKeyTypes

from fedlap.protocol.errors import InvalidInputError

MIN_RSA_KEY_BITS = 2048
_MIN_CURVE_BITS = 256


class KeyPair(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """PEM text of a private key, and of its certificate or public key."""

    public: str
    private: str


def create_signing_key() -> KeyPair:
    key = Ed25519PrivateKey.generate()
    return KeyPair(encode_public_key(key.public_key()), encode_private_key(key))


def encode_public_key(key: PublicKeyTypes) -> str:
    return key.public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    ).decode()


def encode_private_key(key: PrivateKeyTypes) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()


def load_signing_key(pem: str) -> Ed25519PrivateKey:
    try:
        if isinstance(key := serialization.load_pem_private_key(pem.encode(), None), Ed25519PrivateKey):
            return key
    except (ValueError, TypeError, UnsupportedAlgorithm):
        pass
    raise InvalidInputError("expected an Ed25519 private key in PEM format")


def load_verifying_key(pem: str) -> Ed25519PublicKey:
    try:
        if isinstance(key := serialization.load_pem_public_key(pem.encode()), Ed25519PublicKey):
            return key
    except (ValueError, UnsupportedAlgorithm):
        pass
    raise InvalidInputError("expected an Ed25519 public key in PEM format")


def get_signature_parameters(key: PublicKeyTypes) -> tuple[Any, ...]:
    """Return the arguments of `sign` and `verify` that follow the message, for a device's `key`."""
    if isinstance(key, ec.EllipticCurvePublicKey) and key.key_size >= _MIN_CURVE_BITS:
        return (ec.ECDSA(hashes.SHA256()),)
    if isinstance(key, rsa.RSAPublicKey) and key.key_size >= MIN_RSA_KEY_BITS:
        return padding.PKCS1v15(), hashes.SHA256()
    if isinstance(key, Ed25519PublicKey):
        return ()
    raise InvalidInputError(
        f"a device key must be Ed25519, ECDSA of at least {_MIN_CURVE_BITS} bits, or RSA of at least "
        f"{MIN_RSA_KEY_BITS} bits"
    )


def encode_raw_public_key(pem: str) -> str:
    return load_verifying_key(pem).public_bytes_raw().hex()
