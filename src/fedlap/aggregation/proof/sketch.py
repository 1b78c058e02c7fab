"""A linear sketch of words modulo 2**ring_bits, which preserves their L2 norm.

The words are cut into rows, and each row is padded with zeros to BUCKET_COUNT. Each repetition adds every row
to its buckets with a random cyclic shift, and every word with a random sign.

BUCKET_COUNT is prime and exceeds the length of a row. A sign has no effect on 2**(ring_bits - 1), so without
the padding, two rows of that value would cancel under every challenge.

A negative sign complements the word, which gives -word - 1. That offset depends only on the challenge, so the
sketch of the masked words minus that of the mask is linear in the update.
"""

import numpy as np

from fedlap.aggregation.masking.keystream import KeystreamReader
from fedlap.codec.kernels import BytesLike, view_bytes
from fedlap.codec.ring import Words, get_word_dtype
from fedlap.codec.sketch_kernel import (
    BUCKET_COUNT,
    GROUP_ROW_COUNT,
    PADDED_BUCKET_COUNT,
    ROW_WORD_COUNT,
    add_row_group,
)

REPETITION_COUNT = 8
GROUP_WORD_COUNT = GROUP_ROW_COUNT * ROW_WORD_COUNT
_SHIFTS_SIZE_BYTES = 4 * REPETITION_COUNT * GROUP_ROW_COUNT
_DRAWS_SIZE_BYTES = _SHIFTS_SIZE_BYTES + 2 * REPETITION_COUNT * PADDED_BUCKET_COUNT


class Sketch:
    """Reads packed words of `bits` bits in order, in pieces of any size. Whole groups are not copied."""

    def __init__(self, challenge: bytes, bits: int) -> None:
        self._keystream = KeystreamReader(challenge)
        self._bits = bits
        self._group_size_bytes = GROUP_WORD_COUNT * bits // 8
        self._sums = np.zeros((REPETITION_COUNT, PADDED_BUCKET_COUNT), get_word_dtype(bits))
        self._pending_bytes: memoryview | None = None
        self._pending_size_bytes = 0

    def feed(self, data: BytesLike) -> None:
        remaining = memoryview(data).cast("B")
        while remaining:
            start, stop = (
                self._pending_size_bytes,
                min(self._pending_size_bytes + len(remaining), self._group_size_bytes),
            )
            piece, remaining = remaining[: stop - start], remaining[stop - start :]
            if len(piece) == self._group_size_bytes:
                self._add_group(piece)
                continue
            if self._pending_bytes is None:
                self._pending_bytes = np.empty(self._group_size_bytes, np.uint8).data
            self._pending_bytes[start:stop], self._pending_size_bytes = piece, stop % self._group_size_bytes
            if not self._pending_size_bytes:
                self._add_group(self._pending_bytes)

    def finish_sums(self) -> Words:
        """Return the buckets of each repetition in turn. Only their low `bits` bits have a meaning."""
        self.feed(bytes(-self._pending_size_bytes % self._group_size_bytes))
        return self._sums[:, :BUCKET_COUNT].reshape(-1)

    def _add_group(self, packed: memoryview) -> None:
        draws = self._keystream.fill_array(np.empty(_DRAWS_SIZE_BYTES, np.uint8))
        shifts = draws[:_SHIFTS_SIZE_BYTES].view("<u4").reshape(REPETITION_COUNT, -1)
        signs = draws[_SHIFTS_SIZE_BYTES:].view("<u2").reshape(REPETITION_COUNT, -1)
        add_row_group(self._sums, view_bytes(packed), self._bits, shifts, signs)
