"""Exclusion of a second process from a directory."""

import fcntl
from pathlib import Path
from typing import IO

from fedlap.protocol.errors import ConflictError
from fedlap.storage.durable import create_directory_durably


def lock_directory(directory: Path, conflict_message: str) -> IO[str]:
    """Return a file that holds the lock until it is closed. Raise ConflictError if the lock is held."""
    create_directory_durably(directory)
    lock_file = (directory / "lock").open("a")
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        lock_file.close()
        raise ConflictError(conflict_message) from None
    return lock_file
