"""Limits a process group to a share of the time, as a CPU quota does, with SIGSTOP and SIGCONT."""

import threading
import time

from fedlap.simulation.host.processes import ChildProcess

_PERIOD_SECONDS = 0.1


class CpuThrottle:
    """It starts at once. It has its own thread, because a busy event loop would change `cpu_share`."""

    def __init__(self, process: ChildProcess, cpu_share: float) -> None:
        self._process, self._cpu_share = process, cpu_share
        self._suspension_count = 0
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._run_periods, name="cpu-throttle", daemon=True)
        self._thread.start()

    def stop_throttling(self) -> int:
        """Return the number of periods in which a live process was suspended."""
        self._stop_event.set()
        self._thread.join()
        return self._suspension_count

    def _run_periods(self) -> None:
        run_seconds = self._cpu_share * _PERIOD_SECONDS
        while not self._stop_event.is_set():
            self._suspension_count += self._process.pid is not None
            self._process.suspend_processes()
            # This thread wakes late on a busy host, so the suspension follows the measured `run_seconds`.
            self._stop_event.wait(run_seconds * (1 / self._cpu_share - 1))
            resumed_at = time.monotonic()
            self._process.resume_processes()
            self._stop_event.wait(self._cpu_share * _PERIOD_SECONDS)
            run_seconds = time.monotonic() - resumed_at
