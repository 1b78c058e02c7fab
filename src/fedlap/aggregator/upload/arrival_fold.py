"""Folds a masked upload from the receive buffer, so that its spool file is read only to subtract it."""

from collections.abc import Sequence

from fedlap.aggregation.masking.masked_format import MaskedHeader, get_sum_offset
from fedlap.aggregator.upload.accumulator import Segment
from fedlap.aggregator.upload.spool import SpooledUpload


class ArrivalFolder:
    """Gets the validated prefix of one upload in order. What a segment declines is folded from the file."""

    def __init__(self, segments: Sequence[Segment], ring_bits: int) -> None:
        self._segments = segments
        self._ring_bits = ring_bits
        self._pair_size_bytes = ring_bits // 4
        self._stop_offset: int | None = None
        self._sum_index = 0
        self._incomplete_pair = b""

    def fold_bytes(self, upload: SpooledUpload, data: memoryview) -> None:
        """`data` follows the `received_bytes` of `upload`."""
        offset, first_offset = upload.received_bytes, get_sum_offset(0, self._ring_bits)
        if offset + len(data) <= first_offset:
            return
        self._stop_offset = self._stop_offset or MaskedHeader.parse(upload.header).proof_offset
        words = data[max(first_offset - offset, 0) : max(self._stop_offset - offset, 0)]
        if missing_bytes := -len(self._incomplete_pair) % self._pair_size_bytes:
            self._fold_pairs(upload, memoryview(self._incomplete_pair + words[:missing_bytes]))
        if len(words) > missing_bytes:
            self._fold_pairs(upload, words[missing_bytes:])

    def _fold_pairs(self, upload: SpooledUpload, packed: memoryview) -> None:
        pair_count = len(packed) // self._pair_size_bytes
        self._incomplete_pair = bytes(packed[pair_count * self._pair_size_bytes :])
        first, stop = self._sum_index, self._sum_index + 2 * pair_count
        self._sum_index = stop
        for segment in self._segments:
            if sum_range := range(max(first, segment.start), min(stop, segment.stop)):
                offset = (sum_range.start - first) * self._ring_bits // 8
                segment.add_arriving_words(upload, sum_range, packed[offset:], self._ring_bits)
