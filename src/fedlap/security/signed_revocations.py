"""Chunks of the revocation list that a replica has signed, so that any node can return but not forge them."""

from collections.abc import Sequence
from dataclasses import dataclass

from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.log import Log
from fedlap.protocol.revocation_messages import Chunk
from fedlap.security.certificates import load_certificates
from fedlap.security.manifest_signatures import get_fingerprint, sign_manifest, verify_manifest_signature
from fedlap.security.signing_keys import KeyPair

MAX_CHUNK_LENGTH = 2**13
"""An event loop applies this many entries in a few milliseconds."""
# No manifest starts like this, so neither kind of signature is valid as the other.
_PREFIX = b"fedlap revocations 1\n"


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
        return self.authority_fingerprint in map(get_fingerprint, load_certificates(authorities_pem))


def split_entries(entries: Sequence[str], start: int) -> list[tuple[str, ...]]:
    """Cut `entries[start:]` into full chunks, then powers of two, so that an appended entry changes few."""
    remaining_entries, parts, offset = tuple(entries[start:]), [], 0
    while count := len(remaining_entries) - offset:
        length = min(MAX_CHUNK_LENGTH, 1 << count.bit_length() - 1)
        parts.append(remaining_entries[offset : offset + length])
        offset += length
    return parts


def sign_chunk(key: KeyPair, entries: tuple[str, ...]) -> VerifiedChunk:
    digest = _compute_list_digest(entries)
    fingerprint = get_fingerprint(load_certificates(key.public)[-1])
    return _identify_chunk(Chunk(entries, sign_manifest(key, digest)), digest, fingerprint)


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
