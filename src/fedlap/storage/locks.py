"""Exclusion of a second process from a directory."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from fedlap.protocol.errors import ConflictError
from fedlap.storage.durable import create_directory_durably

LOCK_FILE_NAME = "lock"
_PUBLICATION_TIMEOUT_SECONDS = 5.0


@contextlib.contextmanager
def wait_for_directory_lock(directory: Path) -> Iterator[None]:
    """Lock `directory` itself, which creates no file. The lock is not reentrant."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def lock_output_directory(directory: Path) -> Iterator[None]:
    """Exclude other commands while they publish a file, which takes a moment.

    A lock that is held for longer is the user's own, as with `flock DIRECTORY fedlap ...`, and is ignored.
    """
    descriptor, end_time = os.open(directory, os.O_RDONLY), time.monotonic() + _PUBLICATION_TIMEOUT_SECONDS
    try:
        while time.monotonic() < end_time:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(0.01)
        yield
    finally:
        os.close(descriptor)


def lock_directory(directory: Path, conflict_message: str) -> IO[str]:
    """Return a file that holds the lock until it is closed. Raise ConflictError if the lock is held."""
    create_directory_durably(directory)
    lock_file = (directory / LOCK_FILE_NAME).open("a")
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        lock_file.close()
        raise ConflictError(conflict_message) from None
    return lock_file
