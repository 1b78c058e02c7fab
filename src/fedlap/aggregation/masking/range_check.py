"""The range check, which bounds the RMS of a masked update without showing the update to anyone.

The aggregator computes random sums of the masked words at positions that the client cannot predict. The key
holders compute the same sums of the mask, and judge the differences. The client has blinded each sum
with noise, so that they tell the key holders next to nothing. See journal/range-check.md. Under a
guarantee, range_candidates.py keeps the verdict from telling the aggregator anything, and
range_buckets.py makes the sums cover every word.

A harmful client omits the blinding and spends its allowance on values. So under a guarantee the total
of each group has little blinding and a tight limit, and the differences within a group have more blinding,
which keeps the key holders' information the same. See journal/bugs/E3-harmful-clients.md.
"""

import hmac
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.evaluation.evaluation_sets import compute_query_digest, list_set_digests
from fedlap.aggregation.masking.envelope import EnvelopeContent
from fedlap.aggregation.masking.keystream import SEED_SIZE_BYTES, generate_words, sample_words
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_WORD,
    MEAN_SAMPLES_PER_SUM,
    PREFIX_SIZE_BYTES,
    SAMPLE_COUNT,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_buckets import BucketSums, sum_mask_buckets
from fedlap.aggregation.masking.range_candidates import (
    DRAW_COUNT,
    compute_tags,
    derive_tag_key,
    draw_selected_candidates,
    select_candidates,
    select_tags,
)
from fedlap.codec.kernels import Buffer, Integers, view_bytes
from fedlap.codec.ring import Words, centre_words, get_word_dtype
from fedlap.codec.sampling import (
    SKIP_BIT,
    UnsignedWords,
    add_piece_samples,
    add_samples,
    gather_word_parts,
    locate_samples,
)
from fedlap.protocol.key_holder_messages import RangeQuery, UploadHint
from fedlap.protocol.privacy import SUM_GROUP_SIZE, MaskingParameters

_LEADING_INDICES = np.arange(FIRST_VALUE_WORD)
_SUM_DEVIATION = math.sqrt(MEAN_SAMPLES_PER_SUM)
# The blinding's deviation over a sum's. What the sums tell the key holders adds up over a client's rounds, as
# what the released sums tell the operator does. So it follows the noise.
_MIN_BLINDING_FACTOR = 1.5
_BLINDING_PER_NOISE_MULTIPLIER = 3
# The quantile of chi-squared with 32 degrees of freedom, over 32, that an honest update exceeds once in 1e7.
_TOLERANCE = 2.88
# In a tighter ring, the sums of random bytes look like honest ones.
_MIN_HALF_RING_DEVIATIONS = 5.44
# A client can search for a commitment whose candidates are small.
_COMMITTED_RING_FACTOR = 1.5
# Factors on the blinding of the 24 differences and the 8 totals of groups. The information in a sum is
# inversely proportional to its blinding's variance: 24 / 2^2 + 8 / (8 / 26) = 32.
_DIFFERENCE_BLINDING_FACTOR = 2.0
_TOTAL_BLINDING_FACTOR = math.sqrt(8 / 26)
# Limits with groups, as multiples of compute_blinding_deviation and of a sum's deviation. The worst selection
# of an honest client exceeds that on the totals in about 0.1% of its attempts, and the other in 0.01%.
_GROUP_TOTAL_LIMIT = (1.0, 2.3)
_GROUP_SUM_LIMIT = (2.75, 1.15)


def compute_blinding_deviation(masking: MaskingParameters) -> float:
    factor = max(_BLINDING_PER_NOISE_MULTIPLIER * masking.noise_multiplier, _MIN_BLINDING_FACTOR)
    return factor * _SUM_DEVIATION * masking.clip_level


def _compute_blinded_deviation(masking: MaskingParameters) -> float:
    return math.hypot(_SUM_DEVIATION * masking.clip_level, compute_blinding_deviation(masking))


