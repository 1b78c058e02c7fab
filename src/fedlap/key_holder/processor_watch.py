"""Detects a leader whose host gives it too little processor time for the masks' sums.

The measure is the CPU time of the process and its workers while sums are awaited. It does not depend on the
job's size, and a task that waits in the queue does not lower it, because another task then runs.
"""

import contextlib
import itertools
import time
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass

from fedlap.runtime.signals import ChangeSignal

MIN_CORE_SHARE = 0.25
_ROUND_COUNT = 3
"""A pause of the process delays fewer consecutive rounds."""
_MIN_WALL_SECONDS = 0.25
_MIN_EXPIRY_SECONDS = 30.0
_MAX_PERIOD_SECONDS = 3600.0
"""A longer interval between two rounds is a time without jobs."""


@dataclass
class _RoundTimes:
    wall_seconds: float = 0.0
    cpu_seconds: float = 0.0
    end_time: float = 0.0

    @property
    def is_starved(self) -> bool:
        return (
            self.wall_seconds >= _MIN_WALL_SECONDS and self.cpu_seconds < MIN_CORE_SHARE * self.wall_seconds
        )


class ProcessorWatch:
    def __init__(self, get_worker_cpu_seconds: Callable[[], float] = float) -> None:
        self._get_cpu_time: Callable[[], float] = lambda: time.process_time() + get_worker_cpu_seconds()
        self._rounds: dict[Hashable, _RoundTimes] = {}
        """The latest ones, oldest first."""
        self._active_count = 0
        self._wall_time = self._cpu_time = 0.0
        self._changed = ChangeSignal()

    @contextlib.contextmanager
    def measure_sums(self, round_key: Hashable) -> Iterator[None]:
        """Blocks may overlap. Their common time counts once, for the round of the first that ends."""
        if not self._active_count:
            self._wall_time, self._cpu_time = time.monotonic(), self._get_cpu_time()
        self._active_count += 1
        try:
            yield
        finally:
            self._active_count -= 1
            wall_time, cpu_time = time.monotonic(), self._get_cpu_time()
            times = self._rounds.setdefault(round_key, _RoundTimes())
            times.wall_seconds += wall_time - self._wall_time
            times.cpu_seconds += cpu_time - self._cpu_time
            times.end_time = wall_time
            self._wall_time, self._cpu_time = wall_time, cpu_time
            self._rounds = dict(list(self._rounds.items())[-_ROUND_COUNT - 1 :])
            self._changed.notify()

    def find_shortage(self) -> str | None:
        """Describe the shortage of the latest complete rounds. The last round may still be measured."""
        rounds = list(self._rounds.values())[:-1]
        if len(rounds) < _ROUND_COUNT or not all(times.is_starved for times in rounds):
            return None
        end_times = sorted(times.end_time for times in self._rounds.values())
        intervals = (end - start for start, end in itertools.pairwise(end_times))
        period_seconds = max((item for item in intervals if item < _MAX_PERIOD_SECONDS), default=0.0)
        if time.monotonic() > end_times[-1] + max(_ROUND_COUNT * period_seconds, _MIN_EXPIRY_SECONDS):
            return None
        wall_seconds = sum(times.wall_seconds for times in rounds)
        share = sum(times.cpu_seconds for times in rounds) / wall_seconds
        return (
            f"it got {share:.0%} of one core, and took {wall_seconds / _ROUND_COUNT:.1f} s to unmask a round"
        )

    async def wait_for_shortage(self) -> str:
        while (shortage := self.find_shortage()) is None:
            await self._changed.wait_for_change()
        return shortage
