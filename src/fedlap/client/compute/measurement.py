"""The measurements behind a FixedSchedule."""

import math
import secrets
import time
import timeit
from collections import deque
from collections.abc import Callable

import numpy as np

from fedlap.aggregation import create_scheme
from fedlap.aggregation.scheme import UpdateMetadata, UpdateTerms
from fedlap.client.trainer import ModelLoadError, StepTimes
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobDescriptor

_MARGIN_FACTOR = 1.5
MARGIN_SECONDS = 0.1
"""For the operating system's scheduling, which dominates the calls of a small model."""


def add_margin(duration_seconds: float) -> float:
    return _MARGIN_FACTOR * duration_seconds + MARGIN_SECONDS


def measure_seconds(function: Callable[[], object]) -> float:
    """Return the shorter of two runs: one may include a warm-up, or a suspension of the process."""
    return min(timeit.repeat(function, number=1, repeat=2))


def measure_step_times(measure_steps: Callable[[], StepTimes]) -> StepTimes:
    """Return the result of a trainer's `measure_steps` in Python numbers."""
    steps = measure_steps()
    durations = float(steps.step_seconds), float(steps.longest_step_seconds)
    if not all(0 <= seconds < math.inf for seconds in durations):
        raise ModelLoadError(f"measure_steps must return finite durations of at least 0 s; got {durations}")
    return StepTimes(*durations)


def measure_encoding_seconds(job: JobDescriptor) -> float:
    """Encode a random update of the largest block at the largest width, and discard it."""
    number = max(range(1, min(job.spec.rounds, len(job.layout.blocks)) + 1), key=job.count_parameters)
    scheme, terms = create_scheme(job, "0" * 64), UpdateTerms(round=number, base_digest="0" * 64)
    metadata = UpdateMetadata(terms=terms, width=scheme.widths[0], step_count=1, weight=1)
    value_count = get_block_values(job, job.get_block(number)).count
    delta = np.random.default_rng(0).standard_normal(value_count, np.float32)
    return measure_seconds(
        lambda: scheme.create_encoder(metadata, secrets.token_bytes(32)).encode_update(delta)
    )


class SpeedProbe:
    """One repeated call of Trainer.measure_steps, which is queued on the trainer's thread."""

    def __init__(self, measure_steps: Callable[[], StepTimes], timeout_seconds: float) -> None:
        """`timeout_seconds` suffices for an earlier call and the probe, unless the device has slowed down."""
        self._measure_steps = measure_steps
        self._timeout_seconds = timeout_seconds
        self._submit_time = time.monotonic()
        self._start_time: float | None = None
        """It depends on the previous call, and so on the data. `duration_seconds` does not."""
        self.duration_seconds = 0.0
        self._steps: StepTimes | None = None

    @property
    def is_due(self) -> bool:
        return time.monotonic() >= self._submit_time + self._timeout_seconds

    @property
    def is_slow(self) -> bool:
        """The probe itself has run for longer than its timeout."""
        return self._start_time is not None and time.monotonic() > self._start_time + self._timeout_seconds

    def measure_steps(self) -> StepTimes:
        self._start_time = time.monotonic()
        steps = self._measure_steps()
        self.duration_seconds = time.monotonic() - self._start_time
        self._steps = steps
        return steps

    def has_passed_latest_end(self, previous_steps: StepTimes) -> bool:
        """Return whether it would have ended behind the longest real step, at the old or the new speed."""
        return self._steps is not None and all(
            time.monotonic() >= self.compute_latest_end_time(steps) for steps in (previous_steps, self._steps)
        )

    def compute_latest_end_time(self, steps: StepTimes) -> float:
        """Return when the probe with the result `steps` would have ended behind the longest real step."""
        return self._submit_time + add_margin(steps.longest_step_seconds) + self.duration_seconds


class RealStepTimer:
    """Times the real steps on the trainer's thread, since a device can become slower than it was measured.

    These times depend on the data. They may decide the number of real steps, but never a scheduled time.
    """

    def __init__(self) -> None:
        self._longest_step_seconds = deque([0.0], maxlen=2)
        """Of the previous round and of this one."""
        self._finish_seconds = self._last_step_time = 0.0

    @property
    def reserve_seconds(self) -> float:
        """Suffices for one more step and the end of the round."""
        return add_margin(max(self._longest_step_seconds) + self._finish_seconds)

    def record_step(self, step_count: int) -> None:
        previous_time, self._last_step_time = self._last_step_time, time.monotonic()
        if step_count == 0:
            self._longest_step_seconds.append(0.0)
        else:
            step_seconds = self._last_step_time - previous_time
            self._longest_step_seconds[-1] = max(self._longest_step_seconds[-1], step_seconds)

    def record_round_end(self) -> None:
        self._finish_seconds = time.monotonic() - self._last_step_time
