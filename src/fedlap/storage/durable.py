"""File operations whose result survives a power loss."""

import contextlib
import errno
import os
import stat
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import BinaryIO

SECRET_FILE_MODE = 0o600


def sync_directory(path: Path) -> None:
    """Make the creation, renaming and removal of the entries of directory `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_files(paths: Collection[Path]) -> None:
    """Make the content and the names of written files durable, with one sync of each directory."""
    for path in paths:
        with path.open("rb") as file:
            os.fsync(file.fileno())
    for directory in {path.parent for path in paths}:
        sync_directory(directory)


def create_directory_durably(path: Path, *, creates_parents: bool = True) -> None:
    """Create `path` and, if `creates_parents`, its missing parents, and sync each new directory entry."""
    if not path.is_dir():
        path = Path(os.path.realpath(path))  # It may be a dangling symbolic link.
        if creates_parents:
            create_directory_durably(path.parent)
        path.mkdir(0o775, exist_ok=True)  # Whatever the umask, other users must not replace its files.
        sync_directory(path.parent)


def create_private_file(path: Path) -> BinaryIO:
    """Open the new file `path`, which only its owner can read."""
    return open(path, "xb", opener=lambda name, flags: os.open(name, flags, SECRET_FILE_MODE))


def write_file_durably(
    path: Path,
    data: bytes,
    *,
    mode: int = 0o644,
    before_rename: Callable[[], None] | None = None,
    creates_parents: bool = True,
) -> None:
    """Replace `path` atomically: after a crash it holds either its previous content or `data`."""
    if creates_parents:
        create_directory_durably(path.parent)
    replace_file(path, data, mode=mode, before_rename=before_rename)
    sync_directory(path.parent)


def write_output_files(contents: Mapping[Path, bytes], mode: int = 0o644) -> None:
    """Write each file that a user has named like write_file_durably, with one sync of each directory.

    A symbolic link stays, and its target is replaced. A device or a pipe is written in place.
    """
    temporary_paths: dict[Path, Path] = {}
    try:
        for path, data in contents.items():
            # Unlike realpath, this fails for a loop, and for a link that the kernel forbids to follow.
            with contextlib.suppress(FileNotFoundError):
                if not stat.S_ISREG(path.stat().st_mode):
                    path.write_bytes(data)
                    continue
            target_path = Path(os.path.realpath(path))
            if target_path in temporary_paths:
                raise FileExistsError(
                    errno.EEXIST, "Two output files are links to this one", str(target_path)
                )
            create_directory_durably(target_path.parent)
            temporary_path = temporary_paths[target_path] = _get_temporary_path(target_path)
            temporary_path.unlink(missing_ok=True)
            with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
                file.write(data)
        # Syncs after all writes share one commit of the file system's journal.
        sync_files(temporary_paths.values())
        for target_path, temporary_path in temporary_paths.items():
            os.replace(temporary_path, target_path)
    except BaseException:
        for temporary_path in temporary_paths.values():
            with contextlib.suppress(OSError):
                temporary_path.unlink()
        raise
    for directory in {path.parent for path in temporary_paths}:
        sync_directory(directory)


def _get_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.tmp")


def replace_file(
    path: Path, data: bytes, *, mode: int, before_rename: Callable[[], None] | None = None
) -> None:
    """Readers see either the previous content of `path` or `data`.

    Callers serialise writes to one path, because they share a temporary file name.
    `before_rename` can raise OSError to keep the previous content.
    """
    temporary_path = _get_temporary_path(path)
    try:
        with open(temporary_path, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        if before_rename is not None:
            before_rename()
        os.replace(temporary_path, path)
    except OSError:
        temporary_path.unlink(missing_ok=True)
        raise
