"""Checksums of spooled bytes, computed from the receive buffer and compared with what the disk returns."""

import errno
import os
import zlib
from typing import NamedTuple

# A read is widened to multiples of this. Smaller steps would hand over the interpreter lock more often.
_CHECKPOINT_BYTES = 2**17


class SpoolCorruptionError(OSError):
    """The disk did not return the bytes that were written to a spool file."""


class ChecksummedRange(NamedTuple):
    """The bytes [start, stop) of a file, which take a CRC-32 from `initial_checksum` to `checksum`."""

    start: int
    stop: int
    initial_checksum: int
    checksum: int

    def read_verified(self, descriptor: int) -> memoryview:
        """Raise SpoolCorruptionError for other bytes, and for a read error."""
        subject = f"bytes {self.start} to {self.stop} of a spool file"
        try:
            data = os.pread(descriptor, self.stop - self.start, self.start)
        except OSError as error:
            raise SpoolCorruptionError(error.errno, f"{subject} are unreadable: {error.strerror}") from None
        if len(data) != self.stop - self.start or zlib.crc32(data, self.initial_checksum) != self.checksum:
            raise SpoolCorruptionError(errno.EIO, f"{subject} do not match their checksum")
        return memoryview(data)


class PrefixChecksums:
    """The running CRC-32 of a growing prefix, at every multiple of _CHECKPOINT_BYTES and at its end."""

    def __init__(self) -> None:
        self._size_bytes = 0
        self._checksums = [0]

    def extend_prefix(self, data: memoryview) -> None:
        while data:
            used_bytes = self._size_bytes % _CHECKPOINT_BYTES
            piece, data = data[: _CHECKPOINT_BYTES - used_bytes], data[_CHECKPOINT_BYTES - used_bytes :]
            checksum = self._checksums.pop() if used_bytes else self._checksums[-1]
            self._checksums.append(zlib.crc32(piece, checksum))
            self._size_bytes += len(piece)

    def get_covering_range(self, start: int, stop: int) -> ChecksummedRange:
        """Return the smallest verifiable range that contains [start, stop)."""
        if not 0 <= start <= stop <= self._size_bytes:
            raise ValueError(f"[{start}, {stop}) is not within the prefix of {self._size_bytes} bytes")
        first, last = start // _CHECKPOINT_BYTES, -(-stop // _CHECKPOINT_BYTES)
        covered_stop = min(last * _CHECKPOINT_BYTES, self._size_bytes)
        return ChecksummedRange(
            first * _CHECKPOINT_BYTES, covered_stop, self._checksums[first], self._checksums[last]
        )
