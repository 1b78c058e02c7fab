"""Gives the garbage collector the envelope batches that it does not own, because they hold mask seeds.

Releases before 0.5.0 recorded no ownership, and a move to another disk invalidates it.
"""

import contextlib
import time

from fedlap.replication.storage.owned_blobs import OwnedBlobStore

# A batch is a JSON array, and its first envelope has this field within the prefix.
_SEED_FIELD = b'"mask_seed":'
_PREFIX_SIZE_BYTES = 4096


def adopt_envelope_batches(blobs: OwnedBlobStore) -> None:
    """Call it at the start, after which a batch that the record does not reference is deleted. It blocks."""
    for digest in blobs.list_digests():
        if _is_envelope_batch(blobs, digest):
            blobs.adopt_blobs([digest])
            blobs.write_times[digest] = time.monotonic()


def _is_envelope_batch(blobs: OwnedBlobStore, digest: str) -> bool:
    with contextlib.suppress(OSError), blobs.get_path(digest).open("rb") as file:
        prefix = file.read(_PREFIX_SIZE_BYTES)
        return prefix.startswith(b"[{") and _SEED_FIELD in prefix
    return False
