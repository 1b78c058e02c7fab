"""The budget of the kernel's socket buffers. Above its pressure threshold Linux drops data of any socket."""

import contextlib
import os
from pathlib import Path

from fedlap.cgroups import read_memory_limit

# By default, net.ipv4.tcp_mem puts the pressure threshold at about 6% of the memory.
_MEMORY_SHARE = 0.03
_HOST_BUDGET_PAGE_COUNT = int(_MEMORY_SHARE * os.sysconf("SC_PHYS_PAGES"))
# The kernel also charges a process's buffers to its container.
_PROCESS_BUDGET_BYTES = int(_MEMORY_SHARE * read_memory_limit())
# Enough for 10 Mbit/s at a round trip of 50 ms.
_MIN_SHARE_BYTES = 2**16


def has_tcp_memory() -> bool:
    """Return whether the TCP buffers of the host are within the budget."""
    # At the descriptor limit the file cannot be opened.
    with contextlib.suppress(OSError):
        page_count = int(Path("/proc/net/sockstat").read_bytes().partition(b" mem ")[2].split()[0])
        return page_count < _HOST_BUDGET_PAGE_COUNT
    return False


def compute_buffer_share(transfer_count: int) -> int:
    """Return the bytes that each of `transfer_count` transfers may queue. The kernel adds its overhead."""
    return max(_PROCESS_BUDGET_BYTES // (2 * max(transfer_count, 1)), _MIN_SHARE_BYTES)
