"""The processors that this process may use."""

import math
import os
from pathlib import Path

from fedlap.cgroups import iterate_limits


def count_usable_cpus(root: Path = Path("/")) -> int:
    """Return the size of the affinity mask, or a container's or service's CPU quota if that is lower."""
    limits = iterate_limits("cpu", ("cpu.cfs_quota_us", "cpu.cfs_period_us"), ("cpu.max",), root)
    return math.ceil(min([len(os.sched_getaffinity(0)), *(quota / period for quota, period in limits)]))
