"""Damage to a server's data directory. Every call blocks."""

import contextlib
import errno
import os
import random
import shutil
from pathlib import Path

import psutil

from fedlap.simulation.network.namespaces import run_tool

_FILLER_NAME = "filler"
_FILLER_CHUNK = bytes(2**16)
_CORRUPT_RANGE_BYTES = 16


def wipe_directory(directory: Path) -> None:
    """Empty `directory`, which may be a mount point."""
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def copy_directory(source: Path, destination: Path) -> None:
    """Replace the content of `destination` by that of `source`, which may be in use."""
    destination.mkdir(parents=True, exist_ok=True)
    wipe_directory(destination)
    # A file that vanishes during the copy is missing from it, as from a backup of a live disk.
    with contextlib.suppress(shutil.Error):
        shutil.copytree(source, destination, dirs_exist_ok=True)


def corrupt_directory(directory: Path, generator: random.Random) -> None:
    """Invert a few bytes in half of the files of every subdirectory, rounded up."""
    for parent, _, names in os.walk(directory):
        paths = [path for name in sorted(names) if (path := Path(parent, name)).stat().st_size]
        for path in generator.sample(paths, (len(paths) + 1) // 2):
            with path.open("r+b") as file:
                offset = file.seek(generator.randrange(path.stat().st_size))
                data = file.read(_CORRUPT_RANGE_BYTES)
                file.seek(offset)
                file.write(bytes(byte ^ 0xFF for byte in data))


def mount_private_disk(directory: Path) -> None:
    """Give `directory` a file system of its own, so that it can fill up alone."""
    run_tool(["mount", "-t", "tmpfs", "-o", f"size={psutil.virtual_memory().total}", "tmpfs", str(directory)])


def shrink_private_disk(directory: Path) -> None:
    """Leave little free space, for `consume_free_space` to take."""
    _resize_private_disk(directory, shutil.disk_usage(directory).used + 64 * 2**20)


def consume_free_space(directory: Path) -> None:
    """Write until every write to the private disk fails with ENOSPC."""
    try:
        with (directory / _FILLER_NAME).open("ab", buffering=0) as file:
            while True:
                file.write(_FILLER_CHUNK)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def restore_free_space(directory: Path) -> None:
    (directory / _FILLER_NAME).unlink(missing_ok=True)
    _resize_private_disk(directory, psutil.virtual_memory().total)


def _resize_private_disk(directory: Path, size_bytes: int) -> None:
    run_tool(["mount", "--options-mode=ignore", "-o", f"remount,size={size_bytes}", str(directory)])
