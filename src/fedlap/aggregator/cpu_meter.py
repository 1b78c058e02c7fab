"""The CPU load that an aggregator reports to the leader."""

import time

import psutil


class CpuMeter:
    """Create and use it on the event loop's thread."""

    def __init__(self) -> None:
        self._measured_at = time.monotonic()
        self._thread_seconds = time.thread_time()

    def measure_busy_share(self) -> float:
        """Return the busy share of the host or of the event loop since the last call, whichever is higher.

        Large updates exhaust the host's cores, and many small ones the one core of the event loop.
        """
        now, thread_seconds = time.monotonic(), time.thread_time()
        loop_share = (thread_seconds - self._thread_seconds) / (now - self._measured_at)
        self._measured_at, self._thread_seconds = now, thread_seconds
        return min(max(psutil.cpu_percent() / 100, loop_share), 1.0)
