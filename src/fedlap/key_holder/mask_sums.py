"""A round's sum of masks minus its noise, which the key holders' leader builds while the uploads arrive."""

import threading
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
import psutil

from fedlap.aggregation.evaluation.evaluation_sets import list_withheld_sums
from fedlap.aggregation.masking.keystream import KeystreamReader
from fedlap.aggregation.masking.masked_format import BLINDING_WORD_COUNT, count_summed_words
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.codec.ring import Words, add_words, get_word_dtype
from fedlap.protocol.job import JobDescriptor

SEGMENT_SIZE = 2**19
# A chunk stays in the second-level cache while many masks are added. Smaller ones cost more calls.
_CHUNK_SIZE = 2**16
# A job has up to four rounds in memory.
_MEMORY_SHARE_PER_ROUND = 1 / 8


class Mask(NamedTuple):
    seed: bytes
    sum_count: int
    envelope_digest: str
    """Distinguishes the masks of clients that chose the same seed."""
    set_index: int = 0


Readers = Mapping[Mask, KeystreamReader]


def add_masks(
    sums: Words, start: int, masks: Iterable[Mask], sign: int = 1, readers: Readers | None = None
) -> None:
    """Add `sign` times each of `masks` to `sums`, which begin at the sum `start`.

    `readers` may have the reader of a mask with which the preceding sums were computed.
    """
    mask_readers = [(mask, (readers or {}).get(mask) or KeystreamReader(mask.seed)) for mask in masks]
    buffer = np.empty(min(sums.size, _CHUNK_SIZE) * sums.itemsize, np.uint8)
    for first in range(start, start + sums.size, _CHUNK_SIZE):
        chunk = sums[first - start :][:_CHUNK_SIZE]
        for mask, reader in mask_readers:
            if (part := chunk[: max(mask.sum_count - first, 0)]).size:
                reader.read_bytes((BLINDING_WORD_COUNT + first) * sums.itemsize, buffer[: part.nbytes])
                add_words(part, buffer, 8 * sums.itemsize, sign)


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

    def add_masks(self, masks: frozenset[Mask], readers: Readers | None = None) -> None:
        if not self._is_cached:
            return
        with self._lock:
            self._set_masks(self._masks | masks, readers)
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

    def _set_masks(self, masks: frozenset[Mask], readers: Readers | None = None) -> Words:
        # An error leaves the segment empty: a partial sum must never be served.
        sums, self._sums, old_masks, self._masks = self._sums, None, self._masks, frozenset()
        if sums is None:
            # np.zeros would fault twice per page, because an addition reads before it writes.
            sums = np.full(self._size, 0, get_word_dtype(self._job.get_masking().ring_bits))
        add_masks(sums, self._start, old_masks - masks, -1)
        add_masks(sums, self._start, masks - old_masks, 1, readers)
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
