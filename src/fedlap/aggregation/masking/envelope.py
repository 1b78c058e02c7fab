"""Envelopes, which carry a mask's seed to the key holders, and the keys that they are sealed to."""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from fedlap.protocol.encoding import Message, decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.privacy import EnvelopeKey

ENVELOPE_SIZE_BYTES = 768
"""Constant, so that it shows nothing of the credential."""
_PLAINTEXT_SIZE_BYTES = ENVELOPE_SIZE_BYTES - 32 - 16  # Without the encapsulated key and the tag.
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)


class EnvelopeContent(Message, frozen=True):
    mask_seed: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}$", max_length=32)]
    credential: str
    set_digest: str = ""
    """Of the masked words of the client's own evaluation set."""


def load_private_key(private_key: str) -> X25519PrivateKey:
    """This derives the public key, which costs half as much as opening an envelope."""
    return X25519PrivateKey.from_private_bytes(bytes.fromhex(private_key))


def _create_info(descriptor_digest: str, header: bytes) -> bytes:
    return b"fedlap envelope 1" + bytes.fromhex(descriptor_digest) + header


def seal_envelope(content: EnvelopeContent, public_key: str, descriptor_digest: str, header: bytes) -> bytes:
    """Encrypt `content` so that it opens only together with this job and this update header."""
    plaintext = encode_message(content).ljust(_PLAINTEXT_SIZE_BYTES)
    if len(plaintext) > _PLAINTEXT_SIZE_BYTES:
        raise InvalidInputError(f"a credential of {len(content.credential)} bytes does not fit an envelope")
    key = X25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
    return _SUITE.encrypt(plaintext, key, _create_info(descriptor_digest, header))


def open_envelope(
    envelope: bytes, key: X25519PrivateKey, descriptor_digest: str, header: bytes
) -> EnvelopeContent:
    try:
        plaintext = _SUITE.decrypt(envelope, key, _create_info(descriptor_digest, header))
        return decode_message(plaintext, EnvelopeContent)
    except (InvalidTag, ValueError, InvalidInputError):
        # The cause could quote the plaintext.
        raise InvalidInputError("the envelope does not open with this job and header") from None


def _create_signed_message(job_id: str, public_key: str) -> bytes:
    return f"fedlap envelope key 1 {job_id} {public_key}".encode()


def certify_envelope_key(identity_key: Ed25519PrivateKey, job_id: str, private_key: str) -> EnvelopeKey:
    public_key = load_private_key(private_key).public_key().public_bytes_raw().hex()
    return EnvelopeKey(public_key, identity_key.sign(_create_signed_message(job_id, public_key)).hex())


def is_envelope_key_certified(key: EnvelopeKey, job_id: str, identity_keys: Iterable[str]) -> bool:
    for identity_key in identity_keys:
        try:
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(identity_key)).verify(
                bytes.fromhex(key.signature), _create_signed_message(job_id, key.public_key)
            )
        except InvalidSignature:
            continue
        return True
    return False
