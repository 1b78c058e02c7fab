"""A revocation list that a coordinator has signed, so that an aggregator can return it but not forge it."""

from collections.abc import Iterable

from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.log import Log, LogReference
from fedlap.security.certificates import load_certificates
from fedlap.security.manifest_signatures import get_fingerprint, sign_manifest, verify_manifest_signature
from fedlap.security.signing_keys import KeyPair

# No manifest starts like this, so neither kind of signature is valid as the other.
_PREFIX = b"fedlap revocations 1\n"


def sign_revocations(key: KeyPair, reference: LogReference[str]) -> str:
    return sign_manifest(key, _compute_list_digest(reference))


def is_signed_by_cluster(entries: Iterable[str], signature: str, authorities_pem: str) -> bool:
    """The signature's date is the signer's own claim, so a check would only reject a wrong clock's list."""
    digest = _compute_list_digest(Log(entries).reference)
    try:
        signer = verify_manifest_signature(signature, digest, verify_date=False)
    except IntegrityError:
        return False
    return signer.authority_fingerprint in map(get_fingerprint, load_certificates(authorities_pem))


def _compute_list_digest(reference: LogReference[str]) -> str:
    return compute_digest(_PREFIX + encode_message(reference))
