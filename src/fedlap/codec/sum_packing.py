"""Lossless bit packing of int64 sums, for the traffic between aggregators.

The sums of one quantiser group share their terms' trailing zero bits and have similar magnitudes, so each
group has its own shift and width. The 64-bit words hold one (shift, width) pair of bytes per group, then
each group's values in two's complement from a word boundary, then one word of padding.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.groups import GROUP_PARAMETERS
from fedlap.codec.kernels import (
    Buffer,
    Integers,
    compile_inline,
    compile_kernel,
    count_leading_zeros,
    count_trailing_zeros,
    view_read_only,
)
from fedlap.protocol.errors import InvalidInputError

_Words = NDArray[np.uint64]
_WORD_SIZE_BYTES = 8
_GROUPS_PER_WORD = 4


def _count_descriptor_words(value_count: int) -> int:
    return -(-value_count // (GROUP_PARAMETERS * _GROUPS_PER_WORD))


def compute_max_packed_size(value_count: int) -> int:
    return _WORD_SIZE_BYTES * (_count_descriptor_words(value_count) + value_count + 1)


@compile_inline
def _measure_group(values: Integers) -> Any:
    """Return the trailing zero bits that `values` share, and the signed width of the remaining bits."""
    set_bits = magnitude_bits = np.int64(0)
    for index in range(values.size):
        value = values[np.uint64(index)]
        set_bits |= value
        magnitude_bits |= value ^ (value >> 63)
    shift = count_trailing_zeros(set_bits) if set_bits else 0
    return np.uint64(shift), np.uint64(65 - count_leading_zeros(magnitude_bits >> shift))


@compile_kernel
def _pack_groups(sums: Integers, words: _Words, descriptor_word_count: int) -> int:
    """Fill `words`, and return how many are used."""
    descriptors = words.view(np.uint8)
    words[:descriptor_word_count] = 0
    position = np.uint64(descriptor_word_count)
    for start in range(0, sums.size, GROUP_PARAMETERS):
        values = sums[start : start + GROUP_PARAMETERS]
        shift, width = _measure_group(values)
        descriptor_offset = 2 * (start // GROUP_PARAMETERS)
        descriptors[descriptor_offset], descriptors[descriptor_offset + 1] = shift, width
        mask = ~np.uint64(0) >> (np.uint64(64) - width)
        word = bit_count = np.uint64(0)
        for index in range(values.size):
            code = (np.uint64(values[np.uint64(index)]) >> shift) & mask
            word |= code << bit_count
            words[position] = word
            # Two shifts, because one by 64 is undefined.
            carry = code >> np.uint64(1) >> (np.uint64(63) - bit_count)
            bit_count += width
            word = carry if bit_count >= 64 else word
            position += bit_count >> np.uint64(6)
            bit_count &= np.uint64(63)
        words[position] = word
        position += np.uint64(bit_count > 0)
    words[position] = 0
    return int(position) + 1


@compile_kernel
def _add_groups(sums: Integers, words: _Words, descriptor_word_count: int) -> bool:
    """Return False if `words` is malformed."""
    descriptors = words.view(np.uint8)
    position = descriptor_word_count
    for start in range(0, sums.size, GROUP_PARAMETERS):
        values = sums[start : start + GROUP_PARAMETERS]
        descriptor_offset = 2 * (start // GROUP_PARAMETERS)
        shift, width = np.int64(descriptors[descriptor_offset]), np.int64(descriptors[descriptor_offset + 1])
        stop_position = position + int((values.size * width + 63) // 64)
        if width == 0 or shift + width > 64 or stop_position >= words.size:
            return False
        for index in range(values.size):
            bit_offset = np.uint64(64 * position + index * width)
            word_index, skipped_bits = bit_offset >> np.uint64(6), bit_offset & np.uint64(63)
            carry = words[word_index + np.uint64(1)] << np.uint64(1) << (np.uint64(63) - skipped_bits)
            code = np.int64((words[word_index] >> skipped_bits) | carry)
            values[np.uint64(index)] += code << (64 - width) >> (64 - width) << shift
        position = stop_position
    return bool(position + 1 == words.size)


def pack_sums(sums: Integers, header_size_bytes: int = 0) -> memoryview:
    """Return the packed `sums`, preceded by `header_size_bytes` (at most 8) for the caller to fill."""
    words = np.empty(1 + compute_max_packed_size(sums.size) // _WORD_SIZE_BYTES, np.uint64)
    word_count = _pack_groups(view_read_only(sums, np.int64), words[1:], _count_descriptor_words(sums.size))
    return words[: 1 + word_count].data.cast("B")[_WORD_SIZE_BYTES - header_size_bytes :]


def add_packed_sums(sums: Integers, packed: Buffer) -> None:
    """Add `packed` to the flat array `sums`. After an InvalidInputError, `sums` is undefined."""
    descriptor_word_count = _count_descriptor_words(sums.size)
    word_count, excess_bytes = divmod(len(packed), _WORD_SIZE_BYTES)
    if not excess_bytes and word_count > descriptor_word_count:
        words = view_read_only(np.require(np.frombuffer(packed, np.uint64), requirements="A"), np.uint64)
        if _add_groups(sums, words, descriptor_word_count):
            return
    raise InvalidInputError(f"{len(packed)} bytes are not a packing of {sums.size} sums")
