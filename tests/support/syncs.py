"""Observation of fsync."""

import contextlib
import os
from unittest import mock


@contextlib.contextmanager
def record_synced_inodes():
    """Yield the set of the inodes that have been synced. An inode identifies a file across a rename."""
    inodes, fsync = set(), os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        inodes.add(os.fstat(descriptor).st_ino)

    with mock.patch("os.fsync", record_fsync):
        yield inodes
