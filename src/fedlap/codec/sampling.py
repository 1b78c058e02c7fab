"""Kernels of the range check: random signed sums of the words of a ring.

Sample i lies in the i-th of `sample_count` equal strata, so the samples of a range of bytes are consecutive.
Each sample has one random 32-bit draw: its low byte gives the sign and the sum, and the rest the position.
"""

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.kernels import Bits, Bytes, Integers, compile_kernel

UnsignedWords = NDArray[np.uint32]
SKIP_BIT = 32
"""There are 32 sums. A draw with this bit adds to the upper half of an array of 64, which is discarded."""


@compile_kernel
def locate_samples(draws: UnsignedWords, first_sample: int, sample_count: int, word_count: int) -> Integers:
    """Return the word index of each sample from `first_sample`."""
    indices = np.empty(draws.size, np.int64)
    scale = word_count / sample_count
    for position in range(draws.size):
        fraction = np.float64(draws[position] >> 8) * 2.0**-24
        indices[position] = min(int((first_sample + position + fraction) * scale), word_count - 1)
    return indices


@compile_kernel
def gather_word_parts(data: Bytes, offset: int, indices: Integers, bits: int) -> UnsignedWords:
    """Return the packed words at `indices`, of which `data` holds the bytes from `offset`.

    Other bytes count as zero, so the results for the pieces of a stream add up to the words.
    """
    words = np.empty(indices.size, np.uint32)
    for position in range(indices.size):
        first_bit, code = indices[position] * bits, 0
        start = (first_bit >> 3) - offset
        for index in range(max(start, 0), min((first_bit + bits + 7 >> 3) - offset, data.size)):
            code |= np.int64(data[index]) << 8 * (index - start)
        words[position] = code >> (first_bit & 7) & (1 << bits) - 1
    return words


@compile_kernel
def add_samples(sums: UnsignedWords, draws: UnsignedWords, words: UnsignedWords) -> None:
    """Add each word, with its sign, to its sum. The size of `sums` is a power of two up to 128."""
    for position in range(min(draws.size, words.size)):
        sign = np.int64(draws[position] >> 6 & 2) - 1
        sums[draws[position] & sums.size - 1] += sign * np.int64(words[position])


@compile_kernel
def add_piece_samples(
    sums: UnsignedWords,
    draws: UnsignedWords,
    data: Bytes,
    offset: int,
    first_value_word: int,
    word_count: int,
    bits: int,
) -> None:
    """Add the part of each sample that lies in `data`, the bytes of the packed words from `offset`."""
    # Margins of one word and one sample cover every sample that has a byte in `data`.
    first_word = 8 * offset // bits - first_value_word - 1
    stop_word = 8 * (offset + data.size) // bits - first_value_word + 2
    start = max(first_word * draws.size // word_count - 1, 0)
    piece_draws = draws[start : max(stop_word * draws.size // word_count + 2, 0)]
    indices = locate_samples(piece_draws, start, draws.size, word_count) + first_value_word
    add_samples(sums, piece_draws, gather_word_parts(data, offset, indices, bits))


@compile_kernel
def add_to_buckets(buckets: UnsignedWords, draws: Bits, words: Bits | UnsignedWords) -> None:
    """Add each word to a bucket. Bit 0 of its 16-bit draw gives the sign, and the other bits the bucket."""
    for position in range(min(draws.size, words.size)):
        draw = np.int64(draws[position])
        sign, bucket_index = 2 * (draw & 1) - 1, np.uint64((draw >> 1) * buckets.size >> 15)
        buckets[bucket_index] += sign * np.int64(words[position])


@compile_kernel
def combine_draws(
    sum_draws: UnsignedWords, draws: UnsignedWords, sample_count: int, has_buckets: bool
) -> UnsignedWords:
    """Return `draws` with the sums of `sum_draws`. Of the first `sample_count`, 1 in 32 gets SKIP_BIT.

    A client can search for `sum_draws` that give each sum an even number of samples. Skipping undoes that.
    If `has_buckets`, nothing is skipped: `sum_draws` give the group of four, and `draws` the sum within it.
    """
    combined = np.empty(draws.size, np.uint32)
    if has_buckets:
        for position in range(draws.size):
            group_bits = sum_draws[position] & SKIP_BIT - 4
            combined[position] = np.int64(draws[position]) & (-2 * SKIP_BIT | 3) | group_bits
        return combined
    for position in range(draws.size):
        draw = np.int64(draws[position])
        is_skipped = position < sample_count and draw & SKIP_BIT - 1 == 0
        combined[position] = draw & -2 * SKIP_BIT | sum_draws[position] & SKIP_BIT - 1 | is_skipped * SKIP_BIT
    return combined


@compile_kernel
def add_candidate_samples(
    sums: UnsignedWords,
    draws: UnsignedWords,
    words: Bits | UnsignedWords,
    masks: Bits | UnsignedWords,
    first_value_word: int,
    sample_count: int,
    has_buckets: bool,
) -> None:
    """Add to sums[c, :, 0] the samples of `words` for row c + 1 of `draws`, and to sums[c, :, 1] of `masks`.

    Row 0 chooses the sums. The draws after `sample_count` take the last words before `first_value_word`.
    One call serves all candidates, because each call waits for the interpreter lock.
    """
    draw_count = draws.shape[1]
    for candidate in range(sums.shape[0]):
        combined = combine_draws(draws[0], draws[candidate + 1], sample_count, has_buckets)
        indices = locate_samples(combined, 0, sample_count, words.size - first_value_word)
        for position in range(sample_count, draw_count):
            indices[position] = position - draw_count
        candidate_sums = sums[candidate]
        for position in range(draw_count):
            draw, index = np.int64(combined[position]), np.uint64(first_value_word + indices[position])
            sign, sum_index = (draw >> 6 & 2) - 1, np.uint64(draw & 2 * SKIP_BIT - 1)
            candidate_sums[sum_index, 0] += sign * np.int64(words[index])
            candidate_sums[sum_index, 1] += sign * np.int64(masks[index])
