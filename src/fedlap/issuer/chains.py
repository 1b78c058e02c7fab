"""Verifies device certificates, which cannot be reissued to suit a verifier.

OpenSSL accepts algorithms and constraints outside the Web PKI's profile. `cryptography` accepts wrong key
identifiers and malformed extensions that decide nothing here. A chain that either one verifies is valid.
"""

import contextlib
import datetime
from collections import Counter, defaultdict
from collections.abc import Sequence

from cryptography import x509
from cryptography.hazmat.bindings.openssl.binding import Binding
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509 import verification
from OpenSSL import crypto

from fedlap.security.signing_keys import MIN_RSA_KEY_BITS

UNTRUSTED_CODES = (2, 18, 19, 20, 21)
"""OpenSSL's X509_V_ERR values for a chain without a trusted root."""
_UNKNOWN_ROOT, _SAME_SUBJECT, _OWN_ROOT = range(3)
# 7 is a bad signature, as from another root with the same subject.
_RELEVANCE_BY_CODE = dict.fromkeys(UNTRUSTED_CODES, _UNKNOWN_ROOT) | {7: _SAME_SUBJECT}
_MIN_CURVE_BITS = 256


def _require_certificate_signing(_policy: object, _certificate: object, usage: x509.KeyUsage | None) -> None:
    if usage is not None and not usage.key_cert_sign:
        raise ValueError("an authority's keyUsage lacks keyCertSign")


_LEAF_POLICY = verification.ExtensionPolicy.permit_all()
_AUTHORITY_POLICY = (
    _LEAF_POLICY.require_present(x509.BasicConstraints, verification.Criticality.AGNOSTIC, None)
    .may_be_present(x509.KeyUsage, verification.Criticality.AGNOSTIC, _require_certificate_signing)
    .require_not_present(x509.NameConstraints)  # Only OpenSSL enforces them on a subject.
)


class ChainError(ValueError):
    def __init__(self, reason: str, relevance: int = _OWN_ROOT) -> None:
        super().__init__(reason)
        self.relevance = relevance
        """Of several roots' errors, the highest is the likeliest to come from the chain's own root."""


class ChainVerifier:
    def __init__(self, roots: Sequence[x509.Certificate]) -> None:
        self._roots = list(roots)
        # OpenSSL tries only one root per subject, so no store has two.
        self._stores = defaultdict[int, crypto.X509Store](crypto.X509Store)
        subject_counts = Counter[int]()
        for root in map(crypto.X509.from_cryptography, roots):
            store = self._stores[subject_counts[subject_hash := root.subject_name_hash()]]
            subject_counts[subject_hash] += 1
            store.set_flags(crypto.X509StoreFlags.PARTIAL_CHAIN)  # An intermediate may be trusted.
            store.add_cert(root)

    def verify_chain(self, chain: Sequence[x509.Certificate], now: datetime.datetime) -> None:
        """Raise ChainError unless the first certificate of `chain` leads to a root. `now` is in UTC."""
        errors = [ChainError("no root is trusted", _UNKNOWN_ROOT - 1)]
        for store in self._stores.values():
            try:
                return self._verify_with_store(store, chain, now)
            except ChainError as error:
                errors.append(error)
        with contextlib.suppress(verification.VerificationError, ValueError):
            builder = verification.PolicyBuilder().store(verification.Store(self._roots)).time(now)
            builder = builder.extension_policies(ca_policy=_AUTHORITY_POLICY, ee_policy=_LEAF_POLICY)
            builder.build_client_verifier().verify(chain[0], list(chain[1:]))
            return None
        raise max(errors, key=lambda item: item.relevance)

    @staticmethod
    def _verify_with_store(
        store: crypto.X509Store, chain: Sequence[x509.Certificate], now: datetime.datetime
    ) -> None:
        store.set_time(now)
        try:
            leaf, *intermediates = map(crypto.X509.from_cryptography, chain)
            verified = crypto.X509StoreContext(store, leaf, intermediates).get_verified_chain()
        except crypto.X509StoreContextError as error:
            raise ChainError(str(error), _RELEVANCE_BY_CODE.get(error.errors[0], _OWN_ROOT)) from None
        except crypto.Error as error:
            raise ChainError(f"OpenSSL cannot parse it: {error}") from None
        finally:
            # pyOpenSSL leaves a bad signature in the thread's queue, where it fails the next TLS call.
            Binding.lib.ERR_clear_error()
        validate_strength([item.to_cryptography() for item in verified])


def validate_strength(path: Sequence[x509.Certificate]) -> None:
    """`path` ends with its root. OpenSSL has no minimum strength outside TLS."""
    for certificate in path[:-1]:
        if isinstance(algorithm := certificate.signature_hash_algorithm, hashes.MD5 | hashes.SHA1):
            raise ChainError(f"a certificate is signed with the insecure hash {algorithm.name}")
    for certificate in path[1:]:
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
