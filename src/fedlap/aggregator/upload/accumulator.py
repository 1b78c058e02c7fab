"""A round's sums, split into segments that each record which uploads they contain.

Integer addition is exact and invertible, so a segment can fold the validated prefix of an upload that is
still arriving, and subtract it if the seal does not select it. See journal/aggregator-fold.md.
Every byte that is read from a file is verified, so the sums are always those of the recorded uploads.
"""

import threading
from collections.abc import Collection

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme, Sums
from fedlap.aggregator.upload.checksums import SpoolCorruptionError
from fedlap.aggregator.upload.spool import SpooledUpload
from fedlap.codec.ring import add_words
from fedlap.protocol.errors import UnavailableError

# Small segments let a small block fold in parallel and before its uploads end; large ones cost fewer reads.
_SEGMENT_SIZES = (2**18, 2**19, 2**20, 2**21)
_MAX_SEGMENT_COUNT = 8
FOLD_BATCH_SIZE = 32
"""Uploads per pass over a segment."""
_MIN_BATCH_SIZE = 4
# Enough for another receiving thread. A thread that reads files holds a segment for longer, and may itself
# be waiting for the lock of the arriving upload.
_ARRIVAL_LOCK_TIMEOUT_SECONDS = 0.002

UploadSet = frozenset[SpooledUpload]


class Segment:
    """The sums [start, stop). The methods block and are thread-safe."""

    def __init__(self, start: int, stop: int, scheme: MaskedScheme) -> None:
        self.start = start
        self.stop = stop
        self.uploads: UploadSet = frozenset()
        self._scheme = scheme
        self._sums: Sums | None = None
        self._partial_stops: dict[SpooledUpload, int] = {}
        """For an upload beside `uploads`: the sums before this index contain it."""
        self._is_selected = False
        self._lock = threading.Lock()

    def add_arriving_words(
        self, upload: SpooledUpload, sum_range: range, packed: memoryview, ring_bits: int
    ) -> None:
        """Add the hashed words of a masked upload, unless they do not continue its part, or a seal runs."""
        if not self._lock.acquire(timeout=_ARRIVAL_LOCK_TIMEOUT_SECONDS):
            return
        try:
            is_next = self._partial_stops.get(upload, self.start) == sum_range.start
            if is_next and not self._is_selected and not upload.is_discarded:
                sums = self._sums = self._create_sums() if self._sums is None else self._sums
                add_words(sums[sum_range.start - self.start :][: len(sum_range)], packed, ring_bits)
                self._partial_stops[upload] = sum_range.stop
        except MemoryError:
            pass  # The seal allocates the sums again, and reports its failure.
        finally:
            self._lock.release()

    def set_uploads(self, uploads: UploadSet) -> None:
        """Keep the parts of other live uploads. One with a damaged file gets an `error`, and is left out."""
        with self._lock:
            self._is_selected = False
            self._update_sums(uploads)

    def read_sums(self, uploads: UploadSet, start: int, stop: int) -> Sums:
        """Return a copy of the sum of exactly `uploads`, whatever other threads fold meanwhile."""
        with self._lock:
            self._is_selected = True
            sums = self._update_sums(uploads)
            if lost_count := len(uploads) - len(self.uploads):
                raise UnavailableError(
                    f"{lost_count} selected updates are damaged on this aggregator's disk, or lost their "
                    "files for lack of spool space"
                )
            return sums[start - self.start : stop - self.start].copy()

    def _create_sums(self) -> Sums:
        # np.zeros would fault twice per page, because the fold reads before it writes.
        return np.full(self.stop - self.start, 0, self._scheme.sum_dtype)

    def _update_sums(self, uploads: UploadSet) -> Sums:
        if uploads is self.uploads and self._sums is not None and not self._partial_stops:
            return self._sums
        stops = dict.fromkeys(self.uploads, self.stop) | self._partial_stops
        others = {upload: stop for upload, stop in stops.items() if upload not in uploads}
        kept = {
            upload: stop
            for upload, stop in self._partial_stops.items()
            if upload in others and not (self._is_selected or upload.is_discarded)
        }
        surplus = {upload: range(self.start, stop) for upload, stop in others.items() if upload not in kept}
        missing = {upload: range(stops.get(upload, self.start), self.stop) for upload in uploads}
        # A fold that fails midway leaves the segment empty.
        sums, self._sums, self.uploads, self._partial_stops = self._sums, None, frozenset(), {}
        fold_size = sum(map(len, (*missing.values(), *surplus.values())))
        is_rebuild_cheaper = fold_size > (len(uploads) + len(kept)) * (self.stop - self.start)
        should_rebuild = is_rebuild_cheaper and not any(upload.is_merged for upload in uploads)
        if sums is None or should_rebuild or not self._subtract_uploads(sums, surplus):
            sums, missing, kept = (
                self._create_sums(),
                dict.fromkeys(uploads, range(self.start, self.stop)),
                {},
            )
        damaged = self._fold_uploads(sums, missing, +1)
        # The sums still contain the first part of these, until they are discarded or left out of a selection.
        kept |= {upload: missing[upload].start for upload in damaged if missing[upload].start > self.start}
        self._sums, self.uploads, self._partial_stops = sums, uploads - damaged if damaged else uploads, kept
        return sums

    def _subtract_uploads(self, sums: Sums, sum_ranges: dict[SpooledUpload, range]) -> bool:
        """Return False if `sums` still contains one of them, because its file is damaged or deleted."""
        try:
            return not self._fold_uploads(sums, sum_ranges, -1)
        except UnavailableError:
            return False

    def _fold_uploads(self, sums: Sums, sum_ranges: dict[SpooledUpload, range], sign: int) -> UploadSet:
        """Return the uploads that were skipped, because they have failed."""
        skipped = set[SpooledUpload]()
        for upload, sum_range in sum_ranges.items():
            if sum_range:
                part = sums[sum_range.start - self.start : sum_range.stop - self.start]
                try:
                    self._scheme.fold_updates(part, sum_range.start, [upload], sign)
                except SpoolCorruptionError:
                    skipped.add(upload)
        return frozenset(skipped)


def create_segments(sum_count: int, scheme: MaskedScheme) -> list[Segment]:
    size = next(
        (size for size in _SEGMENT_SIZES if size * _MAX_SEGMENT_COUNT >= sum_count), _SEGMENT_SIZES[-1]
    )
    return [Segment(start, min(start + size, sum_count), scheme) for start in range(0, sum_count, size)]


def plan_fold(segment: Segment, uploads: Collection[SpooledUpload]) -> UploadSet | None:
    """Return what `segment` should contain of the live `uploads`, or None if a pass is not yet worthwhile."""
    retained = frozenset(upload for upload in segment.uploads if not upload.is_discarded)
    pending = [
        upload for upload in uploads if upload.validated_sum_count >= segment.stop and upload not in retained
    ]
    # With few uploads, waiting for a full batch would leave all the work to the seal.
    batch_size = min(max(len(uploads) // 2 // _MIN_BATCH_SIZE, 1) * _MIN_BATCH_SIZE, FOLD_BATCH_SIZE)
    if batched_count := len(pending) - len(pending) % batch_size:
        return retained.union(pending[:batched_count])
    return retained if len(retained) < len(segment.uploads) else None
