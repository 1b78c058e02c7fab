"""Temporary directories that do not outlast a killed process: the next one with their prefix deletes them."""

import contextlib
import errno
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from fedlap.storage.locks import LOCK_FILE_NAME


def require_temporary_space() -> None:
    """Raise OSError unless a temporary file can be written. tempfile reports a full disk as ENOENT."""
    try:
        directory = tempfile.gettempdir()
    except FileNotFoundError as error:
        raise OSError(errno.ENOSPC, f"{error.strerror}; free space, or set TMPDIR") from error
    with tempfile.TemporaryFile(buffering=0, dir=directory) as file:
        file.write(b"\0")


def _lock_scratch_directory(directory: Path) -> IO[str] | None:
    """Return the open lock file, or None if another process uses or deletes `directory`."""
    try:
        lock_file = (directory / LOCK_FILE_NAME).open("a")
    except FileNotFoundError:
        return None
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.fstat(lock_file.fileno()).st_nlink:
            return lock_file
    lock_file.close()
    return None


def delete_orphaned_directories(parent: Path, prefix: str) -> None:
    """Delete this user's scratch directories in `parent` whose process has ended."""
    for directory in parent.glob(f"{prefix}*"):
        with contextlib.suppress(OSError):
            is_own = not directory.is_symlink() and directory.stat().st_uid == os.geteuid()
            if is_own and (lock_file := _lock_scratch_directory(directory)):
                with lock_file:
                    shutil.rmtree(directory)


@contextlib.contextmanager
def open_scratch_directory(parent: Path | None = None, prefix: str = "fedlap-scratch-") -> Iterator[Path]:
    """Yield an empty directory that only this user can reach. The default `parent` follows TMPDIR."""
    hint = "" if parent else "; set TMPDIR to a directory with more space"
    parent = parent or Path(tempfile.gettempdir())
    delete_orphaned_directories(parent, prefix)
    lock_file = None
    while lock_file is None:  # Until it is locked, a new directory looks orphaned.
        directory = Path(tempfile.mkdtemp(prefix=prefix, dir=parent))
        lock_file = _lock_scratch_directory(directory)
    try:
        with lock_file:
            (directory / "files").mkdir()
            yield directory / "files"
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise OSError(error.errno, f"{error.strerror} in {parent}{hint}") from error
        raise
    finally:
        shutil.rmtree(directory, ignore_errors=True)
