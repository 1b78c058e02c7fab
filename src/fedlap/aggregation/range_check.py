"""The range check, which bounds the RMS of a masked update without showing the update to anyone.

The aggregator computes random sums of the masked words at positions that the client cannot predict. The key
holders compute the same sums of the mask, and judge the differences. The client has blinded each sum
with noise, so that they tell the key holders next to nothing. See journal/range-check.md.
"""

import hmac
import math
from dataclasses import dataclass

import numpy as np

from fedlap.aggregation.keystream import SEED_SIZE_BYTES, generate_words, sample_words
from fedlap.aggregation.masked_format import (
    BLINDING_WORD_COUNT,
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_WORD,
    PREFIX_SIZE_BYTES,
    MaskedHeader,
    compute_check_digest,
)
from fedlap.codec.kernels import Buffer, Integers, view_bytes
from fedlap.codec.ring import Words, centre_words, get_word_dtype
from fedlap.codec.sampling import UnsignedWords, add_samples, gather_word_parts, locate_samples
from fedlap.protocol.key_holder_messages import RangeQuery, UploadHint
from fedlap.protocol.privacy import MaskingParameters

# Each sample joins a random sum. With a fixed, even number in each, an update with every word at half the
# ring would pass, and with a fixed position, a client could confine its harm to one sum.
_MEAN_SAMPLES_PER_SUM = 1024 * 2 / 3
SAMPLE_COUNT = int(BLINDING_WORD_COUNT * _MEAN_SAMPLES_PER_SUM)
_WINDOW_SAMPLES = 2048
_LEADING_INDICES = np.arange(FIRST_VALUE_WORD)
_SUM_DEVIATION = math.sqrt(_MEAN_SAMPLES_PER_SUM)
# The blinding's deviation over a sum's. What the sums tell the key holders adds up over a client's rounds, as
# what the released sums tell the operator does. So it follows the noise.
_MIN_BLINDING_FACTOR = 1.5
_BLINDING_PER_NOISE_MULTIPLIER = 3
# The quantile of chi-squared with 32 degrees of freedom, over 32, that an honest update exceeds once in 1e7.
_TOLERANCE = 2.88
# In a tighter ring, the sums of random bytes look like honest ones.
_MIN_HALF_RING_DEVIATIONS = 5.44


def compute_blinding_deviation(masking: MaskingParameters) -> float:
    factor = max(_BLINDING_PER_NOISE_MULTIPLIER * masking.noise_multiplier, _MIN_BLINDING_FACTOR)
    return factor * _SUM_DEVIATION * masking.clip_level


def _compute_blinded_deviation(masking: MaskingParameters) -> float:
    return math.hypot(_SUM_DEVIATION * masking.clip_level, compute_blinding_deviation(masking))


def compute_min_half_ring(masking: MaskingParameters) -> float:
    return _MIN_HALF_RING_DEVIATIONS * _compute_blinded_deviation(masking)


def compute_max_statistics_norm(masking: MaskingParameters) -> float:
    """Return the L2 norm of forged statistics words that pass half of the time if nothing is blinded."""
    return math.sqrt(_TOLERANCE * BLINDING_WORD_COUNT) * _compute_blinded_deviation(masking)


@dataclass(frozen=True, slots=True)
class MaskSample:
    """What the key holders can compute of a check before the upload is complete."""

    ring_bits: int
    sums: UnsignedWords
    check_digest: str

    def unmask_query(self, query: RangeQuery) -> tuple[Words, bool]:
        """Return all that `query` tells the key holders: the blinded sums, and if the check words are 0."""
        sums = centre_words(np.frombuffer(query.sums, "<u4") - self.sums, self.ring_bits)
        return sums, query.check_digest == self.check_digest

    def is_in_range(self, query: RangeQuery, masking: MaskingParameters) -> bool:
        """Answers to several queries about one envelope would decrypt it."""
        sums, has_zero_check_words = self.unmask_query(query)
        scores = sums / _compute_blinded_deviation(masking)
        return has_zero_check_words and bool(scores @ scores <= _TOLERANCE * scores.size)


def draw_samples(header: MaskedHeader, seed: bytes, start: int, stop: int) -> tuple[UnsignedWords, Integers]:
    draws = generate_words(seed, start, stop - start, "<u4")
    indices = locate_samples(draws, start, SAMPLE_COUNT, header.value_word_count)
    indices += FIRST_VALUE_WORD
    return draws, indices


