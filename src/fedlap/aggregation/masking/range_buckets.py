"""The buckets of a large update, through which every word enters the range check.

Each value word joins one of SAMPLE_COUNT buckets with a random sign, and the candidates sum the buckets in
place of sampled words. The draws follow from the header's commitment, so a client learns them only after its
words are fixed. See journal/bugs/r6-D6-unsampled-values.md.
"""

import hashlib
import itertools

import numpy as np

from fedlap.aggregation.masking.keystream import SEED_SIZE_BYTES, KeystreamReader
from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_WORD,
    FIRST_VALUE_WORD,
    SAMPLE_COUNT,
    MaskedHeader,
)
from fedlap.codec.kernels import Bytes
from fedlap.codec.ring import Words, add_words, get_word_dtype
from fedlap.codec.sampling import UnsignedWords, add_to_buckets

_CHUNK_WORD_COUNT = 2**16


class BucketSums:
    """Reads the words of an update or of its mask in order, from word 0."""

    def __init__(self, header: MaskedHeader) -> None:
        self._header = header
        self._keystream = KeystreamReader(hashlib.sha256(header.encode()).digest()[SEED_SIZE_BYTES:])
        self._sums = np.zeros(FIRST_VALUE_WORD + SAMPLE_COUNT, np.uint32)
        self._word_count = 0
        self._partial_pair = np.zeros(0, np.uint8)

    def add_words(self, words: Words) -> None:
        leading_words = self._sums[:FIRST_VALUE_WORD][self._word_count :][: words.size]
        leading_words[:] = words[: leading_words.size]
        self._word_count += leading_words.size
        for start in range(leading_words.size, words.size, _CHUNK_WORD_COUNT):
            chunk = words[start : start + _CHUNK_WORD_COUNT]
            draws = np.empty(chunk.size, np.uint16)
            self._keystream.read_bytes(draws.itemsize * self._word_count, draws.view(np.uint8))
            add_to_buckets(self._sums[FIRST_VALUE_WORD:], draws, chunk)
            self._word_count += chunk.size

    def add_packed_words(self, data: Bytes) -> None:
        """`data` may end within a word."""
        ring_bits = self._header.ring_bits
        pair_size_bytes = ring_bits // 4
        chunk_size_bytes = _CHUNK_WORD_COUNT // 2 * pair_size_bytes
        for start in range(0, data.size, chunk_size_bytes):
            chunk = np.concatenate((self._partial_pair, data[start : start + chunk_size_bytes]))
            pair_count = chunk.size // pair_size_bytes
            self._partial_pair = chunk[pair_count * pair_size_bytes :].copy()
            add_words(words := np.zeros(2 * pair_count, get_word_dtype(ring_bits)), chunk, ring_bits)
            self.add_words(words)

    def finish_sums(self) -> UnsignedWords:
        """Return the words before FIRST_VALUE_WORD, and then the buckets.

        The limits grow with the number of values. The statistics are repeated in proportion, so that a
        forger's allowance does not grow.
        """
        repeat_count = (self._header.value_word_count - 1) // SAMPLE_COUNT
        self.add_words(np.tile(self._sums[FIRST_STATISTICS_WORD:FIRST_VALUE_WORD], repeat_count))
        return self._sums


def sum_word_buckets(header: MaskedHeader, words: Words) -> UnsignedWords:
    """Return BucketSums.finish_sums for all `words` of an update or of its mask."""
    (buckets := BucketSums(header)).add_words(words)
    return buckets.finish_sums()


def sum_mask_buckets(header: MaskedHeader, mask_seed: bytes) -> UnsignedWords:
    """Return BucketSums.finish_sums for the mask of `mask_seed`, without holding the whole mask."""
    buckets, keystream = BucketSums(header), KeystreamReader(mask_seed)
    word_count = FIRST_VALUE_WORD + header.value_word_count
    # The second read starts near the stream's start, from where KeystreamReader is fastest.
    bounds = (0, *range(FIRST_VALUE_WORD, word_count, _CHUNK_WORD_COUNT), word_count)
    buffer = np.empty(_CHUNK_WORD_COUNT, get_word_dtype(header.ring_bits))
    for start, stop in itertools.pairwise(bounds):
        words = buffer[: stop - start]
        keystream.read_bytes(words.itemsize * start, words.view(np.uint8))
        buckets.add_words(words)
    return buckets.finish_sums()
