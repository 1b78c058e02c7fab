"""Damage of single files, as a failing medium causes it."""

import os
from pathlib import Path


def flip_bit(path: Path, offset: int, bit_mask: int = 4) -> None:
    """The file keeps its modification time."""
    status = path.stat()
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ bit_mask]), offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def make_unreadable(path: Path) -> None:
    """Replace the file by one whose reads fail with EIO: address 0 of this process is not mapped."""
    path.unlink()
    path.symlink_to("/proc/self/mem")
