"""The candidate sums of a committed update, which make the range check's verdict independent of its values.

The header's commitment fixes CANDIDATE_COUNT candidates for each sum of the range check. The client ensures
that every selection of them passes, and appends a tag for each. The aggregator's seed, which the client does
not know, selects one per sum, and the key holders accept no sum without its tag.
See journal/bugs/E2-range-verdict.md.
"""

import hashlib

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from fedlap.aggregation.masking.keystream import SEED_SIZE_BYTES, derive_seed, generate_words, sample_words
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    CANDIDATE_COUNT,
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_SUM,
    FIRST_VALUE_WORD,
    SAMPLE_COUNT,
    TAG_SIZE_BYTES,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_buckets import sum_word_buckets
from fedlap.codec.kernels import Buffer
from fedlap.codec.ring import Words, add_words, centre_words
from fedlap.codec.sampling import UnsignedWords, add_candidate_samples, combine_draws
from fedlap.protocol.privacy import SUM_GROUP_SIZE

DRAW_COUNT = SAMPLE_COUNT + FIRST_VALUE_SUM - FIRST_STATISTICS_SUM
"""One draw for each sample, then one for each statistics word."""
_TAGGED_BLOCK = np.dtype([("index", "u1"), ("candidate", "u1"), ("sum", "<u4"), ("padding", "V10")])


def select_candidates(seed: bytes) -> NDArray[np.uint8]:
    """Return the candidate of each sum that the aggregator's `seed` selects.

    A group's sums share one, because independent ones would double the worst total of an honest client.
    """
    draws: NDArray[np.uint8] = generate_words(seed, 0, BLINDING_WORD_COUNT // SUM_GROUP_SIZE, np.uint8)
    return np.repeat(draws % np.uint8(CANDIDATE_COUNT), SUM_GROUP_SIZE)


def _derive_draw_seed(header: MaskedHeader) -> bytes:
    return hashlib.sha256(header.encode()).digest()[:SEED_SIZE_BYTES]


def draw_selected_candidates(header: MaskedHeader, seed: bytes, start: int, stop: int) -> UnsignedWords:
    """Return the draws [start, stop) of the candidates that `seed` selects."""
    draw_seed = _derive_draw_seed(header)
    sum_draws = generate_words(draw_seed, start, stop - start, "<u4")
    offsets = (select_candidates(seed).astype(np.int64) + 1) * DRAW_COUNT
    indices = offsets.take(sum_draws % BLINDING_WORD_COUNT) + np.arange(start, stop)
    draws = sample_words(draw_seed, indices, "<u4")
    return combine_draws(sum_draws, draws, SAMPLE_COUNT - start, header.has_buckets)


def compute_candidate_sums(
    header: MaskedHeader, packed_words: Buffer, masks: Words
) -> tuple[UnsignedWords, Words]:
    """Return the masked sums and the unmasked, blinded ones, each with one row per candidate."""
    ring_bits, draw_seed = header.ring_bits, _derive_draw_seed(header)
    words = np.zeros_like(masks)
    add_words(words, packed_words, ring_bits, 1)
    if header.has_buckets:
        words, masks = sum_word_buckets(header, words), sum_word_buckets(header, masks)
    draws = generate_words(draw_seed, 0, (CANDIDATE_COUNT + 1) * DRAW_COUNT, "<u4").reshape(-1, DRAW_COUNT)
    sums = np.zeros((CANDIDATE_COUNT, 2 * BLINDING_WORD_COUNT, 2), np.uint32)
    sums[:, :BLINDING_WORD_COUNT] = np.stack((words[:BLINDING_WORD_COUNT], masks[:BLINDING_WORD_COUNT]), 1)
    add_candidate_samples(sums, draws, words, masks, FIRST_VALUE_WORD, SAMPLE_COUNT, header.has_buckets)
    masked_sums, mask_sums = np.moveaxis(sums[:, :BLINDING_WORD_COUNT], 2, 0) & np.uint32(2**ring_bits - 1)
    return masked_sums, centre_words(masked_sums - mask_sums, ring_bits)


def derive_tag_key(mask_seed: bytes) -> bytes:
    return derive_seed(mask_seed, b"range tags")


def compute_tags(tag_key: bytes, candidates: NDArray[np.uint8], masked_sums: UnsignedWords) -> bytes:
    """Return the tags of rows of sums. On messages of one block, AES is a pseudorandom function."""
    blocks = np.zeros(masked_sums.shape, _TAGGED_BLOCK)
    blocks["index"], blocks["candidate"], blocks["sum"] = range(BLINDING_WORD_COUNT), candidates, masked_sums
    ciphertext = Cipher(algorithms.AES(tag_key), modes.ECB()).encryptor().update(blocks.tobytes())
    return np.frombuffer(ciphertext, np.uint8).reshape(blocks.size, -1)[:, :TAG_SIZE_BYTES].tobytes()


def compute_tag_table(mask_seed: bytes, masked_sums: UnsignedWords) -> bytes:
    """Return the last bytes of an update, from the masked sums of compute_candidate_sums."""
    candidates = np.arange(CANDIDATE_COUNT, dtype=np.uint8)[:, None]
    return compute_tags(derive_tag_key(mask_seed), candidates, masked_sums)


def select_tags(tag_table: Buffer, seed: bytes) -> bytes:
    """Return the tags of the candidates that `seed` selects."""
    tags = np.frombuffer(tag_table, np.uint8).reshape(CANDIDATE_COUNT, BLINDING_WORD_COUNT, TAG_SIZE_BYTES)
    return tags[select_candidates(seed), np.arange(BLINDING_WORD_COUNT)].tobytes()