def _finish_sums(
    sums: UnsignedWords, leading_words: UnsignedWords, seed: bytes, ring_bits: int
) -> tuple[UnsignedWords, str]:
    """Return the sums with the blinding values and every statistics word, and the check words' digest."""
    blinding, summed_words = np.split(leading_words, [BLINDING_WORD_COUNT])
    sums, statistics = sums + blinding, summed_words[FIRST_STATISTICS_SUM:]
    add_samples(sums, generate_words(seed, SAMPLE_COUNT, statistics.size, "<u4"), statistics)
    return sums & np.uint32(2**ring_bits - 1), compute_check_digest(summed_words, ring_bits)


class RangeSampler:
    """The aggregator's half. It reads a validated payload as it arrives.

    All aggregators have the same `sample_key`, which no client knows. They then send the same query about an
    update, whereas two different ones would show the key holders a difference without blinding.
    """

    def __init__(self, sample_key: bytes) -> None:
        self._sample_key = sample_key
        self.hint: UploadHint | None = None
        """Set once the prefix has arrived. The client must never learn its seed."""
        self._prefix = b""
        self._offset = 0
        self._window: tuple[int, UnsignedWords, Integers] | None = None
        self._sums = np.zeros(BLINDING_WORD_COUNT, np.uint32)
        self._leading_words = np.zeros(FIRST_VALUE_WORD, np.uint32)

    def feed(self, data: Buffer) -> None:
        array = view_bytes(data)
        if self.hint is None:
            missing_bytes = PREFIX_SIZE_BYTES - len(self._prefix)
            self._prefix, array = self._prefix + array[:missing_bytes].tobytes(), array[missing_bytes:]
            if len(self._prefix) < PREFIX_SIZE_BYTES:
                return
            self._header = MaskedHeader.parse(self._prefix)
            seed = hmac.digest(self._sample_key, self._prefix, "sha256")[:SEED_SIZE_BYTES]
            self.hint = UploadHint(self._prefix, seed)
        header, offset = self._header, self._offset
        bits, word_count = header.ring_bits, header.value_word_count
        # Margins of one word and one sample cover every sample that has a byte in `array`.
        first_word = 8 * offset // bits - FIRST_VALUE_WORD - 1
        stop_word = 8 * (offset + array.size) // bits - FIRST_VALUE_WORD + 2
        start = max(first_word * SAMPLE_COUNT // word_count - 1, 0)
        stop = min(stop_word * SAMPLE_COUNT // word_count + 2, SAMPLE_COUNT)
        if start < stop:
            draws, indices = self._get_samples(self.hint.seed, start, stop)
            add_samples(self._sums, draws, gather_word_parts(array, offset, indices, bits))
        if first_word < 0:
            self._leading_words += gather_word_parts(array, offset, _LEADING_INDICES, bits)
        self._offset += array.size

    def _get_samples(self, seed: bytes, start: int, stop: int) -> tuple[UnsignedWords, Integers]:
        """A buffer of a large update has few samples, and starting a keystream costs more than they do."""
        if stop - start > _WINDOW_SAMPLES:
            return draw_samples(self._header, seed, start, stop)
        if self._window is None or stop > self._window[0] + _WINDOW_SAMPLES:
            self._window = (start, *draw_samples(self._header, seed, start, start + _WINDOW_SAMPLES))
        first, draws, indices = self._window
        return draws[start - first : stop - first], indices[start - first : stop - first]

    def create_query(self, update_digest: str) -> RangeQuery:
        """The whole payload must have been fed."""
        assert self.hint is not None
        sums, check_digest = _finish_sums(
            self._sums, self._leading_words, self.hint.seed, self._header.ring_bits
        )
        return RangeQuery(
            update_digest, self._prefix, self.hint.seed, sums.astype("<u4").tobytes(), check_digest
        )


def sample_mask(header: MaskedHeader, seed: bytes, mask_seed: bytes) -> MaskSample:
    """The key holders' half."""
    draws, indices = draw_samples(header, seed, 0, SAMPLE_COUNT)
    indices = np.concatenate((indices, _LEADING_INDICES))
    words = sample_words(mask_seed, indices, get_word_dtype(header.ring_bits)).astype(np.uint32)
    sums = np.zeros(BLINDING_WORD_COUNT, np.uint32)
    add_samples(sums, draws, words)
    return MaskSample(header.ring_bits, *_finish_sums(sums, words[SAMPLE_COUNT:], seed, header.ring_bits))
