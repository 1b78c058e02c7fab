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
    compile_inline,
    compile_kernel,
    get_address,
    load_uint8,
    load_uint16,
    load_uint32,
    store_int64,
    view_bytes,
)

Words = NDArray[Any]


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


@compile_inline
def _load_pair(address: int, pair: int, bits: int) -> tuple[Any, Any]:
    """Return two words, with arbitrary bits above `bits`. Byte loads at a constant stride vectorise."""
    offset, word_bytes = pair * (bits // 4), (bits + 7) // 8
    low = high = np.uint32(0)
    for byte in range(word_bytes):
        low = np.uint32(low | load_uint8(address, offset + byte) << 8 * byte)
        high = np.uint32(high | load_uint8(address, offset + bits // 8 + byte) << 8 * byte)
    return low, np.uint32(high >> bits % 8)


@compile_inline
def _add_pairs(sums: Words, address: int, bits: int, sign: int) -> None:
    factor = np.int16(sign)
    if bits in (16, 32):
        for index in range(sums.size):
            word = load_uint16(address, 2 * index) if bits == 16 else load_uint32(address, 4 * index)
            sums[np.uint64(index)] += factor * word
    else:
        for pair in range(sums.size // 2):
            low, high = _load_pair(address, pair, bits)
            sums[np.uint64(2 * pair)] += factor * low
            sums[np.uint64(2 * pair + 1)] += factor * high


@compile_kernel
def add_packed_words(sums: Words, packed: Bytes, bits: int, sign: Any) -> None:
    # A constant width lets the loops vectorise.
    address = get_address(packed)
    if bits == 12:
        _add_pairs(sums, address, 12, sign)
    elif bits == 16:
        _add_pairs(sums, address, 16, sign)
    elif bits == 20:
        _add_pairs(sums, address, 20, sign)
    elif bits == 24:
        _add_pairs(sums, address, 24, sign)
    else:
        _add_pairs(sums, address, 32, sign)


def add_words(sums: Words, packed: Buffer, bits: int, sign: int = 1) -> None:
    """Add `sign` times the leading words of `packed` to `sums`, whose size is even."""
    array = view_bytes(packed)
    if sums.size % 2 or sums.size * bits > 8 * array.size:
        raise ValueError(f"{array.size} packed bytes do not cover {sums.size} sums in pairs")
    add_packed_words(sums, array, bits, sign)


def unpack_words(packed: Buffer, count: int, bits: int) -> Words:
    """Return the leading `count` words of `packed`. `count` is even."""
    add_words(words := np.zeros(count, get_word_dtype(bits)), packed, bits)
    words &= 2**bits - 1
    return words
