"""A round's sums, split into segments that each record which uploads they contain.

Integer addition is exact and invertible, so a segment can fold the validated prefix of an upload that is
still arriving, and subtract it if the seal does not select it. See journal/aggregator-fold.md.
"""

import contextlib
import itertools
import threading
from collections.abc import Collection

import numpy as np

from fedlap.aggregation.scheme import AggregationScheme, Sums
from fedlap.aggregator.upload.spool import SpooledUpload

# Small segments let a small block fold in parallel and before its uploads end; large ones cost fewer mmaps.
_SEGMENT_SIZES = (2**18, 2**19, 2**20, 2**21)
_MAX_SEGMENT_COUNT = 8
FOLD_BATCH_SIZE = 32
"""Uploads per pass over a segment."""
# Per thread. Mapped pages count as resident memory, and the kernel maps up to 2 MiB around each access.
_MAX_MAPPED_UPLOADS = 8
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
        with self._lock:
            self._update_sums(uploads)

    def read_sums(self, uploads: UploadSet, start: int, stop: int) -> Sums:
        """Return a copy of the sum of exactly `uploads`, whatever other threads fold meanwhile."""
        with self._lock:
            return self._update_sums(uploads)[start - self.start : stop - self.start].copy()

    def _update_sums(self, uploads: UploadSet) -> Sums:
        if uploads is self.uploads and self._sums is not None:
            return self._sums
        # A fold that fails midway leaves the segment empty.
        sums, self._sums = self._sums, None
        missing, surplus = uploads - self.uploads, self.uploads - uploads
        try:
            if sums is None or len(missing) + len(surplus) > len(uploads):
                # np.zeros would fault twice per page, because the fold reads before it writes.
                sums = np.full(self.stop - self.start, 0, self._scheme.sum_dtype)
                missing, surplus = uploads, frozenset()
            self._fold_uploads(sums, surplus, -1)
            self._fold_uploads(sums, missing, +1)
        except BaseException:
            self.uploads = frozenset()
            raise
        self._sums, self.uploads = sums, uploads
        return sums

    def _fold_uploads(self, sums: Sums, uploads: Collection[SpooledUpload], sign: int) -> None:
        remaining = iter(uploads)
        while batch := list(itertools.islice(remaining, _MAX_MAPPED_UPLOADS)):
            with contextlib.ExitStack() as stack:
                payloads = [stack.enter_context(upload.map_payload()) for upload in batch]
                self._scheme.fold_updates(sums, self.start, payloads, sign)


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
