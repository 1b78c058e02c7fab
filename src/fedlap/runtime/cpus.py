"""The processors that this process may use."""

import math
import os
from pathlib import Path

from fedlap.cgroups import iterate_limits


def list_permitted_cpus() -> set[int]:
    """Return the affinity mask. macOS has none, and clients and commands run there too."""
    return os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else set(range(os.cpu_count() or 1))


def count_usable_cpus(root: Path = Path("/")) -> int:
    """Return the size of the affinity mask, or a container's or service's CPU quota if that is lower."""
    limits = iterate_limits("cpu", ("cpu.cfs_quota_us", "cpu.cfs_period_us"), ("cpu.max",), root)
    return math.ceil(min([len(list_permitted_cpus()), *(quota / period for quota, period in limits)]))
