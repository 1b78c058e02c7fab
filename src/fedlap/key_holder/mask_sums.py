"""One worker's part of the sum of a round's terms: its masks, and its negated noise."""

import itertools
from collections.abc import Iterable, Mapping, Set

import msgspec
import numpy as np

from fedlap.aggregation.evaluation.evaluation_sets import list_withheld_sums
from fedlap.aggregation.masking.keystream import KeystreamReader
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.codec.ring import Words, add_words, get_word_dtype
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import MaskingParameters

NOISE_SEGMENT_SIZE = 2**19
# A chunk stays in the second-level cache while many masks are added. Smaller ones cost more calls.
_CHUNK_SIZE = 2**16
# The ciphers of this many masks stay in that cache too.
_MASKS_PER_PASS = 64


class _Term(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


class Mask(_Term, frozen=True):
    seed: bytes
    sum_count: int
    envelope_digest: str
    """Distinguishes the masks of clients that chose the same seed."""
    set_index: int = 0


class NoiseSegment(_Term, frozen=True):
    start: int
    stop: int


Term = Mask | NoiseSegment


def encode_terms(terms: list[Term]) -> bytes:
    """For a worker. Pickling a large cohort's masks would block the event loop."""
    return msgspec.msgpack.encode(terms)


def decode_terms(data: bytes) -> frozenset[Term]:
    return msgspec.msgpack.decode(data, type=frozenset[Term])


def list_noise_segments(sum_count: int) -> list[NoiseSegment]:
    starts = range(0, sum_count, NOISE_SEGMENT_SIZE)
    return [NoiseSegment(start, min(start + NOISE_SEGMENT_SIZE, sum_count)) for start in starts]


def add_masks(sums: Words, start: int, masks: Iterable[Mask], sign: int = 1) -> None:
    """Add `sign` times each of `masks` to `sums`, which begin at the sum `start`."""
    buffer, masks = np.empty(min(sums.size, _CHUNK_SIZE) * sums.itemsize, np.uint8), list(masks)
    for index in range(0, len(masks), _MASKS_PER_PASS):
        readers = [(mask, KeystreamReader(mask.seed)) for mask in masks[index : index + _MASKS_PER_PASS]]
        for first in range(start, start + sums.size, _CHUNK_SIZE):
            chunk = sums[first - start :][:_CHUNK_SIZE]
            for mask, reader in readers:
                if (part := chunk[: max(mask.sum_count - first, 0)]).size:
                    reader.read_bytes(first * sums.itemsize, buffer[: part.nbytes])
                    add_words(part, buffer, 8 * sums.itemsize, sign)


def finish_sums(sums: Words, start: int, masking: MaskingParameters, masks: Iterable[Mask]) -> None:
    """Reduce the total `sums` from `start` to the ring, and clear those that `masks` cannot release."""
    withheld = list_withheld_sums(masking, (mask.set_index for mask in masks)) - start
    sums[withheld[(withheld >= 0) & (withheld < sums.size)]] = 0
    sums &= 2**masking.ring_bits - 1


class PartialSum:
    """Caches the leading `cached_count` sums of some terms. No result depends on which terms those are.

    All offsets are even. After an exception the object must be discarded.
    """

    def __init__(
        self, job: JobDescriptor, round_number: int, draw_secrets: Mapping[int, bytes], cached_count: int
    ) -> None:
        self._job = job
        self._round_number = round_number
        self._draw_secrets = draw_secrets
        # np.zeros would fault twice per page, because an addition reads before it writes.
        self._sums = np.full(cached_count, 0, get_word_dtype(job.get_masking().ring_bits))
        self._terms: set[Term] = set()

    def add_expansions(self, expansions: Mapping[Mask, Iterable[tuple[int, Words]]]) -> None:
        """Add masks that another computation generates in chunks, each with the index of its first sum."""
        new_chunks = [chunks for mask, chunks in expansions.items() if mask not in self._terms]
        self._terms.update(expansions)
        # The masks advance together, so that the sums pass through the cache once.
        for chunks in itertools.zip_longest(*new_chunks):
            for start, words in filter(None, chunks):
                part = self._sums[start : start + words.size]
                part += words[: part.size]

    def add_terms(self, terms: Set[Term]) -> None:
        self._add_to_range(self._sums, 0, terms - self._terms)
        self._terms |= terms

    def set_terms(self, terms: Set[Term]) -> None:
        if terms != self._terms:
            self._sums, self._terms = self.compute_sums(terms, 0, self._sums.size), set(terms)

    def compute_sums(self, terms: Set[Term], start: int, stop: int) -> Words:
        """Return the sums [start, stop) of exactly `terms`."""
        sums, surplus = np.full(max(stop - start, 0), 0, self._sums.dtype), self._terms - terms
        cached = self._sums[start:stop] if 2 * len(surplus) < len(self._terms) else sums[:0]
        sums[: cached.size] = cached
        self._add_to_range(sums[: cached.size], start, surplus, -1)
        self._add_to_range(sums[: cached.size], start, terms - self._terms)
        self._add_to_range(sums[cached.size :], start + cached.size, terms)
        return sums

    def _add_to_range(self, sums: Words, start: int, terms: Set[Term], sign: int = 1) -> None:
        if not sums.size:
            return
        add_masks(sums, start, (term for term in terms if isinstance(term, Mask)), sign)
        for segment in (term for term in terms if isinstance(term, NoiseSegment)):
            if (first := max(segment.start, start)) < (stop := min(segment.stop, start + sums.size)):
                noise = generate_noise(self._job, self._draw_secrets, self._round_number, first, stop)
                sums[first - start : stop - start] -= (sign * noise).astype(sums.dtype)
