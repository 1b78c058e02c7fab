"""Verifies device certificates by RFC 5280. The verifier of `cryptography` accepts only the Web PKI's."""

import datetime
from collections.abc import Iterable, Sequence

from cryptography import x509
from cryptography.hazmat.bindings.openssl.binding import Binding
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import crypto

from fedlap.security.signing_keys import MIN_RSA_KEY_BITS

UNTRUSTED_CODES = (2, 18, 19, 20, 21)
"""OpenSSL's X509_V_ERR values for a chain without a trusted root."""
_MIN_CURVE_BITS = 256


class ChainError(ValueError):
    def __init__(self, reason: str, has_trusted_root: bool = True) -> None:
        super().__init__(reason)
        self.has_trusted_root = has_trusted_root


class ChainVerifier:
    def __init__(self, roots: Iterable[x509.Certificate]) -> None:
        self._store = crypto.X509Store()
        self._store.set_flags(crypto.X509StoreFlags.PARTIAL_CHAIN)  # An intermediate may be trusted.
        for root in roots:
            self._store.add_cert(crypto.X509.from_cryptography(root))

    def verify_chain(self, chain: Sequence[x509.Certificate], now: datetime.datetime) -> None:
        """Raise ChainError unless the first certificate of `chain` leads to a root. `now` is in UTC."""
        self._store.set_time(now)
        try:
            leaf, *intermediates = map(crypto.X509.from_cryptography, chain)
            verified = crypto.X509StoreContext(self._store, leaf, intermediates).get_verified_chain()
        except crypto.X509StoreContextError as error:
            raise ChainError(str(error), error.errors[0] not in UNTRUSTED_CODES) from None
        except crypto.Error as error:
            raise ChainError(f"OpenSSL cannot parse it: {error}") from None
        finally:
            # pyOpenSSL leaves a bad signature in the thread's queue, where it fails the next TLS call.
            Binding.lib.ERR_clear_error()
        # OpenSSL has no minimum strength outside TLS.
        certificates = [item.to_cryptography() for item in verified]
        for certificate in certificates[:-1]:
            if isinstance(algorithm := certificate.signature_hash_algorithm, hashes.MD5 | hashes.SHA1):
                raise ChainError(f"a certificate is signed with the insecure hash {algorithm.name}")
        for certificate in certificates[1:]:
            _validate_key_size(certificate)


def validate_root(root: x509.Certificate) -> None:
    """Raise ChainError if no device's chain can lead to `root`, now or later."""
    extensions = {type(item.value): item.value for item in root.extensions}
    constraints, usage = extensions.get(x509.BasicConstraints), extensions.get(x509.KeyUsage)
    if not (
        constraints.ca if constraints else usage or (root.version.name, root.issuer) == ("v1", root.subject)
    ):
        raise ChainError(
            "it is no authority. For an attestation service, extract the key with `openssl x509 -pubkey`"
        )
    if usage and not usage.key_cert_sign:
        raise ChainError("its keyUsage lacks keyCertSign")
    _validate_key_size(root)
    now = max(datetime.datetime.now(datetime.UTC), root.not_valid_before_utc)
    ChainVerifier([root]).verify_chain([root], now)


def _validate_key_size(authority: x509.Certificate) -> None:
    key = authority.public_key()
    min_bits = _MIN_CURVE_BITS if isinstance(key, ec.EllipticCurvePublicKey) else MIN_RSA_KEY_BITS
    if (bit_count := getattr(key, "key_size", min_bits)) < min_bits:  # An EdDSA key has no size.
        raise ChainError(f"an authority's key has {bit_count} bits; the minimum is {min_bits}")
