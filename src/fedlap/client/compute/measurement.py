"""The measurements behind a Schedule. None reads private data."""

import math
import secrets
import threading
import time
import timeit
from collections.abc import Callable, Hashable
from dataclasses import astuple, replace

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.client.compute.schedule import Schedule, add_margin
from fedlap.client.trainer import ModelLoadError, StepTimes
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.layout import FROZEN_FILE_NAME

# For a trainer without measure_steps. A step of 128 tokens takes about this long on one server core.
_DEFAULT_SECONDS_PER_PARAMETER = 1e-8
_MIN_DEFAULT_STEP_TIMES = StepTimes(0.2, 2.0)


def measure_seconds(function: Callable[[], object]) -> float:
    """Return the shorter of two runs: one may include a warm-up, or a suspension of the process."""
    return min(timeit.repeat(function, timer=time.monotonic, number=1, repeat=2))


def measure_step_times(measure_steps: Callable[[], StepTimes], block_count: int) -> StepTimes:
    """Return the result of a trainer's `measure_steps` in Python numbers."""
    steps = measure_steps()
    durations = float(steps.step_seconds), float(steps.longest_step_seconds)
    if not all(0 <= seconds < math.inf for seconds in durations):
        raise ModelLoadError(f"measure_steps must return finite durations of at least 0 s; got {durations}")
    factors = tuple(map(float, getattr(steps, "block_factors", ())))
    if len(factors) not in (0, block_count) or not all(0 < factor <= 1 for factor in factors):
        raise ModelLoadError(f"block_factors must be empty, or have {block_count} values in (0, 1]")
    return StepTimes(durations[0], max(durations), factors)


def assume_step_times(job: JobDescriptor) -> StepTimes:
    """Return the times of a trainer that declares none. Its real calls depend on its data."""
    parameter_count = sum(block.parameter_count for block in job.layout.blocks)
    step_seconds = max(
        _DEFAULT_SECONDS_PER_PARAMETER * parameter_count * job.spec.batch_size,
        _MIN_DEFAULT_STEP_TIMES.step_seconds,
    )
    longest_seconds = max(2 * step_seconds, _MIN_DEFAULT_STEP_TIMES.longest_step_seconds)
    limit_seconds = (job.spec.round_seconds or math.inf) / 4
    return StepTimes(min(step_seconds, limit_seconds), min(longest_seconds, limit_seconds))


def _find_largest_round(job: JobDescriptor) -> int:
    return max(range(1, min(job.spec.rounds, len(job.layout.blocks)) + 1), key=job.count_parameters)


def measure_encoding_seconds(job: JobDescriptor) -> float:
    """Encode a random update of the largest block at the largest width, and discard it."""
    number = _find_largest_round(job)
    scheme, terms = MaskedScheme(job, "0" * 64), UpdateTerms(round=number, base_digest="0" * 64)
    metadata = UpdateMetadata(terms=terms, width=scheme.widths[0], step_count=1, weight=1)
    value_count = get_block_values(job, job.get_block(number)).count
    delta = np.random.default_rng(0).standard_normal(value_count, np.float32)
    return measure_seconds(
        lambda: scheme.create_encoder(metadata, secrets.token_bytes(32)).encode_update(delta)
    )


class FirstMeasurements:
    """The first times of each workload. A later measurement may run beside an abandoned call on a chat."""

    def __init__(self) -> None:
        self._trainer_times: dict[Hashable, tuple[Schedule, float, float]] = {}
        self._encoding_seconds: dict[Hashable, float] = {}

    def select_times(
        self, job: JobDescriptor, schedule: Schedule, probe_seconds: float, garbage_collection_seconds: float
    ) -> tuple[Schedule, float, float]:
        """Return the last three arguments as they were first measured for the workload of `job`."""
        layout, spec = job.layout, job.spec
        key = (
            layout.dtype,
            tuple(tuple(tensor.shape for tensor in block.tensors) for block in layout.blocks),
            tuple(item.size_bytes if item.file_name == FROZEN_FILE_NAME else item for item in layout.assets),
            *(spec.kind, spec.batch_size, spec.max_length, spec.local_steps, spec.round_seconds),
        )
        first, probe_seconds, garbage_collection_seconds = self._trainer_times.setdefault(
            key, (schedule, probe_seconds, garbage_collection_seconds)
        )
        encoding_key = (
            key,
            job.stripe_count,
            spec.upload_bits,
            job.count_parameters(_find_largest_round(job)),
        )
        encoding_seconds = self._encoding_seconds.setdefault(encoding_key, schedule.encoding_seconds)
        schedule = replace(first, spec=spec, encoding_seconds=encoding_seconds)
        return schedule, probe_seconds, garbage_collection_seconds


def exceeds_margin(steps: StepTimes, reference: StepTimes, step_count: int) -> bool:
    """Return whether the longest step or a round of `step_count` is slower than the margin allows."""
    return steps.longest_step_seconds > add_margin(
        reference.longest_step_seconds
    ) or step_count * steps.step_seconds > add_margin(step_count * reference.step_seconds)


class SpeedProbe:
    """One repeated call of Trainer.measure_steps. Of the threads that call `run_once`, the first makes it."""

    def __init__(
        self, measure_steps: Callable[[], StepTimes], previous_steps: StepTimes, latest_start_time: float
    ) -> None:
        self._measure_steps, self._previous_steps = measure_steps, previous_steps
        self.latest_start_time = latest_start_time
        self._lock = threading.Lock()
        self.steps: StepTimes | None = None
        """None if the measurement has failed."""
        self.latest_end_time = math.inf
        """The real end depends on the trainer's previous call, and so on the data. This time does not."""

    def run_unless_started(self) -> None:
        if not self._lock.locked():
            self.run_once()

    def run_once(self) -> None:
        with self._lock:
            if self.latest_end_time < math.inf:
                return
            start_time = time.monotonic()
            try:
                steps = self._measure_steps()
                if exceeds_margin(steps, self._previous_steps, 1):  # The process may have been suspended.
                    steps = min(steps, self._measure_steps(), key=astuple)
                self.steps = steps
            finally:
                self.latest_end_time = self.latest_start_time + time.monotonic() - start_time
