"""The kernel of aggregation/proof/sketch.py. It adds one group of rows to a sketch."""

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.kernels import Bits, Bytes, add_signed_rows, compile_kernel
from fedlap.codec.ring import Words, add_packed_words

ROW_WORD_COUNT = 4096
BUCKET_COUNT = 4159
GROUP_ROW_COUNT = 16
"""One uint16 holds the signs of a bucket's words in a group."""
_LANE_COUNT = 32
PADDED_BUCKET_COUNT = BUCKET_COUNT + 1
"""A multiple of _LANE_COUNT. The last bucket is discarded."""


@compile_kernel
def add_row_group(sums: Words, packed: Bytes, bits: int, shifts: NDArray[np.uint32], signs: Bits) -> None:
    """Add the rows of `packed` to `sums`. `sums`, `shifts` and `signs` have one row per repetition."""
    # Each padded row is stored twice, so that a cyclic shift is a slice.
    row_stride, row_size_bytes = 2 * PADDED_BUCKET_COUNT, ROW_WORD_COUNT * bits // 8
    rows, offsets = np.empty(GROUP_ROW_COUNT * row_stride, sums.dtype), np.empty(GROUP_ROW_COUNT, np.int64)
    for row in range(GROUP_ROW_COUNT):
        first, second = rows[row * row_stride :][:BUCKET_COUNT], rows[row * row_stride + BUCKET_COUNT :]
        first[:] = 0
        add_packed_words(first[:ROW_WORD_COUNT], packed[row * row_size_bytes :], bits, np.int64(1))
        for index in range(BUCKET_COUNT):
            second[index] = first[index]
    for repetition in range(sums.shape[0]):
        for row in range(GROUP_ROW_COUNT):
            offsets[row] = row * row_stride + (np.int64(shifts[repetition, row]) * BUCKET_COUNT >> 32)
        repetition_sums, repetition_signs = sums[repetition], signs[repetition]
        for index in range(0, PADDED_BUCKET_COUNT, _LANE_COUNT):
            add_signed_rows(repetition_sums, index, repetition_signs, rows, offsets, _LANE_COUNT)
