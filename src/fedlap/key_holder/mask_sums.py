"""A round's sum of masks minus its noise, which the key holders' leader builds while the uploads arrive."""

import threading
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
import psutil

from fedlap.aggregation.evaluation.evaluation_sets import list_withheld_sums
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import BLINDING_WORD_COUNT, count_summed_words
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.codec.ring import Words, add_words, get_word_dtype
from fedlap.protocol.job import JobDescriptor

# A segment stays in the processor's cache while many masks are added. Smaller ones cost more calls.
SEGMENT_SIZE = 2**19
# A job has up to four rounds in memory.
_MEMORY_SHARE_PER_ROUND = 1 / 8


class Mask(NamedTuple):
    seed: bytes
    sum_count: int
    envelope_digest: str
    """Distinguishes the masks of clients that chose the same seed."""
    set_index: int = 0


def add_masks(sums: Words, start: int, masks: Iterable[Mask], sign: int = 1) -> None:
    """Add `sign` times each of `masks` to `sums`, which begin at the sum `start`."""
    for seed, sum_count, *_ in masks:
        if (count := min(sum_count - start, sums.size)) > 0:
            words = generate_words(seed, BLINDING_WORD_COUNT + start, count, sums.dtype)
            add_words(sums[:count], words.view(np.uint8), 8 * sums.itemsize, sign)


class MaskSegment:
    """The sums [start, stop). The methods block and are thread-safe."""

    def __init__(
        self,
        job: JobDescriptor,
        round_number: int,
        draw_secrets: Mapping[int, bytes],
        start: int,
        stop: int,
        is_cached: bool = True,
    ) -> None:
        """Unless `is_cached`, nothing is summed ahead, and each read computes its result."""
        self._is_cached = is_cached
        self._job = job
        self._round_number = round_number
        self._draw_secrets = draw_secrets
        self._start = start
        self._size = stop - start
        self._sums: Words | None = None
        self._noise: Words | None = None
        self._masks: frozenset[Mask] = frozenset()
        self._lock = threading.Lock()

    def add_masks(self, masks: frozenset[Mask]) -> None:
        if not self._is_cached:
            return
        with self._lock:
            self._set_masks(self._masks | masks)
            self._get_noise()

    def read_sums(self, masks: frozenset[Mask], released_count: int) -> Words:
        """Return the sum of exactly `masks` minus the noise. From `released_count` on it holds no mask."""
        with self._lock:
            words = -self._get_noise()
            if (count := released_count - self._start) > 0:
                words[:count] += self._set_masks(masks)[:count]
            if not self._is_cached:
                self._sums, self._noise, self._masks = None, None, frozenset()
        if self._start == 0:
            withheld = list_withheld_sums(self._job.get_masking(), (mask.set_index for mask in masks))
            words[withheld[withheld < self._size]] = 0
        words &= 2 ** self._job.get_masking().ring_bits - 1
        return words

    def _set_masks(self, masks: frozenset[Mask]) -> Words:
        # An error leaves the segment empty: a partial sum must never be served.
        sums, self._sums, old_masks, self._masks = self._sums, None, self._masks, frozenset()
        if sums is None:
            # np.zeros would fault twice per page, because an addition reads before it writes.
            sums = np.full(self._size, 0, get_word_dtype(self._job.get_masking().ring_bits))
        add_masks(sums, self._start, old_masks - masks, -1)
        add_masks(sums, self._start, masks - old_masks)
        self._sums, self._masks = sums, masks
        return sums

    def _get_noise(self) -> Words:
        if self._noise is None:
            start, stop = self._start, self._start + self._size
            noise = generate_noise(self._job, self._draw_secrets, self._round_number, start, stop)
            self._noise = noise.astype(get_word_dtype(self._job.get_masking().ring_bits))
        return self._noise


def create_segments(
    job: JobDescriptor, round_number: int, draw_secrets: Mapping[int, bytes], job_count: int = 1
) -> list[MaskSegment]:
    """`job_count` jobs share the memory for cached sums."""
    count = count_summed_words(job.count_parameters(round_number), job.stripe_count)
    # A cached word is stored twice, in the masks' sum and in the noise.
    word_size_bytes = np.dtype(get_word_dtype(job.get_masking().ring_bits)).itemsize
    cached_count = _MEMORY_SHARE_PER_ROUND * psutil.virtual_memory().total / (2 * word_size_bytes * job_count)
    return [
        MaskSegment(
            job, round_number, draw_secrets, start, min(start + SEGMENT_SIZE, count), start < cached_count
        )
        for start in range(0, count, SEGMENT_SIZE)
    ]
