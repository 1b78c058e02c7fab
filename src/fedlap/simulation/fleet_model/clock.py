"""The virtual clock, and the servers' shared bandwidth."""

import heapq
import itertools
from collections.abc import Callable


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self._events: list[tuple[float, int, Callable[..., object], tuple[object, ...]]] = []
        self._numbers = itertools.count()

    def call_at(self, time: float, callback: Callable[..., object], *arguments: object) -> None:
        heapq.heappush(self._events, (max(time, self.now), next(self._numbers), callback, arguments))

    def run_until(self, end_time: float) -> None:
        events = self._events
        while events and events[0][0] <= end_time:
            self.now, _, callback, arguments = heapq.heappop(events)
            callback(*arguments)
        self.now = end_time


class ServerCapacity:
    """A transfer keeps the fair share of the bandwidth that it gets at its start."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._end_times: list[float] = []
        self.transfer_count = self.delayed_count = 0

    def compute_transfer_seconds(self, size_bytes: float, link_rate: float, now: float) -> float:
        while self._end_times and self._end_times[0] <= now:
            heapq.heappop(self._end_times)
        rate = min(link_rate, self._bytes_per_second / (len(self._end_times) + 1))
        heapq.heappush(self._end_times, now + size_bytes / rate)
        self.transfer_count += 1
        self.delayed_count += rate < link_rate
        return size_bytes / rate
