"""Integers modulo 2**bits: little-endian bit packing, and addition.

Arithmetic wraps in the next wider word type. Only the low `bits` bits of a word have a meaning.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.kernels import (
    Bits,
    Buffer,
    Bytes,
    Floats,
    add_packed_lanes,
    compile_kernel,
    get_address,
    store_int64,
    view_bytes,
)

Words = NDArray[Any]
_LANE_COUNT = 32


def get_word_dtype(bits: int) -> np.dtype[Any]:
    return np.dtype("<u2" if bits <= 16 else "<u4")


def centre_words(words: Words, bits: int) -> Words:
    """Return the residues of `words` from -2**(bits - 1) to 2**(bits - 1) - 1, in the signed type."""
    unused_bits = 8 * words.itemsize - bits
    centred: Words = (words << unused_bits).view(f"<i{words.itemsize}") >> unused_bits
    return centred


@compile_kernel
def add_rounded_levels(
    words: Words, values: Floats, draws: Bits, scale: np.float32, limit: np.float32
) -> int:
    """Round `values` times `scale` without bias, and add them to `words`. Return the sum of their squares."""
    square_sum = np.int64(0)
    for index in range(words.size):
        position = np.uint64(index)
        offset = (np.float32(draws[position]) + np.float32(0.5)) * np.float32(2**-16)
        level = np.int32(min(max(np.floor(values[position] * scale + offset), -limit), limit))
        words[position] += level
        square_sum += np.int64(level) * np.int64(level)
    return int(square_sum)


@compile_kernel
def _pack_pairs(words: Words, bits: int, output: Bytes) -> None:
    """Each store also writes up to 5 bytes of the next pair."""
    address, mask = get_address(output), (1 << bits) - 1
    for pair in range(words.size // 2):
        low, high = np.int64(words[np.uint64(2 * pair)]), np.int64(words[np.uint64(2 * pair + 1)])
        store_int64(address, pair * (bits // 4), low & mask | (high & mask) << bits)


def pack_words(words: Words, bits: int) -> bytes:
    """Pack a flat array of an even number of words."""
    if bits == 8 * words.itemsize:
        return words.tobytes()
    size_bytes = words.size * bits // 8
    output = np.empty(size_bytes + 8, np.uint8)
    _pack_pairs(words, bits, output)
    return output[:size_bytes].tobytes()


@compile_kernel
def add_packed_words(sums: Words, packed: Bytes, bits: int, sign: Any) -> None:
    vector_stop = sums.size - sums.size % _LANE_COUNT
    for index in range(0, vector_stop, _LANE_COUNT):
        if bits == 12:
            add_packed_lanes(sums, packed, index, sign, 12, _LANE_COUNT)
        elif bits == 16:
            add_packed_lanes(sums, packed, index, sign, 16, _LANE_COUNT)
        elif bits == 20:
            add_packed_lanes(sums, packed, index, sign, 20, _LANE_COUNT)
        elif bits == 24:
            add_packed_lanes(sums, packed, index, sign, 24, _LANE_COUNT)
        else:
            add_packed_lanes(sums, packed, index, sign, 32, _LANE_COUNT)
    for index in range(vector_stop, sums.size):
        first_byte, code = index * bits >> 3, np.int64(0)
        for byte in range((bits + 7) // 8):
            code |= np.int64(packed[first_byte + byte]) << 8 * byte
        sums[index] += sign * (code >> (index * bits & 7) & (1 << bits) - 1)


def add_words(sums: Words, packed: Buffer, bits: int, sign: int = 1) -> None:
    """Add `sign`, 1 or -1, times the leading words of `packed` to `sums`, whose size is even."""
    array = view_bytes(packed)
    if sums.size % 2 or sums.size * bits > 8 * array.size:
        raise ValueError(f"{array.size} packed bytes do not cover {sums.size} sums in pairs")
    add_packed_words(sums, array, bits, sign)


def unpack_words(packed: Buffer, count: int, bits: int) -> Words:
    """Return the leading `count` words of `packed`. `count` is even."""
    add_words(words := np.zeros(count, get_word_dtype(bits)), packed, bits)
    words &= 2**bits - 1
    return words
