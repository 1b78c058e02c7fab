"""The processors that this process may use."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path


def _iterate_quotas(root: Path) -> Iterator[float]:
    """Yield the CPU limit, in cores, of this process's control groups and their ancestors."""
    for line in (root / "proc/self/cgroup").read_text("utf-8").splitlines():
        _, controllers, name = line.split(":", 2)
        if controllers and "cpu" not in controllers.split(","):
            continue
        file_names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if controllers else ("cpu.max",)
        group = Path(name.lstrip("/"))
        for path in (group, *group.parents):
            directory = root / "sys/fs/cgroup" / controllers / path
            with contextlib.suppress(OSError, ValueError):  # Without a limit, the quota is "max" or -1.
                text = " ".join((directory / file_name).read_text("ascii") for file_name in file_names)
                quota, period = map(int, text.split())
                if quota > 0:
                    yield quota / period


def count_usable_cpus(root: Path = Path("/")) -> int:
    """Return the size of the affinity mask, or a container's or service's CPU quota if that is lower."""
    limits: list[float] = [len(os.sched_getaffinity(0))]
    with contextlib.suppress(OSError):
        limits += _iterate_quotas(root)
    return math.ceil(min(limits))
