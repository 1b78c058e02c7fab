"""Early writeback of a file's dirty pages, so that a later fsync has little left to wait for."""

import ctypes
import sys

_SYNC_FILE_RANGE_WRITE = 2

# Python has no wrapper for this Linux call. POSIX_FADV_DONTNEED would also evict the written pages.
_sync_file_range = getattr(ctypes.CDLL(None), "sync_file_range", None) if sys.platform == "linux" else None


def start_writeback(descriptor: int, start: int, stop: int) -> None:
    """Start writing bytes [start, stop) to the disk. Durability and I/O errors remain with fsync."""
    if _sync_file_range is not None:
        _sync_file_range(
            descriptor, ctypes.c_int64(start), ctypes.c_int64(stop - start), _SYNC_FILE_RANGE_WRITE
        )
