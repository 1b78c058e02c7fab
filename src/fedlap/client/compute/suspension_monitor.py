"""Detects suspensions of the process by a signal that a trainer's calls can neither imitate nor hide.

A native thread wakes four times a second. It needs no interpreter lock and next to no processor time, so
only a stop of all threads delays it. See journal/bugs/r6-B5-suspended-client.md.
"""

import ctypes
import threading
import time

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.heartbeat import record_pauses

_INTERVAL_NANOSECONDS = 250_000_000
_MIN_PAUSE_NANOSECONDS = 1_250_000_000
_MAX_PAUSE_COUNT = 256
# That of time.monotonic: macOS has the first.
_CLOCK_ID: int = getattr(time, "CLOCK_UPTIME_RAW", time.CLOCK_MONOTONIC)


class SuspensionMonitor:
    """Start it before the trainer reads data: its thread needs the interpreter lock to enter its loop."""

    def __init__(self) -> None:
        self._stop_flag, self._pauses = np.zeros(1, np.int64), np.zeros((_MAX_PAUSE_COUNT, 2), np.int64)
        self._wake_time = np.zeros(1, np.int64)
        self._thread = threading.Thread(target=self._record_pauses, name="fedlap-heartbeat", daemon=True)

    def start_thread(self) -> None:
        self._thread.start()

    def stop_thread(self, *, should_join: bool) -> None:
        self._stop_flag[0] = 1
        if should_join and self._thread.ident is not None:
            self._thread.join()

    def measure_suspended_seconds(self, start_time: float, end_time: float) -> float:
        """Return for how long the process was suspended between two monotonic times."""
        return float(np.diff(np.clip(self._list_pauses(), start_time, end_time)).clip(0).sum())

    def get_resume_time(self) -> float:
        """Return the monotonic time at which the latest suspension ended, or 0.0 without one."""
        pauses = self._list_pauses()
        return float(pauses[pauses[:, 0] < time.monotonic(), 1].max(initial=0.0))

    def _list_pauses(self) -> NDArray[np.float64]:
        """Return rows of start and end times in seconds, including a pause that is yet to be recorded.

        The trainer's load can decide whether the caller or the heartbeat resumes first.
        """
        now, wake_time = time.clock_gettime_ns(_CLOCK_ID), int(self._wake_time[0])
        pauses = self._pauses.copy()
        if self._stop_flag[0] == 0 and 0 < wake_time < now - _MIN_PAUSE_NANOSECONDS:
            # The heartbeat may have written the same pause since wake_time was read.
            pauses = np.vstack([pauses[pauses[:, 0] != wake_time], (wake_time, now)])
        return pauses / 1e9

    def _record_pauses(self) -> None:
        library = ctypes.CDLL(None)
        clock_address, sleep_address = (
            ctypes.cast(function, ctypes.c_void_p).value or 0
            for function in (library.clock_gettime, library.nanosleep)
        )
        durations = (_INTERVAL_NANOSECONDS, _MIN_PAUSE_NANOSECONDS)
        arrays = (self._stop_flag, self._wake_time, self._pauses)
        record_pauses(clock_address, _CLOCK_ID, sleep_address, *durations, *arrays)