def correlate_blinding(masking: MaskingParameters, normals: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the blinding for independent standard `normals`, in units of compute_blinding_deviation."""
    if masking.guarantee is None:
        return normals
    means = normals.reshape(-1, SUM_GROUP_SIZE).mean(axis=1).repeat(SUM_GROUP_SIZE)
    return np.asarray(_DIFFERENCE_BLINDING_FACTOR * (normals - means) + _TOTAL_BLINDING_FACTOR * means)


def compute_rms_limits(masking: MaskingParameters) -> tuple[float, float]:
    """Return the limits on the two results of compute_worst_rms."""
    deviations = (compute_blinding_deviation(masking), _SUM_DEVIATION * masking.clip_level)
    if masking.guarantee:
        return float(np.dot(_GROUP_SUM_LIMIT, deviations)), float(np.dot(_GROUP_TOTAL_LIMIT, deviations))
    limit = math.sqrt(_TOLERANCE) * _compute_blinded_deviation(masking)
    return limit, limit


def compute_max_sum_rms(masking: MaskingParameters) -> float:
    """Return the RMS at which sums without blinding pass about half of the time."""
    return min(compute_rms_limits(masking))


def compute_min_half_ring(masking: MaskingParameters) -> float:
    if masking.guarantee is None:
        return _MIN_HALF_RING_DEVIATIONS * _compute_blinded_deviation(masking)
    deviation = max(compute_rms_limits(masking)) / math.sqrt(_TOLERANCE)
    return _COMMITTED_RING_FACTOR * _MIN_HALF_RING_DEVIATIONS * deviation


def compute_worst_rms(sums: Words, group_size: int) -> tuple[float, float]:
    """Return the largest RMS that a selection gives the single sums, and the groups' normalised totals."""
    groups = sums.astype(np.float64).reshape(len(sums), -1, group_size)
    squares = np.array([np.square(groups).sum(axis=2), np.square(groups.sum(axis=2))])
    sum_rms, total_rms = np.sqrt(squares.max(axis=1).sum(axis=1) / BLINDING_WORD_COUNT).tolist()
    return sum_rms, total_rms


def passes_every_selection(sums: Words, masking: MaskingParameters, sum_factor: float) -> bool:
    """`sums` has the unmasked, blinded sums, with one row per candidate. `sum_factor` is the header's."""
    worst_rms = compute_worst_rms(sums, SUM_GROUP_SIZE if masking.guarantee else 1)
    return bool(np.less_equal(worst_rms, np.multiply(sum_factor, compute_rms_limits(masking))).all())


@dataclass(frozen=True, slots=True)
class MaskSample:
    """What the key holders can compute of a check before the upload is complete."""

    ring_bits: int
    sum_factor: float
    sums: UnsignedWords
    check_digest: str
    tag_key: bytes | None
    """None for an update without a commitment."""

    def unmask_query(self, query: RangeQuery) -> tuple[Words, bool]:
        """Return all that `query` tells the key holders: the blinded sums, and if the zero words are 0."""
        sums = centre_words(np.frombuffer(query.sums, "<u4") - self.sums, self.ring_bits)
        return sums, query.check_digest == self.check_digest

    def is_in_range(self, query: RangeQuery, masking: MaskingParameters) -> bool:
        """Answers to several queries about one envelope would decrypt it."""
        sums, has_zero_check_words = self.unmask_query(query)
        return (
            self._has_valid_tags(query)
            and has_zero_check_words
            and passes_every_selection(sums[None], masking, self.sum_factor)
        )

    def _has_valid_tags(self, query: RangeQuery) -> bool:
        if self.tag_key is None:
            return True
        tags = compute_tags(self.tag_key, select_candidates(query.seed), np.frombuffer(query.sums, "<u4"))
        return hmac.compare_digest(tags, query.tags)


def _generate_draws(header: MaskedHeader, seed: bytes, start: int, stop: int) -> UnsignedWords:
    if header.commitment:
        return draw_selected_candidates(header, seed, start, stop)
    draws: UnsignedWords = generate_words(seed, start, stop - start, "<u4")
    return draws & ~np.uint32(SKIP_BIT)


def draw_samples(header: MaskedHeader, seed: bytes, start: int, stop: int) -> tuple[UnsignedWords, Integers]:
    draws = _generate_draws(header, seed, start, stop)
    indices = locate_samples(draws, start, SAMPLE_COUNT, header.value_word_count)
    indices += FIRST_VALUE_WORD
    return draws, indices


def _finish_sums(
    sums: UnsignedWords, leading_words: UnsignedWords, draws: UnsignedWords, ring_bits: int
) -> UnsignedWords:
    """Return the sums with the blinding values and every statistics word."""
    sums = sums[:BLINDING_WORD_COUNT] + leading_words[:BLINDING_WORD_COUNT]
    add_samples(sums, draws[SAMPLE_COUNT:], leading_words[BLINDING_WORD_COUNT + FIRST_STATISTICS_SUM :])
    return sums & np.uint32(2**ring_bits - 1)


def _sample_buckets(header: MaskedHeader, seed: bytes, words: UnsignedWords) -> UnsignedWords:
    """Return the range check's sums for the `words` of BucketSums.finish_sums."""
    draws, sums = _generate_draws(header, seed, 0, DRAW_COUNT), np.zeros(2 * BLINDING_WORD_COUNT, np.uint32)
    add_samples(sums, draws, words[FIRST_VALUE_WORD:])
    return _finish_sums(sums, words[:FIRST_VALUE_WORD], draws, header.ring_bits)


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
        self._draws: UnsignedWords | None = None
        self._buckets: BucketSums | None = None
        """One of these two exists while the words arrive."""
        self._sums = np.zeros(2 * BLINDING_WORD_COUNT, np.uint32)
        self._tag_table = b""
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
            self._word_count = self._header.value_word_count
            self._words_size_bytes = self._header.tag_table_offset - PREFIX_SIZE_BYTES
        offset, bits = self._offset, self._header.ring_bits
        self._offset += array.size
        if offset == 0 < array.size and self._header.has_buckets:
            self._buckets = BucketSums(self._header)
        elif offset == 0 < array.size:
            self._draws = _generate_draws(self._header, self.hint.seed, 0, DRAW_COUNT)
        if self._buckets is not None:
            self._buckets.add_packed_words(array[: self._words_size_bytes - offset])
            if self._offset < self._words_size_bytes:
                return
            words, self._buckets = self._buckets.finish_sums(), None
            self._leading_words = words[:FIRST_VALUE_WORD].copy()
            self._sums = _sample_buckets(self._header, self.hint.seed, words)
        elif self._draws is not None:
            samples = self._draws[:SAMPLE_COUNT]
            add_piece_samples(self._sums, samples, array, offset, FIRST_VALUE_WORD, self._word_count, bits)
            if 8 * offset < FIRST_VALUE_WORD * bits:
                self._leading_words += gather_word_parts(array, offset, _LEADING_INDICES, bits)
            if self._offset < self._words_size_bytes:
                return
            self._sums, self._draws = _finish_sums(self._sums, self._leading_words, self._draws, bits), None
        self._tag_table += array[max(self._words_size_bytes - offset, 0) :].tobytes()

    def create_query(self, update_digest: str) -> RangeQuery:
        """The whole payload must have been fed."""
        assert self.hint is not None and self._draws is None and self._buckets is None
        seed, sums = self.hint.seed, self._sums
        words, ring_bits = self._leading_words[BLINDING_WORD_COUNT:], self._header.ring_bits
        check_digest = compute_query_digest(words, ring_bits, list_set_digests(words, ring_bits))
        tags = select_tags(self._tag_table, seed) if self._header.commitment else b""
        return RangeQuery(update_digest, self._prefix, seed, sums.astype("<u4").tobytes(), check_digest, tags)


def _sum_mask(header: MaskedHeader, seed: bytes, mask_seed: bytes) -> tuple[UnsignedWords, UnsignedWords]:
    """Return the range check's sums of the mask, and its words before FIRST_VALUE_WORD."""
    if header.has_buckets:
        words = sum_mask_buckets(header, mask_seed)
        return _sample_buckets(header, seed, words), words[:FIRST_VALUE_WORD]
    draws, indices = draw_samples(header, seed, 0, DRAW_COUNT)
    indices = np.concatenate((indices[:SAMPLE_COUNT], _LEADING_INDICES))
    words = sample_words(mask_seed, indices, get_word_dtype(header.ring_bits)).astype(np.uint32)
    sums = np.zeros(2 * BLINDING_WORD_COUNT, np.uint32)
    add_samples(sums, draws[:SAMPLE_COUNT], words)
    return _finish_sums(sums, words[SAMPLE_COUNT:], draws, header.ring_bits), words[SAMPLE_COUNT:]


def sample_mask(header: MaskedHeader, seed: bytes, content: EnvelopeContent, set_index: int) -> MaskSample:
    """The key holders' half. `set_index` is that of the credential in `content`."""
    mask_seed = bytes.fromhex(content.mask_seed)
    sums, leading_words = _sum_mask(header, seed, mask_seed)
    tag_key = derive_tag_key(mask_seed) if header.commitment else None
    summed_words = leading_words[BLINDING_WORD_COUNT:]
    set_digests = list_set_digests(summed_words, header.ring_bits)
    set_digests[set_index] = content.set_digest
    check_digest = compute_query_digest(summed_words, header.ring_bits, set_digests)
    return MaskSample(header.ring_bits, header.sum_factor, sums, check_digest, tag_key)
