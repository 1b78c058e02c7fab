"""A round's sums, split into segments that each record which uploads they contain.

Integer addition is exact and invertible, so a segment can fold the validated prefix of an upload that is
still arriving, and subtract it if the seal does not select it. See journal/aggregator-fold.md.
Every byte that is added or subtracted is verified, so the sums are always those of the recorded uploads.
"""

import threading
from collections.abc import Collection

import numpy as np

from fedlap.aggregation.schemes.scheme import AggregationScheme, Sums
from fedlap.aggregator.upload.checksums import SpoolCorruptionError
from fedlap.aggregator.upload.spool import SpooledUpload
from fedlap.protocol.errors import UnavailableError

# Small segments let a small block fold in parallel and before its uploads end; large ones cost fewer reads.
_SEGMENT_SIZES = (2**18, 2**19, 2**20, 2**21)
_MAX_SEGMENT_COUNT = 8
FOLD_BATCH_SIZE = 32
"""Uploads per pass over a segment."""
_MIN_BATCH_SIZE = 4

UploadSet = frozenset[SpooledUpload]


class Segment:
    """The sums [start, stop). The methods block and are thread-safe."""

    def __init__(self, start: int, stop: int, scheme: AggregationScheme) -> None:
        self.start = start
        self.stop = stop
        self.uploads: UploadSet = frozenset()
        self._scheme = scheme
        self._sums: Sums | None = None
        self._lock = threading.Lock()

    def set_uploads(self, uploads: UploadSet) -> None:
        """Uploads whose file is damaged get an `error`, and are left out."""
        with self._lock:
            self._update_sums(uploads)

    def read_sums(self, uploads: UploadSet, start: int, stop: int) -> Sums:
        """Return a copy of the sum of exactly `uploads`, whatever other threads fold meanwhile."""
        with self._lock:
            sums = self._update_sums(uploads)
            if lost_count := len(uploads) - len(self.uploads):
                raise UnavailableError(
                    f"{lost_count} selected updates are damaged on this aggregator's disk, or lost their "
                    "files for lack of spool space"
                )
            return sums[start - self.start : stop - self.start].copy()

    def _update_sums(self, uploads: UploadSet) -> Sums:
        if uploads is self.uploads and self._sums is not None:
            return self._sums
        # A fold that fails midway leaves the segment empty.
        sums, self._sums = self._sums, None
        missing, surplus = uploads - self.uploads, self.uploads - uploads
        self.uploads = frozenset()
        is_rebuild_cheaper = len(missing) + len(surplus) > len(uploads)
        should_rebuild = is_rebuild_cheaper and not any(upload.is_merged for upload in uploads)
        if sums is None or should_rebuild or not self._subtract_uploads(sums, surplus):
            # np.zeros would fault twice per page, because the fold reads before it writes.
            sums, missing = np.full(self.stop - self.start, 0, self._scheme.sum_dtype), uploads
        damaged = self._fold_uploads(sums, missing, +1)
        self._sums, self.uploads = sums, uploads - damaged if damaged else uploads
        return sums

    def _subtract_uploads(self, sums: Sums, uploads: UploadSet) -> bool:
        """Return False if `sums` still contains one of `uploads`, because its file is damaged or deleted."""
        try:
            return not self._fold_uploads(sums, uploads, -1)
        except UnavailableError:
            return False

    def _fold_uploads(self, sums: Sums, uploads: UploadSet, sign: int) -> UploadSet:
        """Return the uploads that were skipped, because they have failed."""
        remaining, skipped = list(uploads), set[SpooledUpload]()
        while batch := remaining[-self._scheme.fold_batch_size:]:
            del remaining[-self._scheme.fold_batch_size:]
            try:
                self._scheme.fold_updates(sums, self.start, batch, sign)
            except SpoolCorruptionError:
                skipped.update(upload for upload in batch if upload.error is not None)
                remaining += [upload for upload in batch if upload not in skipped]
        return frozenset(skipped)


def create_segments(sum_count: int, scheme: AggregationScheme) -> list[Segment]:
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
