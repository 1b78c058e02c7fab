"""Reads spooled bytes, and compares them with the checksums that were computed from the receive buffer."""

import bisect
import errno
import os
from collections.abc import Sequence

from blake3 import blake3

from fedlap.aggregation.update_hash import Leaf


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
