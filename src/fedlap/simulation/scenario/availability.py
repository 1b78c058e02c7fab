"""When a phone's system runs its client: charging windows, their daily cycle, and the tasks in a window.

Times are seconds since the start of the job, and may be negative.
"""

import math
import random
from typing import NamedTuple

import msgspec


class Window(NamedTuple):
    """A time in which the phone is online."""

    start: float
    end: float


class Task(NamedTuple):
    """A time in which the client runs."""

    start: float
    end: float
    limit: float
    """The end that the client is told. It is after `end` if the user unplugs the phone first."""


class AvailabilityModel(msgspec.Struct, frozen=True, kw_only=True):
    """The fields are the [fleet] keys of a scenario."""

    train_seconds: float
    """T, the unit of the other fields."""
    online_rounds: float = 0.0
    offline_rounds: float = 0.0
    daily_range: float = 1.0
    day_rounds: float = 0.0
    task_limit_rounds: float = 0.0
    task_gap_rounds: float = 0.0

    @property
    def mean_online_share(self) -> float:
        return self.online_rounds / (self.online_rounds + self.offline_rounds) if self.online_rounds else 1.0

    @property
    def daily_amplitude(self) -> float:
        """Of the online share."""
        return self.mean_online_share * (self.daily_range - 1) / (self.daily_range + 1)

    def draw_first_window(self, now: float, generator: random.Random) -> Window:
        """Return the current or next window of a fleet in steady state. `now` is at most 0."""
        if self.mean_online_share == 1:
            cycle_seconds = (self.task_limit_rounds + self.task_gap_rounds) * self.train_seconds
            return Window(now - generator.random() * cycle_seconds, math.inf)
        if generator.random() >= self.mean_online_share:
            return self._draw_next_window(now, generator)
        age_seconds = generator.expovariate(1 / (self.online_rounds * self.train_seconds))
        return Window(now - age_seconds, self._draw_change_time(True, now, generator))

    def find_task(self, window: Window, now: float, generator: random.Random) -> tuple[Window, Task]:
        """Return the first task that ends after `now`, and its window, which is `window` or a later one."""
        limit_seconds = self.task_limit_rounds * self.train_seconds
        cycle_seconds = limit_seconds + self.task_gap_rounds * self.train_seconds
        while True:
            start, limit = window.start, math.inf
            if limit_seconds:
                start += max(now - start, 0) // cycle_seconds * cycle_seconds
                start += cycle_seconds * (start + limit_seconds <= now)
                limit = start + limit_seconds
            if max(start, now) < window.end:
                return window, Task(start, min(limit, window.end), limit)
            window = self._draw_next_window(window.end, generator)

    def _draw_next_window(self, now: float, generator: random.Random) -> Window:
        start = self._draw_change_time(False, now, generator)
        return Window(start, self._draw_change_time(True, start, generator))

    def _draw_change_time(self, is_online: bool, now: float, generator: random.Random) -> float:
        """Sample a two-state Markov process whose online share is exactly the sine, by thinning.

        Windows keep their mean length unless the share falls faster than they end.
        """
        mean, amplitude = self.mean_online_share, self.daily_amplitude
        frequency = amplitude and math.tau / (self.day_rounds * self.train_seconds)
        end_rate, max_slope = 1 / (self.online_rounds * self.train_seconds), amplitude * frequency
        max_rate = max(end_rate, max_slope / (mean - amplitude))
        if not is_online:
            max_rate = (end_rate * (mean + amplitude) + max_slope) / (1 - mean - amplitude)
        while True:
            now += generator.expovariate(max_rate)
            share = mean - amplitude * math.sin(frequency * max(now, 0))
            slope = -max_slope * math.cos(frequency * now) if now > 0 else 0.0
            rate = max(end_rate, -slope / share) if is_online else (end_rate * share + slope) / (1 - share)
            if generator.random() * max_rate < rate:
                return now
