"""The tree hash of an update. One pass gives its digest, its commitment and a checksum for each leaf.

The leaves depend only on the update's size, so they can be hashed in any order. See docs/formats.md.
"""

from typing import NamedTuple

from blake3 import blake3

from fedlap.aggregation.masking.masked_format import PREFIX_SIZE_BYTES
from fedlap.aggregation.proof.norm_proof import PROOF_SIZE_BYTES
from fedlap.codec.kernels import Buffer, view_bytes

LEAF_SIZE_BYTES = 2**17


class UpdateHash(NamedTuple):
    digest: str
    """Of all leaves. It names the update."""
    commitment: str
    """Of the leaves between the prefix and the proof, both of which depend on it."""


class Leaf(NamedTuple):
    """The bytes [start, stop) of an update."""

    start: int
    stop: int
    checksum: bytes


class UpdateHasher:
    """Hashes the `size_bytes` bytes of one update, in order."""

    def __init__(self, size_bytes: int) -> None:
        self.leaves: list[Leaf] = []
        """They cover the bytes that were fed, so the last one may be incomplete."""
        self._size_bytes = size_bytes
        self._words = range(PREFIX_SIZE_BYTES, size_bytes - PROOF_SIZE_BYTES)
        stops = {*range(0, size_bytes, LEAF_SIZE_BYTES), self._words.start, self._words.stop, size_bytes}
        self._leaf_stops = iter(sorted(stop for stop in stops if 0 < stop <= size_bytes))
        self._leaf_range = 0, next(self._leaf_stops, 0)
        self._offset = 0
        self._leaf_hash = blake3()

    def feed(self, data: Buffer) -> None:
        remaining = view_bytes(data).data
        if self._offset + len(remaining) > self._size_bytes:
            raise ValueError(f"the data exceeds size_bytes = {self._size_bytes}")
        while remaining:
            start, stop = self._leaf_range
            part, remaining = remaining[: stop - self._offset], remaining[stop - self._offset :]
            if self._offset > start:
                self.leaves.pop()
            self._offset += len(part)
            self.leaves.append(Leaf(start, self._offset, self._leaf_hash.update(part).digest()))
            if self._offset == stop:
                self._leaf_hash.reset()
                self._leaf_range = stop, next(self._leaf_stops, stop)

    def finish(self) -> UpdateHash:
        if self._offset < self._size_bytes:
            raise ValueError(f"only {self._offset} of {self._size_bytes} bytes were fed")
        word_leaves = [leaf for leaf in self.leaves if leaf.start in self._words]
        return UpdateHash(_compute_root(self.leaves), _compute_root(word_leaves))


def _compute_root(leaves: list[Leaf]) -> str:
    return blake3(b"".join(leaf.checksum for leaf in leaves)).hexdigest()


def hash_update(payload: Buffer) -> UpdateHash:
    hasher = UpdateHasher(len(payload))
    hasher.feed(payload)
    return hasher.finish()
