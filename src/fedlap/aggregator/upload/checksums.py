"""Reads spooled bytes, and compares them with the checksums that were computed from the receive buffer."""

import bisect
import errno
import os
from collections.abc import Sequence

from blake3 import blake3

from fedlap.aggregation.masking.update_hash import Leaf
from fedlap.protocol.errors import InvalidInputError

_MAX_RUN_BYTES = 2**19


class SpoolCorruptionError(OSError):
    """The disk did not return the bytes that were written to a spool file."""


def select_covering_leaves(leaves: list[Leaf], start: int, stop: int) -> list[Leaf]:
    """Return those of the consecutive `leaves` that hold a byte of [start, stop)."""
    if not 0 <= start < stop <= leaves[-1].stop:
        raise ValueError(f"[{start}, {stop}) is not within the prefix of {leaves[-1].stop} bytes")
    first_index = bisect.bisect_right(leaves, start, key=lambda leaf: leaf.stop)
    return leaves[first_index : bisect.bisect_left(leaves, stop, key=lambda leaf: leaf.start)]


def read_verified_leaves(descriptor: int, leaves: Sequence[Leaf]) -> memoryview:
    """Return the bytes of consecutive `leaves`. Raise SpoolCorruptionError for others, or a read error."""
    start, stop = leaves[0].start, leaves[-1].stop
    subject = f"bytes {start} to {stop} of a spool file"
    try:
        data = memoryview(os.pread(descriptor, stop - start, start))
    except OSError as error:
        raise SpoolCorruptionError(error.errno, f"{subject} are unreadable: {error.strerror}") from None
    if any(blake3(data[leaf.start - start : leaf.stop - start]).digest() != leaf.checksum for leaf in leaves):
        raise SpoolCorruptionError(errno.EIO, f"{subject} do not match their checksum")
    return data


class RunChecksums:
    """The checksums of disjoint writes. Consecutive writes form a run, and share one."""

    def __init__(self, max_run_count: int) -> None:
        self._max_run_count = max_run_count
        self._runs: dict[int, tuple[int, blake3]] = {}
        """By its stop offset, the start offset and the hasher of each run."""

    def record_write(self, offset: int, data: memoryview) -> None:
        """Raise InvalidInputError if the write needs a run beyond `max_run_count`."""
        is_continued = offset in self._runs and offset - self._runs[offset][0] < _MAX_RUN_BYTES
        if not is_continued and len(self._runs) >= self._max_run_count:
            raise InvalidInputError(
                f"the upload already has {self._max_run_count} out-of-order ranges: send the rest in order"
            )
        start, hasher = self._runs.pop(offset) if is_continued else (offset, blake3())
        self._runs[offset + len(data)] = start, hasher.update(data)

    def verify_file(self, descriptor: int) -> None:
        for stop, (start, hasher) in self._runs.items():
            read_verified_leaves(descriptor, [Leaf(start, stop, hasher.digest())])

    def clear_runs(self) -> None:
        self._runs.clear()
