"""Seeded replacements for the operating system's and OpenSSL's random number generators."""

import functools
import random
from types import SimpleNamespace

import pyhpke
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedlap.aggregation.masking import envelope

_ASYMMETRIC = "cryptography.hazmat.primitives.asymmetric"
# Unlike cryptography's HPKE, this one takes the ephemeral key. The shipped code still opens each envelope.
_SEEDED_SUITE = pyhpke.CipherSuite.new(
    pyhpke.KEMId.DHKEM_X25519_HKDF_SHA256, pyhpke.KDFId.HKDF_SHA256, pyhpke.AEADId.AES128_GCM
)


def create_entropy_replacements(seed):
    """Return the targets of mock.patch with their replacements, which all draw from `seed`."""
    entropy = random.Random(f"entropy {seed}")

    def generate_exchange_key():
        return X25519PrivateKey.from_private_bytes(entropy.randbytes(32))

    def generate_signing_key():
        return Ed25519PrivateKey.from_private_bytes(entropy.randbytes(32))

    def generate_certificate_key(curve):
        return ec.derive_private_key(entropy.randrange(1, curve.group_order), curve)

    def encrypt_envelope(plaintext, public_key, info):
        key = generate_exchange_key()
        key_pair = pyhpke.KEMKeyPair(*map(pyhpke.KEMKey.from_pyca_cryptography_key, (key, key.public_key())))
        encapsulated_key, context = _SEEDED_SUITE.create_sender_context(
            pyhpke.KEMKey.from_pyca_cryptography_key(public_key), info, eks=key_pair
        )
        return encapsulated_key + context.seal(plaintext)

    return {
        "os.urandom": entropy.randbytes,
        "random._urandom": entropy.randbytes,
        f"{_ASYMMETRIC}.x25519.X25519PrivateKey.generate": generate_exchange_key,
        f"{_ASYMMETRIC}.ed25519.Ed25519PrivateKey.generate": generate_signing_key,
        f"{_ASYMMETRIC}.ec.generate_private_key": generate_certificate_key,
        "cryptography.x509.CertificateBuilder.sign": functools.partialmethod(
            x509.CertificateBuilder.sign, ecdsa_deterministic=True
        ),
        "fedlap.aggregation.masking.envelope._SUITE": SimpleNamespace(
            encrypt=encrypt_envelope, decrypt=envelope._SUITE.decrypt
        ),
    }
