"""The limits that a container or a service manager sets on this process."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path


def iterate_limits(
    controller: str, v1_names: tuple[str, ...], v2_names: tuple[str, ...], root: Path
) -> Iterator[list[int]]:
    """Yield the numbers in the named files, for this process's control groups and their ancestors.

    A group without a limit has "max" or -1 there, and is skipped.
    """
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text("utf-8").splitlines():
            _, controllers, name = line.split(":", 2)
            if controllers and controller not in controllers.split(","):
                continue
            group = Path(name.lstrip("/"))
            for path in (group, *group.parents):
                directory = root / "sys/fs/cgroup" / controllers / path
                with contextlib.suppress(OSError, ValueError):
                    paths = (directory / file_name for file_name in (v1_names if controllers else v2_names))
                    numbers = [int(word) for item in paths for word in item.read_text("ascii").split()]
                    if min(numbers) > 0:
                        yield numbers


def read_memory_limit(root: Path = Path("/")) -> int:
    """Return the host's memory in bytes, or a container's or service's limit if that is lower."""
    limits = iterate_limits("memory", ("memory.limit_in_bytes",), ("memory.max",), root)
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *(item[0] for item in limits)])
