"""PyTorch's thread count in commands that share a machine. See journal/real-input.md."""

import os

import psutil
import torch

# One chat is too small for more than 8 threads.
_MAX_THREAD_COUNT = min(torch.get_num_threads(), 8)
_SAMPLE_SECONDS = 0.1


def limit_threads_to_idle_cores() -> None:
    """Each operation waits for its slowest thread, so one without a core slows all of them tenfold."""
    if "OMP_NUM_THREADS" not in os.environ:
        idle_count = sum(1 - percent / 100 for percent in psutil.cpu_percent(_SAMPLE_SECONDS, percpu=True))
        torch.set_num_threads(min(max(round(idle_count), 1), _MAX_THREAD_COUNT))
