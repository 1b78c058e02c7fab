"""Chunks of the revocation list that a replica has signed, so that any node can return but not forge them."""

from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass

from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.log import Log
from fedlap.protocol.revocation_messages import Chunk
from fedlap.security.certificates import issue_signing_certificate
from fedlap.security.manifest_signatures import list_fingerprints, sign_manifest, verify_manifest_signature
from fedlap.security.signing_keys import KeyPair

MAX_CHUNK_LENGTH = 2**13
"""An event loop applies this many entries in a few milliseconds."""
# No manifest starts like this, so neither kind of signature is valid as the other.
_PREFIX = b"fedlap revocations 1\n"
_ENDORSEMENT_PREFIX = b"fedlap next authority 1\n"


@dataclass(frozen=True)
class VerifiedChunk:
    chunk_id: str
    """Depends on the entries and the authority, so a failover resends nothing, and a rotation everything."""
    authority_fingerprint: str
    content: Chunk

    @property
    def entries(self) -> tuple[str, ...]:
        return self.content.entries

    def is_signed_by(self, authorities_pem: str) -> bool:
        return self.authority_fingerprint in list_fingerprints(authorities_pem)

    def is_endorsed_by(self, fingerprints: Container[str]) -> bool:
        """Return whether the signer's authority is one of `fingerprints`, or replaced one by rotations."""
        fingerprint, endorsements = self.authority_fingerprint, dict(self.content.endorsements)
        while fingerprint not in fingerprints:
            signature, digest = endorsements.pop(fingerprint, ""), _compute_endorsement_digest(fingerprint)
            try:
                signer = verify_manifest_signature(signature, digest, verify_date=False)
            except IntegrityError:
                return False
            fingerprint = signer.authority_fingerprint
        return True


def endorse_authority(authority: KeyPair, next_authority: KeyPair) -> dict[str, str]:
    """Return the fingerprint of `next_authority`, with a signature of it under `authority`."""
    (fingerprint,) = list_fingerprints(next_authority.public)
    key = issue_signing_certificate(authority, "rotation")
    return {fingerprint: sign_manifest(key, _compute_endorsement_digest(fingerprint))}


def split_entries(entries: Sequence[str], start: int) -> list[tuple[str, ...]]:
    """Cut `entries[start:]` into full chunks, then powers of two, so that an appended entry changes few."""
    remaining_entries, parts, offset = tuple(entries[start:]), [], 0
    while count := len(remaining_entries) - offset:
        length = min(MAX_CHUNK_LENGTH, 1 << count.bit_length() - 1)
        parts.append(remaining_entries[offset : offset + length])
        offset += length
    return parts


def sign_chunk(
    key: KeyPair, entries: tuple[str, ...], endorsements: Mapping[str, str] | None = None
) -> VerifiedChunk:
    digest = _compute_list_digest(entries)
    fingerprint = list_fingerprints(key.public)[-1]
    chunk = Chunk(entries, sign_manifest(key, digest), dict(endorsements or {}))
    return _identify_chunk(chunk, digest, fingerprint)


def verify_chunk(chunk: Chunk) -> VerifiedChunk:
    """Raise IntegrityError unless the signature is valid. The caller decides whether to trust its authority.

    The signature's date is the signer's own claim, so a check would only reject a wrong clock's chunk.
    """
    digest = _compute_list_digest(chunk.entries)
    signer = verify_manifest_signature(chunk.signature, digest, verify_date=False)
    return _identify_chunk(chunk, digest, signer.authority_fingerprint)


def _identify_chunk(chunk: Chunk, digest: str, fingerprint: str) -> VerifiedChunk:
    return VerifiedChunk(compute_digest((digest + fingerprint).encode())[:32], fingerprint, chunk)


def _compute_list_digest(entries: tuple[str, ...]) -> str:
    return compute_digest(_PREFIX + encode_message(Log(entries).reference))


def _compute_endorsement_digest(fingerprint: str) -> str:
    return compute_digest(_ENDORSEMENT_PREFIX + fingerprint.encode())
