"""Repeated measurement of a trainer's steps on synthetic examples."""

import math
from collections.abc import Callable

from fedlap.client.trainer import StepTimes

# The typical example has a quarter of max_length tokens, and at least this many.
_MIN_TYPICAL_LENGTH = 128
_OUTLIER_FACTOR = 1.5
_LONGEST_STEP_INTERVAL = 8


class StepMeter:
    """Usually times one typical step. The longest follows from the ratio of the shortest times so far."""

    def __init__(self, time_round: Callable[[int], tuple[float, float]], max_length: int) -> None:
        """`time_round` returns the seconds of a step on that many tokens, and those of its whole round."""
        self._time_round, self._max_length = time_round, max_length
        self._typical_length = min(max(max_length // 4, _MIN_TYPICAL_LENGTH), max_length)
        self._previous_seconds = 0.0
        self._min_step_seconds = self._min_longest_seconds = math.inf
        self._call_count = 0

    def measure_steps(self) -> StepTimes:
        step_seconds = self._time_round(self._typical_length)[0]
        if step_seconds > _OUTLIER_FACTOR * self._previous_seconds:
            # One of two runs may include a warm-up, or a suspension of the process.
            step_seconds = min(step_seconds, self._time_round(self._typical_length)[0])
        is_faster = _OUTLIER_FACTOR * step_seconds < self._min_step_seconds
        if is_faster or self._call_count % _LONGEST_STEP_INTERVAL == 0:
            run_count = 2 if self._call_count == 0 else 1
            seconds = min(self._time_round(self._max_length)[1] for _ in range(run_count))
            self._min_longest_seconds = min(self._min_longest_seconds, seconds)
        self._call_count += 1
        self._previous_seconds = step_seconds
        self._min_step_seconds = min(self._min_step_seconds, step_seconds)
        return StepTimes(step_seconds, step_seconds * self._min_longest_seconds / self._min_step_seconds)
