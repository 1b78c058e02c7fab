"""PyTorch's thread count in commands that share a machine. See journal/real-input.md.

Each operation waits for its slowest thread, so one without a core slows all of them tenfold.
"""

import os

import psutil
import torch

from fedlap.runtime.cpus import count_usable_cpus, list_permitted_cpus

_DEFAULT_THREAD_COUNT = torch.get_num_threads()
# One chat is too small for more threads.
_MAX_COMMAND_THREAD_COUNT = 8
_SAMPLE_SECONDS = 0.1


def _limit_threads(max_thread_count: int) -> None:
    """Stay within the affinity mask and the CPU quota, unless OMP_NUM_THREADS has a value."""
    if not os.environ.get("OMP_NUM_THREADS", "").strip():
        torch.set_num_threads(max(min(max_thread_count, _DEFAULT_THREAD_COUNT, count_usable_cpus()), 1))


def set_thread_count(thread_count: int | None) -> None:
    """Without `thread_count`, keep the current count within the usable cores."""
    if thread_count is None:
        _limit_threads(torch.get_num_threads())
    else:
        torch.set_num_threads(thread_count)


def limit_threads_to_idle_cores() -> None:
    permitted_cpus = list_permitted_cpus()
    idle_count = sum(
        1 - percent / 100
        for cpu, percent in enumerate(psutil.cpu_percent(_SAMPLE_SECONDS, percpu=True))
        if cpu in permitted_cpus
    )
    _limit_threads(min(round(idle_count), _MAX_COMMAND_THREAD_COUNT))
